//! noq as a peer.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use async_trait::async_trait;
use itertools::iproduct;
use noq::congestion::Bbr3Config;
use noq::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use noq::{Endpoint, FourTuple, PathEvent, PathId, PathStatus, TransportConfig};
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::time::{sleep, timeout_at};
use tokio_stream::StreamExt;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;
use trenza_proto::{Class, tls};

use super::credentials::SERVER_NAME;
use super::{Client, ClientOptions, Connection, Pki, Server, ServerCounts, Stream, StreamHandler};

/// Large enough that flow control limits no case: noq's default is 1.25 MB and does not grow.
const STREAM_WINDOW: u32 = 8 << 20;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const REOPEN_INTERVAL: Duration = Duration::from_millis(500);
const PINGS_PER_PATH_TIMEOUT: u32 = 5;

/// The choices that matter for noq.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Settings {
    bbr: bool,
    /// noq fails over only when a path times out.
    path_timeout_ms: Option<u64>,
    /// Whether links other than the first are backups.
    backup: bool,
}

impl Settings {
    pub fn list_all() -> impl Iterator<Item = Self> {
        iproduct!([false, true], [None, Some(100), Some(250)], [false, true]).map(
            |(bbr, path_timeout_ms, backup)| Self {
                bbr,
                path_timeout_ms,
                backup,
            },
        )
    }

    fn build_transport(self) -> Result<Arc<TransportConfig>> {
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_multipath_paths(8)
            .max_idle_timeout(Some(Duration::from_secs(300).try_into()?))
            .stream_receive_window(STREAM_WINDOW.into())
            .send_window(4 * u64::from(STREAM_WINDOW));
        let mut mtu_discovery = noq::MtuDiscoveryConfig::default();
        mtu_discovery.upper_bound(1472);
        transport.mtu_discovery_config(Some(mtu_discovery));
        if self.path_timeout_ms.is_some() {
            // The timeout is at least three probe timeouts, each of which includes this delay.
            let mut acknowledgments = noq::AckFrequencyConfig::default();
            acknowledgments.max_ack_delay(Some(Duration::from_millis(2)));
            transport.ack_frequency_config(Some(acknowledgments));
        }
        if self.bbr {
            transport.congestion_controller_factory(Arc::new(Bbr3Config::default()));
        }
        Ok(Arc::new(transport))
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.bbr { "BBRv3" } else { "CUBIC" })?;
        if let Some(timeout) = self.path_timeout_ms {
            write!(formatter, ", {timeout} ms path timeout")?;
        }
        formatter.write_str(if self.backup { ", B as backup" } else { "" })
    }
}

fn bind_endpoint(ip: Ipv4Addr, server: Option<noq::ServerConfig>) -> Result<Endpoint> {
    let socket = UdpSocket::bind((ip, 0))?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let runtime = Arc::new(noq::TokioRuntime);
    Ok(Endpoint::new(Default::default(), server, socket, runtime)?)
}

/// Gives each established path its timeout, and pings it. Both peers must: noq's own keep-alive
/// abandons healthy paths that carry data in one direction only.
fn start_pinging(connection: &noq::Connection, timeout_ms: u64) -> AbortOnDropHandle<()> {
    let timeout = Duration::from_millis(timeout_ms);
    let mut events = connection.path_events();
    let connection = connection.clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        let mut paths: Vec<_> = connection.path(PathId::ZERO).into_iter().collect();
        let mut interval = tokio::time::interval(timeout / PINGS_PER_PATH_TIMEOUT);
        loop {
            tokio::select! {
                _ = interval.tick() => paths.retain(|path| path.ping().is_ok()),
                Some(Ok(PathEvent::Established { id, .. })) = events.next() => {
                    paths.extend(connection.path(id));
                    for path in &paths {
                        path.set_max_idle_timeout(Some(timeout)).ok();
                    }
                }
            }
        }
    }))
}

type ConnectionList = Arc<Mutex<Vec<noq::WeakConnectionHandle>>>;

/// An endpoint for each worker, on a thread and a port of its own: that shares no lock between
/// cores, as one endpoint on a multi-threaded runtime would.
struct NoqServer {
    addresses: Vec<SocketAddr>,
    connections: ConnectionList,
    _stop_guard: DropGuard,
}

pub fn start_server(
    settings: Settings,
    pki: &Pki,
    worker_count: usize,
    handler: StreamHandler,
) -> Result<Box<dyn Server>> {
    let tls = tls::build_server_tls(&pki.load_credentials(SERVER_NAME)?, None)?.config;
    let mut config = noq::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    config.transport_config(settings.build_transport()?);
    let (connections, stop) = (ConnectionList::default(), CancellationToken::new());
    let mut addresses = Vec::new();
    for _ in 0..worker_count {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let endpoint = {
            let _context = runtime.enter();
            bind_endpoint(Ipv4Addr::LOCALHOST, Some(config.clone()))?
        };
        addresses.push(endpoint.local_addr()?);
        let serve = accept_connections(endpoint, settings, handler.clone(), connections.clone());
        let serve = stop.clone().run_until_cancelled_owned(serve);
        std::thread::spawn(move || runtime.block_on(serve));
    }
    Ok(Box::new(NoqServer {
        addresses,
        connections,
        _stop_guard: stop.drop_guard(),
    }))
}

