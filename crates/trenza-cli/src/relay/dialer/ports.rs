//! Keeps the source port of a UDP flow from other flows while the service may still send to it
//! (journal/udp-source-port-reuse.md).

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::host_ports::{HostPorts, OPEN};
use crate::relay::read_boot_time;

/// How long a released port stays unused (RFC 6888 REQ-8).
const HOLD_DOWN_TIME: Duration = Duration::from_secs(120);
/// A vehicle gets no further port from a pool once it has as many in hold-down as the pool has left,
/// so that several busy vehicles leave some too. That limit stays between these two.
const MIN_HELD_COUNT: usize = 64;
const MAX_HELD_COUNT: usize = 8192;
/// A process prefers the ports whose lowest bits, up to this many, are those of its `partition`.
const PARTITION_BITS: u32 = 2;
/// The `free_time_s` of a port whose hold-down has ended at an unknown time.
const PAST_TIME_S: u64 = 1;
/// The file is rewritten after this many appended lines more than its last rewrite had.
const MIN_REWRITE_LINE_COUNT: usize = 4096;

/// Ports of different services do not conflict, because each flow's socket is connected.
#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub(super) struct PortKey {
    pub source: SocketAddr,
    pub service_port: u16,
}

impl PortKey {
    pub fn get_pool(self) -> Pool {
        (self.source.ip(), self.service_port)
    }
}

/// A source address and a service port.
pub(super) type Pool = (IpAddr, u16);
/// A vehicle's hash, and a pool.
type Owner = (u64, Pool);

/// One line of the file. The last line of a port counts.
#[derive(Deserialize, Serialize)]
struct Record {
    #[serde(flatten)]
    key: PortKey,
    /// The end of the hold-down in seconds since boot, or `None` while the port is open.
    free_time_s: Option<u64>,
}

/// The UDP source ports of a process that are open or in hold-down.
pub struct PortTable {
    state: Arc<Mutex<State>>,
    records: mpsc::Sender<Record>,
    host_ports: HostPorts,
    partition: u16,
}

#[derive(Default)]
struct State {
    /// The values are those of [`Record::free_time_s`].
    ports: HashMap<PortKey, Option<u64>>,
    /// Released ports by the end of their hold-down. Those of an earlier process have no owner.
    held: VecDeque<(u64, PortKey, Option<Owner>)>,
    held_counts: HashMap<Owner, usize>,
    /// The entries of `ports` by pool.
    pool_counts: HashMap<Pool, usize>,
    /// The ports that have been in hold-down.
    used: HashSet<PortKey>,
}

/// A port that may be free.
pub(super) struct RankedPort {
    pub number: u16,
    /// Whether an earlier flow has had it, or one of another process may have.
    pub may_be_reused: bool,
}

/// Dropping it starts the port's hold-down if it had activity. Drop it before its socket.
pub struct PortLease {
    table: Arc<PortTable>,
    key: PortKey,
    owner: Option<Owner>,
    /// The end of the port's previous hold-down, or 0 without one.
    previous_time_s: u64,
    has_activity: bool,
}

impl PortTable {
    /// Continues the table of the previous process. A thread writes the file, so that no flow
    /// depends on the disk. `partition` tells the processes of a host apart if they share no table.
    pub fn open(state_directory: &Path, partition: u16) -> Arc<Self> {
        let path = state_directory.join("udp-ports");
        let content = std::fs::read(&path).unwrap_or_default();
        let state = Arc::new(Mutex::new(State::load(&content, read_boot_time())));
        let (records, receiver) = mpsc::channel();
        let writer_state = Arc::clone(&state);
        std::thread::spawn(move || write_records(path, &writer_state, receiver));
        Arc::new(Self {
            state,
            records,
            host_ports: HostPorts::new(),
            partition,
        })
    }

    /// See [`MAX_HELD_COUNT`].
    pub(super) fn is_vehicle_limited(
        &self,
        vehicle_hash: u64,
        pool: Pool,
        pool_size: usize,
    ) -> bool {
        let mut state = self.state.lock().unwrap();
        state.is_owner_limited((vehicle_hash, pool), pool_size, read_boot_time())
    }

