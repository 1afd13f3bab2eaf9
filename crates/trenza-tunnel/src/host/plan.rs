//! The routes and rules that a tunnel needs, as a function of its options and the kernel's state.
//!
//! With a [`RoutingPolicy`], the rules are, by priority:
//!
//! | Offset | Packets | Action |
//! | --- | --- | --- |
//! | 0 | Outer packets, name lookups on an uplink, and those of a socket bound to an uplink | Skip to offset 4 |
//! | 1, 2 | From the device | The inbound table, or else unreachable |
//! | 1 | The host's own, from an address that the tunnel carries | The tunnel's table |
//! | 2 | The host's other ones | The host's table: the tunnel's table and the uplinks' attached networks |
//! | 3 | All | The tunnel's table |
//! | 32,768 | Those of offset 0, after a `throw` route in the main table | The outer table |
//!
//! Invariant: only the host's and the outer table have routes to uplinks. The routes to other interfaces are copies,
//! which the kernel removes with their interface, so no change of the main table forwards tunnelled packets to an uplink.
//!
//! Invariant: the main table needs no rule to refuse. Its best match for a tunnelled address is a LAN's route or a `throw`
//! route, and only the packets of offset 0 have a later rule.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ipnet::IpNet;

use super::kernel::{
    Action, Address, Family, MAIN_TABLE, Operation, Route, Rule, Selector, State, Target,
};
use super::{HostOptions, RULE_PRIORITY_COUNT, RoutingPolicy, Uplink};

/// Above the metrics that DHCP clients give attached networks, which win at an equal prefix length.
const DEVICE_METRIC: u32 = 32_768;
/// The distance of the inbound table's ID from [`RoutingPolicy::table`].
const INBOUND_TABLE_OFFSET: u32 = 1_000_000;
/// The same for the table of the host's own packets.
const HOST_TABLE_OFFSET: u32 = 2_000_000;
/// The same for the table of outer packets.
const OUTER_TABLE_OFFSET: u32 = 3_000_000;
/// Puts a rule after those of the tables `main` and `default`.
const OUTER_RULE_OFFSET: u32 = 32_768;
const DNS_PORT: u16 = 53;
/// Link-local, multicast and broadcast destinations, which a short tunnelled prefix would otherwise capture.
const LINK_SCOPE_NETWORKS: [&str; 5] = [
    "169.254.0.0/16",
    "224.0.0.0/4",
    "255.255.255.255/32",
    "fe80::/10",
    "ff00::/8",
];

#[derive(Debug, Default)]
pub struct Plan {
    device_index: Option<u32>,
    addresses: Vec<Address>,
    routes: Vec<Route>,
    /// In the order in which they are added.
    rules: Vec<Rule>,
}

impl Plan {
    pub fn new(options: &HostOptions, state: &State) -> Self {
        let device = state
            .find_link(&options.interface)
            .filter(|link| link.is_tun);
        let mut plan = Self {
            device_index: device.map(|link| link.index),
            ..Self::default()
        };
        let tables = match &options.policy {
            Some(policy) => vec![policy.table, compute_table(policy, HOST_TABLE_OFFSET)],
            None => vec![MAIN_TABLE],
        };
        if let Some(policy) = &options.policy {
            plan.add_local_routes(options, policy, state);
            plan.add_inbound_routes(options, policy, state);
            plan.add_main_routes(options, policy, state);
            for family in BTreeSet::from_iter(options.remote_networks.iter().map(Family::from)) {
                plan.add_rules(options, policy, state, family);
            }
        }
        for network in &options.remote_networks {
            if let Some(device) = device {
                plan.routes.extend(tables.iter().map(|&table| Route {
                    source: select_source(options, state, network.into()),
                    // Routing daemons do not redistribute routes of the protocol `kernel`.
                    has_kernel_protocol: false,
                    ..create_route(table, *network, Target::Link(device.index), DEVICE_METRIC)
                }));
            }
            let refuse = |table| {
                create_route(
                    table,
                    *network,
                    Target::Unreachable,
                    compute_refusal_metric(options),
                )
            };
            plan.routes.extend(tables.iter().copied().map(refuse));
        }
        plan
    }

