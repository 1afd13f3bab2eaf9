//! Returning to a better-ranked gateway, which would otherwise stay empty after its restart.
//!
//! The standby connection moves there first. If the gateway then reports no overload, it becomes the
//! primary. The client closes nothing: it asks the application to replace each movable connection.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::Core;
use super::client::Client;
use super::directory::Gateways;
use super::standby::STANDBY_DIAL_DURATION;
use crate::link::PeerId;
use crate::{ConnectionHandle, Instant};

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
pub(super) enum Rebalancing {
    /// The primary and the standby are the best gateways.
    #[default]
    Idle,
    /// At this time, the standby connection tries the better gateways.
    Waiting(Instant),
    /// At this time, the standby's gateway may become the primary.
    Deciding(Instant),
    /// It has been probed at this time, since an idle standby's failure stays unnoticed for seconds.
    Confirming(Instant),
}

impl Rebalancing {
    pub(super) fn after_reconfiguration(core: &mut Core) -> Self {
        Self::Waiting(core.context.now + core.context.rng.random_range(RECONFIGURATION_DELAY))
    }

    pub(super) fn is_deciding(self) -> bool {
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
        let now = core.context.now;
        let primary = self.directory.primary();
        let Some(primary) = primary.filter(|primary| core.has_established_member(*primary)) else {
            self.rebalancing = Rebalancing::Idle;
            return Instant::NEVER;
        };
        match self.rebalancing {
            Rebalancing::Waiting(time) | Rebalancing::Deciding(time) if time > now => return time,
            Rebalancing::Idle if self.is_balanced(primary) => return Instant::NEVER,
            Rebalancing::Idle => {
                let delay = core.context.rng.random_range(ATTEMPT_INTERVAL);
                self.rebalancing = Rebalancing::Waiting(now + delay);
            }
            Rebalancing::Waiting(_) => {
                self.dial_standby(now, self.list_better_gateways(core, primary));
                self.rebalancing = Rebalancing::Deciding(now + STANDBY_DIAL_DURATION);
            }
            Rebalancing::Deciding(_) => self.rebalancing = Rebalancing::Confirming(now),
            Rebalancing::Confirming(start) => {
                if let Some(standby) = self.standby.gateway()
                    && now - start < CONFIRMATION_TIMEOUT
                    && self.directory.get_rank(standby) < self.directory.get_rank(primary)
                    && !self.directory.is_avoided(now, standby)
                    && core.has_regular_link(standby)
                    && self.can_replace_gateway(core, primary, standby)
                    && has_headroom(core, standby)
                    && has_movable_connections(core)
                {
                    if !confirm_gateway(core, standby, start) {
                        return now + CONFIRMATION_CHECK_INTERVAL;
                    }
                    self.change_primary(core, standby);
                }
                self.rebalancing = Rebalancing::Idle;
            }
        }
        self.advance_rebalancing(core)
    }

    /// Whether no other node ranks before the primary, or between it and the standby.
    fn is_balanced(&self, primary: PeerId) -> bool {
        let get_rank = |gateway| self.directory.get_rank(gateway);
        let limit = get_rank(primary).max(get_rank(self.standby.gateway().unwrap_or(primary)));
        (self.directory.list_ids())
            .all(|gateway| self.directory.is_primary_node(gateway) || get_rank(gateway) >= limit)
    }

    /// The gateways to which the standby connection should move.
    fn list_better_gateways(&self, core: &Core, primary: PeerId) -> Gateways {
        let standby = self.standby.gateway();
        let reference = match standby {
            _ if !core.has_regular_link(primary) => return Gateways::new(),
            Some(standby) if has_headroom(core, standby) => standby,
            _ if has_movable_connections(core) => primary,
            _ => return Gateways::new(),
        };
        let directory = &self.directory;
        let mut gateways = self.list_standby_candidates(core.context.now);
        gateways.retain(|gateway| {
            directory.get_rank(*gateway) < directory.get_rank(reference)
                && standby.is_none_or(|standby| !directory.is_same_node(standby, *gateway))
        });
        gateways
    }

    /// Sends new connections to `gateway`, and asks those on worse-ranked gateways to follow.
    pub(super) fn change_primary(&mut self, core: &mut Core, gateway: PeerId) {
        let previous = self.directory.primary();
        self.directory.set_primary(core.context.now, gateway);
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
        let is_misplaced = self.directory.get_rank(primary) < self.directory.get_rank(gateway)
            && !(is_listed && (registration.avoids_gateways || is_served_only_here));
        registration.should_move =
            !registration.is_standby && (is_misplaced || registration.is_outdated);
        connection.report_pending_move(&mut core.context);
    }
}

fn has_movable_connections(core: &Core) -> bool {
    let mut connections = core.connections.iter();
    connections.any(|connection| connection.registration.is_movable && connection.is_established())
}
