//! Recorded capacity in the Mahimahi format.

use std::{fmt, ops::Range, str::FromStr, time::Duration};

/// The times at which a link can transmit 1,500 bytes. The last time is also the period.
///
/// The text form has one time in milliseconds on each line, in non-decreasing order.
#[derive(Clone, PartialEq, Eq)]
pub struct Trace {
    times_ms: Vec<u32>,
}

/// The reason why a text is not a trace.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TraceError {
    /// A line is not an integer, or is less than the previous one.
    #[error("line {line_number}: expected a non-decreasing time in milliseconds, found {text:?}")]
    InvalidTime {
        /// The line, counted from 1.
        line_number: usize,
        /// Its content.
        text: String,
    },
    /// The trace has no period.
    #[error("the trace has no time above 0 ms")]
    Empty,
}

impl Trace {
    /// The bytes that one opportunity transmits.
    pub const OPPORTUNITY_BYTES: u64 = 1500;

    /// The time after which the trace repeats.
    pub fn period(&self) -> Duration {
        Duration::from_millis(self.period_ms())
    }

    /// The mean rate in bit/s.
    pub fn mean_rate(&self) -> u64 {
        self.times_ms.len() as u64 * Self::OPPORTUNITY_BYTES * 8000 / self.period_ms()
    }

    /// The bytes that can be transmitted in `range` of the repeating trace.
    pub fn count_bytes(&self, range: Range<Duration>) -> u64 {
        let first = self.find_opportunity(range.start);
        self.find_opportunity(range.end).saturating_sub(first) * Self::OPPORTUNITY_BYTES
    }

    /// The index of the first opportunity at or after `time` in the repeating trace.
    pub(crate) fn find_opportunity(&self, time: Duration) -> u64 {
        let Some(previous_ms) = (time.as_nanos() as u64).div_ceil(1_000_000).checked_sub(1) else {
            return 0;
        };
        let remainder = previous_ms % self.period_ms();
        let index = self
            .times_ms
            .partition_point(|&ms| u64::from(ms) <= remainder);
        previous_ms / self.period_ms() * self.times_ms.len() as u64 + index as u64
    }

    /// The time of the opportunity with `index` in the repeating trace.
    pub(crate) fn get_time(&self, index: u64) -> Duration {
        let count = self.times_ms.len() as u64;
        let time_ms = u64::from(self.times_ms[(index % count) as usize]);
        Duration::from_millis(index / count * self.period_ms() + time_ms)
    }

    fn period_ms(&self) -> u64 {
        self.times_ms.last().map_or(0, |&ms| ms.into())
    }
}

impl FromStr for Trace {
    type Err = TraceError;

    fn from_str(text: &str) -> Result<Self, TraceError> {
        let mut times_ms = Vec::new();
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        for (index, line) in lines.enumerate().filter(|(_, line)| !line.is_empty()) {
            let time = line.parse().ok().filter(|ms| Some(ms) >= times_ms.last());
            times_ms.push(time.ok_or_else(|| TraceError::InvalidTime {
                line_number: index + 1,
                text: line.to_owned(),
            })?);
        }
        let trace = Self { times_ms };
        if trace.period_ms() == 0 {
            return Err(TraceError::Empty);
        }
        Ok(trace)
    }
}

impl fmt::Debug for Trace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Trace({:?}, {} bit/s)",
            self.period(),
            self.mean_rate()
        )
    }
}
