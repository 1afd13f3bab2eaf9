//! Limits the flight, in bytes and in time, for when the simulated queue is wrong.
//!
//! Whatever is sent between a fall of the rate and these limits waits in the queue, so they allow only
//! for the delays that acknowledgments have recently had (journal/rate-falls.md).

use super::baseline::Baseline;
use crate::Instant;
use crate::congestion::{
    ACK_INTERVAL, Feedback, INITIAL_WINDOW, PACKET_SIZE, count_seconds, offset_instant,
};

/// Beyond one RTT and the target, both limits hold this many seconds, multiples of the noise, and packets.
const ACK_MARGIN: f32 = 1.3 * ACK_INTERVAL;
const NOISE_FACTOR: f32 = 2.0;
const SPARE_PACKETS: f32 = 2.0;
/// Frequent ACKs need less than `ACK_MARGIN`: this multiple of the bytes that have waited for one,
/// of whose peak this share remains after one more sample.
const UNREPORTED_FACTOR: f32 = 1.25;
const UNREPORTED_DECAY: f32 = 0.997;
/// The window may grow to this multiple of what was recently in use.
const VALIDATED_FACTOR: f32 = 2.0;
/// The share of the peak return delay that remains after one more sample.
const RETURN_EXCESS_DECAY: f32 = 0.9;
/// The window covers this much return delay at once, and more only at this many seconds per second. A
/// sudden queue on the way back often means that the rate has fallen in both directions.
const MAX_RETURN_JITTER: f32 = 0.02;
const RETURN_EXCESS_GROWTH: f32 = 0.05;
/// After an outage of this many seconds plus RTTs, the link's rate is unknown (RFC 9002 section 7.6).
const LONG_OUTAGE: f32 = 2.0;
const LONG_OUTAGE_RTTS: f32 = 3.0;
/// What a link of unknown rate is sent beyond its flight. With the urgent overdraft, that takes a third
/// of the recovery bound at 200 kbit/s.
const RESTART_WINDOW: f32 = 4.0 * PACKET_SIZE;

#[derive(Clone, Copy, Debug)]
pub struct Window {
    /// Grows by the acknowledged bytes, so that the window at most doubles in a round trip, however
    /// far the estimate of the rate jumps.
    pub validated_bytes: f32,
    /// Packets sent before this time do not raise `validated_bytes`.
    restart_time: Instant,
    /// The recent peak of the bytes that had left the queue, and were not acknowledged yet.
    unreported_bytes: f32,
    /// The recent peak of the ACKs' extra delay on the way back.
    return_excess: f32,
    /// The latest RTT sample, apart from an unconfirmed rise.
    confirmed_rtt: f32,
    /// When that rise was first seen.
    rise_time: Option<Instant>,
    last_sample_time: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            validated_bytes: INITIAL_WINDOW,
            restart_time: Instant::ZERO,
            unreported_bytes: INITIAL_WINDOW,
            return_excess: 0.0,
            confirmed_rtt: f32::INFINITY,
            rise_time: None,
            last_sample_time: now,
        }
    }

    /// The bytes in flight that sustain `rate` with a queue of `target` seconds.
    pub fn compute_size(&self, baseline: &Baseline, target: f32, rate: f32) -> f32 {
        let ack_margin = ACK_MARGIN.min(UNREPORTED_FACTOR * self.unreported_bytes / rate);
        let margin = self.compute_delay_margin(baseline, target) + ack_margin;
        // A bursty link often stalls, and the feed then waits behind all that is in flight.
        let reduction = baseline.compute_burst_allowance();
        let duration = baseline.rtt() + (margin - reduction).max(0.0);
        let spare_packets = SPARE_PACKETS - f32::from(reduction > 0.0);
        (rate * duration + spare_packets * PACKET_SIZE).max(SPARE_PACKETS * PACKET_SIZE)
    }

    pub fn compute_ack_timeout(&self, baseline: &Baseline, target: f32, rate: f32) -> f32 {
        baseline.rtt().max(self.confirmed_rtt - self.return_excess)
            + self.compute_delay_margin(baseline, target)
            + ACK_MARGIN
            + SPARE_PACKETS * PACKET_SIZE / rate
    }

    /// The seconds by which an RTT may exceed the baseline.
    pub fn compute_delay_margin(&self, baseline: &Baseline, target: f32) -> f32 {
        target + self.return_excess + NOISE_FACTOR * baseline.noise()
    }

    pub fn is_outdated(&self, now: Instant, baseline: &Baseline) -> bool {
        count_seconds(self.last_sample_time, now) > LONG_OUTAGE + LONG_OUTAGE_RTTS * baseline.rtt()
    }

    pub fn restart(&mut self, now: Instant) {
        self.forget_unused_bytes(0.0);
        self.restart_time = now;
    }

    pub fn forget_unused_bytes(&mut self, bytes_in_flight: f32) {
        self.validated_bytes = self.validated_bytes.min(bytes_in_flight + RESTART_WINDOW);
    }

    pub fn on_feedback(&mut self, feedback: &Feedback, desired_size: f32) {
        let newest = feedback.batch.newest_acknowledged;
        // The window does not grow while the sender does not use it (RFC 9002 section 7.8).
        if newest.is_some_and(|packet| packet.time >= self.restart_time)
            && VALIDATED_FACTOR * feedback.count_prior_flight() >= self.validated_bytes
        {
            self.validated_bytes += feedback.batch.acknowledged_bytes as f32;
        }
        let limit = (VALIDATED_FACTOR * desired_size).max(INITIAL_WINDOW);
        self.validated_bytes = self.validated_bytes.min(limit);
    }

    /// A rise of `rtt` by more than `max_rise` may be this sender's queue after a fall of the rate. It
    /// extends the ACK timeout only if a packet that was sent after the rise has it too.
    pub fn add_rtt_sample(&mut self, now: Instant, rtt: f32, return_excess: f32, max_rise: f32) {
        let elapsed = count_seconds(std::mem::replace(&mut self.last_sample_time, now), now);
        let max_excess =
            (self.return_excess + RETURN_EXCESS_GROWTH * elapsed).max(MAX_RETURN_JITTER);
        self.return_excess = return_excess
            .min(max_excess)
            .max(RETURN_EXCESS_DECAY * self.return_excess);
        let rise_time = *self.rise_time.get_or_insert(now);
        if rtt <= self.confirmed_rtt + max_rise || offset_instant(now, -rtt) >= rise_time {
            (self.confirmed_rtt, self.rise_time) = (rtt, None);
        }
    }

    pub fn add_unreported_bytes(&mut self, bytes: f32) {
        self.unreported_bytes = bytes.max(UNREPORTED_DECAY * self.unreported_bytes);
    }
}
