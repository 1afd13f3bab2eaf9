//! Whether a service that has refused a connection should get new ones again.
//!
//! Invariant: a TCP service becomes available again only by accepting a connection or a probe. A UDP
//! service has no handshake, so its refusal expires.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trenza_wire::values::Protocol;

use super::Service;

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

impl Service {
    pub(super) fn record_outcome(&self, has_failed: bool) {
        let time = Instant::now();
        *self.failure.lock().unwrap() = has_failed.then_some(Failure {
            time,
            probe_time: time + UNAVAILABLE_DURATION,
        });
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
            && !self.monitor.get_state().diverts_connections()
    }

    async fn probe_after_failure(self: Arc<Self>, time: Instant) {
        if self.probe_tcp().await == Some(true) {
            (self.failure.lock().unwrap()).take_if(|failure| failure.time == time);
        }
    }
}
