//! Congestion control and pacing of one link, fed by the packets of every connection on it.
//!
//! The controllers compute in bytes of UDP payload and in seconds.

mod cubic;
mod filter;
mod flight;
mod max_filter;
mod model;
mod pacer;
mod return_delay;
mod rtt;
mod sibling;
mod silence;

pub use flight::{SendState, SentInfo};
pub use return_delay::encode_timestamp;
pub use rtt::RttEstimator;

use std::time::Duration;

use crate::{Class, CongestionAlgorithm, Instant};
use cubic::Cubic;
use flight::{Batch, ControllerState, Flight};
use max_filter::MaxFilter;
use model::Model;
use pacer::Pacer;
use silence::Silence;

/// A link with this many bytes per second takes any vehicle's backlog of messages within the recovery bound.
pub(crate) const FAST_LINK_RATE: u64 = 90_000;
/// The size of a full packet.
const PACKET_SIZE: f32 = 1472.0;
/// RFC 9002 section 7.2.
const INITIAL_WINDOW: f32 = 10.0 * PACKET_SIZE;
/// The RTT that sets the pacing rate before the first sample.
const INITIAL_RTT: f32 = 0.1;
/// Shorter samples are raised to this, so that rates stay finite.
const MIN_RTT: f32 = 1e-6;
/// The longest time for which the peer delays an ACK.
const ACK_INTERVAL: f32 = 0.025;
/// The most loss that counts as random.
const MAX_RANDOM_LOSS: f32 = 0.055;
/// How far urgent packets may run ahead of the pacer, the window and the ACK timeout.
const URGENT_OVERDRAFT: f32 = 3.0 * PACKET_SIZE;
/// The pacer lets four packets go at once at the start.
const INITIAL_BALANCE: f32 = 3.0 * PACKET_SIZE;
/// While the queue is above its target, urgent packets may use this share of the rate. A feed fits
/// in that, and a backlog of urgent data still lets the queue drain.
const BYPASS_SHARE: f32 = 0.5;

/// The seconds from `start` to `end`, negative if `end` is earlier.
fn count_seconds(start: Instant, end: Instant) -> f32 {
    end.as_nanos().wrapping_sub(start.as_nanos()).cast_signed() as f32 * 1e-9
}

/// `time` plus `seconds`, which may be negative.
fn offset_instant(time: Instant, seconds: f32) -> Instant {
    Instant::from_nanos(
        time.as_nanos()
            .saturating_add_signed((seconds * 1e9) as i64),
    )
}

/// What a controller learns from one ACK frame, loss timer or path validation.
struct Feedback {
    now: Instant,
    batch: Batch,
    /// A new RTT sample. It is that of the newest acknowledged packet, if there is one.
    latest_rtt: Option<f32>,
    /// The part of `latest_rtt` that is known to be queueing or jitter on the way back.
    return_excess: f32,
    /// The seconds that have just stopped being part of `return_excess`, because they have lasted.
    return_shift: f32,
    smoothed_rtt: f32,
    min_rtt: f32,
    loss_rate: f32,
    bytes_in_flight: f32,
}

impl Feedback {
    /// The bytes in flight before the acknowledgments, without the lost ones.
    fn count_prior_flight(&self) -> f32 {
        self.bytes_in_flight + self.batch.acknowledged_bytes as f32
    }
}

trait Controller {
    /// The limit of the bytes in flight.
    fn window(&self) -> f32;

    /// The part of `bytes_in_flight` that counts against the window.
    fn compute_window_usage(&self, bytes_in_flight: u64) -> u64 {
        bytes_in_flight
    }

    /// The estimated capacity.
    fn rate(&self) -> f32;

    /// The highest rate at which successive packets leave.
    fn pacing_rate(&self) -> f32;

    /// The rate of urgent packets while the queue is above its target.
    fn compute_bypass_rate(&self) -> f32 {
        BYPASS_SHARE * self.rate()
    }

    fn on_feedback(&mut self, feedback: &Feedback);

    /// Whether an urgent packet may exceed a full window, because the link still delivers. The window may
    /// be full of packets that a longer route delays, or that the peer has left unacknowledged for lack of
    /// memory.
    fn has_urgent_credit(&self) -> bool {
        false
    }

    /// The seconds after which a packet that is not acknowledged stops the sender.
    fn compute_ack_timeout(&self) -> f32 {
        f32::INFINITY
    }

