//! The figures of a schedule other than its violations, and the kinds of fault that delay the feed most.

use std::collections::HashMap;

use comfy_table::Table;
use itertools::Itertools;
use serde::Serialize;

use crate::percentile::compute_percentile;
use crate::report::Report;
use crate::scenario::{Check, Fault, FaultKind, FlowClass, Level, Metric, Scenario};
use crate::stack::table::{build_table, format_figure};

/// A fault can delay a message that was generated up to this many seconds before its start.
const FAULT_LEAD_S: f64 = 0.7;
/// Its backlog can delay one that was generated up to this many seconds after its end.
const FAULT_LAG_S: f64 = 3.0;

/// The figures of one schedule.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Score {
    /// The schedule's seed.
    pub seed: u64,
    /// The kind of its failure, if it broke a promise.
    pub failure: Option<String>,
    /// Equal for two builds that send the same packets; see [`Report::packet_hash`].
    pub packet_hash: Option<String>,
    /// The worst stall divided by its bound.
    pub bound_ratio: Option<f64>,
    /// The same for the `realtime` flows.
    pub realtime_bound_ratio: Option<f64>,
    /// Bytes on all links for each vehicle.
    pub wire_bytes: Option<f64>,
    /// Those of them on metered links.
    pub metered_bytes: Option<f64>,
    /// The 99.9th percentile of the monitor's age above that of an ideal sender.
    pub age_above_ideal_ms: Option<f64>,
    /// The kind of the latest fault before the monitor's worst message.
    pub cause: String,
}

impl Score {
    /// Goals that measure a score. Each fails, since only a failed check keeps its incidents.
    pub(super) fn list_checks() -> [Check; 5] {
        let create_check = |metric| Check {
            max: Some(-1.0),
            ..Check::new(Level::Goal, metric)
        };
        [
            create_check(Metric::RecoveryBoundRatio),
            Check {
                classes: Some(vec![FlowClass::Monitor, FlowClass::Command]),
                ..create_check(Metric::RecoveryBoundRatio)
            },
            create_check(Metric::WireBytesPerVehicle),
            create_check(Metric::MeteredBytesPerVehicle),
            Check {
                percentile: Some(99.9),
                ..create_check(Metric::MonitorAgeAboveIdealMs)
            },
        ]
    }

    /// `report` begins with the outcomes of [`Self::list_checks`].
    pub(super) fn new(scenario: &Scenario, report: &Report) -> Option<Self> {
        let [ratio, realtime_ratio, wire_bytes, metered_bytes, age] =
            report.checks.first_chunk()?;
        let worst = age.incidents.first();
        let cause = worst.and_then(|incident| find_cause(&scenario.faults, incident.time_s));
        Some(Self {
            packet_hash: report.packet_hash.clone(),
            bound_ratio: ratio.value,
            realtime_bound_ratio: realtime_ratio.value,
            wire_bytes: wire_bytes.value,
            metered_bytes: metered_bytes.value,
            age_above_ideal_ms: age.value,
            cause: cause.map_or("no fault", classify_fault).to_owned(),
            ..Self::default()
        })
    }
}

fn find_cause(faults: &[Fault], time_s: f64) -> Option<&Fault> {
    let is_near = |fault: &&Fault| {
        let duration_s = match fault.kind {
            FaultKind::NatRebind { .. } => 0.0,
            _ => fault.duration_s.unwrap_or(f64::INFINITY),
        };
        (fault.at_s - FAULT_LEAD_S..fault.at_s + duration_s + FAULT_LAG_S).contains(&time_s)
    };
    let near = faults.iter().filter(is_near);
    near.max_by(|first, second| first.at_s.total_cmp(&second.at_s))
}

fn classify_fault(fault: &Fault) -> &'static str {
    let FaultKind::SetLink { values } = &fault.kind else {
        return (&fault.kind).into();
    };
    match (
        values.uplink_kbit_s,
        values.random_loss_percent,
        values.rtt_ms,
    ) {
        (Some(_), None, None) => "low rate",
        (None, Some(_), None) => "heavy loss",
        (None, None, Some(_)) => "long delay",
        (Some(_), Some(_), None) => "fade",
        _ => "set_link",
    }
}

/// The `age_above_ideal_ms` and seed of the schedules of each cause, worst first.
pub(super) fn rank_ages_by_cause(scores: &[Score]) -> HashMap<&str, Vec<(f64, u64)>> {
    scores
        .iter()
        .filter_map(|score| Some((&*score.cause, (score.age_above_ideal_ms?, score.seed))))
        .sorted_by(|(_, first), (_, second)| second.0.total_cmp(&first.0))
        .into_group_map()
}

/// The distribution of `age_above_ideal_ms` for each cause, worst 90th percentile first.
pub fn summarize_ages(scores: &[Score]) -> Table {
    let rows = rank_ages_by_cause(scores).into_iter().map(|(cause, ages)| {
        let values = ages.iter().map(|(age, _)| *age).collect_vec();
        let figures = [50.0, 90.0, 99.0, 100.0].map(|percent| compute_percentile(&values, percent));
        let mut cells = vec![cause.to_owned(), ages.len().to_string()];
        cells.extend(figures.map(format_figure));
        cells.push(ages[0].1.to_string());
        (figures[1], cells)
    });
    let rows = rows.sorted_by(|first, second| second.0.total_cmp(&first.0));
    let header = [
        "Latest fault",
        "Schedules",
        "Median",
        "p90",
        "p99",
        "Worst",
        "Its seed",
    ];
    build_table(header.map(String::from), rows.map(|(_, cells)| cells))
}
