//! Measures how late a backlogged sender runs after it may send.
//!
//! Invariant: the target queue covers the recent peak of that delay, so that the link stays busy while the
//! sender waits for a CPU. A feed would wait in that queue, so a link that carries one gets no allowance.
//! See `journal/throughput-on-a-busy-host.md`.

use super::target::MIN_QUEUE;
use crate::Instant;
use crate::congestion::count_seconds;

/// Several time slices of the kernel's scheduler.
const MAX_ALLOWANCE: f32 = 0.02;
/// The seconds by which the allowance falls in a second.
const DECAY_RATE: f32 = 0.005;

#[derive(Clone, Copy, Debug, Default)]
pub struct TimerDelay {
    /// When the sender may send next, if only a timer keeps it from sending.
    wake_time: Option<Instant>,
    update_time: Instant,
    allowance: f32,
}

impl TimerDelay {
    pub fn set_wake_time(&mut self, time: Instant) {
        self.wake_time = Some(time);
    }

    /// Records a packet, and returns the seconds that the target queue needs beyond `MIN_QUEUE`.
    pub fn on_sent(&mut self, now: Instant) -> f32 {
        let delay = (self.wake_time.take()).map_or(0.0, |time| count_seconds(time.min(now), now));
        let elapsed = count_seconds(std::mem::replace(&mut self.update_time, now), now);
        self.allowance = (self.allowance - DECAY_RATE * elapsed)
            .max(delay - MIN_QUEUE)
            .clamp(0.0, MAX_ALLOWANCE);
        self.allowance
    }
}
