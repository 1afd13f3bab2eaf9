//! The end of resumable streams that opens them, and keeps them attached.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use trenza_proto::resumable::{Budget, Counters, RouteId, RouteTable, Stream};

use super::driver::{Driver, read_clock};
use super::halves::create_halves;
use super::pipe::Connections;
use super::session::{SessionDemand, SessionManager, SessionState};
use super::{
    BudgetLimits, Hedging, Receiver, Rejection, ResumableId, Sender, Session, SessionError,
    SessionId, Stats, StreamError, StreamKind,
};
use crate::{Class, Connection, ConnectionError, Endpoint};

/// The least time between the starts of two dials.
const REDIAL_INTERVAL: Duration = Duration::from_secs(1);
/// Failed dials for a substitute of the standby connection back off to this interval.
const MAX_SUBSTITUTE_INTERVAL: Duration = Duration::from_secs(60);
/// How often `deliver_resets` examines which classes the working links permit.
const RESET_CLASS_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ClientConfig {
    /// The class of every stream.
    pub class: Class,
    /// The [credit group](crate::SendStream::set_credit_group) of every stream.
    pub credit_group: u16,
    /// How `Realtime` streams use the standby connection. Other classes never hedge.
    pub hedging: Hedging,
    /// The application's bytes at the start of a session request. While this is empty, no session is
    /// requested until [`Client::session`] is first called.
    pub session_prefix: Bytes,
    /// Reset codes, besides 0 and those of this module, after which a session request is repeated.
    /// Any other code is a refusal.
    pub retried_codes: Vec<u64>,
    /// Whether `session_prefix` names the same accepting process at every gateway. While the primary's gateway
    /// leaves such a request unanswered, the standby's answer counts too.
    pub is_peer_fixed: bool,
    /// What the client's streams share.
    pub budget: BudgetLimits,
    /// Whether the route of idle streams is probed twice a second, except on a backup link. That takes
    /// about 1.3 GB a month. Turn it off if the gateways tell the application when the accepting
    /// process is silent, and pass that to [`Client::report_silence`].
    pub probes_idle_routes: bool,
}

impl ClientConfig {
    /// The defaults for streams of `class`.
    pub fn new(class: Class) -> Self {
        Self {
            class,
            credit_group: 0,
            hedging: Hedging::default(),
            session_prefix: Bytes::new(),
            retried_codes: Vec::new(),
            is_peer_fixed: false,
            budget: BudgetLimits::default(),
            probes_idle_routes: true,
        }
    }
}

/// Opens resumable streams of one class to one service, and moves them between connections.
///
/// Clones share it. Its tasks run on the current runtime until the last clone and stream are gone.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    hedging: Hedging,
    budget: Arc<Budget>,
    counters: Arc<Counters>,
    connections: watch::Receiver<Connections>,
    session: watch::Sender<SessionState>,
    session_demand: Arc<SessionDemand>,
    unreachable: watch::Receiver<Option<u64>>,
    /// Each stream's task holds a receiver.
    running_streams: watch::Sender<()>,
    /// Replaces the class of the new attachments of failed streams, which carry no application data.
    reset_class: watch::Sender<Class>,
    drivers: Mutex<HashMap<ResumableId, Driver>>,
    probes_idle_routes: bool,
    /// By session. The distributed streams share the table without one.
    route_tables: Mutex<HashMap<Option<SessionId>, Arc<RouteTable>>>,
    _tasks: JoinSet<()>,
}

impl Client {
    /// A client that dials its own connection, and replaces it when it fails or drains.
    pub fn new(endpoint: &Endpoint, config: ClientConfig) -> Self {
        let (sender, primary) = watch::channel(None);
        let mut tasks = JoinSet::new();
        tasks.spawn(run_dial_loop(endpoint.clone(), config.class, sender));
        Self::start(endpoint, config, primary, tasks)
    }

    /// A client whose streams follow the connection that the application publishes in `primary`.
    pub fn with_primary(
        endpoint: &Endpoint,
        config: ClientConfig,
        primary: watch::Receiver<Option<Connection>>,
    ) -> Self {
        Self::start(endpoint, config, primary, JoinSet::new())
    }

    /// The session for new streams. It is requested in advance, so this waits only until the first
    /// answer, and while the accepting process is unreachable. Cancel-safe.
    pub async fn session(&self) -> Result<Session, SessionError> {
        self.wait_for_answer(|_| true).await
    }

    /// Like [`session`](Self::session), but fails only for a refusal on `connection`. After one on
    /// any other connection, it waits for the next answer.
    pub async fn wait_for_session(
        &self,
        connection: Option<&Connection>,
    ) -> Result<Session, SessionError> {
        self.wait_for_answer(|id| connection.map(Connection::id) == Some(id))
            .await
    }

