//! Delays between retries.

use std::time::Duration;

const INITIAL_DELAY: Duration = Duration::from_millis(100);

/// Exponential backoff with jitter, so that a fleet's retries are not synchronized.
pub struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub fn new(max_delay: Duration) -> Self {
        Self {
            delay: INITIAL_DELAY,
            max_delay,
        }
    }

    pub fn reset(&mut self) {
        self.delay = INITIAL_DELAY;
    }

    /// Resets the delay if the failed attempt has outlasted the longest one. Such attempts need no
    /// backoff, and a long task can have any number of them.
    pub fn record_attempt(&mut self, duration: Duration) {
        if duration > self.max_delay {
            self.reset();
        }
    }

    /// Continues as after `count` more sleeps.
    pub fn skip_delays(&mut self, count: u32) {
        self.delay = (self.max_delay).min(self.delay.saturating_mul(2_u32.saturating_pow(count)));
    }

    /// Sleeps for between half of the current delay and all of it, and doubles the delay.
    pub async fn sleep(&mut self) {
        let delay = self.delay.mul_f64(rand::random_range(0.5..1.0));
        self.skip_delays(1);
        tokio::time::sleep(delay).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_attempt_resets_the_delay() {
        let max_delay = Duration::from_secs(2);
        let mut backoff = Backoff::new(max_delay);
        backoff.skip_delays(8);
        backoff.record_attempt(max_delay);
        assert_eq!(backoff.delay, max_delay);
        backoff.record_attempt(2 * max_delay);
        assert_eq!(backoff.delay, INITIAL_DELAY);
    }
}
