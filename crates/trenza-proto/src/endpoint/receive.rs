//! Finding the connection of each packet, and answering those that have none (RFC 9000 section 5.2).

use std::collections::VecDeque;

use rand::RngExt;

use super::{Core, Endpoint, Role};
use crate::connection::{Connection, Reception, UpdateScope};
use crate::connection_id::{LOCAL_ID_LENGTH, LocalId};
use crate::context::EndpointContext;
use crate::crypto::Level;
use crate::link::BASE_MTU;
use crate::wire::{
    ConnectionId, Header, ParsedPacket, ResetToken, parse_packet, write_version_negotiation,
};
use crate::{ConnectionError, ConnectionHandle, FourTuple, Instant, Side, Transmit};

/// RFC 9000 section 10.3.
const MIN_RESET_LENGTH: usize = 21;
const MAX_RESET_LENGTH: usize = 43;
const MAX_QUEUED_RESPONSES: usize = 4096;

/// Datagrams that are sent without connection state.
#[derive(Default)]
pub(super) struct Responses {
    ready: VecDeque<(FourTuple, Vec<u8>)>,
    /// Each with its earliest send time. They leave in order.
    delayed: VecDeque<(Instant, FourTuple, Vec<u8>)>,
}

impl Responses {
    /// Queues what `write` puts in a buffer of 1,200 bytes, unless the queue is full.
    pub(super) fn push(&mut self, route: FourTuple, write: impl FnOnce(&mut [u8]) -> usize) {
        if self.ready.len() < MAX_QUEUED_RESPONSES {
            let mut buffer = [0; BASE_MTU as usize];
            let length = write(&mut buffer);
            self.ready.push_back((route, buffer[..length].to_vec()));
        }
    }

    /// Queues `datagram` for `send_time`, unless the queue is full.
    pub(super) fn push_delayed(&mut self, send_time: Instant, route: FourTuple, datagram: Vec<u8>) {
        if self.delayed.len() + self.ready.len() < MAX_QUEUED_RESPONSES {
            self.delayed.push_back((send_time, route, datagram));
        }
    }

    pub(super) fn next_deadline(&self) -> Instant {
        self.delayed
            .front()
            .map_or(Instant::NEVER, |(time, ..)| *time)
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        while let Some((_, route, datagram)) = self.delayed.pop_front_if(|(time, ..)| *time <= now)
        {
            self.ready.push_back((route, datagram));
        }
    }

    pub(super) fn pop(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let (route, datagram) = self.ready.pop_front()?;
        buffer[..datagram.len()].copy_from_slice(&datagram);
        Some(Transmit::from_datagram(route, datagram.len()))
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Origin {
    Network,
    /// Another worker has handed it over, so it is not returned to the worker that steering names.
    Worker,
    /// It starts a handshake, and has waited for its turn.
    HandshakeQueue,
}

/// One packet with the rest of its datagram.
pub(super) struct Input<'a> {
    pub(super) route: FourTuple,
    pub(super) origin: Origin,
    pub(super) datagram_length: usize,
    pub(super) rest: &'a mut [u8],
    pub(super) parsed: ParsedPacket,
}

impl Input<'_> {
    /// Only a datagram's first packet raises an amplification limit, starts a handshake or gets a
    /// stateless answer. A later one would have the same bytes credited again.
    pub(super) fn is_first_packet(&self) -> bool {
        self.rest.len() == self.datagram_length
    }
}

/// The destination connection ID of a packet that a connection may accept.
fn find_destination(header: &Header) -> Option<ConnectionId> {
    match *header {
        Header::Short { destination }
        | Header::Initial { destination, .. }
        | Header::Handshake { destination, .. }
        | Header::Retry { destination, .. }
        | Header::VersionNegotiation { destination, .. } => Some(destination),
        Header::ZeroRtt | Header::UnknownVersion { .. } => None,
    }
}

