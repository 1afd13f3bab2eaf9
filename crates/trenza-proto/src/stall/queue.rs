//! The connections with a stalled stream that wait for a link, earliest deadline first.
//!
//! They bypass its send queue and its congestion window, whose estimates an outage or a change of rate
//! may have made wrong. Their budget is instead a fixed rate that any usable link carries. A slower
//! link would collect seconds of duplicates at that rate, so a window also limits the probes in flight.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use super::policy::{BASE_RATE, IP_OVERHEAD, MIN_LENGTH, PACKET_OVERHEAD};
use crate::rate_limit::RateLimit;
use crate::{ConnectionHandle, Instant};

const LONG_BUDGET_DIVISOR: u64 = 4;
/// The window holds one RTT of the budget, plus this much for the queue and for delayed acknowledgments.
const WINDOW_MARGIN: Duration = Duration::from_millis(200);
/// Bytes per second that probes get on any working link, even with a full window or beside a feed.
const GUARANTEED_RATE: u64 = 1000;
const PROMPT_ACK_INTERVAL: Duration = Duration::from_millis(30);
/// This many requests are served within one burst of the budget.
const MAX_PROMPT_COUNT: usize = 4;
/// Packets that cannot wait postpone probes by at most this long.
const MAX_DEBT: Duration = Duration::from_millis(100);
/// A queueing delay above this that lasts for `ROUTE_CHANGE_PERIOD` is taken for a longer route.
const MAX_QUEUE: Duration = Duration::from_millis(300);
const ROUTE_CHANGE_PERIOD: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug)]
pub(crate) struct ProbeRequest {
    pub(crate) connection: ConnectionHandle,
    /// Requests are served in the order of this time, and are late once it has passed.
    pub(crate) deadline: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct ProbeQueue {
    requests: VecDeque<ProbeRequest>,
    budget: RateLimit<50>,
    /// The part of `budget` for probes above the minimum length, which bypass higher classes too.
    long_budget: RateLimit<1000>,
    guaranteed_budget: RateLimit<50>,
    /// The send time and size of each probe that was sent after the link's latest acknowledged packet.
    flight: VecDeque<(Instant, u32)>,
    flight_bytes: u32,
    /// The rate of `budget`, once a stall has set it.
    rate: Option<NonZeroU64>,
    last_probe_time: Instant,
    last_ack_time: Instant,
    /// All packets that were acknowledged in this time had met more than `MAX_QUEUE`.
    delayed_period: Range<Instant>,
}

impl ProbeQueue {
    pub(crate) fn len(&self) -> usize {
        self.requests.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.requests.len() > MAX_PROMPT_COUNT
    }

    /// Whether the budget serves every request before its deadline, with the shortest probes.
    pub(crate) fn has_slack(&self, now: Instant) -> bool {
        let interval = Duration::from_secs(PACKET_OVERHEAD + MIN_LENGTH) / self.budget() as u32;
        (self.requests.iter().zip(0..))
            .all(|(request, index)| now + index * interval < request.deadline)
    }

    /// The budget, in bytes per second with IP headers.
    pub(crate) fn budget(&self) -> u64 {
        self.rate.map_or(BASE_RATE, u64::from)
    }

    pub(crate) fn has_lasting_delay(&self) -> bool {
        self.delayed_period.end - self.delayed_period.start > ROUTE_CHANGE_PERIOD
    }

