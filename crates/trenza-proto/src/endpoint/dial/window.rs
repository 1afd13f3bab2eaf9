//! How many handshakes a client runs at once.
//!
//! The link's congestion controller paces what they send. The gateway's first answer comes from a
//! worker that does not have the link's state, so this window is what paces it.

use std::time::Duration;

use crate::link::Link;

const INITIAL_SIZE: usize = 4;
const MAX_SIZE: usize = 64;
/// A handshake that takes this much longer than three RTTs has waited at the gateway, or lost packets.
const SLOW_MARGIN: Duration = Duration::from_millis(600);
/// A longer queue on the link is probably in the downlink, since the pacer keeps the uplink's queue short.
const MAX_QUEUE: Duration = Duration::from_millis(150);
/// One handshake for each this much RTT is six a second, whose answers fit any usable downlink.
const RTT_PER_HANDSHAKE: Duration = Duration::from_millis(80);
const MAX_RTT: Duration = Duration::from_millis(650);
/// The window may exceed that minimum by this much. More makes a whole fleet's reconnection slower.
const SPARE_COUNT: usize = 4;
/// A long queue of dials may start in this many rounds instead.
const ROUND_COUNT: usize = 16;

/// Doubles with each round of prompt handshakes, and halves with a slow one.
pub(super) struct DialWindow(usize);

impl Default for DialWindow {
    fn default() -> Self {
        Self(INITIAL_SIZE)
    }
}

impl DialWindow {
    pub(super) fn on_completed(&mut self, duration: Duration, link: &Link) {
        let min_rtt = link.rtt.min();
        if duration > 3 * min_rtt + SLOW_MARGIN || link.rtt.latest() > min_rtt + MAX_QUEUE {
            self.on_timeout();
        } else {
            self.0 = (self.0 + 1).min(MAX_SIZE);
        }
    }

    pub(super) fn on_timeout(&mut self) {
        self.0 /= 2;
    }

    pub(super) fn compute_limit(&self, link: &Link, waiting_count: usize) -> usize {
        let rtt = link.rtt.smoothed().min(MAX_RTT);
        let min_count = 2 + rtt.div_duration_f32(RTT_PER_HANDSHAKE) as usize;
        let max_count = (min_count + SPARE_COUNT).max(waiting_count / ROUND_COUNT);
        self.0.clamp(min_count, max_count)
    }
}
