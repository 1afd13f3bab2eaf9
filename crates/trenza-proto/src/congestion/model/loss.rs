//! Finds a rate limit that drops packets without queueing them: a policer or a shallow buffer.

use crate::Instant;
use crate::congestion::{Feedback, MAX_RANDOM_LOSS, count_seconds};

/// The estimate of random loss averages about this many packets.
const RANDOM_LOSS_PACKETS: f32 = 550.0;
/// An interval lasts at least this many packets, this many seconds, and one RTT.
const MIN_INTERVAL_PACKETS: u32 = 48;
const MIN_INTERVAL: f32 = 0.035;
/// On a slow link that takes seconds. This many losses, at this share, need no more packets.
const HEAVY_LOSS_COUNT: u32 = 6;
const HEAVY_LOSS: f32 = 0.3;
/// An interval whose loss is high, but not yet excessive, goes on for up to this many packets
/// and this many seconds.
const MAX_INTERVAL_PACKETS: u32 = 400;
const MAX_INTERVAL: f32 = 1.0;
/// Loss is excessive if it passes the random loss by this much plus this many standard deviations.
const LOSS_TOLERANCE: f32 = 0.01;
const DEVIATION_COUNT: f32 = 2.25;
/// The ceiling starts at this share of the limit, where the remaining loss is random.
const BACKOFF: f32 = 0.93;
/// 256 kbit/s, the slowest supported link. Loss alone must not starve a feed.
const MIN_CEILING: f32 = 32_000.0;
/// A cut leaves at least this share of the rate.
const MIN_CUT_SHARE: f32 = 0.6;
/// The ceiling grows in steps: one for each interval without excessive loss, or for each
/// `STEP_DURATION` of a long one. Each step is `GROWTH_FACTOR` times the last plus `ACCELERATION`, so
/// the ceiling stays near a limit for a while, and leaves a lifted one behind in a few seconds.
const STEP_DURATION: f32 = 0.2;
const MAX_STEPS: f32 = 8.0;
const GROWTH_FACTOR: f32 = 1.1;
const ACCELERATION: f32 = 0.001;
const MAX_GROWTH: f32 = 0.2;
/// A rate limit delivers the same however much is offered. If delivery falls below this share after a cut,
/// the loss has another cause, and the ceiling is removed after this many packets without loss.
const STEADY_DELIVERY_SHARE: f32 = 0.75;
const RECOVERY_PACKETS: u32 = 12;
/// The sender may probe once the ceiling is the first multiple of its rate. At the second, the ceiling is
/// removed.
const HEADROOM_FACTOR: f32 = 1.2;
const VOID_FACTOR: f32 = 2.0;

#[derive(Clone, Copy, Debug)]
pub struct LossLimit {
    /// The sending rate at which loss is expected to rise.
    limit: f32,
    ceiling: f32,
    growth: f32,
    random_loss: f32,
    start: Instant,
    acknowledged_bytes: f32,
    packet_count: u32,
    lost_count: u32,
    /// The delivery rate of the previous interval, if its loss was excessive.
    lossy_rate: Option<f32>,
    /// The highest delivery rate at a recent cut.
    peak_cut_rate: f32,
    /// The packets since the last loss, if the cuts have not reduced the loss.
    recovery_count: Option<u32>,
}

