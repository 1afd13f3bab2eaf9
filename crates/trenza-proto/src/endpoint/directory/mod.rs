//! What a client knows of its gateways: their addresses, which of them are one node, and which one to dial.
//!
//! Each address is a candidate with a [`PeerId`] of its own, because the addresses of one name may be
//! different nodes. Candidates are one node once authenticated connections to them have named the same
//! instance. A candidate's site is the one that it has named in its latest handshake.

mod history;
mod shared_address;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use smallvec::SmallVec;

pub use self::history::GatewayRecord;
use self::history::History;
pub use self::shared_address::SharedAddress;
use self::shared_address::SharingDetector;
use crate::link::PeerId;
use crate::wire::TransportParameters;
use crate::{Families, FourTuple, GatewayId, Instant, InterfaceId, Site};

/// How long a gateway that failed or is draining is dialled last. It restarts without connections, so the
/// next failover should be able to choose it.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(5);

/// An earlier process may have used this many of the best entries, and of each one's best addresses, without
/// a record: its disk may be read-only, or have lost the write.
const PRESUMED_USE_COUNT: usize = 4;

/// Among up to this many addresses, any two may be one node.
const MAX_GUESS_COUNT: usize = 6;

/// The index of a configured gateway, and of an address within it. A lower rank is better.
pub(super) type Rank = (usize, usize);
const UNLISTED_RANK: Rank = (usize::MAX, 0);

pub(super) type Gateways = SmallVec<[PeerId; 4]>;

struct Candidate {
    address: SocketAddr,
    /// `None` once the address has left the configuration.
    rank: Option<Rank>,
    node: GatewayId,
    /// The other candidates of `node`.
    aliases: SmallVec<[PeerId; 1]>,
    /// The process that answers at the address, and when it first did.
    instance: Option<(u64, Instant)>,
    /// The time of the latest handshake with the address on each interface.
    handshakes: SmallVec<[(InterfaceId, Instant); 2]>,
    avoid_until: Instant,
    /// A dial timed out after trying the address. The next one starts with those that it did not reach.
    is_unanswered: bool,
    sharing: SharingDetector,
}

/// The address that a link has now.
#[derive(Clone, Copy)]
pub(super) struct CurrentAddress {
    pub(super) address: SocketAddr,
    /// `None` while the link works.
    pub(super) failure_time: Option<Instant>,
}

/// For placement, `substitute` ranks just before `overloaded`.
#[derive(Clone, Copy)]
struct Substitution {
    overloaded: PeerId,
    substitute: PeerId,
}

#[derive(Default)]
pub(super) struct Directory {
    /// The addresses of each configured gateway, best first.
    entries: Vec<Vec<SocketAddr>>,
    /// Indexed by [`PeerId`]. Candidates are replaced but never removed, so every ID stays valid.
    candidates: Vec<Candidate>,
    /// Where new connections go, and since when. Staying there lets them share links.
    primary: Option<(PeerId, Instant)>,
    substitution: Option<Substitution>,
    node_count: u32,
    pub(super) history: History,
}

impl Directory {
    /// Replaces the configured gateways. Returns the new candidates, which may reuse the IDs of
    /// unlisted ones that have no connections.
    pub(super) fn set_entries(
        &mut self,
        entries: Vec<Vec<SocketAddr>>,
        has_connections: impl Fn(PeerId) -> bool,
    ) -> Gateways {
        self.entries = entries;
        for candidate in &mut self.candidates {
            candidate.rank = None;
        }
        self.update_candidates(has_connections)
    }

    /// Like `set_entries`, for a DNS answer. Since that may be wrong, a verified address that it lacks
    /// stays while it has connections, or no address of the answer is verified.
    pub(super) fn set_addresses(
        &mut self,
        entry_index: usize,
        addresses: Vec<SocketAddr>,
        has_connections: impl Fn(PeerId) -> bool,
    ) -> Gateways {
        if let Some(entry) = self.entries.get_mut(entry_index) {
            *entry = addresses;
        }
        self.update_candidates(has_connections)
    }

