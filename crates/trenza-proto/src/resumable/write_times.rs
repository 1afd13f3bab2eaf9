//! When a stream's unconfirmed bytes were written.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// Writes within this time share an entry, so an age is too high by at most this much.
const GRANULARITY: Duration = Duration::from_millis(50);
/// Further writes share the latest entry. It covers 200 s of a continuous feed.
const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct WriteTimes {
    /// The end offset and the time of each group of writes, oldest first.
    writes: VecDeque<(u64, Instant)>,
    /// The offset from which the confirmations have covered no whole datagram, such as an expired one's gap.
    undelivered_offset: Option<u64>,
}

impl WriteTimes {
    /// Records a write that ends at `end_offset`. The bytes before `start_offset` are confirmed.
    pub fn record_write(&mut self, now: Instant, start_offset: u64, end_offset: u64) {
        if self.is_all_confirmed(start_offset) {
            self.undelivered_offset = None;
        }
        self.writes.drain(..self.count_confirmed(start_offset));
        let is_full = self.writes.len() == MAX_ENTRY_COUNT;
        match self.writes.back_mut() {
            Some((end, time)) if is_full || now - *time < GRANULARITY => *end = end_offset,
            _ => self.writes.push_back((end_offset, now)),
        }
    }

    /// Records a confirmation of bytes from `start_offset` on, in a stream of datagrams.
    pub fn record_confirmation(&mut self, start_offset: u64, has_datagram: bool) {
        let offset = self.undelivered_offset.unwrap_or(start_offset);
        self.undelivered_offset = (!has_datagram).then_some(offset);
    }

    /// The age of the byte at `start_offset` or at `undelivered_offset`, or zero if the former is not written yet.
    pub fn compute_age(&self, now: Instant, start_offset: u64) -> Duration {
        if self.is_all_confirmed(start_offset) {
            return Duration::ZERO;
        }
        let entry = self.writes.get(self.count_confirmed(start_offset));
        entry.map_or(Duration::ZERO, |(_, time)| now - *time)
    }

    fn is_all_confirmed(&self, start_offset: u64) -> bool {
        (self.writes.back()).is_none_or(|(end, _)| *end <= start_offset)
    }

    fn count_confirmed(&self, start_offset: u64) -> usize {
        let start_offset = self.undelivered_offset.unwrap_or(start_offset);
        self.writes.partition_point(|(end, _)| *end <= start_offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_is_that_of_the_oldest_unconfirmed_write() {
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut times = WriteTimes::default();
        (1..=3).for_each(|index| times.record_write(get_time(index), 0, index * 100));
        let ages = [0, 99, 100, 300].map(|offset| times.compute_age(get_time(10), offset));
        assert_eq!(ages, [9, 9, 8, 0].map(Duration::from_secs));
    }

    #[test]
    fn a_confirmed_gap_counts_until_a_datagram_arrives_or_none_waits() {
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut times = WriteTimes::default();
        (1..=4).for_each(|index| times.record_write(get_time(index), 0, index * 100));
        let ages_s = [0, 100, 200, 300].map(|offset| {
            times.record_confirmation(offset, offset == 200);
            times.compute_age(get_time(10), offset + 100).as_secs()
        });
        assert_eq!(ages_s, [9, 9, 6, 0]);
        times.record_write(get_time(20), 400, 500);
        assert_eq!(times.compute_age(get_time(21), 400).as_secs(), 1);
    }
}
