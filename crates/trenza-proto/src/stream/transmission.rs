//! STREAM frames from packet assembly to acknowledgment or loss.

use std::ops::Range;

use super::control::Control;
use super::queue::Selection;
use super::send_half::SendState;
use super::{Chunk, ChunkRequest, SentStreamFrame, StreamEvent, Streams, WrittenChunk};
use crate::wire::Writer;
use crate::{Class, ClassSet, Instant, StreamId};

/// Most streams examined to skip bytes, which keeps the work for each packet constant.
const MAX_SKIPPED_STREAMS: usize = 8;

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
        if request.skip >= self.queue.backlog(request.class) {
            return None;
        }
        let ((id, skip), selection) = match request.skip {
            0 => {
                let (id, selection) = self.queue.select_stream(request.class)?;
                ((id, 0), selection)
            }
            _ => (
                self.skip_streams(request, writer.remaining())?,
                Selection::InTurn,
            ),
        };
        let half = &mut self.table.streams.get_mut(&id)?.send;
        let deficit = request.deficit.min(self.queue.get_deficit(half, selection));
        let request = ChunkRequest {
            skip,
            deficit,
            ..request
        };
        let written = half.write_pending(id, request, writer)?;
        self.queue.record_frame(id, half, selection);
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
            SentStreamFrame::Control(Control::Reset(id), _) => {
                self.remove_pending_reset(Control::Reset(id));
                self.close_sender(id);
            }
            SentStreamFrame::Control(control @ Control::StopSending(id), _) => {
                self.remove_pending_reset(control);
                self.on_stop_acknowledged(id);
            }
            SentStreamFrame::Control(control, _) => self.remove_pending_reset(control),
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

    /// The stream that a slower path sends from, and how many of its pending bytes to skip.
    fn skip_streams(&self, request: ChunkRequest, room: usize) -> Option<(StreamId, u64)> {
        let ChunkRequest {
            class, mut skip, ..
        } = request;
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
            half.probed_length = u64::from(half.probed_length).saturating_sub(freed_bytes) as u16;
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
