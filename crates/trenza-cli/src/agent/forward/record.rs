//! The owner of one TCP connection, from its accept to its end (journal/connection-record.md).
//!
//! Invariant: while the agent runs, bytes that no service has seen are dropped only at their one deadline,
//! by their client's abort, or by a reset that an open client can see. Every connection ends in
//! [`Record::finish_connection`], which counts and logs a loss that its client may not learn of.

mod attempt;
mod deadline;
mod link_share;
mod mark;
mod monitor;
mod receipt;
mod sender;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;
use trenza_forward::relay::tcp::{ClientState, ProgramSocket, log_dropped_message};
use trenza_wire::protocol::{AGENT_STOP_REASON, Refusal};

use self::deadline::{Deadline, MESSAGE_TIMEOUT};
use super::Forward;
use super::descriptor_share::Excess;
use super::exposure::{Exposure, Failure};
use super::feed::FeedFlow;
use super::message_queue::QueueEntry;
use crate::agent::dialer::Outcome;

/// A client that has just connected has this long to write its message and close.
const WRITE_DELAY: Duration = Duration::from_millis(50);
/// An open client that a node's limit has refused waits this long for the forward to move, this often.
const MOVE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_MOVE_COUNT: u32 = 4;

pub(super) struct Record<'a> {
    forward: &'a Forward,
    socket: &'a Arc<ProgramSocket>,
    entry: QueueEntry,
    feed_flow: FeedFlow<'a>,
    deadline: Mutex<Deadline>,
    /// Signals that the client has sent bytes, or that its stream has failed.
    activity: Notify,
    has_stream: AtomicBool,
    /// Whether the end of its input has had its time to show.
    is_probed: AtomicBool,
    /// Whether the node of its latest stream has said that the service has all of its input.
    has_receipt: AtomicBool,
    /// Whether it is part of the queue's `held_count`.
    is_held: AtomicBool,
    /// Whether it is part of the forward's `resettable_count`.
    is_resettable: AtomicBool,
}

impl<'a> Record<'a> {
    pub fn new(forward: &'a Forward, socket: &'a Arc<ProgramSocket>, entry: QueueEntry) -> Self {
        Self {
            forward,
            socket,
            feed_flow: forward.track_tcp_flow(&socket.stream),
            deadline: Mutex::new(Deadline::new(entry.accept_time)),
            entry,
            activity: Notify::new(),
            has_stream: AtomicBool::new(false),
            is_probed: AtomicBool::new(false),
            has_receipt: AtomicBool::new(false),
            is_held: AtomicBool::new(false),
            is_resettable: AtomicBool::new(false),
        }
    }

    pub async fn serve_connection(&self, excess: Option<Excess>) -> Result<()> {
        let (excess_error, _permit) = excess.map(|each| (each.error, each.permit)).unzip();
        // Here and below, a future is boxed so that the task of an idle connection keeps no room for it.
        let result = match excess_error {
            Some(error) if Box::pin(self.probe_after_failure()).await.permits_reset() => {
                warn!(%error, "refused a local connection");
                Err(error)
            }
            _ => tokio::select! {
                biased;
                result = self.deliver_input() => result,
                never = self.monitor_client() => match never {},
            },
        };
        Box::pin(self.finish_connection(result)).await
    }

    /// Opens a stream, and another one after each failure that leaves the bytes unseen.
    async fn deliver_input(&self) -> Result<()> {
        for failure_count in 0.. {
            let route = Box::pin(self.wait_for_route()).await?;
            let route_id = route.id;
            self.has_stream.store(true, Relaxed);
            let Err(failure) = Box::pin(self.relay_on_route(route)).await else {
                break;
            };
            self.has_stream.store(false, Relaxed);
            Box::pin(self.prepare_restart(failure, route_id, failure_count)).await?;
        }
        Ok(())
    }

    /// Returns the failure's error, unless the connection waits for another stream.
    async fn prepare_restart(&self, failure: Failure, route_id: u64, count: u32) -> Result<()> {
        let Failure { error, exposure } = failure;
        if matches!(exposure, Exposure::PossiblySeen) || !self.socket.can_rewind() {
            return Err(error);
        }
        let is_unseen = matches!(exposure, Exposure::Unseen);
        match is_unseen {
            true => self.return_to_queue(),
            // A message in doubt delays no other, since its proof may never come.
            false => self.entry.leave_queue(),
        }
        self.activity.notify_one();
        let decide = async {
            if self.probe_after_failure().await.permits_reset() {
                return count < MAX_MOVE_COUNT
                    && match Refusal::find(&error) {
                        Some(Refusal::SocketLimit) => self.wait_for_move(route_id).await,
                        // That connector has also ended its session.
                        Some(Refusal::ConnectorStopped) => true,
                        _ => false,
                    };
            }
            self.feed_flow.record_failed_attempt(&error);
            if count == 0 {
                let service = self.forward.config.service.as_str();
                let reason =
                    Refusal::find(&error).map_or(error.to_string(), |each| each.to_string());
                warn!(
                    service,
                    reason, "keeping a message whose sender may have closed"
                );
            }
            tokio::select! {
                biased;
                outcome = self.forward.find_outcome(exposure) => {
                    (self.has_receipt).fetch_or(outcome == Outcome::Delivered, Relaxed);
                    outcome == Outcome::Unseen
                }
                () = self.socket.wait_for_client_state(ClientState::permits_reset) => false,
            }
        };
        match self.run_until_end(decide).await {
            Ok(true) if is_unseen => {}
            Ok(true) => self.return_to_queue(),
            Err(abort) if abort.is::<std::io::Error>() => return Err(abort),
            Ok(false) | Err(_) => return Err(error),
        }
        Ok(())
    }

