//! The receiving direction: the merge of all attachments, and its flow control.
//!
//! A sender starts each attachment at an offset that the receiver has confirmed, so the attachments
//! overlap without gaps, and the merge only has to discard what it already has.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::StreamError::{self, ProtocolViolation};
use super::snapshot::DirectionSnapshot;
use super::{Budget, MAX_DATAGRAM_LENGTH, StreamKind};
use crate::Instant;

/// The credit of each direction before any report.
pub(super) const INITIAL_WINDOW: u64 = 64 << 10;
/// Each datagram follows its length, a big-endian integer of this many bytes.
pub(super) const DATAGRAM_HEADER_LENGTH: usize = 3;
const MAX_WINDOW: u64 = 4 << 20;
const WINDOW_GROWTH_FACTOR: u64 = 4;
/// A window shrinks if reading one window of bytes takes longer than this.
const WINDOW_DECAY_PERIOD: Duration = Duration::from_secs(8);
/// A queue keeps up to this capacity, so that a feed does not allocate for each sample.
pub(super) const RETAINED_CAPACITY: usize = 4 << 10;

pub(super) struct ReceiveBuffer {
    budget: Arc<Budget>,
    kind: StreamKind,
    /// Whether each attachment has a sender of its own, which knows only the limits reported on it.
    pub has_many_senders: bool,
    /// The unread bytes, which end at `received_offset`.
    bytes: VecDeque<u8>,
    /// All of `bytes` but an incomplete datagram.
    readable_length: usize,
    received_offset: u64,
    has_fin: bool,
    is_fin_read: bool,
    /// Whether reports omit the end, although it has arrived.
    pub is_fin_deferred: bool,
    /// Like `is_fin_deferred`, at the application's request.
    pub is_fin_withheld: bool,
    /// The highest limit that the peer may know.
    granted_limit: u64,
    window: u64,
    /// The limit when the window last grew. A sender that is blocked below it has not seen that yet.
    growth_limit: u64,
    is_sender_blocked: bool,
    /// The time and the read offset at the start of the current window of bytes.
    decay_start: (Instant, u64),
}

impl ReceiveBuffer {
    pub fn new(now: Instant, budget: Arc<Budget>, kind: StreamKind) -> Self {
        Self {
            budget,
            kind,
            has_many_senders: false,
            bytes: VecDeque::new(),
            readable_length: 0,
            received_offset: 0,
            has_fin: false,
            is_fin_read: false,
            is_fin_deferred: false,
            is_fin_withheld: false,
            granted_limit: INITIAL_WINDOW,
            window: INITIAL_WINDOW,
            growth_limit: 0,
            is_sender_blocked: false,
            decay_start: (now, 0),
        }
    }

    pub fn get_buffered_offsets(&self) -> Range<u64> {
        self.received_offset - self.bytes.len() as u64..self.received_offset
    }

    /// Omits the bytes before the offset `start`.
    pub fn take_snapshot(&self, start: u64) -> DirectionSnapshot {
        let index = start.saturating_sub(self.get_buffered_offsets().start) as usize;
        DirectionSnapshot {
            bytes: slice_queue(&self.bytes, index..self.bytes.len())
                .concat()
                .into(),
            end_offset: self.received_offset,
            has_fin: self.has_fin,
            limit: self.granted_limit,
        }
    }

    /// Fills an empty buffer, and grows its window to the credit that the peer already has.
    pub fn restore(&mut self, snapshot: &DirectionSnapshot) -> Result<(), StreamError> {
        let start = snapshot.start_offset();
        // An OFFSET frame can take a stream of datagrams past the limit.
        (self.received_offset, self.granted_limit) = (start, u64::MAX);
        self.insert(start, &snapshot.bytes)?;
        if snapshot.has_fin {
            self.insert_fin(snapshot.end_offset)?;
        }
        (self.granted_limit, self.decay_start.1) = (snapshot.limit, start);
        let window = (snapshot.limit.saturating_sub(start)).clamp(INITIAL_WINDOW, MAX_WINDOW);
        self.window += self.budget.reserve_window(window - INITIAL_WINDOW);
        Ok(())
    }

    pub fn received_offset(&self) -> u64 {
        self.received_offset
    }

    pub fn received_position(&self) -> u64 {
        self.received_offset + u64::from(self.has_fin)
    }

    pub fn read_offset(&self) -> u64 {
        self.received_offset - self.readable_length as u64
    }

