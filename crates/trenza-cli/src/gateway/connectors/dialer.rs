//! A gateway's connections to one connector address.
//!
//! Invariant: the workers' connections reach the process that the gateway watches, since attachments
//! are routed by its instance ID.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::thread::ThreadId;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};
use trenza::{
    Class, ClientConfig, Connection, CredentialSource, Endpoint, LinkConfig, LinkSource,
    PeerIdentity, Site, TransportConfig,
};
use trenza_forward::service::DelayNotices;
use trenza_proto::tls::PeerRoles;
use trenza_wire::connector::{
    Announcement, GatewayRequest, MAX_MESSAGE_LENGTH, WAN_CONGESTION, WatchOptions, adapt_transport,
};
use trenza_wire::protocol::{InstanceId, Stream, read_message};

use super::instance_history::InstanceHistory;
use super::window_budget::SMALL_STREAM_WINDOW;
use crate::config::Name;

/// Covers a handshake that loses two packets.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The server name in the handshake, which the connector's certificate need not have.
const SERVER_NAME: &str = "connector";

/// What a gateway's connections to all connectors share.
pub struct DialSettings {
    pub credentials: CredentialSource,
    pub transport: TransportConfig,
    /// The gateway's own.
    pub site: Option<Site>,
    pub key_log: bool,
    /// Gets one channel for the endpoint of each connection.
    pub expiring_peers: mpsc::UnboundedSender<watch::Receiver<Vec<Arc<PeerIdentity>>>>,
    pub revocations: crate::certificates::ListSource,
    /// Passes on those of the connectors.
    pub notices: Arc<DelayNotices>,
    pub history: InstanceHistory,
}

pub struct ConnectorDialer {
    pub address: SocketAddr,
    pub settings: Arc<DialSettings>,
    slots: Mutex<HashMap<SlotKey, Arc<Slot>>>,
    pub watched: Mutex<WatchedInstance>,
}

#[derive(Default)]
pub struct WatchedInstance {
    pub instance: Option<InstanceId>,
    /// When a worker's connection first reached another instance, until that is reported.
    pub mismatch_time: Option<Instant>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "several connectors answer at this address; list each one's own address in connectors, \
     not that of a load balancer"
)]
pub struct SharedAddress;

/// Locked during a dial.
type Slot = tokio::sync::Mutex<Option<Connection>>;

#[derive(Eq, Hash, PartialEq)]
struct SlotKey {
    /// Each worker has its own connections, so relayed bytes never change threads.
    worker: ThreadId,
    traffic: Traffic,
    priority: Priority,
}

/// Feeds share no connection with other classes, whose backlog would precede them at the connector.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub enum Priority {
    Realtime,
    Standard,
    /// The other classes between two sites, which yield to feeds at their bottleneck.
    Wan,
}

/// Which streams share a connection.
#[derive(Clone, Eq, Hash, PartialEq)]
pub enum Traffic {
    /// Their budgets bound what they buffer.
    Resumable,
    /// They fill their connection's buffers when their service pauses.
    Plain {
        service: Name,
        has_large_window: bool,
    },
}

impl ConnectorDialer {
    pub fn new(address: SocketAddr, settings: &Arc<DialSettings>) -> Arc<Self> {
        Arc::new(Self {
            address,
            settings: Arc::clone(settings),
            slots: Mutex::default(),
            watched: Mutex::default(),
        })
    }

    /// Opens a connection from a new port. The current runtime drives it.
    ///
    /// The connector spreads those of each `class` evenly over its workers.
    pub async fn dial(&self, class: Class, traffic: &Traffic) -> Result<Connection> {
        let settings = &self.settings;
        let mut transport = adapt_transport(settings.transport.clone());
        if let Traffic::Plain {
            has_large_window: false,
            ..
        } = traffic
        {
            transport.initial_stream_receive_window = SMALL_STREAM_WINDOW;
            transport.max_stream_receive_window = SMALL_STREAM_WINDOW;
        }
        let config = ClientConfig {
            roles: PeerRoles::GatewayToConnector,
            transport,
            links: vec![LinkConfig::new(
                format!("to connector {}", self.address),
                LinkSource::Any,
            )],
            connect_timeout: CONNECT_TIMEOUT,
            key_log: settings.key_log,
            ..ClientConfig::new([self.address], SERVER_NAME, settings.credentials.clone())
        };
        // Starting an endpoint parses keys and may open the key log, for which a worker must not wait.
        let endpoint = tokio::task::spawn_blocking(|| Endpoint::client(config)).await??;
        let connection = endpoint.connect(class).await?;
        let _ = (settings.expiring_peers).send(endpoint.watch_expiring_peers());
        Ok(connection)
    }

