//! The addresses and packets of the tests.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use etherparse::{IpHeaders, PacketBuilder, PacketBuilderStep};
use trenza_proto::Class;
use trenza_tunnel::{
    Claim, FlowPattern, HubOptions, IpNet, PacketWriter, Rule, VIRTIO_HEADER_LENGTH, VehicleOptions,
};

pub const FEED_PORT: u16 = 2575;
pub const BULK_PORT: u16 = 9000;
/// The backend may open flows to this port of the vehicle.
pub const LISTED_PORT: u16 = 22;

/// A host on the vehicle and one in the backend.
#[derive(Clone, Copy, Debug)]
pub struct Hosts {
    pub local: IpAddr,
    pub remote: IpAddr,
}

pub fn parse_networks(texts: &[&str]) -> Vec<IpNet> {
    texts.iter().map(|text| text.parse().unwrap()).collect()
}

pub fn parse_hosts(local: &str, remote: &str) -> Hosts {
    Hosts {
        local: local.parse().unwrap(),
        remote: remote.parse().unwrap(),
    }
}

pub fn list_hosts() -> [Hosts; 2] {
    [
        parse_hosts("10.64.0.18", "10.20.0.10"),
        parse_hosts("fd00:64::18", "fd00:20::10"),
    ]
}

/// One for each kind of flow, in `Standard` and in `Realtime`.
pub const DEFAULT_STREAM_COUNT: u64 = 4;

pub fn build_vehicle_options() -> VehicleOptions {
    let build_rule = |port, class| Rule {
        pattern: FlowPattern {
            remote_port: Some(port..=port),
            ..FlowPattern::default()
        },
        class,
    };
    let expedited = Rule {
        pattern: FlowPattern {
            dscp: Some(46),
            ..FlowPattern::default()
        },
        class: Class::Realtime,
    };
    VehicleOptions {
        routes: parse_networks(&["10.0.0.0/8", "172.16.0.0/12", "fd00::/16"]),
        rules: vec![
            build_rule(FEED_PORT, Class::Realtime),
            build_rule(BULK_PORT, Class::Bulk),
            expedited,
        ],
        inbound: vec![FlowPattern {
            local_port: Some(LISTED_PORT..=LISTED_PORT),
            ..FlowPattern::default()
        }],
    }
}

pub fn build_hub_options() -> HubOptions {
    HubOptions {
        routes: parse_networks(&["10.0.0.0/8", "fd00::/16"]),
        vehicle_networks: parse_networks(&["10.64.0.0/10", "fd00:64::/32"]),
    }
}

pub fn build_claim() -> Claim {
    Claim {
        name: Arc::from("ambulance-001"),
        networks: parse_networks(&["10.64.0.16/28", "fd00:64::/64"]),
        issue_time: 1000,
    }
}

impl Hosts {
    pub fn uplink(self, local_port: u16, remote_port: u16) -> Ends {
        Ends(
            (self.local, local_port).into(),
            (self.remote, remote_port).into(),
        )
    }

    pub fn downlink(self, local_port: u16, remote_port: u16) -> Ends {
        self.uplink(local_port, remote_port).reverse()
    }
}

/// The source and the destination of packets.
#[derive(Clone, Copy, Debug)]
pub struct Ends(pub SocketAddr, pub SocketAddr);

impl Ends {
    pub fn reverse(self) -> Self {
        Self(self.1, self.0)
    }

