//! The programs' configuration files and credentials. Every key that is not set here has its default.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use toml::{Table, toml};
use trenza_proto::pki::{Authority, Role};
use trenza_testbed::Node;

use super::links::get_link_address;
use super::services::{Services, list_services};
use super::{ProgramOptions, tunnel};
use crate::credentials::{locate_credentials, write_credentials};
use crate::fleet::{GATEWAY_NAME, draw_secret, get_vehicle_name};
use crate::plan::{Flow, Plan, Protocol, Route};
use crate::real::CERTIFICATE_VALIDITY;
use crate::scenario::FlowClass;
use crate::time::MILLISECOND;

const CONNECTOR_NAME: &str = "connector.test";
/// By a traffic profile's `priority`.
pub const CLASS_NAMES: [&str; 4] = ["realtime", "standard", "video", "bulk"];

pub fn format_service_name(class: FlowClass, protocol: Protocol) -> String {
    format!("{class}-{protocol}")
}

fn format_addresses(addresses: &[SocketAddr]) -> Vec<String> {
    addresses.iter().map(ToString::to_string).collect()
}

pub fn format_path(path: &Path) -> Result<String> {
    Ok(std::path::absolute(path)?.display().to_string())
}

/// A gateway's settings.
pub struct GatewayOptions<'a> {
    pub node_index: u16,
    pub listen: SocketAddr,
    pub worker_count: Option<usize>,
    pub xdp_interface: Option<&'a str>,
    pub store_directory: &'a Path,
    pub ticket_secret: [u8; 32],
    pub connectors: &'a [SocketAddr],
    pub peers: &'a [SocketAddr],
}

/// Where one process of the lab keeps the files of the programs that it runs.
pub struct Installation {
    pub directory: PathBuf,
    pub options: ProgramOptions,
    pub authority: Authority,
}

impl Installation {
    pub fn configure_gateway(
        &self,
        plan: &Plan,
        options: &GatewayOptions,
        services: &Services,
    ) -> Result<Node> {
        let mut node = self.create_node("gateway", Role::Gateway, GATEWAY_NAME, &[], &None)?;
        fs::write(self.directory.join("ticket-secret"), options.ticket_secret)?;
        let mut config = toml! {
            listen = (options.listen.to_string())
            node_id = (i64::from(options.node_index))
            upload_store = (format_path(options.store_directory)?)
            ticket_secret_file = "ticket-secret"
            peers = (format_addresses(options.peers))
        };
        if let Some(site) = plan.scenario.get_node_site(options.node_index.into()) {
            config.insert("site".into(), site.as_str().into());
        }
        if let Some(count) = options.worker_count {
            config.insert("workers".into(), i64::try_from(count)?.into());
        }
        if let Some(name) = options.xdp_interface {
            config.insert("xdp_interface".into(), name.into());
        }
        node.merge_config(config)?;
        if plan.has_tunnel() {
            node.merge_config(toml! {
                [tunnel]
                connectors = (format_addresses(options.connectors))
            })?;
        }
        add_services(&mut node, services)?;
        for (name, route) in list_services(plan) {
            if let Route::Connector(_) = route {
                node.merge_config(toml! {
                    [[services]]
                    name = name
                    connectors = (format_addresses(options.connectors))
                })?;
            }
        }
        Ok(node)
    }

    pub fn configure_connector(
        &self,
        plan: &Plan,
        index: usize,
        listen: SocketAddr,
        services: &Services,
    ) -> Result<Node> {
        let mut node =
            self.create_node("connector", Role::Connector, CONNECTOR_NAME, &[], &None)?;
        node.merge_config(toml! { listen = (listen.to_string()) })?;
        if plan.has_tunnel() {
            node.merge_config(tunnel::build_connector_config())?;
        }
        if let Some(site) = plan.find_connector_site(index) {
            node.merge_config(toml! { site = site })?;
        }
        add_services(&mut node, services)?;
        Ok(node)
    }

