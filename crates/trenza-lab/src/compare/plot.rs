//! SVG plots of the feed's age.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use itertools::Itertools;
use plotters::prelude::IntoLogRange;

use super::report::{CaseReport, Row};
use super::trial::Outcome;
use super::workload::SAMPLE_INTERVAL;
use crate::chart::{Series, draw_chart};

/// Higher ages, and samples that never arrived, are drawn at this value.
const MAX_AGE_MS: f64 = 10_000.0;
const MIN_AGE_MS: f64 = 10.0;
/// A longer series is reduced to this many maxima.
const MAX_POINT_COUNT: usize = 600;
/// Seconds shown before and after a fault.
const FAULT_WINDOW: Range<f64> = -1.0..6.0;

/// Writes `<case>-age.svg` with each stack's median run, and `<case>-distribution.svg` with all runs.
pub fn write_plots(report: &CaseReport, directory: &Path) -> Result<()> {
    let case = &report.case;
    let get_age = |run: &Outcome| run.get_value(0, case.checks[0].metric);
    // Of a peer's rows, the first has the best setting for the age.
    let rows = report.rows.iter().unique_by(|row| row.name).collect_vec();
    let build_series = |list_points: &dyn Fn(&Row) -> Vec<(f64, f64)>| -> Vec<Series> {
        rows.iter()
            .map(|row| (format!("{} ({})", row.name, row.settings), list_points(row)))
            .collect()
    };
    let title = format!("{}: {}", case.name, case.description);

    let (times, time_label) = match case.fault {
        Some(_) => (FAULT_WINDOW, "seconds from the failure"),
        None => (0.0..case.duration_s, "seconds"),
    };
    let series = build_series(&|row| {
        let mut runs = row
            .runs
            .iter()
            .sorted_by(|first, second| get_age(first).total_cmp(&get_age(second)));
        runs.nth((row.runs.len() - 1) / 2)
            .map(|run| list_timeline(run, &times))
            .unwrap_or_default()
    });
    let ages = find_age_range(
        series
            .iter()
            .flat_map(|series| &series.1)
            .map(|point| point.1),
    );
    let path = directory.join(format!("{}-age.svg", case.name));
    draw_chart(
        &path,
        &title,
        (times, time_label, f64::to_string),
        (ages.log_scale(), "sample age, ms", format_log_tick),
        series,
    )?;

    let series = build_series(&list_distribution);
    let ages = find_age_range(
        series
            .iter()
            .flat_map(|series| &series.1)
            .map(|point| point.0),
    );
    let path = directory.join(format!("{}-distribution.svg", case.name));
    draw_chart(
        &path,
        &title,
        (ages.log_scale(), "sample age, ms", format_log_tick),
        (
            (0.01..100.0).log_scale(),
            "samples at least this old, %",
            format_log_tick,
        ),
        series,
    )
}

fn list_ages(run: &Outcome) -> impl Iterator<Item = f64> {
    run.sample_ages_ms.iter().map(|age| {
        age.map_or(MAX_AGE_MS, f64::from)
            .clamp(MIN_AGE_MS, MAX_AGE_MS)
    })
}

/// Leaves room for the legend above the highest age.
fn find_age_range(ages: impl Iterator<Item = f64>) -> Range<f64> {
    MIN_AGE_MS..3.0 * ages.fold(100.0, f64::max)
}

fn list_timeline(run: &Outcome, times: &Range<f64>) -> Vec<(f64, f64)> {
    let get_time =
        |index| index as f64 * SAMPLE_INTERVAL.as_secs_f64() - run.fault_time_s.unwrap_or(0.0);
    let points = list_ages(run)
        .enumerate()
        .map(|(index, age)| (get_time(index), age));
    let points = points
        .filter(|point| times.contains(&point.0))
        .collect_vec();
    let chunks = points.chunks(points.len().div_ceil(MAX_POINT_COUNT).max(1));
    chunks
        .flat_map(|chunk| {
            chunk
                .iter()
                .copied()
                .max_by(|first, second| first.1.total_cmp(&second.1))
        })
        .collect()
}

fn list_distribution(row: &Row) -> Vec<(f64, f64)> {
    let ages = row
        .runs
        .iter()
        .flat_map(list_ages)
        .sorted_by(|first, second| second.total_cmp(first))
        .collect_vec();
    // Ranks grow geometrically, to be evenly spaced on the logarithmic axis.
    let ranks = std::iter::successors(Some(1), |rank| Some(rank + 1 + rank / 40))
        .take_while(|&rank| rank <= ages.len());
    let points = ranks.map(|rank| (ages[rank - 1], 100.0 * rank as f64 / ages.len() as f64));
    points.filter(|point| point.1 >= 0.01).collect()
}

/// Labels only the multiples 1, 2 and 5 of a power of ten, since more would overlap.
fn format_log_tick(value: &f64) -> String {
    let value = (value * 100.0).round() / 100.0;
    let is_labeled = format!("{value:e}").starts_with(['1', '2', '5']);
    if is_labeled {
        value.to_string()
    } else {
        String::new()
    }
}
