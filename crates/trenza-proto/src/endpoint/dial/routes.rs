//! The order in which a dial tries gateways and links.

use std::cmp::Reverse;
use std::time::Duration;

use smallvec::SmallVec;

use super::attempt::find_address_epoch;
use super::{Attempt, Dial, PROGRESS_MARGIN, Purpose, STAGE_DELAY, Targets};
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::directory::Gateways;
use crate::endpoint::failover::{EchoRequest, compute_silence_deadline};
use crate::endpoint::standby::STANDBY_DIAL_DURATION;
use crate::link::{Link, LinkHealth, PeerId};
use crate::{Class, DialId, FourTuple, Instant, InterfaceId};

/// The order in which one gateway's links are tried. Those of equal stage start together, except
/// that a healthy link is tried alone.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Stage {
    Healthy(Duration),
    Regular,
    Backup,
}

/// With fewer attempts, a search does not wait for the probe timeouts of those that have stopped advancing.
const MAX_EAGER_ATTEMPT_COUNT: usize = 4;

impl Dial {
    /// Whether a search's attempts are all on links so slow that a handshake with `rtt` would probably end first.
    fn is_overtaken(&self, core: &Core, rtt: Duration) -> bool {
        let mut handshakes = (self.attempts.iter())
            .filter_map(|attempt| core.connections.get(attempt.handle)?.handshake());
        self.purpose == Purpose::Search
            && self.attempts.len() < MAX_EAGER_ATTEMPT_COUNT
            && handshakes.all(|handshake| handshake.rtt().smoothed() > 2 * rtt)
    }

    /// Whether a reply to `request` shows that the dial's attempts should have come further.
    fn needs_competitor(&self, core: &Core, request: EchoRequest) -> bool {
        let (now, mut attempts) = (core.context.now, self.attempts.iter());
        match self.purpose {
            Purpose::Search if self.attempts.len() < MAX_EAGER_ATTEMPT_COUNT => attempts
                .filter_map(|attempt| core.connections.get(attempt.handle)?.handshake())
                .all(|handshake| {
                    (handshake.last_progress())
                        .is_none_or(|time| now - time > 2 * handshake.rtt().smoothed())
                }),
            // Its first gateway is preferred, and has had less time than the one that has replied.
            Purpose::Standby if attempts.all(|attempt| attempt.start_time > request.time) => false,
            _ => self.get_progress_deadline(core) <= now,
        }
    }
}

impl Client {
    pub(super) fn order_gateways(&self, now: Instant) -> Gateways {
        self.directory.order_gateways(now, self.standby.gateway())
    }

    /// The gateways that `dial` may try now, in order.
    fn list_targets(&self, core: &Core, dial: &Dial) -> Gateways {
        let now = core.context.now;
        let is_connected =
            |id: PeerId| dial.purpose == Purpose::Search && core.has_established_member(id);
        let mut gateways = self.order_gateways(now);
        if dial.purpose == Purpose::Notification {
            // The connections that stay on an unlisted gateway need its renewed certificates too.
            let ids = self.directory.list_ids();
            let is_unlisted =
                |id: &PeerId| !gateways.contains(id) && core.has_established_member(*id);
            let unlisted = Gateways::from_iter(ids.filter(is_unlisted));
            gateways.extend(unlisted);
        }
        gateways.retain(|gateway| {
            dial.may_try(now, &self.directory, *gateway)
                && (!is_connected(*gateway) || self.search.includes_connected_gateways(now))
        });
        if let (Purpose::Standby | Purpose::Placement, Targets::Only(order)) =
            (dial.purpose, &dial.targets)
        {
            gateways.sort_by_key(|gateway| order.iter().position(|other| other == gateway));
        }
        if dial.purpose == Purpose::Application
            && (gateways.first())
                .is_some_and(|first| self.is_class_unserved(core, *first, dial.class))
        {
            gateways.sort_by_key(|gateway| Reverse(core.get_service_level(*gateway, dial.class)));
        }
        gateways.sort_by_key(|gateway| {
            (
                dial.has_rejected(*gateway) || dial.is_demoted(now, *gateway),
                is_connected(*gateway),
            )
        });
        gateways
    }

