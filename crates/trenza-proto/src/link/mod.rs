//! Links: the state of one 4-tuple, shared by the paths of all connections to one peer.
//!
//! A vehicle's connections pass through the same modem queues. They therefore share one RTT estimate,
//! congestion controller, pacer, MTU and health state for each network path, and each of their QUIC
//! paths keeps only its connection IDs, packet numbers and loss recovery.

mod ack_arrivals;
mod ack_budget;
mod bulk_limit;
mod bypass_budget;
mod challenge_pacer;
mod feedback;
mod health;
mod members;
mod mtu;
mod observed_address;
mod overload;
mod peer;
mod queue;
mod reachability;
mod rebinding;
mod reordering;
mod reservation;
mod standing_delay;
mod table;
mod time_slice;
mod undersized;
mod validation;

use std::time::Duration;

pub(crate) use crate::ids::LinkId;
pub(crate) use crate::stats::LinkHealth;
use challenge_pacer::ChallengePacer;
use feedback::FeedbackTracker;
pub(crate) use health::{
    ActivityMeter, BACKUP_PROBE_INTERVAL, Health, MAX_FIRST_RTT, ProbeRole, RECOVERY_PROBE_INTERVAL,
};
use members::Members;
pub(crate) use mtu::{BASE_MTU, MtuSearch};
use observed_address::ObservedAddress;
use overload::LinkOverload;
pub(crate) use peer::{Peer, PeerId};
pub(crate) use queue::SendQueue;
pub(crate) use reachability::{ProbeNonce, REACHABILITY_PROBE_INTERVAL, Reachability};
use rebinding::RebindingHistory;
pub(crate) use reordering::Reordering;
pub(crate) use table::{Links, Membership};
use validation::LinkValidation;

use crate::congestion::{Congestion, RttEstimator, SentInfo};
use crate::overload::LinkMeter;
use crate::prefetch::prefetch_value;
use crate::stall::{ProbeQueue, RestartRateLimiter};
use crate::timer::TimerState;
use crate::{Class, CongestionAlgorithm, FourTuple, Instant, InterfaceConfig};

/// Assumed before the first sample. RFC 9002 section 6.2.2 suggests 333 ms, which would make one
/// lost Initial packet cost a second; this costs a satellite link one repeated packet instead.
pub(crate) const INITIAL_RTT: Duration = Duration::from_millis(150);
/// Covers late timers and scheduling delay at both ends on a path without jitter.
const MIN_RTT_MARGIN: Duration = Duration::from_millis(6);

const MAX_RTT_MARGIN: Duration = Duration::from_millis(150);
/// With a longer RTT, a backup is used before the link is declared failed, because that takes too long.
pub(crate) const SLOW_VERDICT_RTT: Duration = Duration::from_millis(120);
const SLOW_VERDICT_PERIOD: Duration = Duration::from_secs(2);
/// `bulk` waits this long for a slow link's next acknowledgment, which leaves half of the recovery bound.
const MIN_BULK_SILENCE: Duration = Duration::from_millis(500);
/// A geostationary satellite's route is shorter.
const MAX_ROUTE_RTT: Duration = Duration::from_millis(800);
/// With a longer RTT, the stall timeouts would exceed the recovery bound of a link with a short RTT.
const MAX_UNCONFIRMED_RTT: Duration = Duration::from_millis(300);
/// A link that carries padded packets is validated within this time of its first answer.
const MAX_VALIDATION_TIME: Duration = Duration::from_secs(5);
const MEASURED_BYTES: u64 = 50_000;
/// Longer packets belong to transfers and handshakes, which build queues.
const MAX_SMALL_PACKET: usize = 1000;

/// Time after which an immediately acknowledged packet is overdue (RFC 9002 section 6.2.1).
pub(crate) fn compute_probe_timeout(rtt: &RttEstimator) -> Duration {
    let margin = (4 * rtt.variation())
        .max(MIN_RTT_MARGIN)
        .max(rtt.smoothed() / 16);
    // After a delay spike the averages stay high for many samples, which an idle link takes minutes to get.
    (rtt.smoothed().max(rtt.latest()) + margin).min(rtt.latest() * 5 / 4 + MAX_RTT_MARGIN)
}

/// The PTO of RFC 9002 section 6.2.1, for the timers that RFC 9000 allows no shorter one.
pub(crate) fn compute_standard_timeout(rtt: &RttEstimator, max_ack_delay: Duration) -> Duration {
    rtt.smoothed() + (4 * rtt.variation()).max(MIN_RTT_MARGIN) + max_ack_delay
}

