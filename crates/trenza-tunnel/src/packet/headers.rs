//! The fields of a packet's IP and transport headers on which the tunnel acts.

use std::net::IpAddr;

use etherparse::{
    IpAuthHeaderSlice, IpNumber, Ipv4HeaderSlice, Ipv6FragmentHeaderSlice, Ipv6HeaderSlice,
    Ipv6RawExtHeaderSlice, TcpHeaderSlice, UdpHeaderSlice,
};

use super::Malformed;
use crate::flow::FlowKey;

const ICMP_HEADER_LENGTH: usize = 8;
const TCP_CHECKSUM_OFFSET: usize = 16;
const UDP_CHECKSUM_OFFSET: usize = 6;
/// The loose and the strict source route (RFC 791 section 3.1).
const SOURCE_ROUTE_OPTIONS: [u8; 2] = [131, 137];

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Headers {
    pub source: IpAddr,
    pub destination: IpAddr,
    /// The DSCP, and the ECN field in the two low bits.
    pub traffic_class: u8,
    pub may_fragment: bool,
    pub fragment: Option<Fragment>,
    pub protocol: u8,
    /// Of the source and the destination. Both are the identifier of an ICMP echo, and 0 without one.
    pub ports: [u16; 2],
    pub transport: Transport,
    pub transport_offset: usize,
    pub payload_offset: usize,
    pub payload_length: usize,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Fragment {
    pub id: u32,
    /// IPv4 includes the protocol in a datagram's identity, and IPv6 does not (0).
    pub protocol: u8,
    pub is_first: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Transport {
    Tcp(Tcp),
    Udp,
    EchoRequest,
    IcmpError(Quote),
    Other,
}

/// The addresses of the packet that an ICMP error is about.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Quote {
    pub source: IpAddr,
    pub destination: IpAddr,
    /// Its protocol and ports, if the error says that the destination is unreachable.
    refused_transport: Option<(u8, [u16; 2])>,
}

impl Quote {
    fn new(source: IpAddr, destination: IpAddr, refused: Option<(IpNumber, &[u8])>) -> Self {
        let refused_transport = refused.and_then(|(protocol, bytes)| {
            let ports: &[[u8; 2]; 2] = bytes.as_chunks().0.first_chunk()?;
            Some((protocol.0, ports.map(u16::from_be_bytes)))
        });
        Self {
            source,
            destination,
            refused_transport,
        }
    }

    /// The TCP or UDP flow of a vehicle's packet that could not be delivered.
    pub fn get_refused_flow(&self) -> Option<FlowKey> {
        let (protocol, [local_port, remote_port]) = self.refused_transport?;
        Some(FlowKey {
            protocol,
            local: (self.source, local_port),
            remote: (self.destination, remote_port),
        })
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Tcp {
    pub sequence: u32,
    pub acknowledgment: Option<u32>,
    pub is_syn: bool,
    pub is_fin: bool,
    pub is_reset: bool,
    pub has_zero_window: bool,
    /// A SYN without ACK.
    pub is_opening: bool,
}

impl Headers {
    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut headers = match bytes.first().ok_or(Malformed)? >> 4 {
            4 => parse_ipv4(bytes),
            _ => parse_ipv6(bytes),
        }
        .ok_or(Malformed)?;
        let rest = &bytes[headers.transport_offset..];
        let length = match headers.is_later_fragment() {
            true => 0,
            false => headers.parse_transport(rest).ok_or(Malformed)?,
        };
        headers.payload_offset = headers.transport_offset + length;
        headers.payload_length = rest.len() - length;
        Ok(headers)
    }

    pub fn dscp(&self) -> u8 {
        self.traffic_class >> 2
    }

    pub fn is_later_fragment(&self) -> bool {
        self.fragment.is_some_and(|fragment| !fragment.is_first)
    }

    /// The TCP header of a packet that is no fragment.
    pub fn get_tcp(&self) -> Option<Tcp> {
        match self.transport {
            Transport::Tcp(tcp) if self.fragment.is_none() => Some(tcp),
            _ => None,
        }
    }

    /// The index of the TCP or UDP checksum in a packet that is no fragment.
    pub fn find_checksum_offset(&self) -> Option<usize> {
        match self.transport {
            _ if self.fragment.is_some() => None,
            Transport::Tcp(_) => Some(self.transport_offset + TCP_CHECKSUM_OFFSET),
            Transport::Udp => Some(self.transport_offset + UDP_CHECKSUM_OFFSET),
            _ => None,
        }
    }

    fn new(source: IpAddr, destination: IpAddr, traffic_class: u8) -> Self {
        Self {
            source,
            destination,
            traffic_class,
            may_fragment: false,
            fragment: None,
            protocol: 0,
            ports: [0; 2],
            transport: Transport::Other,
            transport_offset: 0,
            payload_offset: 0,
            payload_length: 0,
        }
    }

    /// Returns the header's length. A first fragment must contain all of it (RFC 1858, RFC 7112).
    fn parse_transport(&mut self, bytes: &[u8]) -> Option<usize> {
        match (IpNumber(self.protocol), self.source) {
            (IpNumber::TCP, _) => {
                let tcp = TcpHeaderSlice::from_slice(bytes).ok()?;
                self.ports = [tcp.source_port(), tcp.destination_port()];
                self.transport = Transport::Tcp(Tcp {
                    sequence: tcp.sequence_number(),
                    acknowledgment: tcp.ack().then(|| tcp.acknowledgment_number()),
                    is_syn: tcp.syn(),
                    is_fin: tcp.fin(),
                    is_reset: tcp.rst(),
                    has_zero_window: tcp.window_size() == 0,
                    is_opening: tcp.syn() && !tcp.ack(),
                });
                Some(tcp.slice().len())
            }
            (IpNumber::UDP, _) => {
                let udp = UdpHeaderSlice::from_slice(bytes).ok()?;
                self.ports = [udp.source_port(), udp.destination_port()];
                self.transport = Transport::Udp;
                Some(udp.slice().len())
            }
            (IpNumber::ICMP, IpAddr::V4(_)) | (IpNumber::IPV6_ICMP, IpAddr::V6(_)) => {
                self.parse_icmp(bytes)
            }
            _ => Some(0),
        }
    }

    /// The types are those of RFC 792, and of RFC 4443 section 2.1.
    fn parse_icmp(&mut self, bytes: &[u8]) -> Option<usize> {
        let (header, quote) = bytes.split_first_chunk::<ICMP_HEADER_LENGTH>()?;
        let identifier = u16::from_be_bytes([header[4], header[5]]);
        match (self.source.is_ipv4(), header[0]) {
            (true, 8) | (false, 128) => {
                (self.ports, self.transport) = ([identifier; 2], Transport::EchoRequest);
            }
            (true, 0) | (false, 129) => self.ports = [identifier; 2],
            (true, kind @ (3 | 11 | 12)) => {
                let quoted = Ipv4HeaderSlice::from_slice(quote).ok()?;
                // Code 4 only asks for smaller packets.
                let refused = (kind == 3 && header[1] != 4)
                    .then(|| (quoted.protocol(), &quote[quoted.slice().len()..]));
                let (source, destination) = (
                    quoted.source_addr().into(),
                    quoted.destination_addr().into(),
                );
                self.transport = Transport::IcmpError(Quote::new(source, destination, refused));
            }
            (false, kind @ 1..=4) => {
                let quoted = Ipv6HeaderSlice::from_slice(quote).ok()?;
                let refused =
                    (kind == 1).then(|| (quoted.next_header(), &quote[quoted.slice().len()..]));
                let (source, destination) = (
                    quoted.source_addr().into(),
                    quoted.destination_addr().into(),
                );
                self.transport = Transport::IcmpError(Quote::new(source, destination, refused));
            }
            _ => {}
        }
        Some(ICMP_HEADER_LENGTH)
    }
}

fn parse_ipv4(bytes: &[u8]) -> Option<Headers> {
    let ip = Ipv4HeaderSlice::from_slice(bytes).ok()?;
    let (protocol, offset) = (ip.protocol(), ip.fragments_offset().value());
    // Such a fragment could overwrite the flags that the filter has seen (RFC 1858 section 3.2).
    let overlaps_tcp_flags = protocol == IpNumber::TCP && offset == 1;
    if usize::from(ip.total_len()) != bytes.len() || overlaps_tcp_flags {
        return None;
    }
    check_ipv4_options(ip.options())?;
    let (source, destination) = (ip.source_addr().into(), ip.destination_addr().into());
    Some(Headers {
        may_fragment: !ip.dont_fragment(),
        fragment: ip.is_fragmenting_payload().then(|| Fragment {
            id: ip.identification().into(),
            protocol: protocol.0,
            is_first: offset == 0,
        }),
        protocol: protocol.0,
        transport_offset: ip.slice().len(),
        ..Headers::new(source, destination, bytes[1])
    })
}

/// Fails for a source route, with which a packet could pass the check of its destination.
fn check_ipv4_options(mut options: &[u8]) -> Option<()> {
    loop {
        options = match options {
            [] | [0, ..] => return Some(()),
            [1, rest @ ..] => rest,
            [kind, length @ 2..=u8::MAX, ..] if !SOURCE_ROUTE_OPTIONS.contains(kind) => {
                options.get(usize::from(*length)..)?
            }
            _ => return None,
        };
    }
}

fn parse_ipv6(bytes: &[u8]) -> Option<Headers> {
    let ip = Ipv6HeaderSlice::from_slice(bytes).ok()?;
    let (mut protocol, mut offset) = (ip.next_header(), ip.slice().len());
    if offset + usize::from(ip.payload_length()) != bytes.len() {
        return None;
    }
    let (source, destination) = (ip.source_addr().into(), ip.destination_addr().into());
    let mut headers = Headers::new(source, destination, ip.traffic_class());
    // What follows the fragment header of a later fragment is payload.
    while !headers.is_later_fragment() {
        let rest = &bytes[offset..];
        let (next_protocol, extension) = match protocol {
            IpNumber::IPV6_HEADER_HOP_BY_HOP
            | IpNumber::IPV6_DESTINATION_OPTIONS
            | IpNumber::IPV6_ROUTE_HEADER => {
                let header = Ipv6RawExtHeaderSlice::from_slice(rest).ok()?;
                // Segments Left (RFC 8200 section 4.4) makes it a source route.
                if protocol == IpNumber::IPV6_ROUTE_HEADER && header.payload()[1] != 0 {
                    return None;
                }
                (header.next_header(), header.slice())
            }
            IpNumber::AUTHENTICATION_HEADER => {
                let header = IpAuthHeaderSlice::from_slice(rest).ok()?;
                (header.next_header(), header.slice())
            }
            IpNumber::IPV6_FRAGMENTATION_HEADER if headers.fragment.is_some() => return None,
            IpNumber::IPV6_FRAGMENTATION_HEADER => {
                let header = Ipv6FragmentHeaderSlice::from_slice(rest).ok()?;
                headers.fragment = Some(Fragment {
                    id: header.identification(),
                    protocol: 0,
                    is_first: header.fragment_offset().value() == 0,
                });
                (header.next_header(), header.slice())
            }
            _ => break,
        };
        (protocol, offset) = (next_protocol, offset + extension.len());
    }
    (headers.protocol, headers.transport_offset) = (protocol.0, offset);
    Some(headers)
}
