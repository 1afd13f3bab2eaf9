//! Returns the memory of a load that has ended (journal/memory-kept-after-a-load.md).
//!
//! By itself, glibc returns only the end of a heap, and mimalloc purges only during an allocation.

use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use super::block_cache::flush_thread_cache;
use super::huge_pages::SmallPageGuard;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A release holds each heap's lock while it visits the free blocks. So it waits until this much, and
/// a fifth of the peak, has been free for a whole interval.
const MIN_RELEASE_BYTES: isize = 8 << 20;
const PEAK_DIVISOR: isize = 5;
/// Small pages cost a tenth more CPU time. They are used from a quarter of the highest usage, if that
/// frees this much, until half of it is reached again.
const MIN_SMALL_PAGE_BYTES: isize = 32 << 20;
/// A thread writes to the shared counters once its own change reaches this size.
const BATCH_BYTES: usize = 256 << 10;

/// The blocks that are in use or cached, and their maximum in this interval.
static USED_BYTES: AtomicIsize = AtomicIsize::new(0);
static INTERVAL_PEAK_BYTES: AtomicIsize = AtomicIsize::new(0);

struct PendingChange(Cell<isize>);

thread_local! {
    static PENDING_CHANGE: PendingChange = const { PendingChange(Cell::new(0)) };
}

impl Drop for PendingChange {
    fn drop(&mut self) {
        publish_change(self.0.get());
    }
}

/// Counts a block of mimalloc or of the system's allocator. One that does not exist has the size 0.
#[inline]
pub(super) fn record_resize(previous_size: usize, size: usize) {
    let change = size.wrapping_sub(previous_size) as isize;
    let add_change = |pending: &PendingChange| {
        pending.0.set(pending.0.get().wrapping_add(change));
        if pending.0.get().unsigned_abs() >= BATCH_BYTES {
            publish_change(pending.0.take());
        }
    };
    if PENDING_CHANGE.try_with(add_change).is_err() {
        publish_change(change);
    }
}

#[cold]
fn publish_change(change: isize) {
    let used_bytes = USED_BYTES.fetch_add(change, Relaxed).wrapping_add(change);
    INTERVAL_PEAK_BYTES.fetch_max(used_bytes, Relaxed);
}

/// Never returns. `workers` are the runtimes of one thread each that allocate most.
pub async fn release_memory_periodically(workers: Vec<Handle>) {
    // The peak since the latest release, and the one since huge pages are in use.
    let (mut peak_bytes, mut highest_bytes, mut small_pages) = (0, 0, None);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let recent_bytes = INTERVAL_PEAK_BYTES.swap(USED_BYTES.load(Relaxed), Relaxed);
        peak_bytes = recent_bytes.max(peak_bytes);
        if small_pages
            .take_if(|_| recent_bytes > highest_bytes / 2)
            .is_some()
        {
            highest_bytes = 0;
        }
        highest_bytes = recent_bytes.max(highest_bytes);
        if peak_bytes - recent_bytes < MIN_RELEASE_BYTES.max(peak_bytes / PEAK_DIVISOR) {
            continue;
        }
        peak_bytes = recent_bytes;
        let is_sparse =
            recent_bytes < (highest_bytes / 4).min(highest_bytes - MIN_SMALL_PAGE_BYTES);
        if is_sparse && small_pages.is_none() {
            small_pages = spawn_blocking(SmallPageGuard::acquire).await.ok();
        }
        // A cached block keeps its whole page, and only its own thread can free it.
        for worker in &workers {
            let _ = worker.spawn(async { flush_thread_cache() }).await;
        }
        let _ = spawn_blocking(release_free_memory).await;
    }
}

pub(super) fn release_free_memory() {
    mimalloc::collect(true);
    // SAFETY: the call has no precondition.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
