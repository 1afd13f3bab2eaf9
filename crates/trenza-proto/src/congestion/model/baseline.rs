//! The RTT of a packet that meets none of this sender's packets in the queue.
//!
//! The minimum RTT is not that value: jitter raises the usual RTT above it, and more so under load,
//! because packets that keep their order wait for each other. So the baseline is the mean RTT of
//! packets that were sent into an empty modelled queue.

use crate::Instant;
use crate::congestion::filter::WindowedMinimum;
use crate::congestion::{INITIAL_RTT, count_seconds};

const MINIMUM_PERIOD: f32 = 10.0;
/// On an erratic link, the minimum RTT of one to two periods is attributed to the route. A period lasts at
/// least this many seconds, and this many of those RTTs.
const RECENT_PERIOD: f32 = 1.5;
const RECENT_PERIOD_RTTS: f32 = 2.0;
/// The least and the most samples in the moving average of the noise.
const NOISE_SAMPLE_COUNTS: (u8, u8) = (4, 32);
/// How far one sample can raise the noise, so that a stall or a step of the delay is not counted as noise.
const NOISE_GROWTH: Margin = Margin(0.002, 3.0);
/// How far jitter can raise the baseline above the minimum, and at most.
const JITTER: Margin = Margin(0.002, 7.0);
const MAX_JITTER: f32 = 0.028;
/// A sample this far below the baseline moves it by `LOW_SAMPLE_GAIN`, even outside a measurement.
const LOW_SAMPLE: Margin = Margin(0.0, 2.75);
const LOW_SAMPLE_GAIN: f32 = 0.35;
/// A measurement within this of the baseline agrees with it, and moves it by `MEASUREMENT_GAIN`.
const TOLERANCE: Margin = Margin(0.0008, 0.65);
const MEASUREMENT_GAIN: f32 = 0.3;
/// A mean needs one more sample for each this much noise.
const NOISE_PER_SAMPLE: f32 = 0.0007;
const MAX_MEAN_SAMPLES: f32 = 5.0;
/// An erratic link changes before a longer mean is complete.
const ERRATIC_MEAN_SAMPLES: f32 = 2.0;
/// Two samples are enough to measure an elevation of this size.
const OBVIOUS_ELEVATION: Margin = Margin(0.0, 10.0);
/// The baseline does not follow a delay that changes by more than this many seconds per second.
const MAX_SLOPE: f32 = 0.02;
/// A rise of this many seconds may be a queue that the model missed because the rate fell.
const LARGE_RISE: f32 = 0.03;
/// An RTT below this share of the baseline, beyond any jitter, belongs to another route.
const SHORTER_ROUTE_SHARE: f32 = 0.85;
/// More noise than this comes from a radio link that stalls, not from jitter.
const ERRATIC_NOISE: f32 = 0.007;
/// The burst allowance is this multiple of the noise above `BURST_NOISE` (journal/video-on-traces.md).
const BURST_FACTOR: f32 = 8.0;
const BURST_NOISE: f32 = 0.005;
const MAX_BURST_ALLOWANCE: f32 = 0.12;

/// A threshold: seconds, plus a multiple of the noise.
#[derive(Clone, Copy, Debug)]
pub struct Margin(pub f32, pub f32);

impl Margin {
    pub fn compute(self, noise: f32) -> f32 {
        self.0 + self.1 * noise
    }
}

/// An RTT with the size of its packet, whose transmission time it includes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    pub rtt: f32,
    pub size: f32,
}

impl Delay {
    /// How much longer this is than `other`, apart from transmission at `rate`.
    pub fn subtract(self, other: Self, rate: f32) -> f32 {
        self.rtt - other.rtt - (self.size - other.size) / rate
    }

    fn move_toward(&mut self, other: Self, gain: f32) {
        self.rtt += (other.rtt - self.rtt) * gain;
        self.size += (other.size - self.size) * gain;
    }
}

/// How a measurement compares with the baseline.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BaselineChange {
    Unchanged,
    /// The baseline included a queue, and may still do so.
    Lowered,
    /// Another measurement has to confirm it.
    Higher,
    /// The baseline has risen sharply, and the link's delay is too noisy to identify the cause.
    Erratic,
    /// What looked like this sender's queue was not.
    Raised,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Baseline {
    delay: Delay,
    noise: f32,
    /// The seconds that the sender's late timers add to the target queue, as `noise` does for the link.
    pub timer_allowance: f32,
    minimum: WindowedMinimum,
    recent_minimum: WindowedMinimum,
    sample_count: u8,
    previous_sample: Delay,
    previous_prediction: f32,
    /// The mean of the measurement in progress.
    pending: Delay,
    pending_count: u8,
    last_measurement: Delay,
    last_measurement_time: Instant,
    /// When a measurement last showed a large rise.
    last_rise: Instant,
    /// Low samples have moved `delay` by this much since the last measurement.
    recent_decrease: f32,
}

