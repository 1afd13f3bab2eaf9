//! The messages of clients that may have closed, and so cannot be told of a failure
//! (journal/messages-at-a-stop.md).
//!
//! Invariant: until [`MESSAGE_TIMEOUT`] has passed, the agent ends such a connection only if a service
//! may have got some of it and its stream cannot continue. It starts one again only on proof that no
//! service has got any of it, so no byte reaches two connections to a service.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;
use trenza::resumable::{ResumableId, Session};
use trenza_forward::relay::open_order::OpenPosition;
use trenza_forward::relay::tcp::{MESSAGE_TIMEOUT, ProgramSocket};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{InstanceId, Refusal, Request};

use super::Forward;
use super::feed::FeedFlow;
use super::message_queue::KeptMessage;
use super::tcp::repeat_search;
use crate::agent::dialer::RecordSearch;

/// The longest delay between two attempts of the oldest message, and between two queries.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// Also the time in which a client that has just connected writes its message and closes.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// How one stream of a connection has failed.
pub(super) struct Failure {
    pub error: anyhow::Error,
    pub exposure: Exposure,
}

/// What a service may have got of a failed stream.
pub(super) enum Exposure {
    Nothing,
    /// It has had no stream, since earlier messages are kept.
    Queued,
    /// The connector's process has ended. Its successor knows, if the stop was planned.
    Recorded(InstanceId, ResumableId),
    /// The connection of the stream with this ID has ended. Its gateway knows, unless it has crashed.
    Direct(Arc<RecordSearch>, u64),
    Unknown,
}

impl Failure {
    pub fn unsent(error: anyhow::Error) -> Self {
        let exposure = Exposure::Nothing;
        Self { error, exposure }
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        let exposure = match Refusal::find(&error) {
            Some(refusal) if Refusal::UNDELIVERED.contains(&refusal) => Exposure::Nothing,
            _ => Exposure::Unknown,
        };
        Self { error, exposure }
    }
}

impl Forward {
    /// Keeps a message from the silent connector of `session`. If that never returned, nobody could tell
    /// whether it had delivered the message. Returns like [`find_session`](Self::find_session).
    pub(super) async fn avoid_silent_connector(
        &self,
        socket: &ProgramSocket,
        session: Session,
    ) -> Result<Option<Session>> {
        let deadline = Instant::now() + MESSAGE_TIMEOUT;
        sleep(SILENCE_CHECK_INTERVAL).await;
        // An open client's stream looks for a gateway that hears the connector, and fails in time.
        if !socket.has_closed_message() {
            return Ok(Some(session));
        }
        let _guard = self.messages.silence_lock.lock().await;
        loop {
            match repeat_search(socket, || self.find_session()).await? {
                Some(session)
                    if self.is_connector_silent(&session) && Instant::now() < deadline =>
                {
                    sleep(SILENCE_CHECK_INTERVAL).await;
                }
                session => return Ok(session),
            }
        }
    }

    /// Fails if the new connection of `socket` is a message, which must follow the kept ones.
    pub(super) async fn check_new_message(&self, socket: &ProgramSocket) -> Result<(), Failure> {
        if !socket.has_closed_message() {
            sleep(SILENCE_CHECK_INTERVAL).await;
        }
        match socket.has_closed_message() {
            true => Err(Failure {
                error: anyhow!("earlier messages for the service have been refused"),
                exposure: Exposure::Queued,
            }),
            false => Ok(()),
        }
    }

    /// Sends the message of `socket` again with `relay`, after each failure that proves it undelivered.
    pub(super) async fn repeat_message<F: Future<Output = Result<(), Failure>>>(
        &self,
        socket: &ProgramSocket,
        feed_flow: &FeedFlow<'_>,
        mut message: KeptMessage<'_>,
        mut failure: Failure,
        relay: impl Fn(OpenPosition) -> F,
    ) -> Result<()> {
        let deadline = Instant::now() + MESSAGE_TIMEOUT;
        let (mut backoff, mut is_logged) = (Backoff::new(MAX_RETRY_DELAY), false);
        loop {
            let Failure { error, exposure } = failure;
            let prepare = async {
                let has_failed = !matches!(exposure, Exposure::Queued);
                // A message in doubt delays no other, since its proof may never come.
                message.set_waiting(matches!(exposure, Exposure::Nothing | Exposure::Queued));
                if has_failed {
                    if matches!(exposure, Exposure::Unknown)
                        || !socket.can_rewind()
                        || !socket.check_for_message(&self.messages.read_ahead).await
                    {
                        return None;
                    }
                    feed_flow.record_failed_attempt(&error);
                }
                message.set_length(socket.count_copied_bytes());
                if has_failed && !std::mem::replace(&mut is_logged, true) {
                    let service = self.config.service.as_str();
                    let reason =
                        Refusal::find(&error).map_or(error.to_string(), |each| each.to_string());
                    warn!(
                        service,
                        reason, "keeping a message whose sender may have closed"
                    );
                }
                if has_failed {
                    self.prove_undelivered(exposure).await.then_some(())?;
                    socket.rewind();
                    message.record_refusal();
                }
                Some(message.wait_for_turn(&mut backoff).await)
            };
            let turn = self.run_until_abort(socket, timeout_at(deadline, prepare));
            let (Ok(Some(position)), true) = (turn.await?, Instant::now() < deadline) else {
                return Err(error);
            };
            match message.watch_attempt(relay(position)).await {
                Ok(()) => return Ok(()),
                Err(next) => failure = next,
            }
        }
    }

    /// Returns whether no service has got a byte of the failed stream, once that is known.
    async fn prove_undelivered(&self, exposure: Exposure) -> bool {
        match exposure {
            Exposure::Nothing | Exposure::Queued => true,
            Exposure::Recorded(instance, stream) => self.query_outcome(instance, stream).await,
            Exposure::Direct(search, stream) => search.query_outcome(&self.dialer, stream).await,
            Exposure::Unknown => false,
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
        let mut backoff = Backoff::new(MAX_RETRY_DELAY);
        loop {
            let answer = match self.dialer.acquire().await {
                Ok(lease) => self.dialer.send_query(&lease, &request).await,
                Err(_) => None,
            };
            match answer {
                Some(Refusal::ConnectorStopped) => return true,
                None | Some(Refusal::ConnectorUnreachable | Refusal::SocketLimit) => {}
                Some(_) => return false,
            }
            backoff.sleep().await;
        }
    }
}
