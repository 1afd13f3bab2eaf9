//! The application's calls on the sending part of a stream.

use super::control::Control;
use super::send_half::{ResetCause, SendState, Waiting};
use super::{SendBuffer, StreamEvent, Streams, WriteError};
use crate::{Class, Direction, Instant, StreamId};

impl Streams {
    /// Buffers as much of `data` as flow control and the send buffer allow, and returns how much.
    pub fn write(&mut self, now: Instant, id: StreamId, data: &[u8]) -> Result<usize, WriteError> {
        let initial_window = self.table.get_initial_send_limit(id);
        let half = &mut self.table.get_mut(id).ok_or(WriteError::ClosedStream)?.send;
        half.check_writable()?;
        if data.is_empty() {
            return Ok(0);
        }
        let budget = &mut self.budget;
        budget.record_backlog(half.class, self.queue.backlog(half.class));
        let stream_room = budget.stream_room(half);
        if stream_room == 0 {
            budget.remove_waiter(id, half);
            half.waiting = Some(Waiting::Stream);
            if half.credit.available() == 0 && half.credit.mark_blocked() {
                self.controls.insert(Control::StreamDataBlocked(id));
            }
            return Err(WriteError::Blocked);
        }
        let credit_room = match (budget.credit_room(half.class))
            .max(budget.get_reserve_room(half, initial_window))
        {
            0 => self.compute_group_room(id),
            room => room,
        };
        let half = &mut self.table.get_mut(id).ok_or(WriteError::ClosedStream)?.send;
        let budget = &mut self.budget;
        let length = (data.len() as u64)
            .min(stream_room)
            .min(credit_room)
            .min(budget.buffer_room(half.class));
        if length == 0 {
            // The peer then reports even a little progress of the reader.
            if credit_room == 0 && budget.reserve_unit_count > 0 && half.credit.mark_blocked() {
                self.controls.insert(Control::StreamDataBlocked(id));
            }
            budget.add_waiter(id, half, credit_room == 0);
            self.report_data_blocked();
            return Err(WriteError::Blocked);
        }
        if half.buffered_bytes() == 0 {
            half.progress_time = now;
        }
        half.buffer.append(&data[..length as usize]);
        half.credit.used += length;
        budget.credit.used += length;
        budget.buffered_bytes += length;
        self.queue.update(id, half);
        if half.class == Class::Realtime {
            let end = half.buffer.length();
            self.record_realtime_write(now, id, end - length..end);
        }
        Ok(length as usize)
    }

    /// The error with which a write would fail, other than `Blocked`. Changes nothing.
    pub fn check_send(&self, id: StreamId) -> Result<(), WriteError> {
        match self.table.streams.get(&id) {
            Some(stream) => stream.send.check_writable(),
            None if self.acknowledged_offset(id).is_some() => Ok(()),
            None => Err(WriteError::ClosedStream),
        }
    }

    /// Ends the stream after the data written so far.
    pub fn finish(&mut self, now: Instant, id: StreamId) -> Result<(), WriteError> {
        let half = &mut self.table.get_mut(id).ok_or(WriteError::ClosedStream)?.send;
        half.check_writable()?;
        if half.buffered_bytes() == 0 {
            half.progress_time = now;
        }
        half.buffer.append_fin();
        self.budget.fin_count += 1;
        self.budget.remove_waiter(id, half);
        self.queue.update(id, half);
        if half.class == Class::Realtime {
            let end = half.buffer.length();
            self.record_realtime_write(now, id, end..end + 1);
        }
        Ok(())
    }

    /// Abandons the stream's unacknowledged data and tells the peer `code`.
    pub fn reset(&mut self, id: StreamId, code: u64) {
        self.reset_sender(id, code, ResetCause::Application);
    }

    /// The number of consecutive bytes that the peer has acknowledged, or `None` once the stream
    /// is reset or completely acknowledged.
    pub fn acknowledged_offset(&self, id: StreamId) -> Option<u64> {
        if id.direction() == Direction::Bidirectional && self.table.is_unused(id) {
            return Some(0);
        }
        let half = &self.table.streams.get(&id)?.send;
        half.is_open().then(|| half.buffer.acknowledged_offset())
    }