    /// A connection has one request, with the earliest of its deadlines.
    pub(crate) fn push(&mut self, connection: ConnectionHandle, deadline: Instant) {
        let request = ProbeRequest {
            connection,
            deadline,
        };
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

    /// Returns whether `connection` had a request.
    pub(crate) fn remove(&mut self, connection: ConnectionHandle) -> bool {
        let mut requests = self.requests.iter();
        let index = requests.position(|request| request.connection == connection);
        index
            .and_then(|index| self.requests.remove(index))
            .is_some()
    }

    pub(crate) fn pop(&mut self) -> Option<ProbeRequest> {
        self.requests.pop_front()
    }

    /// Whether an acknowledgment bypasses the queue. Some do, so that the peer can measure the link.
    pub(crate) fn permit_prompt_ack(&mut self, now: Instant) -> bool {
        let is_permitted = now - self.last_ack_time >= PROMPT_ACK_INTERVAL;
        if is_permitted {
            self.last_ack_time = now;
        }
        is_permitted
    }

    /// When the first request may be served on a link with the unloaded `rtt`. Beyond `GUARANTEED_RATE`,
    /// probes wait until `spare_time`.
    pub(crate) fn next_probe_time(&self, rtt: Duration, spare_time: Instant) -> Instant {
        let window = self.budget() as f32 * (rtt + WINDOW_MARGIN).as_secs_f32();
        let spare_time = match self.flight_bytes as f32 > window {
            true => Instant::NEVER,
            false => spare_time,
        };
        (spare_time.min(self.guaranteed_budget.available_time())).max(self.budget.available_time())
    }

    pub(crate) fn set_budget(&mut self, rate: u64) {
        self.rate = NonZeroU64::new(rate);
    }

    pub(crate) fn on_probe_sent(&mut self, now: Instant, length: usize) {
        let size = length as u64 + IP_OVERHEAD;
        self.last_probe_time = now;
        self.charge_budget(now, size);
        if self.guaranteed_budget.is_available(now) {
            self.guaranteed_budget.spend(now, size, GUARANTEED_RATE);
        }
        self.flight.push_back((now, size as u32));
        self.flight_bytes += size as u32;
    }

    pub(crate) fn has_long_budget(&self, now: Instant) -> bool {
        self.long_budget.is_available(now)
    }

    pub(crate) fn on_long_probe_sent(&mut self, now: Instant, length: usize) {
        self.long_budget
            .spend(now, length as u64, self.budget() / LONG_BUDGET_DIVISOR);
    }

    /// Acknowledgments and validation packets bypass the congestion window too, and cannot be delayed.
    pub(crate) fn on_uncontrolled_packet_sent(&mut self, now: Instant, length: usize) {
        if now < self.last_probe_time + MAX_DEBT {
            self.charge_budget(now, length as u64 + IP_OVERHEAD);
        }
    }

    fn charge_budget(&mut self, now: Instant, cost: u64) {
        if self.budget.is_available(self.last_probe_time + MAX_DEBT) {
            self.budget.spend(now, cost, self.budget());
        }
    }

    /// A packet sent at `sent_time` has met a delay of `queue`. Earlier probes have left the link too.
    pub(crate) fn on_packet_acknowledged(
        &mut self,
        now: Instant,
        sent_time: Instant,
        queue: Duration,
    ) {
        while let Some((_, size)) = self.flight.pop_front_if(|(time, _)| *time <= sent_time) {
            self.flight_bytes -= size;
        }
        self.delayed_period = match queue < MAX_QUEUE {
            true => Instant::NEVER..now,
            false => self.delayed_period.start.min(now)..now,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_instant(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(1000 + milliseconds)
    }

    fn create_handle(slot: u32) -> ConnectionHandle {
        ConnectionHandle { slot, serial: 0 }
    }

    #[test]
    fn each_connection_is_served_once_by_its_earliest_deadline() {
        let mut queue = ProbeQueue::default();
        for (slot, deadline_ms) in [(0, 30), (1, 10), (2, 30), (3, 40), (1, 50), (3, 20)] {
            queue.push(create_handle(slot), to_instant(deadline_ms));
        }
        let order = std::iter::from_fn(|| queue.pop()).map(|request| request.connection.slot);
        assert_eq!(order.collect::<Vec<_>>(), [1, 3, 0, 2]);
    }

    #[test]
    fn full_window_leaves_the_guaranteed_rate_until_a_later_packet_is_acknowledged() {
        let mut queue = ProbeQueue::default();
        let count_probes = |queue: &mut ProbeQueue, period_ms: Range<u64>| {
            let send_probe = |now: &Instant| {
                let is_due = queue.next_probe_time(Duration::from_millis(50), *now) <= *now;
                is_due.then(|| queue.on_probe_sent(*now, 72)).is_some()
            };
            period_ms.map(to_instant).filter(send_probe).count()
        };
        assert!((70..85).contains(&count_probes(&mut queue, 0..1000)));
        assert_eq!(count_probes(&mut queue, 1000..2000), 10);
        queue.on_packet_acknowledged(to_instant(2000), to_instant(2000), Duration::ZERO);
        assert!(count_probes(&mut queue, 2000..3000) >= 70);
    }

    #[test]
    fn slack_counts_the_requests_ahead() {
        let mut queue = ProbeQueue::default();
        (0..20).for_each(|slot| queue.push(create_handle(slot), to_instant(100)));
        assert!(queue.has_slack(to_instant(0)) && !queue.has_slack(to_instant(50)));
    }

    #[test]
    fn budget_is_shared_with_acknowledgments() {
        for (ack_count, expected_count) in [(0, 280), (1, 140)] {
            let (mut queue, mut probe_count) = (ProbeQueue::default(), 0_u32);
            for now in (0..10_000).map(to_instant) {
                if queue.next_probe_time(Duration::from_secs(10), now) <= now {
                    probe_count += 1;
                    queue.on_probe_sent(now, 72);
                    (0..ack_count).for_each(|_| queue.on_uncontrolled_packet_sent(now, 72));
                }
            }
            assert!(
                (probe_count / 10).abs_diff(expected_count) <= 2,
                "{probe_count}"
            );
        }
    }
}
