//! Keeps the way back for an upload that moves to a better gateway, which may have another store.
//!
//! Invariant: such a move loses no saved part while the previous connection works.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::agent::dialer::Lease;

/// Covers the sender's delay before its next attempt. The previous connection stays open until then.
const MOVE_TIMEOUT: Duration = Duration::from_secs(30);

/// Where an upload has been, and how many of its bytes that gateway has saved.
pub struct Departure {
    pub lease: Lease,
    pub saved_bytes: u64,
}

/// By the hash of a file's content.
#[derive(Default)]
pub struct PendingMoves(Arc<Mutex<HashMap<[u8; 32], Departure>>>);

impl PendingMoves {
    pub fn record_departure(&self, hash: [u8; 32], departure: Departure) {
        let (table, id) = (Arc::clone(&self.0), departure.lease.connection.id());
        table.lock().unwrap().insert(hash, departure);
        tokio::spawn(async move {
            tokio::time::sleep(MOVE_TIMEOUT).await;
            (table.lock().unwrap())
                .retain(|key, each| (*key, each.lease.connection.id()) != (hash, id));
        });
    }

    /// `None` unless the file has just left a gateway that would still take it.
    pub fn take_departure(&self, hash: &[u8; 32]) -> Option<Departure> {
        let departure = self.0.lock().unwrap().remove(hash)?;
        let connection = &departure.lease.connection;
        (!connection.is_draining() && connection.close_reason().is_none()).then_some(departure)
    }
}
