//! Reserves the feed's rate against stall probes, which bypass the congestion controller and all classes.
//!
//! Their budget is a fixed rate that any link of 256 kbit/s carries, because estimates are often wrong
//! when streams stall. On a slower link it would build the queue in which the feed waits, so they get
//! only what the feed leaves. On a faster one it may still fill the congestion window, so the feed may
//! send a byte for each of theirs.

use std::time::Duration;

use super::Link;
use crate::rate_limit::RateLimit;
use crate::stall::IP_OVERHEAD;
use crate::{Class, Instant};

/// Bytes per second with IP headers: 200 kbit/s, on which promise 3 is checked, less its random loss.
const SLOW_RATE: f32 = 23_500.0;
/// A slow link has recovered at this rate. The margin covers the noise of one measurement.
const RECOVERED_RATE: f32 = 27_000.0;
/// While every packet meets this much queue, the link delivers all that it can.
const STANDING_QUEUE: Duration = Duration::from_millis(150);
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(600);
/// A longer period includes a stall or an outage, which says nothing about the rate.
const MAX_MEASUREMENT_PERIOD: Duration = Duration::from_millis(1200);
/// A slow link whose queue stays below this for `EMPTY_PERIOD` may have recovered, so probes test it.
const EMPTY_QUEUE: Duration = Duration::from_millis(20);
const EMPTY_PERIOD: Duration = Duration::from_millis(200);
/// The bytes per second that probes get even on a link that the feed fills.
const GUARANTEED_PROBE_RATE: u64 = 1000;
const MAX_FEED_CREDIT: i32 = 1500;
/// The feed's credit expires this long after the last probe. It is unusable while the queue exceeds
/// `MAX_CREDIT_QUEUE`.
const CREDIT_LIFETIME: Duration = Duration::from_millis(100);
const MAX_CREDIT_QUEUE: Duration = Duration::from_millis(80);

/// Whether a link is slower than `SLOW_RATE`, by what it has delivered.
#[derive(Clone, Copy, Debug, Default)]
struct SlowLinkDetector {
    period_start: Instant,
    byte_count: u32,
    has_standing_queue: bool,
    is_slow: bool,
}

impl SlowLinkDetector {
    fn add_packet(&mut self, size: usize) {
        self.byte_count = self
            .byte_count
            .saturating_add(size as u32 + IP_OVERHEAD as u32);
    }

    fn on_acknowledged(&mut self, now: Instant, size: usize, queue: Duration) {
        self.add_packet(size);
        self.has_standing_queue &= queue > STANDING_QUEUE;
        let period = now - self.period_start;
        if period < MEASUREMENT_PERIOD {
            return;
        }
        let is_limit = self.has_standing_queue && period < MAX_MEASUREMENT_PERIOD;
        let rate = self.byte_count as f32 / period.as_secs_f32();
        *self = Self {
            period_start: now,
            byte_count: 0,
            has_standing_queue: true,
            is_slow: (is_limit && rate < SLOW_RATE) || (self.is_slow && rate < RECOVERED_RATE),
        };
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reservation {
    detector: SlowLinkDetector,
    /// When an RTT sample last showed more than `EMPTY_QUEUE`.
    last_queue_time: Instant,
    guaranteed_budget: RateLimit<50>,
    /// The bytes that the feed may send beyond the congestion controller's limits.
    feed_credit: i32,
    last_probe_time: Instant,
}

impl Reservation {
    /// Counts a packet whose delivery is never reported, such as an acknowledgment.
    pub(super) fn on_untracked_sent(&mut self, length: usize) {
        self.detector.add_packet(length);
    }

    pub(crate) fn on_probe_sent(&mut self, now: Instant, length: usize) {
        self.last_probe_time = now;
        self.feed_credit = MAX_FEED_CREDIT.min(self.feed_credit + length as i32);
        if self.guaranteed_budget.is_available(now) {
            self.guaranteed_budget
                .spend(now, length as u64 + IP_OVERHEAD, GUARANTEED_PROBE_RATE);
        }
    }

    pub(crate) fn on_data_sent(&mut self, class: Class, length: usize) {
        if class == Class::Realtime {
            self.feed_credit = (self.feed_credit - length as i32).max(-MAX_FEED_CREDIT);
        }
    }

    fn has_feed_credit(&self, now: Instant) -> bool {
        self.feed_credit > 0 && now - self.last_probe_time < CREDIT_LIFETIME
    }
}

impl Link {
    /// A packet of `size` bytes is acknowledged after `delay`.
    pub(super) fn update_reservation(&mut self, now: Instant, size: usize, delay: Duration) {
        let unloaded_rtt = self
            .least_rtt
            .saturating_add(self.overload.get_queue_delay(now));
        let queue = delay.saturating_sub(unloaded_rtt);
        self.reservation.detector.on_acknowledged(now, size, queue);
        if self.get_latest_delay().saturating_sub(unloaded_rtt) > EMPTY_QUEUE {
            self.reservation.last_queue_time = now;
        }
    }

    /// Whether stall probes get only what a feed leaves of the link.
    pub(crate) fn is_reserved(&self, now: Instant) -> bool {
        self.reservation.detector.is_slow
            && self.health.last_progress() - self.reservation.last_queue_time < EMPTY_PERIOD
            && (self.congestion.rate() as f32) < SLOW_RATE
            && self.queue.carries_realtime(now)
    }

    /// Whether the feed may bypass the congestion controller, as stall probes just have.
    pub(super) fn may_feed_follow_probes(&self, now: Instant) -> bool {
        self.reservation.has_feed_credit(now)
            && now - self.health.latest_delivered() < self.rtt.min() + MAX_CREDIT_QUEUE
            && !self.is_reserved(now)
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
        time.max(spare_time.min(self.reservation.guaranteed_budget.available_time()))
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
            (200, 400, false),
            (128, 400, true),
            (100, 0, true),
            (200, 400, true),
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

    #[test]
    fn feed_earns_a_byte_for_each_byte_of_recent_probes() {
        let (mut reservation, now) = (Reservation::default(), Instant::ZERO);
        reservation.on_probe_sent(now, 300);
        reservation.on_data_sent(Class::Bulk, 1200);
        reservation.on_data_sent(Class::Realtime, 200);
        assert!(reservation.has_feed_credit(now));
        assert!(!reservation.has_feed_credit(now + CREDIT_LIFETIME));
        reservation.on_data_sent(Class::Realtime, 200);
        assert!(!reservation.has_feed_credit(now));
    }
}
