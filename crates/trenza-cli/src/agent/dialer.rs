//! Keeps a QUIC connection ready for each forward, so that no forwarded connection waits for a handshake.
//!
//! Invariant: the number of connections to a gateway does not depend on the number of forwards. Those
//! of `realtime` share one, and the others another, unless their classes have different links.
//!
//! A new stream starts on the best gateway that accepts it, with the present certificate, wherever the
//! open streams are. Those keep their connection until they end (journal/placement-of-new-streams.md).

mod lease;
mod pool;
mod record_search;
mod recovery;
mod search_history;
mod selection;
mod task;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::sync::{Notify, broadcast, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::info;
use trenza::resumable::{Client, ClientConfig};
use trenza::{Class, Connection, Endpoint};
use trenza_wire::protocol::{Refusal, Request, Stream};
use trenza_wire::status::{ConnectionState, ConnectionStatus};

pub use self::lease::Lease;
use self::pool::{Pool, PoolHandle};
pub use self::record_search::{Outcome, RecordSearch};
use self::selection::Fault;
use self::task::DialerTask;
use super::subscription::Target;
use crate::config::AgentConfig;

/// How long a user of the connection waits for it to be established.
pub const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(15);
/// A `realtime` client that is still open after this long is a feed, which sees a reset.
const FEED_DELAY: Duration = Duration::from_millis(500);
/// Further reports of a burst of refusals are dropped, since they say the same.
const MAX_PENDING_FAULT_COUNT: usize = 64;

/// Creates the dialers of one agent.
pub struct Dialers {
    endpoint: Endpoint,
    /// By class, the highest class with which it shares connections.
    groups: watch::Sender<[Class; Class::ALL.len()]>,
    pools: Mutex<BTreeMap<Class, Weak<PoolHandle>>>,
}

/// The current connection of one forward, of one class of the tunnel, or of the uploads.
pub struct Dialer {
    /// What the connection is for, in logs.
    purpose: String,
    pub endpoint: Endpoint,
    pub class: Class,
    /// `None` for the uploads and the tunnel.
    target: Option<Target>,
    pool: Mutex<Arc<Pool>>,
    current: watch::Sender<Option<Lease>>,
    /// The connection of `current`, for resumable streams, which need no lease.
    connection: watch::Sender<Option<Connection>>,
    /// The ID of a connection, and its gateway's fault or `None` for a success.
    faults: mpsc::Sender<(u64, Option<Fault>)>,
    /// Signals that the current connection's gateway is silent.
    silence: Notify,
    /// The IDs of the connections that open UDP flows and uploads should leave.
    evictions: broadcast::Sender<u64>,
    /// Changes when the current gateway may have a connector that it had lacked.
    announcements: watch::Sender<()>,
    /// When the latest delay notice that the forward has seen was read.
    notice_time: Mutex<Option<Instant>>,
    stop: CancellationToken,
}

impl Dialers {
    pub fn new(endpoint: &Endpoint, config: &AgentConfig) -> Arc<Self> {
        Arc::new(Self {
            endpoint: endpoint.clone(),
            groups: watch::Sender::new(group_classes(config)),
            pools: Mutex::default(),
        })
    }

    /// Follows a change of the links' `classes`. Open streams keep their connections.
    pub fn set_links(&self, config: &AgentConfig) {
        let groups = group_classes(config);
        (self.groups).send_if_modified(|previous| std::mem::replace(previous, groups) != groups);
    }

