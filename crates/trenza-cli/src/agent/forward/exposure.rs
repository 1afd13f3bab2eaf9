//! What a service may have got of a failed stream.
//!
//! Invariant: bytes that were sent on any route are possibly seen, until its node says that it has given
//! the service none of them. A connection starts again only then, so no byte reaches a service twice.

use std::sync::Arc;
use std::time::Duration;

use trenza::resumable::{Rejection, ResumableId, StreamError};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{InstanceId, Refusal, Request};

use super::Forward;
use crate::agent::dialer::RecordSearch;

/// The longest delay between two queries.
const MAX_QUERY_DELAY: Duration = Duration::from_secs(3);

/// How one stream of a connection has failed.
pub(super) struct Failure {
    pub error: anyhow::Error,
    pub exposure: Exposure,
}

pub(super) enum Exposure {
    Unseen,
    /// The connector's process has ended. Its successor knows, if the stop was planned.
    Recorded(InstanceId, ResumableId),
    /// The connection of the stream with this ID has ended. Its gateway knows, unless it has crashed.
    Direct(Arc<RecordSearch>, u64),
    /// No node can prove anything.
    PossiblySeen,
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let is_rejected =
            error.downcast_ref() == Some(&StreamError::Rejected(Rejection::LimitReached));
        let is_refused = Refusal::find(&error).is_some_and(Refusal::precedes_delivery);
        let exposure = match is_rejected || is_refused {
            true => Exposure::Unseen,
            false => Exposure::PossiblySeen,
        };
        Self { error, exposure }
    }
}

impl Forward {
    /// Returns whether no service has got a byte of the failed stream, once that is known.
    pub(super) async fn prove_unseen(&self, exposure: Exposure) -> bool {
        match exposure {
            Exposure::Unseen => true,
            Exposure::Recorded(instance, stream) => self.query_outcome(instance, stream).await,
            Exposure::Direct(search, stream) => search.query_outcome(&self.dialer, stream).await,
            Exposure::PossiblySeen => false,
        }
    }

    /// Whether the stop record of `instance` proves `stream` undelivered. Waits for its successor.
    async fn query_outcome(&self, instance: InstanceId, stream: ResumableId) -> bool {
        let request = Request::Outcome {
            service: self.config.service.clone(),
            class: self.config.class,
            instance,
            stream,
        };
        let mut backoff = Backoff::new(MAX_QUERY_DELAY);
        loop {
            let answer = match self.dialer.acquire().await {
                Ok(lease) => self.dialer.send_query(&lease, &request).await,
                Err(_) => None,
            };
            // Any other code refuses the query itself.
            match answer {
                Some(Refusal::ConnectorStopped) => return true,
                Some(Refusal::ConnectorGone | Refusal::InvalidRequest) => return false,
                _ => backoff.sleep().await,
            }
        }
    }
}
