//! A client's interfaces and gateways, and the links between them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::dial::Dials;
use super::failover::FailoverMonitor;
use super::rebalance::Rebalancing;
use super::start_notice::StartNotice;
use super::{ClientConfig, Core, Endpoint, Role};
use crate::connection::{Connection, Control, Notice, Shared};
use crate::link::{BACKUP_PROBE_INTERVAL, Link, LinkHealth, PeerId, ProbeRole};
use crate::rate_limit::RateLimit;
use crate::wire::write_reserved_version;
use crate::{
    ConnectionError, ConnectionHandle, Families, Instant, InterfaceConfig, InterfaceId, Route,
};

/// How long a gateway that failed or is draining is dialled last. It returns empty, so the next
/// failure should not pass it over.
pub(super) const AVOIDANCE_PERIOD: Duration = Duration::from_secs(5);
const MAX_STORED_TOKENS: usize = 16;
/// A backup link that is this much faster than the regular ones is probed like them: their failure
/// would be noticed too late for the bound that its own RTT sets.
const STANDBY_RTT_MARGIN: Duration = Duration::from_millis(150);
const FAST_BACKUP_RTT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Gateway {
    pub(super) avoid_until: Instant,
    /// A dial timed out after trying this gateway. The next one starts with those that it did not reach.
    pub(super) is_unanswered: bool,
    /// Each is used once, so that it cannot link two connections (RFC 9000 section 8.1.3).
    pub(super) tokens: VecDeque<(InterfaceId, Vec<u8>)>,
    /// Present while no regular link to the gateway works.
    pub(super) monitor: Option<FailoverMonitor>,
    pub(super) last_monitor_end: Instant,
    pub(super) start_notice: Option<StartNotice>,
    reset_check_limit: RateLimit<0>,
}

pub(super) struct Client {
    pub(super) config: ClientConfig,
    /// `None` while the interface is down.
    interfaces: Vec<Option<Families>>,
    pub(super) gateways: Vec<Gateway>,
    /// The gateway that was last connected to. Staying with it lets connections share links.
    pub(super) preferred: PeerId,
    pub(super) dials: Dials,
    pub(super) rebalancing: Rebalancing,
    deadline: Instant,
}

impl Client {
    pub(super) fn new(config: ClientConfig) -> Self {
        Self {
            interfaces: vec![None; config.interfaces.len()],
            gateways: config
                .gateways
                .iter()
                .map(|_| Gateway {
                    start_notice: Some(StartNotice::default()),
                    ..Gateway::default()
                })
                .collect(),
            config,
            preferred: 0,
            dials: Dials::default(),
            rebalancing: Rebalancing::default(),
            deadline: Instant::NEVER,
        }
    }

    pub(super) fn next_deadline(&self) -> Instant {
        self.deadline
    }

    pub(super) fn request_advance(&mut self) {
        self.deadline = Instant::ZERO;
    }

    /// Moves the gateway monitors and the dials on.
    pub(super) fn advance(&mut self, core: &mut Core) {
        let deadline = self
            .advance_monitors(core)
            .min(self.advance_rebalancing(core))
            .min(self.advance_start_notices(core))
            .min(self.advance_dials(core));
        self.deadline = deadline.max(core.shared.now + crate::timer::MIN_TIMER_DELAY);
    }

    /// The route from `interface` to `gateway`, if the interface is up and has the gateway's address family.
    pub(super) fn find_route(&self, gateway: PeerId, interface: usize) -> Option<Route> {
        let families = self.interfaces[interface]?;
        let remote = *self.config.gateways[gateway]
            .iter()
            .find(|address| families.can_reach(**address))?;
        Some(Route {
            interface: InterfaceId(interface as u16),
            local_ip: None,
            remote,
        })
    }

