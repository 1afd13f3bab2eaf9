//! The source ports of UDP flows to services (journal/udp-port-ownership.md).
//!
//! Invariant: a late datagram never reaches another vehicle, because a port belongs to the vehicle
//! that used it. A flow is refused rather than given another vehicle's port. [`ownership`] has the
//! rules, [`table`] shares them among the processes of a host, and [`recorder`] saves them.
//!
//! A flow gets an ephemeral port only once its record is durable, so that a power loss keeps the
//! invariant. Otherwise it takes one of the *unrecorded* ports, whose earlier owners nobody knows. Those
//! accept no reply until their table has existed for the ownership time.
//!
//! A service on IPv4 loopback without `source_addresses` instead gets a random source address of 127.128.0.0/9 for
//! the life of the process, so its replies still arrive.

mod other_users;
mod ownership;
mod pool;
mod recorder;
mod records;
mod table;

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, mpsc};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use socket2::Socket;
use tracing::warn;
use trenza_linux::boot_id::read_boot_id;

use self::ownership::Owner;
pub use self::ownership::{PoolUsage, PortShortage};
pub use self::pool::PortLease;
use self::pool::{Pool, PortSet};
use self::recorder::{Recorder, check_for_space};
use self::records::RestoredPool;
// For its fuzz target.
pub use self::records::parse_records;
use self::table::{Table, build_name_prefix, list_shared_pools};
use crate::relay::dialer::{list_ephemeral_ports, list_spare_ports};
use crate::relay::read_boot_time;

const UNSHARED_WARNING: &str = "the owners of UDP source ports are not shared in /dev/shm, so each other \
    gateway or connector of this host needs its own source_addresses";
/// A save that takes longer has failed.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
/// No flow waits longer for a sync, once an unrecorded port would get its replies too.
const MAX_SAVE_DELAY: Duration = Duration::from_millis(100);

/// Identifies a pool of ports. A flow delivers only datagrams from its service's port, so the owners
/// of one source port towards different service ports do not conflict.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct PoolKey {
    source_address: IpAddr,
    service_port: u16,
}

