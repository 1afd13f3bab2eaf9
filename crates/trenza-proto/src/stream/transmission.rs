//! STREAM frames from packet assembly to acknowledgment or loss.

use std::ops::Range;

use super::control::Control;
use super::send_half::{SendHalf, SendState};
use super::{Chunk, ChunkRequest, ProbeRange, SentStreamFrame, StreamEvent, Streams, WrittenChunk};
use crate::wire::Writer;
use crate::{Class, ClassSet, Instant, StreamId};

/// Most streams examined to skip bytes, which keeps the work for each packet constant.
const MAX_SKIPPED_STREAMS: usize = 8;
/// A stall probe's new byte follows those of this many earlier stall probes, which may have been lost.
const REPEATED_TAIL_LENGTH: u64 = 5;
/// Any progress ends the stall of a stream that buffers no more than this. Sending its few messages in
/// further stall probes would multiply the packets of an overloaded gateway.
const MAX_MESSAGE_BACKLOG: u64 = 4096;

impl Streams {
    /// The classes that have data to send.
    pub fn pending_classes(&self) -> ClassSet {
        self.queue.pending_classes()
    }

    /// Bytes of `class` that can be sent now, retransmissions included. A FIN counts as one.
    pub fn backlog(&self, class: Class) -> u64 {
        self.queue.backlog(class)
    }

    /// Writes one STREAM frame of pending data.
    pub fn write_chunk(
        &mut self,
        request: ChunkRequest,
        writer: &mut Writer<'_>,
    ) -> Option<WrittenChunk> {
        let (id, skip) = self.select_stream(request, writer.remaining())?;
        let half = &mut self.table.streams.get_mut(&id)?.send;
        let written = half.write_pending(id, ChunkRequest { skip, ..request }, writer)?;
        self.queue.record_frame(id, half);
        self.budget
            .record_backlog(half.class, self.queue.backlog(half.class));
        if self.budget.resume_stream_writer(half) {
            self.events.push_back(StreamEvent::Writable(id));
        }
        Some(written)
    }

    /// Whether the application has written all that the peer's window for the stream allows.
    pub fn is_window_full(&self, id: StreamId) -> bool {
        let stream = self.table.streams.get(&id);
        stream.is_some_and(|stream| stream.send.credit.available() == 0)
    }

    pub fn has_unacknowledged_data(&self) -> bool {
        self.unacknowledged_bytes() > 0 || self.budget.fin_count > 0
    }

    pub fn unacknowledged_bytes(&self) -> u64 {
        self.budget.buffered_bytes
    }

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

    /// Writes the bytes of a stalled stream at which its reader may be waiting, and passes each frame to
    /// `record`. Returns false if part of `range` did not fit.
    pub fn write_stall_probe(
        &mut self,
        id: StreamId,
        range: ProbeRange,
        writer: &mut Writer<'_>,
        mut record: impl FnMut(WrittenChunk),
    ) -> bool {
        let Some(half) = self.table.get_open_sender(id) else {
            return true;
        };
        let (start, unsent) = (
            half.buffer.acknowledged_offset(),
            half.buffer.first_unsent(),
        );
        let end = start + range.length;
        let has_backlog = half.buffered_bytes() > MAX_MESSAGE_BACKLOG || range.record_length > 0;
        if half.stall_end <= start && has_backlog {
            let sent_end = unsent.unwrap_or(half.buffer.length());
            half.stall_end = sent_end.max(start + range.record_length);
        }
        half.buffer.resend_first(range.resent_length);
        let find_next =
            |half: &SendHalf| half.buffer.first_pending().filter(|next| next.start < end);
        while let Some(written) = find_next(half)
            .and_then(|next| half.write_out_of_turn(id, next.start..next.end.min(end), writer))
        {
            record(written);
        }
        // If only the acknowledgments are held up, the reader waits for the first unsent byte.
        if let Some(unsent) = unsent.filter(|unsent| *unsent >= end && range.resent_length > 0) {
            let tail = unsent.saturating_sub(REPEATED_TAIL_LENGTH)..unsent + 1;
            half.write_out_of_turn(id, tail, writer).map(record);
        }
        self.queue.update(id, half);
        if self.budget.resume_stream_writer(half) {
            self.events.push_back(StreamEvent::Writable(id));
        }
        find_next(half).is_none()
    }

    /// Writes the unacknowledged part of `chunk` again, as far as it fits. That replaces a pending
    /// retransmission.
    pub fn write_copy(&mut self, chunk: Chunk, writer: &mut Writer<'_>) -> Option<Chunk> {
        let half = self.table.get_open_sender(chunk.id)?;
        let range = half.buffer.trim_acknowledged(chunk.range())?;
        let copy = half.write_range(chunk.id, range, writer)?;
        self.cancel_retransmission(copy);
        Some(copy)
    }

