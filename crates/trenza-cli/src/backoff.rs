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

    /// Sleeps for between half of the current delay and all of it, and doubles the delay.
    pub async fn sleep(&mut self) {
        let delay = self.delay.mul_f64(rand::random_range(0.5..1.0));
        self.delay = self.max_delay.min(self.delay * 2);
        tokio::time::sleep(delay).await;
    }
}
