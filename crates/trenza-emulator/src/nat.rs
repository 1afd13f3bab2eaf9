//! A NAT with address- and port-dependent mapping and filtering (RFC 4787 sections 4.1 and 5).

use std::{
    iter::Peekable,
    mem,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::RangeInclusive,
    time::Duration,
};

use smallvec::SmallVec;

use crate::{LinkConfig, RebindMode, RebindSchedule};

/// The external addresses of one NAT. Addresses and ports are used in order, and wrap around.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressPool {
    /// The first address for IPv4 destinations.
    pub first_ipv4: Ipv4Addr,
    /// The first address for IPv6 destinations.
    pub first_ipv6: Ipv6Addr,
    /// The number of consecutive addresses of each family.
    pub address_count: u32,
    /// The ports. While all of them are mapped, packets that need a new mapping are dropped.
    pub ports: RangeInclusive<u16>,
}

impl AddressPool {
    /// `address_count` addresses from `first_ipv4`, the same number from `fd00::<first_ipv4>`, and
    /// the ports from 1,024.
    pub fn new(first_ipv4: Ipv4Addr, address_count: u32) -> Self {
        Self {
            first_ipv4,
            first_ipv6: Ipv6Addr::from_bits(0xfd << 120 | u128::from(first_ipv4.to_bits())),
            address_count,
            ports: 1024..=u16::MAX,
        }
    }

    /// Whether `address` is one of the pool's.
    pub fn contains(&self, address: IpAddr) -> bool {
        let index = match address {
            IpAddr::V4(ip) => ip.to_bits().wrapping_sub(self.first_ipv4.to_bits()).into(),
            IpAddr::V6(ip) => ip.to_bits().wrapping_sub(self.first_ipv6.to_bits()),
        };
        index < self.address_count.into()
    }

    fn get_address(&self, index: u32, remote: SocketAddr) -> IpAddr {
        if remote.is_ipv4() {
            Ipv4Addr::from_bits(self.first_ipv4.to_bits().wrapping_add(index)).into()
        } else {
            Ipv6Addr::from_bits(self.first_ipv6.to_bits().wrapping_add(index.into())).into()
        }
    }
}

/// A pool with the positions of its current address and next port.
#[derive(Debug)]
struct Allocator {
    pool: AddressPool,
    address_index: u32,
    port_index: usize,
}

#[derive(Debug)]
struct Mapping {
    internal: SocketAddr,
    external: SocketAddr,
    remote: SocketAddr,
    last_uplink_time: Duration,
}

#[derive(Debug)]
pub(crate) struct Nat {
    allocator: Allocator,
    /// Searched linearly: a link has one mapping for each socket and server that its client uses.
    mappings: SmallVec<[Mapping; 1]>,
    pub rebind_times: Peekable<RebindSchedule>,
}

impl Nat {
    pub fn new(pool: AddressPool, rebind_times: RebindSchedule) -> Self {
        Self {
            allocator: Allocator {
                pool,
                address_index: 0,
                port_index: 0,
            },
            mappings: SmallVec::new(),
            rebind_times: rebind_times.peekable(),
        }
    }

    pub fn pool(&self) -> &AddressPool {
        &self.allocator.pool
    }

    pub fn external_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.mappings.iter().map(|mapping| mapping.external)
    }

    /// Applies the forced rebinds and the expiries up to `now`.
    pub fn advance(&mut self, now: Duration, config: &LinkConfig) {
        if let Some(rebinding) = config.rebinding {
            while self.rebind_times.next_if(|&time| time <= now).is_some() {
                self.rebind(rebinding.mode);
            }
        }
        self.mappings.retain(|mapping| {
            now.saturating_sub(mapping.last_uplink_time) < config.nat_idle_timeout
        });
    }

    pub fn rebind(&mut self, mode: RebindMode) {
        self.mappings.clear();
        if mode == RebindMode::AddressAndPort {
            let allocator = &mut self.allocator;
            allocator.address_index =
                (allocator.address_index + 1) % allocator.pool.address_count.max(1);
        }
    }

    pub fn swap_addresses(&mut self, other: &mut Self) {
        mem::swap(&mut self.allocator, &mut other.allocator);
        let pair_count = self.mappings.len().min(other.mappings.len());
        for mappings in [&mut self.mappings, &mut other.mappings] {
            // Pairing mappings to the same server lets its packets reach the address's new holder.
            mappings.sort_by_key(|mapping| mapping.remote);
            mappings.truncate(pair_count);
        }
        for (first, second) in self.mappings.iter_mut().zip(&mut other.mappings) {
            mem::swap(&mut first.external, &mut second.external);
        }
        for mappings in [&mut self.mappings, &mut other.mappings] {
            mappings.retain(|mapping| mapping.external.is_ipv4() == mapping.remote.is_ipv4());
        }
    }

    /// The external source address of an uplink packet.
    pub fn translate_uplink(
        &mut self,
        now: Duration,
        internal: SocketAddr,
        remote: SocketAddr,
    ) -> Option<SocketAddr> {
        let mut mappings = self.mappings.iter_mut();
        if let Some(mapping) =
            mappings.find(|mapping| (mapping.internal, mapping.remote) == (internal, remote))
        {
            mapping.last_uplink_time = now;
            return Some(mapping.external);
        }
        let external = self.allocate_address(remote)?;
        self.mappings.push(Mapping {
            internal,
            external,
            remote,
            last_uplink_time: now,
        });
        Some(external)
    }

    /// The internal destination address of a downlink packet.
    pub fn translate_downlink(
        &self,
        external: SocketAddr,
        remote: SocketAddr,
    ) -> Option<SocketAddr> {
        self.mappings
            .iter()
            .find(|mapping| (mapping.external, mapping.remote) == (external, remote))
            .map(|mapping| mapping.internal)
    }

    fn allocate_address(&mut self, remote: SocketAddr) -> Option<SocketAddr> {
        let Allocator {
            pool,
            address_index,
            port_index,
        } = &self.allocator;
        let ip = pool.get_address(*address_index, remote);
        let port_count = pool.ports.len();
        let (index, external) = (*port_index..port_index + port_count)
            .map(|index| index % port_count)
            .map(|index| {
                (
                    index,
                    SocketAddr::new(ip, pool.ports.start() + index as u16),
                )
            })
            .find(|&(_, external)| self.translate_downlink(external, remote).is_none())?;
        self.allocator.port_index = index + 1;
        Some(external)
    }
}