impl Baseline {
    /// Starts from the `rtt` of a handshake or probe, whose packets are small.
    pub fn new(now: Instant, rtt: f32) -> Self {
        let delay = Delay { rtt, size: 0.0 };
        let mut baseline = Self {
            delay,
            previous_sample: delay,
            last_measurement: delay,
            ..Self::default()
        };
        baseline.minimum.update(now, rtt, MINIMUM_PERIOD);
        baseline
    }

    pub fn has_sample(&self) -> bool {
        self.delay.rtt > 0.0
    }

    pub fn rtt(&self) -> f32 {
        if self.has_sample() {
            self.delay.rtt
        } else {
            INITIAL_RTT
        }
    }

    pub fn delay(&self) -> Delay {
        self.delay
    }

    pub fn last_measurement(&self) -> Delay {
        self.last_measurement
    }

    /// The mean difference between successive RTT samples that the model does not explain.
    pub fn noise(&self) -> f32 {
        self.noise
    }

    pub fn is_erratic(&self) -> bool {
        self.noise > ERRATIC_NOISE
    }

    /// The seconds by which a link that transmits in bursts is controlled by its window, not its queue.
    pub fn compute_burst_allowance(&self) -> f32 {
        (BURST_FACTOR * (self.noise - BURST_NOISE)).clamp(0.0, MAX_BURST_ALLOWANCE)
    }

    /// Whether the mean of `count` samples is accurate enough to act on.
    pub fn is_enough_samples(&self, count: u8) -> bool {
        let max_count = if self.is_erratic() {
            ERRATIC_MEAN_SAMPLES
        } else {
            MAX_MEAN_SAMPLES
        };
        f32::from(count) >= (1.0 + self.noise / NOISE_PER_SAMPLE).min(max_count)
    }

    /// The part of `sample` that is queueing delay or noise.
    pub fn compute_queue(&self, sample: Delay, rate: f32) -> f32 {
        // `rate` may be far too low, which would exaggerate the baseline's transmission time. The
        // minimum may have expired behind a long queue, which must not hide that queue.
        sample
            .subtract(self.delay, rate)
            .min(sample.rtt - self.get_minimum().min(self.delay.rtt))
    }

    /// How far `delay` is above the minimum RTT, beyond what jitter explains.
    pub fn compute_elevation(&self, delay: Delay, rate: f32) -> f32 {
        (delay.rtt - delay.size / rate - self.get_minimum() - self.compute_jitter()).max(0.0)
    }

    /// Adds a `sample` for which the model had predicted a queue of `prediction` seconds.
    pub fn add_sample(
        &mut self,
        now: Instant,
        sample: Delay,
        prediction: f32,
        rate: f32,
        keeps_minimum: bool,
    ) {
        let period = if keeps_minimum {
            f32::INFINITY
        } else {
            MINIMUM_PERIOD
        };
        self.minimum.update(now, sample.rtt, period);
        let recent_period = RECENT_PERIOD.max(RECENT_PERIOD_RTTS * sample.rtt);
        self.recent_minimum.update(now, sample.rtt, recent_period);
        let change = sample.subtract(self.previous_sample, rate);
        let unexplained = change - (prediction - self.previous_prediction);
        // Either correction may be wrong while the rate is, so the smallest difference counts.
        let difference = [change, unexplained, sample.rtt - self.previous_sample.rtt]
            .into_iter()
            .fold(NOISE_GROWTH.compute(self.noise), |least, value| {
                least.min(value.abs())
            });
        let (min_count, max_count) = NOISE_SAMPLE_COUNTS;
        self.sample_count = (self.sample_count + 1).min(max_count);
        self.noise += (difference - self.noise) / f32::from(self.sample_count.max(min_count));
        (self.previous_sample, self.previous_prediction) = (sample, prediction);
        if sample.subtract(self.delay, rate) < -LOW_SAMPLE.compute(self.noise) {
            self.recent_decrease += LOW_SAMPLE_GAIN * self.delay.subtract(sample, rate);
            self.delay.move_toward(sample, LOW_SAMPLE_GAIN);
        }
    }

    /// Whether a packet sent at `send_time` left after the last large rise was known. Earlier ones
    /// may have met the same queue, so they cannot confirm the rise.
    pub fn can_confirm_rise(&self, send_time: Instant) -> bool {
        send_time >= self.last_rise
    }