    fn update_candidates(&mut self, has_connections: impl Fn(PeerId) -> bool) -> Gateways {
        let mut listed = Vec::new();
        for (entry_index, addresses) in self.entries.iter().enumerate() {
            let ranks = (0..).map(|index| (entry_index, index));
            listed.extend(addresses.iter().copied().zip(ranks));
        }
        for gateway in self.list_ids() {
            let Candidate { address, rank, .. } = self.candidates[gateway];
            let is_retained = |(entry_index, _): &Rank| {
                let mut answer = self.entries[*entry_index].iter();
                self.is_verified(address)
                    && (has_connections(gateway) || !answer.any(|other| self.is_verified(*other)))
            };
            let listing = listed.iter().find(|(other, _)| *other == address);
            self.candidates[gateway].rank =
                listing.map(|(_, rank)| *rank).or(rank.filter(is_retained));
        }
        let is_listed = |gateway: PeerId| self.candidates[gateway].rank.is_some();
        (self.substitution)
            .take_if(|each| !is_listed(each.overloaded) || !is_listed(each.substitute));
        let mut added = Gateways::new();
        for (address, rank) in listed {
            if self.find_candidate(address).is_some() {
                continue;
            }
            let candidate = Candidate {
                address,
                rank: Some(rank),
                node: self.create_node(),
                aliases: SmallVec::new(),
                instance: None,
                handshakes: SmallVec::new(),
                avoid_until: Instant::ZERO,
                is_unanswered: false,
                sharing: SharingDetector::default(),
            };
            let is_free = |id: &PeerId| !self.is_dialable(*id) && !has_connections(*id);
            let gateway = self.list_ids().find(is_free);
            added.push(gateway.unwrap_or(self.candidates.len()));
            match gateway {
                Some(gateway) => self.candidates[gateway] = candidate,
                None => self.candidates.push(candidate),
            }
        }
        self.update_aliases();
        let candidates = &self.candidates;
        (self.history)
            .limit_records(|address| candidates.iter().any(|each| each.address == address));
        added
    }

    fn update_aliases(&mut self) {
        for gateway in self.list_ids() {
            let is_alias = |other: &PeerId| *other != gateway && self.is_same_node(*other, gateway);
            self.candidates[gateway].aliases = self.list_ids().filter(is_alias).collect();
        }
    }

    fn create_node(&mut self) -> GatewayId {
        self.node_count = self.node_count.wrapping_add(1);
        GatewayId(NonZeroU32::MIN.saturating_add(self.node_count))
    }

    pub(super) fn find_candidate(&self, address: SocketAddr) -> Option<PeerId> {
        self.list_ids()
            .find(|gateway| self.candidates[*gateway].address == address)
    }

    pub(super) fn is_verified(&self, address: SocketAddr) -> bool {
        self.find_candidate(address)
            .is_some_and(|gateway| !self.candidates[gateway].handshakes.is_empty())
    }

    fn is_dialable(&self, gateway: PeerId) -> bool {
        self.candidates[gateway].rank.is_some() || self.primary() == Some(gateway)
    }

    /// The candidates of the node of `gateway`, itself first.
    pub(super) fn list_alias_ids(&self, gateway: PeerId) -> impl Iterator<Item = PeerId> + Clone {
        std::iter::once(gateway).chain(self.candidates[gateway].aliases.iter().copied())
    }

    fn list_aliases(&self, gateway: PeerId) -> impl Iterator<Item = &Candidate> + Clone {
        self.list_alias_ids(gateway).map(|id| &self.candidates[id])
    }

    pub(super) fn list_ids(&self) -> std::ops::Range<PeerId> {
        0..self.candidates.len()
    }

    /// The addresses of each configured gateway, followed by those that a DNS answer has not replaced.
    pub(super) fn list_addresses(&self) -> Vec<Vec<SocketAddr>> {
        let mut entries = self.entries.clone();
        for candidate in &self.candidates {
            if let Some((index, _)) = candidate.rank
                && !entries[index].contains(&candidate.address)
            {
                entries[index].push(candidate.address);
            }
        }
        entries
    }

    /// The addresses that may be dialled, or that have connections.
    pub(super) fn list_used_addresses(
        &self,
        has_connections: impl Fn(PeerId) -> bool,
    ) -> Vec<SocketAddr> {
        let used = (self.list_ids()).filter(|id| self.is_dialable(*id) || has_connections(*id));
        used.map(|id| self.candidates[id].address).collect()
    }

    pub(super) fn get_node(&self, gateway: PeerId) -> GatewayId {
        self.candidates[gateway].node
    }

    pub(super) fn is_same_node(&self, left: PeerId, right: PeerId) -> bool {
        self.get_node(left) == self.get_node(right)
    }

    fn get_site(&self, gateway: PeerId) -> Option<&Site> {
        self.history.get_site(self.candidates[gateway].address)
    }

    pub(super) fn set_site(&mut self, gateway: PeerId, site: Option<Site>) {
        (self.history).set_site(self.candidates[gateway].address, site);
    }

