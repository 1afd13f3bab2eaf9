//! UDP datagrams in Ethernet frames.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use etherparse::checksum::Sum16BitWords;
use etherparse::{
    EtherType, Ethernet2Header, IpNumber, Ipv4Header, Ipv4HeaderSlice, Ipv6Header, Ipv6HeaderSlice,
    UdpHeader, UdpSlice,
};

use crate::io::Addresses;

pub const ETHERNET_HEADER_LENGTH: usize = Ethernet2Header::LEN;
/// Every frame with a QUIC packet has at least this length too.
pub const MAX_HEADER_LENGTH: usize = ETHERNET_HEADER_LENGTH + Ipv6Header::LEN + UdpHeader::LEN;
const HOP_LIMIT: u8 = 64;

pub type Mac = [u8; 6];

/// A condition on the big-endian 16 bits at `offset` of a frame.
pub struct FieldTest {
    pub offset: usize,
    pub mask: u16,
    pub expected: u16,
}

/// What makes a frame a UDP datagram for `ip` and `port` without IP options, extension headers or
/// fragmentation.
pub fn list_field_tests(ip: IpAddr, port: u16) -> Vec<FieldTest> {
    let udp = u16::from(IpNumber::UDP.0);
    // Offsets from the EtherType, which the IP header follows (RFC 791 section 3.1, RFC 8200 section 3).
    let (mut fields, address_offset, address) = match ip {
        IpAddr::V4(ip) => (
            vec![
                (0, !0, EtherType::IPV4.0),
                (2, 0xff00, 0x4500),
                (8, 0x3fff, 0),
                (10, 0x00ff, udp),
            ],
            18,
            vec![(ip.to_bits() >> 16) as u16, ip.to_bits() as u16],
        ),
        IpAddr::V6(ip) => (
            vec![(0, !0, EtherType::IPV6.0), (8, 0xff00, udp << 8)],
            26,
            ip.segments().to_vec(),
        ),
    };
    fields.push((address_offset + 2 * address.len() + 2, !0, port));
    fields.extend(
        (address_offset..)
            .step_by(2)
            .zip(address)
            .map(|(offset, part)| (offset, !0, part)),
    );
    let create_test = |(offset, mask, expected)| FieldTest {
        offset: ETHERNET_HEADER_LENGTH - 2 + offset,
        mask,
        expected,
    };
    fields.into_iter().map(create_test).collect()
}

/// RFC 768 and RFC 8200 section 8.1, whose pseudo headers have the same sum apart from the addresses.
fn sum_pseudo_header(ips: [IpAddr; 2], udp_length: usize) -> Sum16BitWords {
    let [high, low] = (udp_length as u16).to_be_bytes();
    let sum = Sum16BitWords::new().add_4bytes([0, IpNumber::UDP.0, high, low]);
    ips.into_iter().fold(sum, |mut sum, ip| match ip {
        IpAddr::V4(ip) => sum.add_4bytes(ip.octets()),
        IpAddr::V6(ip) => sum.add_16bytes(ip.octets()),
    })
}

