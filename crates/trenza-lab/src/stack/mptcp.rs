//! The kernel's Multipath TCP as a peer. Each side has a network namespace with a TUN device, whose
//! packets cross the same emulator as the other stacks' datagrams. Needs root and `ip`.

mod device;
mod tunnel;

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Result, bail};
use async_trait::async_trait;
use itertools::iproduct;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Protocol, Socket, Type};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio_util::task::AbortOnDropHandle;
use trenza_proto::Class;

use self::device::create_device;
use self::tunnel::{SERVER, map_to_namespace, run_client_tunnel, run_server_tunnel};
use super::tcp::{Dialer, TcpClient, spawn_acceptor};
use super::{Client, ClientOptions, Server, StreamHandler};
use crate::namespace::{Namespace, run_ip, set_sysctl};

/// The choices that matter for MPTCP.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Settings {
    bbr: bool,
    /// Short retransmission timeouts, and a subflow is stale after one of them.
    fast_recovery: bool,
    /// Little unsent data in the kernel, so that the sender can skip late frames.
    small_send_queue: bool,
}

impl Settings {
    pub fn list_all() -> impl Iterator<Item = Self> {
        iproduct!([false, true], [false, true], [false, true]).map(
            |(bbr, fast_recovery, small_send_queue)| Self {
                bbr,
                fast_recovery,
                small_send_queue,
            },
        )
    }

    /// Configures the calling thread's namespace.
    fn apply(self) -> Result<()> {
        run_ip("mptcp limits set subflows 8")?;
        if self.fast_recovery {
            set_sysctl("ipv4/tcp_rto_min_us", 30_000)?;
            set_sysctl("ipv4/tcp_thin_linear_timeouts", 1)?;
            set_sysctl("mptcp/stale_loss_cnt", 1)?;
        }
        if self.small_send_queue {
            set_sysctl("ipv4/tcp_notsent_lowat", 16 << 10)?;
        }
        Ok(())
    }

    fn create_socket(self, namespace: &Namespace) -> Result<TcpSocket> {
        let socket = namespace.run(|| {
            let socket = Socket::new(
                Domain::IPV4,
                Type::STREAM.nonblocking(),
                Some(Protocol::MPTCP),
            )?;
            socket.set_tcp_congestion(if self.bbr { b"bbr" } else { b"cubic" })?;
            Ok(socket)
        })?;
        Ok(TcpSocket::from_std_stream(socket.into()))
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.bbr { "BBR" } else { "CUBIC" })?;
        formatter.write_str(if self.fast_recovery {
            ", short RTO"
        } else {
            ""
        })?;
        formatter.write_str(if self.small_send_queue {
            ", 16 KiB unsent"
        } else {
            ""
        })
    }
}

struct MptcpServer {
    address: SocketAddr,
    _acceptor: AbortOnDropHandle<()>,
    _tunnel: AbortOnDropHandle<Result<()>>,
}

pub async fn start_server(settings: Settings, handler: StreamHandler) -> Result<Box<dyn Server>> {
    let (namespace, device) = create_device(&[*SERVER.ip()])?;
    namespace.run(|| settings.apply())?;
    let socket = settings.create_socket(&namespace)?;
    socket.bind(SERVER.into())?;
    let outer_socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    Ok(Box::new(MptcpServer {
        address: outer_socket.local_addr()?,
        _acceptor: spawn_acceptor(socket.listen(128)?, handler),
        _tunnel: AbortOnDropHandle::new(tokio::spawn(run_server_tunnel(device, outer_socket))),
    }))
}

impl Server for MptcpServer {
    fn list_addresses(&self) -> Vec<SocketAddr> {
        vec![self.address]
    }
}

struct MptcpDialer {
    settings: Settings,
    namespace: Namespace,
    first_address: Ipv4Addr,
    _tunnel: AbortOnDropHandle<Result<()>>,
}

pub async fn start_client(settings: Settings, options: ClientOptions) -> Result<Box<dyn Client>> {
    let map_address = |address: &IpAddr| match address {
        IpAddr::V4(address) => Ok(map_to_namespace(*address)),
        IpAddr::V6(address) => bail!("link address {address} is not IPv4"),
    };
    let addresses: Vec<_> = options
        .link_addresses
        .iter()
        .map(map_address)
        .collect::<Result<_>>()?;
    let (namespace, device) = create_device(&addresses)?;
    namespace.run(|| {
        settings.apply()?;
        let mut others = addresses[1..].iter();
        others.try_for_each(|address| run_ip(&format!("mptcp endpoint add {address} subflow")))
    })?;
    let tunnel = tokio::spawn(run_client_tunnel(device, options.server));
    let dialer = MptcpDialer {
        settings,
        namespace,
        first_address: addresses[0],
        _tunnel: AbortOnDropHandle::new(tunnel),
    };
    Ok(Box::new(TcpClient(Arc::new(dialer))))
}

#[async_trait]
impl Dialer for MptcpDialer {
    async fn dial(&self, _class: Class) -> Result<TcpStream> {
        let socket = self.settings.create_socket(&self.namespace)?;
        socket.bind((self.first_address, 0).into())?;
        Ok(socket.connect(SERVER.into()).await?)
    }
}