    pub fn start_ip(self) -> PacketBuilderStep<IpHeaders> {
        match (self.0.ip(), self.1.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                PacketBuilder::ipv4(from.octets(), to.octets(), 64)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                PacketBuilder::ipv6(from.octets(), to.octets(), 64)
            }
            _ => unreachable!("the addresses of {self:?} have different families"),
        }
    }

    pub fn start_tcp(self, sequence: u32) -> PacketBuilderStep<etherparse::TcpHeader> {
        (self.start_ip()).tcp(self.0.port(), self.1.port(), sequence, 1000)
    }

    pub fn build_udp(self, payload: &[u8]) -> Vec<u8> {
        let (mut packet, builder) = (
            Vec::new(),
            self.start_ip().udp(self.0.port(), self.1.port()),
        );
        builder.write(&mut packet, payload).unwrap();
        packet
    }

    pub fn build_segment(self, sequence: u32, payload: &[u8]) -> Vec<u8> {
        finish_tcp(self.start_tcp(sequence).ack(1), payload)
    }

    pub fn build_syn(self) -> Vec<u8> {
        finish_tcp(self.start_tcp(0).syn(), &[])
    }

    pub fn build_reset(self, sequence: u32) -> Vec<u8> {
        finish_tcp(self.start_tcp(sequence).rst(), &[])
    }

    /// An ICMP message with the first of `types` for IPv4, and the second for IPv6.
    pub fn build_icmp(self, types: [u8; 2], payload: &[u8]) -> Vec<u8> {
        let (mut packet, ip, rest) = (Vec::new(), self.start_ip(), [0, 7, 0, 1]);
        match self.0.is_ipv4() {
            true => ip.icmpv4_raw(types[0], 0, rest).write(&mut packet, payload),
            false => ip.icmpv6_raw(types[1], 0, rest).write(&mut packet, payload),
        }
        .unwrap();
        packet
    }
}

pub fn finish_tcp(builder: PacketBuilderStep<etherparse::TcpHeader>, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    builder.write(&mut packet, payload).unwrap();
    packet
}

pub fn get_ip_length(packet: &[u8]) -> usize {
    if packet[0] >> 4 == 4 { 20 } else { 40 }
}

/// Sets the DSCP and the ECN field.
pub fn set_traffic_class(mut packet: Vec<u8>, traffic_class: u8) -> Vec<u8> {
    if get_ip_length(&packet) == 40 {
        (packet[0], packet[1]) = (0x60 | traffic_class >> 4, traffic_class << 4);
        return packet;
    }
    packet[1] = traffic_class;
    update_ipv4_checksum(&mut packet);
    packet
}

pub fn update_ipv4_checksum(packet: &mut [u8]) {
    let header = etherparse::Ipv4Header::from_slice(packet).unwrap().0;
    packet[10..12].copy_from_slice(&header.calc_header_checksum().to_be_bytes());
}

/// Cuts `packet` into fragments with `size` bytes of its payload, a multiple of 8.
pub fn fragment_packet(packet: &[u8], id: u16, size: usize) -> Vec<Vec<u8>> {
    let (header, payload) = packet.split_at(get_ip_length(packet));
    let build_fragment = |(index, chunk): (usize, &[u8])| {
        let (offset, has_more) = ((index * size) as u16, (index + 1) * size < payload.len());
        let mut fragment = header.to_vec();
        if header.len() == 20 {
            fragment[2..4].copy_from_slice(&(20 + chunk.len() as u16).to_be_bytes());
            fragment[4..6].copy_from_slice(&id.to_be_bytes());
            let field = (offset / 8) | (u16::from(has_more) << 13);
            fragment[6..8].copy_from_slice(&field.to_be_bytes());
            update_ipv4_checksum(&mut fragment);
        } else {
            fragment[4..6].copy_from_slice(&(8 + chunk.len() as u16).to_be_bytes());
            fragment[6] = 44;
            fragment.extend([header[6], 0]);
            fragment.extend((offset | u16::from(has_more)).to_be_bytes());
            fragment.extend(u32::from(id).to_be_bytes());
        }
        [&fragment, chunk].concat()
    };
    payload
        .chunks(size)
        .enumerate()
        .map(build_fragment)
        .collect()
}

/// What a read of the device returns for a packet without offloads.
pub fn prepend_virtio_header(packet: &[u8]) -> Vec<u8> {
    [&[0; VIRTIO_HEADER_LENGTH], packet].concat()
}

/// Records the packets that an end writes, with their virtio headers.
#[derive(Default)]
pub struct Device(pub Vec<([u8; VIRTIO_HEADER_LENGTH], Vec<u8>)>);

impl Device {
    pub fn take_packets(&mut self) -> Vec<Vec<u8>> {
        self.0.drain(..).map(|(_, packet)| packet).collect()
    }
}

impl PacketWriter for Device {
    fn write_packet(&mut self, header: &[u8; VIRTIO_HEADER_LENGTH], packet: &[u8]) -> bool {
        self.0.push((*header, packet.to_vec()));
        true
    }
}