/// The datagram in a frame that passed [`list_field_tests`], unless the kernel would drop it.
pub fn parse_frame(frame: &[u8], interface_index: u32) -> Option<(Addresses, &[u8])> {
    let (ethernet, packet) = Ethernet2Header::from_slice(frame).ok()?;
    let (ips, segment): ([IpAddr; 2], _) = if ethernet.ether_type == EtherType::IPV4 {
        let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
        if Sum16BitWords::new()
            .add_slice(header.slice())
            .ones_complement()
            != 0
        {
            return None;
        }
        let segment = packet.get(header.slice().len()..header.total_len().into())?;
        (
            [
                header.source_addr().into(),
                header.destination_addr().into(),
            ],
            segment,
        )
    } else {
        let header = Ipv6HeaderSlice::from_slice(packet).ok()?;
        let segment = packet[Ipv6Header::LEN..].get(..header.payload_length().into())?;
        (
            [
                header.source_addr().into(),
                header.destination_addr().into(),
            ],
            segment,
        )
    };
    let udp = UdpSlice::from_slice(segment).ok()?;
    let pseudo_header = sum_pseudo_header(ips, udp.slice().len());
    let has_valid_checksum = match udp.checksum().to_be() {
        0 => ips[0].is_ipv4(),
        // A sender on this machine, behind a veth or virtio device, leaves the rest to offload.
        checksum if checksum == !pseudo_header.ones_complement() => true,
        _ => pseudo_header.add_slice(udp.slice()).ones_complement() == 0,
    };
    let remote = match ips[0] {
        IpAddr::V6(ip) if ip.is_unicast_link_local() => {
            SocketAddrV6::new(ip, udp.source_port(), 0, interface_index).into()
        }
        ip => SocketAddr::new(ip, udp.source_port()),
    };
    let addresses = Addresses {
        local_ip: Some(ips[1]),
        remote,
    };
    (has_valid_checksum && is_valid_source(ips[0]) && ips[0] != ips[1])
        .then(|| (addresses, udp.payload()))
}

/// RFC 1122 section 3.2.1.3 and RFC 4291 section 2.5.
fn is_valid_source(ip: IpAddr) -> bool {
    let is_special = match ip {
        IpAddr::V4(ip) => ip.is_broadcast(),
        IpAddr::V6(ip) => ip.to_ipv4_mapped().is_some(),
    };
    !(is_special || ip.is_unspecified() || ip.is_loopback() || ip.is_multicast())
}

/// What the frames of one message share.
pub struct FrameHeader {
    macs: [Mac; 2],
    source: SocketAddr,
    destination: SocketAddr,
}

impl FrameHeader {
    /// `macs` are the source and the next hop. `None` if the addresses differ in family.
    pub fn new(macs: [Mac; 2], source: SocketAddr, destination: SocketAddr) -> Option<Self> {
        (source.is_ipv4() == destination.is_ipv4()).then_some(Self {
            macs,
            source,
            destination,
        })
    }

    pub fn length(&self) -> usize {
        let ip_length = if self.source.is_ipv4() {
            Ipv4Header::MIN_LEN
        } else {
            Ipv6Header::LEN
        };
        ETHERNET_HEADER_LENGTH + ip_length + UdpHeader::LEN
    }

