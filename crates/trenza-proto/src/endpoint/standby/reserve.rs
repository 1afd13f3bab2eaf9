//! The reserve connection: a route through a third gateway while the primary is silent.
//!
//! Invariant: streams that have left a silent primary for the standby have a further route without a handshake.
//! The primary's verdict takes seconds, in which a second fault would otherwise need a search. The reserve becomes
//! the next standby, so a real failure costs no further handshake. See `journal/reserve-connection.md`.

use std::time::Duration;

use super::STANDBY_DIAL_DURATION;
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::dial::{Purpose, Targets};
use crate::link::{LinkHealth, PeerId};
use crate::{Class, ConnectionHandle, DialId, Instant};

/// Covers a verdict on a satellite link. A primary that a backup link keeps in service never gets one.
const RESERVE_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
struct Established {
    handle: ConnectionHandle,
    gateway: PeerId,
    expiry: Instant,
    /// The standby does not serve a stream, and this is the next gateway to try.
    is_demanded: bool,
}

#[derive(Default)]
pub(in crate::endpoint) struct Reserve {
    current: Option<Established>,
    dial: Option<DialId>,
    /// Whether the primary's present silence has caused a dial.
    has_dialled: bool,
}

impl Client {
    /// Whether the client has a reserve connection, or a gateway is answering the dial for one.
    pub(in crate::endpoint) fn has_reserve(&self, core: &Core) -> bool {
        self.reserve.current.is_some()
            || (self.reserve.dial).is_some_and(|dial| self.dials.is_answered(core, dial))
    }

    /// The start of the search's silence, if the standby has had a timeout of its own. That silence can also
    /// start with a timeout of the primary, between two answers of the standby.
    pub(in crate::endpoint) fn find_standby_silence(&self, core: &Core) -> Option<Instant> {
        let start = self.search.get_silence_start()?;
        let Some(standby) = self.standby.gateway() else {
            return Some(start);
        };
        let links = || core.context.links.list_peer_links(standby);
        (links().filter(|link| link.health.state() != LinkHealth::Healthy))
            .map(|link| link.health.unhealthy_since())
            .any(|time| links().all(|link| !link.health.has_delivered_since(time)))
            .then_some(start)
    }

    /// The search has ended while a gateway answers its `dial`, which then replaces a dial for the reserve.
    pub(in crate::endpoint) fn adopt_reserve_dial(&mut self, dial: DialId) {
        self.reserve.dial.get_or_insert(dial);
    }

    /// Gives a role to `handle`, the result of the standby or search dial `dial`, whose
    /// handshake began at `start_time`.
    pub(in crate::endpoint) fn install_route(
        &mut self,
        core: &mut Core,
        (dial, purpose): (DialId, Purpose),
        start_time: Instant,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        let is_surplus = self.find_standby_silence(core).is_none()
            && (self.reserve.dial == Some(dial)
                // Beside an answering gateway, a search needs another standby for a class.
                || purpose == Purpose::Search && (self.search.has_started() || !self.search.is_needed()));
        // An older connection to the same node may belong to its previous process, unless it still receives.
        let midpoint = start_time + (core.context.now - start_time) / 2;
        let has_standby = self.standby.current.is_some_and(|standby| {
            core.is_answering(standby.gateway)
                && (standby.start_time > start_time
                    || (core.connections.get(standby.handle))
                        .is_some_and(|each| each.is_peer_alive_since(midpoint))
                    || !self.directory.is_same_node(standby.gateway, gateway))
        });
        if !(is_surplus && has_standby) || self.directory.is_primary_node(gateway) {
            return self.install_standby(core, handle, gateway);
        }
        if self.reserve.current.is_some() {
            return self.temporary.add_notification(core.context.now, handle);
        }
        self.reserve.current = Some(Established {
            handle,
            gateway,
            expiry: core.context.now + RESERVE_LIFETIME,
            is_demanded: false,
        });
    }

