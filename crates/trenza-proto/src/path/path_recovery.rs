//! What a path's acknowledged, overdue and lost packets mean for its link (RFC 9002 sections 5 and 6).

use std::time::Duration;

use tracing::trace;

use super::{LossDetector, SendQueues};
use crate::congestion::encode_timestamp;
use crate::context::EndpointContext;
use crate::link::{Link, LinkHealth, LinkId};
use crate::packet_space::{SentFrames, SentPacket};
use crate::path::{Path, PathOwner};
use crate::qlog::Trace;
use crate::wire::Ack;
use crate::{FourTuple, Instant, Side};

/// A packet that is acknowledged later than this, plus the unloaded RTT, may have arrived long before.
const MAX_ACK_LAG: Duration = Duration::from_millis(150);
/// Without a round trip on the link itself for this long, acknowledgments on other links measure its RTT.
const OWN_SAMPLE_LIFETIME: Duration = Duration::from_secs(3);

impl SentPacket {
    /// Reports the packet's acknowledgment to the `link` that carried it.
    pub(crate) fn record_delivery(&self, now: Instant, link: &mut Link) {
        if self.is_mtu_probe {
            link.mtu.on_probe_acknowledged(self.info.size);
        }
        link.mtu.on_acknowledged(self.info.time, self.info.size);
        link.on_packet_acknowledged(now, self.info);
        if self.is_in_flight {
            link.congestion.on_acknowledged(now, self.info);
        }
    }
}

/// Borrows a path that is on the link `link_id`.
pub(crate) struct PathRecovery<'a> {
    owner: PathOwner,
    path: &'a mut Path,
    link_id: LinkId,
    trace: &'a mut Trace,
}

impl<'a> PathRecovery<'a> {
    /// Returns `None` if `path` has no link, and so nothing in flight.
    pub(crate) fn new(owner: PathOwner, path: &'a mut Path, trace: &'a mut Trace) -> Option<Self> {
        Some(Self {
            owner,
            link_id: path.link_id()?,
            path,
            trace,
        })
    }

    /// Updates the link's health and RTT from the newest acknowledged packet. Returns whether that gave a sample.
    pub(crate) fn measure_link(
        &mut self,
        context: &mut EndpointContext,
        ack: &ReceivedAck<'_>,
        newest: Option<&SentPacket>,
    ) -> bool {
        let (now, path) = (context.now, &mut *self.path);
        let (delay, largest) = (ack.delay, ack.frame.largest);

        // If forwarded copies overtake every packet, their acknowledgments are the link's only RTT
        // samples.
        let is_own_link = ack.source == path.route() || path.is_raced_from(ack.source);
        // A frame that is repeated after an outage shows neither the RTT nor that the link still delivers.
        let is_current = delay <= self.owner.max_ack_delay + MAX_ACK_LAG;
        // A faster link may deliver every acknowledgment first. The late one still shows that this link
        // works.
        let overtaken = is_own_link
            .then(|| path.take_indirect_ack(largest))
            .flatten()
            .filter(|_| is_current);
        let newest = newest.map(|packet| (packet.number, packet.info.time));
        let Some((number, sent_time)) = newest.or(overtaken) else {
            return false;
        };
        if !is_own_link {
            path.record_indirect_ack(number, sent_time);
        }
        let Some(link) = context.links.get_mut(self.link_id) else {
            return false;
        };
        let may_be_raced = ack.receive_time.is_none()
            && self.owner.has_fleet_extension
            && context.side == Side::Client
            && link.rtt.has_sample();
        let has_sample = is_current
            && !may_be_raced
            && number == largest
            && (is_own_link
                || (!self.owner.has_fleet_extension
                    && now - link.health.latest_round_trip() > OWN_SAMPLE_LIFETIME))
            && sent_time >= context.last_pause_end
            && link.health.accept_rtt_sample(now, sent_time);
        // A Trenza peer acknowledges a probe on the link that carried it. Other peers may
        // never acknowledge there.
        let proves_link = is_own_link
            || (!self.owner.has_fleet_extension && link.health.state() != LinkHealth::Healthy);
        if is_own_link && is_current && number == largest && link.rtt.has_sample() {
            let excess = (now - sent_time).saturating_sub(delay + link.rtt.min());
            link.standing_delay.record_sample(now, excess);
        }
        if has_sample {
            link.rtt
                .update(now, now - sent_time, delay.min(self.owner.max_ack_delay));
            let outbound_delay =
                (ack.receive_time).map(|time| time.wrapping_sub(encode_timestamp(sent_time)));
            context.record_overload_sample(self.link_id, outbound_delay);
        }
        context.links.update_health(now, self.link_id, |health| {
            if proves_link {
                health.on_round_trip(now, sent_time)
            } else {
                health.on_delivered(now, sent_time)
            }
        });
        has_sample
    }

    /// Queues the frames of the lost packets again. Returns whether any packet was lost.
    pub(crate) fn declare_losses(
        &mut self,
        context: &mut EndpointContext,
        detector: &LossDetector,
        queues: &mut SendQueues<'_>,
    ) -> bool {
        let mut has_losses = false;
        while let Some(frames) = self.pop_lost_packet(context, detector) {
            queues.requeue_frames(self.path, &frames);
            has_losses = true;
        }
        has_losses
    }

