//! Sockets on which local programs reach a daemon.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpListener;
use tracing::warn;

use super::descriptors::{Priority, check_descriptor};

pub const LISTEN_BACKLOG: i32 = 4096;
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

/// Repeats `accept` until it succeeds, and closes the connections that `priority` has no room for.
pub async fn accept_with_retry<S: AsRawFd, A, F>(
    priority: Priority,
    accept: impl Fn() -> F,
) -> (S, A)
where
    F: Future<Output = io::Result<(S, A)>>,
{
    loop {
        let accepted = repeat_accept(&accept).await;
        match check_descriptor(&accepted.0, priority) {
            Ok(()) => return accepted,
            Err(error) => warn!(%error, "refused a local connection"),
        }
    }
}

/// Repeats `accept` until it succeeds.
pub async fn repeat_accept<T, F: Future<Output = io::Result<T>>>(accept: impl Fn() -> F) -> T {
    loop {
        // A burst of connections must not keep the thread from its other tasks.
        tokio::task::yield_now().await;
        match accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