    /// Call it once a promoted or closed standby has been retired. Returns when it is next needed.
    pub(super) fn advance_reserve(&mut self, core: &mut Core) -> Instant {
        (self.reserve.dial).take_if(|dial| !self.dials.is_active(*dial));
        let primary = self.directory.primary();
        let has_primary_answered = !self.search.has_started()
            && (primary
                .into_iter()
                .flat_map(|id| core.context.links.list_peer_links(id)))
            .any(|link| !link.policy().backup && link.health.state() == LinkHealth::Healthy);
        if let Some(reserve) = self.reserve.current.take()
            && self.update_reserve(core, reserve, has_primary_answered)
        {
            self.reserve.current = Some(reserve);
            return reserve.expiry;
        }
        if has_primary_answered {
            self.reserve.has_dialled = false;
            let is_unanswered = |dial: &mut DialId| !self.dials.is_answered(core, *dial);
            if let Some(dial) = self.reserve.dial.take_if(is_unanswered) {
                self.dials.cancel(core, dial);
            }
        } else if let Some(standby) = self.standby.find_held_gateway(core)
            && primary.is_some_and(|id| self.is_gateway_silent(core, id))
            && self.reserve.dial.is_none()
            && !std::mem::replace(&mut self.reserve.has_dialled, true)
        {
            let now = core.context.now;
            let mut gateways = self.list_standby_candidates(now);
            gateways.retain(|id| !self.directory.is_same_node(*id, standby));
            // The standby will be the primary, whose own standby belongs in another site.
            let is_remote = |id: &PeerId| self.directory.is_other_site(standby, *id);
            if let Some(index) = gateways.iter().position(is_remote) {
                gateways[..=index].rotate_right(1);
            }
            self.reserve.dial = (!gateways.is_empty()).then(|| {
                let (end, targets) = (now + STANDBY_DIAL_DURATION, Targets::Only(gateways));
                (self.dials).add(Class::Realtime, end, Purpose::Standby, targets)
            });
        }
        Instant::NEVER
    }

    /// Makes the reserve the next standby if it leads to `gateway`. Returns false if a dial is needed, as after
    /// an earlier demand that it could not meet.
    pub(super) fn demand_reserve(&mut self, gateway: PeerId) -> bool {
        let reserve = (self.reserve.current.as_mut()).filter(|each| each.gateway == gateway);
        reserve.is_some_and(|each| !std::mem::replace(&mut each.is_demanded, true))
    }

    /// Whether a dial is running whose result will be the next standby.
    pub(super) fn has_reserve_dial(&self) -> bool {
        self.reserve.dial.is_some()
    }

    /// Returns whether `reserve` stays the reserve.
    fn update_reserve(&mut self, core: &mut Core, reserve: Established, is_needless: bool) -> bool {
        let Established {
            handle, gateway, ..
        } = reserve;
        let connection = core.connections.get(handle);
        let Some(connection) = connection.filter(|each| each.is_established()) else {
            return false;
        };
        let (now, standby) = (core.context.now, self.standby.gateway());
        let is_usable = !connection.is_draining()
            && now < reserve.expiry
            && standby.is_none_or(|id| !self.directory.is_same_node(id, gateway));
        let is_needed = match self.find_standby_silence(core) {
            Some(start) => confirm_route(core, gateway, start),
            None => (standby.is_none() || reserve.is_demanded) && core.is_answering(gateway),
        };
        if is_usable && (is_needed || self.directory.is_primary_node(gateway)) {
            tracing::debug!(gateway, "reserve connection used");
            self.rebalancing.start_handover(now);
            self.install_standby(core, handle, gateway);
            self.reserve.has_dialled = false;
            self.request_advance();
            return false;
        }
        let is_kept = is_usable && !is_needless;
        if !is_kept {
            self.temporary.add_notification(now, handle);
        }
        is_kept
    }
}

/// Probes the links to `gateway`. Returns whether one has had a round trip since `start`.
fn confirm_route(core: &mut Core, gateway: PeerId, start: Instant) -> bool {
    let links = &mut core.context.links;
    for id in links.list_peer_link_ids(gateway) {
        links.request_probe(id, start);
    }
    (links.list_peer_links(gateway)).any(|link| link.health.latest_round_trip() >= start)
}
