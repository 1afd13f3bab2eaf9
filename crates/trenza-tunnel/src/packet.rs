//! IP packets, as the device and the streams carry them.
//!
//! Invariant: a [`Packet`] has been parsed and is consistent with its offload, whichever side it came
//! from, so no later step can index past its end or hand the kernel an offset of the peer's choice.

pub(crate) mod acknowledgment;
mod edit;
mod headers;
pub(crate) mod icmp;
pub(crate) mod reset;

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

pub(crate) use self::headers::{Headers, Tcp, Transport};
use crate::flow::{Direction, FlowKey};
use crate::options::MTU;

/// The length of the `virtio_net_hdr` that precedes each packet on the device.
pub const VIRTIO_HEADER_LENGTH: usize = 10;
/// The bytes before a packet in its buffer, which hold the header of its datagram.
pub(crate) const HEADROOM: usize = 3;
/// A packet with shorter segments does not cross whole, which bounds the packets that it can become.
pub(crate) const MIN_SEGMENT_SIZE: u16 = 256;

// The values of `struct virtio_net_hdr` in Linux's include/uapi/linux/virtio_net.h.
const VIRTIO_NEEDS_CHECKSUM: u8 = 1;
const VIRTIO_GSO_TCPV4: u8 = 1;
const VIRTIO_GSO_TCPV6: u8 = 4;

/// The input is no valid packet or datagram.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Malformed;

/// The work that the sender's kernel has left undone. The receiver's kernel does it only if needed.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Offload {
    /// The TCP or UDP checksum covers only the pseudo-header.
    pub has_partial_checksum: bool,
    /// The payload of each packet that this one stands for, or 0 if it is a single one.
    pub segment_size: u16,
}

/// A parsed packet in a borrowed buffer.
#[derive(Debug)]
pub(crate) struct Packet<'a> {
    /// [`HEADROOM`] and the packet.
    buffer: &'a mut [u8],
    pub headers: Headers,
    pub offload: Offload,
    /// When its original entered the tunnel, if it is a copy that is sent again.
    pub entry_time: Option<Instant>,
}

/// A copy of a [`Packet`].
#[derive(Clone, Debug)]
pub(crate) struct OwnedPacket {
    buffer: Vec<u8>,
    headers: Headers,
    offload: Offload,
    pub entry_time: Option<Instant>,
}

/// An [`OwnedPacket`] for another process.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct PacketSnapshot {
    buffer: Bytes,
    offload: Offload,
    age: Duration,
}

impl OwnedPacket {
    pub fn as_packet(&mut self) -> Packet<'_> {
        Packet {
            buffer: &mut self.buffer,
            headers: self.headers,
            offload: self.offload,
            entry_time: self.entry_time,
        }
    }

    pub fn buffer_length(&self) -> usize {
        self.buffer.len()
    }

    pub fn take_snapshot(&self, now: Instant) -> PacketSnapshot {
        PacketSnapshot {
            buffer: Bytes::copy_from_slice(&self.buffer),
            offload: self.offload,
            age: now - self.entry_time.unwrap_or(now),
        }
    }

    /// Parses a packet that the tunnel has built.
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut buffer = [&[0; HEADROOM], bytes].concat();
        Some(
            Packet::parse(&mut buffer, Offload::default())
                .ok()?
                .to_owned(),
        )
    }
}

impl PacketSnapshot {
    pub fn restore(self, snapshot_time: Instant) -> Result<OwnedPacket, Malformed> {
        let mut packet = Packet::parse(&mut self.buffer.to_vec(), self.offload)?.to_owned();
        packet.entry_time = Some(snapshot_time - self.age);
        Ok(packet)
    }
}

impl<'a> Packet<'a> {
    /// Parses what follows the [`HEADROOM`] of `buffer`.
    pub fn parse(buffer: &'a mut [u8], mut offload: Offload) -> Result<Self, Malformed> {
        let headers = Headers::parse(buffer.get(HEADROOM..).ok_or(Malformed)?)?;
        let is_consistent = match offload.has_partial_checksum {
            true => headers.find_checksum_offset().is_some(),
            false => offload.segment_size == 0,
        };
        if headers.payload_length <= offload.segment_size.into() {
            offload.segment_size = 0;
        }
        let packet = Self {
            buffer,
            headers,
            offload,
            entry_time: None,
        };
        is_consistent.then_some(packet).ok_or(Malformed)
    }

