//! Telling a dead gateway from a loss of coverage.
//!
//! Both look like silence on every link. The client therefore connects to another gateway, as a
//! witness. Only if that one keeps answering while its own stays silent do the connections fail.
//!
//! A gateway that has lost its secret is silent too, since it cannot send stateless resets. The
//! witness may therefore also be the silent gateway itself, whose INSTANCE frame then reveals that.

use std::time::Duration;

use tracing::debug;

use super::Core;
use super::client::{AVOIDANCE_PERIOD, Client};
use super::dial::Purpose;
use crate::link::{Link, LinkHealth, Links, PeerId};
use crate::{Class, ConnectionError, ConnectionHandle, DialId, Instant};

/// How long the witness must answer. It is longer than any pause that a live node may make.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// The witness's latest round trip must have started this recently, apart from its RTT.
const WITNESS_FRESHNESS: Duration = Duration::from_millis(700);
/// After a decision the witness stays, so that the new connections find its links measured,
/// and the first `realtime` one needs no handshake.
const WITNESS_RETENTION: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long one round of witness handshakes goes on without an answer, and the wait after it. A modem
/// without coverage may queue the Initial packets, which would delay the data once it returns.
const DIAL_DURATION: Duration = Duration::from_secs(3);
const REDIAL_DELAY: Duration = Duration::from_secs(4);
/// A failed link that drains its queue ends a monitor with each packet, and each next one would dial.
const RESTART_DELAY: Duration = Duration::from_millis(200);

/// Decides whether one silent gateway has failed.
pub(super) struct FailoverMonitor {
    /// When the gateway sent the latest packet that has arrived. A satellite link still delivers
    /// packets after the others have fallen silent.
    last_activity: Instant,
    /// From when the silent gateway is dialled too. Shorter outages then cost it no handshakes.
    pub(super) self_dial_time: Instant,
    dial: Option<DialId>,
    next_dial_time: Instant,
    pub(super) witness: Option<ConnectionHandle>,
    /// Since when the witness has been answering without interruption.
    witness_since: Instant,
    /// Set by the decision.
    end_time: Instant,
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_monitors(&mut self, core: &mut Core) -> Instant {
        let mut deadline = Instant::NEVER;
        for gateway in 0..self.gateways.len() {
            self.advance_monitor(core, gateway);
            if let Some(monitor) = &self.gateways[gateway].monitor {
                let (now, failure_time) =
                    (core.shared.now, monitor.witness_since + FAILURE_TIMEOUT);
                deadline = deadline.min(now + POLL_INTERVAL);
                if monitor.witness.is_some() && failure_time > now {
                    deadline = deadline.min(failure_time);
                }
            }
        }
        deadline
    }

    fn advance_monitor(&mut self, core: &mut Core, gateway: PeerId) {
        let (now, links) = (core.shared.now, &core.shared.links);
        let last_activity = links
            .list_peer_links(gateway)
            .map(|link| link.health.last_received() - link.rtt.min() / 2)
            .max()
            .unwrap_or_default();
        let is_silent = is_gateway_silent(core, gateway, last_activity);
        let Some(mut monitor) = self.gateways[gateway].monitor.take() else {
            let monitor = FailoverMonitor {
                last_activity,
                self_dial_time: now + FAILURE_TIMEOUT,
                dial: None,
                next_dial_time: self.gateways[gateway].last_monitor_end + RESTART_DELAY,
                witness: None,
                witness_since: now,
                end_time: Instant::NEVER,
            };
            self.gateways[gateway].monitor = is_silent.then_some(monitor);
            return if is_silent {
                self.advance_monitor(core, gateway)
            };
        };
        let is_decided = monitor.end_time != Instant::NEVER;
        let is_active = !is_silent || last_activity > monitor.last_activity;
        // What was received may be the handshake of the gateway's replacement.
        let may_be_replaced = monitor.self_dial_time <= now
            && monitor
                .dial
                .is_some_and(|dial| self.dials.is_answered(core, dial));
        if monitor.end_time <= now || (!is_decided && is_active && !may_be_replaced) {
            self.gateways[gateway].last_monitor_end = now;
            return self.end_monitor(core, &monitor);
        }
        let witness = monitor
            .witness
            .and_then(|handle| core.connections.get(handle)?.registration.peer);
        match witness {
            _ if is_decided => self.reuse_witness(core, &mut monitor),
            Some((other, _)) if monitor.is_conclusive(now, links, other) => {
                self.fail_gateway(core, gateway, other);
                monitor.end_time = now + WITNESS_RETENTION;
            }
            Some(_) => {}
            None if monitor.dial.is_some_and(|dial| self.is_dialling(dial)) => {
                monitor.next_dial_time = now + REDIAL_DELAY
            }
            None if monitor.next_dial_time <= now => {
                monitor.dial = Some(self.dials.add(
                    Class::Realtime,
                    now + DIAL_DURATION,
                    Purpose::Witness(gateway),
                ))
            }
            None => {}
        }
        self.gateways[gateway].monitor = Some(monitor);
    }

