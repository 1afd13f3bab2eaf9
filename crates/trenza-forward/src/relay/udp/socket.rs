//! The UDP socket of a forward, or of one flow to a service.

use std::cell::RefCell;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use nix::sys::time::TimeValLike;
use socket2::{Domain, Socket, Type};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Ready};
use trenza_linux::listener::bind_address;
use trenza_linux::socket::register_for_reading;

use super::MIN_EXPIRY_AGE;
use super::neighbours::AbsentHosts;
use crate::relay::{TrafficCounters, read_boot_time};

/// Holds a burst such as a video key frame.
const RECEIVE_BUFFER_LENGTH: usize = 4 << 20;
/// Datagrams for a device that has left wait for ARP, and each such device then takes up to
/// `unres_qlen_bytes` (208 KiB) of the send buffer that all sources of a forward share.
const FORWARD_SEND_BUFFER_LENGTH: usize = 8 << 20;
/// Room for a timestamp, and for an error or both `in_pktinfo` and `in6_pktinfo`.
const CONTROL_BUFFER_LENGTH: usize = 128;
/// The ICMPv6 type and code of "fragment reassembly time exceeded" (RFC 4443 section 3.3).
const REASSEMBLY_TIMEOUT: (u8, u8) = (3, 1);

thread_local! {
    static PAYLOAD_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; u16::MAX.into()]);
}

/// The two addresses that identify a flow on a listening socket.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Peer {
    pub remote: SocketAddr,
    /// On a wildcard socket, the address that the peer used, from which its replies must come.
    pub local: Option<LocalAddress>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct LocalAddress {
    ip: IpAddr,
    /// The interface of a link-local IPv6 address, without which Linux refuses it as a source
    /// (`ip6_datagram_send_ctl`). It is 0 for others, whose replies follow the routing table.
    interface_index: u32,
}

pub struct DatagramSocket {
    /// Registered only for reading, because Linux reports a UDP socket as writable after each send.
    socket: AsyncFd<UdpSocket>,
    /// When a read last found no datagram, since boot.
    empty_time: Mutex<Duration>,
    absent_hosts: Mutex<AbsentHosts>,
}

pub fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let domain = Domain::for_address(address);
    let socket = Socket::new(domain, Type::DGRAM.nonblocking(), None)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_LENGTH)?;
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    Ok(socket)
}

impl DatagramSocket {
    fn new(socket: Socket) -> io::Result<Self> {
        Ok(Self {
            socket: register_for_reading(socket.into())?,
            empty_time: Mutex::new(read_boot_time()),
            absent_hosts: Mutex::default(),
        })
    }

    /// Without `IP_RECVERR`, Linux would not report an unreachable host or network (`udp_err`).
    pub(super) fn from_connected(socket: Socket) -> io::Result<Self> {
        setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
        if socket.domain()? == Domain::IPV6 {
            setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
        }
        Self::new(socket)
    }

    /// Makes a listening socket of the result of [`create_socket`].
    pub fn bind(socket: Socket, address: SocketAddr) -> io::Result<Self> {
        socket.set_send_buffer_size(FORWARD_SEND_BUFFER_LENGTH)?;
        if address.ip().to_canonical().is_unspecified() {
            setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
            if address.is_ipv6() {
                setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?;
            }
        }
        bind_address((&socket).into(), address)?;
        Self::new(socket)
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.get_ref().local_addr()
    }

    /// Receives the next datagram without holding a buffer in the meantime. Those that have waited
    /// in the socket for over `deadline`, as during a pause, are counted as dropped. Cancel-safe.
    pub async fn receive(
        &self,
        deadline: Duration,
        counters: &TrafficCounters,
    ) -> io::Result<(Vec<u8>, Peer)> {
        loop {
            let attempt = |_: &_| PAYLOAD_BUFFER.with_borrow_mut(|buffer| self.try_receive(buffer));
            let (payload, peer, age) = self.socket.async_io(Interest::READABLE, attempt).await?;
            if age <= deadline.max(MIN_EXPIRY_AGE) {
                return Ok((payload, peer));
            }
            counters.record_dropped_datagrams(1);
        }
    }

    /// Waits until an ICMP error may be queued, which does not make the socket readable. Cancel-safe.
    pub(super) async fn wait_for_error(&self) -> io::Result<()> {
        let mut guard = self.socket.ready(Interest::ERROR).await?;
        guard.clear_ready_matching(Ready::ERROR);
        self.socket.get_ref().take_error().map(drop)
    }

