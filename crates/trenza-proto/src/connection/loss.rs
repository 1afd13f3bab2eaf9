//! Acknowledged, overdue and lost packets (RFC 9002 sections 5 and 6, multipath section 5.7).
//!
//! A packet is *overdue* when its acknowledgment should have come. Its frames are queued again at
//! once, for whichever path is best by then, but it stays in flight. It is *lost*, which the
//! congestion controller hears of, only once a later packet on the link is known to have arrived.

use std::time::Duration;

use super::Connection;
use crate::context::EndpointContext;
use crate::link::LinkId;
use crate::path::Path;
use crate::recovery::{LossDetector, PathRecovery, SentFrame, SentPacket};
use crate::stall::is_awaited_control;
use crate::stream::SentStreamFrame;
use crate::wire::Ack;
use crate::{ErrorCode, FourTuple, Instant, Side, TransportError};

impl Connection {
    pub(super) fn handle_ack(
        &mut self,
        context: &mut EndpointContext,
        source: FourTuple,
        ack: &Ack<'_>,
        receive_time: Option<u32>,
    ) -> Result<(), TransportError> {
        let id = ack.path.unwrap_or_default();
        let Some(index) = self.find_path(id) else {
            return match self.ids.find_for_frame(id)? {
                // RFC 9000 section 13.1.
                Some(slot) if !slot.is_abandoned() => Err(ErrorCode::PROTOCOL_VIOLATION
                    .with_reason(format!("ACK for path {id}, on which no packet was sent"))),
                _ => Ok(()),
            };
        };
        let path = &mut self.paths[index];
        path.sent.validate_ack(ack)?;
        path.sent
            .record_largest_acknowledged(ack, source == path.route());
        for chunk in path.sent.take_retained_chunks(ack) {
            self.streams
                .on_acknowledged(Instant::ZERO, SentStreamFrame::Data(chunk));
        }
        let Some(link_id) = path.link_id() else {
            return Ok(());
        };
        if let Some(sent_time) = path.sent.take_spurious_loss(ack) {
            let link = &mut context.links[link_id];
            link.reordering
                .on_spurious_loss(context.now, sent_time, link.rtt.smoothed());
        }
        let mut packets = std::mem::take(&mut context.acknowledged);
        path.sent.take_acknowledged(ack, &mut packets);
        // A peer that is short of memory acknowledges probes but no data, which must stay backed off.
        let is_refusing = path.sent.oldest().is_some_and(SentPacket::has_stream_data)
            && !packets.iter().any(SentPacket::has_stream_data);
        if !packets.is_empty() && !is_refusing {
            path.timeout_count = 0;
        }
        let newest = packets
            .last()
            .map(|newest| (newest.number, newest.info.time));
        let is_timed = receive_time.is_some();
        let exponent = self.peer.ack_delay_exponent;
        let has_sample = self.borrow_recovery(index).is_some_and(|mut recovery| {
            recovery.measure_link(context, source, ack, exponent, newest, is_timed)
        });
        if let (true, Some(newest), Some(time)) = (has_sample, packets.last(), receive_time) {
            context.links[link_id]
                .rtt
                .add_receive_time(context.now, newest.info.time, time);
        }
        if self.has_single_link
            && packets.last().is_some_and(|newest| {
                self.paths[index].sent.is_overdue(newest)
                    && !self.has_new_faster_link(context, link_id, newest.info.time)
            })
        {
            // The link was only slow, so the packets behind this one are still on their way too.
            for chunk in self.paths[index].sent.clear_overdue(ack.largest) {
                self.streams.cancel_retransmission(chunk);
            }
        }
        let is_indirect = self.peer.fleet_extension && source != self.paths[index].route();
        for packet in packets.drain(..) {
            self.on_packet_acknowledged(context, index, link_id, packet, is_indirect);
        }
        context.acknowledged = packets;
        self.declare_losses(context, index);
        let link = &mut context.links[link_id];
        if !self.peer.fleet_extension && !link.queue.carries_realtime(context.now) {
            link.congestion
                .on_untimed_ack(context.now, link.received_bytes());
        }
        link.congestion
            .on_ack_end(context.now, &link.rtt, has_sample);
        self.trace.record_metrics(context.now, id, link);
        context.links.mark_ready(link_id);
        if has_sample {
            self.refresh_window_rtt(context);
        }
        Ok(())
    }

    fn on_packet_acknowledged(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link_id: LinkId,
        packet: SentPacket,
        is_indirect: bool,
    ) {
        let (now, link) = (context.now, &mut context.links[link_id]);
        if packet.is_mtu_probe {
            link.mtu.on_probe_acknowledged(packet.info.size);
        }
        link.mtu.on_acknowledged(packet.info.time, packet.info.size);
        link.on_packet_acknowledged(now, packet.info);
        if packet.is_in_flight {
            link.congestion.on_acknowledged(now, packet.info);
        }
        if let Some(keys) = &mut self.keys {
            keys.on_packet_acknowledged(now, packet.key_generation);
        }
        let expected_time = now.min(packet.info.time + link.rtt.min());
        for frame in packet.frames {
            if is_awaited_control(&frame) {
                self.stall_detector.end_control_wait();
            }
            match frame {
                // These bytes may be duplicates, so the progress is dated at the send time. The next
                // stall probe then comes one RTT earlier.
                SentFrame::Stream(frame) if self.streams.is_within_stall(frame) => {
                    self.streams.on_acknowledged(packet.info.time, frame)
                }
                SentFrame::Stream(frame) => self.streams.on_acknowledged(expected_time, frame),
                SentFrame::Control(control) => self.on_control_acknowledged(context, control),
                SentFrame::Crypto { offset, length } => {
                    if let Some(tls) = &mut self.tls {
                        tls.send.on_acknowledged(offset..offset + u64::from(length));
                    }
                    self.drop_finished_tls(context);
                }
                SentFrame::Announcement(epoch) => self.paths[index]
                    .announcement
                    .on_acknowledged(epoch, is_indirect),
            }
        }
    }

