//! Noticing a gateway's return while none answers.
//!
//! A handshake is too large to repeat often, because a modem without coverage may queue it. An echo request
//! has 22 bytes. Its reply proves nothing, and only starts a handshake at once, with a known RTT.
//!
//! Gateways often fail together, so an interface on which the primary is overdue asks several others
//! together with the standby. A site's loss then costs one round trip more than a handshake.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;

use crate::endpoint::client::Client;
use crate::endpoint::{Core, Endpoint, Role};
use crate::link::{LinkHealth, MAX_FIRST_RTT, PeerId};
use crate::{FourTuple, Instant, InterfaceId};

/// A short header, and the start of a connection ID that QUIC-LB marks as unroutable.
const PREFIX: &[u8; 13] = b"\x40\xfftrenza echo";
/// Between two requests on one interface, and between two to one gateway.
const REQUEST_INTERVAL: Duration = Duration::from_millis(150);
pub(super) const GATEWAY_INTERVAL: Duration = Duration::from_millis(400);
/// Until then, the first handshakes are still being repeated.
const START_DELAY: Duration = Duration::from_millis(800);
/// After a loss of coverage, a connected gateway answers within this time of a reply.
pub(super) const DIAL_DELAY: Duration = Duration::from_millis(150);
/// The same after a sweep, which follows the probes of the connected gateways at once.
const SWEEP_DIAL_DELAY: Duration = Duration::from_millis(100);
/// A sweep asks this many gateways.
const SWEEP_GATEWAY_COUNT: usize = 8;
/// This many of the gateways that reply are dialled, so that one lost packet costs no timeout.
const MAX_REPLY_COUNT: usize = 2;
/// Covers an RTT of about 10 s with two interfaces.
const MAX_PENDING_REQUESTS: usize = 128;

pub(super) type Nonce = [u8; 8];

#[derive(Clone, Copy)]
pub(in crate::endpoint) struct EchoRequest {
    nonce: Nonce,
    pub gateway: PeerId,
    pub route: FourTuple,
    pub time: Instant,
    is_sweep: bool,
}

/// Exists while a dial or a search waits for any gateway.
pub(in crate::endpoint) struct EchoProber {
    next_request_time: Instant,
    request_count: usize,
    requests: VecDeque<EchoRequest>,
    /// The request and the time of each reply that no handshake has followed yet, from different gateways.
    replies: Vec<(EchoRequest, Instant)>,
    /// Of a connected gateway. It is dialled only if it replies to a later request too.
    first_reply_time: Option<Instant>,
    swept_interfaces: Vec<InterfaceId>,
}

impl Client {
    /// Returns when it is next needed.
    pub(in crate::endpoint) fn advance_echo_prober(&mut self, core: &mut Core) -> Instant {
        let now = core.context.now;
        let has_waiting_dial = self.standby.is_demanded(now)
            || self.dials.has_application_dials()
                && !self.directory.list_ids().any(|id| core.is_answering(id));
        let prober = self.echo_prober.take();
        if !has_waiting_dial && !self.search.is_needed() {
            return Instant::NEVER;
        }
        let mut prober = prober.unwrap_or_else(|| EchoProber {
            // Streams wait for a demanded standby, so a reply has to make up for a lost Initial packet.
            next_request_time: now
                + if self.standby.is_demanded(now) {
                    REQUEST_INTERVAL
                } else {
                    START_DELAY
                },
            request_count: 0,
            requests: VecDeque::new(),
            replies: Vec::new(),
            first_reply_time: None,
            swept_interfaces: Vec::new(),
        });
        if prober.next_request_time <= now {
            self.send_echo_requests(core, &mut prober, has_waiting_dial);
        }
        self.sweep_gateways(core, &mut prober);
        let dial_time = prober
            .replies
            .first()
            .map_or(Instant::NEVER, |(request, time)| match request.is_sweep {
                true => *time + SWEEP_DIAL_DELAY,
                false => *time + DIAL_DELAY * u32::from(self.search.is_needed()),
            });
        if dial_time > now {
            return dial_time.min(self.echo_prober.insert(prober).next_request_time);
        }
        for (request, time) in std::mem::take(&mut prober.replies) {
            // A connected gateway may still be validating a new address, or its reply has waited in a modem.
            let is_connected = self.is_primary_or_standby(core, request.gateway);
            if is_connected && *prober.first_reply_time.get_or_insert(time) >= request.time {
                continue;
            }
            self.resume_search(now, request.gateway, request.route.interface);
            self.retry_route(core, request, time - request.time);
        }
        self.echo_prober.insert(prober).next_request_time
    }

    /// Asks the best unconnected gateways once on each interface on which the primary is overdue.
    /// A gateway's report of an overload explains that silence, and handshakes would spread the overload.
    fn sweep_gateways(&mut self, core: &mut Core, prober: &mut EchoProber) {
        let now = core.context.now;
        if !self.search.has_started() {
            return prober.swept_interfaces.clear();
        }
        // A client without a standby has dialled one gateway already, which usually answers.
        if !self.standby.is_required() && !self.search.has_lasted(now, GATEWAY_INTERVAL) {
            return;
        }
        for (interface, _) in Vec::from_iter(self.list_active_interfaces()) {
            let links = core.context.links.iter().map(|(_, link)| link);
            let mut links = links.filter(|link| link.route().interface == interface);
            let is_overdue = links.all(|link| {
                (Some(link.peer()) != self.directory.primary()
                    || link.health.state() != LinkHealth::Healthy)
                    && !link.overload.was_recently_severe(now)
            });
            drop(links);
            let sweep_time = &mut self.interfaces[usize::from(interface.0)].next_sweep_time;
            if !is_overdue || now < *sweep_time || prober.swept_interfaces.contains(&interface) {
                continue;
            }
            *sweep_time = now + GATEWAY_INTERVAL;
            tracing::debug!(interface = interface.0, "sweep");
            prober.swept_interfaces.push(interface);
            prober.next_request_time = prober.next_request_time.min(now + GATEWAY_INTERVAL);
            self.probe_standby(core, interface);
            let mut gateways = self.directory.order_gateways(now, None);
            gateways.retain(|gateway| !self.is_primary_or_standby(core, *gateway));
            for gateway in gateways.into_iter().take(SWEEP_GATEWAY_COUNT) {
                self.request_echo(core, prober, gateway, interface, true);
            }
        }
    }