/// The visible fields are components, each of which keeps its own state private.
pub(crate) struct Link {
    pub(crate) rtt: RttEstimator,
    pub(crate) congestion: Congestion,
    pub(crate) health: Health,
    pub(crate) overload: LinkOverload,
    pub(crate) standing_delay: standing_delay::StandingDelay,
    pub(crate) meter: LinkMeter,
    ack_budget: ack_budget::AckBudget,
    bulk_limit: bulk_limit::BulkLimit,
    bypass_budget: bypass_budget::BypassBudget,
    pub(crate) mtu: MtuSearch,
    pub(crate) reachability: Reachability,
    pub(crate) reordering: Reordering,
    pub(crate) queue: SendQueue,
    time_slices: time_slice::TimeSlices,
    pub(crate) stall_probes: ProbeQueue,
    pub(crate) restart_limiter: RestartRateLimiter,
    reservation: reservation::Reservation,
    pub(crate) members: Members,
    pub(crate) validation: LinkValidation,
    pub(crate) challenges: ChallengePacer,
    pub(crate) observed_address: ObservedAddress,
    pub(crate) rebindings: RebindingHistory,
    pub(crate) feedback: FeedbackTracker,
    pub(crate) ack_arrivals: ack_arrivals::AckArrivals,
    pub(crate) timer: TimerState,
    route: FourTuple,
    peer: PeerId,
    probe_role: ProbeRole,
    policy: InterfaceConfig,
    is_down: bool,
    /// Since when data has been waiting without interruption; `NEVER` while none is.
    busy_since: Instant,
    least_rtt: Duration,
    working_since: Instant,
    /// When the link last carried a packet of a handshake.
    last_handshake_time: Option<Instant>,
    sent_bytes: u64,
    received_bytes: u64,
    /// The received packets of over `MAX_SMALL_PACKET` bytes. It wraps.
    large_packet_count: u16,
    is_ready: bool,
    is_changed: bool,
    needs_path_update: bool,
}

impl Link {
    pub(crate) fn new(
        now: Instant,
        peer: PeerId,
        route: FourTuple,
        algorithm: CongestionAlgorithm,
        probe_role: ProbeRole,
    ) -> Self {
        Self {
            route,
            peer,
            rtt: RttEstimator::new(INITIAL_RTT),
            congestion: Congestion::new(algorithm, now),
            health: Health::new(now),
            overload: LinkOverload::default(),
            standing_delay: Default::default(),
            meter: LinkMeter::default(),
            ack_budget: Default::default(),
            bulk_limit: Default::default(),
            bypass_budget: Default::default(),
            mtu: MtuSearch::default(),
            reachability: Reachability::new(now),
            reordering: Reordering::default(),
            queue: SendQueue::default(),
            time_slices: Default::default(),
            stall_probes: ProbeQueue::default(),
            restart_limiter: RestartRateLimiter::default(),
            members: Members::default(),
            probe_role,
            policy: InterfaceConfig::default(),
            validation: LinkValidation::default(),
            is_down: false,
            observed_address: ObservedAddress::default(),
            challenges: ChallengePacer::default(),
            rebindings: RebindingHistory::default(),
            feedback: FeedbackTracker::new(now),
            busy_since: Instant::NEVER,
            least_rtt: Duration::MAX,
            reservation: Default::default(),
            working_since: Instant::ZERO,
            last_handshake_time: None,
            sent_bytes: 0,
            received_bytes: 0,
            large_packet_count: 0,
            ack_arrivals: Default::default(),
            timer: TimerState::default(),
            is_ready: false,
            is_changed: false,
            needs_path_update: false,
        }
    }

    /// The link at the address to which this one's client was rebound (RFC 9000 section 9.4).
    pub(crate) fn create_successor(
        &self,
        now: Instant,
        route: FourTuple,
        algorithm: CongestionAlgorithm,
    ) -> Self {
        let is_port_change =
            route.remote.ip() == self.route.remote.ip() && route.local_ip == self.route.local_ip;
        let mut link = Self::new(now, self.peer, route, algorithm, self.probe_role);
        link.congestion = self.congestion.inherit(now, is_port_change);
        link.policy = self.policy;
        link.least_rtt = self.least_rtt;
        link.meter = self.meter.create_successor(now);
        if is_port_change {
            link.rtt = self.rtt;
            link.mtu = self.mtu.inherit();
        }
        link
    }

