//! The TCP and UDP services on the host of one gateway or connector.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;
use trenza::io::{SocketOptions, UdpIo};

use super::application::Application;
use super::config::format_service_name;
use super::{tcp, udp};
use crate::plan::{Plan, Protocol, Route};
use crate::real::system::count_socket_drops;
use crate::recording::EventKind;

/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 1 << 16;
const UDP_BUFFER_BYTES: usize = 256 << 20;

/// The route of each service that the plan's vehicles use, by name.
pub fn list_services(plan: &Plan) -> BTreeMap<String, Route> {
    let groups = plan.scenario.vehicle_groups.iter();
    let profiles = groups.flat_map(|group| plan.scenario.list_flows(group));
    profiles
        .filter_map(|profile| {
            let route = plan.select_route(profile);
            Some((
                format_service_name(profile.pattern.class(), route.protocol()?),
                route,
            ))
        })
        .collect()
}

/// The fewest connectors that `plan` needs: one for each site, if any service is behind them.
pub fn count_connectors(plan: &Plan) -> usize {
    let mut routes = list_services(plan).into_values();
    match routes.any(|route| matches!(route, Route::Connector(_))) {
        true => plan.list_sites().len().max(1),
        false => 0,
    }
}

/// The program in front of some services, with its index.
#[derive(Clone, Copy)]
pub enum ServiceHost {
    Gateway(u16),
    Connector(u16),
}

/// Running services. They outlive the processes of the gateway or connector in front of them.
pub struct Services {
    /// By name.
    pub addresses: BTreeMap<String, (Protocol, SocketAddr)>,
    listeners: JoinSet<Result<()>>,
    connections: TaskTracker,
}

impl Services {
    /// Starts the services of `host` on the current runtime.
    pub fn start(application: &'static Application, host: ServiceHost) -> Result<Self> {
        let mut services = Self {
            addresses: BTreeMap::new(),
            listeners: JoinSet::new(),
            connections: TaskTracker::new(),
        };
        for (name, route) in list_services(&application.plan) {
            let (protocol, connected) = match (route, host) {
                (Route::Direct(protocol), ServiceHost::Gateway(index)) => {
                    (protocol, EventKind::Connected(index))
                }
                (Route::Connector(protocol), ServiceHost::Connector(index)) => {
                    (protocol, EventKind::ConnectedThroughConnector(index))
                }
                _ => continue,
            };
            let address = match protocol {
                Protocol::Tcp => services.start_tcp(application, connected),
                Protocol::Udp => services.start_udp(application),
            };
            let address = address.with_context(|| format!("cannot start service {name}"))?;
            services.addresses.insert(name, (protocol, address));
        }
        Ok(services)
    }

    /// The open TCP connections.
    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    /// The datagrams that the services' sockets dropped at a full buffer.
    pub fn count_drops(&self) -> Result<u64> {
        let sockets = self
            .addresses
            .values()
            .filter(|(protocol, _)| *protocol == Protocol::Udp);
        count_socket_drops(&Vec::from_iter(sockets.map(|(_, address)| address.port())))
    }

    /// Fails if a service has stopped.
    pub fn ensure_running(&mut self) -> Result<()> {
        self.listeners
            .try_join_next()
            .map_or(Ok(()), |result| result?)
    }

    fn start_tcp(
        &mut self,
        application: &'static Application,
        connected: EventKind,
    ) -> Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener: TcpListener = socket.listen(LISTEN_BACKLOG)?;
        let (address, connections) = (listener.local_addr()?, self.connections.clone());
        self.listeners.spawn(async move {
            loop {
                let (socket, _) = listener.accept().await.with_context(|| {
                    format!(
                        "a service cannot accept more than {} connections; use more nodes",
                        connections.len()
                    )
                })?;
                connections.spawn(tcp::serve_connection(
                    application,
                    socket,
                    connected.clone(),
                ));
            }
        });
        Ok(address)
    }

    fn start_udp(&mut self, application: &'static Application) -> Result<SocketAddr> {
        let options = SocketOptions {
            buffer_size: UDP_BUFFER_BYTES,
            ..SocketOptions::default()
        };
        let socket = UdpIo::bind((Ipv4Addr::LOCALHOST, 0).into(), &options)?;
        let address = socket.local_address();
        self.listeners
            .spawn_blocking(move || udp::receive_frames(application, socket));
        Ok(address)
    }
}
