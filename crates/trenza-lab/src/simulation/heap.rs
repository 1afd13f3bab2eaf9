//! Counts the heap memory of simulated nodes, which share their process with everything else.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;

use mimalloc::MiMalloc;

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

/// mimalloc uses huge pages, which make the cold memory of a large fleet cheaper to reach.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every call passes its arguments unchanged to `MiMalloc`, and counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_to_balance(layout.size() as isize);
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        add_to_balance(layout.size() as isize);
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_to_balance(-(layout.size() as isize));
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        add_to_balance(new_size as isize - layout.size() as isize);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}
