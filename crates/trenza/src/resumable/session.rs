//! A client's session, and the task that has one ready before a stream needs it.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use thiserror::Error;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use trenza_proto::resumable::Frame;

use super::pipe::{Connections, Pipe, get_reset_code};
use super::{
    CODE_PEER_GONE, CODE_PEER_UNREACHABLE, Client, ClientConfig, Receiver, ResumableId, Sender,
    SessionId, StreamKind,
};
use crate::Connection;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How often a pending request checks whether its connection has stalled.
const DETOUR_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How long streams wait for one gateway's answer before the request is also sent through the other.
const HEDGE_DELAY: Duration = Duration::from_millis(150);
/// The same for a first request, whose second answer would be another session. It doubles with each refusal.
const MIN_FIRST_HEDGE_DELAY: Duration = Duration::from_secs(1);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(30);

/// Tells the accepting end that the sessions of an earlier process are abandoned.
static PROCESS_ID: LazyLock<u64> = LazyLock::new(rand::random);

/// The right to open streams to one accepting process.
#[derive(Clone, Debug)]
pub struct Session {
    pub(super) client: Client,
    grant: Grant,
}

/// Why a [`Client`] has no session.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum SessionError {
    /// The gateway reset the request with this code. It is repeated on the next connection.
    #[error("the gateway refused the session request with code {0}")]
    Refused(u64),
    /// The client's endpoint, or the runtime of its tasks, has stopped.
    #[error("the client's endpoint or runtime has stopped")]
    Stopped,
}

#[derive(Clone, Debug)]
pub(super) struct Grant {
    id: SessionId,
    label: Bytes,
    next_number: Arc<AtomicU64>,
}

pub(super) enum SessionState {
    Unrequested,
    Pending,
    Issued(Grant),
    Refused { code: u64, connection_id: u64 },
    Stopped,
}

impl SessionState {
    pub fn get_session_id(&self) -> Option<SessionId> {
        match self {
            Self::Issued(grant) => Some(grant.id),
            _ => None,
        }
    }

    /// The label of the accepting process, or `None` after a refusal. The outer value is `None`
    /// while a request is pending.
    pub fn get_label(&self) -> Option<Option<&Bytes>> {
        match self {
            Self::Issued(grant) => Some(Some(&grant.label)),
            Self::Refused { .. } => Some(None),
            _ => None,
        }
    }

    /// Returns whether a request is now pending.
    pub fn invalidate_label(&mut self, label: &[u8]) -> bool {
        match self {
            Self::Issued(Grant {
                id, label: current, ..
            }) if current == label => {
                let id = *id;
                self.invalidate_session(id)
            }
            _ => matches!(self, Self::Pending),
        }
    }

    /// Returns whether `id` was the current session.
    pub fn invalidate_session(&mut self, id: SessionId) -> bool {
        let is_current = self.get_session_id() == Some(id);
        if is_current {
            *self = Self::Pending;
        }
        is_current
    }
}

impl Session {
    pub(super) fn new(client: Client, grant: Grant) -> Self {
        Self { client, grant }
    }

    /// What the accepting application passed to [`Acceptor::accept`](super::Acceptor::accept), for
    /// example the address by which gateways find it.
    pub fn label(&self) -> &[u8] {
        &self.grant.label
    }

    /// Opens a stream without a round trip. Each of its attachments starts with `prefix`.
    pub fn open_stream(&self, prefix: Bytes, kind: StreamKind) -> (Sender, Receiver) {
        self.client.open_stream(self.take_stream_id(), prefix, kind)
    }

    pub(super) fn take_stream_id(&self) -> ResumableId {
        ResumableId {
            session: self.grant.id,
            number: self.grant.next_number.fetch_add(1, Relaxed),
        }
    }
}

/// Makes the session's task send a request.
#[derive(Default)]
pub(super) struct SessionDemand {
    notify: Notify,
    /// The connection for that request, instead of the primary.
    connection: Mutex<Option<Connection>>,
}

impl SessionDemand {
    pub fn notify_one(&self) {
        self.notify.notify_one();
    }

    pub fn request_through(&self, connection: &Connection) {
        *self.connection.lock() = Some(connection.clone());
        self.notify_one();
    }
}

pub(super) struct SessionManager {
    pub state: watch::Sender<SessionState>,
    /// Asks for the first request, or for another because the session is unknown at the other end.
    pub demand: Arc<SessionDemand>,
    /// The connection on which the accepting process was last unreachable.
    pub unreachable: watch::Sender<Option<u64>>,
    config: ClientConfig,
    connections: watch::Receiver<Connections>,
    latest_grant: Mutex<Option<Grant>>,
}

