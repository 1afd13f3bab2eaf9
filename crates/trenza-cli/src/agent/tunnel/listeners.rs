//! Keeps the tunnel's TCP connections and their servers' ports across restarts, so that those continue and `inbound` still applies.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use trenza_linux::state_file::StateFile;
use trenza_tunnel::{SavedEntry, VehicleTunnel};

const FILE_NAME: &str = "tunnel-listeners.json";
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After a burst of [`BURST_COUNT`], writes are this far apart, which spares a router's flash.
const WRITE_SPACING: Duration = Duration::from_secs(30);
const BURST_COUNT: u32 = 16;

/// The lock keeps an earlier list from replacing a later one.
pub struct ListenerFile(Mutex<StateFile>, PathBuf);

impl ListenerFile {
    /// The entries are `None` if an earlier process has used `state_directory`, and has left none that can be read.
    pub fn open(state_directory: &Path) -> (Self, Option<Vec<SavedEntry>>) {
        let (file, entries) = StateFile::open::<Option<_>>(state_directory.join(FILE_NAME));
        let is_first_start = || !state_directory.join("usage.json").exists();
        let entries = entries.or_else(|| is_first_start().then(Vec::new));
        (
            Self(Mutex::new(file), state_directory.join(FILE_NAME)),
            entries,
        )
    }

    pub async fn save_entries(&self, tunnel: &VehicleTunnel) {
        let file = self.0.lock().await;
        self.write_entries(&file, tunnel.list_entries()).await;
    }

    /// Returns whether there was a change.
    async fn save_change(&self, tunnel: &VehicleTunnel) -> bool {
        let file = self.0.lock().await;
        let Some(entries) = tunnel.take_changed_entries() else {
            return false;
        };
        self.write_entries(&file, entries).await;
        true
    }

    /// On a full disk it removes the outdated file, which the next process would take for complete.
    async fn write_entries(&self, file: &StateFile, entries: Vec<SavedEntry>) {
        let Err(error) = file.try_save(entries).await else {
            return;
        };
        tracing::warn!(%error, "cannot save a state file");
        let kind = error.downcast_ref::<io::Error>().map(io::Error::kind);
        if matches!(
            kind,
            Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        ) {
            drop(tokio::fs::remove_file(&self.1).await);
        }
    }

    /// Never returns. `is_empty` says that the process has started without entries.
    pub async fn follow_tunnel(&self, tunnel: &VehicleTunnel, is_empty: bool) {
        // The next process must not take the file for lost.
        if is_empty {
            self.save_entries(tunnel).await;
        }
        // When the whole burst is available again.
        let mut refill_time = Instant::now();
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.save_change(tunnel).await {
                let now = Instant::now();
                refill_time = refill_time.max(now) + WRITE_SPACING;
                sleep((refill_time - now).saturating_sub(WRITE_SPACING * BURST_COUNT)).await;
            }
        }
    }
}
