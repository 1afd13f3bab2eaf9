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
use crate::agent::dialer::{Outcome, RecordSearch};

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

/// Whether `error` is a node's statement that it has given the service no byte.
fn proves_unseen(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&StreamError::Rejected(Rejection::LimitReached))
        || Refusal::find(error).is_some_and(Refusal::precedes_delivery)
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let exposure = match proves_unseen(&error) {
            true => Exposure::Unseen,
            false => Exposure::PossiblySeen,
        };
        Self { error, exposure }
    }
}

impl Forward {
    /// Returns what a service has got of the failed stream, once no node can tell more.
    pub(super) async fn find_outcome(&self, exposure: Exposure) -> Outcome {
        match exposure {
            Exposure::Unseen => Outcome::Unseen,
            Exposure::Recorded(instance, stream) => self.query_outcome(instance, stream).await,
            Exposure::Direct(search, stream) => search.query_outcome(&self.dialer, stream).await,
            Exposure::PossiblySeen => Outcome::Unknown,
        }
    }

    /// Asks for the stop record of `instance`. Waits for its successor.
    async fn query_outcome(&self, instance: InstanceId, stream: ResumableId) -> Outcome {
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
                Some(Refusal::ConnectorStopped) => return Outcome::Unseen,
                Some(Refusal::ConnectorGone | Refusal::InvalidRequest) => return Outcome::Unknown,
                _ => backoff.sleep().await,
            }
        }
    }
}
