//! Acknowledged, overdue and lost packets (RFC 9002 sections 5 and 6, multipath section 5.7).
//!
//! A packet is *overdue* when its acknowledgment should have come. Its frames are queued again at
//! once, for whichever path is best by then, but it stays in flight. It is *lost*, which the
//! congestion controller hears of, only once a later packet on the link is known to have arrived.

use std::time::Duration;

use tracing::trace;

use super::{Connection, EndpointContext};
use crate::link::{LinkHealth, LinkId};
use crate::path::Path;
use crate::recovery::{LossDetector, SentFrame, SentPacket};
use crate::stall::is_awaited_control;
use crate::stream::SentStreamFrame;
use crate::wire::Ack;
use crate::{ErrorCode, FourTuple, Instant, Side, TransportError};

/// A packet that is acknowledged later than this, plus the unloaded RTT, may have arrived long before.
const MAX_ACK_LAG: Duration = Duration::from_millis(150);
/// Without a round trip on the link itself for this long, acknowledgments on other links measure its RTT.
const OWN_SAMPLE_LIFETIME: Duration = Duration::from_secs(3);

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
            .record_largest_acknowledged(ack, source == path.route);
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
        let has_sample = self.measure_link(context, index, source, ack, newest, is_timed);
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
        let is_indirect = self.peer.fleet_extension && source != self.paths[index].route;
        for packet in packets.drain(..) {
            self.on_packet_acknowledged(context, index, link_id, packet, is_indirect);
        }
        context.acknowledged = packets;
        self.declare_losses(context, index, link_id);
        let link = &mut context.links[link_id];
        if !self.peer.fleet_extension && !link.queue.carries_realtime(context.now) {
            link.congestion
                .on_untimed_ack(context.now, link.received_bytes);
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

    /// Updates the link's health and RTT from the newest acknowledged packet. Returns whether that gave a sample.
    fn measure_link(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        source: FourTuple,
        ack: &Ack<'_>,
        newest: Option<(u64, Instant)>,
        is_timed: bool,
    ) -> bool {
        let (now, path) = (context.now, &mut self.paths[index]);
        let Some(link_id) = path.link_id() else {
            return false;
        };
        // If every packet is raced, the copies are the only measurements of the link.
        let is_raced_copy = path
            .checks
            .as_ref()
            .is_some_and(|checks| checks.is_raced && checks.find_candidate(source).is_some());
        let is_own_link = source == path.route || is_raced_copy;
        let delay =
            Duration::from_micros(ack.delay.saturating_mul(1 << self.peer.ack_delay_exponent));
        // A frame that is repeated after an outage shows neither the RTT nor that the link still delivers.
        let is_current = delay <= self.peer.max_ack_delay + MAX_ACK_LAG;
        // A faster link may deliver every acknowledgment first. The late one still proves this link.
        let overtaken = path
            .first_overtaken
            .take_if(|(number, _)| is_own_link && ack.largest >= *number)
            .filter(|_| is_current);
        let Some((number, sent_time)) = newest.or(overtaken) else {
            return false;
        };
        if !is_own_link {
            path.first_overtaken.get_or_insert((number, sent_time));
        }
        let link = &mut context.links[link_id];
        let may_be_raced = !is_timed
            && self.peer.fleet_extension
            && context.side == Side::Client
            && link.rtt.has_sample();
        let has_sample = is_current
            && !may_be_raced
            && number == ack.largest
            && (is_own_link
                || (!self.peer.fleet_extension
                    && now - link.health.latest_round_trip() > OWN_SAMPLE_LIFETIME))
            && sent_time >= context.last_pause_end
            && link.health.accept_rtt_sample(now, sent_time);
        if has_sample {
            link.rtt
                .update(now, now - sent_time, delay.min(self.peer.max_ack_delay));
        }
        if has_sample {
            super::overload::record_overload_sample(context, link_id);
        }
        let link = &context.links[link_id];
        // A Trenza peer acknowledges a probe on the link that carried it. Other peers may
        // never acknowledge there.
        let proves_link = is_own_link
            || (!self.peer.fleet_extension && link.health.state() != LinkHealth::Healthy);
        context.links.update_health(now, link_id, |health| {
            if proves_link {
                health.on_round_trip(now, sent_time)
            } else {
                health.on_delivered(now, sent_time)
            }
        });
        has_sample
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
                // Doubtful progress is dated one RTT earlier, which leaves time for more stall probes.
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
        if self.declare_losses(context, index, link_id) {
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

    fn declare_losses(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link_id: LinkId,
    ) -> bool {
        let mut has_losses = false;
        while self
            .create_loss_detector()
            .get_loss_time(&self.paths[index], &context.links[link_id])
            <= context.now
        {
            let path = &self.paths[index];
            let (link, Some(oldest)) = (&context.links[link_id], path.sent.oldest()) else {
                break;
            };
            // RFC 9000 section 9.4: packets sent to a dead address are no sign of congestion.
            let is_moving = path.checks.as_ref().is_some_and(|checks| {
                checks
                    .candidates
                    .iter()
                    .any(|candidate| candidate.is_target)
            });
            let is_signal =
                link.is_working() && oldest.info.time >= link.health.outage_end() && !is_moving;
            // The packets that overtook it may have gone to another address. After a very long queue,
            // a packet that nothing has overtaken is also given up before it is overdue.
            if is_moving || !oldest.is_mtu_probe {
                let (now, sent_time) = (context.now, oldest.info.time);
                context
                    .links
                    .update_health(now, link_id, |health| health.on_overdue(now, sent_time));
            }
            self.remove_oldest_packet(context, index, link_id, is_signal);
            has_losses = true;
        }
        has_losses
    }

    /// Takes the oldest packet out of flight. `is_signal` says whether its loss tells anything about the link.
    fn remove_oldest_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link_id: LinkId,
        is_signal: bool,
    ) {
        let (now, link, sent) = (
            context.now,
            &mut context.links[link_id],
            &mut self.paths[index].sent,
        );
        let Some(packet) = sent.pop_oldest() else {
            return;
        };
        let was_overdue = sent.is_overdue(&packet);
        let watch_duration = link
            .reordering
            .get_watch_duration(now, link.congestion.loss_rate());
        if sent.record_loss(now, &packet, watch_duration) {
            link.reordering.on_confirmed_loss();
        }
        sent.retain_lost_chunks(&packet);
        self.trace
            .record_lost(now, self.paths[index].id, packet.number);
        trace!(
            connection = self.handle.slot,
            path = self.paths[index].id.0,
            number = packet.number,
            is_signal,
            "packet lost"
        );
        match (packet.is_mtu_probe, is_signal) {
            (true, true) => link.mtu.on_probe_lost(now, packet.info.size),
            (true, false) => link.mtu.on_probe_discarded(),
            (false, true) if !was_overdue => {
                link.mtu.on_missing(now, packet.info.time, packet.info.size)
            }
            (false, _) => {}
        }
        let may_be_too_large = packet.is_mtu_probe
            || link
                .mtu
                .may_be_too_large(packet.info.time, packet.info.size);
        let is_congestion =
            is_signal && !may_be_too_large && !link.reordering.is_loss_spurious(now);
        match (packet.is_in_flight, is_congestion) {
            (true, true) => link.congestion.on_lost(now, packet.info),
            (true, false) => link.congestion.on_discarded(packet.info),
            (false, _) => {}
        }
        if !was_overdue {
            self.requeue_frames(index, &packet.frames);
        }
    }

    pub(super) fn discard_flight(&mut self, context: &mut EndpointContext, index: usize) {
        let Some(link_id) = self.paths[index].link_id() else {
            return;
        };
        while !self.paths[index].sent.is_empty() {
            self.remove_oldest_packet(context, index, link_id, false);
        }
    }

    fn handle_overdue_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link_id: LinkId,
    ) {
        let (now, path) = (context.now, &mut self.paths[index]);
        let Some(packet) = path.sent.mark_overdue() else {
            return;
        };
        let (sent_time, size, frames) = (packet.info.time, packet.info.size, packet.frames.clone());
        trace!(
            connection = self.handle.slot,
            path = path.id.0,
            number = packet.number,
            "packet overdue"
        );
        if packet.is_mtu_probe {
            return;
        }
        let link = &mut context.links[link_id];
        link.mtu.on_missing(now, sent_time, size);
        if link.health.has_delivered_since(sent_time) && sent_time >= path.last_timeout {
            path.timeout_count = path.timeout_count.saturating_add(1);
            path.last_timeout = now;
        }
        self.requeue_frames(index, &frames);
        let previous = link.health.state();
        context
            .links
            .update_health(now, link_id, |health| health.on_overdue(now, sent_time));
        if context.side == Side::Server && context.links[link_id].health.state() != previous {
            self.probe_idle_links(context, sent_time);
        }
    }

    /// Server: the links may have failed together, and trying one after the other would add up their
    /// timeouts. A client probes all of them anyway.
    fn probe_idle_links(&self, context: &mut EndpointContext, since: Instant) {
        for link in self
            .paths
            .iter()
            .filter(|path| !path.policy.backup && path.sent.is_empty())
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
                .filter(|path| path.policy.backup == backup);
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
