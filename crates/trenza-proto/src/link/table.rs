//! All links and peers of an endpoint, and the work that they have pending.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use slab::Slab;
use tracing::debug;

use super::{Health, Link, LinkHealth, Peer, PeerId};
use crate::keyed_map::{HashKey, KeyedMap};
use crate::{ConnectionHandle, FourTuple, Instant, InterfaceId, LinkStats};

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct LinkId(u32);

impl LinkId {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

/// A path's entry in a link's member list. The link exists as long as it has one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Membership {
    pub(crate) link: LinkId,
    key: u32,
}

pub(crate) struct Links {
    /// Boxed, so that prefetching a field does not have to load the link.
    links: Slab<Box<Link>>,
    by_route: KeyedMap<(PeerId, FourTuple), LinkId>,
    pub(crate) peers: Slab<Peer>,
    /// Links that may be able to send, or whose timer may have to move.
    ready: VecDeque<LinkId>,
    /// Links whose members have to reconsider their paths.
    changed: VecDeque<LinkId>,
    created_count: u64,
}

impl Links {
    pub(crate) fn new(hash_key: HashKey) -> Self {
        Self {
            links: Slab::new(),
            by_route: KeyedMap::with_hasher(hash_key),
            peers: Slab::new(),
            ready: VecDeque::new(),
            changed: VecDeque::new(),
            created_count: 0,
        }
    }

    pub(crate) fn insert(&mut self, mut link: Link) -> LinkId {
        self.created_count += 1;
        link.rebinding_order.origin = self.created_count;
        let key = (link.peer, link.route);
        let id = LinkId(self.links.insert(Box::new(link)) as u32);
        self.by_route.insert(key, id);
        id
    }

    pub(crate) fn list_peer_links(&self, peer: PeerId) -> impl Iterator<Item = &Link> + Clone {
        self.peers[peer].links.iter().map(|id| &self[*id])
    }

    pub(crate) fn find(&self, peer: PeerId, route: FourTuple) -> Option<LinkId> {
        self.by_route.get(&(peer, route)).copied()
    }

    /// Client: the link between `interface` and the gateway `peer`.
    pub(crate) fn find_on_interface(&self, peer: PeerId, interface: InterfaceId) -> Option<LinkId> {
        let mut ids = self.peers[peer].links.iter().copied();
        ids.find(|id| self[*id].route.interface == interface)
    }

