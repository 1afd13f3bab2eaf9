//! Trenza as unmodified programs use it: TCP and UDP through `trenza agent` and `trenza gateway`.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio_util::task::AbortOnDropHandle;
use trenza_proto::Class;
use trenza_testbed::Node;

use super::credentials::SERVER_NAME;
use super::tcp::{Dialer, TcpClient, spawn_acceptor};
use super::{Client, ClientOptions, FRAME_DEADLINE, Pki, Server, StreamHandler};

const CLASS_NAMES: [&str; 4] = ["realtime", "standard", "video", "bulk"];
/// These ports are below the ephemeral range, on an IP address that only this process uses.
const GATEWAY_PORT: u16 = 14_433;
const FIRST_FORWARD_PORT: u16 = 14_500;

/// An address in 127.64.0.0/10 made of the process ID, which has at most 22 bits.
fn build_private_address(port: u16) -> SocketAddr {
    let network = Ipv4Addr::new(127, 64, 0, 0).to_bits();
    (Ipv4Addr::from_bits(network | std::process::id()), port).into()
}

fn build_forward_address(class: Class) -> SocketAddr {
    build_private_address(FIRST_FORWARD_PORT + class.index() as u16)
}

/// Starts the `trenza` program that is beside this one.
fn start_node(
    role: &'static str,
    config: toml::Table,
    pki: &Pki,
    certificate_name: &str,
) -> Result<Node> {
    let program = std::env::current_exe()?.with_file_name("trenza");
    ensure!(
        program.exists(),
        "{} is missing; build the package trenza-cli",
        program.display()
    );
    let name = format!("{role}-{}", std::process::id());
    let mut node = Node::new(&program, &pki.directory, role, name, certificate_name);
    node.merge_config(config)?;
    node.start()?;
    Ok(node)
}

fn get_process_id(node: &Node) -> Option<u32> {
    node.process.as_ref().map(|process| process.0.id())
}

struct Gateway {
    node: Node,
    _tasks: [AbortOnDropHandle<()>; 2],
}

pub async fn start_server(
    pki: &Pki,
    worker_count: usize,
    handler: StreamHandler,
) -> Result<Box<dyn Server>> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    let service = socket.local_addr()?.to_string();
    let acceptor = spawn_acceptor(socket.listen(8192)?, handler.clone());
    let frame_socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let frame_service =
        toml::toml! { name = "frames" udp = (frame_socket.local_addr()?.to_string()) };
    let frame_receiver =
        AbortOnDropHandle::new(tokio::spawn(receive_frames(frame_socket, handler)));
    let address = build_private_address(GATEWAY_PORT);
    let (listen, workers) = (address.to_string(), worker_count as i64);
    let mut config = toml::toml! {
        listen = listen
        node_id = 1
        workers = workers
    };
    let services = CLASS_NAMES.map(|name| toml::toml! { name = name tcp = (service.clone()) });
    config.insert(
        "services".into(),
        [&services[..], &[frame_service]].concat().into(),
    );
    let node = start_node("gateway", config, pki, SERVER_NAME)?;
    Ok(Box::new(Gateway {
        node,
        _tasks: [acceptor, frame_receiver],
    }))
}

/// Passes each datagram to `handler` as a stream of its own.
async fn receive_frames(socket: UdpSocket, handler: StreamHandler) {
    let mut buffer = vec![0; u16::MAX.into()];
    while let Ok(length) = socket.recv(&mut buffer).await {
        handler(Box::new(std::io::Cursor::new(buffer[..length].to_vec())));
    }
}

impl Server for Gateway {
    fn list_addresses(&self) -> Vec<SocketAddr> {
        vec![build_private_address(GATEWAY_PORT)]
    }

    fn process_id(&self) -> Option<u32> {
        get_process_id(&self.node)
    }
}

struct Agent {
    node: Node,
    frame_socket: UdpSocket,
}

/// A process can run one agent at a time.
pub async fn start_client(pki: &Pki, options: ClientOptions) -> Result<Box<dyn Client>> {
    let mut config = toml::toml! {
        gateways = [(options.server.to_string())]
        server_name = SERVER_NAME
    };
    let links = options
        .link_addresses
        .iter()
        .enumerate()
        .map(|(index, address)| {
            toml::toml! {
                name = (format!("link-{index}"))
                address = (address.to_string())
            }
        });
    config.insert("links".into(), Vec::from_iter(links).into());
    let forwards = Class::ALL.map(|class| {
        toml::toml! {
            service = (CLASS_NAMES[class.index()])
            class = (CLASS_NAMES[class.index()])
            tcp_listen = (build_forward_address(class).to_string())
        }
    });
    let frame_address = build_forward_address(Class::Video);
    let frame_forward = toml::toml! {
        service = "frames"
        class = "video"
        udp_listen = (frame_address.to_string())
        deadline_ms = (FRAME_DEADLINE.as_millis() as i64)
    };
    config.insert(
        "forwards".into(),
        [&forwards[..], &[frame_forward]].concat().into(),
    );
    let frame_socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    frame_socket.connect(frame_address).await?;
    let name = Pki::format_vehicle_name(options.vehicle_index);
    let node = start_node("agent", config, pki, &name)?;
    Ok(Box::new(TcpClient(Arc::new(Agent { node, frame_socket }))))
}

#[async_trait]
impl Dialer for Agent {
    async fn dial(&self, class: Class) -> Result<TcpStream> {
        Ok(TcpStream::connect(build_forward_address(class)).await?)
    }

    fn frame_socket(&self) -> Option<&UdpSocket> {
        Some(&self.frame_socket)
    }

    fn process_id(&self) -> Option<u32> {
        get_process_id(&self.node)
    }
}
