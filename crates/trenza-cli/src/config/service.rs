//! The `[[services]]` tables of `gateway.toml` and `connector.toml`.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use reqwest::Url;
use serde::Deserialize;
use trenza_forward::service::{ServiceAddress, probe_unix_socket};

use super::{HostPort, Name, ServiceConfig, ensure_unique, resolve_paths, select_protocol};

/// Lets a pause of 1.5 s close nothing.
const DEFAULT_FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway needs the lower value to notice a silence. Streams fail by themselves after the upper one.
const FAILOVER_TIMEOUTS_MS: RangeInclusive<u32> = 300..=20_000;

/// A service of a connector.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "ServiceTable")]
pub struct DirectServiceConfig(pub ServiceConfig);

/// A service that a gateway reaches through connectors.
#[derive(Clone, Debug, PartialEq)]
pub struct ConnectorServiceConfig {
    pub name: Name,
    pub connectors: Vec<HostPort>,
    /// How long a connector may be silent before `realtime` TCP and all UDP flows leave it.
    pub failover_timeout: Duration,
}

impl ConnectorServiceConfig {
    pub fn new(name: Name, connectors: Vec<HostPort>) -> Self {
        Self {
            name,
            connectors,
            failover_timeout: DEFAULT_FAILOVER_TIMEOUT,
        }
    }
}

/// A service of a gateway.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "ServiceTable")]
pub enum GatewayServiceConfig {
    Direct(ServiceConfig),
    BehindConnectors(ConnectorServiceConfig),
}

impl GatewayServiceConfig {
    pub fn name(&self) -> &Name {
        match self {
            Self::Direct(config) => &config.name,
            Self::BehindConnectors(config) => &config.name,
        }
    }

    pub fn as_direct_mut(&mut self) -> Option<&mut ServiceConfig> {
        match self {
            Self::Direct(config) => Some(config),
            Self::BehindConnectors(_) => None,
        }
    }
}

/// Makes the `unix` paths of `services` relative to `directory`.
pub(super) fn resolve_socket_paths<'a>(
    directory: &Path,
    services: impl Iterator<Item = &'a mut ServiceConfig>,
) -> Result<()> {
    for service in services {
        if let ServiceAddress::Unix(path) = &mut service.address {
            resolve_paths(directory, [("services.unix", Some(&mut *path))])?;
            ensure!(
                std::os::unix::net::SocketAddr::from_pathname(&path).is_ok(),
                "key services.unix: {path:?} must have at most 107 bytes, and no NUL"
            );
        }
    }
    Ok(())
}

