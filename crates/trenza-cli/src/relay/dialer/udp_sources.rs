//! Opens the sockets of UDP flows. One whose port another flow may have had first listens for
//! datagrams that the service still sends to that flow (journal/udp-port-reuse-after-the-hold-down.md).

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use socket2::Socket;

use super::ports::{Pool, PortLease, PortTable};
use super::sources::{bind_source, list_ephemeral_ports};
use crate::daemon::descriptors::{Priority, check_descriptor};
use crate::relay::udp;

/// The least time for which a socket listens. It covers a sender with a period of 1 s.
const MIN_LISTEN_TIME: Duration = Duration::from_millis(1500);
/// Sockets listen ahead of their flows, so that these need not wait.
const MAX_LISTENER_COUNT: usize = 256;
/// They take at most this fraction of the ephemeral ports.
const LISTENER_DIVISOR: usize = 4;
/// A port is the best of this many consecutive ones.
const BLOCK_LENGTH: usize = 512;

/// A connected, non-blocking socket that has sent nothing.
pub struct UdpSource {
    /// Dropped before `socket`.
    pub port: PortLease,
    pub socket: Socket,
    listen_end: Option<Instant>,
}

impl UdpSource {
    /// Waits for the end of the listening, and returns whether nothing has arrived.
    pub async fn confirm_silence(&self) -> bool {
        let Some(time) = self.listen_end else {
            return true;
        };
        tokio::time::sleep_until(time.into()).await;
        self.socket.peek_sender().is_err()
    }
}

pub struct UdpSources {
    ports: Arc<PortTable>,
    /// By source address and destination, oldest first.
    listeners: Mutex<HashMap<(IpAddr, SocketAddr), VecDeque<UdpSource>>>,
}

impl UdpSources {
    pub fn new(ports: &Arc<PortTable>) -> Self {
        Self {
            ports: Arc::clone(ports),
            listeners: Mutex::default(),
        }
    }

    /// Closes the sockets that listen to other addresses than `destinations`.
    pub fn retain_destinations(&self, destinations: &[SocketAddr]) {
        let mut listeners = self.listeners.lock().unwrap();
        listeners.retain(|(_, destination), _| destinations.contains(destination));
    }

    /// Returns `None` if `source` has no free port.
    /// Fails with [`ErrorKind::QuotaExceeded`] if the vehicle has released too many.
    pub fn connect_from(
        &self,
        vehicle_hash: u64,
        source: IpAddr,
        destination: SocketAddr,
    ) -> io::Result<Option<UdpSource>> {
        let source = match find_local_ip(source, destination) {
            // The listeners have the last ports.
            Err(error) if error.kind() == ErrorKind::AddrInUse => {
                let listeners = self.listeners.lock().unwrap();
                match listeners.keys().find(|(_, other)| *other == destination) {
                    Some((source, _)) => *source,
                    None => return Ok(None),
                }
            }
            result => result?,
        };
        let (ports, pool) = (list_ephemeral_ports(), (source, destination.port()));
        if (self.ports).is_vehicle_limited(vehicle_hash, pool, ports.len()) {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let mut next = self.open_socket(&ports, pool, destination)?;
        if next.as_ref().is_none_or(|next| next.listen_end.is_some()) {
            let max_count = MAX_LISTENER_COUNT.min(ports.len() / LISTENER_DIVISOR);
            let push_listener = |listener| {
                let mut listeners = self.listeners.lock().unwrap();
                let queue = listeners.entry((source, destination)).or_default();
                queue.push_back(listener);
                queue.len()
            };
            while let Some(listener) = next.take()
                && push_listener(listener) <= max_count
            {
                next = (self.open_socket(&ports, pool, destination).ok().flatten())
                    .filter(|next| check_descriptor(&next.socket, Priority::Standard).is_ok());
            }
            let mut listeners = self.listeners.lock().unwrap();
            next = (listeners.get_mut(&(source, destination))).and_then(VecDeque::pop_front);
        }
        if let Some(next) = &mut next {
            next.port.assign_vehicle(vehicle_hash);
        }
        Ok(next)
    }

    /// Binds to the best free port of a random block of `ports`, or else of the blocks that follow.
    fn open_socket(
        &self,
        ports: &[u16],
        pool: Pool,
        destination: SocketAddr,
    ) -> io::Result<Option<UdpSource>> {
        let mut blocks = Vec::from_iter(ports.chunks(BLOCK_LENGTH));
        let first_index = rand::random_range(0..=blocks.len());
        blocks.rotate_left(first_index);
        let candidates = (blocks.into_iter()).flat_map(|block| self.ports.rank_ports(pool, block));
        // On the service's own host, a socket with its port could connect to itself.
        for port in candidates.filter(|port| *port != destination.port()) {
            let (socket, mut source) = (udp::create_socket(destination)?, destination);
            // A link-local address keeps the scope of `destination`.
            source.set_ip(pool.0);
            source.set_port(port);
            if bind_source(&socket, source)?
                && let Some(port) = self.ports.claim_port(source, destination.port())
            {
                socket.connect(&destination.into())?;
                let listen_end = (port.may_be_reused()).then(|| Instant::now() + MIN_LISTEN_TIME);
                return Ok(Some(UdpSource {
                    port,
                    socket,
                    listen_end,
                }));
            }
        }
        Ok(None)
    }
}

/// The address that the kernel uses in place of an unspecified `source`.
fn find_local_ip(source: IpAddr, destination: SocketAddr) -> io::Result<IpAddr> {
    if !source.is_unspecified() {
        return Ok(source);
    }
    let socket = UdpSocket::bind((source, 0))?;
    socket.connect(destination)?;
    Ok(socket.local_addr()?.ip())
}
