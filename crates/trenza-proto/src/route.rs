//! Where datagrams come from and go to.

use std::net::{IpAddr, SocketAddr};

use crate::InterfaceId;

/// A 4-tuple. Addresses are canonical: no IPv4-mapped IPv6 and no flow label.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct FourTuple {
    /// The local socket.
    pub interface: InterfaceId,
    /// On a server, the address that the client sent to. `None` on a client.
    pub local_ip: Option<IpAddr>,
    /// The peer's address.
    pub remote: SocketAddr,
}

/// Datagrams that [`Endpoint::poll_transmit`](crate::Endpoint::poll_transmit) wrote to the buffer.
#[derive(Clone, Copy, Debug)]
pub struct Transmit {
    /// Where they go.
    pub route: FourTuple,
    /// Bytes written.
    pub length: usize,
    /// Size of each datagram; the last may be shorter.
    pub segment_size: usize,
}

impl Transmit {
    pub(crate) fn from_datagram(route: FourTuple, length: usize) -> Self {
        Self {
            route,
            length,
            segment_size: length,
        }
    }
}

/// The address families that an interface can send.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Families {
    /// It has an IPv4 address.
    pub ipv4: bool,
    /// It has an IPv6 address.
    pub ipv6: bool,
}

impl Families {
    pub(crate) fn can_reach(self, address: SocketAddr) -> bool {
        if address.is_ipv4() {
            self.ipv4
        } else {
            self.ipv6
        }
    }
}