    /// The seconds for which a packet sent at `now` is predicted to wait behind this sender's packets.
    fn predict_queue(&self, _now: Instant) -> f32 {
        0.0
    }

    /// The seconds by which the bottleneck queue is predicted to exceed the target of `class`.
    fn compute_excess_queue(&self, _now: Instant, _class: Class) -> f32 {
        f32::NEG_INFINITY
    }

    fn on_sent(&mut self, _now: Instant, _size: u16, _is_flight_empty: bool) -> ControllerState {
        ControllerState::None
    }

    fn discard_unused_window(&mut self, _bytes_in_flight: f32) {}

    fn on_untimed_ack(&mut self, _now: Instant, _received_bytes: u64) {}

    fn on_app_limited(&mut self) {}

    fn on_outage_end(&mut self, _now: Instant) {}
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "the largest is the default")]
enum AnyController {
    Model(Model),
    MaxFilter(MaxFilter),
    Cubic(Cubic),
}

impl AnyController {
    fn get(&self) -> &dyn Controller {
        match self {
            Self::Model(controller) => controller,
            Self::MaxFilter(controller) => controller,
            Self::Cubic(controller) => controller,
        }
    }

    fn get_mut(&mut self) -> &mut dyn Controller {
        match self {
            Self::Model(controller) => controller,
            Self::MaxFilter(controller) => controller,
            Self::Cubic(controller) => controller,
        }
    }
}

/// The latest restart of a link's window after a long outage.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Restart {
    /// `Instant::ZERO` if there was none.
    pub(crate) time: Instant,
    /// The bytes per second that the link had before the outage; 0 if it had carried too little to tell.
    pub(crate) former_rate: u64,
    /// The bytes per second that the link has at least, by its first flights since then.
    pub(crate) measured_rate: u64,
}

/// The controller, the pacer and the bytes in flight of one link.
#[derive(Clone, Debug)]
pub struct Congestion {
    controller: AnyController,
    flight: Flight,
    pacer: Pacer,
    /// Paces the packets that are sent while the queue is above its target.
    bypass_pacer: Pacer,
    silence: Silence,
}

impl Congestion {
    /// The state of a link about which nothing is known.
    pub fn new(algorithm: CongestionAlgorithm, now: Instant) -> Self {
        let controller = match algorithm {
            CongestionAlgorithm::Model => AnyController::Model(Model::new(now, false)),
            CongestionAlgorithm::Competitive => AnyController::Model(Model::new(now, true)),
            CongestionAlgorithm::MaxFilter => AnyController::MaxFilter(MaxFilter::new(now)),
            CongestionAlgorithm::Provisioned => AnyController::Cubic(Cubic::new_provisioned(now)),
            CongestionAlgorithm::Cubic => AnyController::Cubic(Cubic::new(now, INITIAL_WINDOW)),
        };
        Self::with_controller(controller, now)
    }

    /// Starts a new controller. The packets in flight still count against its window.
    pub fn replace_algorithm(&mut self, algorithm: CongestionAlgorithm, now: Instant) {
        let flight = std::mem::take(&mut self.flight);
        *self = Self {
            flight,
            ..Self::new(algorithm, now)
        };
    }

    fn with_controller(controller: AnyController, now: Instant) -> Self {
        Self {
            pacer: Pacer::new(now, controller.get().pacing_rate(), INITIAL_BALANCE),
            bypass_pacer: Pacer::new(now, controller.get().compute_bypass_rate(), 0.0),
            controller,
            flight: Flight::default(),
            silence: Silence::default(),
        }
    }

    /// When a full packet may go: at most `now` if at once, `Instant::NEVER` if the window is full.
    /// `class` is the highest that waits. A realtime packet is urgent: it waits for the queue to shrink
    /// only if such packets would keep it from shrinking, and may run a few packets ahead of both the
    /// pacer and the window.
    pub fn next_send_time(&self, now: Instant, class: Class) -> Instant {
        let urgent = class == Class::Realtime;
        let controller = self.controller.get();
        let overdraft = if urgent { URGENT_OVERDRAFT } else { 0.0 };
        if controller.compute_window_usage(self.flight.bytes) as f32
            >= controller.window() + overdraft
            && !(urgent && controller.has_urgent_credit())
        {
            return Instant::NEVER;
        }
        let pacer_time =
            self.pacer
                .next_send_time(now, overdraft)
                .max(
                    self.silence
                        .next_send_time(now, controller.compute_ack_timeout(), overdraft),
                );
        let excess = controller.compute_excess_queue(now, class);
        if excess <= 0.0 {
            return pacer_time;
        }
        let mut queue_time = pacer::compute_batch_time(now, excess, controller.rate());
        if urgent {
            queue_time = queue_time.min(self.bypass_pacer.next_send_time(now, PACKET_SIZE));
        }
        pacer_time.max(queue_time)
    }