    /// The pools of `service_ports` from which this process or a predecessor has served a flow.
    pub(super) fn list_used_pools(&self, service_ports: &[u16]) -> HashSet<Pool> {
        let state = self.state.lock().unwrap();
        let pools = state.used.iter().map(|key| key.get_pool());
        pools
            .filter(|pool| service_ports.contains(&pool.1))
            .collect()
    }

    /// Returns those of the ascending `ports` that may be free: unused ones first, then by
    /// partition, then the longest idle first.
    pub(super) fn rank_ports(&self, pool: Pool, ports: &[u16]) -> Vec<RankedPort> {
        let (Some(&first), Some(&last)) = (ports.first(), ports.last()) else {
            return Vec::new();
        };
        let entries = (self.host_ports.read_entries(pool, first..=last)).unwrap_or_default();
        let (state, now) = (self.state.lock().unwrap(), read_boot_time());
        let mut ranked = Vec::from_iter(ports.iter().filter_map(|&port| {
            let key = PortKey {
                source: (pool.0, port).into(),
                service_port: pool.1,
            };
            // Only a claim starts the hold-down of a port that was open at another process's crash.
            let entry = (entries.get(usize::from(port - first))).filter(|entry| **entry != OPEN);
            let time_s = state.get_past_time_s(key).max(*entry.unwrap_or(&0));
            let rank = (time_s > 0, self.measure_distance(port), time_s);
            (time_s <= now.as_secs() && !state.ports.contains_key(&key)).then_some((rank, port))
        }));
        drop(state);
        ranked.shuffle(&mut rand::rng());
        ranked.sort_by_key(|(rank, _)| *rank);
        Vec::from_iter(
            ranked
                .into_iter()
                .map(|((is_used, distance, _), number)| RankedPort {
                    number,
                    may_be_reused: is_used || distance > 0,
                }),
        )
    }

    /// 0 for a port of this process's partition.
    fn measure_distance(&self, port: u16) -> u16 {
        (port ^ self.partition).reverse_bits() >> (u16::BITS - PARTITION_BITS)
    }

    /// Records that a socket is bound to `source`. Returns `None` if the port is in hold-down.
    pub(super) fn claim_port(
        self: &Arc<Self>,
        source: SocketAddr,
        service_port: u16,
    ) -> Option<PortLease> {
        let key = PortKey {
            source: (source.ip(), source.port()).into(),
            service_port,
        };
        let (mut state, now) = (self.state.lock().unwrap(), read_boot_time());
        if state.is_port_taken(key, now) {
            return None;
        }
        let entry = self
            .host_ports
            .claim_port(key, now)
            .unwrap_or_else(|error| {
                warn!(%error, "cannot share the UDP source ports with other processes");
                Some(0)
            })?;
        state.set_port(key, None);
        self.queue_record(key, None);
        Some(PortLease {
            table: Arc::clone(self),
            key,
            owner: None,
            previous_time_s: state.get_past_time_s(key).max(entry),
            has_activity: false,
        })
    }

    /// Call it with `state` locked, which keeps the records of a port in order.
    fn queue_record(&self, key: PortKey, free_time_s: Option<u64>) {
        let _ = self.records.send(Record { key, free_time_s });
    }
}

impl PortLease {
    /// The service may have received a datagram from the port, or has sent one to it.
    pub fn record_activity(&mut self) {
        self.has_activity = true;
    }

    pub(super) fn assign_vehicle(&mut self, vehicle_hash: u64) {
        self.owner = Some((vehicle_hash, self.key.get_pool()));
    }

    /// Ranks the port last once it is released, without a hold-down.
    pub(super) fn reset_idle_time(&mut self) {
        self.previous_time_s = read_boot_time().as_secs();
        self.table.state.lock().unwrap().used.insert(self.key);
    }
}

