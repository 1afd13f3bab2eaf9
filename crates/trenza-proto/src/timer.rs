//! One timer queue for all connections and links of an endpoint.
//!
//! Deadlines mostly move later, so an entry is added only for an earlier deadline, and is added
//! again when it fires. Idle timeouts are kept in a second heap, which keeps the heap that every
//! acknowledgment timer passes through small enough for the CPU cache.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::Instant;
use crate::ids::LinkId;

/// A timer that is already due when it is armed fires after this long, which rules out a busy loop.
pub(crate) const MIN_TIMER_DELAY: Duration = Duration::from_micros(1);
/// Deadlines further away go to the second heap.
const NEAR_LIMIT: Duration = Duration::from_secs(1);
/// Bounds how long the entry of a removed owner stays in memory.
const FAR_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum TimerOwner {
    Connection(u32),
    Link(LinkId),
}

/// One owner's timer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimerState {
    deadline: Instant,
    /// The time of its valid entry in each heap.
    entries: [Instant; 2],
}

impl Default for TimerState {
    fn default() -> Self {
        Self {
            deadline: Instant::NEVER,
            entries: [Instant::NEVER; 2],
        }
    }
}

impl TimerState {
    pub(crate) fn deadline(&self) -> Instant {
        self.deadline
    }
}

#[derive(Default)]
pub(crate) struct TimerQueue {
    heaps: [BinaryHeap<Reverse<(Instant, TimerOwner)>>; 2],
}

impl TimerQueue {
    /// Makes sure that `owner` is returned by `pop_entry` at `deadline` or earlier.
    pub(crate) fn arm(
        &mut self,
        now: Instant,
        owner: TimerOwner,
        armed: &mut TimerState,
        deadline: Instant,
    ) {
        armed.deadline = deadline;
        if deadline == Instant::NEVER {
            return;
        }
        let time = deadline.clamp(now + MIN_TIMER_DELAY, now + FAR_LIMIT);
        if armed.entries.iter().all(|armed_time| time < *armed_time) {
            let index = usize::from(time > now + NEAR_LIMIT);
            armed.entries[index] = time;
            self.heaps[index].push(Reverse((time, owner)));
        }
    }

    pub(crate) fn next_deadline(&self) -> Instant {
        let times = self.heaps.iter().filter_map(|heap| Some(heap.peek()?.0.0));
        times.min().unwrap_or(Instant::NEVER)
    }

    /// Returns whether the owner of a popped `entry` has reached its deadline. If not, it stays armed.
    pub(crate) fn check_entry_expiry(
        &mut self,
        now: Instant,
        (time, owner): (Instant, TimerOwner),
        armed: &mut TimerState,
    ) -> bool {
        let Some(entry) = armed.entries.iter_mut().find(|entry| **entry == time) else {
            return false;
        };
        *entry = Instant::NEVER;
        if armed.deadline > now {
            self.arm(now, owner, armed, armed.deadline);
        }
        armed.deadline <= now
    }

    /// What `pop_entry` returns next, if that lies in the near future.
    pub(crate) fn peek_upcoming(&self, now: Instant) -> Option<(Instant, TimerOwner)> {
        let entries = self.heaps.iter().filter_map(|heap| Some(heap.peek()?.0));
        entries
            .min_by_key(|(time, _)| *time)
            .filter(|(time, _)| now < *time && *time <= now + NEAR_LIMIT)
    }

    pub(crate) fn pop_entry(&mut self, now: Instant) -> Option<(Instant, TimerOwner)> {
        let mut heaps = self.heaps.iter_mut();
        let heap = heaps.find(|heap| heap.peek().is_some_and(|entry| entry.0.0 <= now))?;
        heap.pop().map(|entry| entry.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Arms one timer with each `(now, deadline)`, and returns when it first expires, in microseconds.
    fn find_expiry(calls: &[(u64, u64)]) -> Option<u64> {
        let to_instant = |micros: u64| Instant::ZERO + Duration::from_micros(micros);
        let (mut queue, mut armed) = (TimerQueue::default(), TimerState::default());
        for &(now, deadline) in calls {
            let owner = TimerOwner::Connection(0);
            queue.arm(to_instant(now), owner, &mut armed, to_instant(deadline));
        }
        loop {
            let now = queue.next_deadline();
            let entry = queue.pop_entry(now)?;
            if queue.check_entry_expiry(now, entry, &mut armed) {
                return Some(now.as_nanos() / 1000);
            }
        }
    }

    #[test]
    fn timer_expires_at_its_latest_deadline() {
        assert_eq!(find_expiry(&[(0, 100), (10, 50)]), Some(50));
        assert_eq!(find_expiry(&[(0, 100), (10, 90_000_000)]), Some(90_000_000));
        assert_eq!(find_expiry(&[(0, 100), (10, u64::MAX)]), None);
    }

    #[test]
    fn arming_an_overdue_timer_again_does_not_postpone_it() {
        assert_eq!(find_expiry(&[(10, 5), (11, 5)]), Some(11));
    }
}
