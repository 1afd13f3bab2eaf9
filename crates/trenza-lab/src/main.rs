//! The `trenza-lab` command.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Parser, Subcommand};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use trenza_lab::explore::{explore, generate_scenario, summarize_ages};
use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::{FaultKind, Scenario};
use trenza_lab::simulation::{get_virtual_time, simulate};
use trenza_lab::throughput::plot_throughput;
use trenza_lab::time::to_seconds;
use trenza_lab::{bench, compare, real};

/// Runs fault scenarios against Trenza and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a scenario. Exits with 0 only if the run is valid and every promise held.
    Run(Box<RunArguments>),
    #[command(hide = true)]
    Node,
    /// Runs a scenario on several hosts, one process at a time.
    #[command(subcommand)]
    Hosts(real::hosts::HostsCommand),
    /// Simulates random fault schedules on all cores. Exits with 0 only if every promise held.
    Explore(ExploreArguments),
    /// Simulates weak links, and the same links dead. Exits with 0 only if none is worse than that.
    SweepWeakLinks(trenza_lab::weak_sweep::SweepArguments),
    /// Compares Trenza with other multipath transports on the same emulated links.
    Compare(compare::CompareArguments),
    #[command(hide = true)]
    CompareTrial { json: String },
    /// Measures CPU time and memory on loopback.
    Bench(bench::BenchArguments),
    #[command(hide = true)]
    BenchServer { json: String },
    /// Checks scenario files for errors without running them.
    Validate {
        /// Scenario files.
        #[arg(required = true)]
        scenarios: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct ExploreArguments {
    /// The number of schedules.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// The seed of the first schedule; the others follow it.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Where each failure is written as a scenario file that replays with `run --simulate`, and the
    /// figures of every schedule as `scores.jsonl`.
    #[arg(long, default_value = "target/explore")]
    output_directory: PathBuf,
    /// How many failures of each kind are reduced to the faults, flows and links that they need.
    #[arg(long, default_value_t = 20)]
    minimized_count: usize,
    /// Skips the seeds whose schedule has none of these kinds of fault, such as node_partition.
    #[arg(long, value_delimiter = ',', value_parser = clap::builder::PossibleValuesParser::new(<FaultKind as strum::VariantNames>::VARIANTS))]
    fault_kinds: Vec<String>,
}

#[derive(Args)]
struct RunArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// Writes the report to this file as JSON.
    #[arg(long)]
    report: Option<PathBuf>,
    /// Plots the summed rate of the `upload` flows to this file as SVG.
    #[arg(long)]
    plot: Option<PathBuf>,
    /// Multiplies every vehicle_count.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Runs in virtual time, reproducibly from the seed.
    #[arg(long, conflicts_with = "programs")]
    simulate: bool,
    /// The directory of the files that uplink_trace names.
    #[arg(long)]
    trace_directory: Option<PathBuf>,
    /// Replaces the scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Traces a simulation to standard error: `debug` for events, `trace` for packets too, or a
    /// filter such as `[vehicle{index=3}]=trace,[node]=debug`.
    #[arg(long, value_name = "FILTER", requires = "simulate")]
    log: Option<String>,
    /// Workers of each node [default: half of the cores, divided among the nodes].
    #[arg(long, conflicts_with = "simulate")]
    workers: Option<usize>,
    /// Threads of the load generator [default: three quarters of the cores].
    #[arg(long, conflicts_with = "simulate")]
    threads: Option<usize>,
    /// Sends through TUN devices in a private network namespace, which takes less CPU time. Needs root.
    #[arg(long, conflicts_with_all = ["simulate", "programs"])]
    tun: bool,
    /// Replaces the scenario's backend_node_count.
    #[arg(long)]
    node_count: Option<u16>,
    #[command(flatten)]
    programs: real::ProgramOptions,
    #[command(flatten)]
    directories: real::hosts::LocalDirectories,
}

