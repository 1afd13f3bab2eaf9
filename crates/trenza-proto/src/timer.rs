//! One timer queue for all connections and links of an endpoint.
//!
//! Deadlines mostly move later, so an entry is added only for an earlier deadline, and its owner
//! re-arms when it fires. Idle timeouts are kept in a second heap, which keeps the heap that every
//! acknowledgment timer passes through small enough for the CPU cache.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::Instant;
use crate::link::LinkId;

/// Deadlines further away go to the second heap.
const NEAR_LIMIT: Duration = Duration::from_secs(1);
/// Bounds how long the entry of a removed owner stays in memory.
const FAR_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum TimerOwner {
    Connection(u32),
    Link(LinkId),
}

/// The times of an owner's valid entry in each heap.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Armed([Instant; 2]);

impl Default for Armed {
    fn default() -> Self {
        Self([Instant::NEVER; 2])
    }
}

impl Armed {
    /// Records that the entry for `time` left the queue. Returns false if it was superseded.
    pub(crate) fn take_entry(&mut self, time: Instant) -> bool {
        let entry = self.0.iter_mut().find(|armed| **armed == time);
        entry.map(|armed| *armed = Instant::NEVER).is_some()
    }
}

#[derive(Default)]
pub(crate) struct TimerQueue {
    heaps: [BinaryHeap<Reverse<(Instant, TimerOwner)>>; 2],
}

impl TimerQueue {
    /// Makes sure that `owner` is returned by `pop_expired` at `deadline` or earlier.
    pub(crate) fn arm(
        &mut self,
        now: Instant,
        owner: TimerOwner,
        armed: &mut Armed,
        deadline: Instant,
    ) {
        if deadline == Instant::NEVER {
            return;
        }
        let time = deadline.min(now + FAR_LIMIT);
        if armed.0.iter().all(|armed_time| time < *armed_time) {
            let index = usize::from(time > now + NEAR_LIMIT);
            armed.0[index] = time;
            self.heaps[index].push(Reverse((time, owner)));
        }
    }

    pub(crate) fn next_deadline(&self) -> Instant {
        let times = self.heaps.iter().filter_map(|heap| Some(heap.peek()?.0.0));
        times.min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<(Instant, TimerOwner)> {
        let mut heaps = self.heaps.iter_mut();
        let heap = heaps.find(|heap| heap.peek().is_some_and(|entry| entry.0.0 <= now))?;
        heap.pop().map(|entry| entry.0)
    }
}
