//! Delivery of the frames that carry limits, resets and stop requests (RFC 9000 section 13.3).

use super::receive_half::ReceiveState;
use super::send_half::SendState;
use super::{SentStreamFrame, Streams};
use crate::wire::{Frame, StreamFrame, Writer};
use crate::{Direction, StreamId};

/// A control frame without its values, which are read when it is sent. Earlier variants go first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Control {
    MaxData,
    MaxStreams(Direction),
    DataBlocked,
    StreamsBlocked(Direction),
    MaxStreamData(StreamId),
    Reset(StreamId),
    StopSending(StreamId),
    StreamDataBlocked(StreamId),
    Received(StreamId),
}

impl Control {
    /// A report only answers the peer's stall probe, which the peer repeats by itself.
    fn is_awaited(self) -> bool {
        !matches!(self, Self::Received(_))
    }

    /// Every frame that concerns only the stream `id`.
    pub(super) fn list_for_stream(id: StreamId) -> [Self; 5] {
        [
            Self::MaxStreamData(id),
            Self::Reset(id),
            Self::StopSending(id),
            Self::StreamDataBlocked(id),
            Self::Received(id),
        ]
    }
}

impl SentStreamFrame {
    /// Whether this is a control frame that a stream of the peer may wait for.
    pub fn is_awaited_control(self) -> bool {
        matches!(self, Self::Control(control, _) if control.is_awaited())
    }
}

impl Streams {
    /// Whether a control frame is unsent that a stream of the peer may wait for.
    pub fn has_awaited_control(&self) -> bool {
        let mut controls = self.controls.iter();
        controls.any(|control| control.is_awaited() && self.build_frame(*control).is_some())
    }

    /// Whether [`Streams::write_control_frames`] has something to write.
    pub fn has_control_frames(&self) -> bool {
        let mut controls = self.controls.iter();
        controls.any(|control| self.build_frame(*control).is_some())
    }

    /// Writes up to `max_count` control frames as far as they fit, and passes each to `record`.
    pub fn write_control_frames(
        &mut self,
        writer: &mut Writer<'_>,
        max_count: usize,
        mut record: impl FnMut(SentStreamFrame),
    ) {
        for _ in 0..max_count {
            let Some(&control) = self.controls.first() else {
                return;
            };
            if !self.write_control(control, writer, &mut record) {
                return;
            }
        }
    }

    /// Like [`Streams::write_control_frames`], for the frames of [`Streams::report_received_offset`].
    pub fn write_reports(&mut self, writer: &mut Writer<'_>) {
        while let Some(&report @ Control::Received(_)) = self.controls.last()
            && self.write_control(report, writer, &mut drop)
        {}
    }

    /// Takes `control` off the queue. Returns false if its frame is still needed and does not fit.
    fn write_control(
        &mut self,
        control: Control,
        writer: &mut Writer<'_>,
        record: &mut impl FnMut(SentStreamFrame),
    ) -> bool {
        if let Some((frame, value)) = self.build_frame(control) {
            if !writer.put_frame(&Frame::Stream(frame)) {
                return false;
            }
            if control.is_awaited() {
                record(SentStreamFrame::Control(control, value));
            }
        }
        self.controls.remove(&control);
        if self.controls.is_empty() {
            // An emptied tree keeps its root node, which each query would load.
            self.controls.clear();
        }
        true
    }

    /// Tells a peer that resends old data how much of the stream has arrived.
    pub fn report_received_offset(&mut self, id: StreamId) {
        self.controls.insert(Control::Received(id));
    }

    /// Writes those frames as far as they fit, and leaves them pending.
    pub fn write_report_copies(&self, writer: &mut Writer<'_>) {
        let reports = self
            .controls
            .iter()
            .rev()
            .take_while(|control| matches!(control, Control::Received(_)));
        for (frame, _) in reports.filter_map(|control| self.build_frame(*control)) {
            writer.put_frame(&Frame::Stream(frame));
        }
    }

    /// Queues a lost frame again, unless a later one with another value has replaced it.
    pub(super) fn on_control_lost(&mut self, control: Control, value: u64) {
        if control.is_awaited()
            && matches!(self.build_frame(control), Some((_, current)) if current == value)
        {
            self.controls.insert(control);
        }
    }

    /// The frame with its current limit or final size, or `None` if it is no longer needed.
    fn build_frame(&self, control: Control) -> Option<(StreamFrame<'static>, u64)> {
        let get_stream = |id| self.table.streams.get(&id);
        Some(match control {
            Control::MaxData => {
                let limit = self.receive_credit.limit;
                (StreamFrame::MaxData(limit), limit)
            }
            Control::MaxStreams(direction) => {
                let limit = self.table.counts[direction as usize].remote.limit;
                (StreamFrame::MaxStreams { direction, limit }, limit)
            }
            Control::DataBlocked => {
                let limit = self.budget.credit.blocked_limit()?;
                (StreamFrame::DataBlocked(limit), limit)
            }
            Control::StreamsBlocked(direction) => {
                let limit = self.table.counts[direction as usize]
                    .local
                    .blocked_limit()?;
                (StreamFrame::StreamsBlocked { direction, limit }, limit)
            }
            Control::MaxStreamData(id) => {
                let half = &get_stream(id)?.receive;
                let limit = half.needs_credit().then_some(half.credit.limit)?;
                (StreamFrame::MaxStreamData { id, limit }, limit)
            }
            Control::Received(id) => {
                let half = &get_stream(id)?.receive;
                let offset = half.buffer.contiguous_end();
                (half.state == ReceiveState::Open)
                    .then_some((StreamFrame::Received { id, offset }, offset))?
            }
            Control::Reset(id) => {
                let half = &get_stream(id)?.send;
                let (SendState::Resetting, Some(&(code, _))) = (half.state, half.reset.as_deref())
                else {
                    return None;
                };
                let final_size = half.credit.used;
                (
                    StreamFrame::Reset {
                        id,
                        code,
                        final_size,
                    },
                    final_size,
                )
            }
            Control::StopSending(id) => {
                let ReceiveState::Stopping { code, .. } = get_stream(id)?.receive.state else {
                    return None;
                };
                (StreamFrame::StopSending { id, code }, 0)
            }
            Control::StreamDataBlocked(id) => {
                let half = &get_stream(id)?.send;
                half.check_writable().ok()?;
                let limit = half.credit.blocked_limit()?;
                (StreamFrame::StreamDataBlocked { id, limit }, limit)
            }
        })
    }
}
