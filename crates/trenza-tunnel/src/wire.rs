//! The datagrams on a tunnel's streams.
//!
//! Each starts with three bytes: the type (2 bits), whether the stream is dedicated to one flow (1),
//! whether the checksum is partial (1), the segment size (12), and the vehicle's RTT in units of 8 ms (8).
//! A packet follows as it is. A binding is the protocol, and then the address in 16 bytes and the port
//! of the local and of the remote end. A probe's body is empty or a notice, which release 0.5 ignores: a byte with a bit for
//! each class that no working link carries and a high bit for the first notice, and optionally the index of such a class and a binding's body.
//! A hub answers the first notice with a datagram for each TCP connection, whose body is a count of the backend's earlier acknowledgment
//! numbers in a byte, those numbers, and an empty ACK with the backend's latest state. A binding follows for each recent server, with a local port of 0.

use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use trenza_proto::{Class, ClassSet};

use crate::flow::{Direction, FlowKey};
use crate::packet::acknowledgment::{Acknowledgment, MAX_EARLIER_COUNT};
use crate::packet::{HEADROOM, Malformed, Offload, Packet};

const RTT_UNIT_MS: u64 = 8;
const END_LENGTH: usize = 18;
const DEDICATED_FLAG: u16 = 1 << 13;
const PARTIAL_CHECKSUM_FLAG: u16 = 1 << 12;
const FIRST_NOTICE_FLAG: u8 = 1 << 7;
const TYPE_PACKET: u16 = 0;
const TYPE_BINDING: u16 = 1;
const TYPE_PROBE: u16 = 2;
const TYPE_CONNECTION: u16 = 3;

/// What each datagram says about its stream. Only a hub reads it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct StreamInfo {
    pub is_dedicated: bool,
    /// That of the slowest link in use, which a hub cannot measure.
    pub rtt: Duration,
}

#[derive(Debug)]
pub(crate) enum Message<'a> {
    Packet(Packet<'a>),
    /// The hub is to send this flow's packets on this stream, as if one had arrived on it.
    Binding(FlowKey),
    /// Its confirmation shows that the hub is alive.
    Probe(Option<Notice>),
    Connection(FormerConnection),
}

/// A TCP connection that the vehicle has used before its first notice.
#[derive(Clone, Debug)]
pub(crate) struct FormerConnection {
    pub flow: FlowKey,
    /// The backend's latest state.
    pub backend: Acknowledgment,
    /// See [`EarlierNumbers`](crate::packet::acknowledgment::EarlierNumbers).
    pub earlier_numbers: Vec<u32>,
}

/// Tells a hub which classes are stalled while another works, since their own streams cannot.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Notice {
    pub stalled_classes: ClassSet,
    /// The vehicle has just begun to use this hub, so it has none of the earlier streams.
    pub is_first: bool,
    /// A flow that has one of them.
    pub flow: Option<(Class, FlowKey)>,
}

impl StreamInfo {
    pub fn encode_packet<'a>(self, packet: &'a mut Packet) -> &'a [u8] {
        packet.prepend_header(self.encode_header(TYPE_PACKET, packet.offload))
    }

    pub fn encode_binding(self, flow: &FlowKey) -> Vec<u8> {
        let mut datagram = Vec::from(self.encode_header(TYPE_BINDING, Offload::default()));
        encode_flow(flow, &mut datagram);
        datagram
    }

    pub fn encode_connection(self, connection: &FormerConnection) -> Option<Vec<u8>> {
        let FormerConnection {
            flow,
            backend,
            earlier_numbers,
        } = connection;
        let mut packet = backend.build_packet(flow, Direction::Downlink, backend.sequence)?;
        let mut datagram = Vec::from(self.encode_header(TYPE_CONNECTION, Offload::default()));
        datagram.push(earlier_numbers.len().try_into().ok()?);
        datagram.extend(earlier_numbers.iter().flat_map(|each| each.to_be_bytes()));
        datagram.extend(packet.as_packet().bytes());
        Some(datagram)
    }

    pub fn encode_probe(self, notice: Option<Notice>) -> Vec<u8> {
        let mut datagram = Vec::from(self.encode_header(TYPE_PROBE, Offload::default()));
        datagram.extend(notice.map(|notice| {
            notice.stalled_classes.bits() | (u8::from(notice.is_first) * FIRST_NOTICE_FLAG)
        }));
        if let Some((class, flow)) = notice.and_then(|notice| notice.flow) {
            datagram.push(class.index() as u8);
            encode_flow(&flow, &mut datagram);
        }
        datagram
    }

    fn encode_header(self, message_type: u16, offload: Offload) -> [u8; HEADROOM] {
        let bits = (message_type << 14)
            | (u16::from(self.is_dedicated) * DEDICATED_FLAG)
            | (u16::from(offload.has_partial_checksum) * PARTIAL_CHECKSUM_FLAG)
            | offload.segment_size;
        let rtt = self.rtt.as_millis().div_ceil(RTT_UNIT_MS.into());
        let [high, low] = bits.to_be_bytes();
        [high, low, rtt.try_into().unwrap_or(u8::MAX)]
    }
}

