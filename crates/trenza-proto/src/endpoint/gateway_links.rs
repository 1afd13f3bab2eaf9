//! The links between a client's interfaces and one gateway, and how often each is probed.

use std::time::Duration;

use super::Core;
use super::client::Client;
use super::directory::CurrentAddress;
use crate::link::{BACKUP_PROBE_INTERVAL, Link, LinkHealth, Links, PeerId, ProbeRole};
use crate::{ConnectionError, FourTuple, Instant, InterfaceConfig, InterfaceId};

/// A backup link that is this much faster than the regular ones is probed like them: their failure
/// would be noticed too late for the bound that its own RTT sets.
const STANDBY_RTT_MARGIN: Duration = Duration::from_millis(150);
const FAST_BACKUP_RTT: Duration = Duration::from_millis(200);

impl Client {
    /// The route from `interface` to `gateway`, if the interface is up and has the family of one of the
    /// node's addresses.
    pub(super) fn find_route(
        &self,
        links: &Links,
        gateway: PeerId,
        interface: InterfaceId,
    ) -> Option<FourTuple> {
        let families = self.interfaces[usize::from(interface.0)].families?;
        let link = links.find_on_interface(gateway, interface);
        let current = link
            .and_then(|link| links.get(link))
            .map(|link| CurrentAddress {
                address: link.route().remote,
                failure_time: (!link.is_working()).then(|| link.health.unhealthy_since()),
            });
        let candidate = match current {
            None => (self.find_failed_alias(links, gateway, interface)).unwrap_or(gateway),
            Some(_) => gateway,
        };
        Some(FourTuple {
            interface,
            local_ip: None,
            remote: (self.directory).select_address(candidate, interface, families, current)?,
        })
    }

    /// The alias whose link on `interface` has moved to the address of `gateway` and failed there. Its
    /// dials use that link, so only a dial to `gateway` can try the address that it has left.
    fn find_failed_alias(
        &self,
        links: &Links,
        gateway: PeerId,
        interface: InterfaceId,
    ) -> Option<PeerId> {
        let directory = &self.directory;
        directory.list_ids().find(|alias| {
            let link = (links.find_on_interface(*alias, interface)).and_then(|id| links.get(id));
            directory.is_same_node(*alias, gateway)
                && link.is_some_and(|link| {
                    !link.is_working()
                        && directory.find_candidate(link.route().remote) == Some(gateway)
                })
        })
    }

    pub(super) fn list_interfaces(&self) -> impl Iterator<Item = (InterfaceId, InterfaceConfig)> {
        (0..)
            .map(InterfaceId)
            .zip(self.config.interfaces.iter().copied())
    }

    /// Gives a gateway that has connections one link for each interface that is up, and no others.
    pub(super) fn synchronize_links(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        restarted: Option<InterfaceId>,
    ) {
        let members = core.list_member_handles(gateway);
        let context = &mut core.context;
        let routes: Vec<FourTuple> = self
            .list_interfaces()
            .filter(|_| !members.is_empty())
            .filter_map(|(interface, _)| self.find_route(&context.links, gateway, interface))
            .collect();
        let is_obsolete =
            |route: FourTuple| !routes.contains(&route) || Some(route.interface) == restarted;
        for link in context.links.list_peer_link_ids(gateway) {
            if context
                .links
                .get(link)
                .map(Link::route)
                .is_some_and(is_obsolete)
            {
                context.links.shut_down(link);
            }
        }
        for route in routes.iter().copied() {
            if context.links.find(gateway, route).is_none() {
                let mut link = Link::new(
                    context.now,
                    gateway,
                    route,
                    context.config.congestion,
                    ProbeRole::Client,
                );
                link.set_policy(self.config.interfaces[usize::from(route.interface.0)]);
                let link = context.links.insert(link);
                (context.links.peers).update_peer(gateway, |peer| peer.links.push(link));
                context.links.mark_changed(link);
            }
        }
        for handle in members {
            let Some(connection) = core.connections.modify(handle) else {
                continue;
            };
            connection.request_path_update();
            connection
                .borrow_path_manager()
                .cancel_migrations(context, is_obsolete);
            if connection
                .handshake()
                .is_some_and(|handshake| is_obsolete(handshake.route()))
            {
                connection.close(context, ConnectionError::ConnectTimeout);
            }
        }
        self.assign_probe_roles(core, gateway);
    }

    /// Follows a change of any of a gateway's links, or of its use.
    pub(super) fn assign_probe_roles(&mut self, core: &mut Core, gateway: PeerId) {
        self.request_advance();
        if self.directory.primary() == Some(gateway) || core.has_member_in_service(gateway) {
            assign_active_roles(core, gateway);
            self.follow_primary_links(&mut core.context.links, core.context.now);
        } else {
            assign_standby_gateway_roles(core, gateway);
        }
    }

