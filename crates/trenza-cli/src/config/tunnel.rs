//! The `[tunnel]` table of each role.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use trenza_pki::parse_network;
use trenza_tunnel::host::RULE_PRIORITY_COUNT;
use trenza_tunnel::{
    FlowPattern, HubOptions, IpNet, MAX_HUB_COUNT, Protocol, Rule, VehicleOptions,
};
use trenza_wire::values::{ClassName, HostPort};

use super::ensure_unique;

/// Each packet is compared with a list's entries in turn.
const MAX_LIST_LENGTH: usize = 256;
/// `IFNAMSIZ` without the terminator.
const MAX_INTERFACE_LENGTH: usize = 15;
/// The priority of the rule that selects the main table.
const MAIN_RULE_PRIORITY: u32 = 32_766;

/// An agent's `[tunnel]`.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(from = "AgentTable")]
pub struct AgentTunnel {
    pub options: VehicleOptions,
    pub interface: InterfaceName,
    pub routing_table: u32,
    pub rule_priority: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AgentTable {
    routes: Networks,
    #[serde(default)]
    interface: InterfaceName,
    routing_table: Option<u32>,
    rule_priority: Option<u32>,
    #[serde(default)]
    rules: Vec<RuleEntry>,
    #[serde(default)]
    inbound: Vec<InboundEntry>,
}

impl From<AgentTable> for AgentTunnel {
    fn from(table: AgentTable) -> Self {
        Self {
            options: VehicleOptions {
                routes: table.routes.0,
                rules: table.rules.into_iter().map(|entry| entry.0).collect(),
                inbound: table.inbound.into_iter().map(|entry| entry.0).collect(),
            },
            interface: table.interface,
            routing_table: table.routing_table.unwrap_or(Self::DEFAULT_ROUTING_TABLE),
            rule_priority: table.rule_priority.unwrap_or(Self::DEFAULT_RULE_PRIORITY),
        }
    }
}

impl AgentTunnel {
    pub const DEFAULT_ROUTING_TABLE: u32 = 7470;
    /// Before the rules of multi-WAN managers: those of OpenWrt's mwan3 begin at 1001.
    pub const DEFAULT_RULE_PRIORITY: u32 = 747;
    pub const RULE_PRIORITIES: RangeInclusive<u32> = 1..=MAIN_RULE_PRIORITY - RULE_PRIORITY_COUNT;

    /// Whether `table` is none of the kernel's.
    pub fn is_valid_table(table: u32) -> bool {
        !matches!(table, 0 | 252..=255)
    }

    /// `carries_class` tells whether any link may carry a class.
    pub(super) fn validate(&self, carries_class: impl Fn(ClassName) -> bool) -> Result<()> {
        let VehicleOptions { rules, inbound, .. } = &self.options;
        for (key, length) in [("rules", rules.len()), ("inbound", inbound.len())] {
            ensure!(
                length <= MAX_LIST_LENGTH,
                "key tunnel.{key}: there are {length} entries, expected at most {MAX_LIST_LENGTH}"
            );
        }
        for class in ClassName::list_all()
            .into_iter()
            .filter(|class| !carries_class(*class))
        {
            if let Some(index) = rules.iter().position(|rule| rule.class == class.into()) {
                bail!("key tunnel.rules[{index}].class: no link carries \"{class}\"");
            }
        }
        ensure!(
            carries_class(ClassName::Standard)
                || rules
                    .iter()
                    .any(|rule| rule.pattern == FlowPattern::default()),
            "key tunnel.rules: no link carries the default class \"standard\"; end with a rule that has only a class"
        );
        ensure!(
            Self::is_valid_table(self.routing_table),
            "key tunnel.routing_table: {} is reserved for the kernel",
            self.routing_table
        );
        let max_priority = *Self::RULE_PRIORITIES.end();
        ensure!(
            Self::RULE_PRIORITIES.contains(&self.rule_priority),
            "key tunnel.rule_priority: {} is invalid, expected 1 to {max_priority}",
            self.rule_priority
        );
        Ok(())
    }
}

/// A gateway's `[tunnel]`.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct GatewayTunnel {
    #[serde(deserialize_with = "deserialize_connectors")]
    pub connectors: Vec<HostPort>,
}