    pub(crate) fn route(&self) -> FourTuple {
        self.route
    }

    pub(crate) fn peer(&self) -> PeerId {
        self.peer
    }

    pub(crate) fn probe_role(&self) -> ProbeRole {
        self.probe_role
    }

    /// Returns the previous role.
    pub(crate) fn replace_probe_role(&mut self, role: ProbeRole) -> ProbeRole {
        std::mem::replace(&mut self.probe_role, role)
    }

    /// A client's configuration, or what a server was last told about it.
    pub(crate) fn policy(&self) -> InterfaceConfig {
        self.policy
    }

    pub(crate) fn set_policy(&mut self, policy: InterfaceConfig) {
        self.policy = policy;
    }

    /// Client: whether the interface is gone, and the members have yet to leave.
    pub(crate) fn is_down(&self) -> bool {
        self.is_down
    }

    /// The least RTT so far. `rtt.min()` follows a longer route, and also a queue that lasts.
    pub(crate) fn least_rtt(&self) -> Duration {
        self.least_rtt
    }

    /// When the link last started to work.
    pub(crate) fn working_since(&self) -> Instant {
        self.working_since
    }

    pub(crate) fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub(crate) fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub(crate) fn prefetch_counters(&self) {
        prefetch_value(&self.sent_bytes);
        prefetch_value(&self.received_bytes);
    }

    /// Records whether any connection waits to send data.
    pub(crate) fn set_busy(&mut self, now: Instant, is_busy: bool) {
        self.queue.record_waiting_classes(now);
        self.busy_since = match is_busy {
            true => self.busy_since.min(now),
            false => Instant::NEVER,
        };
    }

    pub(crate) fn probe_timeout(&self) -> Duration {
        compute_probe_timeout(&self.rtt).max(self.health.unmeasured_delay())
    }

    /// Predicted time until a packet sent now arrives. Queueing is attributed to our direction.
    pub(crate) fn one_way_delay(&self) -> Duration {
        let rtt = self.rtt.smoothed().max(self.health.unmeasured_delay());
        rtt.saturating_sub(self.rtt.min() / 2)
    }

    /// The latest RTT, also while packets are too late to count as samples.
    pub(crate) fn get_latest_delay(&self) -> Duration {
        self.rtt.latest().max(self.health.unmeasured_delay())
    }

    /// Whether the link has lacked data within the last round trip.
    pub(crate) fn has_spare_capacity(&self, now: Instant) -> bool {
        now - self.busy_since < self.rtt.smoothed()
    }

    pub(crate) fn is_working(&self) -> bool {
        self.health.is_working() && !self.is_down
    }

    /// Whether a packet is overdue, or acknowledgments come through a long queue.
    pub(crate) fn is_late(&self) -> bool {
        matches!(
            self.health.state(),
            LinkHealth::Suspect | LinkHealth::Failed
        ) || self.rtt.latest() > self.rtt.min() + MAX_RTT_MARGIN
    }

    /// Whether the link answers small packets only. A client's new link then fails its padded validation.
    pub(crate) fn is_undersized(&self) -> bool {
        let is_validation_stuck = self.validation.has_validator()
            && !self.validation.is_validated()
            && self.is_working()
            && self.health.last_progress() - self.working_since > MAX_VALIDATION_TIME;
        self.mtu.is_undersized() || is_validation_stuck
    }

    /// Client: when a packet last arrived that shows the link to work in both directions.
    pub(crate) fn last_answer_time(&self) -> Option<Instant> {
        let is_healthy = self.health.state() == LinkHealth::Healthy;
        let last_received = is_healthy.then(|| self.health.last_received());
        last_received
            .max(Some(self.reachability.last_answer))
            .filter(|time| *time > Instant::ZERO)
    }

    pub(crate) fn is_slow_and_silent(&self, now: Instant) -> bool {
        matches!(
            self.health.state(),
            LinkHealth::Suspect | LinkHealth::Failed
        ) && self.rtt.smoothed() > SLOW_VERDICT_RTT
            && now - self.health.unhealthy_since() < SLOW_VERDICT_PERIOD
    }