    /// Parses the result of one read of the device.
    pub fn parse_device_input(input: &'a mut [u8]) -> Result<Self, Malformed> {
        let header: [u8; VIRTIO_HEADER_LENGTH] = *input.first_chunk().ok_or(Malformed)?;
        let read_field = |index: usize| u16::from_ne_bytes([header[index], header[index + 1]]);
        let buffer = &mut input[VIRTIO_HEADER_LENGTH - HEADROOM..];
        let mut packet = Self::parse(buffer, Offload::default())?;
        let segment_size = if header[1] == 0 { 0 } else { read_field(4) };
        let (start, offset) = (usize::from(read_field(6)), usize::from(read_field(8)));
        let is_partial = header[0] & VIRTIO_NEEDS_CHECKSUM != 0;
        let checksum_offset = packet.headers.find_checksum_offset();
        let is_outermost =
            start == packet.headers.transport_offset && checksum_offset == Some(start + offset);
        if segment_size > 0 && packet.headers.payload_length > segment_size.into() {
            checksum_offset.ok_or(Malformed)?;
            packet.offload.segment_size = segment_size;
            packet.write_partial_checksum();
        } else if is_partial && is_outermost {
            packet.offload.has_partial_checksum = true;
        } else if is_partial {
            // It belongs to an encapsulated packet, which the other end does not parse.
            packet.complete_checksum(start, start + offset)?;
        }
        Ok(packet)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[HEADROOM..]
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[HEADROOM..]
    }

    /// The packet behind `header`.
    pub fn prepend_header(&mut self, header: [u8; HEADROOM]) -> &[u8] {
        self.buffer[..HEADROOM].copy_from_slice(&header);
        self.buffer
    }

    pub fn to_owned(&self) -> OwnedPacket {
        OwnedPacket {
            buffer: self.buffer.to_vec(),
            headers: self.headers,
            offload: self.offload,
            entry_time: self.entry_time,
        }
    }

    pub fn source(&self) -> IpAddr {
        self.headers.source
    }

    pub fn destination(&self) -> IpAddr {
        self.headers.destination
    }

    pub fn get_flow(&self, direction: Direction) -> FlowKey {
        let Headers {
            source,
            destination,
            protocol,
            ports,
            ..
        } = self.headers;
        let (local, remote) = match direction {
            Direction::Uplink => ((source, ports[0]), (destination, ports[1])),
            Direction::Downlink => ((destination, ports[1]), (source, ports[0])),
        };
        FlowKey {
            protocol,
            local,
            remote,
        }
    }

    /// The first sequence number of a TCP packet and how many it uses, which is 0 for any other packet.
    pub fn get_sequence(&self) -> (u32, u32) {
        let tcp = self.headers.get_tcp().filter(|tcp| !tcp.is_reset);
        tcp.map_or((0, 0), |tcp| {
            let flag_count = u32::from(tcp.is_syn) + u32::from(tcp.is_fin);
            (
                tcp.sequence,
                self.headers.payload_length as u32 + flag_count,
            )
        })
    }

    /// Whether it starts a connection or is a ping, whose sender is better served by a refusal than by a wait.
    pub fn is_opening(&self) -> bool {
        self.headers.transport == Transport::EchoRequest
            || self.headers.get_tcp().is_some_and(|tcp| tcp.is_opening)
    }

    /// The packets that this one stands for.
    pub fn count_segments(&self) -> usize {
        match self.offload.segment_size {
            0 => 1,
            size => self.headers.payload_length.div_ceil(size.into()),
        }
    }

    /// Whether it exceeds the [`MTU`], and the other end's kernel could not fragment it.
    pub fn is_too_big(&self) -> bool {
        match usize::from(self.offload.segment_size) {
            0 => self.bytes().len() > MTU.into() && !self.headers.may_fragment,
            size => self.headers.payload_offset + size > MTU.into(),
        }
    }

    /// Whether the other end accepts its segments as one packet. Linux before 6.2 cannot segment UDP.
    pub fn can_cross_whole(&self) -> bool {
        self.offload.segment_size == 0
            || self.offload.segment_size >= MIN_SEGMENT_SIZE && self.headers.get_tcp().is_some()
    }

    /// The `virtio_net_hdr` with which the device takes it.
    pub fn encode_virtio_header(&self) -> [u8; VIRTIO_HEADER_LENGTH] {
        let mut header = [0; VIRTIO_HEADER_LENGTH];
        let checksum_offset = self.headers.find_checksum_offset();
        let Some(offset) = checksum_offset.filter(|_| self.offload.has_partial_checksum) else {
            return header;
        };
        let gso_type = match self.source() {
            _ if self.offload.segment_size == 0 => 0,
            IpAddr::V4(_) => VIRTIO_GSO_TCPV4,
            IpAddr::V6(_) => VIRTIO_GSO_TCPV6,
        };
        header[..2].copy_from_slice(&[VIRTIO_NEEDS_CHECKSUM, gso_type]);
        let start = self.headers.transport_offset;
        let size = self.offload.segment_size.into();
        let fields = [self.headers.payload_offset, size, start, offset - start];
        for (field, value) in header[2..].chunks_exact_mut(2).zip(fields) {
            field.copy_from_slice(&(value as u16).to_ne_bytes());
        }
        header
    }
}
