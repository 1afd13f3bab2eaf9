//! tquic as a peer.

mod driver;

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Instant;

use anyhow::{Context, Result};
use async_trait::async_trait;
use itertools::iproduct;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::sync::{mpsc, oneshot};
use tquic::{Config, TlsConfig};
use trenza_proto::{Class, tls::ALPN};

use self::driver::{OpenRequest, Role, spawn_driver};
use super::credentials::SERVER_NAME;
use super::{Client, ClientOptions, Connection, Pki, Server, Stream, StreamHandler};

const CONTROLLERS: [&str; 4] = ["BBR", "BBR3", "CUBIC", "COPA"];
const SCHEDULERS: [&str; 3] = ["MinRTT", "Redundant", "RoundRobin"];
const STREAM_WINDOW: u64 = 8 << 20;
const PIPE_BYTES: usize = 64 << 10;

/// The choices that matter for tquic.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Settings {
    controller_index: usize,
    scheduler_index: usize,
}

impl Settings {
    pub fn list_all() -> impl Iterator<Item = Self> {
        iproduct!(0..CONTROLLERS.len(), 0..SCHEDULERS.len()).map(
            |(controller_index, scheduler_index)| Self {
                controller_index,
                scheduler_index,
            },
        )
    }

    fn build_config(self, pki: &Pki, name: &str) -> Result<Config> {
        let files = pki.locate_files(name);
        let mut tls = TlsConfig::new()?;
        tls.set_application_protos(vec![ALPN.to_vec()])?;
        tls.set_ca_certs(&files.ca.to_string_lossy())?;
        tls.set_certificate_file(&files.certificate.to_string_lossy())?;
        tls.set_private_key_file(&files.private_key.to_string_lossy())?;
        tls.set_verify(true);

        let mut config = Config::new()?;
        config.set_tls_config(tls);
        config.enable_multipath(true);
        config.set_congestion_control_algorithm(CONTROLLERS[self.controller_index].parse()?);
        config.set_multipath_algorithm(SCHEDULERS[self.scheduler_index].parse()?);
        config.set_active_connection_id_limit(8);
        config.set_max_idle_timeout(300_000);
        config.set_recv_udp_payload_size(1472);
        config.set_send_udp_payload_size(1472);
        config.set_max_stream_window(STREAM_WINDOW);
        config.set_max_connection_window(4 * STREAM_WINDOW);
        config.set_initial_max_stream_data_bidi_local(STREAM_WINDOW);
        config.set_initial_max_stream_data_bidi_remote(STREAM_WINDOW);
        config.set_initial_max_data(4 * STREAM_WINDOW);
        Ok(config)
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let controller = CONTROLLERS[self.controller_index];
        write!(
            formatter,
            "{controller}, {}",
            SCHEDULERS[self.scheduler_index]
        )
    }
}

struct TquicServer {
    address: SocketAddr,
    /// The driver stops when this is dropped.
    _requests: mpsc::UnboundedSender<OpenRequest>,
}

pub fn start_server(
    settings: Settings,
    pki: &Pki,
    handler: StreamHandler,
) -> Result<Box<dyn Server>> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = socket.local_addr()?;
    let pki = pki.clone();
    let build_config = move || settings.build_config(&pki, SERVER_NAME);
    let requests = spawn_driver(build_config, vec![socket], Role::Server(handler));
    Ok(Box::new(TquicServer {
        address,
        _requests: requests,
    }))
}

impl Server for TquicServer {
    fn list_addresses(&self) -> Vec<SocketAddr> {
        vec![self.address]
    }
}

struct TquicClient {
    settings: Settings,
    pki: Pki,
    options: ClientOptions,
}

pub fn start_client(settings: Settings, pki: &Pki, options: ClientOptions) -> Box<dyn Client> {
    Box::new(TquicClient {
        settings,
        pki: pki.clone(),
        options,
    })
}

#[async_trait]
impl Client for TquicClient {
    async fn connect(&self, _class: Class) -> Result<Box<dyn Connection>> {
        let addresses = self.options.link_addresses.iter();
        let sockets = addresses
            .map(|&ip| UdpSocket::bind((ip, 0)))
            .collect::<Result<_, _>>()?;
        let (settings, pki) = (self.settings, self.pki.clone());
        let name = Pki::format_vehicle_name(self.options.vehicle_index);
        let (connected, on_connected) = oneshot::channel();
        let role = Role::Client {
            server: self.options.server,
            connected: Some(connected),
        };
        let requests = spawn_driver(move || settings.build_config(&pki, &name), sockets, role);
        on_connected.await.context("the tquic handshake failed")?;
        Ok(Box::new(TquicConnection { requests }))
    }
}

struct TquicConnection {
    requests: mpsc::UnboundedSender<OpenRequest>,
}

impl TquicConnection {
    fn open_pipe(&self, class: Class, deadline: Option<Instant>) -> Result<Stream> {
        let (application_end, pipe) = tokio::io::duplex(PIPE_BYTES);
        let request = OpenRequest {
            class,
            deadline,
            pipe,
        };
        self.requests
            .send(request)
            .ok()
            .context("the tquic connection is closed")?;
        Ok(Box::new(application_end))
    }
}

#[async_trait]
impl Connection for TquicConnection {
    async fn open_stream(&self, class: Class) -> Result<Stream> {
        self.open_pipe(class, None)
    }

    async fn send_frame(&self, frame: Vec<u8>, deadline: Instant) -> Result<()> {
        let mut pipe = self.open_pipe(Class::Video, Some(deadline))?;
        // At the stream limit the driver drops the pipe, which loses this frame and no later one.
        pipe.write_all(&frame).await.ok();
        Ok(())
    }
}