    /// Whether `class` cannot await the verdict on this link. For `bulk`, a silence that random loss explains is too short.
    pub(crate) fn is_too_silent_for(&self, now: Instant, class: Class) -> bool {
        self.is_slow_and_silent(now)
            && (class != Class::Bulk || now - self.health.last_progress() >= MIN_BULK_SILENCE)
    }

    /// The RTT without queues. The minimum follows another sender's lasting queue, which may also precede the link.
    pub(crate) fn get_route_rtt(&self) -> Duration {
        self.rtt.min().min(self.least_rtt).min(MAX_ROUTE_RTT)
    }

    /// Records whether the challenge that was answered had 1,200 bytes.
    pub(crate) fn set_mtu_validated(&mut self, is_validated: bool) {
        self.validation.set_mtu_validated(is_validated);
        if is_validated {
            self.mtu.on_padded_challenge_answered();
        }
    }

    /// Counts one padded packet against the rate limit of address validation.
    pub(crate) fn reserve_validation_packet(&mut self, now: Instant) {
        self.charge_bypass_packet(now);
        self.challenges.reserve_packet(now, self.congestion.rate());
    }

    /// When the link may next send data other than stall probes, of which `class` is the highest.
    pub(crate) fn next_send_time(&self, now: Instant, class: Class) -> Instant {
        let time = self.congestion.next_send_time(now, class);
        let measured_rate = self.is_measured().then(|| self.congestion.rate());
        time.max(self.restart_limiter.next_send_time(class, measured_rate))
    }

    /// Whether the link has carried enough for a rate estimate.
    pub(crate) fn is_measured(&self) -> bool {
        self.sent_bytes >= MEASURED_BYTES
    }

    /// A packet that `is_tracked` counts against the congestion window.
    pub(crate) fn on_packet_sent(&mut self, now: Instant, length: usize, is_tracked: bool) {
        self.sent_bytes += length as u64;
        if !is_tracked {
            self.charge_ack_budget(now, length);
            self.reservation.on_untracked_sent(length);
            self.stall_probes.on_uncontrolled_packet_sent(now, length);
        }
        self.restart_limiter.on_packet_sent(now, length);
    }

    pub(crate) fn on_handshake_sent(&mut self, now: Instant, length: usize) {
        self.last_handshake_time = Some(now);
        self.on_packet_sent(now, length, false);
    }

    /// Whether a handshake has used the link within about the last round trip.
    pub(crate) fn has_handshakes(&self) -> bool {
        self.last_handshake_time
            .is_some_and(|time| self.health.last_progress() - time < self.rtt.smoothed())
    }

    pub(crate) fn on_packet_acknowledged(&mut self, now: Instant, packet: SentInfo) {
        let queue = (now - packet.time).saturating_sub(self.rtt.min());
        if self.rtt.has_sample() {
            self.least_rtt = self.least_rtt.min(self.rtt.min());
        }
        self.update_reservation(now, packet.size.into(), now - packet.time);
        self.stall_probes
            .on_packet_acknowledged(now, packet.time, queue);
        self.restart_limiter
            .on_packet_acknowledged(now, packet.size, queue, self.rtt.min());
    }

    /// Adds the peer's receive `timestamp` of the packet that gave the latest RTT sample.
    pub(crate) fn record_receive_time(&mut self, now: Instant, send_time: Instant, timestamp: u32) {
        self.rtt.add_receive_time(now, send_time, timestamp);
        self.record_return_queue(now);
        self.congestion.record_return_load(self.large_packet_count);
    }

    /// The latest RTT, with a cap in case it shows a queue and not a longer route.
    pub(crate) fn get_current_rtt(&self) -> Duration {
        self.rtt
            .latest()
            .min(MAX_UNCONFIRMED_RTT)
            .max(self.rtt.min())
    }

    /// The RTT against which stalls are timed. After a change to a longer route, the minimum takes
    /// up to 20 s to follow, and every message would count as stalled.
    pub(crate) fn get_stall_rtt(&self) -> Duration {
        if self.stall_probes.has_lasting_delay() {
            self.get_current_rtt()
        } else {
            self.rtt.min()
        }
    }

    /// Returns true if the time of the next probe may have moved earlier.
    pub(crate) fn on_packet_received(&mut self, now: Instant, length: usize) -> bool {
        self.received_bytes += length as u64;
        self.large_packet_count =
            (self.large_packet_count).wrapping_add((length > MAX_SMALL_PACKET).into());
        self.health
            .on_received(now, || compute_probe_timeout(&self.rtt))
    }
}
