//! Keeps a delay of the feed queue in the reports for longer than the queue lasts.
//!
//! A client that meets an unreported queue sends several probes and copies, and learns of it only from the answer.
//! A report that ended with each drain of the queue would cause that again, for the whole fleet at once.
//! `journal/cost-of-a-rebinding.md` has the measurements.

use std::time::Duration;

use crate::Instant;

/// Each millisecond with a delay is reported for this many more, so a descheduled worker soon gets its copies back.
const HOLD_FACTOR: u32 = 8;
const MAX_HOLD_TIME: Duration = Duration::from_secs(3);
/// The longest delay of this period and the previous one is reported. A sparse feed gets one report in each.
const PEAK_PERIOD: Duration = Duration::from_millis(500);
/// The copies return at the end of the hold, and may cause the next queue. For this many times as long as the hold,
/// the reports therefore keep the least delay that makes clients wait for late acknowledgments.
const ALLOWANCE_FACTOR: u32 = 4;
const MIN_REPORTED_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct FeedDelay {
    /// The time of the previous sample, if that had a delay.
    delayed_sample_time: Option<Instant>,
    hold_end: Instant,
    allowance_end: Instant,
    period_start: Instant,
    /// The longest delays of the period from `period_start`, and of the one before it.
    peaks: [Duration; 2],
}

impl FeedDelay {
    /// Records the excessive `delay` of the feed queue. It is held for the longest time if its cause `will_last`.
    pub(super) fn record_sample(&mut self, now: Instant, delay: Duration, will_last: bool) {
        let previous_time = self.delayed_sample_time.take();
        if delay.is_zero() {
            return;
        }
        self.delayed_sample_time = Some(now);
        let extension = match will_last {
            true => MAX_HOLD_TIME,
            // A gap between two samples may be a pause of the process, and not a queue.
            false => {
                HOLD_FACTOR
                    * previous_time.map_or(Duration::ZERO, |time| {
                        (now - time).min(super::MAX_QUEUE_DELAY)
                    })
            }
        };
        self.hold_end = (self.hold_end.max(now) + extension).min(now + MAX_HOLD_TIME);
        self.allowance_end = (self.allowance_end.max(now) + ALLOWANCE_FACTOR * extension)
            .min(now + ALLOWANCE_FACTOR * MAX_HOLD_TIME);
        if now - self.period_start >= PEAK_PERIOD {
            let is_consecutive = now - self.period_start < 2 * PEAK_PERIOD;
            self.peaks = [delay, self.peaks[0] * u32::from(is_consecutive)];
            self.period_start = now;
        }
        self.peaks[0] = self.peaks[0].max(delay);
    }

    /// Whether the reports say that feeds wait.
    pub(super) fn is_held(&self, now: Instant) -> bool {
        self.delayed_sample_time.is_some() || now < self.hold_end
    }

    pub(super) fn has_report(&self, now: Instant) -> bool {
        self.is_held(now) || now < self.allowance_end
    }

    /// The least delay to report.
    pub(super) fn get_held_delay(&self, now: Instant) -> Duration {
        let [latest, previous] = self.peaks;
        let peak = match now - self.period_start {
            _ if !self.is_held(now) => Duration::ZERO,
            age if age < PEAK_PERIOD => latest.max(previous),
            age if age < 2 * PEAK_PERIOD => latest,
            _ => Duration::ZERO,
        };
        peak.max(MIN_REPORTED_DELAY * u32::from(self.has_report(now)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const DELAY: Duration = Duration::from_millis(100);

    fn to_instant(time_ms: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(10_000 + time_ms)
    }

    #[test]
    fn hold_time_is_proportional_to_the_queues_duration_unless_its_cause_lasts() {
        for (duration_ms, will_last, expected_ms) in
            [(20, false, 160), (2000, false, 3000), (20, true, 3000)]
        {
            let mut feed_delay = FeedDelay::default();
            for time_ms in 0..=duration_ms {
                feed_delay.record_sample(to_instant(time_ms), DELAY, will_last);
            }
            feed_delay.record_sample(to_instant(duration_ms), Duration::ZERO, will_last);
            let is_held = |time_ms: &u64| feed_delay.is_held(to_instant(duration_ms + time_ms));
            let hold_ms = (0..).take_while(is_held).count() as u64;
            assert!(
                (expected_ms * 7 / 8..=expected_ms).contains(&hold_ms),
                "hold_ms = {hold_ms}"
            );
        }
    }

    #[test]
    fn least_delay_is_reported_for_longer_than_the_copies_are_shed() {
        let mut feed_delay = FeedDelay::default();
        feed_delay.record_sample(to_instant(0), DELAY, true);
        feed_delay.record_sample(to_instant(1), Duration::ZERO, true);
        let delays =
            [500, 5000, 12_000].map(|time_ms| feed_delay.get_held_delay(to_instant(time_ms)));
        assert_eq!(delays, [DELAY, MIN_REPORTED_DELAY, Duration::ZERO]);
        assert!(!feed_delay.is_held(to_instant(5000)));
    }

    proptest! {
        #[test]
        fn held_delay_covers_the_latest_sample_and_is_a_recent_one(
            samples in prop::collection::vec((0..700_u64, 0..3_u32, any::<bool>()), 1..60)
        ) {
            let (mut feed_delay, mut time_ms) = (FeedDelay::default(), 0);
            let mut history = Vec::new();
            for (step_ms, factor, will_last) in samples {
                time_ms += step_ms;
                let (now, delay) = (to_instant(time_ms), DELAY * factor);
                feed_delay.record_sample(now, delay, will_last);
                history.push((now, delay));
                let recent = history.iter().filter(|(time, _)| now - *time < 3 * PEAK_PERIOD);
                let peak = recent.map(|(_, delay)| *delay).fold(MIN_REPORTED_DELAY, Duration::max);
                prop_assert!((delay..=peak).contains(&feed_delay.get_held_delay(now)));
                prop_assert!(!delay.is_zero() || !feed_delay.is_held(now + MAX_HOLD_TIME));
            }
        }
    }
}
