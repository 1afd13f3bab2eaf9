//! Reassembly of a byte stream.

use super::pages::Pages;
use crate::range_set::RangeSet;

/// Separate fragments that a buffer always accepts.
const BASE_FRAGMENT_LIMIT: u64 = 64;
/// Buffered span that allows one more fragment. It is below the payload of two 1,200-byte packets,
/// so a window that lacks every second packet stays within the limit.
const SPAN_PER_FRAGMENT: u64 = 2048;

/// The data would add a fragment beyond the limit. It is accepted once earlier gaps are filled.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TooFragmented;

/// Puts the data of STREAM or CRYPTO frames in order.
#[derive(Debug, Default)]
pub struct ReceiveBuffer {
    pages: Pages,
    read_offset: u64,
    /// Every byte below it has arrived.
    contiguous_end: u64,
    /// What has arrived beyond the first gap.
    fragments: RangeSet,
}

impl ReceiveBuffer {
    /// Stores `data`. Memory grows with `offset - read_offset()`, which the caller must limit.
    pub fn insert(&mut self, offset: u64, data: &[u8]) -> Result<(), TooFragmented> {
        let range = offset.max(self.contiguous_end)..offset + data.len() as u64;
        if range.is_empty() {
            return Ok(());
        }
        if range.start == self.contiguous_end && self.fragments.is_empty() {
            self.contiguous_end = range.end;
        } else if range.start == self.contiguous_end {
            self.contiguous_end = self
                .fragments
                .find_range(range.end)
                .unwrap_or(range.clone())
                .end;
            self.fragments.remove_below(self.contiguous_end);
        } else {
            let span = self.data_end().max(range.end) - self.read_offset;
            let limit = BASE_FRAGMENT_LIMIT + span / SPAN_PER_FRAGMENT;
            if self.fragments.len() as u64 >= limit && !self.fragments.overlaps_or_adjoins(&range) {
                return Err(TooFragmented);
            }
            self.fragments.insert(range.clone());
        }
        let new_data = &data[(range.start - offset) as usize..];
        self.pages.write(range.start, new_data);
        Ok(())
    }

    /// Moves the next bytes to `destination`, and returns their number.
    pub fn read(&mut self, destination: &mut [u8]) -> usize {
        self.read_with(destination, <[u8]>::len)
    }

    /// Like [`read`](Self::read), but removes only as many of the bytes as `consume` returns.
    pub fn read_with(
        &mut self,
        destination: &mut [u8],
        consume: impl FnOnce(&[u8]) -> usize,
    ) -> usize {
        let length = self.readable_bytes().min(destination.len() as u64) as usize;
        self.pages
            .read(self.read_offset, &mut destination[..length]);
        let length = consume(&destination[..length]).min(length);
        self.read_offset += length as u64;
        self.pages.release(self.read_offset, self.data_end());
        length
    }

    /// The number of bytes read so far.
    pub fn read_offset(&self) -> u64 {
        self.read_offset
    }

    /// The number of bytes that can be read now.
    pub fn readable_bytes(&self) -> u64 {
        self.contiguous_end - self.read_offset
    }

    /// The offset of the first byte that has not arrived.
    pub fn contiguous_end(&self) -> u64 {
        self.contiguous_end
    }

    pub(super) fn prefetch_page_table(&self) {
        self.pages.prefetch_table();
        self.fragments.prefetch_last();
    }

    fn data_end(&self) -> u64 {
        let last = self.fragments.last();
        last.map_or(self.contiguous_end, |range| range.end)
    }
}
