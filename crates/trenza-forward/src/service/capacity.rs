//! Whether this process has sockets and CPU time to spare, so that new connections can go to another.
//!
//! Invariant: a shortage lasts for [`SHORTAGE_DURATION`] after its latest sign. A full process frees a
//! descriptor with each closed connection, and would otherwise attract connections again at once.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use trenza_linux::descriptors::has_free_descriptor;
use trenza_wire::connector::Capacity;
use trenza_wire::values::ClassName;

const SHORTAGE_DURATION: Duration = Duration::from_secs(10);

/// The times of the latest shortages for `realtime`, and for the other classes.
#[derive(Default)]
pub struct CapacityMonitor(Mutex<[Option<Instant>; 2]>);

impl CapacityMonitor {
    /// A limit of the process has refused a socket of `class`, or it lacks the CPU time for more.
    pub fn record_shortage(&self, class: ClassName) {
        self.0.lock().unwrap()[select_index(class)] = Some(Instant::now());
    }

    pub fn has_capacity(&self, class: ClassName) -> bool {
        if !has_free_descriptor(class.into()) {
            self.record_shortage(class);
        }
        let time = self.0.lock().unwrap()[select_index(class)];
        time.is_none_or(|time| time.elapsed() >= SHORTAGE_DURATION)
    }

    pub fn measure_capacity(&self) -> Capacity {
        match [ClassName::Realtime, ClassName::Standard].map(|class| self.has_capacity(class)) {
            [false, _] => Capacity::NoClass,
            [true, false] => Capacity::RealtimeOnly,
            [true, true] => Capacity::AllClasses,
        }
    }
}

fn select_index(class: ClassName) -> usize {
    (class != ClassName::Realtime).into()
}
