//! Searches for violations of the promises with random fault schedules.

mod generator;
mod score;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use rayon::prelude::*;

pub use generator::generate_scenario;
pub use score::{Score, summarize_ages};

use crate::plan::Plan;
use crate::report::{Outcome, Report};
use crate::scenario::{Check, Level, Metric, Scenario};
use crate::simulation::simulate;

/// A simpler schedule stands for one with an old feed if it has this share of its age.
const SIMILAR_AGE_FACTOR: f64 = 0.7;

/// How a scenario failed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The metric of the first promise that failed, `panic` or `error`. It is
    /// `unavoidable_violation_count` if that metric accounts for everything that failed.
    pub kind: String,
    /// The failed check with its incidents, or the message.
    pub description: String,
}

/// Simulates `scenario` and returns its first failed promise.
pub fn find_failure(scenario: &Scenario) -> Option<Failure> {
    simulate_report(scenario).map_or_else(Some, |report| find_failed_promise(&report))
}

/// The report's checks are those of a [`Score`], the scenario's, and `unavoidable_violation_count`.
fn simulate_report(scenario: &Scenario) -> Result<Report, Failure> {
    let run = || {
        let mut scenario = scenario.clone();
        scenario.checks.splice(..0, Score::list_checks());
        scenario.checks.push(Check {
            min: Some(0.0),
            ..Check::new(Level::Promise, Metric::UnavoidableViolationCount)
        });
        let plan = Plan::new(scenario, 1.0, None)?;
        anyhow::Ok(Report::new(&plan, simulate(&plan)?, None))
    };
    let (kind, description) = match catch_unwind(AssertUnwindSafe(run)) {
        Ok(Ok(report)) => return Ok(report),
        Ok(Err(error)) => ("error", format!("{error:#}")),
        Err(payload) => {
            let text = payload.downcast_ref::<String>().map(String::as_str);
            let text = text.or(payload.downcast_ref().copied());
            ("panic", text.unwrap_or_default().to_owned())
        }
    };
    let kind = kind.to_owned();
    Err(Failure { kind, description })
}

fn find_failed_promise(report: &Report) -> Option<Failure> {
    let unavoidable = report.checks.last()?;
    let is_avoidable = |outcome: &&Outcome| {
        outcome.check.metric != Metric::RecoveryViolationCount || outcome.value != unavoidable.value
    };
    let list_failures = || report.list_failures(Level::Promise);
    // A stall must not hide a failure of another promise.
    let failures = list_failures().filter(is_avoidable);
    let first =
        failures.min_by_key(|outcome| outcome.check.metric == Metric::RecoveryViolationCount);
    let (metric, outcome) = match first {
        Some(outcome) => (outcome.check.metric, outcome),
        None => (unavoidable.check.metric, list_failures().next()?),
    };
    let count = unavoidable.value.unwrap_or_default();
    Some(Failure {
        kind: metric.to_string(),
        description: format!("{outcome}\n     unavoidable violations: {count}"),
    })
}

/// Simulates `scenario` and returns its score and its first failed promise.
pub fn score_scenario(scenario: &Scenario) -> (Score, Option<Failure>) {
    let (score, failure) = match simulate_report(scenario) {
        Ok(report) => (Score::new(scenario, &report), find_failed_promise(&report)),
        Err(failure) => (None, Some(failure)),
    };
    let score = Score {
        seed: scenario.seed,
        failure: failure.as_ref().map(|failure| failure.kind.clone()),
        ..score.unwrap_or_default()
    };
    (score, failure)
}

