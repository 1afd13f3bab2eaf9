//! Spreads packets over time (RFC 9002 section 7.7).

use std::time::Duration;

use super::PACKET_SIZE;
use crate::Instant;

/// The transmission time of one batch, which is also the queue that a batch builds.
const BATCH_DURATION: f64 = 0.001;
/// A sender that was waiting for the pacer keeps the credit of a timer this late.
const TIMER_TOLERANCE: f64 = 0.003;
/// The largest UDP segmentation batch.
const MAX_BATCH_BYTES: f64 = 65_536.0;

/// A token bucket whose balance may be negative: a packet may go whenever it is not.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pacer {
    /// Bytes per second.
    rate: f64,
    balance: f64,
    update_time: Instant,
    is_idle: bool,
}

impl Pacer {
    pub fn new(now: Instant, rate: f64) -> Self {
        Self {
            rate,
            balance: 3.0 * PACKET_SIZE,
            update_time: now,
            is_idle: true,
        }
    }

    pub fn set_rate(&mut self, now: Instant, rate: f64) {
        self.advance(now);
        self.rate = rate;
    }

    /// Stops the credit for late timers, since no timer is armed.
    pub fn set_idle(&mut self) {
        self.is_idle = true;
    }

    pub fn on_sent(&mut self, now: Instant, size: u16) {
        self.advance(now);
        self.balance -= f64::from(size);
        self.is_idle = false;
    }

    /// When a sender that may overdraw the balance by `overdraft` bytes may send.
    pub fn next_send_time(&self, now: Instant, overdraft: f64) -> Instant {
        let balance = self.compute_balance(now) + overdraft;
        if balance >= 0.0 {
            return now;
        }
        // Waiting for a whole batch saves wake-ups and system calls.
        let batch = (self.rate * BATCH_DURATION).min(MAX_BATCH_BYTES);
        let missing = (batch - PACKET_SIZE).max(0.0) - balance;
        now + Duration::from_nanos((missing / self.rate * 1e9) as u64 + 1)
    }

    /// The bytes that may go at `now`.
    pub fn compute_allowance(&self, now: Instant) -> f64 {
        self.compute_balance(now).max(0.0) + PACKET_SIZE
    }

    fn compute_balance(&self, now: Instant) -> f64 {
        let tolerance = if self.is_idle { 0.0 } else { TIMER_TOLERANCE };
        let limit = (self.rate * (BATCH_DURATION + tolerance)).max(self.balance);
        (self.balance + (now - self.update_time).as_secs_f64() * self.rate).min(limit)
    }

    fn advance(&mut self, now: Instant) {
        self.balance = self.compute_balance(now);
        self.update_time = self.update_time.max(now);
    }
}
