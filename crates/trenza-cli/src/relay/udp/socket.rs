//! The UDP socket of a forward, or of one flow to a service.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use nix::sys::time::TimeValLike;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::IDLE_TIMEOUT;
use crate::daemon::listener::bind_address;
use crate::relay::TrafficCounters;
use crate::relay::dialer::ServiceDialer;

/// Holds a burst such as a video key frame.
const RECEIVE_BUFFER_LENGTH: usize = 4 << 20;
/// Room for a timestamp, and for both `in_pktinfo` and `in6_pktinfo` on a dual-stack socket.
const CONTROL_BUFFER_LENGTH: usize = 128;
/// A service that refuses datagrams for less time, as in a restart, keeps its flows.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// A shorter wait in the socket is a scheduling delay, and drops nothing under any deadline.
const MIN_EXPIRY_AGE: Duration = Duration::from_secs(1);

thread_local! {
    static PAYLOAD_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; u16::MAX.into()]);
}

/// The two addresses that identify a flow on a listening socket.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Peer {
    pub remote: SocketAddr,
    /// On a wildcard socket, the address that the peer used, from which its replies must come.
    pub local_ip: Option<IpAddr>,
}

pub struct DatagramSocket {
    /// Registered only for reading, because Linux reports a UDP socket as writable after each send.
    socket: AsyncFd<UdpSocket>,
    /// Present if the socket is connected to a service.
    dialer: Option<ServiceDialer>,
    is_obsolete: AtomicBool,
    /// From the first to the latest of the ICMP errors that are under [`IDLE_TIMEOUT`] apart.
    refusal_period: Mutex<Option<Range<Instant>>>,
    /// When a read last found no datagram.
    empty_time: Mutex<Instant>,
}

pub fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let domain = Domain::for_address(address);
    let socket = Socket::new(domain, Type::DGRAM.nonblocking(), None)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_LENGTH)?;
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    Ok(socket)
}

impl DatagramSocket {
    pub fn new(socket: Socket, dialer: Option<ServiceDialer>) -> io::Result<Self> {
        Ok(Self {
            // SAFETY: the socket owns its descriptor, and is never replaced.
            socket: unsafe { AsyncFd::register_with_interest(socket.into(), Interest::READABLE) }?,
            dialer,
            is_obsolete: AtomicBool::new(false),
            refusal_period: Mutex::default(),
            empty_time: Mutex::new(Instant::now()),
        })
    }

