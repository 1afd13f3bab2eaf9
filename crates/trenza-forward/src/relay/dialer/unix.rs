//! Connects to a service's Unix stream socket (unix(7)).

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use socket2::{Domain, SockAddr, Socket, Type};

/// Stands for the socket's path in the service's queue, and in a PROXY header.
pub const UNIX_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Returns a connection that is in the service's accept queue, or `None` if that is full.
pub fn connect_unix(path: &Path) -> io::Result<Option<Socket>> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.set_out_of_band_inline(true)?;
    match socket.connect(&SockAddr::unix(path)?) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(|()| Some(socket)),
    }
}

/// Fails unless this user may connect to a socket at `path`. The service sees no connection, because
/// the kernel refuses one of another type after its other checks.
pub fn probe_unix_socket(path: &Path) -> io::Result<()> {
    match Socket::new(Domain::UNIX, Type::DGRAM, None)?.connect(&SockAddr::unix(path)?) {
        Ok(()) => Err(io::Error::other(
            "it is a datagram socket, and no stream socket",
        )),
        Err(error) if error.raw_os_error() == Some(libc::EPROTOTYPE) => Ok(()),
        Err(error) => Err(error),
    }
}