    /// What makes `state` equal to this plan. Additions come first, so that no packet escapes meanwhile.
    pub fn list_operations(&self, options: &HostOptions, state: &State) -> Vec<Operation> {
        let mut operations = Vec::new();
        let device = state
            .links
            .iter()
            .find(|link| Some(link.index) == self.device_index);
        operations.extend(
            device
                .filter(|link| !link.is_up)
                .map(|link| Operation::EnableLink(link.index)),
        );
        operations.extend(self.addresses.iter().copied().map(Operation::AddAddress));
        let routes = self
            .routes
            .iter()
            .filter(|route| !state.routes.contains(route));
        operations.extend(routes.copied().map(Operation::AddRoute));
        let rules = self.rules.iter().filter(|rule| !state.rules.contains(rule));
        operations.extend(rules.cloned().map(Operation::AddRule));

        let (policy, refusal_metric) = (options.policy.as_ref(), compute_refusal_metric(options));
        let owns_rule = |rule: &Rule| {
            policy.is_some_and(|policy| {
                (policy.priority..policy.priority + RULE_PRIORITY_COUNT).contains(&rule.priority)
                    || rule.priority == policy.priority + OUTER_RULE_OFFSET
            })
        };
        let owns_route = |route: &Route| match route.target {
            Target::Link(index) if Some(index) == self.device_index => {
                route.metric == DEVICE_METRIC
            }
            Target::Unreachable | Target::Throw if route.metric == refusal_metric => true,
            Target::Throw if route.table == MAIN_TABLE => state.routes.contains(&Route {
                metric: refusal_metric,
                ..*route
            }),
            _ => {
                route.has_kernel_protocol
                    && policy.is_some_and(|policy| list_tables(policy).contains(&route.table))
            }
        };
        let rules =
            (state.rules.iter()).filter(|rule| owns_rule(rule) && !self.rules.contains(rule));
        operations.extend(rules.cloned().map(Operation::DeleteRule));
        let routes =
            (state.routes.iter()).filter(|route| owns_route(route) && !self.routes.contains(route));
        operations.extend(routes.copied().map(Operation::DeleteRoute));
        operations
    }

    /// Whether `operation` adds something that this plan has.
    pub fn is_restored_by(&self, operation: &Operation) -> bool {
        match operation {
            Operation::AddRoute(route) => self.routes.contains(route),
            Operation::AddRule(rule) => self.rules.contains(rule),
            _ => false,
        }
    }

    /// Keeps the host's own networks out of the tunnel's table, and gives the device each lone local address.
    fn add_local_routes(&mut self, options: &HostOptions, policy: &RoutingPolicy, state: &State) {
        let is_tunnelled = |network: &IpNet| is_covered(&options.remote_networks, network);
        let host_table = compute_table(policy, HOST_TABLE_OFFSET);
        let link_scope = LINK_SCOPE_NETWORKS.iter().flat_map(|text| text.parse());
        for network in link_scope
            .chain(options.local_networks.iter().copied())
            .filter(is_tunnelled)
        {
            self.routes.extend(
                [policy.table, host_table]
                    .map(|table| create_route(table, network, Target::Throw, DEVICE_METRIC - 1)),
            );
        }
        // A copy ends with its interface's address. A `throw` route would then lead to the default route.
        let mut attached = Vec::from_iter(list_attached_routes(options, state));
        attached.retain(|route| is_tunnelled(&route.destination));
        self.copy_routes(attached.clone(), host_table);
        attached.retain(|route| !is_uplink_route(options, policy, state, route));
        self.copy_routes(attached, policy.table);
        for network in &options.local_networks {
            if let Some(link_index) = self.device_index
                && network.prefix_len() == network.max_prefix_len()
                && !state.has_address(network.addr())
            {
                self.addresses.push(Address {
                    link_index,
                    ip: network.addr(),
                });
            }
        }
    }

    /// Copies the main table's routes to the inbound table, except those that lead out of the vehicle.
    fn add_inbound_routes(&mut self, options: &HostOptions, policy: &RoutingPolicy, state: &State) {
        let is_inbound = |route: &&Route| {
            let family = Family::from(&route.destination);
            let index = route.target.get_link_index();
            route.table == MAIN_TABLE
                && index != self.device_index
                && (state.links.iter()).any(|link| Some(link.index) == index && link.has_carrier)
                && (options.remote_networks.iter()).any(|remote| Family::from(remote) == family)
                && !is_link_scope(&route.destination)
                && !is_uplink_route(options, policy, state, route)
        };
        let routes = Vec::from_iter(state.routes.iter().filter(is_inbound));
        self.copy_routes(routes, compute_table(policy, INBOUND_TABLE_OFFSET));
    }

