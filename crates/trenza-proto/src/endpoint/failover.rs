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
const VERDICT_DELAY: Duration = Duration::from_secs(2);
/// The witness's latest round trip must have started this recently, apart from its RTT.
const WITNESS_FRESHNESS: Duration = Duration::from_millis(700);
/// After a verdict the witness stays, so that the new connections find its links measured,
/// and the first `realtime` one needs no handshake.
const WITNESS_RETENTION: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long one round of witness handshakes goes on without an answer, and the wait after it. A modem
/// without coverage may queue the Initial packets, which would delay the data once it returns.
const DIAL_DURATION: Duration = Duration::from_secs(3);
const REDIAL_DELAY: Duration = Duration::from_secs(4);
/// A failed link that drains its queue ends a watch with each packet, and each next one would dial.
const RESTART_DELAY: Duration = Duration::from_millis(200);

/// The investigation of one silent gateway.
pub(super) struct Watch {
    /// When the gateway sent the latest packet that has arrived. A satellite link still delivers
    /// packets after the others have fallen silent.
    last_heard: Instant,
    /// From when the silent gateway is dialled too. Shorter outages then cost it no handshakes.
    pub(super) self_dial_time: Instant,
    dial: Option<DialId>,
    next_dial_time: Instant,
    pub(super) witness: Option<ConnectionHandle>,
    /// Since when the witness has been answering without interruption.
    witness_since: Instant,
    /// Set by the verdict.
    end_time: Instant,
}

fn list_links(links: &Links, gateway: PeerId) -> impl Iterator<Item = &Link> {
    links.peers[gateway].links.iter().map(|id| &links[*id])
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_watches(&mut self, core: &mut Core) -> Instant {
        let mut deadline = Instant::NEVER;
        for gateway in 0..self.gateways.len() {
            self.advance_watch(core, gateway);
            if let Some(watch) = &self.gateways[gateway].watch {
                let (now, verdict_time) = (core.shared.now, watch.witness_since + VERDICT_DELAY);
                deadline = deadline.min(now + POLL_INTERVAL);
                if watch.witness.is_some() && verdict_time > now {
                    deadline = deadline.min(verdict_time);
                }
            }
        }
        deadline
    }

    fn advance_watch(&mut self, core: &mut Core, gateway: PeerId) {
        let (now, links) = (core.shared.now, &core.shared.links);
        let last_heard = list_links(links, gateway)
            .map(|link| link.health.last_received() - link.rtt.min() / 2)
            .max()
            .unwrap_or_default();
        let is_silent = is_gateway_silent(core, gateway, last_heard);
        let Some(mut watch) = self.gateways[gateway].watch.take() else {
            let watch = Watch {
                last_heard,
                self_dial_time: now + VERDICT_DELAY,
                dial: None,
                next_dial_time: self.gateways[gateway].last_watch_end + RESTART_DELAY,
                witness: None,
                witness_since: now,
                end_time: Instant::NEVER,
            };
            self.gateways[gateway].watch = is_silent.then_some(watch);
            return if is_silent {
                self.advance_watch(core, gateway)
            };
        };
        let is_decided = watch.end_time != Instant::NEVER;
        let is_heard = !is_silent || last_heard > watch.last_heard;
        // What was heard may be the handshake of the gateway's replacement.
        let may_be_replaced = watch.self_dial_time <= now
            && watch
                .dial
                .is_some_and(|dial| self.dials.is_answered(core, dial));
        if watch.end_time <= now || (!is_decided && is_heard && !may_be_replaced) {
            self.gateways[gateway].last_watch_end = now;
            return self.end_watch(core, &watch);
        }
        let witness = watch
            .witness
            .and_then(|handle| core.connections.get(handle)?.registration.peer);
        match witness {
            _ if is_decided => self.reuse_witness(core, &mut watch),
            Some((other, _)) if watch.is_conclusive(now, links, other) => {
                self.fail_gateway(core, gateway, other);
                watch.end_time = now + WITNESS_RETENTION;
            }
            Some(_) => {}
            None if watch.dial.is_some_and(|dial| self.is_dialling(dial)) => {
                watch.next_dial_time = now + REDIAL_DELAY
            }
            None if watch.next_dial_time <= now => {
                watch.dial = Some(self.dials.add(
                    Class::Realtime,
                    now + DIAL_DURATION,
                    Purpose::Witness(gateway),
                ))
            }
            None => {}
        }
        self.gateways[gateway].watch = Some(watch);
    }

    fn reuse_witness(&mut self, core: &mut Core, watch: &mut Watch) {
        if let Some(witness) = watch
            .witness
            .and_then(|handle| core.connections.modify(handle))
            && witness.is_established()
            && let Some(dial) = self.dials.take_waiting(Class::Realtime)
        {
            witness.pass_to_application(&mut core.shared, dial);
            watch.witness = None;
        }
    }

    fn end_watch(&mut self, core: &mut Core, watch: &Watch) {
        if let Some(dial) = watch.dial {
            self.dials.cancel(core, dial);
        }
        if let Some(connection) = watch
            .witness
            .and_then(|handle| core.connections.modify(handle))
        {
            connection.close_by_application(&mut core.shared, 0, "");
        }
    }

    pub(super) fn on_witness_connected(
        &mut self,
        answer_time: Instant,
        silent: PeerId,
        handle: ConnectionHandle,
    ) {
        if let Some(watch) = &mut self.gateways[silent].watch {
            watch.witness = Some(handle);
            watch.witness_since = answer_time;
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
/// link has been heard since they stopped.
fn is_gateway_silent(core: &Core, gateway: PeerId, last_heard: Instant) -> bool {
    let links = &core.shared.links;
    let last_failure = list_links(links, gateway)
        .filter(|link| link.health.state() == LinkHealth::Failed)
        .map(|link| link.health.unhealthy_since())
        .max();
    let is_disproved = |link: &Link| {
        !link.is_working()
            || (link.policy.backup && last_failure.is_some_and(|failure| last_heard <= failure))
    };
    let is_held = |(_, handle): (usize, &ConnectionHandle)| {
        core.connections
            .get(*handle)
            .is_some_and(|connection| connection.registration.is_held)
    };
    !links.peers[gateway].links.is_empty()
        && list_links(links, gateway).all(is_disproved)
        && links.peers[gateway].members.iter().any(is_held)
}

impl Watch {
    /// Whether the witness at `gateway` has answered for long enough, up to now.
    fn is_conclusive(&mut self, now: Instant, links: &Links, gateway: PeerId) -> bool {
        let is_answering = |link: &&Link| {
            link.is_working()
                && now - link.health.latest_round_trip()
                    < WITNESS_FRESHNESS + 2 * link.rtt.smoothed()
        };
        let Some(link) = list_links(links, gateway)
            .filter(is_answering)
            .min_by_key(|link| link.rtt.smoothed())
        else {
            self.witness_since = now;
            return false;
        };
        now - self.witness_since >= VERDICT_DELAY.max(VERDICT_DELAY / 2 + 4 * link.rtt.smoothed())
    }
}
