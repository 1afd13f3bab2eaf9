//! The namespaces, addresses and configuration of a run with the IP tunnel.
//!
//! The run has a namespace with the gateways and the backend. Each connector has its own, joined to that
//! by a veth pair, and each vehicle has one whose only way out is its agent.
//!
//! Invariant: the backend routes to the connector that has run longest, so a restart moves no traffic.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use toml::{Table, toml};

use super::config::CLASS_NAMES;
use super::links::add_to_ip;
use crate::namespace::{Namespace, enter_new_namespace, run_ip, set_sysctl};
use crate::plan::{Plan, Route};
use crate::time::{SECOND, Time};

/// The address of all services behind connectors.
pub const BACKEND_IP: Ipv4Addr = Ipv4Addr::new(10, 20, 0, 5);
/// A service's port is this plus its flows' `priority`.
const FIRST_SERVICE_PORT: u16 = 2000;
const CONNECTOR_PORT: u16 = 4434;
/// As many as a scenario has nodes, and so sites.
const MAX_CONNECTOR_COUNT: u64 = 64;
const VEHICLE_NETWORKS: &str = "10.64.0.0/10";
const FIRST_VEHICLE_IP: Ipv4Addr = Ipv4Addr::new(10, 64, 0, 1);

/// Moves the calling thread, with all that it starts later, to the run's namespace.
pub fn enter_run_namespace() -> Result<()> {
    enter_new_namespace()?;
    disable_source_filter()?;
    run_ip(&format!("address add {BACKEND_IP}/32 dev lo"))
}

/// A vehicle's packets may arrive through another connector than the one that the backend routes to.
fn disable_source_filter() -> Result<()> {
    set_sysctl("ipv4/conf/all/rp_filter", 0)?;
    set_sysctl("ipv4/conf/default/rp_filter", 0)
}

/// Where the flows with `priority` connect or send to.
pub fn get_service_address(priority: u8) -> SocketAddr {
    (BACKEND_IP, FIRST_SERVICE_PORT + u16::from(priority)).into()
}

/// Where the connector at `index` listens.
pub fn get_connector_address(index: usize) -> SocketAddr {
    (Ipv4Addr::new(10, 21, index as u8, 2), CONNECTOR_PORT).into()
}

/// The subject alternative name that gives `vehicle` its address (docs/tunnel.md).
pub fn format_network_uri(vehicle: usize) -> String {
    format!("trenza-network:{}/32", add_to_ip(FIRST_VEHICLE_IP, vehicle))
}

/// The agent's `[tunnel]`, with a rule for each class that `vehicle` sends through it.
pub fn build_agent_config(plan: &Plan, vehicle: usize) -> Table {
    let profiles = plan.scenario.list_flows(plan.get_group(vehicle));
    let is_used = |priority: &u8| {
        profiles.iter().any(|profile| {
            profile.priority == *priority && matches!(plan.select_route(profile), Route::Tunnel(_))
        })
    };
    let rules = (0..CLASS_NAMES.len() as u8)
        .filter(is_used)
        .map(|priority| {
            toml! {
                remote_port = (get_service_address(priority).port())
                class = (CLASS_NAMES[usize::from(priority)])
            }
        });
    toml! {
        [tunnel]
        routes = [(format!("{BACKEND_IP}/32"))]
        rules = (Vec::from_iter(rules))
    }
}

/// The connector's `[tunnel]`.
pub fn build_connector_config() -> Table {
    toml! {
        [tunnel]
        routes = [(format!("{BACKEND_IP}/32"))]
        vehicle_networks = [VEHICLE_NETWORKS]
    }
}

/// The host of one connector, which forwards between its device and the backend.
pub struct ConnectorHost {
    pub namespace: Namespace,
    index: usize,
}

impl ConnectorHost {
    /// Joins a new namespace for the connector at `index` to the current one.
    pub fn create(index: usize) -> Result<Self> {
        let namespace = Namespace::create()?;
        let path = namespace.format_path();
        let (device, own_ip) = (
            format!("connector{index}"),
            get_connector_address(index).ip(),
        );
        let router_ip = Ipv4Addr::new(10, 21, index as u8, 1);
        namespace.run(disable_source_filter)?;
        run_ip(&format!(
            "link add name {device} up type veth peer name backend netns {path}"
        ))?;
        run_ip(&format!("address add {router_ip}/24 dev {device}"))?;
        namespace.run(|| {
            set_sysctl("ipv4/ip_forward", 1)?;
            run_ip(&format!("address add {own_ip}/24 dev backend"))?;
            run_ip("link set dev backend up")?;
            run_ip(&format!("route add default via {router_ip}"))
        })?;
        Ok(Self { namespace, index })
    }

    /// Adds the backend's route through this connector, which has started at `time`.
    pub fn add_route(&self, time: Time) -> Result<()> {
        let metric = time / SECOND * MAX_CONNECTOR_COUNT + self.index as u64;
        run_ip(&format!(
            "route add {} metric {metric}",
            self.format_route()
        ))
    }

    /// Removes that route at once, as a routing daemon would after its own timeout.
    pub fn delete_route(&self) -> Result<()> {
        run_ip(&format!("route delete {}", self.format_route()))
    }

    fn format_route(&self) -> String {
        format!(
            "{VEHICLE_NETWORKS} via {}",
            get_connector_address(self.index).ip()
        )
    }
}
