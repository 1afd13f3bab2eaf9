//! Replaces a running connector's program (journal/connector-upgrade-in-place.md).
//!
//! Invariant: nothing is given up before the `execve`. The workers are only suspended, so after any
//! failure they continue with the same streams, and the gateways connect again. Whatever could make
//! the next program fail or block is tried by its check, while this one still serves.

use std::convert::Infallible;
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tokio::process::Command;
use tokio::time::timeout;
use toml::Table;
use tracing::info;
use trenza::Endpoint;
use trenza_linux::exec::{execute_program, find_program_path};
use trenza_wire::connector::CLOSE_CODE_UPGRADING;

use super::backlogs::BacklogCopy;
use super::snapshot::{FORMAT_VERSION, ListenerSnapshot, Snapshot, ensure_format_support};
use super::{ConnectorContext, build_server_config};
use crate::check::check_credentials;
use crate::config::{Config, ConnectorConfig, Role};
use crate::daemon::flush_log;

pub const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A program that ignores its arguments also exits with 0, so only this output is a consent.
const CHECK_ANSWER: &str = "ready to upgrade\n";
/// The longest wait for connections to services that are being opened. The next program repeats the others.
const CONNECT_WAIT_TIMEOUT: Duration = Duration::from_millis(100);
/// A worker's sockets, their duplicates and its runtime take 8, and its queue of the tunnel 3.
const DESCRIPTORS_PER_WORKER: u64 = 12;

/// The inherited descriptors depend on these keys, and no check could try out other values.
const RESTART_KEYS: [&str; 5] = [
    "listen",
    "liveness_port",
    "metrics_listen",
    "state_directory",
    "tunnel",
];

/// What the next program has to accept: the argument of `--check-upgrade`, in JSON.
#[derive(Clone, Deserialize, Serialize)]
struct Requirements {
    format_version: u32,
    /// The running connector's values of `RESTART_KEYS`.
    fixed_values: Table,
    /// Release 0.5 does not state it.
    usage: Option<Usage>,
}

/// What the running connector has.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Usage {
    worker_count: usize,
    descriptor_count: u64,
}

pub struct Upgrader {
    program: PathBuf,
    requirements: Requirements,
    pub listeners: ListenerSnapshot,
    /// They stay open across the `execve`.
    retained_descriptors: Vec<OwnedFd>,
}

impl Upgrader {
    pub fn new(config_path: &Path) -> Result<Self> {
        Ok(Self {
            program: find_program_path().context("cannot find the program's path")?,
            requirements: Requirements {
                format_version: FORMAT_VERSION,
                fixed_values: read_fixed_values(config_path)?,
                usage: None,
            },
            listeners: ListenerSnapshot::default(),
            retained_descriptors: Vec::new(),
        })
    }

    /// Keeps a duplicate of `descriptor` open until the next program has started, and returns its number.
    pub fn retain_descriptor(&mut self, descriptor: impl AsFd) -> Result<RawFd> {
        let duplicate = descriptor.as_fd().try_clone_to_owned()?;
        Ok(self.retained_descriptors.push_mut(duplicate).as_raw_fd())
    }

    /// Returns only if this program keeps running.
    pub async fn replace_program(
        &self,
        context: &ConnectorContext,
        endpoint: &Endpoint,
    ) -> Result<Infallible> {
        let program = &self.program;
        info!(?program, "checking the program for an upgrade");
        let identity = read_file_identity(program)?;
        let list_handles = || {
            let tunnel_streams = context.tunnel.iter().flat_map(|each| each.list_streams());
            let streams = (context.streams.list_streams().into_iter()).chain(tunnel_streams);
            Vec::from_iter(streams.map(|stream| stream.handle.clone()))
        };
        // The check follows the copy, so that what it finds still holds at the `execve`.
        let handles = list_handles();
        let backlogs = tokio::task::spawn_blocking(move || BacklogCopy::create(&handles)).await??;
        self.run_check(endpoint).await?;
        backlogs.check_remainder(&list_handles())?;
        // While this waits for the lock, it already keeps further streams from connecting.
        let mut lock = pin!(context.streams.connect_lock.write());
        let _guard = timeout(CONNECT_WAIT_TIMEOUT, &mut lock).await;
        ensure!(
            read_file_identity(program)? == identity,
            "{} has changed during its check",
            program.display()
        );
        let sockets = endpoint.duplicate_sockets()?;
        let queues = (context.tunnel.as_ref()).map(|tunnel| tunnel.host.duplicate_descriptors());
        let queues = queues.transpose()?.unwrap_or_default();
        info!(?program, "upgrading");
        flush_log();

        // This thread does not yield from here on, so its own tasks are suspended too.
        let _suspension = endpoint.suspend(CLOSE_CODE_UPGRADING, "the connector is upgrading")?;
        let listeners = ListenerSnapshot {
            quic_sockets: sockets.iter().map(AsRawFd::as_raw_fd).collect(),
            ..self.listeners.clone()
        };
        let snapshot = Snapshot::take(context, listeners, &backlogs, &queues)?;
        let descriptors = (sockets
            .iter()
            .chain(&self.retained_descriptors)
            .chain(&queues))
        .map(AsRawFd::as_raw_fd);
        let descriptors = Vec::from_iter(descriptors.chain(snapshot.list_descriptors()));
        execute_program(program, &descriptors, &snapshot.encode()?)
            .with_context(|| format!("cannot execute {}", program.display()))
    }

