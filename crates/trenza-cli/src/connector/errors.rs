//! How the failure of a stream reaches its vehicle and the log.

use anyhow::Result;
use tracing::{debug, warn};
use trenza_wire::protocol::Refusal;

pub fn find_refusal(result: &Result<()>) -> Option<Refusal> {
    result.as_ref().err()?.downcast_ref().copied()
}

pub fn log_error(error: &anyhow::Error) {
    match error.is::<Refusal>() {
        true => warn!(error = format!("{error:#}"), "stream refused"),
        false => debug!(error = format!("{error:#}"), "stream aborted"),
    }
}