    /// Hides every route of the main table that could take a tunnelled packet, and copies it to the outer table.
    fn add_main_routes(&mut self, options: &HostOptions, policy: &RoutingPolicy, state: &State) {
        let mut routes = Vec::from_iter(state.routes.iter().filter(|route| {
            let index = route.target.get_link_index();
            route.table == MAIN_TABLE && index.is_some() && index != self.device_index
        }));
        let attached = Vec::from_iter(list_attached_routes(options, state));
        let is_rival = |route: &&&Route| {
            let is_lan =
                attached.contains(route) || is_covered(&options.local_networks, &route.destination);
            is_covered(&options.remote_networks, &route.destination)
                && !is_link_scope(&route.destination)
                && (!is_lan || is_uplink_route(options, policy, state, route))
        };
        let mut rivals =
            BTreeSet::from_iter((routes.iter().filter(is_rival)).map(|route| route.destination));
        // A default route is hidden before it exists, as at boot.
        let (defaults, mut networks): (BTreeSet<_>, BTreeSet<_>) = (options.remote_networks.iter())
            .partition(|network: &&IpNet| network.prefix_len() == 0);
        rivals.extend(defaults);
        // Longer prefixes win at any metric, and never collide with the route of a DHCP client.
        let mut hosts = Vec::new();
        for rival in rivals {
            match rival.subnets(rival.prefix_len() + 1) {
                Ok(halves) => networks.extend(halves),
                Err(_) => hosts.push(rival),
            }
        }
        // A host route needs the best metric. The route with the usual one tells whose it is.
        networks.extend(&hosts);
        routes.retain(|route| {
            let index = route.target.get_link_index();
            (state.links.iter()).any(|link| Some(link.index) == index && link.has_carrier)
                && (networks.iter()).any(|network| route.destination.contains(network))
        });
        self.copy_routes(routes, compute_table(policy, OUTER_TABLE_OFFSET));
        let refusal_metric = compute_refusal_metric(options);
        let usual = networks.iter().map(|network| (*network, refusal_metric));
        // IPv6 reads the metric 0 as 1,024.
        let best = (hosts.iter()).map(|host| (*host, u32::from(host.addr().is_ipv6())));
        self.routes.extend(
            (usual.chain(best))
                .map(|(network, metric)| create_route(MAIN_TABLE, network, Target::Throw, metric)),
        );
    }

    /// The copies for one destination keep the order of their metrics, and are better than the device's route.
    fn copy_routes(&mut self, mut routes: Vec<&Route>, table: u32) {
        routes.sort_by_key(|route| (route.metric, route.target.get_link_index()));
        let mut route_counts = BTreeMap::new();
        for route in routes {
            let metric = route_counts.entry(route.destination).or_insert(0);
            *metric += 1;
            self.routes.push(create_route(
                table,
                route.destination,
                route.target,
                *metric,
            ));
        }
    }

    fn add_rules(
        &mut self,
        options: &HostOptions,
        policy: &RoutingPolicy,
        state: &State,
        family: Family,
    ) {
        let mut add_rule = |offset, action, selector| {
            let rule = Rule {
                family,
                priority: policy.priority + offset,
                action,
                selector,
            };
            if !self.rules.contains(&rule) {
                self.rules.push(rule);
            }
        };
        let last_offset = RULE_PRIORITY_COUNT - 1;
        add_rule(last_offset, Action::Nop, Selector::default());
        for selector in list_exemptions(options, policy, state, family) {
            let action = Action::Lookup(compute_table(policy, OUTER_TABLE_OFFSET));
            add_rule(OUTER_RULE_OFFSET, action, selector.clone());
            add_rule(0, Action::Goto(policy.priority + last_offset), selector);
        }
        let inbound_table = compute_table(policy, INBOUND_TABLE_OFFSET);
        for (offset, action) in [(1, Action::Lookup(inbound_table)), (2, Action::Unreachable)] {
            let input_interface = Some(options.interface.clone());
            add_rule(
                offset,
                action,
                Selector {
                    input_interface,
                    ..Selector::default()
                },
            );
        }
        let own_packets = Selector {
            input_interface: Some("lo".into()),
            ..Selector::default()
        };
        // A connection that began in the tunnel stays in it when an uplink joins a network with its peer's address.
        for ip in list_inner_addresses(options, policy, state, family) {
            let selector = Selector {
                source: Some(ip),
                ..own_packets.clone()
            };
            add_rule(1, Action::Lookup(policy.table), selector);
        }
        add_rule(
            2,
            Action::Lookup(compute_table(policy, HOST_TABLE_OFFSET)),
            own_packets,
        );
        add_rule(3, Action::Lookup(policy.table), Selector::default());
    }
}

fn is_covered(networks: &[IpNet], network: &IpNet) -> bool {
    networks.iter().any(|outer| outer.contains(network))
}

/// The ID of a further table, which is never one of the kernel's.
fn compute_table(policy: &RoutingPolicy, offset: u32) -> u32 {
    (policy.table.checked_add(offset)).unwrap_or_else(|| policy.table - offset)
}

fn list_tables(policy: &RoutingPolicy) -> [u32; 4] {
    [
        0,
        INBOUND_TABLE_OFFSET,
        HOST_TABLE_OFFSET,
        OUTER_TABLE_OFFSET,
    ]
    .map(|offset| compute_table(policy, offset))
}

fn is_link_scope(destination: &IpNet) -> bool {
    let mut networks = LINK_SCOPE_NETWORKS
        .iter()
        .flat_map(|text| text.parse::<IpNet>());
    networks.any(|network| network.contains(destination))
}

