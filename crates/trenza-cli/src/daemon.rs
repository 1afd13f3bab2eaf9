//! Process set-up that the agent and the gateway share.

mod logging;

use std::ffi::OsStr;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing::{info, warn};
use trenza::{EndpointError, QlogDirectory, QlogLimits, TransportConfig};

pub use self::logging::{LogArguments, flush_log};

/// The command line of `agent` and `gateway`.
#[derive(Args)]
pub struct DaemonArguments {
    #[command(flatten)]
    pub file: crate::config::ConfigArgument,
    #[command(flatten)]
    logging: LogArguments,
    /// Append TLS secrets to the file that SSLKEYLOGFILE names, to decrypt a packet capture.
    #[arg(long)]
    pub key_log: bool,
}

/// Covers an outage of 5 minutes, the 120 s of silence before a keep-alive, and the time to notice a link's return.
const IDLE_TIMEOUT: Duration = Duration::from_secs(450);
/// Holds two attachments of each of a vehicle's connections and flows, and those that are closing.
pub const MAX_STREAM_COUNT: u64 = 32_768;
/// 16 KiB for each of a forward's 8,192 connections, and the 24 MiB by which their windows grow.
const CONNECTION_WINDOW_RESERVE: u64 = 160 << 20;

/// The programs' transport, with qlog if `QLOGDIR` or else `qlog_directory` names a directory.
pub fn build_transport_config(qlog_directory: Option<&Path>) -> Result<TransportConfig> {
    let mut transport = TransportConfig {
        idle_timeout: IDLE_TIMEOUT,
        max_bidirectional_streams: MAX_STREAM_COUNT,
        connection_window_reserve: CONNECTION_WINDOW_RESERVE,
        ..TransportConfig::default()
    };
    let variable = std::env::var_os("QLOGDIR").filter(|value| !value.is_empty());
    if let Some(path) = variable.as_deref().map(Path::new).or(qlog_directory) {
        match QlogDirectory::open(path, QlogLimits::default()) {
            Ok(sink) => {
                transport.qlog = Some(Arc::new(sink));
                info!(?path, "writing qlog traces");
            }
            Err(EndpointError::File { error, .. }) if trenza::is_disk_fault(&error) => {
                warn!(?path, %error, "cannot write qlog traces");
            }
            Err(error) => return Err(error).context("cannot open the qlog directory"),
        }
    }
    Ok(transport)
}

impl DaemonArguments {
    /// Starts logging and raises the descriptor limit, as each forwarded connection needs one.
    pub fn prepare_process(&self) -> Result<()> {
        self.logging.start_logging()?;
        if self.key_log && std::env::var_os("SSLKEYLOGFILE").is_none() {
            warn!("--key-log has no effect, because SSLKEYLOGFILE is not set");
        }
        raise_descriptor_limit();
        Ok(())
    }
}

pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        warn!(%error, "cannot raise RLIMIT_NOFILE");
    }
}

/// Ends `systemctl start`, which therefore fails if the process cannot start.
/// The variable may be inherited from an unrelated service, so a failure stops nothing.
pub fn notify_readiness() {
    notify_service_manager("READY=1");
}

/// Keeps systemd from killing a process whose stop lasts until `deadline`, and then has to save its state.
pub fn extend_stop_timeout(deadline: tokio::time::Instant) {
    const EXIT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);
    let timeout = deadline + EXIT_TIMEOUT - tokio::time::Instant::now();
    notify_service_manager(&format!("EXTEND_TIMEOUT_USEC={}", timeout.as_micros()));
}

fn notify_service_manager(assignment: &str) {
    if let Some(name) = std::env::var_os("NOTIFY_SOCKET").filter(|name| !name.is_empty())
        && let Err(error) = send_notification(&name, assignment)
    {
        warn!(?name, %error, "cannot write to NOTIFY_SOCKET");
    }
}

/// A name that starts with '@' is in the abstract namespace (sd_notify(3)).
fn send_notification(socket_name: &OsStr, assignment: &str) -> io::Result<()> {
    let address = match socket_name.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(socket_name)?,
    };
    UnixDatagram::unbound()?
        .send_to_addr(format!("{assignment}\n").as_bytes(), &address)
        .map(drop)
}

/// The signals that control a daemon.
pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
    /// A [parent's](crate::parent_process) copies of SIGTERM and SIGINT.
    forwarded: Option<Signal>,
    /// The requests to stop that have come directly, and through the parent. A supervisor may signal both.
    stop_counts: [u32; 2],
}

impl Signals {
    pub fn register() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            hangup: signal(SignalKind::hangup())?,
            forwarded: crate::parent_process::register_stop_signal()?,
            stop_counts: [0; _],
        })
    }

    /// Returns at SIGTERM or SIGINT. Until then, each SIGHUP [runs](run_reload) `reload`.
    pub async fn wait_for_termination(
        &mut self,
        reload: impl Fn() -> Result<()> + Clone + Send + 'static,
    ) {
        let handle_hangups = async {
            while self.hangup.recv().await.is_some() {
                run_reload(reload.clone()).await;
            }
        };
        let wait_for_request = async {
            let handled_count = self.stop_counts[0].max(self.stop_counts[1]);
            while self.stop_counts.iter().all(|count| *count <= handled_count) {
                let index = tokio::select! {
                    _ = self.terminate.recv() => 0,
                    _ = self.interrupt.recv() => 0,
                    Some(()) = async { self.forwarded.as_mut()?.recv().await } => 1,
                };
                self.stop_counts[index] += 1;
            }
        };
        tokio::select! {
            () = wait_for_request => {}
            () = handle_hangups => {}
        }
    }
}

/// Calls `reload` on a thread where its files delay no connection, and logs the result.
pub async fn run_reload(reload: impl FnOnce() -> Result<()> + Send + 'static) {
    let result = tokio::task::spawn_blocking(reload).await;
    match result.unwrap_or_else(|error| Err(error.into())) {
        Ok(()) => info!("reloaded"),
        Err(error) => warn!(error = format!("{error:#}"), "reload failed"),
    }
}
