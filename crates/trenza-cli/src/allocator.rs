//! The programs' memory allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::RangeInclusive;

use mimalloc::MiMalloc;

/// For each of these size classes and each thread, mimalloc keeps 512 KiB that huge pages make
/// resident. A table that grows passes through all of them.
const SYSTEM_SIZES: RangeInclusive<usize> = (10 << 10) + 1..=(512 << 10);

/// mimalloc, whose huge pages make the cold state of many connections cheaper to reach, and the
/// system's allocator for medium sizes (`journal/connection-memory.md`).
pub struct Allocator;

fn is_medium(size: usize) -> bool {
    SYSTEM_SIZES.contains(&size)
}

// SAFETY: a block's size selects its allocator, and `realloc` moves a block whose allocator changes.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match is_medium(layout.size()) {
            true => unsafe { System.alloc(layout) },
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match is_medium(layout.size()) {
            true => unsafe { System.alloc_zeroed(layout) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match is_medium(layout.size()) {
            true => unsafe { System.dealloc(pointer, layout) },
            false => unsafe { MiMalloc.dealloc(pointer, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        match (is_medium(layout.size()), is_medium(new_size)) {
            (true, true) => unsafe { System.realloc(pointer, layout, new_size) },
            (false, false) => unsafe { MiMalloc.realloc(pointer, layout, new_size) },
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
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
        let mut layout = Layout::from_size_align(64, 64).unwrap();
        // SAFETY: each call gets the block's current layout, and every size holds the 64 bytes.
        unsafe {
            let mut pointer = Allocator.alloc(layout);
            pointer.write_bytes(7, 64);
            for size in [100, 20 << 10, 40 << 10, 1 << 20, 20 << 10, 64] {
                pointer = Allocator.realloc(pointer, layout, size);
                layout = Layout::from_size_align(size, 64).unwrap();
                assert!(pointer.addr().is_multiple_of(64));
                assert_eq!(std::slice::from_raw_parts(pointer, 64), [7; 64]);
            }
            Allocator.dealloc(pointer, layout);
        }
    }
}
