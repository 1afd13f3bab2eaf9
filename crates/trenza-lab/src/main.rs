//! The `trenza-lab` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use trenza_lab::scenario::Scenario;
use trenza_lab::{bench, compare};

/// Runs fault scenarios against Trenza and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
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

fn main() -> Result<ExitCode> {
    match Arguments::parse().command {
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
