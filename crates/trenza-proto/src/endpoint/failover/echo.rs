//! Finding a gateway that answers, by echo requests.
//!
//! Invariant: while the client lacks a route, it asks gateways in rounds and dials those that reply. A budget limits
//! both, and every reason for doubt only delays them by a bounded time. Nothing here closes a connection.
//!
//! A handshake is too large to try on many gateways: it costs each a signature, and a modem without coverage may
//! queue it in front of the data. A reply proves nothing. It shows which gateway to dial, and with what RTT.
//! See `journal/budget-for-a-new-route.md`.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;

use super::echo_datagram::Nonce;
use super::{compute_silence_deadline, get_last_activity};
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::directory::Gateways;
use crate::link::{LinkHealth, MAX_FIRST_RTT, PeerId};
use crate::rate_limit::RateLimit;
use crate::{DialId, FourTuple, Instant, InterfaceId};

/// An interface's budget gains one request in this time, which is also the longest interval between its rounds.
const REQUEST_INTERVAL: Duration = Duration::from_millis(150);
/// The least interval between rounds.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// In a long search, a gateway gets at most one request in this time on each interface.
pub(super) const GATEWAY_INTERVAL: Duration = Duration::from_millis(400);
/// A round asks this many unconnected gateways, because they often fail together.
const MAX_ROUND_SIZE: usize = 8;
/// Until then, the first handshakes are still being repeated.
const START_DELAY: Duration = Duration::from_millis(800);
/// After a loss of coverage, a connected gateway answers within this time of a reply.
const DIAL_DELAY: Duration = Duration::from_millis(150);
/// The most that a reply's own lateness delays its dial.
const MAX_LATENESS_DELAY: Duration = Duration::from_millis(300);
/// This many of the gateways that reply are dialled, so that one lost packet costs no timeout.
const MAX_DIAL_COUNT: usize = 2;
/// Covers an RTT of about 10 s with two interfaces.
const MAX_PENDING_REQUESTS: usize = 192;

/// The requests that one interface may send at once. It holds three full rounds.
pub(in crate::endpoint) type EchoBudget = RateLimit<3600>;

#[derive(Clone, Copy)]
pub(in crate::endpoint) struct EchoRequest {
    nonce: Nonce,
    pub gateway: PeerId,
    pub route: FourTuple,
    pub time: Instant,
    /// Whether the gateway was the primary or the standby.
    is_connected: bool,
}

#[derive(Clone, Copy)]
struct Reply {
    request: EchoRequest,
    rtt: Duration,
}

/// One interface's progress through the gateways.
#[derive(Clone, Copy, Default)]
struct Rounds {
    next_time: Instant,
    /// The number of requests to unconnected gateways so far, which selects the next one.
    request_count: usize,
    /// When a connected gateway may next be asked, and the number of such requests so far.
    next_connected_time: Instant,
    connected_request_count: usize,
}

/// Exists while a dial or a search waits for a gateway, or a connected one is silent.
#[derive(Default)]
pub(in crate::endpoint) struct EchoProber {
    /// Since when a dial or a class has waited.
    wait_start: Option<Instant>,
    /// For each interface.
    rounds: Vec<Rounds>,
    requests: VecDeque<EchoRequest>,
    /// The first reply of each gateway that no handshake has followed yet.
    replies: Vec<Reply>,
    /// Only replies to later requests count, since they show that those handshakes had their chance, and those
    /// within half of the RTT that caused that dial.
    last_dial_time: Instant,
    last_dial_rtt: Duration,
    /// The dial to a connected gateway that may have restarted.
    restart_dial: Option<DialId>,
}

impl Client {
    /// Returns when it is next needed.
    pub(in crate::endpoint) fn advance_echo_prober(&mut self, core: &mut Core) -> Instant {
        let now = core.context.now;
        let is_demanded = self.standby.is_demanded(now);
        let has_waiting_dial = is_demanded
            || self.dials.has_application_dials()
                && !self.directory.list_ids().any(|id| core.is_answering(id));
        let silent = self.list_silent_gateways(core);
        let prober = self.echo_prober.take();
        if !has_waiting_dial && !self.search.is_needed() && silent.is_empty() {
            return Instant::NEVER;
        }
        let mut prober = prober.unwrap_or_default();
        (prober.rounds).resize_with(self.interfaces.len(), Rounds::default);
        prober.wait_start = (has_waiting_dial || self.search.has_echo_interfaces())
            .then(|| prober.wait_start.unwrap_or(now));
        // Streams wait for a demanded standby, so a reply has to make up for a lost Initial packet.
        let delay = if is_demanded {
            REQUEST_INTERVAL
        } else {
            START_DELAY
        };
        let wait_end = prober
            .wait_start
            .map_or(Instant::NEVER, |time| time + delay);
        let mut deadline = self.dial_replying_gateways(core, &mut prober);
        for (interface, policy) in Vec::from_iter(self.list_active_interfaces()) {
            let is_awaited =
                !policy.backup && has_waiting_dial || self.search.is_echo_interface(interface);
            let start_time = (self.get_first_round_time(core, interface)).min(if is_awaited {
                wait_end
            } else {
                Instant::NEVER
            });
            deadline = deadline.min(self.advance_rounds(core, &mut prober, interface, start_time));
            if !policy.backup {
                deadline =
                    deadline.min(self.ask_silent_gateway(core, &mut prober, interface, &silent));
            }
        }
        self.echo_prober = Some(prober);
        deadline
    }