    /// The targets of the dial at `position`, without the absent ones. Those get an echo request instead.
    fn list_present_targets(&mut self, core: &mut Core, position: usize) -> Gateways {
        let mut gateways = self.list_targets(core, &self.dials.active[position]);
        gateways.retain(|gateway| {
            let dial = &self.dials.active[position];
            if !dial.purpose.is_periodic()
                || (self.dials.absences).permits_attempt(core, dial.id, *gateway)
            {
                return true;
            }
            let routes = self.list_routes(core, dial, *gateway).into_iter();
            let routes = Vec::from_iter(routes.map(|(_, route)| route));
            self.dials.absences.request_echo(core, *gateway, &routes);
            false
        });
        gateways
    }

    /// Whether `dial` tries no gateway after `gateway`. One lost or queued Initial packet does not move it,
    /// because connections to one gateway share the state of their links.
    fn retains_dial(&self, core: &Core, dial: &Dial, gateway: PeerId) -> bool {
        dial.purpose == Purpose::Application
            && core.is_answering(gateway)
            && !dial.is_demoted(core.context.now, gateway)
            && !self.is_class_unserved(core, gateway, dial.class)
    }

    /// Starts the next attempts of a dial. Returns how long to wait for them.
    pub(super) fn start_next_stage(&mut self, core: &mut Core, position: usize) -> Duration {
        let gateways = self.list_present_targets(core, position).into_iter();
        let dial = &self.dials.active[position];
        let mut candidates =
            gateways.map(|gateway| (gateway, self.list_routes(core, dial, gateway)));
        let next = candidates.find(|(gateway, routes)| {
            !routes.is_empty() || self.retains_dial(core, dial, *gateway)
        });
        let Some((gateway, routes)) = next.filter(|(_, routes)| !routes.is_empty()) else {
            return STAGE_DELAY;
        };
        if dial.purpose.is_periodic() {
            (self.dials.absences).record_attempt(core.context.now, dial.id, gateway);
        }
        let stage = routes[0].0;
        let count = if matches!(stage, Stage::Healthy(_)) {
            1
        } else {
            routes.iter().filter(|(other, _)| *other == stage).count()
        };
        for (_, route) in routes.into_iter().take(count) {
            self.add_attempt(core, position, gateway, route, None);
        }
        match stage {
            Stage::Healthy(rtt) => 2 * rtt + PROGRESS_MARGIN,
            _ => STAGE_DELAY,
        }
    }

    /// The gateway has answered `request` after `rtt`. Each dial without an answer tries that route afresh,
    /// unless its attempt after an earlier reply is still running. Returns whether one does.
    pub(in crate::endpoint) fn retry_route(
        &mut self,
        core: &mut Core,
        request: EchoRequest,
        rtt: Duration,
    ) -> bool {
        let (now, mut has_dialled) = (core.context.now, false);
        let classes = self.config.interfaces[usize::from(request.route.interface.0)].classes;
        for position in 0..self.dials.active.len() {
            let dial = &self.dials.active[position];
            // The request was then sent for the standby.
            if !self.search.has_started()
                && (self.list_targets(core, dial).into_iter())
                    .take_while(|gateway| *gateway != request.gateway)
                    .any(|gateway| self.retains_dial(core, dial, gateway))
            {
                continue;
            }
            let dial = &mut self.dials.active[position];
            let is_overtaken = dial.is_overtaken(core, rtt);
            let is_retry =
                |attempt: &Attempt| attempt.gateway == request.gateway && attempt.follows_echo;
            // The primary or the standby that this dial excludes may have changed since its start.
            if let (Purpose::Standby, Targets::Only(gateways)) = (dial.purpose, &mut dial.targets)
                && self.standby.gateway().is_none()
                && !self.directory.is_primary_node(request.gateway)
                && !gateways.contains(&request.gateway)
            {
                gateways.push(request.gateway);
            }
            if matches!(
                dial.purpose,
                Purpose::Application | Purpose::Search | Purpose::Standby | Purpose::Placement
            ) && dial.may_try(now, &self.directory, request.gateway)
                && (is_overtaken
                    || dial.needs_competitor(core, request) && !dial.attempts.iter().any(is_retry))
                && (dial.purpose != Purpose::Application || classes.contains(dial.class))
            {
                dial.next_attempt_time = now + 2 * rtt + PROGRESS_MARGIN;
                if dial.purpose != Purpose::Application {
                    dial.deadline = dial.deadline.max(dial.next_attempt_time);
                }
                self.add_attempt(core, position, request.gateway, request.route, Some(rtt));
                has_dialled = true;
            }
        }
        has_dialled
    }

