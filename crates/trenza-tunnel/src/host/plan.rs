//! The routes and rules that a tunnel needs, as a function of its options and the kernel's state.
//!
//! With a [`RoutingPolicy`], the rules are, by priority:
//!
//! | Offset | Packets | Action |
//! | --- | --- | --- |
//! | 0 | Outer packets, name lookups on an uplink, DHCP, enrolment, and those of a socket bound to an uplink | Skip to offset 4 |
//! | 1, 2 | From the device | The inbound table, or else unreachable |
//! | 2 | From an uplink's IPv4 address | The host's table: the uplinks' attached networks, for ARP's reverse path check |
//! | 3 | All | The tunnel's table |
//! | 32,768 | Those of offset 0, after a `throw` route in the main table | The outer table |
//!
//! Offsets 0 to 4 are repeated before any earlier rule of another program. The [firewall](super::firewall) decides which
//! of the packets that get an uplink's route may leave.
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
use super::topology::{
    find_earlier_rule, find_inbound_rule, find_uplink_name, is_covered, is_link_scope,
    is_uplink_route, list_attached_routes, list_link_scope_networks, list_uplink_addresses,
};
use super::{
    DNS_PORT, ENROLMENT_PORT, HostOptions, RULE_PRIORITY_COUNT, RoutingPolicy, Uplink,
    get_dhcp_ports,
};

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
        let table = (options.policy.as_ref()).map_or(MAIN_TABLE, |policy| policy.table);
        let create_device_route = |network: IpNet, index, metric| Route {
            source: select_source(options, state, (&network).into()),
            ..create_route(table, network, Target::Link(index), metric)
        };
        if let Some(policy) = &options.policy {
            plan.add_local_routes(options, policy, state);
            plan.add_inbound_routes(options, policy, state);
            plan.add_main_routes(options, policy, state);
            for family in BTreeSet::from_iter(options.remote_networks.iter().map(Family::from)) {
                let early_priority = find_earlier_rule(options, state, family)
                    .and_then(|first| first.min(policy.priority).checked_sub(RULE_PRIORITY_COUNT));
                for priority in [policy.priority].into_iter().chain(early_priority) {
                    plan.add_rules(options, policy, state, family, priority);
                }
            }
        } else if let Some(device) = device {
            let (halves, hosts) = split_networks(list_hub_rivals(options, state));
            let halves = halves.into_iter().map(|half| (half, DEVICE_METRIC));
            let routes = halves.chain(hosts.iter().map(|host| (*host, get_best_metric(host))));
            (plan.routes)
                .extend(routes.map(|(to, metric)| create_device_route(to, device.index, metric)));
        }
        for network in &options.remote_networks {
            plan.routes.extend(device.map(|device| Route {
                // Routing daemons do not redistribute routes of the protocol `kernel`.
                has_kernel_protocol: false,
                ..create_device_route(*network, device.index, DEVICE_METRIC)
            }));
            let metric = compute_refusal_metric(options);
            (plan.routes).push(create_route(table, *network, Target::Unreachable, metric));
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
                    || rule.tag == Some(policy.table)
                    || list_tables(policy)
                        .map(Action::Lookup)
                        .contains(&rule.action)
            })
        };
        let owns_route = |route: &Route| match route.target {
            Target::Link(index) if Some(index) == self.device_index => {
                route.metric == DEVICE_METRIC
                    || route.has_kernel_protocol
                        && route.table == MAIN_TABLE
                        && route.metric == get_best_metric(&route.destination)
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
        let local_networks = options.local_networks.iter().copied();
        let networks = list_link_scope_networks().chain(local_networks);
        self.routes.extend(
            (networks.filter(is_tunnelled)).map(|network| {
                create_route(policy.table, network, Target::Throw, DEVICE_METRIC - 1)
            }),
        );
        // A copy ends with its interface's address. A `throw` route would then lead to the default route.
        let mut routes = Vec::from_iter(list_attached_routes(options, state).filter(|route| {
            is_tunnelled(&route.destination) && !is_uplink_route(options, policy, state, route)
        }));
        let lans = Vec::from_iter(routes.iter().map(|route| route.destination));
        routes.extend(list_refusals(state).filter(|route| is_covered(&lans, &route.destination)));
        self.copy_routes(state, routes, policy.table);
        let routes = list_overlapping_uplinks(options, policy, state);
        self.copy_routes(state, routes, compute_table(policy, HOST_TABLE_OFFSET));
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
        let routes = state.routes.iter().filter(is_inbound);
        let routes = Vec::from_iter(routes.chain(list_refusals(state)));
        self.copy_routes(state, routes, compute_table(policy, INBOUND_TABLE_OFFSET));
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
        let (halves, hosts) = split_networks(rivals);
        networks.extend(halves);
        // A host route needs the best metric. The route with the usual one tells whose it is.
        networks.extend(&hosts);
        routes.retain(|route| {
            let index = route.target.get_link_index();
            (state.links.iter()).any(|link| Some(link.index) == index && link.has_carrier)
                && (networks.iter()).any(|network| route.destination.contains(network))
        });
        self.copy_routes(state, routes, compute_table(policy, OUTER_TABLE_OFFSET));
        let refusal_metric = compute_refusal_metric(options);
        let usual = networks.iter().map(|network| (*network, refusal_metric));
        let best = (hosts.iter()).map(|host| (*host, get_best_metric(host)));
        self.routes.extend(
            (usual.chain(best))
                .map(|(network, metric)| create_route(MAIN_TABLE, network, Target::Throw, metric)),
        );
    }

    /// The copies for one destination keep the order of their metrics, and are better than the device's route.
    fn copy_routes(&mut self, state: &State, mut routes: Vec<&Route>, table: u32) {
        routes.sort_by_key(|route| (route.metric, route.target.get_link_index()));
        let mut route_counts = BTreeMap::new();
        for route in routes {
            let metric = route_counts.entry(route.destination).or_insert(0);
            *metric += 1;
            // A next hop that is the host's own address means that the destination is on the link.
            let target = match route.target {
                Target::NextHop(index, ip) if state.has_address(ip) => Target::Link(index),
                target => target,
            };
            self.routes.push(Route {
                mtu: route.mtu,
                ..create_route(table, route.destination, target, *metric)
            });
        }
    }

    /// Adds the rules that begin at `priority`, which is the policy's or an earlier one.
    fn add_rules(
        &mut self,
        options: &HostOptions,
        policy: &RoutingPolicy,
        state: &State,
        family: Family,
        priority: u32,
    ) {
        let is_early = priority < policy.priority;
        let mut add_rule = |offset, action, selector| {
            let rule = Rule {
                family,
                priority: priority + offset,
                action,
                selector,
                tag: (is_early && !matches!(action, Action::Lookup(_))).then_some(policy.table),
            };
            if !self.rules.contains(&rule) {
                self.rules.push(rule);
            }
        };
        let lookup_table = |offset| Action::Lookup(compute_table(policy, offset));
        let last_offset = RULE_PRIORITY_COUNT - 1;
        add_rule(last_offset, Action::Nop, Selector::default());
        for selector in list_exemptions(options, policy, state, family) {
            if !is_early {
                add_rule(
                    OUTER_RULE_OFFSET,
                    lookup_table(OUTER_TABLE_OFFSET),
                    selector.clone(),
                );
            }
            add_rule(0, Action::Goto(priority + last_offset), selector);
        }
        let from_device = Selector {
            input_interface: Some(options.interface.clone()),
            ..Selector::default()
        };
        // The operator's rule for the packets from the device keeps its precedence.
        if is_early && find_inbound_rule(options, policy, state, priority).is_some() {
            add_rule(1, Action::Goto(priority + last_offset), from_device);
        } else {
            add_rule(1, lookup_table(INBOUND_TABLE_OFFSET), from_device.clone());
            add_rule(2, Action::Unreachable, from_device);
        }
        let uplink_routes = list_overlapping_uplinks(options, policy, state);
        for address in &state.addresses {
            let has_address = |route: &&Route| {
                route.target == Target::Link(address.link_index)
                    && route.destination.contains(&address.ip)
            };
            if Family::from(address.ip) == family
                && uplink_routes.iter().any(has_address)
                && select_source(options, state, family) != Some(address.ip)
            {
                let selector = Selector {
                    input_interface: Some("lo".into()),
                    source: Some(address.ip),
                    ..Selector::default()
                };
                add_rule(2, lookup_table(HOST_TABLE_OFFSET), selector);
            }
        }
        add_rule(3, lookup_table(0), Selector::default());
    }
}

