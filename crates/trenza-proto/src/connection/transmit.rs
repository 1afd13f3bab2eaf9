//! Fills the packets of a connection's turn in a link's send queue.

use tracing::trace;

use super::Connection;
use super::packet::Packet;
use super::schedule::can_announce;
use crate::context::EndpointContext;
use crate::crypto::SHORT_PACKET_OVERHEAD;
use crate::link::{BASE_MTU, LinkHealth, LinkId};
use crate::recovery::SentFrame;
use crate::scheduler::Ranking;
use crate::stream::{ChunkRequest, SentStreamFrame};
use crate::{Class, ConnectionStats, Transmit};

/// An IPv6 header is this much longer than an IPv4 header.
const IPV6_EXTRA_HEADER: u16 = 20;
/// About the bytes of a packet that are not stream data: header, tag, STREAM frame header and an ACK.
const STREAM_PACKET_OVERHEAD: u64 = 64;
/// A packet with less room left is padded, so that the next can share its segmentation batch.
const MAX_BATCH_PADDING: usize = 32;

/// A connection's opportunity to send on one link.
struct SendOpportunity {
    index: usize,
    link: LinkId,
    class: Class,
    ranking: Ranking,
}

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
        let index = self
            .paths
            .iter_mut()
            .position(|path| path.take_turn(link, class))?;
        if !self.maintain_keys(context) {
            return None;
        }
        let turn = SendOpportunity {
            index,
            link,
            class,
            ranking: Ranking::for_data(context.now, &self.paths, &context.links, class),
        };
        let (id, route) = self
            .paths
            .get(index)
            .map(|path| (path.id(), path.route()))?;
        if let Some(length) = self.write_mtu_probe(context, &turn, buffer) {
            return Some(Transmit::from_datagram(route, length));
        }
        let segment_size = usize::from(
            context
                .links
                .get(link)?
                .mtu
                .current()
                .min(self.peer.max_udp_payload),
        )
        .min(buffer.len());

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
            path = id.0,
            ?class,
            length,
            "data sent"
        );
        context
            .links
            .get_mut(link)?
            .reservation
            .on_data_sent(class, length);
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
        let has_full_packet = self.get_backlog(turn.class) + STREAM_PACKET_OVERHEAD
            > link.mtu.current().into()
            && turn.ranking.find_rank(turn.index).is_some()
            && !self.is_mirror_path(turn.index, turn.class);
        if !has_full_packet
            || link.restart_limiter.is_active()
            || size > buffer.len()
            || link.health.state() != LinkHealth::Healthy
        {
            return None;
        }
        link.mtu.on_probe_sent();
        self.write_tracked_packet(
            context,
            turn.index,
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
        let (index, class) = (turn.index, turn.class);
        let rank = turn.ranking.find_rank(index);
        let skip = rank.and_then(|rank| self.find_skip(context, &turn.ranking, rank, class));
        let has_control = self.find_control_path(context) == Some(index);
        let Some(path) = self.paths.get(index) else {
            return;
        };
        let (id, must_announce) = (path.id(), can_announce(context, path));
        let has_copies = self
            .redundancy
            .copies()
            .iter()
            .any(|(path, chunk)| *path == id && chunk.class == class);
        let has_mirrored =
            class == Class::Realtime && self.find_waiting_mirror(context.now) == Some(index);
        if skip.is_none() && !has_mirrored && !has_control && !has_copies && !must_announce {
            return;
        }
        let empty_room = packet.writer.remaining();
        self.write_announcement(context, index, packet);
        self.borrow_acknowledger()
            .write_pending_acks(context, index, &mut packet.writer);
        if skip.is_some()
            && let Some(link) = context.links.get(turn.link)
            && self
                .ack_frequency
                .needs_prompt_ack(context, link, self.paths.has_single_link())
        {
            self.write_ack_request(packet);
        }
        if has_copies || has_mirrored || (skip.is_some() && self.streams.backlog(class) > 0) {
            self.write_pending_instance(context, packet);
        }
        if has_control {
            self.write_control_frames(context, packet);
        }
        let mut stats = if has_copies {
            self.write_copies(id, class, packet)
        } else {
            ConnectionStats::default()
        };
        if has_mirrored && let Some(link) = context.links.get(turn.link) {
            stats.add(self.write_mirrored(context.now, link, packet));
        }
        if let (Some(rank), Some(skip)) = (rank, skip) {
            while self
                .datagrams
                .write_next(context.now, class, &mut packet.writer, empty_room)
                .is_some()
            {
                packet.is_ack_eliciting = true;
            }
            if !self.is_mirror_path(index, class) {
                stats.add(self.write_chunks(context, turn, rank, skip, packet));
            }
        }
        if packet.writer.remaining() < MAX_BATCH_PADDING {
            packet.pad();
        }
        self.stats.add(stats);
        context.stats.payload.add(stats);
    }

    fn write_chunks(
        &mut self,
        context: &EndpointContext,
        turn: &SendOpportunity,
        rank: usize,
        skip: u64,
        packet: &mut Packet<'_>,
    ) -> ConnectionStats {
        let mut stats = ConnectionStats::default();
        let repeat = self.select_repeat_count(context, &turn.ranking, turn.class);
        while let Some(written) = self.streams.write_chunk(
            ChunkRequest {
                class: turn.class,
                skip,
                repeat,
            },
            &mut packet.writer,
        ) {
            stats.add(written.count_bytes());
            packet
                .frames
                .push(SentFrame::Stream(SentStreamFrame::Data(written.chunk)));
            self.plan_copies(context, &turn.ranking, rank, &written);
        }
        stats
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