    async fn wait_for_answer(
        &self,
        matches_connection: impl Fn(u64) -> bool,
    ) -> Result<Session, SessionError> {
        let mut receiver = self.0.session.subscribe();
        loop {
            match &*receiver.borrow_and_update() {
                SessionState::Unrequested => self.0.session_demand.notify_one(),
                SessionState::Issued(grant) => {
                    return Ok(Session::new(self.clone(), grant.clone()));
                }
                SessionState::Refused {
                    code,
                    connection_id,
                } if matches_connection(*connection_id) => {
                    return Err(SessionError::Refused(*code));
                }
                SessionState::Stopped => return Err(SessionError::Stopped),
                SessionState::Pending | SessionState::Refused { .. } => {}
            }
            receiver
                .changed()
                .await
                .map_err(|_| SessionError::Stopped)?;
        }
    }

    /// Whether [`session`](Self::session) would return one at once.
    pub fn has_session(&self) -> bool {
        matches!(*self.0.session.borrow(), SessionState::Issued(_))
    }

    /// Sends the session request again on the present connection, as when its gateway no longer
    /// refuses it.
    pub fn repeat_session_request(&self) {
        self.0.session_demand.notify_one();
    }

    /// Opens no further stream in a session with `label`, and sends the pending request through
    /// `connection`. For an accepting process that has failed together with the client's own gateway.
    pub fn replace_session(&self, label: &[u8], connection: &Connection) {
        if (self.0.session).send_if_modified(|state| state.invalidate_label(label)) {
            self.0.session_demand.request_through(connection);
        }
    }

    /// Fails the streams of `session` with [`StreamError::PeerGone`], and resets their other ends if
    /// those return. For an application that knows sooner than the streams that no gateway reaches them.
    pub fn fail_session(&self, session: SessionId) {
        let drivers = self.0.drivers.lock().clone();
        for (_, driver) in drivers.iter().filter(|(id, _)| id.session == session) {
            driver.update(|stream, _| stream.fail_unreachable(StreamError::PeerGone));
        }
    }

    /// Waits until the [label](Session::label) of the session differs from `label`, and returns it.
    /// `None` stands for a refusal. Cancel-safe.
    pub async fn wait_for_other_label(&self, label: Option<&Bytes>) -> Option<Bytes> {
        let has_changed = |state: &SessionState| state.get_label().is_some_and(|new| new != label);
        let mut session = self.0.session.subscribe();
        session
            .wait_for(has_changed)
            .await
            .ok()?
            .get_label()?
            .cloned()
    }

    /// The gateway of `connection` has said that an accepting process is silent. Streams leave that
    /// gateway if the process answers through another one first.
    pub fn report_silence(&self, connection: &Connection) {
        let session = self.0.session.borrow().get_session_id();
        let _current = session.map(|id| self.find_route_table(Some(id)));
        for table in self.0.route_tables.lock().values() {
            table.report_silence(RouteId(connection.id()));
        }
    }

    /// Gets the [`Connection::id`] each time that a gateway resets a session request with
    /// [`CODE_PEER_UNREACHABLE`](super::CODE_PEER_UNREACHABLE), or keeps relaying nothing while the
    /// standby does, so that the application can try another.
    pub fn watch_unreachable(&self) -> watch::Receiver<Option<u64>> {
        self.0.unreachable.clone()
    }

    /// Opens a stream to an application that calls [`accept_distributed`](super::accept_distributed)
    /// on every node. Each attachment starts with `prefix`.
    pub fn open_distributed_stream(&self, prefix: Bytes) -> (Sender, Receiver) {
        let id = ResumableId {
            session: SessionId(rand::random()),
            number: 0,
        };
        self.open_stream(id, prefix, StreamKind::Distributed)
    }

    /// Totals of the client's streams.
    pub fn stats(&self) -> Stats {
        self.0.counters.stats()
    }

    /// The age of the oldest written byte that the far end has not confirmed, or zero without one. It
    /// includes the confirmation's way back, and up to 300 ms between two confirmations.
    pub fn unconfirmed_age(&self) -> Duration {
        let drivers = self.0.drivers.lock();
        let ages =
            (drivers.values()).map(|driver| driver.lock().stream.unconfirmed_age(read_clock()));
        ages.max().unwrap_or_default()
    }

    /// Waits until every stream has ended, and its peer has confirmed that or is permanently unreachable.
    pub async fn wait_until_idle(&self) {
        self.0.running_streams.closed().await;
    }

