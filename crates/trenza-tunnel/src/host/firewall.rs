//! The packet filter that a tunnel needs, as a function of its options and the kernel's state.
//!
//! Invariant: whatever route a packet for a remote network has taken, it leaves only through the device or on a LAN.
//! The exceptions are the tunnel's own packets, enrolment, DHCP, neighbour discovery and the operator's mark.
//! The filter lists the allowed interfaces, so a new route, rule or interface needs no update to be covered.

use std::collections::BTreeSet;

use ipnet::IpNet;

use super::kernel::{Family, MAIN_TABLE, State};
use super::topology::{
    find_inbound_rule, is_covered, is_uplink_route, list_attached_routes, list_link_scope_networks,
    list_uplink_names,
};
use super::{DNS_PORT, ENROLMENT_PORT, HostOptions, RoutingPolicy, get_dhcp_ports};

/// From Router Solicitation to Redirect (RFC 4861 section 4).
const NEIGHBOUR_DISCOVERY_TYPES: std::ops::RangeInclusive<u8> = 133..=137;

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Chain {
    /// Every packet that leaves, after its last routing decision.
    Postrouting,
    /// Every forwarded packet. Before Linux 5.5, only this hook knows the input interface.
    Forward,
    /// The packets for a remote network that leave on another interface than the device.
    Outside,
    /// Counts and drops.
    Discard,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub enum Condition {
    InputInterface(String),
    OutputInterface(String),
    /// The output interface has no link layer, like another tunnel's device.
    OutputIsTunnel,
    Destination(IpNet),
    Protocol(u8),
    SourcePort(u16),
    DestinationPort(u16),
    IcmpType(u8),
    /// The packet comes from a socket of this host, and of this user if there is one.
    Owner(Option<u32>),
    Mark(u32),
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Verdict {
    Accept,
    Goto(Chain),
    CountAndDrop,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct FirewallRule {
    pub chain: Chain,
    pub conditions: Vec<Condition>,
    pub verdict: Verdict,
}

pub fn build_rules(options: &HostOptions, state: &State) -> Vec<FirewallRule> {
    use Condition::*;
    let mut rules = Vec::new();
    let mut add_rule = |chain, conditions, verdict| {
        rules.push(FirewallRule {
            chain,
            conditions,
            verdict,
        })
    };
    let (accept, discard) = (Verdict::Accept, Verdict::Goto(Chain::Discard));
    for name in [&options.interface, "lo"] {
        add_rule(
            Chain::Postrouting,
            vec![OutputInterface(name.into())],
            accept,
        );
    }
    for network in &options.remote_networks {
        let verdict = Verdict::Goto(Chain::Outside);
        add_rule(Chain::Postrouting, vec![Destination(*network)], verdict);
    }
    for conditions in list_exemptions(options) {
        add_rule(Chain::Outside, conditions, accept);
    }
    let lans = list_lans(options, state);
    for (name, network) in &lans {
        let overlaps = |remote: &IpNet| remote.contains(network) || network.contains(remote);
        if options.remote_networks.iter().any(overlaps) {
            let conditions = vec![OutputInterface(name.clone()), Destination(*network)];
            add_rule(Chain::Outside, conditions, accept);
        }
    }
    if let Some(policy) = &options.policy {
        let uplink_names = list_uplink_names(policy, state);
        let has_inbound_rule = find_inbound_rule(options, policy, state, 0).is_some();
        if has_inbound_rule {
            add_rule(
                Chain::Outside,
                vec![InputInterface(options.interface.clone())],
                accept,
            );
        }
        for name in uplink_names
            .into_iter()
            .filter(|name| *name != options.interface)
        {
            let (input, output) = (
                InputInterface(options.interface.clone()),
                OutputInterface(name.clone()),
            );
            for (_, network) in lans.iter().filter(|(other, _)| *other == name) {
                let conditions = vec![output.clone(), Destination(*network)];
                add_rule(Chain::Forward, conditions, accept);
            }
            if !has_inbound_rule {
                add_rule(Chain::Forward, vec![input, output.clone()], discard);
            }
            add_rule(Chain::Outside, vec![output], discard);
        }
        // The LAN does not exist yet when the networks are blocked at boot.
        for network in &options.local_networks {
            add_rule(Chain::Outside, vec![Destination(*network)], accept);
        }
    }
    add_rule(Chain::Outside, Vec::new(), discard);
    add_rule(Chain::Discard, Vec::new(), Verdict::CountAndDrop);
    rules
}

fn list_exemptions(options: &HostOptions) -> Vec<Vec<Condition>> {
    use Condition::*;
    let [tcp, udp, icmpv6] = [libc::IPPROTO_TCP, libc::IPPROTO_UDP, libc::IPPROTO_ICMPV6]
        .map(|each| Protocol(each as u8));
    let mut exemptions = Vec::new();
    match &options.policy {
        None => exemptions.push(vec![OutputIsTunnel]),
        Some(policy) => exemptions.extend(list_own_packets(policy, &tcp, &udp)),
    }
    for family in [Family::Ipv4, Family::Ipv6] {
        let (client, server) = get_dhcp_ports(family);
        let ports = [SourcePort(client), DestinationPort(server)];
        exemptions.push([[udp.clone(), Owner(None)], ports].concat());
    }
    exemptions.extend(NEIGHBOUR_DISCOVERY_TYPES.map(|kind| vec![icmpv6.clone(), IcmpType(kind)]));
    let link_scope =
        list_link_scope_networks().filter(|each| is_covered(&options.remote_networks, each));
    exemptions.extend(link_scope.map(|network| vec![Destination(network)]));
    exemptions
}

fn list_own_packets(
    policy: &RoutingPolicy,
    tcp: &Condition,
    udp: &Condition,
) -> Vec<Vec<Condition>> {
    use Condition::*;
    let mut exemptions = Vec::new();
    for port in policy.gateway_ports.iter().copied() {
        let owner = Owner(Some(policy.user_id));
        exemptions.push(vec![udp.clone(), DestinationPort(port), owner]);
    }
    // Enrolment runs as root, and looks up its server as the agent does its gateways.
    for user_id in BTreeSet::from([policy.user_id, 0]) {
        for protocol in [udp, tcp] {
            let owner = Owner(Some(user_id));
            exemptions.push(vec![protocol.clone(), DestinationPort(DNS_PORT), owner]);
        }
    }
    exemptions.push(vec![tcp.clone(), SourcePort(ENROLMENT_PORT), Owner(None)]);
    exemptions.push(vec![Mark(policy.table)]);
    exemptions
}

/// The interface and the destination of each route on which packets for a remote network may leave. On a vehicle,
/// these include the routes that only packets from the tunnel take.
fn list_lans(options: &HostOptions, state: &State) -> BTreeSet<(String, IpNet)> {
    let is_inside = |destination| is_covered(&options.remote_networks, destination);
    let routes = match &options.policy {
        None => Vec::from_iter(
            list_attached_routes(options, state).filter(|route| is_inside(&route.destination)),
        ),
        Some(policy) => Vec::from_iter(state.routes.iter().filter(|route| {
            route.table == MAIN_TABLE
                && (is_inside(&route.destination)
                    || is_covered(&options.local_networks, &route.destination))
                && !is_uplink_route(options, policy, state, route)
        })),
    };
    BTreeSet::from_iter(routes.into_iter().filter_map(|route| {
        let link = state.find_link_by_index(route.target.get_link_index()?)?;
        Some((link.name.clone(), route.destination))
    }))
}
