//! Keeps one QUIC connection established, so that no forwarded connection waits for a handshake.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;
use tracing::{info, warn};
use trenza::{Class, Connection, ConnectionError, Endpoint};

use crate::backoff::Backoff;
use crate::config::HostPort;
use crate::protocol::{Request, Stream};
use crate::status::{ConnectionState, ConnectionStatus};

/// Longest delay between handshakes. A connection that lasts this long resets the backoff.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(3);
/// How long a user of the connection waits for it to be established.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(15);

/// The use of a connection. A draining connection is retired once its last lease is dropped.
#[derive(Clone)]
pub struct Lease {
    pub connection: Connection,
    _token: TaskTrackerToken,
}

/// The current connection of one forward, or of the uploads.
pub struct Dialer {
    /// What the connection is for, in logs.
    purpose: String,
    gateways: Vec<HostPort>,
    current: watch::Sender<Option<Lease>>,
    last_error: Mutex<Option<ConnectionError>>,
}

impl Dialer {
    /// Starts the task that dials and redials. `gateways` is the list that `endpoint` was given.
    pub fn spawn(
        endpoint: &Endpoint,
        gateways: &[HostPort],
        purpose: &str,
        class: Class,
    ) -> Arc<Self> {
        let dialer = Arc::new(Self {
            purpose: purpose.to_owned(),
            gateways: gateways.to_vec(),
            current: watch::Sender::new(None),
            last_error: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&dialer).redial_forever(endpoint.clone(), class));
        dialer
    }

    /// Returns the connection that new streams use, waiting for one if there is none.
    pub async fn acquire(&self) -> Result<Lease> {
        let is_usable = |connection: &Connection| {
            connection.close_reason().is_none() && !connection.is_draining()
        };
        let result = timeout(ACQUIRE_TIMEOUT, self.wait_for_lease(is_usable)).await;
        result.map_err(|_| {
            let reason = self.get_last_error().unwrap_or("no answer".into());
            anyhow!("no connection to a gateway within {ACQUIRE_TIMEOUT:?}: {reason}")
        })
    }

    /// Returns once another connection has replaced that of `lease`.
    pub async fn wait_for_replacement(&self, lease: &Lease) {
        let id = lease.connection.id();
        self.wait_for_lease(|connection| connection.id() != id)
            .await;
    }

    pub fn get_status(&self) -> ConnectionStatus {
        let current = self.current.borrow();
        let connection = current.as_ref().map(|lease| &lease.connection);
        ConnectionStatus {
            state: match connection.map(Connection::is_stalled) {
                None => ConnectionState::Connecting,
                Some(true) => ConnectionState::Stalled,
                Some(false) => ConnectionState::Connected,
            },
            gateway: connection.and_then(|connection| self.get_gateway(connection)),
            last_error: self.get_last_error(),
        }
    }

    async fn wait_for_lease(&self, predicate: impl Fn(&Connection) -> bool) -> Lease {
        let mut receiver = self.current.subscribe();
        loop {
            let current = receiver.borrow_and_update().clone();
            if let Some(lease) = current.filter(|lease| predicate(&lease.connection)) {
                return lease;
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }

    async fn redial_forever(self: Arc<Self>, endpoint: Endpoint, class: Class) {
        let mut backoff = Backoff::new(MAX_REDIAL_DELAY);
        loop {
            match endpoint.connect(class).await {
                Ok(connection) => {
                    let start = Instant::now();
                    self.offer_connection(connection).await;
                    if start.elapsed() >= MAX_REDIAL_DELAY {
                        backoff.reset();
                    }
                }
                Err(error) => self.record_error(error),
            }
            backoff.sleep().await;
        }
    }

    /// Hands out leases on `connection` until it closes or its gateway drains.
    async fn offer_connection(&self, connection: Connection) {
        let (purpose, gateway) = (&self.purpose, self.get_gateway(&connection));
        info!(purpose, gateway, "connected");
        let leases = TaskTracker::new();
        self.current.send_replace(Some(Lease {
            connection: connection.clone(),
            _token: leases.token(),
        }));
        connection.draining().await;
        self.current.send_replace(None);
        if let Some(error) = connection.close_reason() {
            return self.record_error(error);
        }
        info!(purpose, gateway, "the gateway is draining");
        tokio::spawn(async move {
            leases.close();
            leases.wait().await;
            let _stream = Stream::open(&connection, &Request::Retire).await;
            connection.closed().await;
        });
    }

    fn record_error(&self, error: ConnectionError) {
        if error != ConnectionError::LocallyClosed {
            warn!(purpose = self.purpose, %error, "connection failed");
        }
        *self.last_error.lock().unwrap() = Some(error);
    }

    fn get_last_error(&self) -> Option<String> {
        let last_error = self.last_error.lock().unwrap();
        last_error.as_ref().map(ToString::to_string)
    }

    fn get_gateway(&self, connection: &Connection) -> Option<String> {
        Some(self.gateways.get(connection.gateway_index()?)?.to_string())
    }
}
