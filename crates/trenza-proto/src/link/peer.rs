//! Peers: a client's gateways, or the client identities that a server worker has connections from.

use std::sync::Arc;
use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;

use super::LinkId;
use crate::rate_limit::RateLimit;
use crate::{ConnectionHandle, FourTuple, Instant, PeerIdentity};

/// With more live processes than this under one identity, a new one is not taken for a restart.
const MAX_LIVE_INSTANCES: usize = 8;
/// The same limit with the processes whose liveness check is pending, as after a loop of crashes.
const MAX_TRACKED_INSTANCES: usize = 512;
pub(super) const CROWDED_MEMBER_COUNT: usize = 8;
/// Challenges that one address may get at once. Two survive most random loss.
const CHALLENGE_BURST: u8 = 2;
const MAX_CHALLENGE_INTERVAL: Duration = Duration::from_millis(200);
/// An address that was not challenged for this long gets a burst again.
const CHALLENGE_MEMORY: Duration = Duration::from_secs(1);

/// The recent challenges of one address.
#[derive(Clone, Copy)]
struct Challenges {
    route: FourTuple,
    first_time: Instant,
    last_time: Instant,
    count: u8,
}

/// Index of a peer. A client has one for each address of its gateways.
pub(crate) type PeerId = usize;

#[derive(Default)]
pub(crate) struct Peer {
    pub(crate) identity: Option<Arc<PeerIdentity>>,
    pub(crate) members: Slab<ConnectionHandle>,
    /// What the members have been charged in the memory budget.
    pub(crate) buffered_bytes: u64,
    /// The members' streams that need a stall probe.
    pub(crate) stalled_count: usize,
    /// Server: the members' packets in a delayed feed queue. The burst admits a feed's backlog of 30 s.
    pub(crate) feed_limit: RateLimit<1000>,
    /// Client: one link for each interface that is up, while the gateway has members.
    pub(crate) links: SmallVec<[LinkId; 4]>,
    /// Client: the gateway's position in the configuration.
    pub(crate) entry_index: Option<usize>,
    /// Client: the site that the gateway has named in its latest handshake.
    pub(crate) site: Option<crate::Site>,
    /// Client: how often it has abandoned its connections. It names a new instance each time.
    pub(crate) abandonment_count: u64,
    /// Client: no regular link to the gateway works, while another gateway keeps answering.
    pub(crate) is_suspected: bool,
    /// The peer's instances, each with its number of connections.
    instances: SmallVec<[(u64, u32); 1]>,
    /// Recently challenged addresses.
    challenged: Vec<Challenges>,
}

impl Peer {
    pub(crate) fn with_identity(identity: Arc<PeerIdentity>) -> Self {
        Self {
            identity: Some(identity),
            ..Self::default()
        }
    }

    /// Whether a packet for each connection is a noticeable load on a slow link.
    pub(crate) fn has_many_connections(&self) -> bool {
        self.members.len() > CROWDED_MEMBER_COUNT
    }

    /// The processes that the members have named.
    pub(crate) fn list_instances(&self) -> impl Iterator<Item = u64> {
        self.instances.iter().map(|(instance, _)| *instance)
    }

    /// Counts a connection of the process `instance`. Returns true if that process is new.
    /// `find_live_instance` gives a member's process, unless its liveness check is pending.
    pub(crate) fn add_instance(
        &mut self,
        instance: u64,
        find_live_instance: impl Fn(ConnectionHandle) -> Option<u64>,
    ) -> bool {
        if let Some((_, count)) = self
            .instances
            .iter_mut()
            .find(|(known, _)| *known == instance)
        {
            *count += 1;
            return false;
        }
        let mut live_instances = SmallVec::<[u64; MAX_LIVE_INSTANCES]>::new();
        let members = self
            .members
            .iter()
            .filter_map(|(_, member)| find_live_instance(*member));
        let is_crowded = members.filter(|other| *other != instance).any(|other| {
            if !live_instances.contains(&other) {
                live_instances.push(other);
            }
            live_instances.len() == MAX_LIVE_INSTANCES
        });
        let is_tracked = !is_crowded && self.instances.len() < MAX_TRACKED_INSTANCES;
        if is_tracked {
            self.instances.push((instance, 1));
        }
        is_tracked
    }