    /// The dialer runs until it is [closed](Dialer::close).
    pub fn create(
        self: &Arc<Self>,
        purpose: &str,
        class: Class,
        target: Option<Target>,
    ) -> Arc<Dialer> {
        let (faults, mut fault_receiver) = mpsc::channel(MAX_PENDING_FAULT_COUNT);
        let (mut groups, mut handle) = (self.groups.subscribe(), self.find_pool(class));
        let dialer = Arc::new(Dialer {
            purpose: purpose.to_owned(),
            endpoint: self.endpoint.clone(),
            class,
            target,
            pool: Mutex::new(Arc::clone(&handle.pool)),
            current: watch::Sender::new(None),
            connection: watch::Sender::new(None),
            faults,
            silence: Notify::new(),
            evictions: broadcast::Sender::new(MAX_PENDING_FAULT_COUNT),
            announcements: watch::Sender::new(()),
            notice_time: Mutex::default(),
            stop: CancellationToken::new(),
        });
        let (dialers, task_dialer) = (Arc::clone(self), Arc::clone(&dialer));
        dialer.spawn_task(async move {
            loop {
                let task = DialerTask::new(&task_dialer, Arc::clone(&handle.pool));
                tokio::select! {
                    never = task.run(&mut fault_receiver) => match never {},
                    Ok(()) = groups.changed() => handle = dialers.find_pool(class),
                }
                if !Arc::ptr_eq(&task_dialer.get_pool(), &handle.pool) {
                    *task_dialer.pool.lock().unwrap() = Arc::clone(&handle.pool);
                    (task_dialer.get_connection_id()).inspect(|id| task_dialer.evict_streams(*id));
                }
            }
        });
        dialer
    }

    fn find_pool(&self, class: Class) -> Arc<PoolHandle> {
        let (group, mut pools) = (
            self.groups.borrow()[class as usize],
            self.pools.lock().unwrap(),
        );
        let handle = pools.get(&group).and_then(Weak::upgrade);
        let handle = handle.unwrap_or_else(|| Pool::spawn(&self.endpoint, class));
        pools.insert(group, Arc::downgrade(&handle));
        handle.pool.add_class(class);
        handle
    }
}

/// The endpoint moves a connection by its default class, so only classes with the same links share one.
fn group_classes(config: &AgentConfig) -> [Class; Class::ALL.len()] {
    let list_links = |class: Class| {
        (config.links.iter())
            .map(move |link| link.classes.iter().any(|each| class == (*each).into()))
    };
    Class::ALL.map(|class| {
        let is_shared = |other: &Class| {
            (*other == Class::Realtime) == (class == Class::Realtime)
                && list_links(*other).eq(list_links(class))
        };
        Class::ALL.into_iter().find(is_shared).unwrap_or(class)
    })
}

impl Dialer {
    /// Runs `task` until the dialer is closed.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    /// Ends the dialer's tasks. A connection stays open while another dialer or a stream uses it.
    pub fn close(&self) {
        self.stop.cancel();
        self.publish_lease(None);
    }

    /// Returns a lease on the connection that new streams use, waiting for one if there is none.
    pub async fn acquire(&self) -> Result<Lease> {
        let is_usable = |connection: &Connection| self.is_usable(connection);
        let result = timeout(ACQUIRE_TIMEOUT, self.wait_for_lease(is_usable)).await;
        result.map_err(|_| self.describe_timeout())
    }

    /// Like [`acquire`](Self::acquire), for a TCP connection that ends with its gateway. Only a feed or an overdue short `realtime` message takes
    /// a gateway that drains, or has no record of the connection yet, since either could lose a long one.
    pub async fn acquire_direct(&self, avoids_drain: impl Fn() -> bool) -> Result<Lease> {
        let is_lasting = |each: &Connection| self.is_usable(each) && !each.is_draining();
        let acquire_for_feed = async {
            sleep(FEED_DELAY).await;
            let lease = self.wait_for_lease(|each| self.is_usable(each)).await;
            (!avoids_drain()).then_some(lease)
        };
        let acquire_lasting = async {
            loop {
                let lease = self.wait_for_lease(is_lasting).await;
                let search = lease.get_record_search();
                tokio::select! {
                    biased;
                    () = self.wait_for_replacement(&lease) => {}
                    () = search.wait_for_identification() => return lease,
                }
            }
        };
        tokio::select! {
            biased;
            lease = acquire_lasting => Ok(lease),
            Some(lease) = acquire_for_feed, if self.class == Class::Realtime => Ok(lease),
            () = sleep(ACQUIRE_TIMEOUT) => Err(self.describe_timeout()),
        }
    }

