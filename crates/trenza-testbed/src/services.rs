//! The TCP services behind the gateways.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};

use anyhow::{Context, Result};

use super::{WAIT_TIMEOUT, wait_for};

/// A service that every gateway offers and every agent forwards; there is one for each class.
#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Service {
    /// Class `realtime`.
    Monitor,
    /// Class `standard`.
    Records,
    /// Class `video`.
    Camera,
    /// Class `bulk`.
    Archive,
}

impl Service {
    /// Every service.
    pub const ALL: [Self; 4] = [Self::Monitor, Self::Records, Self::Camera, Self::Archive];

    /// The name in the configurations.
    pub fn name(self) -> &'static str {
        self.into()
    }

    pub(super) fn class(self) -> &'static str {
        match self {
            Self::Monitor => "realtime",
            Self::Records => "standard",
            Self::Camera => "video",
            Self::Archive => "bulk",
        }
    }
}

/// Both ends of a forwarded TCP connection. Reads and writes time out after [`WAIT_TIMEOUT`].
#[derive(Debug)]
pub struct Connection {
    /// The application's socket on the vehicle.
    pub client: TcpStream,
    /// The service's socket.
    pub server: TcpStream,
    /// The gateway that carries the connection, or in a testbed with connectors, the connector.
    pub gateway_index: usize,
}

/// One listener for each gateway and service, which shows the gateway that a connection took.
#[derive(Debug)]
pub(super) struct Listeners(Vec<Vec<TcpListener>>);

impl Listeners {
    pub fn bind(ip: Ipv4Addr, gateway_count: usize) -> Result<Self> {
        let bind_listener = |_| {
            let listener = TcpListener::bind((ip, 0))?;
            listener.set_nonblocking(true)?;
            Ok(listener)
        };
        let gateways =
            (0..gateway_count).map(|_| Service::ALL.into_iter().map(bind_listener).collect());
        gateways.collect::<Result<_>>().map(Self)
    }

    pub fn get_address(&self, gateway_index: usize, service: Service) -> Result<SocketAddr> {
        Ok(self.0[gateway_index][service as usize].local_addr()?)
    }

    /// Accepts connections until one delivers a token written to `client`, and closes the others.
    pub fn find_peer(&self, mut client: TcpStream, service: Service) -> Result<Connection> {
        let token: [u8; 8] = rand::random();
        client.write_all(&token)?;
        let (server, gateway_index) = wait_for("the service to accept a connection", || {
            if let Some(error) = client.take_error()? {
                return Err(error).context("the agent failed the connection");
            }
            let Some((mut server, gateway_index)) = self.accept(service)? else {
                return Ok(None);
            };
            let mut received = [0; 8];
            let is_peer = server.read_exact(&mut received).is_ok() && received == token;
            Ok(is_peer.then_some((server, gateway_index)))
        })?;
        Ok(Connection {
            client,
            server,
            gateway_index,
        })
    }

    pub fn accept(&self, service: Service) -> Result<Option<(TcpStream, usize)>> {
        for (gateway_index, listeners) in self.0.iter().enumerate() {
            match listeners[service as usize].accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Ok(Some((configure_stream(result?.0)?, gateway_index))),
            }
        }
        Ok(None)
    }
}

pub(super) fn configure_stream(stream: TcpStream) -> Result<TcpStream> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(WAIT_TIMEOUT))?;
    stream.set_write_timeout(Some(WAIT_TIMEOUT))?;
    Ok(stream)
}
