//! Distinguishes a failed gateway from a loss of coverage.
//!
//! Both look like silence on every link. A gateway has failed only if another one keeps answering on
//! an interface on which it does not. The standby connection gives that evidence about the primary
//! gateway, and the primary gateway gives it about the standby. The same comparison moves a class that
//! no working link to its gateway serves.

mod early_evidence;
mod echo;
mod echo_datagram;
mod evidence;
mod inflow;
mod search;
mod shortfall;
mod silence;

use std::ops::RangeInclusive;
use std::time::Duration;

use smallvec::SmallVec;
use tracing::debug;

pub(super) use self::early_evidence::EarlyEvidence;
pub(super) use self::echo::{EchoBudget, EchoProber, EchoRequest};
use self::evidence::{Evidence, SLOT_DURATION};
use self::inflow::InflowMeter;
pub(super) use self::search::Search;
use self::shortfall::{Shortfall, can_carry_data};
use super::Core;
use super::client::Client;
use super::directory::Gateways;
use crate::link::{Link, LinkId, Links, PeerId};
use crate::{Class, ClassSet, ConnectionError, Instant, InterfaceId};

/// How long the other gateway must answer. It is longer than any pause that a live node may make.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway answers if its latest round trip has started this recently, apart from two RTTs.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(700);
/// For another gateway's failed link, on an interface that has probably lost coverage.
const OUTAGE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// For another gateway's backup link while a feed uses that interface, and so needs a live standby.
const FEED_STANDBY_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The delay between two dials beside an undersized link is the time for which it has been, within this range.
const SIZE_CHECK_DELAY: RangeInclusive<Duration> = Duration::from_secs(4)..=Duration::from_secs(60);

/// Watches a gateway that has a shortfall.
pub(super) struct FailoverMonitor {
    shortfall: Shortfall,
    start_time: Instant,
    /// For each interface on which the gateway is compared with the others.
    evidence: Vec<Option<Evidence>>,
    /// For each class.
    inflow: [InflowMeter; Class::ALL.len()],
    has_checked_addresses: bool,
    /// Whether an address that may be the gateway's is answering a handshake.
    has_answered_check: bool,
    next_size_check: Instant,
}

/// What one comparison of a gateway with the others has found.
#[derive(Default)]
struct Comparison {
    /// Another gateway's link works, so both are being probed in each slot.
    is_probing: bool,
    has_answer: bool,
    is_suspected: bool,
    /// An undersized link answers, and no handshake has shown yet that full packets reach another gateway.
    needs_handshake: bool,
    /// The gateway whose answers are conclusive.
    successor: Option<PeerId>,
    /// When the first packet of those answers left.
    evidence_start: Option<Instant>,
    /// The classes that the interfaces with conclusive answers permit.
    reachable_classes: Vec<Class>,
}

impl FailoverMonitor {
    /// Whether no backup link has received a packet since the regular ones failed.
    pub(super) fn is_silent(&self, links: &Links, gateway: PeerId) -> bool {
        !links
            .list_peer_links(gateway)
            .any(|link| link.is_working() && get_last_activity(link) > self.start_time)
    }
}

/// When the gateway sent the latest packet that has arrived on `link`. A satellite link still delivers
/// packets after the others have fallen silent.
fn get_last_activity(link: &Link) -> Instant {
    let last_answer = link.last_answer_time().unwrap_or_default();
    link.health.last_received().max(last_answer) - link.rtt.min() / 2
}

