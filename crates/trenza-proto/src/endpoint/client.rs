//! A client's components, and the events that drive them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use super::address_check::AddressCheck;
use super::dial::Dials;
use super::directory::{Directory, Gateways};
use super::failover::{EarlyEvidence, EchoBudget, EchoProber, FailoverMonitor, Search};
use super::notification::Notification;
use super::rebalance::Rebalancing;
use super::standby::{Reserve, Standby};
use super::temporary::TemporaryConnections;
use super::{ClientConfig, Core, Endpoint, Role};
use crate::connection::Connection;
use crate::context::EndpointEvent;
use crate::control::Control;
use crate::link::{ActivityMeter, Peer, PeerId};
use crate::rate_limit::RateLimit;
use crate::wire::write_reserved_version;
use crate::{ClassSet, ConnectionError, ConnectionHandle, Families, Instant, InterfaceId};

const MAX_STORED_TOKENS: usize = 16;

/// What the components keep for one candidate of the [`Directory`].
pub(super) struct Gateway {
    /// Each is used once, so that it cannot link two connections (RFC 9000 section 8.1.3).
    pub(super) tokens: VecDeque<(InterfaceId, Vec<u8>)>,
    /// Present while no regular link to the gateway works, or none for a class in use.
    pub(super) monitor: Option<FailoverMonitor>,
    pub(super) early_evidence: EarlyEvidence,
    /// As of the latest round of the monitors.
    pub(super) served_classes: ClassSet,
    /// The classes that have left after a verdict, until the gateway serves them again.
    pub(super) unserved_classes: ClassSet,
    pub(super) notification: Option<Notification>,
    /// When a link's probe role changes without a change of any link's health.
    pub(super) probe_role_expiry: Instant,
    reset_check_limit: RateLimit<0>,
}

