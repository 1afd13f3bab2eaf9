//! Recognizes a storm of rebindings, such as the reboot of a carrier's NAT, before it has caused a queue.

use std::time::Duration;

use crate::Instant;
use crate::rate_limit::RateLimit;

/// More rebindings than this in a second are a storm.
const MAX_RATE: u64 = 16;
/// A storm ends at most this long after its last rebinding.
const MAX_DEBT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct RebindingMeter {
    limit: RateLimit<1000>,
}

impl RebindingMeter {
    /// Counts a link whose new address has been validated, so forged addresses cause no storm.
    pub(crate) fn record_rebinding(&mut self, now: Instant) {
        if self.limit.is_available(now + MAX_DEBT) {
            self.limit.spend(now, 1, MAX_RATE);
        }
    }

    pub(crate) fn is_storm(&self, now: Instant) -> bool {
        !self.limit.is_available(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_high_rate_is_a_storm_and_it_ends_within_a_second() {
        for (interval_ms, expected) in [(100, false), (1, true)] {
            let (mut meter, mut now) = (RebindingMeter::default(), Instant::ZERO + 10 * MAX_DEBT);
            for _ in 0..2000 {
                now = now + Duration::from_millis(interval_ms);
                meter.record_rebinding(now);
            }
            assert_eq!(meter.is_storm(now), expected);
            assert!(!meter.is_storm(now + Duration::from_secs(1)));
        }
    }
}
