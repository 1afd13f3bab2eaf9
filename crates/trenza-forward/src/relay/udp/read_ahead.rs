//! Bounds the datagrams that receivers read ahead of their paced delivery, to learn their ages.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const MAX_FLOW_LENGTH: usize = 4 << 20;
const MAX_PROCESS_LENGTH: usize = 128 << 20;

static PROCESS_LENGTH: AtomicUsize = AtomicUsize::new(0);

/// The bytes that one flow has read ahead since its buffer was last empty.
#[derive(Default)]
pub struct ReadAheadBudget(usize);

impl ReadAheadBudget {
    pub fn has_room(&self) -> bool {
        self.0 < MAX_FLOW_LENGTH && PROCESS_LENGTH.load(Relaxed) < MAX_PROCESS_LENGTH
    }

    pub fn has_length(&self) -> bool {
        self.0 > 0
    }

    pub fn add_length(&mut self, length: usize) {
        self.0 += length;
        PROCESS_LENGTH.fetch_add(length, Relaxed);
    }
}

impl Drop for ReadAheadBudget {
    fn drop(&mut self) {
        if self.has_length() {
            PROCESS_LENGTH.fetch_sub(self.0, Relaxed);
        }
    }
}
