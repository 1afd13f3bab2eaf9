//! The loopback addresses of NATs and sinks.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use trenza_emulator::AddressPool;

use super::Plan;
use crate::scenario::MAX_VEHICLE_COUNT;

const FIRST_SINK: u32 = Ipv4Addr::new(127, 32, 0, 0).to_bits();
const FIRST_POOL: u32 = Ipv4Addr::new(127, 64, 0, 0).to_bits();
const POOL_ADDRESS_COUNT: usize = 1 << 23;
const MAX_LINK_COUNT: usize = 4;

/// The source of the spoofed copies of one vehicle's packets.
pub fn get_sink_address(vehicle: usize) -> SocketAddr {
    (
        Ipv4Addr::from_bits(FIRST_SINK + vehicle as u32),
        Plan::FIRST_PORT,
    )
        .into()
}

/// The vehicle whose sink has the address `ip`.
pub fn find_sink_owner(ip: IpAddr) -> Option<usize> {
    find_offset(ip, FIRST_SINK).filter(|vehicle| *vehicle < MAX_VEHICLE_COUNT as usize)
}

fn find_offset(ip: IpAddr, first: u32) -> Option<usize> {
    match ip {
        IpAddr::V4(ip) => Some(ip.to_bits().checked_sub(first)? as usize),
        IpAddr::V6(_) => None,
    }
}

impl Plan {
    /// The lowest external port of every NAT.
    pub const FIRST_PORT: u16 = 1024;
    /// The number of external ports of every NAT. In real time each needs a socket.
    pub const PORT_COUNT: u16 = 128;

    fn count_pool_addresses(&self) -> usize {
        POOL_ADDRESS_COUNT / (self.vehicles.len().max(1) * MAX_LINK_COUNT)
    }

    /// The external addresses with which a link starts.
    pub fn get_address_pool(&self, vehicle: usize, link: usize) -> AddressPool {
        let count = self.count_pool_addresses();
        let first = FIRST_POOL + ((vehicle * MAX_LINK_COUNT + link) * count) as u32;
        AddressPool {
            ports: Self::FIRST_PORT..=Self::FIRST_PORT + Self::PORT_COUNT - 1,
            ..AddressPool::new(Ipv4Addr::from_bits(first), count as u32)
        }
    }

    /// The vehicle and link that started with the pool that contains `ip`.
    pub fn find_pool(&self, ip: IpAddr) -> Option<(usize, usize)> {
        let pool = find_offset(ip, FIRST_POOL)? / self.count_pool_addresses();
        Some((pool / MAX_LINK_COUNT, pool % MAX_LINK_COUNT))
    }
}
