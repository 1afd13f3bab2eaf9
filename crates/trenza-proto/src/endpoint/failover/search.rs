//! Looking for any gateway while none answers.
//!
//! The cause is nearly always a loss of coverage, and a modem without coverage may queue the Initial
//! packets in front of the data. The search therefore dials the gateways that answer an echo request, and
//! the others only in rare rounds.

use std::time::Duration;

use super::get_last_activity;
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::dial::{Purpose, Targets};
use crate::link::{Link, LinkHealth, PeerId};
use crate::{Class, DialId, Instant, InterfaceId};

/// A link with little traffic is overdue after one lost or queued packet. Other gateways are asked only after
/// this many further probe timeouts, in which a gateway can report its queue.
const SPARSE_TIMEOUT_COUNT: u32 = 3;
const ROUND_DURATION: Duration = Duration::from_secs(3);
const ROUND_DELAY: Duration = Duration::from_secs(4);
/// A failed link that drains its queue ends a search with each packet, and each next one would dial.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// A gateway that has lost its secret cannot send stateless resets, and only a new connection to it
/// reveals that. Shorter outages cost the connected gateways no handshakes.
const CONNECTED_GATEWAY_DELAY: Duration = Duration::from_secs(2);
/// Between the rounds of a search beside a gateway that answers, whose candidates may refuse each dial.
const ECHO_ROUND_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::endpoint) struct Search {
    /// `None` while a gateway answers.
    start_time: Option<Instant>,
    /// Since when no connected gateway has answered. It precedes `start_time`, which waits for every link.
    overdue_time: Option<Instant>,
    dial: Option<DialId>,
    next_round_time: Instant,
    /// The interfaces that reach no connected gateway, although a class needs them.
    echo_interfaces: Vec<InterfaceId>,
    next_echo_round_time: Instant,
}

impl Search {
    pub(super) fn is_needed(&self) -> bool {
        self.has_started() || !self.echo_interfaces.is_empty()
    }

    /// Whether no gateway answers.
    pub(super) fn has_started(&self) -> bool {
        self.start_time.is_some() || self.overdue_time.is_some()
    }

    /// Whether no link to a gateway has worked for `duration`.
    pub(super) fn has_lasted(&self, now: Instant, duration: Duration) -> bool {
        self.start_time.is_some_and(|start| now - start >= duration)
    }

    pub(super) fn includes_interface(&self, interface: InterfaceId) -> bool {
        self.has_started() || self.is_echo_interface(interface)
    }

    pub(super) fn is_echo_interface(&self, interface: InterfaceId) -> bool {
        self.echo_interfaces.contains(&interface)
    }

    /// Whether the gateways that have connections are dialled too.
    pub(in crate::endpoint) fn includes_connected_gateways(&self, now: Instant) -> bool {
        self.has_lasted(now, CONNECTED_GATEWAY_DELAY)
    }
}

impl Client {
    /// Starts a round because `gateway` has answered on `interface`, if the search is between two rounds.
    /// While another gateway answers, the round dials no other.
    pub(super) fn resume_search(&mut self, now: Instant, gateway: PeerId, interface: InterfaceId) {
        let search = &mut self.search;
        let is_due = search.has_started() || search.next_echo_round_time <= now;
        if is_due && search.includes_interface(interface) && search.dial.is_none() {
            search.next_echo_round_time = now + ECHO_ROUND_DELAY;
            let targets = match search.has_started() {
                true => Targets::All,
                false => Targets::Only([gateway].into_iter().collect()),
            };
            self.start_search_round(now, targets);
        }
    }

    fn start_search_round(&mut self, now: Instant, targets: Targets) {
        let dial = (self.dials).add(
            Class::Realtime,
            now + ROUND_DURATION,
            Purpose::Search,
            targets,
        );
        self.search.dial = Some(dial);
    }

