//! What the workers of a server use together, so that its memory does not grow with their number.

use std::sync::{Arc, Mutex, PoisonError};

use crate::memory_budget::MemoryUsage;
use crate::shared_counter::SharedCounter;

/// The counters behind those [`ServerLimits`](crate::ServerLimits) that apply to a whole node.
#[derive(Clone, Default)]
pub struct NodeUsage {
    pub(crate) memory: MemoryUsage,
    pub(crate) handshake_count: SharedCounter,
    /// For the connections that are not `realtime`, and those that are. Each is indexed by worker.
    placements: [Arc<Mutex<Vec<Placement>>>; 2],
}

/// Each clone counts as one connection of its worker.
#[derive(Clone, Default)]
pub(crate) struct Placement(Arc<()>);

impl NodeUsage {
    /// Selects the worker that has the fewest of the connections placed with this `is_realtime`.
    pub(crate) fn place_connection(
        &self,
        worker_count: u16,
        is_realtime: bool,
    ) -> Option<(u16, Placement)> {
        let placements = self.placements[usize::from(is_realtime)].lock();
        let mut placements = placements.unwrap_or_else(PoisonError::into_inner);
        placements.resize_with(worker_count.into(), Placement::default);
        let workers = (0..).zip(placements.iter());
        let (index, placement) = workers.min_by_key(|(_, each)| Arc::strong_count(&each.0))?;
        Some((index, placement.clone()))
    }
}
