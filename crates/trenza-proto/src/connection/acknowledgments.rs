//! Which path carries which acknowledgment.
//!
//! An acknowledgment returns on its own path while that works, so that it measures one link. Those of
//! paths with few packets also ride on any link that is no slower: a feed that is sent on two paths
//! then costs the server one packet for both.

use std::time::Duration;

use super::Connection;
use super::packet::{Packet, SHORT_PACKET_OVERHEAD};
use crate::congestion::encode_timestamp;
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, LinkHealth};
use crate::recovery::MAX_ACK_DELAY;
use crate::scheduler::Ranking;
use crate::wire::Frame;
use crate::{Class, Instant, InterfaceConfig, PathId, Side, Transmit};

/// An acknowledgment may take a link whose RTT is this much longer than its own link's.
const ACK_PATH_RTT_TOLERANCE: Duration = Duration::from_millis(4);
/// Holds a RECEIVE_TIME frame and any ACK frame of one range, so that the two are never parted.
const TIMED_ACK_ROOM: usize = 48;

/// A busy server lets this many times the requested number of packets share an acknowledgment.
const BATCH_THRESHOLD_FACTOR: u32 = 3;
/// A busy server's timers may be this late, which `max_ack_delay` includes (RFC 9000 section 18.2).
const BATCH_TIMER_DELAY: Duration = Duration::from_millis(4);
/// A busy server pads shorter payloads to this length, since a segmented message needs equal datagrams.
const BATCH_PAYLOAD_LENGTH: usize = 62;