    /// Sends the round on `interface` that is due, if any. Returns the time of the next one.
    fn advance_rounds(
        &mut self,
        core: &mut Core,
        prober: &mut EchoProber,
        interface: InterfaceId,
        start_time: Instant,
    ) -> Instant {
        let (now, index) = (core.context.now, usize::from(interface.0));
        let mut rounds = prober.rounds[index];
        if start_time > now {
            prober.rounds[index].request_count = 0;
            return start_time;
        }
        if rounds.next_time > now {
            return rounds.next_time;
        }
        let mut gateways = self.directory.order_gateways(now, None);
        gateways.retain(|gateway| !self.is_primary_or_standby(core, *gateway));
        if rounds.request_count == 0
            && self.needs_speculative_dial(core, interface)
            && let Some(&gateway) = gateways
                .iter()
                .find(|id| !self.is_connected_node(core, **id))
            && let Some(route) = self.find_route(&core.context.links, gateway, interface)
        {
            self.start_speculative_dial(core, gateway, route);
        }
        for count in 0..gateways.len().min(MAX_ROUND_SIZE) {
            let budget = &mut self.interfaces[index].echo_budget;
            if budget.is_available(now) {
                budget.spend(now, REQUEST_INTERVAL.as_millis() as u64, 1000);
            } else if count > 0 {
                break;
            }
            let gateway = gateways[rounds.request_count % gateways.len()];
            self.request_echo(core, prober, gateway, interface);
            rounds.request_count += 1;
        }
        if self.search.has_started() {
            self.probe_standby(core, interface, now - MIN_ROUND_INTERVAL);
        }
        let max_interval = REQUEST_INTERVAL.max(GATEWAY_INTERVAL / gateways.len().max(1) as u32);
        // The longer the first round has waited, the sparser is the traffic or the longer the queue.
        let elapsed = now - self.search.get_silence_start().unwrap_or(start_time);
        rounds.next_time = now + elapsed.clamp(MIN_ROUND_INTERVAL, max_interval);
        prober.rounds[index] = rounds;
        rounds.next_time
    }

    /// A gateway that has restarted without its secret sends no stateless resets, and only a new connection
    /// reveals that. Asks one of the `silent` gateways on `interface`. Returns the time of the next request.
    fn ask_silent_gateway(
        &self,
        core: &mut Core,
        prober: &mut EchoProber,
        interface: InterfaceId,
        silent: &[PeerId],
    ) -> Instant {
        let (now, rounds) = (
            core.context.now,
            &mut prober.rounds[usize::from(interface.0)],
        );
        if silent.is_empty() {
            return Instant::NEVER;
        }
        if rounds.next_connected_time > now {
            return rounds.next_connected_time;
        }
        let next_time = now + GATEWAY_INTERVAL / silent.len() as u32;
        let gateway = silent[rounds.connected_request_count % silent.len()];
        rounds.next_connected_time = next_time;
        rounds.connected_request_count += 1;
        let links = &core.context.links;
        let link = (links.find_on_interface(gateway, interface)).and_then(|id| links.get(id));
        // On a link that has not failed, the reply would only precede the answer to its own probe.
        if link.is_none_or(|link| compute_silence_deadline(link) <= now) {
            self.request_echo(core, prober, gateway, interface);
        }
        next_time
    }

    fn request_echo(
        &self,
        core: &mut Core,
        prober: &mut EchoProber,
        gateway: PeerId,
        interface: InterfaceId,
    ) {
        let Some(route) = self.find_route(&core.context.links, gateway, interface) else {
            return;
        };
        // A shared nonce would link the vehicle's addresses.
        let nonce = core.context.rng.random();
        core.send_echo_request(route, &nonce);
        if prober.requests.len() == MAX_PENDING_REQUESTS {
            prober.requests.pop_front();
        }
        prober.requests.push_back(EchoRequest {
            nonce,
            gateway,
            route,
            time: core.context.now,
            is_connected: self.is_primary_or_standby(core, gateway),
        });
    }

