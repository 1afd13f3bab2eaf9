//! One path of a connection: its packet number space, its address and its link.

mod address_discovery;
mod announcement;
mod ids;
mod manager;
mod queueing;
mod responsiveness;
mod table;
mod validation;

use std::time::Duration;

pub(crate) use address_discovery::AddressReporter;
use announcement::Announcement;
use ids::IdState;
pub(crate) use ids::{IdTable, PATH_ID_COUNT, REMOTE_ID_LIMIT, RemoteId};
pub(crate) use manager::{PacketSource, PathManager, PathOwner, PathValidator, ValidationPacket};
pub(crate) use table::PathTable;
pub(crate) use validation::AMPLIFICATION_FACTOR;
use validation::{
    AddressChecks, Candidate, MAX_CANDIDATES, MIN_AMPLIFICATION_BUDGET, SentChallenge, Validation,
    ValidationResult,
};

use crate::link::{INITIAL_RTT, Link, LinkId, Links, Membership};
use crate::recovery::{AckState, ReceivedPackets, SentPackets};
use crate::wire::ConnectionId;
use crate::{ClassSet, FourTuple, Instant, InterfaceConfig, PathId};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum PathState {
    /// No address is validated yet.
    Opening,
    Open,
    /// Only late packets are still received (multipath section 3.4).
    Abandoned,
}

/// The visible fields are components, each of which keeps its own state private. Only the path manager
/// changes a path's address, link and state.
pub(crate) struct Path {
    pub(crate) received: ReceivedPackets,
    pub(crate) ack: AckState,
    pub(crate) sent: SentPackets,
    pub(crate) announcement: Announcement,
    id: PathId,
    state: PathState,
    route: FourTuple,
    /// `None` before a server has validated the address, and after a client's interface went down.
    membership: Option<Membership>,
    /// `None` while the peer has issued no usable connection ID.
    remote_id: Option<RemoteId>,
    /// Sequence number of our connection ID in the latest packet from `route`.
    local_sequence: u32,
    /// The stricter of our policy and the peer's.
    policy: InterfaceConfig,
    /// The classes for which the connection waits in the link's queue.
    queued: ClassSet,
    is_probe_queued: bool,
    /// One more than the largest number of a non-probing packet.
    next_non_probing: u64,
    is_latest_raced: bool,
    /// Number and send time of the first packet that only other links have acknowledged.
    first_indirect_ack: Option<(u64, Instant)>,
    /// Rounds of packets that went unanswered on this path while its link worked.
    timeout_count: u8,
    last_timeout: Instant,
    /// Client: earlier OBSERVED_ADDRESS frames are obsolete. Those of other paths may overtake them.
    next_observation_sequence: u32,
    checks: Option<Box<AddressChecks>>,
}

impl Path {
    pub(crate) fn new(id: PathId, route: FourTuple) -> Self {
        Self {
            id,
            state: PathState::Opening,
            route,
            membership: None,
            remote_id: None,
            local_sequence: 0,
            policy: InterfaceConfig::default(),
            queued: ClassSet::EMPTY,
            is_probe_queued: false,
            received: ReceivedPackets::default(),
            next_non_probing: 0,
            is_latest_raced: false,
            ack: AckState::default(),
            sent: SentPackets::default(),
            first_indirect_ack: None,
            timeout_count: 0,
            last_timeout: Instant::ZERO,
            announcement: Announcement::default(),
            next_observation_sequence: 0,
            checks: None,
        }
    }

    /// An open path of `connection` on `link`.
    #[cfg(test)]
    pub(crate) fn create_open(
        id: PathId,
        links: &mut Links,
        link: LinkId,
        connection: crate::ConnectionHandle,
    ) -> Self {
        Self {
            state: PathState::Open,
            membership: links.join(link, connection),
            remote_id: Some(RemoteId::new(0, ConnectionId::new(&[0; 8]).unwrap(), None)),
            ..Self::new(id, links.get(link).unwrap().route())
        }
    }

    pub(crate) fn id(&self) -> PathId {
        self.id
    }

