//! Keeps the connections on which a gateway watches one connector address.
//!
//! Invariant: a process counts as ended only by its own close, by another one at its address, or by
//! [`Verdict::Ended`]. Anything less is reported as measured, and the agent compares gateways.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tracing::{debug, info, warn};
use trenza::{Class, Connection, ConnectionError};
use trenza_forward::relay::udp;
use trenza_forward::service::{DelayNotice, StateSource, import_states};
use trenza_wire::backoff::Backoff;
use trenza_wire::connector::{
    Announcement, CLOSE_CODE_STOPPING, CLOSE_CODE_UPGRADING, GatewayRequest, LIVENESS_KEEPALIVE,
    MAX_MESSAGE_LENGTH, WatchOptions,
};
use trenza_wire::protocol::{InstanceId, Stream, read_message};

use super::dialer::{
    CONNECT_TIMEOUT, ConnectorDialer, DialSettings, SharedAddress, Traffic, WatchedInstance,
};
use super::instance_history::MAX_INSTANCE_COUNT;
use super::liveness::{Liveness, SocketState, TICK_INTERVAL, Verdict};
use crate::certificates::send_lists_to_connector;

const MAX_REDIAL_DELAY: Duration = Duration::from_secs(1);
/// A firewall may block the liveness port for good.
const MAX_SOCKET_RETRY_DELAY: Duration = Duration::from_secs(60);
/// How long a probe of the UDP port waits for an ICMP error, and the least time between two probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// After a restart, the packets of the previous process stop within this time.
const RESTART_OVERLAP: Duration = Duration::from_millis(500);

pub struct Monitor {
    pub dialer: Arc<ConnectorDialer>,
    state: Mutex<State>,
    /// Signals each change of `state`.
    changes: watch::Sender<()>,
    liveness: Mutex<Liveness>,
    /// The connection that carries announcements and heartbeats.
    connection: Mutex<Option<Connection>>,
    /// The announced process, and its `liveness_port`.
    liveness_target: watch::Sender<Option<(InstanceId, u16)>>,
}

#[derive(Clone, Default, PartialEq)]
pub struct State {
    /// The latest announcement on the open connection, or on the one that an upgrade has closed.
    pub announcement: Option<Announcement>,
    /// When the latest connection with an announcement ended.
    pub disconnection_time: Option<Instant>,
    /// Whether the connector and the gateway name different sites.
    pub is_remote: bool,
    pub is_silent: bool,
    /// Set from the close before an upgrade in place until the next announcement.
    pub is_upgrading: bool,
    /// Set from [`Verdict::PortClosed`] until the next announcement.
    pub is_port_closed: bool,
    /// Whether the latest lookup of the connector's name lacked this address.
    pub is_unlisted: bool,
    pub latest_instance: Option<InstanceId>,
    /// The processes that are known to have ended, newest first.
    pub ended_instances: VecDeque<InstanceId>,
    /// The processes that have a stop record at this address, by the latest announcement.
    pub recorded_instances: Vec<InstanceId>,
    pub last_error: Option<String>,
    /// By service, whether it accepts connections. They exist only during a diversion.
    pub probe_results: HashMap<String, Option<bool>>,
}

#[derive(Debug, thiserror::Error)]
#[error("no process listens on its port")]
struct PortClosed;

impl Monitor {
    pub fn new(
        address: SocketAddr,
        settings: &Arc<DialSettings>,
        changes: &watch::Sender<()>,
    ) -> Arc<Self> {
        Arc::new(Self {
            dialer: ConnectorDialer::new(address, settings),
            state: Mutex::default(),
            changes: changes.clone(),
            liveness: Mutex::default(),
            connection: Mutex::default(),
            liveness_target: watch::Sender::default(),
        })
    }

    pub async fn run(self: Arc<Self>) {
        tokio::join!(
            self.keep_connection(),
            self.keep_liveness_socket(),
            self.measure_silence()
        );
    }

    pub fn get_silence(&self) -> Duration {
        self.liveness.lock().unwrap().silence()
    }

    pub fn get_recovery_time(&self) -> Duration {
        self.liveness.lock().unwrap().recovery_time()
    }

    pub fn inspect_state<T>(&self, inspect: impl FnOnce(&State) -> T) -> T {
        inspect(&self.state.lock().unwrap())
    }

