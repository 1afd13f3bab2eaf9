//! The backend services that vehicles may reach.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use tokio::net::{TcpStream, UdpSocket, lookup_host};

use crate::config::{Name, Protocol, ServiceConfig};
use crate::relay::{TrafficCounters, tcp, udp};
use crate::status::ServiceStatus;

/// For each address of a service.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Service {
    pub config: ServiceConfig,
    pub counters: Arc<TrafficCounters>,
}

impl Service {
    /// Connects to the first address of the service that accepts.
    pub async fn connect_tcp(&self) -> io::Result<TcpStream> {
        let mut last_error = io::ErrorKind::AddrNotAvailable.into();
        for address in lookup_host(self.config.address.as_str()).await? {
            let connect = async { tcp::create_socket(address)?.connect(address).await };
            match tokio::time::timeout(CONNECT_TIMEOUT, connect).await {
                Ok(Ok(socket)) => return Ok(socket),
                Ok(Err(error)) => last_error = error,
                Err(elapsed) => last_error = elapsed.into(),
            }
        }
        Err(last_error)
    }

    /// Returns a socket that exchanges datagrams with the service's first address only.
    pub async fn connect_udp(&self) -> io::Result<UdpSocket> {
        let mut addresses = lookup_host(self.config.address.as_str()).await?;
        let address = addresses.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let unspecified = match address {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            SocketAddr::V6(_) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
        };
        let socket = udp::bind_socket((unspecified, 0).into())?;
        socket.connect(address).await?;
        Ok(socket)
    }
}

/// The current `[[services]]` list.
#[derive(Default)]
pub struct Services(RwLock<Vec<Arc<Service>>>);

impl Services {
    pub fn new(configs: &[ServiceConfig]) -> Self {
        let services = Self::default();
        services.replace(configs);
        services
    }

    /// Replaces the list. Open connections continue, and a service that stays keeps its counters.
    pub fn replace(&self, configs: &[ServiceConfig]) {
        let services = configs.iter().map(|config| {
            let previous = self.find(&config.name, config.protocol);
            Arc::new(Service {
                config: config.clone(),
                counters: previous.map_or_else(Arc::default, |old| Arc::clone(&old.counters)),
            })
        });
        let services = services.collect();
        *self.0.write().unwrap() = services;
    }

    pub fn find(&self, name: &Name, protocol: Protocol) -> Option<Arc<Service>> {
        let services = self.0.read().unwrap();
        let is_match = |config: &ServiceConfig| config.name == *name && config.protocol == protocol;
        services.iter().find(|s| is_match(&s.config)).cloned()
    }

    pub fn get_status(&self) -> Vec<ServiceStatus> {
        let services = self.0.read().unwrap();
        let describe = |service: &Arc<Service>| ServiceStatus {
            name: service.config.name.clone(),
            protocol: service.config.protocol,
            address: service.config.address.to_string(),
            traffic: service.counters.take_snapshot(),
        };
        services.iter().map(describe).collect()
    }
}
