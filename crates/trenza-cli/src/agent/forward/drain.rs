//! What a TCP forward still does after SIGTERM.
//!
//! Invariant: the agent resets a connection whose client may have written and closed only after
//! [`DRAIN_TIMEOUT`], because that client sees no error.

use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use trenza_forward::relay::tcp::{ClientTable, ProgramSocket};
use trenza_linux::tcp_info::count_unread_bytes;

use super::Forward;
use crate::config::ClassName;

/// With the 2 s for the resets, it is below the 10 s after which container runtimes kill a process.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

impl Forward {
    /// Refuses new clients, and waits for the messages of those that may have closed.
    pub async fn drain(&self) {
        self.drain.cancel();
        self.tcp_listeners.close();
        let _ = timeout(DRAIN_TIMEOUT, self.tcp_listeners.wait()).await;
    }

    pub(super) async fn wait_for_messages(&self, clients: &Mutex<ClientTable>) {
        // Flow control can hold a FIN back behind unread bytes. A feed's backlog is no message.
        let has_backlog = |socket: &ProgramSocket| {
            self.config.class != ClassName::Realtime
                && count_unread_bytes(socket.as_raw_fd()).is_ok_and(|count| count > 0)
        };
        // A successor's clients are in the table too, and could keep this task for ever.
        while !self.shutdown.is_cancelled()
            && (clients.lock().unwrap().list_sockets())
                .any(|each| each.has_complete_message() || has_backlog(&each))
        {
            sleep(CHECK_INTERVAL).await;
        }
    }
}
