//! Limits the share of a worker's time that timers take while its socket has a backlog.
//!
//! Stalled connections have the most frequent timers, and only the acknowledgments in the socket end
//! their stalls. Without a limit, the timers of a few thousand leave no time to read those.

use trenza_proto::Instant;

/// The time that is reserved for input after a run of the timers, as a multiple of that run's duration.
const INPUT_TIME_FACTOR: u32 = 3;

#[derive(Default)]
pub(super) struct TimerBudget {
    next_run_time: Instant,
}

impl TimerBudget {
    pub fn is_available(&self, now: Instant, has_input_backlog: bool) -> bool {
        !has_input_backlog || now >= self.next_run_time
    }

    pub fn record_run(&mut self, start: Instant, end: Instant) {
        self.next_run_time = end + INPUT_TIME_FACTOR * (end - start);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The share of 10 s that a worker spends on input, if its timers are always due and take 50 ms.
    fn measure_input_share(has_input_backlog: bool) -> f64 {
        let [read_duration, timer_duration, total] = [1, 50, 10_000].map(Duration::from_millis);
        let (mut budget, mut now, mut input_time) =
            (TimerBudget::default(), Instant::ZERO, Duration::ZERO);
        while now < Instant::ZERO + total {
            (now, input_time) = (now + read_duration, input_time + read_duration);
            if budget.is_available(now, has_input_backlog) {
                let end = now + timer_duration;
                budget.record_run(now, end);
                now = end;
            }
        }
        input_time.div_duration_f64(total)
    }

    #[test]
    fn input_backlog_gets_most_of_the_time_beside_timers_that_are_always_due() {
        assert!((0.7..0.8).contains(&measure_input_share(true)));
    }

    #[test]
    fn timers_are_not_delayed_without_a_backlog() {
        assert!(measure_input_share(false) < 0.02);
    }
}
