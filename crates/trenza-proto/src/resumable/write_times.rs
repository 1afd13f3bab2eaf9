//! When a stream's unconfirmed bytes were written.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// Writes within this time share an entry, so an age is too high by at most this much.
const GRANULARITY: Duration = Duration::from_millis(50);
/// Further writes share the latest entry. It covers 200 s of a continuous feed.
const MAX_ENTRY_COUNT: usize = 4096;

/// The end offset and the time of each group of writes, oldest first.
#[derive(Default)]
pub(super) struct WriteTimes(VecDeque<(u64, Instant)>);

impl WriteTimes {
    /// Records a write that ends at `end_offset`. The bytes before `start_offset` are confirmed.
    pub fn record_write(&mut self, now: Instant, start_offset: u64, end_offset: u64) {
        self.0.drain(..self.count_confirmed(start_offset));
        let is_full = self.0.len() == MAX_ENTRY_COUNT;
        match self.0.back_mut() {
            Some((end, time)) if is_full || now - *time < GRANULARITY => *end = end_offset,
            _ => self.0.push_back((end_offset, now)),
        }
    }

    /// The age of the byte at `start_offset`, or zero if it is not written yet.
    pub fn compute_age(&self, now: Instant, start_offset: u64) -> Duration {
        let entry = self.0.get(self.count_confirmed(start_offset));
        entry.map_or(Duration::ZERO, |(_, time)| now - *time)
    }

    fn count_confirmed(&self, start_offset: u64) -> usize {
        self.0.partition_point(|(end, _)| *end <= start_offset)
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
}
