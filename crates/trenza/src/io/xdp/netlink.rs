//! Queries of the kernel's interfaces, routes and neighbours.

use std::io;
use std::net::IpAddr;

use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage};

use super::frame::Mac;
pub use crate::io::netlink::Netlink;
use crate::io::netlink::find_short_name;

#[derive(Clone, Copy)]
pub struct Interface {
    pub index: u32,
    pub mac: Mac,
    pub mtu: usize,
}

/// The address family of `ip`, and its length in bits.
fn get_family(ip: IpAddr) -> (AddressFamily, u8) {
    match ip {
        IpAddr::V4(_) => (AddressFamily::Inet, 32),
        IpAddr::V6(_) => (AddressFamily::Inet6, 128),
    }
}

impl Netlink {
    pub fn find_interface(&mut self, name: &str) -> io::Result<Interface> {
        let mut request = LinkMessage::default();
        request.header.index = nix::net::if_::if_nametoindex(find_short_name(name)?.as_str())?;
        let not_ethernet = || io::Error::other("it is not an Ethernet interface");
        let link = match self.send_request(RouteNetlinkMessage::GetLink(request))? {
            RouteNetlinkMessage::NewLink(link)
                if link.header.link_layer_type == LinkLayerType::Ether =>
            {
                link
            }
            _ => return Err(not_ethernet()),
        };
        let (mut mac, mut mtu) = (None, 0);
        for attribute in link.attributes {
            match attribute {
                LinkAttribute::Address(address) => mac = address.try_into().ok(),
                LinkAttribute::Mtu(value) => mtu = value as usize,
                _ => {}
            }
        }
        Ok(Interface {
            index: link.header.index,
            mac: mac.ok_or_else(not_ethernet)?,
            mtu,
        })
    }

    /// The router or host that gets a UDP datagram, if its route is a plain one over the interface.
    pub fn find_next_hop(
        &mut self,
        interface_index: u32,
        source: IpAddr,
        destination: IpAddr,
    ) -> Option<IpAddr> {
        let (mut request, (family, length)) = (RouteMessage::default(), get_family(destination));
        request.header.address_family = family;
        request.header.source_prefix_length = length;
        request.header.destination_prefix_length = length;
        request.attributes = vec![
            RouteAttribute::Source(source.into()),
            RouteAttribute::IpProtocol(IpProtocol::Udp),
            RouteAttribute::Destination(destination.into()),
        ];
        let Ok(RouteNetlinkMessage::NewRoute(route)) =
            self.send_request(RouteNetlinkMessage::GetRoute(request))
        else {
            return None;
        };
        let mut next_hop = destination;
        for attribute in &route.attributes {
            match attribute {
                RouteAttribute::Gateway(RouteAddress::Inet(ip)) => next_hop = (*ip).into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(ip)) => next_hop = (*ip).into(),
                RouteAttribute::Via(_) | RouteAttribute::EncapType(_) => return None,
                _ => {}
            }
        }
        let uses_interface = route
            .attributes
            .contains(&RouteAttribute::Oif(interface_index));
        (uses_interface && route.header.kind == RouteType::Unicast).then_some(next_hop)
    }

    /// The kernel reports an address only while the entry is valid (`neigh_fill_info`).
    pub fn find_neighbour(&mut self, interface_index: u32, ip: IpAddr) -> Option<Mac> {
        let mut request = NeighbourMessage::default();
        request.header.family = get_family(ip).0;
        request.header.ifindex = interface_index;
        request.attributes = vec![NeighbourAttribute::Destination(ip.into())];
        let Ok(RouteNetlinkMessage::NewNeighbour(entry)) =
            self.send_request(RouteNetlinkMessage::GetNeighbour(request))
        else {
            return None;
        };
        entry
            .attributes
            .into_iter()
            .find_map(|attribute| match attribute {
                NeighbourAttribute::LinkLayerAddress(address) => address.try_into().ok(),
                _ => None,
            })
    }
}