    /// The current worker's connection, which is dialed if there is none.
    pub async fn get_connection(
        self: &Arc<Self>,
        traffic: Traffic,
        priority: Priority,
    ) -> Result<Connection> {
        let key = SlotKey {
            worker: std::thread::current().id(),
            traffic: traffic.clone(),
            priority,
        };
        let slot = Arc::clone(self.slots.lock().unwrap().entry(key).or_default());
        let mut slot = slot.lock_owned().await;
        if let Some(connection) = slot.as_ref().filter(|each| each.close_reason().is_none()) {
            return Ok(connection.clone());
        }
        // The dial outlives its caller, which may have spent most of its timeout waiting for the lock.
        let dialer = Arc::clone(self);
        let dial = async move {
            let class = match priority {
                Priority::Realtime => Class::Realtime,
                Priority::Standard | Priority::Wan => Class::Standard,
            };
            let (connection, is_wan) = (
                dialer.dial(class, &traffic).await?,
                priority == Priority::Wan,
            );
            if is_wan {
                connection.set_congestion_algorithm(WAN_CONGESTION);
            }
            timeout(CONNECT_TIMEOUT, dialer.check_instance(&connection, is_wan)).await??;
            Ok(slot.insert(connection).clone())
        };
        tokio::spawn(dial).await?
    }

    async fn check_instance(&self, connection: &Connection, is_wan: bool) -> Result<()> {
        if self.watched.lock().unwrap().instance.is_none() {
            return Ok(());
        }
        let request = GatewayRequest::Watch(WatchOptions {
            is_wan,
            follows_vehicles: true,
        });
        let mut stream = Stream::open(connection, &request).await?;
        let announcement: Announcement =
            read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await?;
        let mut watched = self.watched.lock().unwrap();
        if watched.instance != Some(announcement.instance) {
            watched.mismatch_time.get_or_insert_with(Instant::now);
            bail!(
                "another process than the watched connector answers at {}",
                self.address
            );
        }
        Ok(())
    }

    /// Closes the workers' connections, which aborts the streams on them.
    pub fn close_connections(&self) {
        for slot in std::mem::take(&mut *self.slots.lock().unwrap()).values() {
            if let Ok(slot) = slot.try_lock()
                && let Some(connection) = &*slot
            {
                connection.close(0, "the connector's process has ended");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use trenza::ServerConfig;
    use trenza_proto::pki::{Authority, Role};

    use super::*;

    /// Returns a connector's endpoint, and a dialer for it.
    fn start_connector() -> (Endpoint, Arc<ConnectorDialer>) {
        let authority = Authority::generate().unwrap();
        let issue_credentials = |role| authority.issue_credentials(role, "node.test").unwrap();
        let listen = ([127, 0, 0, 1], 0).into();
        let config = ServerConfig {
            roles: PeerRoles::GatewayToConnector,
            worker_count: 1,
            ..ServerConfig::new(listen, issue_credentials(Role::Connector))
        };
        let server = Endpoint::server(config).unwrap();
        let settings = Arc::new(DialSettings {
            credentials: issue_credentials(Role::Gateway).into(),
            transport: TransportConfig::default(),
            site: None,
            key_log: false,
            expiring_peers: mpsc::unbounded_channel().0,
            revocations: None,
            notices: Arc::default(),
            history: InstanceHistory::open(tempfile::tempdir().unwrap().path()),
        });
        let dialer = ConnectorDialer::new(server.local_address().unwrap(), &settings);
        (server, dialer)
    }

    /// Cancels every call that cannot return at once.
    async fn poll_connection(dialer: &Arc<ConnectorDialer>, traffic: Traffic) -> Connection {
        for _ in 0..3000 {
            if let Some(result) = dialer
                .get_connection(traffic.clone(), Priority::Standard)
                .now_or_never()
            {
                return result.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("no dial has completed");
    }

    #[tokio::test]
    async fn a_dial_outlives_its_callers() {
        let (_server, dialer) = start_connector();
        poll_connection(&dialer, Traffic::Resumable).await;
    }

    #[tokio::test]
    async fn plain_streams_share_a_connection_only_with_those_of_their_service() {
        let (_server, dialer) = start_connector();
        let mut ids = Vec::new();
        for name in ["archive", "monitor", "archive"] {
            let service = name.to_owned().try_into().unwrap();
            let traffic = Traffic::Plain {
                service,
                has_large_window: true,
            };
            ids.push(poll_connection(&dialer, traffic).await.id());
        }
        assert!(ids[0] != ids[1] && ids[0] == ids[2], "{ids:?}");
    }
}
