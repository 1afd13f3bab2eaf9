//! Reading and handling the frames of a stream's attachments.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::hedges::STANDBY_REPORT_INTERVAL;
use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::StreamError::{self, ProtocolViolation};
use crate::resumable::attachment::find_primary;
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::{CODE_PROTOCOL_VIOLATION, Frame, Hedging, LINGER_TIMEOUT, Pipes};

/// A node's answer waits this long for its application to read the bytes before the request.
const ANSWER_DELAY: Duration = Duration::from_millis(20);

/// While datagrams arrive, a report is sent at least this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(125);
/// The same for a backlog of bytes.
const BACKLOG_PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// What 256 kbit/s carry in that time. Fewer bytes may be the probes of a sender that gets no
/// acknowledgments, and reports would only pile up in the direction that has failed.
const MIN_PROGRESS_BYTES: u64 = 8000;

impl<P> Stream<P> {
    /// Reads every pipe until it blocks. `buffer` is scratch space.
    pub fn receive(&mut self, now: Instant, pipes: &mut impl Pipes<P>, buffer: &mut [u8]) {
        let previous_position = self.receive.received_position();
        let mut index = 0;
        while let Some(attachment) = self.attachments.get_mut(index) {
            match pipes.read(&mut attachment.pipe, buffer) {
                Ok(0) => index += 1,
                Ok(length) => {
                    let check = (self.router.as_ref()).and_then(|router| router.check.as_ref());
                    if let Some((check, route)) = check.zip(attachment.route) {
                        check.record_input(now, route);
                    }
                    if !self.handle_input(now, index, &buffer[..length]) {
                        self.close_attachment(now, pipes, index);
                    }
                }
                Err(error) => self.handle_pipe_error(now, pipes, index, error),
            }
        }
        self.defer_unconfirmed_fin(now);
        if self.receive.received_position() > previous_position {
            self.schedule_standby_reports();
        }
    }

    pub(super) fn reset_on_violation(&mut self, result: Result<(), StreamError>) {
        if let Err(error) = result {
            self.fail(error, Phase::Ending(Frame::Reset(CODE_PROTOCOL_VIOLATION)));
        }
    }

    /// Returns false if the rest of the pipe cannot be decoded.
    fn handle_input(&mut self, now: Instant, index: usize, mut input: &[u8]) -> bool {
        loop {
            let attachment = &mut self.attachments[index];
            let payload = attachment.decoder.take_payload(&mut input);
            if !payload.is_empty() && self.phase == Phase::Open {
                let result = self.receive.insert(attachment.receive_offset, payload);
                attachment.record_received_data(now, payload.len() as u64);
                if self.hedging != Hedging::Off && attachment.has_resumed_with_burst(now) {
                    self.receive.expect_backlog();
                }
                self.schedule_progress_reports(now, index);
                self.reset_on_violation(result);
            }
            match self.attachments[index].decoder.take_frame(&mut input) {
                Ok(Some(frame)) => {
                    let result = self.handle_frame(now, index, frame);
                    self.reset_on_violation(result);
                }
                Ok(None) => {
                    self.attachments[index].record_read_end(now);
                    return true;
                }
                Err(_) => {
                    self.reset_on_violation(Err(ProtocolViolation("malformed frame")));
                    return false;
                }
            }
        }
    }

    fn handle_frame(
        &mut self,
        now: Instant,
        index: usize,
        frame: Frame,
    ) -> Result<(), StreamError> {
        let is_client = self.router.is_some();
        let attachment = &mut self.attachments[index];
        let is_first = !std::mem::replace(&mut attachment.is_established, true);
        if (is_first || matches!(frame, Frame::Report { is_answer, .. } if is_answer))
            && let Some(check) = (self.router.as_ref()).and_then(|router| router.check.as_ref())
            && let Some(route) = attachment.route
        {
            check.record_answer(route, attachment.last_request);
        }
        if matches!(frame, Frame::Reset(_) | Frame::Close)
            && !std::mem::replace(&mut attachment.has_peer_ended, true)
        {
            attachment.queue_frame(&Frame::EndAck);
        }
        match frame {
            Frame::Reset(code) => self.fail(
                StreamError::Reset(code),
                Phase::Lingering(now + LINGER_TIMEOUT),
            ),
            Frame::Close => self.handle_close(now)?,
            Frame::Reject(rejection) if is_client => self.fail(rejection.into(), Phase::Drained),
            Frame::EndAck if self.phase != Phase::Open => self.enter_phase(Phase::Drained),
            _ if self.phase != Phase::Open => {}
            Frame::Data(_) | Frame::RepeatLength => {}
            Frame::Offset(offset) => {
                attachment.receive_offset = offset;
                self.receive.skip_to(offset)?;
            }
            Frame::Fin => self.receive.insert_fin(attachment.receive_offset)?,
            Frame::ReportRequest => {
                attachment.is_answer_due = true;
                attachment.report_position = Some(self.receive.received_position());
                attachment.report_time = attachment.report_time.min(now + ANSWER_DELAY);
            }
            Frame::Report {
                position,
                credit,
                is_answer,
                has_fin,
            } => {
                if is_answer && attachment.probe.has_request() {
                    attachment.record_answer();
                    self.confirmation_time = self.confirmation_time.max(attachment.last_request);
                    // The client is alive, so the other process only shares its owner's name.
                    (self.superseded_time).take_if(|time| attachment.last_request >= *time);
                }
                // An answer that precedes a pending probe says nothing about the latest role.
                attachment.is_role_confirmed |= is_answer && !attachment.needs_probe;
                attachment.is_verified |=
                    attachment.probe.record_report(now, is_answer) && !attachment.needs_probe;
                if attachment.is_report_only
                    && let Some(primary) = find_primary(&self.attachments)
                {
                    self.attachments[primary].probe.record_input(now);
                }
                self.handle_report(now, index, position, has_fin, position + credit)?;
            }
            Frame::PrimaryDelivering => attachment.probe.mark_request_inconclusive(now),
            Frame::Blocked(limit) => self.receive.record_blocked(limit),
            Frame::Role { epoch, is_metered } if !is_client => {
                self.handle_role(index, epoch, is_metered)
            }
            _ => return Err(ProtocolViolation("unexpected frame")),
        }
        Ok(())
    }

