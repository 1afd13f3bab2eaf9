//! The TCP connections through a vehicle's tunnel, and which side has opened each.
//!
//! Invariant: the table is a cache. The device's next segment restores a connection that a restart or a limit has
//! removed, and `listeners` then tell whether the backend had opened it. A scan fills only `unanswered`.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use etherparse::IpNumber;
use hashlink::LinkedHashMap;
use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use super::filter::{insert_entry, is_listed};
use crate::flow::{Direction, FlowKey, is_within};
use crate::options::{MAX_RESTORED_COUNT, VehicleOptions};
use crate::packet::acknowledgment::{Acknowledgment, EarlierNumbers, is_after};
use crate::packet::reset::build_reset;
use crate::packet::{OwnedPacket, Packet, Tcp};

/// How long any device may be probed once the saved entries are lost. An idle connection's keep-alive is due by then
/// (RFC 9293 section 3.8.4).
const LOST_ENTRIES_PERIOD: Duration = Duration::from_hours(3);
/// A segment that starts further from the device's acknowledgment number may be forged, so its timestamp is ignored.
const MAX_TIMESTAMP_DISTANCE: u32 = 64 << 10;
/// Bounds each write to a router's flash.
const MAX_SAVED_SERVICE_COUNT: usize = 512;
/// A feed's connection is saved at its second scan, so that short ones cause no write.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// One thing that a vehicle's next process needs to know about the TCP connections.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SavedEntry(EntryKind);

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(untagged)]
enum EntryKind {
    /// A port on the vehicle that has accepted a connection from an address of the backend.
    Listener {
        local: SocketAddr,
        remote: IpAddr,
        /// That of the latest connection's SYN.
        dscp: u8,
    },
    /// A port in the backend that has accepted a connection from a device.
    Service { local: IpAddr, remote: SocketAddr },
    /// A connection that was open.
    Connection {
        local: SocketAddr,
        remote: SocketAddr,
        backend: Acknowledgment,
    },
    /// What remains of the [`LOST_ENTRIES_PERIOD`].
    Incomplete { remaining_s: u64 },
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
pub(super) struct Connection {
    /// The DSCP of the SYN, if the backend has sent that.
    inbound_dscp: Option<u8>,
    is_withdrawn: bool,
    /// The next sequence number of each [`Direction`], and whether that has ended.
    next_sequences: [Option<u32>; 2],
    has_ended: [bool; 2],
    /// The latest of each [`Direction`].
    acknowledgments: [Option<Acknowledgment>; 2],
    /// The greatest timestamp of the backend's segments near the device's acknowledgment number.
    max_timestamp: Option<u32>,
    /// The device's.
    pub earlier_numbers: EarlierNumbers,
    /// Whether an earlier process may have had it.
    pub is_inferred: bool,
    /// The scans that have found it open.
    scan_count: u8,
}

impl Connection {
    fn new(inbound_dscp: Option<u8>) -> Self {
        Self {
            inbound_dscp,
            ..Self::default()
        }
    }

    pub fn is_open(&self) -> bool {
        !self.is_closed() && !self.is_withdrawn
    }

    pub fn get_acknowledgment(&self, direction: Direction) -> Option<Acknowledgment> {
        self.acknowledgments[direction as usize]
    }

