//! The hub's end of the tunnels of all vehicles, without I/O. Any thread may call it.
//!
//! Invariant: a packet from a vehicle reaches the device only if its stream may use its source, and its destination is
//! in `routes` and outside `vehicle_networks`. A packet enters only a stream that may use its destination.

mod addresses;
mod connections;
mod introductions;
mod peer;
mod snapshot;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::{Mutex, RwLock};
use trenza_proto::resumable::Expiry;
use trenza_proto::{Class, Instant};

use self::addresses::AddressTable;
pub use self::addresses::{Claim, SessionClaim};
use self::peer::PeerStreams;
pub use self::snapshot::HubSnapshot;
use crate::counters::DropReason;
use crate::edge::Edge;
use crate::flow::{Direction, FlowKind, is_link_scoped, is_within};
use crate::fragments::Fragments;
use crate::io::{DatagramStream, PacketWriter};
use crate::options::HubOptions;
use crate::packet::icmp::Refusal;
use crate::packet::{Packet, Transport};
use crate::queue::Queue;
use crate::stats::Stats;
use crate::wire::{self, Message};

/// The hub's end. It accepts the vehicles' streams, and checks their packets' addresses.
pub struct Hub<S> {
    options: HubOptions,
    pub(crate) edge: Edge,
    /// A peer's lock may be taken while this one is held, but never the reverse.
    tables: RwLock<Tables<S>>,
}

struct Tables<S> {
    addresses: AddressTable,
    /// The vehicles that have a stream, or segments or connections that wait for one.
    peers: HashMap<Arc<str>, Arc<Mutex<Peer<S>>>>,
}

impl<S: DatagramStream> Tables<S> {
    fn find_or_add_peer(&mut self, name: &Arc<str>) -> &Arc<Mutex<Peer<S>>> {
        self.peers.entry(Arc::clone(name)).or_insert_with(|| {
            Arc::new(Mutex::new(Peer {
                name: Arc::clone(name),
                streams: PeerStreams::new(),
                downlink_fragments: Fragments::default(),
            }))
        })
    }
}

struct Peer<S> {
    name: Arc<str>,
    streams: PeerStreams<S>,
    downlink_fragments: Fragments,
}

/// One stream of a [`Hub`]. Pass it to [`Hub::remove_stream`] when the stream has ended.
pub struct HubStream<S> {
    claim: Arc<SessionClaim>,
    peer: Arc<Mutex<Peer<S>>>,
    number: u64,
}

impl<S: DatagramStream> Hub<S> {
    /// How often to call [`handle_timeout`](Self::handle_timeout).
    pub const TICK_INTERVAL: Duration = Duration::from_millis(200);

    /// A hub without vehicles.
    pub fn new(options: HubOptions) -> Self {
        Self {
            options,
            edge: Edge::default(),
            tables: RwLock::new(Tables {
                addresses: AddressTable::default(),
                peers: HashMap::new(),
            }),
        }
    }

    /// Records a valid certificate. Its networks outside `vehicle_networks` are ignored.
    pub fn add_claim(&self, claim: &Claim) {
        let addresses = &mut self.tables.write().addresses;
        (self.list_carried_networks(claim)).for_each(|each| addresses.insert_claim(claim, each));
    }

    /// Undoes one [`add_claim`](Self::add_claim), for a certificate that is no longer valid.
    pub fn remove_claim(&self, claim: &Claim) {
        let addresses = &mut self.tables.write().addresses;
        (self.list_carried_networks(claim)).for_each(|each| addresses.remove_claim(claim, each));
    }

    /// Adds a stream that a vehicle has opened in the session with `claim`.
    pub fn add_stream(
        &self,
        now: Instant,
        claim: &Arc<SessionClaim>,
        class: Class,
        expiry: Expiry,
        stream: S,
    ) -> HubStream<S> {
        let mut tables = self.tables.write();
        let peer = tables.find_or_add_peer(claim.name());
        let queue = Queue::new(now, stream, class, &self.edge.counters);
        let number = (peer.lock().streams).add_stream(queue, FlowKind::from_expiry(expiry), claim);
        HubStream {
            claim: Arc::clone(claim),
            peer: Arc::clone(peer),
            number,
        }
    }

    /// Drops the stream's sending half. The vehicle may have ended it for another flow than the one that waits in it.
    pub fn remove_stream(&self, now: Instant, stream: &HubStream<S>) {
        (stream.peer.lock().streams).remove_stream(now, stream.number);
        self.send_waiting(now, &stream.peer);
    }

