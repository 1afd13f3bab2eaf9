//! What each of a client's interfaces has carried, as its provider would count it.

use super::{Endpoint, Role};
use crate::{FourTuple, Transmit};

/// The bytes of all datagrams on one interface, with their IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct InterfaceTraffic {
    /// From the client.
    pub sent_bytes: u64,
    /// To the client.
    pub received_bytes: u64,
}

/// The IP header without options, and the UDP header.
fn get_header_length(route: FourTuple) -> usize {
    if route.remote.ip().to_canonical().is_ipv4() {
        28
    } else {
        48
    }
}

impl Endpoint {
    /// Client: the totals of each interface since the start, over all gateways and addresses.
    pub fn interface_traffic(&self) -> &[InterfaceTraffic] {
        match &self.role {
            Role::Client(client) => &client.traffic,
            Role::Server(_) => &[],
        }
    }

    pub(super) fn count_sent_traffic(&mut self, transmit: &Transmit) {
        if let Some(traffic) = self.find_traffic(transmit.route) {
            let datagram_count = transmit.length.div_ceil(transmit.segment_size);
            let length = transmit.length + datagram_count * get_header_length(transmit.route);
            traffic.sent_bytes += length as u64;
        }
    }

    pub(super) fn count_received_traffic(&mut self, route: FourTuple, length: usize) {
        if let Some(traffic) = self.find_traffic(route) {
            traffic.received_bytes += (length + get_header_length(route)) as u64;
        }
    }

    fn find_traffic(&mut self, route: FourTuple) -> Option<&mut InterfaceTraffic> {
        match &mut self.role {
            Role::Client(client) => client.traffic.get_mut(usize::from(route.interface.0)),
            Role::Server(_) => None,
        }
    }
}