/// Whether a stopped tunnel has left its refusing routes behind.
pub fn is_blocked(options: &HostOptions, state: &State) -> bool {
    let metric = compute_refusal_metric(options);
    state.find_link(&options.interface).is_none()
        && state.routes.iter().any(|route| route.metric == metric)
}

/// The main table's routes that refuse packets.
fn list_refusals(state: &State) -> impl Iterator<Item = &Route> {
    (state.routes.iter()).filter(|route| route.table == MAIN_TABLE && route.target.is_refusal())
}

/// The routes to the uplinks' attached IPv4 networks that overlap a remote network. Under `rp_filter`, the host
/// answers an ARP request only if it has such a route back to the sender.
fn list_overlapping_uplinks<'a>(
    options: &'a HostOptions,
    policy: &RoutingPolicy,
    state: &'a State,
) -> Vec<&'a Route> {
    Vec::from_iter(list_attached_routes(options, state).filter(|route| {
        let local = &route.destination;
        local.addr().is_ipv4()
            && (options.remote_networks.iter())
                .any(|remote| remote.contains(local) || local.contains(remote))
            && is_uplink_route(options, policy, state, route)
    }))
}

/// The destinations of the routes on a hub's host that would take its vehicles' packets elsewhere.
fn list_hub_rivals(options: &HostOptions, state: &State) -> BTreeSet<IpNet> {
    let attached = Vec::from_iter(list_attached_routes(options, state));
    let is_rival = |route: &&Route| {
        let link =
            (route.target.get_link_index()).and_then(|index| state.find_link_by_index(index));
        route.table == MAIN_TABLE
            && link.is_some_and(|link| !link.is_tun)
            && is_covered(&options.remote_networks, &route.destination)
            && !is_link_scope(&route.destination)
            && !attached.contains(route)
    };
    (state
        .routes
        .iter()
        .filter(is_rival)
        .map(|route| route.destination))
    .collect()
}

