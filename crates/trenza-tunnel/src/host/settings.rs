//! Names the kernel's settings that keep packets from the tunnel. It changes none.

use std::collections::BTreeSet;

use ipnet::IpNet;

use super::kernel::{Family, State};
use super::topology::find_earlier_rule;
use super::{HostOptions, RULE_PRIORITY_COUNT};

pub fn list_problems(options: &HostOptions, state: &State) -> Vec<String> {
    let mut problems = Vec::new();
    // A device that does not exist yet will get the default settings.
    let device = state
        .find_link(&options.interface)
        .map_or("default", |link| &link.name);
    for family in BTreeSet::from_iter(options.remote_networks.iter().map(Family::from)) {
        let (name, is_forwarding) = match family {
            Family::Ipv4 => (
                "net.ipv4.ip_forward",
                is_set("ipv4/ip_forward") || is_set(&format!("ipv4/conf/{device}/forwarding")),
            ),
            Family::Ipv6 => (
                "net.ipv6.conf.all.forwarding",
                is_set("ipv6/conf/all/forwarding"),
            ),
        };
        let needs_forwarding = |network: &&IpNet| {
            Family::from(*network) == family && !is_own_address(options, state, network)
        };
        if let (false, Some(network)) = (
            is_forwarding,
            options.local_networks.iter().find(needs_forwarding),
        ) {
            problems.push(format!("{name} is 0, so forwarding is off, and other hosts in {network} cannot use the tunnel"));
        }
        if options.policy.is_some() && !options.local_networks.is_empty() {
            problems.extend(find_address_problem(options, state, family));
        }
        if family == Family::Ipv6 && is_set(&format!("ipv6/conf/{device}/disable_ipv6")) {
            problems.push(format!(
                "net.ipv6.conf.{device}.disable_ipv6 is 1, so the tunnel can have no IPv6 route"
            ));
        }
    }
    if options.policy.is_some() {
        problems.extend(describe_earlier_rule(options, state));
    }
    problems
}

/// Describes another program's rule that the tunnel cannot precede. A hub has no rules to precede it with.
pub fn describe_earlier_rule(options: &HostOptions, state: &State) -> Option<String> {
    let families = options.remote_networks.iter().map(Family::from);
    let priority = (families.filter_map(|family| find_earlier_rule(options, state, family)))
        .min()
        .filter(|priority| options.policy.is_none() || *priority < RULE_PRIORITY_COUNT)?;
    let remedy = match options.policy {
        Some(_) => format!("give that rule a priority of at least {RULE_PRIORITY_COUNT}"),
        None => "exclude tunnel.vehicle_networks from that rule".into(),
    };
    Some(format!(
        "another program's routing rule with priority {priority} precedes the tunnel, so the packets that it diverts are dropped; {remedy}"
    ))
}

/// Describes a vehicle's networks of `family` if there are none, or if the host is in none of them.
fn find_address_problem(options: &HostOptions, state: &State, family: Family) -> Option<String> {
    let mut networks =
        (options.local_networks.iter()).filter(|network| Family::from(*network) == family);
    let Some(first) = networks.clone().next() else {
        return Some(format!(
            "the vehicle has no {family} network, so the tunnel's {family} routes carry nothing"
        ));
    };
    let has_address = |network: &IpNet| {
        is_own_address(options, state, network)
            || state
                .addresses
                .iter()
                .any(|address| network.contains(&address.ip))
    };
    (!networks.any(has_address)).then(|| {
        format!("this host has no address in {first}; the tunnel carries only sources that are in the vehicle's networks, or are translated to them")
    })
}

/// Whether `network` is a single address that this host has, or that its device gets.
fn is_own_address(options: &HostOptions, state: &State, network: &IpNet) -> bool {
    network.prefix_len() == network.max_prefix_len()
        && (options.policy.is_some() || state.has_address(network.addr()))
}

fn is_set(path: &str) -> bool {
    std::fs::read_to_string(format!("/proc/sys/net/{path}")).is_ok_and(|value| value.trim() != "0")
}
