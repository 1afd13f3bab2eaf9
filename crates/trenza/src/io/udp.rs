//! The back end that needs no privileges: a UDP socket with batching and segmentation offload.
//!
//! Only an option that decides which datagrams a socket may send or receive can make it fail to open.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

use libc::c_int;
use socket2::{Domain, SockRef, Socket, Type};

use super::system::{Headers, attach_group_filter, set_option};
use super::{DatagramIo, ReceiveBatch, SendBatch};

/// What Linux charges to a socket's buffer for a full-size packet.
const PACKET_BUFFER_SIZE: usize = 2304;

/// How to open a [`UdpIo`].
#[derive(Clone, Debug)]
pub struct SocketOptions {
    /// The only network interface to use (`SO_BINDTODEVICE`).
    pub device: Option<String>,
    /// Whether to share the port with other sockets (`SO_REUSEPORT`).
    pub reuse_port: bool,
    /// Bytes of kernel buffer in each direction. Without `CAP_NET_ADMIN`, the kernel caps it at
    /// `net.core.rmem_max` and `net.core.wmem_max`.
    pub buffer_size: usize,
}

impl Default for SocketOptions {
    fn default() -> Self {
        Self {
            device: None,
            reuse_port: false,
            buffer_size: 8 << 20,
        }
    }
}

/// A non-blocking UDP socket that never fragments.
///
/// Bound to a wildcard address, it reports each datagram's destination and sends from any local
/// address; `[::]` serves IPv4 too.
pub struct UdpIo {
    socket: UdpSocket,
    local_address: SocketAddr,
    headers: Headers,
    segmentation_failed: bool,
}

impl UdpIo {
    /// Opens a socket on `address`.
    pub fn bind(address: SocketAddr, options: &SocketOptions) -> io::Result<Self> {
        let socket = Socket::new(
            Domain::for_address(address),
            Type::DGRAM.nonblocking(),
            None,
        )?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        set_optional_options(&socket, address, options);
        if let Some(device) = &options.device {
            socket.bind_device(Some(device.as_bytes()))?;
        }
        if options.reuse_port {
            socket.set_reuse_port(true)?;
        }
        socket.bind(&address.into())?;
        Self::from_socket(socket.into())
    }

    fn from_socket(socket: UdpSocket) -> io::Result<Self> {
        // A kernel without `UDP_SEGMENT` ignores the control message, and sends one long datagram.
        let segmentation = set_option(socket.as_fd(), libc::SOL_UDP, libc::UDP_SEGMENT, 0);
        Ok(Self {
            local_address: socket.local_addr()?,
            socket,
            headers: Headers::default(),
            segmentation_failed: segmentation.is_err(),
        })
    }

    /// Opens `socket_count` sockets on one address. The classic BPF program `filter` reads each
    /// datagram's payload and returns the index of the socket that receives it. If the kernel
    /// refuses the filter or `SO_REUSEPORT`, any of the sockets may receive any datagram.
    pub fn bind_group(
        address: SocketAddr,
        socket_count: usize,
        filter: &mut [libc::sock_filter],
    ) -> io::Result<Vec<Self>> {
        Self::open_group(address, Vec::new(), socket_count, filter)
    }

    /// Like [`bind_group`](Self::bind_group), but begins with the `inherited` sockets of an earlier group.
    pub(crate) fn open_group(
        address: SocketAddr,
        mut inherited: Vec<std::os::fd::OwnedFd>,
        socket_count: usize,
        filter: &mut [libc::sock_filter],
    ) -> io::Result<Vec<Self>> {
        // Linux fills a closed socket's index with the last one, so the others keep theirs.
        inherited.truncate(socket_count);
        let adopt = |descriptor: std::os::fd::OwnedFd| Self::from_socket(descriptor.into());
        let mut sockets = inherited
            .into_iter()
            .map(adopt)
            .collect::<io::Result<Vec<_>>>()?;
        if sockets.is_empty() {
            // The first socket binds exclusively, so that it cannot join another process's group.
            sockets.push(Self::bind(address, &SocketOptions::default())?);
        }
        if socket_count > 1 {
            let reuse_port = SockRef::from(&sockets[0]).set_reuse_port(true);
            let options = SocketOptions {
                reuse_port: true,
                ..SocketOptions::default()
            };
            for _ in sockets.len()..socket_count {
                sockets.push(match reuse_port {
                    Ok(()) => Self::bind(sockets[0].local_address, &options)?,
                    Err(_) => Self::from_socket(sockets[0].socket.try_clone()?)?,
                });
            }
            if let Err(error) =
                reuse_port.and_then(|()| attach_group_filter(sockets[0].as_fd(), filter))
            {
                tracing::warn!(%error, "the kernel cannot steer datagrams to their sockets");
            }
        }
        for socket in &sockets {
            for name in [libc::SO_TIMESTAMPNS, libc::SO_RXQ_OVFL] {
                try_set_option(socket.as_fd(), libc::SOL_SOCKET, name, 1);
            }
        }
        Ok(sockets)
    }