    /// Whether the peer still needs part of `chunk`.
    pub fn is_unacknowledged(&self, chunk: Chunk) -> bool {
        self.table.streams.get(&chunk.id).is_some_and(|stream| {
            stream.send.is_open()
                && stream
                    .send
                    .buffer
                    .trim_acknowledged(chunk.range())
                    .is_some()
        })
    }

    /// Handles the acknowledgment of a frame, also a repeated one or one after its loss. `expected_time`
    /// is when it was due. Progress is dated at that time, so a late acknowledgment does not end a stall.
    pub fn on_acknowledged(&mut self, expected_time: Instant, frame: SentStreamFrame) {
        match frame {
            SentStreamFrame::Data(chunk) => {
                self.acknowledge_range(chunk.id, chunk.range(), expected_time)
            }
            SentStreamFrame::Control(Control::Reset(id), _) => self.close_sender(id),
            SentStreamFrame::Control(..) => {}
        }
    }

    /// Undoes `on_lost` for a chunk that turns out to be in flight.
    pub fn cancel_retransmission(&mut self, chunk: Chunk) {
        if let Some(half) = self.table.get_open_sender(chunk.id) {
            half.buffer.mark_sent(chunk.range());
            self.queue.update(chunk.id, half);
        }
    }

    /// Queues what the peer still needs of a frame that is lost or overdue.
    pub fn on_lost(&mut self, frame: SentStreamFrame) {
        match frame {
            SentStreamFrame::Data(chunk) => {
                if let Some(half) = self.table.get_open_sender(chunk.id) {
                    half.buffer.on_lost(chunk.range());
                    self.queue.update(chunk.id, half);
                }
            }
            SentStreamFrame::Control(control, value) => self.on_control_lost(control, value),
        }
    }

    /// The stream to send from, and how many of its pending bytes to skip.
    fn select_stream(&self, request: ChunkRequest, room: usize) -> Option<(StreamId, u64)> {
        let ChunkRequest {
            class, mut skip, ..
        } = request;
        if skip >= self.queue.backlog(class) {
            return None;
        }
        if skip == 0 {
            return Some((self.queue.first(class)?, 0));
        }
        let count_pending = |id| Some(self.table.streams.get(&id)?.send.buffer.pending_count());
        for id in self.queue.iter(class).take(MAX_SKIPPED_STREAMS) {
            match skip.checked_sub(count_pending(id)?) {
                Some(rest) => skip = rest,
                None => return Some((id, skip)),
            }
        }
        // The end of the queue is what faster paths would reach last.
        let id = self.queue.iter(class).next_back()?;
        Some((id, count_pending(id)?.saturating_sub(room as u64 / 2)))
    }

    /// The reader has been waiting at `offset` for an unknown time, so the stream stays stalled.
    pub(super) fn handle_received_offset(&mut self, id: StreamId, offset: u64) {
        let Some(half) = self.table.get_open_sender(id) else {
            return;
        };
        let sent_end = half
            .buffer
            .first_unsent()
            .unwrap_or(u64::MAX)
            .min(half.buffer.length());
        self.acknowledge_range(id, 0..offset.min(sent_end), Instant::ZERO);
    }

    fn acknowledge_range(&mut self, id: StreamId, range: Range<u64>, progress_time: Instant) {
        let Some(half) = self.table.get_open_sender(id) else {
            return;
        };
        let previously_buffered = half.buffered_bytes();
        half.buffer.on_acknowledged(range);
        self.queue.update(id, half);
        let freed_bytes = previously_buffered - half.buffered_bytes();
        if freed_bytes > 0 {
            half.progress_time = half.progress_time.max(progress_time);
            half.repeat_time = Instant::ZERO;
            self.budget.buffered_bytes -= freed_bytes;
            if self.budget.resume_stream_writer(half) {
                self.events.push_back(StreamEvent::Writable(id));
            }
            if std::mem::take(&mut half.is_watched) {
                self.events.push_back(StreamEvent::Acknowledged(id));
            }
        }
        if half.buffer.has_fin() && half.buffer.is_fully_acknowledged() {
            self.budget.fin_count -= 1;
            self.events.push_back(StreamEvent::Finished(id));
            self.close_sender(id);
        }
        self.remove_delivered_writes();
        self.resume_writers();
    }

    fn close_sender(&mut self, id: StreamId) {
        let Some(stream) = self.table.streams.get_mut(&id) else {
            return;
        };
        stream.send.state = SendState::Closed;
        if let Some(deadline) = stream.send.replace_deadline(Instant::NEVER) {
            self.deadlines.remove(&(deadline, id));
        }
        if stream.is_closed() {
            self.remove_stream(id);
        }
    }
}