    pub fn has_fin(&self) -> bool {
        self.has_fin
    }

    pub fn has_grown_window(&self) -> bool {
        self.window > INITIAL_WINDOW
    }

    pub fn has_readable_bytes(&self) -> bool {
        self.readable_length > 0
    }

    /// The position to report. A node's buffer is lost in a crash that a distributed stream
    /// survives, so there only what the application has read counts.
    pub fn get_confirmed_position(&self) -> u64 {
        match self.kind {
            StreamKind::Distributed if !self.is_fin_read => self.read_offset(),
            _ if self.is_fin_deferred || self.is_fin_withheld => self.received_offset,
            _ => self.received_position(),
        }
    }

    /// An attachment continues at `offset`.
    pub fn skip_to(&mut self, offset: u64) -> Result<(), StreamError> {
        if offset <= self.received_offset {
            return Ok(());
        }
        match self.kind {
            _ if self.has_fin => return Err(ProtocolViolation("offset past the end")),
            StreamKind::Bytes => return Err(ProtocolViolation("offset leaves a gap")),
            // The datagrams before `offset` have expired.
            StreamKind::Datagrams(_) => {
                (self.budget).record_unread_length(self.bytes.len(), self.readable_length);
                self.bytes.truncate(self.readable_length);
            }
            // Other nodes have read the bytes before `offset`.
            StreamKind::Distributed => {
                self.consume(self.readable_length);
                self.granted_limit = self.granted_limit.max(offset + INITIAL_WINDOW);
            }
        }
        self.received_offset = offset;
        Ok(())
    }

