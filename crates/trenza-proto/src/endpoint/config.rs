//! Settings of client and server endpoints.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;

use crate::tls::ServerTls;
use crate::wire::TransportParameters;
use crate::{Instant, InterfaceConfig, Site, Steering, TransportConfig};

/// Settings of a client endpoint.
#[derive(Clone)]
pub struct ClientConfig {
    /// See [`tls::build_client_tls`](crate::tls::build_client_tls).
    pub tls: Arc<rustls::ClientConfig>,
    /// The name that every gateway's certificate must have.
    pub server_name: ServerName<'static>,
    /// Limits and timeouts.
    pub transport: Arc<TransportConfig>,
    /// The addresses of each gateway, best first. Every address is a candidate, and counts as a node of
    /// its own until a connection shows otherwise.
    pub gateways: Vec<Vec<SocketAddr>>,
    /// The interfaces, indexed by [`InterfaceId`](crate::InterfaceId). All start down.
    pub interfaces: Vec<InterfaceConfig>,
    /// Keys connection IDs and stateless resets. A client that restarts with it resets its old connections.
    pub secret: [u8; 32],
    /// A dial fails after this long.
    pub connect_timeout: Duration,
}

impl ClientConfig {
    /// The settings with default limits and timeouts.
    pub fn new(
        tls: Arc<rustls::ClientConfig>,
        server_name: ServerName<'static>,
        gateways: Vec<Vec<SocketAddr>>,
        interfaces: Vec<InterfaceConfig>,
        secret: [u8; 32],
    ) -> Self {
        Self {
            tls,
            server_name,
            transport: Arc::default(),
            gateways,
            interfaces,
            secret,
            connect_timeout: Duration::from_secs(30),
        }
    }
}

/// What a server accepts.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ServerLimits {
    /// For each worker. Further clients are refused.
    pub max_connections: usize,
    /// Further connections with the same certificate are refused.
    pub max_connections_per_identity: usize,
    /// Further Initial packets are dropped while this many handshakes are unfinished on the node
    /// or waiting for the worker.
    pub max_handshakes: usize,
    /// While this many handshakes are unfinished or waiting, a client without a token gets a Retry.
    pub retry_threshold: usize,
    /// Bytes of the node's streams and datagrams, beyond which the identities that hold more than
    /// their share are throttled. At 1.5 times this, every connection that holds over 16 KiB is.
    pub max_buffered_bytes: u64,
    /// The same limit for the connections of one certificate.
    pub max_buffered_bytes_per_identity: u64,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            max_connections: 1 << 21,
            max_connections_per_identity: 1 << 14,
            max_handshakes: 8192,
            retry_threshold: 2048,
            max_buffered_bytes: 1 << 30,
            max_buffered_bytes_per_identity: 256 << 20,
        }
    }
}

/// Settings that all workers of a server share.
#[derive(Clone)]
pub struct ServerConfig {
    /// See [`tls::build_server_tls`](crate::tls::build_server_tls).
    pub tls: Arc<ServerTls>,
    /// Limits and timeouts of each connection.
    pub transport: Arc<TransportConfig>,
    /// The QUIC-LB server ID.
    pub node_id: u16,
    /// Clients keep their standby connection in another site than their other connections.
    pub site: Option<Site>,
    /// Keys stateless resets, tokens and steering. It belongs to one node, and survives its restarts.
    pub secret: [u8; 32],
    /// The QUIC-LB key shared with a load balancer. Without one, a key is derived from `secret`.
    pub load_balancer_key: Option<[u8; 16]>,
    /// Endpoints that share the server's address.
    pub worker_count: u16,
    /// Limits on connections, handshakes and memory.
    pub limits: ServerLimits,
    /// Shared by the endpoints that are created with this configuration or a clone of it.
    pub usage: super::NodeUsage,
    /// Wall time at [`Instant::ZERO`](crate::Instant::ZERO), by which tokens expire. It also tells
    /// the starts of a node apart, so it must differ between them.
    pub unix_time_at_epoch: Duration,
}

impl ServerConfig {
    /// The settings with default limits and timeouts.
    pub fn new(
        tls: Arc<ServerTls>,
        node_id: u16,
        secret: [u8; 32],
        worker_count: u16,
        unix_time_at_epoch: Duration,
    ) -> Self {
        Self {
            tls,
            transport: Arc::default(),
            node_id,
            site: None,
            secret,
            load_balancer_key: None,
            worker_count,
            limits: ServerLimits::default(),
            usage: super::NodeUsage::default(),
            unix_time_at_epoch,
        }
    }

    /// Adds what a client needs for its choice of gateways.
    pub(super) fn describe_node(&self, now: Instant, parameters: &mut TransportParameters) {
        parameters.site = self.site.clone();
        if self.load_balancer_key.is_none() {
            parameters.unbalanced_node_id = Some(self.node_id.into());
            parameters.uptime_ms = Some((now - Instant::ZERO).as_millis() as u64);
        }
    }

    /// The function that assigns datagrams to workers.
    pub fn steering(&self) -> Steering {
        Steering::new(&self.secret, self.worker_count)
    }
}