    /// Empties the error queue, which counts against the receive buffer. Leaves out the reports of
    /// lost fragments, which come from a host that is reachable but have the code of one that is not.
    pub(super) fn take_errors(&self) -> Vec<io::Error> {
        let (mut errors, mut controls) = (Vec::new(), [0; CONTROL_BUFFER_LENGTH]);
        let (descriptor, flags) = (self.as_raw_fd(), MsgFlags::MSG_ERRQUEUE);
        while let Ok(message) = recvmsg::<()>(descriptor, &mut [], Some(&mut controls), flags) {
            errors.extend(message.cmsgs().into_iter().flatten().find_map(find_error));
        }
        errors
    }

    fn try_receive(&self, buffer: &mut [u8]) -> io::Result<(Vec<u8>, Peer, Duration)> {
        let (mut slices, mut controls) =
            ([IoSliceMut::new(buffer)], vec![0; CONTROL_BUFFER_LENGTH]);
        let (descriptor, flags) = (self.socket.as_raw_fd(), MsgFlags::empty());
        let message =
            recvmsg(descriptor, &mut slices, Some(&mut controls), flags).inspect_err(|error| {
                if *error == Errno::EAGAIN {
                    *self.empty_time.lock().unwrap() = read_boot_time();
                }
            })?;
        // The timestamp is of the wall clock, whose steps show as an age that is impossible.
        let age = (message.cmsgs()?.find_map(find_age))
            .filter(|age| *age <= read_boot_time() - *self.empty_time.lock().unwrap());
        let peer = Peer {
            remote: (message.address.and_then(convert_address)).ok_or(ErrorKind::InvalidData)?,
            local: message.cmsgs()?.find_map(find_reply_source),
        };
        let length = message.bytes;
        Ok((buffer[..length].to_vec(), peer, age.unwrap_or_default()))
    }

    /// Sends a datagram, or several of `segment_length`, to a source of a forward.
    pub(super) fn try_send(
        &self,
        data: &[u8],
        segment_length: Option<u16>,
        peer: Peer,
    ) -> io::Result<()> {
        if (self.absent_hosts.lock().unwrap())
            .is_host_absent(self.socket.get_ref(), peer.remote.ip())
        {
            return Err(ErrorKind::HostUnreachable.into());
        }
        self.try_send_to(data, segment_length, peer.remote, peer.local)
    }

    pub(super) fn try_send_to(
        &self,
        data: &[u8],
        segment_length: Option<u16>,
        destination: SocketAddr,
        local: Option<LocalAddress>,
    ) -> io::Result<()> {
        let (ipv4_info, ipv6_info);
        let source = match local.map(|local| local.ip) {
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
                    ipi6_ifindex: local.map_or(0, |local| local.interface_index),
                    ipi6_addr: libc::in6_addr { s6_addr },
                };
                Some(ControlMessage::Ipv6PacketInfo(&ipv6_info))
            }
        };
        let segments = segment_length.as_ref().map(ControlMessage::UdpGsoSegments);
        sendmsg(
            self.socket.as_raw_fd(),
            &[IoSlice::new(data)],
            &Vec::from_iter(source.into_iter().chain(segments)),
            MsgFlags::empty(),
            Some(&SockaddrStorage::from(destination)),
        )?;
        Ok(())
    }
}

impl AsFd for DatagramSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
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

fn find_error(control: ControlMessageOwned) -> Option<io::Error> {
    let (ControlMessageOwned::Ipv4RecvErr(error, _) | ControlMessageOwned::Ipv6RecvErr(error, _)) =
        control
    else {
        return None;
    };
    let is_lost_fragment = error.ee_origin == libc::SO_EE_ORIGIN_ICMP6
        && (error.ee_type, error.ee_code) == REASSEMBLY_TIMEOUT;
    (!is_lost_fragment).then(|| io::Error::from_raw_os_error(error.ee_errno as i32))
}

fn find_reply_source(control: ControlMessageOwned) -> Option<LocalAddress> {
    match control {
        // Unlike `ipi_addr`, this is a local address for a broadcast too (ip(7)).
        ControlMessageOwned::Ipv4PacketInfo(info) => Some(LocalAddress {
            ip: info.ipi_spec_dst.s_addr.to_ne_bytes().into(),
            interface_index: 0,
        }),
        ControlMessageOwned::Ipv6PacketInfo(info) => {
            let ip = Ipv6Addr::from(info.ipi6_addr.s6_addr);
            (!ip.is_multicast() && ip.to_ipv4_mapped().is_none()).then_some(LocalAddress {
                ip: ip.into(),
                interface_index: if ip.is_unicast_link_local() {
                    info.ipi6_ifindex
                } else {
                    0
                },
            })
        }
        _ => None,
    }
}
