//! Socket filters that keep one kind of segment from a TCP connection (socket(7), `SO_ATTACH_FILTER`).

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JGT, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_LEN, BPF_MISC,
    BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X,
};
use socket2::{SockFilter, SockRef};

/// A TCP socket's filter sees the segment from its TCP header (RFC 9293 section 3.1).
const DATA_OFFSET_OFFSET: u32 = 12;
const FLAGS_OFFSET: u32 = 13;
const FIN_FLAG: u32 = 0x01;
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
    let is_syn_blocked = u8::from(blocked == BlockedSegments::Syn);
    SockRef::from(socket).attach_filter(&[
        create_instruction(BPF_LD | BPF_B | BPF_ABS, 0, 0, FLAGS_OFFSET),
        create_instruction(BPF_JMP | BPF_JSET | BPF_K, 1, 0, RST_FLAG),
        create_instruction(
            BPF_JMP | BPF_JSET | BPF_K,
            is_syn_blocked,
            1 - is_syn_blocked,
            SYN_FLAG,
        ),
        create_instruction(BPF_RET | BPF_K, 0, 0, u32::MAX),
        create_instruction(BPF_RET | BPF_K, 0, 0, 0),
    ])
}

/// Like [`block_segments`], for segments with data or a FIN. After the peer's FIN, those are
/// retransmissions. A SYN, a reset and a mere ACK pass.
pub fn block_retransmissions(socket: &impl AsFd) -> io::Result<()> {
    SockRef::from(socket).attach_filter(&[
        create_instruction(BPF_LD | BPF_B | BPF_ABS, 0, 0, FLAGS_OFFSET),
        create_instruction(BPF_JMP | BPF_JSET | BPF_K, 7, 0, SYN_FLAG | RST_FLAG),
        create_instruction(BPF_JMP | BPF_JSET | BPF_K, 7, 0, FIN_FLAG),
        // The upper four bits are the header's length in 32-bit words.
        create_instruction(BPF_LD | BPF_B | BPF_ABS, 0, 0, DATA_OFFSET_OFFSET),
        create_instruction(BPF_ALU | BPF_AND | BPF_K, 0, 0, 0xf0),
        create_instruction(BPF_ALU | BPF_RSH | BPF_K, 0, 0, 2),
        create_instruction(BPF_MISC | BPF_TAX, 0, 0, 0),
        create_instruction(BPF_LD | BPF_W | BPF_LEN, 0, 0, 0),
        create_instruction(BPF_JMP | BPF_JGT | BPF_X, 1, 0, 0),
        create_instruction(BPF_RET | BPF_K, 0, 0, u32::MAX),
        create_instruction(BPF_RET | BPF_K, 0, 0, 0),
    ])
}

/// A jump skips `true_offset` or `false_offset` instructions.
fn create_instruction(code: u32, true_offset: u8, false_offset: u8, operand: u32) -> SockFilter {
    SockFilter::new(code as u16, true_offset, false_offset, operand)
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::time::{Duration, Instant};

    use super::*;
    use crate::tcp_info::{count_unacknowledged_bytes, read_tcp_info};

    fn wait_until(predicate: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !predicate() {
            assert!(Instant::now() < deadline);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn the_filter_of_retransmissions_drops_data_and_fins_but_no_ack_or_reset() {
        for is_fin in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (mut server, _) = listener.accept().unwrap();
            block_retransmissions(&server).unwrap();
            server.write_all(b"x").unwrap();
            wait_until(|| count_unacknowledged_bytes(server.as_raw_fd()).unwrap() == 0);
            client.read_exact(&mut [0]).unwrap();
            match is_fin {
                true => client.shutdown(Shutdown::Write).unwrap(),
                false => client.write_all(b"x").unwrap(),
            }
            wait_until(|| count_dropped_segments(&server).unwrap() > 0);
            let info = read_tcp_info(server.as_raw_fd()).unwrap();
            assert_eq!(info.tcpi_bytes_received, 0, "is_fin {is_fin}");
            (SockRef::from(&client).set_linger(Some(Duration::ZERO))).unwrap();
            drop(client);
            wait_until(|| server.take_error().unwrap().is_some());
        }
    }
}
