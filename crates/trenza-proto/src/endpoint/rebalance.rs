//! Placing the primary and the standby.
//!
//! Invariant: the primary tends to the best-ranked gateway that answers, and the standby to the best one
//! in another site. No step towards that moves a standby from another site into the primary's.
//!
//! A better gateway first gets the standby connection, or a trial connection if it is in the primary's
//! site. If it then reports no overload, it becomes the primary. The client closes nothing: it asks the
//! application to replace each movable connection.

mod separation;
mod shedding;

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use self::separation::SharedSite;
use self::shedding::Shedding;
use super::client::Client;
use super::dial::{Purpose, Targets};
use super::directory::Gateways;
use super::{Core, Endpoint, Role};
use crate::link::PeerId;
use crate::{Class, ConnectionHandle, Instant};

const DIAL_DURATION: Duration = Duration::from_secs(3);
const HANDOVER_DURATION: Duration = Duration::from_secs(1);
/// How long a call of [`Endpoint::keep_standby`] lasts.
const STANDBY_CLAIM_DURATION: Duration = Duration::from_secs(3);
/// The interval between two attempts. It is randomized, so that the clients do not all return at once.
const ATTEMPT_INTERVAL: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(40);
/// Before the first attempt after the list of gateways has changed.
const RECONFIGURATION_DELAY: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(10);
/// A gateway has spare capacity if it has reported no overload for this long, which covers two probes.
const OVERLOAD_FREE_PERIOD: Duration = Duration::from_secs(3);
/// How long a gateway has to answer a probe before its promotion, and how often that is checked.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
const CONFIRMATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default)]
enum Phase {
    /// The primary and the standby are the best gateways.
    #[default]
    Idle,
    /// At this time, the better gateways are dialled.
    Waiting(Instant),
    /// At this time, the trial's or the standby's gateway may become the primary.
    Deciding(Instant),
    /// It has been probed at this time, since an idle standby's failure stays unnoticed for seconds.
    Confirming(Instant),
}

#[derive(Default)]
pub(super) struct Rebalancing {
    phase: Phase,
    /// A connection to a better gateway in the primary's site, until the decision.
    trial: Option<(ConnectionHandle, PeerId)>,
    shared_site: Option<SharedSite>,
    shedding: Shedding,
    /// Until then, the application may still ask for the standby that has replaced the one it holds.
    handover_end: Option<Instant>,
    /// Until then, the primary and the standby reach different peers, and streams may depend on either.
    claim_end: Instant,
}

impl Rebalancing {
    pub(super) fn restart_after_reconfiguration(&mut self, core: &mut Core) {
        let delay = core.context.rng.random_range(RECONFIGURATION_DELAY);
        self.phase = Phase::Waiting(core.context.now + delay);
    }

    /// The application needs some time to ask for the standby that replaces the one it holds.
    pub(super) fn start_handover(&mut self, now: Instant) {
        self.handover_end = Some(now + HANDOVER_DURATION);
    }

    /// Whether the standby connection must stay although the application does not hold it.
    pub(super) fn is_deciding(&self) -> bool {
        self.phase.has_candidate() || self.handover_end.is_some()
    }
}

impl Phase {
    fn has_candidate(self) -> bool {
        matches!(self, Self::Deciding(_) | Self::Confirming(_))
    }
}

fn has_headroom(core: &Core, gateway: PeerId) -> bool {
    let mut links = core.context.links.list_peer_links(gateway);
    links.all(|link| !(link.overload).has_report_beyond(core.context.now - OVERLOAD_FREE_PERIOD))
}

