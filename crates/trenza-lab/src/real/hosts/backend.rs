//! The host of one `trenza gateway` or `trenza connector`: the program, and the services behind it.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::node::NodeArguments;
use super::{RunDirectory, Settings};
use crate::plan::{NodePlan, Plan};
use crate::real::clock::Clock;
use crate::real::programs::{
    Application, BackendProgram, ConnectorHost, CpuLimit, GatewayOptions, ServiceHost, Services,
    StoreConsumer, relay_other_sites,
};
use crate::real::system::{abort_on_panic, raise_file_limit};
use crate::time::{SECOND, measure};

/// Enough for the TCP connections that one process can hold.
const SERVICE_THREAD_COUNT: usize = 2;

/// The arguments of `hosts connector`.
#[derive(Args)]
pub struct ConnectorArguments {
    #[command(flatten)]
    directory: RunDirectory,
    /// The connector's position in --connectors, counted from 0.
    #[arg(long)]
    index: u16,
    /// The address to bind [default: the connector's address in --connectors].
    #[arg(long)]
    listen: Option<SocketAddr>,
}

/// Starts the services, and returns them with the new file in `records` to which they log.
fn start_services(
    settings: &Settings,
    plan: Plan,
    records: &Path,
    host: ServiceHost,
) -> Result<(&'static Application, Services, PathBuf)> {
    abort_on_panic();
    raise_file_limit()?;
    let clock = Clock::new(settings.start);
    ensure!(clock.now() < plan.duration, "the run has ended");
    fs::create_dir_all(records)?;
    let events_path = records.join(format!("{:016x}.events", rand::random::<u64>()));
    let application = Application::new(plan, clock, &events_path)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(SERVICE_THREAD_COUNT)
        .enable_all()
        .build()?;
    // The services run until the process exits.
    let _context = Box::leak(Box::new(runtime)).enter();
    Ok((
        application,
        Services::start(application, host, settings.programs.unix_services)?,
        events_path,
    ))
}

/// Runs a gateway, and causes its scheduled pauses and upgrades.
pub fn run_gateway(arguments: NodeArguments, settings: Settings, plan: Plan) -> Result<()> {
    let (directory, index) = (&arguments.directory, usize::from(arguments.index));
    let records = directory.locate_node_records(index);
    let (application, services, events_path) = start_services(
        &settings,
        plan,
        &records,
        ServiceHost::Gateway(arguments.index),
    )?;
    let installation = directory.create_installation(&settings, &format!("node-{index}"))?;
    // The consumer removes every file, so the store is always a new directory of this run.
    let start_ns = settings
        .start
        .duration_since(SystemTime::UNIX_EPOCH)?
        .as_nanos();
    let store_parent = arguments
        .store_directory
        .as_ref()
        .unwrap_or(&directory.path);
    let store_directory = store_parent.join(format!("store-{start_ns}"));
    let consumer = StoreConsumer::new(application, &store_directory, arguments.index)?;
    let mut peers = settings.node_addresses.clone();
    let mut connectors = settings.connector_addresses.clone();
    if !settings.has_real_sites {
        relay_other_sites(application, index, &mut peers, &mut connectors)?;
    }
    let options = GatewayOptions {
        node_index: arguments.index,
        listen: arguments.listen.unwrap_or(settings.node_addresses[index]),
        worker_count: arguments.workers,
        xdp_interface: arguments.xdp_interface.as_deref(),
        store_directory: &store_directory,
        ticket_secret: settings.ticket_secret,
        connectors: &connectors,
        peers: &peers,
    };
    let node = installation.configure_gateway(&application.plan, &options, &services)?;

    let (scheduled, now) = (&application.plan.nodes[index], application.clock.now());
    let mut own_faults: NodePlan = scheduled.clone();
    own_faults.downtimes.retain(|_| arguments.cause_crashes);
    let drain_timeouts_s = scheduled
        .upgrades
        .iter()
        .map(|upgrade| measure(upgrade).div_ceil(SECOND) as u32);
    let upgrade_times = scheduled.upgrades.iter().map(|upgrade| upgrade.start);
    let state_parent = arguments.state_directory.unwrap_or(installation.directory);
    let locate_state = move |time| match application.plan.find_state_creation(index, time) {
        Some(creation) => state_parent.join(format!("state-{creation}")),
        None => state_parent.join("state"),
    };
    let consumer = std::thread::spawn(move || consumer.run());
    BackendProgram {
        application,
        services,
        node,
        subcommand: "gateway",
        host: None,
        locate_state: Box::new(locate_state),
        port: options.listen.port(),
        initial_program: settings.programs.upgrade_from,
        transitions: own_faults.list_transitions().into(),
        upgrade_times: upgrade_times.filter(|time| *time >= now).collect(),
        cpu_limit: (application.plan.has_capacity_faults())
            .then(|| CpuLimit::new(application.plan.plan_capacity(index))),
        drain_timeout_s: drain_timeouts_s.min().or(Some(arguments.drain_timeout_s)),
        events_path,
    }
    .supervise()?;
    // After a SIGTERM, the next process consumes the store.
    match application.clock.now() < application.plan.duration {
        true => Ok(()),
        false => consumer.join().expect("a panic ends the process"),
    }
}

/// Runs a connector, and causes its scheduled crashes unless the operator does.
pub fn run_connector(arguments: ConnectorArguments) -> Result<()> {
    let (directory, index) = (&arguments.directory, usize::from(arguments.index));
    let (settings, plan) = directory.load_plan()?;
    let count = settings.connector_addresses.len();
    let address = (settings.connector_addresses.get(index))
        .with_context(|| format!("--index is {index}, expected less than {count}"))?;
    let listen = arguments.listen.unwrap_or(*address);
    let records = directory.locate_connector_records(index);
    let (application, services, events_path) = start_services(
        &settings,
        plan,
        &records,
        ServiceHost::Connector(arguments.index),
    )?;
    let installation = directory.create_installation(&settings, &format!("connector-{index}"))?;
    let mut own_faults = application.plan.plan_connector(index);
    own_faults.downtimes.retain(|_| !settings.has_real_sites);
    BackendProgram {
        application,
        node: installation.configure_connector(&application.plan, index, listen, &services)?,
        services,
        subcommand: "connector",
        host: application
            .plan
            .has_tunnel()
            .then(|| ConnectorHost::create(index))
            .transpose()?,
        locate_state: Box::new(move |_| installation.directory.join("state")),
        port: listen.port(),
        initial_program: None,
        transitions: own_faults.list_transitions().into(),
        upgrade_times: [].into(),
        cpu_limit: None,
        drain_timeout_s: None,
        events_path,
    }
    .supervise()
}
