//! The kernel's state of a TCP connection.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::RawFd;

use socket2::SockAddr;

pub fn read_tcp_info(descriptor: RawFd) -> io::Result<libc::tcp_info> {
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

/// Unlike getpeername(2), this also answers after a reset (`inet_getname`). `local` is the socket's own address.
pub fn read_peer_address(descriptor: RawFd, local: SocketAddr) -> io::Result<SocketAddr> {
    // SAFETY: the kernel writes an address of `length` bytes, which its storage can hold.
    let ((), address) = unsafe {
        SockAddr::try_init(|storage, length| {
            // The kernel refuses a length above that of the address.
            *length = SockAddr::from(local).len();
            let (level, name) = (libc::SOL_SOCKET, libc::SO_PEERNAME);
            match libc::getsockopt(descriptor, level, name, storage.cast(), length) {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            }
        })
    }?;
    address.as_socket().ok_or(io::ErrorKind::InvalidData.into())
}

pub fn count_unread_bytes(descriptor: RawFd) -> io::Result<u64> {
    read_queue_length(descriptor, libc::FIONREAD)
}

/// Includes those that are not sent yet. For UDP, it is the used part of the send buffer.
pub fn count_unacknowledged_bytes(descriptor: RawFd) -> io::Result<u64> {
    read_queue_length(descriptor, libc::TIOCOUTQ)
}

fn read_queue_length(descriptor: RawFd, request: libc::Ioctl) -> io::Result<u64> {
    let mut length: libc::c_int = 0;
    // SAFETY: the kernel writes one `int` for both requests.
    match unsafe { libc::ioctl(descriptor, request, &raw mut length) } {
        0 => Ok(length as u64),
        _ => Err(io::Error::last_os_error()),
    }
}
