//! When the primary and the standby count as silent, and how long that may last before other gateways are asked.
//!
//! Invariant: one unanswered probe timeout starts a silence, and only an answer ends it. Sparse traffic, a reported
//! queue and a rebinding each make a silence more likely to end by itself. They add bounded delays, and veto nothing.

use std::time::Duration;

use super::echo::GATEWAY_INTERVAL;
use super::search::CONNECTED_GATEWAY_DELAY;
use super::{Shortfall, get_last_activity};
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::directory::Gateways;
use crate::link::{Link, LinkHealth, PeerId};
use crate::{Instant, InterfaceId};

/// A dense feed waits for one more probe timeout, and at most this long. Most silences end in that time.
const MAX_DENSE_DELAY: Duration = Duration::from_millis(50);
/// A link with little traffic is overdue after one lost or queued packet. Other gateways are asked only after
/// this many further probe timeouts, in which a gateway can report its queue.
const SPARSE_TIMEOUT_COUNT: u32 = 3;
/// On a long link, one timeout and this margin cover several probes.
const MAX_SPARSE_MARGIN: Duration = Duration::from_millis(200);
/// A short link fails about this long after its first timeout.
const FAILURE_MARGIN: Duration = Duration::from_millis(200);
/// The most that all of these delays add up to.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A failover after an echo reply takes five or six round trips. With a longer RTT, that passes the recovery bound.
const MAX_ECHO_RTT: Duration = Duration::from_millis(150);

impl Client {
    /// Only these gateways' connections can carry the streams that wait for the search.
    pub(super) fn is_primary_or_standby(&self, core: &Core, gateway: PeerId) -> bool {
        [self.directory.primary(), self.standby.gateway()].contains(&Some(gateway))
            && core.has_established_member(gateway)
    }

    /// Whether `gateway` is an address of the primary or the standby.
    pub(super) fn is_connected_node(&self, core: &Core, gateway: PeerId) -> bool {
        (self.list_connected_gateways(core).iter())
            .any(|id| self.directory.is_same_node(*id, gateway))
    }

    fn list_connected_gateways(&self, core: &Core) -> Gateways {
        let gateways = self
            .directory
            .primary()
            .into_iter()
            .chain(self.standby.gateway());
        Gateways::from_iter(gateways.filter(|gateway| core.has_established_member(*gateway)))
    }