    /// Records what `gateway` has stated in a handshake.
    pub(super) fn record_parameters(
        &mut self,
        now: Instant,
        gateway: PeerId,
        parameters: &TransportParameters,
    ) {
        self.set_site(gateway, parameters.site.clone());
        let Candidate {
            address, sharing, ..
        } = &mut self.candidates[gateway];
        let previous = sharing.find_fault(now, *address);
        sharing.record_handshake(now, parameters);
        if let (None, Some(fault)) = (previous, sharing.find_fault(now, *address)) {
            tracing::error!("{fault}");
        }
    }

    pub(super) fn find_shared_address(&self, now: Instant) -> Option<SharedAddress> {
        let mut listed = self.candidates.iter().filter(|each| each.rank.is_some());
        listed.find_map(|each| each.sharing.find_fault(now, each.address))
    }

    /// Whether both are known to be in one site. A gateway that names none shares it with no other.
    pub(super) fn is_same_site(&self, left: PeerId, right: PeerId) -> bool {
        (self.get_site(left)).is_some_and(|site| self.get_site(right) == Some(site))
    }

    /// Whether both are known to be in different sites.
    pub(super) fn is_other_site(&self, left: PeerId, right: PeerId) -> bool {
        (self.get_site(left).zip(self.get_site(right))).is_some_and(|(left, right)| left != right)
    }

    /// The candidates that may be in another site than `gateway`, in the order of a dial.
    pub(super) fn list_outside_site(&self, now: Instant, gateway: PeerId) -> Gateways {
        let mut gateways = self.order_gateways(now, None);
        let get_entry_index = |id: PeerId| self.candidates[id].rank.map(|(index, _)| index);
        let inside = gateways
            .iter()
            .filter(|id| self.is_same_site(**id, gateway));
        let inside_entries = Vec::from_iter(inside.map(|id| get_entry_index(*id)));
        gateways.retain(|id| !self.is_same_site(*id, gateway) && !self.is_avoided(now, *id));
        // The addresses of one name are more often in one site than those of two names.
        gateways.sort_by_key(|id| {
            self.get_site(*id).is_none() && inside_entries.contains(&get_entry_index(*id))
        });
        gateways
    }

    /// Marks `gateways` as used, and unmarks the others after `timeout`.
    pub(super) fn record_uses(&mut self, now: Instant, gateways: &[PeerId], timeout: Duration) {
        let addresses = gateways.iter().map(|id| self.candidates[*id].address);
        (self.history).record_uses(now, &SmallVec::<[_; 4]>::from_iter(addresses), timeout);
    }

    /// Whether `gateway` may hold connections of an earlier process.
    pub(super) fn may_have_served_predecessor(&self, gateway: PeerId) -> bool {
        let rank = self.candidates[gateway].rank;
        rank.is_some_and(|(entry, index)| entry.max(index) < PRESUMED_USE_COUNT)
            || self.has_served_predecessor(gateway)
    }

    /// Whether an earlier process has recorded its use of `gateway`.
    pub(super) fn has_served_predecessor(&self, gateway: PeerId) -> bool {
        self.history.is_inherited(self.candidates[gateway].address)
    }

    /// The rank of the node's best address.
    pub(super) fn get_rank(&self, gateway: PeerId) -> Rank {
        let ranks = self.list_aliases(gateway).filter_map(|alias| alias.rank);
        ranks.min().unwrap_or(UNLISTED_RANK)
    }

    /// The order in which gateways should be the primary and the standby.
    pub(super) fn get_placement_rank(&self, gateway: PeerId) -> (Rank, bool) {
        let own = (self.get_rank(gateway), true);
        let substitution =
            (self.substitution).filter(|each| self.is_same_node(each.substitute, gateway));
        substitution.map_or(own, |each| own.min((self.get_rank(each.overloaded), false)))
    }

    /// Ranks `substitute` before `overloaded`, and before the gateway for which that substitutes, until
    /// the first of those restarts. Returns false if `substitute` is there already.
    pub(super) fn start_substitution(&mut self, overloaded: PeerId, substitute: PeerId) -> bool {
        let earlier =
            (self.substitution).filter(|each| self.is_same_node(each.substitute, overloaded));
        let overloaded = earlier.map_or(overloaded, |each| each.overloaded);
        let is_needed = self.get_rank(overloaded) < self.get_rank(substitute);
        self.substitution = is_needed.then_some(Substitution {
            overloaded,
            substitute,
        });
        is_needed
    }

    pub(super) fn end_substitution(&mut self) {
        self.substitution = None;
    }

