//! The `trenza` command.

mod config;
mod demo;
mod emulate;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, CommandFactory, Parser, Subcommand};

/// Carries a vehicle's TCP, UDP and uploads to a backend over all of its links at once.
#[derive(Parser)]
#[command(name = "trenza", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a cluster and three vehicles on failing emulated links, and verify every byte.
    Demo(demo::Arguments),
    /// Relay UDP through emulated links with loss, delay, outages and a NAT.
    Emulate(emulate::Arguments),
    /// Validate an agent or gateway configuration without starting anything.
    Check(ConfigArgument),
    /// Print a shell completion script.
    Completions {
        /// The shell.
        shell: clap_complete::Shell,
    },
}

#[derive(Args)]
struct ConfigArgument {
    /// The configuration file.
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Emulate(arguments) => emulate::run(arguments),
        Command::Check(ConfigArgument { config }) => {
            match config::AnyConfig::load(&config)? {
                config::AnyConfig::Agent(agent) => {
                    let gateways: Vec<_> = agent.gateways.iter().map(|g| g.as_str()).collect();
                    println!("valid agent configuration for {gateways:?}");
                }
                config::AnyConfig::Gateway(gateway) => {
                    let names: Vec<_> = gateway.services.iter().map(|s| s.name.as_str()).collect();
                    println!("valid gateway configuration for {names:?}");
                }
            }
            Ok(())
        }
        Command::Completions { shell } => {
            let mut output = std::io::stdout();
            clap_complete::generate(shell, &mut Arguments::command(), "trenza", &mut output);
            Ok(())
        }
    }
}