    /// Requests one [`StreamEvent::Acknowledged`].
    pub fn watch_acknowledged(&mut self, id: StreamId) {
        if let Some(half) = self.table.get_open_sender(id) {
            half.is_watched = true;
        }
    }

    pub fn get_class(&self, id: StreamId) -> Option<Class> {
        Some(self.table.streams.get(&id)?.send.class)
    }

    /// Excludes the stream from [`Streams::has_transfers`].
    pub(crate) fn mark_stream_idle(&mut self, id: StreamId) {
        if let Some(half) = self.table.get_open_sender(id) {
            half.is_idle = true;
        }
    }

    /// Changes the class of the stream's data that is sent from now on.
    pub fn set_stream_class(&mut self, id: StreamId, class: Class) {
        let Some(half) = self.table.get_open_sender(id) else {
            return;
        };
        if half.class != class && self.budget.remove_waiter(id, half) {
            self.events.push_back(StreamEvent::Writable(id));
        }
        let previous = std::mem::replace(&mut half.class, class);
        self.queue.update(id, half);
        if class == Class::Realtime && previous != class && half.is_waiting() {
            let (time, end) = (half.progress_time, half.buffer.end());
            self.record_realtime_write(time, id, 0..end);
        }
        self.remove_delivered_writes();
    }

    /// Sets how many unsent bytes a stream may buffer. The minimum is 64 KiB.
    pub fn set_send_window(&mut self, bytes: u64) {
        self.budget.set_send_window(bytes);
    }

    /// Whether several streams have data to send.
    pub(crate) fn has_competing_streams(&self) -> bool {
        self.queue.stream_count() > 1
    }

    /// Sets the bytes per second that the streams share, which decide their quantum.
    pub fn set_send_rate(&mut self, rate: u64) {
        self.queue.send_rate = rate.try_into().unwrap_or(u32::MAX);
    }

    pub(super) fn reset_sender(&mut self, id: StreamId, code: u64, cause: ResetCause) {
        let Some(half) = self.table.get_open_sender(id) else {
            return;
        };
        // The peer counts only the final size against its limit (RFC 9000 section 4.5).
        let final_size = half.buffer.sent_offset();
        self.budget.credit.used -= half.credit.used - final_size;
        half.credit.used = final_size;
        self.budget.buffered_bytes -= half.buffered_bytes();
        self.budget.fin_count -= u32::from(half.buffer.has_fin());
        self.budget.remove_waiter(id, half);
        half.buffer = SendBuffer::default();
        half.state = SendState::Resetting;
        half.reset = Some(Box::new((code, cause)));
        if let Some(deadline) = half.replace_deadline(Instant::NEVER) {
            self.deadlines.remove(&(deadline, id));
        }
        self.queue.update(id, half);
        self.remove_delivered_writes();
        self.controls.insert(Control::Reset(id));
        self.add_pending_reset(Control::Reset(id));
        self.events.extend(match cause {
            ResetCause::Application => None,
            ResetCause::Stopped(code) => Some(StreamEvent::Stopped(id, code)),
            ResetCause::Expired => Some(StreamEvent::Expired(id)),
        });
        self.resume_writers();
    }

    /// Notifies the writers for which the connection has credit and buffer space again.
    pub(super) fn resume_writers(&mut self) {
        while let Some(id) = self.budget.pop_resumable_waiter() {
            if let Some(half) = self.table.get_open_sender(id) {
                half.waiting = None;
                self.events.push_back(StreamEvent::Writable(id));
                // Each acknowledged frame of the class's backlog resumes one more writer. If thousands
                // resumed at once, most would find the buffer full again.
                self.budget
                    .record_backlog(half.class, self.queue.backlog(half.class));
                if self.budget.is_class_full(half.class) {
                    break;
                }
            }
        }
        self.report_data_blocked();
    }

    fn report_data_blocked(&mut self) {
        if self.budget.is_waiter_out_of_credit() && self.budget.credit.mark_blocked() {
            self.controls.insert(Control::DataBlocked);
        }
    }
}
