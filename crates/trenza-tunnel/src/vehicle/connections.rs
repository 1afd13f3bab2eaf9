//! The TCP connections through a vehicle's tunnel, and which side has opened each.
//!
//! Invariant: the table is a cache. The device's next segment restores a connection that a restart or a limit has
//! removed, and its [`Listener`] then tells whether the backend had opened it. A scan fills only `unanswered`.

use std::net::{IpAddr, SocketAddr};

use hashlink::LinkedHashMap;
use serde::{Deserialize, Serialize};

use super::filter::{insert_entry, is_listed};
use crate::flow::{Direction, FlowKey, is_within};
use crate::options::VehicleOptions;
use crate::packet::reset::build_reset;
use crate::packet::{OwnedPacket, Packet, Tcp};

/// A port on the vehicle that has accepted a connection from an address of the backend.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Listener {
    local: SocketAddr,
    remote: IpAddr,
    /// That of the latest connection's SYN.
    dscp: u8,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum ConnectionState {
    Allowed,
    /// The options no longer allow it.
    Withdrawn,
    /// Only the device can tell whether it exists.
    Unknown,
}

#[derive(Default)]
struct Connection {
    /// The DSCP of the SYN, if the backend has sent that.
    inbound_dscp: Option<u8>,
    is_withdrawn: bool,
    /// The next sequence number of each [`Direction`], and whether that has ended.
    next_sequences: [Option<u32>; 2],
    has_ended: [bool; 2],
}

impl Connection {
    fn new(inbound_dscp: Option<u8>) -> Self {
        Self {
            inbound_dscp,
            ..Self::default()
        }
    }

    fn is_allowed(&self, flow: &FlowKey, options: &VehicleOptions) -> bool {
        is_within(&options.routes, flow.remote.0)
            && (self.inbound_dscp).is_none_or(|dscp| is_listed(&options.inbound, flow, dscp))
    }

    fn is_closed(&self) -> bool {
        self.has_ended == [true; 2]
    }

    fn record_segment(&mut self, packet: &Packet, direction: Direction) {
        let Some(tcp) = packet.headers.get_tcp() else {
            return;
        };
        if tcp.is_reset {
            self.has_ended = [true; 2];
            return;
        }
        let (start, count) = packet.get_sequence();
        let (end, next) = (
            start.wrapping_add(count),
            &mut self.next_sequences[direction as usize],
        );
        if next.is_none_or(|next| end.wrapping_sub(next).cast_signed() > 0) {
            *next = Some(end);
        }
        self.has_ended[direction as usize] |= tcp.is_fin;
    }
}

/// Each table has its least recently used entry first, and closed connections before all others.
#[derive(Default)]
pub(super) struct Connections {
    unanswered: LinkedHashMap<FlowKey, Connection>,
    answered: LinkedHashMap<FlowKey, Connection>,
    listeners: LinkedHashMap<(SocketAddr, IpAddr), u8>,
    has_new_listener: bool,
}

impl Connections {
    pub fn restore_listeners(&mut self, listeners: &[Listener]) {
        for each in listeners {
            insert_entry(&mut self.listeners, (each.local, each.remote), each.dscp);
        }
    }

    /// All listeners, if there has been a new one since the last call.
    pub fn take_changed_listeners(&mut self) -> Option<Vec<Listener>> {
        let listeners = (self.listeners.iter()).map(|(&(local, remote), &dscp)| Listener {
            local,
            remote,
            dscp,
        });
        std::mem::take(&mut self.has_new_listener).then(|| listeners.collect())
    }

    /// Records a SYN that has passed. It replaces a connection with the same ports only once it is answered.
    pub fn record_opening(&mut self, packet: &Packet, direction: Direction) {
        let inbound_dscp = (direction == Direction::Downlink).then(|| packet.headers.dscp());
        let (flow, mut connection) = (packet.get_flow(direction), Connection::new(inbound_dscp));
        connection.record_segment(packet, direction);
        if self.is_withdrawn(&flow) {
            self.answered.remove(&flow);
        }
        insert_entry(&mut self.unanswered, flow, connection);
    }

