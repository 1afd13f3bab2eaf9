//! Asks a service's kernel whether its port is open, without a connection that the service sees.
//!
//! A refused message whose program has closed is lost. New connections therefore leave an instance
//! that still accepts them only for one that has passed this probe.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::select_ok;
use socket2::SockRef;
use tokio::net::{TcpSocket, lookup_host};
use trenza_wire::values::{Name, Protocol};

use super::{Service, Services};
use crate::service::{ServiceAddress, ServiceConfig, probe_unix_socket};

pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

impl Services {
    /// Whether the service `name` accepts connections, or `None` without an answer. A UDP service
    /// has no handshake, so only its recent refusals count.
    pub async fn probe_service(&self, name: &str) -> Option<bool> {
        let name = Name::try_from(name.to_owned()).ok()?;
        let Ok(service) = self.find(&name, Protocol::Tcp) else {
            let is_available = self.find(&name, Protocol::Udp).ok()?.check_availability();
            return is_available.then_some(true);
        };
        service.probe_tcp().await
    }
}

impl Service {
    pub(super) async fn probe_tcp(&self) -> Option<bool> {
        let result = tokio::time::timeout(PROBE_TIMEOUT, probe_addresses(&self.config, None)).await;
        Some(result.ok()?.is_ok())
    }
}

/// Succeeds if any address but `excluded` accepts.
pub(super) async fn probe_addresses(
    config: &ServiceConfig,
    excluded: Option<SocketAddr>,
) -> io::Result<()> {
    if let ServiceAddress::Unix(path) = config.address.clone() {
        return tokio::task::spawn_blocking(move || probe_unix_socket(&path)).await?;
    }
    let addresses = lookup_host(config.address.to_string()).await?;
    let addresses = addresses.filter(|address| Some(*address) != excluded);
    let probes = Vec::from_iter(addresses.map(|address| Box::pin(probe_port(config, address))));
    if probes.is_empty() {
        return Err(io::ErrorKind::NotFound.into());
    }
    select_ok(probes).await.map(drop)
}

pub(super) async fn probe_port(config: &ServiceConfig, address: SocketAddr) -> io::Result<()> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // Linux then delays the handshake's last ACK, so the reset arrives before the service can accept.
    SockRef::from(&socket).set_tcp_quickack(false)?;
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    let mut sources = config.source_addresses.iter();
    if let Some(source) = sources.find(|source| source.is_ipv4() == address.is_ipv4()) {
        socket.bind((*source, 0).into())?;
    }
    // A socket can connect to itself at a closed local port.
    match socket.connect(address).await?.local_addr()? == address {
        true => Err(io::ErrorKind::ConnectionRefused.into()),
        false => Ok(()),
    }
}
