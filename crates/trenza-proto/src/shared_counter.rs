//! A sum to which the workers of a server each add their own term.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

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
