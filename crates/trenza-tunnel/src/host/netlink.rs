//! Reads and changes the kernel's [`State`] through rtnetlink(7).

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use futures_util::stream::BoxStream;
use futures_util::{FutureExt, Stream, StreamExt, TryStreamExt};
use ipnet::IpNet;
use rtnetlink::packet_core::{NLM_F_ACK, NLM_F_CREATE, NLM_F_REQUEST};
use rtnetlink::packet_route::address::{
    AddressAttribute, AddressFlags, AddressHeaderFlags, AddressMessage, AddressScope,
};
use rtnetlink::packet_route::link::{
    AfSpecInet6, AfSpecUnspec, In6AddrGenMode, InfoKind, LinkAttribute, LinkFlags, LinkInfo,
    LinkMessage, Prop,
};
use rtnetlink::packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteMetric, RouteMetricLock,
    RouteNextHop, RouteNextHopAttribute, RouteProtocol, RouteScope, RouteType, RouteVia,
};
use rtnetlink::packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange, RuleUidRange,
};
use rtnetlink::packet_route::{AddressFamily, IpProtocol};
use rtnetlink::{Handle, LinkUnspec, MulticastGroup};

use super::HostError;
use super::kernel::{
    Action, Address, Family, ForwardingRule, Link, Operation, Route, Rule, Selector, State, Target,
};

/// A dump fails if the kernel's tables change meanwhile.
const MAX_DUMP_ATTEMPT_COUNT: usize = 10;

pub struct Netlink(Handle);

impl Netlink {
    /// Needs a tokio runtime.
    pub fn open() -> Result<Self, HostError> {
        let (connection, handle, _) = rtnetlink::new_connection().map_err(describe_open_error)?;
        tokio::spawn(connection);
        Ok(Self(handle))
    }

    pub async fn read_state(&self) -> Result<State, HostError> {
        let request_rules = || {
            self.0
                .rule()
                .dump()
                .match_family(AddressFamily::Unspec)
                .execute()
        };
        let rules = read_dump(request_rules, Some).await?;
        let links = read_dump(
            || self.0.link().dump().execute(),
            |message| Some(parse_link(message)),
        )
        .await?;
        let addresses = read_dump(|| self.0.address().dump().execute(), parse_address).await?;
        let routes = read_dump(|| self.0.route().dump().execute(), parse_route)
            .await?
            .concat();
        let default_link_indexes = (routes.iter())
            .filter(|route| route.destination.prefix_len() == 0)
            .filter_map(|route| route.target.get_link_index())
            .collect();
        Ok(State {
            links,
            addresses,
            routes,
            default_link_indexes,
            forwarding_rules: rules.iter().filter_map(parse_forwarding_rule).collect(),
            rules: rules.into_iter().filter_map(parse_rule).collect(),
        })
    }

    /// Tries every operation, since those after a failure may be the ones that refuse packets. Returns the first error.
    pub async fn apply_operations(&self, operations: &[Operation]) -> Result<(), HostError> {
        let mut result = Ok(());
        for operation in operations {
            // The caller reads the state again, so a change that has happened meanwhile is no error.
            if let Err(error) = self.apply_operation(operation).await.map_err(convert_error)
                && !matches!(
                    error.raw_os_error(),
                    Some(libc::EEXIST | libc::ENOENT | libc::ESRCH)
                )
            {
                result = result.and(Err(match error.raw_os_error() {
                    Some(libc::EPERM) => HostError::Denied(operation.to_string(), error),
                    _ => HostError::Failed(operation.to_string(), error),
                }));
            }
        }
        result
    }