    /// For IDs from timers and work queues, which may outlive their link.
    pub(crate) fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(id.0 as usize).map(Box::as_mut)
    }

    pub(crate) fn join(&mut self, link: LinkId, connection: ConnectionHandle) -> Membership {
        let key = self[link].members.insert(connection) as u32;
        self.mark_ready(link);
        Membership { link, key }
    }

    pub(crate) fn leave(&mut self, membership: Membership) {
        let link = &mut self[membership.link];
        let connection = link.members.remove(membership.key as usize);
        if link
            .validator
            .take_if(|validator| *validator == connection)
            .is_some()
        {
            self.mark_changed(membership.link);
        }
        self.mark_ready(membership.link);
        self.remove_if_unused(membership.link);
    }

    /// Client: takes a link out of use. It is removed when its last member has left.
    pub(crate) fn shut_down(&mut self, id: LinkId) {
        self[id].is_down = true;
        let (peer, route) = (self[id].peer, self[id].route);
        self.by_route.remove(&(peer, route));
        self.peers[peer].links.retain(|other| *other != id);
        self.mark_changed(id);
        self.remove_if_unused(id);
    }

    fn remove_if_unused(&mut self, id: LinkId) {
        let link = &self[id];
        let is_listed = self
            .peers
            .get(link.peer)
            .is_some_and(|peer| peer.links.contains(&id));
        if link.members.is_empty() && !is_listed {
            let link = self.links.remove(id.0 as usize);
            if !link.is_down {
                self.by_route.remove(&(link.peer, link.route));
            }
        }
    }

    /// Applies `update` to a link's health, and wakes its members if the state changes.
    pub(crate) fn update_health(
        &mut self,
        now: Instant,
        id: LinkId,
        update: impl FnOnce(&mut Health),
    ) {
        let link = &mut self[id];
        let (previous, was_working) = (link.health.state(), link.health.is_working());
        let outage_end = link.health.outage_end();
        update(&mut link.health);
        let state = link.health.state();
        if was_working && link.health.outage_end() != outage_end {
            link.congestion.on_outage_end(now);
            self.mark_changed(id);
        }
        let link = &mut self[id];
        if state != previous {
            debug!(interface = link.route.interface.0, remote = %link.route.remote, ?previous, ?state, "link health changed");
            if !was_working && link.health.is_working() {
                link.working_since = now;
            }
            if previous == LinkHealth::Failed {
                link.congestion.on_outage_end(now);
            }
            // A lost packet makes a link suspect. Visiting its idle members each time would turn a
            // worker's overload, which loses packets, into more load.
            if was_working && link.health.is_working() {
                self.mark_reranked(id);
            } else {
                self.mark_changed(id);
            }
            self.mark_ready(id);
        }
    }

    /// Asks for a probe of a backup link that may soon be needed, unless it has had one lately.
    pub(crate) fn request_backup_probe(&mut self, now: Instant, id: LinkId) {
        let since = now - super::BACKUP_PROBE_INTERVAL;
        if self[id].health.last_probe() < since {
            self[id].health.request_probe(since);
            self.mark_ready(id);
        }
    }

    pub(crate) fn mark_ready(&mut self, id: LinkId) {
        if !std::mem::replace(&mut self[id].is_ready, true) {
            self.ready.push_back(id);
        }
    }

    /// All members have to update their paths.
    pub(crate) fn mark_changed(&mut self, id: LinkId) {
        self[id].needs_path_update = true;
        self.mark_reranked(id);
    }

    /// The members that wait to send may prefer another link now.
    fn mark_reranked(&mut self, id: LinkId) {
        if !std::mem::replace(&mut self[id].is_changed, true) {
            self.changed.push_back(id);
        }
    }

    pub(crate) fn pop_ready(&mut self) -> Option<LinkId> {
        pop_flagged(&mut self.ready, &mut self.links, |link| &mut link.is_ready)
    }

    /// A changed link, and whether all its members have to update their paths.
    pub(crate) fn pop_changed(&mut self) -> Option<(LinkId, bool)> {
        let id = pop_flagged(&mut self.changed, &mut self.links, |link| {
            &mut link.is_changed
        })?;
        Some((id, std::mem::take(&mut self[id].needs_path_update)))
    }

    pub(crate) fn get_stats(&self, id: LinkId, standby: bool) -> LinkStats {
        let link = &self[id];
        LinkStats {
            route: link.route,
            identity: self
                .peers
                .get(link.peer)
                .and_then(|peer| peer.identity.clone()),
            health: link.health.state(),
            backup: link.policy.backup,
            standby,
            rtt: link.rtt.smoothed(),
            min_rtt: link.rtt.min(),
            loss_rate: link.congestion.loss_rate(),
            rate_estimate: link.congestion.rate(),
            mtu: link.mtu.current(),
            undersized: link.is_undersized(),
            path_count: link.members.len(),
            sent_bytes: link.sent_bytes,
            received_bytes: link.received_bytes,
            failure_count: link.health.failure_count(),
            last_received: link.health.last_received(),
        }
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = LinkId> {
        self.links.iter().map(|(key, _)| LinkId(key as u32))
    }
}

/// Pops the first link of `queue` that still exists and has its flag set, and clears the flag.
fn pop_flagged(
    queue: &mut VecDeque<LinkId>,
    links: &mut Slab<Box<Link>>,
    get_flag: impl Fn(&mut Link) -> &mut bool,
) -> Option<LinkId> {
    std::iter::from_fn(|| queue.pop_front()).find(|id| {
        links
            .get_mut(id.0 as usize)
            .is_some_and(|link| std::mem::take(get_flag(link)))
    })
}

impl Index<LinkId> for Links {
    type Output = Link;

    fn index(&self, id: LinkId) -> &Link {
        &self.links[id.0 as usize]
    }
}

impl IndexMut<LinkId> for Links {
    fn index_mut(&mut self, id: LinkId) -> &mut Link {
        &mut self.links[id.0 as usize]
    }
}