    /// The bytes that may go in one batch, if `next_send_time` allows any: at least one packet.
    pub fn burst_allowance(&self, now: Instant) -> usize {
        let controller = self.controller.get();
        let queue_room = -controller.compute_excess_queue(now, Class::Bulk) * controller.rate();
        let room = self.pacer.compute_balance(now).min(queue_room);
        (room + PACKET_SIZE)
            .min(controller.window() - self.flight.bytes as f32)
            .max(PACKET_SIZE) as usize
    }

    /// Records an ack-eliciting packet with `size` bytes of UDP payload.
    pub fn on_sent(&mut self, now: Instant, size: u16) -> SendState {
        self.on_sent_with_delay(now, size, Duration::ZERO)
    }

    /// Like `on_sent`, for a packet whose acknowledgment may take `extra_ack_delay` longer than usual.
    pub fn on_sent_with_delay(
        &mut self,
        now: Instant,
        size: u16,
        extra_ack_delay: Duration,
    ) -> SendState {
        self.pacer.on_sent(now, size);
        let ack_timeout = self.controller.get().compute_ack_timeout();
        if self.silence.is_probing() && self.flight.bytes < self.window() / 4 {
            // The link was idle during the pause, so the pause does not measure its rate.
            self.controller.get_mut().on_app_limited();
        }
        if self.flight.bytes == 0 {
            // Nothing will acknowledge packets that were discarded.
            self.silence.on_acknowledged(now);
        }
        self.silence
            .on_sent(now, size, ack_timeout, extra_ack_delay);
        if self
            .controller
            .get()
            .compute_excess_queue(now, Class::Realtime)
            > 0.0
        {
            self.bypass_pacer.on_sent(now, size);
        }
        SendState {
            controller: self
                .controller
                .get_mut()
                .on_sent(now, size, self.flight.bytes == 0),
            is_app_limited: self.flight.on_sent(now, size),
        }
    }

    /// Whether the first packet after the newest acknowledged one has timed out.
    pub fn is_ack_late(&self, now: Instant) -> bool {
        self.flight.bytes > 0
            && self
                .silence
                .has_timed_out(now, self.controller.get().compute_ack_timeout())
    }

    /// Lets the window grow anew from the part that is in use (RFC 9002 section 7.8).
    pub fn discard_unused_window(&mut self) {
        self.controller
            .get_mut()
            .discard_unused_window(self.flight.bytes as f32);
    }

    /// Records that the sender waits until `wake_time`, which is `Instant::NEVER` without a timer.
    /// Unless the link `has_feed`, its queue then covers the delay with which the sender wakes up.
    pub fn on_waiting(&mut self, wake_time: Instant, has_feed: bool) {
        if let AnyController::Model(model) = &mut self.controller {
            model.on_waiting(wake_time, has_feed);
            self.pacer.timer_allowance = model.timer_allowance();
        }
    }

    /// Records that the link could send and has no data.
    pub fn on_app_limited(&mut self) {
        self.pacer.set_idle();
        self.flight.on_app_limited();
        self.controller.get_mut().on_app_limited();
    }

    /// Records an acknowledged packet.
    pub fn on_acknowledged(&mut self, _now: Instant, packet: SentInfo) {
        self.flight.on_acknowledged(packet);
        self.silence.on_acknowledged(packet.time);
    }

    /// Records a lost packet.
    pub fn on_lost(&mut self, _now: Instant, packet: SentInfo) {
        self.flight.on_lost(packet);
    }

    /// Removes a packet from flight without a congestion signal.
    pub fn on_discarded(&mut self, packet: SentInfo) {
        self.flight.remove_packet(packet);
    }

    /// Precedes `on_ack_end` for a peer that sends no receive times, on a link without a feed.
    /// `received_bytes` is the link's total.
    pub fn on_untimed_ack(&mut self, now: Instant, received_bytes: u64) {
        self.controller
            .get_mut()
            .on_untimed_ack(now, received_bytes);
    }

