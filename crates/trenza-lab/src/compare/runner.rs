//! Runs trials in parallel processes, and finds each peer's best settings.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use itertools::Itertools;
use tokio::sync::Semaphore;

use super::case::Case;
use super::report::{CaseReport, Row};
use super::trial::{Outcome, Trial};
use crate::stack::{Pki, Stack};

/// Settings are chosen on other seeds than those that are reported.
const TUNING_SEED_OFFSET: u64 = 1 << 32;
/// Settings for each metric that reach the second round, and that round's runs of each.
const FINALIST_COUNT: usize = 3;
const FINALIST_RUN_COUNT: u64 = 3;
const MIN_TUNING_DURATION_S: f64 = 10.0;
/// A trial that exceeds its case's duration by this much is killed.
const TRIAL_TIMEOUT_MARGIN: Duration = Duration::from_secs(60);

/// A run at tens of Mbit/s takes about a quarter of a core, and other runs a quarter of that.
pub const SLOTS_PER_JOB: u32 = 4;

pub struct Runner {
    pub pki: Pki,
    pub job_slots: Semaphore,
    pub seeds: Vec<u64>,
}

impl Runner {
    pub async fn run_case(&self, case: Case, stacks: &[Stack]) -> CaseReport {
        let is_applicable = |stack: &&Stack| case.idle_connection_count == 0 || !stack.is_peer();
        let stacks: Vec<Stack> = stacks.iter().filter(is_applicable).copied().collect();
        let families = stacks.chunk_by(|first, second| first.name() == second.name());
        let results = join_all(families.map(async |settings| {
            let (best, tuning) = self.find_best_settings(&case, settings).await;
            (self.run_rows(&case, &best, &self.seeds).await, tuning)
        }));
        let (rows, tuning): (Vec<_>, Vec<_>) = results.await.into_iter().unzip();
        let (rows, mut tuning) = (rows.concat(), tuning.concat());
        tuning
            .iter_mut()
            .flat_map(|row| &mut row.runs)
            .for_each(|run| run.sample_ages_ms.clear());
        eprintln!("{} is complete", case.name);
        CaseReport {
            case,
            rows,
            tuning,
            limits: Vec::new(),
        }
    }

    /// The best setting for each metric that has a target, or for the first if none has. Every
    /// setting gets one run, and the best few get several more, which are returned too.
    async fn find_best_settings(&self, case: &Case, settings: &[Stack]) -> (Vec<Stack>, Vec<Row>) {
        if settings.len() == 1 {
            return (settings.to_vec(), Vec::new());
        }
        // A short piece of a trace may hold no outage, and then says little about a setting.
        let share = if case.has_traces() { 1.0 } else { 0.25 };
        let duration_s = (share * case.duration_s)
            .max(MIN_TUNING_DURATION_S)
            .min(case.duration_s);
        let case = Case {
            duration_s,
            ..case.clone()
        };
        let seeds = (0..=FINALIST_RUN_COUNT)
            .map(|index| TUNING_SEED_OFFSET + index)
            .collect_vec();
        let rows = self.run_rows(&case, settings, &seeds[..1]).await;
        let finalists = self
            .run_rows(
                &case,
                &select_best(&case, &rows, FINALIST_COUNT),
                &seeds[1..],
            )
            .await;
        (
            select_best(&case, &finalists, 1),
            [rows, finalists].concat(),
        )
    }

    async fn run_rows(&self, case: &Case, stacks: &[Stack], seeds: &[u64]) -> Vec<Row> {
        join_all(stacks.iter().map(async |&stack| {
            let runs = join_all(seeds.iter().map(|&seed| self.run_trial(case, stack, seed))).await;
            Row::new(case, stack, runs)
        }))
        .await
    }

    async fn run_trial(&self, case: &Case, stack: Stack, seed: u64) -> Outcome {
        let is_fast = case.transfer.is_some() && !case.has_traces();
        let _slots = self
            .job_slots
            .acquire_many(if is_fast { SLOTS_PER_JOB } else { 1 })
            .await;
        let trial = Trial {
            case: case.clone(),
            stack,
            seed,
            pki: self.pki.clone(),
        };
        let outcome = run_process(&trial).await;
        outcome.unwrap_or_else(|error| Outcome {
            seed,
            error: Some(format!("{error:#}")),
            ..Outcome::default()
        })
    }
}

async fn run_process(trial: &Trial) -> Result<Outcome> {
    let mut command = crate::stack::build_child_command("compare-trial", trial)?;
    let timeout = Duration::from_secs_f64(trial.case.duration_s) + TRIAL_TIMEOUT_MARGIN;
    let output = tokio::time::timeout(timeout, command.stdin(Stdio::null()).output()).await??;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{}: {}",
        output.status,
        message.trim()
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// The `count` best rows by each metric that has a target.
fn select_best(case: &Case, rows: &[Row], count: usize) -> Vec<Stack> {
    let checks = case.checks.iter().enumerate();
    let deciding = checks.filter(|(index, check)| *index == 0 || check.target.is_some());
    let row_indices = deciding.flat_map(|(index, check)| {
        let get_cost = |row: &usize| {
            check
                .metric
                .convert_to_cost(rows[*row].summaries[index].median)
        };
        (0..rows.len())
            .sorted_by(|first, second| get_cost(first).total_cmp(&get_cost(second)))
            .take(count)
    });
    row_indices
        .unique()
        .map(|index| rows[index].stack)
        .collect()
}