    pub fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock().unwrap();
        let previous = state.clone();
        update(&mut state);
        self.changes.send_if_modified(|()| *state != previous);
    }

    async fn keep_connection(&self) {
        let mut backoff = Backoff::new(MAX_REDIAL_DELAY);
        loop {
            let start = Instant::now();
            let Err(error) = tokio::select! {
                result = self.watch_connector() => result,
                result = self.wait_for_closed_port() => result,
            };
            let connection = self.connection.lock().unwrap().take();
            let reason = connection.and_then(|connection| connection.close_reason());
            if let Some(ConnectionError::PeerApplication {
                code: CLOSE_CODE_UPGRADING,
                ..
            }) = reason
            {
                self.update_state(|state| state.is_upgrading = true);
            }
            match reason {
                // The announcement stays, so that streams wait for the new program. If the close is
                // lost, that program sends a stateless reset.
                Some(
                    ConnectionError::PeerApplication {
                        code: CLOSE_CODE_UPGRADING,
                        ..
                    }
                    | ConnectionError::StatelessReset,
                ) => continue,
                Some(ConnectionError::PeerApplication {
                    code: CLOSE_CODE_STOPPING,
                    ..
                }) => self.update_state(|state| self.end_instance(state)),
                _ => {}
            }
            self.record_error(reason.map_or(error, Into::into));
            if start.elapsed() >= MAX_REDIAL_DELAY {
                backoff.reset();
            }
            backoff.sleep().await;
        }
    }

    fn record_error(&self, error: anyhow::Error) {
        let error = Some(format!("{error:#}"));
        self.update_state(|state| {
            let was_connected = state.announcement.take().is_some();
            if was_connected {
                state.disconnection_time = Some(Instant::now());
            }
            if was_connected || state.last_error != error {
                warn!(address = %self.dialer.address, error, "connector unreachable");
            }
            state.last_error = error;
        });
    }

    async fn watch_connector(&self) -> Result<Infallible> {
        // A probe costs less than a dial, and fails sooner.
        if self.inspect_state(|state| state.announcement.is_none()) && self.probe_port().await {
            self.apply_verdict()?;
            bail!(PortClosed);
        }
        // Behind the backlog of other classes, a busy connector would seem silent.
        let connection = (self.dialer.dial(Class::Realtime, &Traffic::Resumable)).await?;
        *self.connection.lock().unwrap() = Some(connection.clone());
        let notices = &self.dialer.settings.notices;
        let source = StateSource::Connector(self.dialer.address);
        let record_probe = |service: &str, result| {
            self.update_state(|state| {
                state.probe_results.insert(service.to_owned(), result);
            })
        };
        tokio::select! {
            // A connector without a control stream still works, and its services are unverified.
            Ok(never) = import_states(notices, &connection, source, record_probe) => match never {},
            Ok(never) = send_lists_to_connector(self.dialer.settings.revocations.clone(), &connection) => match never {},
            result = self.read_announcements(&connection) => result,
        }
    }

    async fn read_announcements(&self, connection: &Connection) -> Result<Infallible> {
        let sites = (self.dialer.settings.site.clone()).zip(connection.peer_site());
        let is_remote = sites.is_some_and(|(own, other)| own != other);
        let request = GatewayRequest::Watch(WatchOptions {
            is_wan: false,
            follows_vehicles: true,
        });
        let mut stream = Stream::open(connection, &request).await?;
        loop {
            let announcement: Announcement =
                read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await?;
            let instance = announcement.instance;
            let target = announcement.liveness_port.map(|port| (instance, port));
            (self.liveness.lock().unwrap()).advance(Duration::ZERO, true, false);
            self.update_state(|state| {
                if state.latest_instance != Some(instance) {
                    self.end_instance(state);
                    *self.dialer.watched.lock().unwrap() = WatchedInstance {
                        instance: Some(instance),
                        mismatch_time: None,
                    };
                    let history = &self.dialer.settings.history;
                    state.ended_instances = history.record_instance(self.dialer.address, instance);
                }
                state.recorded_instances = announcement.stopped_instances.clone();
                (state.recorded_instances).extend(announcement.is_stopping.then_some(instance));
                state.is_remote = is_remote;
                let is_new = state.latest_instance.replace(instance).is_none();
                (state.is_silent, state.is_port_closed, state.is_upgrading) = (false, false, false);
                if state.announcement.replace(announcement).is_none() || is_new {
                    info!(address = %self.dialer.address, "connector connected");
                }
            });
            self.liveness_target.send_if_modified(|current| {
                // An upgrade closes the socket, and may keep the port.
                let is_closed = self.liveness.lock().unwrap().socket == SocketState::Closed;
                std::mem::replace(current, target) != target || is_closed
            });
        }
    }

    async fn measure_silence(&self) {
        let mut ticks = interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut tick_time, mut receive_time) = (Instant::now(), None);
        loop {
            ticks.tick().await;
            let elapsed = std::mem::replace(&mut tick_time, Instant::now()).elapsed();
            let connection = self.connection.lock().unwrap().clone();
            let latest = connection.as_ref().and_then(get_receive_time);
            let has_packet =
                latest.is_some() && std::mem::replace(&mut receive_time, latest) != latest;
            let is_stalled = connection.as_ref().is_none_or(Connection::is_stalled);
            let is_silent = {
                let mut liveness = self.liveness.lock().unwrap();
                liveness.advance(elapsed, has_packet, is_stalled);
                liveness.is_silent()
            };
            if self.inspect_state(|state| state.is_silent) != is_silent {
                self.update_state(|state| state.is_silent = is_silent);
            }
            if has_packet {
                self.check_for_shared_address(tick_time);
            }
            // The other datagrams are heartbeats, which carry nothing.
            for notice in connection.iter().flat_map(DelayNotice::read_all) {
                self.dialer.settings.notices.publish_notice(&notice);
            }
        }
    }

    /// Reports another process at the address, if the watched one was heard well after it.
    fn check_for_shared_address(&self, receive_time: Instant) {
        let mut watched = self.dialer.watched.lock().unwrap();
        let is_confirmed = |time: &mut Instant| *time + RESTART_OVERLAP < receive_time;
        if watched.mismatch_time.take_if(is_confirmed).is_some() {
            drop(watched);
            let error = SharedAddress.to_string();
            warn!(address = %self.dialer.address, "{error}");
            self.update_state(|state| state.last_error = Some(error));
        }
    }

    /// Probes the port while a connected process is silent.
    async fn wait_for_closed_port(&self) -> Result<Infallible> {
        let mut probe_time = Instant::now();
        loop {
            sleep(TICK_INTERVAL).await;
            if self.inspect_state(|state| state.is_silent && state.announcement.is_some()) {
                if probe_time.elapsed() >= PROBE_INTERVAL {
                    probe_time = Instant::now();
                    self.probe_port().await;
                }
                self.apply_verdict()?;
            }
        }
    }

    async fn probe_port(&self) -> bool {
        let probe = timeout(PROBE_INTERVAL, is_port_closed(self.dialer.address));
        let is_closed = matches!(probe.await, Ok(Ok(true)));
        self.liveness.lock().unwrap().record_probe(is_closed);
        is_closed
    }

    fn apply_verdict(&self) -> Result<(), PortClosed> {
        let Some(verdict) = self.liveness.lock().unwrap().get_verdict() else {
            return Ok(());
        };
        self.update_state(|state| match verdict {
            Verdict::Ended => self.end_instance(state),
            Verdict::PortClosed => {
                state.is_port_closed = true;
                self.dialer.close_connections();
            }
        });
        Err(PortClosed)
    }

    fn end_instance(&self, state: &mut State) {
        if let Some(instance) = state.latest_instance.take() {
            state.ended_instances.push_front(instance);
            state.ended_instances.truncate(MAX_INSTANCE_COUNT);
            self.dialer.close_connections();
            self.liveness_target.send_replace(None);
        }
    }

    /// The socket outlasts the QUIC connection, which times out behind a filter.
    async fn keep_liveness_socket(&self) {
        let mut targets = self.liveness_target.subscribe();
        loop {
            let target = *targets.borrow_and_update();
            self.set_socket_state(SocketState::Absent);
            let keep_socket = async {
                let mut backoff = Backoff::new(MAX_SOCKET_RETRY_DELAY);
                while let Some((instance, port)) = target {
                    if let Err(error) = self.hold_liveness_socket(instance, port).await {
                        debug!(address = %self.dialer.address, port, %error, "no liveness socket");
                    }
                    backoff.sleep().await;
                }
                std::future::pending().await
            };
            tokio::select! {
                _ = targets.changed() => {}
                () = keep_socket => {}
            }
        }
    }

    async fn hold_liveness_socket(&self, instance: InstanceId, port: u16) -> Result<()> {
        let mut address = self.dialer.address;
        address.set_port(port);
        let mut socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
        SockRef::from(&socket).set_tcp_keepalive(&LIVENESS_KEEPALIVE)?;
        let mut id = InstanceId(Default::default());
        timeout(CONNECT_TIMEOUT, socket.read_exact(&mut id.0)).await??;
        ensure!(id == instance, "another process answers");
        self.set_socket_state(SocketState::Open);
        self.set_socket_state(match socket.read(&mut [0]).await {
            Ok(0) => SocketState::Closed,
            // A filter can send a reset.
            _ => SocketState::Absent,
        });
        Ok(())
    }

    fn set_socket_state(&self, state: SocketState) {
        self.liveness.lock().unwrap().socket = state;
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
