//! Passes a relay's socket to the program that replaces this one in the same process.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trenza::resumable::StreamSnapshot;
use trenza_wire::values::{Name, Protocol};

use super::{Origin, Service, ServiceAddress, ServiceConfig, Services};
use crate::relay::stream::{ByteReceiver, ByteSender};
use crate::relay::tcp::{ProgramSocket, TcpSnapshot};
use crate::relay::udp::{ServiceSocket, UdpSnapshot};

/// One stream's socket to its service.
pub enum RelaySocket {
    Tcp(Arc<ProgramSocket>),
    Udp(Arc<ServiceSocket>),
}

/// What the kernel does not keep of a [`RelaySocket`]. A change needs a new version of its format.
#[derive(Debug, Deserialize, Serialize)]
pub enum SocketSnapshot {
    Tcp(TcpSnapshot),
    Udp(UdpSnapshot),
}

impl RelaySocket {
    /// Also moves the bytes that the relay holds into `stream`. The relay's task must not be running.
    pub fn take_snapshot(&self, stream: &mut StreamSnapshot) -> Result<(RawFd, SocketSnapshot)> {
        Ok(match self {
            Self::Tcp(socket) => {
                let snapshot = socket.take_snapshot(stream);
                // Bytes that only the task has would leave a silent gap in the restored stream.
                let (length, read_length) = (stream.find_written_offset(), snapshot.read_length);
                ensure!(
                    length.is_none_or(|length| length == read_length),
                    "stream {} has {length:?} of the {read_length} bytes of its socket",
                    stream.id()
                );
                (socket.as_raw_fd(), SocketSnapshot::Tcp(snapshot))
            }
            Self::Udp(socket) => (
                socket.as_raw_fd(),
                SocketSnapshot::Udp(socket.take_snapshot(stream)),
            ),
        })
    }
}

impl Services {
    /// Registers an inherited socket of the service `name` with the current runtime. As after a
    /// reload, it continues even if the list no longer has that service.
    pub fn restore_socket(
        &self,
        name: &Name,
        origin: &Origin,
        descriptor: OwnedFd,
        snapshot: SocketSnapshot,
    ) -> Result<(Arc<Service>, RelaySocket)> {
        let (protocol, address) = match &snapshot {
            SocketSnapshot::Tcp(snapshot) => (Protocol::Tcp, snapshot.address),
            SocketSnapshot::Udp(snapshot) => (Protocol::Udp, snapshot.address),
        };
        let service = match self.find(name, protocol) {
            Ok(service) => service,
            Err(_) => self.create_service(
                &ServiceConfig {
                    name: name.clone(),
                    protocol,
                    address: ServiceAddress::Network(address.to_string().try_into()?),
                    reply_timeout: None,
                    proxy_protocol: false,
                    source_addresses: Vec::new(),
                    health_check: None,
                },
                None,
            ),
        };
        let socket = match snapshot {
            SocketSnapshot::Tcp(snapshot) => RelaySocket::Tcp(ProgramSocket::restore(
                descriptor,
                &snapshot,
                &service.counters,
            )?),
            SocketSnapshot::Udp(snapshot) => {
                let (name, build_header) =
                    (&origin.vehicle.name, service.create_header_builder(origin));
                let socket = ServiceSocket::restore(
                    &service.dialer,
                    name,
                    build_header,
                    descriptor,
                    snapshot,
                );
                RelaySocket::Udp(Arc::new(socket?))
            }
        };
        Ok((service, socket))
    }
}

impl Service {
    /// Like [`relay_tcp`](Self::relay_tcp), on a restored socket.
    pub async fn resume_tcp(
        &self,
        origin: &Origin,
        socket: &Arc<ProgramSocket>,
        send: &mut impl ByteSender,
        receive: &mut impl ByteReceiver,
    ) -> Result<()> {
        // The limit's code would tell the agent that the service has got no byte.
        let _permit = origin.vehicle.reserve_socket(origin.class).ok();
        let record = self.counters.start_record();
        let slot = socket
            .find_unconfirmed_peer()
            .map(|address| self.dialer.create_slot(address));
        record.finish(self.relay_socket(origin, socket, slot, send, receive).await)
    }
}
