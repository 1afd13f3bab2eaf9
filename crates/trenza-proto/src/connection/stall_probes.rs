//! Assembles the packets that [`crate::stall`] asks for.

use super::Connection;
use crate::context::EndpointContext;
use crate::packet::Packet;
use crate::packet_space::{SentFrame, is_awaited_control};
use crate::stall::{HEADER_LENGTH, PROBE_PACKET_SIZE, ProbeTarget};
use crate::stall_recovery::{ProbeTurn, StallRecovery};
use crate::stream::SentStreamFrame;
use crate::{ConnectionStats, Transmit};

/// After an outage, hundreds of video frames may wait to be reset.
const MAX_CONTROL_COUNT: usize = 8;

impl Connection {
    #[inline]
    pub(crate) fn borrow_stall_recovery<'a>(
        &'a mut self,
        context: &'a mut EndpointContext,
    ) -> StallRecovery<'a> {
        StallRecovery {
            now: context.now,
            has_connection_control: self.has_connection_control(),
            control_class: self.get_control_class(),
            has_single_link: self.paths.has_single_link(),
            connection: self.handle,
            peer: self.registration.peer.map(|(peer, _)| peer),
            detector: &mut self.stall_detector,
            streams: &mut self.streams,
            paths: &mut self.paths,
            links: &mut context.links,
        }
    }

    pub(super) fn write_probe_turn(
        &mut self,
        context: &mut EndpointContext,
        mut turn: ProbeTurn,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if self.borrow_stall_recovery(context).needs_control_frames() {
            self.borrow_loss_recovery()
                .requeue_in_flight(is_awaited_control);
        }
        if !self.borrow_stall_recovery(context).start_packet(&turn) {
            return None;
        }
        let index = turn.path_index;
        let fill = |connection: &mut Self,
                    context: &mut EndpointContext,
                    packet: &mut Packet<'_>| {
            connection.write_ack_request(packet);
            connection.write_announcement(context, index, packet);
            connection.write_pending_instance(context, packet);
            connection
                .borrow_acknowledger()
                .write_pending_acks(context, index, &mut packet.writer);
            connection.write_probe_targets(context, &mut turn, packet);
        };
        let link = self.paths.get(index)?.get_link(&context.links)?;
        let size = PROBE_PACKET_SIZE.min(link.mtu.current().into());
        let length = self.write_tracked_packet(context, index, &mut buffer[..size], fill)?;
        self.borrow_stall_recovery(context)
            .finish_packet(&turn, length);
        Some(Transmit::from_datagram(
            self.paths.get(index)?.route(),
            length,
        ))
    }

    /// Writes the pending targets of the turn's path as far as they fit.
    fn write_probe_targets(
        &mut self,
        context: &mut EndpointContext,
        turn: &mut ProbeTurn,
        packet: &mut Packet<'_>,
    ) {
        let mut stats = ConnectionStats::default();
        while let Some(path) = self.paths.get(turn.path_index)
            && let Some(probe) = self.stall_detector.pop_pending(path.id())
        {
            match probe.target {
                ProbeTarget::Stream(id) => {
                    let mut recovery = self.borrow_stall_recovery(context);
                    recovery.write_stream(turn, probe, id, &mut packet.writer, |written| {
                        tracing::trace!(stream = ?id, offset = written.chunk.offset, "stall probe");
                        packet
                            .frames
                            .push(SentFrame::Stream(SentStreamFrame::Data(written.chunk)));
                        stats.add(written.count_bytes());
                    });
                }
                ProbeTarget::Control if self.streams.has_awaited_control() => {
                    self.write_stream_controls(MAX_CONTROL_COUNT, packet)
                }
                ProbeTarget::Control => self.write_control_frames(context, packet),
            }
            if packet.writer.remaining() < HEADER_LENGTH as usize {
                break;
            }
        }
        self.stats.add(stats);
        context.stats.payload.add(stats);
    }

    /// Server: replaces a challenge's padding with the next bytes of stalled streams, which then need
    /// not wait for the response. They stay pending, since the address may be forged.
    pub(super) fn write_stalled_copies(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        // A probing packet does not say which classes its link may carry.
        let path = self
            .paths
            .get(index)
            .filter(|path| path.is_latest_non_probing());
        let Some(classes) = path.and_then(|path| self.ids.get_peer_classes(path.id())) else {
            return;
        };
        let chunks = self
            .borrow_stall_recovery(context)
            .write_untracked_copies(classes, &mut packet.writer);
        for written in &chunks {
            self.stats.add(written.count_bytes());
            context.stats.payload.add(written.count_bytes());
        }
        if !chunks.is_empty() {
            self.write_ack_request(packet);
        }
    }
}
