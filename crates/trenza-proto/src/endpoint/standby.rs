//! The standby connection: one established `realtime` connection to the best gateway but the primary.
//!
//! The application may send on it. It is also the evidence that tells a failed gateway from a loss of
//! coverage, and the first step of a move to a better-ranked gateway. A client whose application
//! does not ask for it has one only for these two uses, which saves the gateways its memory.

mod reserve;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) use self::reserve::Reserve;
use super::client::Client;
use super::dial::{Purpose, Targets};
use super::directory::Gateways;
use super::{Core, Endpoint, Role};
use crate::link::PeerId;
use crate::{Class, ConnectionHandle, DialId, Instant};

pub(super) const STANDBY_DIAL_DURATION: Duration = Duration::from_secs(3);
/// The delay between two dials is this fraction of the time without a lasting standby, within the range.
const REDIAL_DIVISOR: u32 = 16;
const REDIAL_DELAY: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(60);
/// A draining gateway refuses a dial within one round trip. It gets an Initial packet no more often than a
/// dead one, since those of a whole cell would otherwise take the rate that the moving feeds need.
const FAILED_DIAL_INTERVAL: Duration = Duration::from_secs(1);
/// The delay is this many times longer if the Initial packets would use a backup link.
pub(super) const BACKUP_REDIAL_FACTOR: u32 = 16;
/// A standby connection that has lasted this long resets the delay.
const STABLE_DURATION: Duration = Duration::from_secs(3);
/// The least age of a standby connection that is replaced. It grows with the time for which the application
/// has asked for that, since a fault behind all gateways would otherwise cause a storm of handshakes.
const REPLACED_AGE: RangeInclusive<Duration> = Duration::from_millis(400)..=Duration::from_secs(5);
/// The application repeats its request within this time for as long as it needs another standby.
const DEMAND_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy)]
struct Established {
    handle: ConnectionHandle,
    gateway: PeerId,
    start_time: Instant,
}

#[derive(Default)]
pub(super) struct Standby {
    current: Option<Established>,
    dial: Option<DialId>,
    last_dial_start: Instant,
    last_dial_end: Instant,
    has_dial_failed: bool,
    /// When the first dial since the last stable standby connection started.
    first_dial_time: Option<Instant>,
    /// The first and the latest of a series of calls of [`Endpoint::replace_standby`].
    demand: Option<(Instant, Instant)>,
    /// Whether that series has visited every gateway that answers.
    has_tried_all: bool,
    /// The calls of [`Endpoint::connect_standby`] that wait for their result.
    requests: VecDeque<DialId>,
}

impl Standby {
    pub(super) fn gateway(&self) -> Option<PeerId> {
        self.current.map(|current| current.gateway)
    }

    /// The standby's gateway, if the application holds that connection.
    fn find_held_gateway(&self, core: &Core) -> Option<PeerId> {
        let current = self.current?;
        let connection = core.connections.get(current.handle)?;
        connection.registration.is_held.then_some(current.gateway)
    }

    /// Whether the client has a standby connection, or its application waits for one.
    pub(super) fn is_required(&self) -> bool {
        self.current.is_some() || !self.requests.is_empty()
    }

    /// Whether a stream waits for another standby connection.
    pub(super) fn is_demanded(&self, now: Instant) -> bool {
        self.demand
            .is_some_and(|(_, time)| now - time < DEMAND_TIMEOUT)
    }

    pub(super) fn cancel_request(&mut self, id: DialId) {
        self.requests.retain(|request| *request != id);
    }

    /// Another gateway may be reachable now.
    pub(super) fn reset_backoff(&mut self) {
        self.first_dial_time = None;
    }

