//! Estimates the bottleneck rate from the spacing of packets at the receiver.
//!
//! It counts bytes sent, not bytes acknowledged, so random loss does not lower it. The exception is
//! a long queue, which may be dropping packets before they use the link.

use super::baseline::{Baseline, Margin};
use super::floor::RateFloor;
use super::lead::Lead;
use super::target::{compute_base_target, compute_long_queue};
use super::{ModelState, Observation};
use crate::congestion::{BYPASS_SHARE, MAX_RANDOM_LOSS, MIN_RTT, PACKET_SIZE, count_seconds};

/// 400 Gbit/s. It keeps the estimate finite whatever the peer reports.
const MAX_RATE: f32 = 5e10;
/// The transmission time of a shorter burst is below the noise of its RTT.
const MIN_BURST_BYTES: f32 = 2.5 * PACKET_SIZE;
/// A queue of this share of the target, and of this many packets, proves that the link was busy.
const BUSY_SHARE: f32 = 0.55;
const BUSY_PACKETS: f32 = 0.1;
/// The margin by which a queue has to outlast a pause, for the link to count as busy throughout.
const CARRY_OVER: Margin = Margin(0.0, 3.0);
const ROUTE_CHANGE: Margin = Margin(0.01, 6.0);
const MAX_JITTER: f32 = 0.04;
/// Packets that arrive this many times faster than the estimate were not spaced by the bottleneck.
const MAX_COMPRESSION: f32 = 200.0;
/// A sender below this share of the estimate expects a long queue to shrink.
const MAX_DRAINING_SHARE: f32 = 0.85;
/// A delay is constant if it changes by less than the first number of seconds within the second.
const MIN_DELAY_CHANGE: f32 = 0.015;
const CONSTANT_DELAY_DURATION: f32 = 0.3;
/// Bytes that are lost beyond this share never raise the estimate: the baseline may hide a full queue.
const MAX_INTERVAL_LOSS: f32 = 0.2;
/// An interval normally lasts this long, and at least one RTT.
const INTERVAL: Margin = Margin(0.03, 22.0);
/// The estimate averages up to this many intervals.
const MAX_WEIGHT: f32 = 5.0;
/// An interval that is this much longer or shorter than predicted shows a change of the rate. The
/// estimate then jumps, and forgets older intervals.
const JUMP_ERROR: Margin = Margin(0.0028, 6.0);
/// A jump of the estimate is reduced by this margin, since noise contributed to exceeding the threshold.
const JUMP_CAUTION: Margin = Margin(0.0, 1.2);
const MAX_JUMP_FACTOR: f32 = 4.0;
/// A radio link that stalls often resumes at its old rate.
const DOWNWARD_JUMP_GAIN: f32 = 0.7;
const WEIGHT_AFTER_JUMP: f32 = 0.5;
/// The estimate may pass a limit that loss has shown by this factor, and so keep the pacer busy.
const CEILING_FACTOR: f32 = 1.1;
/// A link keeps up while the delay changes by less than this many seconds per second.
const MAX_STEADY_SLOPE: f32 = 0.3;

/// The time in which the link transmitted some bytes, excluding its idle time.
#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    bytes: f32,
    duration: f32,
    queued_duration: f32,
    /// The change of the delay from the first packet to the last.
    delay_change: f32,
    /// The time in which the bytes were sent, less the queue that the first of them met.
    min_duration: f32,
    acknowledged_bytes: f32,
    has_long_queue: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    rate: f32,
    lead: Lead,
    /// The seconds of measurement behind `rate`.
    weight: f32,
    /// Whether the latest packets arrived at about the rate at which they were sent.
    is_keeping_up: bool,
    floor: RateFloor,
    previous: Option<Observation>,
    interval: Interval,
    /// The bytes acknowledged since `previous`.
    acknowledged_bytes: f32,
}