    pub fn get_next_sequence(&self, direction: Direction) -> Option<u32> {
        self.next_sequences[direction as usize]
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
        let is_near = |device: Acknowledgment| {
            start
                .wrapping_sub(device.number)
                .cast_signed()
                .unsigned_abs()
                <= MAX_TIMESTAMP_DISTANCE
        };
        if direction == Direction::Downlink
            && self
                .get_acknowledgment(Direction::Uplink)
                .is_some_and(is_near)
            && let Some([timestamp, _]) = packet.find_timestamps()
            && self
                .max_timestamp
                .is_none_or(|max| !is_slightly_later(max, timestamp))
        {
            self.max_timestamp = Some(timestamp);
        }
        let latest = &mut self.acknowledgments[direction as usize];
        *latest = Acknowledgment::from_packet(packet).or(*latest);
    }
}

/// Each table has its least recently used entry first, and closed connections before all others.
#[derive(Default)]
pub(super) struct Connections {
    unanswered: LinkedHashMap<FlowKey, Connection>,
    answered: LinkedHashMap<FlowKey, Connection>,
    listeners: LinkedHashMap<(SocketAddr, IpAddr), u8>,
    /// Whether a scan has found a connection to it open. Only those are saved.
    services: LinkedHashMap<(IpAddr, SocketAddr), bool>,
    pub has_unsaved_entry: bool,
    /// Until then, `listeners` and `services` may lack the ports of open connections.
    incomplete_time: Instant,
    scan_time: Instant,
}

impl Connections {
    /// Returns the connections among `entries`, with the backend's state.
    pub fn restore_entries(
        &mut self,
        now: Instant,
        entries: &[SavedEntry],
    ) -> Vec<(FlowKey, Acknowledgment)> {
        let mut connections = Vec::new();
        for entry in entries {
            match entry.0 {
                EntryKind::Listener {
                    local,
                    remote,
                    dscp,
                } => {
                    insert_entry(&mut self.listeners, (local, remote), dscp);
                }
                EntryKind::Incomplete { remaining_s } => {
                    self.record_lost_entries(now, Duration::from_secs(remaining_s));
                }
                EntryKind::Service { local, remote } => {
                    insert_entry(&mut self.services, (local, remote), true);
                }
                EntryKind::Connection {
                    local,
                    remote,
                    backend,
                } => {
                    let [local, remote] = [local, remote].map(|end| (end.ip(), end.port()));
                    let protocol = IpNumber::TCP.0;
                    connections.push((
                        FlowKey {
                            protocol,
                            local,
                            remote,
                        },
                        backend,
                    ));
                }
            }
        }
        connections
    }

    pub fn record_lost_entries(&mut self, now: Instant, max_period: Duration) {
        (self.incomplete_time, self.scan_time) = (now + LOST_ENTRIES_PERIOD.min(max_period), now);
    }

    /// `restored` are the connections of an earlier process on which the backend has not answered yet.
    pub fn list_entries(
        &self,
        restored: impl Iterator<Item = (FlowKey, Acknowledgment)>,
    ) -> Vec<SavedEntry> {
        let listeners =
            (self.listeners.iter()).map(|(&(local, remote), &dscp)| EntryKind::Listener {
                local,
                remote,
                dscp,
            });
        // Those of open connections follow the older ones, and so are the last to yield.
        let mut services = LinkedHashMap::new();
        let lasting =
            (self.services.iter()).filter_map(|(key, is_lasting)| is_lasting.then_some(*key));
        let opened = (self.answered.iter())
            .filter(|(_, each)| each.is_open() && each.inbound_dscp.is_none());
        for key in lasting.chain(opened.map(|(flow, _)| (flow.local.0, flow.remote.into()))) {
            services.insert(key, ());
        }
        let services = (services
            .keys()
            .skip(services.len().saturating_sub(MAX_SAVED_SERVICE_COUNT)))
        .map(|&(local, remote)| EntryKind::Service { local, remote });
        let find_backend = |each: &Connection| each.get_acknowledgment(Direction::Downlink);
        let open = (self.list_open()).filter_map(|(flow, each)| Some((*flow, find_backend(each)?)));
        let restored =
            restored.filter(|(flow, _)| self.answered.get(flow).and_then(find_backend).is_none());
        let connections = (open.chain(restored).take(MAX_RESTORED_COUNT)).map(|(flow, backend)| {
            let (local, remote) = (flow.local.into(), flow.remote.into());
            EntryKind::Connection {
                local,
                remote,
                backend,
            }
        });
        let remaining_s = (self.incomplete_time - self.scan_time).as_secs();
        let incomplete = (remaining_s > 0).then_some(EntryKind::Incomplete { remaining_s });
        let entries = listeners
            .chain(services)
            .chain(connections)
            .chain(incomplete);
        entries.map(SavedEntry).collect()
    }

    /// Sets `has_unsaved_entry` once a connection lasts that has a new server, or that `is_feed` by its flow and DSCP.
    pub fn scan_feeds(&mut self, now: Instant, is_feed: impl Fn(&FlowKey, u8) -> bool) {
        if now < self.scan_time {
            return;
        }
        let previous_time = std::mem::replace(&mut self.scan_time, now + SCAN_INTERVAL);
        self.has_unsaved_entry |=
            previous_time < self.incomplete_time && self.incomplete_time <= self.scan_time;
        let mut opened_flows = Vec::new();
        for (flow, connection) in self.answered.iter_mut().filter(|(_, each)| each.is_open()) {
            connection.scan_count = connection.scan_count.saturating_add(1);
            let mut states = connection.acknowledgments.into_iter().flatten();
            match connection.scan_count {
                1 => opened_flows.extend(connection.inbound_dscp.is_none().then_some(*flow)),
                2 => self.has_unsaved_entry |= states.any(|state| is_feed(flow, state.dscp)),
                _ => {}
            }
        }
        for flow in opened_flows {
            self.insert_service(&flow, true);
        }
    }

