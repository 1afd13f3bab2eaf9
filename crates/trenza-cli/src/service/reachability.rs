//! Notices that a service's host no longer acknowledges a feed, which Linux reports only after 15 minutes.
//!
//! `TCP_USER_TIMEOUT` cannot do this, because it also ends a connection whose reader has paused (tcp(7)).

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::RawFd;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// With the least retransmission timeout of 200 ms, these take over 6 s.
const MIN_RETRANSMISSION_COUNT: u8 = 5;

pub async fn wait_until_unreachable(descriptor: RawFd) -> io::Error {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        // The time since the last ACK is no evidence: a host that still sends repeats its old one.
        let count = match read_tcp_info(descriptor) {
            Ok(info) => info.tcpi_retransmits,
            Err(error) => return error,
        };
        if count >= MIN_RETRANSMISSION_COUNT {
            let message = format!("no acknowledgment after {count} retransmissions");
            return io::Error::new(ErrorKind::TimedOut, message);
        }
    }
}

fn read_tcp_info(descriptor: RawFd) -> io::Result<libc::tcp_info> {
    let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
    let mut length = size_of_val(&info) as libc::socklen_t;
    let pointer = info.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `length` bytes, and every field is an integer.
    unsafe {
        match libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut length,
        ) {
            0 => Ok(info.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
