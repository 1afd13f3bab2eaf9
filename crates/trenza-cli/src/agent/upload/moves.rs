//! Keeps the way back for an upload that moves to a better gateway, which may have another store.
//!
//! Invariant: such a move loses no saved part while the previous connection works, except once for each
//! file, if an overload has already cost more time than sending those parts again.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use trenza::{Connection, LinkHealth};

use crate::agent::dialer::Lease;

/// Covers the sender's delay before its next attempt. The previous connection stays open until then.
const MOVE_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the attempts to return if the links have no rate estimate, or a low one.
const MAX_RETURN_TIMEOUT: Duration = Duration::from_secs(600);
/// More files than are ever in progress together.
const MAX_RESTART_COUNT: usize = 256;

/// Where an upload has been, and how many of its bytes that gateway has saved.
#[derive(Clone)]
pub struct Departure {
    pub lease: Lease,
    pub saved_bytes: u64,
    /// Attempts that save nothing keep the departure, until they have cost more time than a restart.
    deadline: Instant,
}

impl Departure {
    pub fn new(lease: &Lease, saved_bytes: u64) -> Self {
        let link_rate = Progress::measure(&lease.connection, saved_bytes).link_rate;
        let restart_duration = Duration::from_secs(saved_bytes / link_rate.max(1));
        Self {
            lease: lease.clone(),
            saved_bytes,
            deadline: Instant::now() + restart_duration.clamp(MOVE_TIMEOUT, MAX_RETURN_TIMEOUT),
        }
    }
}

/// Each with the time at which it was recorded.
type DepartureTable = HashMap<[u8; 32], (Instant, Departure)>;

/// By the hash of a file's content.
#[derive(Default)]
pub struct PendingMoves {
    departures: Arc<Mutex<DepartureTable>>,
    /// The latest files that have moved without a way back.
    restarts: Mutex<VecDeque<[u8; 32]>>,
}

/// An upload's state at one time.
pub struct Progress {
    saved_bytes: u64,
    /// The capacity of its links in bytes per second.
    link_rate: u64,
}

impl Progress {
    pub fn measure(connection: &Connection, saved_bytes: u64) -> Self {
        let links = connection.paths().into_iter().map(|path| path.link);
        let usable = links.filter(|link| !link.backup && link.health != LinkHealth::Failed);
        Self {
            saved_bytes,
            link_rate: usable.map(|link| link.rate_estimate).sum(),
        }
    }

    /// Whether the `duration` since `start` has cost more bytes than a restart would. That never holds for
    /// an upload that gets half of its links. The overload can lower their estimate, so the earlier counts too.
    pub fn justifies_restart(&self, start: &Self, duration: Duration) -> bool {
        let capacity = self.link_rate.max(start.link_rate) as f64 * duration.as_secs_f64();
        let added_bytes = self.saved_bytes.saturating_sub(start.saved_bytes);
        (capacity as u64).saturating_sub(added_bytes) >= self.saved_bytes
    }
}

impl PendingMoves {
    pub fn record_departure(&self, hash: [u8; 32], departure: Departure) {
        let (table, record_time) = (Arc::clone(&self.departures), Instant::now());
        table.lock().unwrap().insert(hash, (record_time, departure));
        tokio::spawn(async move {
            tokio::time::sleep(MOVE_TIMEOUT).await;
            (table.lock().unwrap()).retain(|key, (time, _)| (*key, *time) != (hash, record_time));
        });
    }

    pub fn record_restart(&self, hash: [u8; 32]) {
        let mut restarts = self.restarts.lock().unwrap();
        restarts.push_front(hash);
        restarts.truncate(MAX_RESTART_COUNT);
    }

    pub fn has_restarted(&self, hash: &[u8; 32]) -> bool {
        self.restarts.lock().unwrap().contains(hash)
    }

    /// `None` unless the file has just left a gateway that would still take it.
    pub fn take_departure(&self, hash: &[u8; 32]) -> Option<Departure> {
        let (_, departure) = self.departures.lock().unwrap().remove(hash)?;
        if Instant::now() > departure.deadline {
            self.record_restart(*hash);
            return None;
        }
        let connection = &departure.lease.connection;
        (!connection.is_draining() && connection.close_reason().is_none()).then_some(departure)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_restarts_once_the_overload_has_cost_as_much_as_it_has_saved() {
        let create_progress = |saved_bytes, link_rate| Progress {
            saved_bytes,
            link_rate,
        };
        let start = create_progress(60, 10);
        for (duration_s, saved_bytes, expected) in [
            (5, 60, false),
            (6, 60, true),
            (9, 78, false),
            (10, 80, true),
            (1000, 5060, false),
        ] {
            let duration = Duration::from_secs(duration_s);
            let result = create_progress(saved_bytes, 1).justifies_restart(&start, duration);
            assert_eq!(result, expected, "duration_s = {duration_s}");
        }
    }
}
