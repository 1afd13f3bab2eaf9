//! Detects that a worker was not running, as under SIGSTOP or while its host was swapping or suspended.

use std::time::Duration;

use nix::time::ClockId;
use trenza_proto::Instant;

use super::{Phase, Worker};

/// A peer abandons a connection only after a longer silence than this.
pub(crate) const MIN_PAUSE: Duration = Duration::from_secs(1);
/// An idle worker runs this often, so that its idleness is not taken for a pause.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The packets that arrived during a pause have been read this long after it.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct PauseDetector {
    last_activity: Instant,
    /// `last_activity` on the clock that also advances during a suspend.
    last_boot_time: Duration,
    last_pause_end: Instant,
    pause_count: u32,
}

impl PauseDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            last_activity: now,
            last_boot_time: read_boot_time(),
            last_pause_end: now,
            pause_count: 0,
        }
    }

    pub fn record_activity(&mut self, now: Instant) {
        self.record_times(now, read_boot_time());
    }

    fn record_times(&mut self, now: Instant, boot_time: Duration) {
        self.last_activity = now;
        if boot_time.saturating_sub(std::mem::replace(&mut self.last_boot_time, boot_time))
            > MIN_PAUSE
        {
            self.last_pause_end = now;
            self.pause_count += 1;
        }
    }

    /// When the worker must run next, even if it has nothing to do.
    pub fn next_deadline(&self) -> Instant {
        self.last_activity + TICK_INTERVAL
    }

    pub fn pause_count(&self) -> u32 {
        self.pause_count
    }

    pub fn last_pause_end(&self) -> Option<Instant> {
        (self.pause_count > 0).then_some(self.last_pause_end)
    }

    /// The pauses that cannot have delayed the packets of a connection that is established now.
    pub fn count_earlier_pauses(&self) -> u32 {
        let has_backlog = self.last_activity < self.last_pause_end + BACKLOG_DURATION;
        self.pause_count.saturating_sub(has_backlog.into())
    }
}

pub(crate) fn read_boot_time() -> Duration {
    let time = ClockId::CLOCK_BOOTTIME.now();
    time.expect("Linux has CLOCK_BOOTTIME").into()
}

/// The total duration of the host's suspends. A delay between the two reads only lowers the result.
pub(crate) fn read_suspend_duration() -> Duration {
    let boot_time = read_boot_time();
    let time = ClockId::CLOCK_MONOTONIC.now();
    boot_time.saturating_sub(time.expect("Linux has CLOCK_MONOTONIC").into())
}

impl Worker {
    /// A worker that has no endpoint left may stop, and would then take any idle second for a pause.
    pub fn is_detecting_pauses(&self) -> bool {
        self.lock_state().phase == Phase::Running
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gap_of_over_a_second_is_a_pause_and_its_backlog_ends() {
        let mut detector = PauseDetector::new(Instant::ZERO);
        let start = detector.last_boot_time;
        for (time_ms, expected) in [
            (1000, (0, 0)),
            (2001, (1, 0)),
            (2900, (1, 0)),
            (3100, (1, 1)),
        ] {
            let elapsed = Duration::from_millis(time_ms);
            detector.record_times(Instant::ZERO + elapsed, start + elapsed);
            let counts = (detector.pause_count(), detector.count_earlier_pauses());
            assert_eq!(counts, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn a_suspend_is_a_pause_although_the_monotonic_clock_stops() {
        let mut detector = PauseDetector::new(Instant::ZERO);
        let now = Instant::ZERO + Duration::from_millis(1);
        detector.record_times(now, detector.last_boot_time + 2 * MIN_PAUSE);
        assert_eq!(detector.last_pause_end(), Some(now));
    }
}
