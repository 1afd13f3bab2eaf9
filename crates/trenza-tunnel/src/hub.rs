//! The hub's end of the tunnels of all vehicles, without I/O. Any thread may call it.
//!
//! Invariant: a packet from a vehicle reaches the device only if that vehicle owns its source, and its
//! destination is in `routes` and outside `vehicle_networks`.

mod addresses;
mod introductions;
mod peer;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use trenza_proto::resumable::Expiry;
use trenza_proto::{Class, Instant};

use self::addresses::AddressTable;
pub use self::addresses::Claim;
use self::peer::PeerStreams;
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
    edge: Edge,
    /// A peer's lock may be taken while this one is held, but never the reverse.
    tables: RwLock<Tables<S>>,
}

struct Tables<S> {
    addresses: AddressTable,
    /// The vehicles that have a stream.
    peers: HashMap<Arc<str>, Arc<Mutex<Peer<S>>>>,
}

struct Peer<S> {
    streams: PeerStreams<S>,
    downlink_fragments: Fragments,
}

/// One stream of a [`Hub`]. Pass it to [`Hub::remove_stream`] when the stream has ended.
pub struct HubStream<S> {
    name: Arc<str>,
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

    /// Records the certificate that a vehicle has presented, unless it is connected with a later one.
    /// Networks outside `vehicle_networks` are ignored. Returns whether the vehicle's claim has changed.
    pub fn record_claim(&self, mut claim: Claim) -> bool {
        let allowed = &self.options.vehicle_networks;
        (claim.networks).retain(|network| allowed.iter().any(|each| each.contains(network)));
        let is_new = |tables: &Tables<S>| {
            tables.addresses.get_claim(&claim.name).is_none_or(|known| {
                *known != claim
                    && (known.issue_time <= claim.issue_time
                        || !tables.peers.contains_key(&claim.name))
            })
        };
        if !is_new(&self.tables.read()) {
            return false;
        }
        let mut tables = self.tables.write();
        let is_new = is_new(&tables);
        if is_new {
            tables.addresses.insert_claim(claim);
        }
        is_new
    }

    /// The vehicles that have a claim and no stream. They keep their addresses from earlier certificates.
    pub fn list_absent_vehicles(&self) -> Vec<Arc<str>> {
        let tables = self.tables.read();
        let names = tables.addresses.list_names();
        Vec::from_iter(
            names
                .filter(|name| !tables.peers.contains_key(*name))
                .cloned(),
        )
    }

    /// Frees the addresses of a vehicle whose certificate is no longer valid, unless it has a stream.
    /// Returns whether it has.
    pub fn remove_claim(&self, name: &str) -> bool {
        let mut tables = self.tables.write();
        let is_absent = !tables.peers.contains_key(name);
        if is_absent {
            tables.addresses.remove_claim(name);
        }
        is_absent
    }

    /// Adds a stream that the vehicle `name` has opened.
    pub fn add_stream(
        &self,
        now: Instant,
        name: &Arc<str>,
        class: Class,
        expiry: Expiry,
        stream: S,
    ) -> HubStream<S> {
        let mut tables = self.tables.write();
        let peer = tables.peers.entry(Arc::clone(name)).or_insert_with(|| {
            Arc::new(Mutex::new(Peer {
                streams: PeerStreams::new(),
                downlink_fragments: Fragments::default(),
            }))
        });
        let queue = Queue::new(now, stream, class, &self.edge.counters);
        let number = (peer.lock().streams).add_stream(queue, FlowKind::from_expiry(expiry));
        HubStream {
            name: Arc::clone(name),
            peer: Arc::clone(peer),
            number,
        }
    }

    /// Drops the stream's sending half.
    pub fn remove_stream(&self, stream: &HubStream<S>) {
        drop(stream.peer.lock().streams.remove_stream(stream.number));
        let mut tables = self.tables.write();
        if (tables.peers.get(&stream.name)).is_some_and(|peer| peer.lock().streams.is_empty()) {
            tables.peers.remove(&stream.name);
        }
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
        let (flow, packet) = match message {
            Message::Packet(packet) => {
                let has_flow = !packet.headers.is_later_fragment();
                let flow = has_flow.then(|| packet.get_flow(Direction::Uplink));
                (flow, Some(packet))
            }
            Message::Binding(flow) => (Some(flow), None),
            Message::Probe => (None, None),
        };
        {
            // This precedes the write, so that the answer finds its stream.
            let streams = &mut stream.peer.lock().streams;
            streams.record_datagram(now, stream.number, info);
            if let Some(flow) = flow {
                streams.bind_flow(stream.number, flow);
            }
        }
        if let Some(packet) = packet {
            match self.check_addresses(&stream.name, &packet) {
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
            owner.and_then(|name| tables.peers.get(name).cloned())
        };
        let Some(peer) = peer else {
            return (self.edge).refuse_packet(now, &packet, Refusal::Unreachable, device);
        };
        let Peer {
            streams,
            downlink_fragments,
        } = &mut *peer.lock();
        downlink_fragments.resolve(now, packet, &self.edge.counters, |packet| {
            if let Some(packet) = streams.send_packet(now, packet) {
                (self.edge).refuse_packet(now, &packet, Refusal::Unreachable, device);
            }
        });
    }

    /// Does all work that depends on time.
    pub fn handle_timeout(&self, now: Instant) {
        for peer in self.list_peers() {
            let mut peer = peer.lock();
            peer.streams.handle_timeout(now);
            peer.downlink_fragments.remove_old(now, &self.edge.counters);
        }
    }

    /// The present counters.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.edge.counters.take_snapshot();
        for peer in self.list_peers() {
            stats.peer_count += 1;
            peer.lock().streams.add_stats(&mut stats);
        }
        stats
    }

    fn list_peers(&self) -> Vec<Arc<Mutex<Peer<S>>>> {
        self.tables.read().peers.values().cloned().collect()
    }

    fn check_addresses(&self, name: &Arc<str>, packet: &Packet) -> Result<(), DropReason> {
        if self.tables.read().addresses.find_owner(packet.source()) != Some(name) {
            return Err(DropReason::ForbiddenSource);
        }
        let destination = packet.destination();
        let is_allowed = is_within(&self.options.routes, destination)
            && !is_within(&self.options.vehicle_networks, destination)
            && !is_link_scoped(destination)
            && !matches!(packet.headers.transport, Transport::IcmpError(quoted) if quoted != destination);
        is_allowed
            .then_some(())
            .ok_or(DropReason::ForbiddenDestination)
    }
}
