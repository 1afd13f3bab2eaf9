//! The endpoint: all connections and links of one client, or of one worker of a server.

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
mod modem;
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
mod traffic;
mod transmit;

use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;

pub use config::{ClientConfig, InterfaceConfig, ServerConfig, ServerLimits};
pub use node_usage::NodeUsage;
pub(crate) use node_usage::SharedCounter;
pub use server::WorkerMessage;
pub use traffic::InterfaceTraffic;

use crate::connection::{Connection, ConnectionRef};
use crate::connection_id::{IdCodec, LOCAL_ID_LENGTH, LocalId};
use crate::context::{EndpointContext, EndpointEvent};
use crate::crypto::{TokenKey, derive_key};
use crate::link::LinkId;
use crate::memory_budget::MemoryBudget;
use crate::timer::{TimerOwner, TimerQueue, TimerState};
use crate::{ConnectionHandle, EndpointStats, Event, Instant, LinkStats, Side};

use client::Client;
use prefetch::PREFETCH_BATCH;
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

impl Core {
    fn next_deadline(&self) -> Instant {
        self.timers
            .next_deadline()
            .min(self.context.ack_groups.next_deadline())
    }

    /// The next connection whose timer has expired. Links whose timer has are made ready.
    fn pop_expired_connection(&mut self) -> Option<ConnectionHandle> {
        loop {
            let entry = self.timers.pop_entry(self.context.now)?;
            match (self.check_timer_expiry(entry), entry.1) {
                (true, TimerOwner::Connection(slot)) => return self.connections.find_handle(slot),
                (true, TimerOwner::Link(id)) => self.context.links.mark_ready(id),
                (false, _) => {}
            }
        }
    }

    /// Replaces the next timer entries whose deadlines have moved, which saves their wake-ups.
    fn skip_obsolete_timers(&mut self) {
        while let Some((time, owner)) = self.timers.peek_upcoming(self.context.now)
            && find_timer(&mut self.connections, &mut self.context, owner)
                .is_none_or(|armed| armed.deadline() > time)
            && let Some(entry) = self.timers.pop_entry(time)
        {
            self.check_timer_expiry(entry);
        }
    }

    /// Returns whether the owner of a popped `entry` has reached its deadline.
    fn check_timer_expiry(&mut self, entry: (Instant, TimerOwner)) -> bool {
        let now = self.context.now;
        find_timer(&mut self.connections, &mut self.context, entry.1)
            .is_some_and(|armed| self.timers.check_entry_expiry(now, entry, armed))
    }
}

