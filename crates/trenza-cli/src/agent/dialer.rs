//! Keeps one QUIC connection established, so that no forwarded connection waits for a handshake.

mod drain;
mod lease;
mod refusals;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use trenza::resumable::{Client, ClientConfig};
use trenza::{Class, Connection, ConnectionError, Endpoint, GatewayId};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{Refusal, find_error_code};
use trenza_wire::status::{ConnectionState, ConnectionStatus};

use self::drain::DrainState;
pub use self::lease::Lease;
use self::refusals::{MIN_RETURN_DELAY, Refusals};
use super::subscription::{Target, is_diverted};

/// Longest delay between handshakes. A connection that lasts this long resets the backoff.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(3);
/// How long a user of the connection waits for it to be established.
pub const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a forward looks for another gateway before it accepts any again.
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a forward without a connection, since a gateway that has refused it may have recovered.
const FALLBACK_DELAY: Duration = Duration::from_millis(500);
/// How many gateways that had no connector stay connected, and for how long, in case one gets it first.
const PREVIOUS_GATEWAY_COUNT: usize = 2;
const PREVIOUS_GATEWAY_TIMEOUT: Duration = Duration::from_secs(25);

/// The current connection of one forward, or of the uploads.
pub struct Dialer {
    /// What the connection is for, in logs.
    purpose: String,
    pub endpoint: Endpoint,
    pub class: Class,
    /// `None` for the uploads.
    target: Option<Target>,
    current: watch::Sender<Option<Lease>>,
    /// The connection of `current`, for resumable streams, which need no lease.
    connection: watch::Sender<Option<Connection>>,
    /// The ID of the latest connection on which a gateway has refused the service.
    refused: watch::Sender<Option<u64>>,
    /// The same, without the gateways that have only asked for new connections to go elsewhere.
    failed: Mutex<Option<u64>>,
    /// The ID of the latest connection whose gateway had no connector.
    unreachable: Mutex<Option<u64>>,
    /// The latest of the previous gateways to announce a connector.
    announced: watch::Sender<Option<GatewayId>>,
    drain: DrainState,
    last_error: Mutex<Option<ConnectionError>>,
}

impl Dialer {
    /// Starts the task that dials and redials.
    pub fn spawn(
        endpoint: &Endpoint,
        purpose: &str,
        class: Class,
        target: Option<Target>,
    ) -> Arc<Self> {
        let dialer = Arc::new(Self {
            purpose: purpose.to_owned(),
            endpoint: endpoint.clone(),
            class,
            target,
            refused: watch::Sender::new(None),
            failed: Mutex::default(),
            unreachable: Mutex::default(),
            announced: watch::Sender::new(None),
            current: watch::Sender::new(None),
            connection: watch::Sender::new(None),
            drain: DrainState::default(),
            last_error: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&dialer).run_dial_loop());
        dialer
    }

    /// Returns a pinned lease on the connection that new streams use, waiting for one if there is none.
    pub async fn acquire(&self) -> Result<Lease> {
        let is_usable = |connection: &Connection| self.is_usable(connection);
        let result = timeout(ACQUIRE_TIMEOUT, self.wait_for_lease(is_usable)).await;
        result.map(Lease::pin).map_err(|_| self.describe_timeout())
    }

    pub fn describe_timeout(&self) -> anyhow::Error {
        let reason = self.get_last_error().unwrap_or("no answer".into());
        anyhow!("no connection to a gateway within {ACQUIRE_TIMEOUT:?}: {reason}")
    }

    /// Starts a client whose resumable streams follow this dialer's connections. The dialer leaves
    /// each gateway that reaches no connector for them.
    pub fn create_resumable_client(self: &Arc<Self>, config: ClientConfig) -> Client {
        let client = Client::with_primary(&self.endpoint, config, self.watch_connection());
        let (dialer, mut connection_ids) = (Arc::clone(self), client.watch_unreachable());
        tokio::spawn(async move {
            while connection_ids.changed().await.is_ok() {
                let id = *connection_ids.borrow_and_update();
                *dialer.unreachable.lock().unwrap() = id;
                dialer.report_refusal(id);
            }
        });
        client
    }

