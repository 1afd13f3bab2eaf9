//! The I/O boundary: batches of datagrams, and the back ends that move them.
//!
//! Nothing here blocks or needs a runtime, so an event loop around [`trenza_proto`] can use it too.

mod backend;
mod batch;
mod link_socket;
mod nat64;
pub(crate) mod netlink;
#[allow(unsafe_code)]
mod system;
#[cfg(test)]
mod tests;
mod udp;
#[cfg(feature = "xdp")]
mod xdp;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

pub(crate) use backend::Backend;
pub use batch::{Arrival, MAX_SEGMENTS, ReceiveBatch, SendBatch};
pub(crate) use link_socket::{LinkSocket, LinkSocketHandle};
pub(crate) use nat64::Nat64Prefix;
pub(crate) use system::{register_reader, set_option, try_register_reader};
pub use udp::{SocketOptions, UdpIo};

/// Both ends of a datagram, in canonical form: no IPv4-mapped IPv6 and no flow label.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Addresses {
    /// The destination of a received datagram, or the source of a sent one. `None` lets the kernel
    /// choose the source.
    pub local_ip: Option<IpAddr>,
    /// The peer.
    pub remote: SocketAddr,
}

/// Moves batches of datagrams. Its file descriptor is readable while datagrams wait.
pub trait DatagramIo: AsRawFd {
    /// Replaces the contents of `batch` and returns the number of messages, or `WouldBlock`.
    ///
    /// A batch that is not full means that the queue was drained.
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize>;

    /// Empties `batch`. A message that cannot be delivered is dropped, as the network would drop it.
    ///
    /// The only error is `WouldBlock`, which leaves the unsent messages in `batch`.
    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()>;
}
