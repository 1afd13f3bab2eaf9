//! The limits and counters that streams share.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::receive_buffer::INITIAL_WINDOW;
use crate::Instant;
use crate::rate_limit::RateLimit;

/// A session's streams may use this fraction of each limit, whatever its owner's other sessions hold.
const SESSION_SHARE_DIVISOR: u64 = 8;
/// The growth of a session's windows that no [`TotalBudget`] limits. One window of 256 KiB carries
/// 14 Mbit/s at an RTT of 150 ms.
const GUARANTEED_WINDOW_GROWTH: u64 = 3 * INITIAL_WINDOW;

/// The sizes of a [`Budget`].
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct BudgetLimits {
    /// Bytes by which all receive windows together may grow beyond their initial 64 KiB.
    pub receive_bytes: u64,
    /// Unconfirmed bytes above which a stream buffers only 64 KiB, and drops further datagrams.
    pub send_bytes: u64,
    /// The rate of bytes on attachments other than the primary. Half a second of it can be saved up.
    pub hedged_bytes_per_second: u64,
}

impl Default for BudgetLimits {
    fn default() -> Self {
        Self {
            receive_bytes: 32 << 20,
            send_bytes: 8 << 20,
            hedged_bytes_per_second: 64 << 10,
        }
    }
}

/// Totals of resumable streams.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct Stats {
    /// Streams that exist now.
    pub stream_count: u64,
    /// Attachments that exist now.
    pub attachment_count: u64,
    /// Times that a stream began to send on a second attachment because its primary was overdue.
    pub hedge_count: u64,
    /// Bytes sent on attachments other than the primary.
    pub hedged_bytes: u64,
    /// Times that another attachment became a stream's primary.
    pub move_count: u64,
    /// Received bytes that were discarded because another attachment had brought them.
    pub duplicate_bytes: u64,
}

/// The live values behind [`Stats`].
#[derive(Debug, Default)]
pub struct Counters {
    pub(super) stream_count: AtomicU64,
    pub(super) attachment_count: AtomicU64,
    pub(super) hedge_count: AtomicU64,
    hedged_bytes: AtomicU64,
    pub(super) move_count: AtomicU64,
    pub(super) duplicate_bytes: AtomicU64,
}

impl Counters {
    /// The current values.
    pub fn stats(&self) -> Stats {
        Stats {
            stream_count: self.stream_count.load(Relaxed),
            attachment_count: self.attachment_count.load(Relaxed),
            hedge_count: self.hedge_count.load(Relaxed),
            hedged_bytes: self.hedged_bytes.load(Relaxed),
            move_count: self.move_count.load(Relaxed),
            duplicate_bytes: self.duplicate_bytes.load(Relaxed),
        }
    }
}

/// What the streams of all owners hold beyond their initial window. It counts bytes and not credit,
/// which an idle stream would keep for good.
#[derive(Debug)]
pub(super) struct TotalBudget {
    max_unread_bytes: u64,
    max_send_bytes: u64,
    unread_bytes: AtomicU64,
    send_bytes: AtomicU64,
}

impl TotalBudget {
    pub(super) fn new(max_unread_bytes: u64, max_send_bytes: u64) -> Self {
        Self {
            max_unread_bytes,
            max_send_bytes,
            unread_bytes: AtomicU64::default(),
            send_bytes: AtomicU64::default(),
        }
    }
}

/// A feed stays within its initial window, and so never writes to a `total` that all workers share.
fn record_total_change(total: &AtomicU64, previous: u64, length: u64) {
    if previous.max(length) > INITIAL_WINDOW {
        let change = (length.max(INITIAL_WINDOW)).wrapping_sub(previous.max(INITIAL_WINDOW));
        total.fetch_add(change, Relaxed);
    }
}

impl Default for TotalBudget {
    fn default() -> Self {
        Self::new(u64::MAX, u64::MAX)
    }
}

#[derive(Debug, Default)]
struct Usage {
    window_bytes: AtomicU64,
    send_bytes: AtomicU64,
}

/// Bounds the memory and the hedged traffic of the streams that share it.
#[derive(Debug, Default)]
pub struct Budget {
    limits: BudgetLimits,
    pub(super) counters: Arc<Counters>,
    own_usage: Usage,
    /// What `limits` apply to. It includes `own_usage`, and that of the owner's other sessions.
    shared_usage: Arc<Usage>,
    is_session: bool,
    total: Arc<TotalBudget>,
    hedge_rate: Arc<Mutex<RateLimit<500>>>,
}

impl Budget {
    /// A budget whose streams add to `counters`.
    pub fn new(limits: BudgetLimits, counters: Arc<Counters>) -> Self {
        Self {
            limits,
            counters,
            ..Self::default()
        }
    }

    /// A budget with its own memory within `total`, which shares this one's counters and hedge rate.
    pub(super) fn create_sibling(&self, total: &Arc<TotalBudget>) -> Self {
        Self {
            total: Arc::clone(total),
            hedge_rate: Arc::clone(&self.hedge_rate),
            ..Self::new(self.limits, Arc::clone(&self.counters))
        }
    }

    /// One session's part of this budget. Credit cannot be taken back, so a service that has stopped
    /// reading would otherwise leave nothing for the others.
    pub(super) fn create_session_budget(&self) -> Self {
        Self {
            shared_usage: Arc::clone(&self.shared_usage),
            is_session: true,
            ..self.create_sibling(&self.total)
        }
    }

    /// Totals of the streams that share the budget's counters.
    pub fn stats(&self) -> Stats {
        self.counters.stats()
    }

