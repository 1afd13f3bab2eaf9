//! What the workers of a server use together, so that its memory does not grow with their number.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

/// The counters behind those [`ServerLimits`](crate::ServerLimits) that apply to a whole node.
#[derive(Clone, Default)]
pub struct NodeUsage {
    pub(crate) buffered_bytes: SharedCounter,
    pub(crate) handshake_count: SharedCounter,
    /// Indexed by worker.
    placements: Arc<Mutex<Vec<Placement>>>,
}

/// Each clone counts as one connection of its worker.
#[derive(Clone, Default)]
pub(crate) struct Placement(Arc<()>);

impl NodeUsage {
    /// Selects the worker that has the fewest of the connections placed by this method.
    pub(crate) fn place_connection(&self, worker_count: u16) -> Option<(u16, Placement)> {
        let mut placements = (self.placements.lock()).unwrap_or_else(PoisonError::into_inner);
        placements.resize_with(worker_count.into(), Placement::default);
        let workers = (0..).zip(placements.iter());
        let (index, placement) = workers.min_by_key(|(_, each)| Arc::strong_count(&each.0))?;
        Some((index, placement.clone()))
    }
}

/// One term of a sum. A clone is another term, which starts at 0 and counts until it is dropped.
#[derive(Default)]
pub(crate) struct SharedCounter {
    total: Arc<AtomicU64>,
    value: u64,
}

impl SharedCounter {
    pub(crate) fn value(&self) -> u64 {
        self.value
    }

    pub(crate) fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub(crate) fn set_value(&mut self, value: u64) {
        // Most calls change nothing, and a write would take the cache line from the other workers.
        if value != self.value {
            self.total
                .fetch_add(value.wrapping_sub(self.value), Relaxed);
            self.value = value;
        }
    }
}

impl Clone for SharedCounter {
    fn clone(&self) -> Self {
        Self {
            total: self.total.clone(),
            value: 0,
        }
    }
}

impl Drop for SharedCounter {
    fn drop(&mut self) {
        self.set_value(0);
    }
}
