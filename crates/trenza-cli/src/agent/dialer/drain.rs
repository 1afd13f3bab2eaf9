//! Keeps a draining gateway in use while no other one accepts a connection.
//!
//! Invariant: a new feed waits for a restart only after the gateway has said that it is stopping.
//! A complete message for a direct service always waits, because the drain's end could cut it unnoticed.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Notify, watch};
use trenza::{Class, Connection};

use super::{ACQUIRE_TIMEOUT, Dialer, Lease};

/// Covers a satellite handshake with another gateway, since the drain's end resets a direct stream.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A `realtime` client that is still open after this long is a feed, which sees a reset.
const FEED_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct DrainState {
    /// The ID of the latest connection with a control stream, and whether its gateway takes new streams.
    serving: watch::Sender<(u64, bool)>,
    /// The ID of the latest draining connection that was offered again.
    offered_id: Mutex<Option<u64>>,
    pub dial_failures: Notify,
}

impl Dialer {
    /// Whether a new stream may use the published `connection`.
    pub fn is_usable(&self, connection: &Connection) -> bool {
        connection.close_reason().is_none()
            && (!connection.is_draining()
                || *self.drain.offered_id.lock().unwrap() == Some(connection.id()))
    }

    /// Like [`acquire`](Self::acquire), for a TCP connection that ends with its gateway.
    pub async fn acquire_direct(&self, has_complete_message: impl Fn() -> bool) -> Result<Lease> {
        let is_lasting = |each: &Connection| self.is_usable(each) && !each.is_draining();
        let acquire_for_feed = async {
            tokio::time::sleep(FEED_DELAY).await;
            let lease = self.wait_for_lease(|each| self.is_usable(each)).await;
            (!has_complete_message()).then_some(lease)
        };
        tokio::select! {
            biased;
            lease = self.wait_for_lease(is_lasting) => Ok(lease.pin()),
            Some(lease) = acquire_for_feed, if self.class == Class::Realtime => Ok(lease.pin()),
            () = tokio::time::sleep(ACQUIRE_TIMEOUT) => Err(self.describe_timeout()),
        }
    }

    /// Records whether the gateway of the connection `id` takes new streams, even if it drains.
    pub fn report_serving(&self, id: u64, is_serving: bool) {
        self.drain.serving.send_modify(|latest| {
            if id >= latest.0 {
                *latest = (id, is_serving);
            }
        });
    }

    /// Offers `lease` again if its replacement fails or is late, and releases it when its gateway stops.
    pub(super) async fn offer_draining_connection(&self, lease: Option<Lease>) -> Infallible {
        if let Some(lease) = lease {
            let (id, mut serving) = (lease.connection.id(), self.drain.serving.subscribe());
            let offer_lease = async {
                let failure = self.drain.dial_failures.notified();
                let _ = tokio::time::timeout(REPLACEMENT_TIMEOUT, failure).await;
                *self.drain.offered_id.lock().unwrap() = Some(id);
                self.publish_lease(Some(&lease));
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = async { drop(serving.wait_for(|latest| *latest != (id, true)).await) } => {}
                _ = lease.connection.closed() => {}
                () = offer_lease => {}
            }
            self.publish_lease(None);
        }
        std::future::pending().await
    }
}
