//! Process set-up that the agent and the gateway share.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing::{info, warn};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use trenza::{QlogDirectory, QlogLimits, TransportConfig};

/// Pause after a failed `accept`, whose usual cause (no free descriptor) persists for a while.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The command line of `agent` and `gateway`.
#[derive(Args)]
pub struct DaemonArguments {
    #[command(flatten)]
    pub file: crate::config::ConfigArgument,
    /// Which events to log: a level, or directives such as "info,trenza_proto=debug".
    #[arg(
        long,
        env = "TRENZA_LOG",
        default_value = "info",
        value_name = "FILTER"
    )]
    log: String,
    /// The format of the log on standard error.
    #[arg(long, env = "TRENZA_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Append TLS secrets to the file that SSLKEYLOGFILE names, to decrypt a packet capture.
    #[arg(long)]
    pub key_log: bool,
}

/// The default transport, with qlog if `QLOGDIR` or else `qlog_directory` names a directory.
pub fn build_transport_config(qlog_directory: Option<&Path>) -> Result<TransportConfig> {
    let mut transport = TransportConfig::default();
    let variable = std::env::var_os("QLOGDIR").filter(|value| !value.is_empty());
    if let Some(path) = variable.as_deref().map(Path::new).or(qlog_directory) {
        let sink = QlogDirectory::open(path, QlogLimits::default())
            .context("cannot open the qlog directory")?;
        transport.qlog = Some(Arc::new(sink));
        info!(?path, "writing qlog traces");
    }
    Ok(transport)
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl DaemonArguments {
    /// Starts logging and raises the descriptor limit, as each forwarded connection needs one.
    pub fn prepare_process(&self) -> Result<()> {
        let filter = parse_log_filter(&self.log)
            .with_context(|| format!("invalid log filter {:?}", self.log))?;
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(io::stderr)
            .with_ansi(io::stderr().is_terminal())
            // Otherwise a closed standard error makes the next event panic.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => subscriber.init(),
            LogFormat::Json => subscriber.json().flatten_event(true).init(),
        }
        if self.key_log && std::env::var_os("SSLKEYLOGFILE").is_none() {
            warn!("--key-log has no effect, because SSLKEYLOGFILE is not set");
        }
        let maximum = getrlimit(Resource::Nofile).maximum;
        let limit = Rlimit {
            current: maximum,
            maximum,
        };
        setrlimit(Resource::Nofile, limit).context("cannot raise RLIMIT_NOFILE")
    }
}

/// `EnvFilter` takes a misspelled level, such as "warning", for a module name, and logs nothing.
fn parse_log_filter(text: &str) -> Result<EnvFilter> {
    if !text.contains(['=', ',']) {
        text.parse::<LevelFilter>()?;
    }
    Ok(EnvFilter::try_new(text)?)
}

/// Ends `systemctl start`, which therefore fails if the process cannot start.
pub fn notify_readiness() -> Result<()> {
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).context("cannot write to NOTIFY_SOCKET")
}

/// The signals that control a daemon.
pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
    hangup: Signal,
}

impl Signals {
    pub fn register() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
            hangup: signal(SignalKind::hangup())?,
        })
    }

    /// Returns at SIGTERM or SIGINT, and calls `reload` at each SIGHUP until then.
    pub async fn wait_for_termination(&mut self, reload: impl Fn() -> Result<()>) {
        loop {
            tokio::select! {
                _ = self.terminate.recv() => return,
                _ = self.interrupt.recv() => return,
                _ = self.hangup.recv() => match reload() {
                    Ok(()) => info!("reloaded"),
                    Err(error) => warn!(error = format!("{error:#}"), "reload failed"),
                },
            }
        }
    }
}

/// Repeats `accept` until it succeeds.
pub async fn accept_with_retry<T, F>(accept: impl Fn() -> F) -> T
where
    F: Future<Output = io::Result<T>>,
{
    loop {
        match accept().await {
            Ok(accepted) => return accepted,
            Err(error) => warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
