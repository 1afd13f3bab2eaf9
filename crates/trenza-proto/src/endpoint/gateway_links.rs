//! The links between a client's interfaces and one gateway, and how often each is probed.

use std::time::Duration;

use super::Core;
use super::client::Client;
use super::directory::CurrentAddress;
use crate::link::{BACKUP_PROBE_INTERVAL, Link, LinkHealth, LinkId, Links, PeerId, ProbeRole};
use crate::scheduler::MIN_FEED_BACKLOG;
use crate::stall::compute_recovery_bound;
use crate::{Class, ClassSet, ConnectionError, FourTuple, Instant, InterfaceConfig, InterfaceId};

/// A backup link that is this much faster than the regular ones is probed like them: their failure
/// would be noticed too late for the bound that its own RTT sets.
const STANDBY_RTT_MARGIN: Duration = Duration::from_millis(150);
const FAST_BACKUP_RTT: Duration = Duration::from_millis(200);
/// For jitter, and for the transmission of the padded validation packets on a slow backup link.
const TAKEOVER_MARGIN: Duration = Duration::from_millis(150);
/// Three probes are answered in time, the last with a quarter of their interval to spare.
const PROBES_BEFORE_TAKEOVER: f32 = 3.25;
/// How often a client without a working link looks for a feed's backlog.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
        // With no healthy link left, a verdict may precede the failure of a slow backup.
        let has_failed = |link: &Link| {
            !link.is_working()
                || link.policy().backup
                    && (links.list_peer_links(gateway))
                        .all(|each| each.health.state() != LinkHealth::Healthy)
        };
        let current = link
            .and_then(|link| links.get(link))
            .map(|link| CurrentAddress {
                address: link.route().remote,
                failure_time: has_failed(link).then(|| link.health.unhealthy_since()),
            });
        let candidate = match current {
            None => (self.find_failed_alias(links, gateway, interface)).unwrap_or(gateway),
            Some(_) => gateway,
        };
        // If an alias has a failed link at the same address, no dial can try the own address of `gateway`.
        // The link therefore returns to it.
        let current = current.filter(|current| {
            let alias = self.directory.find_candidate(current.address);
            let link = (alias.filter(|alias| *alias != gateway && current.failure_time.is_some()))
                .and_then(|alias| links.get(links.find_on_interface(alias, interface)?));
            link.is_none_or(|link| {
                link.route().remote != current.address || link.health.state() != LinkHealth::Failed
            })
        });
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
        for id in context.links.list_peer_link_ids(gateway) {
            let Some(link) = (context.links.get(id)).filter(|link| is_obsolete(link.route()))
            else {
                continue;
            };
            let (interface, rate) = (link.route().interface, link.congestion.get_known_rate());
            if Some(interface) == restarted
                || self.interfaces[usize::from(interface.0)].families.is_none()
            {
                context
                    .links
                    .former_rates
                    .insert((gateway, interface), rate);
            }
            context.links.shut_down(id);
        }
        if members.is_empty() {
            context
                .links
                .former_rates
                .retain(|(peer, _), _| *peer != gateway);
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
                if let Some(rate) = context
                    .links
                    .former_rates
                    .remove(&(gateway, route.interface))
                {
                    link.congestion.resume_after_outage(context.now, rate);
                }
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
            self.gateways[gateway].probe_role_expiry = assign_active_roles(core, gateway);
            self.follow_primary_links(&mut core.context.links, core.context.now);
        } else {
            self.gateways[gateway].probe_role_expiry = Instant::NEVER;
            assign_standby_gateway_roles(core, gateway);
        }
    }

    /// Reassigns the roles that have expired. Returns when it is next needed.
    pub(super) fn advance_probe_roles(&mut self, core: &mut Core) -> Instant {
        let mut deadline = Instant::NEVER;
        for gateway in self.directory.list_ids() {
            if self.gateways[gateway].probe_role_expiry <= core.context.now {
                self.assign_probe_roles(core, gateway);
            }
            deadline = deadline.min(self.gateways[gateway].probe_role_expiry);
        }
        deadline
    }

    /// Probes the standby's link on each interface on which the primary's has been rebound or has
    /// recovered, so that the standby's gateway learns the new address too. On the fastest link, a rebinding
    /// waits for the next update of the interval, which spreads the validations after a NAT's reboot.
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
            let previous @ (_, previous_start) = std::mem::replace(known, version);
            let has_recovered = previous_start != link.working_since();
            if previous != version
                && let Some(link) = links.find_on_interface(standby, interface)
            {
                match links.get(link).map(Link::probe_role) {
                    Some(ProbeRole::StandbyGatewayBackup) => {}
                    Some(ProbeRole::StandbyGateway) if !has_recovered => {
                        self.activity.record_rebinding();
                    }
                    _ => links.request_probe(link, now),
                }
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

/// Until when `link` makes `backup` unnecessary, unless its health changes.
fn compute_substitution_end(now: Instant, link: &Link, backup: &Link) -> Instant {
    let backup_rtt = backup.rtt.min();
    // The minimum takes up to 20 s to follow a longer route.
    let is_slower = link.get_current_rtt() > backup_rtt + STANDBY_RTT_MARGIN;
    let is_preferred = !link.policy().backup
        || (link.policy().cost, link.rtt.min()) < (backup.policy().cost, backup_rtt);
    if !is_preferred || !link.is_working() || is_slower {
        return Instant::ZERO;
    }
    // The longer bound of a much slower backup leaves time to confirm a failure. Most silences are
    // one lost probe.
    if 2 * link.rtt.smoothed() < backup_rtt || !link.is_slow_and_silent(now) {
        return Instant::NEVER;
    }
    if backup_rtt < FAST_BACKUP_RTT {
        return Instant::ZERO;
    }
    // A failure is no older than the latest answered packet.
    link.health.latest_round_trip() + compute_takeover_delay(backup_rtt)
}

/// How long a backup may stay on standby after a failure. If its NAT mapping has changed, validation and
/// delivery take two round trips of the bound.
fn compute_takeover_delay(backup_rtt: Duration) -> Duration {
    compute_recovery_bound(backup_rtt) - 2 * backup_rtt - TAKEOVER_MARGIN
}

/// The probe interval with which random loss on a link with `rtt` rarely ends a backup's standby, if the
/// link's failure cannot be awaited.
fn compute_probe_interval(rtt: Duration, backup_rtt: Duration) -> Option<Duration> {
    let rtts = backup_rtt / 2..=backup_rtt + STANDBY_RTT_MARGIN;
    (backup_rtt >= FAST_BACKUP_RTT && rtts.contains(&rtt))
        .then(|| (compute_takeover_delay(backup_rtt) - rtt).div_f32(PROBES_BEFORE_TAKEOVER))
}

/// Until when `backup` is a backup link that no class of `used_classes` needs.
fn compute_standby_end(
    now: Instant,
    links: &Links,
    backup: &Link,
    used_classes: ClassSet,
) -> Instant {
    if !backup.policy().backup || backup.health.state() == LinkHealth::Unproven {
        return Instant::ZERO;
    }
    let find_latest_end = |class: Option<Class>| {
        (links.list_peer_links(backup.peer()))
            .filter(|link| class.is_none_or(|class| link.policy().classes.contains(class)))
            .map(|link| compute_substitution_end(now, link, backup))
            .fold(Instant::ZERO, Instant::max)
    };
    (used_classes.iter())
        .filter(|class| backup.policy().classes.contains(*class))
        .map(|class| find_latest_end(Some(class)))
        .fold(find_latest_end(None), Instant::min)
}

/// Whether no link to any gateway works, and a feed has a backlog for `gateway`.
fn is_feed_waiting(core: &Core, gateway: PeerId) -> bool {
    let backlogs =
        (core.list_members(gateway)).map(|each| each.count_unsent_bytes(Class::Realtime));
    !core.context.links.iter().any(|(_, link)| link.is_working())
        && backlogs.sum::<u64>() > MIN_FEED_BACKLOG
}

/// The link that is probed more often for a feed's backlog: the fastest of at least two regular ones. A modem may keep
/// the probes and return slower, so another link must have a shorter queue for promise 3.
fn select_backlog_link(links: &Links, gateway: PeerId) -> Option<LinkId> {
    let ids = links.list_peer_link_ids(gateway);
    let regular = ids.iter().filter_map(|id| {
        let link = links
            .get(*id)
            .filter(|link| link.policy().is_unrestricted())?;
        link.rtt.has_sample().then(|| (link.least_rtt(), *id))
    });
    let (_, fastest) = regular.clone().min()?;
    (regular.count() > 1).then_some(fastest)
}

/// Returns when the roles expire.
fn assign_active_roles(core: &mut Core, gateway: PeerId) -> Instant {
    let members = core.list_members(gateway);
    let used_classes: ClassSet = members
        .flat_map(|member| member.registration.used_classes.iter())
        .collect();
    let backlog_link = select_backlog_link(&core.context.links, gateway)
        .filter(|_| used_classes.contains(Class::Realtime));
    let is_feed_waiting = backlog_link.is_some() && is_feed_waiting(core, gateway);
    let context = &mut core.context;
    let ids = context.links.list_peer_link_ids(gateway);
    let has_regular_link = context.links.list_peer_links(gateway).any(|link| {
        !link.policy().backup && link.is_working() && !link.is_slow_and_silent(context.now)
    });
    let is_primary = |link: &Link| context.links.can_replace_others(link);
    let primary = ids
        .iter()
        .filter_map(|id| {
            let link = context.links.get(*id).filter(|link| is_primary(link))?;
            // A queue at the gateway delays all links alike, and must not make each of them the one to probe.
            let rtt = match link.is_feed_queue_delayed(context.now) {
                true => Duration::ZERO,
                false => link.get_current_rtt().saturating_sub(STANDBY_RTT_MARGIN),
            };
            Some((rtt.max(link.rtt.min()), *id))
        })
        .min();
    let backup_rtt = (context.links.list_peer_links(gateway))
        .filter(|link| link.policy().backup && link.is_working())
        .map(|link| link.rtt.min())
        .min();
    let mut expiry = Instant::NEVER;
    for id in ids {
        let standby_end = (context.links.get(id)).map_or(Instant::ZERO, |link| {
            compute_standby_end(context.now, &context.links, link, used_classes)
        });
        let Some(link) = context.links.get_mut(id) else {
            continue;
        };
        let role = if context.now < standby_end {
            expiry = expiry.min(standby_end);
            ProbeRole::Standby
        } else if primary.is_some_and(|primary| primary.1 != id && primary < (link.rtt.min(), id)) {
            ProbeRole::Secondary
        } else if !has_regular_link {
            ProbeRole::Stalled
        } else {
            ProbeRole::Client
        };
        let previous = link.replace_probe_role(role);
        let interval = (backup_rtt.filter(|_| !link.policy().backup))
            .and_then(|backup_rtt| compute_probe_interval(link.rtt.min(), backup_rtt));
        link.health.limit_idle_interval(interval);
        let may_have_backlog = role == ProbeRole::Stalled && backlog_link == Some(id);
        if may_have_backlog {
            expiry = expiry.min(context.now + BACKLOG_CHECK_INTERVAL);
        }
        let rate = (may_have_backlog && is_feed_waiting).then(|| link.congestion.rate());
        link.health.set_backlog_probing(rate);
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
                .modify(id, |link| link.health.start_long_verification(context.now));
            // The link's paths may have postponed their announcements.
            context.links.mark_changed(id);
        }
    }
    expiry
}
