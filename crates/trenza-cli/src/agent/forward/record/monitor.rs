//! Keeps the state of a record's client current, for the queue, the held count and the drain.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join;
use tokio::time::{Instant, sleep, sleep_until};
use trenza_forward::relay::tcp::ClientState;

use super::{Record, WRITE_DELAY};
use crate::agent::forward::drain::DRAIN_CHECK_INTERVAL;

/// The interval of probes while a client sends or waits. No event shows a close behind a backlog.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const UNBLOCK_INTERVAL: Duration = Duration::from_secs(10);

impl Record<'_> {
    pub(super) async fn monitor_client(&self) -> Infallible {
        Box::pin(sleep_until(self.entry.accept_time + WRITE_DELAY)).await;
        let (forward, mut has_ended) = (self.forward, false);
        loop {
            let (is_draining, is_waiting) = (forward.drain.is_cancelled(), !self.has_stream());
            // A stall resets no client, and a feed's age comes from the bytes in its socket.
            let reads_ahead = is_waiting && !is_draining && !forward.is_in_outage();
            let state = Box::pin(self.probe_client(reads_ahead)).await;
            if state == ClientState::Closed {
                break;
            }
            if state == ClientState::Unknown {
                self.socket.unblock_closed_client();
            }
            // A client that has shut down waits for its response.
            let has_request = self.socket.has_complete_message();
            self.set_resettable(is_draining && state == ClientState::Open && !has_request);
            let is_idle = !is_waiting
                && state == ClientState::Open
                && self.socket.count_unread_bytes() == 0
                && (!has_request || self.socket.is_delivered());
            let wait_for_input = async {
                if is_idle && !is_draining {
                    self.activity.notified().await;
                }
                let interval = match is_draining {
                    true => DRAIN_CHECK_INTERVAL,
                    false => PROBE_INTERVAL,
                };
                Box::pin(sleep(interval)).await;
            };
            tokio::select! {
                () = wait_for_input => {}
                () = forward.drain.cancelled(), if !is_draining => {}
                () = self.socket.wait_for_end(), if !has_ended => {
                    has_ended = true;
                    // A close often follows a shutdown at once.
                    Box::pin(sleep(DRAIN_CHECK_INTERVAL)).await;
                }
            }
            if !is_waiting && self.has_stream() {
                self.update_deadline(|each| each.handle_progress(Instant::now()));
            }
        }
        self.set_resettable(false);
        let unblock_client = async {
            while !self.socket.has_complete_message() {
                self.socket.unblock_closed_client();
                Box::pin(sleep(UNBLOCK_INTERVAL)).await;
            }
        };
        Box::pin(join(self.follow_message(), unblock_client))
            .await
            .0
    }

    fn has_stream(&self) -> bool {
        self.has_stream.load(Relaxed)
    }

    async fn follow_message(&self) -> Infallible {
        let messages = &self.forward.messages;
        loop {
            self.set_held(!self.socket.is_delivered());
            self.socket.wait_for_delivery_state(true).await;
            self.set_held(false);
            self.entry.handle_confirmation();
            self.socket.retain_input_copy(&messages.retained_copies);
            self.socket.wait_for_delivery_state(false).await;
        }
    }

    pub(super) async fn probe_client(&self, reads_ahead: bool) -> ClientState {
        let messages = &self.forward.messages;
        let budget = reads_ahead.then_some(&messages.read_ahead);
        let state = self.socket.probe_client(budget).await;
        let length = self.socket.count_received_bytes();
        self.update_deadline(|each| each.handle_input(Instant::now(), length));
        self.entry.set_open(state.permits_reset());
        if state == ClientState::Closed {
            self.entry.set_closed();
        }
        self.set_held(state != ClientState::Open && !self.socket.is_delivered());
        messages.follow_backlog();
        state
    }

    pub(super) fn set_held(&self, is_held: bool) {
        if self.is_held.swap(is_held, Relaxed) != is_held {
            let held_count = &self.forward.messages.held_count;
            held_count.add_count(if is_held { 1 } else { -1 });
        }
    }

    pub(super) fn set_resettable(&self, is_resettable: bool) {
        let count = &self.forward.resettable_count;
        match (
            self.is_resettable.swap(is_resettable, Relaxed),
            is_resettable,
        ) {
            (false, true) => drop(count.fetch_add(1, Relaxed)),
            (true, false) => drop(count.fetch_sub(1, Relaxed)),
            _ => {}
        }
    }
}
