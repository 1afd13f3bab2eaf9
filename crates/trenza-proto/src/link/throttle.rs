//! Slow start by rate, for a link that resumes with stalled streams.
//!
//! Their backlog would overflow a slow link's queue before the congestion controller knows its rate,
//! and the rescues would be dropped with it. Data therefore gets only what all other packets leave of a
//! rate that starts at what any usable link carries, and grows while no queue shows.

use std::time::Duration;

use super::rescue::{BASE_RATE, IP_OVERHEAD};
use crate::rate_limit::RateLimit;
use crate::{Class, Instant};

/// A link that is this fast takes any vehicle's backlog of messages within the bound. The throttle is
/// still kept, or the next rescue would start it again from the minimum.
const RELEASE_RATE: u64 = 90_000;
/// After the latest cause. The congestion controller has measured the link by then.
const THROTTLE_DURATION: Duration = Duration::from_millis(3000);
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(30);
const EMPTY_QUEUE: Duration = Duration::from_millis(8);
const QUEUE_TARGET: Duration = Duration::from_millis(40);
/// Realtime data may run this far ahead of the rate.
const REALTIME_LEAD: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub(crate) struct Throttle {
    limit: RateLimit<30>,
    /// Bytes per second with IP headers.
    rate: u64,
    last_step: Instant,
    /// Acknowledged since `last_step`.
    delivered_bytes: u64,
    /// The least queueing delay among those packets.
    least_queue: Duration,

    end: Instant,
}

impl Throttle {
    pub(super) fn new(now: Instant, rate: u64) -> Self {
        Self {
            limit: RateLimit::default(),
            rate: rate.max(BASE_RATE),
            last_step: now,
            delivered_bytes: 0,
            least_queue: Duration::MAX,

            end: now + THROTTLE_DURATION,
        }
    }

    pub(super) fn rate(&self) -> u64 {
        self.rate
    }

    pub(super) fn is_active(&self) -> bool {
        self.rate < RELEASE_RATE
    }

    pub(super) fn has_ended(&self, now: Instant) -> bool {
        self.end <= now
    }

    pub(super) fn extend_duration(&mut self, now: Instant) {
        self.end = now + THROTTLE_DURATION;
    }

    /// When the link may next send data, of which `class` is the highest.
    pub(crate) fn next_send_time(&self, class: Class) -> Instant {
        let time = self.limit.available_time();
        match class {
            _ if !self.is_active() => Instant::ZERO,
            Class::Realtime => time - REALTIME_LEAD,
            _ => time,
        }
    }

    pub(super) fn on_packet_sent(&mut self, now: Instant, length: usize) {
        // Packets that cannot wait must not leave a long debt.
        if self.limit.is_available(now + STEP_INTERVAL) {
            self.limit
                .spend(now, length as u64 + IP_OVERHEAD, self.rate);
        }
    }

    /// Derives the rate from what the link has delivered, so that it never runs far ahead.
    pub(super) fn on_packet_acknowledged(
        &mut self,
        now: Instant,
        length: u16,
        queue: Duration,
        rtt: Duration,
    ) {
        self.delivered_bytes += u64::from(length) + IP_OVERHEAD;
        self.least_queue = self.least_queue.min(queue);
        let elapsed = now - self.last_step;
        if elapsed < rtt.clamp(MIN_STEP_INTERVAL, STEP_INTERVAL) {
            return;
        }
        self.last_step = now;
        // Acknowledgments that have waited arrive in bursts.
        let delivery_rate = (std::mem::take(&mut self.delivered_bytes) * 1000
            / elapsed.as_millis() as u64)
            .min(self.rate);
        self.rate = match std::mem::replace(&mut self.least_queue, Duration::MAX) {
            queue if queue < EMPTY_QUEUE => self.rate.max(2 * delivery_rate),
            queue if queue < QUEUE_TARGET => self.rate.max(delivery_rate * 4 / 3),
            _ => (self.rate.min(2 * RELEASE_RATE) * 3 / 4)
                .max(delivery_rate * 7 / 8)
                .max(BASE_RATE),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttle_is_released_only_on_a_fast_link_without_a_queue() {
        for (queue_ms, length, is_active) in [(0, 1000, false), (170, 1000, true), (0, 300, true)] {
            let mut throttle = Throttle::new(Instant::ZERO, 0);
            let [queue, rtt] = [queue_ms, 100].map(Duration::from_millis);
            for time_ms in (0..1000).step_by(10) {
                throttle.on_packet_acknowledged(
                    Instant::ZERO + Duration::from_millis(time_ms),
                    length,
                    queue,
                    rtt,
                );
            }
            assert_eq!(throttle.is_active(), is_active);
        }
    }
}
