//! One connector address, as the services that use it see it.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use trenza_forward::service::{StateSource, Vehicle};
use trenza_wire::connector::{Capacity, GatewayRequest, MAX_UPGRADE_PAUSE, RelayHeader};
use trenza_wire::control::ConnectorState;
use trenza_wire::protocol::{InstanceId, Refusal, Stream};
use trenza_wire::status::{ConnectionState, RemoteConnectorStatus};

use super::confirmation::Responders;
use super::dialer::{CONNECT_TIMEOUT, DialSettings, Priority, Traffic};
use super::monitor::{Monitor, State};
use crate::config::{ClassName, Name};

/// A connector that is no longer listed is forgotten once it has been unreachable for longer than its
/// streams wait.
const UNLISTED_TIMEOUT: Duration = Duration::from_secs(30);
/// An upgrading connector also closes the connections that reach it just before it executes the new
/// program. These are the delays before further attempts.
const REDIAL_DELAYS_MS: [u64; 4] = [5, 10, 20, 40];
/// A gateway that has just started needs this much longer to hear a live process. It covers a dial that times out and
/// the delay before the next.
const FIRST_DIAL_MARGIN: Duration = Duration::from_secs(3);
/// For this long after it has refused a vehicle, a connector is worse for it than any that answers.
const RECENT_REFUSAL_DURATION: Duration = Duration::from_secs(10);
/// Until then it is worse than the others in its state. Each return to it delays new connections.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(600);

pub struct Connector {
    monitor: Arc<Monitor>,
    pub responders: Responders,
    _task: AbortOnDropHandle<()>,
}

/// How suitable a connected connector is for a service's new sessions. Greater is better.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct Preference {
    is_responsive: bool,
    lacks_recent_refusal: bool,
    is_eligible: bool,
    has_service: bool,
    capacity: Capacity,
    is_listed: bool,
    /// When it has last refused the vehicle, so that connectors that all do are tried in turn.
    refusal_time: Reverse<Option<std::time::Instant>>,
    pub is_local: bool,
}

impl Preference {
    /// Whether the connector can take over from one that has failed.
    pub fn is_serving(self) -> bool {
        self.is_responsive && self.has_service
    }
}