    /// Reserves up to `length` bytes of receive window, and returns how many. One call gets at most
    /// a quarter of what is left, so that later streams can grow too.
    pub(super) fn reserve_window(&self, length: u64) -> u64 {
        let total_room =
            (self.total.max_unread_bytes).saturating_sub(self.total.unread_bytes.load(Relaxed));
        let (limit, own_bytes) = (
            self.limits.receive_bytes,
            self.own_usage.window_bytes.load(Relaxed),
        );
        let shared_room = limit.saturating_sub(self.shared_usage.window_bytes.load(Relaxed)) / 4;
        let free_length = GUARANTEED_WINDOW_GROWTH.saturating_sub(own_bytes);
        let grant = length
            .min(shared_room.max(self.compute_session_room(limit, own_bytes)))
            .min(free_length + total_room / 4);
        for usage in [&self.own_usage, &self.shared_usage] {
            usage.window_bytes.fetch_add(grant, Relaxed);
        }
        grant
    }

    pub(super) fn release_window(&self, length: u64) {
        for usage in [&self.own_usage, &self.shared_usage] {
            usage.window_bytes.fetch_sub(length, Relaxed);
        }
    }

    /// A stream's receive buffer has changed from `previous` to `length` bytes.
    pub(super) fn record_unread_length(&self, previous: usize, length: usize) {
        record_total_change(&self.total.unread_bytes, previous as u64, length as u64);
    }

    fn compute_session_room(&self, limit: u64, own_bytes: u64) -> u64 {
        match self.is_session {
            true => (limit / SESSION_SHARE_DIVISOR).saturating_sub(own_bytes),
            false => 0,
        }
    }

    pub(super) fn get_send_capacity(&self) -> u64 {
        let limit = self.limits.send_bytes;
        (limit.saturating_sub(self.shared_usage.send_bytes.load(Relaxed)))
            .max(self.compute_session_room(limit, self.own_usage.send_bytes.load(Relaxed)))
    }

    pub(super) fn get_total_send_capacity(&self) -> u64 {
        (self.total.max_send_bytes).saturating_sub(self.total.send_bytes.load(Relaxed))
    }

    /// A stream's send buffer has changed from `previous` to `length` bytes.
    pub(super) fn record_send_length(&self, previous: usize, length: usize) {
        let (previous, length) = (previous as u64, length as u64);
        for usage in [&self.own_usage, &self.shared_usage] {
            (usage.send_bytes).fetch_add(length.wrapping_sub(previous), Relaxed);
        }
        record_total_change(&self.total.send_bytes, previous, length);
    }

    /// When bytes may next be hedged.
    pub(super) fn get_hedge_time(&self) -> Instant {
        match self.limits.hedged_bytes_per_second {
            0 => Instant::NEVER,
            _ => self.lock_hedge_rate().available_time(),
        }
    }

    pub(super) fn spend_hedged_bytes(&self, now: Instant, length: u64) {
        self.counters.hedged_bytes.fetch_add(length, Relaxed);
        self.lock_hedge_rate()
            .spend(now, length, self.limits.hedged_bytes_per_second);
    }

    fn lock_hedge_rate(&self) -> MutexGuard<'_, RateLimit<500>> {
        self.hedge_rate
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const TOTAL_BYTES: u64 = 48 << 20;

    /// Two sessions for each of three owners.
    fn create_sessions() -> (Arc<TotalBudget>, Vec<Budget>) {
        let total = Arc::new(TotalBudget::new(TOTAL_BYTES, TOTAL_BYTES));
        let owners = [(); 3].map(|()| Budget::default().create_sibling(&total));
        let sessions = owners.iter().flat_map(|owner| [owner; 2]);
        (total, sessions.map(Budget::create_session_budget).collect())
    }

    fn exhaust_windows(budget: &Budget) -> u64 {
        (0..200).map(|_| budget.reserve_window(3 << 20)).sum()
    }

    #[test]
    fn a_session_keeps_its_share_beside_one_that_has_exhausted_their_budget() {
        let (_, sessions) = create_sessions();
        assert!(exhaust_windows(&sessions[0]) > 31 << 20);
        assert_eq!(exhaust_windows(&sessions[1]), 4 << 20);
        sessions[0].record_send_length(0, 8 << 20);
        assert_eq!(sessions[0].get_send_capacity(), 0);
        assert_eq!(sessions[1].get_send_capacity(), 1 << 20);
    }

    #[test]
    fn only_unread_bytes_of_other_owners_reduce_a_session_to_its_guarantee() {
        let (_, sessions) = create_sessions();
        assert!(exhaust_windows(&sessions[0]) + exhaust_windows(&sessions[2]) > TOTAL_BYTES);
        let length = (TOTAL_BYTES + INITIAL_WINDOW) as usize;
        sessions[0].record_unread_length(0, length);
        assert_eq!(exhaust_windows(&sessions[4]), GUARANTEED_WINDOW_GROWTH);
        sessions[0].record_unread_length(length, 0);
        assert!(exhaust_windows(&sessions[4]) > 31 << 20);
    }

    proptest! {
        #[test]
        fn the_totals_follow_the_buffers(
            steps in prop::collection::vec((0..6usize, 0..256usize << 10), 0..400),
        ) {
            let ((total, sessions), mut lengths) = (create_sessions(), [0; 6]);
            for (index, length) in steps {
                let previous = std::mem::replace(&mut lengths[index], length);
                sessions[index].record_send_length(previous, length);
                sessions[index].record_unread_length(previous, length);
                let expected = lengths.map(|each| (each as u64).saturating_sub(INITIAL_WINDOW));
                for counter in [&total.unread_bytes, &total.send_bytes] {
                    prop_assert_eq!(counter.load(Relaxed), expected.iter().sum::<u64>());
                }
            }
        }
    }
}