impl PoolKey {
    fn new(source_address: IpAddr, service_port: u16) -> Self {
        Self {
            source_address: source_address.to_canonical(),
            service_port,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum PortError {
    #[error(transparent)]
    Shortage(#[from] PortShortage),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A non-blocking socket that has sent nothing, and receives only from the service's host.
pub struct UdpSource {
    /// Dropped before `socket`.
    pub port: PortLease,
    pub socket: Socket,
}

/// What the pools need to know of a configured service.
pub struct UdpService {
    pub port: u16,
    pub source_addresses: Vec<IpAddr>,
}

impl UdpService {
    /// Without a configured address of its family, the kernel may choose any.
    fn may_use_pool(&self, key: PoolKey) -> bool {
        let addresses = self.source_addresses.iter().map(IpAddr::to_canonical);
        let mut addresses = addresses
            .filter(|each| each.is_ipv4() == key.source_address.is_ipv4())
            .peekable();
        self.port == key.service_port
            && (addresses.peek().is_none()
                || addresses.any(|each| each == key.source_address || each.is_unspecified()))
    }
}

/// The UDP source ports of a process, for all its services.
pub struct UdpSources {
    state_directory: PathBuf,
    table_name_prefix: String,
    partition: u16,
    pools: Mutex<HashMap<PoolKey, Arc<Pool>>>,
    /// By service port. See [`Self::get_private_pool`].
    private_pools: Mutex<HashMap<u16, Arc<Pool>>>,
    services: Mutex<Vec<UdpService>>,
    /// Wakes the [`Recorder`].
    claims: mpsc::SyncSender<()>,
    save_state: Mutex<SaveState>,
    save_state_change: Condvar,
}

#[derive(Default)]
struct SaveState {
    /// Present while a save runs.
    start_time: Option<Instant>,
    /// Why the latest save has failed.
    error: Option<String>,
    /// The flows that wait for a save.
    waiter_count: usize,
}

impl SaveState {
    fn find_failure(&self) -> Option<String> {
        let is_overdue = (self.start_time).is_some_and(|time| time.elapsed() > SAVE_TIMEOUT);
        let overdue = is_overdue.then(|| format!("a write has taken over {SAVE_TIMEOUT:?}"));
        overdue.or(self.error.clone())
    }
}

impl UdpSources {
    /// Restores the owners that `state_directory` records. Processes that share an address but no
    /// table keep apart if their `partition` differs modulo 4.
    pub fn open(state_directory: &Path, partition: u16) -> Arc<Self> {
        let (claims, claim_receiver) = mpsc::sync_channel(1);
        let directory = state_directory.to_owned();
        let disk_result = trenza::run_with_disk_timeout(move || check_for_space(&directory))
            .unwrap_or_else(|| Err(ErrorKind::TimedOut.into()));
        let sources = Arc::new(Self {
            state_directory: state_directory.to_owned(),
            table_name_prefix: build_name_prefix(),
            partition,
            pools: Mutex::default(),
            private_pools: Mutex::default(),
            save_state_change: Condvar::new(),
            services: Mutex::default(),
            claims,
            save_state: Mutex::new(SaveState {
                error: disk_result.err().map(|error| error.to_string()),
                ..SaveState::default()
            }),
        });
        let (path, boot_id) = (state_directory.join("udp-ports"), read_boot_id());
        let content = fs_err::read(&path).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                warn!(%error, "cannot read the owners of UDP source ports");
            }
            Vec::new()
        });
        for (key, restored) in parse_records(&content, &boot_id, read_time_s()) {
            if let Err(error) = sources.restore_pool(key, restored) {
                warn!(?key, %error, "cannot restore the owners of UDP source ports");
            }
        }
        let (recorder, weak_sources) = (Recorder::new(path, boot_id), Arc::downgrade(&sources));
        std::thread::spawn(move || recorder.run(&weak_sources, &claim_receiver));
        sources
    }

    /// No flow takes the port of one of `services`, because a stopped one on this host could then not start.
    pub fn set_services(&self, services: Vec<UdpService>) {
        *self.services.lock().unwrap() = services;
    }

    pub fn is_service_port(&self, port: u16) -> bool {
        (self.services.lock().unwrap().iter()).any(|service| service.port == port)
    }

    /// Whether the vehicle owns a port of `source_address` that a new flow may have.
    pub fn has_reusable_port(
        &self,
        vehicle_name: &str,
        source_address: IpAddr,
        service_port: u16,
    ) -> bool {
        let key = PoolKey::new(source_address, service_port);
        let pool = self.pools.lock().unwrap().get(&key).cloned();
        let view = pool.and_then(|pool| pool.read_view(&self.list_usable_ports(key)).ok());
        view.is_some_and(|view| {
            !view
                .list_reusable_ports(Owner::from_name(vehicle_name))
                .is_empty()
        })
    }

    /// Saves the ports that the first flows to `destination` will get, so that they wait for no sync.
    pub fn prepare_pool(
        &self,
        source_address: IpAddr,
        destination: SocketAddr,
    ) -> Result<(), PortError> {
        let (_, pool) = self.find_pool(source_address, destination)?;
        let ports = pool.select_next_ports(&self.list_usable_ports(pool.key))?;
        let is_saved = || {
            ports
                .first()
                .is_none_or(|port| pool.get_saved_owner(*port).is_some())
        };
        self.wait_for_save(is_saved, SAVE_TIMEOUT);
        Ok(())
    }

    /// Opens a socket for a flow to `destination`. For an unspecified `source_address`, the kernel
    /// chooses. Unless `is_configured` holds, another loopback address may replace it.
    pub fn open_source(
        &self,
        vehicle_name: &str,
        source_address: IpAddr,
        is_configured: bool,
        mut destination: SocketAddr,
    ) -> Result<UdpSource, PortError> {
        let (source, pool) = self.find_pool(source_address, destination)?;
        let vehicle = Owner::from_name(vehicle_name);
        let bind = |pool: &Arc<Pool>, source, set| {
            pool.bind_socket(source, set, &self.list_ports(pool.key, set), vehicle)
        };
        let mut claim = bind(&pool, source, PortSet::Recorded)?;
        let needs_record = read_time_s() < pool.read_unrecorded_reply_time_s()?;
        let max_delay = match needs_record {
            true => SAVE_TIMEOUT,
            false => MAX_SAVE_DELAY,
        };
        if !self.wait_for_save(|| claim.port.is_saved(), max_delay) {
            drop(claim);
            let is_local = source.is_ipv4() && destination.ip().is_loopback() && !is_configured;
            claim = match is_local && needs_record {
                true => {
                    let pool = self.get_private_pool(destination.port());
                    bind(
                        &pool,
                        (pool.key.source_address, 0).into(),
                        PortSet::Recorded,
                    )?
                }
                false => bind(&pool, source, PortSet::Unrecorded)?,
            };
        }
        // With port 0, Linux accepts every port of that host (`compute_score` in udp.c), so the flow
        // can report a reply from another port.
        destination.set_port(0);
        claim.socket.connect(&destination.into())?;
        Ok(claim)
    }

    /// Continues the claim of a bound `socket` that the process's previous program has opened.
    pub fn adopt_source(
        &self,
        vehicle_name: &str,
        socket: UdpSocket,
        service_port: u16,
    ) -> io::Result<UdpSource> {
        let source = socket.local_addr()?;
        let pool = self.open_pool(PoolKey::new(source.ip(), service_port))?;
        let set = match self
            .list_usable_ports(pool.key)
            .binary_search(&source.port())
        {
            Ok(_) => PortSet::Recorded,
            Err(_) => PortSet::Unrecorded,
        };
        let port = pool.record_claim(source.port(), set, Owner::from_name(vehicle_name), None)?;
        let _ = self.claims.try_send(());
        let socket = socket.into();
        Ok(UdpSource { port, socket })
    }

    /// The usage of each source address that has had a flow to `service_port`.
    pub fn measure_usage(&self, service_port: u16) -> Vec<(IpAddr, PoolUsage)> {
        let pools = self.list_pools().into_iter();
        let pools = pools.filter(|pool| pool.key.service_port == service_port);
        Vec::from_iter(pools.filter_map(|pool| {
            let view = pool.read_view(&self.list_usable_ports(pool.key)).ok()?;
            Some((pool.key.source_address, view.measure_usage()))
        }))
    }

    /// Describes what keeps the ownership from holding across a reboot or between processes.
    pub fn list_warnings(&self, service_port: u16) -> Vec<String> {
        let mut warnings = Vec::new();
        let is_private =
            |pool: &Arc<Pool>| pool.key.service_port == service_port && !pool.table.is_shared();
        if self.list_pools().iter().any(is_private) {
            warnings.push(UNSHARED_WARNING.to_owned());
        }
        warnings.extend(self.save_state.lock().unwrap().find_failure().map(|cause| {
            format!("new UDP flows may get no reply in the first hour after a boot: state_directory: {cause}")
        }));
        warnings
    }

    /// Returns the last result of `is_saved`. Most ports are saved in advance. `max_delay`
    /// counts from the start of a running save, so a hung disk does not delay each flow again.
    fn wait_for_save(&self, is_saved: impl Fn() -> bool, max_delay: Duration) -> bool {
        let _ = self.claims.try_send(());
        if is_saved() {
            return true;
        }
        let mut state = self.save_state.lock().unwrap();
        let timeout = max_delay.saturating_sub(
            state
                .start_time
                .map_or(Duration::ZERO, |time| time.elapsed()),
        );
        state.waiter_count += 1;
        self.save_state_change.notify_all();
        let is_pending = |state: &mut SaveState| state.error.is_none() && !is_saved();
        let (mut state, _) = (self
            .save_state_change
            .wait_timeout_while(state, timeout, is_pending))
        .unwrap();
        state.waiter_count -= 1;
        is_saved()
    }

    /// Returns the source of a flow to `destination`, whose port is not chosen yet, and its pool.
    fn find_pool(
        &self,
        source_address: IpAddr,
        destination: SocketAddr,
    ) -> Result<(SocketAddr, Arc<Pool>), PortError> {
        // This keeps the scope of a link-local destination.
        let mut source = destination;
        source.set_ip(find_local_address(source_address, destination)?);
        let pool = self.open_pool(PoolKey::new(source.ip(), destination.port()))?;
        Ok((source, pool))
    }

    /// The ports of a random address in 127.128.0.0/9, which needs no record because no earlier
    /// process has had it.
    fn get_private_pool(&self, service_port: u16) -> Arc<Pool> {
        let mut pools = self.private_pools.lock().unwrap();
        Arc::clone(pools.entry(service_port).or_insert_with(|| {
            let address = Ipv4Addr::from_bits(rand::random_range(0x7f80_0001..0x7fff_ffff));
            let key = PoolKey::new(address.into(), service_port);
            Pool::new(key, Table::create_private(), self.partition)
        }))
    }

    fn restore_pool(&self, key: PoolKey, restored: RestoredPool) -> io::Result<()> {
        let pool = self.open_pool(key)?;
        // The table from which the records were copied is at least as recent as they are.
        if restored.table_id != Some(pool.table.read_or_create_id()?) {
            for (port, entry) in restored.entries {
                let current = pool.table.read_entry(port)?;
                let merged = current.merge_with(entry, read_time_s());
                if merged != current {
                    pool.table.write_entry(port, merged)?;
                }
            }
        }
        pool.release_orphans((key.source_address, 0).into())
    }

    fn open_pool(&self, key: PoolKey) -> io::Result<Arc<Pool>> {
        let mut pools = self.pools.lock().unwrap();
        if let Some(pool) = pools.get(&key) {
            return Ok(Arc::clone(pool));
        }
        let table = match Table::open_shared(&self.table_name_prefix, key) {
            Ok(table) => table,
            Err(error) if is_transient_error(&error) => return Err(error),
            Err(error) => {
                warn!(%error, "{UNSHARED_WARNING}");
                Table::create_private()
            }
        };
        table.read_or_create_start_time(read_time_s())?;
        let pool = Pool::new(key, table, self.partition);
        pools.insert(key, Arc::clone(&pool));
        Ok(pool)
    }

    /// After a reboot this process may start first, so it records the other processes' ports too.
    fn open_pools_of_other_processes(&self) {
        if self.services.lock().unwrap().is_empty() {
            return;
        }
        for key in list_shared_pools(&self.table_name_prefix) {
            if (self.services.lock().unwrap().iter()).any(|service| service.may_use_pool(key)) {
                // The next pass of the recorder tries again.
                let _ = self.open_pool(key);
            }
        }
    }

    fn list_pools(&self) -> Vec<Arc<Pool>> {
        self.pools.lock().unwrap().values().cloned().collect()
    }

    fn list_usable_ports(&self, key: PoolKey) -> Vec<u16> {
        self.list_ports(key, PortSet::Recorded)
    }

    /// In ascending order. If the host has few spare ports, the highest ephemeral ones are unrecorded too.
    fn list_ports(&self, key: PoolKey, set: PortSet) -> Vec<u16> {
        let (mut ports, mut spare_ports) = (
            list_ephemeral_ports(),
            list_spare_ports().unwrap_or_default(),
        );
        let missing_count = (ports.len() / 4).saturating_sub(spare_ports.len());
        spare_ports.extend(ports.drain(ports.len() - missing_count..));
        if set == PortSet::Unrecorded {
            spare_ports.sort_unstable();
            ports = spare_ports;
        }
        // The flows of a service that a reload has removed must still not send to themselves.
        let services = self.services.lock().unwrap();
        for port in (services.iter().map(|service| service.port)).chain([key.service_port]) {
            if let Ok(index) = ports.binary_search(&port) {
                ports.remove(index);
            }
        }
        ports
    }
}

/// The address that the kernel uses in place of an unspecified `source`.
fn find_local_address(source: IpAddr, destination: SocketAddr) -> Result<IpAddr, PortError> {
    if !source.is_unspecified() {
        return Ok(source);
    }
    let socket = UdpSocket::bind((source, 0)).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => PortShortage::PoolExhausted.into(),
        _ => PortError::Io(error),
    })?;
    socket.connect(destination)?;
    Ok(socket.local_addr()?.ip())
}

fn is_transient_error(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EMFILE | libc::ENFILE | libc::EINTR)
    )
}

fn read_time_s() -> u64 {
    read_boot_time().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_port_of_another_service_is_no_candidate() {
        let (directory, ports) = (tempfile::tempdir().unwrap(), list_ephemeral_ports());
        let sources = UdpSources::open(directory.path(), 0);
        sources.set_services(vec![UdpService {
            port: ports[1],
            source_addresses: Vec::new(),
        }]);
        let key = PoolKey::new([127, 0, 0, 1].into(), ports[0]);
        assert_eq!(sources.list_usable_ports(key), ports[2..]);
    }
}
