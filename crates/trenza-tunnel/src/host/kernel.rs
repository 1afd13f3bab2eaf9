//! The kernel's interfaces, addresses, routes and rules, as far as a tunnel depends on them.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

use ipnet::IpNet;

/// `RT_TABLE_MAIN`.
pub const MAIN_TABLE: u32 = 254;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Family {
    Ipv4,
    Ipv6,
}

impl fmt::Display for Family {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Ipv4 => "IPv4",
            Self::Ipv6 => "IPv6",
        })
    }
}

impl From<IpAddr> for Family {
    fn from(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(_) => Self::Ipv4,
            IpAddr::V6(_) => Self::Ipv6,
        }
    }
}

impl From<&IpNet> for Family {
    fn from(network: &IpNet) -> Self {
        network.addr().into()
    }
}

#[derive(Debug, Default)]
pub struct State {
    pub links: Vec<Link>,
    /// The usable addresses of global scope.
    pub addresses: Vec<Address>,
    /// One route for each next hop.
    pub routes: Vec<Route>,
    /// The indexes of the interfaces that have a default route in `routes`.
    pub default_link_indexes: BTreeSet<u32>,
    /// The rules of the protocol `kernel`.
    pub rules: Vec<Rule>,
    /// The rules of any protocol that can select a route to another host.
    pub forwarding_rules: Vec<ForwardingRule>,
}

impl State {
    pub fn find_link(&self, name: &str) -> Option<&Link> {
        let has_name = |link: &&Link| {
            link.name == name || link.alternative_names.iter().any(|other| other == name)
        };
        self.links.iter().find(has_name)
    }

    pub fn find_link_by_index(&self, index: u32) -> Option<&Link> {
        self.links.iter().find(|link| link.index == index)
    }

    pub fn has_address(&self, ip: IpAddr) -> bool {
        self.addresses.iter().any(|address| address.ip == ip)
    }
}

#[derive(Debug, Default)]
pub struct Link {
    pub index: u32,
    pub name: String,
    pub alternative_names: Vec<String>,
    pub is_tun: bool,
    pub is_up: bool,
    pub has_carrier: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Address {
    pub link_index: u32,
    pub ip: IpAddr,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Route {
    pub table: u32,
    pub destination: IpNet,
    pub target: Target,
    pub metric: u32,
    /// The source address of the host's own packets.
    pub source: Option<IpAddr>,
    /// The route's MTU, and whether it is locked against path MTU discovery.
    pub mtu: Option<(u32, bool)>,
    /// systemd-networkd removes other programs' routes and rules, except those of the protocol `kernel`.
    pub has_kernel_protocol: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Target {
    /// The interface with this index.
    Link(u32),
    /// The router with this address, on the interface with this index.
    NextHop(u32, IpAddr),
    Unreachable,
    Prohibit,
    Blackhole,
    /// The lookup continues with the next rule.
    Throw,
}

impl Target {
    pub fn get_link_index(self) -> Option<u32> {
        match self {
            Self::Link(index) | Self::NextHop(index, _) => Some(index),
            _ => None,
        }
    }

    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Unreachable | Self::Prohibit | Self::Blackhole)
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Rule {
    pub family: Family,
    pub priority: u32,
    pub action: Action,
    pub selector: Selector,
    /// The table of a rule that looks up none. The kernel only stores it, so it can name the rule's owner.
    pub tag: Option<u32>,
}

/// A rule that looks up a table other than `local`, or skips other rules.
#[derive(Debug)]
pub struct ForwardingRule {
    pub family: Family,
    pub priority: u32,
    pub has_kernel_protocol: bool,
    /// If set, the rule matches no other destination.
    pub destination: Option<IpNet>,
    /// If set, the rule matches no other input interface.
    pub input_interface: Option<String>,
}

/// A packet must satisfy each field that is set.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Selector {
    pub input_interface: Option<String>,
    /// The interface to which the socket is bound.
    pub output_interface: Option<String>,
    pub source: Option<IpAddr>,
    pub protocol: Option<u8>,
    pub source_port: Option<u16>,
    pub destination_port: Option<u16>,
    pub user_id: Option<u32>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    Lookup(u32),
    /// Continues at the rule with this priority.
    Goto(u32),
    Unreachable,
    Nop,
}

/// A change of the [`State`].
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Operation {
    EnableLink(u32),
    AddAddress(Address),
    AddRoute(Route),
    AddRule(Rule),
    DeleteAddress(Address),
    DeleteRoute(Route),
    DeleteRule(Rule),
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = match self {
            Self::DeleteAddress(_) | Self::DeleteRoute(_) | Self::DeleteRule(_) => "delete",
            _ => "add",
        };
        match self {
            Self::EnableLink(_) => write!(formatter, "set the tunnel's interface up"),
            Self::AddAddress(address) | Self::DeleteAddress(address) => {
                write!(formatter, "{verb} the address {}", address.ip)
            }
            Self::AddRoute(Route {
                destination, table, ..
            })
            | Self::DeleteRoute(Route {
                destination, table, ..
            }) => {
                write!(
                    formatter,
                    "{verb} the route to {destination} in table {table}"
                )
            }
            Self::AddRule(rule) | Self::DeleteRule(rule) => {
                write!(
                    formatter,
                    "{verb} the routing rule with priority {}",
                    rule.priority
                )
            }
        }
    }
}
