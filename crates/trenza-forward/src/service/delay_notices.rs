//! Tells an agent for how long a service has left its feed unread, which no acknowledgment shows
//! (journal/healthy-with-a-hung-service.md). A notice is a QUIC datagram with JSON, which goes from a
//! connector to the gateways that follow the vehicle, and from a gateway to the vehicle.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::task::TaskTracker;
use trenza::{Class, Connection};

use super::alternatives::Alternatives;
use super::state_table::StateTable;

/// A notice is repeated this often while the delay lasts.
pub const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A program that has more to send tries again within this time.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);

#[derive(Deserialize, Serialize)]
pub struct DelayNotice {
    pub vehicle: String,
    pub service: String,
    pub delay_ms: u32,
}

impl DelayNotice {
    /// Takes the datagrams that have arrived on `connection`, and returns the notices among them.
    pub fn read_all(connection: &Connection) -> impl Iterator<Item = Self> {
        std::iter::from_fn(|| connection.read_datagram().now_or_never()?.ok())
            .filter_map(|datagram| serde_json::from_slice(&datagram).ok())
    }
}

/// What a process tells its peers about services.
#[derive(Default)]
pub struct DelayNotices {
    /// The connections that get notices, by vehicle.
    connections: Mutex<HashMap<String, Vec<Connection>>>,
    /// Signals each change of the keys of `connections`.
    vehicle_changes: watch::Sender<()>,
    /// What changes rarely, and goes on control streams.
    pub states: Arc<StateTable>,
    pub alternatives: Arc<Alternatives>,
}

/// Dropping it ends the notices on its connection.
pub struct NoticeSubscription {
    notices: Arc<DelayNotices>,
    vehicle: String,
    connection_id: u64,
}

impl DelayNotices {
    pub fn subscribe_connection(
        self: &Arc<Self>,
        vehicle: &str,
        connection: &Connection,
    ) -> NoticeSubscription {
        let vehicle = vehicle.to_owned();
        let mut table = self.connections.lock().unwrap();
        (self.vehicle_changes).send_if_modified(|()| !table.contains_key(&vehicle));
        (table.entry(vehicle.clone()).or_default()).push(connection.clone());
        NoticeSubscription {
            notices: Arc::clone(self),
            vehicle,
            connection_id: connection.id(),
        }
    }

    pub(super) fn watch_vehicles(&self) -> watch::Receiver<()> {
        self.vehicle_changes.subscribe()
    }

    /// Up to `limit` subscribed vehicles that `known` lacks, and as many that only it has.
    pub(super) fn compare_vehicles(
        &self,
        known: &HashSet<String>,
        limit: usize,
    ) -> [Vec<String>; 2] {
        let table = self.connections.lock().unwrap();
        let vehicles = HashSet::<_>::from_iter(table.keys());
        let added = vehicles
            .iter()
            .copied()
            .filter(|name| !known.contains(*name));
        let removed = known.iter().filter(|name| !vehicles.contains(name));
        [
            added.take(limit).cloned().collect(),
            removed.take(limit).cloned().collect(),
        ]
    }

    pub fn publish_notice(&self, notice: &DelayNotice) {
        let connections = (self.connections.lock().unwrap().get(&notice.vehicle)).cloned();
        let datagram = Bytes::from(serde_json::to_vec(notice).unwrap_or_default());
        let deadline = Some(Instant::now() + NOTICE_INTERVAL);
        for connection in connections.into_iter().flatten() {
            // A connection that has closed needs no notice.
            let _ = connection.send_datagram_with(datagram.clone(), Class::Realtime, deadline);
        }
    }
}

impl Drop for NoticeSubscription {
    fn drop(&mut self) {
        let mut table = self.notices.connections.lock().unwrap();
        let mut connections = table.remove(&self.vehicle).unwrap_or_default();
        connections.retain(|connection| connection.id() != self.connection_id);
        if connections.is_empty() {
            self.notices.vehicle_changes.send_replace(());
        } else {
            table.insert(std::mem::take(&mut self.vehicle), connections);
        }
    }
}

/// What the connections of one vehicle to one service share.
#[derive(Default)]
pub struct NoticeHistory {
    /// The time and the delay of the latest notice.
    latest: Option<(Instant, Duration)>,
    /// Since when connection attempts have had no answer, and when that was last seen.
    silence: Option<(Instant, Instant)>,
    /// Holds a token for each open connection whose only request is unread.
    pub unread_requests: TaskTracker,
}

impl NoticeHistory {
    /// Records a notice, unless another connection has just caused one with as long a `delay`.
    pub fn admit_notice(&mut self, now: Instant, delay: Duration) -> bool {
        let is_due = self.latest.is_none_or(|(time, previous)| {
            now - time >= NOTICE_INTERVAL / 2 || delay >= previous + NOTICE_INTERVAL
        });
        self.latest = is_due.then_some((now, delay)).or(self.latest);
        is_due
    }

    /// For an attempt that has been pending since `start`. Returns the delay, which includes the
    /// attempts that their program has given up just before.
    pub fn record_pending_attempt(&mut self, now: Instant, start: Instant) -> Duration {
        let previous = (self.silence).filter(|(_, time)| now - *time < MAX_RETRY_DELAY);
        let start = previous.map_or(start, |(previous_start, _)| previous_start);
        self.silence = Some((start, now));
        now - start
    }

    pub fn record_connection(&mut self) {
        self.silence = None;
    }
}
