//! The listening sockets of forwards, which can outlast a forward.
//!
//! Invariant: a client whose connection the kernel has completed is accepted, whatever a reload does.
//! A forward's successor shares its socket, and the last owner empties the queue before it closes it.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use trenza_forward::relay::tcp::{self, ClientTable};
use trenza_forward::relay::udp::{self, DatagramSocket};
use trenza_linux::listener::{LISTEN_BACKLOG, bind_tcp_listener};
use trenza_linux::segment_filter::{BlockedSegments, block_segments};

use crate::config::{ForwardConfig, Protocol};

/// The time for a handshake that has begun on the vehicle's LAN to end.
const HANDSHAKE_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub enum Listener {
    Tcp(Arc<SharedTcpListener>),
    Udp(Arc<DatagramSocket>),
}

/// It does not keep the socket open.
#[derive(Clone)]
pub enum WeakListener {
    Tcp(Weak<SharedTcpListener>),
    Udp(Weak<DatagramSocket>),
}

pub struct SharedTcpListener {
    pub socket: TcpListener,
    /// A successor may accept the connection that reuses the port of its predecessor's client.
    pub clients: Arc<Mutex<ClientTable>>,
}

impl Listener {
    /// The address may overlap with those of `replaced`, but with no other socket's.
    pub fn bind(config: &ForwardConfig, replaced: &[Self]) -> Result<Self> {
        // Linux allows an overlap while both sockets have SO_REUSEPORT.
        let set_reuse_port = |is_set| {
            (replaced.iter()).try_for_each(|each| SockRef::from(each).set_reuse_port(is_set))
        };
        let result =
            set_reuse_port(true).and_then(|()| Self::bind_socket(config, !replaced.is_empty()));
        (set_reuse_port(false).and(result))
            .with_context(|| format!("cannot bind {}_listen {}", config.protocol, config.listen))
    }

    fn bind_socket(config: &ForwardConfig, may_overlap: bool) -> io::Result<Self> {
        let socket = match config.protocol {
            Protocol::Tcp => tcp::create_socket(config.listen)?,
            Protocol::Udp => udp::create_socket(config.listen)?,
        };
        if may_overlap {
            socket.set_reuse_port(true)?;
        }
        let listener = match config.protocol {
            Protocol::Tcp => Self::Tcp(Arc::new(SharedTcpListener {
                socket: bind_tcp_listener(socket, config.listen)?,
                clients: Arc::default(),
            })),
            Protocol::Udp => Self::Udp(Arc::new(DatagramSocket::bind(socket, config.listen)?)),
        };
        if may_overlap {
            SockRef::from(&listener).set_reuse_port(false)?;
        }
        Ok(listener)
    }

    pub fn downgrade(&self) -> WeakListener {
        match self {
            Self::Tcp(listener) => WeakListener::Tcp(Arc::downgrade(listener)),
            Self::Udp(socket) => WeakListener::Udp(Arc::downgrade(socket)),
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(listener) => listener.socket.as_fd(),
            Self::Udp(socket) => socket.as_fd(),
        }
    }
}

impl WeakListener {
    pub fn upgrade(&self) -> Option<Listener> {
        match self {
            Self::Tcp(listener) => listener.upgrade().map(Listener::Tcp),
            Self::Udp(socket) => socket.upgrade().map(Listener::Udp),
        }
    }
}

impl SharedTcpListener {
    /// Unless another forward has the socket, closes it and returns the connections in its queue, whose
    /// clients may have written already.
    pub async fn release(self: Arc<Self>) -> Vec<(TcpStream, SocketAddr)> {
        let Some(Ok(listener)) = Arc::into_inner(self).map(|each| each.socket.into_std()) else {
            return Vec::new();
        };
        // No handshake can then end between the last accept and the close. A repeated SYN is refused.
        if block_segments(&listener, BlockedSegments::Syn).is_ok() {
            sleep(HANDSHAKE_DELAY).await;
        }
        let accept = |_| {
            let (stream, client) = listener.accept().ok()?;
            stream.set_nonblocking(true).ok()?;
            Some((TcpStream::from_std(stream).ok()?, client))
        };
        (0..=LISTEN_BACKLOG).map_while(accept).collect()
    }
}
