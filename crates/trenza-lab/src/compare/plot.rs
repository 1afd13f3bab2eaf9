//! SVG plots of the feed's age.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use itertools::Itertools;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::report::{CaseReport, Row};
use super::trial::Outcome;
use super::workload::SAMPLE_INTERVAL;

/// The Okabe-Ito palette, which stays distinct with color vision deficiency.
const COLORS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(86, 180, 233),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
];
/// Higher ages, and samples that never arrived, are drawn at this value.
const MAX_AGE_MS: f64 = 10_000.0;
const MIN_AGE_MS: f64 = 10.0;
/// A longer series is reduced to this many maxima.
const MAX_POINT_COUNT: usize = 600;
/// Seconds shown before and after a fault.
const FAULT_WINDOW: Range<f64> = -1.0..6.0;

type Series = (String, Vec<(f64, f64)>);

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
        (ages, "sample age, ms"),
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
        (0.01..100.0, "samples at least this old, %"),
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

/// Draws lines over a logarithmic vertical axis. Each axis has a range and a label, and the
/// horizontal one a format for its ticks.
fn draw_chart<X>(
    path: &Path,
    title: &str,
    x_axis: (X, &str, fn(&f64) -> String),
    y_axis: (Range<f64>, &str),
    series: Vec<Series>,
) -> Result<()>
where
    X: AsRangedCoord<Value = f64>,
    X::CoordDescType: ValueFormatter<f64>,
{
    let area = SVGBackend::new(path, (880, 440)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(title, ("sans-serif", 22))
        .margin(14)
        .x_label_area_size(44)
        .y_label_area_size(64)
        .build_cartesian_2d(x_axis.0, y_axis.0.log_scale())?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.12))
        .x_desc(x_axis.1)
        .y_desc(y_axis.1)
        .x_label_formatter(&x_axis.2)
        .y_label_formatter(&format_log_tick)
        .label_style(("sans-serif", 16))
        .draw()?;
    let first_points = series
        .first()
        .map(|series| series.1.clone())
        .unwrap_or_default();
    for ((label, points), color) in series.into_iter().zip(COLORS) {
        let style = color.stroke_width(2);
        let draw_legend = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(label)
            .legend(draw_legend);
    }
    // Trenza comes first in the legend, and would otherwise be hidden by the other lines.
    chart.draw_series(LineSeries::new(first_points, COLORS[0].stroke_width(3)))?;
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .background_style(WHITE.mix(0.85))
        .label_font(("sans-serif", 16))
        .draw()?;
    Ok(area.present()?)
}
