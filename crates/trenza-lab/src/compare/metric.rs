//! Figures computed from what the receiving application read, and when.

use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::case::Case;
use crate::percentile::compute_percentile;
use crate::stack::FRAME_DEADLINE;

/// What the receiver saw. Times are seconds from the end of the warm-up.
#[derive(Debug, Default)]
pub struct Recording {
    /// Age in milliseconds of each measured feed sample; infinite if it never arrived.
    pub sample_ages: Vec<f64>,
    /// The same for video frames.
    pub frame_ages: Vec<f64>,
    /// Time and byte count of each read of the transfer.
    pub reads: Vec<(f64, usize)>,
    pub fault_time: f64,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize, strum::Display)]
pub enum Metric {
    #[serde(rename = "worst_age_ms")]
    #[strum(to_string = "worst age, ms")]
    WorstAge,
    #[serde(rename = "p99_age_ms")]
    #[strum(to_string = "p99 age, ms")]
    P99Age,
    #[serde(rename = "p999_age_ms")]
    #[strum(to_string = "p99.9 age, ms")]
    P999Age,
    #[serde(rename = "late_frames_percent")]
    #[strum(to_string = "late frames, %")]
    LateFrames,
    #[serde(rename = "rate_mbit_s")]
    #[strum(to_string = "rate, Mbit/s")]
    Rate,
    #[serde(rename = "capacity_share_percent")]
    #[strum(to_string = "share of capacity, %")]
    CapacityShare,
    #[serde(rename = "longest_gap_ms")]
    #[strum(to_string = "longest gap, ms")]
    LongestGap,
    #[serde(rename = "recovery_time_ms")]
    #[strum(to_string = "time to 90% of the rate, ms")]
    RecoveryTime,
}

impl Metric {
    pub fn is_higher_better(self) -> bool {
        matches!(self, Self::Rate | Self::CapacityShare)
    }

    /// Maps a value to a cost, which is lower for a better value.
    pub fn convert_to_cost(self, value: f64) -> f64 {
        if self.is_higher_better() {
            -value
        } else {
            value
        }
    }

    pub fn evaluate(self, case: &Case, recording: &Recording) -> f64 {
        let Recording {
            sample_ages,
            frame_ages,
            ..
        } = recording;
        let rate = || recording.compute_rate(0.0..case.duration_s) / 1e6;
        match self {
            Self::WorstAge => compute_percentile(sample_ages, 100.0),
            Self::P99Age => compute_percentile(sample_ages, 99.0),
            Self::P999Age => compute_percentile(sample_ages, 99.9),
            Self::LateFrames => {
                let is_late = |age: &&f64| **age > FRAME_DEADLINE.as_millis() as f64;
                100.0 * frame_ages.iter().filter(is_late).count() as f64 / frame_ages.len() as f64
            }
            Self::Rate => rate(),
            Self::CapacityShare => {
                100.0 * rate() / case.links.iter().map(|link| link.rate_mbit_s).sum::<u64>() as f64
            }
            Self::LongestGap => 1e3 * recording.find_longest_gap(case.duration_s),
            Self::RecoveryTime => 1e3 * recording.find_recovery_time(),
        }
    }
}

impl Recording {
    /// The reads after the start of `period`, up to and including its end.
    fn select_reads(&self, period: Range<f64>) -> &[(f64, usize)] {
        let find_index = |limit| self.reads.partition_point(|&(time, _)| time <= limit);
        &self.reads[find_index(period.start)..find_index(period.end)]
    }

    /// In bit/s.
    fn compute_rate(&self, period: Range<f64>) -> f64 {
        let bytes: usize = self
            .select_reads(period.clone())
            .iter()
            .map(|read| read.1)
            .sum();
        8.0 * bytes as f64 / (period.end - period.start)
    }

    fn find_longest_gap(&self, duration: f64) -> f64 {
        let times = self.select_reads(0.0..duration).iter().map(|read| read.0);
        let times = itertools::chain!([0.0], times, [duration]);
        times
            .tuple_windows()
            .map(|(start, end)| end - start)
            .fold(0.0, f64::max)
    }

    /// From the fault to the first read after which every 100 ms of the next second has 90% of the
    /// rate that the second before the fault had. A shorter look ahead would miss the stall that
    /// follows once a full queue has drained.
    fn find_recovery_time(&self) -> f64 {
        let threshold = 0.9 * self.compute_rate(self.fault_time - 1.0..self.fault_time);
        let has_recovered = |time: &f64| {
            let mut starts = (0..=90).map(|step| time + 0.01 * f64::from(step));
            starts.all(|start| self.compute_rate(start..start + 0.1) > threshold)
        };
        let mut times = self
            .select_reads(self.fault_time..f64::INFINITY)
            .iter()
            .map(|read| read.0);
        times
            .find(has_recovered)
            .map_or(f64::INFINITY, |time| time - self.fault_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 8 Mbit/s for 4 s, with `rate_factor` times that rate in `slow_ms`, and a fault at 2 s.
    fn evaluate_transfer(metric: Metric, slow_ms: Range<u32>, rate_factor: f64) -> f64 {
        let factor = |time| {
            if slow_ms.contains(&time) {
                rate_factor
            } else {
                1.0
            }
        };
        let reads = (1..=4000).map(|time| (f64::from(time) / 1e3, (1e3 * factor(time)) as usize));
        let reads = reads.filter(|read| read.1 > 0).collect();
        let case = Case {
            duration_s: 4.0,
            ..Case::default()
        };
        metric.evaluate(
            &case,
            &Recording {
                reads,
                fault_time: 2.0,
                ..Recording::default()
            },
        )
    }

    #[test]
    fn pause_shows_in_rate_gap_and_recovery_time() {
        assert_eq!(evaluate_transfer(Metric::Rate, 2016..3016, 0.0), 6.0);
        assert_eq!(
            evaluate_transfer(Metric::LongestGap, 2016..2075, 0.0).round(),
            60.0
        );
        assert_eq!(
            evaluate_transfer(Metric::RecoveryTime, 2016..2075, 0.0).round(),
            75.0
        );
    }

    #[test]
    fn pause_after_a_queue_has_drained_delays_the_recovery() {
        let recovery_time = evaluate_transfer(Metric::RecoveryTime, 2600..2640, 0.0);
        assert!((630.0..=641.0).contains(&recovery_time), "{recovery_time}");
    }

    #[test]
    fn stall_until_the_end_counts() {
        assert_eq!(
            evaluate_transfer(Metric::LongestGap, 2001..5000, 0.0),
            2000.0
        );
        assert_eq!(
            evaluate_transfer(Metric::RecoveryTime, 2016..5000, 0.5),
            f64::INFINITY
        );
    }
}
