//! Sockets on which local programs reach a daemon.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpListener;
use tracing::warn;

const LISTEN_BACKLOG: i32 = 4096;
/// Pause after a failed `accept`, whose usual cause (no free descriptor) persists for a while.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Binds `socket` even if no interface has `address` yet. Otherwise one unplugged device, whose
/// interface has no address, would keep every forward from starting.
pub fn bind_address(socket: SockRef<'_>, address: SocketAddr) -> io::Result<()> {
    match socket.bind(&address.into()) {
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {}
        result => return result,
    }
    warn!(%address, "no interface has this listening address yet");
    match address {
        SocketAddr::V4(_) => socket.set_freebind_v4(true)?,
        SocketAddr::V6(_) => socket.set_freebind_v6(true)?,
    }
    socket.bind(&address.into())
}

pub fn create_tcp_socket(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )
}

pub fn bind_tcp_listener(socket: Socket, address: SocketAddr) -> io::Result<TcpListener> {
    socket.set_reuse_address(true)?;
    bind_address((&socket).into(), address)?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

/// Repeats `accept` until it succeeds.
pub async fn accept_with_retry<T, F>(accept: impl Fn() -> F) -> T
where
    F: Future<Output = io::Result<T>>,
{
    loop {
        match accept().await {
            Ok(accepted) => return accepted,
            Err(error) => warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