    /// Each of `forwards` is a listening address, and a flow like those that use it.
    pub fn configure_agent(
        &self,
        plan: &Plan,
        vehicle: usize,
        gateways: &[SocketAddr],
        forwards: &[(SocketAddr, Flow)],
    ) -> Result<Node> {
        let name = get_vehicle_name(vehicle);
        let uris = Vec::from_iter(
            plan.has_tunnel()
                .then(|| tunnel::format_network_uri(vehicle)),
        );
        let mut node = self.create_node(
            "agent",
            Role::Vehicle,
            &name,
            &uris,
            &self.options.agent_program,
        )?;
        if plan.has_tunnel() {
            node.merge_config(tunnel::build_agent_config(plan, vehicle))?;
        }
        let links = plan
            .plan_links(vehicle)
            .into_iter()
            .enumerate()
            .map(|(index, link)| {
                let class_count = if link.is_metered {
                    1
                } else {
                    CLASS_NAMES.len()
                };
                toml! {
                    name = (link.interface.to_string())
                    address = (get_link_address(index).to_string())
                    backup = (link.is_backup)
                    classes = (CLASS_NAMES[..class_count].to_vec())
                }
            });
        node.merge_config(toml! {
            gateways = (format_addresses(gateways))
            server_name = GATEWAY_NAME
            links = (Vec::from_iter(links))
            forwards = (Vec::from_iter(forwards.iter().filter_map(|forward| describe_forward(plan, forward))))
        })?;
        // The emulator needs this secret to tell whose connection ID a packet has (docs/stored-formats.md).
        fs::create_dir_all(node.state_directory())?;
        let secret = [b"trenza secret 1\n".as_slice(), &draw_secret(plan, vehicle)].concat();
        fs::write(node.state_directory().join("endpoint-secret"), secret)?;
        Ok(node)
    }

    fn create_node(
        &self,
        subcommand: &'static str,
        role: Role,
        name: &str,
        uris: &[String],
        program: &Option<PathBuf>,
    ) -> Result<Node> {
        let pki_directory = self.directory.join("pki");
        fs::create_dir_all(&pki_directory)?;
        let files = locate_credentials(&pki_directory, name);
        // A node that is started again keeps its key.
        if !files.private_key.exists() {
            // The start allows for hosts whose clocks are behind.
            let now = SystemTime::now();
            let validity = now - CERTIFICATE_VALIDITY..now + CERTIFICATE_VALIDITY;
            let issued = self.authority.issue_with_uris(role, name, validity, uris)?;
            write_credentials(&files, &self.authority, &issued)?;
        }
        let program = self.options.locate_program(program)?;
        Ok(Node::new(
            &program,
            &self.directory,
            subcommand,
            name.to_owned(),
            name,
        ))
    }
}

fn add_services(node: &mut Node, services: &Services) -> Result<()> {
    let entries = services
        .addresses
        .iter()
        .map(|(name, (protocol, address))| {
            let mut entry = toml! { name = (name.as_str()) };
            entry.insert(protocol.to_string(), address.to_string().into());
            entry
        });
    let sockets = (services.socket_paths.iter()).map(|(name, path)| {
        toml! {
            name = (name.as_str())
            unix = (path.display().to_string())
        }
    });
    node.merge_config(toml! { services = (Vec::from_iter(entries.chain(sockets))) })
}

fn describe_forward(plan: &Plan, (address, flow): &(SocketAddr, Flow)) -> Option<Table> {
    let protocol = flow.route.protocol()?;
    let mut forward = toml! {
        service = (format_service_name(flow.class(), protocol))
        class = (CLASS_NAMES[usize::from(flow.profile.priority)])
    };
    forward.insert(format!("{protocol}_listen"), address.to_string().into());
    if let (Protocol::Udp, Some(deadline)) = (protocol, flow.deadline()) {
        forward.insert(
            "deadline_ms".into(),
            (deadline.div_ceil(MILLISECOND) as i64).into(),
        );
    }
    if let Some(hedging) = plan.scenario.hedging.filter(|_| flow.profile.priority == 0) {
        forward.insert("hedging".into(), toml::Value::try_from(hedging).ok()?);
    }
    Some(forward)
}
