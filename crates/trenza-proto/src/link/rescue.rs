//! The connections with a stalled stream that wait for a link. They pass its queue and its window.
//!
//! After an outage all of a vehicle's flows are stalled at once. Their backlog would overflow a slow
//! link's queue before the congestion controller knows its rate, and the rescues would be dropped with
//! it. A series of late rescues therefore throttles everything on the link, to a rate that starts at
//! what any usable link carries and grows while no queue shows.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::rate_limit::RateLimit;
use crate::{Class, ConnectionHandle, Instant};

/// Rates are in bytes per second with IP headers. Rescues always get at least this one.
const MIN_RATE: u64 = 16_000;
const MAX_RATE: u64 = 32_000;
const SHORT_RESCUE_DURATION: Duration = Duration::from_millis(4);
const IP_OVERHEAD: u64 = 28;
/// Up to this many stalled streams are separate accidents. More are the aftermath of an outage.
const FEW_STALLED_COUNT: usize = 4;
/// Late rescues that follow one another this closely form a series.
const SERIES_GAP: Duration = Duration::from_millis(30);
/// Fewer rescues fit into any queue before the backlog does.
const THROTTLE_SERIES_LENGTH: usize = 12;
const MIN_THROTTLE_RATE: u64 = 28_000;
/// A link that is this fast takes any vehicle's backlog of messages within the bound. The rate is
/// still kept, or the next late rescues would start again from the minimum.
const MAX_THROTTLE_RATE: u64 = 90_000;
/// After the latest series. The congestion controller has measured the link by then.
const THROTTLE_DURATION: Duration = Duration::from_secs(3);
/// Later, realtime data waits only for late rescues, or it would starve until the other flows catch up.
const REALTIME_THROTTLE_DURATION: Duration = Duration::from_secs(1);
const THROTTLE_STEP: Duration = Duration::from_millis(100);
const THROTTLE_QUEUE_TARGET: Duration = Duration::from_millis(40);
/// Rescues allow for any longer queueing delay, or their repetitions would sustain it.
pub(crate) const TOLERATED_QUEUE: Duration = Duration::from_millis(300);
const LASTING_DELAY_PERIOD: Duration = Duration::from_millis(1500);
const EMPTY_QUEUE: Duration = Duration::from_millis(8);

#[derive(Clone, Copy, Debug)]
pub(crate) struct RescueRequest {
    pub(crate) connection: ConnectionHandle,
    /// Requests are served in the order of this time.
    pub(crate) stall_start: Instant,
    /// When half of the recovery bound has passed.
    pub(crate) late_time: Instant,
}

#[derive(Debug)]
struct Throttle {
    limit: RateLimit<30>,
    rate: u64,
    realtime_release: Instant,
    last_step: Instant,
    /// Acknowledged since `last_step`.
    delivered_bytes: u64,
    /// The least queueing delay among those packets.
    least_queue: Duration,
    end: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct RescueQueue {
    requests: VecDeque<RescueRequest>,
    limit: RateLimit<50>,
    last_ack_time: Instant,
    /// All packets that were acknowledged in this time had met more than `TOLERATED_QUEUE`.
    delayed_period: Range<Instant>,
    series_length: usize,
    series_end: Instant,
    last_connection: Option<ConnectionHandle>,
    /// Whether the last two rescues were of one connection.
    is_same_connection: bool,
    throttle: Option<Throttle>,
}

impl RescueQueue {
    /// Whether a connection with `stalled_count` streams has the link's rescue rate nearly to itself.
    pub(crate) fn has_few_stalled(&self, stalled_count: usize) -> bool {
        !self.is_throttled() && stalled_count + self.requests.len() <= FEW_STALLED_COUNT
    }

    pub(crate) fn is_throttled(&self) -> bool {
        self.throttle
            .as_ref()
            .is_some_and(|throttle| throttle.rate < MAX_THROTTLE_RATE)
    }

    pub(crate) fn has_lasting_delay(&self) -> bool {
        self.delayed_period.end - self.delayed_period.start > LASTING_DELAY_PERIOD
    }

    pub(crate) fn push(&mut self, request: RescueRequest) {
        let index = self
            .requests
            .partition_point(|other| other.stall_start <= request.stall_start);
        self.requests.insert(index, request);
    }

    pub(crate) fn pop(&mut self, now: Instant) -> Option<RescueRequest> {
        let request = (self.next_rescue_time() <= now).then(|| self.requests.pop_front())??;
        self.is_same_connection =
            self.last_connection.replace(request.connection) == Some(request.connection);
        Some(request)
    }

    /// About how long a new request waits for its turn.
    pub(crate) fn predict_wait(&self) -> Duration {
        SHORT_RESCUE_DURATION * self.requests.len() as u32
    }

    pub(crate) fn has_late_crowd(&self, now: Instant) -> bool {
        self.requests
            .get(FEW_STALLED_COUNT)
            .is_some_and(|request| request.late_time <= now)
    }

    /// Whether a packet with only an acknowledgment may go now. Some always do, to measure the link.
    pub(crate) fn permit_ack(&mut self, now: Instant) -> bool {
        if self.has_late_crowd(now) && now - self.last_ack_time < SERIES_GAP {
            return false;
        }
        self.last_ack_time = now;
        true
    }

    /// When `pop` next has a request.
    pub(crate) fn next_rescue_time(&self) -> Instant {
        let Some(first) = self.requests.front() else {
            return Instant::NEVER;
        };
        let own_time = self.limit.available_time();
        match &self.throttle {
            Some(throttle) if self.is_throttled() => {
                own_time.min(throttle.limit.available_time().max(first.late_time))
            }
            _ => own_time,
        }
    }

