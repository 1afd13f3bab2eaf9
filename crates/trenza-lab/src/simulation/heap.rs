//! Counts the heap memory of simulated nodes, which share their process with everything else.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use trenza_linux::allocator::Allocator;

thread_local! {
    /// Bytes allocated minus bytes freed by this thread.
    static BALANCE: Cell<isize> = const { Cell::new(0) };
}

/// The change of this thread's heap during `job`.
pub fn measure_heap_change(job: impl FnOnce()) -> isize {
    let before = BALANCE.get();
    job();
    BALANCE.get().wrapping_sub(before)
}

/// Runs `job` without counting what it allocates and frees.
pub fn exclude_from_heap(job: impl FnOnce()) {
    add_to_balance(-measure_heap_change(job));
}

fn add_to_balance(bytes: isize) {
    BALANCE.set(BALANCE.get().wrapping_add(bytes));
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every call passes its arguments unchanged to `Allocator`, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_to_balance(layout.size() as isize);
        unsafe { Allocator.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        add_to_balance(layout.size() as isize);
        unsafe { Allocator.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_to_balance(-(layout.size() as isize));
        unsafe { Allocator.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        add_to_balance(new_size as isize - layout.size() as isize);
        unsafe { Allocator.realloc(pointer, layout, new_size) }
    }
}
