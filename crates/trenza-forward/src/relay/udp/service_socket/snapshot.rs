//! What the kernel does not keep of a flow's socket. A change needs a new version of its format.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;

use serde::{Deserialize, Serialize};
use trenza::resumable::StreamSnapshot;

use super::{ConnectedSocket, HeaderBuilder, ServiceSocket};
use crate::relay::dialer::ServiceDialer;

#[derive(Debug, Deserialize, Serialize)]
pub struct UdpSnapshot {
    pub address: SocketAddr,
    /// The serialized form of `address` lacks the interface of a link-local one.
    scope_id: u32,
    /// The PROXY protocol header, which a changed configuration must not alter within a flow.
    header: Vec<u8>,
}

impl ServiceSocket {
    /// Also moves the datagrams that the relay holds into `stream`.
    pub fn take_snapshot(&self, stream: &mut StreamSnapshot) -> UdpSnapshot {
        let (held, current) = (self.held_datagrams.lock().unwrap(), self.current.borrow());
        stream.unread_datagrams(held.iter().map(|datagram| datagram.as_bytes()));
        let address = current.history.lock().unwrap().address;
        UdpSnapshot {
            address,
            scope_id: match address {
                SocketAddr::V4(_) => 0,
                SocketAddr::V6(address) => address.scope_id(),
            },
            header: current.header.to_vec(),
        }
    }

    /// Registers an inherited socket with the current runtime. Its port stays the vehicle's.
    pub fn restore(
        dialer: &ServiceDialer,
        vehicle_name: &str,
        build_header: HeaderBuilder,
        descriptor: OwnedFd,
        mut snapshot: UdpSnapshot,
    ) -> io::Result<Self> {
        if let SocketAddr::V6(address) = &mut snapshot.address {
            address.set_scope_id(snapshot.scope_id);
        }
        let (sources, port) = (dialer.udp_sources(), snapshot.address.port());
        let source = sources.adopt_source(vehicle_name, descriptor.into(), port)?;
        let socket =
            ConnectedSocket::new(dialer, source, snapshot.address, snapshot.header.into())?;
        Ok(Self::new(dialer, vehicle_name, build_header, socket))
    }
}