    /// Records any other segment, whose TCP header is `tcp`.
    pub fn record_segment(
        &mut self,
        packet: &Packet,
        tcp: Tcp,
        direction: Direction,
        options: &VehicleOptions,
    ) -> ConnectionState {
        let flow = packet.get_flow(direction);
        if tcp.is_syn || !self.answered.contains_key(&flow) {
            let is_uplink = direction == Direction::Uplink;
            let is_answer = |opening: &Connection| opening.inbound_dscp.is_some() == is_uplink;
            let connection = match self.unanswered.get(&flow) {
                Some(opening) if tcp.is_reset || !is_answer(opening) => {
                    return ConnectionState::Allowed;
                }
                Some(_) => self.unanswered.remove(&flow),
                None if self.answered.contains_key(&flow) => None,
                None if tcp.is_reset || !is_uplink => return ConnectionState::Unknown,
                None => Some(self.infer_connection(&flow, packet, tcp, options)),
            };
            if let Some(mut connection) = connection {
                connection.is_withdrawn = !connection.is_allowed(&flow, options);
                self.insert_answered(flow, connection);
            }
        }
        let Some(connection) = self.answered.to_back(&flow) else {
            return ConnectionState::Unknown;
        };
        if connection.is_withdrawn {
            return ConnectionState::Withdrawn;
        }
        connection.record_segment(packet, direction);
        if connection.is_closed() {
            self.answered.to_front(&flow);
        }
        ConnectionState::Allowed
    }

    pub fn is_withdrawn(&self, flow: &FlowKey) -> bool {
        (self.answered.get(flow)).is_some_and(|connection| connection.is_withdrawn)
    }

    /// Withdraws the connections that `options` do not allow, and returns a RST for each of their directions.
    pub fn withdraw_connections(
        &mut self,
        options: &VehicleOptions,
    ) -> Vec<(Direction, OwnedPacket)> {
        (self.unanswered).retain(|flow, connection| connection.is_allowed(flow, options));
        let mut resets = Vec::new();
        for (flow, connection) in &mut self.answered {
            if connection.is_withdrawn || connection.is_allowed(flow, options) {
                continue;
            }
            connection.is_withdrawn = true;
            for direction in [Direction::Uplink, Direction::Downlink] {
                let sequence = connection.next_sequences[direction as usize]
                    .filter(|_| !connection.is_closed());
                let reset = sequence.and_then(|sequence| build_reset(flow, direction, sequence));
                resets.extend(reset.map(|reset| (direction, reset)));
            }
        }
        resets
    }

    /// The connection of a segment from the device, whose opening this table has not seen.
    fn infer_connection(
        &self,
        flow: &FlowKey,
        packet: &Packet,
        tcp: Tcp,
        options: &VehicleOptions,
    ) -> Connection {
        let dscp = packet.headers.dscp();
        // The listeners may have been lost with the state directory. A server's port is then likely the lower one.
        let is_accepted = || {
            tcp.is_syn || flow.local.1 < flow.remote.1 && is_listed(&options.inbound, flow, dscp)
        };
        let recorded_dscp = self.listeners.get(&(flow.local.into(), flow.remote.0));
        Connection::new((recorded_dscp.copied()).or_else(|| is_accepted().then_some(dscp)))
    }

    fn insert_answered(&mut self, flow: FlowKey, connection: Connection) {
        if let Some(dscp) = connection.inbound_dscp {
            let key = (flow.local.into(), flow.remote.0);
            self.has_new_listener |= self.listeners.get(&key) != Some(&dscp);
            insert_entry(&mut self.listeners, key, dscp);
        }
        insert_entry(&mut self.answered, flow, connection);
    }
}
