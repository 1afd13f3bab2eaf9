//! What a client remembers of refused handshakes. It backs off after a TLS alert, which the next one would only repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use crate::{ConnectionError, ErrorCode, Instant};

const MIN_DELAY: Duration = Duration::from_secs(1);
/// Also the longest wait after a gateway's credentials have been corrected.
const MAX_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(in crate::endpoint) struct Refusals {
    /// The gateway addresses whose latest handshake has ended in an alert.
    alerts: BTreeMap<SocketAddr, Refusal>,
    /// Those that have answered with CONNECTION_REFUSED before any handshake has succeeded.
    early_refusals: BTreeSet<SocketAddr>,
    has_success: bool,
}

struct Refusal {
    error: ConnectionError,
    retry_time: Instant,
    /// The delay after the next alert.
    delay: Duration,
}

impl Refusals {
    /// Repeats the latest alert from `address` while its delay lasts.
    pub(super) fn check_address(
        &self,
        now: Instant,
        address: SocketAddr,
    ) -> Result<(), ConnectionError> {
        let refusal = self
            .alerts
            .get(&address)
            .filter(|refusal| now < refusal.retry_time);
        refusal.map_or(Ok(()), |refusal| Err(refusal.error.clone()))
    }

    /// Notes that a handshake has failed with `error`. A first alert delays nothing.
    pub(super) fn record_failure(
        &mut self,
        now: Instant,
        address: SocketAddr,
        error: &ConnectionError,
    ) {
        let (ConnectionError::Transport(cause) | ConnectionError::PeerTransport(cause)) = error
        else {
            return;
        };
        if cause.code == ErrorCode::CONNECTION_REFUSED && !self.has_success {
            self.early_refusals.insert(address);
        }
        if !cause.code.is_alert() || self.check_address(now, address).is_err() {
            return;
        }
        self.alerts
            .retain(|_, refusal| now < refusal.retry_time + MAX_DELAY);
        let delay = self
            .alerts
            .get(&address)
            .map_or(Duration::ZERO, |refusal| refusal.delay);
        let refusal = Refusal {
            error: error.clone(),
            retry_time: now + delay,
            delay: (2 * delay).clamp(MIN_DELAY, MAX_DELAY),
        };
        self.alerts.insert(address, refusal);
    }

    /// Whether a further handshake asks `address` to accept it during a drain. That ends with the first
    /// connection, whose replacement would otherwise be another draining one.
    pub(super) fn is_last_resort(&self, address: SocketAddr) -> bool {
        self.early_refusals.contains(&address)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.alerts.is_empty()
    }

    pub(super) fn record_success(&mut self, address: SocketAddr) {
        self.alerts.remove(&address);
        self.early_refusals.clear();
        self.has_success = true;
    }
}