/// Probes the regular links to `gateway`. Returns whether one has had a round trip since `start`.
fn confirm_gateway(core: &mut Core, gateway: PeerId, start: Instant) -> bool {
    let links = &mut core.context.links;
    let mut has_answered = false;
    for id in links.list_peer_link_ids(gateway) {
        if let Some(link) = links.get(id).filter(|link| !link.policy().backup) {
            has_answered |= link.health.latest_round_trip() >= start;
            links.request_probe(id, start);
        }
    }
    has_answered
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_rebalancing(&mut self, core: &mut Core) -> Instant {
        let primary = self.directory.primary();
        let deadline = match primary.filter(|primary| core.has_established_member(*primary)) {
            Some(primary) => {
                let deadline = self.advance_shedding(core, primary);
                let primary = self.directory.primary().unwrap_or(primary);
                deadline
                    .min(self.advance_separation(core, primary))
                    .min(self.advance_phase(core, primary))
            }
            None => {
                self.reset_shedding(core);
                self.rebalancing.phase = Phase::Idle;
                Instant::NEVER
            }
        };
        if !self.rebalancing.phase.has_candidate()
            && let Some((handle, gateway)) = self.rebalancing.trial.take()
        {
            self.release_trial_connection(core, handle, gateway);
        }
        let handover_end = &mut self.rebalancing.handover_end;
        handover_end.take_if(|end| *end <= core.context.now);
        deadline.min(handover_end.unwrap_or(Instant::NEVER))
    }

    fn advance_phase(&mut self, core: &mut Core, primary: PeerId) -> Instant {
        let now = core.context.now;
        self.rebalancing.phase = match self.rebalancing.phase {
            Phase::Waiting(time) | Phase::Deciding(time) if time > now => return time,
            Phase::Idle if self.is_balanced(primary) => return Instant::NEVER,
            Phase::Idle => Phase::Waiting(now + core.context.rng.random_range(ATTEMPT_INTERVAL)),
            Phase::Waiting(_) => {
                self.dial_for_placement(now, self.list_better_gateways(core, primary));
                Phase::Deciding(now + DIAL_DURATION)
            }
            Phase::Deciding(_) => Phase::Confirming(now),
            Phase::Confirming(start) => {
                let trial = self.rebalancing.trial.map(|(_, gateway)| gateway);
                let successor = (trial.into_iter().chain(self.standby.gateway()))
                    .find(|gateway| self.may_promote(core, primary, *gateway));
                if let Some(successor) = successor.filter(|_| now - start < CONFIRMATION_TIMEOUT) {
                    if !confirm_gateway(core, successor, start) {
                        return now + CONFIRMATION_CHECK_INTERVAL;
                    }
                    self.change_primary(core, successor);
                    self.rebalancing.phase = Phase::Idle;
                    return now;
                }
                Phase::Idle
            }
        };
        self.advance_phase(core, primary)
    }

    fn may_promote(&self, core: &Core, primary: PeerId, gateway: PeerId) -> bool {
        self.directory.get_placement_rank(gateway) < self.directory.get_placement_rank(primary)
            && self.rebalancing.claim_end <= core.context.now
            && has_headroom(core, gateway)
            && self.can_promote(core, primary, gateway)
    }

    /// The conditions of a move from an overloaded gateway too. A claim of the standby is none of them,
    /// since the overload itself causes one, by making feeds leave the primary's route.
    fn can_promote(&self, core: &Core, primary: PeerId, gateway: PeerId) -> bool {
        !self.directory.is_avoided(core.context.now, gateway)
            && core.has_regular_link(gateway)
            && self.can_replace_gateway(core, primary, gateway)
            && has_movable_connections(core)
    }

    fn dial_for_placement(&mut self, now: Instant, gateways: Gateways) {
        if !gateways.is_empty() {
            let (end, targets) = (now + DIAL_DURATION, Targets::Only(gateways));
            (self.dials).add(Class::Realtime, end, Purpose::Placement, targets);
        }
    }

    /// Gives a role to the result of a placement dial, whose handshake has named the site of `gateway`.
    pub(super) fn place_connection(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        if self.take_trial_connection(core, handle, gateway) {
            return;
        }
        if core.context.now < self.rebalancing.claim_end {
            return self.temporary.add_notification(core.context.now, handle);
        }
        self.rebalancing.start_handover(core.context.now);
        let directory = &self.directory;
        let is_in_site = |other: &PeerId| directory.is_same_site(*other, gateway);
        let is_worse = |other: PeerId| {
            directory.get_placement_rank(gateway) < directory.get_placement_rank(other)
        };
        let Some(primary) = directory.primary().filter(is_in_site) else {
            return self.install_standby(core, handle, gateway);
        };
        if let Some(period) = &mut self.rebalancing.shared_site {
            period.record_handshake(core.context.now);
        }
        if is_worse(primary)
            && self.rebalancing.phase.has_candidate()
            && self.rebalancing.trial.is_none()
        {
            if let Some(connection) = core.connections.modify(handle) {
                connection.registration.is_standby = true;
            }
            self.rebalancing.trial = Some((handle, gateway));
        } else if (self.standby.gateway().filter(is_in_site)).is_some_and(is_worse) {
            self.install_standby(core, handle, gateway);
        } else {
            self.temporary.add_notification(core.context.now, handle);
        }
    }

    /// The trial connection to a promoted gateway serves the first `realtime` dial.
    fn release_trial_connection(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        if let Some(connection) = core.connections.modify(handle)
            && connection.is_established()
        {
            if self.directory.primary() == Some(gateway) {
                connection.leave_standby();
                self.temporary.add_spare(core.context.now, handle);
            } else {
                connection.close_by_application(&mut core.context, 0, "");
            }
        }
    }

    /// Whether `gateway` could only be the standby, and would bring that into the primary's site.
    fn would_end_separation(&self, primary: PeerId, gateway: PeerId) -> bool {
        let directory = &self.directory;
        directory.is_same_site(primary, gateway)
            && directory.get_placement_rank(primary) < directory.get_placement_rank(gateway)
            && (self.standby.gateway()).is_some_and(|id| !directory.is_same_site(primary, id))
    }

    /// Whether no other node would be a better primary or standby.
    fn is_balanced(&self, primary: PeerId) -> bool {
        let get_rank = |gateway| self.directory.get_placement_rank(gateway);
        let limit = get_rank(primary).max(get_rank(self.standby.gateway().unwrap_or(primary)));
        self.directory.list_ids().all(|gateway| {
            self.directory.is_primary_node(gateway)
                || get_rank(gateway) >= limit
                || self.would_end_separation(primary, gateway)
        })
    }

    /// The gateways that would be a better primary or standby, best first.
    fn list_better_gateways(&self, core: &Core, primary: PeerId) -> Gateways {
        let (standby, is_movable) = (self.standby.gateway(), has_movable_connections(core));
        let reference = match standby {
            _ if !core.has_regular_link(primary) => return Gateways::new(),
            Some(standby) if has_headroom(core, standby) => standby,
            _ if is_movable => primary,
            _ => return Gateways::new(),
        };
        let directory = &self.directory;
        let mut gateways = directory.order_gateways(core.context.now, None);
        gateways.retain(|gateway| {
            directory.get_placement_rank(*gateway) < directory.get_placement_rank(reference)
                && !directory.is_primary_node(*gateway)
                && standby.is_none_or(|standby| !directory.is_same_node(standby, *gateway))
                && !self.would_end_separation(primary, *gateway)
                && (is_movable || !directory.is_same_site(primary, *gateway))
        });
        gateways.sort_by_key(|gateway| directory.get_preference(core.context.now, *gateway));
        gateways
    }

    /// Sends new connections to `gateway`, and asks those on worse-ranked gateways to follow.
    pub(super) fn change_primary(&mut self, core: &mut Core, gateway: PeerId) {
        let previous = self.directory.primary();
        self.directory.set_primary(core.context.now, gateway);
        if let Some(previous) = previous.filter(|previous| *previous != gateway) {
            self.record_departure(core, previous, gateway);
        }
        self.dials.retry_now();
        for gateway in previous.into_iter().chain([gateway]) {
            self.assign_probe_roles(core, gateway);
        }
        self.request_moves(core);
    }

    pub(super) fn request_moves(&self, core: &mut Core) {
        let handles = core.connections.iter().map(|connection| connection.handle);
        for handle in Vec::from_iter(handles) {
            self.request_move(core, handle);
        }
    }

    /// Asks the application to replace the connection, if it is movable and a new one would be better.
    pub(super) fn request_move(&self, core: &mut Core, handle: ConnectionHandle) {
        let Some(connection) = core.connections.get(handle) else {
            return;
        };
        let (peer, class) = (connection.registration.peer, connection.default_class());
        let (Some((gateway, _)), Some(primary)) = (peer, self.directory.primary()) else {
            return;
        };
        // The next dial would only return to `gateway`.
        let is_served_only_here =
            core.get_service_level(primary, class) < core.get_service_level(gateway, class);
        let Some(connection) = core.connections.get_mut(handle) else {
            return;
        };
        let registration = &mut connection.registration;
        let is_listed = self.directory.find_entry_index(gateway).is_some();
        let is_misplaced = self.directory.get_placement_rank(primary)
            < self.directory.get_placement_rank(gateway)
            && !(is_listed && (registration.avoids_gateways || is_served_only_here));
        registration.should_move =
            !registration.is_standby && (is_misplaced || registration.is_outdated);
        connection.report_pending_move(&mut core.context);
    }
}

impl Endpoint {
    /// Client: keeps rebalancing from replacing or promoting the standby for the next 3 s, unless the primary
    /// is overloaded. Call it repeatedly while streams depend on that connection.
    pub fn keep_standby(&mut self, now: Instant) {
        if let Role::Client(client) = &mut self.role {
            client.rebalancing.claim_end = now + STANDBY_CLAIM_DURATION;
        }
    }
}

fn has_movable_connections(core: &Core) -> bool {
    let mut connections = core.connections.iter();
    connections.any(|connection| connection.registration.is_movable && connection.is_established())
}
