//! The log on standard error.

use std::io::{self, BufWriter, IsTerminal, Stderr, Write};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::MakeWriter;

#[derive(Args)]
pub struct LogArguments {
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
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LogArguments {
    pub fn start_logging(&self) -> Result<()> {
        let filter = parse_log_filter(&self.log)
            .with_context(|| format!("invalid log filter {:?}", self.log))?;
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(LogWriter::new())
            .with_ansi(io::stderr().is_terminal())
            // Otherwise a closed standard error makes the next event panic.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => subscriber.init(),
            LogFormat::Json => subscriber.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// `EnvFilter` takes a misspelled level, such as "warning", for a module name, and logs nothing.
fn parse_log_filter(text: &str) -> Result<EnvFilter> {
    if !text.contains(['=', ',']) {
        text.parse::<LevelFilter>()?;
    }
    Ok(EnvFilter::try_new(text)?)
}

/// Prefixes each event with its priority if standard error is systemd's journal (sd-daemon(3)).
struct LogWriter {
    is_journal: bool,
}

impl LogWriter {
    fn new() -> Self {
        // A process whose standard error is redirected inherits the variable too.
        let is_journal = rustix::fs::fstat(io::stderr()).is_ok_and(|stat| {
            std::env::var("JOURNAL_STREAM") == Ok(format!("{}:{}", stat.st_dev, stat.st_ino))
        });
        Self { is_journal }
    }
}

impl MakeWriter<'_> for LogWriter {
    type Writer = BufWriter<Stderr>;

    fn make_writer(&self) -> Self::Writer {
        BufWriter::new(io::stderr())
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Self::Writer {
        let mut writer = self.make_writer();
        if self.is_journal {
            let priority = match *metadata.level() {
                Level::ERROR => libc::LOG_ERR,
                Level::WARN => libc::LOG_WARNING,
                Level::INFO => libc::LOG_INFO,
                _ => libc::LOG_DEBUG,
            };
            let _ = write!(writer, "<{priority}>");
        }
        writer
    }
}