impl super::AnyConfig {
    /// The Unix sockets to which this user cannot connect now. Their services may start later.
    pub fn list_socket_warnings(&self) -> Vec<String> {
        let services = match self {
            Self::Agent(_) => Vec::new(),
            Self::Connector(config) => config.list_services().collect(),
            Self::Gateway(config) => {
                Vec::from_iter(config.services.iter().filter_map(|each| match each {
                    GatewayServiceConfig::Direct(config) => Some(config),
                    GatewayServiceConfig::BehindConnectors(_) => None,
                }))
            }
        };
        Vec::from_iter(services.into_iter().filter_map(|service| {
            let ServiceAddress::Unix(path) = &service.address else {
                return None;
            };
            let error = probe_unix_socket(path).err()?;
            Some(format!(
                "key services.unix: cannot connect to {}: {error}",
                path.display()
            ))
        }))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceTable {
    name: Name,
    tcp: Option<HostPort>,
    udp: Option<HostPort>,
    unix: Option<PathBuf>,
    reply_timeout_ms: Option<NonZeroU32>,
    connectors: Option<Vec<HostPort>>,
    failover_timeout_ms: Option<u32>,
    #[serde(default)]
    proxy_protocol: bool,
    #[serde(default)]
    source_addresses: Vec<IpAddr>,
    health_check: Option<HttpUrl>,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct HttpUrl(Url);

impl TryFrom<String> for HttpUrl {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        match Url::parse(&text) {
            Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(Self(url)),
            _ => bail!(
                "{text:?} must be an http or https URL, such as \"http://127.0.0.1:8080/ready\""
            ),
        }
    }
}

impl ServiceTable {
    fn parse_reply_timeout(&self) -> Result<Option<Duration>> {
        let Some(value) = self.reply_timeout_ms else {
            return Ok(None);
        };
        ensure!(
            self.udp.is_some(),
            "reply_timeout_ms = {value} needs the key udp"
        );
        Ok(Some(Duration::from_millis(value.get().into())))
    }

    fn parse_failover_timeout(&self) -> Result<Duration> {
        let Some(value) = self.failover_timeout_ms else {
            return Ok(DEFAULT_FAILOVER_TIMEOUT);
        };
        ensure!(
            self.connectors.is_some(),
            "failover_timeout_ms = {value} needs the key connectors, in gateway.toml"
        );
        let (min, max) = FAILOVER_TIMEOUTS_MS.into_inner();
        ensure!(
            FAILOVER_TIMEOUTS_MS.contains(&value),
            "failover_timeout_ms = {value} must be from {min} to {max}"
        );
        Ok(Duration::from_millis(value.into()))
    }

    /// `address_keys` names the alternative keys in an error.
    fn into_direct(self, address_keys: &str) -> Result<ServiceConfig> {
        let reply_timeout = self.parse_reply_timeout()?;
        self.parse_failover_timeout()?;
        ensure!(
            self.tcp.is_none() || self.unix.is_none(),
            "exactly one of {address_keys} must be set"
        );
        ensure!(
            self.unix.is_none() || self.source_addresses.is_empty(),
            "source_addresses needs the key tcp or udp, and not unix"
        );
        let [tcp, udp] = [self.tcp, self.udp].map(|address| address.map(ServiceAddress::Network));
        let (protocol, address) = select_protocol(
            tcp.or(self.unix.map(ServiceAddress::Unix)),
            udp,
            address_keys,
        )?;
        Ok(ServiceConfig {
            name: self.name,
            protocol,
            address,
            reply_timeout,
            proxy_protocol: self.proxy_protocol,
            source_addresses: self.source_addresses,
            health_check: self.health_check.map(|url| url.0),
        })
    }
}

impl TryFrom<ServiceTable> for DirectServiceConfig {
    type Error = anyhow::Error;

    fn try_from(table: ServiceTable) -> Result<Self> {
        ensure!(
            table.connectors.is_none(),
            "service \"{}\" has the key connectors, which only a gateway's services may have",
            table.name
        );
        table.into_direct("tcp, udp and unix").map(Self)
    }
}

impl TryFrom<ServiceTable> for GatewayServiceConfig {
    type Error = anyhow::Error;

    fn try_from(table: ServiceTable) -> Result<Self> {
        table.parse_reply_timeout()?;
        let failover_timeout = table.parse_failover_timeout()?;
        let address_keys = "tcp, udp, unix and connectors";
        let Some(connectors) = table.connectors else {
            return table.into_direct(address_keys).map(Self::Direct);
        };
        if table.tcp.is_some() || table.udp.is_some() || table.unix.is_some() {
            bail!("exactly one of {address_keys} must be set");
        }
        ensure!(
            !connectors.is_empty(),
            "connectors = [] must name at least one connector"
        );
        ensure_unique("connectors", &connectors)?;
        ensure!(
            !table.proxy_protocol,
            "with connectors, proxy_protocol = true belongs in connector.toml"
        );
        ensure!(
            table.source_addresses.is_empty(),
            "with connectors, source_addresses belongs in connector.toml"
        );
        ensure!(
            table.health_check.is_none(),
            "with connectors, health_check belongs in connector.toml"
        );
        let name = table.name;
        Ok(Self::BehindConnectors(ConnectorServiceConfig {
            name,
            connectors,
            failover_timeout,
        }))
    }
}
