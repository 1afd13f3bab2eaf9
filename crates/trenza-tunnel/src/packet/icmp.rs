//! The ICMP errors with which the tunnel refuses a packet.

use std::net::IpAddr;

use etherparse::{Icmpv4Type, Icmpv6Type, PacketBuilder, icmpv4, icmpv6};

use super::reset::build_segment;
use super::{OwnedPacket, Packet, Transport};
use crate::flow::{Direction, FlowKey};
use crate::options::MTU;

pub(super) const HOP_LIMIT: u8 = 64;
/// With it, an IPv4 error stays within the 576 bytes of RFC 1812 section 4.3.2.3.
const MAX_IPV4_QUOTE_LENGTH: usize = 548;
/// An IPv6 error quotes as much as fits 1,280 bytes (RFC 4443 section 2.4).
const MAX_IPV6_QUOTE_LENGTH: usize = 1232;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Refusal {
    /// A soft error for TCP (RFC 1122 section 4.2.3.9), so an open connection keeps trying.
    Unreachable,
    /// The same, with the code for which Linux undoes a TCP backoff in IPv6 too (RFC 6069 section 3).
    NoRoute,
    TooBig,
}

/// The error for a segment in `direction` that starts at `sequence`.
pub(crate) fn build_retransmission_error(
    flow: &FlowKey,
    direction: Direction,
    sequence: u32,
) -> Option<OwnedPacket> {
    let mut segment = build_segment(flow, direction, (sequence, 0), Some)?;
    OwnedPacket::from_bytes(&build_error(&segment.as_packet(), Refusal::NoRoute)?)
}

/// The answer to `packet`, unless RFC 1122 section 3.2.2 forbids one. Its source is the packet's
/// destination, since reverse path filters accept only that from the device.
pub(crate) fn build_error(packet: &Packet, refusal: Refusal) -> Option<Vec<u8>> {
    let is_error = matches!(packet.headers.transport, Transport::IcmpError(_));
    let is_unicast = |address: IpAddr| !address.is_multicast() && !address.is_unspecified();
    if is_error
        || packet.headers.is_later_fragment()
        || !is_unicast(packet.source())
        || !is_unicast(packet.destination())
    {
        return None;
    }
    let max_length = match packet.source() {
        IpAddr::V4(_) => MAX_IPV4_QUOTE_LENGTH,
        IpAddr::V6(_) => MAX_IPV6_QUOTE_LENGTH,
    };
    let quote = &packet.bytes()[..packet.bytes().len().min(max_length)];
    let mut error = Vec::new();
    let result = match (packet.destination(), packet.source()) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            let header = match refusal {
                Refusal::Unreachable | Refusal::NoRoute => icmpv4::DestUnreachableHeader::Host,
                Refusal::TooBig => {
                    icmpv4::DestUnreachableHeader::FragmentationNeeded { next_hop_mtu: MTU }
                }
            };
            PacketBuilder::ipv4(source.octets(), destination.octets(), HOP_LIMIT)
                .icmpv4(Icmpv4Type::DestinationUnreachable(header))
                .write(&mut error, quote)
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            let kind = match refusal {
                Refusal::Unreachable => {
                    Icmpv6Type::DestinationUnreachable(icmpv6::DestUnreachableCode::Address)
                }
                Refusal::NoRoute => {
                    Icmpv6Type::DestinationUnreachable(icmpv6::DestUnreachableCode::NoRoute)
                }
                Refusal::TooBig => Icmpv6Type::PacketTooBig { mtu: MTU.into() },
            };
            PacketBuilder::ipv6(source.octets(), destination.octets(), HOP_LIMIT)
                .icmpv6(kind)
                .write(&mut error, quote)
        }
        _ => return None,
    };
    result.ok().map(|()| error)
}