    /// When the link may next send data other than rescues, of which `class` is the highest.
    pub(crate) fn next_data_time(&self, now: Instant, class: Class) -> Instant {
        let has_late_request = || {
            self.requests
                .front()
                .is_some_and(|request| request.late_time <= now)
        };
        match &self.throttle {
            Some(throttle)
                if class == Class::Realtime
                    && now >= throttle.realtime_release
                    && !has_late_request() =>
            {
                Instant::ZERO
            }
            Some(throttle) if self.is_throttled() => {
                throttle.limit.available_time().min(throttle.end)
            }
            _ => Instant::ZERO,
        }
    }

    /// Accounts for a rescue of `length` bytes. The `link_rate` of a new link may be far too high, and
    /// that of a congested one far too low.
    pub(crate) fn on_rescue_sent(&mut self, now: Instant, length: usize, link_rate: u64) {
        let rate = if self.is_throttled() {
            MIN_RATE
        } else {
            (link_rate / 2).clamp(MIN_RATE, MAX_RATE)
        };
        if self.limit.is_available(now) {
            self.limit.spend(now, length as u64 + IP_OVERHEAD, rate);
        }
    }

    /// A connection with `stalled_count` streams is rescued after half of the recovery bound.
    pub(crate) fn on_late_rescue(&mut self, now: Instant, stalled_count: usize) {
        let previous_length = self.series_length * usize::from(now < self.series_end);
        // Streams that take several packets count once.
        self.series_length = if self.is_same_connection {
            previous_length.max(stalled_count)
        } else {
            previous_length + stalled_count
        };
        self.series_end = now + SERIES_GAP;
        if self.series_length > THROTTLE_SERIES_LENGTH {
            let throttle = self.throttle.get_or_insert(Throttle {
                limit: RateLimit::default(),
                rate: MIN_THROTTLE_RATE,
                realtime_release: now + REALTIME_THROTTLE_DURATION,
                last_step: now,
                delivered_bytes: 0,
                least_queue: Duration::MAX,
                end: now,
            });
            throttle.end = now + THROTTLE_DURATION;
        }
    }

    /// Accounts for any packet on the link.
    pub(crate) fn on_packet_sent(&mut self, now: Instant, length: usize) {
        self.throttle.take_if(|throttle| throttle.end <= now);
        // Packets that cannot wait must not leave a long debt.
        if let Some(throttle) = &mut self.throttle
            && throttle.limit.is_available(now + THROTTLE_STEP)
        {
            throttle
                .limit
                .spend(now, length as u64 + IP_OVERHEAD, throttle.rate);
        }
    }

    /// Derives the throttle's rate from what the link has delivered, so that it never runs far ahead.
    pub(crate) fn on_packet_acknowledged(&mut self, now: Instant, length: u16, queue: Duration) {
        if queue < TOLERATED_QUEUE {
            self.delayed_period = Instant::NEVER..now;
        } else {
            self.delayed_period = self.delayed_period.start.min(now)..now;
        }
        let Some(throttle) = &mut self.throttle else {
            return;
        };
        throttle.delivered_bytes += u64::from(length) + IP_OVERHEAD;
        throttle.least_queue = throttle.least_queue.min(queue);
        let elapsed = now - throttle.last_step;
        if elapsed < THROTTLE_STEP {
            return;
        }
        throttle.last_step = now;
        let delivery_rate =
            std::mem::take(&mut throttle.delivered_bytes) * 1000 / elapsed.as_millis() as u64;
        throttle.rate = match std::mem::replace(&mut throttle.least_queue, Duration::MAX) {
            queue if queue < EMPTY_QUEUE => throttle.rate.max(2 * delivery_rate),
            queue if queue < THROTTLE_QUEUE_TARGET => throttle.rate.max(delivery_rate * 4 / 3),
            _ => (throttle.rate * 3 / 4).max(MIN_THROTTLE_RATE),
        }
        .min(2 * MAX_THROTTLE_RATE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(1000 + milliseconds)
    }

    #[test]
    fn longest_stall_is_served_first() {
        let mut queue = RescueQueue::default();
        for (slot, stall_start) in [(0, 30), (1, 10), (2, 30), (3, 20)] {
            queue.push(RescueRequest {
                connection: ConnectionHandle { slot, serial: 0 },
                stall_start: at_ms(stall_start),
                late_time: Instant::NEVER,
            });
        }
        let order =
            std::iter::from_fn(|| queue.pop(at_ms(100))).map(|request| request.connection.slot);
        assert_eq!(order.collect::<Vec<_>>(), [1, 3, 0, 2]);
    }

    #[test]
    fn only_a_close_series_of_late_rescues_throttles_the_link() {
        for (gap_ms, is_throttled) in [(5, true), (50, false)] {
            let mut queue = RescueQueue::default();
            (0..20).for_each(|index| queue.on_late_rescue(at_ms(index * gap_ms), 1));
            assert_eq!(queue.is_throttled(), is_throttled);
        }
    }

    #[test]
    fn throttle_ends_early_only_on_a_fast_link_without_a_queue() {
        for (queue_ms, length, is_throttled) in
            [(0, 1000, false), (170, 1000, true), (0, 300, true)]
        {
            let mut queue = RescueQueue::default();
            queue.on_late_rescue(at_ms(0), 75);
            for now in (0..1000).step_by(10).map(at_ms) {
                queue.on_packet_acknowledged(now, length, Duration::from_millis(queue_ms));
            }
            assert_eq!(queue.is_throttled(), is_throttled);
            queue.on_packet_sent(at_ms(0) + THROTTLE_DURATION, 100);
            assert!(!queue.is_throttled());
        }
    }
}
