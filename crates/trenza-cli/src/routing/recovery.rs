//! Reads a tunnel's networks from an invalid configuration, so that a mistake elsewhere in it exposes no packet.

use std::path::Path;

use serde::Deserialize;
use toml::Value;
use trenza_pki::parse_network;
use trenza_tunnel::host::{HostOptions, RoutingPolicy, Uplink};

use super::read_networks;
use crate::config::{AgentTunnel, InterfaceName, TlsFiles};

/// Each one costs a pass over the file.
const MAX_ERROR_COUNT: usize = 100;

/// Takes each value that is valid by itself, and the default of any other. `None` if no network can be read.
pub fn recover_options(path: &Path) -> Option<HostOptions> {
    let root = parse_valid_lines(String::from_utf8_lossy(&fs_err::read(path).ok()?).into_owned())?;
    let tunnel = root.get("tunnel")?;
    let is_connector = tunnel.get("vehicle_networks").is_some();
    let networks = tunnel.get(if is_connector {
        "vehicle_networks"
    } else {
        "routes"
    })?;
    let texts = (networks
        .as_array()
        .map_or(std::slice::from_ref(networks), Vec::as_slice))
    .iter();
    let parse_text = |text: &str| {
        parse_network(text)
            .ok()
            .or_else(|| Some(text.parse::<ipnet::IpNet>().ok()?.trunc()))
    };
    let remote_networks = Vec::from_iter(texts.filter_map(|text| parse_text(text.as_str()?)));
    let interface: InterfaceName = read_value(tunnel, "interface").unwrap_or_default();
    let links = root
        .get("links")
        .and_then(Value::as_array)
        .into_iter()
        .flatten();
    let uplinks = links.filter_map(|link| {
        (read_value(link, "address").map(Uplink::Address))
            .or_else(|| read_value(link, "interface").map(Uplink::Interface))
    });
    let policy = RoutingPolicy {
        table: (read_value(tunnel, "routing_table")
            .filter(|table| AgentTunnel::is_valid_table(*table)))
        .unwrap_or(AgentTunnel::DEFAULT_ROUTING_TABLE),
        priority: (read_value(tunnel, "rule_priority")
            .filter(|each| AgentTunnel::RULE_PRIORITIES.contains(each)))
        .unwrap_or(AgentTunnel::DEFAULT_RULE_PRIORITY),
        uplinks: uplinks.collect(),
        gateway_ports: Default::default(),
        user_id: rustix::process::geteuid().as_raw(),
    };
    (!remote_networks.is_empty()).then(|| HostOptions {
        interface: interface.0,
        remote_networks,
        // The operator must still reach the router from its LAN.
        local_networks: (read_local_networks(&root, path).filter(|_| !is_connector))
            .unwrap_or_default(),
        policy: (!is_connector).then_some(policy),
    })
}

/// Removes the line of each error of syntax.
fn parse_valid_lines(mut text: String) -> Option<Value> {
    for _ in 0..MAX_ERROR_COUNT {
        let offset = match text.parse::<toml::Table>() {
            Ok(table) => return Some(table.into()),
            Err(error) => text.floor_char_boundary(error.span()?.start),
        };
        let start = text[..offset].rfind('\n').map_or(0, |index| index + 1);
        let end = (text[offset..].find('\n')).map_or(text.len(), |index| offset + index);
        text.replace_range(start..end, "");
    }
    None
}

fn read_value<T: for<'a> Deserialize<'a>>(table: &Value, key: &str) -> Option<T> {
    table.get(key)?.clone().try_into().ok()
}

fn read_local_networks(root: &Value, path: &Path) -> Option<Vec<ipnet::IpNet>> {
    let (directory, tls) = (path.parent()?, root.get("tls")?);
    let read_path = |table, key| Some(directory.join(read_value::<String>(table, key)?));
    let files = TlsFiles {
        ca: read_path(tls, "ca")?,
        certificate: read_path(tls, "certificate")?,
        private_key: read_path(tls, "private_key")?,
        revocation_list: None,
    };
    let state_directory = read_path(root, "state_directory").unwrap_or_default();
    read_networks(&files.to_credential_files(), &state_directory).ok()
}