    fn get_next_dial_time(&self, has_regular_link: bool) -> Instant {
        let Some(first_dial_time) = self.first_dial_time else {
            return Instant::ZERO;
        };
        let delay = ((self.last_dial_end - first_dial_time) / REDIAL_DIVISOR)
            .clamp(*REDIAL_DELAY.start(), *REDIAL_DELAY.end());
        let time = match has_regular_link {
            true => self.last_dial_end + delay,
            false => self.last_dial_end + delay * BACKUP_REDIAL_FACTOR,
        };
        time.max(self.last_dial_start + FAILED_DIAL_INTERVAL * u32::from(self.has_dial_failed))
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_standby(&mut self, core: &mut Core) -> Instant {
        let (now, standby) = (core.context.now, &mut self.standby);
        if (standby.dial.take_if(|dial| !self.dials.is_active(*dial))).is_some() {
            (standby.last_dial_end, standby.has_dial_failed) = (now, standby.current.is_none());
        }
        let is_required = !standby.requests.is_empty();
        if !self.is_standby_useful(core, is_required) {
            self.retire_standby(core);
        }
        let reserve_deadline = self.advance_reserve(core);
        if let Some(current) = self.standby.current {
            if let Some(&request) = self.standby.requests.front()
                && let Some(connection) = core.connections.modify(current.handle)
                && !connection.registration.is_held
            {
                self.standby.requests.pop_front();
                connection.pass_to_application(&mut core.context, request);
            }
            if self.is_gateway_silent(core, current.gateway) {
                self.replace_standby(core, false);
            }
            return reserve_deadline;
        }
        // The application's own `realtime` handshakes go first.
        let may_dial = is_required
            && self.standby.dial.is_none()
            && !self.has_reserve_dial()
            && !self.dials.has_dials_to_primary(Class::Realtime);
        let Some(primary) = self.find_answering_primary(core).filter(|_| may_dial) else {
            return reserve_deadline;
        };
        let dial_time = (self.standby).get_next_dial_time(core.has_regular_link(primary));
        if dial_time > now {
            return dial_time;
        }
        self.dial_standby(now, self.list_standby_candidates(now));
        Instant::NEVER
    }

    /// Whether `gateway` stays silent beside an answering one, and no reported queue explains that. A standby is then
    /// replaced without waiting for its verdict, which closes nothing unless another gateway completes a handshake.
    pub(super) fn is_gateway_silent(&self, core: &Core, gateway: PeerId) -> bool {
        let (now, links) = (core.context.now, &core.context.links);
        links
            .peers
            .get(gateway)
            .is_some_and(|peer| peer.is_suspected)
            && !core.has_regular_link(gateway)
            && !(links.list_peer_links(gateway)).any(|link| link.overload.was_recently_severe(now))
    }

    fn is_standby_useful(&self, core: &Core, is_required: bool) -> bool {
        self.standby.current.is_some_and(|current| {
            core.connections.get(current.handle).is_some_and(|standby| {
                let is_needed = is_required
                    || standby.registration.is_held
                    || self.standby.is_demanded(core.context.now)
                    || self.rebalancing.is_deciding()
                    || self.needs_failover_evidence(current.gateway);
                is_needed
                    && standby.is_established()
                    && !standby.is_draining()
                    && !standby.registration.is_outdated
                    && !self.directory.is_primary_node(current.gateway)
                    && self.directory.find_entry_index(current.gateway).is_some()
            })
        })
    }

    /// Whether a gateway other than `source` is suspected.
    pub(super) fn needs_failover_evidence(&self, source: PeerId) -> bool {
        self.directory.list_ids().any(|gateway| {
            self.gateways[gateway].monitor.is_some()
                && !self.directory.is_same_node(gateway, source)
        })
    }

    pub(super) fn list_standby_candidates(&self, now: Instant) -> Gateways {
        let mut gateways = self.directory.order_gateways(now, None);
        gateways.retain(|gateway| !self.directory.is_primary_node(*gateway));
        gateways
    }

    /// The first of `gateways` that answers replaces the present standby.
    pub(super) fn dial_standby(&mut self, now: Instant, gateways: Gateways) {
        if self.standby.dial.is_none() && !gateways.is_empty() {
            let (end, targets) = (now + STANDBY_DIAL_DURATION, Targets::Only(gateways));
            let dial = (self.dials).add(Class::Realtime, end, Purpose::Standby, targets);
            self.standby.dial = Some(dial);
            self.standby.last_dial_start = now;
            self.standby.first_dial_time.get_or_insert(now);
        }
    }

    /// Records a request for one of `gateways` as the standby. Returns when the series of requests began.
    fn record_standby_demand(&mut self, now: Instant, gateways: &[PeerId]) -> Instant {
        let standby = &mut self.standby;
        let demand = standby.demand.filter(|_| standby.is_demanded(now));
        let start = demand.map_or(now, |(start, _)| start);
        standby.demand = Some((start, now));
        let is_visited = |gateway: &PeerId| self.directory.get_avoidance_time(*gateway) >= start;
        // A dial tries the unvisited gateways first.
        let has_dial_failed = standby.dial.is_none()
            && standby.last_dial_start >= start
            && standby.current.is_none_or(|current| {
                current.start_time < standby.last_dial_start || is_visited(&current.gateway)
            });
        standby.has_tried_all = demand.is_some() && standby.has_tried_all
            || has_dial_failed
            || gateways.iter().all(is_visited);
        start
    }

    fn replace_standby(&mut self, core: &Core, is_refused: bool) {
        let now = core.context.now;
        let mut gateways = self.list_standby_candidates(now);
        if let Some(current) = self.standby.gateway() {
            gateways.retain(|id| !self.directory.is_same_node(*id, current));
        }
        let start = self.record_standby_demand(now, &gateways);
        // A refused stream fails soon, which justifies one handshake with each gateway on any link.
        let is_urgent = is_refused && !self.standby.has_tried_all;
        if self.standby.dial.is_some()
            || now - self.standby.last_dial_end < *REDIAL_DELAY.start()
            || !(is_urgent || (self.directory.list_ids()).any(|id| core.has_regular_link(id)))
        {
            return;
        }
        if let Some(current) = self.standby.current {
            let min_age = ((now - start) / 2).clamp(*REPLACED_AGE.start(), *REPLACED_AGE.end());
            let age = now - current.start_time;
            if age < min_age && !is_urgent {
                // The backoff spares only the gateways that have failed this series already.
                gateways.retain(|id| self.directory.get_avoidance_time(*id) < start);
                if gateways.is_empty() || age < *REPLACED_AGE.start() {
                    return;
                }
            }
            self.directory.avoid_node(now, current.gateway);
        }
        // The standby's site does not serve the stream, whereas the primary's has only lost one gateway.
        let tried_site =
            (self.standby.gateway()).filter(|_| self.find_answering_primary(core).is_none());
        // Each gateway is tried once before any is tried again, and those that answer come first.
        gateways.sort_by_key(|id| {
            let avoidance_time = self.directory.get_avoidance_time(*id);
            (
                Some(avoidance_time).filter(|time| *time >= start),
                self.directory.is_avoided(now, *id),
                !core.has_regular_link(*id),
                tried_site.is_some_and(|standby| self.directory.is_same_site(standby, *id)),
            )
        });
        if !(gateways.first()).is_some_and(|gateway| self.demand_reserve(*gateway)) {
            self.dial_standby(now, gateways);
        }
    }

    fn demote_gateway(&mut self, core: &mut Core, gateway: PeerId) {
        let now = core.context.now;
        let successor = self.standby.gateway().filter(|standby| {
            self.directory.is_primary_node(gateway)
                && !self.directory.is_avoided(now, *standby)
                && core.has_regular_link(*standby)
                && self.can_replace_gateway(core, gateway, *standby)
        });
        let Some(successor) = successor else {
            return;
        };
        tracing::debug!(gateway, successor, "gateway demoted");
        self.directory.avoid_node(now, gateway);
        self.change_primary(core, successor);
        for handle in core.list_member_handles(gateway) {
            if let Some(connection) = core.connections.get_mut(handle) {
                connection.registration.should_move = !connection.registration.is_standby;
                connection.report_pending_move(&mut core.context);
                // A feed must not stay on the slow gateway, even until the next handshake has ended.
                if connection.registration.is_superseded
                    && connection.default_class() == Class::Realtime
                {
                    connection.report_draining(&mut core.context);
                }
            }
        }
    }

    pub(super) fn install_standby(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        // A search may end at the primary gateway, and the standby on another one is then still good.
        if self.directory.is_primary_node(gateway) {
            return self.temporary.add_spare(core.context.now, handle);
        }
        let previous =
            (self.standby.current).and_then(|current| core.connections.get(current.handle));
        if previous.is_some_and(|connection| connection.registration.is_held) {
            self.rebalancing.start_handover(core.context.now);
        }
        self.retire_standby(core);
        if let Some(connection) = core.connections.modify(handle) {
            connection.registration.is_standby = true;
        }
        self.standby.current = Some(Established {
            handle,
            gateway,
            start_time: core.context.now,
        });
    }

    fn retire_standby(&mut self, core: &mut Core) {
        let (now, Some(current)) = (core.context.now, self.standby.current.take()) else {
            return;
        };
        if now - current.start_time >= STABLE_DURATION {
            self.standby.reset_backoff();
        }
        let connection = core.connections.modify(current.handle);
        let Some(connection) = connection.filter(|connection| connection.is_established()) else {
            // A dial for a replacement excludes this gateway, which may have restarted.
            let is_unanswered = |dial: &mut DialId| !self.dials.is_answered(core, *dial);
            if let Some(dial) = self.standby.dial.take_if(is_unanswered) {
                self.dials.cancel(core, dial);
            }
            return;
        };
        let is_promoted = self.directory.primary() == Some(current.gateway);
        if is_promoted {
            connection.leave_standby();
        }
        if connection.registration.is_held {
            connection.report_draining(&mut core.context);
        } else if is_promoted {
            self.temporary.add_spare(now, current.handle);
        } else {
            connection.close_by_application(&mut core.context, 0, "");
        }
    }
}

impl Endpoint {
    /// Client: asks for the standby connection, a `realtime` connection to another gateway than
    /// [`connect`](Self::connect) uses. The result is an [`Event::Connected`](crate::Event::Connected),
    /// once there is one that the application does not hold yet. The request has no timeout.
    ///
    /// The connection reports [`Draining`](crate::ConnectionEvent::Draining) when it stops being the
    /// standby. The application then asks again, and releases it once its streams have moved.
    ///
    /// # Panics
    ///
    /// If the endpoint is a server.
    pub fn connect_standby(&mut self, now: Instant) -> DialId {
        self.core.context.advance_time(now);
        let Role::Client(client) = &mut self.role else {
            panic!("connect_standby was called on a server endpoint")
        };
        let id = client.dials.create_id();
        client.standby.requests.push_back(id);
        client.request_advance();
        id
    }

