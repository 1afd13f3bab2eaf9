//! Markdown tables of repeated measurements.

use std::fmt;

use comfy_table::{Table, presets::ASCII_MARKDOWN};
use itertools::Itertools;

use crate::percentile::compute_percentile;
use serde::Serialize;

/// A figure over several runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Summary {
    /// The middle run's value.
    pub median: f64,
    /// The worst run's value.
    pub worst: f64,
}

impl Summary {
    /// Of two middle values, the better one is the median.
    pub fn new(values: impl Iterator<Item = f64>, is_higher_better: bool) -> Self {
        let sign = if is_higher_better { -1.0 } else { 1.0 };
        let costs = values.map(|value| sign * value).collect_vec();
        let [median, worst] =
            [50.0, 100.0].map(|percent| sign * compute_percentile(&costs, percent));
        Self { median, worst }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} ({})",
            format_figure(self.median),
            format_figure(self.worst)
        )
    }
}

/// Rounds to about three significant digits.
pub fn format_figure(value: f64) -> String {
    match value {
        f64::INFINITY => "never".into(),
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

/// Aligns the cells as a Markdown table.
pub fn build_table(
    header: impl IntoIterator<Item = String>,
    rows: impl Iterator<Item = Vec<String>>,
) -> Table {
    let mut table = Table::new();
    table
        .load_style(ASCII_MARKDOWN)
        .set_header(Vec::from_iter(header))
        .add_rows(rows);
    table
}