    /// Only these gateways' connections can carry the streams that wait for the search.
    pub(super) fn is_primary_or_standby(&self, core: &Core, gateway: PeerId) -> bool {
        [self.directory.primary(), self.standby.gateway()].contains(&Some(gateway))
            && core.has_established_member(gateway)
    }

    /// When the primary and the standby count as overdue: a link has had a probe timeout on an interface on which
    /// the primary's is not healthy, and neither has answered on any link since.
    fn compute_overdue_time(&self, core: &Core) -> Instant {
        let (now, links) = (core.context.now, &core.context.links);
        let Some(primary) = self
            .directory
            .primary()
            .filter(|_| self.standby.is_required())
        else {
            return Instant::NEVER;
        };
        // A reported queue explains the lateness, and a fleet's requests and handshakes would prolong it.
        if (links.iter()).any(|(_, link)| link.overload.explains_lateness(now)) {
            return Instant::NEVER;
        }
        let is_late = |link: &Link| {
            matches!(
                link.health.state(),
                LinkHealth::Suspect | LinkHealth::Failed
            )
        };
        let list_connected = || {
            let links = links.iter().map(|(_, link)| link);
            links.filter(|link| self.is_primary_or_standby(core, link.peer()))
        };
        let is_unanswered = |time: Instant, may_be_rebinding: bool| {
            list_connected().all(|link| {
                // After a rebinding, a gateway sends a challenge before it acknowledges anything.
                let is_heard =
                    may_be_rebinding && link.peer() != primary && get_last_activity(link) > time;
                !is_heard && !link.health.has_delivered_since(time)
            })
        };
        let times = list_connected()
            .filter(|link| is_late(link))
            .filter_map(|link| {
                let own = links.get(links.find_on_interface(primary, link.route().interface)?)?;
                let time = link.health.unhealthy_since();
                // Only a dense feed has several unanswered packets by then.
                let is_dense = link.health.has_dense_traffic() && link.queue.carries_realtime(now);
                let delay = link.probe_timeout() * SPARSE_TIMEOUT_COUNT * u32::from(!is_dense);
                // A rebinding silences both at once. A gateway that receives nothing keeps sending too.
                let may_be_rebinding =
                    !(link.health).has_delivered_since(own.health.unhealthy_since());
                (is_late(own) && is_unanswered(time, may_be_rebinding)).then(|| time + delay)
            });
        times.fold(Instant::NEVER, Instant::min)
    }

    /// `is_needed` is whether no link to a gateway works. Returns when it is next needed.
    pub(super) fn advance_search(
        &mut self,
        core: &mut Core,
        is_needed: bool,
        echo_interfaces: Vec<InterfaceId>,
    ) -> Instant {
        let overdue_time = self.compute_overdue_time(core);
        let (now, search) = (core.context.now, &mut self.search);
        search.overdue_time = Some(overdue_time).filter(|time| *time <= now);
        search.echo_interfaces = echo_interfaces;
        search.dial.take_if(|dial| !self.dials.is_active(*dial));
        if !is_needed {
            let is_echo_round = search.start_time.is_none() && search.is_needed();
            if let Some(dial) = search.dial.filter(|_| !is_echo_round) {
                // The answer may have been a handshake with the gateway's replacement.
                if search.includes_connected_gateways(now) && self.dials.is_answered(core, dial) {
                    return now + RESTART_DELAY;
                }
                self.dials.cancel(core, dial);
            }
            if search.start_time.take().is_some() {
                search.next_round_time = now + RESTART_DELAY;
            }
            return Some(overdue_time)
                .filter(|time| *time > now)
                .unwrap_or(Instant::NEVER);
        }
        if search.start_time.is_none() && self.standby.is_required() {
            search.next_round_time = now + CONNECTED_GATEWAY_DELAY;
        }
        search.start_time.get_or_insert(now);
        if search.dial.is_none() && search.next_round_time <= now {
            self.start_search_round(now, Targets::All);
        }
        if self.search.dial.is_some() {
            self.search.next_round_time = now + ROUND_DELAY;
        }
        self.search.next_round_time
    }
}
