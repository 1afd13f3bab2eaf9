//! `trenza send`.

use std::cell::{Cell, RefCell};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::time::{Instant, sleep_until};
use trenza_upload::{AgentAddress, Sender, SourceFile, UploadError, UploadEvent, UploadSlots};
use trenza_wire::control_socket::fetch_status;
use trenza_wire::status::Status;

use crate::config::{AgentConfig, Config, ConfigArgument};

const MAX_STORE_FAILURE_COUNT: u32 = 4;
/// The bytes per second at which a store is expected to complete a file whose parts it has. The
/// gateway's reports count as progress for that long, since it repeats them even if its store hangs.
const MIN_COMPLETION_RATE: u64 = 4 << 20;
const PROGRESS_TEMPLATE: &str = "{wide_bar} {bytes}/{total_bytes} saved, {bytes_per_sec}, {eta}";

/// The command line of `send`.
#[derive(clap::Args)]
pub struct SendArguments {
    #[command(flatten)]
    file: ConfigArgument,
    /// Give up after this many seconds without progress.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    timeout_s: u32,
    /// The files to upload. They are not modified or removed.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

/// The state that the concurrent uploads share.
struct Progress {
    bar: ProgressBar,
    saved_count: Cell<usize>,
    last_progress: Cell<Instant>,
    last_retry_reason: RefCell<String>,
}

/// Uploads the files, and succeeds only if every one is saved.
pub async fn run(arguments: &SendArguments) -> Result<()> {
    let config = AgentConfig::load(&arguments.file.config)?;
    let state_directory = &config.state_directory;
    let Status::Agent(_) = fetch_status(state_directory).await? else {
        bail!("a gateway is using {}", state_directory.display());
    };
    let sender = Sender {
        agent: AgentAddress::StateDirectory(state_directory),
        max_store_failure_count: MAX_STORE_FAILURE_COUNT,
        initial_store_failure_count: 0,
    };
    let files = &arguments.files;
    // The upload reports why a file cannot be read.
    let get_size = |path: &Path| path.metadata().map_or(0, |metadata| metadata.len());
    let sized_files: Vec<_> = files.iter().map(|path| (path, get_size(path))).collect();
    let bar = ProgressBar::new(sized_files.iter().map(|(_, size)| size).sum());
    let progress = Progress {
        bar: bar.with_style(ProgressStyle::with_template(PROGRESS_TEMPLATE)?),
        saved_count: Cell::new(0),
        last_progress: Cell::new(Instant::now()),
        last_retry_reason: RefCell::default(),
    };
    let slots = UploadSlots::default();
    let upload_all = slots
        .assign_slots(sized_files)
        .for_each_concurrent(None, async |(path, _slot)| {
            progress.send_file(&sender, path).await
        });
    let timeout_s = arguments.timeout_s;
    tokio::select! {
        () = upload_all => {}
        () = progress.wait_for_timeout(Duration::from_secs(timeout_s.into())) => {
            progress.print_error(&format!("no progress within --timeout-s {timeout_s}"));
        }
    }
    progress.bar.finish_and_clear();
    let unsaved_count = files.len() - progress.saved_count.get();
    ensure!(
        unsaved_count == 0,
        "{unsaved_count} of {} files not saved",
        files.len()
    );
    Ok(())
}

impl Progress {
    async fn send_file(&self, sender: &Sender<'_>, path: &Path) {
        match self.upload(sender, path).await {
            Ok(name) => {
                self.saved_count.update(|count| count + 1);
                // A closed pipe must not abort the other uploads.
                let print = || writeln!(std::io::stdout(), "saved {path:?} as {name:?}");
                let _ = self.bar.suspend(print);
            }
            Err(error) => self.print_error(&format!("{path:?}: {error:#}")),
        }
    }

    async fn upload(&self, sender: &Sender<'_>, path: &Path) -> Result<String, UploadError> {
        let source = SourceFile::open(path).await?;
        let (shown_bytes, max_acknowledged_bytes) = (Cell::new(0), Cell::new(0));
        let completion_timeout = Duration::from_secs(source.fingerprint.size / MIN_COMPLETION_RATE);
        let last_save_time = Cell::new(Instant::now());
        let on_event = |event: UploadEvent<'_>| match event {
            UploadEvent::Hashing => self.last_progress.set(Instant::now()),
            // An attempt that only repeats the bytes of a failed one is no progress.
            UploadEvent::Acknowledged(byte_count) => {
                if byte_count > max_acknowledged_bytes.get() {
                    max_acknowledged_bytes.set(byte_count);
                    self.last_progress.set(Instant::now());
                }
            }
            UploadEvent::Saved(saved_bytes) => {
                let previous_bytes = shown_bytes.replace(saved_bytes);
                if saved_bytes > previous_bytes {
                    last_save_time.set(Instant::now());
                }
                let is_completing = saved_bytes == source.fingerprint.size
                    && last_save_time.get().elapsed() < completion_timeout;
                if saved_bytes > previous_bytes || is_completing {
                    self.last_progress.set(Instant::now());
                }
                (self.bar).set_position(self.bar.position() - previous_bytes + saved_bytes);
            }
            UploadEvent::StoreFailed(_) | UploadEvent::WaitingForSpace => {}
            UploadEvent::Retrying(reason) => {
                if self.last_retry_reason.replace(reason.to_owned()) != reason {
                    self.bar.suspend(|| eprintln!("retrying: {reason}"));
                }
            }
        };
        let receipt = sender.upload(&source, on_event).await?;
        on_event(UploadEvent::Saved(source.fingerprint.size));
        self.last_progress.set(Instant::now());
        let on_hashing = || on_event(UploadEvent::Hashing);
        source.verify_content(&receipt.sha256, on_hashing).await?;
        match path.metadata() {
            // The file was only moved or removed, so no unsaved content has its path.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            metadata => source.ensure_same_file(&metadata?)?,
        }
        Ok(receipt.name)
    }

    async fn wait_for_timeout(&self, timeout: Duration) {
        while self.last_progress.get().elapsed() < timeout {
            sleep_until(self.last_progress.get() + timeout).await;
        }
    }

    fn print_error(&self, message: &str) {
        self.bar.suspend(|| eprintln!("error: {message}"));
    }
}
