//! One path of a connection: its packet number space, its address and its link.

mod ack_delay;
mod address_discovery;
mod announcement;
mod candidates;
mod displacement;
mod former_addresses;
mod ids;
mod loss_detector;
mod manager;
mod path_recovery;
mod queueing;
mod responsiveness;
mod send_queues;
mod table;
mod validation;

use std::time::Duration;

pub(crate) use ack_delay::AckDelay;
pub(crate) use address_discovery::AddressReporter;
use announcement::Announcement;
use ids::IdState;
pub(crate) use ids::{IdTable, PATH_ID_COUNT, REMOTE_ID_LIMIT, RemoteId};
pub(crate) use loss_detector::LossDetector;
pub(crate) use manager::{PacketSource, PathManager, PathOwner, PathValidator, ValidationPacket};
pub(crate) use path_recovery::{PathRecovery, ReceivedAck};
pub(crate) use send_queues::SendQueues;
pub(crate) use table::PathTable;
pub(crate) use validation::AMPLIFICATION_FACTOR;
use validation::{
    AddressChecks, Candidate, MAX_CANDIDATES, MIN_AMPLIFICATION_BUDGET, SentChallenge, Validation,
    ValidationResult,
};

use crate::link::{INITIAL_RTT, Link, LinkId, Links, Membership};
use crate::packet_space::{AckState, ReceivedPackets, SentPackets};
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
    /// The number plus one, and the send time, of the first packet that only other links have
    /// acknowledged. The niche keeps four paths within their allocation size class.
    first_indirect_ack: Option<(std::num::NonZeroU64, Instant)>,
    /// Rounds of packets that went unanswered on this path while its link worked.
    timeout_count: u8,
    last_timeout: Instant,
    /// Client: earlier OBSERVED_ADDRESS frames are obsolete. Those of other paths may overtake them.
    next_observation_sequence: u32,
    checks: Option<Box<AddressChecks>>,
    displacement: Option<Box<displacement::Displacement>>,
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
            displacement: None,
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

    /// Whether the latest packet came from another address while the path's own was in use. It may be a copy
    /// that took a faster network, so its acknowledgment has no RECEIVE_TIME and gives no RTT sample.
    pub(crate) fn is_latest_raced(&self) -> bool {
        self.is_latest_raced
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
