//! Writing a stream's frames, and its timers.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::hedges::Selection;
use super::probing::PROBE_DELAY;
use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::{Attachment, find_primary};
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::route_table::Comparison;
use crate::resumable::{Frame, Hedging, PipeError, Pipes, StreamKind};

/// The interval of reports that are the only evidence of a gateway's failure.
const DETECTION_REPORT_INTERVAL: Duration = Duration::from_millis(30);
/// Keeps the gaps between the reports of datagrams below what their deadline takes for a stall.
const DATAGRAM_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the bytes that a hedge repeats, and the time to notice a fault behind the gateway.
const HEDGED_REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The interval of reports that only free the sender's buffer.
const DEFAULT_REPORT_INTERVAL: Duration = Duration::from_millis(2500);
/// The interval of reports for a byte stream whose writer an exhausted budget would block.
const BACKLOG_REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// On a metered link, a report follows this long after a standby's request or answer. Its packet repeats
/// the previous one, whose loss would cost a failover another round trip.
const REPETITION_DELAY: Duration = Duration::from_millis(50);
/// The primary's link status holds for this long against a later one of the standby.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);
/// A distributed stream has no hop behind the gateway, so fewer bytes than this need no early report.
const MIN_REPORTED_BYTES: u64 = 2000;
/// The RTT that an expiry allows for before there is a sample. It covers a satellite link.
const INITIAL_EXPIRY_RTT: Duration = Duration::from_millis(700);
/// A refusal that stays unacknowledged for this long no longer waits behind the stream's bytes.
const REFUSAL_DISCARD_DELAY: Duration = Duration::from_secs(1);

impl<P> Stream<P> {
    /// Handles timeouts, and writes to every pipe until it blocks. Returns when to call again.
    /// Follow it with [`receive`](Self::receive) if it has opened a pipe.
    pub fn transmit(&mut self, now: Instant, pipes: &mut impl Pipes<P>) -> Instant {
        let is_received = self.receive.get_confirmed_position() > self.receive.received_offset();
        if self.phase == Phase::Open && is_received && self.send.is_complete() {
            self.enter_phase(Phase::Ending(Frame::Close));
        }
        self.discard_reset_bytes(now, pipes);
        let output_timeout = loop {
            self.expire_datagrams(now, pipes);
            self.follow_route_table(now, pipes);
            self.update_attachments(now, pipes);
            if self.check_routes(now, pipes) {
                continue;
            }
            let selection = self.select_attachments(now);
            if let Some(index) = self.find_duplicate_backlog(selection) {
                self.hedge.stop();
                self.close_attachment(now, pipes, index);
                continue;
            }
            match self.write_attachments(now, pipes, selection) {
                Ok(timeout) => break timeout,
                Err((index, error)) => self.handle_pipe_error(now, pipes, index, error),
            }
        };
        let lifetime_timeout = self.update_lifetime(now);
        if self.phase == Phase::Drained {
            self.attachments
                .drain(..)
                .for_each(|attachment| pipes.close(attachment.pipe));
            return Instant::NEVER;
        }
        let retry_time = self
            .find_missing_route()
            .map_or(Instant::NEVER, |(time, _)| time);
        let move_time = self
            .router
            .as_ref()
            .map(|router| router.compute_move_time(now));
        output_timeout
            .min(lifetime_timeout)
            .min(retry_time)
            .min(self.compute_report_check_time(now))
            .min(self.get_class_check_time(now))
            .min(self.compute_hop_check_time(now, pipes))
            .min(move_time.unwrap_or(Instant::NEVER))
            .min(self.discard_time.unwrap_or(Instant::NEVER))
    }

    /// When the attachments' probes and the route's check next read the hops' status.
    fn compute_hop_check_time(&self, now: Instant, pipes: &mut impl Pipes<P>) -> Instant {
        let mut time = self.compute_check_time(now);
        if self.phase != Phase::Open {
            return time;
        }
        let probes = || self.attachments.iter().map(|each| &each.probe);
        if self.hedging != Hedging::Off && self.attachments.len() > 1 {
            time = probes().fold(time, |time, each| time.min(each.next_timeout()));
        }
        let check = (self.router.as_ref()).and_then(|router| router.check.as_ref());
        let awaits_only_hops = check.is_some_and(|check| check.has_no_fault())
            && probes().all(|each| each.hop().is_some() && !each.has_request());
        match awaits_only_hops {
            true => pipes.defer_hop_check(time),
            false => time,
        }
    }

    /// Client: makes the next `transmit` of a reset stream replace its unanswered attachments.
    pub fn repeat_reset(&mut self) {
        self.discard_time = None;
    }

