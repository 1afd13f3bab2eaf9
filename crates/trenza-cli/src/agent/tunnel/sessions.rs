//! Keeps a session of each class with each of the tunnel's connectors.
//!
//! Invariant: the data path has the latest session of each client. It loses one only while that is not
//! renewed and its streams fail, so neither an outage nor one gateway's loss of a connector removes any.
//! Gateways rank the connectors differently, so a session also stays when its index names another known connector.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use tokio::time::{Instant, timeout};
use tracing::warn;
use trenza::resumable::{Client, ClientConfig, Session, SessionError};
use trenza::{Class, Connection};
use trenza_tunnel::{HubId, HubSession, MAX_HUB_COUNT, VehicleTunnel};
use trenza_wire::protocol::{InstanceId, Refusal, Request, encode_message};

use crate::agent::dialer::Dialer;
use crate::agent::failover::Failover;
use crate::config::{ClassName, Name};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often a gateway that has refused a session is asked again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The `index` of a session request. `None` asks for the gateway's best connector, and sorts first.
type Index = Option<u8>;

pub struct Sessions {
    tunnel: Arc<VehicleTunnel>,
    /// A class stays when a reload removes its last rule, since its streams may still hold packets.
    dialers: Mutex<BTreeMap<Class, (ClassName, Arc<Dialer>)>>,
    /// `None` once the agent stops.
    clients: Mutex<Option<BTreeMap<(Index, Class), ClientState>>>,
    /// The sessions whose index now names another connector, and since when. `clients` is locked first.
    displaced: Mutex<Vec<(HubSession, Instant)>>,
}

struct ClientState {
    client: Client,
    session: Option<HubSession>,
}

impl Sessions {
    pub fn new(tunnel: &Arc<VehicleTunnel>) -> Arc<Self> {
        Arc::new(Self {
            tunnel: Arc::clone(tunnel),
            dialers: Mutex::default(),
            displaced: Mutex::default(),
            clients: Mutex::new(Some(BTreeMap::new())),
        })
    }

    /// Asks for sessions of `classes`, which list the most urgent first. `dial` is called for each new class.
    pub fn add_classes(
        self: &Arc<Self>,
        classes: &[ClassName],
        dial: impl Fn(ClassName) -> Arc<Dialer>,
    ) {
        for name in classes {
            let mut dialers = self.dialers.lock().unwrap();
            dialers
                .entry((*name).into())
                .or_insert_with(|| (*name, dial(*name)));
        }
        // The other classes ask only for the connectors that exist.
        for name in classes.iter().take(1) {
            for index in (0..MAX_HUB_COUNT as u8).map(Some).chain([None]) {
                self.start_client(index, (*name).into());
            }
        }
        let clients = self.clients.lock().unwrap();
        let answered = clients
            .iter()
            .flatten()
            .filter(|(_, state)| state.session.is_some());
        let indices = Vec::from_iter(answered.filter_map(|((index, _), _)| *index));
        drop(clients);
        indices
            .into_iter()
            .for_each(|index| self.start_every_class(index));
    }

    /// Most urgent first.
    pub fn list_dialers(&self) -> Vec<Arc<Dialer>> {
        let dialers = self.dialers.lock().unwrap();
        Vec::from_iter(dialers.values().map(|(_, dialer)| Arc::clone(dialer)))
    }

    /// Whether `class` has a connection on which any link works.
    pub fn has_connection(&self, class: Class) -> bool {
        let dialers = self.dialers.lock().unwrap();
        let connection = (dialers.get(&class))
            .and_then(|(_, dialer)| dialer.watch_connection().borrow().clone());
        connection.is_some_and(|connection| !connection.is_stalled())
    }

    /// Resets all streams, and returns their clients.
    pub fn stop(&self) -> Vec<Client> {
        let clients = self.clients.lock().unwrap().take().unwrap_or_default();
        self.tunnel.set_sessions(Vec::new());
        clients.into_values().map(|state| state.client).collect()
    }

    fn start_every_class(self: &Arc<Self>, index: u8) {
        for class in Class::ALL {
            self.start_client(Some(index), class);
        }
    }

    fn start_client(self: &Arc<Self>, index: Index, class: Class) {
        let dialer = self.dialers.lock().unwrap().get(&class).cloned();
        let mut clients = self.clients.lock().unwrap();
        if let (Some(clients), Some((name, dialer))) = (&mut *clients, dialer)
            && !clients.contains_key(&(index, class))
            && let Ok(client) = create_client(&dialer, name, index)
        {
            tokio::spawn(Arc::clone(self).follow_client(client.clone(), index, name, dialer));
            let session = None;
            clients.insert((index, class), ClientState { client, session });
        }
    }