fn deserialize_connectors<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<HostPort>, D::Error> {
    let connectors = Vec::<HostPort>::deserialize(deserializer)?;
    let validate = || {
        ensure!(
            (1..=MAX_HUB_COUNT).contains(&connectors.len()),
            "{:?} must name 1 to {MAX_HUB_COUNT} connectors",
            Vec::from_iter(connectors.iter().map(HostPort::as_str))
        );
        ensure_unique("connectors", &connectors)
    };
    validate().map_err(serde::de::Error::custom)?;
    Ok(connectors)
}

/// A connector's `[tunnel]`.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "ConnectorTable")]
pub struct ConnectorTunnel {
    pub options: HubOptions,
    pub interface: InterfaceName,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConnectorTable {
    routes: Networks,
    vehicle_networks: Networks,
    #[serde(default)]
    interface: InterfaceName,
}

impl TryFrom<ConnectorTable> for ConnectorTunnel {
    type Error = anyhow::Error;

    fn try_from(table: ConnectorTable) -> Result<Self> {
        let (routes, vehicle_networks) = (table.routes.0, table.vehicle_networks.0);
        for route in &routes {
            if let Some(network) = vehicle_networks
                .iter()
                .find(|network| network.contains(route))
            {
                bail!(
                    "routes has \"{route}\", which lies in \"{network}\" of vehicle_networks, so no vehicle can reach it"
                );
            }
        }
        Ok(Self {
            options: HubOptions {
                routes,
                vehicle_networks,
            },
            interface: table.interface,
        })
    }
}

/// The name of a TUN device.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub struct InterfaceName(pub String);

impl Default for InterfaceName {
    fn default() -> Self {
        Self("trenza0".into())
    }
}

impl TryFrom<String> for InterfaceName {
    type Error = anyhow::Error;

    fn try_from(name: String) -> Result<Self> {
        ensure!(
            name.len() <= MAX_INTERFACE_LENGTH
                && name.starts_with(|first: char| first.is_ascii_alphanumeric())
                && (name.bytes())
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)),
            "{name:?} must have 1 to {MAX_INTERFACE_LENGTH} ASCII letters, digits, '-', '_' or '.', and start with a \
             letter or digit"
        );
        Ok(Self(name))
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Network(IpNet);

impl TryFrom<String> for Network {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let network = parse_network(&text)?;
        // No packet has such an address, so as a route it would leave the IPv4 network unencrypted.
        if let IpNet::V6(network) = network
            && let Some(address) = network.addr().to_ipv4_mapped()
        {
            let prefix_length = 32 - (128 - network.prefix_len());
            bail!(
                "{text:?} is IPv4-mapped and matches no packet; write \"{address}/{prefix_length}\""
            );
        }
        Ok(Self(network))
    }
}

#[derive(Deserialize)]
#[serde(try_from = "Vec<Network>")]
struct Networks(Vec<IpNet>);

impl TryFrom<Vec<Network>> for Networks {
    type Error = anyhow::Error;

    fn try_from(networks: Vec<Network>) -> Result<Self> {
        let networks = Vec::from_iter(networks.into_iter().map(|network| network.0));
        ensure!(!networks.is_empty(), "[] must name at least one network");
        ensure!(
            networks.len() <= MAX_LIST_LENGTH,
            "there are {} networks, expected at most {MAX_LIST_LENGTH}",
            networks.len()
        );
        for (index, network) in networks.iter().enumerate() {
            ensure!(
                !networks[..index].contains(network),
                "\"{network}\" is repeated"
            );
        }
        Ok(Self(networks))
    }
}

#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
struct PortRange(RangeInclusive<u16>);

impl TryFrom<toml::Value> for PortRange {
    type Error = anyhow::Error;