fn main() -> Result<ExitCode> {
    let to_exit_code = |is_success: bool| ExitCode::from(u8::from(!is_success));
    match Arguments::parse().command {
        Command::Run(arguments) => run_scenario(&arguments).map(to_exit_code),
        Command::Node => real::run_node().map(|()| ExitCode::FAILURE),
        Command::Hosts(command) => command.run().map(to_exit_code),
        Command::Explore(arguments) => explore_schedules(&arguments).map(to_exit_code),
        Command::SweepWeakLinks(arguments) => {
            let (table, is_success) = arguments.run_sweep()?;
            writeln!(std::io::stdout(), "{table}")?;
            Ok(to_exit_code(is_success))
        }
        Command::Compare(arguments) => compare::run_comparison(arguments),
        Command::CompareTrial { json } => compare::run_trial(&json),
        Command::Bench(arguments) => bench::run_benchmarks(arguments),
        Command::BenchServer { json } => bench::run_server(&json),
        Command::Validate { scenarios } => {
            for path in scenarios {
                Scenario::load(&path)?;
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn run_scenario(arguments: &RunArguments) -> Result<bool> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    scenario.set_node_count(arguments.node_count.unwrap_or(scenario.backend_node_count));
    let mut plan = Plan::new(
        scenario,
        arguments.scale,
        arguments.trace_directory.as_deref(),
    )?;
    if !arguments.simulate {
        arguments.programs.check_support(&plan)?;
    }
    // A path that cannot be written fails before the run, and no earlier report outlives a failure.
    let create_file = |path: &PathBuf| {
        std::fs::File::create(path).with_context(|| format!("cannot create {}", path.display()))
    };
    let report_file = arguments.report.as_ref().map(create_file).transpose()?;
    arguments.plot.as_ref().map(create_file).transpose()?;
    if let Some(filter) = &arguments.log {
        start_tracing(filter)?;
    }
    let (recording, generator) = if arguments.simulate {
        (simulate(&plan)?, None)
    } else {
        let core_count = std::thread::available_parallelism()?.get();
        let options = real::Options {
            program: std::env::current_exe()?,
            trace_directory: arguments.trace_directory.clone(),
            worker_count: arguments
                .workers
                .unwrap_or(core_count / 2 / plan.nodes.len())
                .max(1),
            thread_count: arguments.threads.unwrap_or(core_count * 3 / 4).max(1),
            uses_tun: arguments.tun,
        };
        let (recording, generator) = match arguments.programs.is_enabled {
            true => real::hosts::run_locally(
                &mut plan,
                &options,
                &arguments.programs,
                &arguments.directories,
            )?,
            false => real::run_processes(&plan, &options)?,
        };
        (recording, Some(generator))
    };
    if let Some(path) = &arguments.plot {
        plot_throughput(&plan, &recording, path)?;
    }
    let report = Report::new(&plan, recording, generator);
    if let Some(mut file) = report_file {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)?;
    }
    write!(std::io::stdout(), "{report}")?;
    Ok(report.is_success())
}

fn explore_schedules(arguments: &ExploreArguments) -> Result<bool> {
    let kinds = &arguments.fault_kinds;
    let is_selected = |seed: &u64| {
        let faults = generate_scenario(*seed).faults;
        kinds.is_empty()
            || (faults.iter())
                .any(|fault| kinds.iter().any(|kind| kind == <&str>::from(&fault.kind)))
    };
    let seeds = (arguments.first_seed..u64::MAX)
        .filter(is_selected)
        .take(arguments.count as usize);
    let progress = indicatif::ProgressBar::new(arguments.count);
    let findings = explore(
        seeds,
        &arguments.output_directory,
        arguments.minimized_count,
        |failure| {
            progress.inc(1);
            if let Some((path, failure)) = failure {
                // A closed pipe is reported with the summary; the files are still written.
                let _ = progress.suspend(|| {
                    writeln!(
                        std::io::stdout(),
                        "{}\n{}",
                        path.display(),
                        failure.description
                    )
                });
            }
        },
    )?;
    progress.finish_and_clear();
    let failure_count: usize = findings.seeds.values().map(Vec::len).sum();
    let mut lines = String::new();
    for score in &findings.scores {
        lines += &(serde_json::to_string(score)? + "\n");
    }
    let path = arguments.output_directory.join("scores.jsonl");
    std::fs::write(&path, lines).with_context(|| format!("cannot write {}", path.display()))?;
    let mut output = std::io::stdout();
    writeln!(
        output,
        "p99.9 of the monitor's age above that of an ideal sender, in ms:"
    )?;
    writeln!(output, "{}", summarize_ages(&findings.scores))?;
    writeln!(
        output,
        "{failure_count} of {} schedules failed",
        arguments.count
    )?;
    for (kind, seeds) in &findings.seeds {
        writeln!(
            output,
            "  {kind}: {}, first at seed {}",
            seeds.len(),
            seeds[0]
        )?;
    }
    Ok(failure_count == 0)
}

fn start_tracing(filter: &str) -> Result<()> {
    // One thread keeps the lines of each shard together and in order.
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .build_global()?;
    let write_time: fn(&mut Writer) -> std::fmt::Result =
        |writer| write!(writer, "{:11.6}", to_seconds(get_virtual_time()));
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_new(filter).with_context(|| format!("invalid --log {filter:?}"))?,
        )
        .with_timer(write_time)
        .with_ansi(false)
        .with_target(false)
        .with_writer(std::io::stderr)
        .init();
    Ok(())
}
