//! Medians, verdicts and the table.

use itertools::Itertools;
use serde::Serialize;

use super::case::{Case, Check, Target};
use super::metric::Metric;
use super::trial::Outcome;
use crate::stack::Stack;
use crate::stack::table::{Summary, build_table, format_figure};

/// A run in which the emulator was late with more packets than this is marked in the report.
const LATE_PACKET_LIMIT_PERCENT: f64 = 0.1;

#[derive(Serialize)]
pub struct CaseReport {
    pub case: Case,
    pub rows: Vec<Row>,
    /// The runs on which the peers' settings were chosen.
    pub tuning: Vec<Row>,
    /// What an ideal sender reaches on recorded traces, for each seed.
    pub limits: Vec<Outcome>,
}

/// The runs of one stack with one setting.
#[derive(Clone, Serialize)]
pub struct Row {
    #[serde(skip)]
    pub stack: Stack,
    pub name: &'static str,
    pub settings: String,
    /// One for each of the case's checks.
    pub summaries: Vec<Summary>,
    pub runs: Vec<Outcome>,
}

/// Whether one of Trenza's medians meets its target.
#[derive(Serialize)]
pub struct Verdict {
    case: String,
    stack: &'static str,
    metric: Metric,
    median: f64,
    target: f64,
    pub passed: bool,
}

impl Outcome {
    /// The value of the check at `index`. A run that failed has the worst possible one.
    pub fn get_value(&self, index: usize, metric: Metric) -> f64 {
        let worst = if metric.is_higher_better() {
            0.0
        } else {
            f64::INFINITY
        };
        self.values.get(index).copied().flatten().unwrap_or(worst)
    }
}

/// One summary for each of the checks of `case`.
fn summarize_runs(case: &Case, runs: &[Outcome]) -> Vec<Summary> {
    let summarize = |(index, &Check { metric, .. }): (usize, &Check)| {
        Summary::new(
            runs.iter().map(|run| run.get_value(index, metric)),
            metric.is_higher_better(),
        )
    };
    case.checks.iter().enumerate().map(summarize).collect()
}

impl Row {
    pub fn new(case: &Case, stack: Stack, runs: Vec<Outcome>) -> Self {
        Self {
            stack,
            name: stack.name(),
            settings: stack.to_string(),
            summaries: summarize_runs(case, &runs),
            runs,
        }
    }
}

impl CaseReport {
    /// The best median among the rows of the selected stacks.
    fn find_best_median(&self, metric: Metric, is_selected: impl Fn(Stack) -> bool) -> Option<f64> {
        let index = self
            .case
            .checks
            .iter()
            .position(|check| check.metric == metric)?;
        let rows = self.rows.iter().filter(|row| is_selected(row.stack));
        let costs = rows.map(|row| metric.convert_to_cost(row.summaries[index].median));
        costs.reduce(f64::min).map(f64::abs)
    }

    pub fn format_table(&self) -> String {
        let metrics = self
            .case
            .checks
            .iter()
            .map(|check| check.metric.to_string());
        let header = ["stack".into(), "settings".into()]
            .into_iter()
            .chain(metrics);
        let format_row = |name: &str, settings: &str, summaries: &[Summary]| {
            let figures = summaries.iter().map(Summary::to_string);
            [name.into(), settings.into()]
                .into_iter()
                .chain(figures)
                .collect()
        };
        let limit = (!self.limits.is_empty()).then(|| {
            let summaries = summarize_runs(&self.case, &self.limits);
            format_row("limit", "ideal sender without the upload", &summaries)
        });
        let rows = self.rows.iter();
        let rows = rows
            .map(|row| format_row(row.name, &row.settings, &row.summaries))
            .chain(limit);
        let Case {
            name, description, ..
        } = &self.case;
        let notes = self
            .rows
            .iter()
            .flat_map(list_notes)
            .map(|note| format!("\n- {note}"))
            .join("");
        format!(
            "### {name}: {description}\n\n{}\n{notes}\n",
            build_table(header, rows)
        )
    }
}

