//! The socket of one flow to a service. It moves between the service's addresses inside the flow,
//! so the flow's streams and numbering continue.

mod snapshot;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use trenza_linux::peer_socket::SentDatagrams;
use trenza_wire::protocol::Refusal;

pub use self::snapshot::UdpSnapshot;
use super::ports::UdpSource;
use super::resumable::Datagram;
use super::{DatagramSocket, Peer};
use crate::relay::TrafficCounters;
use crate::relay::dialer::{Destinations, PortLease, ServiceDialer, SocketHistory, Verdict};

/// Linux sends a host one port unreachable a second (`icmp_ratelimit`).
const REFUSED_ERROR_INTERVAL: Duration = Duration::from_secs(2);
/// An unanswered ARP or neighbor solicitation takes 3 s to fail.
const UNREACHABLE_ERROR_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the bytes to put before each payload for a destination.
pub type HeaderBuilder = Box<dyn Fn(SocketAddr) -> Result<Vec<u8>> + Send + Sync>;

pub struct ServiceSocket {
    dialer: ServiceDialer,
    vehicle_name: String,
    build_header: HeaderBuilder,
    current: watch::Sender<Arc<ConnectedSocket>>,
    /// Cancelled once the flow has met the refusal of every address.
    refusal: CancellationToken,
    /// Locked during each send, so that it omits no datagram that has arrived.
    sent: Mutex<SentDatagrams>,
    /// While the flow's task waits, the datagrams that it has read from its stream and not sent.
    pub(super) held_datagrams: Mutex<VecDeque<Datagram>>,
}

struct ConnectedSocket {
    /// Dropped before `socket`.
    port: PortLease,
    socket: DatagramSocket,
    /// The service's address as the kernel uses it.
    address: SocketAddr,
    header: Arc<[u8]>,
    destinations: Arc<Destinations>,
    history: Mutex<SocketHistory>,
}

impl ServiceSocket {
    pub async fn connect(
        dialer: &ServiceDialer,
        vehicle_name: &str,
        build_header: HeaderBuilder,
    ) -> io::Result<Self> {
        let socket = ConnectedSocket::connect(dialer, vehicle_name, &build_header).await?;
        Ok(Self::new(dialer, vehicle_name, build_header, socket))
    }

    fn new(
        dialer: &ServiceDialer,
        vehicle_name: &str,
        build_header: HeaderBuilder,
        socket: ConnectedSocket,
    ) -> Self {
        Self {
            dialer: dialer.clone(),
            vehicle_name: vehicle_name.to_owned(),
            build_header,
            current: watch::Sender::new(Arc::new(socket)),
            refusal: CancellationToken::new(),
            sent: Mutex::default(),
            held_datagrams: Mutex::default(),
        }
    }

    /// Whether the flow has to fail, because the service refuses datagrams at every address.
    pub fn is_refused(&self) -> bool {
        self.refusal.is_cancelled()
    }

    /// Waits until the socket [is refused](Self::is_refused), which needs no further send.
    pub async fn wait_for_refusal(&self) -> anyhow::Error {
        self.refusal.cancelled().await;
        Refusal::ServiceUnreachable.into()
    }

    /// The socket's and the service's address, unless the flow has sent nothing for `idle_timeout`.
    pub fn get_active_addresses(&self, idle_timeout: Duration) -> Option<[SocketAddr; 2]> {
        let current = self.current.borrow();
        let history = current.history.lock().unwrap();
        history
            .get_last_send()
            .filter(|time| time.elapsed() < idle_timeout)?;
        Some([current.socket.local_addr().ok()?, history.address])
    }

    /// What the flow has sent since the previous call.
    pub fn take_sent_datagrams(&self) -> SentDatagrams {
        std::mem::take(&mut self.sent.lock().unwrap())
    }

    /// Like [`DatagramSocket::receive`], and records the ICMP errors that arrive meanwhile.
    pub async fn receive(&self, deadline: Duration, counters: &TrafficCounters) -> Vec<u8> {
        let mut sockets = self.current.subscribe();
        loop {
            let current = Arc::clone(&sockets.borrow_and_update());
            let result = tokio::select! {
                biased;
                result = current.socket.receive(deadline, counters) => result.ok(),
                _ = current.socket.wait_for_error() => None,
                _ = sockets.changed() => continue,
            };
            match result {
                Some((_, Peer { remote, .. })) if remote.ip() != current.address.ip() => {
                    // It has arrived before the socket was connected.
                }
                Some((_, Peer { remote, .. })) if remote.port() != current.address.port() => {
                    self.dialer
                        .record_foreign_reply(current.address, remote, counters);
                }
                Some((payload, _)) => {
                    let mut history = current.history.lock().unwrap();
                    (current.destinations).record_reply(Instant::now(), &mut history);
                    if current.port.accepts_replies() {
                        return payload;
                    }
                    self.dialer.record_withheld_reply(current.address, counters);
                }
                None => self.record_queued_errors(&current),
            }
        }
    }

