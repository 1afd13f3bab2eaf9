//! `agent.toml`.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use rustls::pki_types::ServerName;
use serde::Deserialize;
use trenza::resumable::Hedging;
use trenza_upload::{NamePattern, OwnDirectories, SpoolOptions};

use super::{
    AgentTunnel, ClassName, Config, HostPort, Name, Protocol, TlsFiles, ensure_unique, read_toml,
    resolve_paths, select_protocol,
};

const MAX_LINK_COUNT: usize = 16;
/// `ALTIFNAMSIZ` without the terminator.
const MAX_INTERFACE_NAME_LENGTH: usize = 127;
const DEFAULT_DEADLINE_MS: u32 = 3000;
/// Covers a failover to a satellite link: the stall, the growth of its window, and the repair of
/// several losses (journal/udp-forwarding.md).
const DEFAULT_MAX_EXTENSION_MS: u32 = 7000;

/// The vehicle agent's configuration.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    /// The file that this was loaded from.
    #[serde(skip)]
    pub path: PathBuf,
    pub gateways: Vec<HostPort>,
    pub server_name: String,
    pub state_directory: PathBuf,
    pub spool_directory: Option<PathBuf>,
    #[serde(default)]
    pub spool_ignore_patterns: Vec<NamePattern>,
    /// How long a saved file stays in the spool's `.trenza-sent`.
    #[serde(default = "get_default_spool_retention_s")]
    pub spool_retention_s: u32,
    pub metrics_listen: Option<SocketAddr>,
    pub qlog_directory: Option<PathBuf>,
    /// Selects `CongestionAlgorithm::Competitive`, which triples an upload's share beside TCP. It is off
    /// because it can fill the modem's queue in front of the feed. Use it on an agent that carries no feed
    /// (journal/crowded-cell.md).
    #[serde(default)]
    pub compete_with_tcp: bool,
    pub tls: TlsFiles,
    pub links: Vec<LinkConfig>,
    #[serde(default)]
    pub forwards: Vec<ForwardConfig>,
    pub tunnel: Option<AgentTunnel>,
}

/// Far longer than an `open` takes, yet short, because the files are patient data.
fn get_default_spool_retention_s() -> u32 {
    300
}

impl Config for AgentConfig {
    fn load(path: &Path) -> Result<Self> {
        let mut config = Self {
            path: path.to_owned(),
            ..read_toml(path)?
        };
        let result = config.resolve(path.parent().unwrap_or(Path::new("")));
        result.with_context(|| path.display().to_string())?;
        Ok(config)
    }

    fn resolve(&mut self, directory: &Path) -> Result<()> {
        ensure!(
            !self.gateways.is_empty(),
            "key gateways: [] must name at least one gateway"
        );
        ensure_unique("gateways", &self.gateways)?;
        ensure!(
            ServerName::try_from(self.server_name.as_str()).is_ok(),
            "key server_name: {:?} is not a DNS name",
            self.server_name
        );
        ensure!(
            (1..=MAX_LINK_COUNT).contains(&self.links.len()),
            "key links: there are {} links, expected 1 to {MAX_LINK_COUNT}",
            self.links.len()
        );
        ensure_unique("links.name", self.links.iter().map(|link| &link.name))?;
        for (index, link) in self.links.iter().enumerate() {
            link.validate(index)?;
            ensure!(
                link.cost.is_some() || self.links.iter().all(|other| other.cost.is_none()),
                "key links[{index}].cost: link \"{}\" has none; set it on all links or on none",
                link.name
            );
        }
        self.validate_forwards()?;
        if let Some(tunnel) = &self.tunnel {
            tunnel.validate(|class| self.carries_class(class))?;
            let name = &tunnel.interface.0;
            ensure!(
                !(self.links.iter()).any(|link| link.interface.as_ref() == Some(name)),
                "key tunnel.interface: {name:?} is the interface of a link"
            );
        }
        resolve_paths(
            directory,
            [
                ("state_directory", Some(&mut self.state_directory)),
                ("spool_directory", self.spool_directory.as_mut()),
                ("qlog_directory", self.qlog_directory.as_mut()),
            ],
        )?;
        self.tls.resolve(directory)?;
        let spool_directory = self.spool_directory.as_deref();
        spool_directory.map_or(Ok(()), |path| {
            self.build_spool_options(path).own_directories.validate()
        })
    }
}

impl AgentConfig {
    /// This configuration with the values of `file` that need no restart.
    pub fn merge_reloaded_keys(&self, file: Self) -> Self {
        let mut merged = Self {
            gateways: file.gateways,
            links: file.links,
            forwards: file.forwards,
            ..self.clone()
        };
        if let Some((tunnel, new)) = merged.tunnel.as_mut().zip(file.tunnel) {
            tunnel.options = new.options;
        }
        merged
    }

    /// Whether any link may carry `class`.
    pub fn carries_class(&self, class: ClassName) -> bool {
        self.links.iter().any(|link| link.classes.contains(&class))
    }

    fn validate_forwards(&self) -> Result<()> {
        let names = self.forwards.iter().map(|forward| &forward.service);
        super::ensure_unreserved("forwards.service", names)?;
        for (index, forward) in self.forwards.iter().enumerate() {
            ensure!(
                self.carries_class(forward.class),
                "key forwards[{index}].class: no link carries \"{}\"",
                forward.class
            );
        }
        ensure!(
            self.spool_directory.is_none() || self.carries_class(ClassName::Bulk),
            "key spool_directory: uploads need a link that carries \"bulk\""
        );
        for (protocol, key) in [(Protocol::Tcp, "tcp_listen"), (Protocol::Udp, "udp_listen")] {
            let forwards = self.forwards.iter();
            let addresses = forwards
                .filter(|forward| forward.protocol == protocol && forward.listen.port() != 0)
                .map(|forward| forward.listen);
            let key = format!("forwards.{key}");
            ensure_unique(&key, addresses.clone())?;
            for (index, address) in addresses.clone().enumerate() {
                ensure_no_overlap(&key, address, addresses.clone().take(index))?;
            }
            if let (Protocol::Tcp, Some(address)) = (protocol, self.metrics_listen) {
                ensure_no_overlap("metrics_listen", address, addresses)?;
            }
        }
        Ok(())
    }
}

