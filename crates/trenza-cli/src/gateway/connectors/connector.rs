//! One connector address, and what the gateway knows about the process there.
//!
//! Invariant: an ICMP error, which anyone on the path can send, never ends a process that is heard.
//! A silent one is reported as ended until it answers again, and the agent believes that only if no
//! other gateway reaches it (journal/icmp-error-for-a-live-connector.md).

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use trenza::{Class, Connection, ConnectionError};
use trenza_forward::relay::udp;
use trenza_forward::service::{DelayNotice, StateSource};
use trenza_wire::backoff::Backoff;
use trenza_wire::connector::{
    Announcement, CLOSE_CODE_STOPPING, GatewayRequest, MAX_MESSAGE_LENGTH, RelayHeader,
};
use trenza_wire::protocol::{InstanceId, Stream, read_message};
use trenza_wire::status::{ConnectionState, RemoteConnectorStatus};

use super::confirmation::Responders;
use super::dialer::{
    CONNECT_TIMEOUT, ConnectorDialer, DialSettings, SharedAddress, Traffic, WatchedInstance,
};
use crate::config::Name;

const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A connector whose port seems closed has ended if it has been silent for this long.
/// Once its heartbeats are unacknowledged, it probes every 200 ms for 2 s.
const LIVENESS_TIMEOUT: Duration = Duration::from_millis(500);
/// A connector that is no longer listed is forgotten once it has been unreachable for longer than its
/// streams wait.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(30);
/// How many ended processes are remembered, for vehicles that were out of coverage during restarts.
const MAX_ENDED_INSTANCE_COUNT: usize = 64;

pub struct Connector {
    monitor: Arc<Monitor>,
    pub responders: Responders,
    _task: AbortOnDropHandle<()>,
}

/// How suitable a connected connector is for a service's new sessions. Greater is better.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct Preference {
    is_responsive: bool,
    is_eligible: bool,
    has_service: bool,
    is_listed: bool,
}

/// Keeps a connection on which the connector announces itself.
struct Monitor {
    dialer: Arc<ConnectorDialer>,
    state: Mutex<State>,
    changes: watch::Sender<()>,
}

#[derive(Clone, Default, PartialEq)]
struct State {
    /// The latest announcement on the open connection.
    announcement: Option<Announcement>,
    /// When the latest connection with an announcement ended.
    disconnection_time: Option<Instant>,
    is_stalled: bool,
    /// Whether the stall, or the silence that led to it, has lasted for `LIVENESS_TIMEOUT`.
    is_silent: bool,
    /// Whether the process was heard after an ICMP error for its port, as behind a firewall's `reject`.
    has_false_icmp_errors: bool,
    /// Whether the latest lookup of the connector's name lacked this address.
    is_unlisted: bool,
    latest_instance: Option<InstanceId>,
    /// The processes that are known to have ended, newest first. Silence does not prove that.
    ended_instances: VecDeque<InstanceId>,
    last_error: Option<String>,
    /// By service, whether it accepts connections. They exist only during a diversion.
    probe_results: HashMap<String, Option<bool>>,
}