impl Connector {
    pub fn spawn(
        address: SocketAddr,
        settings: &Arc<DialSettings>,
        changes: &watch::Sender<()>,
    ) -> Arc<Self> {
        let monitor = Monitor::new(address, settings, changes);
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

    /// The process to which the gateway is connected at this address.
    pub fn find_running_instance(&self) -> Option<InstanceId> {
        self.inspect_state(|state| state.announcement.as_ref().and(state.latest_instance))
    }

    pub fn is_silent(&self) -> bool {
        self.inspect_state(|state| state.is_silent)
    }

    /// How much longer other connectors may stay silent from an outage that has ended at this one.
    pub fn get_recovery_time(&self) -> Duration {
        self.monitor.get_recovery_time()
    }

    pub fn has_stop_record(&self, instance: InstanceId) -> bool {
        self.inspect_state(|state| {
            (state.announcement.as_ref())
                .is_some_and(|each| each.stopped_instances.contains(&instance))
        })
    }

    /// Whether `instance`, or a process that has had its record, has stopped without a successor so far.
    pub fn awaits_stop_record(&self, instance: InstanceId) -> bool {
        self.inspect_state(|state| state.recorded_instances.contains(&instance))
    }

    /// `failover_timeout` is that of the service for which a vehicle asks.
    pub fn get_state(&self, instance: InstanceId, failover_timeout: Duration) -> ConnectorState {
        let (silence, history) = (
            self.monitor.get_silence(),
            &self.monitor.dialer.settings.history,
        );
        self.inspect_state(|state| match state.latest_instance == Some(instance) {
            true if state.is_port_closed => ConnectorState::PortClosed,
            true if state.is_silent => {
                let pause = MAX_UPGRADE_PAUSE * state.is_upgrading.into();
                describe_silence(failover_timeout + pause, silence)
            }
            true => ConnectorState::Answering,
            false
                if state.ended_instances.contains(&instance)
                    || state.recorded_instances.contains(&instance) =>
            {
                ConnectorState::Ended
            }
            // The gateway has heard it here before its own restart, and since then has dialed in vain.
            false
                if state.latest_instance.is_none()
                    && state.last_error.is_some()
                    && history.find_latest(self.address()) == Some(instance) =>
            {
                describe_silence(failover_timeout + FIRST_DIAL_MARGIN, silence)
            }
            false => ConnectorState::Unknown,
        })
    }

    /// `None` without a connection, and for a process that is stopping, which refuses sessions.
    pub fn get_preference(&self, service: &Name, vehicle: Option<&Vehicle>) -> Option<Preference> {
        let refusal_time = vehicle
            .and_then(|each| {
                each.connector_refusals
                    .borrow()
                    .get(&self.address())
                    .copied()
            })
            .filter(|time| time.elapsed() < REFUSAL_LIFETIME);
        self.inspect_state(|state| {
            let announcement = (state.announcement.as_ref()).filter(|each| !each.is_stopping)?;
            Some(Preference {
                is_responsive: !state.is_silent,
                lacks_recent_refusal: refusal_time
                    .is_none_or(|time| time.elapsed() >= RECENT_REFUSAL_DURATION),
                is_eligible: self.monitor.dialer.settings.notices.states.is_eligible(
                    service.as_str(),
                    StateSource::Connector(self.address()),
                    state.probe_results.get(service.as_str()).copied().flatten(),
                ),
                has_service: announcement.available_services.contains(service),
                capacity: announcement.capacity,
                is_listed: !state.is_unlisted,
                refusal_time: Reverse(refusal_time),
                is_local: !state.is_remote,
            })
        })
    }

    /// Like [`get_preference`](Self::get_preference), for a session that is here already. A probe's result
    /// is needed only to attract one, so none leaves for a diverting connector while that is pending.
    pub fn get_session_preference(&self, service: &Name, vehicle: &Vehicle) -> Option<Preference> {
        let mut preference = self.get_preference(service, Some(vehicle))?;
        preference.is_eligible |= self
            .inspect_state(|state| state.probe_results.get(service.as_str()) != Some(&Some(false)));
        Some(preference)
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
                Some(_) if state.is_silent => ConnectionState::Stalled,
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
        let priority = match class {
            ClassName::Realtime => Priority::Realtime,
            _ if self.inspect_state(|state| state.is_remote) => Priority::Wan,
            _ => Priority::Standard,
        };
        let request = GatewayRequest::Relay(header);
        let (start, mut delays_ms) = (Instant::now(), REDIAL_DELAYS_MS.into_iter());
        let mut stream = loop {
            match (
                self.try_open_stream(&request, &traffic, priority).await,
                delays_ms.next(),
            ) {
                (Err(_), Some(delay_ms)) if start.elapsed() < CONNECT_TIMEOUT => {
                    sleep(Duration::from_millis(delay_ms)).await;
                }
                (result, _) => break result?,
            }
        };
        stream.send.set_class(class.into());
        Ok(stream)
    }

    async fn try_open_stream(
        &self,
        request: &GatewayRequest,
        traffic: &Traffic,
        priority: Priority,
    ) -> Result<Stream> {
        let connection = self
            .monitor
            .dialer
            .get_connection(traffic.clone(), priority);
        Stream::open(&timeout(CONNECT_TIMEOUT, connection).await??, request).await
    }

    fn inspect_state<T>(&self, inspect: impl FnOnce(&State) -> T) -> T {
        self.monitor.inspect_state(inspect)
    }
}

pub fn describe_silence(timeout: Duration, silence: Duration) -> ConnectorState {
    let remaining = timeout.saturating_sub(silence);
    ConnectorState::Silent {
        failover_in_ms: remaining.as_micros().div_ceil(1000) as u32,
    }
}

/// Records whether `result`, of a stream to the connector at `address`, is its refusal of the certificate of
/// `vehicle`. That may be its own fault, such as a wrong clock.
pub fn check_for_refusal(vehicle: &Vehicle, address: SocketAddr, result: &Result<()>) {
    if result.as_ref().err().and_then(Refusal::find) == Some(Refusal::Unauthorized) {
        vehicle.connector_refusals.send_modify(|times| {
            times.retain(|_, time| time.elapsed() < REFUSAL_LIFETIME);
            times.insert(address, std::time::Instant::now());
        });
    }
}
