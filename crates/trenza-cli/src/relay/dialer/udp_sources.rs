//! Opens the sockets of UDP flows. One whose port another flow may have had first listens for
//! datagrams that the service still sends to that flow (journal/udp-port-reuse-after-the-hold-down.md).

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use socket2::Socket;

use super::ports::{PortLease, PortTable, RankedPort};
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
/// A flow that would have to wait searches this many ports for one that needs no listening.
const MAX_SEARCH_COUNT: usize = 4 * BLOCK_LENGTH;
/// The best ports of each block that a starting process leaves free. The port of a server on this
/// host is among the last unused ones, and at a boot that server may not have started yet.
const STARTUP_SKIP_COUNT: usize = 8;

/// A connected, non-blocking socket that has sent nothing.
pub struct UdpSource {
    /// Dropped before `socket`.
    pub port: PortLease,
    pub socket: Socket,
    listen_end: Option<Instant>,
}

impl UdpSource {
    /// Waits for the end of the listening, and returns whether nothing has arrived. That includes
    /// a datagram that any sender had queued before the socket was connected.
    pub async fn confirm_silence(&self) -> bool {
        if let Some(time) = self.listen_end {
            tokio::time::sleep_until(time.into()).await;
        }
        self.socket.peek_sender().is_err()
    }
}

/// A bound socket. It is not connected, so its listening counts for every address of a service.
/// Its port is not claimed, so a crash starts no hold-down for it.
struct Listener {
    socket: Socket,
    address: SocketAddr,
    /// `None` if the port needs no listening.
    listen_end: Option<Instant>,
}

/// A source address, with the port and the scope of a service's address.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
struct QueueKey(SocketAddr);

/// The UDP source ports of a process, for all its services.
pub struct UdpSources {
    ports: Arc<PortTable>,
    /// Oldest first.
    listeners: Mutex<HashMap<QueueKey, VecDeque<Listener>>>,
    /// No socket takes these, because a stopped service on this host could then not start.
    service_ports: Mutex<Vec<u16>>,
}

impl UdpSources {
    pub fn new(ports: Arc<PortTable>) -> Self {
        Self {
            ports,
            listeners: Mutex::default(),
            service_ports: Mutex::default(),
        }
    }

    /// Closes the listeners for other ports than `service_ports`, and leaves those ports free.
    pub fn retain_listeners(&self, service_ports: &[u16]) {
        *self.service_ports.lock().unwrap() = service_ports.to_vec();
        let mut listeners = self.listeners.lock().unwrap();
        listeners.retain(|key, _| service_ports.contains(&key.0.port()));
        for queue in listeners.values_mut() {
            queue.retain(|listener| !service_ports.contains(&listener.address.port()));
        }
    }

    /// Opens listeners for each source address of which earlier processes have left few ports that
    /// need no listening. Blocks for milliseconds for each.
    pub fn start_listeners(&self, service_ports: &[u16]) {
        let ports = list_ephemeral_ports();
        for pool in self.ports.list_used_pools(service_ports) {
            let key = QueueKey(pool.into());
            let unused = (self.list_candidates(&ports, key, 0)).filter(|port| !port.may_be_reused);
            if unused.count() < MAX_LISTENER_COUNT {
                self.fill_queue(&ports, key, STARTUP_SKIP_COUNT);
            }
        }
    }

    /// Returns `None` if `source` has no free port.
    /// Fails with [`ErrorKind::QuotaExceeded`] if the vehicle has released too many.
    pub(super) fn connect_from(
        &self,
        vehicle_hash: u64,
        source: IpAddr,
        destination: SocketAddr,
    ) -> io::Result<Option<UdpSource>> {
        let Some(source) = self.find_local_ip(source, destination)? else {
            return Ok(None);
        };
        let (ports, pool) = (list_ephemeral_ports(), (source, destination.port()));
        if (self.ports).is_vehicle_limited(vehicle_hash, pool, ports.len()) {
            return Err(ErrorKind::QuotaExceeded.into());
        }
        let mut key = QueueKey(destination);
        key.0.set_ip(source);
        // Bounded, because a sender could reach each new listener.
        for _ in &ports {
            let Some(listener) = self.take_listener(&ports, key)? else {
                break;
            };
            if let Some(mut source) = self.connect_listener(listener, destination)? {
                source.port.assign_vehicle(vehicle_hash);
                return Ok(Some(source));
            }
        }
        Ok(None)
    }

