//! How a TCP forward ends, at SIGTERM or after a reload.
//!
//! Invariant: a stopping agent resets a connection whose client may have written and closed only after
//! [`DRAIN_TIMEOUT`], because that client sees no error. A reload resets none.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Forward;

/// With the 2 s for the resets, it is below the 10 s after which container runtimes kill a process.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);

impl Forward {
    /// Refuses new clients, unless a successor has the listener.
    pub async fn close_listener(&self) {
        self.listener_end.cancel();
        self.tcp_listeners.close();
        self.tcp_listeners.wait().await;
        self.records.close();
    }

    /// Refuses new clients, and waits for the messages of those that may have closed.
    pub async fn drain(&self) {
        self.drain.cancel();
        let wait_for_messages = async {
            self.close_listener().await;
            while self.records.len() > self.resettable_count.load(Relaxed) {
                sleep(DRAIN_CHECK_INTERVAL).await;
            }
        };
        let _ = timeout(DRAIN_TIMEOUT, wait_for_messages).await;
    }

    /// For a forward that a reload has removed. It resets the open clients, and keeps the messages.
    pub async fn reset_open_clients(&self) {
        self.drain().await;
        self.removal.cancel();
    }

    /// Returns once the listener is closed, and every TCP connection has ended.
    pub async fn wait_for_connections(&self) {
        self.records.wait().await;
    }
}
