//! Whether a service that has refused a connection should get new ones again.
//!
//! Invariant: a TCP service becomes available again only by accepting a connection or a probe. A UDP
//! service has no handshake, so its refusal expires.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use trenza_wire::values::{Name, Protocol};

use super::{Service, Services};

/// The least time for which a failure counts, unless a connection succeeds.
const UNAVAILABLE_DURATION: Duration = Duration::from_secs(10);
/// Exceeds a probe's timeout, so that a service has one at a time.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The latest attempt to connect, which has failed.
#[derive(Clone, Copy)]
pub(super) struct Failure {
    time: Instant,
    probe_time: Instant,
}

/// What a connector's next program must know of one service. A change needs a new version of its format.
#[derive(Debug, Deserialize, Serialize)]
pub struct HealthSnapshot {
    name: Name,
    protocol: Protocol,
    address: String,
    /// The `health_check`, and its latest result.
    verdict: Option<(String, Result<(), String>)>,
    /// The time since the failure of the latest attempt to connect.
    failure_age: Option<Duration>,
}

impl Services {
    pub fn take_health_snapshots(&self) -> Vec<HealthSnapshot> {
        let take_snapshot = |service: &Arc<Service>| HealthSnapshot {
            name: service.config.name.clone(),
            protocol: service.config.protocol,
            address: service.config.address.to_string(),
            verdict: service.monitor.get_verdict(),
            failure_age: (service.failure.lock().unwrap()).map(|each| each.time.elapsed()),
        };
        self.list
            .read()
            .unwrap()
            .iter()
            .map(take_snapshot)
            .collect()
    }

    /// Applies each of `snapshots` whose service still has that address.
    pub fn restore_health(&self, snapshots: Vec<HealthSnapshot>) {
        for snapshot in snapshots {
            if let Ok(service) = self.find(&snapshot.name, snapshot.protocol)
                && service.config.address.to_string() == snapshot.address
            {
                let time = (snapshot.failure_age).and_then(|age| Instant::now().checked_sub(age));
                *service.failure.lock().unwrap() = time.map(Failure::new);
                if let Some(verdict) = snapshot.verdict {
                    service.monitor.restore_verdict(verdict);
                }
            }
        }
    }

    /// Makes each present service that has a `health_check` unavailable until its first verdict.
    pub fn require_verdicts(&self) {
        (self.list.read().unwrap().iter()).for_each(|service| service.monitor.require_verdict());
    }
}

impl Failure {
    fn new(time: Instant) -> Self {
        let probe_time = time + UNAVAILABLE_DURATION;
        Self { time, probe_time }
    }
}

impl Service {
    pub(super) fn record_outcome(&self, has_failed: bool) {
        *self.failure.lock().unwrap() = has_failed.then(|| Failure::new(Instant::now()));
    }

    /// Starts a probe on the current runtime if one is due, whose result a later call returns.
    pub(super) fn check_availability(self: &Arc<Self>) -> bool {
        let mut failure = self.failure.lock().unwrap();
        if let Some(failure) = failure.as_mut()
            && self.config.protocol == Protocol::Tcp
        {
            if failure.probe_time <= Instant::now() {
                failure.probe_time = Instant::now() + PROBE_INTERVAL;
                tokio::spawn(Arc::clone(self).probe_after_failure(failure.time));
            }
            return false;
        }
        let refusal_time = self.dialer.destinations.get_refusal_time();
        let failure_time = refusal_time.max(failure.map(|each| each.time));
        drop(failure);
        failure_time.is_none_or(|time| time.elapsed() >= UNAVAILABLE_DURATION)
            && self.monitor.is_eligible()
    }

    async fn probe_after_failure(self: Arc<Self>, time: Instant) {
        if self.probe_tcp().await == Some(true) {
            (self.failure.lock().unwrap()).take_if(|failure| failure.time == time);
        }
    }
}
