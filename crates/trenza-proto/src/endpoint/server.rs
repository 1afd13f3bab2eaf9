//! A server worker: its clients' identities, and what it exchanges with the other workers.
//!
//! A handshake runs on whichever worker the client's random connection ID selects. The connection
//! then moves to the worker of its identity, where it can share links with the vehicle's others.
//! At a connector, each connection stays where it is and counts as a peer of its own.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use rustls::pki_types::CertificateDer;

use super::drain::Drain;
use super::handshake_queue::{HandshakeQueue, is_realtime_id};
use super::node_usage::Placement;
use super::receive::{Input, Origin, Outcome};
use super::reset_batch::{PossibleResets, ResetBatch};
use super::{Core, Endpoint, Role, ServerConfig};
use crate::connection::{Connection, Registration};
use crate::connection_id::LocalId;
use crate::context::EndpointEvent;
use crate::control::Control;
use crate::keyed_map::{HashKey, KeyedMap};
use crate::link::{Peer, PeerId};
use crate::tls::ServerTls;
use crate::wire::{ConnectionId, Header, ResetToken};
use crate::{
    ConnectionHandle, FourTuple, InputQueue, InputSample, Instant, PathId, PeerIdentity, Steering,
};

/// A message from one worker of a server to another.
pub struct WorkerMessage(Message);

enum Message {
    Datagram(FourTuple, Vec<u8>),
    Connection(Box<Connection>, Option<Placement>),
    Resets(PossibleResets),
}

pub(super) struct Server {
    pub(super) config: Arc<ServerConfig>,
    pub(super) tls: Arc<ServerTls>,
    steering: Steering,
    worker_index: u16,
    pub(super) drain: Option<Drain>,
    /// Initial datagrams whose handshakes have not started.
    pub(super) waiting: HandshakeQueue,
    pub(super) started_count: u32,
    pub(super) skipped_round_count: u32,
    /// Unfinished handshakes. The address is part of the key, so a copy of an Initial packet from
    /// a forged source cannot capture the original's handshake.
    pub(super) handshakes: KeyedMap<(ConnectionId, SocketAddr), ConnectionHandle>,
    pub(super) handshake_count: crate::shared_counter::SharedCounter,
    identities: KeyedMap<CertificateDer<'static>, PeerId>,
    /// Handshake IDs of the connections that moved here.
    adopted: KeyedMap<ConnectionId, ConnectionHandle>,
    /// Handshake IDs of the connections that moved away, with their workers, while they exist.
    forwards: KeyedMap<ConnectionId, (u16, Weak<ConnectionId>)>,
    /// At a connector, the connections that count toward the load of this worker.
    placements: Vec<(ConnectionHandle, Placement)>,
    outbox: VecDeque<(u16, WorkerMessage)>,
    pub(super) resets: ResetBatch,
}

impl Server {
    pub(super) fn new(config: Arc<ServerConfig>, worker_index: u16, hash_key: HashKey) -> Self {
        Self {
            tls: config.tls.clone(),
            steering: config.steering(),
            handshake_count: config.usage.handshake_count.clone(),
            config,
            worker_index,
            drain: None,
            waiting: HandshakeQueue::new(hash_key),
            started_count: 0,
            skipped_round_count: 0,
            handshakes: KeyedMap::with_hasher(hash_key),
            identities: KeyedMap::with_hasher(hash_key),
            adopted: KeyedMap::with_hasher(hash_key),
            forwards: KeyedMap::with_hasher(hash_key),
            placements: Vec::new(),
            outbox: VecDeque::new(),
            resets: ResetBatch::default(),
        }
    }

    /// Finds the connection of a packet whose connection ID does not name one here. `Dropped` means
    /// that no worker has it, unless the packet came from another worker.
    pub(super) fn locate_packet(
        &mut self,
        core: &mut Core,
        input: &mut Input<'_>,
        destination: ConnectionId,
    ) -> Result<LocalId, Outcome> {
        let is_initial = matches!(input.parsed.header, Header::Initial { .. });
        let known = self.adopted.get(&destination).or_else(|| {
            self.handshakes
                .get(&(destination, input.route.remote))
                .filter(|_| is_initial)
        });
        if let Some(&handle) = known {
            return Ok(LocalId {
                handle,
                path: PathId(0),
                sequence: 0,
            });
        }
        let forward = self
            .forwards
            .get(&destination)
            .filter(|(_, owner)| owner.strong_count() > 0)
            .map(|(worker, _)| *worker);
        // The connection ID of a stateless reset is random, so the packet is passed to all workers instead.
        let is_routable = input.origin == Origin::Network
            && input.is_first_packet()
            && (is_initial || core.context.codec.decode(&destination).is_some());
        let steered = self
            .steering
            .select_worker(input.rest)
            .filter(|worker| *worker != self.worker_index && is_routable);
        if let Some(worker) = forward.or(steered) {
            self.outbox.push_back((
                worker,
                WorkerMessage(Message::Datagram(input.route, input.rest.to_vec())),
            ));
            return Err(Outcome::Consumed);
        }
        self.admit_client(core, input)
    }

