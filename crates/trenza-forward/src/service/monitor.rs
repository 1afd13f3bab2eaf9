//! Measures one service, and publishes the results.
//!
//! Invariant: a state other than `unverified` rests on a measurement, and no measurement delays,
//! changes or ends a flow.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use reqwest::Url;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};
use trenza_wire::control::{ServiceState, Subject};
use trenza_wire::status::ServiceCondition;
use trenza_wire::values::Name;

use super::queue_delay::QueueDelay;
use super::read_delay::ReadDelay;
use super::state_table::{Publisher, StateSource};
use super::{DelayNotice, DelayNotices, NOTICE_INTERVAL, Vehicle, health};
use crate::relay::dialer::ServiceAddress;
use crate::relay::tcp::ProgramSocket;
use crate::relay::udp::ServiceSocket;
use crate::service::ServiceConfig;

/// A connection attempt that takes longer delays its feed.
const MIN_CONNECT_DELAY: Duration = Duration::from_millis(250);
/// A UDP flow that has sent nothing for this time is not delayed by its service.
const FEED_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// What one sample shows about a flow's bytes at its service.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Measurement {
    #[default]
    Unknown,
    Read,
    /// They have been unread for this time.
    Unread(Duration),
    /// Likewise for one unanswered request, which a service that only sends need not read.
    UnreadRequest(Duration),
}

pub struct ServiceMonitor {
    name: Name,
    address: ServiceAddress,
    subject: Subject,
    notices: Arc<DelayNotices>,
    conditions: Mutex<Conditions>,
}

pub struct SilenceReport(Arc<ServiceMonitor>);

impl Drop for SilenceReport {
    fn drop(&mut self) {
        (self.0).update_conditions(|conditions| conditions.silent_host_count -= 1);
    }
}

struct Conditions {
    /// The `health_check`, and its task.
    check: Option<(Url, AbortOnDropHandle<()>)>,
    /// The latest verdict of `check`.
    health: Option<Result<(), String>>,
    /// The process has just started, so the service may have been failing `check` all along.
    awaits_verdict: bool,
    is_overloaded: bool,
    /// The addresses whose hosts do not answer, while no other address does.
    silent_host_count: usize,
    publisher: Publisher,
}

impl Conditions {
    fn get_url(&self) -> Option<&Url> {
        self.check.as_ref().map(|(url, _)| url)
    }

    fn get_state(&self) -> ServiceState {
        match self.health {
            Some(Err(_)) => ServiceState::Unhealthy,
            _ if self.silent_host_count > 0 => ServiceState::Unhealthy,
            _ if self.is_overloaded => ServiceState::Overloaded,
            Some(Ok(())) => ServiceState::Healthy,
            None => ServiceState::Unverified,
        }
    }
}

impl ServiceMonitor {
    /// Runs the service's `health_check`, if it has one, on the current runtime. A reload that keeps
    /// the address continues the `previous` monitor, so that open flows follow the new check.
    pub fn start(
        config: &ServiceConfig,
        notices: &Arc<DelayNotices>,
        previous: Option<&Arc<Self>>,
    ) -> Arc<Self> {
        let monitor = match previous.filter(|previous| previous.address == config.address) {
            Some(previous) => Arc::clone(previous),
            None => Arc::new(Self {
                name: config.name.clone(),
                address: config.address.clone(),
                subject: Subject::new(config.name.as_str(), None),
                notices: Arc::clone(notices),
                conditions: Mutex::new(Conditions {
                    check: None,
                    health: None,
                    awaits_verdict: false,
                    is_overloaded: false,
                    silent_host_count: 0,
                    publisher: notices.states.create_publisher(StateSource::Local),
                }),
            }),
        };
        monitor.update_conditions(|conditions| {
            if conditions.get_url() != config.health_check.as_ref() {
                let start_check = |url: &Url| (url.clone(), monitor.spawn_check(url.clone()));
                conditions.check = config.health_check.as_ref().map(start_check);
                conditions.health = None;
            }
        });
        monitor
    }

    /// The `health_check` and its latest verdict.
    pub fn get_verdict(&self) -> Option<(String, Result<(), String>)> {
        let conditions = self.conditions.lock().unwrap();
        Some((
            conditions.get_url()?.to_string(),
            conditions.health.clone()?,
        ))
    }

    /// Takes over the result of [`get_verdict`](Self::get_verdict), unless the check is another or has its own.
    pub fn restore_verdict(&self, (url, verdict): (String, Result<(), String>)) {
        self.update_conditions(|conditions| {
            if conditions.get_url().is_some_and(|own| own.as_str() == url) {
                conditions.health.get_or_insert(verdict);
            }
        });
    }

    pub fn require_verdict(&self) {
        self.update_conditions(|conditions| {
            conditions.awaits_verdict = conditions.health.is_none()
        });
    }

    /// Whether the service should get new connections, as far as its states go.
    pub fn is_eligible(&self) -> bool {
        let conditions = self.conditions.lock().unwrap();
        let is_unchecked = conditions.awaits_verdict && conditions.check.is_some();
        !is_unchecked && !conditions.get_state().diverts_connections()
    }

