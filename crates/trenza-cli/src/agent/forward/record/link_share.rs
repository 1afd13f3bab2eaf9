//! What a record contributes to its forward's link window (journal/messages-begun-late-in-a-drain.md).
//!
//! Invariant: a connection waits for the link, and delays others there, only while it may be a closed client's
//! message. A remote client's full socket hides its FIN, so one short search for that decides.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, sleep_until, timeout};
use trenza::Class;
use trenza_forward::relay::tcp::ClientState;

use super::{Record, WRITE_DELAY};

/// Stands for what a client on another host still has to send.
const REMOTE_REMAINDER_LENGTH: u64 = 1 << 20;
/// A socket with this many bytes may have closed its window, which hides the rest of the message.
const MIN_FULL_BUFFER_LENGTH: u64 = 48 << 10;
/// A closed socket's 4 MiB cross a LAN of 100 Mbit/s within this time.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);
/// The search ends after an interval with fewer bytes than this, since a closed client sends at its LAN's rate.
const SEARCH_INTERVAL: Duration = Duration::from_millis(40);
const MIN_INTERVAL_LENGTH: u64 = 15 << 10;

impl Record<'_> {
    pub(super) fn may_be_message(&self) -> bool {
        self.socket.get_client_state() == ClientState::Closed || !self.is_probed.load(Relaxed)
    }

    pub(super) fn estimate_message_length(&self) -> u64 {
        let length = self.socket.count_received_bytes();
        if length < MIN_FULL_BUFFER_LENGTH || self.socket.has_complete_message() {
            length
        } else if self.may_be_message() {
            length + (self.socket.count_withheld_bytes()).unwrap_or(REMOTE_REMAINDER_LENGTH)
        } else {
            0
        }
    }

    /// In bytes per second.
    pub(super) fn read_link_rate(&self) -> u64 {
        let connection = self.forward.dialer.watch_connection().borrow().clone();
        connection.map_or(0, |each| each.rate_estimate(self.forward.dialer.class))
    }

    /// Returns once the link may have room, or the connection has turned out to need none.
    pub(super) async fn wait_for_link(&self) {
        let is_closed = self.socket.get_client_state() == ClientState::Closed;
        // A feed must not wait for the search.
        if is_closed || self.forward.dialer.class != Class::Realtime {
            // In a drain, reading ahead would let a blocked client finish its write and miss the reset.
            if is_closed || self.forward.drain.is_cancelled() {
                return self.entry.wait_for_change().await;
            }
            self.search_for_end().await;
        }
        self.is_probed.store(true, Relaxed);
    }

    pub(super) async fn search_for_end(&self) {
        sleep_until(self.entry.accept_time + WRITE_DELAY).await;
        let wait_for_pause = async {
            loop {
                let length = self.socket.count_received_bytes();
                sleep(SEARCH_INTERVAL).await;
                if self.socket.count_received_bytes() < length + MIN_INTERVAL_LENGTH {
                    return;
                }
            }
        };
        let probe = async {
            // Another connection may be reading ahead.
            while self.probe_client(true).await == ClientState::Unknown {
                sleep(SEARCH_INTERVAL / 4).await;
            }
        };
        tokio::select! {
            biased;
            () = probe => {}
            _ = timeout(SEARCH_TIMEOUT, wait_for_pause) => {}
        }
    }
}