impl Drop for PortLease {
    fn drop(&mut self) {
        let mut state = self.table.state.lock().unwrap();
        let mut free_time_s = self.previous_time_s;
        if self.has_activity {
            free_time_s = compute_free_time_s(read_boot_time());
            state.hold_port(self.key, self.owner, free_time_s);
            self.table.queue_record(self.key, Some(free_time_s));
        } else {
            state.remove_port(self.key);
            // After a reboot, the exact time would hold the port again.
            (self.table).queue_record(self.key, Some(free_time_s.min(PAST_TIME_S)));
        }
        drop(state);
        // After a failure the port stays marked as open, which holds it too.
        let _ = self.table.host_ports.write_entry(self.key, free_time_s);
    }
}

impl State {
    /// A port that was open at a crash counts as released at `now`. A time of an earlier boot can
    /// only extend a hold-down: it is capped, and one below `now` has passed since this boot too.
    fn load(content: &[u8], now: Duration) -> Self {
        let latest_time_s = compute_free_time_s(now);
        let records = (content.split(|byte| *byte == b'\n'))
            .filter_map(|line| serde_json::from_slice::<Record>(line).ok());
        let times: HashMap<_, _> = records
            .map(|record| (record.key, record.free_time_s.unwrap_or(u64::MAX)))
            .collect();
        let mut times = Vec::from_iter(times);
        times.sort_by_key(|(_, time_s)| *time_s);
        let mut state = Self::default();
        for (key, time_s) in times {
            if time_s > 0 {
                state.hold_port(key, None, time_s.min(latest_time_s));
            }
        }
        state.remove_free_ports(now);
        state
    }

    fn is_owner_limited(&mut self, owner: Owner, pool_size: usize, now: Duration) -> bool {
        self.remove_free_ports(now);
        let used_count = self.pool_counts.get(&owner.1).copied().unwrap_or(0);
        let limit = (pool_size.saturating_sub(used_count)).clamp(MIN_HELD_COUNT, MAX_HELD_COUNT);
        self.held_counts.get(&owner) >= Some(&limit)
    }

    fn is_port_taken(&mut self, key: PortKey, now: Duration) -> bool {
        self.remove_free_ports(now);
        self.ports.contains_key(&key)
    }

    /// The `free_time_s` of a port that is neither open nor in hold-down.
    fn get_past_time_s(&self, key: PortKey) -> u64 {
        PAST_TIME_S * u64::from(self.used.contains(&key))
    }

    fn set_port(&mut self, key: PortKey, free_time_s: Option<u64>) {
        if self.ports.insert(key, free_time_s).is_none() {
            *self.pool_counts.entry(key.get_pool()).or_default() += 1;
        }
    }

    fn remove_port(&mut self, key: PortKey) {
        if self.ports.remove(&key).is_some() {
            decrement_count(&mut self.pool_counts, key.get_pool());
        }
    }

    fn hold_port(&mut self, key: PortKey, owner: Option<Owner>, free_time_s: u64) {
        self.set_port(key, Some(free_time_s));
        self.used.insert(key);
        self.held.push_back((free_time_s, key, owner));
        if let Some(owner) = owner {
            *self.held_counts.entry(owner).or_default() += 1;
        }
    }

    fn remove_free_ports(&mut self, now: Duration) {
        while let Some(&(time_s, key, owner)) = self.held.front()
            && time_s <= now.as_secs()
        {
            self.held.pop_front();
            self.remove_port(key);
            if let Some(owner) = owner {
                decrement_count(&mut self.held_counts, owner);
            }
        }
    }
}

fn decrement_count<K: Eq + Hash>(counts: &mut HashMap<K, usize>, key: K) {
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}

pub(super) fn compute_free_time_s(now: Duration) -> u64 {
    (now + HOLD_DOWN_TIME).as_secs() + 1
}

/// Appends each record. The first one, and the one after a failure, rewrite the file instead.
fn write_records(path: PathBuf, state: &Mutex<State>, records: mpsc::Receiver<Record>) {
    let mut open_file: Option<(fs_err::File, usize)> = None;
    while let Ok(record) = records.recv() {
        let result = match open_file.take() {
            Some((mut file, remaining_count @ 1..)) => {
                append_records(&mut file, [record]).map(|()| (file, remaining_count - 1))
            }
            _ => rewrite_file(&path, state, &records),
        };
        match result {
            Ok(file) => open_file = Some(file),
            Err(error) => {
                warn!(%error, "cannot save the UDP source ports");
                std::thread::sleep(Duration::from_secs(1));
            }
        }
    }
}

