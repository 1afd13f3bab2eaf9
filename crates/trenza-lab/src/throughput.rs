//! The rate of the bulk flows: their sum over time, and how fast each regains it after a NAT rebinding.

use std::path::Path;

use anyhow::Result;
use serde::Serialize;

use crate::chart::draw_chart;
use crate::percentile::compute_percentile;
use crate::plan::{Flow, Plan};
use crate::recording::{Event, EventKind, Rebind, Recording};
use crate::scenario::FlowClass;
use crate::time::{MILLISECOND, Period, SECOND, Time, measure, to_seconds};

/// A flow's rate before a rebinding is its mean over this period.
const BASELINE_PERIOD: Time = 2 * SECOND;
const REGAINED_SHARE: f64 = 0.9;
/// In RTTs. The longer window keeps a burst of data that waited for one packet from counting as a rate.
const SHORT_WINDOW_RTTS: u64 = 2;
const LONG_WINDOW_RTTS: u64 = 20;
const TARGET_RTTS: f64 = 6.0;
const PLOT_INTERVAL: Time = 100 * MILLISECOND;

/// The time from the first packet of a new address until a bulk flow is back at 90% of its rate, in
/// RTTs of the link, over all `upload` flows and `nat_rebind` faults.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RebindRecovery {
    /// The number of pairs of a flow and a rebinding.
    pub sample_count: usize,
    /// The median.
    pub median_rtts: f64,
    /// The 99th percentile; infinite if those flows never regained their rate.
    pub p99_rtts: f64,
    /// The share of at most 6 RTTs.
    pub within_6_rtts_percent: f64,
}

/// The time of each read of a flow in order, with the bytes read up to and including it.
struct Reads(Vec<(Time, u64)>);

impl Reads {
    fn new(events: &[Event]) -> Self {
        let mut reads: Vec<_> = events
            .iter()
            .filter_map(|event| match &event.kind {
                EventKind::Read(range) => Some((event.time, measure(range))),
                _ => None,
            })
            .collect();
        reads.sort_unstable();
        for index in 1..reads.len() {
            reads[index].1 += reads[index - 1].1;
        }
        Self(reads)
    }

    /// Bytes per second.
    fn measure_rate(&self, period: Period) -> f64 {
        let count_bytes_before = |end| {
            let count = self.0.partition_point(|(time, _)| *time < end);
            self.0[..count].last().map_or(0, |(_, bytes)| *bytes)
        };
        (count_bytes_before(period.end) - count_bytes_before(period.start)) as f64
            / to_seconds(measure(&period).max(1))
    }

    /// The RTTs until the end of the first short window that has the rate, and starts a long one that
    /// has it too. `None` if the flow was idle before `rebind`.
    fn measure_recovery(&self, rebind: &Rebind, end: Time) -> Option<f64> {
        let baseline = self.measure_rate(rebind.time.saturating_sub(BASELINE_PERIOD)..rebind.time);
        let rtt = rebind.rtt.max(MILLISECOND);
        let has_rate = |start: &Time| {
            [SHORT_WINDOW_RTTS, LONG_WINDOW_RTTS].iter().all(|rtts| {
                self.measure_rate(*start..start + rtts * rtt) >= REGAINED_SHARE * baseline
            })
        };
        let mut starts = (rebind.first_arrival..end).step_by(MILLISECOND as usize);
        (baseline > 0.0).then(|| {
            starts.find(has_rate).map_or(f64::INFINITY, |start| {
                (start - rebind.first_arrival) as f64 / rtt as f64 + SHORT_WINDOW_RTTS as f64
            })
        })
    }
}

fn list_bulk_flows(plan: &Plan, recording: &Recording) -> impl Iterator<Item = (Flow, Reads)> {
    (0..plan.flow_count)
        .map(|id| plan.get_flow(id))
        .filter(|flow| flow.class() == FlowClass::Upload)
        .map(|flow| {
            let reads = Reads::new(&recording.events[flow.id as usize]);
            (flow, reads)
        })
}