    async fn follow_client(
        self: Arc<Self>,
        client: Client,
        index: Index,
        class: ClassName,
        dialer: Arc<Dialer>,
    ) {
        let key = (index, class.into());
        let (mut hub, mut renewal_time, mut has_warned) = (None, Instant::now(), false);
        loop {
            let result = timeout(CHECK_INTERVAL, client.session()).await;
            if let Ok(Ok(session)) = result {
                let label = session.label().to_vec().into();
                let session = describe_session(session, class);
                hub = session.as_ref().map(|session| session.hub);
                (renewal_time, has_warned) = (Instant::now(), false);
                self.publish_session(key, session);
                if let Some(index) = index {
                    self.start_every_class(index);
                }
                let _ = timeout(CHECK_INTERVAL, client.wait_for_other_label(Some(&label))).await;
                continue;
            }
            if let Ok(Err(SessionError::Stopped)) = result {
                return;
            }
            let has_failed = |hub: &mut HubId| self.tunnel.has_failed(*hub, renewal_time.elapsed());
            if hub.take_if(has_failed).is_some() {
                self.publish_session(key, None);
            }
            if let Ok(Err(error)) = result {
                if index.is_none() && !std::mem::replace(&mut has_warned, true) {
                    warn!(%error, "the gateway has no [tunnel] with connectors");
                }
                let answer = handle_refusal(&client, &dialer);
                // A reload can give the gateway a tunnel while the connection lasts.
                if timeout(RETRY_INTERVAL, answer).await.is_err() {
                    client.repeat_session_request();
                }
            }
        }
    }

    fn publish_session(&self, key: (Index, Class), session: Option<HubSession>) {
        let Some(clients) = &mut *self.clients.lock().unwrap() else {
            return;
        };
        let mut displaced = self.displaced.lock().unwrap();
        // A restarted connector is new at every index, so its old session ends at once.
        let is_reordered = session.as_ref().is_some_and(|new| {
            let others =
                (clients.iter()).filter(|((index, _), _)| index.is_some() && *index != key.0);
            (others.filter_map(|(_, state)| state.session.as_ref()))
                .chain(displaced.iter().map(|(session, _)| session))
                .any(|other| other.hub == new.hub)
        });
        let state = clients.get_mut(&key);
        let previous = state.and_then(|state| std::mem::replace(&mut state.session, session));
        let previous = previous.filter(|_| is_reordered && key.0.is_some());
        displaced.extend(previous.map(|session| (session, Instant::now())));
        displaced.retain(|(old, time)| {
            let indexed = (clients.iter()).filter(|((index, _), _)| index.is_some());
            let mut sessions = indexed.filter_map(|(_, state)| state.session.as_ref());
            !sessions.any(|each| (each.hub, each.class) == (old.hub, old.class))
                && !self.tunnel.has_failed(old.hub, time.elapsed())
        });
        let sessions = clients.values().filter_map(|state| state.session.clone());
        let sessions = sessions.chain(displaced.iter().map(|(session, _)| session.clone()));
        self.tunnel.set_sessions(sessions.collect());
    }
}

/// Leaves a gateway that has no tunnel. Returns at a session, or at the answer on the next connection.
async fn handle_refusal(client: &Client, dialer: &Dialer) {
    let mut connections = dialer.watch_connection();
    let connection = connections.borrow_and_update().clone();
    let answer = client.wait_for_session(connection.as_ref()).now_or_never();
    if matches!(answer, Some(Err(SessionError::Refused(code))) if code == Refusal::NoConnector as u64)
    {
        dialer.report_unreachable(connection.as_ref().map(Connection::id));
    }
    let wait_for_next_answer = async {
        drop(connections.changed().await);
        let next = connections.borrow().clone();
        drop(client.wait_for_session(next.as_ref()).await);
    };
    tokio::select! {
        Ok(_) = client.wait_for_session(None) => {}
        () = wait_for_next_answer => {}
    }
}

fn create_client(dialer: &Arc<Dialer>, class: ClassName, index: Index) -> Result<Client> {
    let (mut config, service) = (ClientConfig::new(class.into()), Name::tunnel());
    let request = Request::Session {
        service,
        class,
        index,
    };
    config.session_prefix = encode_message(&request)?.into();
    config.is_peer_fixed = index.is_some();
    // The gateways report a silent connector.
    config.probes_idle_routes = false;
    // The connector's credentials can change while the connection to the gateway lasts.
    config.retried_codes = vec![Refusal::Unauthorized as u64];
    let client = dialer.create_resumable_client(config);
    Failover::spawn_for_service(&Name::tunnel(), class, false, dialer, &client);
    Ok(client)
}

fn describe_session(session: Session, class: ClassName) -> Option<HubSession> {
    let instance = InstanceId(session.label().try_into().ok()?);
    let request = Request::Attach {
        service: Name::tunnel(),
        class,
        instance,
        ticket: None,
        is_long: None,
    };
    Some(HubSession {
        hub: HubId(u64::from_be_bytes(instance.0)),
        class: class.into(),
        session,
        prefix: encode_message(&request).ok()?.into(),
    })
}
