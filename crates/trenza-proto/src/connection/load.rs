//! How much a server worker has to do, which decides what it trades for CPU time.

use std::time::Duration;

use crate::Instant;

/// With fewer connections, a worker has time to spare.
const BUSY_CONNECTION_COUNT: usize = 512;
/// A socket that is never drained for this long holds more than a burst. A worker at 70% load needs
/// 60 ms to catch up after being descheduled for 25 ms (`journal/reconnect-storms.md`).
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// A shorter one suffices to confirm that a queue, which the links have measured, is the worker's own.
const MIN_SATURATED_DURATION: Duration = Duration::from_millis(20);
/// Withheld credit takes effect only once the senders have used what they had.
const HOLD_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Load {
    is_busy: bool,
    backlog_start: Option<Instant>,
    saturation_end: Instant,
    overload_end: Instant,
}

impl Load {
    pub(crate) fn set_connection_count(&mut self, count: usize) {
        self.is_busy = count >= BUSY_CONNECTION_COUNT;
    }

    /// A busy worker acknowledges, and wakes readers, in batches.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub(crate) fn set_backlog(&mut self, now: Instant, has_backlog: bool) {
        self.backlog_start = has_backlog.then(|| self.backlog_start.unwrap_or(now));
        let duration = now - self.backlog_start.unwrap_or(now);
        if duration > MIN_SATURATED_DURATION {
            self.saturation_end = now + MAX_BACKLOG_DURATION;
        }
        if duration > MAX_BACKLOG_DURATION {
            self.overload_end = now + HOLD_TIME;
        }
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.backlog_start.is_some()
    }

    pub(crate) fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturation_end
    }

    /// An overloaded worker receives more than it can handle.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overload_end
    }
}