    /// Dials the best gateways that have replied, once the connected ones have had their time to answer.
    /// Returns when it is next needed.
    fn dial_replying_gateways(&mut self, core: &mut Core, prober: &mut EchoProber) -> Instant {
        let now = core.context.now;
        // A gateway that has been connected since its request needs no handshake.
        let (connected, mut others): (Vec<_>, Vec<_>) = (prober.replies.drain(..))
            .filter(|Reply { request, .. }| {
                request.is_connected || !self.is_primary_or_standby(core, request.gateway)
            })
            .partition(|reply| self.is_primary_or_standby(core, reply.request.gateway));
        let mut deadline = Instant::NEVER;
        (prober.restart_dial).take_if(|dial| !self.dials.is_active(*dial));
        for reply @ Reply { request, rtt } in connected {
            let dial_time = request.time + rtt + DIAL_DELAY + compute_lateness_delay(core, reply);
            let is_heard = (core.context.links.list_peer_links(request.gateway))
                .any(|link| get_last_activity(link) > request.time);
            if dial_time > now && !is_heard {
                deadline = deadline.min(dial_time);
                prober.replies.push(reply);
            } else if !is_heard && prober.restart_dial.is_none() {
                prober.restart_dial =
                    Some(self.dial_route(core, request.gateway, request.route, Some(rtt)));
            }
        }
        // A request from before the present silence was not compared with the gateways that are connected now.
        if let (Some(start), None) = (self.search.get_silence_start(), prober.wait_start) {
            others.retain(|reply| reply.request.time >= start);
        }
        let dial_times = others
            .iter()
            .map(|reply| self.compute_dial_time(core, *reply));
        let dial_time = dial_times.fold(Instant::NEVER, Instant::min);
        if dial_time > now {
            prober.replies.append(&mut others);
            return deadline.min(dial_time);
        }
        let order: Gateways = self.directory.order_gateways(now, None);
        others.sort_by_key(|reply| order.iter().position(|id| *id == reply.request.gateway));
        for Reply { request, rtt } in others.into_iter().take(MAX_DIAL_COUNT) {
            self.resume_search(now, request.gateway, request.route.interface);
            if self.retry_route(core, request, rtt) {
                (prober.last_dial_time, prober.last_dial_rtt) = (now, rtt);
            }
        }
        deadline
    }

    /// When `reply` of an unconnected gateway justifies a handshake.
    fn compute_dial_time(&self, core: &Core, reply: Reply) -> Instant {
        let Reply { request, rtt } = reply;
        let delay = match self.search.get_silence_start() {
            // The longer a silence has lasted, the more likely it is a loss of coverage, and the rarer are the probes.
            Some(start) => {
                ((request.time - start) / 4 + rtt / 8).min(DIAL_DELAY)
                    + compute_lateness_delay(core, reply)
                    + self.compute_validation_delay(core, request.time)
            }
            None => DIAL_DELAY * u32::from(self.search.is_needed()),
        };
        request.time + rtt + delay
    }

    pub(super) fn handle_echo_reply(&mut self, now: Instant, route: FourTuple, nonce: &Nonce) {
        let is_answered = |request: &EchoRequest| request.nonce == *nonce && request.route == route;
        if let Some(prober) = &mut self.echo_prober
            && let Some(index) = prober.requests.iter().position(is_answered)
            && let Some(request) = prober.requests.remove(index)
        {
            let rtt = now - request.time;
            let is_faster = |other: Duration| 2 * rtt < other;
            (prober.replies)
                .retain(|other| other.request.gateway != request.gateway || !is_faster(other.rtt));
            let is_new = (request.time > prober.last_dial_time || is_faster(prober.last_dial_rtt))
                && (prober.replies.iter()).all(|other| other.request.gateway != request.gateway);
            // Its request has waited in a stalled modem, whose connected gateways are about to answer too.
            let is_stale = self.search.has_started()
                && rtt > MAX_FIRST_RTT
                && !self.dials.has_application_dials();
            if is_new && !is_stale {
                tracing::debug!(interface = route.interface.0, %route.remote, "echo reply");
                prober.replies.push(Reply { request, rtt });
                self.request_advance();
            }
        }
    }
}

/// A late `reply` has waited in a queue, and the answers of the connected gateways may wait in a longer one.
fn compute_lateness_delay(core: &Core, reply: Reply) -> Duration {
    let links = core.context.links.iter().map(|(_, link)| link);
    let min_rtt = links
        .filter(|link| link.route().interface == reply.request.route.interface)
        .filter(|link| link.health.state() != LinkHealth::Unproven)
        .map(|link| link.rtt.min())
        .min();
    (reply.rtt.saturating_sub(min_rtt.unwrap_or(reply.rtt)) / 2).min(MAX_LATENESS_DELAY)
}