/// What is left to do with a datagram after one of its packets.
pub(super) enum Outcome {
    Accepted,
    /// The packet was dropped; the next may still be valid.
    Dropped,
    /// The rest of the datagram was queued, forwarded or answered.
    Consumed,
}

impl Endpoint {
    /// Handles one datagram, which is decrypted in place.
    pub fn handle_datagram(&mut self, now: Instant, route: FourTuple, datagram: &mut [u8]) {
        let context = &mut self.core.context;
        context.advance_time(now);
        context.stats.received_datagrams += 1;
        context.stats.received_bytes += datagram.len() as u64;
        self.count_received_traffic(route, datagram.len());
        if !self.handle_echo(route, datagram) {
            self.route_datagram(route, datagram, Origin::Network);
        }
    }

    /// Server: whether a client's first datagram waits for its handshake to start.
    pub fn has_waiting_handshakes(&self) -> bool {
        matches!(&self.role, Role::Server(server) if server.waiting.datagram_count() > 0)
    }

    pub(super) fn route_datagram(&mut self, route: FourTuple, datagram: &mut [u8], origin: Origin) {
        self.run_isolated(None, |endpoint| {
            endpoint.route_packets(route, datagram, origin)
        });
    }

    fn route_packets(&mut self, route: FourTuple, datagram: &mut [u8], origin: Origin) {
        if let (Role::Server(_), core) = (&self.role, &mut self.core) {
            core.context
                .load
                .record_datagram(core.context.now, core.connections.len());
        }
        let datagram_length = datagram.len();
        // Failed decryption destroys the packet.
        let token = datagram
            .last_chunk()
            .filter(|_| datagram_length >= MIN_RESET_LENGTH)
            .map(|token| ResetToken(*token));
        let mut offset = 0;
        let mut is_recognized = false;
        let mut first_destination = None;
        while offset < datagram_length
            && let Some(parsed) = parse_packet(&datagram[offset..], LOCAL_ID_LENGTH)
        {
            let length = parsed.length;
            // RFC 9000 section 12.2: the packets of one datagram belong to one connection.
            if let Some(destination) = find_destination(&parsed.header)
                && *first_destination.get_or_insert(destination) != destination
            {
                break;
            }
            match self.route_packet(Input {
                route,
                origin,
                datagram_length,
                rest: &mut datagram[offset..],
                parsed,
            }) {
                Outcome::Accepted => is_recognized = true,
                Outcome::Dropped => {}
                Outcome::Consumed => {
                    // RFC 9000 section 10.3: a stateless reset may look like any packet.
                    if let Some(token) = token.filter(|_| !is_recognized) {
                        self.detect_reset(route, token);
                    }
                    return;
                }
            }
            offset += length;
        }
        if !is_recognized {
            self.core.context.stats.dropped_packets += 1;
            if let Some(token) = token {
                self.detect_reset(route, token);
            }
        }
    }

    fn detect_reset(&mut self, route: FourTuple, token: ResetToken) {
        if !self.core.handle_reset_token(route, token)
            && let Role::Server(server) = &mut self.role
        {
            server.share_reset_token(route, token);
        }
    }