    /// Takes all packets out of flight, and queues their frames again. That is no sign of congestion.
    pub(crate) fn discard_flight(
        &mut self,
        context: &mut EndpointContext,
        queues: &mut SendQueues<'_>,
    ) {
        while let Some(frames) = self.remove_oldest_packet(context, false) {
            queues.requeue_frames(self.path, &frames);
        }
    }

    /// Takes the oldest packet out of flight if `detector` considers it lost.
    fn pop_lost_packet(
        &mut self,
        context: &mut EndpointContext,
        detector: &LossDetector,
    ) -> Option<SentFrames> {
        let (path, link) = (&*self.path, context.links.get(self.link_id)?);
        if detector.get_loss_time(path, link) > context.now {
            return None;
        }
        let oldest = path.sent.oldest()?;
        // RFC 9000 section 9.4: packets sent to a dead address are no sign of congestion.
        let is_moving = path.has_target();
        let is_signal =
            link.is_working() && oldest.info.time >= link.health.outage_end() && !is_moving;
        // The packets that overtook it may have gone to another address. After a very long queue,
        // a packet that nothing has overtaken is also given up before it is overdue.
        if is_moving || !oldest.is_mtu_probe {
            let (now, sent_time) = (context.now, oldest.info.time);
            context.links.update_health(now, self.link_id, |health| {
                health.on_overdue(now, sent_time)
            });
        }
        self.remove_oldest_packet(context, is_signal)
    }

    /// Takes the oldest packet out of flight. `is_signal` says whether its loss tells anything about the link.
    fn remove_oldest_packet(
        &mut self,
        context: &mut EndpointContext,
        is_signal: bool,
    ) -> Option<SentFrames> {
        let (now, link, sent) = (
            context.now,
            context.links.get_mut(self.link_id)?,
            &mut self.path.sent,
        );
        let packet = sent.pop_oldest()?;
        let was_overdue = sent.is_overdue(&packet);
        let watch_duration = link
            .reordering
            .get_watch_duration(now, link.congestion.loss_rate());
        if sent.record_loss(now, &packet, watch_duration) {
            link.reordering.on_confirmed_loss();
        }
        sent.retain_lost_chunks(&packet);
        self.trace.record_lost(now, self.path.id(), packet.number);
        trace!(
            connection = self.owner.handle.slot,
            path = self.path.id().0,
            number = packet.number,
            is_signal,
            "packet lost"
        );
        let was_undersized = link.mtu.is_undersized();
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
        // Without a gap in an ACK frame, only the acknowledgment may be lost or late.
        let is_reported = self.path.sent.largest_acknowledged() > Some(packet.number);
        let is_congestion =
            is_signal && is_reported && !may_be_too_large && !link.reordering.is_loss_spurious(now);
        match (packet.is_in_flight, is_congestion) {
            (true, true) => link.congestion.on_lost(now, packet.info),
            (true, false) => link.congestion.on_discarded(packet.info),
            (false, _) => {}
        }
        (context.links).report_if_undersized(self.link_id, was_undersized);
        // The frames of an overdue packet have been queued again already.
        Some(if was_overdue {
            SentFrames::new()
        } else {
            packet.frames
        })
    }

    /// Marks the oldest pending packet as overdue, and queues its frames again. Returns its send time,
    /// unless it is an MTU probe.
    pub(crate) fn mark_overdue_packet(
        &mut self,
        context: &mut EndpointContext,
        queues: &mut SendQueues<'_>,
    ) -> Option<Instant> {
        let (now, path) = (context.now, &mut *self.path);
        let (id, packet) = (path.id(), path.sent.mark_overdue()?);
        let (sent_time, size, frames) = (packet.info.time, packet.info.size, packet.frames.clone());
        trace!(
            connection = self.owner.handle.slot,
            path = id.0,
            number = packet.number,
            "packet overdue"
        );
        if packet.is_mtu_probe {
            return None;
        }
        queues.requeue_frames(path, &frames);
        let link = context.links.get_mut(self.link_id)?;
        let was_undersized = link.mtu.is_undersized();
        link.mtu.on_missing(now, sent_time, size);
        if link.health.has_delivered_since(sent_time) {
            path.record_timeout(now, sent_time);
        }
        (context.links).report_if_undersized(self.link_id, was_undersized);
        context.links.update_health(now, self.link_id, |health| {
            health.on_overdue(now, sent_time)
        });
        Some(sent_time)
    }
}

/// An ACK frame that has been validated against the packets sent on its path.
pub(crate) struct ReceivedAck<'a> {
    pub(crate) frame: &'a Ack<'a>,
    /// The route on which the frame arrived.
    pub(crate) source: FourTuple,
    /// The decoded ACK Delay field.
    pub(crate) delay: Duration,
    /// From the preceding RECEIVE_TIME frame.
    pub(crate) receive_time: Option<u32>,
}
