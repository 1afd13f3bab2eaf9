//! One pipe of a stream, and the offsets of both directions on it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::receive_buffer::{RETAINED_CAPACITY, ReceiveBuffer};
use super::route_table::Probe;
use super::send_buffer::SendBuffer;
use super::{Counters, Decoder, Frame, PipeError, Pipes, RouteId};
use crate::Instant;

/// The most payload in one frame, which is all that waits here for a blocked pipe.
const MAX_FRAME_PAYLOAD: u64 = 16 << 10;
/// Data with shorter gaps is a steady flow, whose end may be a gateway's failure.
const MAX_FLOW_GAP: Duration = Duration::from_millis(250);
/// Shorter activity may be the parts of one message.
const MIN_FLOW_DURATION: Duration = Duration::from_millis(500);
/// A flow that brings this many bytes within `MAX_FLOW_GAP` of its start may follow an outage. A sender's
/// first flight has more.
const MIN_BURST_LENGTH: u64 = 4000;
/// A shorter delay of an answer, or gap in a backlog's arrival, may be the repair of a loss.
const BACKLOG_MARGIN: Duration = Duration::from_millis(200);

pub(super) struct Attachment<P> {
    pub pipe: P,
    /// `None` at the accepting end.
    pub route: Option<RouteId>,
    pub sequence: u64,
    /// See [`Frame::Role`].
    pub epoch: u64,
    /// The epoch and the metered flag that the peer has been told.
    pub announced_role: (u64, bool),
    /// Whether a frame of the peer has arrived on it.
    pub is_established: bool,
    /// Whether a request was answered in time since it last became the primary or was overdue.
    pub is_verified: bool,
    /// Client: whether the peer has sent data or an answer on it, however late, since it became the primary.
    pub is_role_confirmed: bool,
    /// Whether a reset or close has arrived on it.
    pub has_peer_ended: bool,
    /// Client: whether it exists only for reports.
    pub is_report_only: bool,
    /// Client: whether an attachment for reports was opened beside it.
    pub has_report_attachment: bool,
    /// Client: whether it has had a backlog in either direction, which delays requests or their answers.
    pub is_request_delayed: bool,
    /// Client: whether it carries no data until it is established.
    pub awaits_peer: bool,
    /// Client: whether its pipe is sent in another class than the stream's.
    pub has_substitute_class: bool,
    pub probe: Probe,
    pub decoder: Decoder,
    /// The offset of the next byte that arrives.
    pub receive_offset: u64,
    /// The peer accepts the bytes before this offset.
    pub send_limit: u64,
    /// When a report is due.
    pub report_time: Instant,
    /// A report is also due once this position is confirmed.
    pub report_position: Option<u64>,
    pub is_answer_due: bool,
    /// See [`Frame::PrimaryDelivering`].
    pub is_answer_inconclusive: bool,
    /// Whether to ask for a report even if nothing is unconfirmed.
    pub needs_probe: bool,
    sent_position: u64,
    /// That of the latest frame of data.
    payload_length: u64,
    requested_position: u64,
    blocked_limit: u64,
    pub last_request: Instant,
    /// The payload that has arrived since that request.
    length_since_request: u64,
    /// The payload that arrived between the latest answered request and its answer.
    length_before_answer: u64,
    last_data: Instant,
    pub last_received_data: Instant,
    /// Since when each read has ended within a frame of data, or `NEVER`. The peer writes whole frames,
    /// so its bytes have been waiting for that long.
    partial_input_start: Instant,
    /// When received data last followed a gap.
    flow_start: Instant,
    /// `receive_offset` at that time.
    flow_start_offset: u64,
    /// When sent data last followed a gap.
    outflow_start: Instant,
    pub last_sent_report: Instant,
    /// The offset in the pipe at which that report ends.
    report_end_offset: u64,
    /// The payload that has arrived since that report.
    pub unreported_length: u64,
    /// Frames that the pipe has not accepted yet.
    output: Vec<u8>,
    /// The bytes that the pipe has accepted.
    written_length: u64,
    _count: AttachmentCount,
}

struct AttachmentCount(Arc<Counters>);

impl Drop for AttachmentCount {
    fn drop(&mut self) {
        self.0.attachment_count.fetch_sub(1, Relaxed);
    }
}

impl<P> Attachment<P> {
    pub fn new(
        pipe: P,
        probe: Probe,
        sequence: u64,
        send_offset: u64,
        counters: &Arc<Counters>,
    ) -> Self {
        counters.attachment_count.fetch_add(1, Relaxed);
        Self {
            pipe,
            route: None,
            sequence,
            epoch: 0,
            announced_role: (0, false),
            is_established: false,
            is_verified: false,
            is_role_confirmed: false,
            has_peer_ended: false,
            is_report_only: false,
            has_report_attachment: false,
            is_request_delayed: false,
            awaits_peer: false,
            has_substitute_class: false,
            probe,
            decoder: Decoder::default(),
            receive_offset: 0,
            send_limit: 0,
            report_time: Instant::ZERO,
            report_position: None,
            is_answer_due: false,
            is_answer_inconclusive: false,
            needs_probe: true,
            sent_position: send_offset,
            requested_position: send_offset,
            blocked_limit: 0,
            payload_length: 0,
            last_request: Instant::ZERO,
            length_since_request: 0,
            length_before_answer: 0,
            last_data: Instant::ZERO,
            last_received_data: Instant::ZERO,
            partial_input_start: Instant::NEVER,
            flow_start: Instant::ZERO,
            flow_start_offset: 0,
            outflow_start: Instant::ZERO,
            last_sent_report: Instant::ZERO,
            report_end_offset: 0,
            unreported_length: 0,
            output: Vec::new(),
            written_length: 0,
            _count: AttachmentCount(Arc::clone(counters)),
        }
    }

