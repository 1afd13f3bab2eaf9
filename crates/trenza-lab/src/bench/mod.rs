//! `trenza-lab bench`: CPU and memory on loopback, for Trenza beside noq.

mod catalog;
mod load;
mod run;
mod server;
mod usage;

use std::num::NonZeroU16;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::Serialize;

use self::catalog::{BENCHMARKS, Benchmark, Figure, Target};
pub use self::server::run_server;
use self::usage::Measurement;
use crate::real::system::raise_file_limit;
use crate::stack::table::{Summary, build_table, format_figure};
use crate::stack::{Pki, Stack, select_by_name};

/// Command line of `trenza-lab bench`.
#[derive(clap::Args)]
pub struct BenchArguments {
    /// Any of S1, S2, S3, S4, S4-resumed, forward-1, forward-5000, agent and idle [default: all].
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// Any of trenza, trenza-agent and noq [default: all in this build].
    #[arg(long, value_delimiter = ',')]
    stacks: Vec<String>,
    /// Runs of each stack, which alternate with the other's.
    #[arg(long, default_value = "3")]
    runs: NonZeroU16,
    /// Measured seconds of each run.
    #[arg(long, default_value = "5")]
    duration_s: NonZeroU16,
    /// Lowers each benchmark's connection count to at most this.
    #[arg(long)]
    max_connections: Option<std::num::NonZeroUsize>,
    /// Writes every run's measurements to this JSON file.
    #[arg(long)]
    report: Option<PathBuf>,
}

#[derive(Serialize)]
struct Row {
    benchmark: &'static str,
    stack: &'static str,
    figures: Vec<(Figure, Summary)>,
    runs: Vec<Measurement>,
}

/// Runs the benchmarks and prints a table for each. Fails on an error or a wrong byte; a missed
/// target is only reported.
pub fn run_benchmarks(arguments: BenchArguments) -> Result<ExitCode> {
    let default_stacks = Stack::list_all()
        .into_iter()
        .unique_by(|stack| stack.name())
        .collect();
    let stacks = select_by_name("--stacks", default_stacks, &arguments.stacks, |stack| {
        stack.name()
    })?;
    let benchmarks = select_by_name(
        "--cases",
        BENCHMARKS.into(),
        &arguments.cases,
        |benchmark| benchmark.name,
    )?;
    raise_file_limit()?;

    println!("Median (worst) of {} runs.", arguments.runs);
    let mut all_rows = Vec::new();
    for mut benchmark in benchmarks {
        let stacks = stacks
            .iter()
            .filter(|stack| benchmark.stack_names.contains(&stack.name()))
            .copied()
            .collect_vec();
        if stacks.is_empty() {
            continue;
        }
        println!("\n### {}: {}\n", benchmark.name, benchmark.description);
        if let Some(limit) = arguments
            .max_connections
            .filter(|limit| limit.get() < benchmark.connection_count)
        {
            benchmark.connection_count = limit.get();
            println!("Scaled down to {limit} connections.\n");
        }
        let rows = run_alternately(&benchmark, &stacks, &arguments)?;
        println!("{}", format_table(&benchmark, &rows));
        all_rows.extend(rows);
    }
    if let Some(path) = &arguments.report {
        std::fs::write(path, serde_json::to_string_pretty(&all_rows)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(ExitCode::SUCCESS)
}

fn run_alternately(
    benchmark: &Benchmark,
    stacks: &[Stack],
    arguments: &BenchArguments,
) -> Result<Vec<Row>> {
    let directory = tempfile::tempdir()?;
    let pki = Pki::generate(directory.path(), benchmark.count_vehicles())?;
    let duration = Duration::from_secs(arguments.duration_s.get().into());
    let build_row = |stack: &Stack| Row {
        benchmark: benchmark.name,
        stack: stack.name(),
        figures: Vec::new(),
        runs: Vec::new(),
    };
    let mut rows = stacks.iter().map(build_row).collect_vec();
    for _ in 0..arguments.runs.get() {
        for (row, &stack) in rows.iter_mut().zip(stacks) {
            let measurement = benchmark.measure(stack, &pki, duration);
            row.runs.push(
                measurement
                    .with_context(|| format!("{} failed on {}", row.stack, row.benchmark))?,
            );
        }
    }
    for Row { figures, runs, .. } in &mut rows {
        let summarize = |figure: Figure| {
            Summary::new(
                runs.iter().map(|run| figure.evaluate(run)),
                figure.is_higher_better(),
            )
        };
        figures.extend(
            benchmark
                .figures
                .iter()
                .map(|&(figure, _)| (figure, summarize(figure))),
        );
    }
    Ok(rows)
}

fn format_table(benchmark: &Benchmark, rows: &[Row]) -> String {
    let lines = benchmark
        .figures
        .iter()
        .enumerate()
        .map(|(index, &(figure, target))| {
            let summaries = rows.iter().map(|row| row.figures[index].1).collect_vec();
            let (own, peer) = (
                summaries[0].median,
                summaries.get(1).map(|summary| summary.median),
            );
            let target = match target {
                Target::Value(value) if rows[0].stack.starts_with("trenza") => Some(value),
                Target::PeerTimes(factor) => peer.map(|peer| factor * peer),
                _ => None,
            };
            let verdict = target.map(|target| {
                let is_met = if figure.is_higher_better() {
                    own >= target
                } else {
                    own <= target
                };
                format!(
                    "{}: {}",
                    format_figure(target),
                    if is_met { "met" } else { "MISSED" }
                )
            });
            let ratio = peer.map(|peer| format_figure(own / peer));
            itertools::chain!(
                [figure.to_string()],
                summaries.iter().map(Summary::to_string),
                ratio,
                [verdict.unwrap_or_default()]
            )
            .collect()
        });
    let names = rows.iter().map(|row| row.stack);
    let header = itertools::chain!(
        ["figure"],
        names,
        (rows.len() > 1).then_some("ratio"),
        ["target"]
    );
    let load = rows
        .iter()
        .flat_map(|row| &row.runs)
        .map(|run| run.load_average)
        .fold(0.0, f32::max);
    format!(
        "{}\n\nLoad average up to {load:.0}.",
        build_table(header.map(String::from), lines)
    )
}
