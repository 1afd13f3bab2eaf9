//! 1-RTT packets: decryption, duplicates, and what their arrival says about paths.

use super::{Connection, Phase};
use crate::connection_id::LocalId;
use crate::context::EndpointContext;
use crate::crypto::{Level, OpenError, Opened};
use crate::path::{IdState, PacketSource, Path, PathState};
use crate::qlog::PacketId;
use crate::wire::{Frame, Frames, StreamFrame};
use crate::{ConnectionError, FourTuple, Side};

/// The packet whose frames are being handled.
pub(super) struct Arrival {
    pub(super) path_index: usize,
    pub(super) route: FourTuple,
    /// Sequence number of its destination connection ID.
    pub(super) local_sequence: u32,
    /// Cleared by a frame that could not be stored; the packet is then not acknowledged.
    pub(super) is_stored: bool,
    pub(super) is_duplicate: bool,
    /// From a RECEIVE_TIME frame, for the next ACK frame.
    pub(super) receive_time: Option<u32>,
    /// An IMMEDIATE_ACK frame has been handled. A stall probe starts with one.
    pub(super) requests_immediate_ack: bool,
}

impl Arrival {
    pub(super) fn source(&self) -> PacketSource {
        PacketSource {
            route: self.route,
            local_sequence: self.local_sequence,
            is_duplicate: self.is_duplicate,
        }
    }
}

