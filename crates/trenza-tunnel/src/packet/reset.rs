//! The TCP segments without payload that the tunnel makes itself.

use std::net::IpAddr;

use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader};

use super::icmp::HOP_LIMIT;
use super::{HEADROOM, Offload, OwnedPacket, Packet};
use crate::flow::{Direction, FlowKey};

/// A RST in `direction`. Its receiver accepts only the next `sequence` number (RFC 5961 section 3.2).
pub(crate) fn build_reset(
    flow: &FlowKey,
    direction: Direction,
    sequence: u32,
) -> Option<OwnedPacket> {
    build_segment(flow, direction, sequence, |builder| builder.rst())
}

/// An ACK in `direction`, with the given sequence and acknowledgment number.
pub(crate) fn build_acknowledgment(
    flow: &FlowKey,
    direction: Direction,
    (sequence, acknowledgment): (u32, u32),
) -> Option<OwnedPacket> {
    build_segment(flow, direction, sequence, |builder| {
        builder.ack(acknowledgment)
    })
}

fn build_segment(
    flow: &FlowKey,
    direction: Direction,
    sequence: u32,
    set_flags: impl FnOnce(PacketBuilderStep<TcpHeader>) -> PacketBuilderStep<TcpHeader>,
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
    let builder = set_flags(builder.tcp(source_port, destination_port, sequence, 0));
    builder.write(&mut buffer, &[]).ok()?;
    Some(
        Packet::parse(&mut buffer, Offload::default())
            .ok()?
            .to_owned(),
    )
}
