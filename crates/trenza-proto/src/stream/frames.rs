//! Validation and dispatch of the peer's stream frames (RFC 9000 sections 19.4 to 19.14).

use super::control::Control;
use super::pressure::{MemoryPressure, PRESSURE_STREAM_COUNT};
use super::send_half::ResetCause;
use super::{Accepted, StreamEvent, Streams};
use crate::wire::StreamFrame;
use crate::{Direction, ErrorCode, StreamId, TransportError};

/// The part of a stream, at this endpoint, that a frame addresses.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Part {
    Sending,
    Receiving,
}

fn find_target(frame: StreamFrame<'_>) -> Option<(StreamId, Part)> {
    match frame {
        StreamFrame::Data { id, .. }
        | StreamFrame::Reset { id, .. }
        | StreamFrame::StreamDataBlocked { id, .. } => Some((id, Part::Receiving)),
        StreamFrame::StopSending { id, .. }
        | StreamFrame::MaxStreamData { id, .. }
        | StreamFrame::Received { id, .. } => Some((id, Part::Sending)),
        _ => None,
    }
}

impl Streams {
    /// Applies a frame from the peer.
    pub fn handle_frame(&mut self, frame: StreamFrame<'_>) -> Result<Accepted, TransportError> {
        if let Some((id, part)) = find_target(frame) {
            self.admit_stream(id, part)?;
            let is_full = self.budget.memory_pressure == MemoryPressure::AllStreams
                && self.table.streams.len() >= PRESSURE_STREAM_COUNT;
            if is_full && self.table.is_unused(id) {
                return Ok(Accepted::No);
            }
        }
        match frame {
            StreamFrame::Data {
                id,
                offset,
                data,
                fin,
            } => {
                return self.handle_data(id, offset, data, fin);
            }
            StreamFrame::Reset {
                id,
                code,
                final_size,
            } => {
                self.handle_reset(id, code, final_size)?;
            }
            StreamFrame::StopSending { id, code } => {
                self.reset_sender(id, code, ResetCause::Stopped(code));
            }
            StreamFrame::Received { id, offset } => self.handle_received_offset(id, offset),
            StreamFrame::MaxData(limit) => {
                self.budget.credit.raise_limit(limit);
                self.resume_writers();
            }
            StreamFrame::MaxStreamData { id, limit } => {
                self.raise_send_limit(id, limit);
            }
            StreamFrame::MaxStreams { direction, limit } => self.raise_open_limit(direction, limit),
            StreamFrame::DataBlocked(limit) => {
                if self.receive_credit.on_blocked(limit) {
                    self.controls.insert(Control::MaxData);
                }
            }
            StreamFrame::StreamDataBlocked { id, limit } => {
                self.handle_stream_blocked(id, limit);
            }
            StreamFrame::StreamsBlocked { direction, limit } => {
                if self.table.counts[direction as usize]
                    .remote
                    .on_blocked(limit)
                {
                    self.controls.insert(Control::MaxStreams(direction));
                }
            }
        }
        Ok(Accepted::Yes)
    }

    /// Checks that the peer may address `part` of stream `id`, and opens the stream if it is new.
    fn admit_stream(&mut self, id: StreamId, part: Part) -> Result<(), TransportError> {
        let (direction, is_local) = (id.direction(), self.table.is_local(id));
        if direction == Direction::Unidirectional && is_local != (part == Part::Sending) {
            return Err(ErrorCode::STREAM_STATE_ERROR.with_reason(format!(
                "frame for the wrong direction of unidirectional stream {id}"
            )));
        }
        let counts = &mut self.table.counts[direction as usize];
        if is_local && id.index() >= counts.local.used {
            let reason = format!("frame for stream {id}, which has not been opened");
            return Err(ErrorCode::STREAM_STATE_ERROR.with_reason(reason));
        }
        if is_local || id.index() < counts.remote.used {
            return Ok(());
        }
        let limit = counts.remote.limit;
        if id.index() >= limit {
            let reason = format!("stream {id} exceeds the limit of {limit} streams");
            return Err(ErrorCode::STREAM_LIMIT_ERROR.with_reason(reason));
        }
        counts.unused.insert(counts.remote.used..id.index() + 1);
        counts.remote.used = id.index() + 1;
        self.raise_accept_limit(direction);
        self.events.push_back(StreamEvent::Opened(direction));
        Ok(())
    }

    fn raise_send_limit(&mut self, id: StreamId, limit: u64) {
        if let Some(half) = self.table.get_open_sender(id)
            && half.credit.raise_limit(limit)
            && (self.budget.resume_stream_writer(half)
                || self.budget.resume_reserve_writer(id, half))
        {
            self.events.push_back(StreamEvent::Writable(id));
        }
    }

    fn handle_stream_blocked(&mut self, id: StreamId, limit: u64) {
        let is_throttled = self.is_throttled(id);
        if let Some(stream) = self.table.get_mut(id)
            && stream.receive.needs_credit()
            && stream
                .receive
                .on_blocked(limit, is_throttled, &mut self.window_pool)
        {
            self.controls.insert(Control::MaxStreamData(id));
        }
    }
}
