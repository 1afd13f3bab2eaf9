//! A UDP socket that reports how long each packet waited in it, and how many did not fit.

use std::{
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    time::{Duration, UNIX_EPOCH},
};

use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt,
};

/// The kernel caps this at `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
/// Bounds the effect of a step of the wall clock, which the kernel's timestamps use.
const MAX_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) enum Role {
    /// Receives from clients for the server at `target`.
    Listener { target: SocketAddr },
    /// Represents an external address of the model.
    External {
        address: SocketAddr,
        last_send_time: Duration,
    },
}

#[derive(Debug)]
pub(super) struct Socket {
    pub udp: UdpSocket,
    pub role: Role,
    /// The kernel's wrapping count of packets dropped at the full receive buffer.
    overflow_total: u32,
}

pub(super) struct Received {
    pub length: usize,
    pub source: SocketAddr,
    /// The time since the kernel received the packet.
    pub wait: Duration,
    /// The packets dropped since the previous one.
    pub overflow_count: u32,
}

impl Socket {
    pub fn bind(address: SocketAddr, role: Role) -> io::Result<Self> {
        let udp = UdpSocket::bind(address)?;
        udp.set_nonblocking(true)?;
        setsockopt(&udp, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES)?;
        setsockopt(&udp, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&udp, sockopt::RxqOvfl, &1)?;
        Ok(Self {
            udp,
            role,
            overflow_total: 0,
        })
    }

    /// The next packet, if there is one.
    pub fn receive(&mut self, buffer: &mut [u8]) -> Option<Received> {
        let (mut slices, mut control) = (
            [IoSliceMut::new(buffer)],
            nix::cmsg_space!(nix::sys::time::TimeSpec, u32),
        );
        let message = recvmsg::<SockaddrStorage>(
            self.udp.as_raw_fd(),
            &mut slices,
            Some(&mut control),
            MsgFlags::empty(),
        )
        .ok()?;
        let address = message.address?;
        let ipv4 = address.as_sockaddr_in().map(|&address| address.into());
        let mut received = Received {
            length: message.bytes,
            source: ipv4.or(address.as_sockaddr_in6().map(|&address| address.into()))?,
            wait: Duration::ZERO,
            overflow_count: 0,
        };
        for item in message.cmsgs().ok()? {
            match item {
                ControlMessageOwned::ScmTimestampns(time) => {
                    let wait = (UNIX_EPOCH + Duration::from(time)).elapsed();
                    received.wait = wait.unwrap_or_default().min(MAX_WAIT);
                }
                ControlMessageOwned::RxqOvfl(total) => {
                    received.overflow_count = total.wrapping_sub(self.overflow_total);
                    self.overflow_total = total;
                }
                _ => {}
            }
        }
        Some(received)
    }
}