    async fn apply_operation(&self, operation: &Operation) -> Result<(), rtnetlink::Error> {
        match operation {
            Operation::EnableLink(index) => {
                // Without a link-local address, the kernel sends no router solicitations into the tunnel.
                let mode = AfSpecInet6::AddrGenMode(In6AddrGenMode::None);
                let attribute = LinkAttribute::AfSpecUnspec(vec![AfSpecUnspec::Inet6(vec![mode])]);
                let message = LinkUnspec::new_with_ifindex(*index).append_attribute(attribute);
                // This fails on a kernel without IPv6.
                drop(self.0.link().set(message.build()).execute().await);
                let message = LinkUnspec::new_with_ifindex(*index).multicast(false).up();
                self.0.link().set(message.build()).execute().await
            }
            Operation::AddAddress(address) => {
                self.0
                    .address()
                    .add(encode_address(address))
                    .execute()
                    .await
            }
            Operation::DeleteAddress(address) => {
                self.0
                    .address()
                    .del(encode_address(address))
                    .execute()
                    .await
            }
            // Without NLM_F_APPEND, an IPv4 route precedes those with its prefix and metric.
            Operation::AddRoute(route) if route.target == Target::Throw || route.metric == 0 => {
                let request = self.0.route().add(encode_route(route));
                let flags = NLM_F_REQUEST | NLM_F_ACK | NLM_F_CREATE;
                request.set_flags(flags).execute().await
            }
            Operation::AddRoute(route) => {
                self.0.route().append(encode_route(route)).execute().await
            }
            Operation::DeleteRoute(route) => {
                self.0.route().del(encode_route(route)).execute().await
            }
            Operation::AddRule(rule) => self.0.rule().add(encode_rule(rule)).execute().await,
            Operation::DeleteRule(rule) => self.0.rule().del(encode_rule(rule)).execute().await,
        }
    }
}

/// The kernel's notifications about interfaces, addresses, routes and rules.
pub struct Changes {
    notifications: BoxStream<'static, ()>,
    _handle: Handle,
}

impl Changes {
    /// Needs a tokio runtime.
    pub fn subscribe() -> Result<Self, HostError> {
        use MulticastGroup::*;
        let groups = [
            Link, Ipv4Ifaddr, Ipv6Ifaddr, Ipv4Route, Ipv6Route, Ipv4Rule, Ipv6Rule,
        ];
        let (connection, _handle, messages) =
            rtnetlink::new_multicast_connection(&groups).map_err(describe_open_error)?;
        tokio::spawn(connection);
        let notifications = messages
            .map(drop)
            .chain(futures_util::stream::pending())
            .boxed();
        Ok(Self {
            notifications,
            _handle,
        })
    }

    /// Waits for a notification, and discards those that have arrived with it.
    pub async fn wait(&mut self) {
        self.notifications.next().await;
        while self.notifications.next().now_or_never().is_some() {}
    }
}

async fn read_dump<M, T, S: Stream<Item = Result<M, rtnetlink::Error>>>(
    request_dump: impl Fn() -> S,
    parse_message: fn(M) -> Option<T>,
) -> Result<Vec<T>, HostError> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let items =
            request_dump().try_filter_map(|message| std::future::ready(Ok(parse_message(message))));
        match items.try_collect().await {
            Err(rtnetlink::Error::IncompleteDump) if attempt_count < MAX_DUMP_ATTEMPT_COUNT => {}
            result => {
                return result.map_err(|error| {
                    HostError::new("read the host's routes", convert_error(error))
                });
            }
        }
    }
}

fn describe_open_error(error: io::Error) -> HostError {
    HostError::new("open a netlink socket", error)
}

fn convert_error(error: rtnetlink::Error) -> io::Error {
    match error {
        rtnetlink::Error::NetlinkError(message) => message.to_io(),
        error => io::Error::other(error),
    }
}

fn parse_family(family: AddressFamily) -> Option<Family> {
    match family {
        AddressFamily::Inet => Some(Family::Ipv4),
        AddressFamily::Inet6 => Some(Family::Ipv6),
        _ => None,
    }
}

fn encode_family(family: Family) -> AddressFamily {
    match family {
        Family::Ipv4 => AddressFamily::Inet,
        Family::Ipv6 => AddressFamily::Inet6,
    }
}

