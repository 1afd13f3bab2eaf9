//! The subcommands of `trenza`.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::{CommandFactory, Parser, Subcommand};

use crate::config::{AgentConfig, Config};
use crate::{
    agent, cert, check, config, connector, daemon, demo, emulate, enrol, gateway, parent_process,
    routing, send_command, status, store_command,
};

/// Threads for file reads and DNS in a process that otherwise runs on its main thread.
const BLOCKING_THREAD_COUNT: usize = 4;

/// Carries a vehicle's TCP, UDP and uploads to a backend over all of its links at once.
#[derive(Parser)]
#[command(name = "trenza", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a backend node.
    Gateway(daemon::DaemonArguments),
    /// Run a connector on a service's host, so that its connections outlive any gateway.
    Connector(connector::ConnectorArguments),
    /// Run a vehicle's agent.
    Agent(daemon::DaemonArguments),
    /// Upload files through the running agent; succeeds only when every file is saved.
    Send(send_command::SendArguments),
    /// Log the spool's finished files as complete, so that a reboot does not mark them as truncated.
    SyncSpool(config::ConfigArgument),
    /// Begin a gateway's directory store, or adopt a copy of it.
    #[command(subcommand)]
    Store(store_command::StoreCommand),
    /// Show the state of the running agent, gateway or connector.
    Status(status::command::StatusArguments),
    /// List a vehicle's stalls with their causes, and the changes of its links, routes and services.
    Events(status::events::EventsArguments),
    /// Change the fleet view of the running gateways.
    #[command(subcommand)]
    Fleet(status::events::FleetCommand),
    /// Create, issue and revoke certificates.
    Cert(cert::CertArguments),
    /// Make this vehicle's key, and obtain its certificate with a token.
    #[command(name = "enroll", alias = "enrol")]
    Enrol(enrol::EnrolArguments),
    /// Block or unblock the traffic of an IP tunnel that is not running.
    #[command(subcommand)]
    Tunnel(routing::TunnelCommand),
    /// Validate any configuration and its credentials without starting anything.
    Check(config::ConfigArgument),
    /// Run a cluster and three vehicles on failing emulated links, and verify every byte.
    Demo(demo::Arguments),
    /// Relay UDP through emulated links with loss, delay, outages and a NAT.
    Emulate(emulate::Arguments),
    /// Print a shell completion script.
    Completions {
        /// The shell.
        shell: clap_complete::Shell,
    },
}

/// Runs the subcommand that the process's arguments name, and prints its error.
pub fn run_command_line() -> ExitCode {
    let result = run_command(Arguments::parse().command);
    let is_log_writable = daemon::flush_log();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            if is_log_writable {
                eprintln!("error: {error:#}");
            }
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Gateway(_)
        | Command::Connector(_)
        | Command::Store(_)
        | Command::Cert(_)
        | Command::Demo(_)
        | Command::Emulate(_)
            if cfg!(feature = "vehicle-only") =>
        {
            bail!("this program is built for vehicles; that subcommand needs the full program")
        }
        Command::Gateway(_) if parent_process::is_requested() => {
            run_on_main_thread(parent_process::run_child())
        }
        Command::Gateway(arguments) => {
            parent_process::bind_to_parent().and_then(|()| gateway::run(&arguments))
        }
        Command::Connector(arguments) => run_on_main_thread(connector::run(&arguments)),
        Command::Agent(arguments) => run_on_main_thread(agent::run(&arguments)),
        Command::Send(arguments) => run_on_main_thread(send_command::run(&arguments)),
        Command::SyncSpool(argument) => sync_spool(&argument.config),
        Command::Store(command) => run_on_main_thread(store_command::run(&command)),
        Command::Status(arguments) => run_on_main_thread(status::command::run(&arguments)),
        Command::Events(arguments) => run_on_main_thread(status::events::print_events(&arguments)),
        Command::Fleet(command) => run_on_main_thread(status::events::run_fleet_command(&command)),
        Command::Cert(arguments) => cert::run(&arguments),
        Command::Enrol(arguments) => run_on_main_thread(enrol::run(&arguments)),
        Command::Tunnel(command) => routing::run(&command),
        Command::Check(argument) => check::run(&argument.config),
        Command::Demo(arguments) => demo::run(arguments),
        Command::Emulate(arguments) => emulate::run(arguments),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "trenza", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}

fn sync_spool(config_path: &Path) -> Result<()> {
    let config = AgentConfig::load(config_path)?;
    (config.spool_directory.as_ref()).map_or(Ok(()), |path| {
        trenza_upload::sync_spool(path, &config.state_directory)
    })
}

fn run_on_main_thread(task: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(task);
    // A blocked DNS lookup must not delay the exit.
    runtime.shutdown_background();
    result
}