    pub fn sent_position(&self) -> u64 {
        self.sent_position
    }

    /// Whether the pipe has not accepted all frames. No more are queued until it has.
    pub fn is_blocked(&self) -> bool {
        !self.output.is_empty()
    }

    pub fn update_probe(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        let was_overdue = self.probe.is_overdue();
        self.probe.update(now, || pipes.get_hop_status(&self.pipe));
        let is_overdue = self.probe.is_overdue();
        self.is_verified &= !is_overdue;
        if is_overdue != was_overdue {
            tracing::debug!(
                self.sequence,
                self.epoch,
                self.sent_position,
                is_client = self.route.is_some(),
                is_overdue,
                "attachment"
            );
        }
    }

    pub fn queue_prefix(&mut self, prefix: &[u8]) {
        self.output.extend_from_slice(prefix);
    }

    pub fn queue_frame(&mut self, frame: &Frame) {
        frame.encode(&mut self.output);
    }

    /// Queues a report if one is due.
    pub fn queue_report(&mut self, now: Instant, buffer: &mut ReceiveBuffer) {
        let position = buffer.get_confirmed_position();
        let is_reached = self
            .report_position
            .take_if(|awaited| *awaited <= position)
            .is_some();
        if is_reached || self.report_time <= now {
            let limit = match self.epoch {
                0 => buffer.grant_standby_limit(now),
                _ => buffer.grant_limit(now),
            };
            let credit = limit.saturating_sub(position);
            let is_answer = std::mem::take(&mut self.is_answer_due);
            if std::mem::take(&mut self.is_answer_inconclusive) {
                self.queue_frame(&Frame::PrimaryDelivering);
            }
            self.queue_frame(&Frame::Report {
                position,
                credit,
                is_answer,
                has_fin: position > buffer.received_offset(),
            });
            (self.report_time, self.last_sent_report) = (Instant::NEVER, now);
            (self.report_end_offset, self.unreported_length) = (self.get_queued_offset(), 0);
        }
    }

    /// The offset in the pipe of the latest report, which may still wait for room there.
    pub fn get_report_offset(&self, now: Instant) -> u64 {
        match self.is_answer_due || self.report_time <= now {
            true => self.get_queued_offset(),
            false => self.report_end_offset,
        }
    }

    /// Whether `buffer` has something that neither the peer nor this attachment has.
    pub fn has_unsent(&self, buffer: &SendBuffer) -> bool {
        self.sent_position.max(buffer.get_skipped_position()) < buffer.end_position()
    }

    /// Queues the next frame of data, and returns the length of its payload. A jump to a later
    /// offset comes with `skip_credit` bytes of credit.
    pub fn queue_data(&mut self, now: Instant, buffer: &mut SendBuffer, skip_credit: u64) -> u64 {
        if !self.has_unsent(buffer) {
            return 0;
        }
        let previous_position = self.sent_position;
        if self.sent_position < buffer.start() {
            self.sent_position = buffer.start();
            self.send_limit = self.send_limit.max(buffer.start() + skip_credit);
            self.queue_frame(&Frame::Offset(buffer.start()));
        }
        let start = self.sent_position;
        let length = buffer
            .end()
            .min(self.send_limit)
            .saturating_sub(start)
            .min(MAX_FRAME_PAYLOAD);
        if length > 0 {
            self.sent_position += length;
            let is_repeated = std::mem::replace(&mut self.payload_length, length) == length;
            self.queue_frame(&if is_repeated {
                Frame::RepeatLength
            } else {
                Frame::Data(length)
            });
            buffer.copy_range(start..self.sent_position, &mut self.output);
        }
        if self.sent_position == buffer.end() {
            if buffer.is_finished() {
                self.sent_position += 1;
                self.needs_probe = true;
                self.queue_frame(&Frame::Fin);
            }
        } else if self.sent_position >= self.send_limit && self.blocked_limit < self.send_limit {
            self.blocked_limit = self.send_limit;
            self.queue_frame(&Frame::Blocked(self.send_limit));
        }
        if self.sent_position > previous_position {
            if now - self.last_data > MAX_FLOW_GAP {
                self.outflow_start = now;
            }
            self.last_data = now;
            buffer.record_sent(self.sent_position);
        }
        length
    }