/// Fails if no host can bind `address` beside one of `others`. Across IP versions, that depends on the host.
fn ensure_no_overlap(
    key: &str,
    address: SocketAddr,
    others: impl Iterator<Item = SocketAddr>,
) -> Result<()> {
    for other in others.filter(|other| other.port() == address.port()) {
        let has_wildcard = address.ip().is_unspecified() || other.ip().is_unspecified();
        ensure!(
            address != other && !(has_wildcard && address.is_ipv4() == other.is_ipv4()),
            "key {key}: \"{address}\" overlaps a forward's address \"{other}\""
        );
    }
    Ok(())
}

/// A `[[links]]` table.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct LinkConfig {
    pub name: Name,
    pub address: Option<IpAddr>,
    pub interface: Option<String>,
    #[serde(default)]
    pub backup: bool,
    /// Whether the fleet view calls the vehicle healthy without this link.
    #[serde(default)]
    pub optional: bool,
    #[serde(default = "ClassName::list_all")]
    pub classes: Vec<ClassName>,
    /// In any unit, since only the order of the links' costs matters.
    pub cost: Option<f64>,
    monthly_limit: Option<ByteSize>,
    #[serde(default = "get_default_billing_day")]
    pub billing_day: u8,
}

fn get_default_billing_day() -> u8 {
    1
}

impl LinkConfig {
    pub fn get_limit_bytes(&self) -> Option<u64> {
        self.monthly_limit.map(|limit| limit.as_u64())
    }

    fn validate(&self, index: usize) -> Result<()> {
        match (&self.address, &self.interface) {
            (Some(_), None) => {}
            (None, Some(interface)) => ensure!(
                (1..=MAX_INTERFACE_NAME_LENGTH).contains(&interface.len()),
                "key links[{index}].interface: {interface:?} must have 1 to \
                 {MAX_INTERFACE_NAME_LENGTH} bytes"
            ),
            _ => bail!(
                "key links[{index}]: link \"{}\" must have exactly one of address and interface",
                self.name
            ),
        }
        ensure!(
            !self.classes.is_empty(),
            "key links[{index}].classes: [] must name at least one class"
        );
        if let Some(cost) = self.cost {
            ensure!(
                cost.is_finite() && cost >= 0.0,
                "key links[{index}].cost: {cost} must be a finite number of at least 0"
            );
        }
        ensure!(
            (1..=31).contains(&self.billing_day),
            "key links[{index}].billing_day: {} must be 1 to 31",
            self.billing_day
        );
        Ok(())
    }
}

/// A `[[forwards]]` table.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "ForwardTable")]
pub struct ForwardConfig {
    pub service: Name,
    pub protocol: Protocol,
    pub listen: SocketAddr,
    pub class: ClassName,
    /// For how long a UDP datagram is retransmitted.
    pub deadline_ms: u32,
    /// The most that stalls add to `deadline_ms`.
    pub max_extension_ms: u32,
    pub hedging: Hedging,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ForwardTable {
    service: Name,
    tcp_listen: Option<SocketAddr>,
    udp_listen: Option<SocketAddr>,
    #[serde(default)]
    class: ClassName,
    deadline_ms: Option<NonZeroU32>,
    #[serde(default, with = "HedgingName")]
    hedging: Hedging,
}

#[derive(Deserialize)]
#[serde(remote = "Hedging", rename_all = "lowercase")]
enum HedgingName {
    Off,
    Delayed,
    Permanent,
}

impl TryFrom<ForwardTable> for ForwardConfig {
    type Error = anyhow::Error;

    fn try_from(table: ForwardTable) -> Result<Self> {
        let keys = "tcp_listen and udp_listen";
        let (protocol, listen) = select_protocol(table.tcp_listen, table.udp_listen, keys)?;
        ensure!(
            table.class == ClassName::Realtime || table.hedging != Hedging::Permanent,
            "hedging = \"permanent\" requires class = \"realtime\""
        );
        let (deadline_ms, max_extension_ms) = match (table.deadline_ms, protocol) {
            (None, _) => (DEFAULT_DEADLINE_MS, DEFAULT_MAX_EXTENSION_MS),
            (Some(value), Protocol::Udp) => (value.get(), 0),
            (Some(value), Protocol::Tcp) => bail!("deadline_ms = {value} requires udp_listen"),
        };
        Ok(Self {
            service: table.service,
            protocol,
            listen,
            class: table.class,
            deadline_ms,
            max_extension_ms,
            hedging: table.hedging,
        })
    }
}

impl AgentConfig {
    pub fn build_spool_options(&self, spool_directory: &Path) -> SpoolOptions {
        let tls = &self.tls;
        let tls_paths = [&tls.ca, &tls.certificate, &tls.private_key].into_iter();
        SpoolOptions {
            path: spool_directory.to_owned(),
            state_directory: self.state_directory.clone(),
            retention_duration: Duration::from_secs(self.spool_retention_s.into()),
            ignore_patterns: self.spool_ignore_patterns.clone(),
            own_directories: OwnDirectories {
                spool_directory: spool_directory.to_owned(),
                config_path: self.path.clone(),
                state_directory: self.state_directory.clone(),
                tls_paths: tls_paths.chain(&tls.revocation_list).cloned().collect(),
            },
        }
    }
}