    fn list_connected_links<'a>(
        &self,
        core: &'a Core,
    ) -> impl Iterator<Item = &'a Link> + Clone + use<'a> {
        let gateways = self.list_connected_gateways(core).into_iter();
        gateways.flat_map(|gateway| core.context.links.list_peer_links(gateway))
    }

    /// Those of the primary and the standby whose regular links, apart from long ones, have failed, and that have sent nothing since.
    /// A severe queue drops packets, and may let an echo request pass where the probes were lost.
    pub(super) fn list_silent_gateways(&self, core: &Core) -> Gateways {
        let (now, links) = (core.context.now, &core.context.links);
        let is_overloaded = (links.iter()).any(|(_, link)| link.overload.was_recently_severe(now));
        let delay = if is_overloaded {
            CONNECTED_GATEWAY_DELAY
        } else {
            GATEWAY_INTERVAL
        };
        let mut gateways = self.list_connected_gateways(core);
        gateways.retain(|gateway| {
            now >= find_failure_beside_long_link(core, *gateway) + delay
                || (self.gateways[*gateway].monitor.as_ref()).is_some_and(|monitor| {
                    monitor.shortfall == Shortfall::AllLinks
                        && now >= monitor.start_time + delay
                        && monitor.is_silent(links, *gateway)
                })
        });
        gateways
    }

    /// The primary's link on `interface`, unless the client has no connection to the primary.
    fn find_primary_link<'a>(&self, core: &'a Core, interface: InterfaceId) -> Option<&'a Link> {
        let (primary, links) = (self.directory.primary()?, &core.context.links);
        links.get(links.find_on_interface(primary, interface)?)
    }

    /// Whether the primary may still answer on `interface`. A late standby alone holds up no stream.
    fn is_primary_healthy(&self, core: &Core, interface: InterfaceId) -> bool {
        (self.find_primary_link(core, interface))
            .is_some_and(|link| link.health.state() == LinkHealth::Healthy)
    }

    /// The earliest probe timeout after which neither the primary nor the standby has answered on any link.
    pub(super) fn find_silence_start(&self, core: &Core) -> Option<Instant> {
        if !self.standby.is_required() {
            return None;
        }
        let links = self.list_connected_links(core);
        let is_late = |link: &&Link| {
            matches!(
                link.health.state(),
                LinkHealth::Suspect | LinkHealth::Failed
            ) && !self.is_primary_healthy(core, link.route().interface)
        };
        (links.clone().filter(is_late))
            .map(|link| link.health.unhealthy_since())
            .filter(|time| (links.clone()).all(|link| !link.health.has_delivered_since(*time)))
            .min()
    }

    /// When other gateways are first asked on `interface` in the present silence.
    pub(super) fn get_first_round_time(&self, core: &Core, interface: InterfaceId) -> Instant {
        let Some(start) = self.search.get_silence_start() else {
            return Instant::NEVER;
        };
        if self.is_primary_healthy(core, interface) {
            return Instant::NEVER;
        }
        // A client without a standby has dialled one gateway already, which usually answers.
        if !self.standby.is_required() {
            return start + GATEWAY_INTERVAL;
        }
        let (now, links) = (core.context.now, self.list_connected_links(core));
        let is_dense = (links.clone())
            .any(|link| link.health.has_dense_traffic() && link.queue.carries_realtime(now));
        let late_links = links
            .clone()
            .filter(|link| link.health.state() != LinkHealth::Healthy);
        let timeout = late_links
            .map(Link::probe_timeout)
            .min()
            .unwrap_or_default();
        let queue_delays = links.map(|link| link.overload.get_recent_queue_delay(now));
        let queue_delay = queue_delays.max().unwrap_or_default();
        let delay = match is_dense {
            true => timeout.min(MAX_DENSE_DELAY) + queue_delay,
            false => {
                (timeout * SPARSE_TIMEOUT_COUNT).min(timeout + MAX_SPARSE_MARGIN)
                    + queue_delay * SPARSE_TIMEOUT_COUNT
            }
        };
        start + (delay + self.compute_validation_delay(core, start)).min(MAX_DELAY)
    }

    /// Whether the first round on `interface` also dials a gateway. It does not while a short link may
    /// still answer, a gateway reports a queue, or the application's dials already try the gateways.
    pub(super) fn needs_speculative_dial(&self, core: &Core, interface: InterfaceId) -> bool {
        let (now, mut links) = (core.context.now, self.list_connected_links(core));
        let min_rtts = (links.clone())
            .filter(|link| link.route().interface == interface && link.rtt.has_sample())
            .map(|link| link.rtt.min());
        let is_backup =
            (links.clone()).any(|link| link.route().interface == interface && link.policy().backup);
        self.search.has_started()
            // Each lost probe of an idle vehicle would cost a handshake.
            && (!is_backup || links.clone().any(|link| link.queue.carries_realtime(now)))
            && self.standby.is_required()
            && !self.has_reserve(core)
            && !self.dials.has_application_dials()
            && min_rtts.min() > Some(MAX_ECHO_RTT)
            && !links.any(|link| {
                link.overload.was_recently_severe(now)
                    || link.health.state() == LinkHealth::Healthy && link.rtt.min() <= MAX_ECHO_RTT
            })
    }

    /// After a rebinding, a gateway sends a challenge before it acknowledges anything. This is the time for that
    /// exchange, if a gateway has sent a packet since `start`. One that is busy or receives nothing keeps sending too,
    /// so only a challenge counts on a long link, where the bound has no room for a needless delay.
    pub(super) fn compute_validation_delay(&self, core: &Core, start: Instant) -> Duration {
        let links = self.list_connected_links(core);
        let heard = links.filter(|link| match link.rtt.min() > MAX_ECHO_RTT {
            true => link.health.last_challenge() - link.rtt.min() / 2 > start,
            false => get_last_activity(link) > start,
        });
        heard.map(Link::probe_timeout).min().unwrap_or_default()
    }

    /// An idle link to the standby is too rarely probed to show that no dial is needed. Probes the links on
    /// `interface` that have had no probe or delivery since `time`.
    pub(super) fn probe_standby(&self, core: &mut Core, interface: InterfaceId, time: Instant) {
        let links = &mut core.context.links;
        if let Some(link) =
            (self.standby.gateway()).and_then(|id| links.find_on_interface(id, interface))
        {
            links.request_probe(link, time);
        }
    }
}

/// About when a regular link to `gateway` failed, if that has a long one, which takes seconds more to fail, and
/// no working link has had a packet since. `NEVER` otherwise.
fn find_failure_beside_long_link(core: &Core, gateway: PeerId) -> Instant {
    let links = || core.context.links.list_peer_links(gateway);
    let regular = || links().filter(|link| !link.policy().backup);
    if !regular().any(|link| link.rtt.min() > MAX_ECHO_RTT) {
        return Instant::NEVER;
    }
    (regular().filter(|link| !link.is_working()))
        .map(|link| link.health.unhealthy_since())
        .filter(|time| links().all(|link| !link.is_working() || get_last_activity(link) <= *time))
        .min()
        .map_or(Instant::NEVER, |time| time + FAILURE_MARGIN)
}