    pub(super) fn share_reset_token(&mut self, route: FourTuple, token: ResetToken) {
        if self.config.worker_count > 1
            && let Some(resets) = self.resets.push(route, token)
        {
            self.broadcast_resets(&resets);
        }
    }

    fn broadcast_resets(&mut self, resets: &PossibleResets) {
        let others = (0..self.config.worker_count).filter(|worker| *worker != self.worker_index);
        self.outbox
            .extend(others.map(|worker| (worker, WorkerMessage(Message::Resets(resets.clone())))));
    }

    /// After a long-header packet: drops a connection that has seen no valid packet, and places one
    /// whose handshake is complete.
    pub(super) fn update_handshake(&mut self, core: &mut Core, handle: ConnectionHandle) {
        let Some(connection) = core.connections.get(handle) else {
            return;
        };
        let Some(handshake) = connection.handshake() else {
            return;
        };
        let certificate = connection
            .get_authenticated_chain()
            .map(|chain| chain.first().map_or(&[][..], |leaf| leaf));
        if certificate.is_none() && handshake.last_progress().is_some() {
            return;
        }
        self.remove_handshake(connection);
        let id = handshake.ids().local;
        // A connector has few connections, so a random choice would load its workers unevenly.
        let is_balanced = certificate.is_some() && !self.tls.has_unique_clients();
        let is_realtime = is_realtime_id(&handshake.ids().original_destination);
        let (least_loaded, placement) = is_balanced
            .then(|| (self.config.usage).place_connection(self.config.worker_count, is_realtime))
            .flatten()
            .unzip();
        let worker = certificate.map(|certificate| match self.tls.has_unique_clients() {
            true => self.steering.select_identity_worker(certificate),
            false => least_loaded.unwrap_or(self.worker_index),
        });
        if worker == Some(self.worker_index) {
            self.placements.extend(Some(handle).zip(placement));
            return self.establish_connection(core, handle);
        }
        let (Some(mut connection), Some(worker)) = (core.connections.remove(handle), worker) else {
            return;
        };
        let owner = Arc::new(id);
        if self.forwards.len() == self.forwards.capacity() {
            self.forwards
                .retain(|_, (_, owner)| owner.strong_count() > 0);
            self.forwards.reserve(self.forwards.len());
        }
        self.forwards.insert(id, (worker, Arc::downgrade(&owner)));
        connection.registration = Registration {
            foreign_id: Some(owner),
            ..Registration::default()
        };
        self.outbox.push_back((
            worker,
            WorkerMessage(Message::Connection(connection, placement)),
        ));
    }

    fn adopt_connection(
        &mut self,
        core: &mut Core,
        mut connection: Box<Connection>,
        placement: Option<Placement>,
    ) {
        let Some(handle) = core.connections.create_handle(&mut core.context) else {
            return;
        };
        connection.handle = handle;
        self.placements.extend(Some(handle).zip(placement));
        self.adopted.extend(
            connection
                .registration
                .foreign_id
                .as_ref()
                .map(|id| (**id, handle)),
        );
        core.connections.insert(connection);
        self.establish_connection(core, handle);
    }

    fn establish_connection(&mut self, core: &mut Core, handle: ConnectionHandle) {
        let Core {
            context,
            connections,
            ..
        } = core;
        let Some(chain) = connections
            .get(handle)
            .and_then(Connection::get_authenticated_chain)
        else {
            return;
        };
        let mut create_peer = || {
            let identity = Arc::new(PeerIdentity::new(chain.to_vec()));
            let peer = context.links.peers.insert(Peer::with_identity(identity));
            (context.memory.peer_count).set_value(context.links.peers.len() as u64);
            peer
        };
        let peer = match chain.first().filter(|_| self.tls.has_unique_clients()) {
            Some(leaf) => *self
                .identities
                .entry(leaf.clone())
                .or_insert_with(create_peer),
            None => create_peer(),
        };
        connections.join_peer(context, handle, peer);
        let limits = self.config.limits;
        // The table also holds handshakes and closed connections, which a refused client renews.
        let peers = context.links.peers.iter();
        let is_full = connections.len() > limits.max_connections
            && peers.map(|(_, peer)| peer.members.len()).sum::<usize>() > limits.max_connections;
        let (Some(connection), Some(identity)) = (
            connections.modify(handle),
            (context.links.peers.get(peer)).and_then(|peer| peer.identity.clone()),
        ) else {
            return;
        };
        if context.links.peers.get_members(peer).len() > limits.max_connections_per_identity
            || is_full
        {
            context.stats.refusals += 1;
            let reason = format!(
                "max_connections_per_identity = {} or max_connections = {} is reached",
                limits.max_connections_per_identity, limits.max_connections
            );
            connection.refuse(context, reason);
            return connections.check_silent_peer(context, peer);
        }

        // A connector's clients are gateways, whose connections carry the feeds of many vehicles.
        connection.registration.has_feed_limit = self.tls.has_unique_clients();
        connection.registration.uses_feed_queue = context.has_feed_queue
            && (connection.handshake())
                .is_some_and(|handshake| is_realtime_id(&handshake.ids().original_destination));
        connection.run_isolated(context, |connection, context| {
            connection.establish(context, identity)
        });
        if self.drain.is_some() {
            connection.queue_control(Control::Drain);
        }
    }