/// Whether `route` leads out of the vehicle: its interface is an uplink's or has a default route in any table.
/// One interface can also serve the LAN, so the routes inside a local network that only it has are excepted.
fn is_uplink_route(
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
    let has_default_route = state
        .default_routes
        .contains(&(Family::from(&route.destination), index));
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

/// The packets that bypass the tunnel. They are selected without a firewall mark, so the check of `rp_filter`
/// gives each reply the same route.
fn list_exemptions(
    options: &HostOptions,
    policy: &RoutingPolicy,
    state: &State,
    family: Family,
) -> Vec<Selector> {
    let mut selectors = Vec::new();
    for uplink in &policy.uplinks {
        if let Uplink::Interface(name) = uplink
            && let Some(name) = state
                .find_link(name)
                .map(|link| link.name.clone())
                .or_else(|| accept_short_name(name))
        {
            selectors.push(Selector {
                output_interface: Some(name),
                ..Selector::default()
            });
        }
    }
    let tunnel_source = select_source(options, state, family);
    for ip in list_uplink_addresses(policy, state)
        .into_iter()
        .filter(|ip| Family::from(*ip) == family)
    {
        // With `iif lo`, the kernel would not read the ports of the replies that it checks.
        let create_selector = |port| Selector {
            source: Some(ip),
            destination_port: Some(port),
            ..Selector::default()
        };
        for (_, port) in &policy.gateways {
            selectors.push(Selector {
                is_udp: true,
                ..create_selector(*port)
            });
        }
        if policy.gateways.iter().any(|(ip, _)| ip.is_none()) {
            // Other programs' lookups can get this source if the tunnel has no other, or while an IPv6 route refuses.
            // Only then is the user named, since `rp_filter` checks replies as root.
            let is_shared =
                family == Family::Ipv6 || tunnel_source.is_none_or(|source| source == ip);
            selectors.push(Selector {
                user_id: is_shared.then_some(policy.user_id),
                ..create_selector(DNS_PORT)
            });
        }
    }
    selectors
}

/// `name`, if it fits `IFNAMSIZ`. A rule can name such an interface before it exists.
fn accept_short_name(name: &str) -> Option<String> {
    (name.len() < 16).then(|| name.to_owned())
}

fn list_uplink_addresses(policy: &RoutingPolicy, state: &State) -> Vec<IpAddr> {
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

/// The source of the host's own packets: an address in the local networks, or else one that is no uplink's,
/// which address translation may map to them.
fn select_source(options: &HostOptions, state: &State, family: Family) -> Option<IpAddr> {
    let ips = state.addresses.iter().map(|address| address.ip);
    let mut ips = ips.filter(|ip| Family::from(*ip) == family);
    let is_local = |ip: &IpAddr| {
        options
            .local_networks
            .iter()
            .any(|network| network.contains(ip))
    };
    ips.clone().find(is_local).or_else(|| {
        let uplink_addresses = list_uplink_addresses(options.policy.as_ref()?, state);
        ips.find(|ip| !uplink_addresses.contains(ip))
    })
}

/// The host's addresses from which its own packets enter the tunnel.
fn list_inner_addresses(
    options: &HostOptions,
    policy: &RoutingPolicy,
    state: &State,
    family: Family,
) -> Vec<IpAddr> {
    let source = select_source(options, state, family);
    let is_inner = |address: &&Address| {
        let (network, target) = (IpNet::from(address.ip), Target::Link(address.link_index));
        let route = create_route(MAIN_TABLE, network, target, 0);
        Family::from(address.ip) == family
            && (source == Some(address.ip) || is_covered(&options.local_networks, &network))
            && (state.find_link(&options.interface).map(|link| link.index)
                == Some(address.link_index)
                || !is_uplink_route(options, policy, state, &route))
    };
    Vec::from_iter(
        state
            .addresses
            .iter()
            .filter(is_inner)
            .map(|address| address.ip),
    )
}

/// The main table's routes to the networks of the host's own addresses. Routes that a DHCP server adds to other
/// networks are not among them.
fn list_attached_routes<'a>(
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
                (true, _) if is_uplink => format!("this host's own packets for {local} stay local"),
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

/// Worse than any other route's, and specific to the interface, so that each tunnel on a host knows its own.
fn compute_refusal_metric(options: &HostOptions) -> u32 {
    let hash = (options.interface.bytes()).fold(0u16, |hash, byte| {
        hash.wrapping_mul(31).wrapping_add(byte.into())
    });
    4_000_000_000 + u32::from(hash)
}

fn create_route(table: u32, destination: IpNet, target: Target, metric: u32) -> Route {
    Route {
        table,
        destination,
        target,
        metric,
        source: None,
        has_kernel_protocol: true,
    }
}
