//! Slow start by rate, for a link that resumes with stalled streams.
//!
//! Their backlog would overflow a slow link's queue before the congestion controller knows its rate,
//! and the probes would be dropped with it. Data therefore gets only what all other packets leave of a
//! rate that starts at what any usable link carries, and grows while no queue shows.

use std::time::Duration;

use super::policy::{BASE_RATE, IP_OVERHEAD, LATE_STALL};
use crate::congestion;
use crate::rate_limit::RateLimit;
use crate::{Class, Instant};

/// At this rate the limiter is still kept, or the next probe would start it again from the minimum.
const RELEASE_RATE: u64 = congestion::FAST_LINK_RATE;
/// How long the limiter stays active after its latest cause. The congestion controller has measured the
/// link by then.
const RESTART_DURATION: Duration = Duration::from_millis(3000);
const STEP_INTERVAL: Duration = Duration::from_millis(100);
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(30);
const EMPTY_QUEUE: Duration = Duration::from_millis(8);
const QUEUE_TARGET: Duration = Duration::from_millis(40);
/// Realtime data may run this far ahead of the rate.
const REALTIME_LEAD: Duration = Duration::from_millis(30);

/// Limits the data other than stall probes on one link.
#[derive(Debug, Default)]
pub(crate) struct RestartRateLimiter {
    restart: Option<Box<Restart>>,
    /// Until this time, a feed's backlog is not limited and precedes all other data, and video and uploads wait.
    feed_priority_end: Instant,
}

impl RestartRateLimiter {
    /// Starts at `rate` bytes per second, or keeps the present rate for longer.
    pub(crate) fn start_or_extend(&mut self, now: Instant, rate: u64) {
        let restart = self
            .restart
            .get_or_insert_with(|| Box::new(Restart::new(now, rate)));
        restart.end = now + RESTART_DURATION;
    }

    /// A feed's backlog waits for the link, whose window had its latest `restart` after an outage.
    ///
    /// A whole fleet may be returning. The backlogs of video and uploads are ten times those of its feeds, and
    /// would fill the cells and gateways while the feeds of other vehicles still catch up.
    pub(crate) fn prioritize_feed(&mut self, now: Instant, restart: congestion::Restart) {
        if restart.former_rate >= RELEASE_RATE && now < restart.time + LATE_STALL {
            self.feed_priority_end = restart.time + LATE_STALL;
        }
    }

    /// Whether the lower classes have to do without their minimum share, because a feed catches up.
    pub(crate) fn has_feed_priority(&self, now: Instant) -> bool {
        now < self.feed_priority_end
    }

    pub(crate) fn rate(&self) -> Option<u64> {
        self.restart.as_ref().map(|restart| restart.rate)
    }

    pub(crate) fn is_active(&self) -> bool {
        self.rate().is_some_and(|rate| rate < RELEASE_RATE)
    }

    /// When the link may next send data, of which `class` is the highest. A feed's backlog is left to the
    /// congestion controller if the link's `measured_rate` is high, even if that dates from before the outage.
    pub(crate) fn next_send_time(&self, class: Class, measured_rate: Option<u64>) -> Instant {
        let restart = self.restart.as_ref().filter(|_| self.is_active());
        let time = restart.map_or(Instant::ZERO, |restart| restart.limit.available_time());
        match class {
            Class::Realtime if measured_rate >= Some(RELEASE_RATE) => Instant::ZERO,
            Class::Realtime if self.feed_priority_end > Instant::ZERO => Instant::ZERO,
            Class::Realtime => time - REALTIME_LEAD,
            Class::Standard => time,
            Class::Video | Class::Bulk => time.max(self.feed_priority_end),
        }
    }

    pub(crate) fn on_packet_sent(&mut self, now: Instant, length: usize) {
        if self.feed_priority_end <= now {
            self.feed_priority_end = Instant::ZERO;
        }
        self.restart.take_if(|restart| restart.end <= now);
        // Packets that cannot wait must not leave a long debt.
        if let Some(restart) = &mut self.restart
            && restart.limit.is_available(now + STEP_INTERVAL)
        {
            restart
                .limit
                .spend(now, length as u64 + IP_OVERHEAD, restart.rate);
        }
    }

    /// A packet of `length` bytes has met a delay of `queue` on a link with `rtt`.
    pub(crate) fn on_packet_acknowledged(
        &mut self,
        now: Instant,
        length: u16,
        queue: Duration,
        rtt: Duration,
    ) {
        if let Some(restart) = &mut self.restart {
            restart.update_rate(now, length, queue, rtt);
        }
    }
}

#[derive(Debug)]
struct Restart {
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

impl Restart {
    fn new(now: Instant, rate: u64) -> Self {
        Self {
            limit: RateLimit::default(),
            rate: rate.max(BASE_RATE),
            last_step: now,
            delivered_bytes: 0,
            least_queue: Duration::MAX,
            end: now + RESTART_DURATION,
        }
    }

    /// Derives the rate from what the link has delivered, so that it never runs far ahead.
    fn update_rate(&mut self, now: Instant, length: u16, queue: Duration, rtt: Duration) {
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
    fn feed_leads_the_limit_by_one_packet_unless_the_link_was_fast() {
        let (mut limiter, now) = (
            RestartRateLimiter::default(),
            Instant::ZERO + RESTART_DURATION,
        );
        limiter.start_or_extend(now, 0);
        for expected in [[true, false], [false, false]] {
            limiter.on_packet_sent(now, 1200);
            let classes = [Class::Realtime, Class::Standard];
            assert_eq!(
                classes.map(|class| limiter.next_send_time(class, Some(BASE_RATE)) <= now),
                expected
            );
        }
        let may_send = |class| limiter.next_send_time(class, Some(RELEASE_RATE)) <= now;
        assert!(may_send(Class::Realtime) && !may_send(Class::Standard));
    }

    #[test]
    fn limiter_is_released_only_on_a_fast_link_without_a_queue() {
        for (queue_ms, length, is_active) in [(0, 1000, false), (170, 1000, true), (0, 300, true)] {
            let mut limiter = RestartRateLimiter::default();
            limiter.start_or_extend(Instant::ZERO, 0);
            let [queue, rtt] = [queue_ms, 100].map(Duration::from_millis);
            for time_ms in (0..1000).step_by(10) {
                limiter.on_packet_acknowledged(
                    Instant::ZERO + Duration::from_millis(time_ms),
                    length,
                    queue,
                    rtt,
                );
            }
            assert_eq!(limiter.is_active(), is_active);
        }
    }
}