    /// `None` if no configured gateway has an address of the node.
    pub(super) fn find_entry_index(&self, gateway: PeerId) -> Option<usize> {
        self.list_aliases(gateway)
            .find_map(|alias| Some(alias.rank?.0))
    }

    pub(super) fn primary(&self) -> Option<PeerId> {
        self.primary.map(|(gateway, _)| gateway)
    }

    pub(super) fn is_primary_node(&self, gateway: PeerId) -> bool {
        self.primary()
            .is_some_and(|primary| self.is_same_node(primary, gateway))
    }

    pub(super) fn set_primary(&mut self, now: Instant, gateway: PeerId) {
        if self.primary() != Some(gateway) {
            tracing::debug!(address = %self.candidates[gateway].address, "primary gateway changed");
            self.primary = Some((gateway, now));
        }
    }

    /// When the primary gateway, or its process, last changed.
    pub(super) fn get_primary_change_time(&self) -> Instant {
        self.primary.map_or(Instant::ZERO, |(gateway, time)| {
            let instance = self.candidates[gateway].instance;
            instance.map_or(time, |(_, start)| start.max(time))
        })
    }

    pub(super) fn has_primary_changed_after(&self, time: Instant) -> bool {
        self.primary.is_some_and(|(_, start)| start > time)
    }

    pub(super) fn avoid_node(&mut self, now: Instant, gateway: PeerId) {
        self.candidates[gateway].avoid_until = now + AVOIDANCE_PERIOD;
    }

    pub(super) fn is_avoided(&self, now: Instant, gateway: PeerId) -> bool {
        self.find_entry_index(gateway).is_none()
            || self
                .list_aliases(gateway)
                .any(|alias| alias.avoid_until > now)
    }

    /// When the node of `gateway` last began to be avoided.
    pub(super) fn get_avoidance_time(&self, gateway: PeerId) -> Instant {
        let ends = self.list_aliases(gateway).map(|alias| alias.avoid_until);
        ends.max().unwrap_or_default() - AVOIDANCE_PERIOD
    }

    pub(super) fn mark_unanswered(&mut self, gateways: impl Iterator<Item = PeerId>) {
        gateways.for_each(|gateway| self.candidates[gateway].is_unanswered = true);
    }

    /// Starts the next round once each of `gateways` is marked as unanswered.
    pub(super) fn restart_round(&mut self, gateways: &[PeerId]) {
        if gateways.iter().all(|id| self.candidates[*id].is_unanswered) {
            for gateway in gateways {
                self.candidates[*gateway].is_unanswered = false;
            }
        }
    }

    /// Orders gateways by rank alone, with those that may be down last.
    pub(super) fn get_preference(&self, now: Instant, gateway: PeerId) -> impl Ord + use<> {
        let Candidate {
            is_unanswered,
            rank,
            ..
        } = self.candidates[gateway];
        (self.is_avoided(now, gateway), is_unanswered, rank)
    }

    /// The order in which a dial tries the candidates. `standby` is known to be alive. The others take
    /// turns by site: the next one after the primary is in another site, and a lost site delays a dial
    /// by one candidate.
    pub(super) fn order_gateways(&self, now: Instant, standby: Option<PeerId>) -> Gateways {
        let dialable = self.list_ids().filter(|id| self.is_dialable(*id));
        let mut order = Vec::from_iter(dialable.map(|gateway| {
            let group = (
                self.is_avoided(now, gateway),
                Some(gateway) != self.primary(),
                Some(gateway) != standby,
                self.candidates[gateway].is_unanswered,
            );
            (group, 0, self.candidates[gateway].rank, gateway)
        }));
        order.sort_unstable();
        let mut site_counts = BTreeMap::new();
        for (_, turn, _, gateway) in &mut order {
            let count = site_counts.entry(self.get_site(*gateway)).or_insert(0);
            (*turn, *count) = (*count, *count + 1);
        }
        order.sort_unstable();
        order.into_iter().map(|(.., gateway)| gateway).collect()
    }

    /// Records that a handshake over `route` has authenticated a gateway.
    pub(super) fn record_handshake(&mut self, now: Instant, route: FourTuple) {
        if let Some(gateway) = self.find_candidate(route.remote) {
            let candidate = &mut self.candidates[gateway];
            candidate.is_unanswered = false;
            let handshakes = &mut candidate.handshakes;
            handshakes.retain(|(interface, _)| *interface != route.interface);
            handshakes.push((route.interface, now));
        }
    }