    /// The bound address, with the port that the kernel chose.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// The full-size packets that the receive buffer holds.
    pub(super) fn get_packet_capacity(&self) -> usize {
        SockRef::from(self).recv_buffer_size().unwrap_or(0) / PACKET_BUFFER_SIZE
    }

    fn bound_ip(&self) -> Option<IpAddr> {
        Some(self.local_address.ip().to_canonical()).filter(|ip| !ip.is_unspecified())
    }

    /// Receives into the free slots of `batch`.
    pub(super) fn append_messages(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        self.headers
            .receive_messages(self.socket.as_fd(), self.bound_ip(), batch)
    }

    /// Changes `batch` so that the next attempt does not fail in the same way.
    pub(super) fn handle_send_error(&mut self, error: &io::Error, batch: &mut SendBatch) {
        let message = batch.messages[0];
        tracing::debug!(remote = %message.addresses.remote, %error, "cannot send a message");
        match error.raw_os_error() {
            // The interface cannot segment.
            Some(libc::EIO) if message.is_segmented() => {
                self.segmentation_failed = true;
                batch.split_segments();
            }
            // This message cannot be segmented, but some of its datagrams may pass.
            Some(libc::EINVAL | libc::EMSGSIZE) if message.is_segmented() => batch.split_segments(),
            _ => drop(batch.messages.pop_front()),
        }
    }
}

/// Returns whether the kernel has accepted the option.
fn try_set_option(socket: BorrowedFd, level: c_int, name: c_int, value: c_int) -> bool {
    set_option(socket, level, name, value)
        .inspect_err(|error| tracing::debug!(level, name, %error, "cannot set a socket option"))
        .is_ok()
}

/// Sets the options without which the socket still carries datagrams.
fn set_optional_options(socket: &Socket, address: SocketAddr, options: &SocketOptions) {
    let try_set = |level, name, value| try_set_option(socket.as_fd(), level, name, value);
    let is_wildcard = address.ip().is_unspecified().into();
    // PROBE sets don't-fragment and ignores ICMP, which RFC 8899's discovery does not need.
    try_set(libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE);
    if address.is_ipv4() {
        try_set(libc::SOL_IP, libc::IP_PKTINFO, is_wildcard);
    } else {
        let mode = libc::IPV6_PMTUDISC_PROBE;
        try_set(libc::SOL_IPV6, libc::IPV6_MTU_DISCOVER, mode);
        try_set(libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, is_wildcard);
    }
    try_set(libc::SOL_UDP, libc::UDP_GRO, 1);
    let size = options.buffer_size.try_into().unwrap_or(i32::MAX);
    for (forced, capped) in [
        (libc::SO_RCVBUFFORCE, libc::SO_RCVBUF),
        (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF),
    ] {
        if !try_set(libc::SOL_SOCKET, forced, size) {
            try_set(libc::SOL_SOCKET, capped, size);
        }
    }
}

impl DatagramIo for UdpIo {
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        batch.prepare_receive();
        self.append_messages(batch)
    }

    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        if self.segmentation_failed {
            batch.split_segments();
        }
        while !batch.is_empty() {
            match self
                .headers
                .send_messages(self.socket.as_fd(), self.bound_ip(), batch)
            {
                Ok(count) => drop(batch.messages.drain(..count)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Err(error),
                Err(error) => self.handle_send_error(&error, batch),
            }
        }
        Ok(())
    }
}

impl AsFd for UdpIo {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for UdpIo {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}
