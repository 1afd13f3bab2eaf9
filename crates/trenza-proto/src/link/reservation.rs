//! Keeps stall probes from displacing the feed on a very slow link.
//!
//! Their budget is a fixed rate that any link of 256 kbit/s carries, because estimates are often wrong
//! when streams stall. On a slower link that budget would build the queue in which the feed waits.

use std::time::Duration;

use super::Link;
use crate::stall::IP_OVERHEAD;
use crate::{Class, Instant};

/// Bytes per second with IP headers: 200 kbit/s, on which promise 3 is checked, less its random loss.
const SLOW_RATE: f32 = 23_500.0;
/// While every packet meets this much queue, the link delivers all that it can.
const STANDING_QUEUE: Duration = Duration::from_millis(150);
const MIN_TIMED_SIZE: usize = 600;
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(600);
/// A longer period includes a stall or an outage, which says nothing about the rate.
const MAX_MEASUREMENT_PERIOD: Duration = Duration::from_millis(1200);

/// Whether a link is slower than `SLOW_RATE`, by what it has delivered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SlowLinkDetector {
    period_start: Instant,
    byte_count: u32,
    has_standing_queue: bool,
    is_slow: bool,
}

impl SlowLinkDetector {
    /// Counts a packet whose delivery is not reported, such as an acknowledgment.
    pub(super) fn add_packet(&mut self, size: usize) {
        self.byte_count = self
            .byte_count
            .saturating_add(size as u32 + IP_OVERHEAD as u32);
    }

    /// The packet took `queue` longer than the least RTT.
    pub(super) fn on_acknowledged(&mut self, now: Instant, size: usize, queue: Duration) {
        self.add_packet(size);
        // A slow link needs longer than that just to transmit the packet.
        self.is_slow &=
            size < MIN_TIMED_SIZE || queue.as_secs_f32() > size as f32 / SLOW_RATE / 2.0;
        self.has_standing_queue &= queue > STANDING_QUEUE;
        let period = now - self.period_start;
        if period < MEASUREMENT_PERIOD {
            return;
        }
        let is_limit = self.has_standing_queue && period < MAX_MEASUREMENT_PERIOD;
        let is_low = (self.byte_count as f32) < SLOW_RATE * period.as_secs_f32();
        *self = Self {
            period_start: now,
            byte_count: 0,
            has_standing_queue: true,
            is_slow: is_low && (is_limit || self.is_slow),
        };
    }
}

impl Link {
    /// Whether stall probes get only what a feed leaves of the link.
    pub(crate) fn is_reserved(&self, now: Instant) -> bool {
        self.slow_link.is_slow
            && (self.congestion.rate() as f32) < SLOW_RATE
            && self.queue.carries_realtime(now)
    }

    pub(crate) fn next_stall_probe_time(&self, now: Instant) -> Instant {
        let time = self.stall_probes.next_probe_time();
        if time == Instant::NEVER || !self.is_reserved(now) {
            return time;
        }
        let spare_time = match self.queue.waiter_count(Class::Realtime) {
            0 => self.congestion.next_send_time(now, Class::Standard),
            _ => Instant::NEVER,
        };
        time.max(spare_time.min(self.stall_probes.next_guaranteed_time()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_is_slow_from_a_low_rate_with_a_queue_until_a_high_rate() {
        let (mut detector, mut now) = (SlowLinkDetector::default(), Instant::ZERO);
        // Rate in kbit/s, queue in milliseconds, and the expected verdict.
        let phases = [
            (128, 0, false),
            (256, 400, false),
            (128, 400, true),
            (100, 0, true),
            (256, 0, false),
        ];
        for (rate_kbit_s, queue_ms, is_slow) in phases {
            for _ in 0..100 {
                now = now + Duration::from_millis(20);
                let size = rate_kbit_s * 20 / 8 - IP_OVERHEAD as usize;
                detector.on_acknowledged(now, size, Duration::from_millis(queue_ms));
            }
            assert_eq!(
                detector.is_slow, is_slow,
                "{rate_kbit_s} kbit/s, {queue_ms} ms"
            );
        }
    }
}
