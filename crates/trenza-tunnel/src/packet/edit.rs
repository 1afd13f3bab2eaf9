//! The changes that the tunnel makes to packets. Each keeps a valid checksum valid, and an invalid one invalid.
//!
//! Ones' complement sums do not depend on the byte order (RFC 1071), so they are stored in the native one.

use std::net::IpAddr;
use std::ops::Range;

use etherparse::checksum::Sum16BitWords;
use etherparse::{Ipv4Header, Ipv6Header, TcpHeader};

use super::{HEADROOM, Malformed, OwnedPacket, Packet, Transport};
use crate::options::MTU;

const IPV4_CHECKSUM_OFFSET: usize = 10;
const ICMP_CHECKSUM_OFFSET: usize = 2;
const ECN_MASK: u8 = 3;
const TCP_OPTION_MSS: u8 = 2;
const TCP_OPTION_TIMESTAMPS: u8 = 8;
const TCP_FLAGS_OFFSET: usize = 13;
const TCP_FIN_AND_PSH: u8 = 0x09;
const TCP_CWR: u8 = 0x80;

impl Packet<'_> {
    /// Lowers the MSS of a SYN to what fits the [`MTU`], for hosts that ignore ICMP.
    pub fn clamp_mss(&mut self) {
        if !self.headers.get_tcp().is_some_and(|tcp| tcp.is_syn) {
            return;
        }
        let ip_length = match self.source() {
            IpAddr::V4(_) => Ipv4Header::MIN_LEN,
            IpAddr::V6(_) => Ipv6Header::LEN,
        };
        let max_mss = MTU - (ip_length + TcpHeader::MIN_LEN) as u16;
        self.edit_options(|options| {
            if let Some(index) = find_option(options, TCP_OPTION_MSS, 4) {
                write_u16(options, index, read_u16(options, index).min(max_mss));
            }
        });
    }

    /// The value and the echo of a TCP packet's timestamps option (RFC 7323 section 3.2).
    pub fn find_timestamps(&self) -> Option<[u32; 2]> {
        let options = &self.bytes()[self.find_options_range()?];
        let index = find_option(options, TCP_OPTION_TIMESTAMPS, 10)?;
        let values: &[[u8; 4]; 2] = options[index..].as_chunks().0.first_chunk()?;
        Some(values.map(u32::from_be_bytes))
    }

    /// Replaces the value of the timestamps option, if there is one.
    pub fn set_timestamp(&mut self, value: u32) {
        self.edit_options(|options| {
            if let Some(index) = find_option(options, TCP_OPTION_TIMESTAMPS, 10) {
                options[index..index + 4].copy_from_slice(&value.to_be_bytes());
            }
        });
    }

    fn find_options_range(&self) -> Option<Range<usize>> {
        let start = self.headers.transport_offset + TcpHeader::MIN_LEN;
        (self.headers.get_tcp()).map(|_| start..self.headers.payload_offset)
    }

    fn edit_options(&mut self, edit: impl FnOnce(&mut [u8])) {
        match self
            .find_options_range()
            .zip(self.headers.find_checksum_offset())
        {
            Some((range, _)) if self.offload.has_partial_checksum => {
                edit(&mut self.bytes_mut()[range])
            }
            Some((range, checksum_offset)) => self.edit_with_checksum(range, checksum_offset, edit),
            None => {}
        }
    }

    /// Sets the DSCP of a packet whose traffic class and flow label are 0.
    pub(super) fn set_dscp(&mut self, dscp: u8) {
        let class = dscp << 2;
        self.headers.traffic_class = class;
        match self.source() {
            IpAddr::V4(_) => {
                self.edit_with_checksum(0..2, IPV4_CHECKSUM_OFFSET, |bytes| bytes[1] = class);
            }
            IpAddr::V6(_) => write_u16(self.bytes_mut(), 0, 0x6000 | u16::from(class) << 4),
        }
    }

    /// Sets the congestion mark (RFC 3168 section 5). Returns false if the sender does not use ECN.
    pub fn mark_congestion(&mut self) -> bool {
        if self.headers.traffic_class & ECN_MASK == 0 {
            return false;
        }
        self.headers.traffic_class |= ECN_MASK;
        match self.source() {
            IpAddr::V4(_) => {
                self.edit_with_checksum(0..2, IPV4_CHECKSUM_OFFSET, |bytes| bytes[1] |= ECN_MASK);
            }
            IpAddr::V6(_) => self.bytes_mut()[1] |= ECN_MASK << 4,
        }
        true
    }

    /// Makes an unfragmented ICMP error come from the destination that it quotes, as a translator does (RFC 5508
    /// section 4.2). That address passes the checks of sources, which a router's own may not.
    pub fn replace_error_source(&mut self) {
        let (Transport::IcmpError(quote), None) = (self.headers.transport, self.headers.fragment)
        else {
            return;
        };
        self.headers.source = quote.destination;
        match quote.destination {
            IpAddr::V4(source) => self.edit_with_checksum(12..16, IPV4_CHECKSUM_OFFSET, |bytes| {
                bytes.copy_from_slice(&source.octets())
            }),
            IpAddr::V6(source) => {
                let checksum_offset = self.headers.transport_offset + ICMP_CHECKSUM_OFFSET;
                self.edit_with_checksum(8..24, checksum_offset, |bytes| {
                    bytes.copy_from_slice(&source.octets())
                })
            }
        }
    }

    /// The packet that stands for the `segments` of this segmented one, as Linux would cut them.
    pub fn extract_segments(&self, segments: Range<usize>) -> OwnedPacket {
        let (headers, size) = (&self.headers, usize::from(self.offload.segment_size));
        let payload = segments.start * size..headers.payload_length.min(segments.end * size);
        let (prefix, all_payload) = self.buffer.split_at(HEADROOM + headers.payload_offset);
        let mut part = OwnedPacket {
            buffer: [prefix, &all_payload[payload.clone()]].concat(),
            headers: *headers,
            offload: self.offload,
            entry_time: self.entry_time,
        };
        part.headers.payload_length = payload.len();
        if payload.len() <= size {
            part.offload.segment_size = 0;
        }
        let transport = &mut part.buffer[HEADROOM + headers.transport_offset..];
        if let Transport::Tcp(tcp) = &mut part.headers.transport {
            tcp.sequence = tcp.sequence.wrapping_add(payload.start as u32);
            transport[4..8].copy_from_slice(&tcp.sequence.to_be_bytes());
            if payload.start > 0 {
                transport[TCP_FLAGS_OFFSET] &= !TCP_CWR;
            }
            if payload.end < headers.payload_length {
                transport[TCP_FLAGS_OFFSET] &= !TCP_FIN_AND_PSH;
                tcp.is_fin = false;
            }
        } else {
            write_u16(transport, 4, transport.len() as u16);
        }
        let mut packet = part.as_packet();
        packet.update_ip_header(segments.start as u16);
        packet.write_partial_checksum();
        part
    }

    /// Replaces a TCP or UDP checksum by the sum of the pseudo-header, from which a kernel completes it.
    pub(super) fn write_partial_checksum(&mut self) {
        let Some(offset) = self.headers.find_checksum_offset() else {
            return;
        };
        let addresses = if self.source().is_ipv4() {
            12..20
        } else {
            8..40
        };
        let length = (self.bytes().len() - self.headers.transport_offset) as u16;
        let sum = Sum16BitWords::new()
            .add_slice(&self.bytes()[addresses])
            .add_2bytes([0, self.headers.protocol])
            .add_2bytes(length.to_be_bytes());
        self.write_checksum(offset, !sum.ones_complement());
        self.offload.has_partial_checksum = true;
    }

    /// Completes the partial checksum at `offset`, which covers the bytes from `start`.
    pub(super) fn complete_checksum(
        &mut self,
        start: usize,
        offset: usize,
    ) -> Result<(), Malformed> {
        if start < self.headers.transport_offset || offset + 2 > self.bytes().len() {
            return Err(Malformed);
        }
        let sum = Sum16BitWords::new().add_slice(&self.bytes()[start..]);
        self.write_checksum(offset, sum.to_ones_complement_with_no_zero());
        Ok(())
    }

    fn update_ip_header(&mut self, identification_increment: u16) {
        let length = self.bytes().len();
        match self.source() {
            IpAddr::V4(_) => self.edit_with_checksum(2..6, IPV4_CHECKSUM_OFFSET, |bytes| {
                let identification = read_u16(bytes, 2).wrapping_add(identification_increment);
                write_u16(bytes, 0, length as u16);
                write_u16(bytes, 2, identification);
            }),
            IpAddr::V6(_) => write_u16(self.bytes_mut(), 4, (length - Ipv6Header::LEN) as u16),
        }
    }

    /// Applies `edit` to the 16-bit words in `range`, and equation 3 of RFC 1624 to their checksum.
    fn edit_with_checksum(
        &mut self,
        range: Range<usize>,
        checksum_offset: usize,
        edit: impl FnOnce(&mut [u8]),
    ) {
        let checksum = read_u16(self.bytes(), checksum_offset);
        let bytes = &mut self.bytes_mut()[range];
        let old_complement = Sum16BitWords::new().add_slice(bytes).ones_complement();
        edit(bytes);
        let sum = Sum16BitWords::new()
            .add_2bytes((!checksum).to_be_bytes())
            .add_2bytes(old_complement.to_ne_bytes())
            .add_slice(bytes);
        self.write_checksum(checksum_offset, sum.ones_complement());
    }

    fn write_checksum(&mut self, offset: usize, checksum: u16) {
        self.bytes_mut()[offset..offset + 2].copy_from_slice(&checksum.to_ne_bytes());
    }
}

/// The index of the value of the TCP option `kind`, which has `option_length` bytes in all (RFC 9293 section 3.2).
fn find_option(options: &[u8], kind: u8, option_length: u8) -> Option<usize> {
    let mut index = 0;
    loop {
        index += match options.get(index..)? {
            option @ [other, length, ..] if (*other, *length) == (kind, option_length) => {
                return (option.len() >= option_length.into()).then_some(index + 2);
            }
            [1, ..] => 1,
            [2..=u8::MAX, length @ 2..=u8::MAX, ..] => usize::from(*length),
            _ => return None,
        };
    }
}

fn read_u16(bytes: &[u8], index: usize) -> u16 {
    u16::from_be_bytes([bytes[index], bytes[index + 1]])
}

fn write_u16(bytes: &mut [u8], index: usize, value: u16) {
    bytes[index..index + 2].copy_from_slice(&value.to_be_bytes());
}
