//! Lets a busy worker's thread sleep through a pause between its reads, once it has no task to run.
//!
//! Each reply of a service, acknowledgment of a connector and timer would otherwise wake it, with cold
//! caches. They now wait as long as the vehicles' datagrams do (journal/worker-rounds.md).

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The runtime rounds each deadline up to a multiple of this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

thread_local! {
    static PAUSE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Allows the current thread one sleep, until the timer for `pause_end` has expired.
pub(super) fn set_pause_end(pause_end: Option<Instant>) {
    PAUSE_END.set(pause_end);
}

/// Call it before the thread waits for events.
pub(crate) fn sleep_through_pause() {
    if let Some(pause_end) = PAUSE_END.take() {
        let wake_time = pause_end + TIMER_RESOLUTION;
        std::thread::sleep(wake_time.saturating_duration_since(Instant::now()));
    }
}
