//! The run's clock, shared by all its processes.

use std::time::{Duration, Instant, SystemTime};

use crate::time::{Time, from_duration};

#[derive(Clone, Copy)]
pub struct Clock {
    start: Instant,
}

impl Clock {
    /// The monotonic clock of a run that starts at the wall time `start`.
    pub fn new(start: SystemTime) -> Self {
        // The smallest of several readings is the one that the scheduler delayed least.
        let readings = (0..16).map(|_| {
            let offset = start.duration_since(SystemTime::now());
            match offset {
                Ok(remaining) => Instant::now() + remaining,
                Err(error) => Instant::now() - error.duration(),
            }
        });
        Self {
            start: readings.min().expect("the range is not empty"),
        }
    }

    /// The time since the start, or zero before it.
    pub fn now(self) -> Time {
        from_duration(self.start.elapsed())
    }

    pub fn to_instant(self, time: Time) -> Instant {
        self.start + Duration::from_nanos(time)
    }

    pub fn sleep_until(self, time: Time) {
        std::thread::sleep(
            self.to_instant(time)
                .saturating_duration_since(Instant::now()),
        );
    }
}
