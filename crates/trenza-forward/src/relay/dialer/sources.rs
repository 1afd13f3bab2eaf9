//! Chooses the source address and port of a connection to a service.
//!
//! One source address has only the kernel's ephemeral range of ports for each destination, by
//! default 28,232, and a closed connection keeps its port for 60 s. A node needs several times that.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::Socket;
use trenza_linux::socket::request_sequential_port_search;

use super::udp_status::FaultRecord;
use crate::relay::tcp;
use crate::relay::udp::ports::{PoolUsage, PortError, PortShortage, UdpSource, UdpSources};

/// A search that fails is the most expensive one, so a full pool is skipped for this long.
const FULL_POOL_DELAY: Duration = Duration::from_secs(1);
/// The last byte of the further sources in 127.0.0.0/8, for a service on an IPv4 loopback address.
const LOOPBACK_HOSTS: RangeInclusive<u8> = 2..=33;
/// Servers listen mostly on lower ports.
const FIRST_SPARE_PORT: u16 = 10_000;
/// The spare ports that one connection tries.
const MAX_SPARE_PORT_ATTEMPTS: usize = 1024;
/// How often one connection lets the kernel choose another ephemeral port of a source address.
const MAX_EPHEMERAL_PORT_ATTEMPTS: usize = 128;
/// The text of over 2,700 reserved ranges. The kernel allocates this much for each read.
const MAX_PORT_LIST_LENGTH: usize = 32 << 10;
/// Linux's default for `ip_local_port_range`.
const DEFAULT_PORT_RANGE: RangeInclusive<u16> = 32_768..=60_999;

pub struct Sources {
    configured_addresses: Vec<IpAddr>,
    /// When the ephemeral range was last found full, by source and destination.
    full_pools: Mutex<HashMap<(IpAddr, SocketAddr), Instant>>,
    /// The ports that are neither ephemeral nor reserved.
    spare_ports: OnceLock<Vec<u16>>,
    next_spare_index: AtomicUsize,
    pub udp: Arc<UdpSources>,
    /// UDP flows that got no port.
    pub refused_flows: FaultRecord,
    /// Datagrams that the service's host has sent to a flow from another port.
    pub foreign_replies: FaultRecord,
    /// Datagrams for a port whose owner in an earlier boot is unknown.
    pub withheld_replies: FaultRecord,
}

impl Sources {
    pub fn new(configured_addresses: &[IpAddr], udp: &Arc<UdpSources>) -> Self {
        Self {
            configured_addresses: configured_addresses.to_vec(),
            full_pools: Mutex::default(),
            spare_ports: OnceLock::new(),
            next_spare_index: AtomicUsize::new(0),
            udp: Arc::clone(udp),
            refused_flows: FaultRecord::default(),
            foreign_replies: FaultRecord::default(),
            withheld_replies: FaultRecord::default(),
        }
    }

    /// Returns a non-blocking socket that is connected or connecting to `destination`.
    pub fn start_tcp_connection(&self, destination: SocketAddr) -> io::Result<Socket> {
        let sources = self.list_addresses(destination.ip());
        let (full, available): (Vec<_>, Vec<_>) = (sources.iter())
            .map(|&source| SocketAddr::new(source, 0))
            .partition(|source| self.is_pool_full(source.ip(), destination));
        let spare = (0..MAX_SPARE_PORT_ATTEMPTS).map_while(|_| self.select_spare_source(&sources));
        for source in available.into_iter().chain(spare).chain(full) {
            match connect_tcp_from(source, destination)? {
                Some(socket) => return Ok(socket),
                None if source.port() == 0 => self.record_full_pool(source.ip(), destination),
                None => {}
            }
        }
        let message = format!("no free source port for {destination}; add source_addresses");
        Err(io::Error::new(ErrorKind::AddrNotAvailable, message))
    }

