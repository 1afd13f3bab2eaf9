//! An empty file that tells the agent's next process that a TCP feed was reset by the end of this one.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::OFlags;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::warn;
use trenza_forward::relay::read_boot_time;
use trenza_linux::trusted_path::open_path;

/// A blocked disk delays a feed's first bytes by this time.
const STORE_TIMEOUT: Duration = Duration::from_millis(100);
/// A feed that starts and ends more often keeps its marker, to spare a vehicle's flash memory.
const MIN_REMOVAL_INTERVAL: Duration = Duration::from_secs(60);
/// The file is rewritten this often, so that its modification time shows when the process ended.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// A vehicle whose machine was off for this long was parked, which has ended its feed.
const MIN_PARKED_DURATION: Duration = Duration::from_secs(600);

pub struct FeedMarker {
    /// Whether the file should exist.
    expected: watch::Sender<bool>,
    /// The value of `expected` that was last applied.
    stored: watch::Receiver<bool>,
    removal_time: Option<Instant>,
}

impl FeedMarker {
    pub fn open(path: PathBuf) -> Self {
        let exists = path.exists();
        let (expected, mut requests) = watch::channel(exists);
        let (results, stored) = watch::channel(exists);
        if measure_time_before_boot(&path) >= Some(MIN_PARKED_DURATION) {
            expected.send_replace(false);
        }
        tokio::spawn(async move {
            loop {
                let change = timeout(REFRESH_INTERVAL, requests.changed()).await;
                let is_set = match change {
                    Ok(Ok(())) => *requests.borrow_and_update(),
                    Ok(Err(_)) => return,
                    Err(_) if *requests.borrow() => true,
                    Err(_) => continue,
                };
                let (path, results) = (path.clone(), results.clone());
                let store = move || {
                    let result = update_file(&path, is_set);
                    // Only a power loss needs the sync.
                    results.send_replace(is_set);
                    result.and_then(|()| fs_err::File::open(path.with_file_name("."))?.sync_all())
                };
                if let Ok(Err(error)) = spawn_blocking(store).await {
                    warn!(%error, "cannot update a feed's marker");
                }
            }
        });
        Self {
            expected,
            stored,
            removal_time: None,
        }
    }

    pub fn is_set(&self) -> bool {
        *self.expected.borrow()
    }

    pub fn set_value(&self, is_set: bool) {
        (self.expected).send_if_modified(|value| std::mem::replace(value, is_set) != is_set);
    }

    pub fn remove_if_due(&mut self, now: Instant) {
        let is_due = (self.removal_time).is_none_or(|time| now - time >= MIN_REMOVAL_INTERVAL);
        if self.is_set() && is_due {
            self.removal_time = Some(now);
            self.set_value(false);
        }
    }

    /// Waits until the current value would survive a crash of the process, or for [`STORE_TIMEOUT`].
    pub fn wait_until_stored(&self) -> impl Future<Output = ()> + use<> {
        let (mut stored, is_set) = (self.stored.clone(), self.is_set());
        async move {
            let _ = timeout(STORE_TIMEOUT, stored.wait_for(|value| *value == is_set)).await;
        }
    }
}

/// The time from the file's modification to the machine's boot. `None` if the clock is behind.
fn measure_time_before_boot(path: &Path) -> Option<Duration> {
    let age = path.metadata().ok()?.modified().ok()?.elapsed().ok()?;
    age.checked_sub(read_boot_time())
}

fn update_file(path: &Path, is_set: bool) -> io::Result<()> {
    if is_set {
        return open_path(path, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC).map(drop);
    }
    match fs_err::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