impl LossLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: f32::INFINITY,
            ceiling: f32::INFINITY,
            growth: 0.0,
            random_loss: MAX_RANDOM_LOSS,
            start: now,
            acknowledged_bytes: 0.0,
            packet_count: 0,
            lost_count: 0,
            lossy_rate: None,
            peak_cut_rate: 0.0,
            recovery_count: None,
        }
    }

    /// The highest sending rate; infinite unless loss has shown a limit.
    pub fn ceiling(&self) -> f32 {
        self.ceiling
    }

    pub fn has_headroom(&self, rate: f32) -> bool {
        self.lossy_rate.is_none() && self.ceiling > HEADROOM_FACTOR * rate
    }

    pub fn restart_interval(&mut self, now: Instant) {
        self.start = now;
        (self.acknowledged_bytes, self.packet_count, self.lost_count) = (0.0, 0, 0);
    }

    pub fn on_feedback(&mut self, feedback: &Feedback, rate: f32) {
        let batch = feedback.batch;
        // A connection that sends rarely reports its losses long after their cause has ended.
        let has_recent_loss = batch.lost_count > 0
            && count_seconds(batch.newest_loss_time, feedback.now) < 2.0 * feedback.min_rtt;
        self.recovery_count = self.recovery_count.map(|count| {
            if has_recent_loss {
                0
            } else {
                count + batch.acknowledged_count
            }
        });
        if self.recovery_count >= Some(RECOVERY_PACKETS) {
            *self = Self {
                peak_cut_rate: self.peak_cut_rate,
                ..Self::new(feedback.now)
            };
        }
        self.acknowledged_bytes += batch.acknowledged_bytes as f32;
        self.packet_count += batch.acknowledged_count + batch.lost_count;
        self.lost_count += batch.lost_count;
        let duration = count_seconds(self.start, feedback.now);
        let packet_count = self.packet_count as f32;
        let loss = self.lost_count as f32 / packet_count.max(1.0);
        let is_heavy = self.lost_count >= HEAVY_LOSS_COUNT && loss >= HEAVY_LOSS;
        let has_packets = self.packet_count >= MIN_INTERVAL_PACKETS || is_heavy;
        if !has_packets || duration < feedback.smoothed_rtt.max(MIN_INTERVAL) {
            return;
        }
        let tolerated = self.random_loss + LOSS_TOLERANCE;
        let is_excessive = loss > tolerated + DEVIATION_COUNT * (tolerated / packet_count).sqrt();
        let is_full = self.packet_count >= MAX_INTERVAL_PACKETS || duration >= MAX_INTERVAL;
        if is_excessive || loss <= tolerated || is_full {
            self.update_random_loss(loss, packet_count);
            self.update_ceiling(is_excessive, duration, rate);
            self.restart_interval(feedback.now);
        }
    }

    fn update_random_loss(&mut self, loss: f32, packet_count: f32) {
        if self.ceiling <= self.limit {
            let gain = packet_count / (packet_count + RANDOM_LOSS_PACKETS);
            self.random_loss += (loss.min(3.0 * MAX_RANDOM_LOSS) - self.random_loss) * gain;
            self.random_loss = self.random_loss.min(MAX_RANDOM_LOSS);
        }
    }

    /// One lossy interval may be a fade of the radio link, so it takes two to set the ceiling.
    fn update_ceiling(&mut self, is_excessive: bool, duration: f32, rate: f32) {
        let delivery_rate = self.acknowledged_bytes / duration;
        match (is_excessive, self.lossy_rate.take()) {
            (false, _) => self.raise_ceiling(duration, rate),
            (true, None) => self.lossy_rate = Some(delivery_rate),
            (true, Some(previous_rate)) => self.cut_ceiling(previous_rate.max(delivery_rate), rate),
        }
    }

    fn cut_ceiling(&mut self, delivery_rate: f32, rate: f32) {
        self.peak_cut_rate = self.peak_cut_rate.max(delivery_rate);
        if delivery_rate < STEADY_DELIVERY_SHARE * self.peak_cut_rate {
            self.recovery_count = Some(0);
        }
        self.limit = (delivery_rate / (1.0 - self.random_loss)).clamp(MIN_CUT_SHARE * rate, rate);
        self.ceiling = (BACKOFF * self.limit).max(MIN_CEILING);
        self.growth = 0.0;
    }

    fn raise_ceiling(&mut self, duration: f32, rate: f32) {
        for _ in 0..(duration / STEP_DURATION).clamp(1.0, MAX_STEPS) as u8 {
            self.growth = (self.growth * GROWTH_FACTOR + ACCELERATION).min(MAX_GROWTH);
            self.ceiling *= 1.0 + self.growth;
        }
        if self.ceiling > VOID_FACTOR * rate {
            (self.ceiling, self.limit) = (f32::INFINITY, f32::INFINITY);
            self.peak_cut_rate = 0.0;
        }
    }
}
