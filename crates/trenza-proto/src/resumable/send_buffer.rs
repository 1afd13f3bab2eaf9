//! The bytes of the sending direction, from their write to the peer's report.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::Budget;
use super::receive_buffer::{INITIAL_WINDOW, release_spare_capacity, slice_queue};

/// A writer waits while this many bytes are on no attachment yet.
const MAX_UNSENT_BYTES: u64 = 32 << 10;

pub(super) struct SendBuffer {
    budget: Arc<Budget>,
    /// The bytes that end at `end`.
    bytes: VecDeque<u8>,
    end: u64,
    is_finished: bool,
    /// The highest position that any attachment has carried.
    sent_position: u64,
    /// A node of a distributed stream can see this pass `end`, because other nodes send too.
    confirmed_position: u64,
    is_fin_confirmed: bool,
    /// Whether each attachment carries the end, also after it has been confirmed on another.
    pub repeats_fin: bool,
}

impl SendBuffer {
    pub fn new(budget: Arc<Budget>, offset: u64) -> Self {
        Self {
            budget,
            bytes: VecDeque::new(),
            end: offset,
            is_finished: false,
            sent_position: offset,
            confirmed_position: offset,
            is_fin_confirmed: false,
            repeats_fin: false,
        }
    }

    /// Makes an empty buffer continue at `offset`, which expired datagrams put past the confirmed position.
    pub fn restore(&mut self, offset: u64, confirmed_position: u64) {
        (self.end, self.confirmed_position) = (offset, confirmed_position);
    }

    /// The bytes before this offset are confirmed or expired.
    pub fn start(&self) -> u64 {
        self.end - self.bytes.len() as u64
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn end_position(&self) -> u64 {
        self.end + u64::from(self.is_finished)
    }

    pub fn sent_position(&self) -> u64 {
        self.sent_position
    }

    pub fn confirmed_position(&self) -> u64 {
        self.confirmed_position
    }

    /// No attachment has to carry what precedes this position.
    pub fn get_skipped_position(&self) -> u64 {
        match self.repeats_fin {
            true => self.confirmed_position.min(self.end),
            false => self.confirmed_position,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn has_unconfirmed(&self) -> bool {
        self.confirmed_position < self.end_position()
    }

    pub fn is_complete(&self) -> bool {
        self.is_finished && !self.has_unconfirmed()
    }

    /// How many bytes a write may add.
    pub fn get_capacity(&self) -> usize {
        let unsent_length = self
            .end
            .saturating_sub(self.sent_position.max(self.start()));
        let own_capacity = INITIAL_WINDOW.saturating_sub(self.bytes.len() as u64);
        let capacity = match own_capacity >= MAX_UNSENT_BYTES {
            true => own_capacity,
            false => (self.budget.get_send_capacity())
                .min(self.budget.get_total_send_capacity())
                .max(own_capacity),
        };
        capacity.min(MAX_UNSENT_BYTES.saturating_sub(unsent_length)) as usize
    }

    /// Whether a datagram of `length` bytes may be added. Other streams cannot take the first 64 KiB.
    pub fn has_datagram_capacity(&self, length: usize) -> bool {
        (self.bytes.len() as u64) < INITIAL_WINDOW
            || length as u64 <= self.budget.get_send_capacity()
    }

    pub fn append(&mut self, data: &[u8]) {
        (self.budget).record_send_length(self.bytes.len(), self.bytes.len() + data.len());
        self.bytes.extend(data);
        self.end += data.len() as u64;
        self.discard_before(self.confirmed_position);
    }

    pub fn finish(&mut self) {
        self.is_finished = true;
    }

    pub fn record_sent(&mut self, position: u64) {
        self.sent_position = self.sent_position.max(position);
    }

    pub fn confirm(&mut self, position: u64, has_fin: bool) {
        self.is_fin_confirmed |= has_fin;
        self.confirmed_position = self.confirmed_position.max(position);
        self.discard_before(position);
    }

    /// Continues after the bytes that the peer has from other nodes.
    pub fn skip_confirmed(&mut self) {
        if !self.is_finished {
            self.end = self.end.max(
                self.confirmed_position
                    .saturating_sub(self.is_fin_confirmed.into()),
            );
        }
    }

    pub fn discard_before(&mut self, offset: u64) {
        let length = offset.min(self.end).saturating_sub(self.start()) as usize;
        if length > 0 {
            self.bytes.drain(..length);
            (self.budget).record_send_length(self.bytes.len() + length, self.bytes.len());
            release_spare_capacity(&mut self.bytes);
        }
    }

    pub fn copy_range(&self, range: Range<u64>, output: &mut Vec<u8>) {
        let indices = (range.start - self.start()) as usize..(range.end - self.start()) as usize;
        for slice in slice_queue(&self.bytes, indices) {
            output.extend_from_slice(slice);
        }
    }
}

impl Drop for SendBuffer {
    fn drop(&mut self) {
        self.budget.record_send_length(self.bytes.len(), 0);
    }
}