    /// Creates a listening socket.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(address)?;
        if address.ip().to_canonical().is_unspecified() {
            setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
            if address.is_ipv6() {
                setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
            }
        }
        bind_address((&socket).into(), address)?;
        Self::new(socket, None)
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.get_ref().local_addr()
    }

    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.socket.get_ref().peer_addr()
    }

    /// Whether the service's address has refused a datagram and a new socket would try another, or
    /// the socket [is refused](Self::is_refused).
    pub fn is_obsolete(&self) -> bool {
        self.is_obsolete.load(Relaxed)
    }

    /// Whether the service has refused datagrams for [`REFUSAL_TIMEOUT`].
    pub fn is_refused(&self) -> bool {
        let period = self.refusal_period.lock().unwrap().clone();
        period.is_some_and(|period| period.end - period.start >= REFUSAL_TIMEOUT)
    }

    /// Receives the next datagram without holding a buffer in the meantime. Those that have waited
    /// in the socket for over `deadline`, as during a pause, are counted as dropped. Cancel-safe.
    pub async fn receive(&self, deadline: Duration, counters: &TrafficCounters) -> (Vec<u8>, Peer) {
        loop {
            let attempt = |_: &_| PAYLOAD_BUFFER.with_borrow_mut(|buffer| self.try_receive(buffer));
            match self.socket.async_io(Interest::READABLE, attempt).await {
                Ok((payload, peer, age)) if age <= deadline.max(MIN_EXPIRY_AGE) => {
                    return (payload, peer);
                }
                Ok(_) => counters.record_dropped_datagrams(1),
                Err(error) => drop(self.handle_icmp_error(&error)),
            }
        }
    }

    fn try_receive(&self, buffer: &mut [u8]) -> io::Result<(Vec<u8>, Peer, Duration)> {
        let (mut slices, mut controls) =
            ([IoSliceMut::new(buffer)], vec![0; CONTROL_BUFFER_LENGTH]);
        let (descriptor, flags) = (self.socket.as_raw_fd(), MsgFlags::empty());
        let message =
            recvmsg(descriptor, &mut slices, Some(&mut controls), flags).inspect_err(|error| {
                if *error == Errno::EAGAIN {
                    *self.empty_time.lock().unwrap() = Instant::now();
                }
            })?;
        // The timestamp is of the wall clock, whose steps show as an age that is impossible.
        let age = (message.cmsgs()?.find_map(find_age))
            .filter(|age| *age <= self.empty_time.lock().unwrap().elapsed());
        let peer = Peer {
            remote: (message.address.and_then(convert_address)).ok_or(ErrorKind::InvalidData)?,
            local_ip: message.cmsgs()?.find_map(find_reply_source),
        };
        let length = message.bytes;
        Ok((buffer[..length].to_vec(), peer, age.unwrap_or_default()))
    }

    /// Sends a datagram, or several of `segment_length`, to `peer` or else to the connected address.
    pub(super) fn try_send(
        &self,
        data: &[u8],
        segment_length: Option<u16>,
        peer: Option<Peer>,
    ) -> io::Result<()> {
        match self.send_message(data, segment_length, peer) {
            // The call has reported an earlier datagram's error instead of sending this one.
            Err(error) if self.handle_icmp_error(&error) => {
                self.send_message(data, segment_length, peer)
            }
            result => result,
        }
    }

    fn send_message(
        &self,
        data: &[u8],
        segment_length: Option<u16>,
        peer: Option<Peer>,
    ) -> io::Result<()> {
        let (ipv4_info, ipv6_info);
        let source = match peer.and_then(|peer| peer.local_ip) {
            None => None,
            Some(IpAddr::V4(ip)) => {
                let s_addr = ip.to_bits().to_be();
                ipv4_info = libc::in_pktinfo {
                    ipi_ifindex: 0,
                    ipi_spec_dst: libc::in_addr { s_addr },
                    ipi_addr: libc::in_addr { s_addr },
                };
                Some(ControlMessage::Ipv4PacketInfo(&ipv4_info))
            }
            Some(IpAddr::V6(ip)) => {
                let s6_addr = ip.octets();
                ipv6_info = libc::in6_pktinfo {
                    ipi6_ifindex: 0,
                    ipi6_addr: libc::in6_addr { s6_addr },
                };
                Some(ControlMessage::Ipv6PacketInfo(&ipv6_info))
            }
        };
        let segments = segment_length.as_ref().map(ControlMessage::UdpGsoSegments);
        let destination = peer.map(|peer| SockaddrStorage::from(peer.remote));
        sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(data)],
            &Vec::from_iter(source.into_iter().chain(segments)),
            MsgFlags::empty(),
            destination.as_ref(),
        )?;
        Ok(())
    }

    /// Returns whether `error` reports an ICMP message about an earlier datagram.
    fn handle_icmp_error(&self, error: &io::Error) -> bool {
        use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
        let is_icmp_error = matches!(
            error.kind(),
            ConnectionRefused | HostUnreachable | NetworkUnreachable
        );
        if is_icmp_error && let (Some(dialer), Ok(address)) = (&self.dialer, self.peer_addr()) {
            self.record_refusal(Instant::now());
            if dialer.demote_address(address) || self.is_refused() {
                self.is_obsolete.store(true, Relaxed);
            }
        }
        is_icmp_error
    }

    fn record_refusal(&self, now: Instant) {
        let mut period = self.refusal_period.lock().unwrap();
        let recent = period
            .take()
            .filter(|period| now - period.end < IDLE_TIMEOUT);
        *period = Some(recent.map_or(now, |period| period.start)..now);
    }
}

impl AsRawFd for DatagramSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let ipv4 = address.as_sockaddr_in().copied().map(SocketAddr::from);
    ipv4.or(address.as_sockaddr_in6().copied().map(SocketAddr::from))
}

fn find_age(control: ControlMessageOwned) -> Option<Duration> {
    let ControlMessageOwned::ScmTimestamp(time) = control else {
        return None;
    };
    let arrival = UNIX_EPOCH + Duration::from_micros(time.num_microseconds().try_into().ok()?);
    arrival.elapsed().ok()
}

fn find_reply_source(control: ControlMessageOwned) -> Option<IpAddr> {
    match control {
        // Unlike `ipi_addr`, this is a local address for a broadcast too (ip(7)).
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => {
            let ip = Ipv6Addr::from(info.ipi6_addr.s6_addr);
            (!ip.is_multicast() && ip.to_ipv4_mapped().is_none()).then_some(ip.into())
        }
        _ => None,
    }
}