impl Default for Gateway {
    fn default() -> Self {
        Self {
            tokens: VecDeque::new(),
            monitor: None,
            early_evidence: EarlyEvidence::default(),
            served_classes: ClassSet::EMPTY,
            unserved_classes: ClassSet::EMPTY,
            notification: Some(Notification::for_start()),
            probe_role_expiry: Instant::NEVER,
            reset_check_limit: RateLimit::default(),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Interface {
    /// `None` while the interface is down.
    pub(super) families: Option<Families>,
    pub(super) address_check: Option<AddressCheck>,
    /// The address epoch of its link to the primary gateway, and when that link last started to work.
    pub(super) link_version: (u8, Instant),
    pub(super) echo_budget: EchoBudget,
}

pub(super) struct Client {
    pub(super) config: ClientConfig,
    pub(super) interfaces: Vec<Interface>,
    pub(super) traffic: Vec<super::InterfaceTraffic>,
    pub(super) directory: Directory,
    pub(super) gateways: Vec<Gateway>,
    pub(super) dials: Dials,
    pub(super) standby: Standby,
    pub(super) reserve: Reserve,
    pub(super) activity: ActivityMeter,
    pub(super) search: Search,
    pub(super) echo_prober: Option<EchoProber>,
    pub(super) rebalancing: Rebalancing,
    pub(super) temporary: TemporaryConnections,
    /// The client opens no more connections for itself.
    is_stopping: bool,
    deadline: Instant,
}

impl Client {
    pub(super) fn new(config: ClientConfig) -> Self {
        Self {
            interfaces: vec![Interface::default(); config.interfaces.len()],
            traffic: vec![Default::default(); config.interfaces.len()],
            config,
            directory: Directory::default(),
            gateways: Vec::new(),
            dials: Dials::default(),
            standby: Standby::default(),
            reserve: Reserve::default(),
            activity: ActivityMeter::default(),
            search: Search::default(),
            echo_prober: None,
            rebalancing: Rebalancing::default(),
            temporary: TemporaryConnections::default(),
            is_stopping: false,
            deadline: Instant::NEVER,
        }
    }

    pub(super) fn next_deadline(&self) -> Instant {
        self.deadline
    }

    pub(super) fn request_advance(&mut self) {
        self.deadline = Instant::ZERO;
    }

    /// Runs every component. Each may add work for the later ones, or request another round.
    pub(super) fn advance(&mut self, core: &mut Core) {
        self.deadline = Instant::NEVER;
        let mut deadline = self.advance_probe_roles(core);
        if !self.is_stopping {
            deadline = deadline
                .min(self.advance_monitors(core))
                .min(self.advance_echo_prober(core))
                .min(self.advance_rebalancing(core))
                .min(self.advance_standby(core))
                .min(self.advance_temporary_connections(core))
                .min(self.advance_notifications(core))
                .min(self.advance_address_checks(core));
        }
        deadline = deadline.min(self.advance_dials(core)).min(self.deadline);
        self.deadline = deadline.max(core.context.now + crate::timer::MIN_TIMER_DELAY);
    }

    /// The primary gateway, if a link to it works.
    pub(super) fn find_answering_primary(&self, core: &Core) -> Option<PeerId> {
        (self.directory.primary()).filter(|primary| core.is_answering(*primary))
    }

    /// Follows a change of the directory, which has created the candidates `added`.
    fn apply_directory(&mut self, core: &mut Core, added: Gateways) {
        let peers = &mut core.context.links.peers;
        for gateway in added {
            if gateway == self.gateways.len() {
                self.gateways.push(Gateway::default());
                peers.insert(Peer::default());
            } else {
                self.gateways[gateway] = Gateway::default();
                peers.update_peer(gateway, |peer| *peer = Peer::default());
            }
        }
        for gateway in self.directory.list_ids() {
            let entry_index = self.directory.find_entry_index(gateway);
            (core.context.links.peers).update_peer(gateway, |peer| peer.entry_index = entry_index);
            (self.gateways[gateway].notification).take_if(|_| entry_index.is_none());
            for handle in core.list_member_handles(gateway) {
                if let Some(connection) = core.connections.get_mut(handle) {
                    connection.registration.gateway = Some(self.directory.get_node(gateway));
                }
            }
            self.synchronize_links(core, gateway, None);
        }
    }

    /// Records the instance that a connection to `gateway` has named.
    fn identify_gateway(&mut self, core: &mut Core, gateway: PeerId, instance: u64) {
        // Behind a load balancer, one address has several instances at once.
        let known = self.directory.get_instance(gateway);
        let peer = core.context.links.peers.get(gateway);
        if known
            .zip(peer)
            .is_none_or(|(known, peer)| !peer.has_instance(known))
        {
            (self.directory).identify_node(core.context.now, gateway, instance);
            self.apply_directory(core, Gateways::new());
        }
    }

    /// A gateway that resets one connection has probably lost the state of all. An idle connection would
    /// detect that only with its next packet.
    fn ping_sibling_connections(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        let error = core
            .connections
            .get(handle)
            .and_then(Connection::close_reason);
        let limit = &mut self.gateways[gateway].reset_check_limit;
        if error != Some(&ConnectionError::StatelessReset) || !limit.is_available(core.context.now)
        {
            return;
        }
        limit.spend(core.context.now, 1, 1);
        for (_, member) in core.context.links.peers.get_members(gateway) {
            if let Some(connection) = core
                .connections
                .modify(*member)
                .filter(|connection| connection.is_established())
            {
                connection.queue_control(Control::Ping);
            }
        }
    }

    /// `gateway` is draining or full.
    fn avoid_gateway(&mut self, core: &mut Core, handle: ConnectionHandle, gateway: PeerId) {
        let now = core.context.now;
        self.directory.avoid_node(now, gateway);
        if self.directory.is_primary_node(gateway)
            && (core.connections.get(handle)).is_some_and(Connection::is_draining)
            && let Some(standby) = self.standby.gateway()
            && !self.directory.is_avoided(now, standby)
        {
            self.change_primary(core, standby);
        }
    }

    pub(super) fn handle_endpoint_event(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        event: EndpointEvent,
    ) {
        let Some((gateway, _)) = core
            .connections
            .get(handle)
            .and_then(|connection| connection.registration.peer)
        else {
            return;
        };
        self.request_advance();
        match event {
            EndpointEvent::Confirmed => self.complete_dial(core, handle, gateway),
            EndpointEvent::Closed => {
                self.on_attempt_closed(core, handle, gateway);
                self.ping_sibling_connections(core, handle, gateway);
                self.notify_of_lost_close(core, handle, gateway);
                core.connections.leave_peer(&mut core.context, handle);
                if core.context.links.peers.get_members(gateway).is_empty() {
                    self.synchronize_links(core, gateway, None);
                } else if self.standby.gateway() == Some(gateway) {
                    self.assign_probe_roles(core, gateway);
                }
            }
            EndpointEvent::Draining => self.avoid_gateway(core, handle, gateway),
            // The round that was requested above measures it.
            EndpointEvent::Overloaded => {}
            EndpointEvent::Token(interface, token) => {
                let tokens = &mut self.gateways[gateway].tokens;
                tokens.push_front((interface, token));
                tokens.truncate(MAX_STORED_TOKENS);
            }
            EndpointEvent::Probe(route, nonce) => core.responses.push(route, |buffer| {
                write_reserved_version(buffer, &nonce);
                buffer.len()
            }),
            EndpointEvent::Echo(route, nonce) => core.send_echo_request(route, &nonce),
            EndpointEvent::Instance(instance) => {
                (core.connections).register_instance(&mut core.context, handle, instance);
                self.identify_gateway(core, gateway, instance);
                self.drain_predecessors(core, gateway, handle, instance);
            }
            EndpointEvent::InstanceAcknowledged => self.complete_notification(core, gateway),
        }
    }
}

/// Queries about the connections and links of one gateway.
impl Core {
    pub(super) fn list_members(&self, gateway: PeerId) -> impl Iterator<Item = &Connection> {
        let members = self.context.links.peers.get_members(gateway).iter();
        members.filter_map(|(_, handle)| self.connections.get(*handle))
    }

    pub(super) fn list_member_handles(&self, gateway: PeerId) -> Vec<ConnectionHandle> {
        let members = self.context.links.peers.get_members(gateway).iter();
        members.map(|(_, handle)| *handle).collect()
    }

    pub(super) fn has_established_member(&self, gateway: PeerId) -> bool {
        self.list_members(gateway).any(Connection::is_established)
    }

    /// Whether `peer` has a connection of the application, other than a standby connection.
    pub(super) fn has_member_in_service(&self, peer: PeerId) -> bool {
        self.list_members(peer)
            .any(|member| member.registration.is_in_service())
    }

    /// Whether a link to `gateway` works. One without paths is not probed, so its state may be stale.
    pub(super) fn is_answering(&self, gateway: PeerId) -> bool {
        let mut links = self.context.links.list_peer_links(gateway);
        links.any(|link| link.is_working() && !link.members.is_empty())
    }

    /// Whether a link to `gateway` works that is not a backup.
    pub(super) fn has_regular_link(&self, gateway: PeerId) -> bool {
        let mut links = self.context.links.list_peer_links(gateway);
        links.any(|link| !link.policy().backup && link.is_working())
    }
}

impl Endpoint {
    /// Runs `change` if the endpoint is a client.
    pub(super) fn update_client(
        &mut self,
        now: Instant,
        change: impl FnOnce(&mut Client, &mut Core),
    ) {
        self.core.context.advance_time(now);
        if let Role::Client(client) = &mut self.role {
            change(client, &mut self.core);
            client.request_advance();
        }
    }

    /// Client: reports that an interface is down (`None`), or is up with a new socket or local address.
    pub fn set_interface(&mut self, now: Instant, id: InterfaceId, state: Option<Families>) {
        self.update_client(now, |client, core| {
            let Some(interface) = client.interfaces.get_mut(usize::from(id.0)) else {
                return;
            };
            *interface = Interface {
                families: state,
                ..Interface::default()
            };
            for gateway in client.directory.list_ids() {
                let state = &mut client.gateways[gateway];
                state.tokens.retain(|(interface, _)| *interface != id);
                if let Some(notification) = &mut state.notification {
                    notification.remove_close_packets(id);
                }
                client.synchronize_links(core, gateway, Some(id));
            }
            let connections = core.connections.iter();
            let closed = connections.filter(|connection| connection.close_reason().is_some());
            for handle in Vec::from_iter(closed.map(|connection| connection.handle)) {
                if let Some(connection) = core.connections.modify(handle) {
                    connection.remove_close_targets(id);
                }
            }
            client.dials.retry_now();
        });
    }

    /// Client: replaces [`ClientConfig::gateways`]. Connections to a gateway that is no longer listed
    /// stay open, and the movable ones are asked to move once another gateway answers.
    pub fn set_gateways(&mut self, now: Instant, gateways: Vec<Vec<SocketAddr>>) {
        self.update_client(now, |client, core| {
            let peers = &core.context.links.peers;
            let added =
                (client.directory).set_entries(gateways, |id| !peers.get_members(id).is_empty());
            client.apply_directory(core, added);
            if client.directory.primary().is_some() {
                client.rebalancing.restart_after_reconfiguration(core);
            }
            client.standby.reset_backoff();
            client.request_moves(core);
            client.dials.retry_now();
        });
    }

    /// Client: replaces the addresses of the gateway at `index` with a DNS answer. An address that a
    /// handshake has verified stays while it has connections, or while no new address is verified.
    pub fn set_gateway_addresses(
        &mut self,
        now: Instant,
        index: usize,
        addresses: Vec<SocketAddr>,
    ) {
        self.update_client(now, |client, core| {
            let has_connections = |id: PeerId| !core.context.links.peers.get_members(id).is_empty();
            let added = (client.directory).set_addresses(index, addresses, has_connections);
            if !added.is_empty() {
                client.standby.reset_backoff();
                client.dials.retry_now();
            }
            client.apply_directory(core, added);
        });
    }

    /// Client: the addresses at which each configured gateway is dialled.
    pub fn list_gateway_addresses(&self) -> Vec<Vec<SocketAddr>> {
        match &self.role {
            Role::Client(client) => client.directory.list_addresses(),
            Role::Server(_) => Vec::new(),
        }
    }

    /// Client: the addresses that it may send to, which include those of gateways that are no longer
    /// listed and still have connections.
    pub fn list_used_addresses(&self) -> Vec<SocketAddr> {
        let has_connections = |id| self.core.list_members(id).next().is_some();
        match &self.role {
            Role::Client(client) => client.directory.list_used_addresses(has_connections),
            Role::Server(_) => Vec::new(),
        }
    }

    /// Client: replaces the TLS configuration of later handshakes.
    pub fn set_client_tls(&mut self, tls: Arc<rustls::ClientConfig>) {
        if let Role::Client(client) = &mut self.role {
            client.config.tls = tls;
            client.dials.refusals = Default::default();
        }
    }

    /// Client: replaces the standby connection, and asks the application to replace each present
    /// connection once it is movable. Call it when a certificate has been renewed.
    pub fn renew_connections(&mut self, now: Instant) {
        self.update_client(now, |client, core| {
            let handles = core.connections.iter().map(|connection| connection.handle);
            for handle in Vec::from_iter(handles) {
                if let Some(connection) = core.connections.get_mut(handle) {
                    connection.registration.is_outdated = true;
                }
            }
            client.request_moves(core);
        });
    }

    /// Client: completes one more handshake with each connected gateway, so that both ends learn each
    /// other's present certificate.
    pub fn exchange_certificates(&mut self, now: Instant) {
        self.update_client(now, |client, core| client.exchange_certificates(core));
    }

    /// Client: closes the connections that it has opened for itself, and opens no more. Call it before
    /// waiting for [`is_idle`](Self::is_idle).
    pub fn close_auxiliary_connections(&mut self, now: Instant) {
        self.update_client(now, |client, core| {
            client.is_stopping = true;
            client.dials.cancel_auxiliary(core);
            let auxiliary = (core.connections.iter()).filter(|connection| {
                connection.is_established() && !connection.registration.is_held
            });
            for handle in Vec::from_iter(auxiliary.map(|connection| connection.handle)) {
                if let Some(connection) = core.connections.modify(handle) {
                    connection.close_by_application(&mut core.context, 0, "");
                }
            }
        });
    }
}
