//! Real gateway, connector and agent processes on loopback, joined by emulated links.

#![forbid(unsafe_code)]

mod connectors;
mod feed;
mod network;
mod node;
mod port_tables;
mod services;
mod upload;

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use feed::{Feed, FeedEnd, FeedRate, FeedReport};
pub use network::{LinkSpec, Network};
pub use node::{Node, Process};
pub use port_tables::PortTableGuard;
pub use services::{Connection, Service};
use tempfile::TempDir;
use toml::toml;
pub use upload::Upload;

/// The longest wait for anything that should happen promptly.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

// Each testbed has an IP address of its own and fixed ports below the ephemeral range, so no other
// program can take the port of a node that is being restarted.
const RESERVATION_PORT: u16 = 24000;
const FIRST_GATEWAY_PORT: u16 = 24100;
const FIRST_FORWARD_PORT: u16 = 25000;
const SERVER_NAME: &str = "gateway.test";

/// The size of a testbed.
#[derive(Clone, Debug)]
pub struct TestbedConfig {
    /// The `trenza` executable.
    pub program: PathBuf,
    /// The number of gateway processes.
    pub gateway_count: u8,
    /// The number of agent processes.
    pub vehicle_count: u8,
    /// The links of each vehicle.
    pub links: Vec<LinkSpec>,
    /// The source of the links' random choices.
    pub seed: u64,
}

/// A cluster and its vehicles. Dropping it kills the processes and removes its directory.
#[derive(Debug)]
pub struct Testbed {
    /// The agents, by vehicle index.
    pub agents: Vec<Node>,
    /// The gateways.
    pub gateways: Vec<Node>,
    /// The connectors, if [`add_connectors`](Self::add_connectors) was called.
    pub connectors: Vec<Node>,
    /// The links between agents and gateways.
    pub network: Network,
    program: PathBuf,
    services: services::Listeners,
    ip: Ipv4Addr,
    /// Dropped after the processes.
    _port_tables: PortTableGuard,
    _reservation: TcpListener,
    directory: TempDir,
}

impl Testbed {
    /// Writes the certificates and configurations and starts the links, but no process.
    pub fn new(config: TestbedConfig) -> Result<Self> {
        let (ip, reservation) = reserve_address()?;
        let gateway_addresses: Vec<_> = (0..config.gateway_count.into())
            .map(|index| SocketAddr::from((ip, FIRST_GATEWAY_PORT + index)))
            .collect();
        let mut testbed = Self {
            agents: Vec::new(),
            gateways: Vec::new(),
            connectors: Vec::new(),
            network: Network::start(&config, &gateway_addresses)?,
            program: config.program,
            services: services::Listeners::bind(ip, gateway_addresses.len())?,
            ip,
            _port_tables: PortTableGuard::new(ip),
            _reservation: reservation,
            directory: TempDir::with_prefix("trenza-")?,
        };
        testbed.run_cert_command(&["init"])?;
        testbed.run_cert_command(&["issue", "--role", "gateway", "--name", SERVER_NAME])?;
        for address in gateway_addresses {
            testbed.add_gateway(address)?;
        }
        for _ in 0..config.vehicle_count {
            testbed.add_agent()?;
        }
        Ok(testbed)
    }

    /// Starts every connector, then every gateway, then every agent.
    pub fn start(&mut self) -> Result<()> {
        let mut nodes = self
            .connectors
            .iter_mut()
            .chain(&mut self.gateways)
            .chain(&mut self.agents);
        nodes.try_for_each(Node::start)
    }

    /// Sets each gateway's `peers`. Gateways cannot use the addresses that the agents list, because
    /// the relay accepts only the vehicles' links.
    pub fn configure_peers(&mut self) -> Result<()> {
        let routes = self.network.relay.routes().iter();
        let table =
            toml! { peers = (Vec::from_iter(routes.map(|route| route.target.to_string()))) };
        (self.gateways.iter_mut()).try_for_each(|gateway| gateway.merge_config(table.clone()))
    }

    /// The directory with the configurations, logs, `pki` and the `uploads` store.
    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// The loopback address that only this testbed uses. Its ports from 30000 to 32000 are free.
    pub fn ip(&self) -> Ipv4Addr {
        self.ip
    }

    /// The TCP address of a gateway's metrics and fleet page, which is also its UDP address.
    pub fn get_gateway_address(&self, gateway_index: usize) -> SocketAddr {
        self.network.relay.routes()[gateway_index].target
    }

