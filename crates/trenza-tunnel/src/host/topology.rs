//! Tells a host's uplinks from its LANs, and finds other programs' rules that concern the tunnel.

use std::collections::BTreeSet;
use std::net::IpAddr;

use ipnet::IpNet;

use super::kernel::{Address, Family, ForwardingRule, MAIN_TABLE, Route, State, Target};
use super::{HostOptions, RULE_PRIORITY_COUNT, RoutingPolicy, Uplink};

/// The priority of the rule that selects the main table.
const MAIN_RULE_PRIORITY: u32 = 32_766;
/// Link-local, multicast and broadcast destinations, which a short tunnelled prefix would otherwise capture.
const LINK_SCOPE_NETWORKS: [&str; 5] = [
    "169.254.0.0/16",
    "224.0.0.0/4",
    "255.255.255.255/32",
    "fe80::/10",
    "ff00::/8",
];

pub fn list_link_scope_networks() -> impl Iterator<Item = IpNet> {
    LINK_SCOPE_NETWORKS.iter().flat_map(|text| text.parse())
}

pub fn is_link_scope(destination: &IpNet) -> bool {
    list_link_scope_networks().any(|network| network.contains(destination))
}

pub fn is_covered(networks: &[IpNet], network: &IpNet) -> bool {
    networks.iter().any(|outer| outer.contains(network))
}

/// Whether `route` leads out of the vehicle: its interface is an uplink's or has a default route in any table.
/// One interface can also serve the LAN, so the routes inside a local network that only it has are excepted.
pub fn is_uplink_route(
    options: &HostOptions,
    policy: &RoutingPolicy,
    state: &State,
    route: &Route,
) -> bool {
    let index = route.target.get_link_index();
    let is_on_link = |address: &Address| Some(address.link_index) == index;
    let is_uplink = policy.uplinks.iter().any(|uplink| match uplink {
        Uplink::Interface(name) => state.find_link(name).map(|link| link.index) == index,
        Uplink::Address(ip) => (state.addresses.iter())
            .any(|address| is_on_link(address) && address.ip == ip.to_canonical()),
    });
    let has_default_route = index.is_some_and(|index| state.default_link_indexes.contains(&index));
    let is_lan = options.local_networks.iter().any(|network| {
        let mut addresses = state
            .addresses
            .iter()
            .filter(|address| network.contains(&address.ip));
        network.contains(&route.destination)
            && addresses.next().is_some_and(is_on_link)
            && addresses.all(is_on_link)
    });
    (is_uplink || has_default_route) && !is_lan
}

/// The kernel's name of the interface `name`. A rule can name one that does not exist yet, if that fits `IFNAMSIZ`.
pub fn find_uplink_name(state: &State, name: &str) -> Option<String> {
    let name = state.find_link(name).map_or(name, |link| &link.name);
    (name.len() < libc::IFNAMSIZ).then(|| name.to_owned())
}

/// The interfaces that are a link's or have a default route.
pub fn list_uplink_names(policy: &RoutingPolicy, state: &State) -> BTreeSet<String> {
    let ips = list_uplink_addresses(policy, state);
    let addresses = (state.addresses.iter()).filter(|address| ips.contains(&address.ip));
    let indexes = (addresses.map(|address| &address.link_index)).chain(&state.default_link_indexes);
    let names = indexes.filter_map(|index| Some(state.find_link_by_index(*index)?.name.clone()));
    BTreeSet::from_iter(
        names.chain(policy.uplinks.iter().filter_map(|uplink| match uplink {
            Uplink::Interface(name) => find_uplink_name(state, name),
            Uplink::Address(_) => None,
        })),
    )
}

pub fn list_uplink_addresses(policy: &RoutingPolicy, state: &State) -> Vec<IpAddr> {
    let mut ips = Vec::new();
    for uplink in &policy.uplinks {
        match uplink {
            Uplink::Address(ip) => ips.push(ip.to_canonical()),
            Uplink::Interface(name) => {
                let index = state.find_link(name).map(|link| link.index);
                let addresses = state
                    .addresses
                    .iter()
                    .filter(|address| Some(address.link_index) == index);
                ips.extend(addresses.map(|address| address.ip));
            }
        }
    }
    ips
}

/// The main table's routes to the networks of the host's own addresses. Routes that a DHCP server adds to other
/// networks are not among them.
pub fn list_attached_routes<'a>(
    options: &'a HostOptions,
    state: &'a State,
) -> impl Iterator<Item = &'a Route> {
    state.routes.iter().filter(move |route| {
        let Target::Link(index) = route.target else {
            return false;
        };
        let is_inside = |address: &Address| {
            address.link_index == index && route.destination.contains(&address.ip)
        };
        route.table == MAIN_TABLE
            && route.destination.prefix_len() > 0
            && (state.links.iter()).any(|link| {
                link.index == index && link.has_carrier && link.name != options.interface
            })
            && state.addresses.iter().any(is_inside)
    })
}

/// The first priority of other programs' rules that can route a packet of the tunnel before its configured rules do.
/// Those of the protocol `kernel` do not count, or else two tunnels would keep overtaking each other.
pub fn find_earlier_rule(options: &HostOptions, state: &State, family: Family) -> Option<u32> {
    let end_priority = (options.policy.as_ref()).map_or(MAIN_RULE_PRIORITY, |policy| {
        policy.priority + RULE_PRIORITY_COUNT - 1
    });
    let may_match = |rule: &ForwardingRule| {
        let mut networks = options
            .remote_networks
            .iter()
            .chain(&options.local_networks);
        (rule.destination)
            .is_none_or(|to| networks.any(|each| to.contains(each) || each.contains(&to)))
    };
    let rules = state.forwarding_rules.iter().filter(|rule| {
        rule.family == family
            && rule.priority < end_priority
            && !rule.has_kernel_protocol
            && rule.input_interface.as_ref() != Some(&options.interface)
            && may_match(rule)
    });
    rules.map(|rule| rule.priority).min()
}

/// A rule from `min_priority` on with which the operator routes the packets from the device.
pub fn find_inbound_rule<'a>(
    options: &HostOptions,
    policy: &RoutingPolicy,
    state: &'a State,
    min_priority: u32,
) -> Option<&'a ForwardingRule> {
    state.forwarding_rules.iter().find(|rule| {
        (min_priority..=policy.priority).contains(&rule.priority)
            && !rule.has_kernel_protocol
            && rule.input_interface.as_ref() == Some(&options.interface)
    })
}

/// Describes each attached network that has addresses of a remote network.
pub fn list_overlaps(options: &HostOptions, state: &State) -> Vec<String> {
    let mut overlaps = Vec::new();
    for route in list_attached_routes(options, state) {
        let link = state
            .links
            .iter()
            .find(|link| Target::Link(link.index) == route.target);
        let (local, name) = (route.destination, link.map_or("", |link| &link.name));
        let is_uplink = (options.policy.as_ref())
            .is_some_and(|policy| is_uplink_route(options, policy, state, route));
        for remote in &options.remote_networks {
            let effect = match (remote.contains(&local), local.contains(remote)) {
                (true, _) if is_uplink => format!("packets for {local} enter the tunnel"),
                (true, _) => format!("packets for {local} stay local"),
                (false, true) => format!("packets for {remote} enter the tunnel"),
                (false, false) => continue,
            };
            overlaps.push(format!(
                "the tunnelled network {remote} overlaps {local} on interface {name:?}; {effect}"
            ));
        }
    }
    overlaps
}
