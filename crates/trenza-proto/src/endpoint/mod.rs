//! The endpoint: all connections and links of one client, or of one worker of a server.
//!
#![doc = include_str!("design.md")]

mod accept;
mod address_check;
mod client;
mod config;
mod dial;
mod directory;
mod drain;
mod failover;
mod gateway_links;
mod handshake_queue;
mod identities;
mod isolation;
mod link_policy;
mod modem;
mod move_pacing;
mod node_usage;
mod notification;
mod prefetch;
mod realtime;
mod rebalance;
mod receive;
mod reset_batch;
mod server;
mod standby;
mod table;
mod temporary;
mod timers;
mod traffic;
mod transmit;
mod update;

use std::collections::VecDeque;
use std::sync::Arc;

pub use config::{ClientConfig, ServerConfig, ServerLimits};
pub use directory::{GatewayRecord, SharedAddress};
pub use link_policy::ClassCapacity;
pub use node_usage::NodeUsage;
pub use server::WorkerMessage;
pub use traffic::InterfaceTraffic;

use crate::connection::ConnectionRef;
use crate::connection_id::{IdCodec, LOCAL_ID_LENGTH, LocalId};
use crate::context::EndpointContext;
use crate::crypto::{TokenKey, derive_key};
use crate::memory_budget::MemoryBudget;
use crate::timer::TimerQueue;
use crate::{ConnectionHandle, EndpointStats, Event, Instant, LinkStats, Side};

use client::Client;
use server::Server;
use table::ConnectionTable;

/// The state that every endpoint has.
struct Core {
    context: EndpointContext,
    connections: ConnectionTable,
    timers: TimerQueue,
    modems: modem::ModemArbiter,
    responses: receive::Responses,
    arrivals: VecDeque<Option<prefetch::Arrival>>,
    /// The latest packet's connection ID, which the next one often repeats.
    latest_id: Option<([u8; LOCAL_ID_LENGTH], LocalId)>,
}

enum Role {
    Client(Box<Client>),
    Server(Box<Server>),
}

/// A multipath QUIC endpoint without I/O.
///
/// After any call that takes `now`, call [`poll_event`](Self::poll_event) and
/// [`poll_transmit`](Self::poll_transmit) until both return `None`. Then wait for a datagram or for
/// [`next_timeout`](Self::next_timeout).
pub struct Endpoint {
    core: Core,
    role: Role,
}

impl Endpoint {
    /// A client. `seed` must be unpredictable, except in a simulation.
    pub fn new_client(mut config: ClientConfig, seed: [u8; 32]) -> Self {
        let codec = IdCodec::for_client(&config.secret);
        let context = EndpointContext::new(Side::Client, config.transport.clone(), codec, seed);
        let gateways = std::mem::take(&mut config.gateways);
        let mut endpoint = Self::new(context, Role::Client(Box::new(Client::new(config))));
        endpoint.set_gateways(Instant::ZERO, gateways);
        endpoint
    }

    /// One worker of a server. `seed` must be unpredictable, except in a simulation.
    pub fn new_server(config: Arc<ServerConfig>, worker_index: u16, seed: [u8; 32]) -> Self {
        let codec = IdCodec::new(
            &config.secret,
            config.load_balancer_key,
            config.node_id,
            config.steering(),
            worker_index,
        );
        let mut context = EndpointContext::new(Side::Server, config.transport.clone(), codec, seed);
        context.memory = MemoryBudget::new(
            config.usage.memory.clone(),
            config.limits.max_buffered_bytes,
            config.limits.max_buffered_bytes_per_identity,
        );
        // The same for all workers, and different after a restart.
        let label = [
            b"instance".as_slice(),
            &config.unix_time_at_epoch.as_nanos().to_be_bytes(),
        ]
        .concat();
        context.instance = u64::from_be_bytes(derive_key(&config.secret, &label));
        context.token_issuer = Some((TokenKey::new(&config.secret), config.unix_time_at_epoch));
        let server = Server::new(config, worker_index, *context.reset_tokens.hasher());
        Self::new(context, Role::Server(Box::new(server)))
    }

    fn new(context: EndpointContext, role: Role) -> Self {
        let core = Core {
            context,
            connections: ConnectionTable::default(),
            timers: TimerQueue::default(),
            modems: Default::default(),
            responses: receive::Responses::default(),
            arrivals: VecDeque::new(),
            latest_id: None,
        };
        Self { core, role }
    }

