//! A node's input under `node_limit` or `node_capacity`: the two sockets of a saturated worker, or a switch in front of it.
//!
//! The node learns only what sockets tell a real worker: the arrival time of each datagram that it reads,
//! the drops before that arrival, and whether more datagrams wait.

use std::collections::VecDeque;
use std::time::Duration;

use trenza_proto::{InputQueue, InputSample};

use crate::fleet::Datagram;
use crate::plan::{CapacitySchedule, Plan};
use crate::scenario::NodeLimit;
use crate::time::{MILLISECOND, NEVER, SECOND, Time};

/// The sockets of a node that only a `node_capacity` fault limits.
const DEFAULT_LIMIT: NodeLimit = NodeLimit {
    packets_per_s: 1 << 29,
    queue_ms: 120,
    upstream: false,
};

struct Input {
    datagram: Datagram,
    queue: InputQueue,
    arrival_time: Time,
    drop_count: u64,
}

#[derive(Default)]
pub struct Bottleneck {
    service_time: Time,
    /// `service_time` without a `node_capacity` fault.
    default_service_time: Time,
    capacity: CapacitySchedule,
    input_count: u64,
    max_delay: Time,
    is_upstream: bool,
    busy_until: Time,
    /// Indexed by `InputQueue`, like `drop_counts`.
    queues: [VecDeque<Input>; 2],
    drop_counts: [u64; 2],
    /// The feed datagrams that were served since the last general one.
    feed_run_length: u32,
    /// Each with the time at which its service ends.
    served: VecDeque<(Time, Input)>,
}

impl Bottleneck {
    /// The input of the node at `index`. Without a limit in `plan`, it delays nothing.
    pub fn new(plan: &Plan, index: usize) -> Self {
        let limit =
            (plan.scenario.node_limit).or(plan.has_capacity_faults().then_some(DEFAULT_LIMIT));
        limit.map_or_else(Self::default, |limit| Self {
            service_time: SECOND / Time::from(limit.packets_per_s),
            default_service_time: SECOND / Time::from(limit.packets_per_s),
            capacity: plan.plan_capacity(index),
            max_delay: Time::from(limit.queue_ms) * MILLISECOND,
            is_upstream: limit.upstream,
            ..Self::default()
        })
    }

    /// Whether datagrams can wait in the worker's sockets.
    pub fn has_socket_queues(&self) -> bool {
        self.service_time > 0 && !self.is_upstream
    }

    /// Adds `datagram` to `queue`, unless that is full.
    pub fn enqueue_input(&mut self, now: Time, queue: InputQueue, datagram: Datagram) {
        self.serve_queues(now);
        self.input_count += 1;
        let rate = self.capacity.update_limit(now, self.input_count);
        self.service_time = rate.map_or(self.default_service_time, |rate| {
            (SECOND / (rate as Time).max(1)).max(1)
        });
        self.busy_until = self.busy_until.max(now);
        let queue = match self.has_socket_queues() {
            true => queue,
            false => InputQueue::General,
        };
        let (inputs, drop_count) = (
            &mut self.queues[queue as usize],
            &mut self.drop_counts[queue as usize],
        );
        if self.busy_until + inputs.len() as Time * self.service_time > now + self.max_delay {
            return *drop_count += 1;
        }
        inputs.push_back(Input {
            datagram,
            queue,
            arrival_time: now,
            drop_count: std::mem::take(drop_count),
        });
        self.serve_queues(now);
    }

    /// The next datagram that is due, with its queue and what the worker measures there.
    pub fn pop_input(&mut self, now: Time) -> Option<(Datagram, InputQueue, InputSample)> {
        let (_, input) = self.served.pop_front_if(|(time, _)| *time <= now)?;
        let sample = self.has_socket_queues().then(|| InputSample {
            delay: Duration::from_nanos(now - input.arrival_time),
            drop_count: input.drop_count,
            has_backlog: !self.queues[input.queue as usize].is_empty()
                || (self.served.iter()).any(|(_, next)| next.queue == input.queue),
        });
        Some((input.datagram, input.queue, sample.unwrap_or_default()))
    }

    pub fn next_input_time(&self) -> Time {
        self.served.front().map_or(NEVER, |(time, _)| *time)
    }

    /// The datagrams that the node has yet to read.
    pub fn count_datagrams(&self) -> usize {
        self.served.len() + self.queues.iter().map(VecDeque::len).sum::<usize>()
    }

    pub fn clear(&mut self) {
        self.served.clear();
        self.queues.iter_mut().for_each(VecDeque::clear);
    }

    /// Starts the service of each datagram whose turn has come by `now`.
    pub fn serve_queues(&mut self, now: Time) {
        while self.busy_until <= now {
            let [general, feed] = &mut self.queues;
            let input = match self.feed_run_length < InputQueue::FEED_WEIGHT {
                true => feed.pop_front().or_else(|| general.pop_front()),
                false => general.pop_front().or_else(|| feed.pop_front()),
            };
            let Some(input) = input else { return };
            self.feed_run_length = match input.queue {
                InputQueue::Feed => self.feed_run_length.saturating_add(1),
                InputQueue::General => 0,
            };
            self.busy_until += self.service_time;
            self.served.push_back((self.busy_until, input));
        }
    }
}
