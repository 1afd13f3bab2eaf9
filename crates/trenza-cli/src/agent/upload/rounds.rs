//! Lets a file try several gateways between two of its sender's delays, which grow to minutes.
//!
//! Invariant: a round tries no gateway twice, and at most [`MAX_ATTEMPT_COUNT`] of them.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use trenza::GatewayId;

const MAX_ATTEMPT_COUNT: usize = 4;
/// A round without a failure for this long has ended in a receipt, or its sender has left.
const ROUND_TIMEOUT: Duration = Duration::from_secs(600);
/// Further files wait for their sender's delay after each failure.
const MAX_ROUND_COUNT: usize = 1024;

/// By the hash of a file's content.
#[derive(Default)]
pub struct RetryRounds(Mutex<HashMap<[u8; 32], Round>>);

struct Round {
    failure_time: Instant,
    failed_gateways: Vec<GatewayId>,
}

impl RetryRounds {
    /// Records a failure of the store of `gateway`, and returns whether the round continues with `next`.
    pub fn record_failure(
        &self,
        hash: [u8; 32],
        gateway: Option<GatewayId>,
        next: Option<GatewayId>,
    ) -> bool {
        let mut rounds = self.0.lock().unwrap();
        rounds.retain(|_, round| round.failure_time.elapsed() < ROUND_TIMEOUT);
        let mut failed_gateways =
            (rounds.remove(&hash)).map_or_else(Vec::new, |round| round.failed_gateways);
        failed_gateways.extend(gateway);
        let continues = next.is_some_and(|next| !failed_gateways.contains(&next))
            && failed_gateways.len() < MAX_ATTEMPT_COUNT
            && rounds.len() < MAX_ROUND_COUNT;
        if continues {
            let round = Round {
                failure_time: Instant::now(),
                failed_gateways,
            };
            rounds.insert(hash, round);
        }
        continues
    }
}
