//! The sending part of one stream (RFC 9000 section 3.1).

use std::ops::Range;
use std::time::Duration;

use super::credit::SendCredit;
use super::quantum::limit_length;
use super::queue::QueueEntry;
use super::{Chunk, ChunkRequest, SendBuffer, WriteError, WrittenChunk};
use crate::wire::Writer;
use crate::{Class, Instant, StreamId};

/// Most bytes that a frame repeats from earlier frames.
const MAX_REPEATED_BYTES: u64 = 600;
/// Type, stream ID, offset and length of a STREAM frame.
const MAX_HEADER_LENGTH: u64 = 1 + 8 + 8 + 2;
/// With less room in the packet, a longer frame waits for the next one instead of being split.
const MIN_SPLIT_ROOM: u64 = 32;

/// The bytes that a frame may repeat: only what the `pending` bytes leave of `room`.
pub(super) fn compute_repetition_room(pending: &Range<u64>, room: usize) -> u64 {
    (room as u64)
        .saturating_sub(MAX_HEADER_LENGTH + pending.end - pending.start)
        .min(MAX_REPEATED_BYTES)
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum SendState {
    /// "Ready", "Send" and "Data Sent".
    Open,
    /// "Reset Sent". The final size is the credit used.
    Resetting,
    /// "Data Recvd" and "Reset Recvd", or a stream that only the peer sends on.
    #[default]
    Closed,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum ResetCause {
    Application,
    Stopped(u64),
    Expired,
}

/// What a writer that was refused waits for.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Waiting {
    /// The stream's own credit or send window.
    Stream,
    /// The connection's credit or send buffer, with this position among the waiting writers.
    Connection(u64),
}

/// Half the size of an `Option<Instant>`.
#[derive(Debug)]
struct Deadline(Instant);

impl Default for Deadline {
    fn default() -> Self {
        Self(Instant::NEVER)
    }
}

#[derive(Debug, Default)]
pub(super) struct SendHalf {
    pub state: SendState,
    pub buffer: SendBuffer,
    pub credit: SendCredit,
    pub class: Class,
    pub credit_group: u16,
    /// When to reset the stream. `NEVER` is no deadline.
    deadline: Deadline,
    /// The error code and the cause of a reset. Boxed, because most streams have none.
    pub reset: Option<Box<(u64, ResetCause)>>,
    pub waiting: Option<Waiting>,
    pub is_watched: bool,
    /// The stream is open, but is no transfer.
    pub is_idle: bool,
    pub queue_entry: QueueEntry,
    /// When the acknowledged offset last advanced, or the byte at it was written.
    pub progress_time: Instant,
    /// When a stall probe may be repeated; `ZERO` if none was sent since the acknowledged offset advanced.
    pub repeat_time: Instant,
    /// How far the latest stall probe reached beyond the acknowledged offset.
    pub probed_length: u16,
    /// Bytes below this offset may not end the latest stall: the reader may have them already, or
    /// need the rest of their datagram.
    pub stall_end: u64,
    /// New bytes of the latest frames that extended the stream, latest first.
    recent_lengths: [u16; 4],
}

impl SendHalf {
    pub fn new(class: Class, limit: u64) -> Self {
        let mut half = Self {
            state: SendState::Open,
            class,
            ..Self::default()
        };
        half.credit.raise_limit(limit);
        half
    }

    pub fn deadline(&self) -> Option<Instant> {
        Some(self.deadline.0).filter(|deadline| *deadline != Instant::NEVER)
    }

    /// Returns the previous deadline.
    pub fn replace_deadline(&mut self, deadline: Instant) -> Option<Instant> {
        let previous = self.deadline();
        self.deadline = Deadline(deadline);
        previous
    }

    pub fn is_open(&self) -> bool {
        self.state == SendState::Open
    }

    /// Whether any byte, or the FIN, is unacknowledged.
    pub fn is_waiting(&self) -> bool {
        self.is_open() && !self.buffer.is_fully_acknowledged()
    }

    pub fn check_writable(&self) -> Result<(), WriteError> {
        match self.reset.as_deref().map(|(_, cause)| *cause) {
            Some(ResetCause::Stopped(code)) => Err(WriteError::Stopped(code)),
            Some(ResetCause::Expired) => Err(WriteError::Expired),
            _ if self.is_open() && !self.buffer.has_fin() => Ok(()),
            _ => Err(WriteError::ClosedStream),
        }
    }

    /// The time that a stream must have to spare before `deadline` to be started: an eighth of its
    /// lifetime. Under overload, streams started at the last moment would miss it by a few bytes.
    pub fn compute_start_margin(&self, deadline: Instant) -> Duration {
        match self.buffer.sent_offset() {
            0 => (deadline - self.progress_time) / 8,
            _ => Duration::ZERO,
        }
    }

    /// Bytes held for sending or retransmission.
    pub fn buffered_bytes(&self) -> u64 {
        self.buffer.length() - self.buffer.acknowledged_offset()
    }

    /// Writes a frame with the pending bytes that follow this stream's first `request.skip`.
    pub fn write_pending(
        &mut self,
        id: StreamId,
        request: ChunkRequest,
        writer: &mut Writer<'_>,
    ) -> Option<WrittenChunk> {
        let mut pending = self.buffer.find_pending(request.skip)?;
        let length = limit_length(pending.end - pending.start, request.deficit);
        if (writer.remaining() as u64) < length.min(MIN_SPLIT_ROOM) {
            return None;
        }
        pending.end = pending.start + length;
        let is_extension = pending.start >= self.buffer.sent_offset();
        let start = if is_extension && request.skip == 0 && request.repeat > 0 {
            self.find_repetition_start(&pending, request.repeat, writer.remaining())
        } else {
            pending.start
        };
        let chunk = self.write_range(id, start..pending.end, writer)?;
        let data_end = chunk.offset + u64::from(chunk.length);
        let new_bytes = self.buffer.mark_sent(pending.start..data_end) as u16;
        if chunk.fin {
            self.buffer.mark_sent(data_end..data_end + 1);
        }
        if is_extension {
            self.recent_lengths.rotate_right(1);
            self.recent_lengths[0] = new_bytes;
        }
        Some(WrittenChunk {
            chunk,
            new_bytes,
            repeated_bytes: (pending.start - start) as u16,
        })
    }

    /// Writes `range` as far as it fits, without changing which bytes are pending.
    pub fn copy_range(
        &mut self,
        id: StreamId,
        range: Range<u64>,
        writer: &mut Writer<'_>,
    ) -> Option<WrittenChunk> {
        let chunk = self.write_range(id, range, writer)?;
        let new_bytes = (self.buffer.mark_mirrored(chunk.range()) as u16).min(chunk.length);
        Some(WrittenChunk {
            chunk,
            new_bytes,
            repeated_bytes: chunk.length - new_bytes,
        })
    }

    /// Writes a frame with as much of the send buffer's `range` as fits.
    pub fn write_range(
        &self,
        id: StreamId,
        range: Range<u64>,
        writer: &mut Writer<'_>,
    ) -> Option<Chunk> {
        let data_length = range.end.min(self.buffer.length()) - range.start;
        let mut length = data_length.min(u16::MAX.into());
        let fin = range.end > self.buffer.length() && length == data_length;
        // A frame without Length would tell the receiver to wait for more (see `coalescing`).
        // A retransmission, or a writer that has more, is not worth a further packet.
        let is_last = range.end == self.buffer.length()
            && self.buffer.sent_offset() < range.end
            && self.waiting.is_none();
        if is_last && writer.fits_only_without_length(id, range.start, length as usize) {
            length = length.checked_sub(1).filter(|length| *length > 0)?;
        }
        let destination = writer.put_stream(id, range.start, length as usize, fin)?;
        self.buffer.copy(range.start, destination);
        Some(Chunk {
            id,
            offset: range.start,
            length: destination.len() as u16,
            fin: fin && destination.len() as u64 == length,
            class: self.class,
        })
    }

    /// Where a frame starts that repeats up to `chunk_count` whole chunks before `pending`.
    fn find_repetition_start(&self, pending: &Range<u64>, chunk_count: u8, room: usize) -> u64 {
        let budget = compute_repetition_room(pending, room);
        let mut total = 0;
        for length in self.recent_lengths.into_iter().take(chunk_count.into()) {
            if total + u64::from(length) > budget {
                break;
            }
            total += u64::from(length);
        }
        let repeated = self
            .buffer
            .trim_acknowledged(pending.start - total..pending.start);
        repeated.map_or(pending.start, |range| range.start)
    }
}
