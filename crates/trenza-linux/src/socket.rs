//! Socket operations that have no safe form in `socket2` or Tokio.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// From linux/in.h.
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;

/// By default Linux tries every even port before any odd one, which is slow once half are in use.
/// With this option, Linux 6.8 and later tries them in sequence (`__inet_hash_connect`).
pub fn request_sequential_port_search(socket: &Socket) {
    // An upper bound of 65,535 leaves the system's range unchanged.
    let range = u32::from(u16::MAX) << 16;
    let (pointer, length) = ((&raw const range).cast(), size_of_val(&range) as _);
    // SAFETY: `pointer` is valid for `length` bytes. A kernel that lacks the option is only slower.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_IP,
            IP_LOCAL_PORT_RANGE,
            pointer,
            length,
        )
    };
}

/// Registers `socket` with the current runtime for reading only. The caller must not replace the
/// socket through [`AsyncFd::get_mut`].
pub fn register_for_reading(socket: UdpSocket) -> io::Result<AsyncFd<UdpSocket>> {
    // SAFETY: the socket owns its descriptor, and is never replaced.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

/// Like [`register_for_reading`], for any socket and `interest`.
pub fn register_socket(
    socket: socket2::Socket,
    interest: Interest,
) -> io::Result<AsyncFd<socket2::Socket>> {
    // SAFETY: the socket owns its descriptor, and is never replaced.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

/// Lets a TCP socket hold `length` unread bytes, and tells its peer. The limit is half of the maximum of
/// `net.ipv4.tcp_rmem`, or about twice `net.core.rmem_max` if that is more.
pub fn grow_receive_buffer(socket: &Socket, length: libc::c_int) -> io::Result<()> {
    // Linux grows the buffer to hold the low-water mark, and never shrinks it (`tcp_set_rcvlowat`).
    for value in [length, 1] {
        let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as _);
        let (level, option) = (libc::SOL_SOCKET, libc::SO_RCVLOWAT);
        // SAFETY: `pointer` is valid for `size` bytes.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, size) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    if socket.recv_buffer_size()? < length as usize {
        // `SO_RCVBUF` also shrinks a buffer to its limit, which another socket shows first.
        let probe = Socket::new(Domain::UNIX, Type::DGRAM, None)?;
        probe.set_recv_buffer_size(length as usize)?;
        if probe.recv_buffer_size()? > socket.recv_buffer_size()? {
            socket.set_recv_buffer_size(length as usize)?;
        }
    }
    // Any read sends the window update that is due (`tcp_cleanup_rbuf`).
    socket
        .peek(&mut [std::mem::MaybeUninit::uninit()])
        .map(drop)
}

/// The index of the unread byte at which the next `MSG_PEEK` begins, or -1 if each begins at the first (socket(7)).
pub fn get_peek_offset(socket: &Socket) -> io::Result<libc::c_int> {
    let mut offset: libc::c_int = 0;
    let mut size = size_of_val(&offset) as libc::socklen_t;
    let (level, option, pointer) = (
        libc::SOL_SOCKET,
        libc::SO_PEEK_OFF,
        (&raw mut offset).cast(),
    );
    // SAFETY: `pointer` is valid for `size` bytes.
    match unsafe { libc::getsockopt(socket.as_raw_fd(), level, option, pointer, &raw mut size) } {
        0 => Ok(offset),
        _ => Err(io::Error::last_os_error()),
    }
}

/// See [`get_peek_offset`]. Each peek then adds its length to the offset, and each read subtracts its own.
pub fn set_peek_offset(socket: &Socket, offset: libc::c_int) -> io::Result<()> {
    let (pointer, size) = ((&raw const offset).cast(), size_of_val(&offset) as _);
    let (level, option) = (libc::SOL_SOCKET, libc::SO_PEEK_OFF);
    // SAFETY: `pointer` is valid for `size` bytes.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