impl Drop for SessionManager {
    fn drop(&mut self) {
        self.state.send_replace(SessionState::Stopped);
    }
}

impl SessionManager {
    pub fn new(config: &ClientConfig) -> Self {
        let state = match config.session_prefix.is_empty() {
            true => SessionState::Unrequested,
            false => SessionState::Pending,
        };
        Self {
            state: watch::Sender::new(state),
            demand: Arc::default(),
            unreachable: watch::Sender::new(None),
            config: config.clone(),
            connections: watch::channel(Connections::default()).1,
            latest_grant: Mutex::default(),
        }
    }

    pub async fn run(mut self, mut connections: watch::Receiver<Connections>) {
        self.connections = connections.clone();
        let demand = Arc::clone(&self.demand);
        if matches!(*self.state.borrow(), SessionState::Unrequested) {
            demand.notify.notified().await;
            self.state.send_replace(SessionState::Pending);
        }
        loop {
            let primary = connections.borrow().primary.clone();
            let id = primary.as_ref().map(Connection::id);
            let is_replaced =
                |connections: &Connections| connections.primary.as_ref().map(Connection::id) != id;
            let other = demand.connection.lock().take();
            let (state, routes) = (self.state.subscribe(), connections.clone());
            let find_detour =
                |connection| wait_for_detour(state.clone(), routes.clone(), connection);
            let keep_session = async {
                if let Some(other) = other.filter(|other| Some(other.id()) != id) {
                    // A standby that has just been replaced still answers, and the primary may not.
                    let mut state = self.state.subscribe();
                    let wait_for_release = async {
                        other.draining().await;
                        drop(state.wait_for(|state| state.get_label().is_some()).await);
                    };
                    tokio::select! {
                        () = self.keep_session_until_refusal(&other) => {}
                        () = wait_for_release => {}
                        Some(standby) = find_detour(Some(other.clone())) => return standby,
                    }
                }
                let keep_on_primary = async {
                    if let Some(primary) = &primary {
                        self.keep_session(primary).await;
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    standby = keep_on_primary => standby,
                    Some(standby) = find_detour(primary.clone()) => standby,
                }
            };
            tokio::select! {
                // An answer to a request that precedes the demand must not satisfy it.
                biased;
                () = demand.notify.notified() => {}
                standby = keep_session => *demand.connection.lock() = Some(standby),
                true = async { connections.wait_for(is_replaced).await.is_ok() } => {}
            }
        }
    }

    /// Repeats the request whenever its pipe ends, until `connection` ends or refuses it.
    async fn keep_session(&mut self, connection: &Connection) {
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let result = self.hold_session(connection).await;
            let is_retried = |code: &u64| {
                [0, CODE_PEER_GONE, CODE_PEER_UNREACHABLE].contains(code)
                    || self.config.retried_codes.contains(code)
            };
            let result = result.map_err(|error| get_reset_code(&error));
            if result == Err(Some(CODE_PEER_UNREACHABLE)) {
                self.unreachable.send_replace(Some(connection.id()));
            }
            match result {
                // A gateway's failure says nothing about the session.
                _ if connection.close_reason().is_some() => return,
                Err(Some(code)) if !is_retried(&code) => {
                    let connection_id = connection.id();
                    self.state.send_replace(SessionState::Refused {
                        code,
                        connection_id,
                    });
                    return;
                }
                Err(_) => retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay),
                Ok(()) => retry_delay = MIN_RETRY_DELAY,
            }
            self.state.send_replace(SessionState::Pending);
            sleep(retry_delay).await;
        }
    }

    /// For a connection other than the primary, whose refusals say nothing about the primary's gateway.
    async fn keep_session_until_refusal(&mut self, connection: &Connection) {
        while self.hold_session(connection).await.is_ok() && connection.close_reason().is_none() {
            self.state.send_replace(SessionState::Pending);
            sleep(MIN_RETRY_DELAY).await;
        }
    }

    /// Requests a session through `connection`, and returns when the request's pipe has ended.
    async fn hold_session(&mut self, connection: &Connection) -> io::Result<()> {
        let (mut pipe, id, label) = tokio::select! {
            biased;
            result = self.request_through(connection) => result?,
            never = self.hedge_request(connection) => match never {},
        };
        self.publish_session(id, label);
        pipe.wait_until_closed().await;
        Ok(())
    }

    /// Returns the request's pipe, and the session and label of its answer.
    async fn request_through(
        &self,
        connection: &Connection,
    ) -> io::Result<(Pipe, SessionId, Vec<u8>)> {
        let (mut send, receive) = connection.open_bi().await.map_err(io::Error::other)?;
        send.set_class(self.config.class);
        let stream_id = send.id();
        let mut pipe = Pipe::new(send, receive);
        let previous = self.get_latest_id();
        let (id, label) = request_session(&mut pipe, &self.config.session_prefix, previous).await?;
        connection.update(|connection, _| connection.mark_stream_idle(stream_id));
        Ok((pipe, id, label))
    }

    /// Confirms the latest session through the other gateway while `connection` has not answered, since an
    /// overloaded gateway can take seconds without stalling. It never selects another accepting process.
    async fn hedge_request(&self, connection: &Connection) -> Infallible {
        let is_pending = |state: &SessionState| matches!(state, SessionState::Pending);
        let (mut state, is_peer_fixed) = (self.state.subscribe(), self.config.is_peer_fixed);
        let mut delay = (self.get_latest_id()).map_or(MIN_FIRST_HEDGE_DELAY, |_| HEDGE_DELAY);
        while is_peer_fixed || self.get_latest_id().is_some() {
            drop(state.wait_for(is_pending).await);
            sleep(delay).await;
            let Connections {
                primary, standby, ..
            } = self.connections.borrow().clone();
            let Some(other) = (primary.into_iter().chain(standby))
                .find(|each| each.gateway() != connection.gateway() && !each.is_stalled())
            else {
                continue;
            };
            let result = tokio::select! {
                biased;
                () = other.draining() => continue,
                result = self.request_through(&other) => result,
            };
            let mut pipe = match result {
                Ok((pipe, id, label)) if is_peer_fixed || Some(id) == self.get_latest_id() => {
                    self.publish_session(id, label);
                    pipe
                }
                _ if is_peer_fixed => {
                    delay = (2 * delay).clamp(MIN_FIRST_HEDGE_DELAY, MAX_HEDGE_DELAY);
                    continue;
                }
                _ => break,
            };
            delay = HEDGE_DELAY;
            pipe.wait_until_closed().await;
            // A gateway's failure says nothing about the session.
            if other.close_reason().is_none() {
                self.state.send_replace(SessionState::Pending);
            }
        }
        std::future::pending().await
    }

    fn get_latest_id(&self) -> Option<SessionId> {
        self.latest_grant.lock().as_ref().map(|grant| grant.id)
    }

    fn publish_session(&self, id: SessionId, label: Vec<u8>) {
        let mut latest_grant = self.latest_grant.lock();
        let continued = latest_grant.take().filter(|grant| grant.id == id);
        let next_number = continued.map(|grant| grant.next_number).unwrap_or_default();
        let grant = latest_grant.insert(Grant {
            id,
            label: label.into(),
            next_number,
        });
        self.state.send_replace(SessionState::Issued(grant.clone()));
    }
}

