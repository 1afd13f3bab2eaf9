//! Detects other flows in the bottleneck queue, and either yields to them or hands control to CUBIC.
//!
//! The sign of such flows is a baseline that rises again and again. A new route raises it once.

use super::baseline::{Baseline, BaselineChange, Delay, Margin};
use crate::Instant;
use crate::congestion::cubic::Cubic;
use crate::congestion::{Controller, Feedback, PACKET_SIZE, offset_instant};

/// Only measurements that are this far above the minimum RTT and its jitter are evidence.
const MIN_ELEVATION: Margin = Margin(0.016, 4.0);
/// CUBIC takes over at this score. A raised baseline adds 1, and one near the minimum takes 1 away.
const SCORE_LIMIT: f32 = 4.5;
/// A sender that may not compete yields above this score.
const YIELD_SCORE: f32 = 2.0;
/// A change of less than one packet plus this share of the elevation is no evidence.
const LEVEL_SHARE: f32 = 0.02;
/// What an inconclusive measurement adds, or a steady one takes away.
const WEAK_EVIDENCE: f32 = 0.22;
/// The first period under CUBIC also needs a rate below this share of its peak.
const MAX_YIELDED_SHARE: f32 = 0.8;
/// CUBIC's turn lasts at least this many seconds and this many RTTs. A drain then shows whether the
/// other flow is still there.
const TURN: f32 = 4.0;
const TURN_RTTS: f32 = 20.0;
/// A turn outlasts a transfer in the opposite direction by an RTT and this many seconds.
const RETURN_LOAD_TURN: f32 = 1.0;
/// CUBIC takes minutes to reach a fair share of a deep queue, so it starts at half the earlier rate. The
/// link may have become slower too, so that is at most this multiple of the present rate.
const MAX_START_FACTOR: f32 = 5.0;

#[derive(Clone, Debug, Default)]
pub struct Competition {
    /// Whether CUBIC may take over. Otherwise the sender yields.
    may_compete: bool,
    score: f32,
    /// The highest rate since the suspicion arose.
    peak_rate: f32,
    /// The baseline after the latest conclusive measurement, even if a turn has reset it since.
    level: Delay,
    /// Kept between turns, so that a check for the other flow does not cost the window.
    cubic: Option<Box<Cubic>>,
    /// The end of CUBIC's turn, while it has control.
    turn_end: Option<Instant>,
}

impl Competition {
    pub fn new(may_compete: bool) -> Self {
        Self {
            may_compete,
            ..Self::default()
        }
    }

    pub fn may_compete(&self) -> bool {
        self.may_compete
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.may_compete);
    }

    /// Whether drains have to be deep enough to empty a queue that several of these senders share.
    pub fn is_yielding(&self) -> bool {
        !self.may_compete && self.score > YIELD_SCORE
    }

    pub fn get_active_cubic(&self) -> Option<&Cubic> {
        self.turn_end.and(self.cubic.as_deref())
    }

    /// Whether CUBIC has had control since the other flow was first detected.
    pub fn is_established(&self) -> bool {
        self.cubic.is_some()
    }

    pub fn is_suspected(&self) -> bool {
        self.score > 0.0
    }

    pub fn on_baseline_change(
        &mut self,
        feedback: &Feedback,
        finding: BaselineChange,
        baseline: &Baseline,
        current_rate: f32,
        settled_rate: f32,
    ) {
        let rate = current_rate.max(settled_rate);
        let (measured, noise) = (baseline.last_measurement(), baseline.noise());
        let elevation = baseline.compute_elevation(measured, rate);
        // On a slow link, one packet that the model has missed looks like a rise. After a turn, so
        // does the return to a longer route's delay.
        let is_level = measured.subtract(self.level, rate).abs()
            < PACKET_SIZE / rate + LEVEL_SHARE * elevation;
        if finding != BaselineChange::Higher {
            self.level = baseline.delay();
        }
        let finding = match finding {
            BaselineChange::Higher | BaselineChange::Raised if is_level => {
                BaselineChange::Unchanged
            }
            _ => finding,
        };
        self.score += match (finding, elevation > MIN_ELEVATION.compute(noise)) {
            (BaselineChange::Raised, true) => 1.0,
            (BaselineChange::Higher, true) => WEAK_EVIDENCE,
            (BaselineChange::Raised | BaselineChange::Higher, false) => 0.0,
            (
                BaselineChange::Unchanged | BaselineChange::Lowered | BaselineChange::Erratic,
                true,
            ) => -WEAK_EVIDENCE,
            (
                BaselineChange::Unchanged | BaselineChange::Lowered | BaselineChange::Erratic,
                false,
            ) => -1.0,
        };
        self.peak_rate = self.peak_rate.max(rate);
        self.score = self.score.min(SCORE_LIMIT);
        // A sender that keeps its rate gains nothing from CUBIC, which would only fill the queue.
        let is_needed = self.is_established() || current_rate < MAX_YIELDED_SHARE * self.peak_rate;
        if self.score <= 0.0 {
            self.reset();
        } else if self.may_compete
            && self.score == SCORE_LIMIT
            && finding == BaselineChange::Raised
            && is_needed
        {
            let (now, rtt) = (feedback.now, feedback.smoothed_rtt);
            let rate = (self.peak_rate / 2.0).clamp(rate, MAX_START_FACTOR * rate);
            self.cubic
                .get_or_insert_with(|| Box::new(Cubic::new(now, rate * rtt)));
            self.turn_end = Some(offset_instant(now, TURN.max(TURN_RTTS * rtt)));
        }
    }

    /// Starts or extends a short turn if the RTT shows a queue, which may be on the way back.
    /// A sender that `is_probing` does not wait for that queue, behind which slow start takes seconds.
    pub fn on_return_load(
        &mut self,
        feedback: &Feedback,
        baseline: &Baseline,
        rate: f32,
        is_probing: bool,
    ) {
        let (now, rtt) = (feedback.now, feedback.smoothed_rtt);
        if !is_probing && rtt < feedback.min_rtt + MIN_ELEVATION.compute(baseline.noise()) {
            return;
        }
        if self.turn_end.is_none() {
            self.reset();
            // The rate estimate lags a round trip, in which a probe doubles its flight.
            let probed_window = if is_probing {
                2.0 * feedback.count_prior_flight()
            } else {
                0.0
            };
            self.cubic = Some(Box::new(Cubic::new(now, probed_window.max(rate * rtt))));
        }
        self.turn_end = Some(offset_instant(now, RETURN_LOAD_TURN + rtt));
    }

    /// Passes `feedback` to CUBIC during its turn. Returns whether the turn has ended.
    pub fn advance_turn(&mut self, feedback: &Feedback) -> bool {
        if let Some(cubic) = &mut self.cubic {
            cubic.on_feedback(feedback);
        }
        self.turn_end.take_if(|end| feedback.now >= *end).is_some()
    }
}