    /// Client: moves the standby connection to a further gateway, because neither its gateway nor that of
    /// a stream's own connection serves that stream. The present one stays until another has answered.
    pub fn replace_standby(&mut self, now: Instant) {
        self.request_further_gateway(now, false);
    }

    /// Client: like [`replace_standby`](Self::replace_standby), because both gateways refuse the stream.
    /// Returns whether a gateway that may answer has not been tried yet.
    pub fn replace_refusing_standby(&mut self, now: Instant) -> bool {
        self.request_further_gateway(now, true)
    }

    /// Client: makes the standby's gateway the primary in place of the slow gateway of `handle`, whose movable
    /// connections then report [`Draining`](crate::ConnectionEvent::Draining). It closes no connection.
    pub fn demote_gateway(&mut self, now: Instant, handle: ConnectionHandle) {
        self.core.context.advance_time(now);
        let peer =
            (self.core.connections.get(handle)).and_then(|connection| connection.registration.peer);
        if let (Role::Client(client), Some((gateway, _))) = (&mut self.role, peer) {
            client.demote_gateway(&mut self.core, gateway);
        }
    }

    fn request_further_gateway(&mut self, now: Instant, is_refused: bool) -> bool {
        self.core.context.advance_time(now);
        let Role::Client(client) = &mut self.role else {
            return false;
        };
        client.replace_standby(&self.core, is_refused);
        client.request_advance();
        !client.standby.has_tried_all
    }
}
