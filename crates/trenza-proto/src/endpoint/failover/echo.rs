//! Noticing a gateway's return while none answers.
//!
//! A handshake is too large to repeat often, because a modem without coverage may queue it. An echo request
//! has 22 bytes. Its reply proves nothing, and only starts a handshake at once, with a known RTT.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;

use crate::endpoint::client::Client;
use crate::endpoint::{Core, Endpoint, Role};
use crate::link::PeerId;
use crate::{FourTuple, Instant};

/// A short header, and the start of a connection ID that QUIC-LB marks as unroutable.
const PREFIX: &[u8; 13] = b"\x40\xfftrenza echo";
/// Between two requests on one interface, and between two to one gateway.
const REQUEST_INTERVAL: Duration = Duration::from_millis(150);
const GATEWAY_INTERVAL: Duration = Duration::from_millis(400);
/// Until then, the first handshakes are still being repeated.
const START_DELAY: Duration = Duration::from_millis(800);
/// After a loss of coverage, a connected gateway answers within this time of a reply.
const DIAL_DELAY: Duration = Duration::from_millis(250);
/// Covers an RTT of about 10 s with two interfaces.
const MAX_PENDING_REQUESTS: usize = 128;

type Nonce = [u8; 8];

#[derive(Clone, Copy)]
pub(in crate::endpoint) struct EchoRequest {
    nonce: Nonce,
    pub gateway: PeerId,
    pub route: FourTuple,
    pub time: Instant,
}

/// Exists while a dial or a search waits for any gateway.
pub(in crate::endpoint) struct EchoProber {
    next_request_time: Instant,
    request_count: usize,
    requests: VecDeque<EchoRequest>,
    /// The request and the time of a reply that no handshake has followed yet.
    reply: Option<(EchoRequest, Instant)>,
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
            next_request_time: now + START_DELAY,
            request_count: 0,
            requests: VecDeque::new(),
            reply: None,
        });
        if prober.next_request_time <= now {
            self.send_echo_requests(core, &mut prober, has_waiting_dial);
        }
        let delay = DIAL_DELAY * u32::from(self.search.is_needed());
        if let Some((request, time)) = prober.reply.take_if(|(_, time)| *time + delay <= now) {
            self.resume_search(now, request.gateway, request.route.interface);
            self.retry_route(core, request, time - request.time);
        }
        let dial_time = prober
            .reply
            .map_or(Instant::NEVER, |(_, time)| time + delay);
        dial_time.min(self.echo_prober.insert(prober).next_request_time)
    }

    /// Asks the next gateway on each interface that a dial or the search needs. The links to a
    /// connected one are probed anyway.
    fn send_echo_requests(&self, core: &mut Core, prober: &mut EchoProber, has_waiting_dial: bool) {
        let now = core.context.now;
        let mut gateways = self.directory.order_gateways(now, None);
        gateways.retain(|gateway| !core.has_established_member(*gateway));
        gateways.sort_unstable();
        let count = gateways.len().max(1);
        prober.next_request_time = now + REQUEST_INTERVAL.max(GATEWAY_INTERVAL / count as u32);
        prober.request_count += 1;
        let Some(&gateway) = gateways.get(prober.request_count % count) else {
            return;
        };
        let interfaces = self.list_interfaces().filter(|(interface, policy)| {
            !policy.backup && (has_waiting_dial || self.search.includes_interface(*interface))
                || self.search.is_echo_interface(*interface)
        });
        for (interface, _) in interfaces {
            let Some(route) = self.find_route(&core.context.links, gateway, interface) else {
                continue;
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
                time: now,
            });
        }
    }

    fn handle_echo_reply(&mut self, now: Instant, route: FourTuple, nonce: &Nonce) {
        let is_answered = |request: &EchoRequest| request.nonce == *nonce && request.route == route;
        if let Some(prober) = &mut self.echo_prober
            && let Some(index) = prober.requests.iter().position(is_answered)
            && let Some(request) = prober.requests.remove(index)
        {
            prober.reply.get_or_insert((request, now));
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