    /// Merges `data`, whose `offset` is at most the received offset.
    pub fn insert(&mut self, offset: u64, data: &[u8]) -> Result<(), StreamError> {
        let duplicate_length = (self.received_offset - offset).min(data.len() as u64);
        if duplicate_length > 0 {
            self.budget
                .counters
                .duplicate_bytes
                .fetch_add(duplicate_length, Relaxed);
        }
        let data = &data[duplicate_length as usize..];
        if data.is_empty() {
            return Ok(());
        }
        if self.has_fin || self.received_offset + data.len() as u64 > self.granted_limit {
            return Err(ProtocolViolation("data past the end or the window limit"));
        }
        self.received_offset += data.len() as u64;
        let length = self.bytes.len() + data.len();
        if length > self.bytes.capacity() {
            // A ring buffer touches all of its capacity, so that stays within the budgeted window.
            let capacity = (2 * self.bytes.capacity())
                .min(self.window as usize)
                .max(length);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.budget.record_unread_length(self.bytes.len(), length);
        self.bytes.extend(data);
        if !matches!(self.kind, StreamKind::Datagrams(_)) {
            self.readable_length = self.bytes.len();
        }
        while let Some(payload) = self.find_datagram(self.readable_length) {
            if payload.len() > MAX_DATAGRAM_LENGTH {
                return Err(ProtocolViolation("datagram over the length limit"));
            }
            if payload.end > self.bytes.len() {
                break;
            }
            self.readable_length = payload.end;
        }
        Ok(())
    }

    pub fn insert_fin(&mut self, offset: u64) -> Result<(), StreamError> {
        if offset != self.received_offset || self.readable_length < self.bytes.len() {
            return Err(ProtocolViolation(
                "end before received data or within a datagram",
            ));
        }
        self.has_fin = true;
        Ok(())
    }

    /// Returns `None` at the end.
    pub fn read(&mut self, buffer: &mut [u8]) -> Option<usize> {
        self.is_fin_read = self.has_fin && !self.has_readable_bytes();
        let length = buffer.len().min(self.readable_length);
        let [front, back] = slice_queue(&self.bytes, 0..length);
        buffer[..front.len()].copy_from_slice(front);
        buffer[front.len()..length].copy_from_slice(back);
        self.consume(length);
        (!self.is_fin_read).then_some(length)
    }

    /// Offers the next readable bytes to `take`, and removes as many as it returns.
    pub fn offer_bytes(&mut self, take: impl FnOnce(&[u8]) -> usize) {
        let [front, _] = slice_queue(&self.bytes, 0..self.readable_length);
        let length = take(front).min(front.len());
        self.consume(length);
    }

    pub fn read_datagram(&mut self) -> Option<Vec<u8>> {
        let payload = self
            .find_datagram(0)
            .filter(|_| self.has_readable_bytes())?;
        let datagram = slice_queue(&self.bytes, payload.clone()).concat();
        self.consume(payload.end);
        Some(datagram)
    }

    pub fn count_unread_datagrams(&self) -> usize {
        std::iter::successors(self.find_datagram(0), |payload| {
            self.find_datagram(payload.end)
        })
        .take_while(|payload| payload.end <= self.readable_length)
        .count()
    }

    pub fn discard_unread(&mut self) {
        self.budget.record_unread_length(self.bytes.len(), 0);
        (self.bytes, self.readable_length) = (VecDeque::new(), 0);
        self.has_fin = false;
    }

    pub fn record_blocked(&mut self, limit: u64) {
        self.is_sender_blocked |= limit >= self.growth_limit;
    }

    /// Grows an initial window a round trip before the sender's BLOCKED frame would, which waits behind its backlog.
    pub fn expect_backlog(&mut self) {
        self.is_sender_blocked |= !self.has_grown_window();
    }

    /// Grows the window if the reader has caught up with a blocked sender. Returns whether the
    /// limit has advanced enough for a report.
    pub fn update_window(&mut self, now: Instant) -> bool {
        if !self.has_readable_bytes() && std::mem::take(&mut self.is_sender_blocked) {
            let target = MAX_WINDOW.min(self.window * WINDOW_GROWTH_FACTOR);
            self.window += self.budget.reserve_window(target - self.window);
            self.growth_limit = self.read_offset() + self.window;
            self.decay_start = (now, self.read_offset());
        }
        self.is_update_due()
    }

    fn is_update_due(&self) -> bool {
        !self.has_fin && self.read_offset() + self.window >= self.granted_limit + self.window / 4
    }

    /// The limit for a report on a standby attachment. A standby node that knew a higher limit than
    /// the primary node would take that one's wait for credit for a fault.
    pub fn grant_standby_limit(&mut self, now: Instant) -> u64 {
        match self.has_many_senders && !self.is_update_due() {
            true => self.granted_limit,
            false => self.grant_limit(now),
        }
    }

    /// The limit for a report.
    pub fn grant_limit(&mut self, now: Instant) -> u64 {
        let (start_time, start_offset) = self.decay_start;
        let read_offset = self.read_offset();
        if now - start_time > WINDOW_DECAY_PERIOD {
            // Granted credit stays reserved, so the window shrinks only as the sender uses it.
            let window = INITIAL_WINDOW
                .max(self.granted_limit.saturating_sub(read_offset))
                .min(self.window);
            self.budget.release_window(self.window - window);
            self.window = window;
        }
        if read_offset >= start_offset + self.window {
            self.decay_start = (now, read_offset);
        }
        self.granted_limit = self.granted_limit.max(read_offset + self.window);
        self.granted_limit
    }

    /// The indices of the payload of the datagram at `index`, if its header has arrived.
    fn find_datagram(&self, index: usize) -> Option<Range<usize>> {
        let start = index + DATAGRAM_HEADER_LENGTH;
        let header = (start <= self.bytes.len()).then(|| self.bytes.range(index..start))?;
        Some(start..start + header.fold(0, |length, byte| length << 8 | usize::from(*byte)))
    }

    fn consume(&mut self, length: usize) {
        (self.budget).record_unread_length(self.bytes.len(), self.bytes.len() - length);
        self.bytes.drain(..length);
        self.readable_length -= length;
        release_spare_capacity(&mut self.bytes);
    }
}

impl Drop for ReceiveBuffer {
    fn drop(&mut self) {
        self.budget.release_window(self.window - INITIAL_WINDOW);
        self.budget.record_unread_length(self.bytes.len(), 0);
    }
}

/// The two contiguous parts of `queue[indices]`.
pub(super) fn slice_queue(queue: &VecDeque<u8>, indices: Range<usize>) -> [&[u8]; 2] {
    let (front, back) = queue.as_slices();
    let split = front.len();
    [
        &front[indices.start.min(split)..indices.end.min(split)],
        &back[indices.start.saturating_sub(split)..indices.end.saturating_sub(split)],
    ]
}

pub(super) fn release_spare_capacity(queue: &mut VecDeque<u8>) {
    if queue.capacity() > RETAINED_CAPACITY.max(8 * queue.len()) {
        queue.shrink_to(2 * queue.len());
    }
}
