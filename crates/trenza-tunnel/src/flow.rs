//! The identity of a flow, and the patterns that match it.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::RangeInclusive;
use std::time::Duration;

use etherparse::IpNumber;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use trenza_proto::resumable::Expiry;

use crate::options::{FlowPattern, Protocol};

/// TCP segments outlast an outage, but not TCP's maximum segment lifetime of two minutes.
const TCP_EXPIRY: Expiry = Expiry {
    deadline: Duration::from_secs(100),
    max_extension: Duration::ZERO,
};
/// After an outage of this length, new connections are refused, as a forward's are.
pub(crate) const DOWN_TIMEOUT: Duration = Duration::from_secs(15);
/// The default of UDP forwards.
const OTHER_EXPIRY: Expiry = Expiry {
    deadline: Duration::from_secs(3),
    max_extension: Duration::from_secs(7),
};

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Direction {
    /// From the vehicle.
    Uplink,
    Downlink,
}

impl Direction {
    pub fn reverse(self) -> Self {
        match self {
            Self::Uplink => Self::Downlink,
            Self::Downlink => Self::Uplink,
        }
    }
}

/// Both directions of a flow have the same key. Each end is an address and a port.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub(crate) struct FlowKey {
    pub protocol: u8,
    pub local: (IpAddr, u16),
    pub remote: (IpAddr, u16),
}

/// Flows of different kinds never share a stream, because their packets expire differently.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) enum FlowKind {
    Tcp,
    Other,
}

impl FlowKind {
    pub const ALL: [Self; 2] = [Self::Tcp, Self::Other];

    pub fn from_expiry(expiry: Expiry) -> Self {
        match expiry.deadline > OTHER_EXPIRY.deadline + OTHER_EXPIRY.max_extension {
            true => Self::Tcp,
            false => Self::Other,
        }
    }

    pub fn expiry(self) -> Expiry {
        match self {
            Self::Tcp => TCP_EXPIRY,
            Self::Other => OTHER_EXPIRY,
        }
    }
}

impl FlowKey {
    /// No packet has this key, so its binding only displaces the flows of a stream.
    pub const NONE: Self = Self {
        protocol: 0,
        local: (IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0),
        remote: (IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0),
    };

    pub fn kind(&self) -> FlowKind {
        match IpNumber(self.protocol) {
            IpNumber::TCP => FlowKind::Tcp,
            _ => FlowKind::Other,
        }
    }

    pub fn matches(&self, dscp: u8, pattern: &FlowPattern) -> bool {
        let protocol = match IpNumber(self.protocol) {
            IpNumber::TCP => Some(Protocol::Tcp),
            IpNumber::UDP => Some(Protocol::Udp),
            IpNumber::ICMP | IpNumber::IPV6_ICMP => Some(Protocol::Icmp),
            _ => None,
        };
        let has_ports = matches!(protocol, Some(Protocol::Tcp | Protocol::Udp));
        let matches_end =
            |(address, port), network: Option<IpNet>, ports: &Option<RangeInclusive<u16>>| {
                network.is_none_or(|network| is_within(&[network], address))
                    && (ports.as_ref()).is_none_or(|ports| has_ports && ports.contains(&port))
            };
        pattern.protocol.is_none_or(|each| Some(each) == protocol)
            && pattern.dscp.is_none_or(|each| each == dscp)
            && matches_end(self.local, pattern.local_address, &pattern.local_port)
            && matches_end(self.remote, pattern.remote_address, &pattern.remote_port)
    }
}

pub(crate) fn is_within(networks: &[IpNet], address: IpAddr) -> bool {
    networks.iter().any(|network| network.contains(&address))
}

/// Whether `address` is of the kind to which a kernel sends its own discovery packets on any device.
pub(crate) fn is_link_scoped(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => address.is_multicast() || address.is_broadcast(),
        IpAddr::V6(address) => address.is_multicast() || address.is_unicast_link_local(),
    }
}
