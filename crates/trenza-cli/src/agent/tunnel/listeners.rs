//! Keeps the ports that have accepted the backend's connections across restarts, so that `inbound` still applies to those.

use std::path::Path;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use trenza_linux::state_file::StateFile;
use trenza_tunnel::{Listener, VehicleTunnel};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After a burst of [`BURST_COUNT`], writes are this far apart, which spares a router's flash.
const WRITE_SPACING: Duration = Duration::from_secs(30);
const BURST_COUNT: u32 = 16;

/// The lock keeps an earlier list from replacing a later one.
pub struct ListenerFile(Mutex<StateFile>);

impl ListenerFile {
    pub fn open(state_directory: &Path) -> (Self, Vec<Listener>) {
        let (file, listeners) = StateFile::open(state_directory.join("tunnel-listeners.json"));
        (Self(Mutex::new(file)), listeners)
    }

    /// Returns whether there was a change.
    pub async fn save_change(&self, tunnel: &VehicleTunnel) -> bool {
        let file = self.0.lock().await;
        let Some(listeners) = tunnel.take_changed_listeners() else {
            return false;
        };
        file.save(listeners).await;
        true
    }

    /// Never returns.
    pub async fn follow_tunnel(&self, tunnel: &VehicleTunnel) {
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
