//! A delay that a link measures itself, where no gateway reports one.
//!
//! Invariant: late is not lost. While acknowledgments keep arriving late, the earlier packets are still in a
//! queue, and a further copy only protects against their random loss. The queue may be the modem's, a switch's
//! in front of the gateway, or that of a host without CPU time.

use std::ops::Range;
use std::time::Duration;

use crate::Instant;

/// A shorter delay holds few copies anyway, and may be jitter or a delayed acknowledgment.
const MIN_DELAY: Duration = Duration::from_millis(150);
/// The copies of one probe that the queue may hold.
const COPY_COUNT: u32 = 2;
/// The interval of an idle link's probes, which find a rebinding within the recovery bound.
const MAX_INTERVAL: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct StandingDelay {
    /// By how much the latest acknowledged packet exceeded the link's minimum RTT.
    delay: Duration,
    /// From the first to the latest of consecutive late acknowledgments.
    period: Range<Instant>,
}

impl StandingDelay {
    /// Records that a packet's round trip has exceeded the link's minimum by `delay`.
    pub(crate) fn record_sample(&mut self, now: Instant, delay: Duration) {
        let is_continued = self.delay >= MIN_DELAY && now < self.compute_expiry();
        self.period = if is_continued { self.period.start } else { now }..now;
        self.delay = delay;
    }

    /// The least time between two copies of a probe. A stalled queue releases its late packets at once, so
    /// the interval is no longer than the time for which they have kept arriving.
    pub(crate) fn get_copy_interval(&self, now: Instant) -> Duration {
        match self.delay >= MIN_DELAY && now < self.compute_expiry() {
            true => self.compute_interval(),
            false => Duration::ZERO,
        }
    }

    fn compute_interval(&self) -> Duration {
        (self.delay / COPY_COUNT)
            .min(2 * (self.period.end - self.period.start))
            .min(MAX_INTERVAL)
    }

    /// When the answer to the next copy is overdue. The link is then silent, and no longer slow.
    fn compute_expiry(&self) -> Instant {
        self.period.end + self.compute_interval() + 2 * MIN_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_instant(time_ms: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(10_000 + time_ms)
    }

    /// The copy interval at `now_ms`, after `samples` of a time and a delay in milliseconds.
    fn measure_interval(samples: impl IntoIterator<Item = (u64, u64)>, now_ms: u64) -> u128 {
        let mut delay = StandingDelay::default();
        for (time_ms, delay_ms) in samples {
            delay.record_sample(to_instant(time_ms), Duration::from_millis(delay_ms));
        }
        delay.get_copy_interval(to_instant(now_ms)).as_millis()
    }

    #[test]
    fn lasting_delay_holds_two_copies_until_a_prompt_answer_or_a_silence() {
        let samples = || (0..=10).map(|index| (100 * index, 800));
        assert_eq!(measure_interval(samples(), 1500), 400);
        assert_eq!(measure_interval(samples(), 1700), 0);
        assert_eq!(measure_interval(samples().chain([(1100, 20)]), 1100), 0);
    }

    #[test]
    fn release_of_a_stalled_queue_delays_no_probe() {
        let samples = (0..=10).map(|index| (index, 5000 - 100 * index));
        assert_eq!(measure_interval(samples, 10), 20);
    }
}