pub(crate) fn decode(datagram: &mut [u8]) -> Result<(StreamInfo, Message<'_>), Malformed> {
    let [high, low, rtt] = *datagram.first_chunk().ok_or(Malformed)?;
    let bits = u16::from_be_bytes([high, low]);
    let info = StreamInfo {
        is_dedicated: bits & DEDICATED_FLAG != 0,
        rtt: Duration::from_millis(u64::from(rtt) * RTT_UNIT_MS),
    };
    let message = match bits >> 14 {
        TYPE_PACKET => {
            let offload = Offload {
                has_partial_checksum: bits & PARTIAL_CHECKSUM_FLAG != 0,
                segment_size: bits % PARTIAL_CHECKSUM_FLAG,
            };
            let packet = Packet::parse(datagram, offload)?;
            if !packet.can_cross_whole() || packet.is_too_big() {
                return Err(Malformed);
            }
            Message::Packet(packet)
        }
        TYPE_BINDING => Message::Binding(decode_flow(&datagram[HEADROOM..]).ok_or(Malformed)?),
        TYPE_PROBE => Message::Probe(decode_notice(&datagram[HEADROOM..])),
        TYPE_CONNECTION => Message::Connection(decode_connection(datagram).ok_or(Malformed)?),
        _ => return Err(Malformed),
    };
    Ok((info, message))
}

fn decode_connection(datagram: &mut [u8]) -> Option<FormerConnection> {
    let (count, rest) = datagram[HEADROOM..].split_first()?;
    let count = Some(usize::from(*count)).filter(|count| *count <= MAX_EARLIER_COUNT)?;
    let numbers = rest.as_chunks().0.get(..count)?;
    let earlier_numbers = Vec::from_iter(numbers.iter().copied().map(u32::from_be_bytes));
    let packet = Packet::parse(&mut datagram[1 + 4 * count..], Offload::default()).ok()?;
    Some(FormerConnection {
        flow: packet.get_flow(Direction::Downlink),
        backend: Acknowledgment::from_packet(&packet)?,
        earlier_numbers,
    })
}

fn decode_notice(bytes: &[u8]) -> Option<Notice> {
    let (bits, rest) = bytes.split_first()?;
    let flow = (rest.split_first()).and_then(|(index, rest)| {
        Some((*Class::ALL.get(usize::from(*index))?, decode_flow(rest)?))
    });
    Some(Notice {
        stalled_classes: ClassSet::from_bits(*bits),
        is_first: bits & FIRST_NOTICE_FLAG != 0,
        flow,
    })
}

fn encode_flow(flow: &FlowKey, datagram: &mut Vec<u8>) {
    datagram.push(flow.protocol);
    for (address, port) in [flow.local, flow.remote] {
        datagram.extend(match address {
            IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
            IpAddr::V6(address) => address.octets(),
        });
        datagram.extend(port.to_be_bytes());
    }
}

fn decode_flow(bytes: &[u8]) -> Option<FlowKey> {
    let (protocol, ends) = bytes.split_first()?;
    let ([local, remote], []) = ends.as_chunks::<END_LENGTH>() else {
        return None;
    };
    let decode_end = |[address @ .., high, low]: [u8; END_LENGTH]| {
        let address = Ipv6Addr::from(address).to_canonical();
        (address, u16::from_be_bytes([high, low]))
    };
    Some(FlowKey {
        protocol: *protocol,
        local: decode_end(*local),
        remote: decode_end(*remote),
    })
}