    fn reuse_witness(&mut self, core: &mut Core, monitor: &mut FailoverMonitor) {
        if let Some(witness) = monitor
            .witness
            .and_then(|handle| core.connections.modify(handle))
            && witness.is_established()
            && let Some(dial) = self.dials.take_waiting(Class::Realtime)
        {
            witness.pass_to_application(&mut core.shared, dial);
            monitor.witness = None;
        }
    }

    fn end_monitor(&mut self, core: &mut Core, monitor: &FailoverMonitor) {
        if let Some(dial) = monitor.dial {
            self.dials.cancel(core, dial);
        }
        if let Some(connection) = monitor
            .witness
            .and_then(|handle| core.connections.modify(handle))
        {
            connection.close_by_application(&mut core.shared, 0, "");
        }
    }

    pub(super) fn on_witness_connected(
        &mut self,
        now: Instant,
        silent: PeerId,
        handle: ConnectionHandle,
    ) {
        if let Some(monitor) = &mut self.gateways[silent].monitor {
            monitor.witness = Some(handle);
            monitor.witness_since = now;
        }
    }

    fn fail_gateway(&mut self, core: &mut Core, gateway: PeerId, witness: PeerId) {
        debug!(gateway, witness, "gateway failed");
        self.gateways[gateway].avoid_until = core.shared.now + AVOIDANCE_PERIOD;
        self.preferred = witness;
        self.dials.retry_now();
        for handle in core.shared.links.peers[gateway]
            .members
            .iter()
            .map(|(_, handle)| *handle)
            .collect::<Vec<_>>()
        {
            if let Some(connection) = core.connections.modify(handle) {
                let error = if connection.is_established() {
                    ConnectionError::GatewayFailed
                } else {
                    ConnectionError::ConnectTimeout
                };
                connection.close(&mut core.shared, error);
            }
        }
    }
}

/// Whether the application has connections to `gateway`, no regular link to it works, and no backup
/// link has received a packet since they stopped.
fn is_gateway_silent(core: &Core, gateway: PeerId, last_activity: Instant) -> bool {
    let links = &core.shared.links;
    let last_failure = links
        .list_peer_links(gateway)
        .filter(|link| link.health.state() == LinkHealth::Failed)
        .map(|link| link.health.unhealthy_since())
        .max();
    let is_disproved = |link: &Link| {
        !link.is_working()
            || (link.policy.backup && last_failure.is_some_and(|failure| last_activity <= failure))
    };
    let is_held = |(_, handle): (usize, &ConnectionHandle)| {
        core.connections
            .get(*handle)
            .is_some_and(|connection| connection.registration.is_held)
    };
    !links.peers[gateway].links.is_empty()
        && links.list_peer_links(gateway).all(is_disproved)
        && links.peers[gateway].members.iter().any(is_held)
}

impl FailoverMonitor {
    /// Whether the witness at `gateway` has answered for long enough, up to now.
    fn is_conclusive(&mut self, now: Instant, links: &Links, gateway: PeerId) -> bool {
        let is_answering = |link: &&Link| {
            link.is_working()
                && now - link.health.latest_round_trip()
                    < WITNESS_FRESHNESS + 2 * link.rtt.smoothed()
        };
        let Some(link) = links
            .list_peer_links(gateway)
            .filter(is_answering)
            .min_by_key(|link| link.rtt.smoothed())
        else {
            self.witness_since = now;
            return false;
        };
        now - self.witness_since
            >= FAILURE_TIMEOUT.max(FAILURE_TIMEOUT / 2 + 4 * link.rtt.smoothed())
    }
}