/// From when `link` does not count as working. After a very long RTT sample, a link's own failure takes many
/// seconds, so its silence for the failure timeout is enough.
pub(super) fn compute_silence_deadline(link: &Link) -> Instant {
    match link.probe_timeout() > FAILURE_TIMEOUT {
        _ if !link.is_working() => Instant::ZERO,
        true => link.health.last_progress() + FAILURE_TIMEOUT,
        false => Instant::NEVER,
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_monitors(&mut self, core: &mut Core) -> Instant {
        let now = core.context.now;
        let (mut deadline, mut needs_search) = (Instant::NEVER, false);
        let mut echo_interfaces = Vec::new();
        for gateway in self.directory.list_ids() {
            let monitor = self.gateways[gateway].monitor.take();
            (core.context.links.peers).update_peer(gateway, |peer| peer.is_suspected = false);
            let is_in_use = core.list_members(gateway).any(|connection| {
                connection.registration.is_held || connection.registration.is_standby
            });
            self.update_served_classes(core, gateway);
            if !is_in_use {
                self.gateways[gateway].unserved_classes = ClassSet::EMPTY;
                continue;
            }
            self.replace_failed_routes(core, gateway);
            let (shortfall, change_time) = self.find_shortfall(core, gateway);
            deadline = deadline.min(change_time);
            let monitor = monitor.filter(|monitor| Some(monitor.shortfall) == shortfall);
            if (monitor.as_ref()).is_none_or(|monitor| monitor.shortfall != Shortfall::AllLinks) {
                self.collect_early_evidence(core, gateway);
            }
            let Some(shortfall) = shortfall else {
                continue;
            };
            let mut monitor = monitor.unwrap_or_else(|| FailoverMonitor {
                shortfall,
                next_size_check: now,
                start_time: now,
                evidence: match shortfall {
                    Shortfall::AllLinks => self.gateways[gateway].early_evidence.take_evidence(),
                    Shortfall::Classes(_) => Vec::new(),
                },
                inflow: Default::default(),
                has_checked_addresses: false,
                has_answered_check: false,
            });
            // An interface may have been added since the monitor's start.
            (monitor.evidence).resize_with(self.config.interfaces.len(), || None);
            self.repeat_interrupted_check(core, &mut monitor);
            let comparison = self.compare_gateways(core, gateway, &mut monitor);
            (core.context.links.peers)
                .update_peer(gateway, |peer| peer.is_suspected = comparison.is_suspected);
            if (comparison.has_answer
                || self.has_answering_alias(core, gateway, monitor.start_time))
                && !std::mem::replace(&mut monitor.has_checked_addresses, true)
            {
                self.check_silent_gateway(core, gateway, monitor.start_time);
            }
            for class in Class::ALL {
                monitor.inflow[class.index()].update_sample(
                    now,
                    &core.context.links,
                    gateway,
                    class,
                );
            }
            if let Some(successor) = comparison.successor {
                self.leave_gateway(core, gateway, successor, &comparison, &monitor);
                monitor.evidence.fill_with(|| None);
            }
            if comparison.needs_handshake && monitor.next_size_check <= now {
                let delay = (now - monitor.start_time)
                    .clamp(*SIZE_CHECK_DELAY.start(), *SIZE_CHECK_DELAY.end());
                monitor.next_size_check = now + delay;
                self.dial_standby(now, self.list_standby_candidates(now));
            }
            needs_search |= !comparison.has_answer
                && shortfall == Shortfall::AllLinks
                && monitor.is_silent(&core.context.links, gateway);
            let remaining = match comparison.has_answer {
                true => self.find_remaining_shortfall(core, gateway, shortfall),
                false => shortfall,
            };
            echo_interfaces.extend(self.list_failed_interfaces(core, gateway, remaining));
            deadline = deadline.min(match comparison.is_probing {
                true => now + SLOT_DURATION / 4,
                false => now + OUTAGE_PROBE_INTERVAL / 2,
            });
            self.gateways[gateway].monitor = Some(monitor);
        }
        deadline.min(self.advance_search(core, needs_search, echo_interfaces))
    }

    /// An address check that was answered and then lost its handshake has shown nothing, so no verdict follows it.
    fn repeat_interrupted_check(&self, core: &Core, monitor: &mut FailoverMonitor) {
        let is_answered = (self.list_interfaces())
            .any(|(interface, _)| self.dials.has_answered_address_check(core, interface));
        let has_ended =
            std::mem::replace(&mut monitor.has_answered_check, is_answered) && !is_answered;
        // One repetition fits in the first timeouts. An address that never completes one must not prevent the verdict.
        let is_early = core.context.now < monitor.start_time + 2 * FAILURE_TIMEOUT;
        if has_ended && is_early && !self.directory.has_any_handshake_since(monitor.start_time) {
            monitor.has_checked_addresses = false;
            monitor.evidence.fill_with(|| None);
        }
    }

    /// Probes `gateway` and the others on each interface on which it does not work, and records the answers.
    fn compare_gateways(
        &self,
        core: &mut Core,
        gateway: PeerId,
        monitor: &mut FailoverMonitor,
    ) -> Comparison {
        let mut connected: Gateways = self.list_alternatives(core, gateway).collect();
        // The last one that answers is the successor, and streams have already moved to these.
        let is_standby = |other: PeerId| Some(other) == self.standby.gateway();
        connected.sort_by_key(|other| (core.has_member_in_service(*other), is_standby(*other)));
        // A slow link may still be changing to the node's other address when a fast one has its evidence.
        let has_handshake = (self.list_interfaces())
            .filter(|(_, policy)| monitor.shortfall.is_relevant(*policy))
            .any(|(interface, _)| {
                let links = &core.context.links;
                let link =
                    (links.find_on_interface(gateway, interface)).and_then(|id| links.get(id));
                self.dials.has_answered_address_check(core, interface)
                    || link.is_some_and(|link| {
                        (self.directory).has_handshake_since(link.route(), monitor.start_time)
                    })
            });
        let uncarried = self.list_uncarried_classes(core, gateway);
        let (now, links) = (core.context.now, &mut core.context.links);
        let has_backup =
            (links.list_peer_links(gateway)).any(|link| link.policy().backup && link.is_working());
        let last_activity = links.list_peer_links(gateway).map(get_last_activity).max();
        let mut comparison = Comparison::default();
        for (index, evidence) in monitor.evidence.iter_mut().enumerate() {
            let interface = InterfaceId(index as u16);
            let policy = self.config.interfaces[index];
            if !monitor.shortfall.is_relevant(policy) {
                continue;
            }
            let own = links.find_on_interface(gateway, interface);
            let mut others: SmallVec<[LinkId; 2]> = (connected.iter())
                .filter_map(|other| links.find_on_interface(*other, interface))
                .filter(|other| {
                    links
                        .get(*other)
                        .is_some_and(|link| !link.members.is_empty())
                })
                .collect();
            let needs_backup = !has_backup && monitor.shortfall == Shortfall::AllLinks
                || uncarried.iter().any(|class| policy.classes.contains(class));
            if policy.backup && !needs_backup {
                own.inspect(|own| links.request_probe(*own, monitor.start_time));
                let own = own.and_then(|own| links.get(own));
                if own.is_some_and(|link| link.queue.carries_realtime(now)) {
                    for other in others {
                        links.request_probe(other, now - FEED_STANDBY_PROBE_INTERVAL);
                    }
                }
                *evidence = None;
                continue;
            }
            // Small probes cannot tell an undersized route from an undersized interface. A handshake can.
            if monitor.shortfall != Shortfall::AllLinks
                && (own.and_then(|own| links.get(own)))
                    .is_some_and(|own| own.is_working() && own.is_undersized())
            {
                others.retain(|other| {
                    links.get(*other).is_some_and(|other| {
                        let (route, time) = (other.route(), monitor.start_time);
                        !other.is_undersized() && self.directory.has_handshake_since(route, time)
                    })
                });
                comparison.needs_handshake |= others.is_empty();
            }
            let evidence = evidence.get_or_insert_with(|| Evidence::new(now));
            for other in others {
                if !links.get(other).is_some_and(|link| link.is_working()) {
                    links.request_probe(other, now - OUTAGE_PROBE_INTERVAL);
                    continue;
                }
                for link in own.into_iter().chain([other]) {
                    links.request_probe(link, evidence.get_slot_start(now));
                }
                let Some(other) = links.get(other) else {
                    continue;
                };
                let (answer, rtt) = (other.health.latest_round_trip(), other.rtt.smoothed());
                evidence.record_answer(answer, other.health.last_progress());
                comparison.is_probing = true;
                comparison.has_answer |=
                    answer >= monitor.start_time && now - answer < MAX_ANSWER_AGE + 2 * rtt;
                comparison.is_suspected |= comparison.has_answer && evidence.is_indicative();
                // A gateway whose packets arrive is alive, and may only be validating a new address.
                let start_time = evidence.first_answer().max(Some(monitor.start_time));
                let has_recent_packet = last_activity > start_time || has_handshake;
                let timeout = FAILURE_TIMEOUT.max(FAILURE_TIMEOUT / 2 + 4 * rtt);
                if evidence.is_conclusive(timeout * (1 + u32::from(has_recent_packet))) {
                    comparison.successor = Some(other.peer());
                    comparison.evidence_start = evidence.first_answer();
                    comparison.reachable_classes.extend(policy.classes.iter());
                }
            }
        }
        comparison
    }

    /// Fails the connections to `gateway` that its shortfall affects. If a link for its class has answered since
    /// the start of `monitor`, and has not been silent throughout `comparison`, one stays, and is asked to move if
    /// another gateway serves the class. It is also asked to move if the gateway's data keeps arriving.
    fn leave_gateway(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        successor: PeerId,
        comparison: &Comparison,
        monitor: &FailoverMonitor,
    ) {
        debug!(gateway, successor, "gateway failed");
        let now = core.context.now;
        let has_failed = monitor.shortfall == Shortfall::AllLinks;
        // A long backup link may have answered before the gateway's failure, and not have timed out since.
        let silence_start = comparison.evidence_start.filter(|_| has_failed);
        let links = core.context.links.list_peer_links(gateway);
        let carried: ClassSet = links
            .filter(|link| Some(get_last_activity(link)) > silence_start)
            .filter(|link| {
                can_carry_data(link) && link.health.latest_round_trip() >= monitor.start_time
            })
            .flat_map(|link| link.policy().classes.iter())
            .collect();
        let is_lost = |class: Class| has_failed && !carried.contains(class);
        let leaving: ClassSet = (Class::ALL.into_iter())
            .filter(|class| {
                is_lost(*class)
                    || monitor.shortfall.contains(*class)
                        && (self.is_served_elsewhere(core, gateway, *class)
                            || comparison.reachable_classes.contains(class)
                                && !carried.contains(*class))
            })
            .collect();
        self.gateways[gateway].unserved_classes = leaving;
        let is_replaced = (self.list_used_classes(core, gateway).iter())
            .all(|class| core.serves_class(successor, class) || !carried.contains(class));
        if is_replaced {
            self.directory.avoid_node(now, gateway);
            if self.directory.is_primary_node(gateway) {
                self.change_primary(core, successor);
            }
        }
        let mut abandoned = Vec::new();
        for handle in core.list_member_handles(gateway) {
            let connection = core.connections.modify(handle);
            let Some(connection) = connection.filter(|each| leaving.contains(each.default_class()))
            else {
                continue;
            };
            let class = connection.default_class();
            if !connection.is_established() {
                connection.close(&mut core.context, ConnectionError::ConnectTimeout);
            } else if (carried.contains(class) || monitor.inflow[class.index()].is_flowing())
                && connection.registration.is_in_service()
            {
                connection.report_draining(&mut core.context);
            } else {
                connection.close(&mut core.context, ConnectionError::GatewayFailed);
                abandoned.push(handle);
            }
        }
        self.notify_of_abandonment(core, gateway, &abandoned);
    }
}
