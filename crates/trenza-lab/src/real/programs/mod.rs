//! The workload through the shipped programs: applications on the vehicles talk to an agent, and
//! services and an upload store behind `trenza gateway` and `trenza connector` record what arrives.

mod application;
mod backend;
mod config;
mod cpu_limit;
mod links;
mod services;
mod shard;
mod site_network;
mod store;
mod tcp;
#[cfg(test)]
mod tests;
mod tunnel;
mod udp;
mod upload;
mod vehicle;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};

pub(super) use self::application::Application;
pub(super) use self::backend::BackendProgram;
pub(super) use self::config::{GatewayOptions, Installation};
pub(super) use self::cpu_limit::CpuLimit;
pub(super) use self::services::{ServiceHost, Services, count_connectors};
pub(super) use self::shard::Shard;
pub(super) use self::site_network::relay_other_sites;
pub(super) use self::store::StoreConsumer;
pub(super) use self::tunnel::{ConnectorHost, enter_run_namespace, get_connector_address};
pub(super) use self::vehicle::count_descriptors;
use crate::plan::Plan;
use crate::scenario::FlowClass;

/// How a run deploys the shipped programs.
#[derive(Args, Clone, Deserialize, Serialize)]
#[command(next_help_heading = "Shipped programs")]
pub struct ProgramOptions {
    /// Runs the traffic through agents, `trenza gateway` and `trenza connector` instead of the library.
    #[arg(long = "programs", id = "programs")]
    pub is_enabled: bool,
    /// The classes whose services are behind a connector. Without a value, none is.
    #[arg(long, num_args = 0.., value_delimiter = ',', default_value = "monitor,command", value_parser = parse_class, requires = "programs")]
    pub connector_classes: Vec<FlowClass>,
    /// The classes that go through the IP tunnel instead of a forward or the store. Needs root.
    #[arg(long, value_delimiter = ',', value_parser = parse_class, requires = "programs")]
    pub tunnel_classes: Vec<FlowClass>,
    /// How many vehicles of each group are `trenza agent` processes, as every vehicle that crashes
    /// is. The others run the same code inside the load generator.
    #[arg(long, default_value_t = 1, requires = "programs")]
    pub agent_process_count: usize,
    /// Gives each flow a forward, and so a QUIC connection, of its own, instead of each traffic profile.
    #[arg(long, requires = "programs")]
    pub forward_per_flow: bool,
    /// Gives the TCP flows' services Unix sockets.
    #[arg(long, requires = "programs")]
    #[serde(default)]
    pub unix_services: bool,
    /// The `trenza` executable [default: beside this one].
    #[arg(long, requires = "programs")]
    pub program: Option<PathBuf>,
    /// Another executable for the agent processes, such as an earlier release.
    #[arg(long, requires = "programs")]
    pub agent_program: Option<PathBuf>,
    /// Another executable for each gateway until its first node_upgrade.
    #[arg(long, requires = "programs")]
    pub upgrade_from: Option<PathBuf>,
}

fn parse_class(text: &str) -> Result<FlowClass, toml::de::Error> {
    toml::Value::from(text).try_into()
}

impl ProgramOptions {
    /// Fails if `plan` needs what these options do not provide.
    pub fn check_support(&self, plan: &Plan) -> Result<()> {
        if !self.is_enabled {
            let has_upgrade = plan.nodes.iter().any(|node| !node.upgrades.is_empty());
            ensure!(!has_upgrade, "node_upgrade needs --programs or --simulate");
        } else if plan.scenario.stream_receive_window_bytes.is_some() {
            eprintln!(
                "warning: the programs have no setting for stream_receive_window_bytes, and tune their windows"
            );
        }
        Ok(())
    }

    /// Routes the flows of `plan` through the programs, if they are enabled.
    pub(super) fn apply_to_plan(&self, plan: &mut Plan) {
        plan.connector_classes = self.is_enabled.then(|| self.connector_classes.clone());
        plan.tunnel_classes.clone_from(&self.tunnel_classes);
    }

    /// `replacement` if there is one, or else the run's `trenza` executable.
    fn locate_program(&self, replacement: &Option<PathBuf>) -> Result<PathBuf> {
        match replacement.as_ref().or(self.program.as_ref()) {
            Some(path) => Ok(path.clone()),
            None => Ok(std::env::current_exe()?.with_file_name("trenza")),
        }
    }
}
