//! The token bucket of a [`Policer`].

use std::time::Duration;

use crate::Policer;

#[derive(Debug, Default)]
pub(crate) struct TokenBucket {
    /// The bytes missing from a full bucket at `update_time`.
    deficit: f64,
    update_time: Duration,
}

impl TokenBucket {
    pub fn take_tokens(&mut self, now: Duration, policer: Policer, size: u64) -> bool {
        let elapsed = now.saturating_sub(self.update_time).as_secs_f64();
        self.deficit = (self.deficit - elapsed * policer.rate as f64 / 8.0).max(0.0);
        self.update_time = now;
        let conforms = self.deficit + size as f64 <= policer.burst_bytes as f64;
        if conforms {
            self.deficit += size as f64;
        }
        conforms
    }
}
