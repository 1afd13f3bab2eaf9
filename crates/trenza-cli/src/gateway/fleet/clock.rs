//! The two clocks of a node.
//!
//! Invariant: rows have times on a clock without steps, so that no step changes a duration. Every time
//! that an operator sees or that a file keeps is on the system clock.

use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

/// A smaller difference between the clocks can be the time between their two reads.
const MIN_STEP_MS: i64 = 500;

/// The Unix time in milliseconds, without the steps that the system clock has made since the start.
pub fn read_clock_ms() -> i64 {
    static START: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default()));
    (START.1 + START.0.elapsed()).as_millis() as i64
}

pub fn read_system_time_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

/// What to add to a time of [`read_clock_ms`] to get one on the system clock.
pub fn read_clock_step_ms() -> i64 {
    let step_ms = read_system_time_ms() - read_clock_ms();
    if step_ms.abs() < MIN_STEP_MS {
        0
    } else {
        step_ms
    }
}
