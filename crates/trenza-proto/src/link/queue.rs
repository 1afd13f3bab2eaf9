//! The connections that wait for a link's pacer, by class.
//!
//! Priority is strict, except that each waiting class earns a share of what higher classes send. On
//! a slow link, turns shrink so that every flow still makes progress well within the promised bound:
//! 5% of 256 kbit/s is one full packet in 0.9 s, and losing that packet would be a stall.

use std::collections::VecDeque;

use crate::{Class, ConnectionHandle};

/// What a waiting class earns for each byte of a higher one: over 5% of the link even while three wait.
const MIN_SHARE: f32 = 1.0 / 16.0;
const MAX_SHARE: f32 = 0.5;
/// Seconds within which each flow of a class should get a turn, and each turn of a single flow.
const ROUND_DURATION: f32 = 0.4;
const TURN_DURATION: f32 = 0.1;
/// Below this size a packet is mostly headers.
const MIN_PACKET_LIMIT: f32 = 160.0;
const MIN_STREAM_QUANTUM: f32 = 48.0;
/// More flows than this on a slow link would only waste it on headers, and get full turns.
const MAX_SMALL_TURN_FLOWS: u32 = 256;
/// A larger turn is a full packet.
const FULL_TURN: usize = 1200;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Waiter {
    pub(crate) connection: ConnectionHandle,
    /// Bytes and streams that it had waiting when it joined.
    pub(crate) backlog: u32,
    pub(crate) flow_count: u32,
}

/// The permission to send one class.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    pub(crate) class: Class,
    /// The turn is one packet of at most this size.
    pub(crate) packet_limit: Option<usize>,
    /// Most bytes of one stream before the next stream's turn.
    pub(crate) stream_quantum: u16,
}

#[derive(Clone, Debug, Default)]
struct ClassQueue {
    waiters: VecDeque<Waiter>,
    backlog: u64,
    flow_count: u32,
    credit: u32,
}

impl ClassQueue {
    /// The part of `rate` that this class gets behind a higher one.
    fn compute_share(&self, rate: f32) -> f32 {
        let flow_count = if self.flow_count > MAX_SMALL_TURN_FLOWS {
            0
        } else {
            self.flow_count
        };
        (flow_count as f32 * MIN_PACKET_LIMIT / ROUND_DURATION / rate).clamp(MIN_SHARE, MAX_SHARE)
    }

    /// The turn of this class if it is served at `rate`.
    fn plan_turn(&self, class: Class, rate: f32, expected_count: usize) -> Turn {
        let waiter_count = if self.waiters.len() > 1 {
            self.waiters.len().max(expected_count)
        } else {
            1
        };
        let duration = TURN_DURATION.min(ROUND_DURATION / waiter_count as f32);
        Turn {
            class,
            packet_limit: Some((rate * duration).max(MIN_PACKET_LIMIT) as usize).filter(|limit| {
                *limit < FULL_TURN && waiter_count <= MAX_SMALL_TURN_FLOWS as usize
            }),
            stream_quantum: if self.flow_count > MAX_SMALL_TURN_FLOWS {
                u16::MAX
            } else {
                (rate * ROUND_DURATION / self.flow_count as f32).max(MIN_STREAM_QUANTUM) as u16
            },
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct SendQueue([ClassQueue; 4]);

impl SendQueue {
    pub(crate) fn push(&mut self, class: Class, waiter: Waiter) {
        let queue = &mut self.0[class.index()];
        queue.waiters.push_back(waiter);
        queue.backlog += u64::from(waiter.backlog);
        queue.flow_count += waiter.flow_count;
    }

    /// The next turn on a link of `rate` bytes per second, for which `expected_count` connections
    /// are about to wait.
    pub(crate) fn plan_turn(&self, rate: u64, expected_count: usize) -> Option<Turn> {
        let rate = rate as f32;
        let mut waiting = Class::ALL
            .into_iter()
            .zip(&self.0)
            .filter(|(_, queue)| !queue.waiters.is_empty());
        let (first_class, first) = waiting.next()?;
        let earned = waiting.find_map(|(class, queue)| {
            let turn = queue.plan_turn(class, rate * queue.compute_share(rate), expected_count);
            (queue.credit as usize >= turn.packet_limit.unwrap_or(FULL_TURN)).then_some(turn)
        });
        earned.or_else(|| Some(first.plan_turn(first_class, rate, expected_count)))
    }

    pub(crate) fn pop(&mut self, class: Class) -> Option<ConnectionHandle> {
        let queue = &mut self.0[class.index()];
        let waiter = queue.waiters.pop_front()?;
        queue.backlog -= u64::from(waiter.backlog);
        queue.flow_count -= waiter.flow_count;
        Some(waiter.connection)
    }

    pub(crate) fn on_sent(&mut self, class: Class, length: usize, rate: u64) {
        let (served, lower) = self.0[class.index()..].split_at_mut(1);
        served[0].credit = served[0].credit.saturating_sub(length as u32);
        for queue in lower.iter_mut().filter(|queue| !queue.waiters.is_empty()) {
            queue.credit += (length as f32 * queue.compute_share(rate as f32)).ceil() as u32;
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.iter().all(|queue| queue.waiters.is_empty())
    }

    pub(crate) fn waiter_count(&self, class: Class) -> usize {
        self.0[class.index()].waiters.len()
    }

    /// Bytes that wait with a higher priority than `class`.
    pub(crate) fn backlog_above(&self, class: Class) -> u64 {
        self.0[..class.index()]
            .iter()
            .map(|queue| queue.backlog)
            .sum()
    }
}