    /// Returns the code with which the gateway of `lease` answers `request`.
    pub async fn send_query(&self, lease: &Lease, request: &Request) -> Option<Refusal> {
        let open = self.open_stream(&lease.connection, request);
        let error = open.await.ok()?.receive.read(&mut [0]).await.err()?;
        Refusal::find(&error.into())
    }

    /// Opens a stream of the dialer's class, which may differ from the connection's default.
    pub async fn open_stream(&self, connection: &Connection, request: &Request) -> Result<Stream> {
        let mut stream = Stream::open(connection, request).await?;
        stream.send.set_class(self.class);
        Ok(stream)
    }

    /// Whether a new stream may use the published `connection`.
    pub fn is_usable(&self, connection: &Connection) -> bool {
        self.get_pool().is_usable(connection)
    }

    pub fn describe_timeout(&self) -> anyhow::Error {
        let reason = self
            .get_pool()
            .get_last_error()
            .unwrap_or("no answer".into());
        anyhow!("no connection to a gateway within {ACQUIRE_TIMEOUT:?}: {reason}")
    }

    /// Starts a client whose resumable streams follow this dialer's connections. The dialer leaves
    /// each gateway that reaches no connector for them.
    pub fn create_resumable_client(self: &Arc<Self>, config: ClientConfig) -> Client {
        let client = Client::with_primary(&self.endpoint, config, self.watch_connection());
        let (dialer, mut connection_ids) = (Arc::clone(self), client.watch_unreachable());
        self.spawn_task(async move {
            while connection_ids.changed().await.is_ok() {
                dialer.report_unreachable(*connection_ids.borrow_and_update());
            }
        });
        client
    }

    /// The current connection, for a user that does not keep it from being retired.
    pub fn watch_connection(&self) -> watch::Receiver<Option<Connection>> {
        self.connection.subscribe()
    }

    /// Changes when the current gateway may have a connector that it had lacked.
    pub fn watch_announcements(&self) -> watch::Receiver<()> {
        self.announcements.subscribe()
    }

    /// Returns once another connection has replaced that of `lease`.
    pub async fn wait_for_replacement(&self, lease: &Lease) {
        let id = lease.connection.id();
        self.wait_for_lease(|connection| connection.id() != id)
            .await;
    }

    /// Returns once a stream that loses something by a move should nevertheless leave the connection of
    /// `lease`, because that drains or is [evicted](Self::evict_streams), and another has replaced it.
    pub async fn wait_for_eviction(&self, lease: &Lease) {
        let (id, mut evictions) = (lease.connection.id(), self.evictions.subscribe());
        tokio::select! {
            () = lease.connection.draining() => {}
            () = async { while evictions.recv().await != Ok(id) {} } => {}
        }
        self.wait_for_replacement(lease).await;
    }

    /// Returns once the connection of `lease` is superseded, and new streams use another gateway of its site.
    pub async fn wait_for_better_gateway(&self, lease: &Lease) {
        let own = &lease.connection;
        own.wait_for_supersession().await;
        let is_better = |other: &Connection| {
            other.gateway() != own.gateway() && other.peer_site() == own.peer_site()
        };
        self.wait_for_lease(is_better).await;
    }

    /// Asks this dialer's UDP flows and uploads to leave the connection `id`.
    pub fn evict_streams(&self, id: u64) {
        let _ = self.evictions.send(id);
    }

    /// Moves to another gateway, because that of the connection `id` has refused a stream.
    pub fn report_refusal(&self, id: Option<u64>) {
        self.report_fault(id, Fault::Refused(Instant::now()));
    }

