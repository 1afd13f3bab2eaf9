//! Round-trip time estimation (RFC 9002 section 5).

use std::time::Duration;

use super::filter::WindowedMinimum;
use super::return_delay::ReturnDelay;
use crate::Instant;

/// The minimum RTT covers between one and two periods of this many seconds.
const MINIMUM_PERIOD: f32 = 10.0;

/// The RTT statistics of one link.
#[derive(Clone, Copy, Debug)]
pub struct RttEstimator {
    latest: Duration,
    smoothed: Duration,
    variation: Duration,
    minimum: WindowedMinimum,
    return_delay: ReturnDelay,
    /// The seconds of `latest` that are known to be queueing or jitter on the way back.
    pub(super) return_excess: f32,
    /// The seconds by which the least delay of the way back has stepped at the latest sample, and in all.
    pub(super) return_shift: f32,
    total_return_shift: f32,
}

impl RttEstimator {
    /// An estimator that reports `initial` until its first sample.
    pub fn new(initial: Duration) -> Self {
        Self {
            latest: initial,
            smoothed: initial,
            variation: initial / 2,
            minimum: WindowedMinimum::default(),
            return_delay: ReturnDelay::default(),
            return_excess: 0.0,
            return_shift: 0.0,
            total_return_shift: 0.0,
        }
    }

    /// Adds a `sample`, for which the peer reported `ack_delay`.
    pub fn update(&mut self, now: Instant, sample: Duration, ack_delay: Duration) {
        (self.return_excess, self.return_shift) = (0.0, 0.0);
        let is_first = !self.has_sample();
        self.minimum
            .update(now, sample.as_secs_f32(), MINIMUM_PERIOD);
        // The minimum includes an ACK delay if the peer has delayed every ACK so far. Queue
        // measurements need the delay removed even then.
        self.latest = sample.checked_sub(ack_delay).unwrap_or(sample);
        // Section 5.3 ignores an `ack_delay` that would take the sample below the minimum, which
        // turns a rounding error into a sample 25 ms too long. Clamping keeps the same lower bound.
        let adjusted = self.latest.max(self.min());
        if is_first {
            self.smoothed = sample;
            self.variation = sample / 2;
        } else {
            self.variation = (self.variation * 3 + self.smoothed.abs_diff(adjusted)) / 4;
            self.smoothed = (self.smoothed * 7 + adjusted) / 8;
        }
    }

    /// Adds the peer's receive time of the packet that gave the latest sample.
    pub fn add_receive_time(&mut self, now: Instant, send_time: Instant, timestamp: u32) {
        self.return_excess =
            self.return_delay
                .measure_excess(now, send_time, timestamp, self.latest);
        self.return_shift = self.return_delay.get_shift();
        // The limit forgets a step that the delay has gradually taken back.
        self.total_return_shift = (self.total_return_shift + self.return_shift)
            .clamp(0.0, self.latest.as_secs_f32() / 2.0);
    }

    /// The part of the latest sample that is known to be queueing or jitter on the way back.
    pub(crate) fn get_return_queue(&self) -> Duration {
        Duration::try_from_secs_f32(self.return_excess).unwrap_or_default()
    }

    /// By how much the way back has become longer, whether recently or for good.
    pub(crate) fn get_return_rise(&self) -> Duration {
        Duration::try_from_secs_f32(self.return_excess + self.total_return_shift)
            .unwrap_or_default()
    }

    /// The moving average.
    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// The mean deviation from the moving average.
    pub fn variation(&self) -> Duration {
        self.variation
    }

    /// The latest sample without the peer's ACK delay.
    pub fn latest(&self) -> Duration {
        self.latest
    }

    /// The least recent sample. Old samples expire, so it follows a route change.
    pub fn min(&self) -> Duration {
        self.minimum
            .get()
            .map_or(self.smoothed, Duration::from_secs_f32)
    }

    /// Whether the values are measured.
    pub fn has_sample(&self) -> bool {
        self.minimum.get().is_some()
    }
}
