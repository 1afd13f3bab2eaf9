//! All links and peers of an endpoint, and the work that they have pending.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;
use tracing::debug;

use super::peer::Peers;
use super::{Health, Link, LinkHealth, MAX_FIRST_RTT, PeerId, RebindingHistory};
use crate::ids::LinkId;
use crate::keyed_map::{HashKey, KeyedMap};
use crate::{ConnectionHandle, FourTuple, Instant, InterfaceId, LinkStats};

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
    pub(crate) peers: Peers,
    /// Client: the rates of the links whose interface has gone down, until they have successors.
    pub(crate) former_rates: BTreeMap<(PeerId, InterfaceId), u64>,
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
            peers: Peers::default(),
            former_rates: BTreeMap::new(),
            ready: VecDeque::new(),
            changed: VecDeque::new(),
            created_count: 0,
        }
    }

    pub(crate) fn insert(&mut self, mut link: Link) -> LinkId {
        self.created_count += 1;
        link.rebindings = RebindingHistory::new(self.created_count);
        let key = (link.peer, link.route);
        let id = LinkId(self.links.insert(Box::new(link)) as u32);
        self.by_route.insert(key, id);
        id
    }

    pub(crate) fn list_peer_links(&self, peer: PeerId) -> impl Iterator<Item = &Link> + Clone {
        self.get_peer_link_ids(peer)
            .iter()
            .filter_map(|id| self.get(*id))
    }

    /// A copy, so that the caller may change the links meanwhile.
    pub(crate) fn list_peer_link_ids(&self, peer: PeerId) -> SmallVec<[LinkId; 4]> {
        SmallVec::from_slice(self.get_peer_link_ids(peer))
    }

    fn get_peer_link_ids(&self, peer: PeerId) -> &[LinkId] {
        self.peers.get(peer).map_or(&[], |peer| &peer.links)
    }

    pub(crate) fn find(&self, peer: PeerId, route: FourTuple) -> Option<LinkId> {
        self.by_route.get(&(peer, route)).copied()
    }

    /// Client: the link between `interface` and the gateway `peer`.
    pub(crate) fn find_on_interface(&self, peer: PeerId, interface: InterfaceId) -> Option<LinkId> {
        let mut ids = self.get_peer_link_ids(peer).iter().copied();
        ids.find(|id| {
            self.get(*id)
                .is_some_and(|link| link.route.interface == interface)
        })
    }

    pub(crate) fn get(&self, id: LinkId) -> Option<&Link> {
        self.links.get(id.index()).map(Box::as_ref)
    }

    pub(crate) fn get_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(id.0 as usize).map(Box::as_mut)
    }

    /// Applies `update` to the link, which then reconsiders what to send and when.
    pub(crate) fn modify(&mut self, id: LinkId, update: impl FnOnce(&mut Link)) {
        if let Some(link) = self.get_mut(id) {
            update(link);
            if !std::mem::replace(&mut link.is_ready, true) {
                self.ready.push_back(id);
            }
        }
    }

    pub(crate) fn join(
        &mut self,
        link: LinkId,
        connection: ConnectionHandle,
    ) -> Option<Membership> {
        let key = self.get_mut(link)?.members.insert(connection);
        self.mark_ready(link);
        Some(Membership { link, key })
    }

    pub(crate) fn leave(&mut self, membership: Membership) {
        if let Some(link) = self.get_mut(membership.link)
            && let Some(connection) = link.members.remove(membership.key)
            && link.validation.release(connection)
        {
            self.mark_changed(membership.link);
        }
        self.mark_ready(membership.link);
        self.remove_if_unused(membership.link);
    }

    /// Client: takes a link out of use. It is removed when its last member has left.
    pub(crate) fn shut_down(&mut self, id: LinkId) {
        let Some(link) = self.get_mut(id) else {
            return;
        };
        link.is_down = true;
        let (peer, route) = (link.peer, link.route);
        self.by_route.remove(&(peer, route));
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.links.retain(|other| *other != id);
        }
        self.mark_changed(id);
        self.remove_if_unused(id);
    }

    fn remove_if_unused(&mut self, id: LinkId) {
        let Some(link) = self.get(id) else {
            return;
        };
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
        let Some(link) = self.get_mut(id) else {
            return;
        };
        let (previous, was_working) = (link.health.state(), link.health.is_working());
        let outage_end = link.health.outage_end();
        update(&mut link.health);
        let state = link.health.state();
        if was_working && link.health.outage_end() != outage_end {
            link.congestion.on_outage_end(now);
            self.mark_changed(id);
        }
        if state != previous
            && let Some(link) = self.get_mut(id)
        {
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

    /// Records that the peer has validated the link, after `rtt` if that was measured.
    pub(crate) fn mark_validated(&mut self, now: Instant, id: LinkId, rtt: Option<Duration>) {
        let Some(link) = self.get_mut(id) else {
            return;
        };
        if let Some(rtt) = rtt.filter(|rtt| *rtt < MAX_FIRST_RTT) {
            link.rtt.update(now, rtt, Duration::ZERO);
            link.congestion.on_ack_end(now, &link.rtt, true);
        }
        let sent_time = now - rtt.unwrap_or(link.rtt.smoothed());
        if link.validation.complete() {
            self.mark_changed(id);
        }
        self.update_health(now, id, |health| health.on_round_trip(now, sent_time));
    }

    /// Records a packet of `length` bytes that has arrived on the link.
    pub(crate) fn on_packet_received(&mut self, now: Instant, id: LinkId, length: usize) {
        let Some(link) = self.get_mut(id) else {
            return;
        };
        let has_returned = link.health.detect_return(now);
        if link.on_packet_received(now, length) {
            self.mark_ready(id);
        }
        if has_returned {
            self.mark_changed(id);
        }
    }

    /// Asks for a probe unless one was sent, or a packet delivered, after `since`.
    pub(crate) fn request_probe(&mut self, id: LinkId, since: Instant) {
        self.modify(id, |link| link.health.request_probe(since));
    }

    /// Asks for a probe of a backup link that may soon be needed, unless it has had one lately.
    pub(crate) fn request_backup_probe(&mut self, now: Instant, id: LinkId) {
        let since = now - super::BACKUP_PROBE_INTERVAL;
        if self
            .get(id)
            .is_some_and(|link| link.health.last_probe() < since)
        {
            self.request_probe(id, since);
        }
    }

    pub(crate) fn mark_ready(&mut self, id: LinkId) {
        self.modify(id, |_| {});
    }

    /// All members have to update their paths.
    pub(crate) fn mark_changed(&mut self, id: LinkId) {
        if let Some(link) = self.get_mut(id) {
            link.needs_path_update = true;
        }
        self.mark_reranked(id);
    }

    /// Reports a link that has become undersized, for which a client may choose another gateway.
    pub(crate) fn report_if_undersized(&mut self, id: LinkId, was_undersized: bool) {
        if !was_undersized && self.get(id).is_some_and(|link| link.mtu.is_undersized()) {
            self.mark_reranked(id);
        }
    }

    /// The members that wait to send may prefer another link now.
    fn mark_reranked(&mut self, id: LinkId) {
        if let Some(link) = self.get_mut(id)
            && !std::mem::replace(&mut link.is_changed, true)
        {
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
        Some((id, std::mem::take(&mut self.get_mut(id)?.needs_path_update)))
    }

    pub(crate) fn get_stats(&self, link: &Link, standby: bool) -> LinkStats {
        LinkStats {
            route: link.route,
            identity: self
                .peers
                .get(link.peer)
                .and_then(|peer| peer.identity.clone()),
            site: self.peers.get(link.peer).and_then(|peer| peer.site.clone()),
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

    pub(crate) fn iter(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.links
            .iter()
            .map(|(key, link)| (LinkId(key as u32), &**link))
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
