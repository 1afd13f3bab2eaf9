//! 1-RTT packets: decryption, duplicates, and the dispatch of their frames and source address.

use super::{Connection, Phase, UpdateScope};
use crate::connection_id::LocalId;
use crate::context::EndpointContext;
use crate::crypto::{Level, OpenError, Opened};
use crate::path::PacketSource;
use crate::qlog::PacketId;
use crate::wire::{Frame, Frames};
use crate::{ConnectionError, FourTuple, Side};

/// The packet whose frames are being handled.
pub(super) struct Arrival {
    pub(super) path_index: usize,
    pub(super) route: FourTuple,
    pub(super) packet_length: usize,
    /// Cleared by a frame that could not be stored; the packet is then not acknowledged.
    pub(super) is_stored: bool,
    /// From a RECEIVE_TIME frame, for the next ACK frame.
    pub(super) receive_time: Option<u32>,
    /// An IMMEDIATE_ACK frame has been handled. A stall probe starts with one.
    pub(super) requests_immediate_ack: bool,
    /// Each step that changes more than the receiver's state widens this, so the fast path for stream
    /// data has no conditions of its own.
    pub(super) scope: UpdateScope,
    is_ack_eliciting: bool,
    /// Whether the packet has only probing frames (RFC 9000 section 9.1).
    is_probing: bool,
}

/// The result of handling a packet.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Reception {
    /// It could not be authenticated, and so may be a stateless reset.
    Dropped,
    Accepted(UpdateScope),
}

impl Connection {
    pub(crate) fn handle_short_packet(
        &mut self,
        context: &mut EndpointContext,
        route: FourTuple,
        local: LocalId,
        packet: &mut [u8],
        number_offset: usize,
    ) -> Reception {
        let index = self.paths.find_index(local.path);
        let path = index.and_then(|index| self.paths.get(index));
        let is_admitted = match (context.side, path) {
            // RFC 9001 section 5.7.
            _ if matches!(self.phase, Phase::Handshaking) => false,
            (Side::Server, Some(_)) => true,
            (Side::Server, None) => self.ids.is_unused(local.path),
            // RFC 9000 section 9: a client discards packets from an unknown server address.
            (Side::Client, path) => path.is_some_and(|path| path.is_known_source(route)),
        };
        let Some(keys) = self.keys.as_mut().filter(|_| is_admitted) else {
            return Reception::Dropped;
        };
        let expected_number = path.map_or(0, |path| path.received.next_expected());
        let result = match keys.open(
            context.now,
            packet,
            number_offset,
            local.path,
            expected_number,
        ) {
            Err(OpenError::Undecryptable) => return Reception::Dropped,
            _ if self.close_reason().is_some() => {
                self.on_packet_while_closing();
                Ok(UpdateScope::Connection)
            }
            Err(OpenError::Fatal(error)) => Err(error.into()),
            Ok(opened) => {
                let source = PacketSource {
                    route,
                    local_sequence: local.sequence as u32,
                    is_duplicate: path
                        .is_some_and(|path| path.received.is_duplicate(opened.number)),
                };
                let index = index.unwrap_or_else(|| {
                    self.borrow_path_manager()
                        .accept_path(context, local.path, source)
                });
                let id = PacketId(Level::Application, local.path, opened.number);
                self.handle_opened_packet(context, index, source, id, packet, opened)
            }
        };
        Reception::Accepted(result.unwrap_or_else(|error| {
            self.close(context, error);
            UpdateScope::Connection
        }))
    }

    fn handle_opened_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        source: PacketSource,
        id: PacketId,
        packet: &[u8],
        opened: Opened,
    ) -> Result<UpdateScope, ConnectionError> {
        let (now, number, payload) = (context.now, opened.number, &packet[opened.payload]);
        if source.is_duplicate {
            context.stats.dropped_packets += 1;
            self.borrow_path_manager()
                .handle_duplicate(context, index, source, packet.len());
            return Ok(UpdateScope::Connection);
        }
        let scope = if let Some(mut validator) = self.borrow_path_validator(index)
            && validator.admit_challenges(context, source.route, payload)
        {
            match validator.record_source(context, source, number, packet.len()) {
                true => UpdateScope::Receiver,
                false => UpdateScope::Connection,
            }
        } else {
            context.stats.dropped_packets += 1;
            return Ok(UpdateScope::Connection);
        };
        self.trace.record_received(now, id, packet.len(), payload);
        self.liveness.on_packet_received(now);
        self.charge_feed_packet(context);
        let mut arrival = Arrival {
            path_index: index,
            route: source.route,
            packet_length: packet.len(),
            is_stored: true,
            receive_time: None,
            requests_immediate_ack: false,
            scope,
            is_ack_eliciting: false,
            is_probing: true,
        };
        self.handle_frames(context, &mut arrival, payload)?;
        if arrival.is_stored {
            self.borrow_acknowledger().record_packet(
                context,
                index,
                number,
                arrival.is_ack_eliciting,
                payload.len(),
            );
        }
        if let Some(path) = self.paths.get_mut(index) {
            let is_newest = !arrival.is_probing && path.record_non_probing(number);
            if path.is_validating() {
                arrival.scope = UpdateScope::Connection;
                self.borrow_path_manager()
                    .handle_peer_migration(context, index, source, is_newest);
            }
        }
        if let Some(path) = self.paths.get(index) {
            if let Some(link) = path.link_id().filter(|_| path.route() == source.route) {
                context.links.on_packet_received(now, link, packet.len());
                if arrival.is_probing
                    && let Some(link) = context.links.get_mut(link)
                {
                    link.health.on_probe_received(packet.len());
                }
            }
            if !path.is_ack_left_to_group(now) {
                arrival.scope = UpdateScope::Connection;
            }
        }
        Ok(arrival.scope)
    }

    fn handle_frames(
        &mut self,
        context: &mut EndpointContext,
        arrival: &mut Arrival,
        payload: &[u8],
    ) -> Result<(), ConnectionError> {
        self.account_memory(context);
        if self.streams.has_memory_pressure() {
            context.stats.throttled_packets += 1;
        }
        self.streams
            .set_overload(self.must_withhold_credit(context));
        let is_batching = self.get_path_owner().is_batching(context);
        let mut frames = Frames::new(payload);
        while let Some(frame) = frames.next() {
            let frame = frame?;
            arrival.is_ack_eliciting |= frame.is_ack_eliciting();
            arrival.is_probing &= frame.is_probing();
            let frame_type = frame.frame_type();
            self.handle_frame(context, arrival, frame)
                .map_err(|mut error| {
                    if let ConnectionError::Transport(error) = &mut error {
                        error.frame_type = frame_type;
                    }
                    error
                })?;
            if !self.peer.fleet_extension && matches!(frame, Frame::Stream(_)) {
                self.borrow_path_manager().verify_foreign_paths(context);
            }
            if let (Frame::Stream(frame), true) = (frame, is_batching) {
                self.streams.update_urgency(frame, frames.has_length());
            }
        }
        Ok(())
    }
}