    /// An idle link to the standby's gateway is too rarely probed to show that no dial is needed.
    fn probe_standby(&self, core: &mut Core, interface: InterfaceId) {
        let (now, links) = (core.context.now, &mut core.context.links);
        if let Some(link) =
            (self.standby.gateway()).and_then(|id| links.find_on_interface(id, interface))
        {
            links.request_probe(link, now - REQUEST_INTERVAL);
        }
    }

    /// Asks the next gateway on each interface that a dial or the search needs. The links to a connected one
    /// are probed anyway, so it is asked only once it may have restarted without its secret.
    fn send_echo_requests(&self, core: &mut Core, prober: &mut EchoProber, has_waiting_dial: bool) {
        let now = core.context.now;
        let mut gateways = self.directory.order_gateways(now, None);
        gateways.sort_unstable();
        let (mut connected, others): (Vec<_>, Vec<_>) =
            (gateways.into_iter()).partition(|gateway| self.is_primary_or_standby(core, *gateway));
        connected.retain(|_| self.search.includes_connected_gateways(now));
        let count = others.len().max(1) as u32;
        prober.next_request_time = now + REQUEST_INTERVAL.max(GATEWAY_INTERVAL / count);
        prober.request_count += 1;
        let targets = [others, connected]
            .map(|ids| ids.get(prober.request_count % ids.len().max(1)).copied());
        let interfaces = self.list_interfaces().filter(|(interface, policy)| {
            !policy.backup && (has_waiting_dial || self.search.includes_interface(*interface))
                || self.search.is_echo_interface(*interface)
                || prober.swept_interfaces.contains(interface)
        });
        for (interface, _) in Vec::from_iter(interfaces) {
            if self.search.has_started() {
                self.probe_standby(core, interface);
            }
            for gateway in targets.into_iter().flatten() {
                self.request_echo(core, prober, gateway, interface, false);
            }
        }
    }

    fn request_echo(
        &self,
        core: &mut Core,
        prober: &mut EchoProber,
        gateway: PeerId,
        interface: InterfaceId,
        is_sweep: bool,
    ) {
        let Some(route) = self.find_route(&core.context.links, gateway, interface) else {
            return;
        };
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
            is_sweep,
        });
    }

    fn handle_echo_reply(&mut self, now: Instant, route: FourTuple, nonce: &Nonce) {
        for gateway in self.directory.list_ids() {
            if let Some(monitor) = &mut self.gateways[gateway].monitor
                && monitor.restart_check.handle_reply(now, route, nonce)
            {
                return self.request_advance();
            }
        }
        let is_answered = |request: &EchoRequest| request.nonce == *nonce && request.route == route;
        if let Some(prober) = &mut self.echo_prober
            && let Some(index) = prober.requests.iter().position(is_answered)
            && let Some(request) = prober.requests.remove(index)
        {
            let is_new = (prober.replies.iter()).all(|(other, _)| other.gateway != request.gateway);
            // Its request has waited in a stalled modem, whose connected gateways are about to answer too.
            let is_stale = self.search.has_started()
                && now - request.time > MAX_FIRST_RTT
                && !self.dials.has_application_dials();
            if is_new && !is_stale && prober.replies.len() < MAX_REPLY_COUNT {
                tracing::debug!(interface = route.interface.0, %route.remote, "echo reply");
                prober.replies.push((request, now));
            }
            self.request_advance();
        }
    }
}

impl Core {
    pub(in crate::endpoint) fn send_echo_request(&mut self, route: FourTuple, nonce: &Nonce) {
        self.send_echo(route, nonce, &[0]);
    }

    fn send_echo(&mut self, route: FourTuple, nonce: &Nonce, padding: &[u8]) {
        let datagram = [PREFIX, &nonce[..], padding].concat();
        self.responses.push(route, |buffer| {
            buffer[..datagram.len()].copy_from_slice(&datagram);
            datagram.len()
        });
    }
}

impl Endpoint {
    /// Returns whether `datagram` is an echo request or reply. A reply lacks the request's last byte, so it
    /// neither amplifies nor loops.
    pub(in crate::endpoint) fn handle_echo(&mut self, route: FourTuple, datagram: &[u8]) -> bool {
        let fields = datagram.strip_prefix(PREFIX);
        let Some((nonce, padding)) = fields.and_then(<[u8]>::split_first_chunk) else {
            return false;
        };
        let now = self.core.context.now;
        match (&mut self.role, padding) {
            (Role::Client(client), []) => {
                if !self.core.accept_probe_answer(route, nonce, false) {
                    client.handle_echo_reply(now, route, nonce);
                }
            }
            (Role::Server(_), [_]) if self.core.context.load.admit_response(now) => {
                self.core.send_echo(route, nonce, &[])
            }
            _ => return false,
        }
        true
    }
}