    pub(super) fn handle_report(
        &mut self,
        now: Instant,
        index: usize,
        position: u64,
        has_fin: bool,
        limit: u64,
    ) -> Result<(), StreamError> {
        if position > self.send.sent_position() && !self.is_node() {
            return Err(ProtocolViolation("report of bytes that were not sent"));
        }
        if position > self.send.confirmed_position() {
            while self
                .node_writes
                .pop_front_if(|(end, _)| *end <= position)
                .is_some()
            {}
            let start_offset = self.confirmed_offset();
            self.send.confirm(position, has_fin);
            if let Some(backlog) = &mut self.backlog {
                let has_datagram = backlog.confirm(now, position);
                (self.write_times).record_confirmation(start_offset, has_datagram);
            }
        }
        let admitted_count = (self.node_writes).partition_point(|(end, _)| *end <= self.send_limit);
        self.send_limit = self.send_limit.max(limit);
        let writes = self.node_writes.range_mut(admitted_count..);
        (writes.take_while(|(end, _)| *end <= limit)).for_each(|(_, time)| *time = now);
        let indices = match self.is_peer_distributed() {
            true => index..index + 1,
            false => 0..self.attachments.len(),
        };
        for attachment in &mut self.attachments[indices] {
            attachment.send_limit = attachment.send_limit.max(limit);
        }
        Ok(())
    }

    fn handle_role(&mut self, index: usize, epoch: u64, is_metered: bool) {
        let previous_epoch = std::mem::replace(&mut self.attachments[index].epoch, epoch);
        if find_primary(&self.attachments) == Some(index) {
            self.is_metered = is_metered;
            if epoch > previous_epoch.max(1) {
                self.budget.counters.move_count.fetch_add(1, Relaxed);
            }
        }
    }

    fn handle_close(&mut self, now: Instant) -> Result<(), StreamError> {
        let lingering = Phase::Lingering(now + LINGER_TIMEOUT);
        if self.phase != Phase::Open {
            self.enter_phase(lingering);
        } else if self.send.is_finished() && self.receive.has_fin() {
            self.send.confirm(self.send.end_position(), true);
            self.enter_phase(lingering);
        } else if self.is_node() {
            // The stream has ended on another node.
            self.fail(StreamError::Detached, lingering);
        } else {
            return Err(ProtocolViolation("close before the end of both directions"));
        }
        Ok(())
    }

    /// Requests wait behind a backlog. Its sender's timeouts must still see steady progress, and a new
    /// attachment repeats all bytes since the last report.
    fn schedule_progress_reports(&mut self, now: Instant, index: usize) {
        let attachment = &self.attachments[index];
        let has_advanced = attachment.unreported_length >= MIN_PROGRESS_BYTES;
        let interval = match self.backlog {
            Some(_) => PROGRESS_INTERVAL,
            None if has_advanced && attachment.has_partial_input_backlog(now) => {
                BACKLOG_PROGRESS_INTERVAL
            }
            None => return,
        };
        // A report on the attachment at `index` may wait behind this end's own backlog.
        let indices = match self.send.end() - self.send.start() >= INITIAL_WINDOW {
            true => 0..self.attachments.len(),
            false => index..index + 1,
        };
        for attachment in &mut self.attachments[indices] {
            if now >= attachment.last_sent_report + interval {
                attachment.report_time = now;
            }
        }
    }

    /// A standby node sends its copy of the bytes unless it hears in time that they have arrived.
    fn schedule_standby_reports(&mut self) {
        if self.is_peer_distributed() && self.hedging == Hedging::Delayed && !self.is_metered {
            let standbys = self
                .attachments
                .iter_mut()
                .filter(|attachment| attachment.epoch == 0);
            for standby in standbys {
                standby.report_time = standby
                    .report_time
                    .min(standby.last_sent_report + STANDBY_REPORT_INTERVAL);
            }
        }
    }
}
