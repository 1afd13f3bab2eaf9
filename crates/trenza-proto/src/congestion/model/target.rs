//! The queue that the sender aims for: enough to keep the link busy and to measure it, and more
//! while a queue of that size fails to form, which means that the link has become faster.

use super::baseline::{Baseline, Margin};
use super::{ModelState, Observation};
use crate::Instant;
use crate::congestion::{ACK_INTERVAL, PACKET_SIZE, count_seconds};

/// The target on a link without noise. It keeps the link busy when a timer is late.
pub const MIN_QUEUE: f32 = 0.0025;
/// The target grows by the noise, up to this. A radio link that transmits in bursts needs that queue
/// to fill them.
const MAX_NOISE_QUEUE: f32 = 0.04;
/// A probe adds at most `PROBE_RTT_SHARE` of the RTT, within these bounds, plus `PROBE_NOISE`. That
/// bounds the overshoot, at start-up too.
const PROBE_BOUNDS: (f32, f32) = (0.016, 0.1);
const PROBE_RTT_SHARE: f32 = 0.25;
const PROBE_NOISE: Margin = Margin(0.0, 1.6);
/// The first probe adds this share of the base target. Each further one doubles.
const FIRST_PROBE_SHARE: f32 = 0.5;
const ERRATIC_FIRST_PROBE_SHARE: f32 = 2.0;
/// If a round measures less than the first share of the predicted queue, the probe grows. If it
/// measures more than the second, the probe ends.
const SPARE_SHARE: f32 = 0.33;
const FULL_SHARE: f32 = 0.55;
/// The probe also ends when one sample shows this share of it, plus `PROBE_END`.
const PROBE_END_SHARE: f32 = 0.7;
const PROBE_END: Margin = Margin(0.0, 1.5);
/// A queue below this multiple of the base target is settled.
const SETTLED_FACTOR: f32 = 1.5;
/// A real queue shrinks to its target in fewer rounds.
const MAX_EXCESS_ROUNDS: u8 = 3;
/// A queue is long if it exceeds this multiple of the base target by a packet.
const LONG_QUEUE_FACTOR: f32 = 2.0;

pub fn compute_base_target(baseline: &Baseline) -> f32 {
    MIN_QUEUE + baseline.noise().min(MAX_NOISE_QUEUE) + baseline.timer_allowance
}

/// The seconds of queue that the sender does not build while its estimate of `rate` is right.
pub fn compute_long_queue(baseline: &Baseline, rate: f32) -> f32 {
    LONG_QUEUE_FACTOR * compute_base_target(baseline) + PACKET_SIZE / rate
}

#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// Seconds above the base target. At start-up it is infinite, which means the most allowed.
    probe: f32,
    /// The latest RTT without the queue ahead. Unlike the baseline, it includes a queue on the way back.
    feedback_delay: f32,
    round_start: Instant,
    /// The sums over the samples since the last decision.
    predicted_sum: f32,
    measured_sum: f32,
    sample_count: u8,
    /// The rounds since the queue was settled, if it is not.
    excess_rounds: Option<u8>,
}

impl Target {
    pub fn new(now: Instant) -> Self {
        Self {
            probe: f32::INFINITY,
            feedback_delay: 0.0,
            round_start: now,
            predicted_sum: 0.0,
            measured_sum: 0.0,
            sample_count: 0,
            excess_rounds: None,
        }
    }

    /// The target in seconds.
    pub fn compute(&self, baseline: &Baseline) -> f32 {
        compute_base_target(baseline) + self.probe.min(self.compute_max_probe(baseline))
    }

    fn compute_max_probe(&self, baseline: &Baseline) -> f32 {
        let rtt = baseline.rtt().max(self.feedback_delay);
        (rtt * PROBE_RTT_SHARE).clamp(PROBE_BOUNDS.0, PROBE_BOUNDS.1)
            + PROBE_NOISE.compute(baseline.noise())
    }

    pub fn is_probing(&self) -> bool {
        self.probe > 0.0
    }

    pub fn is_settled(&self) -> bool {
        self.excess_rounds.is_none()
    }

    /// Whether an excess has outlasted the sender's attempts to drain it. It then counts anew.
    pub fn take_persistent_excess(&mut self) -> bool {
        let is_persistent = self.excess_rounds >= Some(MAX_EXCESS_ROUNDS);
        if is_persistent {
            self.excess_rounds = Some(0);
        }
        is_persistent
    }

    /// Without `has_headroom`, loss limits the rate and a probe would only add to it.
    pub fn add_observation(
        &mut self,
        now: Instant,
        observation: Observation,
        state: ModelState,
        baseline: &Baseline,
        has_headroom: bool,
    ) {
        self.feedback_delay =
            count_seconds(observation.send_time, now) - observation.queue.max(0.0) - ACK_INTERVAL;
        let (base, max_probe) = (
            compute_base_target(baseline),
            self.compute_max_probe(baseline),
        );
        let end_queue = base
            + PROBE_END_SHARE * self.probe.min(max_probe)
            + PROBE_END.compute(baseline.noise());
        if observation.filtered_queue > end_queue || !has_headroom {
            self.probe = 0.0;
        }
        let is_round_end = observation.send_time >= self.round_start;
        self.excess_rounds = (observation.filtered_queue >= SETTLED_FACTOR * base).then(|| {
            self.excess_rounds
                .unwrap_or(0)
                .saturating_add(is_round_end.into())
        });
        // A packet without a predicted queue does not measure spare capacity.
        if state.predicted_queue > base / 3.0 {
            self.predicted_sum += state.predicted_queue;
            self.measured_sum += observation.queue;
            self.sample_count = self.sample_count.saturating_add(1);
        }
        if !is_round_end {
            return;
        }
        self.round_start = now;
        if baseline.is_enough_samples(self.sample_count) {
            let share = self.measured_sum / self.predicted_sum;
            if share < SPARE_SHARE && has_headroom {
                let first_share = if baseline.is_erratic() {
                    ERRATIC_FIRST_PROBE_SHARE
                } else {
                    FIRST_PROBE_SHARE
                };
                self.probe = (2.0 * self.probe + first_share * base).min(max_probe);
            } else if share > FULL_SHARE {
                self.probe = 0.0;
            }
            (self.predicted_sum, self.measured_sum, self.sample_count) = (0.0, 0.0, 0);
        }
    }
}
