//! The order in which a dial tries gateways and links.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Attempt, Dial, PROGRESS_MARGIN, Purpose, STAGE_DELAY};
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::link::{Link, LinkHealth, PeerId};
use crate::{Instant, Route};

/// Gateways often fail together. If the first does not answer, a witness dials up to this many at once.
const WITNESS_FAN_OUT: usize = 6;
/// In bytes per second. A slower modem that queues those packets without coverage would delay the data behind them.
const MIN_FAN_OUT_RATE: u64 = 200_000;

/// The order in which one gateway's links are tried. Those of equal stage start together, except
/// that a healthy link is tried alone.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Stage {
    Healthy(Duration),
    Regular,
    Backup,
}

impl Client {
    pub(super) fn order_gateways(&self, now: Instant) -> SmallVec<[PeerId; 4]> {
        let mut order: SmallVec<[PeerId; 4]> = (0..self.gateways.len()).collect();
        order.sort_by_key(|gateway| {
            (
                self.gateways[*gateway].avoid_until > now,
                *gateway != self.preferred,
                self.gateways[*gateway].is_unanswered,
            )
        });
        order
    }

    /// Starts the next attempts of a dial. Returns how long to wait for them.
    pub(super) fn start_next_stage(&mut self, core: &mut Core, position: usize) -> Duration {
        self.fan_out_witness(core, position);
        let dial = &self.dials.active[position];
        let gateways = self
            .order_gateways(core.shared.now)
            .into_iter()
            .filter(|gateway| {
                let monitor = self.gateways[*gateway].monitor.as_ref();
                let is_deferred = dial.purpose == Purpose::Witness(*gateway)
                    && monitor.is_none_or(|monitor| core.shared.now < monitor.self_dial_time);
                dial.may_try(*gateway) && !is_deferred
            });
        let mut candidates =
            gateways.map(|gateway| (gateway, self.list_routes(core, dial, gateway)));
        // A gateway that answers is not left for a lost Initial packet: connections to two gateways
        // would not share the state of their links.
        let links = &core.shared.links;
        let is_answering = |gateway: PeerId| {
            dial.purpose == Purpose::Application
                && links.list_peer_links(gateway).any(|link| link.is_working())
        };
        let next =
            candidates.find(|(gateway, routes)| !routes.is_empty() || is_answering(*gateway));
        let Some((gateway, routes)) = next.filter(|(_, routes)| !routes.is_empty()) else {
            return STAGE_DELAY;
        };
        let stage = routes[0].0;
        let count = if matches!(stage, Stage::Healthy(_)) {
            1
        } else {
            routes.iter().filter(|(other, _)| *other == stage).count()
        };
        for (_, route) in routes.into_iter().take(count) {
            self.add_attempt(core, position, gateway, route);
        }
        match stage {
            Stage::Healthy(rtt) => 2 * rtt + PROGRESS_MARGIN,
            _ => STAGE_DELAY,
        }
    }

    /// In a witness's second stage, dials the next gateways over the fastest regular link.
    fn fan_out_witness(&mut self, core: &mut Core, position: usize) {
        let (dial, links) = (&self.dials.active[position], &core.shared.links);
        let (Purpose::Witness(silent), Some(first)) = (dial.purpose, dial.attempts.first()) else {
            return;
        };
        let regular = links
            .list_peer_links(silent)
            .filter(|link| !link.policy.backup && link.congestion.rate() >= MIN_FAN_OUT_RATE);
        let is_second_stage = dial
            .attempts
            .iter()
            .all(|attempt| attempt.gateway == first.gateway);
        let Some(link) = regular
            .min_by_key(|link| link.rtt.min())
            .filter(|_| is_second_stage)
        else {
            return;
        };
        let targets: Vec<_> = self
            .order_gateways(core.shared.now)
            .into_iter()
            .filter(|gateway| ![silent, first.gateway].contains(gateway) && dial.may_try(*gateway))
            .filter_map(|gateway| {
                Some((
                    gateway,
                    self.find_route(gateway, link.route.interface.0.into())?,
                ))
            })
            .take(WITNESS_FAN_OUT)
            .collect();
        for (gateway, route) in targets {
            self.add_attempt(core, position, gateway, route);
        }
    }

    fn add_attempt(&mut self, core: &mut Core, position: usize, gateway: PeerId, route: Route) {
        match self.start_attempt(core, position, gateway, route) {
            Ok(handle) => self.dials.active[position].attempts.push(Attempt {
                handle,
                gateway,
                route,
                start_time: core.shared.now,
            }),
            Err(error) => self.reject_gateway(core, position, gateway, error),
        }
    }

    /// The routes to `gateway` that `dial` may try and is not trying, in order.
    fn list_routes(
        &self,
        core: &Core,
        dial: &Dial,
        gateway: PeerId,
    ) -> SmallVec<[(Stage, Route); 4]> {
        let links = &core.shared.links;
        let find_link = |gateway: PeerId, interface: usize| -> Option<&Link> {
            Some(&links[links.find(gateway, self.find_route(gateway, interface)?)?])
        };
        let interfaces = self.config.interfaces.iter().enumerate();
        let mut routes: SmallVec<[_; 4]> = interfaces
            .filter(|(interface, policy)| match dial.purpose {
                // An interface over which the silent gateway may yet answer needs no witness.
                Purpose::Witness(silent) => {
                    find_link(silent, *interface).is_none_or(|link| !link.is_working())
                }
                Purpose::StartNotice(_) => {
                    find_link(self.preferred, *interface).is_some_and(Link::is_working)
                }
                Purpose::Application => policy.classes.contains(dial.class),
            })
            .filter_map(|(interface, policy)| {
                let measured = if matches!(dial.purpose, Purpose::StartNotice(_)) {
                    self.preferred
                } else {
                    gateway
                };
                let stage = match find_link(measured, interface) {
                    _ if policy.backup => Stage::Backup,
                    Some(link) if link.health.state() == LinkHealth::Healthy => {
                        Stage::Healthy(link.rtt.smoothed())
                    }
                    _ => Stage::Regular,
                };
                Some((stage, self.find_route(gateway, interface)?))
            })
            .filter(|(_, route)| {
                !dial
                    .attempts
                    .iter()
                    .any(|attempt| attempt.gateway == gateway && attempt.route == *route)
            })
            .collect();
        routes.sort_by_key(|(stage, _)| *stage);
        routes
    }
}
