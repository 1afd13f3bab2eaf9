//! The `trenza-lab` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use trenza_lab::scenario::Scenario;

/// Runs fault scenarios against Trenza and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Checks scenario files for errors without running them.
    Validate {
        /// Scenario files.
        #[arg(required = true)]
        scenarios: Vec<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    match Arguments::parse().command {
        Command::Validate { scenarios } => {
            for path in scenarios {
                Scenario::load(&path)?;
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}
