//! Leaves a connector that no gateway hears.
//!
//! Invariant: each connector process that has a forward's session or one of its streams is watched
//! through the forward's gateway and the standby.

mod inquiry;
mod task;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, Weak};

use tokio_util::task::AbortOnDropHandle;
use trenza::Connection;
use trenza::resumable::{Client, SessionId};
use trenza_wire::control::ConnectorState;
use trenza_wire::protocol::InstanceId;

use self::task::WatchTask;
use super::dialer::Dialer;
use crate::config::{ClassName, ForwardConfig, Name, Protocol};

/// Belongs to one forward.
pub struct Failover {
    service: Name,
    class: ClassName,
    /// Whether `failover_timeout_ms` applies. Other TCP classes prefer a delay to a reset.
    has_timeout: bool,
    dialer: Arc<Dialer>,
    client: Client,
    /// The forward's connection, while a session request avoids it.
    bypassed: Mutex<Option<Connection>>,
    watches: Mutex<HashMap<InstanceId, Weak<InstanceWatch>>>,
}

/// The process is watched while this exists.
pub struct InstanceWatch {
    pub instance: InstanceId,
    /// The sessions in which streams have been opened since the latest failure.
    sessions: Arc<Mutex<HashSet<SessionId>>>,
    reports: Reports,
    _task: AbortOnDropHandle<()>,
}

/// What each gateway has last said of one process.
type Reports = Arc<Mutex<Vec<(Connection, ConnectorState)>>>;

impl InstanceWatch {
    /// Whether a gateway has reported its silence, and none that the vehicle reaches hears it.
    pub fn is_silent(&self) -> bool {
        let reports = self.reports.lock().unwrap();
        let mut reached = reports.iter().filter(|(each, _)| !each.is_stalled());
        (reached.clone()).any(|(_, state)| matches!(state, ConnectorState::Silent { .. }))
            && reached.all(|(_, state)| *state != ConnectorState::Answering)
    }

    /// Whether the gateway of `connection` has reported its silence, and another that the vehicle reaches hears it.
    fn is_heard_only_elsewhere(&self, connection: &Connection) -> bool {
        let reports = self.reports.lock().unwrap();
        let mut reached = reports.iter().filter(|(each, _)| !each.is_stalled());
        (reached.clone()).any(|(each, state)| {
            each.id() == connection.id() && matches!(state, ConnectorState::Silent { .. })
        }) && reached.any(|(_, state)| *state == ConnectorState::Answering)
    }
}

impl Failover {
    pub fn spawn(config: &ForwardConfig, dialer: &Arc<Dialer>, client: &Client) -> Arc<Self> {
        let has_timeout = config.class == ClassName::Realtime || config.protocol == Protocol::Udp;
        Self::spawn_for_service(&config.service, config.class, has_timeout, dialer, client)
    }

    /// Without calls of [`watch_instance`](Self::watch_instance), it moves streams and resets none.
    pub fn spawn_for_service(
        service: &Name,
        class: ClassName,
        has_timeout: bool,
        dialer: &Arc<Dialer>,
        client: &Client,
    ) -> Arc<Self> {
        let failover = Arc::new(Self {
            service: service.clone(),
            class,
            has_timeout,
            dialer: Arc::clone(dialer),
            client: client.clone(),
            bypassed: Mutex::default(),
            watches: Mutex::default(),
        });
        dialer.spawn_task(Arc::clone(&failover).follow_session());
        failover
    }

    /// The streams of `session` fail with the process.
    pub fn watch_instance(
        self: &Arc<Self>,
        instance: InstanceId,
        session: Option<SessionId>,
    ) -> Arc<InstanceWatch> {
        let mut watches = self.watches.lock().unwrap();
        watches.retain(|_, watch| watch.strong_count() > 0);
        let watch = watches.get(&instance).and_then(Weak::upgrade);
        let watch = watch.unwrap_or_else(|| {
            let (sessions, reports) = (Arc::default(), Reports::default());
            let task = WatchTask::new(
                Arc::clone(self),
                instance,
                Arc::clone(&sessions),
                Arc::clone(&reports),
            );
            let _task = AbortOnDropHandle::new(tokio::spawn(task.run()));
            Arc::new(InstanceWatch {
                instance,
                sessions,
                reports,
                _task,
            })
        });
        watches.insert(instance, Arc::downgrade(&watch));
        watch.sessions.lock().unwrap().extend(session);
        watch
    }

    /// Leaves the forward's gateway if only another one hears its connector. A session request would wait
    /// there until the gateway's dial has timed out.
    pub fn leave_isolated_gateway(&self) {
        let Some(current) = self.dialer.watch_connection().borrow().clone() else {
            return;
        };
        let watches = self.watches.lock().unwrap();
        let mut watches = watches.values().filter_map(Weak::upgrade);
        if watches.any(|watch| watch.is_heard_only_elsewhere(&current)) {
            self.dialer.report_unreachable(Some(current.id()));
        }
    }

    async fn follow_session(self: Arc<Self>) {
        let (mut label, mut _watch) = (None, None);
        loop {
            label = self.client.wait_for_other_label(label.as_ref()).await;
            // The new session's streams would otherwise wait for that gateway until they are overdue.
            if let Some(connection) = self.bypassed.lock().unwrap().take() {
                self.client.report_silence(&connection);
            }
            let instance = label.as_deref().and_then(|label| label.try_into().ok());
            _watch = instance.map(|instance| self.watch_instance(InstanceId(instance), None));
        }
    }
}
