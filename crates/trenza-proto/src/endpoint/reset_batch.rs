//! Possible stateless resets, on their way to the other workers (RFC 9000 section 10.3.1).
//!
//! A reset has a random connection ID, so every worker has to compare its token. In batches, a flood
//! costs the others one table lookup for each datagram, and no wake-up.

use std::sync::Arc;

use crate::rate_limit::RateLimit;
use crate::wire::ResetToken;
use crate::{FourTuple, Instant};

/// A batch of this length does not wait.
const FULL_LENGTH: usize = 128;
const PARTIAL_BATCHES_PER_SECOND: u64 = 20;

/// The source and the last 16 bytes of each datagram that no connection accepted.
pub(super) type PossibleResets = Arc<[(FourTuple, ResetToken)]>;

#[derive(Default)]
pub(super) struct ResetBatch {
    entries: Vec<(FourTuple, ResetToken)>,
    limit: RateLimit<0>,
}

impl ResetBatch {
    /// Returns the batch if it is full.
    pub(super) fn push(&mut self, route: FourTuple, token: ResetToken) -> Option<PossibleResets> {
        self.entries.push((route, token));
        (self.entries.len() == FULL_LENGTH).then(|| self.entries.drain(..).collect())
    }

    pub(super) fn deadline(&self) -> Instant {
        if self.entries.is_empty() {
            Instant::NEVER
        } else {
            self.limit.available_time()
        }
    }

    pub(super) fn take_due(&mut self, now: Instant) -> Option<PossibleResets> {
        (self.deadline() <= now).then(|| {
            self.limit.spend(now, 1, PARTIAL_BATCHES_PER_SECOND);
            self.entries.drain(..).collect()
        })
    }
}