    pub(crate) fn has_instance(&self, instance: u64) -> bool {
        self.instances.iter().any(|(known, _)| *known == instance)
    }

    /// Whether another process was first named after `instance`.
    pub(crate) fn has_successor(&self, instance: u64) -> bool {
        let mut instances = self.list_instances().skip_while(|known| *known != instance);
        instances.nth(1).is_some()
    }

    pub(crate) fn remove_instance(&mut self, instance: u64) {
        self.instances.retain(|(known, count)| {
            *count -= u32::from(*known == instance);
            *count > 0
        });
    }

    /// Takes a permit to challenge `route`, or returns when to ask again.
    ///
    /// One validation serves all of the peer's connections, and each challenge costs the link a
    /// response of 1,200 bytes: 75 of them would fill a satellite link for three seconds. The interval
    /// grows, or a stalled queue would collect as many.
    pub(crate) fn permit_challenge(
        &mut self,
        now: Instant,
        route: FourTuple,
        interval: Duration,
    ) -> Result<(), Instant> {
        self.challenged
            .retain(|known| now - known.last_time < CHALLENGE_MEMORY.max(interval));
        let Some(known) = self
            .challenged
            .iter_mut()
            .find(|known| known.route == route)
        else {
            self.challenged.truncate(3);
            self.challenged.insert(
                0,
                Challenges {
                    route,
                    first_time: now,
                    last_time: now,
                    count: 1,
                },
            );
            return Ok(());
        };
        let backoff = ((known.last_time - known.first_time) / 2).min(MAX_CHALLENGE_INTERVAL);
        let next_time = known.last_time + interval.max(backoff);
        if known.count >= CHALLENGE_BURST && now < next_time {
            return Err(next_time);
        }
        known.count = known.count.saturating_add(1);
        known.last_time = now;
        Ok(())
    }
}

/// The peers of an endpoint. It has no `Index`, so that no lookup can panic.
#[derive(Default)]
pub(crate) struct Peers(Slab<Peer>);

impl Peers {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn iter(&self) -> slab::Iter<'_, Peer> {
        self.0.iter()
    }

    pub(crate) fn get(&self, id: PeerId) -> Option<&Peer> {
        self.0.get(id)
    }

    pub(crate) fn get_mut(&mut self, id: PeerId) -> Option<&mut Peer> {
        self.0.get_mut(id)
    }

    /// Applies `change` to the peer `id`, unless it is absent.
    pub(crate) fn update_peer(&mut self, id: PeerId, change: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.get_mut(id) {
            change(peer);
        }
    }

    /// The connections of the peer `id`. An absent peer has none.
    pub(crate) fn get_members(&self, id: PeerId) -> &Slab<ConnectionHandle> {
        static EMPTY: Slab<ConnectionHandle> = Slab::new();
        self.get(id).map_or(&EMPTY, |peer| &peer.members)
    }

    pub(crate) fn insert(&mut self, peer: Peer) -> PeerId {
        self.0.insert(peer)
    }

    /// Removes the peer `id` if it has no connections.
    pub(crate) fn remove_unused(&mut self, id: PeerId) -> Option<Peer> {
        (self.get(id)?.members.is_empty()).then(|| self.0.remove(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_is_removed_only_without_connections_and_is_then_absent() {
        let (mut peers, mut peer) = (Peers::default(), Peer::default());
        peer.members.insert(ConnectionHandle { slot: 0, serial: 0 });
        let id = peers.insert(peer);
        assert!(peers.remove_unused(id).is_none());
        assert_eq!(peers.get_members(id).len(), 1);

        peers.update_peer(id, |peer| peer.members.clear());
        assert!(peers.remove_unused(id).is_some());
        assert!(peers.remove_unused(id).is_none());
        assert!(peers.get_members(id).is_empty());
        peers.update_peer(id, |_| panic!("peer {id} was removed"));
    }
}