    /// While `is_overloaded` holds, new connections go to another instance of the service.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.update_conditions(|conditions| conditions.is_overloaded = is_overloaded);
    }

    /// Whether another instance of the service would accept a new connection of `vehicle`.
    pub fn has_alternative(&self, vehicle: &Vehicle) -> bool {
        (self.notices.alternatives).has_alternative(self.name.as_str(), Some(&vehicle.name))
    }

    /// The service is unhealthy until the result is dropped.
    pub fn report_silent_host(self: &Arc<Self>) -> SilenceReport {
        self.update_conditions(|conditions| conditions.silent_host_count += 1);
        SilenceReport(Arc::clone(self))
    }

    pub fn get_state(&self) -> ServiceState {
        self.conditions.lock().unwrap().get_state()
    }

    pub fn get_condition(&self) -> ServiceCondition {
        let conditions = self.conditions.lock().unwrap();
        ServiceCondition {
            service_state: conditions.get_state(),
            health_error: conditions.health.clone().and_then(Result::err),
        }
    }

    /// Runs beside a connection attempt. A program may give up first, and then never gets a refusal.
    pub async fn report_connect_delay(&self, vehicle: &Vehicle) -> Infallible {
        let start = Instant::now();
        sleep(MIN_CONNECT_DELAY).await;
        loop {
            let delay = vehicle.update_notices(&self.name, |history| {
                history.record_pending_attempt(Instant::now(), start)
            });
            self.report_delay(vehicle, delay);
            sleep(NOTICE_INTERVAL).await;
        }
    }

    /// Runs beside the relay of a connection. One that ends before the first sample costs nothing.
    pub async fn monitor_tcp_flow(&self, vehicle: &Vehicle, socket: &ProgramSocket) -> Infallible {
        let mut delay = ReadDelay::default();
        let take_sample = || (delay.take_sample(Instant::now(), socket), NOTICE_INTERVAL);
        self.monitor_flow(vehicle, take_sample).await
    }

    pub async fn monitor_udp_flow(&self, vehicle: &Vehicle, socket: &ServiceSocket) -> Infallible {
        let mut delay = QueueDelay::default();
        let take_sample = || {
            let addresses = socket.get_active_addresses(FEED_IDLE_TIMEOUT);
            let measurement =
                delay.take_sample(Instant::now(), addresses, || socket.take_sent_datagrams());
            (measurement, delay.choose_interval())
        };
        self.monitor_flow(vehicle, take_sample).await
    }

    /// `take_sample` also returns the time until the next sample.
    async fn monitor_flow(
        &self,
        vehicle: &Vehicle,
        mut take_sample: impl FnMut() -> (Measurement, Duration),
    ) -> Infallible {
        sleep(NOTICE_INTERVAL).await;
        let subject = Subject::new(self.name.as_str(), Some(&vehicle.name));
        let mut publisher = self.notices.states.create_publisher(StateSource::Local);
        let requests =
            vehicle.update_notices(&self.name, |history| history.unread_requests.clone());
        loop {
            let (mut measurement, interval) = take_sample();
            let mut _token = None;
            if let Measurement::UnreadRequest(delay) = measurement {
                _token = Some(requests.token());
                // Two unread messages count alike on one connection and on two.
                if requests.len() > 1 {
                    measurement = Measurement::Unread(delay);
                }
            }
            if let Measurement::Unread(delay) = measurement {
                self.report_delay(vehicle, delay);
            }
            let state = match (self.get_state(), measurement) {
                (ServiceState::Unhealthy, _) => ServiceState::Unhealthy,
                (_, Measurement::Unread(_)) => ServiceState::Blocked,
                (ServiceState::Healthy, _) => ServiceState::Healthy,
                (_, Measurement::Read) => ServiceState::Reading,
                (state, _) => state,
            };
            publisher.set_state(&subject, Some(state));
            sleep(interval).await;
        }
    }

    fn spawn_check(self: &Arc<Self>, url: Url) -> AbortOnDropHandle<()> {
        let monitor = Arc::downgrade(self);
        let checks = health::run_checks(url.clone(), move |verdict| {
            if let Some(monitor) = monitor.upgrade() {
                monitor.record_health(&url, verdict);
            }
        });
        AbortOnDropHandle::new(tokio::spawn(checks))
    }

    fn record_health(&self, url: &Url, verdict: Result<()>) {
        let (service, verdict) = (self.name.as_str(), verdict.map_err(|e| format!("{e:#}")));
        self.update_conditions(|conditions| {
            // A task that a reload has aborted may still be running.
            if conditions.get_url() != Some(url) {
                return;
            }
            conditions.awaits_verdict = false;
            let previous = conditions.health.as_ref().map(Result::is_ok);
            match conditions.health.insert(verdict) {
                Ok(()) if previous != Some(true) => info!(service, "health_check passes"),
                Err(error) if previous != Some(false) => {
                    warn!(service, %error, "health_check fails")
                }
                _ => {}
            }
        });
    }

    fn update_conditions(&self, update: impl FnOnce(&mut Conditions)) {
        let mut conditions = self.conditions.lock().unwrap();
        update(&mut conditions);
        let state = conditions.get_state();
        conditions.publisher.set_state(&self.subject, Some(state));
    }

    fn report_delay(&self, vehicle: &Vehicle, delay: Duration) {
        if vehicle.update_notices(&self.name, |history| {
            history.admit_notice(Instant::now(), delay)
        }) {
            self.notices.publish_notice(&DelayNotice {
                vehicle: vehicle.name.clone(),
                service: self.name.to_string(),
                delay_ms: delay.as_millis().try_into().unwrap_or(u32::MAX),
            });
        }
    }
}