    /// Precedes `on_ack_end` with an RTT sample. `large_packet_count` is the wrapping total that the link has received.
    pub(crate) fn record_return_load(&mut self, large_packet_count: u16) {
        if let AnyController::Model(model) = &mut self.controller {
            model.record_return_load(large_packet_count);
        }
    }

    /// Updates the controller after the packets of one ACK frame or loss timer, or after a path
    /// validation that gave an RTT sample.
    pub fn on_ack_end(&mut self, now: Instant, rtt: &RttEstimator, has_rtt_sample: bool) {
        let [latest_rtt, smoothed_rtt, min_rtt] = [rtt.latest(), rtt.smoothed(), rtt.min()]
            .map(|duration| duration.as_secs_f32().max(MIN_RTT));
        let controller = self.controller.get_mut();
        controller.on_feedback(&Feedback {
            now,
            batch: self.flight.take_batch(),
            latest_rtt: has_rtt_sample.then_some(latest_rtt),
            return_excess: rtt.return_excess,
            return_shift: rtt.return_shift,
            smoothed_rtt,
            min_rtt,
            loss_rate: self.flight.loss_rate,
            bytes_in_flight: self.flight.bytes as f32,
        });
        self.pacer.set_rate(now, controller.pacing_rate());
        self.bypass_pacer
            .set_rate(now, controller.compute_bypass_rate());
    }

    /// Records that the link answers again at the same address after a silence.
    pub fn on_outage_end(&mut self, now: Instant) {
        // Rate samples that span the silence would understate the link.
        self.on_app_limited();
        self.silence.renew_probes();
        self.controller.get_mut().on_outage_end(now);
    }

    pub(crate) fn get_restart(&self) -> Restart {
        match &self.controller {
            AnyController::Model(model) => model.get_restart(),
            _ => Restart::default(),
        }
    }

    /// The `former_rate` of a restart that would follow now.
    pub(crate) fn get_known_rate(&self) -> u64 {
        match &self.controller {
            AnyController::Model(model) => model.get_known_rate(),
            _ => 0,
        }
    }

    /// Treats a new link like one that had `former_rate` before a long outage.
    pub(crate) fn resume_after_outage(&mut self, now: Instant, former_rate: u64) {
        if let AnyController::Model(model) = &mut self.controller {
            model.resume_after_outage(now, former_rate);
        }
    }

    /// The state for this link at a new address, with nothing in flight. Only a change of the port
    /// keeps the window (RFC 9000 section 9.4).
    pub fn inherit(&self, now: Instant, port_only: bool) -> Self {
        match &self.controller {
            _ if port_only => {}
            AnyController::Model(model) => {
                return Self::with_controller(
                    AnyController::Model(model.create_successor(now)),
                    now,
                );
            }
            AnyController::MaxFilter(_) => return Self::new(CongestionAlgorithm::MaxFilter, now),
            AnyController::Cubic(cubic) => {
                return Self::with_controller(
                    AnyController::Cubic(cubic.create_successor(now)),
                    now,
                );
            }
        }
        let mut inherited = self.clone();
        inherited.flight.bytes = 0;
        inherited.on_outage_end(now);
        inherited
    }

    /// The bytes that are neither acknowledged, lost nor discarded.
    pub fn bytes_in_flight(&self) -> u64 {
        self.flight.bytes
    }

    /// The limit of `bytes_in_flight`.
    pub fn window(&self) -> u64 {
        self.controller.get().window() as u64
    }

    /// The estimated capacity in bytes per second, above zero.
    pub fn rate(&self) -> u64 {
        (self.controller.get().rate() as u64).max(1)
    }

    /// How long a packet sent at `now` is predicted to wait behind this sender's packets at the
    /// bottleneck. It is zero for `MaxFilter` and `Cubic`, which do not model the queue.
    pub fn queue_delay(&self, now: Instant) -> Duration {
        Duration::try_from_secs_f32(self.controller.get().predict_queue(now)).unwrap_or_default()
    }

    /// The part of `loss_rate` above the random loss of a sound link.
    pub fn excess_loss_rate(&self) -> f32 {
        (self.flight.loss_rate - MAX_RANDOM_LOSS).max(0.0)
    }

    /// The recent share of lost packets.
    pub fn loss_rate(&self) -> f32 {
        self.flight.loss_rate
    }
}
