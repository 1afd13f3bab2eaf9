//! Carries TCP segments as UDP datagrams of exactly the same size on the wire.
//!
//! The outer addresses stand for the inner ones, with a client socket for each subflow. So the
//! payload omits the IP header and the TCP ports, checksum and urgent pointer: 28 bytes, as many as
//! the outer headers add. The emulator's NAT then acts on subflows as it does on QUIC paths.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use anyhow::Result;
use etherparse::{IpNumber, Ipv4Header, Ipv4Slice, TcpSlice};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tun_rs::AsyncDevice;

/// The server's address inside the namespaces (RFC 5737).
pub const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 5000);
const MTU: usize = 1500;

/// The kernel does not route loopback addresses, so 127.x.y.z is 10.x.y.z inside a namespace.
pub fn map_to_namespace(address: Ipv4Addr) -> Ipv4Addr {
    replace_first_octet(address, 10)
}

fn map_to_loopback(address: SocketAddrV4) -> SocketAddrV4 {
    SocketAddrV4::new(replace_first_octet(*address.ip(), 127), address.port())
}

fn replace_first_octet(address: Ipv4Addr, octet: u8) -> Ipv4Addr {
    let [_, second, third, fourth] = address.octets();
    Ipv4Addr::new(octet, second, third, fourth)
}

#[derive(Debug, PartialEq)]
struct Segment {
    source: SocketAddrV4,
    destination: SocketAddrV4,
    payload: Vec<u8>,
}

/// Returns `None` for anything but TCP over IPv4.
fn compress_packet(packet: &[u8]) -> Option<Segment> {
    let ip = Ipv4Slice::from_slice(packet)
        .ok()
        .filter(|ip| ip.payload_ip_number() == IpNumber::TCP)?;
    let bytes = ip.payload().payload;
    let tcp = TcpSlice::from_slice(bytes).ok()?;
    Some(Segment {
        source: SocketAddrV4::new(ip.header().source_addr(), tcp.source_port()),
        destination: SocketAddrV4::new(ip.header().destination_addr(), tcp.destination_port()),
        payload: [&bytes[4..16], &bytes[20..]].concat(),
    })
}

fn restore_packet(
    source: SocketAddrV4,
    destination: SocketAddrV4,
    payload: &[u8],
) -> Option<Vec<u8>> {
    let (fields, rest) = payload.split_at_checked(12)?;
    let ports = [
        source.port().to_be_bytes(),
        destination.port().to_be_bytes(),
    ];
    let mut segment = [ports.as_flattened(), fields, &[0; 4], rest].concat();
    let (source, destination) = (source.ip().octets(), destination.ip().octets());
    let checksum = TcpSlice::from_slice(&segment)
        .ok()?
        .calc_checksum_ipv4(source, destination)
        .ok()?;
    segment[16..18].copy_from_slice(&checksum.to_be_bytes());
    let mut ip =
        Ipv4Header::new(segment.len() as u16, 64, IpNumber::TCP, source, destination).ok()?;
    ip.header_checksum = ip.calc_header_checksum();
    Some([&ip.to_bytes()[..], &segment].concat())
}

async fn receive_segment(device: &AsyncDevice) -> Result<Segment> {
    let mut buffer = [0; MTU];
    loop {
        let length = device.recv(&mut buffer).await?;
        if let Some(segment) = compress_packet(&buffer[..length]) {
            return Ok(segment);
        }
    }
}

/// Writes the socket's datagrams to the device, with the source and destination that
/// `get_addresses` gives for the outer source.
async fn copy_to_device(
    socket: &UdpSocket,
    device: &AsyncDevice,
    get_addresses: impl Fn(SocketAddrV4) -> [SocketAddrV4; 2],
) -> Result<()> {
    let mut buffer = [0; MTU];
    while let (length, SocketAddr::V4(sender)) = socket.recv_from(&mut buffer).await? {
        let [source, destination] = get_addresses(sender);
        if let Some(packet) = restore_packet(source, destination, &buffer[..length]) {
            device.send(&packet).await?;
        }
    }
    Ok(())
}

pub async fn run_server_tunnel(device: AsyncDevice, socket: UdpSocket) -> Result<()> {
    let copy_to_socket = async {
        loop {
            let segment = receive_segment(&device).await?;
            socket
                .send_to(&segment.payload, map_to_loopback(segment.destination))
                .await?;
        }
    };
    let get_addresses = |sender: SocketAddrV4| {
        [
            SocketAddrV4::new(map_to_namespace(*sender.ip()), sender.port()),
            SERVER,
        ]
    };
    tokio::select! {
        result = copy_to_socket => result,
        result = copy_to_device(&socket, &device, get_addresses) => result,
    }
}

pub async fn run_client_tunnel(device: AsyncDevice, server: SocketAddr) -> Result<()> {
    let device = Arc::new(device);
    let mut sockets = HashMap::new();
    let mut receivers = JoinSet::new();
    loop {
        let Segment {
            source, payload, ..
        } = receive_segment(&device).await?;
        let socket = match sockets.entry(source) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let socket = Arc::new(UdpSocket::bind((*map_to_loopback(source).ip(), 0)).await?);
                let (receiver, device) = (socket.clone(), device.clone());
                receivers.spawn(async move {
                    copy_to_device(&receiver, &device, |_| [SERVER, source]).await
                });
                entry.insert(socket)
            }
        };
        socket.send_to(&payload, server).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tunneled_segment_keeps_its_size_and_content() {
        let mut packet = Vec::new();
        etherparse::PacketBuilder::ipv4([10, 0, 0, 2], SERVER.ip().octets(), 64)
            .tcp(40_000, SERVER.port(), 7, 1_000)
            .write(&mut packet, b"sample")
            .unwrap();
        let segment = compress_packet(&packet).unwrap();
        assert_eq!(segment.payload.len() + 28, packet.len());
        assert_eq!(
            restore_packet(segment.source, segment.destination, &segment.payload),
            Some(packet)
        );
    }
}
