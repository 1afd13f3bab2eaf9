//! The programs' memory allocator.

mod block_cache;
mod huge_pages;
mod release;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::ops::RangeInclusive;
use std::sync::Mutex;

use mimalloc::MiMalloc;
use mimalloc::sys::mi_option_purge_delay;

use block_cache::SizeClass;
pub use release::release_memory_periodically;
use release::{record_resize, release_free_memory};

/// For each of these size classes and each thread, mimalloc keeps 512 KiB that huge pages make
/// resident. A table that grows passes through all of them.
const SYSTEM_SIZES: RangeInclusive<usize> = (10 << 10) + 1..=(512 << 10);

/// mimalloc, whose huge pages make the cold state of many connections cheaper to reach, and the
/// system's allocator for medium sizes (`journal/connection-memory.md`).
pub struct Allocator;

/// The number of [`PurgeGuard`]s, and mimalloc's purge delay before the first.
static PURGE_STATE: Mutex<(usize, c_long)> = Mutex::new((0, 0));

/// Makes the allocators return the memory that is freed while it exists. Neither does so in an idle process.
pub struct PurgeGuard(());

impl PurgeGuard {
    pub fn acquire() -> Self {
        let (count, delay) = &mut *PURGE_STATE.lock().unwrap();
        if *count == 0 {
            *delay = mimalloc::option_get(mi_option_purge_delay);
            // A negative delay turns purging off.
            mimalloc::option_set(mi_option_purge_delay, (*delay).min(0));
        }
        *count += 1;
        Self(())
    }
}

impl Drop for PurgeGuard {
    fn drop(&mut self) {
        release_free_memory();
        let (count, delay) = &mut *PURGE_STATE.lock().unwrap();
        *count -= 1;
        if *count == 0 {
            mimalloc::option_set(mi_option_purge_delay, *delay);
        }
    }
}

/// Where a block comes from.
#[derive(Clone, Copy)]
enum Source {
    Cache(SizeClass),
    MiMalloc,
    System,
}

impl Source {
    /// The cache counts its blocks only when it takes them from mimalloc, or returns them.
    #[inline]
    fn record_resize(self, previous_size: usize, size: usize) -> Self {
        if !matches!(self, Self::Cache(_)) {
            record_resize(previous_size, size);
        }
        self
    }
}

#[inline]
fn select_source(layout: Layout) -> Source {
    match SizeClass::for_layout(layout) {
        Some(class) => Source::Cache(class),
        None if SYSTEM_SIZES.contains(&layout.size()) => Source::System,
        None => Source::MiMalloc,
    }
}

// SAFETY: a block's layout selects its source, and `realloc` moves a block whose source changes.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match select_source(layout).record_resize(0, layout.size()) {
            Source::Cache(class) => class.allocate_block(),
            Source::MiMalloc => unsafe { MiMalloc.alloc(layout) },
            Source::System => unsafe { System.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match select_source(layout).record_resize(0, layout.size()) {
            Source::Cache(class) => {
                record_resize(0, class.to_layout().size());
                unsafe { MiMalloc.alloc_zeroed(class.to_layout()) }
            }
            Source::MiMalloc => unsafe { MiMalloc.alloc_zeroed(layout) },
            Source::System => unsafe { System.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match select_source(layout).record_resize(layout.size(), 0) {
            Source::Cache(class) => unsafe { class.free_block(pointer) },
            Source::MiMalloc => unsafe { MiMalloc.dealloc(pointer, layout) },
            Source::System => unsafe { System.dealloc(pointer, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (select_source(layout), select_source(new_layout)) {
            (Source::Cache(old), Source::Cache(new)) if old == new => pointer,
            (Source::MiMalloc, Source::MiMalloc) => unsafe {
                record_resize(layout.size(), new_size);
                MiMalloc.realloc(pointer, layout, new_size)
            },
            (Source::System, Source::System) => unsafe {
                record_resize(layout.size(), new_size);
                System.realloc(pointer, layout, new_size)
            },
            _ => unsafe {
                let moved = self.alloc(new_layout);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                    self.dealloc(pointer, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_survives_moves_between_the_allocators() {
        for alignment in [1, 16, 64] {
            resize_block(alignment);
        }
    }

    fn resize_block(alignment: usize) {
        let mut layout = Layout::from_size_align(64, alignment).unwrap();
        // SAFETY: each call gets the block's current layout, and every size holds the 64 bytes.
        unsafe {
            let mut pointer = Allocator.alloc(layout);
            pointer.write_bytes(7, 64);
            for size in [
                100,
                110,
                2048,
                2049,
                20 << 10,
                40 << 10,
                1 << 20,
                20 << 10,
                64,
            ] {
                pointer = Allocator.realloc(pointer, layout, size);
                layout = Layout::from_size_align(size, alignment).unwrap();
                assert!(pointer.addr().is_multiple_of(alignment));
                assert_eq!(std::slice::from_raw_parts(pointer, 64), [7; 64]);
            }
            Allocator.dealloc(pointer, layout);
        }
    }
}
