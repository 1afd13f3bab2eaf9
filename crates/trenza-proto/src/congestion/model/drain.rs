//! Empties the queue periodically, so that the baseline can be measured under load.
//!
//! The sender pauses for the length of the queue plus a margin of about a millisecond, and then goes
//! on at the full rate. The link idles only for the margin.

use super::baseline::{Baseline, BaselineChange, Margin};
use crate::Instant;
use crate::congestion::{PACKET_SIZE, count_seconds, offset_instant};

/// The time between drains: at least this many seconds and this many RTTs.
const PERIOD: f32 = 1.5;
const PERIOD_RTTS: f32 = 4.5;
/// How long the queue stays empty: enough for the samples of one measurement.
const DURATION: Margin = Margin(0.025, 14.0);
const MARGIN: Margin = Margin(0.0012, 0.45);
/// The margin includes this share of the baseline's elevation, which may be a queue that two of
/// these senders each take for the other's.
const ELEVATION_SHARE: f32 = 0.3;
/// Bounds the gap in delivery.
const MAX_MARGIN: f32 = 0.025;
/// The same bound while other flows share the queue. It is within a video frame's usual deadline.
const MAX_YIELD_MARGIN: f32 = 0.3;
/// A baseline that is this far above the minimum may be the flight of a detour, which became a queue at its end.
const MIN_HIDDEN_QUEUE: f32 = 0.1;
/// A drain has found such a queue if the baseline falls by this share of the margin.
const HIDDEN_QUEUE_FALL: f32 = 1.0 / 3.0;
/// After this many seconds plus the longest and the latest RTT, no queue of this sender's can be left.
const TIMEOUT: f32 = 0.2;

#[derive(Clone, Copy, Debug)]
pub struct Drain {
    start: Instant,
    /// `Instant::NEVER` until the modelled queue is empty.
    end: Instant,
    margin: f32,
    /// The longest RTT since `start`.
    peak_rtt: f32,
    latest_rtt: f32,
    /// The baseline after the latest measurement.
    baseline_rtt: f32,
}

impl Default for Drain {
    fn default() -> Self {
        Self {
            start: Instant::NEVER,
            end: Instant::NEVER,
            margin: MARGIN.0,
            peak_rtt: 0.0,
            latest_rtt: 0.0,
            baseline_rtt: 0.0,
        }
    }
}

impl Drain {
    /// The negative target queue, during a drain.
    pub fn get_target(&self, now: Instant) -> Option<f32> {
        (self.start..self.end)
            .contains(&now)
            .then_some(-self.margin)
    }

    pub fn add_sample(&mut self, now: Instant, rtt: f32) {
        self.latest_rtt = rtt;
        self.peak_rtt = if now < self.start {
            rtt
        } else {
            self.peak_rtt.max(rtt)
        };
    }

    /// The age of the drain at `time`, in multiples of the time in which this sender's queue empties.
    pub fn count_timeouts(&self, time: Instant) -> f32 {
        count_seconds(self.start.min(time), time) / (TIMEOUT + self.peak_rtt + self.latest_rtt)
    }

    pub fn restart(&mut self, start: Instant) {
        (self.start, self.end) = (start, Instant::NEVER);
    }

    pub fn start_early(&mut self, now: Instant) {
        self.start = self.start.min(now);
    }

    pub fn postpone(&mut self, now: Instant, baseline: &Baseline) {
        self.restart(offset_instant(now, compute_period(baseline)));
    }

    pub fn on_empty_queue(&mut self, now: Instant, baseline: &Baseline, rate: f32) {
        if now >= self.start && self.end == Instant::NEVER {
            let duration = DURATION.compute(baseline.noise()) + (self.margin - MAX_MARGIN).max(0.0);
            self.end = offset_instant(now, duration + PACKET_SIZE / rate);
        }
    }

    /// Repeats a drain that gave too few samples for a measurement. Its timeout is not restarted while a
    /// long queue remains.
    pub fn on_acknowledged(&mut self, now: Instant, send_time: Instant, has_long_queue: bool) {
        if send_time >= self.end {
            self.restart(if has_long_queue { self.start } else { now });
        }
    }

    pub fn on_baseline_change(
        &mut self,
        now: Instant,
        finding: BaselineChange,
        baseline: &Baseline,
        rate: f32,
        is_yielding: bool,
    ) {
        let elevation = baseline.compute_elevation(baseline.delay(), rate);
        let mut margin = MARGIN.compute(baseline.noise()) + ELEVATION_SHARE * elevation;
        let fall = std::mem::replace(&mut self.baseline_rtt, baseline.rtt()) - baseline.rtt();
        let has_hidden_queue = elevation > MIN_HIDDEN_QUEUE
            && fall > HIDDEN_QUEUE_FALL * self.margin
            && !is_yielding
            && !baseline.is_erratic();
        match finding {
            // At one `MAX_MARGIN` in each period, that queue would last for many seconds.
            BaselineChange::Lowered if has_hidden_queue => {
                self.margin = elevation.min(MAX_YIELD_MARGIN);
                return self.restart(now);
            }
            BaselineChange::Unchanged | BaselineChange::Raised | BaselineChange::Erratic => {
                self.postpone(now, baseline)
            }
            BaselineChange::Higher => self.restart(self.start.min(now)),
            BaselineChange::Lowered => {
                margin = margin.max(2.0 * self.margin);
                self.postpone(now, baseline);
            }
        }
        self.margin = margin.min(MAX_MARGIN);
        if is_yielding {
            // Senders that add their targets to each other's queue would raise it without limit.
            self.margin = self.margin.max(elevation.min(MAX_YIELD_MARGIN));
        }
    }
}

fn compute_period(baseline: &Baseline) -> f32 {
    PERIOD.max(PERIOD_RTTS * baseline.rtt())
}
