//! The TCP resets with which the tunnel ends a connection that its options no longer allow.

use std::net::IpAddr;

use etherparse::PacketBuilder;

use super::icmp::HOP_LIMIT;
use super::{HEADROOM, Offload, OwnedPacket, Packet};
use crate::flow::{Direction, FlowKey};

/// A RST in `direction`. Its receiver accepts only the next `sequence` number (RFC 5961 section 3.2).
pub(crate) fn build_reset(
    flow: &FlowKey,
    direction: Direction,
    sequence: u32,
) -> Option<OwnedPacket> {
    let ((source, source_port), (destination, destination_port)) = match direction {
        Direction::Uplink => (flow.local, flow.remote),
        Direction::Downlink => (flow.remote, flow.local),
    };
    let builder = match (source, destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            PacketBuilder::ipv4(source.octets(), destination.octets(), HOP_LIMIT)
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            PacketBuilder::ipv6(source.octets(), destination.octets(), HOP_LIMIT)
        }
        _ => return None,
    };
    let mut buffer = vec![0; HEADROOM];
    let builder = builder
        .tcp(source_port, destination_port, sequence, 0)
        .rst();
    builder.write(&mut buffer, &[]).ok()?;
    Some(
        Packet::parse(&mut buffer, Offload::default())
            .ok()?
            .to_owned(),
    )
}
