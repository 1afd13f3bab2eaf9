//! The share of a UDP forward's recent datagrams that the agent has given up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// It spans several expiries of a stream, each of which drops many datagrams at once.
const WINDOW: Duration = Duration::from_secs(10);
/// A smaller loss does not make a vehicle degraded.
const MIN_PERCENT: u64 = 5;

/// The totals of one forward.
#[derive(Clone, Copy)]
pub struct DatagramCounts {
    pub input_count: u64,
    pub dropped_count: u64,
}

#[derive(Default)]
pub struct DropMeter(VecDeque<(Instant, DatagramCounts)>);

impl DropMeter {
    /// Returns the dropped percentage of the last [`WINDOW`], if it is at least [`MIN_PERCENT`].
    pub fn record_counts(&mut self, now: Instant, counts: DatagramCounts) -> Option<u64> {
        self.0.retain(|(time, _)| now - *time <= WINDOW);
        self.0.push_back((now, counts));
        let (_, first) = self.0[0];
        let dropped_count = counts.dropped_count - first.dropped_count;
        // A datagram may be dropped long after its arrival.
        let input_count = dropped_count.max(counts.input_count - first.input_count);
        let percent = (100 * dropped_count).checked_div(input_count)?;
        (percent >= MIN_PERCENT).then_some(percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_counts_until_it_has_left_the_window() {
        let (start, mut meter) = (Instant::now(), DropMeter::default());
        let percentages = Vec::from_iter((0..60).map(|second| {
            let counts = DatagramCounts {
                input_count: 100 * second.min(45),
                dropped_count: second.min(10) + 77 * (second.clamp(10, 30) - 10),
            };
            meter.record_counts(start + Duration::from_secs(second), counts)
        }));
        let expected = [None, None, Some(77), Some(38), None, None];
        assert_eq!(
            [0, 10, 30, 35, 40, 59].map(|index| percentages[index]),
            expected
        );
    }
}