fn parse_link(message: LinkMessage) -> Link {
    let mut link = Link {
        index: message.header.index,
        is_up: message.header.flags.contains(LinkFlags::Up),
        has_carrier: message.header.flags.contains(LinkFlags::LowerUp),
        ..Link::default()
    };
    for attribute in message.attributes {
        match attribute {
            LinkAttribute::IfName(name) => link.name = name,
            LinkAttribute::LinkInfo(items) => {
                link.is_tun = items.contains(&LinkInfo::Kind(InfoKind::Tun))
            }
            LinkAttribute::PropList(properties) => {
                link.alternative_names
                    .extend(
                        properties
                            .into_iter()
                            .filter_map(|property| match property {
                                Prop::AltIfName(name) => Some(name),
                                _ => None,
                            }),
                    );
            }
            _ => {}
        }
    }
    link
}

fn parse_address(message: AddressMessage) -> Option<Address> {
    let header = message.header;
    if header.scope != AddressScope::Universe
        || header.flags.contains(AddressHeaderFlags::Tentative)
    {
        return None;
    }
    let mut ip = None;
    for attribute in message.attributes {
        match attribute {
            AddressAttribute::Local(local) => ip = Some(local),
            // Beside `Local`, this is the peer of a point-to-point link.
            AddressAttribute::Address(address) => ip = ip.or(Some(address)),
            _ => {}
        }
    }
    Some(Address {
        link_index: header.index,
        ip: ip?,
    })
}

fn encode_address(address: &Address) -> AddressMessage {
    let mut message = AddressMessage::default();
    message.header.family = encode_family(address.ip.into());
    message.header.prefix_len = IpNet::from(address.ip).prefix_len();
    message.header.index = address.link_index;
    message.attributes = vec![
        AddressAttribute::Local(address.ip),
        AddressAttribute::Flags(AddressFlags::NoDad),
    ];
    message
}

/// Returns a route for each next hop.
fn parse_route(message: RouteMessage) -> Option<Vec<Route>> {
    let parse_ip = |address| match address {
        RouteAddress::Inet(ip) => Some(IpAddr::from(ip)),
        RouteAddress::Inet6(ip) => Some(IpAddr::from(ip)),
        _ => None,
    };
    let header = message.header;
    // A dump includes the path MTUs and redirects that the kernel has learnt.
    if header.flags.contains(RouteFlags::Cloned) {
        return None;
    }
    let mut destination = match parse_family(header.address_family)? {
        Family::Ipv4 => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        Family::Ipv6 => IpAddr::from(Ipv6Addr::UNSPECIFIED),
    };
    let (mut table, mut metric, mut source, mut link_index) = (header.table.into(), 0, None, None);
    let (mut next_hop, mut hops, mut metrics) = (None, Vec::new(), Vec::new());
    for attribute in message.attributes {
        match attribute {
            RouteAttribute::Table(value) => table = value,
            RouteAttribute::Priority(value) => metric = value,
            RouteAttribute::Oif(index) => link_index = Some(index),
            RouteAttribute::Destination(address) => destination = parse_ip(address)?,
            RouteAttribute::PrefSource(address) => source = parse_ip(address),
            RouteAttribute::Gateway(address) => next_hop = Some(parse_ip(address)?),
            RouteAttribute::MultiPath(items) => hops = items,
            RouteAttribute::Metrics(items) => metrics = items,
            RouteAttribute::Via(RouteVia::Inet6(ip)) => next_hop = Some(ip.into()),
            RouteAttribute::Via(_) => return None,
            _ => {}
        }
    }
    let create_target = |index, next_hop: Option<IpAddr>| {
        next_hop.map_or(Target::Link(index), |ip| Target::NextHop(index, ip))
    };
    let parse_hop = |hop: RouteNextHop| {
        let mut next_hop = None;
        for attribute in hop.attributes {
            match attribute {
                RouteNextHopAttribute::Gateway(address) => next_hop = Some(parse_ip(address)?),
                RouteNextHopAttribute::Via(RouteVia::Inet6(ip)) => next_hop = Some(ip.into()),
                RouteNextHopAttribute::Via(_) => return None,
                _ => {}
            }
        }
        Some(create_target(hop.interface_index, next_hop))
    };
    let targets = match header.kind {
        RouteType::Unicast if hops.is_empty() => vec![create_target(link_index?, next_hop)],
        RouteType::Unicast => hops.into_iter().filter_map(parse_hop).collect(),
        RouteType::Unreachable => vec![Target::Unreachable],
        RouteType::Prohibit => vec![Target::Prohibit],
        RouteType::BlackHole => vec![Target::Blackhole],
        RouteType::Throw => vec![Target::Throw],
        _ => return None,
    };
    let destination = IpNet::new(destination, header.destination_prefix_length).ok()?;
    let is_locked = (metrics.iter())
        .any(|each| matches!(each, RouteMetric::Lock(lock) if lock.contains(RouteMetricLock::Mtu)));
    let mtu = metrics.iter().find_map(|each| match each {
        RouteMetric::Mtu(mtu) => Some((*mtu, is_locked)),
        _ => None,
    });
    let routes = targets.into_iter().map(|target| Route {
        table,
        destination,
        target,
        metric,
        source,
        mtu,
        has_kernel_protocol: header.protocol == RouteProtocol::Kernel,
    });
    Some(routes.collect())
}

