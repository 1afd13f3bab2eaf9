//! Cache prefetching.
//!
//! A busy server touches each connection so rarely that its state has left the CPU cache, and one
//! miss after the other would be most of a packet's cost. Prefetching a batch lets them overlap.

const CACHE_LINE: usize = 64;
/// Into every cache level.
const LOCALITY: i32 = 0;

/// Starts loading `length` bytes at `start`, which need not be valid.
#[inline]
pub fn prefetch_bytes<T: ?Sized>(start: *const T, length: usize) {
    let start = start.cast::<u8>();
    // A constant `length` unrolls this into a fixed number of instructions.
    let offsets = (0..length.div_ceil(CACHE_LINE)).map(|line| line * CACHE_LINE);
    offsets.chain(length.checked_sub(1)).for_each(|offset| {
        branches::prefetch_read_data::<u8, LOCALITY>(start.wrapping_add(offset));
    });
}

/// Starts loading `value`, but not what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(value, size_of_val(value));
}