    /// Records that the gateway of the connection `id` works, for a dialer without a service to probe.
    pub fn report_success(&self, id: u64) {
        let _ = self.faults.try_send((id, None));
    }

    /// Like a refusal, for one that needs no traffic, so that trying the gateways in turn would never end.
    pub fn report_unreachable(&self, id: Option<u64>) {
        self.report_fault(id, Fault::Unreachable);
    }

    /// Like a refusal, but moves only to a gateway whose service is neither overloaded nor unhealthy.
    pub fn report_diversion(&self, id: u64) {
        self.report_fault(Some(id), Fault::Diverted);
        self.evict_streams(id);
    }

    /// If the current gateway [is silent](Connection::is_gateway_silent), moves new streams for as long as
    /// that lasts to one whose service has accepted a probe. Open streams stay.
    pub fn avoid_silent_gateway(&self) {
        let connection = self.connection.borrow().clone();
        if connection.is_some_and(|each| each.is_gateway_silent()) {
            self.silence.notify_one();
        }
    }

    /// Records whether the gateway of the connection `id` takes new streams, even if it drains.
    pub fn report_serving(&self, id: u64, is_serving: bool) {
        self.get_pool().report_serving(id, is_serving);
    }

    /// Moves to another gateway if `error`, from a stream on `lease`, is a refusal that another may not give.
    pub fn check_for_refusal(&self, lease: &Lease, error: &anyhow::Error) {
        use Refusal::{ServiceNotConnected, ServiceUnreachable, SocketLimit, UnknownService};
        if let Some(UnknownService | ServiceUnreachable | ServiceNotConnected | SocketLimit) =
            Refusal::find(error)
        {
            self.report_refusal(Some(lease.connection.id()));
        }
    }

    /// The longest delay of `service` that a notice on `connections` has reported since the last call.
    pub fn take_delay<'a>(
        &self,
        connections: impl Iterator<Item = &'a Connection>,
        service: &str,
    ) -> Option<Duration> {
        let (time, delay) = self.get_pool().read_delay(connections, service)?;
        (self.notice_time.lock().unwrap().replace(time) != Some(time)).then_some(delay)
    }

    /// Why there is no connection although a gateway has answered the latest attempt.
    pub fn get_refusal(&self) -> Option<String> {
        (self.get_pool().get_last_refusal()).filter(|_| self.get_connection_id().is_none())
    }

    pub fn get_status(&self) -> ConnectionStatus {
        let connection = self.connection.borrow().clone();
        ConnectionStatus {
            state: match connection.as_ref().map(Connection::is_stalled) {
                None => ConnectionState::Connecting,
                Some(true) => ConnectionState::Stalled,
                Some(false) => ConnectionState::Connected,
            },
            gateway: connection.as_ref().and_then(Connection::gateway_name),
            last_error: self.get_pool().get_last_error(),
        }
    }

    fn report_fault(&self, id: Option<u64>, fault: Fault) {
        let _ = id.map(|id| self.faults.try_send((id, Some(fault))));
    }

    fn get_pool(&self) -> Arc<Pool> {
        Arc::clone(&self.pool.lock().unwrap())
    }

    fn get_connection_id(&self) -> Option<u64> {
        self.connection.borrow().as_ref().map(Connection::id)
    }

    fn publish_lease(&self, lease: Option<&Lease>) {
        let connection = lease.map(|lease| lease.connection.clone());
        if connection.as_ref().map(Connection::id) != self.get_connection_id() {
            let gateway = connection.as_ref().and_then(Connection::gateway_name);
            gateway.inspect(|gateway| info!(purpose = self.purpose, gateway, "connected"));
        } else if !connection.as_ref().is_some_and(Connection::is_draining) {
            // Only a draining connection that is offered again follows itself.
            return;
        }
        self.current.send_replace(lease.cloned());
        self.connection.send_replace(connection);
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
}