fn encode_route(route: &Route) -> RouteMessage {
    let mut message = RouteMessage::default();
    let header = &mut message.header;
    header.address_family = encode_family((&route.destination).into());
    header.destination_prefix_length = route.destination.prefix_len();
    header.protocol = match route.has_kernel_protocol {
        true => RouteProtocol::Kernel,
        false => RouteProtocol::Static,
    };
    // The kernel resolves other routes' next hops only with routes of a narrower scope.
    header.scope = RouteScope::Universe;
    header.kind = match route.target {
        Target::Link(index) => {
            message.attributes.push(RouteAttribute::Oif(index));
            RouteType::Unicast
        }
        Target::NextHop(index, ip) => {
            let next_hop = match (ip, route.destination) {
                (IpAddr::V6(ip), IpNet::V4(_)) => RouteAttribute::Via(RouteVia::Inet6(ip)),
                _ => RouteAttribute::Gateway(ip.into()),
            };
            (message.attributes).extend([RouteAttribute::Oif(index), next_hop]);
            // The next hop would otherwise be resolved through the rules, which may lead into the tunnel.
            header.flags.insert(RouteFlags::OnLink);
            RouteType::Unicast
        }
        Target::Unreachable => RouteType::Unreachable,
        Target::Prohibit => RouteType::Prohibit,
        Target::Blackhole => RouteType::BlackHole,
        Target::Throw => RouteType::Throw,
    };
    if let Some((mtu, is_locked)) = route.mtu {
        let lock = is_locked.then_some(RouteMetric::Lock(RouteMetricLock::Mtu));
        let metrics = Vec::from_iter(lock.into_iter().chain([RouteMetric::Mtu(mtu)]));
        message.attributes.push(RouteAttribute::Metrics(metrics));
    }
    message.attributes.extend([
        RouteAttribute::Table(route.table),
        RouteAttribute::Priority(route.metric),
        RouteAttribute::Destination(route.destination.addr().into()),
    ]);
    (message.attributes).extend(route.source.map(|ip| RouteAttribute::PrefSource(ip.into())));
    message
}