async fn accept_connections(
    endpoint: Endpoint,
    settings: Settings,
    handler: StreamHandler,
    connections: ConnectionList,
) {
    while let Some(incoming) = endpoint.accept().await {
        let (handler, connections) = (handler.clone(), connections.clone());
        let Ok(connecting) = incoming.accept() else {
            continue;
        };
        tokio::spawn(async move {
            let Ok(connection) = connecting.await else {
                return;
            };
            connections.lock().unwrap().push(connection.weak_handle());
            let _pinger = settings
                .path_timeout_ms
                .map(|ms| start_pinging(&connection, ms));
            while let Ok((send, receive)) = connection.accept_bi().await {
                handler(Box::new(tokio::io::join(receive, send)));
            }
            // A weak handle keeps the connection's memory allocated.
            let mut connections = connections.lock().unwrap();
            let own = connection.weak_handle();
            if let Some(index) = connections
                .iter()
                .rposition(|weak| weak.is_same_connection(&own))
            {
                connections.swap_remove(index);
            }
        });
    }
}

impl Server for NoqServer {
    fn list_addresses(&self) -> Vec<SocketAddr> {
        self.addresses.clone()
    }

    fn read_counts(&self) -> ServerCounts {
        let connections = self.connections.lock().unwrap();
        let open = connections.iter().filter_map(|weak| weak.upgrade());
        ServerCounts {
            received_datagrams: open
                .map(|connection| connection.stats().udp_rx.datagrams)
                .sum(),
            connection_count: Some(connections.len()),
        }
    }
}

struct NoqClient {
    endpoint: Endpoint,
    settings: Settings,
    options: ClientOptions,
}

pub fn start_client(
    settings: Settings,
    pki: &Pki,
    options: ClientOptions,
) -> Result<Box<dyn Client>> {
    let tls = tls::build_client_tls(
        &pki.load_credentials(&Pki::format_vehicle_name(options.vehicle_index))?,
    )?;
    let mut config = noq::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    config.transport_config(settings.build_transport()?);
    // noq has one socket for all links, and names a path's source address with IP_PKTINFO.
    let endpoint = bind_endpoint(Ipv4Addr::UNSPECIFIED, None)?;
    endpoint.set_default_client_config(config);
    Ok(Box::new(NoqClient {
        endpoint,
        settings,
        options,
    }))
}

#[async_trait]
impl Client for NoqClient {
    async fn connect(&self, _class: Class) -> Result<Box<dyn Connection>> {
        let server = self.options.server;
        let connection = self.endpoint.connect(server, SERVER_NAME)?.await?;
        let pinger = self
            .settings
            .path_timeout_ms
            .map(|ms| start_pinging(&connection, ms));
        let mut tasks = Vec::from_iter(pinger);
        for (index, &address) in self.options.link_addresses.iter().enumerate() {
            let is_backup = self.settings.backup && index > 0;
            let status = if is_backup {
                PathStatus::Backup
            } else {
                PathStatus::Available
            };
            let route = FourTuple::new(server, Some(address));
            let open_path = (index == 0).then_some(PathId::ZERO);
            let task = tokio::spawn(keep_path_open(connection.clone(), route, status, open_path));
            tasks.push(AbortOnDropHandle::new(task));
        }
        Ok(Box::new(NoqConnection {
            connection,
            _tasks: tasks,
        }))
    }
}

/// Opens a path on `route`, and another whenever noq abandons it.
async fn keep_path_open(
    connection: noq::Connection,
    route: FourTuple,
    status: PathStatus,
    mut open_path: Option<PathId>,
) {
    let mut events = connection.path_events();
    loop {
        while let Some(path) = open_path {
            match events.next().await {
                Some(Ok(PathEvent::Abandoned { id, .. })) if id == path => {
                    // Reopening at once on a dead link was measured to delay the failover by 200 ms.
                    sleep(REOPEN_INTERVAL).await;
                    open_path = None;
                }
                Some(_) => {}
                None => return,
            }
        }
        match connection.open_path(route, status).await {
            Ok(path) => open_path = Some(path.id()),
            Err(_) => sleep(REOPEN_INTERVAL).await,
        }
    }
}

struct NoqConnection {
    connection: noq::Connection,
    _tasks: Vec<AbortOnDropHandle<()>>,
}

impl NoqConnection {
    async fn open_halves(&self, class: Class) -> Result<(noq::SendStream, noq::RecvStream)> {
        let (send, receive) = self.connection.open_bi().await?;
        send.set_priority(-(class.index() as i32))?;
        // Frames are sent one after another, not interleaved.
        send.set_incremental(class != Class::Video)?;
        Ok((send, receive))
    }
}

#[async_trait]
impl Connection for NoqConnection {
    async fn open_stream(&self, class: Class) -> Result<Stream> {
        let (send, receive) = self.open_halves(class).await?;
        Ok(Box::new(tokio::io::join(receive, send)))
    }

    async fn send_frame(&self, frame: Vec<u8>, deadline: Instant) -> Result<()> {
        let (mut send, _) = self.open_halves(Class::Video).await?;
        send.write_all(&frame).await?;
        send.finish()?;
        tokio::spawn(async move {
            if timeout_at(deadline.into(), send.stopped()).await.is_err() {
                send.reset(0u32.into()).ok();
            }
        });
        Ok(())
    }
}
