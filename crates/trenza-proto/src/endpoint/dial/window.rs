//! How many handshakes a client runs at once. They are not congestion controlled, and most of their
//! bytes come down a link whose capacity the client does not know.

use std::time::Duration;

use crate::link::Link;

/// Bytes that one handshake sends, by which a link's congestion window limits them too.
const HANDSHAKE_BYTES: u64 = 2400;
const INITIAL_SIZE: u64 = 4;
const MAX_SIZE: u64 = 64;
/// A handshake that takes this much longer than three RTTs has waited in a queue, or lost packets.
const SLOW_MARGIN: Duration = Duration::from_millis(600);

/// Doubles with each round of prompt handshakes, and halves with a slow one.
pub(super) struct DialWindow(u64);

impl Default for DialWindow {
    fn default() -> Self {
        Self(INITIAL_SIZE)
    }
}

impl DialWindow {
    pub(super) fn on_completed(&mut self, duration: Duration, min_rtt: Duration) {
        if duration > 3 * min_rtt + SLOW_MARGIN {
            self.on_timeout();
        } else {
            self.0 = (self.0 + 1).min(MAX_SIZE);
        }
    }

    pub(super) fn on_timeout(&mut self) {
        self.0 /= 2;
    }

    pub(super) fn compute_limit(&self, link: &Link) -> usize {
        // A congestion window does not grow with handshakes.
        let min_count = 2 + link.rtt.min().as_millis() as u64 / 150;
        let count = (link.congestion.window() / HANDSHAKE_BYTES)
            .max(2 * min_count - 2)
            .min(self.0);
        count.max(min_count).min(MAX_SIZE) as usize
    }
}
