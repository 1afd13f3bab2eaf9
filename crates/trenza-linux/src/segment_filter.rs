//! Socket filters that keep one kind of segment from a TCP connection (socket(7), `SO_ATTACH_FILTER`).

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use libc::{BPF_ABS, BPF_B, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET};
use socket2::{SockFilter, SockRef};

/// A TCP socket's filter sees the segment from its TCP header (RFC 9293 section 3.1).
const FLAGS_OFFSET: u32 = 13;
const SYN_FLAG: u32 = 0x02;
const RST_FLAG: u32 = 0x04;

/// What a filter drops. A reset always passes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BlockedSegments {
    /// Segments with SYN.
    Syn,
    /// Segments without SYN.
    Others,
}

/// Replaces the socket's filter. A dropped segment gets no answer, and is not in `tcpi_segs_in`.
pub fn block_segments(socket: &impl AsFd, blocked: BlockedSegments) -> io::Result<()> {
    let create = |code: u32, jt, jf, k| SockFilter::new(code as u16, jt, jf, k);
    let is_syn_blocked = u8::from(blocked == BlockedSegments::Syn);
    SockRef::from(socket).attach_filter(&[
        create(BPF_LD | BPF_B | BPF_ABS, 0, 0, FLAGS_OFFSET),
        create(BPF_JMP | BPF_JSET | BPF_K, 1, 0, RST_FLAG),
        create(
            BPF_JMP | BPF_JSET | BPF_K,
            is_syn_blocked,
            1 - is_syn_blocked,
            SYN_FLAG,
        ),
        create(BPF_RET | BPF_K, 0, 0, u32::MAX),
        create(BPF_RET | BPF_K, 0, 0, 0),
    ])
}

/// Counts the segments that a filter has dropped, and those that TCP has discarded after counting them.
pub fn count_dropped_segments(socket: &impl AsFd) -> io::Result<u32> {
    let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (pointer, mut length) = (values.as_mut_ptr().cast(), size_of_val(&values) as _);
    let (descriptor, level) = (socket.as_fd().as_raw_fd(), libc::SOL_SOCKET);
    // SAFETY: the kernel writes at most `length` bytes.
    match unsafe {
        libc::getsockopt(
            descriptor,
            level,
            libc::SO_MEMINFO,
            pointer,
            &raw mut length,
        )
    } {
        0 => Ok(values[libc::SK_MEMINFO_DROPS as usize]),
        _ => Err(io::Error::last_os_error()),
    }
}
