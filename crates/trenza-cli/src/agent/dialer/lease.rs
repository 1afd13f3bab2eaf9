//! The use of a dialer's connection by one stream.

use std::sync::Arc;

use tokio::sync::watch;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use trenza::Connection;
use trenza_wire::protocol::{Request, Stream};

/// A connection is retired once its last lease is dropped.
#[derive(Clone)]
pub struct Lease {
    pub connection: Connection,
    pin_count: watch::Sender<usize>,
    pin: Option<Arc<Pin>>,
    _token: TaskTrackerToken,
}

/// While one exists, only a drain or a failure moves the connection to another gateway.
struct Pin(Lease);

impl Drop for Pin {
    fn drop(&mut self) {
        self.0.add_pins(-1);
    }
}

impl Lease {
    /// The first lease on `connection`.
    pub(super) fn new(connection: Connection) -> Self {
        let leases = TaskTracker::new();
        let lease = Self {
            connection: connection.clone(),
            pin_count: watch::Sender::new(0),
            pin: None,
            _token: leases.token(),
        };
        connection.set_movable(true);
        tokio::spawn(async move {
            leases.close();
            leases.wait().await;
            let _stream = Stream::open(&connection, &Request::Retire).await;
            connection.closed().await;
        });
        lease
    }

    pub(super) fn pin(mut self) -> Self {
        self.add_pins(1);
        self.pin = Some(Arc::new(Pin(self.clone())));
        self
    }

    pub(super) async fn wait_until_unpinned(&self) {
        let _ = self
            .pin_count
            .subscribe()
            .wait_for(|count| *count == 0)
            .await;
    }

    fn add_pins(&self, change: isize) {
        self.pin_count.send_modify(|count| {
            *count = count.saturating_add_signed(change);
            self.connection.set_movable(*count == 0);
        });
    }
}
