//! The spool directory: every finished file in it is uploaded, and leaves it after its receipt.

mod btrfs;
mod directory;
mod entries;
mod own_directories;
mod platform;
mod power_cycle;
mod recovery;
mod restored_name;
mod retention;
mod sync_log;
mod temporary_names;
mod uploader;
mod watcher;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{info, warn};
use trenza_linux::trusted_path::create_directories;
use trenza_wire::status::SpoolStatus;

use self::directory::Directory;
use self::entries::Entries;
pub use self::own_directories::OwnDirectories;
pub use self::platform::ensure_spool_support;
pub use self::restored_name::get_original_name;
use self::retention::RetainedFiles;
pub use self::retention::SentName;
use self::sync_log::SyncLog;
pub use self::temporary_names::NamePattern;
use self::temporary_names::TemporaryNames;
use self::uploader::Uploader;
use super::sender::LocalRelay;

/// A file is uploaded once two scans, at least this far apart, find it unchanged.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// While a scan is overdue by this much, the directory counts as one failed file.
const SCAN_TIMEOUT: Duration = Duration::from_secs(15);
/// Delay before the directory is opened again.
const REOPEN_DELAY: Duration = Duration::from_millis(250);
/// Threads for the spool's reads and syncs.
const BLOCKING_THREAD_COUNT: usize = 4;
/// How long the agent's readiness waits for the spool. It is below the timeout of a status request.
const START_TIMEOUT: Duration = Duration::from_secs(4);

pub struct SpoolOptions {
    pub path: PathBuf,
    pub state_directory: PathBuf,
    /// How long a saved file is kept.
    pub retention_duration: Duration,
    /// Names of unfinished files, in addition to the built-in ones.
    pub ignore_patterns: Vec<NamePattern>,
    pub own_directories: OwnDirectories,
}

struct Settings {
    path: PathBuf,
    state_directory: PathBuf,
    retention_duration: Duration,
    temporary_names: TemporaryNames,
    own_directories: OwnDirectories,
    relay: LocalRelay,
}

enum State {
    Starting,
    /// The directory cannot be used, for this reason.
    Unavailable(String),
    Open {
        entries: Arc<Entries>,
        next_scan_time: Arc<Mutex<Instant>>,
        retained_files: Arc<RetainedFiles>,
    },
}

/// The agent's handle. The spool has a runtime of its own, because any call on its disk can block,
/// even `stat` and `close`, and must then delay neither a feed nor a reload of the credentials.
pub struct Spool {
    state: watch::Receiver<State>,
    start_deadline: Instant,
}

impl Spool {
    /// Starts the thread that creates and watches the directory. No fault of that is an error here.
    pub fn spawn(options: SpoolOptions, relay: LocalRelay) -> Result<Self> {
        let settings = Arc::new(Settings {
            path: options.path,
            state_directory: options.state_directory,
            retention_duration: options.retention_duration,
            temporary_names: TemporaryNames::new(&options.ignore_patterns),
            own_directories: options.own_directories,
            relay,
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("spool-io")
            .max_blocking_threads(BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        let (sender, state) = watch::channel(State::Starting);
        let run_until_dropped = async move {
            tokio::select! {
                () = run_spool(&settings, &sender) => {}
                () = sender.closed() => {}
            }
        };
        std::thread::Builder::new()
            .name("spool".into())
            .spawn(move || runtime.block_on(run_until_dropped))?;
        Ok(Self {
            state,
            start_deadline: Instant::now() + START_TIMEOUT,
        })
    }

    /// Waits, for a limited time, until the log names this power cycle. The files of a producer that
    /// starts earlier may be marked as truncated.
    pub async fn wait_for_start(&self) {
        let mut state = self.state.clone();
        let start = state.wait_for(|state| !matches!(state, State::Starting));
        let _ = timeout_at(self.start_deadline, start).await;
    }

    pub fn get_status(&self) -> SpoolStatus {
        match &*self.state.borrow() {
            State::Open {
                entries,
                next_scan_time,
                retained_files,
            } => {
                let mut status = entries.get_status();
                retained_files.add_to_status(&mut status);
                let is_blocked = next_scan_time.lock().unwrap().elapsed() > SCAN_TIMEOUT;
                status.failed_count += usize::from(is_blocked);
                status
            }
            State::Starting => SpoolStatus {
                failed_count: 1,
                ..SpoolStatus::default()
            },
            State::Unavailable(error) => SpoolStatus {
                failed_count: 1,
                error: Some(error.clone()),
                ..SpoolStatus::default()
            },
        }
    }
}

/// Opens each directory that appears at the spool's path, since a disk can be mounted at any time.
async fn run_spool(settings: &Arc<Settings>, state: &watch::Sender<State>) {
    let (mut has_opened, mut last_error) = (false, String::new());
    loop {
        let open_uploader = || {
            ensure_spool_support()?;
            // Later, it would race with a program that replaces the directory.
            if !has_opened {
                create_directories(&settings.path)
                    .with_context(|| format!("cannot create {}", settings.path.display()))?;
            }
            Uploader::open(settings)
        };
        match open_uploader() {
            Ok(uploader) => {
                (has_opened, last_error) = (true, String::new());
                let _watchers = uploader.spawn_watchers().inspect_err(|error| {
                    warn!(%error, "cannot watch spool_directory with inotify, so only scans sync its files");
                });
                state.send_replace(State::Open {
                    entries: Arc::clone(&uploader.entries),
                    next_scan_time: Arc::clone(&uploader.next_scan_time),
                    retained_files: Arc::clone(&uploader.retention.files),
                });
                uploader.run_scan_loop().await;
                info!("spool_directory was unmounted or replaced");
            }
            Err(error) => {
                let error = format!("{error:#}");
                if error != last_error {
                    warn!(path = ?settings.path, error, "cannot open spool_directory");
                }
                state.send_replace(State::Unavailable(error.clone()));
                last_error = error;
            }
        }
        sleep(REOPEN_DELAY).await;
    }
}

/// `trenza sync-spool`: does the agent's syncing and logging once, for the time in which it is stopped.
pub fn sync_spool(path: &Path, state_directory: &Path) -> Result<()> {
    ensure_spool_support()?;
    let sync_files = || match Directory::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        directory => SyncLog::open(Arc::new(directory?), path, state_directory)?.sync_all_files(),
    };
    sync_files().with_context(|| format!("spool_directory {}", path.display()))
}