    /// Like [`wait_until_idle`](Self::wait_until_idle), for a process that is about to exit. While no working
    /// link permits the client's class, its resets are sent in another class.
    pub async fn deliver_resets(&self) {
        while (timeout(RESET_CLASS_CHECK_INTERVAL, self.wait_until_idle()).await).is_err() {
            let connections = self.0.connections.borrow().clone();
            // An unchanged class is sent too, for the streams that have failed meanwhile.
            (self.0.reset_class).send_replace(connections.select_usable_class());
        }
    }

    pub(super) fn open_stream(
        &self,
        id: ResumableId,
        prefix: Bytes,
        kind: StreamKind,
    ) -> (Sender, Receiver) {
        let shared = Arc::clone(&self.0);
        let mut stream = Stream::open(
            read_clock(),
            id,
            kind,
            shared.hedging,
            prefix,
            Arc::clone(&shared.budget),
        );
        let session = (kind != StreamKind::Distributed).then_some(id.session);
        stream.set_route_table(self.find_route_table(session));
        let driver = Driver::new(stream);
        let (mut connections, running) = (
            shared.connections.clone(),
            shared.running_streams.subscribe(),
        );
        driver.set_connections(connections.borrow_and_update().clone());
        let halves = create_halves(&driver);
        shared.drivers.lock().insert(id, driver.clone());
        let run_stream = driver.run();
        tokio::spawn(async move {
            // It ends once the endpoint has stopped, which fails the stream.
            let follow_connections =
                update_stream_routes(&driver, connections, shared.reset_class.subscribe());
            tokio::select! {
                biased;
                () = follow_connections => {}
                () = run_stream => {}
            }
            let id = driver.lock().stream.id();
            shared.drivers.lock().remove(&id);
            // The standby gateway may report the peer's end before the primary closes the session's pipe.
            let has_session_ended = matches!(
                driver.lock().stream.error(),
                Some(StreamError::PeerGone | StreamError::Rejected(Rejection::UnknownSession))
            );
            if has_session_ended {
                Self(shared).invalidate_session(id.session);
            }
            drop(running);
        });
        halves
    }

    /// Asks for another session, if `id` is the current one.
    pub(super) fn invalidate_session(&self, id: SessionId) {
        if (self.0.session).send_if_modified(|state| state.invalidate_session(id)) {
            self.0.session_demand.notify_one();
        }
    }

    pub(super) fn reopen_stream(&self, driver: &Driver, id: ResumableId, prefix: Bytes) {
        let (table, mut drivers) = (
            self.find_route_table(Some(id.session)),
            self.0.drivers.lock(),
        );
        let mut state = driver.lock();
        let previous_id = state.stream.id();
        if state.stream.reopen(read_clock(), id, prefix) {
            state.stream.set_route_table(table);
            drivers.remove(&previous_id);
            drivers.insert(id, driver.clone());
            drop((state, drivers));
            driver.set_connections(self.0.connections.borrow().clone());
        }
    }

    /// Also forgets the tables of earlier sessions that have no streams.
    fn find_route_table(&self, session: Option<SessionId>) -> Arc<RouteTable> {
        let mut tables = self.0.route_tables.lock();
        tables.retain(|other, table| *other == session || Arc::strong_count(table) > 1);
        // A distributed stream ends at the gateway, which the link's own probes check.
        let probes_idle_route = self.0.probes_idle_routes && session.is_some();
        let create_table = || Arc::new(RouteTable::new(probes_idle_route));
        Arc::clone(tables.entry(session).or_insert_with(create_table))
    }

    fn start(
        endpoint: &Endpoint,
        config: ClientConfig,
        primary: watch::Receiver<Option<Connection>>,
        mut tasks: JoinSet<()>,
    ) -> Self {
        let manager = SessionManager::new(&config);
        let (publisher, connections) = watch::channel(Connections {
            class: config.class,
            credit_group: config.credit_group,
            unreachable: Some(manager.unreachable.clone()),
            ..Connections::default()
        });
        let (session, session_demand) = (manager.state.clone(), Arc::clone(&manager.demand));
        let unreachable = manager.unreachable.subscribe();
        let task_endpoint = endpoint.clone();
        tasks.spawn(async move {
            let follow_connections = async {
                tokio::join!(
                    follow_primary(primary, &publisher),
                    follow_standby(&task_endpoint, &publisher, manager.state.subscribe()),
                    manager.run(publisher.subscribe()),
                )
            };
            tokio::select! {
                biased;
                _ = follow_connections => {}
                () = task_endpoint.wait_until_stopped() => {}
            }
        });
        let counters = Arc::<Counters>::default();
        Self(Arc::new(ClientState {
            hedging: if config.class == Class::Realtime {
                config.hedging
            } else {
                Hedging::Off
            },
            budget: Arc::new(Budget::new(config.budget, Arc::clone(&counters))),
            counters,
            connections,
            session,
            session_demand,
            unreachable,
            running_streams: watch::Sender::new(()),
            reset_class: watch::Sender::new(config.class),
            drivers: Mutex::default(),
            probes_idle_routes: config.probes_idle_routes,
            route_tables: Mutex::default(),
            _tasks: tasks,
        }))
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Client")
            .field(&self.stats())
            .finish()
    }
}

