//! A NAT with address- and port-dependent mapping and filtering (RFC 4787 sections 4.1 and 5).

use std::{
    iter::Peekable,
    mem,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::RangeInclusive,
    time::Duration,
};

use smallvec::SmallVec;

use crate::{LinkConfig, RebindMode, RebindSchedule, Rebinding};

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

/// The NAT of one link. A [`Link`](crate::Link) with a pool contains one; a caller that runs a link
/// and its NAT on different clocks creates the link without a pool and translates by itself.
#[derive(Debug)]
pub struct Nat {
    allocator: Allocator,
    /// Searched linearly: a link has one mapping for each socket and server that its client uses.
    mappings: SmallVec<[Mapping; 1]>,
    seed: u64,
    idle_timeout: Duration,
    rebinding: Option<Rebinding>,
    rebind_times: Peekable<RebindSchedule>,
}

impl Nat {
    /// The NAT of the link with this `config` and `seed`.
    pub fn new(config: &LinkConfig, pool: AddressPool, seed: u64) -> Self {
        Self {
            allocator: Allocator {
                pool,
                address_index: 0,
                port_index: 0,
            },
            mappings: SmallVec::new(),
            seed,
            idle_timeout: config.nat_idle_timeout,
            rebinding: config.rebinding,
            rebind_times: RebindSchedule::new(seed, config.rebinding, Duration::ZERO).peekable(),
        }
    }

    /// Changes the parameters. A changed `rebinding` starts a new schedule at `now`.
    pub fn set_config(&mut self, now: Duration, config: &LinkConfig) {
        self.advance(now);
        self.idle_timeout = config.nat_idle_timeout;
        if mem::replace(&mut self.rebinding, config.rebinding) != config.rebinding {
            self.rebind_times = RebindSchedule::new(self.seed, config.rebinding, now).peekable();
        }
    }

    /// The pool that the NAT holds now.
    pub fn pool(&self) -> &AddressPool {
        &self.allocator.pool
    }

    /// The external addresses of the mappings that exist at `now`.
    pub fn list_external_addresses(&mut self, now: Duration) -> impl Iterator<Item = SocketAddr> {
        self.advance(now);
        self.mappings.iter().map(|mapping| mapping.external)
    }

    /// Applies the forced rebinds and the expiries up to `now`.
    fn advance(&mut self, now: Duration) {
        if let Some(rebinding) = self.rebinding {
            while self.rebind_times.next_if(|&time| time <= now).is_some() {
                self.remove_mappings(rebinding.mode);
            }
        }
        self.mappings
            .retain(|mapping| now.saturating_sub(mapping.last_uplink_time) < self.idle_timeout);
    }

    /// Removes every mapping, so that the next uplink packets get new external addresses.
    pub fn rebind(&mut self, now: Duration, mode: RebindMode) {
        self.advance(now);
        self.remove_mappings(mode);
    }

    fn remove_mappings(&mut self, mode: RebindMode) {
        self.mappings.clear();
        if mode == RebindMode::AddressAndPort {
            let allocator = &mut self.allocator;
            allocator.address_index =
                (allocator.address_index + 1) % allocator.pool.address_count.max(1);
        }
    }

    /// Swaps the address pools of two NATs, and the external addresses of their mappings in pairs.
    /// Mappings without a partner are removed. Downlink packets for a pool's addresses must go to
    /// its new holder from now on.
    pub fn swap_addresses(&mut self, now: Duration, other: &mut Self) {
        self.advance(now);
        other.advance(now);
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
        self.advance(now);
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
        &mut self,
        now: Duration,
        external: SocketAddr,
        remote: SocketAddr,
    ) -> Option<SocketAddr> {
        self.advance(now);
        self.find_internal_address(external, remote)
    }

    fn find_internal_address(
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
            .find(|&(_, external)| self.find_internal_address(external, remote).is_none())?;
        self.allocator.port_index = index + 1;
        Some(external)
    }
}
