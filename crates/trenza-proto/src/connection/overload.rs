//! Whether a server worker receives more than it can handle.

use std::time::Duration;

use crate::Instant;

/// A socket that is never drained for this long holds more than a burst.
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(20);
/// Withheld credit takes effect only once the senders have used what they had.
const HOLD_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Overload {
    backlog_start: Option<Instant>,
    end: Instant,
}

impl Overload {
    pub(crate) fn set_backlog(&mut self, now: Instant, has_backlog: bool) {
        self.backlog_start = has_backlog.then(|| self.backlog_start.unwrap_or(now));
        if self
            .backlog_start
            .is_some_and(|start| now - start > MAX_BACKLOG_DURATION)
        {
            self.end = now + HOLD_TIME;
        }
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.backlog_start.is_some()
    }

    pub(crate) fn is_active(&self, now: Instant) -> bool {
        now < self.end
    }
}