    async fn run_check(&self, endpoint: &Endpoint) -> Result<()> {
        let requirements = Requirements {
            usage: Some(Usage {
                worker_count: endpoint.list_worker_runtimes().len(),
                descriptor_count: fs_err::read_dir("/proc/self/fd")?.count() as u64,
            }),
            ..self.requirements.clone()
        };
        let mut command = Command::new(&self.program);
        command
            .args(std::env::args_os().skip(1))
            .arg("--check-upgrade")
            .arg(serde_json::to_string(&requirements)?)
            .stdin(Stdio::null())
            .kill_on_drop(true);
        let program = self.program.display();
        let output = (timeout(CHECK_TIMEOUT, command.output()).await)
            .with_context(|| format!("{program} has not answered within {CHECK_TIMEOUT:?}"))?
            .with_context(|| format!("cannot run {program}"))?;
        ensure!(
            output.status.success() && output.stdout == CHECK_ANSWER.as_bytes(),
            "{program} has refused the upgrade ({}): {}",
            output.status,
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    }
}

/// Answers a running connector, which asks whether this program could replace it.
pub fn check_upgrade(config_path: &Path, requirements: &str) -> Result<()> {
    let running: Requirements = serde_json::from_str(requirements).context("--check-upgrade")?;
    ensure_format_support(running.format_version)?;
    let config = ConnectorConfig::load(config_path)?;
    let values = read_fixed_values(config_path)?;
    for key in RESTART_KEYS {
        let is_unchanged = values.get(key) == running.fixed_values.get(key);
        ensure!(is_unchanged, "key {key} has changed, which needs a restart");
    }
    check_credentials(&config.tls, &config.state_directory, Role::Connector)?;
    let worker_count = build_server_config(&config, false)?.worker_count;
    if let Some(usage) = running
        .usage
        .filter(|each| worker_count > each.worker_count)
    {
        check_further_workers(worker_count - usage.worker_count, usage.descriptor_count)
            .with_context(|| format!("cannot start {worker_count} workers"))?;
    }
    // A start survives a write that fails, but not one that blocks, as on a frozen file system.
    drop(tempfile::tempfile_in(&config.state_directory));
    Ok(std::io::stdout().write_all(CHECK_ANSWER.as_bytes())?)
}

/// Fails unless a process with this one's limits and `descriptor_count` descriptors can add `count` workers.
fn check_further_workers(count: usize, descriptor_count: u64) -> Result<()> {
    let required_count = descriptor_count + DESCRIPTORS_PER_WORKER * count as u64;
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    ensure!(
        required_count <= limit,
        "they need {required_count} file descriptors in all, and RLIMIT_NOFILE is {limit}"
    );
    // The threads end with the check's process.
    for _ in 0..count {
        std::thread::Builder::new().spawn(|| std::thread::sleep(CHECK_TIMEOUT))?;
    }
    Ok(())
}

fn read_fixed_values(config_path: &Path) -> Result<Table> {
    let mut values: Table = fs_err::read_to_string(config_path)?.parse()?;
    values.retain(|key, _| RESTART_KEYS.contains(&key));
    Ok(values)
}

fn read_file_identity(path: &Path) -> Result<impl PartialEq> {
    let file = fs_err::metadata(path)?;
    Ok((file.dev(), file.ino(), file.ctime(), file.ctime_nsec()))
}
