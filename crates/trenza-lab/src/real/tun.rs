//! A TUN device through which one load generator shard exchanges IP packets with the backend.
//!
//! The generator then spends CPU time on the backend's receive path only, and not on a send path of its
//! own. The backend's sockets are the same as on loopback, and every packet arrives by itself.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use anyhow::{Context, Result, bail};
use etherparse::{IpNumber, Ipv4Header, Ipv4Slice, UdpHeader, UdpSlice};
use trenza_proto::prefetch::prefetch_value;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::generator::Sockets;
use super::pool::MAX_SHARD_COUNT;
use super::system::count_device_drops;
use crate::fleet::Datagram;
use crate::namespace::enter_new_namespace;
use crate::plan::Plan;

/// The address of the first device. Each later one has the next subnet of 10.0.0.0/8.
pub const BACKEND_IP: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const PREFIX_LENGTH: u8 = 8 + MAX_SHARD_COUNT.ilog2() as u8;
const MTU: u16 = 1500;
/// Packets from the backend that may wait for the shard.
const QUEUE_LENGTH: u32 = 1 << 14;

pub struct TunSockets {
    device: SyncDevice,
    /// The first of the 65,536 addresses that the shard's NATs use.
    first_nat_ip: u32,
    buffer: Vec<u8>,
}

impl TunSockets {
    /// Moves the calling thread, with all that it starts later, to a new network namespace that has
    /// `device_count` devices.
    pub fn enter_namespace(device_count: usize) -> Result<Vec<Self>> {
        enter_new_namespace().context("for --tun")?;
        (0..device_count as u32).map(Self::create_device).collect()
    }

    fn create_device(index: u32) -> Result<Self> {
        let device_ip = BACKEND_IP.to_bits() + (index << (32 - PREFIX_LENGTH));
        let device = DeviceBuilder::new()
            .ipv4(Ipv4Addr::from_bits(device_ip), PREFIX_LENGTH, None)
            .mtu(MTU)
            .tx_queue_len(QUEUE_LENGTH)
            .build_sync()
            .context("cannot create a device with /dev/net/tun")?;
        device.set_nonblocking(true)?;
        Ok(Self {
            device,
            first_nat_ip: device_ip + 1,
            buffer: Vec::new(),
        })
    }

    /// Maps an emulated address in 127.0.0.0/8 into the device's subnet. Its second byte moves to the port.
    fn encode_address(&self, emulated: SocketAddrV4) -> SocketAddrV4 {
        let block = u16::from(emulated.ip().octets()[1]);
        SocketAddrV4::new(
            Ipv4Addr::from_bits(self.first_nat_ip + (emulated.ip().to_bits() & 0xffff)),
            emulated.port() + block * Plan::PORT_COUNT,
        )
    }

    fn decode_address(&self, ip: Ipv4Addr, port: u16) -> Option<SocketAddr> {
        let block = port.checked_sub(Plan::FIRST_PORT)? / Plan::PORT_COUNT;
        let [.., third, fourth] = ip.to_bits().checked_sub(self.first_nat_ip)?.to_be_bytes();
        let emulated_ip = [127, block.try_into().ok()?, third, fourth];
        Some((emulated_ip, port - block * Plan::PORT_COUNT).into())
    }

    /// `None` for a packet other than UDP over IPv4, such as the kernel's router solicitations.
    fn parse_packet(&self, packet: &[u8]) -> Option<Datagram> {
        let ip = Ipv4Slice::from_slice(packet).ok()?;
        let payload = Some(ip.payload()).filter(|payload| payload.ip_number == IpNumber::UDP)?;
        let udp = UdpSlice::from_slice(payload.payload).ok()?;
        Some(Datagram {
            source: (ip.header().source_addr(), udp.source_port()).into(),
            destination: self
                .decode_address(ip.header().destination_addr(), udp.destination_port())?,
            payload: udp.payload().to_vec(),
        })
    }

    fn send_datagram(&mut self, datagram: &Datagram) -> Result<()> {
        let (SocketAddr::V4(source), SocketAddr::V4(destination)) =
            (datagram.source, datagram.destination)
        else {
            bail!(
                "the TUN device has no IPv6 route to {}",
                datagram.destination
            );
        };
        let source = self.encode_address(source);
        // Without a checksum, the kernel does as little as behind a card that verifies it.
        let udp = UdpHeader::without_ipv4_checksum(
            source.port(),
            destination.port(),
            datagram.payload.len(),
        )?;
        let [source_ip, destination_ip] =
            [source, destination].map(|address| address.ip().octets());
        let mut ip = Ipv4Header::new(
            udp.length,
            u8::MAX,
            IpNumber::UDP,
            source_ip,
            destination_ip,
        )?;
        ip.header_checksum = ip.calc_header_checksum();
        // One copy here costs less than a vectored write.
        self.buffer.clear();
        for part in [&ip.to_bytes()[..], &udp.to_bytes(), &datagram.payload] {
            self.buffer.extend_from_slice(part);
        }
        self.device.send(&self.buffer)?;
        Ok(())
    }
}

impl Sockets for TunSockets {
    fn count_drops(shards: &[&Self]) -> Result<u64> {
        let names = shards.iter().map(|sockets| sockets.device.name());
        names.map(|name| count_device_drops(&name?)).sum()
    }

    fn send_datagrams(&mut self, datagrams: &mut [Datagram]) -> Result<()> {
        for (index, datagram) in datagrams.iter().enumerate() {
            if let Some(next) = datagrams.get(index + 1) {
                prefetch_value(&next.payload[..]);
            }
            self.send_datagram(datagram)?;
        }
        Ok(())
    }

    fn receive_datagrams(&mut self, mut deliver: impl FnMut(Datagram)) -> Result<()> {
        let mut buffer = [0; MTU as usize];
        loop {
            let length = match self.device.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            if let Some(datagram) = self.parse_packet(&buffer[..length]) {
                deliver(datagram);
            }
        }
    }
}