    /// Returns the next timeout, or the index of an attachment whose pipe has failed.
    fn write_attachments(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        selection: Selection,
    ) -> Result<Instant, (usize, PipeError)> {
        if self.phase != Phase::Open {
            for (index, attachment) in self.attachments.iter_mut().enumerate() {
                attachment.flush(pipes).map_err(|error| (index, error))?;
            }
            return Ok(Instant::NEVER);
        }
        if self.receive.update_window(now) {
            // Nothing would make a blocked sender ask again, so every attachment gets the update.
            self.attachments
                .iter_mut()
                .for_each(|attachment| attachment.report_time = now);
        }
        for index in 0..self.attachments.len() {
            self.write_attachment(now, pipes, index, selection)
                .map_err(|error| (index, error))?;
        }
        Ok(self.compute_output_timeout(now, selection))
    }

    /// Client: follows the link of the primary, unless its status is stale. The standby's gateway may be on
    /// another link, and each change of the role costs a frame whose acknowledgment would change it back.
    pub(super) fn update_metered(&mut self) {
        let rank = |attachment: &&Attachment<P>| {
            // The last link to a dead gateway that counts as working is the backup, so a primary that a
            // hedge has replaced says nothing about the link in use.
            let is_current =
                attachment.epoch > 0 && !attachment.probe.is_overdue() && !self.hedge.is_active();
            attachment.probe.hop_time() + MAX_STATUS_AGE * u32::from(is_current)
        };
        let latest = self.attachments.iter().max_by_key(rank);
        if self.router.is_some()
            && let Some(hop) = latest.and_then(|attachment| attachment.probe.hop())
        {
            self.is_metered = hop.is_metered;
        }
    }

    fn write_attachment(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        index: usize,
        selection: Selection,
    ) -> Result<(), PipeError> {
        let is_hedged = self.hedging != Hedging::Off;
        loop {
            self.attachments[index].flush(pipes)?;
            if self.attachments[index].is_blocked() {
                return Ok(());
            }
            self.queue_frames(now, index, selection);
            let attachment = &mut self.attachments[index];
            if !attachment.is_blocked() {
                attachment.release_spare_capacity();
                return Ok(());
            }
            if is_hedged {
                attachment
                    .probe
                    .record_write(now, attachment.get_queued_offset());
            }
        }
    }

    fn queue_frames(&mut self, now: Instant, index: usize, selection: Selection) {
        if self.attachments[index].is_answer_due && self.is_primary_delivering(now, index) {
            self.attachments[index].is_answer_inconclusive = true;
        }
        let attachment = &mut self.attachments[index];
        let role @ (epoch, is_metered) = (attachment.epoch, self.is_metered);
        if self.router.is_some() && std::mem::replace(&mut attachment.announced_role, role) != role
        {
            attachment.queue_frame(&Frame::Role { epoch, is_metered });
        }
        let was_answer_due = attachment.is_answer_due;
        attachment.queue_report(now, &mut self.receive);
        let has_answered = was_answer_due && !attachment.is_answer_due;
        let is_paused = (self.router.as_ref()).is_some_and(|router| router.is_data_paused(now));
        if selection.primary == Some(index) && !is_paused {
            self.queue_data(now, index);
        } else if selection.hedge == Some(index) && self.budget.get_hedge_time() <= now {
            let length = self.queue_data(now, index);
            self.budget.spend_hedged_bytes(now, length);
            if length > 0 && self.hedge.record_write() {
                self.budget.counters.hedge_count.fetch_add(1, Relaxed);
                self.attachments[index].needs_probe = true;
            }
        }
        let has_requested = self.compute_request_time(index) <= now;
        let needs_repetition = is_metered
            && (has_requested || has_answered)
            && find_primary(&self.attachments) != Some(index);
        let attachment = &mut self.attachments[index];
        if has_requested {
            attachment.queue_request(now);
        }
        let check = (self.router.as_mut()).and_then(|router| router.check.as_mut());
        if let Some((check, route)) = check
            .zip(attachment.route)
            .filter(|_| attachment.is_blocked())
        {
            check.record_write(now, route, has_requested);
        }
        if needs_repetition {
            attachment.report_time = attachment.report_time.min(now + REPETITION_DELAY);
        }
    }

    fn queue_data(&mut self, now: Instant, index: usize) -> u64 {
        let skip_credit = if self.is_peer_distributed() {
            INITIAL_WINDOW
        } else {
            0
        };
        let attachment = &mut self.attachments[index];
        if attachment.awaits_peer && !attachment.is_established {
            return 0;
        }
        if let Some(backlog) = &mut self.backlog {
            backlog.resume(now);
            if attachment.sent_position().max(self.send.start()) < self.send.sent_position() {
                backlog.drop_expired(now, &mut self.send);
            }
        }
        attachment.queue_data(now, &mut self.send, skip_credit)
    }