fn find_timer<'a>(
    connections: &'a mut ConnectionTable,
    context: &'a mut EndpointContext,
    owner: TimerOwner,
) -> Option<&'a mut TimerState> {
    match owner {
        TimerOwner::Connection(slot) => {
            let handle = connections.find_handle(slot)?;
            Some(&mut connections.get_mut(handle)?.registration.timer)
        }
        TimerOwner::Link(id) => Some(&mut context.links.get_mut(id)?.timer),
    }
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
            config.usage.buffered_bytes.clone(),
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

    /// When to call [`handle_timeout`](Self::handle_timeout). The time may already have passed.
    pub fn next_timeout(&self) -> Option<Instant> {
        let role_deadline = match &self.role {
            Role::Client(client) => client.next_deadline(),
            Role::Server(server) => server
                .drain
                .as_ref()
                .map_or(Instant::NEVER, drain::Drain::next_deadline)
                .min(server.resets.deadline())
                .min(server.next_handshake_time(&self.core.context)),
        };
        Some(self.core.next_deadline().min(role_deadline))
            .filter(|deadline| *deadline != Instant::NEVER)
    }

    /// Handles the timers that have expired.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.core.context.advance_time(now);
        if let Role::Server(server) = &mut self.role
            && let Some(drain) = &mut server.drain
        {
            drain.notify_clients(&mut self.core);
        }
        loop {
            let handles: SmallVec<[_; PREFETCH_BATCH]> =
                std::iter::from_fn(|| self.core.pop_expired_connection())
                    .take(PREFETCH_BATCH)
                    .collect();
            if handles.is_empty() {
                return;
            }
            let core = &mut self.core;
            core.prefetch_connections(handles.iter().map(|handle| handle.slot));
            for handle in handles {
                if let Some(connection) = core.connections.modify(handle) {
                    connection.run_isolated(&mut core.context, Connection::handle_timeout);
                }
            }
        }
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

    /// Gives up a handle, which frees the connection once it has closed. An open one is closed with code 0.
    pub fn release_connection(&mut self, now: Instant, handle: ConnectionHandle) {
        self.core.context.advance_time(now);
        if let Some(connection) = self.core.connections.modify(handle) {
            connection.registration.is_held = false;
            connection.close_by_application(&mut self.core.context, 0, "");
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

    /// Carries out everything that follows from earlier input, short of sending.
    fn process_pending_events(&mut self) {
        loop {
            if let Some((handle, peer)) = self.core.context.aborted.pop() {
                self.core.connections.modify(handle);
                if let Some(peer) = peer {
                    self.core.repair_links(peer);
                }
            } else if let Some((handle, event)) = self.core.context.endpoint_events.pop_front() {
                self.handle_endpoint_event(handle, event);
            } else if let Some((link, needs_path_update)) = self.core.context.links.pop_changed() {
                self.handle_link_change(link, needs_path_update);
            } else if let Some(handle) = self.core.connections.dirty.pop_front() {
                self.update_connection(handle, true);
            } else if let Role::Client(client) = &mut self.role
                && client.next_deadline() <= self.core.context.now
            {
                client.advance(&mut self.core);
            } else {
                return;
            }
        }
    }

    fn handle_endpoint_event(&mut self, handle: ConnectionHandle, event: EndpointEvent) {
        match &mut self.role {
            Role::Client(client) => client.handle_endpoint_event(&mut self.core, handle, event),
            Role::Server(server) => server.handle_endpoint_event(&mut self.core, handle, event),
        }
    }

    fn handle_link_change(&mut self, link: LinkId, needs_path_update: bool) {
        let Some(changed) = self.core.context.links.get(link) else {
            return;
        };
        let (peer, is_down) = (changed.peer(), changed.is_down());
        if let (Role::Client(client), false) = (&mut self.role, is_down) {
            client.assign_probe_roles(&mut self.core, peer);
        }
        let Core {
            context,
            connections,
            ..
        } = &mut self.core;
        let Some(link) = context.links.get(link) else {
            return;
        };
        let members = match &mut self.role {
            // Connections without a path on the link may be waiting to open one.
            Role::Client(_) if !is_down => &context.links.peers[peer].members,
            _ => link.members.handles(),
        };
        let members = members
            .iter()
            .map(|(_, handle)| *handle)
            .take_while(|_| needs_path_update);
        for handle in members.chain(link.queue.list_waiters()) {
            if let Some(connection) = connections.modify(handle) {
                connection.request_path_update();
            }
        }
    }

    /// Updates a connection, queues its urgent packet if `may_send`, and arms its timer.
    fn update_connection(&mut self, handle: ConnectionHandle, may_send: bool) {
        let Core {
            context,
            connections,
            timers,
            ..
        } = &mut self.core;
        let Some(connection) = connections.get_mut(handle) else {
            return;
        };
        if connection.is_drained() && !connection.registration.is_held {
            if let (Some(connection), Role::Server(server)) =
                (connections.remove(handle), &mut self.role)
            {
                server.forget_connection(&connection);
            }
            return;
        }
        let schedule = connection.run_isolated(context, |connection, context| {
            connection.update(context);
            let urgent_time = connection.get_urgent_time(context.now);
            let is_urgent = urgent_time <= context.now && may_send;
            let deadline = connection.get_deadline(context).min(if is_urgent {
                Instant::NEVER
            } else {
                urgent_time
            });
            (is_urgent, deadline)
        });
        let registration = &mut connection.registration;
        registration.is_dirty = false;
        let Some((is_urgent, deadline)) = schedule else {
            return;
        };
        timers.arm(
            context.now,
            TimerOwner::Connection(handle.slot),
            &mut registration.timer,
            deadline,
        );
        if is_urgent && !std::mem::replace(&mut registration.is_urgent, true) {
            connections.urgent.push_back(handle);
        }
    }
}