    pub(super) fn handle_endpoint_event(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        event: EndpointEvent,
    ) {
        let Core {
            context,
            connections,
            ..
        } = core;
        match event {
            EndpointEvent::Closed => {
                if let Some(peer) = connections.leave_peer(context, handle)
                    && let Some(peer) = context.links.peers.remove_unused(peer)
                    && let Some(identity) = peer.identity
                {
                    (context.memory.peer_count).set_value(context.links.peers.len() as u64);
                    self.identities.remove(
                        &identity
                            .certificates
                            .first()
                            .cloned()
                            .unwrap_or_else(|| Vec::new().into()),
                    );
                }
            }
            EndpointEvent::Instance(instance) => {
                connections.register_instance(context, handle, instance)
            }
            EndpointEvent::Confirmed
            | EndpointEvent::InstanceAcknowledged
            | EndpointEvent::Draining
            | EndpointEvent::Overloaded
            | EndpointEvent::Probe(..)
            | EndpointEvent::Echo(..)
            | EndpointEvent::Token(..) => {}
        }
    }

    fn remove_handshake(&mut self, connection: &Connection) {
        if let Some(handshake) = connection.handshake() {
            let key = (
                handshake.ids().get_initial_destination(),
                handshake.route().remote,
            );
            if self.handshakes.get(&key) == Some(&connection.handle) {
                self.handshakes.remove(&key);
                self.handshake_count.set_value(self.handshakes.len() as u64);
            }
        }
    }

    pub(super) fn unregister_connection(&mut self, connection: &Connection) {
        // A failed handshake counts against the limits until now. Forged handshakes would otherwise be
        // unlimited.
        self.remove_handshake(connection);
        self.placements
            .retain(|(handle, _)| *handle != connection.handle);
        if let Some(id) = connection.registration.foreign_id.as_deref() {
            self.adopted.remove(id);
        }
    }
}

impl Endpoint {
    /// Server: gives later `realtime` connections the IDs for which [`Steering::select_queue`] returns
    /// [`InputQueue::Feed`]. The caller must then read that queue first.
    pub fn enable_feed_queue(&mut self) {
        self.core.context.has_feed_queue = true;
    }

    /// Server: stops counting the connection `handle` as a load of this worker, when it places others.
    pub fn release_placement(&mut self, handle: ConnectionHandle) {
        if let Role::Server(server) = &mut self.role {
            server.placements.retain(|(other, _)| *other != handle);
        }
    }

    /// Server: records a read from `queue`. Without these samples, the worker infers a queue from RTTs.
    pub fn record_input(&mut self, now: Instant, queue: InputQueue, sample: InputSample) {
        if let (Role::Server(_), context) = (&self.role, &mut self.core.context) {
            context.advance_time(now);
            context.stats.input_drops += sample.drop_count;
            context.overload.record_input(context.now, queue, sample);
            context.update_overload_limits();
        }
    }

    /// The next message for another worker, with that worker's index. Messages between two workers
    /// must stay in order. Dropping one is like losing a packet.
    pub fn poll_handover(&mut self) -> Option<(u16, WorkerMessage)> {
        let Role::Server(server) = &mut self.role else {
            return None;
        };
        if let Some(resets) = server.resets.take_due(self.core.context.now) {
            server.broadcast_resets(&resets);
        }
        server.outbox.pop_front()
    }

    /// Handles a message from another worker.
    pub fn accept_handover(&mut self, now: Instant, handover: WorkerMessage) {
        self.core.context.advance_time(now);
        match (handover.0, &mut self.role) {
            (Message::Datagram(route, mut datagram), _) => {
                self.route_datagram(route, &mut datagram, Origin::Worker)
            }
            (Message::Resets(resets), _) => {
                for &(route, token) in resets.iter() {
                    self.core.handle_reset_token(route, token);
                }
            }
            (Message::Connection(connection, placement), Role::Server(server)) => {
                server.adopt_connection(&mut self.core, connection, placement)
            }
            (Message::Connection(..), Role::Client(_)) => {}
        }
    }

    /// Server: refuses new connections, and asks connected clients to dial another gateway from now on.
    /// It asks about 5,000 connections of the node a second, and all within 10 s.
    pub fn start_draining(&mut self, now: Instant) {
        self.core.context.advance_time(now);
        let Role::Server(server) = &mut self.role else {
            return;
        };
        let worker_count = server.config.worker_count;
        let drain = server
            .drain
            .get_or_insert_with(|| Drain::new(&self.core, worker_count));
        drain.notify_clients(&mut self.core);
    }

    /// Server: replaces the TLS configuration of later handshakes.
    pub fn set_server_tls(&mut self, tls: Arc<ServerTls>) {
        if let Role::Server(server) = &mut self.role {
            server.tls = tls;
        }
    }
}
