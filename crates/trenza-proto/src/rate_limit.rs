//! A token bucket that is one timestamp.

use std::time::Duration;

use crate::Instant;

/// A token bucket that stores the time at which its balance is zero. It holds up to `BURST_MS` milliseconds
/// of credit.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateLimit<const BURST_MS: u64> {
    spent_until: Instant,
}

impl<const BURST_MS: u64> RateLimit<BURST_MS> {
    /// When work is next permitted.
    pub(crate) fn available_time(self) -> Instant {
        self.spent_until
    }

    pub(crate) fn is_available(self, now: Instant) -> bool {
        self.spent_until <= now
    }

    pub(crate) fn spend(&mut self, now: Instant, amount: u64, amount_per_second: u64) {
        let cost = Duration::from_nanos(amount * 1_000_000_000 / amount_per_second);
        self.spent_until = self.spent_until.max(now - Duration::from_millis(BURST_MS)) + cost;
    }
}