/// Returns the new file, and the number of lines to append before the next rewrite.
fn rewrite_file(
    path: &Path,
    state: &Mutex<State>,
    records: &mpsc::Receiver<Record>,
) -> io::Result<(fs_err::File, usize)> {
    let (ports, mut used) = {
        let state = state.lock().unwrap();
        records.try_iter().for_each(drop);
        (state.ports.clone(), state.used.clone())
    };
    used.retain(|key| !ports.contains_key(key));
    let remaining_count = ports.len() + MIN_REWRITE_LINE_COUNT;
    let temporary_path = path.with_extension("new");
    let mut file = fs_err::File::create(&temporary_path)?;
    let records = (used.into_iter().map(|key| (key, Some(PAST_TIME_S)))).chain(ports);
    append_records(
        &mut file,
        records.map(|(key, free_time_s)| Record { key, free_time_s }),
    )?;
    fs_err::rename(temporary_path, path)?;
    Ok((file, remaining_count))
}

fn append_records(
    file: &mut fs_err::File,
    records: impl IntoIterator<Item = Record>,
) -> io::Result<()> {
    let mut lines = Vec::new();
    for record in records {
        serde_json::to_writer(&mut lines, &record)?;
        lines.push(b'\n');
    }
    file.write_all(&lines)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POOL_SIZE: usize = 28_232;
    const POOL: Pool = (IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 53);
    const OWNER: Owner = (1, POOL);

    fn create_key(port: u16) -> PortKey {
        PortKey {
            source: (POOL.0, port).into(),
            service_port: POOL.1,
        }
    }

    #[test]
    fn a_loaded_port_is_held_for_120_s_from_its_release_or_else_from_the_start() {
        let content = br#"{"source":"127.0.0.1:1","service_port":53,"free_time_s":null}
            {"source":"127.0.0.1:2","service_port":53,"free_time_s":null}
            {"source":"127.0.0.1:2","service_port":53,"free_time_s":1050}
            {"source":"127.0.0.1:3","service_port":53,"free_time_s":999999}
            {"source":"127.0"#;
        for (port, free_time_s) in [(1, 1121), (2, 1050), (3, 1121)] {
            let mut state = State::load(content, Duration::from_secs(1000));
            let mut is_taken_at =
                |time_s| state.is_port_taken(create_key(port), Duration::from_secs(time_s));
            assert!(is_taken_at(free_time_s - 1));
            assert!(!is_taken_at(free_time_s));
            assert!(state.used.contains(&create_key(port)));
        }
    }

    #[test]
    fn one_vehicle_cannot_hold_a_whole_pool() {
        let mut state = State::default();
        for port in 0..MAX_HELD_COUNT as u16 {
            state.hold_port(create_key(port), Some(OWNER), 120);
        }
        let mut is_limited_at = |vehicle_hash, time_s| {
            state.is_owner_limited((vehicle_hash, POOL), POOL_SIZE, Duration::from_secs(time_s))
        };
        assert!(is_limited_at(1, 0));
        assert!(!is_limited_at(2, 0));
        assert!(!is_limited_at(1, 120));
        assert!(state.held_counts.is_empty());
    }

    #[test]
    fn twenty_busy_vehicles_leave_ports_for_another() {
        let mut state = State::default();
        for port in 0..u16::MAX {
            let (key, owner) = (create_key(port), (u64::from(port % 20), POOL));
            if !state.is_owner_limited(owner, POOL_SIZE, Duration::ZERO) {
                state.hold_port(key, Some(owner), 120);
            }
        }
        assert!((POOL_SIZE - 1500..POOL_SIZE - 1000).contains(&state.ports.len()));
        state.remove_free_ports(Duration::from_secs(120));
        assert!(state.pool_counts.is_empty());
    }
}
