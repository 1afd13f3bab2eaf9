//! The `[[services]]` tables of `gateway.toml` and `connector.toml`.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use reqwest::Url;
use serde::Deserialize;

use super::{HostPort, Name, ServiceConfig, ensure_unique, select_protocol};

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
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceTable {
    name: Name,
    tcp: Option<HostPort>,
    udp: Option<HostPort>,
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
        let (protocol, address) = select_protocol(self.tcp, self.udp, address_keys)?;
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
        table.into_direct("tcp and udp").map(Self)
    }
}

impl TryFrom<ServiceTable> for GatewayServiceConfig {
    type Error = anyhow::Error;

    fn try_from(table: ServiceTable) -> Result<Self> {
        table.parse_reply_timeout()?;
        let failover_timeout = table.parse_failover_timeout()?;
        let address_keys = "tcp, udp and connectors";
        let Some(connectors) = table.connectors else {
            return table.into_direct(address_keys).map(Self::Direct);
        };
        if table.tcp.is_some() || table.udp.is_some() {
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
