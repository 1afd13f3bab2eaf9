//! Finding a connected gateway that has restarted without its secret, and so sends no stateless resets.
//!
//! Invariant: a silent gateway gets a handshake before its verdict only if it replies to two consecutive echo
//! requests while its connections receive nothing. That closes nothing, and restores a second route before
//! the next fault. See `journal/gateway-without-secret.md`.

use std::time::Duration;

use rand::RngExt;

use super::echo::{DIAL_DELAY, GATEWAY_INTERVAL, Nonce};
use super::{FAILURE_TIMEOUT, FailoverMonitor};
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::link::{LinkHealth, PeerId};
use crate::{ConnectionHandle, DialId, FourTuple, Instant};

/// One reply may have passed where the probes of a lossy link were dropped.
const MIN_REPLY_COUNT: u8 = 2;

#[derive(Default)]
pub(super) struct RestartCheck {
    /// The nonce and the time of each request since the latest reply.
    requests: Vec<(Nonce, Instant)>,
    /// The route and the RTT of the latest reply.
    reply: Option<(FourTuple, Duration)>,
    reply_count: u8,
    next_time: Instant,
    dial: Option<DialId>,
}

impl RestartCheck {
    pub(super) fn handle_reply(&mut self, now: Instant, route: FourTuple, nonce: &Nonce) -> bool {
        let Some(&(_, time)) = self.requests.iter().find(|(other, _)| other == nonce) else {
            return false;
        };
        self.requests.clear();
        self.reply = Some((route, now - time));
        self.reply_count = self.reply_count.saturating_add(1);
        self.next_time = now + DIAL_DELAY * u32::from(self.reply_count >= MIN_REPLY_COUNT);
        true
    }
}

impl Client {
    /// Call it once another gateway has answered during `monitor`, since a rebinding silences all of them.
    /// Returns when it is next needed.
    pub(super) fn advance_restart_check(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        monitor: &mut FailoverMonitor,
    ) -> Instant {
        let (now, links) = (core.context.now, &core.context.links);
        let check = &mut monitor.restart_check;
        let has_activity = (links.list_peer_links(gateway))
            .any(|link| link.health.last_received() > monitor.start_time && !link.policy().backup);
        if has_activity
            || !self.is_primary_or_standby(core, gateway)
            || self.search.includes_connected_gateways(now)
            || (links.iter()).any(|(_, link)| link.overload.was_recently_severe(now))
            || check.dial.is_some_and(|dial| self.dials.is_active(dial))
        {
            check.reply_count = 0;
            return Instant::NEVER;
        }
        if check.next_time > now {
            return check.next_time;
        }
        check.next_time = now + GATEWAY_INTERVAL;
        if let Some((route, rtt)) = check.reply.filter(|_| check.reply_count >= MIN_REPLY_COUNT) {
            check.dial = Some(self.dial_route(core, gateway, route, rtt));
            return check.next_time;
        }
        let routes = (links.list_peer_links(gateway))
            .filter(|link| !link.policy().backup && link.health.state() == LinkHealth::Failed)
            .map(|link| link.route());
        (check.requests).retain(|(_, time)| now - *time < FAILURE_TIMEOUT);
        for route in Vec::from_iter(routes) {
            // A shared nonce would link the vehicle's addresses.
            let nonce = core.context.rng.random();
            check.requests.push((nonce, now));
            core.send_echo_request(route, &nonce);
        }
        check.next_time
    }

    /// A spare connection is the result of a search. If it names another `instance` than the older ones to
    /// `gateway`, their streams move to it without waiting for the check that closes them.
    pub(in crate::endpoint) fn drain_predecessors(
        &self,
        core: &mut Core,
        gateway: PeerId,
        handle: ConnectionHandle,
        instance: u64,
    ) {
        if !self.temporary.is_spare(handle) {
            return;
        }
        for member in core.list_member_handles(gateway) {
            if let Some(connection) = core.connections.modify(member)
                && connection.is_established()
                && (connection.registration.instance).is_some_and(|other| other != instance)
            {
                connection.report_draining(&mut core.context);
            }
        }
    }
}
