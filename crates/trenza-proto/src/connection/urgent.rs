//! The packets that bypass a link's send queue: handshake, close, validation, acknowledgments and probes.

use super::Connection;
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, LinkHealth, LinkId};
use crate::{Side, Transmit};

/// A probe with this payload from a new address gives the server the amplification budget for two
/// challenges.
const RECOVERY_PROBE_PAYLOAD: usize = 12;

impl Connection {
    /// Writes the next packet that waits for no link: handshake, close, validation or acknowledgment.
    pub(crate) fn write_urgent(
        &mut self,
        context: &mut EndpointContext,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if !self.maintain_keys(context) || self.close_reason().is_some() {
            return self.write_close(context, buffer);
        }
        if let Some(transmit) = self.write_handshake(context, buffer) {
            return Some(transmit);
        }
        (0..self.paths.len()).find_map(|index| {
            self.write_validation_packet(context, index, buffer)
                .or_else(|| {
                    let is_ack_due = self.paths.get(index)?.received.deadline() <= context.now;
                    is_ack_due.then(|| self.write_ack_packet(context, index, buffer))?
                })
        })
    }

    /// Writes the link's liveness probe, which tests the base MTU if it `is_padded`.
    pub(crate) fn write_probe(
        &mut self,
        context: &mut EndpointContext,
        link: LinkId,
        is_padded: bool,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        context
            .links
            .get_mut(link)?
            .charge_bypass_packet(context.now);
        let index = self
            .paths
            .iter()
            .position(|path| path.sending_link_id() == Some(link))?;
        let length = self.write_tracked_packet(
            context,
            index,
            &mut buffer[..BASE_MTU.into()],
            |connection, context, packet| {
                connection.write_ack_request(packet);
                if is_padded {
                    return packet.pad();
                }
                connection.write_announcement(context, index, packet);
                connection
                    .borrow_acknowledger()
                    .write_own_ack(context, index, &mut packet.writer);
                if context.side == Side::Client
                    && context
                        .links
                        .get(link)
                        .is_some_and(|link| link.health.state() != LinkHealth::Healthy)
                {
                    if let Some(path) = connection.paths.get(index)
                        && !path.announcement.is_unacknowledged()
                    {
                        // If the connection ID and the address changed together, the peer needs a spare
                        // connection ID to answer.
                        connection.write_missing_id(context, path.id(), packet);
                    }
                    packet
                        .writer
                        .pad(RECOVERY_PROBE_PAYLOAD.saturating_sub(packet.writer.position()));
                }
            },
        )?;
        Some(Transmit::from_datagram(
            self.paths.get(index)?.route(),
            length,
        ))
    }

    /// Takes the connection's turn in the stall probe queue of `link`.
    pub(crate) fn write_stall_probe(
        &mut self,
        context: &mut EndpointContext,
        link: LinkId,
        is_late: bool,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let turn = self
            .borrow_stall_recovery(context)
            .take_turn(link, is_late)?;
        let index = turn.path_index;
        self.write_probe_turn(context, turn, buffer).or_else(|| {
            let is_ack_pending = self.paths.get(index)?.received.is_pending();
            is_ack_pending.then(|| self.write_due_ack(context, index, buffer))?
        })
    }
}