    /// The address that the kernel uses in place of an unspecified `source`, or `None` if no
    /// ephemeral port is free for the query.
    fn find_local_ip(&self, source: IpAddr, destination: SocketAddr) -> io::Result<Option<IpAddr>> {
        if !source.is_unspecified() {
            return Ok(Some(source));
        }
        let socket = loop {
            match UdpSocket::bind((source, 0)) {
                // The listeners may have the last ports.
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    let mut listeners = self.listeners.lock().unwrap();
                    if (listeners.values_mut().find_map(VecDeque::pop_back)).is_none() {
                        return Ok(None);
                    }
                }
                result => break result?,
            }
        };
        socket.connect(destination)?;
        Ok(Some(socket.local_addr()?.ip()))
    }

    fn take_listener(&self, ports: &[u16], key: QueueKey) -> io::Result<Option<Listener>> {
        match bind_listener(key, self.list_candidates(ports, key, 0))? {
            Some(listener) if listener.listen_end.is_none() => return Ok(Some(listener)),
            listener => self.update_queue(key, |queue| queue.extend(listener)),
        }
        self.fill_queue(ports, key, 0);
        let is_ready = |listener: &mut Listener| listener.listen_end <= Some(Instant::now());
        if let Some(listener) = self.update_queue(key, |queue| queue.pop_front_if(is_ready)) {
            return Ok(Some(listener));
        }
        let candidates = self.list_candidates(ports, key, 0).take(MAX_SEARCH_COUNT);
        let unused = bind_listener(key, candidates.filter(|port| !port.may_be_reused))?;
        Ok(unused.or_else(|| self.update_queue(key, VecDeque::pop_front)))
    }

    fn fill_queue(&self, ports: &[u16], key: QueueKey, skip_count: usize) {
        let max_count = MAX_LISTENER_COUNT.min(ports.len() / LISTENER_DIVISOR);
        while self.update_queue(key, |queue| queue.len()) < max_count
            && let candidates = self.list_candidates(ports, key, skip_count)
            && let Ok(Some(listener)) =
                bind_listener(key, candidates.filter(|port| port.may_be_reused))
            && check_descriptor(&listener.socket, Priority::Standard).is_ok()
        {
            self.update_queue(key, |queue| queue.push_back(listener));
        }
    }

    fn update_queue<T>(
        &self,
        key: QueueKey,
        update: impl FnOnce(&mut VecDeque<Listener>) -> T,
    ) -> T {
        update(self.listeners.lock().unwrap().entry(key).or_default())
    }

    /// The free ports of a random block of `ports`, best first, and then those of the blocks that
    /// follow. Omits the first `skip_count` of each.
    fn list_candidates(
        &self,
        ports: &[u16],
        key: QueueKey,
        skip_count: usize,
    ) -> impl Iterator<Item = RankedPort> {
        let mut blocks = Vec::from_iter(ports.chunks(BLOCK_LENGTH));
        let first_index = rand::random_range(0..=blocks.len());
        blocks.rotate_left(first_index);
        let pool = (key.0.ip(), key.0.port());
        let service_ports = self.service_ports.lock().unwrap().clone();
        (blocks.into_iter())
            .flat_map(move |block| {
                self.ports
                    .rank_ports(pool, block)
                    .into_iter()
                    .skip(skip_count)
            })
            // On the service's own host, a socket with its port could connect to itself.
            .filter(move |port| {
                port.number != key.0.port() && !service_ports.contains(&port.number)
            })
    }

    /// Returns `None` if the port is in hold-down, or a datagram has arrived.
    fn connect_listener(
        &self,
        listener: Listener,
        destination: SocketAddr,
    ) -> io::Result<Option<UdpSource>> {
        let socket = listener.socket;
        let Some(mut port) = self.ports.claim_port(listener.address, destination.port()) else {
            return Ok(None);
        };
        if let Ok(sender) = socket.peek_sender() {
            match sender.as_socket() == Some(destination) {
                true => port.record_activity(),
                // With a hold-down, any host could use up the ports.
                false => port.reset_idle_time(),
            }
            return Ok(None);
        }
        socket.connect(&destination.into())?;
        socket.set_recv_buffer_size(udp::RECEIVE_BUFFER_LENGTH)?;
        Ok(Some(UdpSource {
            port,
            socket,
            listen_end: listener.listen_end,
        }))
    }
}

/// Binds to the first of `candidates` that no socket has.
fn bind_listener(
    key: QueueKey,
    candidates: impl Iterator<Item = RankedPort>,
) -> io::Result<Option<Listener>> {
    let (socket, mut address) = (udp::create_socket(key.0)?, key.0);
    // Any host can send to it. Linux still queues a first datagram of any length.
    socket.set_recv_buffer_size(0)?;
    for port in candidates {
        address.set_port(port.number);
        if bind_source(&socket, address)? {
            let listen_end = port.may_be_reused.then(|| Instant::now() + MIN_LISTEN_TIME);
            return Ok(Some(Listener {
                socket,
                address,
                listen_end,
            }));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_port_of_another_service_is_no_candidate() {
        let directory = tempfile::tempdir().unwrap();
        let sources = UdpSources::new(PortTable::open(directory.path(), 0));
        sources.retain_listeners(&[40_000, 40_001]);
        let key = QueueKey(([127, 0, 0, 1], 40_000).into());
        let candidates = sources.list_candidates(&[40_000, 40_001, 40_002], key, 0);
        assert_eq!(Vec::from_iter(candidates.map(|port| port.number)), [40_002]);
    }
}