    /// Makes [`send_ping`](crate::ConnectionRef::send_ping) wait for the peer's stream resets, on
    /// later connections whose peer has enabled this too. An application that pings after its
    /// pauses needs it, and the `trenza` crate does.
    pub fn enable_reset_checks(&mut self) {
        self.core.context.has_reset_checks = true;
    }

    /// The next event for the application.
    pub fn poll_event(&mut self) -> Option<Event> {
        if self.core.context.events.is_empty() {
            self.process_pending_events();
        }
        self.core.context.events.pop_front()
    }

    /// Server: whether more datagrams wait in the socket. New handshakes then get a smaller share
    /// of the time, and if the backlog lasts, `bulk` streams get little flow control credit.
    pub fn set_input_backlog(&mut self, has_backlog: bool) {
        if let (Role::Server(_), context) = (&self.role, &mut self.core.context) {
            context.load.set_backlog(context.now, has_backlog);
        }
    }

    /// Server: whether the worker has so many connections that it trades some delay for CPU time.
    pub fn is_busy(&self) -> bool {
        self.core.context.load.is_busy()
    }

    /// Borrows a connection. `None` after it was released.
    pub fn connection(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
    ) -> Option<ConnectionRef<'_>> {
        self.core.context.advance_time(now);
        let connection = self
            .core
            .connections
            .modify(handle)
            .filter(|connection| connection.registration.is_held)?;
        Some(ConnectionRef {
            connection,
            context: &mut self.core.context,
        })
    }

    /// Like [`connection`](Self::connection), but cheaper. `call` may only query the connection, and
    /// open, accept, read and stop streams.
    pub fn access_receiver<T>(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        call: impl FnOnce(&mut ConnectionRef) -> T,
    ) -> Option<T> {
        let Core {
            context,
            connections,
            ..
        } = &mut self.core;
        context.advance_time(now);
        let connection = connections
            .get_mut(handle)
            .filter(|connection| connection.registration.is_held)?;
        let result = call(&mut ConnectionRef {
            connection,
            context,
        });
        connections.update_receiver(context, handle);
        Some(result)
    }

    /// Whether calls on connections have left work for `poll_event` or `poll_transmit`.
    pub fn has_pending_work(&self) -> bool {
        !self.core.connections.dirty.is_empty() || !self.core.context.events.is_empty()
    }

    /// Releases a handle, which frees the connection once it has closed. An open one is closed with code 0.
    pub fn release_connection(&mut self, now: Instant, handle: ConnectionHandle) {
        self.core.context.advance_time(now);
        if let Some(connection) = self.core.connections.modify(handle) {
            connection.registration.is_held = false;
            connection.close_by_application(&mut self.core.context, 0, "");
        }
    }

    /// Closes every established connection, also those that the application has not been given, such
    /// as a client's unused standby connection at a server.
    pub fn close_connections(&mut self, now: Instant, code: u64, reason: &str) {
        self.core.context.advance_time(now);
        let established = (self.core.connections.iter()).filter(|each| each.is_established());
        for handle in Vec::from_iter(established.map(|connection| connection.handle)) {
            if let Some(connection) = self.core.connections.modify(handle) {
                connection.close_by_application(&mut self.core.context, code, reason);
            }
        }
    }

    /// The handles that the application holds.
    pub fn connection_handles(&self) -> impl Iterator<Item = ConnectionHandle> {
        self.core
            .connections
            .iter()
            .filter(|connection| connection.registration.is_held)
            .map(|connection| connection.handle)
    }

    /// Whether every established connection has closed and sent its close.
    pub fn is_idle(&self) -> bool {
        self.core
            .connections
            .iter()
            .all(|connection| connection.handshake().is_some() || !connection.is_active())
    }

    /// Whether any link has an overdue packet, has failed, or has an RTT far above its minimum.
    pub fn has_late_link(&self) -> bool {
        (self.core.context.links.iter()).any(|(_, link)| link.is_late())
    }

    /// Client: [`ConnectionRef::gateway`] of the connection `handle`, which is not updated afterwards.
    pub fn find_gateway(&self, handle: ConnectionHandle) -> Option<crate::GatewayId> {
        self.core.connections.get(handle)?.registration.gateway
    }

    /// The state of every link.
    pub fn link_stats(&self) -> impl Iterator<Item = LinkStats> {
        let links = &self.core.context.links;
        links
            .iter()
            .filter(|(_, link)| !link.is_down())
            .map(|(_, link)| links.get_stats(link, !self.core.has_member_in_service(link.peer())))
    }

    /// The endpoint's counters.
    pub fn stats(&self) -> EndpointStats {
        EndpointStats {
            connection_count: self.core.connections.len(),
            ..self.core.context.stats
        }
    }
}
