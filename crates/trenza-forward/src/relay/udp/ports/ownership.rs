//! Decides which source port a flow gets. It reads no clock and does no I/O.
//!
//! Invariant: a port goes to no other vehicle for [`OWNERSHIP_TIME_S`] after its last use, and to no
//! other flow of the same vehicle for [`HOLD_DOWN_TIME_S`]. Times are seconds since boot.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};

use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub const OWNERSHIP_TIME_S: u64 = 3600;
/// The time for which a NAT must leave a released port unused (RFC 6888 REQ-8).
pub const HOLD_DOWN_TIME_S: u64 = 120;
/// A vehicle's first ports do not count towards the shared part of a pool.
const GUARANTEED_PORT_COUNT: usize = 4;
/// The shared part, in eighths of a pool. The rest of Linux's default range of 28,232 ports holds
/// the guaranteed ports of 2,646 vehicles.
const SHARED_EIGHTHS: usize = 5;
/// How many ports [`Allocator::list_next_ports`] names in advance: one for each source of a forward.
const NEXT_PORT_COUNT: usize = 1024;
/// Ranking the free ports takes a millisecond, so one ranking serves many flows.
const QUEUE_LENGTH: usize = 4 * NEXT_PORT_COUNT;

/// A hash of a vehicle's name, which is the same in every process and release.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
#[serde(from = "u64")]
pub struct Owner(u64);

impl Owner {
    /// Equals no vehicle, so none gets such a port until it is free.
    pub const UNKNOWN: Self = Self(0);
    /// The two highest bits of every vehicle's value.
    const TAG: u64 = 0b01;

    pub fn from_name(vehicle_name: &str) -> Self {
        let digest = Sha256::digest(vehicle_name);
        let hash = u64::from_be_bytes(std::array::from_fn(|index| digest[index]));
        Self(Self::TAG << 62 | hash >> 2)
    }

    pub fn to_bits(self) -> u64 {
        self.0
    }
}

impl From<u64> for Owner {
    fn from(bits: u64) -> Self {
        match bits >> 62 {
            Self::TAG => Self(bits),
            _ => Self::UNKNOWN,
        }
    }
}

/// The state of one port.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Entry {
    pub owner: Owner,
    /// The end of the ownership: 0 for a port that was never used, and `u64::MAX` while it is open.
    pub free_time_s: u64,
}

impl Entry {
    pub const UNUSED: Self = Self {
        owner: Owner::UNKNOWN,
        free_time_s: 0,
    };

    pub fn new_open(owner: Owner) -> Self {
        let free_time_s = u64::MAX;
        Self { owner, free_time_s }
    }

    pub fn new_released(owner: Owner, now_s: u64) -> Self {
        // `now_s` is rounded down.
        let free_time_s = now_s + 1 + OWNERSHIP_TIME_S;
        Self { owner, free_time_s }
    }

    pub fn is_open(self) -> bool {
        self.free_time_s == u64::MAX
    }

    pub fn is_free(self, now_s: u64) -> bool {
        self.free_time_s <= now_s
    }

    /// Whether a new flow of `vehicle` may have the port.
    pub fn is_available_to(self, vehicle: Owner, now_s: u64) -> bool {
        match self.owner == vehicle {
            true => self.is_free(now_s + OWNERSHIP_TIME_S - HOLD_DOWN_TIME_S),
            false => self.is_free(now_s),
        }
    }

    /// Combines two accounts of one port, of which either may be the later one.
    pub fn merge_with(self, other: Self, now_s: u64) -> Self {
        let mut later = std::cmp::max_by_key(self, other, |entry| entry.free_time_s);
        if self.owner != other.owner && !self.is_free(now_s) && !other.is_free(now_s) {
            later.owner = Owner::UNKNOWN;
        }
        later
    }
}

/// Why a flow gets no port.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum PortShortage {
    #[error("the vehicle has its share of {owned_count} ports open, or released in the last 120 s")]
    ShareReached { owned_count: usize },
    #[error("every port is in use, or belongs to a vehicle that used it in the last hour")]
    PoolExhausted,
}

/// The usable ports of one source address towards one service port, at one time.
pub struct PoolView {
    pub now_s: u64,
    /// In ascending order of the ports.
    pub entries: Vec<(u16, Entry)>,
}

/// How much of a pool has owners.
#[derive(Default)]
pub struct PoolUsage {
    pub port_count: usize,
    pub owned_count: usize,
    /// Reaches 1 when some vehicle gets no further port.
    pub utilization: f64,
}

impl PoolView {
    pub fn measure_usage(&self) -> PoolUsage {
        let (port_count, owned_count) = (self.entries.len(), self.list_owned().count());
        let mut shared_counts = self.count_shared_ports();
        let taken_count: usize = shared_counts.values().sum();
        shared_counts.remove(&Owner::UNKNOWN);
        let max_count = shared_counts.into_values().max().unwrap_or(0);
        let divide = |count: usize, limit: usize| count as f64 / limit.max(1) as f64;
        let share_utilization = divide(taken_count + max_count, self.get_shared_size());
        PoolUsage {
            port_count,
            owned_count,
            utilization: (share_utilization.max(divide(owned_count, port_count))).min(1.0),
        }
    }

    /// The vehicle's own ports whose hold-down has ended. The latest comes first, so that the surplus of
    /// a burst stays idle and becomes free.
    pub fn list_reusable_ports(&self, vehicle: Owner) -> Vec<u16> {
        let is_reusable = |(_, entry): &(u16, Entry)| entry.is_available_to(vehicle, self.now_s);
        let mut entries = Vec::from_iter(self.list_owned().filter(is_reusable));
        entries.sort_unstable_by_key(|(_, entry)| Reverse(entry.free_time_s));
        entries.into_iter().map(|(port, _)| port).collect()
    }