    /// Returns a socket whose port is the vehicle's own, or else a free one of the first address that has any.
    /// Fails with [`ErrorKind::QuotaExceeded`] if only the vehicle's share prevents that.
    pub fn connect_udp(
        &self,
        vehicle_name: &str,
        destination: SocketAddr,
    ) -> io::Result<UdpSource> {
        let (mut kind, mut cause) = (ErrorKind::AddrNotAvailable, PortShortage::PoolExhausted);
        let mut sources = self.list_addresses(destination.ip());
        let is_reusable = |source: &IpAddr| {
            self.udp
                .has_reusable_port(vehicle_name, *source, destination.port())
        };
        if let Some(index) = sources[1..].iter().position(is_reusable) {
            sources[..index + 2].rotate_right(1);
        }
        for source in sources {
            let is_configured = self.configured_addresses.contains(&source);
            match self
                .udp
                .open_source(vehicle_name, source, is_configured, destination)
            {
                Ok(source) => return Ok(source),
                Err(PortError::Io(error)) => return Err(error),
                Err(PortError::Shortage(PortShortage::PoolExhausted)) => {}
                Err(PortError::Shortage(share)) => {
                    (kind, cause) = (ErrorKind::QuotaExceeded, share)
                }
            }
        }
        let message = format!(
            "no free source port for a UDP flow of {vehicle_name:?} to {destination}: {cause}; add source_addresses"
        );
        self.refused_flows.record_fault(|| message.clone());
        Err(io::Error::new(kind, message))
    }

    /// See [`UdpSources::prepare_pool`]. Further addresses are used only once the first has no port.
    pub fn prepare_udp(&self, destination: SocketAddr) -> Result<(), PortError> {
        let source = self.list_addresses(destination.ip())[0];
        self.udp.prepare_pool(source, destination)
    }

    /// The usage of all source addresses together, in the address family where it is highest.
    pub fn measure_udp_usage(&self, service_port: u16) -> PoolUsage {
        let mut families = HashMap::<_, Vec<PoolUsage>>::new();
        for (source, usage) in self.udp.measure_usage(service_port) {
            // A source has the family of its destination, and is a loopback address if that is one.
            let addresses = self.list_addresses(source);
            if (addresses.iter()).any(|address| *address == source || address.is_unspecified()) {
                families.entry(addresses).or_default().push(usage);
            }
        }
        let totals = families.into_iter().map(|(addresses, pools)| {
            let address_count = addresses.len().max(pools.len());
            let utilization: f64 = pools.iter().map(|pool| pool.utilization).sum();
            PoolUsage {
                port_count: address_count * pools[0].port_count,
                owned_count: pools.iter().map(|pool| pool.owned_count).sum(),
                utilization: utilization / address_count as f64,
            }
        });
        (totals.max_by(|left, right| left.utilization.total_cmp(&right.utilization)))
            .unwrap_or_default()
    }

    fn list_addresses(&self, destination: IpAddr) -> Vec<IpAddr> {
        let mut sources = self.configured_addresses.clone();
        sources.retain(|source| source.is_ipv4() == destination.is_ipv4());
        match destination {
            _ if !sources.is_empty() => {}
            IpAddr::V6(_) => sources.push(Ipv6Addr::UNSPECIFIED.into()),
            IpAddr::V4(ip) => {
                sources.push(Ipv4Addr::UNSPECIFIED.into());
                let hosts = LOOPBACK_HOSTS.filter(|_| ip.is_loopback());
                sources.extend(hosts.map(|host| IpAddr::from([127, 0, 0, host])));
            }
        }
        sources
    }

    fn is_pool_full(&self, source: IpAddr, destination: SocketAddr) -> bool {
        let pools = self.full_pools.lock().unwrap();
        (pools.get(&(source, destination))).is_some_and(|time| time.elapsed() < FULL_POOL_DELAY)
    }

    fn record_full_pool(&self, source: IpAddr, destination: SocketAddr) {
        let mut pools = self.full_pools.lock().unwrap();
        pools.retain(|_, time| time.elapsed() < FULL_POOL_DELAY);
        pools.insert((source, destination), Instant::now());
    }

