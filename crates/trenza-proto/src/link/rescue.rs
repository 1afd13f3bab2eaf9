//! The connections with a stalled stream that wait for a link, earliest deadline first.
//!
//! They bypass its send queue and its congestion window, whose estimates an outage or a change of rate
//! may have made wrong. Their budget is instead a fixed rate that any usable link carries.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::rate_limit::RateLimit;
use crate::{ConnectionHandle, Instant};

/// Bytes per second with IP headers: seven eighths of 256 kbit/s.
pub(crate) const BASE_RATE: u64 = 28_000;
/// Each stalled stream needs about four small packets a second, so `BASE_RATE` serves 75.
const RATE_PER_STREAM: u64 = 370;
const LONG_BUDGET_DIVISOR: u64 = 4;
const PROMPT_ACK_INTERVAL: Duration = Duration::from_millis(30);
/// What the smallest rescue takes of `BASE_RATE`.
const TURN_DURATION: Duration = Duration::from_millis(4);
/// This many requests are served within one burst of the budget.
const MAX_PROMPT_COUNT: usize = 4;
pub(super) const IP_OVERHEAD: u64 = 28;
/// Packets that cannot wait postpone rescues by at most this long.
const MAX_DEBT: Duration = Duration::from_millis(100);
/// A queueing delay above this that lasts for `ROUTE_CHANGE_PERIOD` is taken for a longer route.
const MAX_QUEUE: Duration = Duration::from_millis(300);
const ROUTE_CHANGE_PERIOD: Duration = Duration::from_millis(1500);
/// After this long without a rescue, unanswered ones say nothing about the link's queue.
const SILENCE_MEMORY: Duration = Duration::from_millis(1000);
/// A rescue that is not late is charged this many times its length, which leaves capacity to other data.
const EARLY_COST_FACTOR: u64 = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct RescueRequest {
    pub(crate) connection: ConnectionHandle,
    /// Requests are served in the order of this time, and are late once it has passed.
    pub(crate) deadline: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct RescueQueue {
    requests: VecDeque<RescueRequest>,
    budget: RateLimit<50>,
    /// The part of `budget` for rescues above the minimum length, which bypass higher classes too.
    long_budget: RateLimit<1000>,
    /// What `budget` earns beyond `BASE_RATE`.
    extra_rate: u64,
    last_rescue_time: Instant,
    last_ack_time: Instant,

    /// Send time of the first rescue that no acknowledged packet has followed.
    first_unanswered_time: Instant,
    /// All packets that were acknowledged in this time had met more than `MAX_QUEUE`.
    delayed_period: Range<Instant>,
}

impl RescueQueue {
    pub(crate) fn len(&self) -> usize {
        self.requests.len()
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.requests.len() > MAX_PROMPT_COUNT
    }

    /// About how long a new request waits for its turn.
    pub(crate) fn predict_wait(&self) -> Duration {
        TURN_DURATION * self.requests.len() as u32
    }

    /// The budget, in bytes per second with IP headers.
    pub(crate) fn rate(&self) -> u64 {
        BASE_RATE + self.extra_rate
    }

    pub(super) fn has_lasting_delay(&self) -> bool {
        self.delayed_period.end - self.delayed_period.start > ROUTE_CHANGE_PERIOD
    }

    /// A connection has one request, with the earliest of its deadlines.
    pub(crate) fn push(&mut self, request: RescueRequest) {
        if self.requests.iter().any(|other| {
            other.connection == request.connection && other.deadline <= request.deadline
        }) {
            return;
        }
        self.remove(request.connection);
        let index = self
            .requests
            .partition_point(|other| other.deadline <= request.deadline);
        self.requests.insert(index, request);
    }

    pub(crate) fn remove(&mut self, connection: ConnectionHandle) -> Option<RescueRequest> {
        let mut requests = self.requests.iter();
        let index = requests.position(|request| request.connection == connection)?;
        self.requests.remove(index)
    }

    pub(crate) fn pop(&mut self, now: Instant) -> Option<RescueRequest> {
        (self.next_rescue_time() <= now).then(|| self.requests.pop_front())?
    }

    /// Whether an acknowledgment bypasses the queue. Some do, so that the peer can measure the link.
    pub(crate) fn permit_prompt_ack(&mut self, now: Instant) -> bool {
        let is_permitted = now - self.last_ack_time >= PROMPT_ACK_INTERVAL;
        if is_permitted {
            self.last_ack_time = now;
        }
        is_permitted
    }

    /// When `pop` next has a request.
    pub(crate) fn next_rescue_time(&self) -> Instant {
        self.requests
            .front()
            .map_or(Instant::NEVER, |_| self.budget.available_time())
    }

    /// Takes half of `link_rate` up to twice `BASE_RATE`, or more if `stalled_count` streams need it.
    pub(super) fn set_budget(&mut self, stalled_count: usize, link_rate: u64) {
        let needed_rate = (stalled_count as u64 * RATE_PER_STREAM).min(link_rate);
        let rate = (link_rate / 2).min(2 * BASE_RATE).max(needed_rate);
        self.extra_rate = rate.saturating_sub(BASE_RATE);
    }

    /// Returns for how long the link has delivered none of its rescues.
    pub(super) fn measure_silence(&mut self, now: Instant, latest_delivered: Instant) -> Duration {
        if latest_delivered >= self.first_unanswered_time
            || now - self.last_rescue_time > SILENCE_MEMORY
        {
            self.first_unanswered_time = now;
        }
        now - self.first_unanswered_time
    }

    pub(crate) fn on_rescue_sent(&mut self, now: Instant, length: usize, is_late: bool) {
        self.last_rescue_time = now;
        let factor = if is_late { 1 } else { EARLY_COST_FACTOR };
        self.charge_budget(now, factor * (length as u64 + IP_OVERHEAD));
    }

    pub(super) fn has_long_budget(&self, now: Instant) -> bool {
        self.long_budget.is_available(now)
    }

    pub(crate) fn on_long_rescue_sent(&mut self, now: Instant, length: usize) {
        self.long_budget
            .spend(now, length as u64, self.rate() / LONG_BUDGET_DIVISOR);
    }

    /// Acknowledgments and validation packets bypass the congestion window too, and cannot wait.
    pub(super) fn on_uncontrolled_packet_sent(&mut self, now: Instant, length: usize) {
        if now < self.last_rescue_time + MAX_DEBT {
            self.charge_budget(now, length as u64 + IP_OVERHEAD);
        }
    }

    fn charge_budget(&mut self, now: Instant, cost: u64) {
        if self.budget.is_available(self.last_rescue_time + MAX_DEBT) {
            self.budget.spend(now, cost, self.rate());
        }
    }

    pub(super) fn on_packet_acknowledged(&mut self, now: Instant, queue: Duration) {
        self.delayed_period = match queue < MAX_QUEUE {
            true => Instant::NEVER..now,
            false => self.delayed_period.start.min(now)..now,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(1000 + milliseconds)
    }

    fn build_request(slot: u32, deadline_ms: u64) -> RescueRequest {
        RescueRequest {
            connection: ConnectionHandle { slot, serial: 0 },
            deadline: at_ms(deadline_ms),
        }
    }

    #[test]
    fn each_connection_is_served_once_by_its_earliest_deadline() {
        let mut queue = RescueQueue::default();
        for (slot, deadline_ms) in [(0, 30), (1, 10), (2, 30), (3, 40), (1, 50), (3, 20)] {
            queue.push(build_request(slot, deadline_ms));
        }
        let order =
            std::iter::from_fn(|| queue.pop(at_ms(100))).map(|request| request.connection.slot);
        assert_eq!(order.collect::<Vec<_>>(), [1, 3, 0, 2]);
    }

    #[test]
    fn budget_is_shared_with_acknowledgments_and_halved_for_early_rescues() {
        for (is_late, ack_count, expected_count) in
            [(true, 0, 280), (true, 1, 140), (false, 0, 140)]
        {
            let (mut queue, mut rescue_count) = (RescueQueue::default(), 0_u32);
            for now in (0..10_000).map(at_ms) {
                queue.push(build_request(0, 0));
                if queue.pop(now).is_some() {
                    rescue_count += 1;
                    queue.on_rescue_sent(now, 72, is_late);
                    (0..ack_count).for_each(|_| queue.on_uncontrolled_packet_sent(now, 72));
                }
            }
            assert!(
                (rescue_count / 10).abs_diff(expected_count) <= 2,
                "{rescue_count}"
            );
        }
    }
}