fn parse_forwarding_rule(message: &RuleMessage) -> Option<ForwardingRule> {
    let header = &message.header;
    if !matches!(header.action, RuleAction::ToTable | RuleAction::Goto)
        || header.table == libc::RT_TABLE_LOCAL
    {
        return None;
    }
    let mut rule = ForwardingRule {
        family: parse_family(header.family)?,
        priority: 0,
        has_kernel_protocol: false,
        destination: None,
        input_interface: None,
    };
    for attribute in &message.attributes {
        match attribute {
            RuleAttribute::Priority(value) => rule.priority = *value,
            RuleAttribute::Protocol(RouteProtocol::Kernel) => rule.has_kernel_protocol = true,
            _ if header.flags.contains(RuleFlags::Invert) => {}
            RuleAttribute::Destination(ip) => {
                rule.destination = IpNet::new(*ip, header.dst_len).ok()
            }
            RuleAttribute::IifName(name) => rule.input_interface = Some(name.clone()),
            _ => {}
        }
    }
    Some(rule)
}

fn parse_rule(message: RuleMessage) -> Option<Rule> {
    let has_attribute = |attribute| message.attributes.contains(&attribute);
    if !has_attribute(RuleAttribute::Protocol(RouteProtocol::Kernel)) {
        return None;
    }
    let (mut selector, mut priority, mut table, mut target) = (Selector::default(), 0, 0, 0);
    for attribute in message.attributes {
        match attribute {
            RuleAttribute::Priority(value) => priority = value,
            RuleAttribute::Table(value) => table = value,
            RuleAttribute::Goto(value) => target = value,
            RuleAttribute::IifName(name) => selector.input_interface = Some(name),
            RuleAttribute::OifName(name) => selector.output_interface = Some(name),
            RuleAttribute::Source(ip) => selector.source = Some(ip),
            RuleAttribute::IpProtocol(protocol) => {
                selector.protocol = u8::try_from(i32::from(protocol)).ok()
            }
            RuleAttribute::SourcePortRange(range) => selector.source_port = Some(range.start),
            RuleAttribute::DestinationPortRange(range) => {
                selector.destination_port = Some(range.start)
            }
            RuleAttribute::UidRange(range) => selector.user_id = Some(range.start),
            _ => {}
        }
    }
    Some(Rule {
        family: parse_family(message.header.family)?,
        priority,
        action: match message.header.action {
            RuleAction::ToTable => Action::Lookup(table),
            RuleAction::Goto => Action::Goto(target),
            RuleAction::Unreachable => Action::Unreachable,
            RuleAction::Nop => Action::Nop,
            _ => return None,
        },
        selector,
        tag: (table != 0 && message.header.action != RuleAction::ToTable).then_some(table),
    })
}

fn encode_rule(rule: &Rule) -> RuleMessage {
    let mut message = RuleMessage::default();
    let selector = rule.selector.clone();
    message.header.family = encode_family(rule.family);
    message.header.src_len = selector.source.map_or(0, |ip| IpNet::from(ip).prefix_len());
    (message.header.action, message.attributes) = match rule.action {
        Action::Lookup(table) => (RuleAction::ToTable, vec![RuleAttribute::Table(table)]),
        Action::Goto(priority) => (RuleAction::Goto, vec![RuleAttribute::Goto(priority)]),
        Action::Unreachable => (RuleAction::Unreachable, Vec::new()),
        Action::Nop => (RuleAction::Nop, Vec::new()),
    };
    let attributes = [
        Some(RuleAttribute::Priority(rule.priority)),
        Some(RuleAttribute::Protocol(RouteProtocol::Kernel)),
        selector.input_interface.map(RuleAttribute::IifName),
        selector.output_interface.map(RuleAttribute::OifName),
        selector.source.map(RuleAttribute::Source),
        rule.tag.map(RuleAttribute::Table),
        (selector.protocol)
            .map(|number| RuleAttribute::IpProtocol(IpProtocol::from(i32::from(number)))),
        (selector.source_port)
            .map(|port| RuleAttribute::SourcePortRange(RulePortRange::new(port, port))),
        (selector.destination_port)
            .map(|port| RuleAttribute::DestinationPortRange(RulePortRange::new(port, port))),
        (selector.user_id).map(|id| RuleAttribute::UidRange(RuleUidRange::new(id, id))),
    ];
    message.attributes.extend(attributes.into_iter().flatten());
    message
}
