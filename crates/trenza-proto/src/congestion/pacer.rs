//! Spreads packets over time (RFC 9002 section 7.7).

use super::{PACKET_SIZE, URGENT_OVERDRAFT, count_seconds, offset_instant};
use crate::Instant;

/// The transmission time of one batch, which is also the queue that a batch builds.
const BATCH_DURATION: f32 = 0.001;
/// A sender that was waiting for the pacer keeps the credit of a timer this late.
const TIMER_TOLERANCE: f32 = 0.003;
/// The largest UDP segmentation batch.
const MAX_BATCH_BYTES: f32 = 65_536.0;
const MAX_DEBT: f32 = URGENT_OVERDRAFT + PACKET_SIZE;
/// Keeps rounding from waking the sender just before it may send.
const ROUNDING_MARGIN: f32 = 1e-6;

/// When a sender that may send one packet in `delay` seconds may send a whole batch at `rate`.
/// Waiting for that saves wake-ups and system calls.
pub(super) fn compute_batch_time(now: Instant, delay: f32, rate: f32) -> Instant {
    let batch_bytes = (rate * BATCH_DURATION).clamp(PACKET_SIZE, MAX_BATCH_BYTES);
    offset_instant(
        now,
        delay + (batch_bytes - PACKET_SIZE) / rate + ROUNDING_MARGIN,
    )
}

/// A token bucket whose balance may be negative: a packet may go whenever it is not.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pacer {
    rate: f32,
    balance: f32,
    update_time: Instant,
    is_idle: bool,
    /// The seconds of credit beyond `TIMER_TOLERANCE`, for a sender whose timers have been later.
    pub timer_allowance: f32,
}

impl Pacer {
    pub fn new(now: Instant, rate: f32, balance: f32) -> Self {
        Self {
            rate,
            balance,
            update_time: now,
            is_idle: true,
            timer_allowance: 0.0,
        }
    }

    pub fn set_rate(&mut self, now: Instant, rate: f32) {
        self.advance(now);
        self.rate = rate;
    }

    /// Stops the credit for late timers, since no timer is armed.
    pub fn set_idle(&mut self) {
        self.is_idle = true;
    }

    pub fn on_sent(&mut self, now: Instant, size: u16) {
        self.advance(now);
        // Probes ignore the pacer. Their debt must not hold back the data that follows an outage.
        self.balance = (self.balance - f32::from(size)).max(-MAX_DEBT);
        self.is_idle = false;
    }

    /// When a sender that may overdraw the balance by `overdraft` bytes may send.
    pub fn next_send_time(&self, now: Instant, overdraft: f32) -> Instant {
        let balance = self.compute_balance(now) + overdraft;
        if balance >= 0.0 {
            return now;
        }
        compute_batch_time(now, -balance / self.rate, self.rate)
    }

    pub fn compute_balance(&self, now: Instant) -> f32 {
        let tolerance = if self.is_idle {
            0.0
        } else {
            TIMER_TOLERANCE + self.timer_allowance
        };
        let limit = self.rate * (BATCH_DURATION + tolerance);
        let refilled = self.balance + count_seconds(self.update_time, now) * self.rate;
        refilled.min(limit).max(self.balance)
    }

    fn advance(&mut self, now: Instant) {
        self.balance = self.compute_balance(now);
        self.update_time = self.update_time.max(now);
    }
}
