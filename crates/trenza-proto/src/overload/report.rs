//! The queueing delay that a worker reports. It has to be ahead of the measurements: every link that
//! takes the queue for a failure adds its probes and retransmissions to it.

use std::time::Duration;

use super::meter::Measurement;
use crate::Instant;
use crate::link::REPORT_LIFETIME;

/// The most by which a growing queue is reported longer than it was measured.
const MAX_EXTRAPOLATION: Duration = Duration::from_millis(200);
/// The longest queue that is presumed after a pause.
const MAX_PRESUMED_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Report {
    pub(super) queue_delay: Duration,
    /// Until when packets carry the report.
    pub(super) end_time: Instant,
    /// After a pause: until when `queue_delay` is valid without a sample.
    presumption_end: Instant,
}

impl Report {
    /// Input has accumulated during the pause, and the first sample has to pass through that queue.
    pub(super) fn presume_queue(&mut self, now: Instant, pause: Duration) {
        self.queue_delay = pause.min(MAX_PRESUMED_DELAY).max(self.queue_delay);
        self.presumption_end = now + 2 * MAX_PRESUMED_DELAY;
        self.end_time = self.presumption_end;
    }

    /// A shared queue is no longer than any one link's `delay`.
    pub(super) fn bound_presumption(&mut self, now: Instant, delay: Duration) {
        if now < self.presumption_end {
            self.queue_delay = self.queue_delay.min(delay);
        }
    }

    pub(super) fn on_queue_formed(&mut self, now: Instant, delay: Duration) {
        self.queue_delay = self.queue_delay.max(MAX_EXTRAPOLATION.min(2 * delay));
        self.extend_lifetime(now);
    }

    /// The round's samples entered the queue `queue_delay` ago, and it has grown since.
    pub(super) fn extrapolate_queue(&mut self, round: Measurement, previous_delay: Duration) {
        let growth = round.queue_delay.saturating_sub(previous_delay);
        let growth_rate = growth.div_duration_f32(round.duration).min(1.0);
        let extrapolation = round.queue_delay.mul_f32(2.0 * growth_rate);
        self.queue_delay = round.queue_delay + extrapolation.min(MAX_EXTRAPOLATION);
    }

    /// Lowers `queue_delay` gradually, since one round may have too few samples to show the queue.
    pub(super) fn decay_delay(&mut self, now: Instant, round_duration: Duration) {
        if self.presumption_end <= now {
            self.queue_delay = self.queue_delay.saturating_sub(round_duration) / 2;
        }
    }

    pub(super) fn extend_lifetime(&mut self, now: Instant) {
        self.end_time = self.end_time.max(now + REPORT_LIFETIME);
    }
}
