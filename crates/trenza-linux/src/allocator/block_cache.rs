//! Each thread's most recently freed small blocks.
//!
//! mimalloc hands out the free blocks of one page after the other, which on a busy worker have left
//! the CPU cache. The block that was freed last is still there.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;
use trenza_proto::prefetch::prefetch_bytes;

use super::release::record_resize;

/// A page of a stream's buffer.
const MAX_SIZE: usize = 2048;
const ALIGNMENT: usize = 16;
/// Pages: the number that a busy worker holds swings by about this many within a few rounds.
const MAX_PAGE_COUNT: usize = 1024;
/// Blocks of the smaller sizes that stream buffers use.
const MAX_SMALL_PAGE_COUNT: usize = 128;
/// Blocks of each other size.
const MAX_BLOCK_COUNT: usize = 16;

/// For each size, the first block of a linked list and the list's length. A block starts with the
/// pointer to the next.
struct FreeLists([Cell<(*mut u8, usize)>; MAX_SIZE / ALIGNMENT + 1]);

thread_local! {
    static FREE_LISTS: FreeLists = const { FreeLists([const { Cell::new((ptr::null_mut(), 0)) }; _]) };
}

impl FreeLists {
    #[inline]
    fn pop(&self, class: SizeClass) -> Option<*mut u8> {
        let list = &self.0[class.0 / ALIGNMENT];
        let (block, length) = list.get();
        let length = length.checked_sub(1)?;
        // SAFETY: `push` has written the pointer, and the list owns the block.
        let next = unsafe { block.cast::<*mut u8>().read() };
        if length > 0 {
            prefetch_bytes(next, class.0);
        }
        list.set((next, length));
        Some(block)
    }

    /// Returns false if the list is full.
    ///
    /// # Safety
    /// `block` must be an unused block of `class`.
    #[inline]
    unsafe fn push(&self, class: SizeClass, block: *mut u8) -> bool {
        let list = &self.0[class.0 / ALIGNMENT];
        let (next, length) = list.get();
        let limit = match class.0 {
            MAX_SIZE => MAX_PAGE_COUNT,
            size if size.is_power_of_two() => MAX_SMALL_PAGE_COUNT,
            _ => MAX_BLOCK_COUNT,
        };
        if length < limit {
            // SAFETY: every class has the size and the alignment of a pointer.
            unsafe { block.cast::<*mut u8>().write(next) };
            list.set((block, length + 1));
        }
        length < limit
    }

    fn free_all_blocks(&self) {
        for class in (ALIGNMENT..=MAX_SIZE).step_by(ALIGNMENT).map(SizeClass) {
            while let Some(block) = self.pop(class) {
                record_resize(class.0, 0);
                // SAFETY: mimalloc allocated the block with this layout.
                unsafe { MiMalloc.dealloc(block, class.to_layout()) };
            }
        }
    }
}

impl Drop for FreeLists {
    fn drop(&mut self) {
        self.free_all_blocks();
    }
}

pub(super) fn flush_thread_cache() {
    let _ = FREE_LISTS.try_with(FreeLists::free_all_blocks);
}

/// A block size. There are four for each power of two, as in mimalloc, so rounding wastes nothing more.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) struct SizeClass(usize);

impl SizeClass {
    #[inline]
    pub fn for_layout(layout: Layout) -> Option<Self> {
        let size = layout.size();
        ((1..=MAX_SIZE).contains(&size) && layout.align() <= ALIGNMENT).then(|| {
            let mask = (size.next_power_of_two() / 8).max(ALIGNMENT) - 1;
            Self((size + mask) & !mask)
        })
    }

    #[inline]
    pub fn to_layout(self) -> Layout {
        // SAFETY: `ALIGNMENT` is a power of two, and the size is at most `MAX_SIZE`.
        unsafe { Layout::from_size_align_unchecked(self.0, ALIGNMENT) }
    }

    #[inline]
    pub fn allocate_block(self) -> *mut u8 {
        match FREE_LISTS.try_with(|lists| lists.pop(self)) {
            Ok(Some(block)) => block,
            _ => {
                record_resize(0, self.0);
                // SAFETY: the size is not zero.
                unsafe { MiMalloc.alloc(self.to_layout()) }
            }
        }
    }

    /// # Safety
    /// mimalloc must have allocated `block` with this class's layout, and nothing may use it again.
    #[inline]
    pub unsafe fn free_block(self, block: *mut u8) {
        // SAFETY: this is the caller's contract.
        unsafe {
            if !matches!(
                FREE_LISTS.try_with(|lists| lists.push(self, block)),
                Ok(true)
            ) {
                record_resize(self.0, 0);
                MiMalloc.dealloc(block, self.to_layout());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_blocks_return_newest_first() {
        let class = SizeClass::for_layout(Layout::new::<[u8; 700]>()).unwrap();
        let blocks = [(); 2 * MAX_BLOCK_COUNT].map(|()| class.allocate_block());
        for block in blocks {
            // SAFETY: each block is freed once.
            unsafe { class.free_block(block) };
        }
        for expected in blocks[..MAX_BLOCK_COUNT].iter().rev() {
            assert_eq!(class.allocate_block(), *expected);
        }
    }
}
