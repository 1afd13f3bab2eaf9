//! Connects to a service without delaying the caller's thread (journal/service-connections.md).

mod addresses;
mod destinations;
mod dispatcher;
mod host_probes;
mod order_gate;
mod queue;
mod socket_threads;
mod sources;
mod udp_status;
mod unix;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::Socket;
use tokio::time::timeout;
use trenza_wire::values::HostPort;

use self::addresses::AddressCache;
pub use self::destinations::{Destinations, SocketHistory, Verdict};
use self::dispatcher::Dispatcher;
pub use self::dispatcher::WindowSlot;
use self::host_probes::HostProbes;
pub use self::order_gate::{OrderGate, OrderSnapshot};
use self::socket_threads::SocketThreads;
use self::sources::Sources;
pub use self::sources::{bind_source, list_ephemeral_ports, list_spare_ports};
use self::unix::UNIX_ADDRESS;
pub use self::unix::probe_unix_socket;
use super::udp::ports::UdpSource;
pub use super::udp::ports::{PortLease, UdpService, UdpSources};

/// For a name's first lookup, and for a service that accepts no connection.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq)]
pub enum ServiceAddress {
    Network(HostPort),
    /// The path of a stream socket.
    Unix(PathBuf),
}

impl ServiceAddress {
    pub fn parse_port(&self) -> Option<u16> {
        match self {
            Self::Network(address) => address.parse_port(),
            Self::Unix(_) => None,
        }
    }
}

impl std::fmt::Display for ServiceAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Network(address) => address.fmt(formatter),
            Self::Unix(path) => write!(formatter, "unix:{}", path.display()),
        }
    }
}

#[derive(Clone)]
enum Target {
    Network(Arc<AddressCache>),
    Unix(Arc<Path>),
}

/// Clones share the service's resolved addresses and source ports.
#[derive(Clone)]
pub struct ServiceDialer {
    target: Target,
    /// Only for UDP.
    pub destinations: Arc<Destinations>,
    host_probes: Arc<tokio::sync::Mutex<HostProbes>>,
    sources: Arc<Sources>,
    dispatcher: Arc<Dispatcher>,
    threads: Arc<SocketThreads>,
}

impl ServiceDialer {
    /// With no `source_addresses` of the service's address family, the kernel chooses the source.
    pub fn new(
        address: &ServiceAddress,
        source_addresses: &[IpAddr],
        udp_sources: &Arc<UdpSources>,
    ) -> Self {
        Self {
            target: match address {
                ServiceAddress::Network(name) => {
                    Target::Network(Arc::new(AddressCache::new(name.clone())))
                }
                ServiceAddress::Unix(path) => Target::Unix(path.as_path().into()),
            },
            destinations: Arc::default(),
            host_probes: Arc::default(),
            sources: Arc::new(Sources::new(source_addresses, udp_sources)),
            dispatcher: Arc::default(),
            threads: Arc::default(),
        }
    }

    pub fn with_reply_timeout(mut self, reply_timeout: Option<Duration>) -> Self {
        self.destinations = Arc::new(Destinations::new(reply_timeout));
        self
    }

    /// Whether its addresses need no lookup.
    pub fn has_literal_address(&self) -> bool {
        matches!(&self.target, Target::Network(addresses) if addresses.parse_literal().is_some())
    }

    pub fn udp_sources(&self) -> &UdpSources {
        &self.sources.udp
    }

    /// Saves source ports in advance for each address of a UDP service. After a failure, the first
    /// flow does that itself, and reports the error.
    pub async fn prepare_udp(self) {
        let Target::Network(addresses) = &self.target else {
            return;
        };
        // The cache would repeat a failure of this lookup to the first flows.
        for address in (trenza::resolve_host(addresses.name.as_str()).await).unwrap_or_default() {
            let sources = Arc::clone(&self.sources);
            let _ = tokio::task::spawn_blocking(move || sources.prepare_udp(address)).await;
        }
    }

    /// Returns a socket that is connected to the best address of the service, and that address.
    pub async fn connect_udp(
        &self,
        vehicle_name: &str,
    ) -> io::Result<(Socket, SocketAddr, PortLease)> {
        let addresses = self.resolve_addresses().await?;
        let mut last_error = ErrorKind::AddrNotAvailable.into();
        for address in self.destinations.rank_addresses(Instant::now(), &addresses) {
            let result = match self.attempt_udp(vehicle_name, address).await {
                Err(error) if is_local_limit(&error) => return Err(error),
                result => result,
            };
            (self.destinations).record_open_result(Instant::now(), address, result.is_err());
            match result {
                Ok(source) => return Ok((source.socket, address, source.port)),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    async fn resolve_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        match &self.target {
            Target::Network(addresses) => timeout(CONNECT_TIMEOUT, addresses.resolve()).await?,
            Target::Unix(_) => Ok(vec![UNIX_ADDRESS]),
        }
    }

    async fn attempt_udp(&self, vehicle_name: &str, address: SocketAddr) -> io::Result<UdpSource> {
        let name = vehicle_name.to_owned();
        let open = move |sources: &Sources| sources.connect_udp(&name, address);
        self.open_socket(vehicle_name, open).await
    }

    async fn open_socket<T: Send + 'static>(
        &self,
        vehicle_name: &str,
        open: impl FnOnce(&Sources) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let sources = Arc::clone(&self.sources);
        (self
            .threads
            .submit_request(hash_name(vehicle_name), move || open(&sources)))
        .await
    }
}

fn hash_name(vehicle_name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(vehicle_name)
}

/// Whether `error` is a limit of this process or of one vehicle, which says nothing about the service.
pub fn is_local_limit(error: &io::Error) -> bool {
    error.kind() == ErrorKind::QuotaExceeded
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}