    /// Fills `frame`, which has [`Self::length`] bytes more than `payload`.
    pub fn write_frame(&self, payload: &[u8], frame: &mut [u8]) {
        let (ethernet, packet) = frame.split_at_mut(ETHERNET_HEADER_LENGTH);
        let udp_length = UdpHeader::LEN + payload.len();
        let (ip_header, segment) = packet.split_at_mut(packet.len() - udp_length);
        let ips = [self.source.ip(), self.destination.ip()];
        let ether_type = match ips {
            [IpAddr::V4(source), IpAddr::V4(destination)] => {
                let mut header = Ipv4Header {
                    total_len: (ip_header.len() + udp_length) as u16,
                    dont_fragment: true,
                    time_to_live: HOP_LIMIT,
                    protocol: IpNumber::UDP,
                    source: source.octets(),
                    destination: destination.octets(),
                    ..Ipv4Header::default()
                };
                header.header_checksum = header.calc_header_checksum();
                ip_header.copy_from_slice(&header.to_bytes());
                EtherType::IPV4
            }
            [IpAddr::V6(source), IpAddr::V6(destination)] => {
                let header = Ipv6Header {
                    payload_length: udp_length as u16,
                    next_header: IpNumber::UDP,
                    hop_limit: HOP_LIMIT,
                    source: source.octets(),
                    destination: destination.octets(),
                    ..Ipv6Header::default()
                };
                ip_header.copy_from_slice(&header.to_bytes());
                EtherType::IPV6
            }
            _ => unreachable!("`new` compares the families"),
        };
        let [source, destination] = self.macs;
        ethernet.copy_from_slice(
            &Ethernet2Header {
                source,
                destination,
                ether_type,
            }
            .to_bytes(),
        );
        let mut udp = UdpHeader {
            source_port: self.source.port(),
            destination_port: self.destination.port(),
            length: udp_length as u16,
            checksum: 0,
        };
        let sum = sum_pseudo_header(ips, udp_length)
            .add_slice(&udp.to_bytes())
            .add_slice(payload);
        udp.checksum = u16::from_be(sum.to_ones_complement_with_no_zero());
        segment[..UdpHeader::LEN].copy_from_slice(&udp.to_bytes());
        segment[UdpHeader::LEN..].copy_from_slice(payload);
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    const MACS: [Mac; 2] = [[2, 0, 0, 0, 0, 1], [2, 0, 0, 0, 0, 2]];
    const ENDS: [[&str; 2]; 2] = [
        ["192.0.2.1:1234", "198.51.100.2:4433"],
        ["[2001:db8::1]:1234", "[2001:db8:1::2]:4433"],
    ];

    fn build_frame(ends: [&str; 2], payload: &[u8]) -> Vec<u8> {
        let header =
            FrameHeader::new(MACS, ends[0].parse().unwrap(), ends[1].parse().unwrap()).unwrap();
        let mut frame = vec![0xaa; header.length() + payload.len()];
        header.write_frame(payload, &mut frame);
        frame
    }

    #[test]
    fn frames_equal_those_of_an_independent_builder_and_parse_back() {
        for (ends, length) in ENDS
            .into_iter()
            .flat_map(|ends| (0..1500).map(move |length| (ends, length)))
        {
            let [source, destination] = ends.map(|end| end.parse::<SocketAddr>().unwrap());
            let payload: Vec<u8> = rand::random_iter().take(length).collect();
            let builder = PacketBuilder::ethernet2(MACS[0], MACS[1]);
            let builder = match (source.ip(), destination.ip()) {
                (IpAddr::V4(source), IpAddr::V4(destination)) => {
                    builder.ipv4(source.octets(), destination.octets(), 64)
                }
                (IpAddr::V6(source), IpAddr::V6(destination)) => {
                    builder.ipv6(source.octets(), destination.octets(), 64)
                }
                _ => unreachable!(),
            };
            let mut expected = Vec::new();
            builder
                .udp(1234, 4433)
                .write(&mut expected, &payload)
                .unwrap();
            assert_eq!(build_frame(ends, &payload), expected);
            // Ethernet pads short frames.
            expected.extend([0xff; 5]);
            let addresses = Addresses {
                local_ip: Some(destination.ip()),
                remote: source,
            };
            assert_eq!(parse_frame(&expected, 1), Some((addresses, &payload[..])));
        }
    }

    #[test]
    fn truncated_or_corrupt_frames_are_dropped() {
        for ends in ENDS {
            let frame = build_frame(ends, &[7; 100]);
            assert!((0..frame.len()).all(|length| parse_frame(&frame[..length], 1).is_none()));
            // From the last fields that only IPv4's header checksum covers.
            for offset in 22..frame.len() {
                let mut corrupt = frame.clone();
                corrupt[offset] ^= 0x10;
                assert_eq!(parse_frame(&corrupt, 1), None, "offset {offset}");
            }
        }
    }

    #[test]
    fn sources_that_no_remote_host_has_are_dropped() {
        let ipv4 = [
            "0.0.0.0:1",
            "127.0.0.1:1",
            "224.0.0.1:1",
            "255.255.255.255:1",
            ENDS[0][1],
        ]
        .map(|source| [source, ENDS[0][1]]);
        let ipv6 = ["[::]:1", "[::1]:1", "[ff02::1]:1", "[::ffff:192.0.2.1]:1"]
            .map(|source| [source, ENDS[1][1]]);
        for ends in ipv4.into_iter().chain(ipv6) {
            assert_eq!(
                parse_frame(&build_frame(ends, &[7; 100]), 1),
                None,
                "{ends:?}"
            );
        }
    }
}