    fn select_spare_source(&self, sources: &[IpAddr]) -> Option<SocketAddr> {
        let ports = (self.spare_ports).get_or_init(|| list_spare_ports().unwrap_or_default());
        let index = self.next_spare_index.fetch_add(1, Relaxed);
        let port = ports[(index / sources.len()).checked_rem(ports.len())?];
        Some(SocketAddr::new(sources[index % sources.len()], port))
    }
}

/// Returns `None` if the port of `source` is in use, or for port 0, if every ephemeral port is.
fn connect_tcp_from(source: SocketAddr, destination: SocketAddr) -> io::Result<Option<Socket>> {
    // On the service's own host, such a socket could connect to itself.
    if source.port() == destination.port() {
        return Ok(None);
    }
    for _ in 0..MAX_EPHEMERAL_PORT_ATTEMPTS {
        let socket = create_tcp_socket(source)?;
        if !bind_source(&socket, source)? {
            break;
        }
        match socket.connect(&destination.into()) {
            Err(error) if error.kind() == ErrorKind::AddrNotAvailable => break,
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        let local = (socket.local_addr()?.as_socket()).ok_or(ErrorKind::InvalidData)?;
        // The kernel can choose the port of a stopped service on this host. The socket is then
        // connected to itself, and closing it leaves no TIME_WAIT (linger 0).
        if local.port() != destination.port() {
            return Ok(Some(socket));
        }
    }
    Ok(None)
}

/// Returns false if the port of `source` is in use.
pub fn bind_source(socket: &Socket, source: SocketAddr) -> io::Result<bool> {
    match socket.bind(&source.into()) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == ErrorKind::AddrInUse => Ok(false),
        Err(error) => {
            let message = format!("source address {}: {error}", source.ip());
            Err(io::Error::new(error.kind(), message))
        }
    }
}

fn create_tcp_socket(source: SocketAddr) -> io::Result<Socket> {
    let socket = tcp::create_socket(source)?;
    if source.port() == 0 {
        // Leaves the choice of the port to `connect`, which shares ports between destinations.
        // Without the option, as under qemu-user, the ports only run out sooner.
        let _ = setsockopt(&socket, sockopt::IpBindAddressNoPort, &true);
        request_sequential_port_search(&socket);
    } else {
        // Linux lets a socket that names its port take over a connection in TIME_WAIT, provided
        // that it had TCP timestamps (`tcp_twsk_unique`).
        socket.set_reuse_address(true)?;
    }
    Ok(socket)
}

/// The ephemeral ports that are not reserved, in ascending order.
pub fn list_ephemeral_ports() -> Vec<u16> {
    let ranges = read_port_ranges("ip_local_port_range").unwrap_or(vec![DEFAULT_PORT_RANGE]);
    let reserved = read_port_ranges("ip_local_reserved_ports").unwrap_or_default();
    let is_free = |port: &u16| !reserved.iter().any(|range| range.contains(port));
    ranges.into_iter().flatten().filter(is_free).collect()
}

fn read_port_ranges(setting_name: &str) -> Option<Vec<RangeInclusive<u16>>> {
    let file = std::fs::File::open(format!("/proc/sys/net/ipv4/{setting_name}")).ok()?;
    // The kernel returns a list only to the first read (`proc_do_large_bitmap`).
    let mut reader = BufReader::with_capacity(MAX_PORT_LIST_LENGTH, file);
    let text = str::from_utf8(reader.fill_buf().ok()?).ok()?;
    Some(text.split(',').filter_map(parse_port_range).collect())
}

/// The ports from [`FIRST_SPARE_PORT`] that are neither ephemeral nor reserved.
pub fn list_spare_ports() -> Option<Vec<u16>> {
    let mut excluded = read_port_ranges("ip_local_port_range")?;
    excluded.extend(read_port_ranges("ip_local_reserved_ports")?);
    let is_spare = |port: &u16| !excluded.iter().any(|range| range.contains(port));
    Some((FIRST_SPARE_PORT..=u16::MAX).filter(is_spare).collect())
}

/// Parses one port, or two with a hyphen or a tab between them.
fn parse_port_range(text: &str) -> Option<RangeInclusive<u16>> {
    let text = text.trim();
    let (first, last) = text.split_once(['-', '\t']).unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?)
}
