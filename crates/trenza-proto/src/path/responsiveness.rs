//! Whether the peer answers one path, as opposed to the link that it shares with other connections.

use std::num::NonZeroU64;
use std::time::Duration;

use super::Path;
use crate::Instant;

/// Consecutive timeouts on a working link that random loss explains.
const TOLERATED_TIMEOUTS: u8 = 3;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

impl Path {
    /// A packet that was sent at `sent_time` is overdue although the link works. Each round counts once.
    pub(crate) fn record_timeout(&mut self, now: Instant, sent_time: Instant) {
        if sent_time >= self.last_timeout {
            self.timeout_count = self.timeout_count.saturating_add(1);
            self.last_timeout = now;
        }
    }

    pub(crate) fn reset_timeouts(&mut self) {
        self.timeout_count = 0;
    }

    /// Whether the peer ignores this path although it answers other connections on the link.
    pub(crate) fn is_unresponsive(&self) -> bool {
        self.timeout_count > TOLERATED_TIMEOUTS
    }

    /// Added to the time after which a packet is overdue (RFC 9002 section 6.2.1), with a cap.
    pub(crate) fn get_backoff(&self, probe_timeout: Duration) -> Duration {
        let exponent = self
            .timeout_count
            .saturating_sub(TOLERATED_TIMEOUTS)
            .min(16);
        (probe_timeout * ((1 << exponent) - 1)).min(MAX_BACKOFF)
    }

    /// The acknowledgment of the packet `number` has come on another link.
    pub(crate) fn record_indirect_ack(&mut self, number: u64, sent_time: Instant) {
        self.first_indirect_ack
            .get_or_insert((NonZeroU64::MIN.saturating_add(number), sent_time));
    }

    pub(crate) fn has_indirect_ack(&self) -> bool {
        self.first_indirect_ack.is_some()
    }

    /// The number and send time of the first such packet, if an acknowledgment of `largest` on the
    /// path's own link covers it.
    pub(crate) fn take_indirect_ack(&mut self, largest: u64) -> Option<(u64, Instant)> {
        self.first_indirect_ack
            .take_if(|(next_number, _)| largest + 1 >= next_number.get())
            .map(|(next_number, sent_time)| (next_number.get() - 1, sent_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PathId;
    use crate::fixture::create_route;

    #[test]
    fn backoff_starts_after_the_tolerated_rounds_and_is_capped() {
        let (mut path, timeout) = (Path::new(PathId(0), create_route(0)), MAX_BACKOFF / 4);
        let backoffs = [1, 2, 3, 4, 5, 6].map(|round| {
            let sent_time = Instant::ZERO + round * MAX_BACKOFF;
            (0..5).for_each(|_| path.record_timeout(sent_time + timeout, sent_time));
            path.get_backoff(timeout)
        });
        assert_eq!(backoffs, [0, 0, 0, 1, 3, 4].map(|factor| factor * timeout));
    }
}
