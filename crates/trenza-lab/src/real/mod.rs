//! Runs a plan in real time: each node is a process, and this process is the load generator.

mod clock;
mod event_log;
mod generator;
pub mod hosts;
mod library;
mod loopback;
mod node;
mod partitions;
mod pool;
mod prefault;
mod programs;
mod supervisor;
pub(crate) mod system;
mod tun;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rayon::prelude::*;
use trenza_proto::pki::{Authority, Role};

pub use node::run_node;
pub use programs::ProgramOptions;

use self::clock::Clock;
use self::event_log::read_events;
use self::generator::{Generator, MAX_LOOKAHEAD, Sockets, summarize_generators};
use self::loopback::LoopbackSockets;
use self::node::NodeSettings;
use self::pool::{count_shards, run_generators};
use self::prefault::prefault_heap;
use self::supervisor::{NodeRecord, Supervisor};
use self::system::{
    ProcessUsage, count_backlog_drops, list_sample_times, raise_file_limit, read_machine_time,
};
use self::tun::TunSockets;
use crate::credentials::{locate_credentials, write_credentials};
use crate::fleet::{Backend, GATEWAY_NAME};
use crate::plan::Plan;
use crate::recording::{CpuTimes, Recording, ResourceSample};
use crate::report::GeneratorStats;
use crate::scenario::FaultKind;
use crate::time::SECOND;

/// The start time is this far ahead, so that every thread and process receives it in time.
const START_DELAY: Duration = Duration::from_millis(200);
const CERTIFICATE_VALIDITY: Duration = Duration::from_secs(60 * 86_400);

/// How a run uses the machine.
pub struct Options {
    /// The `trenza-lab` binary, which runs the nodes.
    pub program: PathBuf,
    /// The directory from which the plan's traces were read.
    pub trace_directory: Option<PathBuf>,
    /// The workers of each node.
    pub worker_count: usize,
    /// The threads of the load generator.
    pub thread_count: usize,
    /// Whether to use TUN devices in place of loopback sockets; only for the main thread. It saves the
    /// generator a sixth of its CPU time, but needs root. Set it when the generator cannot keep its
    /// schedule (journal/load-generator.md).
    pub uses_tun: bool,
}

/// Runs `plan`, and returns what was observed and how well the load generator kept its schedule.
pub fn run_processes(plan: &Plan, options: &Options) -> Result<(Recording, GeneratorStats)> {
    check_real_time_support(plan)?;
    raise_file_limit()?;
    let shards = plan.partition_vehicles(count_shards(options.thread_count));
    if options.uses_tun {
        let sockets = TunSockets::enter_namespace(shards.len())?;
        run_on_network(plan, options, tun::BACKEND_IP, &shards, sockets)
    } else {
        let sockets = shards.iter().map(|_| LoopbackSockets::bind());
        run_on_network(
            plan,
            options,
            Ipv4Addr::LOCALHOST,
            &shards,
            sockets.collect::<Result<_>>()?,
        )
    }
}

/// Runs the nodes, and a generator for each of `shards` with its `sockets`.
fn run_on_network(
    plan: &Plan,
    options: &Options,
    backend_ip: Ipv4Addr,
    shards: &[Vec<usize>],
    sockets: Vec<impl Sockets + Send>,
) -> Result<(Recording, GeneratorStats)> {
    let directory = tempfile::tempdir()?;
    let authority = create_authority(directory.path())?;
    let settings = NodeSettings {
        scenario: plan.scenario.clone(),
        scale: plan.scale,
        trace_directory: options.trace_directory.clone(),
        directory: directory.path().to_owned(),
        index: 0,
        listen: (backend_ip, 0).into(),
        worker_count: options.worker_count,
        ticket_secret: rand::random(),
    };
    let start_node = |index| {
        Supervisor::start(
            &options.program,
            NodeSettings {
                index,
                ..settings.clone()
            },
        )
    };
    let supervisors: Vec<Supervisor> = (0..plan.scenario.backend_node_count)
        .map(start_node)
        .collect::<Result<_>>()?;
    let event_paths: Vec<PathBuf> = supervisors
        .iter()
        .map(|supervisor| supervisor.settings.get_events_path())
        .collect();
    let backend = Backend {
        addresses: supervisors
            .iter()
            .map(|supervisor| supervisor.settings.listen)
            .collect(),
        authority: &authority,
    };
    let create_generator = |(vehicles, sockets): (&Vec<usize>, _)| {
        Generator::new(plan, &backend, vehicles, MAX_LOOKAHEAD, sockets)
    };
    let mut generators: Vec<Generator<_>> = shards
        .par_iter()
        .zip(sockets)
        .map(create_generator)
        .collect::<Result<_>>()?;

    prefault_heap(plan, shards);
    let backlog_drops = count_backlog_drops()?;
    let (nodes, resources) = run_threads(plan, supervisors, &mut generators, options.thread_count)?;
    let mut stats = summarize_generators(&generators, options.thread_count)?;
    stats.dropped_packets += count_backlog_drops()? - backlog_drops;
    stats.backend_dropped_packets = nodes.iter().map(|node| node.dropped_packets).sum();

    let crash_delay = nodes.iter().map(|node| node.crash_delay).max().unwrap_or(0);
    let recording = Mutex::new(Recording {
        resources,
        crash_delay,
        ..Recording::new(plan)
    });
    generators
        .into_par_iter()
        .for_each(|generator| generator.fleet.finish(&recording));
    let mut recording = recording.into_inner()?;
    for path in event_paths {
        read_events(&path, |event| {
            recording.add_events((event.time < plan.duration).then_some(event))
        })?;
    }
    Ok((recording, stats))
}