    pub fn find_connection(&self, flow: &FlowKey) -> Option<&Connection> {
        self.answered.get(flow)
    }

    /// The timestamp that a downlink `packet` needs, if it has bytes that the device lacks and a later segment has
    /// overtaken it on another stream. The device would drop it with its own (RFC 7323 section 5.3).
    pub fn find_later_timestamp(&self, packet: &Packet) -> Option<u32> {
        let (start, count) = packet.get_sequence();
        let tcp = packet
            .headers
            .get_tcp()
            .filter(|tcp| count > 0 && !tcp.is_syn);
        let connection =
            tcp.and_then(|_| self.answered.get(&packet.get_flow(Direction::Downlink)))?;
        let device = connection.get_acknowledgment(Direction::Uplink)?;
        let is_missing = is_after(start.wrapping_add(count), device.number)
            && !is_after(start, connection.get_next_sequence(Direction::Downlink)?);
        let ([_, echo], max) = device.timestamps.zip(connection.max_timestamp)?;
        let timestamp = if is_slightly_later(echo, max) {
            echo
        } else {
            max
        };
        let [own, _] = packet.find_timestamps()?;
        (is_missing && is_slightly_later(timestamp, own)).then_some(timestamp)
    }

    /// Whether the server's port of `flow` has accepted a connection from the other host.
    pub fn has_server(&self, flow: &FlowKey) -> bool {
        self.services
            .contains_key(&(flow.local.0, flow.remote.into()))
            || self
                .listeners
                .contains_key(&(flow.local.into(), flow.remote.0))
    }

    /// Whether the device may have a connection with `flow` that this table lacks.
    pub fn may_exist(&self, now: Instant, flow: &FlowKey) -> bool {
        now < self.incomplete_time || self.has_server(flow)
    }

    /// Records a connection of an earlier process, of which only a hub may know.
    pub fn record_former(&mut self, flow: &FlowKey, dscp: u8, options: &VehicleOptions) {
        if !self.has_server(flow) && !is_listed(&options.inbound, flow, dscp) {
            self.insert_service(flow, true);
        }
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
        now: Instant,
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
        if let (Direction::Uplink, Some(previous), Some(latest)) = (
            direction,
            connection.get_acknowledgment(direction),
            tcp.acknowledgment,
        ) {
            (connection.earlier_numbers).record_numbers(now, previous.number, latest);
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
        Connection {
            is_inferred: true,
            ..Connection::new((recorded_dscp.copied()).or_else(|| is_accepted().then_some(dscp)))
        }
    }

    pub fn insert_service(&mut self, flow: &FlowKey, is_lasting: bool) {
        let key = (flow.local.0, flow.remote.into());
        let was_lasting = self.services.get(&key) == Some(&true);
        self.has_unsaved_entry |= is_lasting && !was_lasting;
        insert_entry(&mut self.services, key, is_lasting || was_lasting);
    }

    fn list_open(&self) -> impl Iterator<Item = (&FlowKey, &Connection)> {
        let latest = self.answered.iter().rev().take(MAX_RESTORED_COUNT);
        latest.filter(|(_, connection)| connection.is_open())
    }

    fn insert_answered(&mut self, flow: FlowKey, connection: Connection) {
        if let Some(dscp) = connection.inbound_dscp {
            let key = (flow.local.into(), flow.remote.0);
            self.has_unsaved_entry |= self.listeners.get(&key) != Some(&dscp);
            insert_entry(&mut self.listeners, key, dscp);
        } else {
            self.insert_service(&flow, false);
        }
        insert_entry(&mut self.answered, flow, connection);
    }
}

/// A greater difference than 17 minutes of milliseconds is no reordering. The clock may have wrapped in an idle period.
fn is_slightly_later(timestamp: u32, other: u32) -> bool {
    (1..1 << 20).contains(&timestamp.wrapping_sub(other))
}
