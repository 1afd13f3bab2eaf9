//! Sets of integers that are mostly consecutive.

use std::ops::Range;

use smallvec::SmallVec;

/// Sorted ranges that neither overlap nor touch. One fits without an allocation.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct RangeSet(SmallVec<[Range<u64>; 1]>);

impl RangeSet {
    /// Adds `range`, and returns whether any of its values is new.
    pub fn insert(&mut self, range: Range<u64>) -> bool {
        if range.is_empty() {
            return false;
        }
        if let Some(last) = self.0.last_mut().filter(|last| last.end == range.start) {
            last.end = range.end;
            return true;
        }
        let Range { start, end } = self.find_touching(&range);
        if start == end {
            self.0.insert(start, range);
            return true;
        }
        let merged = range.start.min(self.0[start].start)..range.end.max(self.0[end - 1].end);
        let is_new = merged != self.0[start];
        self.0[start] = merged;
        self.remove_entries(start + 1..end);
        is_new
    }

    /// Removes `range`, and returns how many of its values were in the set.
    pub fn remove(&mut self, range: Range<u64>) -> u64 {
        let Range { mut start, mut end } = self.find_overlapping(&range);
        if start == end {
            return 0;
        }
        let value_count = self.0[start..end]
            .iter()
            .map(|entry| entry.end.min(range.end) - entry.start.max(range.start))
            .sum();
        let below = self.0[start].start..range.start;
        let above = range.end..self.0[end - 1].end;
        if !below.is_empty() {
            self.0[start] = below;
            start += 1;
        }
        if !above.is_empty() {
            if start == end {
                self.0.insert(end, above);
            } else {
                end -= 1;
                self.0[end] = above;
            }
        }
        self.remove_entries(start..end);
        value_count
    }

    /// Starts loading the highest range into the CPU cache.
    pub fn prefetch_last(&self) {
        if self.0.spilled() {
            crate::prefetch::prefetch_value(&self.0[self.0.len().saturating_sub(4)..]);
        }
    }

    /// Removes every value below `limit`.
    pub fn remove_below(&mut self, limit: u64) {
        self.remove(0..limit);
    }

    /// Removes and returns the lowest range.
    pub fn pop_first(&mut self) -> Option<Range<u64>> {
        let first = self.first()?;
        self.remove_entries(0..1);
        Some(first)
    }

    /// Whether `value` is in the set.
    pub fn contains(&self, value: u64) -> bool {
        self.find_range(value).is_some()
    }

    /// The range that contains `value`.
    pub fn find_range(&self, value: u64) -> Option<Range<u64>> {
        let index = self.0.partition_point(|entry| entry.end <= value);
        let entry = self.0.get(index)?;
        (entry.start <= value).then(|| entry.clone())
    }

    /// Whether inserting `range` would extend or join ranges instead of adding one.
    pub fn overlaps_or_adjoins(&self, range: &Range<u64>) -> bool {
        !self.find_touching(range).is_empty()
    }

    /// The ranges that share a value with `range`, in ascending order.
    pub fn iter_overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0[self.find_overlapping(range)].iter().cloned()
    }

    /// The lowest range.
    pub fn first(&self) -> Option<Range<u64>> {
        self.0.first().cloned()
    }

    /// The highest range.
    pub fn last(&self) -> Option<Range<u64>> {
        self.0.last().cloned()
    }

    /// The ranges in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + Clone {
        self.0.iter().cloned()
    }

    /// The number of ranges.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether the set has no value.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find_touching(&self, range: &Range<u64>) -> Range<usize> {
        self.find_overlapping(&(range.start.saturating_sub(1)..range.end.saturating_add(1)))
    }

    fn find_overlapping(&self, range: &Range<u64>) -> Range<usize> {
        if range.is_empty() {
            return 0..0;
        }
        let start = self.0.partition_point(|entry| entry.end <= range.start);
        start..start + self.0[start..].partition_point(|entry| entry.start < range.end)
    }

    fn remove_entries(&mut self, indices: Range<usize>) {
        if indices.is_empty() {
            return;
        }
        self.0.drain(indices);
        if self.0.len() <= 1 && self.0.spilled() {
            self.0.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::RangeSet;

    proptest! {
        #[test]
        fn matches_a_bit_set(operations in prop::collection::vec((0..8u8, 0..100u64, 0..12u64), 0..100)) {
            let (mut set, mut model) = (RangeSet::default(), 0u128);
            for (kind, start, length) in operations {
                let mask = ((1u128 << length) - 1) << start;
                if kind < 5 {
                    prop_assert_eq!(set.insert(start..start + length), mask & !model != 0);
                    model |= mask;
                } else if kind < 7 {
                    let expected_count = u64::from((model & mask).count_ones());
                    prop_assert_eq!(set.remove(start..start + length), expected_count);
                    model &= !mask;
                } else if let Some(first) = set.pop_first() {
                    prop_assert_eq!(first.start, u64::from(model.trailing_zeros()));
                    model &= model + (1 << first.start);
                }
                for value in 0..128 {
                    prop_assert_eq!(set.contains(value), model >> value & 1 == 1);
                }
                prop_assert_eq!(set.len() as u32, (model & !(model << 1)).count_ones());
            }
        }
    }
}