    /// Takes a datagram of `stream`.
    pub fn handle_datagram(
        &self,
        now: Instant,
        stream: &HubStream<S>,
        datagram: &mut [u8],
        device: &mut impl PacketWriter,
    ) {
        let Ok((info, message)) = wire::decode(datagram) else {
            return self.edge.counters.record_drop(DropReason::Malformed);
        };
        let notice = match message {
            Message::Probe(notice) => notice,
            _ => None,
        };
        let (flow, packet) = match message {
            Message::Packet(packet) => {
                let has_flow = !packet.headers.is_later_fragment();
                let flow = has_flow.then(|| packet.get_flow(Direction::Uplink));
                (flow, Some(packet))
            }
            Message::Binding(flow) => (Some(flow), None),
            Message::Probe(_) => (None, None),
            Message::Connection(_) => {
                return self.edge.counters.record_drop(DropReason::Malformed);
            }
        };
        let has_waiting_segments = {
            // This precedes the write, so that the answer finds its stream.
            let streams = &mut stream.peer.lock().streams;
            streams.record_datagram(now, stream.number, info, notice);
            if let Some(flow) = flow {
                streams.bind_flow(stream.number, flow);
            }
            if let Some(packet) = &packet {
                streams.connections.record_uplink(packet);
            }
            streams.has_waiting_segments()
        };
        if has_waiting_segments && packet.is_none() {
            self.send_waiting(now, &stream.peer);
        }
        if let Some(mut packet) = packet {
            match self.check_addresses(&stream.claim, &mut packet) {
                Ok(()) => self.edge.deliver_packet(&packet, device),
                Err(reason) => self.edge.counters.record_drop(reason),
            }
        }
    }

    /// Takes the result of one read of the device, which starts with a `virtio_net_hdr`.
    pub fn handle_device_input(
        &self,
        now: Instant,
        input: &mut [u8],
        device: &mut impl PacketWriter,
    ) {
        let Some(packet) = self.edge.admit_input(now, input, device) else {
            return;
        };
        let peer = {
            let tables = self.tables.read();
            let owner = tables.addresses.find_owner(packet.destination());
            owner.map(|name| (tables.peers.get(name).cloned()).ok_or_else(|| Arc::clone(name)))
        };
        // A connection's segments wait for an absent vehicle.
        let may_wait = || packet.headers.get_tcp().is_some_and(|tcp| !tcp.is_opening);
        let peer = match peer {
            Some(Err(name)) if may_wait() => {
                Some(Arc::clone(self.tables.write().find_or_add_peer(&name)))
            }
            peer => peer.and_then(Result::ok),
        };
        let Some(peer) = peer else {
            return (self.edge).refuse_packet(now, &packet, Refusal::Unreachable, device);
        };
        let Peer {
            streams,
            downlink_fragments,
            ..
        } = &mut *peer.lock();
        downlink_fragments.resolve(now, packet, &self.edge.counters, |packet| {
            if let Some(packet) = streams.send_packet(now, packet, &self.edge.counters) {
                (self.edge).refuse_packet(now, &packet, Refusal::Unreachable, device);
            }
        });
    }

    /// Does all work that depends on time.
    pub fn handle_timeout(&self, now: Instant) {
        let mut unused_names = Vec::new();
        for shared_peer in self.list_peers() {
            let mut peer = shared_peer.lock();
            peer.streams.handle_timeout(now);
            peer.downlink_fragments.remove_old(now, &self.edge.counters);
            if peer.streams.has_waiting_segments() {
                drop(peer);
                self.send_waiting(now, &shared_peer);
            } else if peer.streams.is_unused() {
                unused_names.push(Arc::clone(&peer.name));
            }
        }
        for name in unused_names {
            let peers = &mut self.tables.write().peers;
            if (peers.get(&name)).is_some_and(|peer| peer.lock().streams.is_unused()) {
                peers.remove(&name);
            }
        }
    }

    /// The present counters.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.edge.counters.take_snapshot();
        for peer in self.list_peers() {
            let streams = &peer.lock().streams;
            stats.peer_count += u64::from(streams.has_streams());
            streams.add_stats(&mut stats);
        }
        stats
    }

    fn send_waiting(&self, now: Instant, peer: &Mutex<Peer<S>>) {
        let tables = self.tables.read();
        let Peer { name, streams, .. } = &mut *peer.lock();
        let is_owned = |address| tables.addresses.find_owner(address) == Some(name);
        streams.send_waiting(now, is_owned, &self.edge.counters);
    }

    fn list_peers(&self) -> Vec<Arc<Mutex<Peer<S>>>> {
        self.tables.read().peers.values().cloned().collect()
    }

    fn list_carried_networks(&self, claim: &Claim) -> impl Iterator<Item = IpNet> {
        let allowed = &self.options.vehicle_networks;
        (claim.networks.iter().copied())
            .filter(|network| allowed.iter().any(|each| each.contains(network)))
    }

    fn may_use_address(&self, claim: &SessionClaim, address: IpAddr) -> bool {
        claim.has_address(address)
            && self.tables.read().addresses.find_owner(address) == Some(claim.name())
    }

    fn check_addresses(&self, claim: &SessionClaim, packet: &mut Packet) -> Result<(), DropReason> {
        let quote = match packet.headers.transport {
            Transport::IcmpError(quote) => Some(quote),
            _ => None,
        };
        // A router inside the vehicle may have only an address of a transfer network.
        if quote.is_some() && !self.may_use_address(claim, packet.source()) {
            packet.replace_error_source();
        }
        if !self.may_use_address(claim, packet.source())
            || quote.is_some_and(|quote| !self.may_use_address(claim, quote.destination))
        {
            return Err(DropReason::ForbiddenSource);
        }
        let destination = packet.destination();
        let is_allowed = is_within(&self.options.routes, destination)
            && !is_within(&self.options.vehicle_networks, destination)
            && !is_link_scoped(destination)
            && quote.is_none_or(|quote| quote.source == destination);
        is_allowed
            .then_some(())
            .ok_or(DropReason::ForbiddenDestination)
    }
}
