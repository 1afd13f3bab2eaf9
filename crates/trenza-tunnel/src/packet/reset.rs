//! The TCP segments without payload that the tunnel makes itself.

use std::net::IpAddr;

use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader, TcpHeaderSlice, TcpOptionElement};

use super::icmp::HOP_LIMIT;
use super::{OwnedPacket, Packet};
use crate::flow::{Direction, FlowKey};

/// A RST in `direction`. Its receiver accepts only the next `sequence` number (RFC 5961 section 3.2).
pub(crate) fn build_reset(
    flow: &FlowKey,
    direction: Direction,
    sequence: u32,
) -> Option<OwnedPacket> {
    build_segment(flow, direction, (sequence, 0), |builder| {
        Some(builder.rst())
    })
}

/// An empty ACK whose sequence number is `distance` before that of the downlink `segment`. A receiver may use the
/// window, and may drop a segment without its connection's timestamps (RFC 7323 section 3.2), so both are copied.
pub(crate) fn build_probe(segment: &Packet, distance: u32) -> Option<OwnedPacket> {
    let tcp =
        TcpHeaderSlice::from_slice(&segment.bytes()[segment.headers.transport_offset..]).ok()?;
    let timestamps = (segment.find_timestamps()).map(|[value, echo]| {
        use TcpOptionElement::{Noop, Timestamp};
        [Noop, Noop, Timestamp(value, echo)]
    });
    let flow = segment.get_flow(Direction::Downlink);
    let numbers = (
        tcp.sequence_number().wrapping_sub(distance),
        tcp.window_size(),
    );
    build_segment(&flow, Direction::Downlink, numbers, |builder| {
        let builder = builder.ack(if tcp.ack() {
            tcp.acknowledgment_number()
        } else {
            0
        });
        builder
            .options(timestamps.as_ref().map_or(&[], |each| each))
            .ok()
    })
}

pub(super) fn build_segment(
    flow: &FlowKey,
    direction: Direction,
    (sequence, window): (u32, u16),
    set_flags: impl FnOnce(PacketBuilderStep<TcpHeader>) -> Option<PacketBuilderStep<TcpHeader>>,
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
    let mut bytes = Vec::new();
    let builder = set_flags(builder.tcp(source_port, destination_port, sequence, window))?;
    builder.write(&mut bytes, &[]).ok()?;
    OwnedPacket::from_bytes(&bytes)
}
