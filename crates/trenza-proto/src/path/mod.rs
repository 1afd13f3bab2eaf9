//! One path of a connection: its packet number space, its address and its link.

mod ids;
mod manager;
mod queueing;
mod validation;

use std::time::Duration;

pub(crate) use ids::{IdState, IdTable, PATH_ID_COUNT, REMOTE_ID_LIMIT, RemoteId};
pub(crate) use manager::{
    PacketSource, PathManager, PathOwner, PathValidator, UPDATE_INTERVAL, VALIDATION_TIMEOUT,
    ValidatedAddress, get_challenge_spacing,
};
pub(crate) use validation::{
    AMPLIFICATION_FACTOR, AddressChecks, Candidate, MIN_AMPLIFICATION_BUDGET, SentChallenge,
    Validation, ValidationResult,
};

use self::validation::MAX_CANDIDATES;
use crate::link::{INITIAL_RTT, Link, LinkId, Links, Membership};
use crate::recovery::{ReceivedPackets, SentPackets};
use crate::{ClassSet, FourTuple, Instant, InterfaceConfig, PathId};

/// Consecutive timeouts on a working link that random loss explains.
const TOLERATED_TIMEOUTS: u8 = 3;
const MAX_INDIRECT_ACKS: u8 = 4;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum PathState {
    /// No address is validated yet.
    Opening,
    Open,
    /// Only late packets are still received (multipath section 3.4).
    Abandoned,
}

/// A client's duty to tell the server about a path: when it opens, and when its NAT has rebound it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Announcement {
    /// The link's address epoch that this is about.
    pub(crate) epoch: u8,
    /// While set, every packet on the path is an announcement.
    is_unacknowledged: bool,
    /// Packets to send even if there is nothing else to say.
    pub(crate) unsent_count: u8,
    /// Path Status Sequence Number; 0 while the status is the default and was never sent.
    pub(crate) status_sequence: u32,
    /// Acknowledgments that came on other links.
    indirect_ack_count: u8,
}

impl Announcement {
    pub(crate) fn is_unacknowledged(&self) -> bool {
        self.is_unacknowledged
    }

    /// Whether a packet is due even if there is nothing else to send.
    pub(crate) fn is_due(&self) -> bool {
        self.unsent_count > 0
    }

    /// An acknowledgment that `is_indirect` came on another link, so the server may have seen only a
    /// forged copy's address.
    pub(crate) fn on_acknowledged(&mut self, epoch: u8, is_indirect: bool) {
        if epoch == self.epoch && self.is_unacknowledged {
            self.indirect_ack_count += u8::from(is_indirect);
            self.is_unacknowledged = is_indirect && self.indirect_ack_count < MAX_INDIRECT_ACKS;
            self.unsent_count = self.is_unacknowledged.into();
        }
    }

    pub(crate) fn on_lost(&mut self) {
        self.unsent_count = self.unsent_count.max(self.is_unacknowledged.into());
    }
}

pub(crate) struct Path {
    id: PathId,
    pub(crate) state: PathState,
    pub(crate) route: FourTuple,
    /// `None` before a server has validated the address, and after a client's interface went down.
    pub(crate) membership: Option<Membership>,
    /// `None` while the peer has issued no usable connection ID.
    pub(crate) remote_id: Option<RemoteId>,
    /// Sequence number of our connection ID in the latest packet from `route`.
    pub(crate) local_sequence: u32,
    /// The stricter of our policy and the peer's.
    pub(crate) policy: InterfaceConfig,
    /// The classes for which the connection waits in the link's queue.
    pub(crate) queued: ClassSet,
    is_probe_queued: bool,
    pub(crate) received: ReceivedPackets,
    /// One more than the largest number of a non-probing packet.
    pub(crate) next_non_probing: u64,
    /// The latest packet came from another address while the path's own was in use. It may be a copy
    /// that took a faster network, so its acknowledgment has no RECEIVE_TIME and gives no RTT sample.
    pub(crate) is_latest_raced: bool,
    /// An IMMEDIATE_ACK is answered on its own path, so that it measures a round trip of the link.
    pub(crate) is_ack_pinned: bool,
    /// Server: the path is in a link's group of acknowledgments, which replaces its timer.
    pub(crate) is_ack_grouped: bool,
    pub(crate) sent: SentPackets,
    /// Number and send time of the first packet that only other links have acknowledged.
    pub(crate) first_overtaken: Option<(u64, Instant)>,
    /// Rounds of packets that went unanswered on this path while its link worked.
    pub(crate) timeout_count: u8,
    pub(crate) last_timeout: Instant,
    pub(crate) announcement: Announcement,
    /// Client: earlier OBSERVED_ADDRESS frames are obsolete. Those of other paths may overtake them.
    pub(crate) next_observation_sequence: u32,
    pub(crate) checks: Option<Box<AddressChecks>>,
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
            is_ack_pinned: false,
            is_ack_grouped: false,
            sent: SentPackets::default(),
            first_overtaken: None,
            timeout_count: 0,
            last_timeout: Instant::ZERO,
            announcement: Announcement::default(),
            next_observation_sequence: 0,
            checks: None,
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
    pub(crate) fn is_at(&self, route: FourTuple) -> bool {
        self.membership.is_some() && self.route == route
    }

