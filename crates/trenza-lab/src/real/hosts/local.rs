//! Runs every process of a run with the shipped programs on this machine.
//!
//! The load generator is divided among processes too, because each holds two sockets for each flow.

use std::ffi::OsStr;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use trenza_testbed::Process;

use super::RunDirectory;
use super::check::merge_records;
use super::prepare::Topology;
use crate::plan::Plan;
use crate::real::Options;
use crate::real::programs::{
    ProgramOptions, count_connectors, count_descriptors, enter_run_namespace, get_connector_address,
};
use crate::real::system::get_file_limit;
use crate::recording::Recording;
use crate::report::GeneratorStats;

/// The backend listens here, on ports that are reserved on 127.0.0.1 for the whole run.
const BACKEND_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// The processes need this long to start, and to write each vehicle's certificate and configuration.
const START_DELAY: Duration = Duration::from_secs(4);
const START_DELAY_PER_VEHICLE: Duration = Duration::from_millis(4);
/// Each namespace takes a run of `ip`.
const START_DELAY_PER_NAMESPACE: Duration = Duration::from_millis(25);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The share of a process's file descriptors that its vehicles may take. The rest is for the NATs' sockets.
const VEHICLE_DESCRIPTOR_PERCENT: usize = 75;

/// Where a run with the shipped programs keeps its files.
#[derive(Args)]
pub struct LocalDirectories {
    /// Keeps the programs' configurations and logs in this new directory.
    #[arg(long, requires = "programs")]
    directory: Option<PathBuf>,
    /// The directory in which the upload store is created for the run [default: the temporary directory].
    #[arg(long, requires = "programs")]
    store_directory: Option<PathBuf>,
}

/// Runs `plan` through the shipped programs. A drain that times out is added to it as a downtime.
pub fn run_locally(
    plan: &mut Plan,
    options: &Options,
    programs: &ProgramOptions,
    directories: &LocalDirectories,
) -> Result<(Recording, GeneratorStats)> {
    programs.apply_to_plan(plan);
    let mut delay_per_vehicle = START_DELAY_PER_VEHICLE;
    if plan.has_tunnel() {
        enter_run_namespace().context("for --tunnel-classes")?;
        delay_per_vehicle += START_DELAY_PER_NAMESPACE;
    }
    let temporary_directory = tempfile::tempdir()?;
    let store = tempfile::tempdir_in(
        directories
            .store_directory
            .as_deref()
            .unwrap_or(temporary_directory.path()),
    )?;
    let directory = RunDirectory {
        path: (directories.directory.clone())
            .unwrap_or_else(|| temporary_directory.path().join("run")),
    };
    let mut reservations = Vec::new();
    let mut reserve_addresses = |count: usize| -> Result<Vec<SocketAddr>> {
        let reserve_address = |_| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            Ok((
                BACKEND_IP,
                reservations.push_mut(socket).local_addr()?.port(),
            )
                .into())
        };
        (0..count).map(reserve_address).collect()
    };
    let topology = Topology {
        nodes: reserve_addresses(plan.nodes.len())?,
        connectors: match plan.has_tunnel() {
            true => (0..count_connectors(plan))
                .map(get_connector_address)
                .collect(),
            false => reserve_addresses(count_connectors(plan))?,
        },
        share_count: count_shares(plan, programs)?.try_into()?,
    };
    let start = SystemTime::now() + START_DELAY + delay_per_vehicle * plan.vehicles.len() as u32;
    let mut settings = directory.create(
        plan,
        topology,
        programs,
        options.trace_directory.as_deref(),
        start,
    )?;
    settings.is_local = true;
    directory.write_settings(&settings)?;

    let worker_count = options.worker_count.to_string();
    let thread_count = options
        .thread_count
        .div_ceil(settings.share_count)
        .to_string();
    let node_arguments = [
        "--cause-crashes",
        "--workers",
        &worker_count,
        "--store-directory",
    ]
    .map(OsStr::new);
    let steps = [
        ("connector", settings.connector_addresses.len(), Vec::new()),
        (
            "node",
            plan.nodes.len(),
            [&node_arguments[..], &[store.path().as_os_str()]].concat(),
        ),
        (
            "fleet",
            settings.share_count,
            ["--threads", &thread_count].map(OsStr::new).into(),
        ),
    ];
    let mut processes = Vec::new();
    for (step, count, arguments) in steps {
        for index in 0..count {
            let mut command = build_command(&options.program, step, index, &directory.path);
            processes.push((step, index, Process::spawn(command.args(&arguments))?));
        }
    }
    wait_for_processes(processes)?;
    merge_records(&directory, &settings, plan, None)
}

fn count_shares(plan: &Plan, programs: &ProgramOptions) -> Result<usize> {
    let vehicles = 0..plan.vehicles.len();
    let descriptor_count: usize = vehicles
        .map(|vehicle| count_descriptors(plan, vehicle, programs.forward_per_flow))
        .sum();
    let limit = get_file_limit()? / 100 * VEHICLE_DESCRIPTOR_PERCENT;
    ensure!(
        descriptor_count <= limit || plan.cells.is_empty(),
        "the vehicles of a shared cell must run in one process, but need {descriptor_count} file descriptors of {limit}; use a smaller --scale"
    );
    Ok(descriptor_count.div_ceil(limit.max(1)).max(1))
}

fn build_command(program: &Path, step: &str, index: usize, directory: &Path) -> Command {
    let mut command = Command::new(program);
    command
        .args(["hosts", step, "--index", &index.to_string(), "--directory"])
        .arg(directory);
    // The report has the lag of all shares together.
    if step == "fleet" {
        command.stdout(Stdio::null());
    }
    command
}

/// The first failure kills the other processes.
fn wait_for_processes(mut processes: Vec<(&str, usize, Process)>) -> Result<()> {
    while !processes.is_empty() {
        std::thread::sleep(POLL_INTERVAL);
        for (step, index, mut process) in std::mem::take(&mut processes) {
            match process.poll_exit()? {
                Some(status) => ensure!(
                    status.success(),
                    "{step} process {index} ended with {status}"
                ),
                None => processes.push((step, index, process)),
            }
        }
    }
    Ok(())
}
