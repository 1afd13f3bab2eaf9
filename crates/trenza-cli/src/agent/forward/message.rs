//! The messages of clients that may have closed, and so cannot be told of a failure
//! (journal/messages-at-a-stop.md).
//!
//! Invariant: until [`MESSAGE_TIMEOUT`] has passed, the agent ends such a connection only if a service
//! may have got some of it and its stream cannot continue. It starts one again only on proof that no
//! service has got any of it, so no byte reaches two connections to a service.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;
use trenza::resumable::{ResumableId, Session};
use trenza_forward::relay::tcp::{MESSAGE_TIMEOUT, ProgramSocket, ReadAheadBudget};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{InstanceId, Refusal, Request};

use super::Forward;
use super::feed::FeedFlow;
use super::tcp::repeat_search;
use crate::agent::dialer::RecordSearch;

/// What a forward reads to find the FINs behind its clients' backlogs.
const MAX_READ_AHEAD_LENGTH: usize = 8 << 20;
/// A forward accepts no connection while its refused messages take this much memory.
const MAX_KEPT_LENGTH: usize = 32 << 20;
/// What a message's task and socket take beside its bytes.
const MESSAGE_OVERHEAD: usize = 16 << 10;
/// The longest delay between two attempts of the oldest message, and between two queries.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// The other messages follow the oldest once it has not been refused for this long. It exceeds a
/// satellite's RTT.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Also the time in which a client that has just connected writes its message and closes.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The messages of one forward that wait for another attempt. Only the oldest is sent while the
/// service refuses, so the cost of a refusing service does not grow with their number.
pub(super) struct MessageQueue {
    /// Its waiters are the queue. It holds the start of the latest attempt that was not refused.
    turn: Mutex<Option<Instant>>,
    /// Held by the oldest message that waits for a silent connector.
    silence_lock: Mutex<()>,
    pub read_ahead: ReadAheadBudget,
    /// The memory of the messages that have been refused.
    kept_length: watch::Sender<usize>,
}

impl Default for MessageQueue {
    fn default() -> Self {
        Self {
            turn: Mutex::default(),
            silence_lock: Mutex::default(),
            kept_length: watch::Sender::new(0),
            read_ahead: ReadAheadBudget::new(MAX_READ_AHEAD_LENGTH),
        }
    }
}

impl MessageQueue {
    /// Meanwhile the listener's queue takes further clients, and then their `connect` waits or fails.
    pub async fn wait_for_room(&self) {
        let mut length = self.kept_length.subscribe();
        drop(length.wait_for(|each| *each < MAX_KEPT_LENGTH).await);
    }

    /// Counts the message of `socket` until the result is dropped.
    fn count_message(&self, socket: &ProgramSocket) -> impl Send {
        let length = socket.count_copied_bytes() + MESSAGE_OVERHEAD;
        self.kept_length.send_modify(|total| *total += length);
        scopeguard::guard((), move |()| {
            self.kept_length.send_modify(|total| *total -= length)
        })
    }
}

/// How one stream of a connection has failed.
pub(super) struct Failure {
    pub error: anyhow::Error,
    pub exposure: Exposure,
}

/// What a service may have got of a failed stream.
pub(super) enum Exposure {
    Nothing,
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

    /// Sends the message of `socket` again with `relay`, after each failure that proves it undelivered.
    pub(super) async fn repeat_message<F: Future<Output = Result<(), Failure>>>(
        &self,
        socket: &ProgramSocket,
        feed_flow: &FeedFlow<'_>,
        mut failure: Failure,
        relay: impl Fn() -> F,
    ) -> Result<()> {
        let deadline = Instant::now() + MESSAGE_TIMEOUT;
        let (mut turn, mut backoff) = (None, Backoff::new(MAX_RETRY_DELAY));
        let mut reservation = None;
        loop {
            let Failure { error, exposure } = failure;
            let prepare = async {
                if matches!(exposure, Exposure::Unknown)
                    || !socket.can_rewind()
                    || !socket.check_for_message(&self.messages.read_ahead).await
                {
                    return false;
                }
                feed_flow.record_failed_attempt(&error);
                if reservation
                    .replace(Some(self.messages.count_message(socket)))
                    .is_none()
                {
                    let service = self.config.service.as_str();
                    let reason =
                        Refusal::find(&error).map_or(error.to_string(), |each| each.to_string());
                    warn!(
                        service,
                        reason, "keeping a message whose sender may have closed"
                    );
                }
                self.prepare_attempt(socket, exposure, &mut turn, &mut backoff)
                    .await
            };
            let is_due = self.run_until_abort(socket, timeout_at(deadline, prepare));
            if is_due.await? != Ok(true) || Instant::now() >= deadline {
                return Err(error);
            }
            let (start, mut attempt) = (Instant::now(), pin!(relay()));
            let result = tokio::select! {
                result = &mut attempt => Some(result),
                () = sleep(REFUSAL_TIMEOUT) => None,
            };
            if result.is_none() {
                // A service may have it, and may keep its connection open for any time.
                reservation.iter_mut().for_each(|each| drop(each.take()));
            }
            if !matches!(result, Some(Err(_)))
                && let Some(mut success_time) = turn.take()
            {
                *success_time = Some(start);
            }
            let result = match result {
                Some(result) => result,
                None => attempt.await,
            };
            match result {
                Ok(()) => return Ok(()),
                Err(next) => failure = next,
            }
        }
    }

    /// Returns whether the message may be sent again, once that is due.
    async fn prepare_attempt<'a>(
        &'a self,
        socket: &ProgramSocket,
        exposure: Exposure,
        turn: &mut Option<MutexGuard<'a, Option<Instant>>>,
        backoff: &mut Backoff,
    ) -> bool {
        let failure_time = Instant::now();
        if !matches!(exposure, Exposure::Nothing) {
            turn.take();
        }
        let is_undelivered = match exposure {
            Exposure::Nothing => true,
            Exposure::Recorded(instance, stream) => self.query_outcome(instance, stream).await,
            Exposure::Direct(search, stream) => search.query_outcome(&self.dialer, stream).await,
            Exposure::Unknown => false,
        };
        if !is_undelivered {
            return false;
        }
        socket.rewind();
        let success_time = match turn.take() {
            Some(guard) => guard,
            None => self.messages.turn.lock().await,
        };
        if *success_time < Some(failure_time) {
            *turn = Some(success_time);
            backoff.sleep().await;
        }
        true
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