    /// Server: whether a packet on `route` with our connection ID `sequence` has to be answered with
    /// another of the peer's IDs. Only a NAT rebinding keeps the ID (RFC 9000 section 9.5).
    pub(crate) fn needs_other_id(&self, route: FourTuple, sequence: u32) -> bool {
        let is_rebinding = sequence == self.local_sequence && self.has_local_address_of(route);
        let has_empty_id = self.remote_id.is_some_and(|remote| remote.id.is_empty());
        route != self.route && !is_rebinding && !has_empty_id
    }

    pub(crate) fn has_local_address_of(&self, route: FourTuple) -> bool {
        (route.interface, route.local_ip) == (self.route.interface, self.route.local_ip)
    }

    pub(crate) fn candidates(&self) -> &[Candidate] {
        self.checks
            .as_ref()
            .map_or(&[], |checks| &checks.candidates)
    }

    pub(crate) fn find_candidate_mut(&mut self, route: FourTuple) -> Option<&mut Candidate> {
        self.checks
            .as_mut()?
            .candidates
            .iter_mut()
            .find(|candidate| candidate.route == route)
    }

    /// Whether `candidate` has the credit and the connection ID for a packet.
    pub(crate) fn can_send_to(&self, candidate: &Candidate) -> bool {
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
    pub(crate) fn iter_due_responses(&self) -> impl Iterator<Item = FourTuple> {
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

    pub(crate) fn can_add_candidate(&self) -> bool {
        self.candidates().len() < MAX_CANDIDATES || self.select_eviction(false).is_some()
    }

    /// The candidate to give up before another is added. Forged sources that change with each
    /// packet displace one another, not the address that keeps sending. So do replays. Those that
    /// change more slowly are the least recently heard.
    pub(crate) fn select_eviction(&self, is_for_duplicate: bool) -> Option<usize> {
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
    pub(crate) fn get_probe_timeout(&self, links: &Links) -> Duration {
        self.get_link(links)
            .map_or(3 * INITIAL_RTT, Link::probe_timeout)
    }

    /// Whether the peer ignores this path although it answers other connections on the link.
    pub(crate) fn is_unresponsive(&self) -> bool {
        self.timeout_count > TOLERATED_TIMEOUTS
    }

    /// Added to the time after which a packet is overdue (RFC 9002 section 6.2.1), with a cap.
    pub(crate) fn get_backoff(&self, probe_timeout: Duration) -> Duration {
        let exponent = self
            .timeout_count
            .saturating_sub(TOLERATED_TIMEOUTS)
            .min(16);
        (probe_timeout * ((1 << exponent) - 1)).min(MAX_BACKOFF)
    }

    pub(crate) fn get_checks_mut(&mut self) -> &mut AddressChecks {
        self.checks.get_or_insert_default()
    }

    /// Starts telling the server about the path with `count` packets.
    pub(crate) fn announce(&mut self, count: u8) {
        self.announcement.is_unacknowledged = true;
        self.announcement.unsent_count = count;
        self.announcement.indirect_ack_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InterfaceId;
    use crate::wire::ConnectionId;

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
