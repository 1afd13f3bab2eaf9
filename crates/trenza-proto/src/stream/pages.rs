//! Sparse storage for a window of a byte stream.

use std::collections::VecDeque;

use crate::prefetch::{prefetch_bytes, prefetch_value};

/// Little more than a packet, so that a page is filled while it is still in the CPU cache.
const PAGE_SIZE: usize = 2048;

/// Bytes indexed by stream offset. The owner tracks which offsets hold data.
///
/// A page is allocated by its first write, and the first page grows with its content, so that a
/// small message costs one allocation of less than twice its size.
#[derive(Debug, Default)]
pub(super) struct Pages {
    /// Stream offset of the start of `first`.
    base: u64,
    first: Vec<u8>,
    rest: VecDeque<Vec<u8>>,
}

impl Pages {
    /// Stores `data` at `offset`, which must not have been released.
    pub fn write(&mut self, offset: u64, mut data: &[u8]) {
        let (mut index, mut position) = self.locate_offset(offset);
        while !data.is_empty() {
            let (head, tail) = data.split_at(data.len().min(PAGE_SIZE - position));
            let page = self.reserve_page(index, position + head.len());
            if page.len() < position {
                page.resize(position, 0);
            }
            let overlap = head.len().min(page.len() - position);
            if overlap > 0 {
                page[position..position + overlap].copy_from_slice(&head[..overlap]);
            }
            page.extend_from_slice(&head[overlap..]);
            (index, position, data) = (index + 1, 0, tail);
        }
    }

    /// Fills `destination` with the bytes stored from `offset`.
    pub fn read(&self, offset: u64, mut destination: &mut [u8]) {
        let (mut index, mut position) = self.locate_offset(offset);
        while !destination.is_empty() {
            let length = destination.len().min(PAGE_SIZE - position);
            let (head, tail) = destination.split_at_mut(length);
            let page = match index {
                0 => &self.first,
                _ => &self.rest[index - 1],
            };
            if let Some(next_page) = self.rest.get(index).filter(|_| !tail.is_empty()) {
                prefetch_bytes(next_page.as_ptr(), tail.len().min(PAGE_SIZE));
            }
            head.copy_from_slice(&page[position..position + length]);
            (index, position, destination) = (index + 1, 0, tail);
        }
    }

    /// Frees the pages below `offset`, and all memory if no data ends above it.
    pub fn release(&mut self, offset: u64, data_end: u64) {
        if offset >= data_end {
            *self = Self {
                base: offset,
                ..Self::default()
            };
        }
        while offset - self.base >= PAGE_SIZE as u64 {
            self.first = self.rest.pop_front().unwrap_or_default();
            self.base += PAGE_SIZE as u64;
        }
    }

    pub fn prefetch_table(&self) {
        self.rest.front().map(prefetch_value);
        self.rest.back().map(prefetch_value);
    }

    fn locate_offset(&self, offset: u64) -> (usize, usize) {
        let distance = (offset - self.base) as usize;
        (distance / PAGE_SIZE, distance % PAGE_SIZE)
    }

    fn reserve_page(&mut self, index: usize, length: usize) -> &mut Vec<u8> {
        while self.rest.len() < index {
            self.rest.push_back(Vec::new());
        }
        let (page, capacity) = match index {
            0 => (&mut self.first, length.next_power_of_two()),
            _ => (&mut self.rest[index - 1], PAGE_SIZE),
        };
        if page.capacity() == 0 {
            *page = Vec::with_capacity(capacity);
        } else if page.capacity() < length {
            page.reserve_exact(capacity - page.len());
        }
        page
    }
}
