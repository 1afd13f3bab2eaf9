//! Runs a plan on several hosts. The operator starts every process and causes every node fault.
//!
//! The processes share only a run directory, which the operator copies to each host and merges
//! afterwards, and the wall clock.

mod agents;
mod backend;
mod check;
mod fleet;
mod local;
mod node;
mod outages;
mod ports;
mod prepare;
mod records;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde::{Deserialize, Serialize};
use trenza_proto::pki::Authority;

pub use self::local::{LocalDirectories, run_locally};
use super::programs::{Installation, ProgramOptions};
use crate::plan::Plan;
use crate::scenario::Scenario;

const SETTINGS_FILE: &str = "run.json";
const TRACE_DIRECTORY: &str = "traces";
const PROGRAM_DIRECTORY: &str = "programs";

/// The steps of a run on several hosts.
#[derive(Subcommand)]
pub enum HostsCommand {
    /// Creates the run directory, which every host needs a copy of.
    Prepare(prepare::PrepareArguments),
    /// Runs one backend node until the run ends. SIGTERM drains it.
    Node(node::NodeArguments),
    /// Runs one connector of a run with --programs, and its services, until the run ends.
    Connector(backend::ConnectorArguments),
    /// Runs one share of the fleet until the run ends.
    Fleet(fleet::FleetArguments),
    /// Checks the merged records. Exits with 0 only if the run is valid and every promise held.
    Check(check::CheckArguments),
}

impl HostsCommand {
    /// Returns whether the step succeeded.
    pub fn run(self) -> Result<bool> {
        match self {
            Self::Prepare(arguments) => prepare::prepare_run(arguments)?,
            Self::Node(arguments) => node::run_node(arguments)?,
            Self::Connector(arguments) => backend::run_connector(arguments)?,
            Self::Fleet(arguments) => fleet::run_share(arguments)?,
            Self::Check(arguments) => return check::check_records(arguments),
        }
        Ok(true)
    }
}

/// What all processes of a run agree on.
#[derive(Deserialize, Serialize)]
struct Settings {
    scenario: Scenario,
    scale: f64,
    start: SystemTime,
    node_addresses: Vec<SocketAddr>,
    connector_addresses: Vec<SocketAddr>,
    share_count: usize,
    programs: ProgramOptions,
    /// Whether all processes share one machine, so that the NATs can use its loopback addresses.
    is_local: bool,
    /// Whether the hosts' own network connects the sites, and the operator causes the sites' faults.
    has_real_sites: bool,
    authority_certificate_pem: String,
    authority_key_pem: String,
    ticket_secret: [u8; 32],
}

impl Settings {
    fn load_authority(&self) -> Result<Authority> {
        Ok(Authority::from_pem(
            &self.authority_certificate_pem,
            &self.authority_key_pem,
        )?)
    }
}

#[derive(Args)]
struct RunDirectory {
    /// The run directory, which holds the settings, the credentials and the records.
    #[arg(long = "directory", id = "directory")]
    path: PathBuf,
}

impl RunDirectory {
    fn load_plan(&self) -> Result<(Settings, Plan)> {
        let path = self.path.join(SETTINGS_FILE);
        let read_settings = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        let settings: Settings =
            read_settings().with_context(|| format!("cannot load {}", path.display()))?;
        let trace_directory = self.path.join(TRACE_DIRECTORY);
        let mut plan = Plan::new(
            settings.scenario.clone(),
            settings.scale,
            Some(&trace_directory),
        )?;
        plan.has_operator = true;
        settings.programs.apply_to_plan(&mut plan);
        Ok((settings, plan))
    }

    /// Holds an `events` and a `usage` file for each process of the node.
    fn locate_node_records(&self, index: usize) -> PathBuf {
        self.path.join(format!("node-{index}"))
    }

    fn locate_connector_records(&self, index: usize) -> PathBuf {
        self.path.join(format!("connector-{index}"))
    }

    /// Where the process with `name` keeps its programs' configurations, state and logs.
    fn create_installation(&self, settings: &Settings, name: &str) -> Result<Installation> {
        Ok(Installation {
            directory: self.path.join(PROGRAM_DIRECTORY).join(name),
            options: settings.programs.clone(),
            authority: settings.load_authority()?,
        })
    }

    fn locate_share_record(&self, index: usize) -> PathBuf {
        self.path.join(format!("share-{index}.record"))
    }
}