    /// The current connection, for a user that does not keep it from being retired.
    pub fn watch_connection(&self) -> watch::Receiver<Option<Connection>> {
        self.connection.subscribe()
    }

    /// Returns once another connection has replaced that of `lease`.
    pub async fn wait_for_replacement(&self, lease: &Lease) {
        let id = lease.connection.id();
        self.wait_for_lease(|connection| connection.id() != id)
            .await;
    }

    /// Moves to another gateway, because that of the connection `id` cannot serve the forward.
    pub fn report_refusal(&self, id: Option<u64>) {
        let mut failed = self.failed.lock().unwrap();
        *failed = id.max(*failed);
        self.refused.send_modify(|latest| *latest = id.max(*latest));
    }

    /// Like a refusal, but moves only to a gateway whose service is neither overloaded nor unhealthy.
    pub fn report_diversion(&self, id: u64) {
        (self.refused).send_modify(|latest| *latest = Some(id).max(*latest));
    }

    /// The present gateway has announced a connector, so an earlier one's announcement causes no move.
    pub fn report_announcement(&self) {
        self.announced.send_replace(None);
    }

    /// Moves to another gateway if `error`, from a stream on `lease`, is a refusal of the service.
    pub fn check_for_refusal(&self, lease: &Lease, error: &anyhow::Error) {
        if let Some(
            Refusal::UnknownService | Refusal::ServiceUnreachable | Refusal::ServiceNotConnected,
        ) = find_error_code(error).and_then(Refusal::from_repr)
        {
            self.report_refusal(Some(lease.connection.id()));
        }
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
            gateway: connection.and_then(Connection::gateway_name),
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

    async fn run_dial_loop(self: Arc<Self>) {
        let mut backoff = Backoff::new(MAX_REDIAL_DELAY);
        let mut refusals = Refusals::new(Instant::now());
        let (mut previous, mut was_short) = (None, false);
        loop {
            let connect = async {
                if was_short {
                    backoff.sleep().await;
                }
                loop {
                    match self.dial(&mut refusals, FALLBACK_DELAY).await {
                        Ok(connection) => return connection,
                        Err(error) => self.record_error(error),
                    }
                    self.drain.dial_failures.notify_waiters();
                    backoff.sleep().await;
                }
            };
            let connection = tokio::select! {
                biased;
                never = self.offer_draining_connection(previous) => match never {},
                connection = connect => connection,
            };
            let start = Instant::now();
            previous = Some(self.offer_connections(connection, &mut refusals).await);
            was_short = start.elapsed() < MAX_REDIAL_DELAY;
            if !was_short {
                backoff.reset();
            }
        }
    }

    /// Connects to a gateway that has not refused the service. From `fallback_delay` on, any may win.
    async fn dial(
        &self,
        refusals: &mut Refusals<GatewayId>,
        fallback_delay: Duration,
    ) -> Result<Connection, ConnectionError> {
        let (endpoint, avoided) = (&self.endpoint, refusals.gateways().to_vec());
        if avoided.is_empty() {
            return endpoint.connect(self.class).await;
        }
        let mut preferred = pin!(endpoint.connect_avoiding(self.class, &avoided));
        let is_pending = match timeout(fallback_delay, &mut preferred).await {
            Ok(Ok(connection)) => return Ok(connection),
            result => result.is_err(),
        };
        tokio::select! {
            Ok(connection) = preferred, if is_pending => Ok(connection),
            result = endpoint.connect(self.class) => {
                refusals.clear_gateways();
                result
            }
        }
    }

    /// Hands out leases on `connection`, and on those that replace it after refusals, until one
    /// closes or is draining. Returns that one's lease.
    async fn offer_connections(
        self: &Arc<Self>,
        mut connection: Connection,
        refusals: &mut Refusals<GatewayId>,
    ) -> Lease {
        let (purpose, mut previous) = (&self.purpose, VecDeque::new());
        let lease = loop {
            info!(purpose, gateway = connection.gateway_name(), "connected");
            let lease = Lease::new(connection.clone());
            self.publish_lease(Some(&lease));
            tokio::select! {
                () = lease.connection.draining() => break lease,
                next = self.dial_replacement(&lease, refusals) => connection = next,
            }
            self.announced.send_replace(None);
            if *self.unreachable.lock().unwrap() == Some(lease.connection.id()) {
                let task = tokio::spawn(Arc::clone(self).watch_previous_gateway(lease));
                previous.push_front(AbortOnDropHandle::new(task));
                previous.truncate(PREVIOUS_GATEWAY_COUNT);
            }
        };
        self.publish_lease(None);
        match connection.close_reason() {
            Some(error) => self.record_error(error),
            None => info!(
                purpose,
                gateway = connection.gateway_name(),
                "the connection is draining"
            ),
        }
        lease
    }

    fn publish_lease(&self, lease: Option<&Lease>) {
        self.current.send_replace(lease.cloned());
        (self.connection).send_replace(lease.map(|lease| lease.connection.clone()));
    }

    /// Keeps the replaced `lease`, since its gateway may get a connector before the present one.
    async fn watch_previous_gateway(self: Arc<Self>, lease: Lease) {
        let connection = &lease.connection;
        tokio::select! {
            Ok(()) = wait_for_announcement(connection) => drop(self.announced.send_replace(connection.gateway())),
            () = connection.draining() => {}
            () = sleep(PREVIOUS_GATEWAY_TIMEOUT) => {}
        }
    }

    /// Records the refusal of `gateway`, and waits until the next move is due. That is at once if a
    /// previous gateway has announced a connector.
    async fn wait_for_move(&self, gateway: GatewayId, refusals: &mut Refusals<GatewayId>) {
        let mut announced = self.announced.subscribe();
        let wait_for_recovery = async { *announced.wait_for(Option::is_some).await.ok()? };
        tokio::select! {
            biased;
            () = sleep_until(refusals.record_refusal(Instant::now(), gateway)) => {}
            Some(gateway) = wait_for_recovery => {
                // An announcement skips the backoff only once.
                self.announced.send_replace(None);
                refusals.record_recovery(Instant::now(), &gateway);
            }
        }
    }

    /// Waits for a refusal, or for the time to return after one, and dials.
    async fn dial_replacement(
        &self,
        lease: &Lease,
        refusals: &mut Refusals<GatewayId>,
    ) -> Connection {
        let (id, gateway) = (lease.connection.id(), lease.connection.gateway());
        let mut refused = self.refused.subscribe();
        // The endpoint never moves a connection that avoids gateways, so one that does not must replace it.
        let is_avoiding = !refusals.gateways().is_empty();
        loop {
            let retry_time = is_avoiding.then(|| Instant::now() + MIN_RETURN_DELAY);
            let return_time = refusals.get_return_time().or(retry_time);
            let wait_for_return = async {
                sleep_until(return_time?).await;
                lease.wait_until_unpinned().await;
                Some(())
            };
            let wait_for_refusal = async {
                drop(refused.wait_for(|latest| *latest == Some(id)).await);
                gateway
            };
            tokio::select! {
                Some(()) = wait_for_return => refusals.clear_gateways(),
                Some(gateway) = wait_for_refusal => {
                    self.wait_for_move(gateway, refusals).await;
                    self.refused.send_replace(None);
                }
            }
            if let Ok(next) = self.dial(refusals, MOVE_TIMEOUT).await
                && (next.gateway() != gateway || is_avoiding && refusals.gateways().is_empty())
            {
                let has_failed = *self.failed.lock().unwrap() == Some(id);
                match self.target.as_ref().zip(next.gateway()) {
                    Some((target, other)) if !has_failed && is_diverted(&next, target).await => {
                        refusals.record_refusal(Instant::now(), other);
                    }
                    _ => return next,
                }
            }
        }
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
}

/// Waits for the empty unidirectional stream by which a gateway announces a new or returned connector.
pub async fn wait_for_announcement(connection: &Connection) -> Result<(), ConnectionError> {
    while !matches!(
        connection.accept_uni().await?.read_with(|_| ()).await,
        Ok(None)
    ) {}
    Ok(())
}