fn check_real_time_support(plan: &Plan) -> Result<()> {
    anyhow::ensure!(
        plan.scenario.connection_id_loss_percent.is_none() && plan.scenario.node_limit.is_none(),
        "connection_id_loss_percent and node_limit need --simulate"
    );
    let mut faults = plan.scenario.faults.iter();
    anyhow::ensure!(
        plan.connector_classes.is_some()
            || !faults.any(|fault| matches!(fault.kind, FaultKind::NodeStateChange { .. })),
        "node_state_change needs --simulate or --programs"
    );
    anyhow::ensure!(
        plan.connector_classes.is_some() || !plan.has_capacity_faults(),
        "node_capacity needs --simulate or --programs"
    );
    Ok(())
}

/// A new authority, whose certificate and gateway credentials are written to `directory`.
fn create_authority(directory: &Path) -> Result<Authority> {
    let authority = Authority::generate()?;
    let gateway = authority.issue(Role::Gateway, GATEWAY_NAME, CERTIFICATE_VALIDITY)?;
    write_credentials(
        &locate_credentials(directory, GATEWAY_NAME),
        &authority,
        &gateway,
    )?;
    Ok(authority)
}

/// Runs `job`, and stops the other threads if it fails or panics.
fn abort_on_failure<T>(is_aborted: &AtomicBool, job: impl FnOnce() -> Result<T>) -> Result<T> {
    let guard = scopeguard::guard((), |()| is_aborted.store(true, Ordering::Relaxed));
    let value = job()?;
    scopeguard::ScopeGuard::into_inner(guard);
    Ok(value)
}

fn join_threads<T>(threads: Vec<ScopedJoinHandle<Result<T>>>) -> Result<Vec<T>> {
    threads
        .into_iter()
        .map(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
        .collect()
}

fn run_threads(
    plan: &Plan,
    supervisors: Vec<Supervisor>,
    generators: &mut [Generator<impl Sockets + Send>],
    thread_count: usize,
) -> Result<(Vec<NodeRecord>, Vec<ResourceSample>)> {
    let start = SystemTime::now() + START_DELAY;
    let (clock, is_aborted) = (Clock::new(start), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let nodes = supervisors
            .into_iter()
            .enumerate()
            .map(|(index, supervisor)| {
                scope.spawn(move || {
                    abort_on_failure(is_aborted, || supervisor.run(plan, start, is_aborted))
                        .with_context(|| format!("node {index} failed"))
                })
            });
        let nodes = nodes.collect();
        let pool = scope.spawn(move || {
            run_generators(generators, thread_count, (clock, plan.duration), is_aborted)
        });
        let resources = abort_on_failure(is_aborted, || sample_machine(plan, clock, is_aborted));
        join_threads(vec![pool])?;
        let (nodes, mut resources) = (join_threads(nodes)?, resources?);
        for (index, sample) in resources.iter_mut().enumerate() {
            let usage = nodes.iter().fold(ProcessUsage::default(), |sum, node| {
                sum + node.samples[index]
            });
            sample.memory_bytes = usage.resident_bytes;
            sample.cpu = sample.cpu.map(|cpu| CpuTimes {
                user: usage.user,
                kernel: usage.kernel,
                ..cpu
            });
        }
        Ok((nodes, resources))
    })
}

/// Samples the CPU time of this process and of the machine until the run ends.
fn sample_machine(
    plan: &Plan,
    clock: Clock,
    is_aborted: &AtomicBool,
) -> Result<Vec<ResourceSample>> {
    let progress = indicatif::ProgressBar::new(plan.duration / SECOND)
        .with_finish(indicatif::ProgressFinish::AndClear);
    let times = list_sample_times(plan).take_while(|_| !is_aborted.load(Ordering::Relaxed));
    times
        .map(|time| {
            clock.sleep_until(time);
            progress.set_position(time / SECOND);
            let usage = ProcessUsage::read(std::process::id())?;
            let cpu = CpuTimes {
                generator: usage.user + usage.kernel,
                machine: read_machine_time()?,
                ..CpuTimes::default()
            };
            Ok(ResourceSample {
                time,
                memory_bytes: 0,
                cpu: Some(cpu),
            })
        })
        .collect()
}
