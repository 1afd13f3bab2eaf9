//! Whether a gateway may have used a store that has no ID file.
//!
//! Invariant: a state directory that this release has begun never makes such a store its own. An
//! unfinished restore can have the same entries, and a new host has no other evidence.

use std::path::Path;

use tracing::warn;
use trenza_linux::trusted_path::{OFlags, open_path};

/// An empty file in a state directory that no release without ID files has used.
const MARKER_NAME: &str = "requires-store-id";
/// Every release creates this file when it first accepts connections.
const SECRET_NAME: &str = "endpoint-secret";

/// Call it at each start, before the gateway's endpoint exists. The creation of its secret syncs the marker.
pub fn record_state_origin(state_directory: &Path) {
    if !state_directory.join(SECRET_NAME).exists()
        && let Err(error) = open_path(
            &state_directory.join(MARKER_NAME),
            OFlags::WRONLY | OFlags::CREATE,
        )
    {
        warn!(%error, "cannot write {MARKER_NAME} in state_directory");
    }
}

pub fn is_from_earlier_release(state_directory: &Path) -> bool {
    state_directory.join(SECRET_NAME).exists() && !state_directory.join(MARKER_NAME).exists()
}
