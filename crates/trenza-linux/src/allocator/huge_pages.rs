//! Gives up huge pages while the heap is nearly empty (journal/memory-kept-after-a-load.md).
//!
//! One block in use keeps its huge page resident, so mimalloc purges only whole ones. After a smaller
//! purge, khugepaged would fill the page again.

use std::ffi::{c_int, c_long};
use std::ops::Range;

use mimalloc::sys::mi_option_arena_purge_min_size;

const SMALL_PURGE_KIB: c_long = 64;

/// While it exists, the present arenas get no huge pages, and return their free parts.
pub(super) struct SmallPageGuard {
    mappings: Vec<Range<usize>>,
    previous_purge_kib: c_long,
}

impl SmallPageGuard {
    /// Reads `/proc`. Where that fails, khugepaged takes back what the purges return.
    pub fn acquire() -> Self {
        let text = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
        let guard = Self {
            mappings: list_advised_mappings(&text),
            previous_purge_kib: mimalloc::option_get(mi_option_arena_purge_min_size),
        };
        guard.advise_mappings(libc::MADV_NOHUGEPAGE);
        mimalloc::option_set(mi_option_arena_purge_min_size, SMALL_PURGE_KIB);
        guard
    }

    fn advise_mappings(&self, advice: c_int) {
        for range in &self.mappings {
            // SAFETY: neither advice changes any content, and an unmapped range only gives an error.
            unsafe { libc::madvise(range.start as *mut _, range.len(), advice) };
        }
    }
}

impl Drop for SmallPageGuard {
    fn drop(&mut self) {
        mimalloc::option_set(mi_option_arena_purge_min_size, self.previous_purge_kib);
        self.advise_mappings(libc::MADV_HUGEPAGE);
    }
}

/// The mappings with the flag of `MADV_HUGEPAGE` (proc_pid_smaps(5)).
fn list_advised_mappings(smaps: &str) -> Vec<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let (mut mappings, mut range) = (Vec::new(), None);
    for line in smaps.lines() {
        match line.strip_prefix("VmFlags:") {
            Some(flags) if flags.split(' ').any(|flag| flag == "hg") => {
                mappings.extend(range.take())
            }
            _ => range = parse_range(line).or(range),
        }
    }
    mappings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_mappings_with_the_advice_are_listed() {
        let smaps = "1000-3000 rw-p 00000000 00:00 0\nRss: 8 kB\nVmFlags: rd wr hg \n\
                     4000-5000 r-xp 00000000 fe:00 1 /a-b\nVmFlags: rd ex nh \n\
                     a000-b000 rw-p 00000000 00:00 0\nVmFlags: hg\n";
        assert_eq!(
            list_advised_mappings(smaps),
            [0x1000..0x3000, 0xa000..0xb000]
        );
    }
}