/// Returns the standby connection once a request waits on the stalled `connection`, and the standby works.
async fn wait_for_detour(
    mut state: watch::Receiver<SessionState>,
    connections: watch::Receiver<Connections>,
    connection: Option<Connection>,
) -> Option<Connection> {
    loop {
        drop(
            state
                .wait_for(|state| matches!(state, SessionState::Pending))
                .await
                .ok()?,
        );
        sleep(DETOUR_CHECK_INTERVAL).await;
        let standby = connections.borrow().standby.clone();
        if matches!(*state.borrow(), SessionState::Pending)
            && connection.as_ref().is_some_and(Connection::is_stalled)
            && let Some(standby) = standby.filter(|standby| !standby.is_stalled())
        {
            return Some(standby);
        }
    }
}

/// Returns the session and the label with which the accepting process answers on `pipe`.
async fn request_session(
    pipe: &mut Pipe,
    prefix: &[u8],
    previous: Option<SessionId>,
) -> io::Result<(SessionId, Vec<u8>)> {
    let process = *PROCESS_ID;
    pipe.write_frame(prefix, &Frame::SessionRequest { process, previous })
        .await?;
    match pipe.read_frame().await? {
        Frame::Session { id, label } => Ok((id, label)),
        _ => Err(io::ErrorKind::ConnectionRefused.into()),
    }
}