    /// Drops late datagrams. Those in a pipe can be dropped only by closing it.
    fn expire_datagrams(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        let report_delay = 2 * self.get_datagram_report_interval();
        let Some(backlog) = self.backlog.as_mut().filter(|_| self.phase == Phase::Open) else {
            return;
        };
        if !backlog.is_suspended() && now < backlog.compute_expiry(now) {
            return;
        }
        if let Some(index) = find_primary(&self.attachments) {
            let primary = &self.attachments[index];
            let hop_rtt = pipes.get_hop_status(&primary.pipe).map(|hop| hop.min_rtt);
            backlog.rtt = hop_rtt
                .or(primary.probe.get_min_rtt())
                .unwrap_or(INITIAL_EXPIRY_RTT);
        }
        let has_expired = backlog.detect_expiry(now, report_delay);
        let previous_start = self.send.start();
        if backlog.is_suspended() {
            backlog.drop_late(now, &mut self.send);
        }
        if has_expired {
            self.discard_attachments(now, pipes, |each| each.sent_position() > previous_start);
        }
    }

    /// Discards the bytes of a reset stream that wait in its pipes, and the attachments that may not
    /// have reached the peer. The reset goes with their abort, and on the next attachment.
    fn discard_reset_bytes(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        let delay = match self.phase {
            // Another node of a distributed stream would not know of the reset.
            Phase::Ending(Frame::Reset(code)) if !self.is_node() => match self.router {
                // The reason for a refusal may also keep the client from attaching again.
                None if code != 0 => REFUSAL_DISCARD_DELAY,
                _ => Duration::ZERO,
            },
            _ => return self.discard_time = None,
        };
        if now >= *self.discard_time.get_or_insert(now + delay) {
            self.discard_time = Some(Instant::NEVER);
            let position = self.send.confirmed_position();
            self.discard_attachments(now, pipes, |attachment| {
                attachment.sent_position() > position || !attachment.is_established
            });
        }
    }

    fn discard_attachments(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        is_discarded: impl Fn(&Attachment<P>) -> bool,
    ) {
        while let Some(index) = self.attachments.iter().position(&is_discarded) {
            // The route has not failed, so it is used again at once.
            self.attachments[index].is_established = true;
            let pipe = self.remove_attachment(now, index);
            match self.phase {
                Phase::Ending(Frame::Reset(code)) => pipes.close_for_reset(pipe, code),
                _ => pipes.close(pipe),
            }
        }
    }

    pub(super) fn get_datagram_report_interval(&self) -> Duration {
        match self.kind {
            StreamKind::Datagrams(expiry) => DATAGRAM_REPORT_INTERVAL.min(expiry.deadline / 8),
            _ => DEFAULT_REPORT_INTERVAL,
        }
    }

    fn compute_request_time(&self, index: usize) -> Instant {
        let attachment = &self.attachments[index];
        if attachment.has_substitute_class {
            // The answer could not arrive, which would look like a fault of the route.
            return Instant::NEVER;
        }
        let interval = match self.hedging {
            // The receiver reports unasked only after a quarter of its window, which can be 1 MiB.
            _ if self.backlog.is_none()
                && self.send.end() - self.send.start() >= INITIAL_WINDOW =>
            {
                BACKLOG_REPORT_INTERVAL
            }
            Hedging::Off => DEFAULT_REPORT_INTERVAL,
            _ if self.kind == StreamKind::Distributed
                && self.send.end() - self.send.start() < MIN_REPORTED_BYTES =>
            {
                DEFAULT_REPORT_INTERVAL
            }
            Hedging::Delayed if attachment.probe.hop().is_none() && !self.is_node() => {
                DETECTION_REPORT_INTERVAL
            }
            _ => HEDGED_REPORT_INTERVAL,
        };
        let interval = interval.min(self.get_datagram_report_interval());
        let delay = if interval < DEFAULT_REPORT_INTERVAL {
            interval.min(PROBE_DELAY)
        } else {
            interval
        };
        let time = attachment.compute_request_time(&self.send, interval, delay);
        time.min(self.compute_probe_time(index))
    }

    fn compute_output_timeout(&self, now: Instant, selection: Selection) -> Instant {
        let mut timeout = self
            .backlog
            .as_ref()
            .map_or(Instant::NEVER, |backlog| backlog.next_timeout(now));
        for (index, attachment) in self.attachments.iter().enumerate() {
            if !attachment.is_blocked() {
                timeout = timeout
                    .min(attachment.report_time)
                    .min(self.compute_request_time(index));
            }
        }
        let waiting_hedge = selection
            .hedge
            .filter(|&index| self.attachments[index].has_unsent(&self.send));
        let hedge_times = [
            waiting_hedge.map(|_| self.budget.get_hedge_time()),
            Some(self.compute_late_time()),
            self.comparison.as_ref().map(Comparison::next_timeout),
        ];
        hedge_times
            .into_iter()
            .flatten()
            .filter(|time| *time > now)
            .fold(timeout, Instant::min)
    }
}
