//! Runs a plan on several hosts. The operator starts every process and causes every node fault.
//!
//! The processes share only a run directory, which the operator copies to each host and merges
//! afterwards, and the wall clock.

mod check;
mod fleet;
mod node;
mod outages;
mod ports;
mod prepare;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::scenario::Scenario;

const SETTINGS_FILE: &str = "run.json";
const TRACE_DIRECTORY: &str = "traces";

/// The steps of a run on several hosts.
#[derive(Subcommand)]
pub enum HostsCommand {
    /// Creates the run directory, which every host needs a copy of.
    Prepare(prepare::PrepareArguments),
    /// Runs one backend node until the run ends. SIGTERM drains it.
    Node(node::NodeArguments),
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
    share_count: usize,
    authority_certificate_pem: String,
    authority_key_pem: String,
    ticket_secret: [u8; 32],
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
        Ok((settings, plan))
    }

    /// Holds an `events` and a `usage` file for each process of the node.
    fn locate_node_records(&self, index: usize) -> PathBuf {
        self.path.join(format!("node-{index}"))
    }

    fn locate_share_record(&self, index: usize) -> PathBuf {
        self.path.join(format!("share-{index}.record"))
    }
}