impl RebindRecovery {
    /// `None` if no fault rebinds a vehicle with an active bulk flow.
    pub fn measure(plan: &Plan, recording: &Recording) -> Option<Self> {
        let mut samples = Vec::new();
        for (flow, reads) in list_bulk_flows(plan, recording) {
            for rebind in &recording.wires[flow.vehicle as usize].rebinds {
                let mut periods = flow.active_periods.iter();
                let period = periods.find(|period| period.contains(&rebind.time));
                samples
                    .extend(period.and_then(|period| reads.measure_recovery(rebind, period.end)));
            }
        }
        let timely_count = samples.iter().filter(|rtts| **rtts <= TARGET_RTTS).count();
        (!samples.is_empty()).then(|| Self {
            sample_count: samples.len(),
            median_rtts: compute_percentile(&samples, 50.0),
            p99_rtts: compute_percentile(&samples, 99.0),
            within_6_rtts_percent: 100.0 * timely_count as f64 / samples.len() as f64,
        })
    }
}

/// Writes an SVG plot of the summed rate of the bulk flows in each direction, without warm-up and drain.
pub fn plot_throughput(plan: &Plan, recording: &Recording, path: &Path) -> Result<()> {
    let period = &plan.steady_period;
    let starts =
        || (period.start..period.end.saturating_sub(PLOT_INTERVAL)).step_by(PLOT_INTERVAL as usize);
    let mut series = ["uplink", "downlink"].map(|name| {
        let points: Vec<_> = starts().map(|start| (to_seconds(start), 0.0)).collect();
        (name.to_owned(), points)
    });
    for (flow, reads) in list_bulk_flows(plan, recording) {
        let (_, points) = &mut series[usize::from(!flow.is_uplink())];
        for ((_, rate), start) in points.iter_mut().zip(starts()) {
            *rate += reads.measure_rate(start..start + PLOT_INTERVAL) * 8e-6;
        }
    }
    let points = series.iter().flat_map(|(_, points)| points);
    let max_rate = points.map(|(_, rate)| *rate).fold(1.0, f64::max);
    draw_chart(
        path,
        &format!("{}: rate of all bulk flows", plan.scenario.name),
        (
            to_seconds(period.start)..to_seconds(period.end),
            "seconds",
            f64::to_string,
        ),
        (0.0..1.3 * max_rate, "Mbit/s read", f64::to_string),
        series.into(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const REBIND: Rebind = Rebind {
        time: 3 * SECOND,
        first_arrival: 3020 * MILLISECOND,
        rtt: 40 * MILLISECOND,
    };

    /// The recovery of a flow that reads `get_bytes(milliseconds)` in each millisecond.
    fn measure_recovery(get_bytes: impl Fn(u64) -> u64) -> Option<f64> {
        let reads = (0..6000).scan(0, |total, milliseconds| {
            *total += get_bytes(milliseconds);
            Some((milliseconds * MILLISECOND, *total))
        });
        Reads(reads.collect()).measure_recovery(&REBIND, 5 * SECOND)
    }

    #[test]
    fn recovery_ends_with_the_first_window_at_90_percent_of_the_rate() {
        assert_eq!(measure_recovery(|_| 500), Some(2.0));
        let get_bytes = |milliseconds| {
            if (3000..3228).contains(&milliseconds) {
                0
            } else {
                500
            }
        };
        assert_eq!(measure_recovery(get_bytes), Some(7.0));
    }

    #[test]
    fn burst_before_a_low_rate_is_no_recovery() {
        let get_bytes = |milliseconds| match milliseconds {
            ..3000 => 500,
            3050 => 50_000,
            _ => 250,
        };
        assert_eq!(measure_recovery(get_bytes), Some(f64::INFINITY));
    }

    #[test]
    fn idle_flow_is_no_sample() {
        assert_eq!(measure_recovery(|_| 0), None);
    }
}
