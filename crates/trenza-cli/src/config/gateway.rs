//! `gateway.toml`.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Deserializer, de};
use trenza::{ServerLimits, Site};
use trenza_linux::state_file::StateFile;

use super::{
    Config, GatewayServiceConfig, HostPort, StoreLocation, TlsFiles, ensure_unique, resolve_paths,
};

/// A gateway node's configuration.
#[derive(Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub listen: SocketAddr,
    pub node_id: u16,
    #[serde(default, deserialize_with = "deserialize_site")]
    pub site: Option<Site>,
    pub state_directory: PathBuf,
    pub workers: Option<NonZeroU8>,
    /// Off by default; see [`trenza::ServerConfig::xdp_interface`].
    pub xdp_interface: Option<String>,
    pub metrics_listen: Option<SocketAddr>,
    /// The nodes of the fleet view. Without it, they are those in the state directory's `nodes.json`.
    pub peers: Option<Vec<HostPort>>,
    /// Where `trenza cert serve` listens.
    pub certificate_server: Option<HostPort>,
    pub qlog_directory: Option<PathBuf>,
    pub upload_store: Option<StoreLocation>,
    #[serde(default = "get_default_drain_timeout")]
    pub drain_timeout_s: u32,
    pub ticket_secret_file: Option<PathBuf>,
    pub load_balancer_key: Option<LoadBalancerKey>,
    #[serde(default, with = "LimitsTable")]
    pub limits: ServerLimits,
    pub tls: TlsFiles,
    #[serde(default)]
    pub services: Vec<GatewayServiceConfig>,
    pub tunnel: Option<super::GatewayTunnel>,
}

/// The `[limits]` table.
#[derive(Deserialize)]
#[serde(
    remote = "ServerLimits",
    default = "ServerLimits::default",
    deny_unknown_fields
)]
struct LimitsTable {
    max_connections: usize,
    max_connections_per_identity: usize,
    max_handshakes: usize,
    retry_threshold: usize,
    max_buffered_bytes: u64,
    max_buffered_bytes_per_identity: u64,
}

fn validate_limits(limits: &ServerLimits) -> Result<()> {
    for (key, value) in [
        ("max_connections", limits.max_connections as u64),
        (
            "max_connections_per_identity",
            limits.max_connections_per_identity as u64,
        ),
        ("max_buffered_bytes", limits.max_buffered_bytes),
        (
            "max_buffered_bytes_per_identity",
            limits.max_buffered_bytes_per_identity,
        ),
    ] {
        ensure!(
            value > 0,
            "key limits.{key}: 0 is invalid, expected at least 1"
        );
    }
    // Otherwise Initial packets from forged addresses could use up every handshake.
    ensure!(
        limits.retry_threshold < limits.max_handshakes,
        "key limits.max_handshakes: {} must exceed limits.retry_threshold, which is {}",
        limits.max_handshakes,
        limits.retry_threshold
    );
    Ok(())
}

/// The QUIC-LB key, as 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
pub struct LoadBalancerKey(#[serde(with = "hex")] pub [u8; 16]);

impl GatewayConfig {
    /// Fails if this build cannot run the gateway. Commands such as `trenza status` work regardless.
    pub fn ensure_features(&self) -> Result<()> {
        ensure!(
            self.xdp_interface.is_none() || cfg!(feature = "xdp"),
            "key xdp_interface: this program was built without the cargo feature \"xdp\""
        );
        Ok(())
    }

    /// Reads the secret with which the nodes of a cluster resume each other's TLS sessions.
    pub fn load_ticket_secret(&self) -> Result<Option<[u8; 32]>> {
        let load = |path: &PathBuf| {
            let secret = fs_err::read(path)?.try_into();
            secret.map_err(|bytes: Vec<u8>| {
                anyhow!("{} has {} bytes, expected 32", path.display(), bytes.len())
            })
        };
        let secret = self.ticket_secret_file.as_ref().map(load).transpose();
        secret.context("key ticket_secret_file")
    }
}

pub(super) fn deserialize_site<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<Site>, D::Error> {
    String::deserialize(input)?
        .parse()
        .map(Some)
        .map_err(de::Error::custom)
}

fn get_default_drain_timeout() -> u32 {
    30
}

impl Config for GatewayConfig {
    fn resolve(&mut self, directory: &Path) -> Result<()> {
        let names = self.services.iter().map(GatewayServiceConfig::name);
        super::ensure_unreserved("services.name", names.clone())?;
        ensure_unique("services.name", names)?;
        validate_limits(&self.limits)?;
        let store_directory = match &mut self.upload_store {
            Some(StoreLocation::Directory(path)) => Some(path),
            _ => None,
        };
        resolve_paths(
            directory,
            [
                ("state_directory", Some(&mut self.state_directory)),
                ("upload_store", store_directory),
                ("ticket_secret_file", self.ticket_secret_file.as_mut()),
                ("qlog_directory", self.qlog_directory.as_mut()),
            ],
        )?;
        let services = self
            .services
            .iter_mut()
            .filter_map(GatewayServiceConfig::as_direct_mut);
        super::service::resolve_socket_paths(directory, services)?;
        self.tls.resolve(directory)
    }
}

impl GatewayConfig {
    /// The addresses in `peers`, or else those that an earlier release has recorded.
    pub fn list_peers(&self) -> Vec<String> {
        match &self.peers {
            Some(peers) => peers.iter().map(ToString::to_string).collect(),
            None => StateFile::open(self.state_directory.join("nodes.json")).1,
        }
    }
}
