//! The receiving part of a stream, from the peer's frames to the application.

use std::time::Duration;

use super::budget::RESERVE_UNIT;
use super::control::Control;
use super::credit::ReceiveCredit;
use super::receive_half::{ReceiveHalf, ReceiveState};
use super::{Accepted, ReadError, ReceiveBuffer, StreamEvent, Streams};
use crate::{Direction, ErrorCode, Instant, StreamId, TransportError};

/// A duplicate that is less far behind is usually the copy of a chunk that took two paths.
const STALE_DISTANCE: u64 = 2000;

impl Streams {
    #[cfg(test)]
    pub fn read(
        &mut self,
        now: Instant,
        rtt: Duration,
        id: StreamId,
        buffer: &mut [u8],
    ) -> Result<Option<usize>, ReadError> {
        self.read_with(now, rtt, id, buffer, <[u8]>::len)
    }

    /// Copies the next bytes to `buffer`, and removes as many of them as `consume` returns. Returns
    /// that number, or `None` at the stream's end. `now` and `rtt` tune the receive window.
    pub fn read_with(
        &mut self,
        now: Instant,
        rtt: Duration,
        id: StreamId,
        buffer: &mut [u8],
        consume: impl FnOnce(&[u8]) -> usize,
    ) -> Result<Option<usize>, ReadError> {
        let is_throttled = self.is_throttled(id);
        let half = &mut self
            .table
            .get_mut(id)
            .ok_or(ReadError::ClosedStream)?
            .receive;
        match half.state {
            ReceiveState::Open => {}
            ReceiveState::Reset { code } => {
                self.discard_received(id, ReceiveState::Closed);
                return Err(ReadError::Reset(code));
            }
            ReceiveState::Stopping { .. } | ReceiveState::Closed => {
                return Err(ReadError::ClosedStream);
            }
        }
        if half.buffer.readable_bytes() == 0 {
            if half.is_complete() {
                self.discard_received(id, ReceiveState::Closed);
                return Ok(None);
            }
            half.is_reader_waiting = true;
            return Err(ReadError::Blocked);
        }
        let length = half.buffer.read_with(buffer, consume);
        half.credit.released += length as u64;
        if half.needs_credit() {
            half.tune_window(now, rtt, &mut self.window_pool);
            if half.raise_limit(is_throttled) {
                self.controls.insert(Control::MaxStreamData(id));
            }
        }
        self.receive_credit.released += length as u64;
        self.raise_connection_limit();
        Ok(Some(length))
    }

    pub fn count_unread_bytes(&self, id: StreamId) -> u64 {
        (self.table.streams.get(&id)).map_or(0, |stream| stream.receive.buffer.readable_bytes())
    }

    /// Whether all of the stream has arrived, or the error that reads end in. Changes nothing.
    pub fn check_receive(&self, id: StreamId) -> Result<bool, ReadError> {
        let Some(stream) = self.table.streams.get(&id) else {
            return self
                .table
                .is_unused(id)
                .then_some(false)
                .ok_or(ReadError::ClosedStream);
        };
        match stream.receive.state {
            ReceiveState::Open => Ok(stream.receive.is_complete()),
            ReceiveState::Reset { code } => Err(ReadError::Reset(code)),
            ReceiveState::Stopping { .. } | ReceiveState::Closed => Err(ReadError::ClosedStream),
        }
    }

    /// Discards the stream's data and asks the peer, with `code`, to send no more.
    pub fn stop(&mut self, id: StreamId, code: u64) {
        let Some(stream) = self.table.get_mut(id) else {
            return;
        };
        match stream.receive.state {
            ReceiveState::Stopping { .. } | ReceiveState::Closed => {}
            ReceiveState::Reset { .. } => self.discard_received(id, ReceiveState::Closed),
            _ if stream.receive.is_complete() => self.discard_received(id, ReceiveState::Closed),
            _ => {
                let is_acknowledged = false;
                self.discard_received(
                    id,
                    ReceiveState::Stopping {
                        code,
                        is_acknowledged,
                    },
                );
                self.controls.insert(Control::StopSending(id));
                self.add_pending_reset(Control::StopSending(id));
            }
        }
    }

    pub(super) fn on_stop_acknowledged(&mut self, id: StreamId) {
        let Some(half) = self.table.get_mut(id).map(|stream| &mut stream.receive) else {
            return;
        };
        if let ReceiveState::Stopping {
            is_acknowledged, ..
        } = &mut half.state
        {
            *is_acknowledged = true;
            if half.is_size_known {
                self.discard_received(id, ReceiveState::Closed);
            }
        }
    }