    /// Whether a handshake over `route` has completed at or after `time`.
    pub(super) fn has_handshake_since(&self, route: FourTuple, time: Instant) -> bool {
        self.find_candidate(route.remote).is_some_and(|gateway| {
            let mut handshakes = self.candidates[gateway].handshakes.iter();
            handshakes.any(|(interface, latest)| *interface == route.interface && *latest >= time)
        })
    }

    pub(super) fn has_any_handshake_since(&self, time: Instant) -> bool {
        let mut handshakes = self
            .list_ids()
            .flat_map(|id| &self.candidates[id].handshakes);
        handshakes.any(|(_, latest)| *latest >= time)
    }

    pub(super) fn get_instance(&self, gateway: PeerId) -> Option<u64> {
        Some(self.candidates[gateway].instance?.0)
    }

    /// Records the instance that a connection to `gateway` has named.
    pub(super) fn identify_node(&mut self, now: Instant, gateway: PeerId, instance: u64) {
        if self.get_instance(gateway) == Some(instance) {
            return;
        }
        (self.substitution).take_if(|each| each.overloaded == gateway);
        let alias = self
            .list_ids()
            .find(|other| self.get_instance(*other) == Some(instance));
        self.candidates[gateway].node = match alias {
            Some(alias) => self.get_node(alias),
            // The node's other addresses have to name the new instance themselves.
            None if self.list_aliases(gateway).count() > 1 => self.create_node(),
            None => self.get_node(gateway),
        };
        self.candidates[gateway].instance = Some((instance, now));
        self.update_aliases();
    }

    /// The address at which `interface` reaches the node of `gateway`. A working address stays, and a
    /// failed one is replaced only by one that the interface has verified since the failure.
    pub(super) fn select_address(
        &self,
        gateway: PeerId,
        interface: InterfaceId,
        families: Families,
        current: Option<CurrentAddress>,
    ) -> Option<SocketAddr> {
        let mut reachable = self
            .list_aliases(gateway)
            .filter(|alias| families.can_reach(alias.address));
        let Some(current) = current.filter(|current| families.can_reach(current.address)) else {
            return reachable.next().map(|alias| alias.address);
        };
        let replacement = current.failure_time.and_then(|failure_time| {
            let is_recent = |&(other, time): &_| other == interface && time > failure_time;
            reachable.find(|alias| alias.handshakes.iter().any(is_recent))
        });
        Some(replacement.map_or(current.address, |alias| alias.address))
    }

    /// The candidates in `families`, other than at `excluded`, that are or may be the node of `gateway`.
    /// The one at `excluded` is kept if a dial to it would try the listed address of `gateway` instead.
    pub(super) fn list_possible_aliases(
        &self,
        gateway: PeerId,
        families: Families,
        excluded: Option<SocketAddr>,
    ) -> Gateways {
        let Some((_, start)) = self.candidates[gateway].instance else {
            return Gateways::new();
        };
        let own = &self.candidates[gateway];
        let is_own_usable = own.rank.is_some() && families.can_reach(own.address);
        let excluded = excluded.filter(|address| *address == own.address || !is_own_usable);
        let is_possible = |other: &PeerId| {
            let candidate = &self.candidates[*other];
            let is_identified = candidate.handshakes.iter().any(|(_, time)| *time >= start);
            candidate.rank.is_some()
                && families.can_reach(candidate.address)
                && Some(candidate.address) != excluded
                && (self.is_same_node(gateway, *other) || !is_identified)
        };
        let mut possible = Gateways::from_iter(self.list_ids().filter(is_possible));
        if self
            .candidates
            .iter()
            .filter(|each| each.rank.is_some())
            .count()
            > MAX_GUESS_COUNT
        {
            self.limit_guesses(gateway, &mut possible, !families.can_reach(own.address));
        }
        possible
    }

    /// Keeps the known addresses of the node of `gateway`, and the few others that its name has. A lost
    /// modem or gateway would otherwise cost a handshake with every node of a large cluster. The rest are
    /// tried only if `lacks_family`, since the interface is useless without such an address.
    fn limit_guesses(&self, gateway: PeerId, possible: &mut Gateways, lacks_family: bool) {
        let get_entry_index = |id: PeerId| self.candidates[id].rank.map(|(index, _)| index);
        let has_same_name = |id: PeerId| get_entry_index(id) == get_entry_index(gateway);
        let is_name_short =
            self.list_ids().filter(|id| has_same_name(*id)).count() <= MAX_GUESS_COUNT;
        let is_likely =
            |id: PeerId| self.is_same_node(gateway, id) || is_name_short && has_same_name(id);
        if !lacks_family || possible.iter().any(|id| is_likely(*id)) {
            possible.retain(|id| is_likely(*id));
        }
    }
}
