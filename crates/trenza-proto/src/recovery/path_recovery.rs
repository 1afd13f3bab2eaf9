//! What a path's acknowledged, overdue and lost packets mean for its link (RFC 9002 sections 5 and 6).
//!
//! It returns the frames to send again, and leaves queueing them to the connection.

use std::time::Duration;

use tracing::trace;

use super::{LossDetector, SentFrames};
use crate::context::EndpointContext;
use crate::link::{LinkHealth, LinkId};
use crate::path::{Path, PathOwner};
use crate::qlog::Trace;
use crate::wire::Ack;
use crate::{FourTuple, Instant, Side};

/// A packet that is acknowledged later than this, plus the unloaded RTT, may have arrived long before.
const MAX_ACK_LAG: Duration = Duration::from_millis(150);
/// Without a round trip on the link itself for this long, acknowledgments on other links measure its RTT.
const OWN_SAMPLE_LIFETIME: Duration = Duration::from_secs(3);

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

        source: FourTuple,
        ack: &Ack<'_>,
        ack_delay_exponent: u8,
        newest: Option<(u64, Instant)>,
        is_timed: bool,
    ) -> bool {
        let (now, path) = (context.now, &mut *self.path);

        // If forwarded copies overtake every packet, their acknowledgments are the link's only RTT
        // samples.
        let is_raced_copy = path
            .checks
            .as_ref()
            .is_some_and(|checks| checks.is_raced && checks.find_candidate(source).is_some());
        let is_own_link = source == path.route() || is_raced_copy;
        let delay = Duration::from_micros(ack.delay.saturating_mul(1 << ack_delay_exponent));
        // A frame that is repeated after an outage shows neither the RTT nor that the link still delivers.
        let is_current = delay <= self.owner.max_ack_delay + MAX_ACK_LAG;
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
        let link = &mut context.links[self.link_id];
        let may_be_raced = !is_timed
            && self.owner.has_fleet_extension
            && context.side == Side::Client
            && link.rtt.has_sample();
        let has_sample = is_current
            && !may_be_raced
            && number == ack.largest
            && (is_own_link
                || (!self.owner.has_fleet_extension
                    && now - link.health.latest_round_trip() > OWN_SAMPLE_LIFETIME))
            && sent_time >= context.last_pause_end
            && link.health.accept_rtt_sample(now, sent_time);
        if has_sample {
            link.rtt
                .update(now, now - sent_time, delay.min(self.owner.max_ack_delay));
            context.record_overload_sample(self.link_id);
        }
        let link = &context.links[self.link_id];
        // A Trenza peer acknowledges a probe on the link that carried it. Other peers may
        // never acknowledge there.
        let proves_link = is_own_link
            || (!self.owner.has_fleet_extension && link.health.state() != LinkHealth::Healthy);
        context.links.update_health(now, self.link_id, |health| {
            if proves_link {
                health.on_round_trip(now, sent_time)
            } else {
                health.on_delivered(now, sent_time)
            }
        });
        has_sample
    }

    /// Takes the oldest packet out of flight if `detector` considers it lost.
    pub(crate) fn pop_lost_packet(
        &mut self,
        context: &mut EndpointContext,
        detector: &LossDetector,
    ) -> Option<SentFrames> {
        let (path, link) = (&*self.path, &context.links[self.link_id]);
        if detector.get_loss_time(path, link) > context.now {
            return None;
        }
        let oldest = path.sent.oldest()?;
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
            context.links.update_health(now, self.link_id, |health| {
                health.on_overdue(now, sent_time)
            });
        }
        self.remove_oldest_packet(context, is_signal)
    }

    /// Takes the oldest packet out of flight. `is_signal` says whether its loss tells anything about the link.
    pub(crate) fn remove_oldest_packet(
        &mut self,
        context: &mut EndpointContext,

        is_signal: bool,
    ) -> Option<SentFrames> {
        let (now, link, sent) = (
            context.now,
            &mut context.links[self.link_id],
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
        // The frames of an overdue packet have been queued again already.
        Some(if was_overdue {
            SentFrames::new()
        } else {
            packet.frames
        })
    }

    /// Marks the oldest pending packet as overdue. Returns its send time and frames, unless it is an MTU probe.
    pub(crate) fn mark_overdue_packet(
        &mut self,
        context: &mut EndpointContext,
    ) -> Option<(Instant, SentFrames)> {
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
        let link = &mut context.links[self.link_id];
        link.mtu.on_missing(now, sent_time, size);
        if link.health.has_delivered_since(sent_time) && sent_time >= path.last_timeout {
            path.timeout_count = path.timeout_count.saturating_add(1);
            path.last_timeout = now;
        }
        context.links.update_health(now, self.link_id, |health| {
            health.on_overdue(now, sent_time)
        });
        Some((sent_time, frames))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::congestion::SentInfo;
    use crate::connection_id::IdCodec;
    use crate::control::Control;
    use crate::recovery::{SentFrame, SentPacket};
    use crate::{ConnectionHandle, InterfaceId, PathId};

    /// Runs `test` on a path that has two packets of 100 bytes in flight, each with one frame.
    fn run_with_recovery(test: impl FnOnce(PathRecovery<'_>, &mut EndpointContext)) {
        let mut context = EndpointContext::new(
            Side::Server,
            Default::default(),
            IdCodec::for_client(&[0; 32]),
            [0; 32],
        );
        let owner = PathOwner {
            handle: ConnectionHandle { slot: 0, serial: 0 },
            peer: None,
            has_fleet_extension: true,
            max_ack_delay: Duration::ZERO,
        };
        let route = FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: ([127, 0, 0, 1], 4433).into(),
        };
        let link = context
            .links
            .insert(owner.create_server_link(&context, 0, route));
        let mut path = Path::new(PathId(0), route);
        path.membership = context.links.join(link, owner.handle);
        for number in 0..2 {
            let state = context.links[link].congestion.on_sent(context.now, 100);
            path.sent.push(SentPacket {
                number,
                info: SentInfo {
                    time: context.now,
                    size: 100,
                    state,
                },
                is_in_flight: true,
                frames: [SentFrame::Control(Control::Ping)].into(),
                key_generation: 0,
                requests_immediate_ack: false,
                is_mtu_probe: false,
            });
        }
        test(
            PathRecovery::new(owner, &mut path, &mut Trace::default()).unwrap(),
            &mut context,
        );
    }

    #[test]
    fn overdue_packet_stays_in_the_window_until_it_is_removed() {
        run_with_recovery(|mut recovery, context| {
            recovery.mark_overdue_packet(context);
            assert_eq!(
                context.links[recovery.link_id].congestion.bytes_in_flight(),
                200
            );
            recovery.remove_oldest_packet(context, false);
            assert_eq!(
                context.links[recovery.link_id].congestion.bytes_in_flight(),
                100
            );
        });
    }

    #[test]
    fn each_frame_is_returned_once() {
        run_with_recovery(|mut recovery, context| {
            assert_eq!(recovery.mark_overdue_packet(context).unwrap().1.len(), 1);
            let frame_counts = [(); 3].map(|()| {
                recovery
                    .remove_oldest_packet(context, true)
                    .map(|frames| frames.len())
            });
            assert_eq!(frame_counts, [Some(0), Some(1), None]);
        });
    }
}