fn list_notes(row: &Row) -> Vec<String> {
    let list_problems = |run: &Outcome| {
        let lag = (run.late_packet_percent > LATE_PACKET_LIMIT_PERCENT)
            .then(|| "the emulator lagged; use fewer --jobs".to_owned());
        [run.integrity_error.clone(), run.error.clone(), lag]
            .into_iter()
            .flatten()
    };
    let counts = row
        .runs
        .iter()
        .flat_map(list_problems)
        .sorted()
        .dedup_with_count();
    let format_note = |(count, problem)| {
        format!(
            "{} ({}), {count} of {} runs: {problem:?}",
            row.name,
            row.settings,
            row.runs.len()
        )
    };
    counts.map(format_note).collect()
}

/// Judges each target whose reference value is in `reports`.
pub fn list_verdicts(reports: &[CaseReport]) -> Vec<Verdict> {
    let judge = |report: &CaseReport, row: &Row, check: &Check, summary: &Summary| {
        let metric = check.metric;
        let target = match check.target.as_ref()? {
            Target::Value(value) => *value,
            Target::BestPeerTimes(factor) => {
                factor * report.find_best_median(metric, Stack::is_peer)?
            }
            Target::Case(name) => {
                let other = reports.iter().find(|other| other.case.name == *name)?;
                other.find_best_median(metric, |stack| stack == row.stack)?
            }
        };
        let median = summary.median;
        let passed =
            median.is_finite() && metric.convert_to_cost(median) <= metric.convert_to_cost(target);
        Some(Verdict {
            case: report.case.name.clone(),
            stack: row.name,
            metric,
            median,
            target,
            passed,
        })
    };
    let mut verdicts = Vec::new();
    for report in reports {
        for row in report.rows.iter().filter(|row| !row.stack.is_peer()) {
            let checks = report.case.checks.iter().zip(&row.summaries);
            verdicts
                .extend(checks.filter_map(|(check, summary)| judge(report, row, check, summary)));
        }
    }
    verdicts
}

pub fn format_verdicts(verdicts: &[Verdict]) -> String {
    let rows = verdicts.iter().map(|verdict| {
        let result = if verdict.passed { "met" } else { "MISSED" };
        vec![
            verdict.case.clone(),
            verdict.stack.into(),
            verdict.metric.to_string(),
            format_figure(verdict.median),
            format_figure(verdict.target),
            result.into(),
        ]
    });
    let header = ["case", "stack", "metric", "median", "target", "result"].map(String::from);
    format!("### Targets\n\n{}\n", build_table(header, rows))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_run_is_the_worst_and_the_median_decides() {
        let build_check = |metric, value| Check {
            metric,
            target: Some(Target::Value(value)),
        };
        let checks = vec![
            build_check(Metric::WorstAge, 65.0),
            build_check(Metric::Rate, 17.0),
        ];
        let case = Case {
            checks,
            ..Case::default()
        };
        let runs = [
            vec![Some(40.0), Some(18.0)],
            vec![],
            vec![Some(50.0), Some(16.0)],
        ];
        let runs = runs.map(|values| Outcome {
            values,
            ..Outcome::default()
        });
        let row = Row::new(&case, Stack::Library, runs.into());
        assert_eq!(
            row.summaries[0],
            Summary {
                median: 50.0,
                worst: f64::INFINITY
            }
        );
        assert_eq!(
            row.summaries[1],
            Summary {
                median: 16.0,
                worst: 0.0
            }
        );
        let verdicts = list_verdicts(&[CaseReport {
            case,
            rows: vec![row],
            tuning: Vec::new(),
            limits: Vec::new(),
        }]);
        assert_eq!(
            verdicts.iter().map(|verdict| verdict.passed).collect_vec(),
            [true, false]
        );
    }
}