    /// Gives a gateway that has connections one link for each interface that is up, and no others.
    pub(super) fn synchronize_links(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        restarted: Option<InterfaceId>,
    ) {
        let shared = &mut core.shared;
        let has_members = !shared.links.peers[gateway].members.is_empty();
        let routes: Vec<Route> = (0..self.interfaces.len())
            .filter(|_| has_members)
            .filter_map(|interface| self.find_route(gateway, interface))
            .collect();
        let is_obsolete =
            |route: Route| !routes.contains(&route) || Some(route.interface) == restarted;
        for link in shared.links.peers[gateway].links.clone() {
            if is_obsolete(shared.links[link].route) {
                shared.links.shut_down(link);
            }
        }
        for route in routes.iter().copied() {
            if shared.links.find(gateway, route).is_none() {
                let mut link = Link::new(
                    shared.now,
                    gateway,
                    route,
                    shared.config.congestion,
                    ProbeRole::Client,
                );
                link.policy = self.config.interfaces[usize::from(route.interface.0)];
                let link = shared.links.insert(link);
                shared.links.peers[gateway].links.push(link);
                shared.links.mark_changed(link);
            }
        }
        for handle in shared.links.peers[gateway]
            .members
            .iter()
            .map(|(_, handle)| *handle)
            .collect::<Vec<_>>()
        {
            let Some(connection) = core.connections.modify(handle) else {
                continue;
            };
            connection.request_path_review();
            connection.cancel_migrations(shared, is_obsolete);
            if connection
                .handshake()
                .is_some_and(|handshake| is_obsolete(handshake.route))
            {
                connection.close(shared, ConnectionError::ConnectTimeout);
            }
        }
        self.review_gateway(shared, gateway);
    }

    /// After a change of any of a gateway's links: decides which backup links are on standby.
    pub(super) fn review_gateway(&mut self, shared: &mut Shared, gateway: PeerId) {
        let ids = shared.links.peers[gateway].links.clone();
        let regular = ids.iter().map(|id| &shared.links[*id]).filter(|link| {
            !link.policy.backup && link.is_working() && !link.is_slow_and_silent(shared.now)
        });
        // The minimum takes up to 20 s to follow a longer route.
        let regular_rtt = regular.map(Link::get_current_rtt).min();
        let is_primary = |link: &Link| {
            link.policy == InterfaceConfig::default() && link.health.state() == LinkHealth::Healthy
        };
        let candidates = ids.iter().filter(|id| is_primary(&shared.links[**id]));
        let primary = candidates
            .map(|id| {
                let link = &shared.links[*id];
                let rtt = link.get_current_rtt().saturating_sub(STANDBY_RTT_MARGIN);
                (rtt.max(link.rtt.min()), *id)
            })
            .min();
        for id in ids {
            let link = &mut shared.links[id];
            let is_covered = |rtt: Duration| {
                link.health.state() != LinkHealth::Unproven
                    && rtt <= link.rtt.min() + STANDBY_RTT_MARGIN
            };
            let role = if link.policy.backup && regular_rtt.is_some_and(is_covered) {
                ProbeRole::Standby
            } else if primary
                .is_some_and(|primary| primary.1 != id && primary < (link.rtt.min(), id))
            {
                ProbeRole::Secondary
            } else if regular_rtt.is_none() {
                ProbeRole::Stalled
            } else {
                ProbeRole::Client
            };
            // A fast backup sets a bound that leaves no time to find a rebinding after the decision.
            if role == ProbeRole::Standby && primary.is_none() && link.rtt.min() < FAST_BACKUP_RTT {
                link.health
                    .request_probe(shared.now - BACKUP_PROBE_INTERVAL);
                shared.links.mark_ready(id);
            }
            let previous = std::mem::replace(&mut shared.links[id].probe_role, role);
            if previous != role {
                shared.links.mark_ready(id);
            }
            if previous != role && previous == ProbeRole::Standby {
                shared.links[id].health.start_verification(shared.now);
                // Its paths may have announcements to catch up on.
                shared.links.mark_changed(id);
            }
        }
        let has_start_notices = self
            .gateways
            .iter()
            .any(|gateway| gateway.start_notice.is_some());
        if regular_rtt.is_none()
            || has_start_notices
            || self.gateways[gateway].monitor.is_some()
            || !self.dials.is_empty()
        {
            self.request_advance();
        }
    }

    /// A gateway that resets one connection has probably forgotten all. An idle one would find out
    /// only with its next packet.
    fn spread_reset(&mut self, core: &mut Core, handle: ConnectionHandle, gateway: PeerId) {
        let error = core
            .connections
            .get(handle)
            .and_then(Connection::close_reason);
        let limit = &mut self.gateways[gateway].reset_check_limit;
        if error != Some(&ConnectionError::StatelessReset) || !limit.is_available(core.shared.now) {
            return;
        }
        limit.spend(core.shared.now, 1, 1);
        for (_, member) in &core.shared.links.peers[gateway].members {
            if let Some(connection) = core
                .connections
                .modify(*member)
                .filter(|connection| connection.is_established())
            {
                connection.queue_control(Control::Ping);
            }
        }
    }

