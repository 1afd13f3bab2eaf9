//! Hides a large jitter from the model.
//!
//! Packets that keep their order wait for each other, so their delay approaches the jitter's maximum as the rate grows.
//! That looks like a queue, although the link has room. The way back does not depend on this sender's rate, so it shows
//! the jitter's range. If both directions vary, every delay within that range counts as its maximum.
//! See `journal/jitter-collapsed-the-rate.md`.

use crate::Instant;
use crate::congestion::filter::WindowedMinimum;

/// The seconds of jitter in one direction that the baseline absorbs by itself, and the most that is hidden.
const MIN_RANGE: f32 = 0.045;
const MAX_RANGE: f32 = 0.3;
/// The range is this multiple of the mean delay on the way back.
const RETURN_EXCESS_FACTOR: f32 = 1.3;
/// A queue changes little between samples, so these multiples of each direction's mean step limit the range.
const RETURN_STEP_FACTOR: f32 = 3.0;
const FORWARD_STEP_FACTOR: f32 = 8.0;
/// A longer step is a stall or another route.
const MAX_STEP: f32 = 0.1;
const MEAN_SAMPLE_COUNT: f32 = 64.0;
/// Each change of the range looks like another route, so it follows only estimates outside these multiples.
const RISE_FACTOR: f32 = 1.25;
const FALL_FACTOR: f32 = 0.1;
/// With more large packets received for each sample, the delay on the way back may be the peer's own queue.
const MAX_RETURN_LOAD: f32 = 0.03;
/// One burst, or the new count of a rebound link, must not outlast many samples.
const MAX_COUNTED_PACKETS: u16 = 4;
const MINIMUM_PERIOD: f32 = 10.0;

/// An RTT sample in seconds.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Without `return_excess`.
    pub rtt: f32,
    pub return_excess: f32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Jitter {
    previous: Option<Sample>,
    /// Moving averages for one sample.
    return_excess: f32,
    return_step: f32,
    forward_step: f32,
    return_load: f32,
    large_packet_count: u16,
    /// The seconds that are hidden in each direction.
    range: f32,
    /// The start of the range. A high rate raises the recent minimum, so that replaces it only beyond the range.
    least_rtt: f32,
    minimum: WindowedMinimum,
}

fn update_mean(mean: &mut f32, value: f32) {
    *mean += (value - *mean) / MEAN_SAMPLE_COUNT;
}

impl Jitter {
    /// Takes the wrapping `total_count` of the large packets that the link has received, at a sample.
    pub fn record_return_load(&mut self, total_count: u16) {
        let previous = std::mem::replace(&mut self.large_packet_count, total_count);
        update_mean(
            &mut self.return_load,
            total_count
                .wrapping_sub(previous)
                .min(MAX_COUNTED_PACKETS)
                .into(),
        );
    }

    /// Returns `sample` as on a link whose jitter is always at its maximum.
    pub fn filter_sample(&mut self, now: Instant, sample: Sample) -> Sample {
        self.minimum.update(now, sample.rtt, MINIMUM_PERIOD);
        let minimum = self.minimum.get().unwrap_or(sample.rtt);
        if !(self.least_rtt..=self.least_rtt + self.range).contains(&minimum) {
            self.least_rtt = minimum;
        }
        self.update_range(sample);
        Sample {
            rtt: sample.rtt.max(self.least_rtt + self.range) + self.range,
            return_excess: (sample.return_excess - self.range).max(0.0),
        }
    }

    fn update_range(&mut self, sample: Sample) {
        let previous = self.previous.replace(sample).unwrap_or(sample);
        // A delay beyond any range is a queue, and its steps are the packets that enter and leave it.
        let is_queued = sample.return_excess.max(sample.rtt - self.least_rtt) > MAX_RANGE;
        let measure_step = |change: f32| change.abs().min(MAX_STEP) * f32::from(!is_queued);
        let return_step = measure_step(sample.return_excess - previous.return_excess);
        update_mean(&mut self.return_step, return_step);
        update_mean(
            &mut self.forward_step,
            measure_step(sample.rtt - previous.rtt),
        );
        update_mean(&mut self.return_excess, sample.return_excess.min(MAX_RANGE));
        let estimate = (RETURN_EXCESS_FACTOR * self.return_excess)
            .min(RETURN_STEP_FACTOR * self.return_step)
            .min(FORWARD_STEP_FACTOR * self.forward_step)
            .min(MAX_RANGE);
        let has_risen = estimate > MIN_RANGE.max(RISE_FACTOR * self.range)
            && self.return_load < MAX_RETURN_LOAD;
        if has_risen || estimate < FALL_FACTOR * self.range {
            self.range = if estimate > MIN_RANGE { estimate } else { 0.0 };
        }
    }
}