    /// The header for the next datagrams, or `None` if [`replace_socket`](Self::replace_socket)
    /// must precede them.
    pub(super) fn prepare_send(&self) -> Option<Arc<[u8]>> {
        let current = self.current.borrow();
        let (history, now) = (current.history.lock().unwrap(), Instant::now());
        match current.destinations.judge_socket(now, &history) {
            Verdict::Stay => return Some(Arc::clone(&current.header)),
            Verdict::Move => {}
            Verdict::Fail => self.refusal.cancel(),
        }
        None
    }

    /// Moves to the service's best address, if a socket to it can be opened. Cancel-safe.
    pub(super) async fn replace_socket(&self) -> Result<()> {
        ensure!(!self.is_refused(), Refusal::ServiceUnreachable);
        let next = ConnectedSocket::connect(&self.dialer, &self.vehicle_name, &self.build_header);
        let (next, previous) = (next.await, Arc::clone(&self.current.borrow()));
        let mut history = previous.history.lock().unwrap();
        match next {
            Ok(next) if next.history.lock().unwrap().address != history.address => {
                drop(history);
                self.current.send_replace(Arc::new(next));
            }
            _ => history.record_failed_move(Instant::now()),
        }
        Ok(())
    }

    /// See [`DatagramSocket::try_send`].
    pub(super) fn try_send(&self, data: &[u8], segment_length: Option<u16>) -> io::Result<()> {
        let current = self.current.borrow();
        (current.destinations).record_send(Instant::now(), &mut current.history.lock().unwrap());
        let send = || {
            let mut sent = self.sent.lock().unwrap();
            (current.socket).try_send_to(data, segment_length, current.address, None)?;
            sent.count +=
                segment_length.map_or(1, |length| data.len().div_ceil(length.max(1).into())) as u64;
            sent.payload_bytes += data.len() as u64;
            Ok(())
        };
        match send() {
            // The call may have reported an earlier datagram's error instead of sending this one.
            Err(error) if find_error_interval(&error).is_some() => {
                self.record_queued_errors(&current);
                // An error that recurs is this datagram's own, such as a missing route.
                send().inspect_err(|error| self.record_error(&current, error))
            }
            result => result,
        }
    }

    fn record_queued_errors(&self, socket: &ConnectedSocket) {
        for error in socket.socket.take_errors() {
            self.record_error(socket, &error);
        }
    }

    fn record_error(&self, socket: &ConnectedSocket, error: &io::Error) {
        let address = socket.history.lock().unwrap().address;
        if let Some(interval) = find_error_interval(error)
            && (socket.destinations).record_error(Instant::now(), address, interval)
        {
            self.refusal.cancel();
        }
    }
}

/// Linux sends datagrams for an unspecified address to the socket's own.
fn resolve_unspecified(mut address: SocketAddr, local_address: SocketAddr) -> SocketAddr {
    if address.ip().to_canonical().is_unspecified() {
        address.set_ip(local_address.ip());
    }
    address
}

/// The time within which `error` recurs, if it says that a destination is unreachable.
fn find_error_interval(error: &io::Error) -> Option<Duration> {
    match error.raw_os_error()? {
        libc::ECONNREFUSED => Some(REFUSED_ERROR_INTERVAL),
        libc::EHOSTUNREACH | libc::ENETUNREACH | libc::EHOSTDOWN | libc::EACCES => {
            Some(UNREACHABLE_ERROR_INTERVAL)
        }
        _ => None,
    }
}

impl AsRawFd for ServiceSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.current.borrow().socket.as_raw_fd()
    }
}

impl ConnectedSocket {
    async fn connect(
        dialer: &ServiceDialer,
        vehicle_name: &str,
        build_header: &HeaderBuilder,
    ) -> io::Result<Self> {
        let (socket, address, port) = dialer.connect_udp(vehicle_name).await?;
        let header = build_header(address).map_err(io::Error::other)?.into();
        Self::new(dialer, UdpSource { port, socket }, address, header)
    }

    fn new(
        dialer: &ServiceDialer,
        source: UdpSource,
        address: SocketAddr,
        header: Arc<[u8]>,
    ) -> io::Result<Self> {
        let (port, socket) = (source.port, source.socket);
        let socket = DatagramSocket::from_connected(socket)?;
        (dialer.destinations).update_socket_count(Instant::now(), address, 1);
        Ok(Self {
            address: resolve_unspecified(address, socket.local_addr()?),
            socket,
            header,
            destinations: Arc::clone(&dialer.destinations),
            history: Mutex::new(SocketHistory::new(Instant::now(), address)),
            port,
        })
    }
}

impl Drop for ConnectedSocket {
    fn drop(&mut self) {
        let (Ok(history), now) = (self.history.get_mut(), Instant::now()) else {
            return;
        };
        // The retries of all flows to a stopped service would otherwise use up the ports.
        if self.destinations.may_have_delivered(now, history) {
            self.port.record_activity();
        }
        (self.destinations).update_socket_count(now, history.address, -1);
    }
}
