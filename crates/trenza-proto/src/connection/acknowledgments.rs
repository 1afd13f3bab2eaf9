//! Assembles the packets that the [`Acknowledger`](crate::recovery::Acknowledger) asks for. They bypass
//! congestion control.

use super::{Connection, UpdateScope};
use crate::context::EndpointContext;
use crate::link::BASE_MTU;
use crate::packet::Packet;
use crate::{PathId, Side, Transmit};

impl Connection {
    /// Sends the acknowledgment of path `id`, whose group is due.
    pub(crate) fn write_grouped_ack(
        &mut self,
        context: &mut EndpointContext,
        id: PathId,
        buffer: &mut [u8],
    ) -> (Option<Transmit>, UpdateScope) {
        let Some(index) = self.borrow_acknowledger().on_group_expired(context.now, id) else {
            return (None, UpdateScope::Receiver);
        };
        if !self.is_established() || !self.maintain_keys(context) {
            return (None, UpdateScope::Connection);
        }
        let previous = self
            .paths
            .get(index)
            .map(|path| (path.route(), path.sent.len()));
        let transmit = self.write_ack_packet(context, index, buffer);
        let scope = match (&transmit, self.paths.get(index)) {
            // The packet took the path itself, is not in flight, and has left nothing to send.
            (Some(transmit), Some(path))
                if previous == Some((transmit.route, path.sent.len()))
                    && !path.received.is_pending()
                    && !path.is_validating() =>
            {
                UpdateScope::Receiver
            }
            _ => UpdateScope::Connection,
        };
        (transmit, scope)
    }

    /// Sends the acknowledgment that is due on the path at `index`, unless it has to wait for stall probes.
    pub(super) fn write_ack_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if self.peer.fleet_extension
            && !self.has_reset_answer()
            && self.borrow_stall_recovery(context).queue_ack(index)
        {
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
        let ack_path_index = self.borrow_acknowledger().start_due_ack(context, index);
        if ack_path_index == Some(index)
            && !self.has_reset_answer()
            && let Some(turn) = self
                .borrow_stall_recovery(context)
                .take_turn_with_ack(index)
            && let Some(transmit) = self.write_probe_turn(context, turn, buffer)
        {
            return Some(transmit);
        }
        let length = ack_path_index.and_then(|ack_path_index| {
            let fill =
                |connection: &mut Self, context: &mut EndpointContext, packet: &mut Packet<'_>| {
                    let mut acknowledger = connection.borrow_acknowledger();
                    if ack_path_index != index {
                        acknowledger.write_indirect_ack(context.now, index, &mut packet.writer);
                    }
                    acknowledger.write_pending_acks(context, ack_path_index, &mut packet.writer);
                    connection.request_link_sample(context, ack_path_index, packet);
                    connection.write_reset_answers(context, packet);
                };
            self.write_tracked_packet(
                context,
                ack_path_index,
                &mut buffer[..BASE_MTU.into()],
                fill,
            )
        });
        self.borrow_acknowledger()
            .finish_due_ack(context, index, ack_path_index);
        Some(Transmit::from_datagram(
            self.paths.get(ack_path_index?)?.route(),
            length?,
        ))
    }

    /// A server that only receives would never learn its links' RTT, or that one has failed.
    fn request_link_sample(
        &self,
        context: &mut EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        if context.side == Side::Server
            && let Some(path) = self.paths.get(index)
            && let Some(link) = path.get_link_mut(&mut context.links)
            && let received_bytes = link.received_bytes()
            && link.health.start_due_sample(context.now, received_bytes)
        {
            self.write_ack_request(packet);
            link.congestion.on_app_limited();
        }
    }
}
