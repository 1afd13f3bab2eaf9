//! A rate that several links share.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A total rate, divided max-min fairly among the links that have queued packets.
///
/// Clones refer to the same cell. A link takes its share when it starts to transmit a packet and
/// keeps it for that packet, so the division follows a change within one packet of each link.
#[derive(Clone, Debug)]
pub struct Cell(Arc<Mutex<Allocation>>);

#[derive(Debug, Default)]
struct Allocation {
    total_rate: u64,
    /// The links whose own capacity is below the fair share, and the sum of those capacities.
    capped_count: u64,
    capped_rate: u64,
    /// The links that divide the remainder equally.
    sharing_count: u64,
}

/// A link's share of a cell for one packet, returned on drop.
#[derive(Debug)]
pub(crate) struct Grant {
    cell: Cell,
    pub rate: u64,
    pub is_capped: bool,
}

impl Cell {
    /// A cell with `total_rate` in bit/s.
    pub fn new(total_rate: u64) -> Self {
        Self(Arc::new(Mutex::new(Allocation {
            total_rate,
            ..Allocation::default()
        })))
    }

    /// Changes the total rate, from each link's next packet.
    pub fn set_rate(&self, total_rate: u64) {
        self.lock().total_rate = total_rate;
    }

    pub(crate) fn acquire_share(&self, link_rate: u64) -> Grant {
        let mut state = self.lock();
        let remainder = state.total_rate.saturating_sub(state.capped_rate);
        // Capped links can hold more than their share until their current packet ends.
        let equal_share = state.total_rate / (state.capped_count + state.sharing_count + 1);
        let share = (remainder / (state.sharing_count + 1)).max(equal_share);
        let is_capped = link_rate <= share;
        if is_capped {
            state.capped_count += 1;
            state.capped_rate += link_rate;
        } else {
            state.sharing_count += 1;
        }
        Grant {
            cell: self.clone(),
            rate: share.min(link_rate),
            is_capped,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Allocation> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut state = self.cell.lock();
        if self.is_capped {
            state.capped_count -= 1;
            state.capped_rate -= self.rate;
        } else {
            state.sharing_count -= 1;
        }
    }
}