impl Capacity {
    pub fn new(rate: f32) -> Self {
        Self {
            rate: rate.max(RateFloor::default().rate()),
            lead: Lead::default(),
            weight: 0.0,
            is_keeping_up: false,
            floor: RateFloor::default(),
            previous: None,
            interval: Interval::default(),
            acknowledged_bytes: 0.0,
        }
    }

    pub fn rate(&self) -> f32 {
        self.rate
    }

    /// The seconds by which classes above bulk may lead the simulated queue.
    pub fn compute_lead(&self) -> f32 {
        self.lead.compute(self.rate)
    }

    /// The least rate of the estimate and of urgent packets.
    pub fn floor(&self) -> f32 {
        self.floor.rate()
    }

    /// Whether the link delivers all that it is given, and is clearly faster than a feed.
    pub fn is_keeping_up(&self) -> bool {
        self.is_keeping_up && BYPASS_SHARE * self.rate > RateFloor::default().rate()
    }

    pub fn restart_interval(&mut self) {
        (self.previous, self.interval) = (None, Interval::default());
    }

    /// Whether the packet after `sent_bytes`, or a later one, was observed.
    pub fn has_observed(&self, sent_bytes: u64) -> bool {
        self.previous
            .is_some_and(|previous| previous.sent_bytes >= sent_bytes)
    }

    pub fn on_acknowledged(&mut self, bytes: f32) {
        self.acknowledged_bytes += bytes;
    }

    pub fn add_observation(
        &mut self,
        current: Observation,
        state: ModelState,
        baseline: &Baseline,
        ceiling: f32,
    ) {
        // The packet crossed the bottleneck within its RTT. A sender whose estimate is far too low
        // sends too rarely for the spacing of arrivals to show that.
        self.rate = self.rate.max(current.delay.size / current.delay.rtt);
        let acknowledged_bytes = std::mem::take(&mut self.acknowledged_bytes);
        let Some(previous) = self.previous.replace(current) else {
            return;
        };
        // A delay that falls by more than the queue is a shorter route. Its acknowledgments arrive
        // together, which would look like a far higher rate.
        let rtt_fall = previous.delay.rtt - current.delay.rtt;
        let fall = rtt_fall.min(previous.delay.subtract(current.delay, self.rate))
            - previous.queue.max(0.0);
        if fall > ROUTE_CHANGE.compute(baseline.noise()).min(MAX_JITTER) {
            self.interval = Interval::default();
            return;
        }
        let target = compute_base_target(baseline);
        let busy_queue = (BUSY_SHARE * target).max(BUSY_PACKETS * PACKET_SIZE / self.rate);
        let send_interval = count_seconds(previous.send_time, current.send_time);
        let arrival_interval = send_interval - rtt_fall;
        self.is_keeping_up = (arrival_interval - send_interval).abs()
            < MAX_STEADY_SLOPE * send_interval
                + CARRY_OVER.compute(baseline.noise()).min(MIN_DELAY_CHANGE);
        let bytes = (current.sent_bytes - previous.sent_bytes) as f32;
        let carried_queue = previous.queue - (send_interval - state.burst_age);
        let is_continuous = state.burst_bytes >= bytes
            || carried_queue > busy_queue + CARRY_OVER.compute(baseline.noise());
        let (bytes, duration) = if is_continuous {
            // Between the two arrivals the link transmitted `current`, but not `previous`.
            (
                bytes - previous.delay.size + current.delay.size,
                arrival_interval,
            )
        } else if state.burst_bytes >= MIN_BURST_BYTES {
            (state.burst_bytes, state.burst_age + current.queue.max(0.0))
        } else {
            return;
        };
        // The packets before and after that change arrive together too, while the old route's delay is
        // counted as a queue.
        if previous.queue > MAX_JITTER && arrival_interval * MAX_COMPRESSION < bytes / self.rate {
            return;
        }
        if self.interval.bytes == 0.0 {
            self.interval.min_duration =
                -previous.queue.max(0.0) - CARRY_OVER.compute(baseline.noise());
        }
        self.interval.min_duration += if is_continuous {
            send_interval
        } else {
            duration
        };
        self.interval.delay_change += if is_continuous {
            -rtt_fall
        } else {
            current.queue.max(0.0)
        };
        self.interval.bytes += bytes;
        self.interval.acknowledged_bytes += acknowledged_bytes;
        self.interval.has_long_queue |= previous.filtered_queue.max(current.filtered_queue)
            > compute_long_queue(baseline, self.rate);
        self.interval.duration += duration;
        if current.filtered_queue > busy_queue {
            self.interval.queued_duration += duration;
        }
        self.update_rate(baseline, ceiling, current.queue - state.predicted_queue);
        self.rate = self
            .rate
            .min(CEILING_FACTOR * ceiling)
            .clamp(self.floor.rate(), MAX_RATE);
        self.lead.add_rate(self.rate, send_interval);
    }

