//! The bytes of a stream from writing to acknowledgment.

use std::ops::Range;

use super::pages::Pages;
use crate::range_set::RangeSet;

/// Holds the data of STREAM or CRYPTO frames until it is acknowledged.
///
/// The FIN occupies the offset after the last byte, so that it is sent, lost and acknowledged like
/// a byte. Acknowledgments and losses may be reported repeatedly and in any order.
#[derive(Debug, Default)]
pub struct SendBuffer {
    pages: Pages,
    /// The number of bytes appended.
    length: u64,
    has_fin: bool,
    /// Offsets to send, for the first time or again.
    pending: RangeSet,
    pending_count: u64,
    /// The part of `pending` that was never sent.
    unsent: RangeSet,
    unsent_count: u64,
    /// Every offset below it is acknowledged.
    acknowledged_end: u64,
    /// What is acknowledged beyond the first gap.
    acknowledged: RangeSet,
}

impl SendBuffer {
    /// Adds `data` at the end.
    pub fn append(&mut self, data: &[u8]) {
        self.pages.write(self.length, data);
        self.add_unsent(data.len() as u64);
        self.length += data.len() as u64;
    }

    /// Whether anything waits to be sent.
    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// The lowest offsets that wait to be sent.
    pub fn first_pending(&self) -> Option<Range<u64>> {
        self.pending.first()
    }

    /// Copies the bytes from `offset`, which are then no longer pending.
    pub fn take(&mut self, offset: u64, destination: &mut [u8]) {
        self.copy(offset, destination);
        self.mark_sent(offset..offset + destination.len() as u64);
    }

    /// Records that the peer has `range`, which was sent.
    pub fn on_acknowledged(&mut self, range: Range<u64>) {
        if range.end <= self.acknowledged_end {
            return;
        }
        self.pending_count -= self.pending.remove(range.clone());
        if range.start > self.acknowledged_end {
            self.acknowledged.insert(range);
            return;
        }
        self.acknowledged_end = self.acknowledged.find_range(range.end).unwrap_or(range).end;
        self.acknowledged.remove_below(self.acknowledged_end);
        self.pages.release(self.acknowledged_end, self.length);
    }

    /// Makes the unacknowledged part of `range`, which was sent, pending again.
    pub fn on_lost(&mut self, range: Range<u64>) {
        let Some(range) = self.trim_acknowledged(range) else {
            return;
        };
        self.pending_count += range.end - range.start - self.pending.remove(range.clone());
        self.pending.insert(range.clone());
        for acknowledged in self.acknowledged.iter_overlapping(&range) {
            self.pending_count -= self.pending.remove(acknowledged);
        }
    }

    /// Makes everything that is unacknowledged pending.
    pub fn resend_all(&mut self) {
        self.on_lost(0..self.end());
    }

    /// Whether every byte, and the FIN if there is one, is acknowledged.
    pub fn is_fully_acknowledged(&self) -> bool {
        self.acknowledged_end == self.end()
    }

    pub(super) fn append_fin(&mut self) {
        self.add_unsent(1);
        self.has_fin = true;
    }

    pub(super) fn has_fin(&self) -> bool {
        self.has_fin
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    pub(super) fn acknowledged_offset(&self) -> u64 {
        self.acknowledged_end.min(self.length)
    }

    pub(super) fn pending_count(&self) -> u64 {
        self.pending_count
    }

    pub(super) fn first_unsent(&self) -> Option<u64> {
        Some(self.unsent.first()?.start)
    }

    pub(super) fn unsent_count(&self) -> u64 {
        self.unsent_count
    }

    /// The offset after the highest byte that was sent.
    pub(super) fn sent_offset(&self) -> u64 {
        let tail = self.unsent.last().filter(|range| range.end == self.end());
        tail.map_or(self.length, |range| range.start)
    }

    /// The consecutive pending offsets that follow the first `skip` pending offsets.
    pub(super) fn find_pending(&self, mut skip: u64) -> Option<Range<u64>> {
        for range in self.pending.iter() {
            match skip.checked_sub(range.end - range.start) {
                Some(rest) => skip = rest,
                None => return Some(range.start + skip..range.end),
            }
        }
        None
    }

    /// `range` from its first to its last unacknowledged offset.
    pub(super) fn trim_acknowledged(&self, range: Range<u64>) -> Option<Range<u64>> {
        let start = range.start.max(self.acknowledged_end);
        let head = self.acknowledged.find_range(start);
        let tail = self.acknowledged.find_range(range.end.checked_sub(1)?);
        let start = head.map_or(start, |head| head.end);
        let end = tail.map_or(range.end, |tail| tail.start);
        (start < end).then_some(start..end)
    }

    pub(super) fn copy(&self, offset: u64, destination: &mut [u8]) {
        if !destination.is_empty() {
            self.pages.read(offset, destination);
        }
    }

    /// Removes `range` from the pending offsets, and returns how many were never sent before.
    pub(super) fn mark_sent(&mut self, range: Range<u64>) -> u64 {
        self.pending_count -= self.pending.remove(range.clone());
        self.mark_mirrored(range)
    }

    /// Like `mark_sent`, but the offsets stay pending.
    pub(super) fn mark_mirrored(&mut self, range: Range<u64>) -> u64 {
        let new_count = self.unsent.remove(range);
        self.unsent_count -= new_count;
        new_count
    }

    /// The offset after the last byte, or after the FIN.
    pub(super) fn end(&self) -> u64 {
        self.length + u64::from(self.has_fin)
    }

    fn add_unsent(&mut self, count: u64) {
        let range = self.length..self.length + count;
        self.pending.insert(range.clone());
        self.unsent.insert(range);
        self.pending_count += count;
        self.unsent_count += count;
    }
}