    /// Adds a `sample` that met an empty modelled queue. Enough of them complete a measurement.
    /// With `follows_slope`, the baseline follows a growing delay, such as a loss-based flow's queue.
    pub fn add_empty_sample(
        &mut self,
        now: Instant,
        sample: Delay,
        rate: f32,
        follows_slope: bool,
    ) -> Option<BaselineChange> {
        self.pending_count += 1;
        self.pending
            .move_toward(sample, f32::from(self.pending_count).recip());
        let is_obvious = self.pending_count >= 2
            && self.compute_elevation(self.pending, rate) > OBVIOUS_ELEVATION.compute(self.noise);
        if !is_obvious && !self.is_enough_samples(self.pending_count) {
            return None;
        }
        self.pending_count = 0;
        let previous = std::mem::replace(&mut self.last_measurement, self.pending);
        if self.compute_queue(self.pending, rate) > LARGE_RISE {
            self.last_rise = now;
        }
        let elapsed = count_seconds(std::mem::replace(&mut self.last_measurement_time, now), now);
        // The delay of a new route is constant. One that keeps growing may be this sender's queue, on a
        // link that has become slower than an application-limited flow.
        let max_change = if follows_slope {
            elapsed
        } else {
            MAX_SLOPE * elapsed.min(RECENT_PERIOD)
        };
        Some(self.apply_measurement(self.pending, previous, max_change, rate))
    }

    /// Whether `rtt` is a new minimum that is far below a settled baseline.
    pub fn is_shorter_route(&self, rtt: f32, is_yielding: bool) -> bool {
        // After a detour, the long-term minimum still belongs to the route that returns. A radio link's
        // stalls and another flow's queue set a new recent one all the time.
        let minimum = match self.is_erratic() || is_yielding {
            true => self.minimum,
            false => self.recent_minimum,
        };
        minimum.get().is_some_and(|minimum| rtt < minimum)
            && rtt < SHORTER_ROUTE_SHARE * self.last_measurement.rtt - MAX_JITTER
            && self.sample_count == NOISE_SAMPLE_COUNTS.1
    }

    /// Forgets the part of the baseline that was another sender's queue.
    pub fn reset_to_minimum(&mut self) {
        self.delay.rtt = self
            .delay
            .rtt
            .min(self.get_minimum() + self.compute_jitter() / 2.0);
        self.last_measurement = self.delay;
        self.pending_count = 0;
    }

    /// Follows a known rise of every sample by `seconds`.
    pub fn add_delay(&mut self, seconds: f32) {
        for delay in [
            &mut self.delay,
            &mut self.previous_sample,
            &mut self.pending,
            &mut self.last_measurement,
        ] {
            delay.rtt += seconds;
        }
    }

    fn get_minimum(&self) -> f32 {
        self.minimum.get().unwrap_or(0.0)
    }

    fn compute_jitter(&self) -> f32 {
        JITTER.compute(self.noise).min(MAX_JITTER)
    }

    /// `measured` confirms an elevated `previous` if they differ by at most `max_change` plus the tolerance.
    fn apply_measurement(
        &mut self,
        measured: Delay,
        previous: Delay,
        max_change: f32,
        rate: f32,
    ) -> BaselineChange {
        let tolerance = TOLERANCE.compute(self.noise);
        let change = self.compute_queue(measured, rate);
        let decrease = std::mem::take(&mut self.recent_decrease) - change;
        if change <= tolerance && decrease > tolerance {
            self.delay = measured;
            return BaselineChange::Lowered;
        }
        if change <= tolerance {
            self.delay.move_toward(measured, MEASUREMENT_GAIN);
            return BaselineChange::Unchanged;
        }
        let is_elevated = self.compute_elevation(measured, rate) > 0.0;
        // `rate` may be wrong, so the smaller difference counts.
        let difference = (measured.rtt - previous.rtt)
            .abs()
            .min(measured.subtract(previous, rate).abs());
        let is_constant = difference <= tolerance + max_change;
        if is_elevated && self.is_erratic() {
            if let Some(rtt) = self
                .recent_minimum
                .get()
                .filter(|rtt| *rtt > self.delay.rtt && is_constant)
            {
                self.delay = Delay { rtt, size: 0.0 };
            }
            return BaselineChange::Erratic;
        }
        if (is_elevated && !is_constant) || self.compute_queue(previous, rate) <= tolerance {
            return BaselineChange::Higher;
        }
        let is_previous_lower = previous.subtract(measured, rate) < 0.0;
        self.delay = if is_previous_lower {
            previous
        } else {
            measured
        };
        BaselineChange::Raised
    }
}