    /// Ends the interval when it is long enough, or as soon as it contradicts the estimate. Its last packet
    /// met `queue_error` seconds more queue than predicted.
    fn update_rate(&mut self, baseline: &Baseline, ceiling: f32, queue_error: f32) {
        let (interval, noise) = (self.interval, baseline.noise());
        // Packets that arrive any faster have taken a shorter route.
        let duration = interval.duration.max(interval.min_duration);
        let bytes = interval.bytes.min(if interval.has_long_queue {
            // One random loss may be most of an interval on a slow link.
            (interval.acknowledged_bytes / (1.0 - MAX_RANDOM_LOSS))
                .max((interval.acknowledged_bytes + PACKET_SIZE).min(duration * self.rate))
        } else if ceiling.is_finite() {
            f32::INFINITY
        } else {
            (interval.acknowledged_bytes / (1.0 - MAX_INTERVAL_LOSS)).max(duration * self.rate)
        });
        let expected_duration = bytes / self.rate;
        // This sender's own queue would have shrunk, or grown if the link had become that slow. The
        // delay belongs to a longer route or to another flow, and says nothing about the capacity.
        if interval.has_long_queue
            && expected_duration < MAX_DRAINING_SHARE * duration
            && interval.delay_change.abs() < MIN_DELAY_CHANGE
        {
            if duration >= CONSTANT_DELAY_DURATION {
                self.floor = RateFloor::default();
                self.interval = Interval::default();
            }
            return;
        }
        let is_jump = (duration - expected_duration).abs() > JUMP_ERROR.compute(noise);
        let full_duration = INTERVAL.compute(noise).max(baseline.rtt());
        if !is_jump && duration < full_duration {
            return;
        }
        self.interval = Interval::default();
        self.floor
            .add_interval(bytes, duration, interval.delay_change, self.rate);
        let is_faster = duration < expected_duration;
        // Without a queue the interval shows the sender's rate, not the link's.
        if !is_faster && interval.queued_duration <= duration / 2.0 {
            return;
        }
        // A slower link would have built a queue. Without one, the link was idle for a part of the interval.
        if is_jump
            && !is_faster
            && !interval.has_long_queue
            && queue_error < (duration - expected_duration) / 2.0
        {
            return;
        }
        let (caution, gain) = match (is_jump, is_faster) {
            (true, true) => (JUMP_CAUTION.compute(noise), 1.0),
            (true, false) => (-JUMP_CAUTION.compute(noise), DOWNWARD_JUMP_GAIN),
            (false, _) => (0.0, duration / (duration + self.weight)),
        };
        let sample = bytes / (duration + caution).max(MIN_RTT);
        self.rate += gain * (sample.min(MAX_JUMP_FACTOR * self.rate) - self.rate);
        self.weight = if is_jump {
            WEIGHT_AFTER_JUMP * full_duration
        } else {
            (self.weight + duration).min(MAX_WEIGHT * full_duration)
        };
    }
}