    pub(super) fn handle_data(
        &mut self,
        id: StreamId,
        offset: u64,
        data: &[u8],
        fin: bool,
    ) -> Result<Accepted, TransportError> {
        let default_class = self.table.default_class;
        let Some(stream) = self.table.get_mut(id) else {
            return Ok(Accepted::Yes);
        };
        let class = match id.direction() {
            Direction::Bidirectional => stream.send.class,
            Direction::Unidirectional => default_class,
        };
        let half = &mut stream.receive;
        let end = offset + data.len() as u64;
        let new_bytes = half.check_end(id, end, fin)?;
        let accepted = match half.buffer.contiguous_end().checked_sub(end) {
            Some(STALE_DISTANCE..) => Accepted::Stale,
            Some(_) if !data.is_empty() => Accepted::Duplicate,
            _ => Accepted::Yes,
        };
        check_connection_limit(&self.receive_credit, self.reserve_unit_count, new_bytes)?;
        // The sender would take the acknowledgment of discarded bytes for their delivery.
        if matches!(
            half.state,
            ReceiveState::Stopping {
                is_acknowledged: false,
                ..
            }
        ) && (fin || half.is_size_known)
        {
            return Ok(Accepted::No);
        }
        let span = half.credit.used + new_bytes - half.credit.released;
        let exceeds_memory = new_bytes > 0
            && (self.budget.memory_pressure).refuses_data(
                class,
                span,
                half.buffer.readable_bytes(),
            );
        if half.state == ReceiveState::Open
            && (exceeds_memory || half.buffer.insert(offset, data).is_err())
        {
            return Ok(Accepted::No);
        }
        use_credit(half, &mut self.receive_credit, new_bytes, fin);
        match half.state {
            ReceiveState::Open if half.buffer.readable_bytes() > 0 || half.is_complete() => {
                let was_waiting = std::mem::take(&mut half.is_reader_waiting);
                self.events
                    .extend(was_waiting.then_some(StreamEvent::Readable(id)));
            }
            ReceiveState::Stopping { .. } if fin => self.discard_received(id, ReceiveState::Closed),
            state @ ReceiveState::Stopping { .. } => self.discard_received(id, state),
            _ => {}
        }
        self.raise_connection_limit();
        Ok(accepted)
    }

    pub(super) fn handle_reset(
        &mut self,
        id: StreamId,
        code: u64,
        final_size: u64,
    ) -> Result<(), TransportError> {
        let Some(stream) = self.table.get_mut(id) else {
            return Ok(());
        };
        let half = &mut stream.receive;
        let new_bytes = half.check_end(id, final_size, true)?;
        check_connection_limit(&self.receive_credit, self.reserve_unit_count, new_bytes)?;
        // A stream that has arrived completely is delivered (RFC 9000 section 3.2).
        let was_complete = half.is_complete();
        use_credit(half, &mut self.receive_credit, new_bytes, true);
        match half.state {
            ReceiveState::Open if !was_complete => {
                self.events.push_back(StreamEvent::Readable(id));
                self.discard_received(id, ReceiveState::Reset { code });
            }
            ReceiveState::Stopping { .. } => self.discard_received(id, ReceiveState::Closed),
            _ => {}
        }
        Ok(())
    }

    /// Enters `state`, in which nothing is read, and returns the stream's share of the connection's
    /// window.
    fn discard_received(&mut self, id: StreamId, state: ReceiveState) {
        let Some(stream) = self.table.get_mut(id) else {
            return;
        };
        let half = &mut stream.receive;
        half.state = state;
        half.buffer = ReceiveBuffer::default();
        half.release_window(0, &mut self.window_pool);
        self.receive_credit.released += half.credit.used - half.credit.released;
        half.credit.released = half.credit.used;
        if stream.is_closed() {
            self.remove_stream(id);
        }
        if state == ReceiveState::Closed {
            self.remove_pending_reset(Control::StopSending(id));
        }
        self.raise_connection_limit();
    }

    fn raise_connection_limit(&mut self) {
        if self.receive_credit.raise_limit() {
            self.controls.insert(Control::MaxData);
        }
    }
}

fn check_connection_limit(
    credit: &ReceiveCredit,
    reserve_unit_count: u16,
    new_bytes: u64,
) -> Result<(), TransportError> {
    let total = credit.used + new_bytes;
    let limit = credit.limit + u64::from(reserve_unit_count) * RESERVE_UNIT;
    if total > limit {
        return Err(ErrorCode::FLOW_CONTROL_ERROR.with_reason(format!(
            "{total} bytes of stream data exceed the connection's limit of {limit}"
        )));
    }
    Ok(())
}

fn use_credit(half: &mut ReceiveHalf, connection: &mut ReceiveCredit, bytes: u64, is_final: bool) {
    half.credit.used += bytes;
    half.is_size_known |= is_final;
    connection.used += bytes;
}
