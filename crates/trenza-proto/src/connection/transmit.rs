//! Fills the packets of a connection's turn in a link's send queue.

use tracing::trace;

use super::Connection;
use crate::context::EndpointContext;
use crate::crypto::SHORT_PACKET_OVERHEAD;
use crate::link::{BASE_MTU, LinkHealth, LinkId};
use crate::packet::Packet;
use crate::scheduler::SendOpportunity;
use crate::{Class, Transmit};

/// An IPv6 header is this much longer than an IPv4 header.
const IPV6_EXTRA_HEADER: u16 = 20;
/// A packet with less room left is padded, so that the next can share its segmentation batch.
const MAX_BATCH_PADDING: usize = 32;

impl Connection {
    /// Takes the connection's turn for `class` on `link`: up to `max_segments` packets of equal size.
    pub(crate) fn write_data(
        &mut self,
        context: &mut EndpointContext,
        link: LinkId,
        class: Class,
        buffer: &mut [u8],
        max_segments: usize,
    ) -> Option<Transmit> {
        if let Some(transmit) = self.write_queued_handshake(context, link, class, buffer) {
            return Some(transmit);
        }
        let turn = self.borrow_scheduler().take_turn(context, link, class)?;
        if !self.maintain_keys(context) {
            return None;
        }
        let index = turn.path_index;
        let route = self.paths.get(index)?.route();
        if let Some(length) = self.write_mtu_probe(context, &turn, buffer) {
            return Some(Transmit::from_datagram(route, length));
        }
        let mtu = context.links.get(link)?.mtu.current();
        let segment_size = usize::from(mtu.min(self.peer.max_udp_payload)).min(buffer.len());

        let mut length = 0;
        for segment in buffer.chunks_exact_mut(segment_size).take(max_segments) {
            let fill =
                |connection: &mut Self, context: &mut EndpointContext, packet: &mut Packet<'_>| {
                    connection.fill_packet(context, &turn, packet)
                };
            let Some(packet_length) = self.write_tracked_packet(context, index, segment, fill)
            else {
                break;
            };
            length += packet_length;
            if packet_length < segment_size {
                break;
            }
        }
        trace!(
            connection = self.handle.slot,
            path = turn.path.0,
            ?class,
            length,
            "data sent"
        );
        (length > 0).then_some(Transmit {
            route,
            length,
            segment_size: segment_size.min(length),
        })
    }

    fn write_mtu_probe(
        &mut self,
        context: &mut EndpointContext,
        turn: &SendOpportunity,
        buffer: &mut [u8],
    ) -> Option<usize> {
        let link = context.links.get_mut(turn.link)?;
        let header_extra = if link.route().remote.is_ipv6() {
            IPV6_EXTRA_HEADER
        } else {
            0
        };
        let limit = context
            .config
            .max_udp_payload
            .saturating_sub(header_extra)
            .min(self.peer.max_udp_payload);
        let size = usize::from(link.mtu.next_probe_size(context.now, limit)?);
        if !self
            .borrow_scheduler()
            .has_full_packet(turn, link.mtu.current())
            || link.restart_limiter.is_active()
            || size > buffer.len()
            || link.health.state() != LinkHealth::Healthy
        {
            return None;
        }
        link.mtu.on_probe_sent();
        self.write_tracked_packet(
            context,
            turn.path_index,
            &mut buffer[..size],
            |connection, _, packet| {
                connection.write_ack_request(packet);
                packet.pad();
            },
        )
    }

    fn fill_packet(
        &mut self,
        context: &mut EndpointContext,
        turn: &SendOpportunity,
        packet: &mut Packet<'_>,
    ) {
        let index = turn.path_index;
        let plan = self
            .borrow_scheduler()
            .plan_packet(context, turn, packet.writer.remaining());
        let has_control = self.find_control_path(context) == Some(index);
        let path = self.paths.get(index);
        if plan.is_empty()
            && !has_control
            && !path.is_some_and(|path| path.can_announce(&context.links))
        {
            return;
        }
        self.write_announcement(context, index, packet);
        self.borrow_acknowledger()
            .write_pending_acks(context, index, &mut packet.writer);
        if plan.takes_backlog()
            && let Some(link) = context.links.get(turn.link)
            && self
                .ack_frequency
                .needs_prompt_ack(context, link, self.paths.has_single_link())
        {
            self.write_ack_request(packet);
        }
        if self.borrow_scheduler().has_stream_data(turn, &plan) {
            self.write_pending_instance(context, packet);
        }
        if has_control {
            self.write_control_frames(context, packet);
        }
        let stats = self
            .borrow_scheduler()
            .write_frames(context, turn, &plan, packet);
        if packet.writer.remaining() < MAX_BATCH_PADDING {
            packet.pad();
        }
        self.stats.add(stats);
        context.stats.payload.add(stats);
    }

    /// The largest datagram that fits a packet on any path, so that it survives a failover.
    pub(super) fn get_max_datagram_size(&self) -> Option<usize> {
        const FRAME_HEADER: usize = 3;
        // Leaves room for an IMMEDIATE_ACK frame.
        let packet_room = usize::from(BASE_MTU) - SHORT_PACKET_OVERHEAD - 1;
        Some(
            usize::from(self.peer.max_datagram_frame?)
                .min(packet_room)
                .saturating_sub(FRAME_HEADER),
        )
    }
}
