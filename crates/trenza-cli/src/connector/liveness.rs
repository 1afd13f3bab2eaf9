//! TCP connections that carry nothing, and tell gateways whether this process exists.
//!
//! Invariant: only the gateway or the end of this program closes one. The kernel's FIN then tells a
//! crash from a filter, which gives the same UDP and ICMP packets (journal/connector-failover.md).

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tracing::warn;
use trenza_linux::descriptors::Priority;
use trenza_linux::listener::{accept_with_retry, bind_tcp_listener, create_tcp_socket};
use trenza_wire::connector::LIVENESS_KEEPALIVE;
use trenza_wire::protocol::InstanceId;

use crate::config::ConnectorConfig;

/// The peers are not authenticated. A gateway beyond this limit relies on ICMP errors alone.
const MAX_CONNECTION_COUNT: usize = 256;

/// Returns the port. Streams work without one, so a failure stops neither a start nor an upgrade.
pub fn spawn_listener(config: &ConnectorConfig, instance: InstanceId) -> Option<u16> {
    let mut address = config.listen;
    address.set_port(config.liveness_port.map_or(0, Into::into));
    let listener = bind_listener(address)
        .inspect_err(|error| warn!(%address, %error, "cannot bind liveness_port"))
        .ok()?;
    let port = listener.local_addr().ok()?.port();
    tokio::spawn(accept_connections(listener, instance));
    Some(port)
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_tcp_socket(address)?;
    socket.set_tcp_keepalive(&LIVENESS_KEEPALIVE)?;
    bind_tcp_listener(socket, address)
}

async fn accept_connections(listener: TcpListener, instance: InstanceId) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let (socket, _) = accept_with_retry(Priority::Standard, || listener.accept()).await;
        if let Ok(permit) = Arc::clone(&permits).try_acquire_owned() {
            tokio::spawn(async move {
                let _ = hold_connection(socket, instance).await;
                drop(permit);
            });
        }
    }
}

async fn hold_connection(mut socket: TcpStream, instance: InstanceId) -> io::Result<u8> {
    socket.write_all(&instance.0).await?;
    socket.read_u8().await
}