    /// Beyond its guaranteed ports, a vehicle gets no more than the shared part has left.
    fn check_share(&self, vehicle: Owner) -> Result<(), PortShortage> {
        let owned_count = self.count_ports_of(vehicle);
        let Some(shared_count) = owned_count.checked_sub(GUARANTEED_PORT_COUNT) else {
            return Ok(());
        };
        let has_room = |taken_count: usize| shared_count + taken_count < self.get_shared_size();
        // The first count is an upper bound of the second, and much cheaper.
        match has_room(self.list_owned().count())
            || has_room(self.count_shared_ports().values().sum())
        {
            true => Ok(()),
            false => Err(PortShortage::ShareReached { owned_count }),
        }
    }

    fn get_shared_size(&self) -> usize {
        self.entries.len() * SHARED_EIGHTHS / 8
    }

    /// The ports that each owner has from the shared part.
    fn count_shared_ports(&self) -> HashMap<Owner, usize> {
        let mut counts = HashMap::<_, usize>::new();
        for (_, entry) in self.list_owned() {
            *counts.entry(entry.owner).or_default() += 1;
        }
        for (owner, count) in &mut counts {
            if *owner != Owner::UNKNOWN {
                *count = count.saturating_sub(GUARANTEED_PORT_COUNT);
            }
        }
        counts
    }

    fn count_ports_of(&self, owner: Owner) -> usize {
        (self.list_owned().filter(|(_, entry)| entry.owner == owner)).count()
    }

    fn list_owned(&self) -> impl Iterator<Item = (u16, Entry)> {
        (self.entries.iter().copied()).filter(|(_, entry)| !entry.is_free(self.now_s))
    }

    fn is_port_free(&self, port: u16) -> bool {
        let index = self.entries.binary_search_by_key(&port, |(port, _)| *port);
        index.is_ok_and(|index| self.entries[index].1.is_free(self.now_s))
    }
}

/// The order in which one process takes the free ports of a pool.
pub struct Allocator {
    /// The process prefers ports with the same two lowest bits.
    partition: u16,
    queue: VecDeque<u16>,
}

impl Allocator {
    pub fn new(partition: u16) -> Self {
        let queue = VecDeque::new();
        Self { partition, queue }
    }

    /// Offers `claim_port` the ports that `vehicle` may have, best first, until it returns a value.
    pub fn allocate_port<T>(
        &mut self,
        pool: &PoolView,
        vehicle: Owner,
        rng: &mut impl Rng,
        mut claim_port: impl FnMut(u16) -> Option<T>,
    ) -> Result<T, PortShortage> {
        if let Some(claim) =
            (pool.list_reusable_ports(vehicle).into_iter()).find_map(&mut claim_port)
        {
            return Ok(claim);
        }
        pool.check_share(vehicle)?;
        self.refill_queue(pool, rng);
        let claim = self.drain_queue(pool, &mut claim_port).or_else(|| {
            self.fill_queue(pool, rng);
            self.drain_queue(pool, &mut claim_port)
        });
        self.queue.truncate(QUEUE_LENGTH);
        claim.ok_or(PortShortage::PoolExhausted)
    }

    /// Makes [`list_next_ports`](Self::list_next_ports) complete, also after the next claims.
    pub fn refill_queue(&mut self, pool: &PoolView, rng: &mut impl Rng) {
        if self.queue.len() < 2 * NEXT_PORT_COUNT {
            self.fill_queue(pool, rng);
            self.queue.truncate(QUEUE_LENGTH);
        }
    }

    /// The free ports that the next flows will get. They are saved in advance, so that those flows
    /// wait for no sync.
    pub fn list_next_ports(&self, pool: &PoolView) -> Vec<u16> {
        // Each reboot makes them ports of an unknown owner, so a series of reboots could use up the pool.
        let budget = (pool.entries.len() / 8).saturating_sub(pool.count_ports_of(Owner::UNKNOWN));
        let ports = (self.queue.iter().copied()).filter(|port| pool.is_port_free(*port));
        ports.take(budget.min(NEXT_PORT_COUNT)).collect()
    }

    fn drain_queue<T>(
        &mut self,
        pool: &PoolView,
        claim_port: impl FnMut(u16) -> Option<T>,
    ) -> Option<T> {
        let ports = std::iter::from_fn(|| self.queue.pop_front());
        (ports.filter(|port| pool.is_port_free(*port))).find_map(claim_port)
    }

    /// Appends all other free ports: by partition, then the longest idle first, then at random.
    fn fill_queue(&mut self, pool: &PoolView, rng: &mut impl Rng) {
        let queued = HashSet::<u16>::from_iter(self.queue.iter().copied());
        let mut entries = pool.entries.clone();
        entries.retain(|(port, entry)| entry.is_free(pool.now_s) && !queued.contains(port));
        entries.shuffle(rng);
        entries.sort_by_key(|(port, entry)| {
            // A table that was written without owners frees its ports after the hold-down.
            let may_be_recent = entry.owner == Owner::UNKNOWN
                && entry.free_time_s > pool.now_s.saturating_sub(OWNERSHIP_TIME_S);
            let distance = (port ^ self.partition).reverse_bits() >> (u16::BITS - 2);
            (may_be_recent, distance, entry.free_time_s)
        });
        self.queue.extend(entries.iter().map(|(port, _)| port));
    }
}

#[cfg(test)]
mod tests;
