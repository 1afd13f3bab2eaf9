//! Times and periods of a run.

use std::collections::BTreeSet;
use std::ops::Range;

/// Nanoseconds since the start of the run, or a length of time in nanoseconds.
pub type Time = u64;
/// A half-open interval of time.
pub type Period = Range<Time>;

/// One millisecond.
pub const MILLISECOND: Time = 1_000_000;
/// One second.
pub const SECOND: Time = 1000 * MILLISECOND;
/// The deadline of a timer that is not armed.
pub const NEVER: Time = Time::MAX;

/// Converts from seconds.
pub fn from_seconds(seconds: f64) -> Time {
    (seconds * SECOND as f64).round() as Time
}

/// Converts from milliseconds.
pub fn from_milliseconds(milliseconds: f64) -> Time {
    from_seconds(milliseconds / 1e3)
}

/// Converts from a duration.
pub fn from_duration(duration: std::time::Duration) -> Time {
    duration.as_nanos() as Time
}

/// Converts to seconds.
pub fn to_seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}

/// Converts to milliseconds; [`NEVER`] is infinite.
pub fn to_milliseconds(time: Time) -> f64 {
    match time {
        NEVER => f64::INFINITY,
        _ => time as f64 / MILLISECOND as f64,
    }
}

/// The common part of two ranges; it has `start == end` if there is none.
pub fn intersect(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    let start = first.start.max(second.start);
    start..first.end.min(second.end).max(start)
}

/// The length of a range.
pub fn measure(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

/// Sorts periods and joins those that touch. Empty periods stay: a crash may have no length.
pub fn merge_periods(periods: impl IntoIterator<Item = Period>) -> Vec<Period> {
    let mut periods: Vec<Period> = periods.into_iter().collect();
    periods.sort_by_key(|period| period.start);
    periods.dedup_by(|next, previous| {
        let touches = next.start <= previous.end;
        if touches {
            previous.end = previous.end.max(next.end);
        }
        touches
    });
    periods
}

/// The nonempty parts of `period` between the merged `holes`.
pub fn subtract_periods(period: Period, holes: &[Period]) -> Vec<Period> {
    let first = holes.partition_point(|hole| hole.end <= period.start);
    let mut parts = Vec::new();
    let mut start = period.start;
    for hole in holes[first..]
        .iter()
        .take_while(|hole| hole.start < period.end)
    {
        parts.push(start..hole.start);
        start = hole.end;
    }
    parts.push(start..period.end);
    parts.retain(|part| !part.is_empty());
    parts
}

/// The first of the merged `periods` that ends after `time`.
pub fn find_current_or_next(periods: &[Period], time: Time) -> Option<&Period> {
    periods.get(periods.partition_point(|period| period.end <= time))
}

/// One deadline for each small integer key.
#[derive(Default)]
pub(crate) struct Timers {
    queue: BTreeSet<(Time, usize)>,
    deadlines: Vec<Time>,
}

impl Timers {
    pub fn set(&mut self, key: usize, deadline: Time) {
        if key >= self.deadlines.len() {
            self.deadlines.resize(key + 1, NEVER);
        }
        let previous = std::mem::replace(&mut self.deadlines[key], deadline);
        if previous == deadline {
            return;
        }
        if previous != NEVER {
            self.queue.remove(&(previous, key));
        }
        if deadline != NEVER {
            self.queue.insert((deadline, key));
        }
    }

    /// Moves the deadline of `key` forward to `deadline`, if that is earlier.
    pub fn set_earlier(&mut self, key: usize, deadline: Time) {
        if self
            .deadlines
            .get(key)
            .is_none_or(|current| deadline < *current)
        {
            self.set(key, deadline);
        }
    }

    pub fn next_timeout(&self) -> Time {
        self.queue.first().map_or(NEVER, |(deadline, _)| *deadline)
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<usize> {
        if self.next_timeout() > now {
            return None;
        }
        let (_, key) = self.queue.pop_first()?;
        self.deadlines[key] = NEVER;
        Some(key)
    }
}