    pub(crate) fn prefetch_id(&self) {
        crate::prefetch::prefetch_value(&self.id);
    }

    pub(crate) fn state(&self) -> PathState {
        self.state
    }

    pub(crate) fn route(&self) -> FourTuple {
        self.route
    }

    /// The peer's connection ID for packets to the path's own address.
    pub(crate) fn destination_id(&self) -> Option<ConnectionId> {
        Some(self.remote_id?.id)
    }

    pub(crate) fn policy(&self) -> InterfaceConfig {
        self.policy
    }

    pub(crate) fn link_id(&self) -> Option<LinkId> {
        self.membership.map(|membership| membership.link)
    }

    pub(crate) fn get_link<'a>(&self, links: &'a Links) -> Option<&'a Link> {
        links.get(self.link_id()?)
    }

    pub(crate) fn get_link_mut<'a>(&self, links: &'a mut Links) -> Option<&'a mut Link> {
        links.get_mut(self.link_id()?)
    }

    /// The link, if packets can be addressed on it.
    pub(crate) fn get_sending_link<'a>(&self, links: &'a Links) -> Option<&'a Link> {
        links.get(self.sending_link_id()?)
    }

    /// Whether `route` is the address that the path sends to.
    fn is_at(&self, route: FourTuple) -> bool {
        self.membership.is_some() && self.route == route
    }

    /// Server: whether a packet on `route` with our connection ID `sequence` has to be answered with
    /// another of the peer's IDs. Only a NAT rebinding keeps the ID (RFC 9000 section 9.5).
    fn needs_other_id(&self, route: FourTuple, sequence: u32) -> bool {
        let is_rebinding = sequence == self.local_sequence && self.has_local_address_of(route);
        let has_empty_id = self.remote_id.is_some_and(|remote| remote.id.is_empty());
        route != self.route && !is_rebinding && !has_empty_id
    }

    fn has_local_address_of(&self, route: FourTuple) -> bool {
        (route.interface, route.local_ip) == (self.route.interface, self.route.local_ip)
    }

    fn candidates(&self) -> &[Candidate] {
        self.checks
            .as_ref()
            .map_or(&[], |checks| &checks.candidates)
    }

    fn find_candidate_mut(&mut self, route: FourTuple) -> Option<&mut Candidate> {
        self.checks
            .as_mut()?
            .candidates
            .iter_mut()
            .find(|candidate| candidate.route == route)
    }

    /// Whether `candidate` has the credit and the connection ID for a packet.
    fn can_send_to(&self, candidate: &Candidate) -> bool {
        let has_id =
            candidate.own_id.is_some() || (!candidate.needs_own_id && self.remote_id.is_some());
        has_id && candidate.amplification_budget >= MIN_AMPLIFICATION_BUDGET
    }

    /// The connection ID for packets to the candidate at `candidate_index`, or else to the path's own address.
    pub(crate) fn select_id_mut(
        &mut self,
        candidate_index: Option<usize>,
    ) -> Option<&mut RemoteId> {
        let candidate =
            candidate_index.and_then(|index| self.checks.as_mut()?.candidates.get_mut(index));
        match candidate {
            Some(candidate) if candidate.needs_own_id => candidate.own_id.as_mut(),
            _ => self.remote_id.as_mut(),
        }
    }

    fn is_response_due(&self, candidate: &Candidate) -> bool {
        !candidate.responses.is_empty() && self.can_send_to(candidate)
    }

    /// The addresses to which the next packets carry responses.
    fn iter_due_responses(&self) -> impl Iterator<Item = FourTuple> {
        let is_own_due = self.sending_link_id().is_some()
            && self
                .checks
                .as_ref()
                .is_some_and(|checks| !checks.responses.is_empty());
        let candidates = self.candidates().iter();
        candidates
            .filter_map(|candidate| self.is_response_due(candidate).then_some(candidate.route))
            .chain(is_own_due.then_some(self.route))
    }

    fn can_add_candidate(&self) -> bool {
        self.candidates().len() < MAX_CANDIDATES || self.select_eviction(false).is_some()
    }

    /// The candidate to give up before another is added. Forged sources that change with each
    /// packet displace one another, not the address that keeps sending. So do replays. Those that
    /// change more slowly are the least recently heard.
    fn select_eviction(&self, is_for_duplicate: bool) -> Option<usize> {
        let candidates = self.candidates().iter().enumerate();
        let removable = candidates.filter(|(_, candidate)| !self.is_response_due(candidate));
        let weakest = removable.min_by_key(|(_, candidate)| {
            (
                candidate.is_target && candidate.result.is_some(),
                is_for_duplicate && candidate.has_newest_packet,
                candidate.packet_count > 1,
                candidate.last_received,
            )
        });
        weakest
            .map(|(index, _)| index)
            .filter(|_| self.candidates().len() >= MAX_CANDIDATES)
    }

    /// The link, if packets can be addressed on it.
    pub(crate) fn sending_link_id(&self) -> Option<LinkId> {
        self.link_id().filter(|_| self.remote_id.is_some())
    }

    /// The link, if the path can carry data now.
    pub(crate) fn get_working_link<'a>(&self, links: &'a Links) -> Option<&'a Link> {
        self.get_sending_link(links)
            .filter(|link| self.state == PathState::Open && link.is_working())
    }

    /// The link's probe timeout, or a default while the path has no link.
    fn get_probe_timeout(&self, links: &Links) -> Duration {
        self.get_link(links)
            .map_or(3 * INITIAL_RTT, Link::probe_timeout)
    }

    fn get_checks_mut(&mut self) -> &mut AddressChecks {
        self.checks.get_or_insert_default()
    }

    /// Whether any address is being validated, or a response is due.
    pub(crate) fn is_validating(&self) -> bool {
        self.checks.is_some()
    }

    /// Whether the path is about to move to another address.
    pub(crate) fn has_target(&self) -> bool {
        self.candidates()
            .iter()
            .any(|candidate| candidate.is_target)
    }

    /// Client: whether `route` leads to the path's server, or is being probed.
    pub(crate) fn is_known_source(&self, route: FourTuple) -> bool {
        self.route.remote == route.remote
            || self
                .candidates()
                .iter()
                .any(|candidate| candidate.route == route)
    }

    /// The path's own route, and those of its candidates.
    pub(crate) fn list_routes(&self) -> impl Iterator<Item = FourTuple> {
        self.candidates()
            .iter()
            .map(|candidate| candidate.route)
            .chain([self.route])
    }

    /// Whether the latest packet came from another address while the path's own was in use. It may be a copy
    /// that took a faster network, so its acknowledgment has no RECEIVE_TIME and gives no RTT sample.
    pub(crate) fn is_latest_raced(&self) -> bool {
        self.is_latest_raced
    }

    /// Whether packets from `source` may be forwarded copies that have overtaken their originals.
    pub(crate) fn is_raced_from(&self, source: FourTuple) -> bool {
        self.checks
            .as_ref()
            .is_some_and(|checks| checks.is_raced && checks.find_candidate(source).is_some())
    }

    /// Records the non-probing packet `number`. Returns whether it is the newest (RFC 9000 section 9.3).
    pub(crate) fn record_non_probing(&mut self, number: u64) -> bool {
        let is_newest = number >= self.next_non_probing;
        if is_newest {
            self.next_non_probing = number + 1;
        }
        is_newest
    }

    pub(crate) fn is_latest_non_probing(&self) -> bool {
        self.received.next_expected() == self.next_non_probing
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InterfaceId;

    #[test]
    fn peer_with_a_zero_length_id_migrates_without_another() {
        let [old, new] = [1, 2].map(|port| FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: ([127, 0, 0, 1], port).into(),
        });
        for length in [0, 8] {
            let mut path = Path::new(PathId(0), old);
            path.remote_id = Some(RemoteId::new(
                0,
                ConnectionId::new(&vec![0; length]).unwrap(),
                None,
            ));
            assert_eq!(path.needs_other_id(new, 1), length > 0);
        }
    }
}