    fn route_packet(&mut self, mut input: Input<'_>) -> Outcome {
        let Some(destination) = find_destination(&input.parsed.header) else {
            return self.core.negotiate_version(&input);
        };
        let is_short_initial = matches!(input.parsed.header, Header::Initial { .. })
            && input.datagram_length < BASE_MTU.into();
        if is_short_initial && self.core.context.side == Side::Server {
            // RFC 9000 section 14.1.
            return Outcome::Dropped;
        }
        let decoded = self.core.decode_destination(&destination);
        let local = decoded.filter(|local| {
            self.core
                .connections
                .get(local.handle)
                .is_some_and(|connection| !connection.is_drained())
        });
        let local = match (local, &mut self.role) {
            (Some(local), _) => local,
            (None, Role::Server(server)) => {
                match server.locate_packet(&mut self.core, &mut input, destination) {
                    Ok(local) => local,
                    Err(Outcome::Dropped)
                        if input.origin == Origin::Network
                            && (decoded.is_some() || self.core.is_predecessor_id(&destination)) =>
                    {
                        return self.core.send_reset(&input, destination);
                    }
                    Err(outcome) => return outcome,
                }
            }
            (None, Role::Client(_))
                if decoded
                    .is_some_and(|local| self.core.connections.may_have_created(local.handle)) =>
            {
                return self.core.send_reset(&input, destination);
            }
            (None, Role::Client(_)) => return self.core.handle_probe_answer(&input, &destination),
        };
        let is_long = !matches!(input.parsed.header, Header::Short { .. });
        let is_accepted = self.core.deliver_packet(local, &mut input);
        match &mut self.role {
            Role::Server(server) if is_long => {
                server.update_handshake(&mut self.core, local.handle)
            }
            Role::Client(client) if is_long => client.request_advance(),
            _ => {}
        }
        if is_accepted {
            Outcome::Accepted
        } else {
            Outcome::Dropped
        }
    }
}

impl Core {
    fn decode_destination(&mut self, id: &ConnectionId) -> Option<LocalId> {
        let id: &[u8; LOCAL_ID_LENGTH] = (&**id).try_into().ok()?;
        if self
            .latest_id
            .as_ref()
            .is_none_or(|(latest, _)| latest != id)
        {
            self.latest_id = Some((*id, self.context.codec.decode_bytes(id)?));
        }
        self.latest_id.map(|(_, local)| local)
    }

    /// Returns whether the connection accepted the packet.
    fn deliver_packet(&mut self, local: LocalId, input: &mut Input<'_>) -> bool {
        let Some(connection) = self.connections.get_mut(local.handle) else {
            return false;
        };
        if connection.exceeds_feed_rate(&self.context) {
            return false;
        }
        let reception = connection
            .run_isolated(&mut self.context, |connection, context| {
                dispatch_packet(connection, context, local, input)
            })
            .unwrap_or(Reception::Dropped);
        if reception == Reception::Accepted(UpdateScope::Receiver) {
            self.connections
                .update_receiver(&mut self.context, local.handle);
        } else {
            self.connections.modify(local.handle);
        }
        reception != Reception::Dropped
    }

    /// RFC 9000 sections 5.2.2 and 6.1.
    fn negotiate_version(&mut self, input: &Input<'_>) -> Outcome {
        let Header::UnknownVersion {
            destination,
            source,
        } = &input.parsed.header
        else {
            return Outcome::Dropped;
        };
        if self.context.side == Side::Client
            || !input.is_first_packet()
            || input.rest.len() < BASE_MTU.into()
            || !self.context.load.admit_response(self.context.now)
        {
            return Outcome::Dropped;
        }
        let random = self.context.rng.random();
        self.responses.push(input.route, |buffer| {
            write_version_negotiation(
                buffer,
                &input.rest[destination.clone()],
                &input.rest[source.clone()],
                random,
            )
        });
        Outcome::Consumed
    }

    /// Client: a packet for no connection may answer a reachability probe.
    fn handle_probe_answer(&mut self, input: &Input<'_>, destination: &[u8]) -> Outcome {
        let is_negotiation = matches!(input.parsed.header, Header::VersionNegotiation { .. });
        match is_negotiation && self.accept_probe_answer(input.route, destination, true) {
            true => Outcome::Accepted,
            false => Outcome::Dropped,
        }
    }

    /// Client: returns whether `nonce` is that of the probes on `route`. An echo request is not padded.
    pub(super) fn accept_probe_answer(
        &mut self,
        route: FourTuple,
        nonce: &[u8],
        is_padded: bool,
    ) -> bool {
        let (now, links) = (self.context.now, &mut self.context.links);
        for gateway in 0..links.peers.len() {
            if let Some(link) = links.find(gateway, route)
                && links
                    .get_mut(link)
                    .is_some_and(|link| link.reachability.accept_answer(now, nonce, is_padded))
            {
                links.mark_changed(link);
                return true;
            }
        }
        false
    }

