//! Returning to a better-ranked gateway, which would otherwise stay empty after its restart.
//!
//! The client closes nothing: it asks the application to replace its connections, as in a drain.
//! It does so only if all of them are movable, since connections to two gateways would not share
//! their links' queues.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::Core;
use super::client::Client;
use super::start_notice::StartNotice;
use crate::link::{LinkHealth, PeerId};
use crate::{ConnectionHandle, Instant};

/// Between two attempts. The spread keeps the returning clients from forming a storm.
const ATTEMPT_INTERVAL: Range<Duration> = Duration::from_secs(20)..Duration::from_secs(80);

#[derive(Default)]
pub(super) struct Rebalancing {
    /// `None` while the client is at its first gateway.
    next_time: Option<Instant>,
    /// The gateway whose start notice tests it.
    target: Option<PeerId>,
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_rebalancing(&mut self, core: &mut Core) -> Instant {
        if self.preferred == 0 {
            self.rebalancing = Rebalancing::default();
            return Instant::NEVER;
        }
        let now = core.shared.now;
        if self
            .rebalancing
            .next_time
            .take_if(|time| *time <= now)
            .is_some()
            && self.may_move(core)
        {
            let target = core.shared.rng.random_range(0..self.preferred);
            self.gateways[target].start_notice = Some(StartNotice::with_single_attempt());
            self.rebalancing.target = Some(target);
        }
        let draw_time = || now + core.shared.rng.random_range(ATTEMPT_INTERVAL);
        *self.rebalancing.next_time.get_or_insert_with(draw_time)
    }

    fn may_move(&self, core: &Core) -> bool {
        let links = &core.shared.links;
        let has_regular_link = links
            .list_peer_links(self.preferred)
            .any(|link| !link.policy.backup && link.health.state() == LinkHealth::Healthy);
        let mut registrations = core
            .connections
            .iter()
            .map(|connection| &connection.registration);
        has_regular_link
            && self.dials.is_empty()
            && registrations.all(|entry| entry.is_movable || !entry.is_held || entry.peer.is_none())
    }

    /// `gateway` has completed a handshake and acknowledged a packet.
    pub(super) fn return_to_gateway(&mut self, core: &mut Core, gateway: PeerId) {
        let (now, links) = (core.shared.now, &core.shared.links);
        let has_headroom = links
            .list_peer_links(gateway)
            .all(|link| !link.overload.lasts_beyond(now));
        if self
            .rebalancing
            .target
            .take_if(|target| *target == gateway)
            .is_none()
            || gateway >= self.preferred
            || self.gateways[gateway].avoid_until > now
            || !has_headroom
            || !self.may_move(core)
        {
            return;
        }
        self.preferred = gateway;
        let others = links.peers.iter().filter(|(peer, _)| *peer != gateway);
        let handles: Vec<ConnectionHandle> = others
            .flat_map(|(_, peer)| peer.members.iter().map(|(_, handle)| *handle))
            .collect();
        for handle in handles {
            if let Some(connection) = core.connections.modify(handle) {
                connection.report_draining(&mut core.shared);
            }
        }
    }
}