    /// Dials `gateway` only on `route`, on which it may have replied after `echo_rtt`.
    pub(in crate::endpoint) fn dial_route(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        route: FourTuple,
        echo_rtt: Option<Duration>,
    ) -> DialId {
        let deadline = core.context.now + STANDBY_DIAL_DURATION;
        let targets = Targets::Only([gateway].into_iter().collect());
        let id = (self.dials).add(Class::Realtime, deadline, Purpose::Search, targets);
        self.add_attempt(core, self.dials.active.len() - 1, gateway, route, echo_rtt);
        id
    }

    fn add_attempt(
        &mut self,
        core: &mut Core,
        position: usize,
        gateway: PeerId,
        route: FourTuple,
        echo_rtt: Option<Duration>,
    ) {
        tracing::debug!(interface = route.interface.0, %route.remote, ?echo_rtt, "dial");
        match self.start_attempt(core, position, gateway, route, echo_rtt) {
            Ok(handle) => self.dials.active[position].attempts.push(Attempt {
                handle,
                gateway,
                route,
                follows_echo: echo_rtt.is_some(),
                address_epoch: find_address_epoch(core, gateway, route),
                start_time: core.context.now,
            }),
            Err(error) => self.reject_gateway(core, position, gateway, error),
        }
    }

    /// Whether no link on the interface of `route` works, and a dial that does not rank below `dial`
    /// is trying that route. One handshake shows whether the route works, and a modem without coverage
    /// would queue the Initial packets of all the others in front of the data.
    fn is_route_under_test(&self, core: &Core, dial: &Dial, route: FourTuple) -> bool {
        let links = core.context.links.iter();
        let mut links = links.filter(|(_, link)| link.route().interface == route.interface);
        let mut dials = self.dials.active.iter();
        dial.purpose == Purpose::Application
            && links.all(|(_, link)| !link.is_working())
            && dials.any(|other| {
                other.purpose == Purpose::Application
                    && other.class <= dial.class
                    && other.attempts.iter().any(|attempt| attempt.route == route)
            })
    }

    /// The routes to `gateway` that `dial` may try and is not trying, in order.
    fn list_routes(
        &self,
        core: &Core,
        dial: &Dial,
        gateway: PeerId,
    ) -> SmallVec<[(Stage, FourTuple); 4]> {
        let links = &core.context.links;
        // A dial in the background takes the state of each interface from the primary gateway's link,
        // or from another gateway's if only that has a regular one.
        let is_background = matches!(
            dial.purpose,
            Purpose::Standby | Purpose::Placement | Purpose::Notification
        );
        let mut connected = self
            .directory
            .primary()
            .into_iter()
            .chain(self.standby.gateway())
            .chain(self.directory.list_ids());
        let measured = (connected.find(|id| core.has_regular_link(*id)))
            .or(self.directory.primary())
            .filter(|_| is_background)
            .unwrap_or(gateway);
        let find_link = |gateway: PeerId, interface: InterfaceId| -> Option<&Link> {
            links.get(links.find_on_interface(gateway, interface)?)
        };
        let mut routes: SmallVec<[_; 4]> = self
            .list_interfaces()
            .filter(|(interface, policy)| match dial.purpose {
                Purpose::Application => policy.classes.contains(dial.class),
                Purpose::Standby | Purpose::Placement | Purpose::Notification => {
                    find_link(measured, *interface).is_none_or(Link::is_working)
                        && !(policy.backup && core.has_regular_link(measured))
                }
                // A connected gateway may yet answer on an interface where its link has not failed.
                Purpose::Search => !(self.directory.list_ids())
                    .filter(|other| core.has_established_member(*other))
                    .filter_map(|other| find_link(other, *interface))
                    .any(|link| compute_silence_deadline(link) > core.context.now),
                Purpose::AddressCheck(expected) => *interface == expected,
            })
            .filter_map(|(interface, policy)| {
                let stage = match find_link(measured, interface) {
                    _ if policy.backup => Stage::Backup,
                    Some(link) if link.is_undersized() && dial.purpose == Purpose::Application => {
                        Stage::Backup
                    }
                    Some(link) if link.health.state() == LinkHealth::Healthy => {
                        Stage::Healthy(link.rtt.smoothed())
                    }
                    _ => Stage::Regular,
                };
                Some((stage, self.find_route(links, gateway, interface)?))
            })
            .filter(|(_, route)| {
                !dial.attempts.iter().any(|attempt| {
                    attempt.gateway == gateway
                        && attempt.route == *route
                        && !attempt.is_rebound(core)
                })
            })
            .filter(|(_, route)| !self.is_route_under_test(core, dial, *route))
            .collect();
        routes.sort_by_key(|(stage, _)| *stage);
        routes
    }
}
