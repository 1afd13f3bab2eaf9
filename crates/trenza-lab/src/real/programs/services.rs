//! The TCP and UDP services on the host of one gateway or connector.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use itertools::Itertools;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::net::{TcpListener, TcpSocket, UnixSocket};
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;
use trenza::io::{SocketOptions, UdpIo};

use super::application::Application;
use super::config::format_service_name;
use super::{tcp, tunnel, udp};
use crate::plan::{Plan, Protocol, Route};
use crate::real::system::count_socket_drops;
use crate::recording::EventKind;
use crate::scenario::TrafficProfile;

/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 1 << 16;
const KEEPALIVE_INTERVAL_S: u32 = 10;
/// The kernel's maximum, so that an outage ends no connection.
const KEEPALIVE_COUNT: u32 = 127;
const UDP_BUFFER_BYTES: usize = 256 << 20;

/// The profile of each flow of one vehicle in each group.
fn list_profiles(plan: &Plan) -> impl Iterator<Item = &TrafficProfile> {
    let groups = plan.scenario.vehicle_groups.iter();
    groups.flat_map(|group| plan.scenario.list_flows(group))
}

/// The route of each service that the plan's vehicles use, by name.
pub fn list_services(plan: &Plan) -> BTreeMap<String, Route> {
    list_profiles(plan)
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
    match plan.has_tunnel() || routes.any(|route| matches!(route, Route::Connector(_))) {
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
    /// Those that a program forwards to, by name.
    pub addresses: BTreeMap<String, (Protocol, SocketAddr)>,
    /// Those on Unix sockets, by name.
    pub socket_paths: BTreeMap<String, PathBuf>,
    socket_directory: Option<tempfile::TempDir>,
    udp_ports: Vec<u16>,
    listeners: JoinSet<Result<()>>,
    connections: TaskTracker,
}

impl Services {
    /// Starts the services of `host` on the current runtime.
    pub fn start(
        application: &'static Application,
        host: ServiceHost,
        uses_unix_sockets: bool,
    ) -> Result<Self> {
        let mut services = Self {
            addresses: BTreeMap::new(),
            socket_paths: BTreeMap::new(),
            socket_directory: uses_unix_sockets.then(tempfile::tempdir).transpose()?,
            udp_ports: Vec::new(),
            listeners: JoinSet::new(),
            connections: TaskTracker::new(),
        };
        let plan = &application.plan;
        // A connector with a tunnel has a loopback device of its own.
        let ip = match plan.has_tunnel() {
            true => tunnel::BACKEND_IP,
            false => Ipv4Addr::LOCALHOST,
        };
        for (name, route) in list_services(plan) {
            let (protocol, connected) = match (route, host) {
                (Route::Direct(protocol), ServiceHost::Gateway(index)) => {
                    (protocol, EventKind::Connected(index))
                }
                (Route::Connector(protocol), ServiceHost::Connector(index)) => {
                    (protocol, EventKind::ConnectedThroughConnector(index))
                }
                _ => continue,
            };
            if let (Protocol::Tcp, Some(directory)) = (protocol, &services.socket_directory) {
                let path = directory.path().join(&name);
                (services.start_unix(application, &path, connected))
                    .with_context(|| format!("cannot start service {name}"))?;
                services.socket_paths.insert(name, path);
                continue;
            }
            let address = services.start_service(application, protocol, (ip, 0).into(), connected);
            let address = address.with_context(|| format!("cannot start service {name}"))?;
            services.addresses.insert(name, (protocol, address));
        }
        // All connectors route to one backend, which outlives their crashes.
        if let ServiceHost::Connector(0) = host {
            let endpoints =
                list_profiles(plan).filter_map(|profile| match plan.select_route(profile) {
                    Route::Tunnel(protocol) => {
                        Some((protocol, tunnel::get_service_address(profile.priority)))
                    }
                    _ => None,
                });
            for (protocol, address) in endpoints.unique() {
                (services.start_service(
                    application,
                    protocol,
                    address,
                    EventKind::ConnectedThroughTunnel,
                ))
                .with_context(|| format!("cannot start the {protocol} service at {address}"))?;
            }
        }
        Ok(services)
    }

    /// The open TCP connections.
    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    /// The datagrams that the services' sockets dropped at a full buffer.
    pub fn count_drops(&self) -> Result<u64> {
        count_socket_drops(&self.udp_ports)
    }

    /// Fails if a service has stopped.
    pub fn ensure_running(&mut self) -> Result<()> {
        self.listeners
            .try_join_next()
            .map_or(Ok(()), |result| result?)
    }

    fn start_service(
        &mut self,
        application: &'static Application,
        protocol: Protocol,
        address: SocketAddr,
        connected: EventKind,
    ) -> Result<SocketAddr> {
        match protocol {
            Protocol::Tcp => self.start_tcp(application, address, connected),
            Protocol::Udp => self.start_udp(application, address),
        }
    }

    fn start_tcp(
        &mut self,
        application: &'static Application,
        address: SocketAddr,
        connected: EventKind,
    ) -> Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(address)?;
        if connected == EventKind::ConnectedThroughTunnel {
            // No program resets the connections of a vehicle that has crashed.
            socket.set_keepalive(true)?;
            setsockopt(&socket, sockopt::TcpKeepIdle, &KEEPALIVE_INTERVAL_S)?;
            setsockopt(&socket, sockopt::TcpKeepInterval, &KEEPALIVE_INTERVAL_S)?;
            setsockopt(&socket, sockopt::TcpKeepCount, &KEEPALIVE_COUNT)?;
        }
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

    fn start_unix(
        &mut self,
        application: &'static Application,
        path: &std::path::Path,
        connected: EventKind,
    ) -> Result<()> {
        let socket = UnixSocket::new_stream()?;
        socket.bind(path)?;
        let (listener, connections) = (socket.listen(LISTEN_BACKLOG)?, self.connections.clone());
        self.listeners.spawn(async move {
            loop {
                let (socket, _) = listener.accept().await.context("a service cannot accept")?;
                connections.spawn(tcp::serve_connection(
                    application,
                    socket,
                    connected.clone(),
                ));
            }
        });
        Ok(())
    }

    fn start_udp(
        &mut self,
        application: &'static Application,
        address: SocketAddr,
    ) -> Result<SocketAddr> {
        let options = SocketOptions {
            buffer_size: UDP_BUFFER_BYTES,
            ..SocketOptions::default()
        };
        let socket = UdpIo::bind(address, &options)?;
        let address = socket.local_address();
        self.udp_ports.push(address.port());
        self.listeners
            .spawn_blocking(move || udp::receive_frames(application, socket));
        Ok(address)
    }
}
