//! Reservations on a file system that cannot allocate space in advance, such as NFS
//! (journal/uploads-reserved-nothing-on-nfs.md). An unfinished file gets its final length there, so every
//! node sees its unwritten bytes.
//!
//! Invariant: a node reserves only space that was free beside those bytes at its last listing, and lists
//! them again before it has reserved one part in [`MAX_NODE_COUNT`] of that space.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::fs::StatVfs;

const MAX_NODE_COUNT: u64 = 64;
/// Other nodes may reserve any amount in this time.
const MAX_LISTING_AGE: Duration = Duration::from_secs(60);

/// `None` unless the last reservation was sparse.
#[derive(Default)]
pub struct SparseReservations(Mutex<Option<Listing>>);

#[derive(Clone, Copy)]
struct Listing {
    time: Instant,
    /// Free, and in no reservation. The writes of admitted uploads do not change it.
    unreserved_bytes: u64,
    /// What this node may still reserve without another listing.
    allowance_bytes: u64,
}

impl SparseReservations {
    pub fn is_in_use(&self) -> bool {
        self.0.lock().unwrap().is_some()
    }

    pub fn clear_listing(&self) {
        *self.0.lock().unwrap() = None;
    }

    /// Returns whether `unreserved_bytes` is more than before.
    pub fn record_listing(&self, unreserved_bytes: u64) -> bool {
        let previous = self.0.lock().unwrap().replace(Listing {
            time: Instant::now(),
            unreserved_bytes,
            allowance_bytes: unreserved_bytes / MAX_NODE_COUNT,
        });
        previous.is_some_and(|listing| unreserved_bytes > listing.unreserved_bytes)
    }

    /// Returns false if a reservation of `length` bytes needs a new listing.
    pub fn take_allowance(&self, length: u64) -> bool {
        let mut listing = self.0.lock().unwrap();
        let Some(listing) = (listing.as_mut())
            .filter(|each| each.time.elapsed() < MAX_LISTING_AGE && length <= each.allowance_bytes)
        else {
            return false;
        };
        listing.allowance_bytes -= length;
        listing.unreserved_bytes -= length;
        true
    }

    /// Returns `statistics` without the reserved bytes in its free space.
    pub fn exclude_reservations(&self, mut statistics: StatVfs) -> StatVfs {
        let listing = *self.0.lock().unwrap();
        if let Some(listing) = listing.filter(|each| each.time.elapsed() < MAX_LISTING_AGE) {
            let block_count = listing.unreserved_bytes / statistics.f_frsize.max(1);
            statistics.f_bavail = statistics.f_bavail.min(block_count);
        }
        statistics
    }
}