    /// Where a vehicle's agent accepts connections for `service`.
    pub fn get_forward_address(&self, vehicle_index: usize, service: Service) -> SocketAddr {
        let offset = vehicle_index * Service::ALL.len() + service as usize;
        (self.ip, FIRST_FORWARD_PORT + offset as u16).into()
    }

    /// Where the gateways store the vehicle's upload of `file_name`.
    pub fn get_upload_path(&self, vehicle_index: usize, file_name: &str) -> PathBuf {
        let store = self.directory().join("uploads");
        store.join(&self.agents[vehicle_index].name).join(file_name)
    }

    /// Connects to a vehicle's agent, without waiting for the service to accept.
    pub fn dial(&self, vehicle_index: usize, service: Service) -> Result<TcpStream> {
        services::configure_stream(TcpStream::connect(
            self.get_forward_address(vehicle_index, service),
        )?)
    }

    /// Opens a forwarded connection and returns both of its ends.
    pub fn connect(&self, vehicle_index: usize, service: Service) -> Result<Connection> {
        self.services
            .find_peer(self.dial(vehicle_index, service)?, service)
    }

    /// Waits for the next connection to `service`, from any gateway.
    pub fn accept(&self, service: Service) -> Result<TcpStream> {
        Ok(wait_for("a connection to the service", || {
            self.services.accept(service)
        })?
        .0)
    }

    fn run_cert_command(&self, arguments: &[&str]) -> Result<()> {
        let mut command = Command::new(&self.program);
        command
            .current_dir(self.directory())
            .arg("cert")
            .args(arguments);
        let output = command.args(["--directory", "pki"]).output();
        let output = output.with_context(|| format!("cannot run {}", self.program.display()))?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "cert {arguments:?} failed: {message}"
        );
        Ok(())
    }

    fn add_gateway(&mut self, address: SocketAddr) -> Result<()> {
        let index = self.gateways.len();
        let (node_id, listen) = (index as i64 + 1, address.to_string());
        let name = format!("gateway-{node_id}");
        let mut node = Node::new(
            &self.program,
            self.directory(),
            "gateway",
            name,
            SERVER_NAME,
        );
        node.merge_config(toml! {
            listen = (listen.as_str())
            metrics_listen = (listen.as_str())
            node_id = node_id
            workers = 2
            upload_store = "uploads"
        })?;
        for service in Service::ALL {
            let address = self.services.get_address(index, service)?;
            node.merge_config(toml! {
                [[services]]
                name = (service.name())
                tcp = (address.to_string())
            })?;
        }
        self.gateways.push(node);
        Ok(())
    }

    fn add_agent(&mut self) -> Result<()> {
        let index = self.agents.len();
        let name = format!("ambulance-{:03}", index + 1);
        self.run_cert_command(&["issue", "--role", "vehicle", "--name", &name])?;
        let mut node = Node::new(
            &self.program,
            self.directory(),
            "agent",
            name.clone(),
            &name,
        );
        let routes = self.network.relay.routes().iter();
        let gateways: Vec<_> = routes.map(|route| route.listen.to_string()).collect();
        node.merge_config(toml! {
            gateways = gateways
            server_name = SERVER_NAME
        })?;
        for (link_index, link) in self.network.links.iter().enumerate() {
            node.merge_config(toml! {
                [[links]]
                name = (link.name)
                address = (network::get_source_address(index, link_index).to_string())
                backup = (link.backup)
            })?;
        }
        for service in Service::ALL {
            node.merge_config(toml! {
                [[forwards]]
                service = (service.name())
                tcp_listen = (self.get_forward_address(index, service).to_string())
                class = (service.class())
            })?;
        }
        self.agents.push(node);
        Ok(())
    }
}

/// Calls `poll` until it returns a value, for at most [`WAIT_TIMEOUT`].
pub fn wait_for<T>(description: &str, mut poll: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let start = Instant::now();
    while start.elapsed() < WAIT_TIMEOUT {
        if let Some(value) = poll()? {
            return Ok(value);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    bail!("timed out after {WAIT_TIMEOUT:?} waiting for {description}")
}

/// Picks an address in 127.64.0.0/10 that no other testbed holds.
fn reserve_address() -> Result<(Ipv4Addr, TcpListener)> {
    wait_for("a free loopback address", || {
        let ip = Ipv4Addr::new(
            127,
            rand::random_range(64..128),
            rand::random(),
            rand::random_range(1..255),
        );
        Ok(TcpListener::bind((ip, RESERVATION_PORT))
            .ok()
            .map(|listener| (ip, listener)))
    })
}