    /// When to ask for a report, if that is done once in `interval`. A due request waits until
    /// `delay` after the last write for another, whose packet it can share.
    pub fn compute_request_time(
        &self,
        buffer: &SendBuffer,
        interval: Duration,
        delay: Duration,
    ) -> Instant {
        if self.probe.has_request() {
            return Instant::NEVER;
        }
        if self.needs_probe {
            return Instant::ZERO;
        }
        if self.sent_position <= self.requested_position.max(buffer.confirmed_position()) {
            return Instant::NEVER;
        }
        self.align_with_write(self.last_request + interval, delay)
    }

    /// Postpones `due_time` until `delay` after the last write, unless a write has followed it.
    pub fn align_with_write(&self, due_time: Instant, delay: Duration) -> Instant {
        match self.last_data >= due_time {
            true => due_time,
            false => due_time.max(self.last_data + delay),
        }
    }

    pub fn has_steady_outflow(&self) -> bool {
        self.last_data - self.outflow_start >= MIN_FLOW_DURATION
    }

    pub fn has_sent_after(&self, time: Instant) -> bool {
        self.last_data > time
    }

    /// Whether a steady flow may have arrived after `probe_time`. It has ended only once its next message
    /// is overdue.
    pub fn has_unprobed_inflow(&self, probe_time: Instant) -> bool {
        self.last_received_data - self.flow_start >= MIN_FLOW_DURATION
            && self.last_received_data + MAX_FLOW_GAP >= probe_time
    }

    /// Whether data has just resumed with a burst, as the backlog of an outage does.
    pub fn has_resumed_with_burst(&self, now: Instant) -> bool {
        now - self.flow_start < MAX_FLOW_GAP
            && self.flow_start_offset > 0
            && self.receive_offset >= self.flow_start_offset + MIN_BURST_LENGTH
    }

    /// Whether data keeps arriving while the answer to a request waits behind it.
    pub fn has_input_backlog(&self, now: Instant) -> bool {
        let answer_deadline = self.last_request + self.probe.get_rtt() + BACKLOG_MARGIN;
        self.probe.has_request()
            && self.has_received_since(answer_deadline.max(now - BACKLOG_MARGIN))
    }

    /// Whether the peer's bytes have been waiting for longer than the repair of a loss takes.
    pub fn has_partial_input_backlog(&self, now: Instant) -> bool {
        let rtt = self.probe.hop().map_or(Duration::ZERO, |hop| hop.min_rtt);
        now - self.partial_input_start >= rtt + BACKLOG_MARGIN
    }

    /// The decoder has taken all bytes of a read.
    pub fn record_read_end(&mut self, now: Instant) {
        self.is_request_delayed |=
            self.has_partial_input_backlog(now) || self.has_input_backlog(now);
        self.partial_input_start = match self.decoder.has_partial_payload() {
            true => self.partial_input_start.min(now),
            false => Instant::NEVER,
        };
    }

    pub fn has_received_since(&self, time: Instant) -> bool {
        self.last_received_data >= time
    }

    /// The bytes that still precede the answer to the open request, if the peer's backlog is as long as
    /// at the previous one.
    pub fn estimate_length_before_answer(&self) -> u64 {
        match self.probe.has_request() {
            true => (self.length_before_answer).saturating_sub(self.length_since_request),
            false => 0,
        }
    }

    pub fn record_answer(&mut self) {
        self.length_before_answer = self.length_since_request;
    }

    pub fn record_received_data(&mut self, now: Instant, length: u64) {
        if now - self.last_received_data > MAX_FLOW_GAP {
            (self.flow_start, self.flow_start_offset) = (now, self.receive_offset);
        }
        self.receive_offset += length;
        self.length_since_request += length;
        self.unreported_length += length;
        self.last_received_data = now;
        self.is_role_confirmed = true;
        self.probe.record_input(now);
    }

    pub fn queue_request(&mut self, now: Instant) {
        self.queue_frame(&Frame::ReportRequest);
        (self.requested_position, self.last_request) = (self.sent_position, now);
        (self.needs_probe, self.length_since_request) = (false, 0);
        self.probe.record_request(now, self.get_queued_offset());
    }

    /// The offset in the pipe at which the queued frames end.
    pub fn get_queued_offset(&self) -> u64 {
        self.written_length + self.output.len() as u64
    }

    /// Writes queued frames until the pipe blocks.
    pub fn flush(&mut self, pipes: &mut impl Pipes<P>) -> Result<(), PipeError> {
        while self.is_blocked() {
            let length = pipes.write(&mut self.pipe, &self.output)?;
            if length == 0 {
                break;
            }
            self.output.drain(..length);
            self.written_length += length as u64;
        }
        Ok(())
    }

    pub fn release_spare_capacity(&mut self) {
        if self.output.capacity() > RETAINED_CAPACITY {
            self.output.shrink_to_fit();
        }
    }
}

/// The index of the attachment with the highest epoch, or else of the newest.
pub(super) fn find_primary<P>(attachments: &[Attachment<P>]) -> Option<usize> {
    (0..attachments.len())
        .max_by_key(|&index| (attachments[index].epoch, attachments[index].sequence))
}
