//! One process of a backend node, which the operator may kill, cut off or drain at any time.

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, sleep_until, timeout};
use trenza::{Endpoint, ServerConfig};

use super::RunDirectory;
use super::backend::run_gateway;
use crate::credentials::locate_credentials;
use crate::fleet::GATEWAY_NAME;
use crate::real::clock::Clock;
use crate::real::node::Node;
use crate::real::system::{ProcessUsage, UsageSample, count_socket_drops, read_machine_time};
use crate::time::{SECOND, Time, to_seconds};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The process outlives the run by this long, so that no vehicle with a slower clock sees it end.
const END_MARGIN: Time = SECOND;

/// The arguments of `hosts node`.
#[derive(Args)]
pub struct NodeArguments {
    #[command(flatten)]
    pub(super) directory: RunDirectory,
    /// The node's position in --nodes, counted from 0.
    #[arg(long)]
    pub(super) index: u16,
    /// The address to bind [default: the node's address in --nodes].
    #[arg(long)]
    pub(super) listen: Option<SocketAddr>,
    /// Holds the stateless reset secret across restarts [default: in the run directory].
    #[arg(long)]
    pub(super) state_directory: Option<PathBuf>,
    /// Worker threads [default: one for each core].
    #[arg(long)]
    pub(super) workers: Option<usize>,
    /// Uses AF_XDP on this interface. It needs the cargo feature `trenza/xdp`.
    #[arg(long)]
    pub(super) xdp_interface: Option<String>,
    /// After SIGTERM, how long it waits for the vehicles to leave.
    #[arg(long, default_value_t = 30)]
    pub(super) drain_timeout_s: u32,
    /// With --programs: the directory in which the run's upload store is created [default: the run directory].
    #[arg(long)]
    pub(super) store_directory: Option<PathBuf>,
    /// With --programs: kills and restarts the gateway for each node_crash, instead of the operator.
    #[arg(long)]
    pub(super) cause_crashes: bool,
}

pub fn run_node(arguments: NodeArguments) -> Result<()> {
    let (settings, plan) = arguments.directory.load_plan()?;
    let (index, node_count) = (usize::from(arguments.index), plan.nodes.len());
    ensure!(
        index < node_count,
        "--index is {index}, expected less than {node_count}"
    );
    if settings.programs.is_enabled {
        return run_gateway(arguments, settings, plan);
    }
    let clock = Clock::new(settings.start);
    ensure!(clock.now() < plan.duration, "the run has ended");
    let records = arguments.directory.locate_node_records(index);
    fs::create_dir_all(&records)?;
    let path = records.join(format!("{:016x}", rand::random::<u64>()));
    let site = plan.scenario.get_node_site(index);
    let node = Node::new(plan, &path.with_extension("events"))?;
    node.clock.get_or_init(|| clock);
    let defaults = ServerConfig::new(
        arguments.listen.unwrap_or(settings.node_addresses[index]),
        locate_credentials(&arguments.directory.path, GATEWAY_NAME),
    );
    let default_state_directory = arguments.directory.path.join(format!("state-{index}"));
    let config = ServerConfig {
        node_id: arguments.index,
        site,
        state_directory: Some(arguments.state_directory.unwrap_or(default_state_directory)),
        worker_count: arguments.workers.unwrap_or(defaults.worker_count),
        ticket_secret: Some(settings.ticket_secret),
        xdp_interface: arguments.xdp_interface,
        ..defaults
    };
    let usage_file = File::create(path.with_extension("usage"))?;
    let drain_timeout = Duration::from_secs(arguments.drain_timeout_s.into());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let mut termination = signal(SignalKind::terminate())?;
        let endpoint = node.start_endpoint(config)?;
        let wait_for_drain = async {
            termination.recv().await;
            drain_endpoint(&endpoint, clock, drain_timeout).await
        };
        tokio::select! {
            result = sample_usage(&endpoint, clock, node.plan.duration, usage_file) => return result,
            () = wait_for_drain => {}
            _ = endpoint.accept() => bail!("a worker thread has stopped"),
        }
        endpoint.shutdown(0, "the node is stopping").await;
        Ok(())
    })
}

async fn drain_endpoint(endpoint: &Endpoint, clock: Clock, drain_timeout: Duration) {
    let print_state = |state: &str| {
        let (time_s, count) = (to_seconds(clock.now()), endpoint.stats().connection_count);
        println!("{time_s:.1} s: {state} with {count} connections");
    };
    print_state("draining");
    endpoint.start_draining();
    let wait_until_empty = async {
        while endpoint.stats().connection_count > 0 {
            sleep(DRAIN_POLL_INTERVAL).await;
        }
    };
    let _ = timeout(drain_timeout, wait_until_empty).await;
    print_state("stopping");
}

/// Writes a sample at each full second until the run has ended.
async fn sample_usage(endpoint: &Endpoint, clock: Clock, end: Time, mut file: File) -> Result<()> {
    let address = endpoint
        .local_address()
        .context("the server has no address")?;
    let initial_machine_s = read_machine_time()?;
    for time_s in clock.now().div_ceil(SECOND)..=(end + END_MARGIN).div_ceil(SECOND) {
        sleep_until(clock.to_instant(time_s * SECOND).into()).await;
        let usage = ProcessUsage::read(std::process::id())?;
        let sample = UsageSample {
            time_s,
            user_s: usage.user,
            kernel_s: usage.kernel,
            machine_s: read_machine_time()? - initial_machine_s,
            resident_bytes: usage.resident_bytes,
            connection_count: endpoint.stats().connection_count,
            dropped_packets: count_socket_drops(&[address.port()])?,
            ..UsageSample::default()
        };
        file.write_all((serde_json::to_string(&sample)? + "\n").as_bytes())?;
    }
    Ok(())
}