impl Connection {
    /// Notes a packet that the path at `index` has to acknowledge.
    pub(super) fn record_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        number: u64,
        is_ack_eliciting: bool,
        payload_length: usize,
    ) {
        let (is_batching, mut policy) = (self.is_batching(context), self.peer.ack_policy);
        if is_batching {
            policy.threshold *= BATCH_THRESHOLD_FACTOR;
        }
        policy.max_delay = self
            .create_ack_delay(policy.max_delay)
            .get_for_size(payload_length + SHORT_PACKET_OVERHEAD);
        if is_batching && policy.max_delay > MAX_ACK_DELAY {
            policy.max_delay -= BATCH_TIMER_DELAY;
        }
        let received = &mut self.paths[index].received;
        let previous_deadline = received.deadline();
        let is_isolated = received.is_isolated(context.now);
        received.insert(context.now, number, is_ack_eliciting, policy);
        received.record_payload_length(payload_length);
        let (deadline, path) = (received.deadline(), &mut self.paths[index]);
        if !is_ack_eliciting || deadline <= context.now || context.side == Side::Client {
            return;
        }
        let Some(link) = path.link_id().filter(|_| deadline < previous_deadline) else {
            return;
        };
        let member = (self.handle.slot, path.id());
        if std::mem::take(&mut path.is_ack_grouped) {
            context.ack_groups.remove_member(link, member);
        }
        if is_batching || (is_isolated && context.links[link].members.len() > 1) {
            path.is_ack_grouped = true;
            context.ack_groups.add_member(link, deadline, member);
        }
    }

    /// Lets the link's waiting acknowledgments follow `packet` in the same segmented message.
    pub(super) fn join_ack_group(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        let (path, length) = (&self.paths[index], packet.writer.position());
        let Some(link) = path
            .link_id()
            .filter(|_| length > 0 && self.is_batching(context))
        else {
            return;
        };
        if path.policy() == InterfaceConfig::default() {
            let (_, number_length) = path.sent.peek_number();
            let padding = BATCH_PAYLOAD_LENGTH.saturating_sub(number_length + length);
            packet.writer.pad(padding.min(packet.writer.remaining()));
        }
        context.ack_groups.expire_early(link, context.now);
    }

    /// Sends the acknowledgment of path `id`, whose group is due. Also returns whether that has
    /// changed only the receiver's state.
    pub(crate) fn write_grouped_ack(
        &mut self,
        context: &mut EndpointContext,
        id: PathId,
        buffer: &mut [u8],
    ) -> (Option<Transmit>, bool) {
        let Some(index) = self.find_path(id) else {
            return (None, true);
        };
        let path = &mut self.paths[index];
        if !std::mem::take(&mut path.is_ack_grouped) || !path.received.is_pending() {
            return (None, true);
        }
        path.received.request_ack(context.now);
        if !self.is_established() || !self.maintain_keys(context) {
            return (None, false);
        }
        let (route, sent_count) = (self.paths[index].route(), self.paths[index].sent.len());
        let transmit = self.write_ack_packet(context, index, buffer);
        let path = &self.paths[index];
        let is_ack_only = transmit
            .as_ref()
            .is_some_and(|transmit| transmit.route == route)
            && path.sent.len() == sent_count
            && !path.received.is_pending()
            && path.checks.is_none();
        (transmit, is_ack_only)
    }

    /// Sends the acknowledgment that is due on the path at `index`. It bypasses congestion control.
    pub(super) fn write_ack_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if self.peer.fleet_extension && self.borrow_stall_recovery(context).queue_ack(index) {
            return None;
        }
        self.write_due_ack(context, index, buffer)
    }

    pub(super) fn write_due_ack(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if let Some(checks) = self.paths[index]
            .checks
            .as_mut()
            .filter(|_| context.side == Side::Server)
        {
            // The peer may be at the new address only, and would stall without acknowledgments.
            checks.candidates.iter_mut().for_each(|candidate| {
                candidate.is_ack_due = candidate.is_target && candidate.validation.is_some()
            });
        }
        let ack_path_index = self.select_ack_path(context, index);
        if ack_path_index == Some(index)
            && let Some(turn) = self
                .borrow_stall_recovery(context)
                .take_turn_with_ack(index)
            && let Some(transmit) = self.write_probe_turn(context, turn, buffer)
        {
            return Some(transmit);
        }
        let length = ack_path_index.and_then(|ack_path_index| {
            self.write_tracked_packet(
                context,
                ack_path_index,
                &mut buffer[..BASE_MTU.into()],
                |connection, context, packet| {
                    if ack_path_index != index {
                        connection.write_ack_frame(context, index, packet);
                    }
                    connection.write_pending_acks(context, ack_path_index, packet);
                    connection.request_link_sample(context, ack_path_index, packet);
                },
            )
        });
        let path = &mut self.paths[index];
        if path.received.is_pending() {
            self.streams.release_events();
            path.received.cancel_ack();
        }
        // A suspect link has usually lost only one packet, and the other path may be much slower.
        if ack_path_index != Some(index) && path.get_working_link(&context.links).is_some() {
            path.received.request_ack(context.now);
            path.is_ack_pinned = true;
        }
        Some(Transmit::from_datagram(
            self.paths[ack_path_index?].route(),
            length?,
        ))
    }

    /// Acknowledges again after an outage of the only link. The peer would otherwise spend a round trip
    /// on resending bytes that have arrived.
    pub(super) fn repeat_lost_acks(&mut self, context: &EndpointContext) {
        if !self.has_single_link {
            return;
        }
        for path in &mut self.paths {
            let last_ack_time = path.received.last_ack_time();
            if path
                .get_working_link(&context.links)
                .is_some_and(|link| link.health.is_in_outage(last_ack_time))
                && last_ack_time > Instant::ZERO
            {
                path.received.request_ack(context.now);
                path.is_ack_pinned = true;
            }
        }
    }

    fn select_ack_path(&self, context: &EndpointContext, index: usize) -> Option<usize> {
        let path = &self.paths[index];
        let health = path
            .sending_link_id()
            .map(|link| context.links[link].health.state());
        if matches!(health, Some(LinkHealth::Healthy | LinkHealth::Unproven))
            || (health.is_some() && path.is_ack_pinned)
        {
            return Some(index);
        }
        let best =
            Ranking::for_control(context.now, &self.paths, &context.links, Class::Realtime).best();
        best.map(|choice| choice.path_index)
            .or(health.map(|_| index))
    }

    /// A server that only receives would never learn its links' RTT, or that one has failed.
    fn request_link_sample(
        &self,
        context: &mut EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        let Some(link) = self.paths[index]
            .link_id()
            .map(|link| &mut context.links[link])
        else {
            return;
        };
        if context.side == Side::Server && link.health.needs_sample(context.now) {
            link.health.on_probe_sent(context.now);
            self.write_ack_request(packet);
            link.congestion.on_app_limited();
        }
    }

    /// Adds the pending acknowledgments that may ride on the path at `ack_path_index`.
    pub(super) fn write_pending_acks(
        &mut self,
        context: &EndpointContext,
        ack_path_index: usize,
        packet: &mut Packet<'_>,
    ) {
        // Offset reports precede the ACK frame, so that the peer does not count acknowledged duplicates
        // as progress.
        self.streams.write_reports(&mut packet.writer);
        self.write_own_ack(context, ack_path_index, packet);
        let Some(ack_link) = self.paths[ack_path_index]
            .link_id()
            .map(|link| &context.links[link])
        else {
            return;
        };
        for index in (0..self.paths.len()).filter(|index| *index != ack_path_index) {
            self.repeat_ack(context, index, packet);
            let path = &self.paths[index];
            if !path.received.is_pending()
                || !path.received.is_sparse()
                || path.is_ack_pinned
                // A backup carries data only when the regular links are too weak to rely on.
                || path.policy().backup
                || path.checks.is_some()
            {
                continue;
            }
            let is_no_slower =
                |link| ack_link.rtt.min() <= context.links[link].rtt.min() + ACK_PATH_RTT_TOLERANCE;
            if ack_link.health.state() == LinkHealth::Healthy
                && path.link_id().is_none_or(is_no_slower)
            {
                self.write_ack_frame(context, index, packet);
            }
        }
    }

    /// If a path has failed towards the sender only, the sender would otherwise resend a whole window
    /// of delivered bytes, which takes seconds on a slow link.
    fn repeat_ack(&mut self, context: &EndpointContext, index: usize, packet: &mut Packet<'_>) {
        let id = self.encode_path_id(self.paths[index].id());
        let path = &mut self.paths[index];
        let link = path.link_id();
        if path.received.take_repeat(context.now, || {
            link.map_or(Duration::ZERO, |link| context.links[link].one_way_delay())
        }) {
            path.received
                .write_copy(context.now, id, true, &mut packet.writer);
        }
    }

    /// Returns whether an acknowledgment was pending and fitted.
    pub(super) fn write_own_ack(
        &mut self,
        context: &EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) -> bool {
        let received = &self.paths[index].received;
        if !received.is_pending() {
            return false;
        }
        if self.peer.fleet_extension
            && !self.paths[index].is_latest_raced
            && packet.writer.remaining() >= TIMED_ACK_ROOM
        {
            packet
                .writer
                .put_frame(&Frame::ReceiveTime(encode_timestamp(
                    received.largest_time(),
                )));
        }
        self.write_ack_frame(context, index, packet)
    }

    fn write_ack_frame(
        &mut self,
        context: &EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) -> bool {
        let id = self.encode_path_id(self.paths[index].id());
        self.streams.release_events();
        let path = &mut self.paths[index];
        let answers_probe = std::mem::take(&mut path.is_ack_pinned);
        path.received
            .write_ack(context.now, id, answers_probe, &mut packet.writer)
    }
}
