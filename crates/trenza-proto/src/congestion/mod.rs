//! Congestion control and pacing of one link, fed by the packets of every connection on it.
//!
//! The controllers compute in bytes of UDP payload and in seconds.

mod cubic;
mod filter;
mod max_filter;
mod pacer;
mod rtt;
mod sampler;

pub use rtt::RttEstimator;
pub use sampler::{SendState, SentInfo};

use crate::{CongestionAlgorithm, Instant};
use cubic::Cubic;
use max_filter::MaxFilter;
use pacer::Pacer;
use sampler::{Batch, RateSample, Sampler};

/// The size of a full packet.
const PACKET_SIZE: f64 = 1472.0;
/// RFC 9002 section 7.2.
const INITIAL_WINDOW: f64 = 10.0 * PACKET_SIZE;
/// The RTT that sets the pacing rate before the first sample.
const INITIAL_RTT: f64 = 0.1;
/// The longest time for which the peer delays an ACK.
const ACK_INTERVAL: f64 = 0.025;
/// How far urgent packets may run ahead of the pacer and the window.
const URGENT_OVERDRAFT: f64 = 4.0 * PACKET_SIZE;

/// What a controller learns from one ACK frame or loss timer.
struct Feedback {
    now: Instant,
    batch: Batch,
    sample: Option<RateSample>,
    smoothed_rtt: f64,
    min_rtt: f64,
    loss_rate: f64,
    bytes_in_flight: f64,
}

#[derive(Clone, Copy, Debug)]
enum Controller {
    MaxFilter(MaxFilter),
    Cubic(Cubic),
}

/// Evaluates `$body` with `$name` bound to the controller inside `$controller`.
macro_rules! dispatch {
    ($controller:expr, $name:ident => $body:expr) => {
        match $controller {
            Controller::MaxFilter($name) => $body,
            Controller::Cubic($name) => $body,
        }
    };
}

/// The controller, the pacer and the bytes in flight of one link.
#[derive(Clone, Debug)]
pub struct Congestion {
    algorithm: CongestionAlgorithm,
    controller: Controller,
    sampler: Sampler,
    pacer: Pacer,
}

impl Congestion {
    /// The state of a link about which nothing is known.
    pub fn new(algorithm: CongestionAlgorithm, now: Instant) -> Self {
        let controller = match algorithm {
            CongestionAlgorithm::Model => Controller::MaxFilter(MaxFilter::new(now)),
            CongestionAlgorithm::Cubic => Controller::Cubic(Cubic::new(now)),
        };
        Self {
            algorithm,
            controller,
            sampler: Sampler::default(),
            pacer: Pacer::new(now, dispatch!(&controller, inner => inner.pacing_rate())),
        }
    }

    /// When a full packet may go: at most `now` if at once, `Instant::NEVER` if the window is full.
    /// An `urgent` packet may run a few packets ahead of both the pacer and the window.
    pub fn next_send_time(&self, now: Instant, urgent: bool) -> Instant {
        let overdraft = if urgent { URGENT_OVERDRAFT } else { 0.0 };
        if self.bytes_in_flight() >= self.window() + overdraft as u64 {
            return Instant::NEVER;
        }
        self.pacer.next_send_time(now, overdraft)
    }

    /// The bytes that may go in one batch, if `next_send_time` allows any: at least one packet.
    pub fn burst_allowance(&self, now: Instant) -> usize {
        let room = self.window().saturating_sub(self.bytes_in_flight()) as f64;
        self.pacer.compute_allowance(now).min(room).max(PACKET_SIZE) as usize
    }

    /// Records an ack-eliciting packet with `size` bytes of UDP payload.
    pub fn on_sent(&mut self, now: Instant, size: u16) -> SendState {
        self.pacer.on_sent(now, size);
        self.sampler.on_sent(now, size)
    }

    /// Records that the link could send and has no data.
    pub fn on_app_limited(&mut self) {
        self.pacer.set_idle();
        self.sampler.on_app_limited();
    }

    /// Records an acknowledged packet.
    pub fn on_acknowledged(&mut self, now: Instant, packet: SentInfo) {
        self.sampler.on_acknowledged(now, packet);
    }

    /// Records a lost packet.
    pub fn on_lost(&mut self, _now: Instant, packet: SentInfo) {
        self.sampler.on_lost(packet);
    }

    /// Removes a packet from flight whose fate says nothing about congestion.
    pub fn on_discarded(&mut self, packet: SentInfo) {
        self.sampler.remove_from_flight(packet);
    }

    /// Updates the controller after the packets of one ACK frame or loss timer.
    pub fn on_ack_end(&mut self, now: Instant, rtt: &RttEstimator, _has_rtt_sample: bool) {
        let batch = self.sampler.take_batch();
        let feedback = Feedback {
            now,
            batch,
            sample: batch
                .newest_acknowledged
                .map(|packet| self.sampler.sample_rate(now, packet)),
            smoothed_rtt: rtt.smoothed().as_secs_f64().max(1e-6),
            min_rtt: rtt.min().as_secs_f64().max(1e-6),
            loss_rate: self.loss_rate().into(),
            bytes_in_flight: self.bytes_in_flight() as f64,
        };
        dispatch!(&mut self.controller, inner => inner.on_feedback(&feedback));
        let rate = dispatch!(&self.controller, inner => inner.pacing_rate());
        self.pacer.set_rate(now, rate);
    }

    /// Records that the link answers again at the same address after a silence.
    pub fn on_outage_end(&mut self, _now: Instant) {
        // Delivery rate samples that span the silence understate the link.
        self.on_app_limited();
    }

    /// The state for this link at a new address, with nothing in flight. Only a change of the port
    /// keeps the controller's state (RFC 9000 section 9.4).
    pub fn inherit(&self, now: Instant, port_only: bool) -> Self {
        if !port_only {
            return Self::new(self.algorithm, now);
        }
        let mut inherited = self.clone();
        inherited.sampler.bytes_in_flight = 0;
        inherited.on_outage_end(now);
        inherited
    }

    /// The bytes that are neither acknowledged, lost nor discarded.
    pub fn bytes_in_flight(&self) -> u64 {
        self.sampler.bytes_in_flight
    }

    /// The limit of `bytes_in_flight`.
    pub fn window(&self) -> u64 {
        dispatch!(&self.controller, inner => inner.window()) as u64
    }

    /// The estimated capacity in bytes per second, above zero.
    pub fn rate(&self) -> u64 {
        (dispatch!(&self.controller, inner => inner.rate()) as u64).max(1)
    }

    /// The recent share of lost packets.
    pub fn loss_rate(&self) -> f32 {
        self.sampler.loss_rate
    }
}
