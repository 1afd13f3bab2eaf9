//! `trenza-lab compare`: Trenza and its peers on the same emulated links.

mod case;
mod limit;
mod metric;
mod plot;
mod report;
mod runner;
mod trial;
mod workload;

use std::fs;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use itertools::Itertools;
use tokio::sync::Semaphore;

use self::report::{CaseReport, format_verdicts, list_verdicts};
use self::runner::{Runner, SLOTS_PER_JOB};
use self::trial::Trial;
use crate::stack::{Pki, Stack, select_by_name};

/// Command line of `trenza-lab compare`.
#[derive(clap::Args)]
pub struct CompareArguments {
    /// Cases to run, such as F1,T2 [default: all].
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// Any of trenza, trenza-agent, noq, tquic and mptcp [default: all in this build].
    #[arg(long, value_delimiter = ',')]
    stacks: Vec<String>,
    /// Runs of each stack on each case, with different seeds.
    #[arg(long, default_value = "5")]
    runs: NonZeroU16,
    /// Seed of the first run.
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Shortens longer cases to this many measured seconds.
    #[arg(long, value_parser = clap::value_parser!(u32).range(4..))]
    max_duration_s: Option<u32>,
    /// Runs with a fast transfer at the same time; four slower ones count as one [default: the
    /// number of cores].
    #[arg(long)]
    jobs: Option<NonZeroU16>,
    /// Directory of Mahimahi uplink traces (*.up), for cases C1 and up.
    #[arg(long)]
    trace_directory: Option<PathBuf>,
    /// Receives compare.json, compare.md and the plots.
    #[arg(long, default_value = "target/compare")]
    output_directory: PathBuf,
}

/// Runs the comparison and prints its tables. Fails if one of Trenza's runs has an error, or any
/// stack delivers a wrong byte; a missed target is only reported.
#[tokio::main(flavor = "current_thread")]
pub async fn run_comparison(arguments: CompareArguments) -> Result<ExitCode> {
    let stacks = select_by_name("--stacks", Stack::list_all(), &arguments.stacks, |stack| {
        stack.name()
    })?;
    let cases = case::list_cases(arguments.trace_directory.as_deref())?;
    let mut cases = select_by_name("--cases", cases, &arguments.cases, |case| &case.name)?;
    for case in &mut cases {
        case.duration_s = case
            .duration_s
            .min(arguments.max_duration_s.map_or(f64::INFINITY, f64::from));
        // Reports a bad trace before anything runs.
        case.build_link_configs(0, Duration::ZERO)?;
    }
    let directory = &arguments.output_directory;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;

    let pki_directory = tempfile::tempdir()?;
    let default_jobs = std::thread::available_parallelism()?.get();
    let runner = Runner {
        pki: Pki::generate(pki_directory.path(), 1)?,
        job_slots: Semaphore::new(
            SLOTS_PER_JOB as usize
                * arguments
                    .jobs
                    .map_or(default_jobs, |jobs| jobs.get().into()),
        ),
        seeds: (u64::from(arguments.seed)..)
            .take(arguments.runs.get().into())
            .collect(),
    };
    // Computed first, since it would take CPU time from the trials.
    let limits: Vec<_> = cases
        .iter()
        .map(|case| limit::list_limits(case, &runner.seeds))
        .try_collect()?;
    let mut reports = join_all(cases.into_iter().map(|case| runner.run_case(case, &stacks))).await;
    for (report, limits) in reports.iter_mut().zip(limits) {
        report.limits = limits;
    }
    reports.retain(|report| !report.rows.is_empty());

    let verdicts = list_verdicts(&reports);
    let tables = reports.iter().map(CaseReport::format_table).join("\n");
    let text = format!(
        "Median (worst) of {} runs.\n\n{tables}\n{}",
        arguments.runs,
        format_verdicts(&verdicts)
    );
    print!("{text}");
    fs::write(directory.join("compare.md"), text)?;
    fs::write(
        directory.join("compare.json"),
        serde_json::json!({ "cases": reports, "verdicts": verdicts }).to_string(),
    )?;
    for report in reports.iter().filter(|report| report.case.has_feed) {
        plot::write_plots(report, directory)?;
    }
    let has_failed = reports.iter().flat_map(|report| &report.rows).any(|row| {
        row.runs.iter().any(|run| {
            run.integrity_error.is_some() || (run.error.is_some() && !row.stack.is_peer())
        })
    });
    Ok(ExitCode::from(u8::from(has_failed)))
}

/// Runs the trial that `json` describes, and prints its outcome as JSON.
#[tokio::main(flavor = "current_thread")]
pub async fn run_trial(json: &str) -> Result<ExitCode> {
    let outcome = serde_json::from_str::<Trial>(json)?.run().await?;
    println!("{}", serde_json::to_string(&outcome)?);
    Ok(ExitCode::SUCCESS)
}