    /// Probes the standby's link on each interface on which the primary's has been rebound or has
    /// recovered, so that the standby's gateway learns the new address too.
    fn follow_primary_links(&mut self, links: &mut Links, now: Instant) {
        let Some((primary, standby)) = self.directory.primary().zip(self.standby.gateway()) else {
            return;
        };
        for id in links.list_peer_link_ids(primary) {
            let Some(link) = links.get(id) else {
                continue;
            };
            let interface = link.route().interface;
            let version = (link.observed_address.epoch(), link.working_since());
            let known = &mut self.interfaces[usize::from(interface.0)].link_version;
            if std::mem::replace(known, version) != version
                && let Some(link) = links.find_on_interface(standby, interface)
                && links.get(link).map(Link::probe_role) != Some(ProbeRole::StandbyGatewayBackup)
            {
                links.request_probe(link, now);
            }
        }
    }
}

/// No flow waits for these links. The failover monitor asks for more probes when it needs them.
fn assign_standby_gateway_roles(core: &mut Core, gateway: PeerId) {
    let has_regular_link = core.has_regular_link(gateway);
    let links = &mut core.context.links;
    let is_healthy =
        |link: &Link| !link.policy().backup && link.health.state() == LinkHealth::Healthy;
    let healthy = links
        .list_peer_links(gateway)
        .filter(|link| is_healthy(link));
    let fastest = healthy
        .min_by_key(|link| link.rtt.min())
        .map(|link| link.route());
    for id in links.list_peer_link_ids(gateway) {
        let Some(link) = links.get_mut(id) else {
            continue;
        };
        let role = match (link.policy().backup, has_regular_link) {
            _ if is_healthy(link) && Some(link.route()) != fastest => {
                ProbeRole::StandbyGatewaySecondary
            }
            (false, _) => ProbeRole::StandbyGateway,
            (true, false) => ProbeRole::Standby,
            (true, true) => ProbeRole::StandbyGatewayBackup,
        };
        if link.replace_probe_role(role) != role {
            links.mark_ready(id);
        }
    }
}

/// Whether `backup` is a backup link, and each of its classes has a regular link that makes it unnecessary.
fn is_spare_backup(now: Instant, links: &Links, backup: &Link) -> bool {
    let is_substitute = |link: &Link| {
        // The longer bound of a much slower backup leaves time to confirm a failure. Most silences are
        // one lost probe.
        let may_be_confirmed = 2 * link.rtt.smoothed() < backup.rtt.min();
        !link.policy().backup
            && link.is_working()
            && (may_be_confirmed || !link.is_slow_and_silent(now))
            // The minimum takes up to 20 s to follow a longer route.
            && link.get_current_rtt() <= backup.rtt.min() + STANDBY_RTT_MARGIN
    };
    backup.policy().backup
        && backup.health.state() != LinkHealth::Unproven
        && backup.policy().classes.iter().all(|class| {
            (links.list_peer_links(backup.peer()))
                .any(|link| link.policy().classes.contains(class) && is_substitute(link))
        })
}

fn assign_active_roles(core: &mut Core, gateway: PeerId) {
    let context = &mut core.context;
    let ids = context.links.list_peer_link_ids(gateway);
    let has_regular_link = context.links.list_peer_links(gateway).any(|link| {
        !link.policy().backup && link.is_working() && !link.is_slow_and_silent(context.now)
    });
    let is_primary = |link: &Link| {
        link.policy() == InterfaceConfig::default() && link.health.state() == LinkHealth::Healthy
    };
    let primary = ids
        .iter()
        .filter_map(|id| {
            let link = context.links.get(*id).filter(|link| is_primary(link))?;
            let rtt = link.get_current_rtt().saturating_sub(STANDBY_RTT_MARGIN);
            Some((rtt.max(link.rtt.min()), *id))
        })
        .min();
    for id in ids {
        let is_spare = (context.links.get(id))
            .is_some_and(|link| is_spare_backup(context.now, &context.links, link));
        let Some(link) = context.links.get_mut(id) else {
            continue;
        };
        let role = if is_spare {
            ProbeRole::Standby
        } else if primary.is_some_and(|primary| primary.1 != id && primary < (link.rtt.min(), id)) {
            ProbeRole::Secondary
        } else if !has_regular_link {
            ProbeRole::Stalled
        } else {
            ProbeRole::Client
        };
        let previous = link.replace_probe_role(role);
        // A fast backup sets a bound that leaves no time to find a rebinding after the decision.
        if role == ProbeRole::Standby && primary.is_none() && link.rtt.min() < FAST_BACKUP_RTT {
            context
                .links
                .request_probe(id, context.now - BACKUP_PROBE_INTERVAL);
        }
        if previous != role {
            context.links.mark_ready(id);
        }
        if previous != role && previous == ProbeRole::Standby {
            context
                .links
                .modify(id, |link| link.health.start_verification(context.now));
            // The link's paths may have postponed their announcements.
            context.links.mark_changed(id);
        }
    }
}