    pub(super) fn handle_notice(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        notice: Notice,
    ) {
        let Some((gateway, _)) = core
            .connections
            .get(handle)
            .and_then(|connection| connection.registration.peer)
        else {
            return;
        };
        match notice {
            Notice::Confirmed => self.complete_dial(core, handle, gateway),
            Notice::Closed => {
                self.on_attempt_closed(core, handle, gateway);
                self.spread_reset(core, handle, gateway);
                core.connections.leave_peer(&mut core.shared, handle);
                if core.shared.links.peers[gateway].members.is_empty() {
                    self.synchronize_links(core, gateway, None);
                }
            }
            Notice::Draining => {
                self.gateways[gateway].avoid_until = core.shared.now + AVOIDANCE_PERIOD
            }
            Notice::Token(interface, token) => {
                let tokens = &mut self.gateways[gateway].tokens;
                tokens.push_front((interface, token));
                tokens.truncate(MAX_STORED_TOKENS);
            }
            Notice::Probe(route, nonce) => core.responses.push(route, |buffer| {
                write_reserved_version(buffer, &nonce);
                buffer.len()
            }),
            Notice::Instance(instance) => {
                core.connections
                    .register_instance(&mut core.shared, handle, instance)
            }
            Notice::InstanceAcknowledged => {
                self.gateways[gateway].start_notice = None;
                self.return_to_gateway(core, gateway);
                let is_witness = self
                    .gateways
                    .iter()
                    .filter_map(|gateway| gateway.monitor.as_ref())
                    .any(|monitor| monitor.witness == Some(handle));
                if let Some(start_notice) = core
                    .connections
                    .modify(handle)
                    .filter(|connection| !connection.registration.is_held && !is_witness)
                {
                    start_notice.close_by_application(&mut core.shared, 0, "");
                }
            }
        }
    }
}

impl Endpoint {
    /// Client: reports that an interface is down (`None`), or is up with a new socket or local address.
    pub fn set_interface(&mut self, now: Instant, id: InterfaceId, state: Option<Families>) {
        self.core.shared.advance_time(now);
        let Role::Client(client) = &mut self.role else {
            return;
        };
        let Some(interface) = client.interfaces.get_mut(usize::from(id.0)) else {
            return;
        };
        *interface = state;
        for gateway in 0..client.gateways.len() {
            client.gateways[gateway]
                .tokens
                .retain(|(interface, _)| *interface != id);
            client.synchronize_links(&mut self.core, gateway, Some(id));
        }
        let closed = self
            .core
            .connections
            .iter()
            .filter(|connection| connection.close_reason().is_some());
        for handle in Vec::from_iter(closed.map(|connection| connection.handle)) {
            if let Some(connection) = self.core.connections.modify(handle) {
                connection.remove_close_targets(id);
            }
        }
        client.dials.retry_now();
    }

    /// Client: replaces a gateway's addresses. Its connections follow on new paths if the gateway is
    /// the same node, and fail otherwise.
    pub fn set_gateway_addresses(
        &mut self,
        now: Instant,
        index: usize,
        addresses: Vec<SocketAddr>,
    ) {
        self.core.shared.advance_time(now);
        let Role::Client(client) = &mut self.role else {
            return;
        };
        let Some(current) = client.config.gateways.get_mut(index) else {
            return;
        };
        // An address that is still listed stays first, so that a rotating DNS answer moves nothing.
        current.retain(|address| addresses.contains(address));
        current.extend(
            addresses
                .into_iter()
                .filter(|address| !current.contains(address))
                .collect::<Vec<_>>(),
        );
        client.synchronize_links(&mut self.core, index, None);
        client.dials.retry_now();
    }

    /// Client: replaces the TLS configuration of later handshakes.
    pub fn set_client_tls(&mut self, tls: Arc<rustls::ClientConfig>) {
        if let Role::Client(client) = &mut self.role {
            client.config.tls = tls;
        }
    }
}