    /// Answers a packet for a connection that this endpoint has no state for (RFC 9000 section 10.3). The
    /// reset is smaller than the packet, so it neither amplifies nor loops.
    fn send_reset(&mut self, input: &Input<'_>, destination: ConnectionId) -> Outcome {
        let length = (input.rest.len() - 1).min(MAX_RESET_LENGTH);
        let is_short = matches!(input.parsed.header, Header::Short { .. });
        if !is_short || !input.is_first_packet() || length < MIN_RESET_LENGTH {
            return Outcome::Dropped;
        }
        let context = &mut self.context;
        self.responses.push(input.route, |buffer| {
            let (random, token) = buffer[..length].split_at_mut(length - size_of::<ResetToken>());
            context.rng.fill(random);
            random[0] = random[0] & 0x3f | 0x40;
            token.copy_from_slice(&context.codec.derive_reset_token(&destination).0);
            context.stats.stateless_resets += 1;
            length
        });
        Outcome::Consumed
    }

    /// Whether `id` is from the process with another `node_id` that this one has replaced.
    fn is_predecessor_id(&self, id: &ConnectionId) -> bool {
        let local = self.context.codec.decode_previous_id(id);
        local.is_some_and(|local| self.connections.may_have_created(local.handle))
    }

    /// Returns whether `token` belongs to a connection of this endpoint.
    pub(super) fn handle_reset_token(&mut self, route: FourTuple, token: ResetToken) -> bool {
        let handle: Option<ConnectionHandle> = self.context.reset_tokens.get(&token).copied();
        let connection = handle.and_then(|handle| self.connections.modify(handle));
        connection
            .map(|connection| {
                connection.run_isolated(&mut self.context, |connection, context| {
                    connection.handle_stateless_reset(context, route)
                })
            })
            .is_some()
    }
}

/// Passes a packet to the connection's handler for its header type.
fn dispatch_packet(
    connection: &mut Connection,
    context: &mut EndpointContext,
    local: LocalId,
    input: &mut Input<'_>,
) -> Reception {
    let route = input.route;
    let credited_length = if input.is_first_packet() {
        input.datagram_length
    } else {
        0
    };
    let (packet, number_offset) = (
        &mut input.rest[..input.parsed.length],
        input.parsed.packet_number_offset,
    );
    let is_handshake_route = connection.record_handshake_datagram(route, credited_length);
    let is_accepted = match &input.parsed.header {
        Header::Short { .. } => {
            return connection.handle_short_packet(context, route, local, packet, number_offset);
        }
        _ if !is_handshake_route => false,
        // RFC 9000 section 17.2.2: a server's Initial packet has no token.
        Header::Initial { token, .. } if context.side == Side::Client && !token.is_empty() => false,
        Header::Initial { source, .. } => {
            connection.handle_long_packet(context, Level::Initial, *source, packet, number_offset)
        }
        Header::Handshake { source, .. } => {
            connection.handle_long_packet(context, Level::Handshake, *source, packet, number_offset)
        }
        Header::Retry { source, token, .. } => connection
            .handshake_mut()
            .is_some_and(|handshake| handshake.handle_retry(*source, token.clone(), packet)),
        Header::VersionNegotiation {
            source,
            offers_version_1: false,
            ..
        } if context.side == Side::Client => {
            // RFC 9000 section 6.2.
            let is_valid = connection.handshake_mut().is_some_and(|handshake| {
                handshake.last_progress().is_none()
                    && handshake.ids().retry_source.is_none()
                    && handshake.ids().original_destination == *source
            });
            if is_valid {
                connection.close(context, ConnectionError::VersionMismatch);
            }
            is_valid
        }
        _ => false,
    };
    if is_accepted {
        Reception::Accepted(UpdateScope::Connection)
    } else {
        Reception::Dropped
    }
}