    fn try_from(value: toml::Value) -> Result<Self> {
        let text = value
            .as_str()
            .map_or_else(|| value.to_string(), str::to_owned);
        let (first, last) = text.split_once('-').unwrap_or((&text, &text));
        match (first.parse(), last.parse()) {
            (Ok(first @ 1..), Ok(last)) if first <= last => Ok(Self(first..=last)),
            _ => bail!(
                "{value} must be a port from 1 to 65535, or an ascending range such as \"10000-20000\""
            ),
        }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "i64")]
struct Dscp(u8);

impl TryFrom<i64> for Dscp {
    type Error = anyhow::Error;

    fn try_from(value: i64) -> Result<Self> {
        ensure!(
            (0..64).contains(&value),
            "{value} is invalid, expected 0 to 63"
        );
        Ok(Self(value as u8))
    }
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum ProtocolName {
    Tcp,
    Udp,
    Icmp,
}

/// An entry of `rules` or of `inbound`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PatternTable {
    protocol: Option<ProtocolName>,
    local_address: Option<Network>,
    local_port: Option<PortRange>,
    remote_address: Option<Network>,
    remote_port: Option<PortRange>,
    dscp: Option<Dscp>,
    class: Option<ClassName>,
}

impl PatternTable {
    /// Fails if no packet could match.
    fn into_pattern(self) -> Result<FlowPattern> {
        ensure!(
            self.protocol != Some(ProtocolName::Icmp)
                || (self.local_port.is_none() && self.remote_port.is_none()),
            "protocol = \"icmp\" excludes local_port and remote_port"
        );
        if let (Some(Network(local)), Some(Network(remote))) =
            (&self.local_address, &self.remote_address)
        {
            ensure!(
                local.addr().is_ipv4() == remote.addr().is_ipv4(),
                "local_address = \"{local}\" and remote_address = \"{remote}\" differ in their IP version"
            );
        }
        Ok(FlowPattern {
            protocol: self.protocol.map(|name| match name {
                ProtocolName::Tcp => Protocol::Tcp,
                ProtocolName::Udp => Protocol::Udp,
                ProtocolName::Icmp => Protocol::Icmp,
            }),
            local_address: self.local_address.map(|network| network.0),
            local_port: self.local_port.map(|range| range.0),
            remote_address: self.remote_address.map(|network| network.0),
            remote_port: self.remote_port.map(|range| range.0),
            dscp: self.dscp.map(|dscp| dscp.0),
        })
    }
}

#[derive(Deserialize)]
#[serde(try_from = "PatternTable")]
struct RuleEntry(Rule);

impl TryFrom<PatternTable> for RuleEntry {
    type Error = anyhow::Error;

    fn try_from(table: PatternTable) -> Result<Self> {
        let Some(class) = table.class.map(Into::into) else {
            bail!("missing field `class`");
        };
        Ok(Self(Rule {
            pattern: table.into_pattern()?,
            class,
        }))
    }
}

#[derive(Deserialize)]
#[serde(try_from = "PatternTable")]
struct InboundEntry(FlowPattern);

impl TryFrom<PatternTable> for InboundEntry {
    type Error = anyhow::Error;

    fn try_from(table: PatternTable) -> Result<Self> {
        if let Some(class) = table.class {
            bail!("class = \"{class}\" belongs in tunnel.rules");
        }
        table.into_pattern().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::AnyConfig;

    const AGENT: &str = r#"gateways = ["127.0.0.1:4433"]
server_name = "gateway.test"
links = [{ name = "a", interface = "wwan0", classes = ["realtime", "standard"] }]
[tunnel]
routes = ["10.20.0.0/24", "fd00:20::/64"]
interface = "trenza1"
rule_priority = 100
routing_table = 200
[[tunnel.rules]]
remote_port = "10000-20000"
dscp = 46
class = "realtime"
[[tunnel.inbound]]
protocol = "tcp"
local_port = 22
local_address = "10.64.0.18"
remote_address = "10.20.0.0/25"
"#;
    const GATEWAY: &str = r#"listen = "127.0.0.1:4433"
node_id = 1
tunnel = { connectors = ["a:1", "b:1", "c:1", "d:1"] }
"#;
    const CONNECTOR: &str = r#"listen = "127.0.0.1:4434"
tunnel = { routes = ["10.0.0.0/8"], vehicle_networks = ["10.64.0.0/10"] }
"#;

    fn load_text(text: &str) -> Result<AnyConfig> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("node.toml");
        let common =
            "state_directory = 's'\ntls = { ca = 'a', certificate = 'b', private_key = 'c' }";
        std::fs::write(&path, format!("{common}\n{text}"))?;
        AnyConfig::load(&path)
    }