/// Passes each change of `connections` to `driver`, until their sender is dropped.
async fn update_stream_routes(
    driver: &Driver,
    mut connections: watch::Receiver<Connections>,
    mut reset_class: watch::Receiver<Class>,
) {
    let mut class = connections.borrow().class;
    loop {
        tokio::select! {
            result = connections.changed() => if result.is_err() { return },
            Ok(()) = reset_class.changed() => {}
        }
        let previous_class = class;
        if driver.lock().stream.error().is_some() {
            class = *reset_class.borrow();
        }
        let latest = connections.borrow_and_update().clone();
        driver.set_connections(Connections { class, ..latest });
        if class != previous_class {
            driver.update(|stream, _| stream.repeat_reset());
        }
    }
}

async fn run_dial_loop(
    endpoint: Endpoint,
    class: Class,
    primary: watch::Sender<Option<Connection>>,
) {
    loop {
        let next_dial = Instant::now() + REDIAL_INTERVAL;
        match endpoint.connect(class).await {
            Ok(connection) => {
                connection.set_movable(true);
                primary.send_replace(Some(connection.clone()));
                connection.draining().await;
            }
            Err(ConnectionError::LocallyClosed) => return,
            Err(error) => tracing::warn!(%error, "cannot connect for resumable streams"),
        }
        primary.send_if_modified(|primary| {
            primary
                .take_if(|connection| connection.close_reason().is_some())
                .is_some()
        });
        sleep_until(next_dial).await;
    }
}

async fn follow_primary(
    mut primary: watch::Receiver<Option<Connection>>,
    publisher: &watch::Sender<Connections>,
) {
    primary.mark_changed();
    while primary.changed().await.is_ok() {
        publisher
            .send_modify(|connections| connections.primary = primary.borrow_and_update().clone());
    }
}

async fn follow_standby(
    endpoint: &Endpoint,
    publisher: &watch::Sender<Connections>,
    mut session: watch::Receiver<SessionState>,
) {
    let publish_standby = |standby: Option<&Connection>| {
        publisher.send_modify(|connections| connections.standby = standby.cloned());
    };
    let mut connections = publisher.subscribe();
    while let Ok(standby) = endpoint.standby().await {
        let is_shared = |each: &Connections| {
            (each.primary.as_ref()).is_some_and(|primary| primary.gateway() == standby.gateway())
        };
        // A refusal or a slow handshake can put the client on the standby's gateway.
        let keep_second_route = async {
            loop {
                publish_standby(Some(&standby));
                drop(connections.wait_for(is_shared).await);
                let class = connections.borrow().class;
                tokio::select! {
                    biased;
                    () = async { drop(connections.wait_for(|each| !is_shared(each)).await) } => {}
                    never = keep_substitute(endpoint, class, &standby, &mut session, publish_standby) => match never {},
                }
            }
        };
        tokio::select! {
            biased;
            () = standby.draining() => {}
            () = keep_second_route => {}
        }
        publish_standby(None);
    }
}

/// While the client has a session, publishes a connection to another gateway instead of `standby`.
async fn keep_substitute(
    endpoint: &Endpoint,
    class: Class,
    standby: &Connection,
    session: &mut watch::Receiver<SessionState>,
    publish_standby: impl Fn(Option<&Connection>),
) -> Infallible {
    let (avoided, mut interval) = (Vec::from_iter(standby.gateway()), REDIAL_INTERVAL);
    while (session
        .wait_for(|state| state.get_session_id().is_some())
        .await)
        .is_ok()
    {
        if let Ok(substitute) = endpoint.connect_avoiding(class, &avoided).await {
            substitute.set_movable(true);
            publish_standby(Some(&substitute));
            substitute.draining().await;
            publish_standby(Some(standby));
        }
        sleep(interval).await;
        interval = MAX_SUBSTITUTE_INTERVAL.min(2 * interval);
    }
    std::future::pending().await
}