/// Copies of `scenario` that each lack one fault, traffic profile or link other than the first.
fn list_simplifications(scenario: &Scenario) -> Vec<Scenario> {
    let modify = |change: &dyn Fn(&mut Scenario)| {
        let mut copy = scenario.clone();
        change(&mut copy);
        copy
    };
    let faults =
        (0..scenario.faults.len()).map(|index| modify(&|copy| drop(copy.faults.remove(index))));
    let traffic = scenario.traffic_profiles.keys().map(|name| {
        modify(&|copy| {
            copy.traffic_profiles.remove(name);
            copy.vehicle_groups[0].traffic.retain(|other| other != name);
        })
    });
    let links = scenario.vehicle_groups[0]
        .links
        .iter()
        .skip(1)
        .map(|(interface, name)| {
            modify(&|copy| {
                copy.link_profiles.remove(name);
                copy.vehicle_groups[0].links.remove(interface);
                copy.vehicle_groups[0]
                    .initially_down
                    .retain(|other| other != interface);
            })
        });
    traffic
        .chain(faults)
        .chain(links)
        .filter(|copy| copy.validate().is_ok())
        .collect()
}

/// Removes parts of a generated scenario for as long as it `is_similar`.
fn minimize(mut scenario: Scenario, mut is_similar: impl FnMut(&Scenario) -> bool) -> Scenario {
    while let Some(simpler) = list_simplifications(&scenario)
        .into_iter()
        .find(&mut is_similar)
    {
        scenario = simpler;
    }
    scenario
}

fn write_scenario(scenario: &Scenario, output_directory: &Path, prefix: &str) -> Result<PathBuf> {
    let path = output_directory.join(format!("{prefix}_{}.toml", scenario.seed));
    std::fs::write(&path, toml::to_string(scenario)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// Writes the schedule with the oldest feed for each cause. If `is_minimized`, it keeps most of that age.
fn write_oldest_feeds(scores: &[Score], output_directory: &Path, is_minimized: bool) -> Result<()> {
    let rankings = score::rank_ages_by_cause(scores);
    rankings.into_par_iter().try_for_each(|(_, ages)| {
        let (age_ms, seed) = ages[0];
        let scenario = minimize(generate_scenario(seed), |copy| {
            is_minimized
                && score_scenario(copy).0.age_above_ideal_ms >= Some(SIMILAR_AGE_FACTOR * age_ms)
        });
        write_scenario(&scenario, output_directory, "oldest_feed").map(drop)
    })
}

/// The results of an exploration.
#[derive(Default)]
pub struct Findings {
    /// The seeds that failed, by the kind of failure.
    pub seeds: BTreeMap<String, Vec<u64>>,
    /// The score of every schedule, by seed.
    pub scores: Vec<Score>,
}

/// Simulates the scenario of each seed on all cores. Each failure becomes a scenario file in
/// `output_directory`, minimized for the first `minimized_count` of each kind. `report` is called
/// after every seed.
pub fn explore(
    seeds: impl Iterator<Item = u64> + Send,
    output_directory: &Path,
    minimized_count: usize,
    report: impl Fn(Option<(PathBuf, Failure)>) + Sync,
) -> Result<Findings> {
    std::fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    let findings = Mutex::new(Findings::default());
    let lock_results = || {
        let findings = findings.lock();
        findings.expect("no thread panics while it holds the findings")
    };
    let try_seed = |seed: u64| {
        let mut scenario = generate_scenario(seed);
        let (score, failure) = score_scenario(&scenario);
        lock_results().scores.push(score);
        let Some(mut failure) = failure else {
            return Ok(None);
        };
        let is_minimized = {
            let mut findings = lock_results();
            let seeds = findings.seeds.entry(failure.kind.clone()).or_default();
            seeds.push(seed);
            seeds.len() <= minimized_count
        };
        if is_minimized {
            scenario = minimize(scenario, |copy| {
                let repeated = find_failure(copy).filter(|other| other.kind == failure.kind);
                repeated.map(|repeated| failure = repeated).is_some()
            });
        }
        let path = write_scenario(&scenario, output_directory, &failure.kind)?;
        anyhow::Ok(Some((path, failure)))
    };
    seeds
        .par_bridge()
        .try_for_each(|seed| try_seed(seed).map(&report))?;
    let mut findings = findings.into_inner()?;
    findings
        .seeds
        .values_mut()
        .for_each(|seeds| seeds.sort_unstable());
    findings.scores.sort_by_key(|score| score.seed);
    write_oldest_feeds(&findings.scores, output_directory, minimized_count > 0)?;
    Ok(findings)
}
