//! Bounds what a gateway buffers from connectors for plain streams.
//!
//! Flow control credit cannot be taken back, and leaving data unacknowledged would block the other
//! vehicles on a shared connection. So only a limited number of streams get the large window.

use std::collections::HashMap;
use std::sync::Mutex;

use trenza::ServerLimits;
use trenza_wire::connector::STREAM_WINDOW;

/// The window of the other plain streams. It allows 130 Mbit/s at 2 ms RTT.
pub const SMALL_STREAM_WINDOW: u64 = 32 << 10;
/// The large windows add up to this fraction of each limit on buffered bytes.
const LIMIT_DIVISOR: u64 = 4;

pub struct WindowBudget {
    max_count: u64,
    max_count_per_vehicle: u64,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    total: u64,
    by_vehicle: HashMap<String, u64>,
}

/// One stream's right to the large window.
pub struct WindowPermit<'a> {
    budget: &'a WindowBudget,
    vehicle_name: &'a str,
}

impl WindowBudget {
    pub fn new(limits: &ServerLimits) -> Self {
        let count_windows = |bytes: u64| bytes / LIMIT_DIVISOR / STREAM_WINDOW;
        Self {
            max_count: count_windows(limits.max_buffered_bytes),
            max_count_per_vehicle: count_windows(limits.max_buffered_bytes_per_identity),
            counts: Mutex::default(),
        }
    }

    pub fn try_acquire<'a>(&'a self, vehicle_name: &'a str) -> Option<WindowPermit<'a>> {
        let mut counts = self.counts.lock().unwrap();
        let count = counts.by_vehicle.get(vehicle_name).copied().unwrap_or(0);
        if counts.total >= self.max_count || count >= self.max_count_per_vehicle {
            return None;
        }
        counts.total += 1;
        counts.by_vehicle.insert(vehicle_name.to_owned(), count + 1);
        Some(WindowPermit {
            budget: self,
            vehicle_name,
        })
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut counts = self.budget.counts.lock().unwrap();
        counts.total -= 1;
        match counts.by_vehicle.get_mut(self.vehicle_name) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(counts.by_vehicle.remove(self.vehicle_name)),
        }
    }
}
