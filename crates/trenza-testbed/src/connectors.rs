//! The testbed's connectors.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use toml::{Table, toml};
use trenza_wire::status::Status;

use super::{Node, Service, Testbed, wait_for};

const FIRST_CONNECTOR_PORT: u16 = 24500;
const CONNECTOR_NAME: &str = "connector.test";

impl Testbed {
    /// Puts every [`Service`] behind `count` connectors, which must not exceed the number of
    /// gateways. Call it before adding other services.
    pub fn add_connectors(&mut self, count: usize) -> Result<()> {
        self.run_cert_command(&["issue", "--role", "connector", "--name", CONNECTOR_NAME])?;
        for index in 0..count {
            let name = format!("connector-{}", index + 1);
            let mut node = Node::new(
                &self.program,
                self.directory(),
                "connector",
                name,
                CONNECTOR_NAME,
            );
            let listen = self.get_connector_address(index).to_string();
            node.merge_config(toml! {
                listen = (listen.as_str())
                metrics_listen = (listen.as_str())
                workers = 2
            })?;
            for service in Service::ALL {
                node.merge_config(toml! {
                    [[services]]
                    name = (service.name())
                    tcp = (self.services.get_address(index, service)?.to_string())
                })?;
            }
            self.connectors.push(node);
        }
        for gateway in &mut self.gateways {
            gateway.remove_config_key("services")?;
        }
        Service::ALL
            .iter()
            .try_for_each(|service| self.add_connector_service(service.name()))
    }

    /// Makes every gateway relay the service `name` to the connectors.
    pub fn add_connector_service(&mut self, name: &str) -> Result<()> {
        let addresses =
            (0..self.connectors.len()).map(|index| self.get_connector_address(index).to_string());
        let table: Table = toml! {
            [[services]]
            name = name
            connectors = (Vec::from_iter(addresses))
        };
        self.gateways
            .iter_mut()
            .try_for_each(|gateway| gateway.merge_config(table.clone()))
    }

    /// A connector's UDP address, which is also the TCP address of its metrics.
    pub fn get_connector_address(&self, connector_index: usize) -> SocketAddr {
        (self.ip, FIRST_CONNECTOR_PORT + connector_index as u16).into()
    }

    /// The index of the gateway that a vehicle's forward of `service` is connected to.
    pub fn find_gateway(&self, vehicle_index: usize, service: Service) -> Result<usize> {
        let address = wait_for("a forward's connection", || {
            let output = self.agents[vehicle_index]
                .create_command("status")
                .arg("--json")
                .output()?;
            let Status::Agent(mut status) = serde_json::from_slice(&output.stdout)? else {
                bail!("the status is not an agent's");
            };
            Ok(status.forwards.remove(service as usize).connection.gateway)
        })?;
        let mut routes = self.network.relay.routes().iter();
        routes
            .position(|route| route.listen.to_string() == address)
            .with_context(|| format!("no gateway has the address {address}"))
    }
}
