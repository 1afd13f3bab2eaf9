//! How to start an endpoint.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use trenza_proto::tls::{ALPN, PeerRoles};

use crate::{
    ClassSet, CredentialSource, CustomLink, EndpointError, ServerLimits, Site, TransportConfig,
};

/// What a link sends from.
#[derive(Clone, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum LinkSource {
    /// Whichever interface the routing table chooses.
    Any,
    /// A local address. The link is down while no interface has it.
    Address(IpAddr),
    /// A network interface, such as `wwan0`. The link is down while the interface is absent, has no
    /// carrier or has no address.
    Interface(String),
    /// A link whose datagrams the application carries.
    Custom(CustomLink),
}

/// One of a client's ways to reach the gateways.
#[derive(Clone, Debug)]
pub struct LinkConfig {
    /// Names the link in logs and in [`InterfaceStatus`](crate::InterfaceStatus).
    pub name: String,
    /// What it sends from.
    pub source: LinkSource,
    /// Whether to use it only while the other links do not suffice.
    pub backup: bool,
    /// The classes that it may carry.
    pub classes: ClassSet,
    /// Orders the links by price. `bulk` uses only the cheapest that work, `standard` and `video` add
    /// dearer ones for a backlog, and `realtime` ignores it except among backups.
    pub cost: u8,
}

impl LinkConfig {
    /// A link for every class that is not a backup.
    pub fn new(name: impl Into<String>, source: LinkSource) -> Self {
        Self {
            name: name.into(),
            source,
            backup: false,
            classes: ClassSet::ALL,
            cost: 0,
        }
    }
}

/// Settings of [`Endpoint::client`](crate::Endpoint::client).
pub struct ClientConfig {
    /// Each gateway as `host:port` or `address:port`. Host names are resolved again every minute.
    pub gateways: Vec<String>,
    /// The name that every gateway's certificate must have.
    pub server_name: String,
    /// This client's certificate and the authority that it trusts.
    pub credentials: CredentialSource,
    /// The key usages that the certificates of both ends must have.
    pub roles: PeerRoles,
    /// The ALPN protocol, of 1 to 255 bytes, which must be the same at both ends. By default `trenza/1`.
    pub alpn_protocol: Vec<u8>,
    /// The links, whose indexes are the [`InterfaceId`](crate::InterfaceId)s until
    /// [`set_links`](crate::Endpoint::set_links) changes the list. By default one, of [`LinkSource::Any`].
    pub links: Vec<LinkConfig>,
    /// Holds the secret with which a restarted client resets its old connections at once, and what it has
    /// learnt about the gateways.
    pub state_directory: Option<PathBuf>,
    /// Limits and timeouts of each connection.
    pub transport: TransportConfig,
    /// How long [`Endpoint::connect`](crate::Endpoint::connect) tries.
    pub connect_timeout: Duration,
    /// Whether to order the gateways by rendezvous hashing of this client's name, which spreads a
    /// fleet over them. If false, they are tried as listed.
    pub rank_gateways: bool,
    /// Whether to write TLS secrets to the file that `SSLKEYLOGFILE` names. Off by default, because
    /// they decrypt the traffic.
    pub key_log: bool,
}

impl ClientConfig {
    /// The default settings.
    pub fn new(
        gateways: impl IntoIterator<Item = impl ToString>,
        server_name: impl Into<String>,
        credentials: impl Into<CredentialSource>,
    ) -> Self {
        Self {
            gateways: gateways
                .into_iter()
                .map(|gateway| gateway.to_string())
                .collect(),
            server_name: server_name.into(),
            credentials: credentials.into(),
            roles: PeerRoles::default(),
            alpn_protocol: ALPN.to_vec(),
            links: vec![LinkConfig::new("default", LinkSource::Any)],
            state_directory: None,
            transport: TransportConfig::default(),
            connect_timeout: Duration::from_secs(30),
            rank_gateways: true,
            key_log: false,
        }
    }
}

/// Settings of [`Endpoint::server`](crate::Endpoint::server).
pub struct ServerConfig {
    /// The UDP address. `[::]` serves IPv4 too.
    pub listen: SocketAddr,
    /// A predecessor's [sockets](crate::Endpoint::duplicate_sockets), in their order. Unless this is
    /// empty, they replace `listen`, so that no datagram is refused between the two processes.
    pub inherited_sockets: Vec<std::os::fd::OwnedFd>,
    /// This server's certificate and the authority whose clients it accepts.
    pub credentials: CredentialSource,
    /// The key usages that the certificates of both ends must have.
    pub roles: PeerRoles,
    /// The ALPN protocol, of 1 to 255 bytes, which must be the same at both ends. By default `trenza/1`.
    pub alpn_protocol: Vec<u8>,
    /// Names this node in connection IDs; each node of a cluster has its own.
    pub node_id: u16,
    /// The data centre, which clients learn in the handshake. They keep their standby in another one.
    pub site: Option<Site>,
    /// Holds the secret with which a restarted server resets its old connections at once.
    pub state_directory: Option<PathBuf>,
    /// Number of threads, from 1 to 256. By default one for each core.
    pub worker_count: usize,
    /// Limits and timeouts of each connection.
    pub transport: TransportConfig,
    /// Limits on connections, handshakes and memory.
    pub limits: ServerLimits,
    /// The QUIC-LB key, if a load balancer has to read `node_id` from connection IDs.
    pub load_balancer_key: Option<[u8; 16]>,
    /// Shared by a cluster, it lets a client resume its TLS session on any node.
    pub ticket_secret: Option<[u8; 32]>,
    /// An Ethernet interface on which to bypass the kernel's network stack with AF_XDP.
    ///
    /// It saves kernel time for each datagram. It is off because it needs the cargo feature `xdp`,
    /// privileges and a driver with XDP, and because the host's firewall no longer sees the traffic.
    /// Turn it on where a gateway's cores limit its packet rate. See `docs/deployment.md`, and
    /// `journal/af-xdp.md` for the measurements.
    pub xdp_interface: Option<String>,
    /// See [`ClientConfig::key_log`].
    pub key_log: bool,
}

/// RFC 9000 section 18.2: a peer refuses a lower `max_udp_payload_size`.
const MIN_UDP_PAYLOAD: u16 = 1200;

pub(crate) fn check_transport(transport: &TransportConfig) -> Result<(), EndpointError> {
    match transport.max_udp_payload {
        MIN_UDP_PAYLOAD.. => Ok(()),
        length => Err(EndpointError::Config(format!(
            "max_udp_payload is {length}; expected at least {MIN_UDP_PAYLOAD}"
        ))),
    }
}

/// Connection IDs steer by one byte.
pub(crate) const MAX_WORKER_COUNT: usize = 256;

impl ServerConfig {
    /// The default settings.
    pub fn new(listen: SocketAddr, credentials: impl Into<CredentialSource>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            listen,
            inherited_sockets: Vec::new(),
            credentials: credentials.into(),
            roles: PeerRoles::default(),
            alpn_protocol: ALPN.to_vec(),
            node_id: 0,
            site: None,
            state_directory: None,
            worker_count: core_count.min(MAX_WORKER_COUNT),
            transport: TransportConfig::default(),
            limits: ServerLimits::default(),
            load_balancer_key: None,
            ticket_secret: None,
            xdp_interface: None,
            key_log: false,
        }
    }
}