impl Connector {
    pub fn spawn(
        address: SocketAddr,
        settings: &Arc<DialSettings>,
        changes: &watch::Sender<()>,
    ) -> Arc<Self> {
        let monitor = Arc::new(Monitor {
            dialer: ConnectorDialer::new(address, settings),
            state: Mutex::default(),
            changes: changes.clone(),
        });
        let task = tokio::spawn(Arc::clone(&monitor).run());
        Arc::new(Self {
            monitor,
            responders: Responders::default(),
            _task: AbortOnDropHandle::new(task),
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.monitor.dialer.address
    }

    /// Whether the first dial has neither succeeded nor failed yet.
    pub fn is_starting(&self) -> bool {
        self.inspect_state(|state| state.announcement.is_none() && state.last_error.is_none())
    }

    /// Whether streams may still need the gateway's knowledge of this address.
    pub fn may_hold_streams(&self) -> bool {
        self.inspect_state(|state| {
            state.announcement.is_some()
                || (state.disconnection_time).is_some_and(|time| time.elapsed() < UNLISTED_TIMEOUT)
        })
    }

    pub fn is_running(&self, instance: InstanceId) -> bool {
        self.inspect_state(|state| {
            state.announcement.is_some() && state.latest_instance == Some(instance)
        })
    }

    pub fn has_ended(&self, instance: InstanceId) -> bool {
        self.inspect_state(|state| state.ended_instances.contains(&instance))
    }

    pub fn is_stalled(&self) -> bool {
        self.inspect_state(|state| state.is_stalled)
    }

    /// The connected process, if it has not answered for `LIVENESS_TIMEOUT`.
    pub fn get_silent_instance(&self) -> Option<InstanceId> {
        self.inspect_state(|state| state.latest_instance.filter(|_| state.is_silent))
    }

    /// `None` without a connection.
    pub fn get_preference(&self, service: &Name) -> Option<Preference> {
        self.inspect_state(|state| {
            Some(Preference {
                is_responsive: !state.is_stalled,
                is_eligible: self.monitor.dialer.settings.notices.states.is_eligible(
                    service.as_str(),
                    StateSource::Connector(self.address()),
                    state.probe_results.get(service.as_str()).copied().flatten(),
                ),
                has_service: state
                    .announcement
                    .as_ref()?
                    .available_services
                    .contains(service),
                is_listed: !state.is_unlisted,
            })
        })
    }

    pub fn set_listed(&self, is_listed: bool) {
        self.monitor
            .update_state(|state| state.is_unlisted = !is_listed);
    }

    pub fn get_status(&self, name: &str) -> RemoteConnectorStatus {
        self.inspect_state(|state| RemoteConnectorStatus {
            name: name.to_owned(),
            address: Some(self.address()),
            state: match state.announcement {
                None => ConnectionState::Connecting,
                Some(_) if state.is_stalled => ConnectionState::Stalled,
                Some(_) => ConnectionState::Connected,
            },
            last_error: state.last_error.clone(),
        })
    }

    /// Opens a stream on the current worker's connection, and writes `header`.
    pub async fn open_stream(&self, header: RelayHeader, traffic: Traffic) -> Result<Stream> {
        let (_, class) = header
            .request
            .get_target()
            .context("the request names no service")?;
        let connection = self.monitor.dialer.get_connection(traffic);
        let connection = timeout(CONNECT_TIMEOUT, connection).await??;
        let mut stream = Stream::open(&connection, &GatewayRequest::Relay(header)).await?;
        stream.send.set_class(class.into());
        Ok(stream)
    }

    fn inspect_state<T>(&self, inspect: impl FnOnce(&State) -> T) -> T {
        inspect(&self.monitor.state.lock().unwrap())
    }
}

impl Monitor {
    async fn run(self: Arc<Self>) {
        let mut backoff = Backoff::new(MAX_REDIAL_DELAY);
        loop {
            let start = Instant::now();
            let Err(error) = self.watch_connector().await;
            let error = Some(format!("{error:#}"));
            self.update_state(|state| {
                let was_connected = state.announcement.take().is_some();
                if was_connected {
                    state.disconnection_time = Some(Instant::now());
                }
                if was_connected || state.last_error != error {
                    warn!(address = %self.dialer.address, error, "connector unreachable");
                }
                (state.is_stalled, state.is_silent, state.last_error) = (false, false, error);
            });
            if start.elapsed() >= MAX_REDIAL_DELAY {
                backoff.reset();
            }
            backoff.sleep().await;
        }
    }

    async fn watch_connector(&self) -> Result<Infallible> {
        self.check_port(None).await?;
        // It carries no load, so the connector must not count it. Its stream still has priority.
        let connection = self
            .dialer
            .dial(Class::Standard, &Traffic::Resumable)
            .await?;
        connection.set_default_class(Class::Realtime);
        let states = &self.dialer.settings.notices.states;
        let source = StateSource::Connector(self.dialer.address);
        let record_probe = |service: &str, result| {
            self.update_state(|state| {
                state.probe_results.insert(service.to_owned(), result);
            })
        };
        let result = tokio::select! {
            // A connector without a control stream still works, and its services are unverified.
            Ok(never) = states.import_states(&connection, source, record_probe) => match never {},
            result = self.read_announcements(&connection) => result,
            result = self.detect_stalls(&connection) => result,
        };
        let reason = connection.close_reason();
        if let Some(ConnectionError::PeerApplication {
            code: CLOSE_CODE_STOPPING,
            ..
        }) = reason
        {
            self.update_state(|state| self.end_instance(state));
        }
        reason.map_or(result, |reason| Err(reason.into()))
    }

    async fn read_announcements(&self, connection: &Connection) -> Result<Infallible> {
        let mut stream = Stream::open(connection, &GatewayRequest::Watch).await?;
        loop {
            let announcement: Announcement =
                read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await?;
            self.update_state(|state| {
                if state.latest_instance != Some(announcement.instance) {
                    self.end_instance(state);
                    *self.dialer.watched.lock().unwrap() = WatchedInstance {
                        instance: Some(announcement.instance),
                        mismatch_time: None,
                    };
                }
                state
                    .ended_instances
                    .retain(|ended| *ended != announcement.instance);
                state.latest_instance = Some(announcement.instance);
                if state.announcement.replace(announcement).is_none() {
                    info!(address = %self.dialer.address, "connector connected");
                }
            });
        }
    }

    async fn detect_stalls(&self, connection: &Connection) -> Result<Infallible> {
        let (mut receive_time, mut silence_start) = (None, Instant::now());
        let mut stall_start = None;
        loop {
            sleep(STALL_CHECK_INTERVAL).await;
            if get_receive_time(connection) != receive_time {
                (receive_time, silence_start) = (get_receive_time(connection), Instant::now());
            }
            let is_stalled = connection.is_stalled();
            stall_start = is_stalled.then(|| stall_start.unwrap_or(silence_start));
            self.update_state(|state| {
                state.is_stalled = is_stalled;
                state.is_silent =
                    stall_start.is_some_and(|time| time.elapsed() >= LIVENESS_TIMEOUT);
                state.has_false_icmp_errors &= is_stalled;
            });
            self.check_for_shared_address(silence_start);
            // The other datagrams are heartbeats, which carry nothing.
            for notice in DelayNotice::read_all(connection) {
                self.dialer.settings.notices.publish_notice(&notice);
            }
            if is_stalled {
                self.check_port(Some((connection, silence_start))).await?;
            }
        }
    }

    /// Reports another process at the address, if the watched one was heard well after it. After a
    /// restart, only packets that were already under way could still arrive.
    fn check_for_shared_address(&self, receive_time: Instant) {
        let mut watched = self.dialer.watched.lock().unwrap();
        let is_confirmed = |time: &mut Instant| *time + LIVENESS_TIMEOUT < receive_time;
        if watched.mismatch_time.take_if(is_confirmed).is_some() {
            drop(watched);
            let error = SharedAddress.to_string();
            warn!(address = %self.dialer.address, "{error}");
            self.update_state(|state| state.last_error = Some(error));
        }
    }

    /// Fails if the connector's host reports that no process has the port, and no packet on
    /// `connection`, which is silent since the given time, contradicts that. Anyone on the path can
    /// send such a report.
    async fn check_port(&self, connection: Option<(&Connection, Instant)>) -> Result<()> {
        let probe = timeout(STALL_CHECK_INTERVAL, is_port_closed(self.dialer.address));
        if self.state.lock().unwrap().has_false_icmp_errors || !matches!(probe.await, Ok(Ok(true)))
        {
            return Ok(());
        }
        if let Some((connection, silence_start)) = connection {
            let previous_time = get_receive_time(connection);
            sleep_until(silence_start + LIVENESS_TIMEOUT).await;
            if get_receive_time(connection) > previous_time {
                self.update_state(|state| state.has_false_icmp_errors = true);
                return Ok(());
            }
        }
        self.update_state(|state| self.end_instance(state));
        bail!("no process listens on its port");
    }

    fn end_instance(&self, state: &mut State) {
        if let Some(instance) = state.latest_instance.take() {
            state.ended_instances.push_front(instance);
            state.ended_instances.truncate(MAX_ENDED_INSTANCE_COUNT);
            self.dialer.close_connections();
        }
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock().unwrap();
        let previous = state.clone();
        update(&mut state);
        self.changes.send_if_modified(|()| *state != previous);
    }
}

/// When the latest authenticated packet arrived.
fn get_receive_time(connection: &Connection) -> Option<trenza_proto::Instant> {
    let paths = connection.paths();
    paths.iter().map(|path| path.link.last_received).max()
}

/// Sends a datagram that a connector ignores, and waits for an ICMP error.
async fn is_port_closed(address: SocketAddr) -> io::Result<bool> {
    let socket = udp::create_socket(address)?;
    socket.connect(&address.into())?;
    socket.send(&[0])?;
    let socket = UdpSocket::from_std(socket.into())?;
    socket.ready(Interest::ERROR).await?;
    let error = socket.take_error()?;
    Ok(error.is_some_and(|error| error.kind() == ErrorKind::ConnectionRefused))
}