/// What became of a packet.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Reception {
    /// It could not be authenticated, and so may be a stateless reset.
    Dropped,
    NeedsUpdate,
    /// It had only stream data, whose acknowledgment needs no timer.
    StreamData,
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
        let index = self.find_path(local.path);
        if !self.admits_packet(context.side, route, local, index) {
            return Reception::Dropped;
        }
        let Some(keys) = &mut self.keys else {
            return Reception::Dropped;
        };
        let expected_number = index.map_or(0, |index| self.paths[index].received.next_expected());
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
                return Reception::NeedsUpdate;
            }
            Err(OpenError::Fatal(error)) => Err(error.into()),
            Ok(opened) => {
                let index = index.unwrap_or_else(|| self.accept_path(context, route, local));
                self.handle_opened_packet(
                    context,
                    Arrival {
                        path_index: index,
                        route,
                        local_sequence: local.sequence as u32,
                        is_stored: true,
                        is_duplicate: false,
                        receive_time: None,
                        requests_immediate_ack: false,
                    },
                    local,
                    packet,
                    opened,
                )
            }
        };
        result.unwrap_or_else(|error| {
            self.close(context, error);
            Reception::NeedsUpdate
        })
    }

    fn admits_packet(
        &self,
        side: Side,
        route: FourTuple,
        local: LocalId,
        index: Option<usize>,
    ) -> bool {
        match (side, index) {
            // RFC 9001 section 5.7.
            _ if matches!(self.phase, Phase::Handshaking) => false,
            (Side::Server, Some(_)) => true,
            (Side::Server, None) => self
                .ids
                .get(local.path)
                .is_some_and(|slot| matches!(slot.state, IdState::Unused)),
            // RFC 9000 section 9: a client discards packets from an unknown server address.
            (Side::Client, Some(index)) => {
                let path = &self.paths[index];
                path.route().remote == route.remote
                    || path
                        .checks
                        .as_ref()
                        .is_some_and(|checks| checks.find_candidate(route).is_some())
            }
            (Side::Client, None) => false,
        }
    }

    /// Server: the first authenticated packet with an unused path ID opens that path.
    fn accept_path(
        &mut self,
        context: &mut EndpointContext,
        route: FourTuple,
        local: LocalId,
    ) -> usize {
        let mut path = Path::new(local.path, route);
        path.local_sequence = local.sequence as u32;
        let index = self.add_path(context, path);
        if let Some(link) = self
            .borrow_path_validator(index)
            .find_validated_link(context, route, false)
        {
            self.move_path(context, index, link);
        }
        index
    }

    fn handle_opened_packet(
        &mut self,
        context: &mut EndpointContext,
        mut arrival: Arrival,
        local: LocalId,
        packet: &[u8],
        opened: Opened,
    ) -> Result<Reception, ConnectionError> {
        let (index, now) = (arrival.path_index, context.now);
        let payload = &packet[opened.payload];
        if self.paths[index].received.is_duplicate(opened.number) {
            context.stats.dropped_packets += 1;
            arrival.is_duplicate = true;
            self.handle_duplicate(context, &arrival, packet.len());
            return Ok(Reception::NeedsUpdate);
        }
        if !self.admit_challenges(context, &arrival, payload) {
            context.stats.dropped_packets += 1;
            return Ok(Reception::NeedsUpdate);
        }
        let id = PacketId(Level::Application, local.path, opened.number);
        self.trace.record_received(now, id, packet.len(), payload);
        self.timers.on_packet_received(now);
        let is_own_address = self.paths[index].is_at(arrival.route);
        let path = &mut self.paths[index];
        if opened.number >= path.received.next_expected() {
            path.is_latest_raced = !is_own_address
                && path
                    .link_id()
                    .is_some_and(|link| context.links[link].health.is_receiving(now));
        }
        if is_own_address {
            self.paths[index].local_sequence = arrival.local_sequence;
        } else if context.side == Side::Server && self.paths[index].state() != PathState::Abandoned
        {
            self.borrow_path_validator(arrival.path_index)
                .record_candidate_packet(context, arrival.source(), packet.len());
        }

        self.account_memory(context);
        self.streams
            .set_overload(self.must_withhold_credit(context));
        let (mut is_ack_eliciting, mut is_probing) = (false, true);
        let is_batching = self.is_batching(context);
        let mut is_plain_data =
            is_own_address && !self.registration.is_tentative && self.paths[index].checks.is_none();
        let mut frames = Frames::new(payload);
        while let Some(frame) = frames.next() {
            let frame = frame?;
            is_ack_eliciting |= frame.is_ack_eliciting();
            is_probing &= frame.is_probing();
            is_plain_data &= matches!(
                frame,
                Frame::Stream(StreamFrame::Data { .. }) | Frame::Padding
            );
            let frame_type = frame.frame_type();
            self.handle_frame(context, &mut arrival, frame)
                .map_err(|mut error| {
                    if let ConnectionError::Transport(error) = &mut error {
                        error.frame_type = frame_type;
                    }
                    error
                })?;
            if !self.peer.fleet_extension && matches!(frame, Frame::Stream(_)) {
                self.verify_foreign_paths(context);
            }
            if let (Frame::Stream(frame), true) = (frame, is_batching) {
                self.streams.update_urgency(frame, frames.has_length());
            }
        }

        if arrival.is_stored {
            self.record_packet(
                context,
                index,
                opened.number,
                is_ack_eliciting,
                payload.len(),
            );
        }
        let path = &mut self.paths[index];
        let is_newest = !is_probing && opened.number >= path.next_non_probing;
        if is_newest {
            path.next_non_probing = opened.number + 1;
        }
        if path.checks.is_some() {
            self.handle_peer_migration(context, &arrival, is_newest);
        }
        if let Some(link_id) = self.paths[index]
            .link_id()
            .filter(|_| is_plain_data || self.paths[index].route() == arrival.route)
        {
            if context.links[link_id].health.detect_return(now) {
                context.links.mark_changed(link_id);
            }
            if context.links[link_id].on_packet_received(now, packet.len()) {
                context.links.mark_ready(link_id);
            }
        }
        let path = &self.paths[index];
        let is_complete = is_plain_data && path.is_ack_grouped && path.received.deadline() > now;
        Ok(if is_complete {
            Reception::StreamData
        } else {
            Reception::NeedsUpdate
        })
    }
}