    /// No service has got a byte of the failed stream.
    fn return_to_queue(&self) {
        self.socket.rewind();
        self.has_receipt.store(false, Relaxed);
        self.update_deadline(Deadline::handle_proof);
        self.entry.handle_refusal();
    }

    /// Returns whether new streams now go to another node than that of `route_id`.
    async fn wait_for_move(&self, route_id: u64) -> bool {
        self.entry.leave_queue();
        let end_time = Instant::now() + MOVE_TIMEOUT;
        while (self.forward.identify_route()).is_none_or(|id| id == route_id) {
            if Instant::now() >= end_time {
                // It may have closed meanwhile.
                if self.probe_after_failure().await.permits_reset() {
                    return false;
                }
                break;
            }
            sleep(WRITE_DELAY).await;
        }
        self.entry.rejoin_queue();
        self.entry
            .set_open(self.socket.get_client_state().permits_reset());
        true
    }

    /// The state that decides between a reset and another wait.
    async fn probe_after_failure(&self) -> ClientState {
        sleep_until(self.entry.accept_time + WRITE_DELAY).await;
        self.probe_client(true).await
    }

    /// Runs a wait between two streams. Fails if the connection has to end first.
    async fn run_until_end<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            error = self.wait_for_stop() => Err(error),
            error = self.wait_for_deadline() => Err(error),
            output = future => Ok(output),
            error = self.socket.wait_for_abort() => Err(error.into()),
        }
    }

    async fn wait_for_deadline(&self) -> anyhow::Error {
        loop {
            if self.has_stream.load(Relaxed)
                && let Some(time) = self.entry.get_route_progress_time()
            {
                self.update_deadline(|each| each.handle_progress(time));
            }
            let time =
                self.update_deadline(|each| each.get_time()) + self.entry.measure_queue_delay();
            let time = time.max(self.entry.get_earliest_expiry().unwrap_or(time));
            if Instant::now() >= time {
                return anyhow!("no service has taken its bytes within {MESSAGE_TIMEOUT:?}");
            }
            sleep_until(time).await;
        }
    }

    /// Returns at the agent's stop, and at the removal of the forward unless that would lose a message.
    async fn wait_for_stop(&self) -> anyhow::Error {
        let wait_for_removal = async {
            self.forward.removal.cancelled().await;
            tokio::select! {
                () = self.socket.wait_for_client_state(ClientState::permits_reset) => {}
                () = self.socket.wait_for_delivery_state(true) => {}
            }
        };
        tokio::select! {
            biased;
            () = self.forward.shutdown.cancelled() => anyhow!(AGENT_STOP_REASON),
            () = wait_for_removal => anyhow!("a reload has removed the forward"),
        }
    }

    fn update_deadline<T>(&self, update: impl FnOnce(&mut Deadline) -> T) -> T {
        update(&mut self.deadline.lock().unwrap())
    }

    async fn finish_connection(&self, result: Result<()>) -> Result<()> {
        self.feed_flow.record_result(&result);
        let Err(error) = result else {
            self.entry.record_route_progress();
            self.entry.handle_delivery();
            return Ok(());
        };
        self.entry.leave_queue();
        let is_delivered = self.has_receipt.load(Relaxed);
        let error = Refusal::decode(error);
        // It reads nothing ahead, which would let a blocked client finish its write and miss the reset.
        if self.socket.get_client_state() != ClientState::Oversized {
            self.socket.probe_client(None).await;
        }
        if !is_delivered && let Some(length) = self.socket.measure_dropped_message(&error) {
            let messages = &self.forward.messages;
            messages.dropped_count.fetch_add(1, Relaxed);
            // Nobody reads the counter of a stopping process, so its successor counts the message.
            (messages.held_count).add_count(self.forward.shutdown.is_cancelled().into());
            log_dropped_message(self.forward.config.service.as_str(), length, &error);
        }
        Err(error)
    }
}

impl Drop for Record<'_> {
    fn drop(&mut self) {
        self.set_held(false);
        self.set_resettable(false);
    }
}
