//! The tunnel's device and routes on an agent's or a connector's host, and `trenza tunnel`.

mod claim_warnings;
mod enrolment;
mod recovery;
mod status;

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use tokio::sync::watch;
use trenza::{CredentialFiles, Credentials, PeerIdentity};
use trenza_pki::NetworkClaim;
use trenza_tunnel::host::{self, Host, HostOptions, RoutingPolicy, Uplink};
use trenza_tunnel::{DeviceQueue, IpNet};

pub use self::claim_warnings::ClaimWarnings;
pub use self::enrolment::connect_for_enrolment;
pub use self::status::{StartFailure, describe_fault, describe_tunnel};
use crate::config::{
    AgentConfig, AgentTunnel, AnyConfig, ConfigArgument, ConnectorTunnel, HostPort,
};

/// The command line of `tunnel`.
#[derive(Subcommand)]
pub enum TunnelCommand {
    /// Refuse the tunnel's traffic until its agent or connector runs, so that none leaves unencrypted.
    Block(ConfigArgument),
    /// Remove the routes and rules that refuse the traffic of a stopped tunnel.
    Unblock(ConfigArgument),
}

/// Runs `trenza tunnel`.
pub fn run(command: &TunnelCommand) -> Result<()> {
    let (TunnelCommand::Block(argument) | TunnelCommand::Unblock(argument)) = command;
    let apply = match command {
        TunnelCommand::Block(_) => host::block_networks,
        TunnelCommand::Unblock(_) => host::unblock_networks,
    };
    let config = AnyConfig::load(&argument.config).or_else(|error| {
        let Some(options) = recovery::recover_options(&argument.config) else {
            return Err(error);
        };
        apply(&options)?;
        let networks = &options.remote_networks;
        Err(error.context(format!(
            "the command was applied to {networks:?}, but the file is invalid"
        )))
    })?;
    let Some(options) = build_options(&config) else {
        bail!(
            "{}: expected the key tunnel of an agent or a connector",
            argument.config.display()
        );
    };
    Ok(apply(&options)?)
}

/// Creates the agent's device, with one queue, and its routes.
pub fn start_agent_host(
    config: &AgentConfig,
    tunnel: &AgentTunnel,
) -> Result<(Arc<Host>, Vec<DeviceQueue>)> {
    start_host(
        build_agent_options(config, tunnel),
        (1, Vec::new()),
        &config.path,
    )
}

/// Creates the connector's device and its routes. `queues` has their least number and the inherited ones, and
/// `path` is the configuration file.
pub fn start_connector_host(
    tunnel: &ConnectorTunnel,
    queues: (usize, Vec<OwnedFd>),
    path: &Path,
) -> Result<(Arc<Host>, Vec<DeviceQueue>)> {
    start_host(build_connector_options(tunnel), queues, path)
}

/// Keeps the packets of an agent's reloaded `gateways` and `links` out of the tunnel.
pub fn follow_agent_config(host: &Host, config: &AgentConfig) {
    host.update_options(|options| {
        if let Some(policy) = &mut options.policy {
            // The connections to a removed gateway must still be able to end.
            policy.gateway_ports.extend(list_gateway_ports(config));
            policy.uplinks = list_uplinks(config);
        }
    });
}

/// `None` if the configuration creates no device.
pub fn build_options(config: &AnyConfig) -> Option<HostOptions> {
    match config {
        AnyConfig::Agent(config) => Some(build_agent_options(config, config.tunnel.as_ref()?)),
        AnyConfig::Connector(config) => config.tunnel.as_ref().map(build_connector_options),
        AnyConfig::Gateway(_) => None,
    }
}

/// The networks of the certificate with which the agent would start.
pub fn read_networks(files: &CredentialFiles, state_directory: &Path) -> Result<Vec<IpNet>> {
    list_networks(&files.load_with_state(state_directory)?)
}

fn list_networks(credentials: &Credentials) -> Result<Vec<IpNet>> {
    let identity = PeerIdentity::new(credentials.certificates.clone());
    Ok(NetworkClaim::from_identity(&identity)?.networks().to_vec())
}

/// Says so if a vehicle's certificate has no network, since connectors then drop all of its packets.
pub fn find_missing_network(options: &HostOptions) -> Option<String> {
    (options.local_networks.is_empty()).then(|| {
        "the certificate has no network for the tunnel; renew it with `trenza cert issue --renew --network NETWORK`".into()
    })
}

fn start_host(
    options: HostOptions,
    (queue_count, inherited): (usize, Vec<OwnedFd>),
    path: &Path,
) -> Result<(Arc<Host>, Vec<DeviceQueue>)> {
    let result = Host::resume(options, queue_count, inherited);
    let (host, queues) = result.with_context(|| format!("{}: key tunnel", path.display()))?;
    Ok((Arc::new(host), queues))
}

fn list_uplinks(config: &AgentConfig) -> Vec<Uplink> {
    Vec::from_iter(config.links.iter().filter_map(|link| {
        (link.address.map(Uplink::Address)).or(link.interface.clone().map(Uplink::Interface))
    }))
}

fn build_agent_options(config: &AgentConfig, tunnel: &AgentTunnel) -> HostOptions {
    HostOptions {
        interface: tunnel.interface.0.clone(),
        remote_networks: tunnel.options.routes.clone(),
        // Traffic must be refused even while the certificate is unusable, which is reported elsewhere.
        local_networks: read_networks(&config.tls.to_credential_files(), &config.state_directory)
            .unwrap_or_default(),
        policy: Some(RoutingPolicy {
            table: tunnel.routing_table,
            priority: tunnel.rule_priority,
            uplinks: list_uplinks(config),
            gateway_ports: list_gateway_ports(config).collect(),
            user_id: rustix::process::geteuid().as_raw(),
        }),
    }
}

fn build_connector_options(tunnel: &ConnectorTunnel) -> HostOptions {
    HostOptions {
        interface: tunnel.interface.0.clone(),
        remote_networks: tunnel.options.vehicle_networks.clone(),
        local_networks: tunnel.options.routes.clone(),
        policy: None,
    }
}

fn list_gateway_ports(config: &AgentConfig) -> impl Iterator<Item = u16> {
    config.gateways.iter().filter_map(HostPort::parse_port)
}

/// Gives `host` the networks of the certificate that the agent uses, which need not be the one in its files.
pub async fn follow_certificate(host: Weak<Host>, mut credentials: watch::Receiver<Credentials>) {
    credentials.mark_changed();
    while let (Ok(()), Some(host)) = (credentials.changed().await, host.upgrade()) {
        let networks = list_networks(&credentials.borrow_and_update()).unwrap_or_default();
        host.update_options(|options| options.local_networks = networks);
    }
}