/// The halves of `networks`, and the single addresses among them. Longer prefixes win at any metric, and never
/// collide with the route of a DHCP client.
fn split_networks(networks: BTreeSet<IpNet>) -> (BTreeSet<IpNet>, Vec<IpNet>) {
    let (mut halves, mut hosts) = (BTreeSet::new(), Vec::new());
    for network in networks {
        match network.subnets(network.prefix_len() + 1) {
            Ok(subnets) => halves.extend(subnets),
            Err(_) => hosts.push(network),
        }
    }
    (halves, hosts)
}

/// IPv6 reads the metric 0 as 1,024.
fn get_best_metric(destination: &IpNet) -> u32 {
    destination.addr().is_ipv6().into()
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

/// The packets that bypass the tunnel. They are selected without a firewall mark, so the check of `rp_filter`
/// gives each reply the same route.
fn list_exemptions(
    options: &HostOptions,
    policy: &RoutingPolicy,
    state: &State,
    family: Family,
) -> Vec<Selector> {
    let (tcp, udp) = (libc::IPPROTO_TCP as u8, libc::IPPROTO_UDP as u8);
    let (client_port, server_port) = get_dhcp_ports(family);
    let own_ports = [
        (udp, client_port, Some(server_port)),
        (tcp, ENROLMENT_PORT, None),
    ];
    let mut selectors = Vec::from(
        own_ports.map(|(protocol, port, destination_port)| Selector {
            input_interface: Some("lo".into()),
            protocol: Some(protocol),
            source_port: Some(port),
            destination_port,
            ..Selector::default()
        }),
    );
    for uplink in &policy.uplinks {
        if let Uplink::Interface(name) = uplink
            && let Some(name) = find_uplink_name(state, name)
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
        for port in &policy.gateway_ports {
            selectors.push(Selector {
                protocol: Some(udp),
                ..create_selector(*port)
            });
        }
        // Other programs' lookups can get this source if the tunnel has no other, or while an IPv6 route refuses.
        // Only then is the user named, since `rp_filter` checks replies as root.
        let is_shared = family == Family::Ipv6 || tunnel_source.is_none_or(|source| source == ip);
        selectors.push(Selector {
            user_id: is_shared.then_some(policy.user_id),
            ..create_selector(DNS_PORT)
        });
    }
    selectors
}

/// The source of the host's own packets: an address in the local networks, or else one that is no uplink's,
/// which address translation may map to them. That is one to one, so a LAN of their size is the likeliest.
fn select_source(options: &HostOptions, state: &State, family: Family) -> Option<IpAddr> {
    let ips = state.addresses.iter().map(|address| address.ip);
    let ips = ips.filter(|ip| Family::from(*ip) == family);
    let is_local = |ip: &IpAddr| {
        options
            .local_networks
            .iter()
            .any(|network| network.contains(ip))
    };
    ips.clone().find(is_local).or_else(|| {
        let uplink_addresses = list_uplink_addresses(options.policy.as_ref()?, state);
        let is_translatable = |ip: &IpAddr| {
            list_attached_routes(options, state).any(|Route { destination, .. }| {
                let has_size = |local: &IpNet| local.netmask() == destination.netmask();
                destination.contains(ip) && options.local_networks.iter().any(has_size)
            })
        };
        let mut ips = ips.filter(|ip| !uplink_addresses.contains(ip));
        ips.clone().find(is_translatable).or_else(|| ips.next())
    })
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
        mtu: None,
        has_kernel_protocol: true,
    }
}
