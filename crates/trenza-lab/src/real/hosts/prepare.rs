//! Creates the run directory.

use std::fs::{self, DirBuilder};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::{RunDirectory, SETTINGS_FILE, Settings, TRACE_DIRECTORY};
use crate::plan::Plan;
use crate::real::programs::{ProgramOptions, count_connectors};
use crate::real::{check_real_time_support, create_authority};
use crate::scenario::{FaultKind, Scenario};

/// The arguments of `hosts prepare`.
#[derive(Args)]
pub struct PrepareArguments {
    /// The scenario file.
    scenario: PathBuf,
    #[command(flatten)]
    directory: RunDirectory,
    #[command(flatten)]
    topology: Topology,
    /// Seconds from now until the run starts.
    #[arg(long, default_value_t = 60)]
    start_delay_s: u32,
    /// Multiplies every vehicle_count.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The directory of the files that uplink_trace names.
    #[arg(long)]
    trace_directory: Option<PathBuf>,
    /// The hosts' own network connects the sites, so the lab emulates no site_rtt_ms. The operator
    /// causes each site_partition and site_crash, for the connectors too.
    #[arg(long, requires = "programs")]
    real_sites: bool,
    #[command(flatten)]
    programs: ProgramOptions,
}

/// The processes of a run.
#[derive(Args)]
pub struct Topology {
    /// The IP address and UDP port of each node. Their number replaces backend_node_count.
    #[arg(long, required = true, value_delimiter = ',')]
    pub nodes: Vec<SocketAddr>,
    /// The IP address and port of each connector. They go to the sites of node_sites in turn.
    #[arg(long, value_delimiter = ',', requires = "programs")]
    pub connectors: Vec<SocketAddr>,
    /// The number of `hosts fleet` processes.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub share_count: u16,
}

/// Writes the settings, credentials and traces, and prints the start as Unix time in seconds.
pub fn prepare_run(arguments: PrepareArguments) -> Result<()> {
    let mut scenario = Scenario::load(&arguments.scenario)?;
    let (topology, programs) = (arguments.topology, &arguments.programs);
    scenario.set_node_count(topology.nodes.len().try_into()?);
    let trace_directory = arguments.trace_directory.as_deref();
    let mut plan = Plan::new(scenario, arguments.scale, trace_directory)?;
    programs.apply_to_plan(&mut plan);
    programs.check_support(&plan)?;
    check_support(&plan, &topology.nodes)?;
    let connector_count = count_connectors(&plan);
    ensure!(
        topology.connectors.len() >= connector_count,
        "--connector-classes selects flows of the scenario, so --connectors needs an address for each site: {connector_count} in all"
    );
    let start_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64().ceil() as u64
        + u64::from(arguments.start_delay_s);
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start_s);
    let mut settings =
        (arguments.directory).create(&plan, topology, programs, trace_directory, start)?;
    settings.has_real_sites = arguments.real_sites;
    arguments.directory.write_settings(&settings)?;
    println!("{start_s}");
    Ok(())
}

impl RunDirectory {
    /// Creates the directory with the credentials and traces, and returns the run's settings.
    pub(super) fn create(
        &self,
        plan: &Plan,
        topology: Topology,
        programs: &ProgramOptions,
        trace_directory: Option<&Path>,
        start: SystemTime,
    ) -> Result<Settings> {
        check_real_time_support(plan)?;
        let path = &self.path;
        // Only the owner may read the keys, and an earlier run's records must not be merged in.
        (DirBuilder::new().mode(0o700).create(path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        fs::create_dir(path.join(TRACE_DIRECTORY))?;
        for (directory, name) in trace_directory.iter().cycle().zip(plan.list_trace_names()) {
            fs::copy(directory.join(name), path.join(TRACE_DIRECTORY).join(name))?;
        }
        let authority = create_authority(path)?;
        Ok(Settings {
            scenario: plan.scenario.clone(),
            scale: plan.scale,
            start,
            node_addresses: topology.nodes,
            connector_addresses: topology.connectors,
            share_count: topology.share_count.into(),
            programs: programs.clone(),
            is_local: false,
            has_real_sites: false,
            authority_certificate_pem: authority.certificate_pem().to_owned(),
            authority_key_pem: authority.private_key_pem(),
            ticket_secret: rand::random(),
        })
    }

    pub(super) fn write_settings(&self, settings: &Settings) -> Result<()> {
        Ok(fs::write(
            self.path.join(SETTINGS_FILE),
            serde_json::to_vec(settings)?,
        )?)
    }
}

fn check_support(plan: &Plan, nodes: &[SocketAddr]) -> Result<()> {
    for (index, address) in nodes.iter().enumerate() {
        ensure!(
            address.is_ipv4() && !address.ip().is_unspecified() && address.port() != 0,
            "--nodes has {address}, expected a host's IPv4 address and a port above 0"
        );
        ensure!(
            !nodes[..index].contains(address),
            "--nodes has {address} twice"
        );
    }
    ensure!(
        !plan.has_tunnel(),
        "--tunnel-classes needs the namespaces of one machine; use `trenza-lab run`"
    );
    ensure!(
        plan.cells.is_empty(),
        "the scenario has a shared cell, whose queue cannot span several processes"
    );
    let mut faults = plan.scenario.faults.iter();
    ensure!(
        !faults.any(|fault| matches!(fault.kind, FaultKind::SpoofedCopy { .. })),
        "the scenario has a spoofed_copy fault, whose sink needs an IP address of its own"
    );
    Ok(())
}
