//! Which streams make no progress, and the bytes that a stall probe copies from one.

use std::ops::Range;

use super::send_half::SendHalf;
use super::{ProbeRange, SentStreamFrame, StreamEvent, Streams, WrittenChunk};
use crate::wire::Writer;
use crate::{Class, Instant, StreamId};

/// A stall probe's new byte follows those of this many earlier stall probes, which may have been lost.
const REPEATED_TAIL_LENGTH: u64 = 5;
/// Any progress ends the stall of a stream that buffers no more than this. Sending its few messages in
/// further stall probes would multiply the packets of an overloaded gateway.
const MAX_MESSAGE_BACKLOG: u64 = 4096;

impl Streams {
    /// The streams with unacknowledged bytes, and when their acknowledged offset last advanced. Those with
    /// a deadline are frames of one flow: the oldest represents them, and makes progress when any does.
    pub fn list_waiting(&self) -> impl Iterator<Item = (Instant, StreamId, Class)> {
        let waiting = || {
            self.table
                .streams
                .iter()
                .map(|(id, stream)| (*id, &stream.send))
                .filter(|(_, half)| half.is_waiting())
        };
        let describe = |(id, half): (StreamId, &SendHalf)| (half.progress_time, id, half.class);
        let frames = || waiting().filter(|(_, half)| half.deadline().is_some());
        let started = frames().filter(|(_, half)| half.buffer.acknowledged_offset() > 0);
        let progress_time = started.map(|(_, half)| half.progress_time).max();
        let oldest_frame = frames().map(describe).min();
        waiting()
            .filter(|(_, half)| half.deadline().is_none())
            .map(describe)
            .chain(
                oldest_frame.map(|(since, id, class)| (progress_time.unwrap_or(since), id, class)),
            )
    }

    /// When the stream's acknowledged offset last advanced, if it has unacknowledged bytes.
    pub fn get_progress_time(&self, id: StreamId) -> Option<Instant> {
        let half = &self.table.streams.get(&id)?.send;
        half.is_waiting().then_some(half.progress_time)
    }

    /// When the stream's stall probe may be repeated; `ZERO` if it has had none since its last progress.
    pub fn get_repeat_time(&self, id: StreamId) -> Instant {
        self.table
            .streams
            .get(&id)
            .map_or(Instant::ZERO, |stream| stream.send.repeat_time)
    }

    pub fn set_repeat_time(&mut self, id: StreamId, time: Instant) {
        if let Some(half) = self.table.get_open_sender(id) {
            half.repeat_time = time;
        }
    }

    /// Whether the reader may still be stalled after it has received `frame`.
    pub fn is_within_stall(&self, frame: SentStreamFrame) -> bool {
        let SentStreamFrame::Data(chunk) = frame else {
            return false;
        };
        let stream = self.table.streams.get(&chunk.id);
        stream.is_some_and(|stream| chunk.offset < stream.send.stall_end)
    }

    /// Whether the stream's first unacknowledged byte waits to be sent.
    pub fn is_head_pending(&self, id: StreamId) -> bool {
        self.table.streams.get(&id).is_some_and(|stream| {
            let buffer = &stream.send.buffer;
            buffer
                .first_pending()
                .is_some_and(|pending| pending.start == buffer.acknowledged_offset())
                && !self.is_mirrored(id, buffer.acknowledged_offset())
        })
    }

    /// Whether the stream buffers more than a few messages.
    pub fn has_long_backlog(&self, id: StreamId) -> bool {
        let stream = self.table.streams.get(&id);
        stream.is_some_and(|stream| stream.send.buffered_bytes() > MAX_MESSAGE_BACKLOG)
    }

    /// Copies the bytes of a stalled stream at which its reader may be waiting, and passes each frame to
    /// `record`. Pending bytes stay pending, since another link may deliver them sooner. Returns false if
    /// part of `range` did not fit.
    pub fn write_stall_probe(
        &mut self,
        id: StreamId,
        range: ProbeRange,
        writer: &mut Writer<'_>,
        mut record: impl FnMut(WrittenChunk),
    ) -> bool {
        let has_backlog = self.has_long_backlog(id) || range.record_length > 0;
        let Some(half) = self.table.get_open_sender(id) else {
            return true;
        };
        let (start, end) = (half.buffer.acknowledged_offset(), half.buffer.end());
        let unsent = half.buffer.first_unsent();
        if half.stall_end <= start && has_backlog {
            let sent_end = unsent.unwrap_or(half.buffer.length());
            half.stall_end = sent_end.max(start + range.record_length);
        }
        // Returns the offset up to which `range` is written or acknowledged.
        let mut copy_range = |half: &mut SendHalf, range: Range<u64>| {
            let Some(needed) = half.buffer.trim_acknowledged(range.clone()) else {
                return range.end;
            };
            let written = half.copy_range(id, needed, writer);
            (written.inspect(|written| record(*written)))
                .map_or(range.start, |written| written.chunk.range().end)
        };
        let mut last_range = start..end.min(start + range.head_length);
        if let Some(length) = range.continued_length {
            // If only the previous probe's acknowledgment is missing, the reader waits at its end.
            let previous_end = start + u64::from(half.probed_length);
            let next_start = previous_end.saturating_sub(REPEATED_TAIL_LENGTH);
            if next_start > last_range.end {
                copy_range(half, last_range.clone());
                last_range.start = next_start;
            }
            last_range.end = end.min((previous_end + 1).max(start + length));
        }
        let written_end = copy_range(half, last_range.clone());
        half.probed_length = (written_end - start) as u16;
        // If all acknowledgments are delayed, it waits for the first unsent byte.
        if let Some(unsent) = unsent.filter(|unsent| *unsent >= last_range.end) {
            copy_range(
                half,
                unsent.saturating_sub(REPEATED_TAIL_LENGTH)..unsent + 1,
            );
        }
        self.queue.update(id, half);
        if self.budget.resume_stream_writer(half) {
            self.events.push_back(StreamEvent::Writable(id));
        }
        written_end >= last_range.end
    }
}
