//! The limits by which a worker keeps its queue short: first on uploads, and then on handshakes.
//!
//! Neither limits itself. A new connection costs about 16 packets outside any congestion window, and
//! hundreds of delay-based senders each take the queue that the others keep for their baseline.

use std::time::Duration;

use super::MIN_ROUND_DURATION;
use crate::Instant;
use crate::rate_limit::RateLimit;

/// The value of `handshake_rate`, in handshakes per second, that means no limit.
const MAX_HANDSHAKE_RATE: u64 = 1_000_000;
/// The handshakes per second and client that are allowed at the start of a reconnect storm.
const INITIAL_CLIENT_RATE: u64 = 4;
/// However long the queue lasts, this many clients get one handshake a second.
const CLIENTS_PER_MIN_HANDSHAKE: u64 = 16;
/// `realtime` handshakes do not wait for the limit, and delay the others by up to this long.
const MAX_HANDSHAKE_DEBT: Duration = Duration::from_millis(500);
/// `bulk_rate` does not grow while handshakes wait longer than this.
const MAX_HANDSHAKE_WAIT: Duration = Duration::from_millis(50);

/// In bytes per second on each link. The slowest supported link is never limited.
pub(crate) const MIN_BULK_RATE: u64 = 32_000;
/// The value of `bulk_rate` that means no limit.
pub(super) const MAX_BULK_RATE: u64 = 1 << 27;
/// A queue of this length halves the `bulk` rate in one round, and a shorter one cuts it in proportion.
const HALVING_DELAY: Duration = Duration::from_millis(100);
/// The `bulk` rate's growth in one round rises by this much in each, up to the maximum.
const BULK_GROWTH_STEP: f32 = 1.0 / 128.0;
const MAX_BULK_GROWTH: f32 = 0.25;

/// What a worker has observed in one round.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub(super) duration: Duration,
    pub(super) client_count: u64,
    /// The rate of the busiest link, in bytes per second.
    pub(super) max_link_rate: u64,
    /// The handshakes started per second.
    pub(super) handshake_rate: u64,
    pub(super) max_handshake_wait: Duration,
}

pub(super) struct Limits {
    handshake_rate: u64,
    handshake_limit: RateLimit<10>,
    bulk_rate: u64,
    bulk_growth: f32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshake_rate: MAX_HANDSHAKE_RATE,
            handshake_limit: RateLimit::default(),
            bulk_rate: MAX_BULK_RATE,
            bulk_growth: 0.0,
        }
    }
}

impl Limits {
    pub(super) fn bulk_rate(&self) -> u64 {
        self.bulk_rate
    }

    pub(super) fn next_handshake_time(&self) -> Instant {
        self.handshake_limit.available_time()
    }

    pub(super) fn on_handshake_started(&mut self, now: Instant) {
        if self.handshake_limit.is_available(now + MAX_HANDSHAKE_DEBT) {
            self.handshake_limit.spend(now, 1, self.handshake_rate);
        }
    }

    /// Lowers the limits in a round in which a queue of `queue_delay` has not shrunk.
    pub(super) fn shed_load(&mut self, round: Round, queue_delay: Duration) {
        let divisor = match round.max_handshake_wait > MAX_HANDSHAKE_WAIT {
            true => 2.0,
            false => 1.0 + queue_delay.div_duration_f32(HALVING_DELAY).min(1.0),
        };
        self.bulk_growth = 0.0;
        self.reduce_bulk_rate(round, divisor);
        let rate = match self.bulk_rate > MIN_BULK_RATE {
            true => self.handshake_rate * 15 / 16,
            false => self.handshake_rate.min(round.handshake_rate) * 2 / 3,
        };
        self.handshake_rate = rate.max(round.client_count.div_ceil(CLIENTS_PER_MIN_HANDSHAKE));
    }

    /// Raises the limits in a round without a queue. Waiting handshakes come before `bulk` data.
    pub(super) fn distribute_spare_capacity(&mut self, round: Round) {
        let step_count = round.duration.div_duration_f32(MIN_ROUND_DURATION);
        self.bulk_growth = (self.bulk_growth + step_count * BULK_GROWTH_STEP).min(MAX_BULK_GROWTH);
        if round.max_handshake_wait <= MAX_HANDSHAKE_WAIT {
            let rate = self.bulk_rate as f32 * (1.0 + step_count * self.bulk_growth);
            self.bulk_rate = (rate as u64).min(MAX_BULK_RATE);
        } else if 4 * round.handshake_rate < 3 * self.handshake_rate {
            // The handshakes wait for CPU time, not for `handshake_rate`, so uploads have to yield.
            self.reduce_bulk_rate(round, 1.25);
        }
        // The limit stays within twice the measured rate, because a higher rate is untested.
        let max_rate = (2 * round.handshake_rate).max(INITIAL_CLIENT_RATE * round.client_count);
        let growth = step_count as u64 * self.handshake_rate.max(round.client_count) / 8;
        self.handshake_rate = max_rate.min(self.handshake_rate + growth);
    }

    fn reduce_bulk_rate(&mut self, round: Round, divisor: f32) {
        // The busiest link may have had no sample in this round.
        if self.bulk_rate > 2 * round.max_link_rate {
            self.bulk_rate = round.max_link_rate;
        }
        self.bulk_rate = ((self.bulk_rate as f32 / divisor) as u64).max(MIN_BULK_RATE);
    }
}