    #[test]
    fn each_role_has_a_table() {
        load_text(GATEWAY).unwrap();
        load_text(CONNECTOR).unwrap();
        let AnyConfig::Agent(config) = load_text(AGENT).unwrap() else {
            panic!("expected an agent's configuration");
        };
        let options = config.tunnel.unwrap().options;
        assert_eq!(options.rules[0].pattern.remote_port, Some(10_000..=20_000));
        let expected = FlowPattern {
            protocol: Some(Protocol::Tcp),
            local_address: "10.64.0.18/32".parse().ok(),
            local_port: Some(22..=22),
            remote_address: "10.20.0.0/25".parse().ok(),
            ..FlowPattern::default()
        };
        assert_eq!(options.inbound, [expected]);
    }

    #[test]
    fn errors_name_the_file_the_key_and_the_value() {
        for (text, original, replacement, key) in [
            (AGENT, "10.20.0.0/24", "10.20.0.1/24", "tunnel.routes[0]"),
            (AGENT, "fd00:20::/64", "10.20.0.0/24", "tunnel.routes"),
            (
                AGENT,
                "10.20.0.0/24",
                "::ffff:10.20.0.0/120",
                "write \"10.20.0.0/24\"",
            ),
            (
                AGENT,
                "10.20.0.0/24",
                "::ffff:0:0/96",
                "write \"0.0.0.0/0\"",
            ),
            (
                AGENT,
                "10.64.0.18",
                "::ffff:10.64.0.18",
                "tunnel.inbound[0].local_address",
            ),
            (
                AGENT,
                r#"["10.20.0.0/24", "fd00:20::/64"]"#,
                "[]",
                "tunnel.routes",
            ),
            (AGENT, "trenza1", "trenza%d", "tunnel.interface"),
            (AGENT, "trenza1", "wwan0", "tunnel.interface"),
            (AGENT, "= 100", "= 32762", "tunnel.rule_priority"),
            (AGENT, "= 200", "= 254", "tunnel.routing_table"),
            (
                AGENT,
                "10000-20000",
                "20000-10000",
                "tunnel.rules[0].remote_port",
            ),
            (AGENT, "= 46", "= 64", "tunnel.rules[0].dscp"),
            (
                AGENT,
                "= \"realtime\"",
                "= \"video\"",
                "tunnel.rules[0].class",
            ),
            (AGENT, "= 22", "= 65536", "tunnel.inbound[0].local_port"),
            (AGENT, "\"tcp\"", "\"icmp\"", "tunnel.inbound[0]"),
            (AGENT, "\"tcp\"", "\"sctp\"", "tunnel.inbound[0].protocol"),
            (AGENT, "10.64.0.18", "fd00::1", "tunnel.inbound[0]"),
            (
                AGENT,
                "local_port = 22",
                "class = \"bulk\"",
                "tunnel.inbound[0]",
            ),
            (AGENT, "local_port", "localport", "tunnel.inbound[0]"),
            (GATEWAY, "\"d:1\"", "\"d:1\", \"e:1\"", "tunnel.connectors"),
            (GATEWAY, "d:1", "a:1", "tunnel.connectors"),
            (CONNECTOR, "10.0.0.0/8", "10.64.0.0/24", "routes"),
            (CONNECTOR, "/10", "/33", "tunnel.vehicle_networks[0]"),
        ] {
            let error = load_text(&text.replace(original, replacement)).unwrap_err();
            let message = format!("{error:#}");
            for expected in ["node.toml", key, replacement.trim_start_matches("= ")] {
                assert!(message.contains(expected), "no {expected:?} in {message}");
            }
        }
    }
}