    pub(super) fn requeue_frames(&mut self, index: usize, frames: &[SentFrame]) {
        for frame in frames {
            match *frame {
                SentFrame::Stream(frame) => {
                    self.streams.on_lost(frame);
                    if let SentStreamFrame::Data(chunk) = frame
                        && self.is_mirror_path(index, crate::Class::Realtime)
                    {
                        self.streams.on_mirrored_lost(chunk);
                    }
                }
                SentFrame::Control(control) => self.control.push(control),
                SentFrame::Crypto { offset, length } => {
                    if let Some(tls) = &mut self.tls {
                        tls.send.on_lost(offset..offset + u64::from(length));
                    }
                }
                SentFrame::Announcement(_) => self.paths[index].announcement.on_lost(),
            }
        }
    }

    fn create_loss_detector(&self) -> LossDetector {
        LossDetector::new(
            self.create_ack_delay(self.peer.max_ack_delay),
            self.has_single_link,
        )
    }

    /// When `detect_losses` next has something to do on `path`.
    pub(super) fn get_recovery_deadline(&self, context: &EndpointContext, path: &Path) -> Instant {
        match path.link_id() {
            Some(link) if !path.sent.is_empty() => self
                .create_loss_detector()
                .get_overdue_time(path, &context.links[link])
                .min(
                    self.create_loss_detector()
                        .get_loss_time(path, &context.links[link]),
                ),
            _ => Instant::NEVER,
        }
    }

    pub(super) fn detect_losses(&mut self, context: &mut EndpointContext, index: usize) {
        let Some(link_id) = self.paths[index]
            .link_id()
            .filter(|_| !self.paths[index].sent.is_empty())
        else {
            return;
        };
        if self.declare_losses(context, index) {
            let link = &mut context.links[link_id];
            link.congestion.on_ack_end(context.now, &link.rtt, false);
            context.links.mark_ready(link_id);
        }
        while self
            .create_loss_detector()
            .get_overdue_time(&self.paths[index], &context.links[link_id])
            <= context.now
        {
            self.handle_overdue_packet(context, index, link_id);
        }
    }

    fn borrow_recovery(&mut self, index: usize) -> Option<PathRecovery<'_>> {
        PathRecovery::new(
            self.get_path_owner(),
            self.paths.get_mut(index)?,
            &mut self.trace,
        )
    }

    /// Queues the frames of the lost packets again. Returns whether any packet was lost.
    fn declare_losses(&mut self, context: &mut EndpointContext, index: usize) -> bool {
        let (detector, mut has_losses) = (self.create_loss_detector(), false);
        while let Some(mut recovery) = self.borrow_recovery(index)
            && let Some(frames) = recovery.pop_lost_packet(context, &detector)
        {
            self.requeue_frames(index, &frames);
            has_losses = true;
        }
        has_losses
    }

    pub(super) fn discard_flight(&mut self, context: &mut EndpointContext, index: usize) {
        while let Some(mut recovery) = self.borrow_recovery(index)
            && let Some(frames) = recovery.remove_oldest_packet(context, false)
        {
            self.requeue_frames(index, &frames);
        }
    }

    fn handle_overdue_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link_id: LinkId,
    ) {
        let previous = context.links[link_id].health.state();
        if let Some(mut recovery) = self.borrow_recovery(index)
            && let Some((sent_time, frames)) = recovery.mark_overdue_packet(context)
        {
            self.requeue_frames(index, &frames);
            if context.side == Side::Server && context.links[link_id].health.state() != previous {
                self.probe_idle_links(context, sent_time);
            }
        }
    }

    /// Server: the links may have failed together, and trying one after the other would add up their
    /// timeouts. A client probes all of them anyway.
    fn probe_idle_links(&self, context: &mut EndpointContext, since: Instant) {
        for link in self
            .paths
            .iter()
            .filter(|path| !path.policy().backup && path.sent.is_empty())
            .filter_map(Path::sending_link_id)
        {
            context.links[link].health.request_probe(since);
            context.links.mark_ready(link);
        }
    }

    pub(super) fn refresh_window_rtt(&mut self, context: &EndpointContext) {
        let find_largest = |backup: bool| {
            let paths = self
                .paths
                .iter()
                .filter(|path| path.policy().backup == backup);
            paths
                .filter_map(|path| Some(path.get_working_link(&context.links)?.rtt.smoothed()))
                .max()
        };
        self.window_rtt = find_largest(false)
            .or_else(|| find_largest(true))
            .unwrap_or(self.window_rtt);
    }

    /// For the timers of the whole connection (multipath sections 2.5 and 2.6).
    pub(super) fn get_largest_probe_timeout(&self, context: &EndpointContext) -> Duration {
        let timeouts = self
            .paths
            .iter()
            .filter_map(Path::link_id)
            .map(|link| context.links[link].probe_timeout());
        timeouts.max().unwrap_or(3 * crate::link::INITIAL_RTT) + self.peer.max_ack_delay
    }
}
