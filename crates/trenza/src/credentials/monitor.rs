//! Warns of certificates that expire soon or were refused, and keeps that for the status.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::time_provider::TimeProvider;
use tokio::sync::watch;
use tracing::{info, warn};
use trenza_proto::tls::{PeerVerifier, VerifierContext};

use super::clock::Clock;
use crate::{Credentials, PeerIdentity};

/// A certificate [expires soon](expires_soon) within this time.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);
const WARNING_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const MAX_REFUSED_PEER_COUNT: usize = 32;
/// The longest common name (RFC 5280 appendix A.1).
const MAX_NAME_LENGTH: usize = 64;

/// The state of an endpoint's own certificate, and of those of its peers.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct CredentialStatus {
    /// The time by which certificates were last judged.
    pub time: UnixTime,
    /// Whether the system clock is implausible, and `time` is only a lower bound.
    pub ignores_system_clock: bool,
    /// Whether a gateway has stated the time to this process.
    #[doc(hidden)]
    pub is_time_confirmed: bool,
    /// When the endpoint's own chain expires.
    pub not_after: UnixTime,
    /// Whether that is within 30 days. A certificate that a server renews must also be overdue.
    pub expires_soon: bool,
    /// The connected peers of which the same is true, earliest expiry first.
    pub expiring_peers: Vec<Arc<PeerIdentity>>,
    /// The number of certificates that the revocation lists in force have.
    pub revocation_count: usize,
    /// When a known authority signed the latest of those lists.
    pub revocation_list_time: Option<UnixTime>,
    /// Handshakes in which a server has refused the client's certificate.
    pub refusal_count: u64,
    /// The unauthenticated name and the reason of the latest 32 such clients, newest first.
    pub refused_peers: VecDeque<(String, String)>,
}

#[derive(Debug)]
pub(crate) struct CredentialMonitor {
    pub clock: Clock,
    /// By name, the time before which a vehicle's certificate must have expired to be admitted.
    pub expired_clients: Mutex<HashMap<String, UnixTime>>,
    state: Mutex<State>,
    expiring_peers: watch::Sender<Vec<Arc<PeerIdentity>>>,
    /// The expiring peers of the process's other endpoints.
    other_peers: Mutex<Vec<Arc<PeerIdentity>>>,
}

#[derive(Debug)]
struct State {
    status: CredentialStatus,
    /// When all warnings were last repeated.
    warning_time: Instant,
}

impl CredentialMonitor {
    /// A monitor for the owner of `identity`. A client keeps the confirmed time in `state_directory`.
    pub fn new(identity: &PeerIdentity, state_directory: Option<&Path>) -> Arc<Self> {
        let clock = Clock::new(identity, state_directory);
        let status = CredentialStatus {
            time: clock.now(),
            ignores_system_clock: false,
            is_time_confirmed: false,
            not_after: identity.not_after,
            expires_soon: false,
            expiring_peers: Vec::new(),
            revocation_count: 0,
            revocation_list_time: None,
            refusal_count: 0,
            refused_peers: VecDeque::new(),
        };
        let state = Mutex::new(State {
            status,
            warning_time: Instant::now(),
        });
        Arc::new(Self {
            clock,
            expired_clients: Mutex::default(),
            state,
            expiring_peers: watch::Sender::default(),
            other_peers: Mutex::default(),
        })
    }

    /// Takes the signed times and the entry count of the revocation lists of `verifier`.
    pub fn record_lists(&self, verifier: &PeerVerifier) {
        self.clock.set_signed_times(verifier.list_signed_times());
        let revocation_count = verifier.count_revocations();
        let status = &mut self.state.lock().status;
        status.revocation_count = revocation_count;
        status.revocation_list_time = verifier.list_signed_times().max();
    }

    pub fn watch_expiring_peers(&self) -> watch::Receiver<Vec<Arc<PeerIdentity>>> {
        self.expiring_peers.subscribe()
    }

    /// Returns those of `peers` that expire soon, and gives them to the watchers.
    pub fn publish_expiring_peers(
        &self,
        mut peers: Vec<Arc<PeerIdentity>>,
    ) -> Vec<Arc<PeerIdentity>> {
        let now = self.clock.now();
        peers.retain(|peer| expires_soon(peer, now));
        self.expiring_peers.send_replace(peers.clone());
        peers
    }

    pub fn set_other_peers(&self, peers: Vec<Arc<PeerIdentity>>) {
        *self.other_peers.lock() = peers;
    }

    pub fn get_status(&self) -> CredentialStatus {
        self.state.lock().status.clone()
    }

    /// Checks the expiry of the endpoint's own `identity`, records the `expiring` peers, and logs what has changed.
    pub fn update_status(&self, identity: &PeerIdentity, mut expiring: Vec<Arc<PeerIdentity>>) {
        // In this order, so that the time has the confirmation.
        let is_time_confirmed = self.clock.is_confirmed();
        let (now, is_lower_bound) = (self.clock.now(), self.clock.is_lower_bound());
        expiring.extend_from_slice(&self.other_peers.lock());
        expiring.sort_by(|left, right| get_sort_key(left).cmp(&get_sort_key(right)));
        expiring.dedup_by(|left, right| get_sort_key(left) == get_sort_key(right));

        let State {
            status,
            warning_time,
        } = &mut *self.state.lock();
        if warning_time.elapsed() >= WARNING_INTERVAL || status.not_after != identity.not_after {
            (*warning_time, status.expires_soon) = (Instant::now(), false);
            status.expiring_peers.clear();
        }
        let get_remaining_s =
            |identity: &PeerIdentity| identity.not_after.as_secs().saturating_sub(now.as_secs());
        let has_warned = std::mem::replace(&mut status.expires_soon, expires_soon(identity, now));
        if status.expires_soon && !has_warned {
            warn!(
                remaining_s = get_remaining_s(identity),
                "this process's certificate expires soon"
            );
        }
        for peer in &expiring {
            if status
                .expiring_peers
                .binary_search_by_key(&get_sort_key(peer), |known| get_sort_key(known))
                .is_err()
            {
                warn!(peer = ?peer.name(), remaining_s = get_remaining_s(peer), "a peer's certificate expires soon");
            }
        }
        match (status.ignores_system_clock, is_lower_bound) {
            (false, true) => warn!(
                unix_time = now.as_secs(),
                "the system clock is implausible; certificates are judged by the last known time"
            ),
            (true, false) => info!("the system clock is plausible again"),
            _ => {}
        }
        (status.time, status.ignores_system_clock) = (now, is_lower_bound);
        status.is_time_confirmed = is_time_confirmed;
        (status.not_after, status.expiring_peers) = (identity.not_after, expiring);
    }
}

impl TimeProvider for CredentialMonitor {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.clock.now())
    }
}

impl VerifierContext for CredentialMonitor {
    fn is_time_a_lower_bound(&self) -> bool {
        self.clock.is_lower_bound()
    }

    fn get_earliest_time(&self) -> Option<UnixTime> {
        Some(self.clock.get_earliest_time())
    }

    fn admits_expired_client(&self, identity: &PeerIdentity) -> bool {
        (self.expired_clients.lock().get(identity.name()))
            .is_some_and(|time| identity.not_after < *time)
    }

    fn record_refused_client(&self, certificate: &CertificateDer<'_>, error: &rustls::Error) {
        let identity = PeerIdentity::new(vec![certificate.clone().into_owned()]);
        let name = String::from_iter(identity.name().chars().take(MAX_NAME_LENGTH));
        let status = &mut self.state.lock().status;
        status.refusal_count += 1;
        warn!(peer = ?name, %error, "refused a peer's certificate");
        status.refused_peers.retain(|(other, _)| *other != name);
        status.refused_peers.push_front((name, error.to_string()));
        status.refused_peers.truncate(MAX_REFUSED_PEER_COUNT);
    }
}

/// A verifier for checking the owner of `credentials` without an endpoint. Like an endpoint with
/// `state_directory`, it ignores an implausible system clock. The certificate under test is no evidence of the
/// time, so the start of the earliest authority takes the place of its own.
pub fn create_verifier(
    credentials: &Credentials,
    state_directory: &Path,
) -> Result<PeerVerifier, rustls::Error> {
    let identity = PeerIdentity::new(credentials.certificates.clone());
    let monitor = CredentialMonitor::new(&identity, Some(state_directory));
    let authorities = credentials.authorities.iter();
    let starts =
        authorities.map(|authority| PeerIdentity::new(vec![authority.clone()]).find_not_before());
    let start = starts.fold(identity.find_not_before(), UnixTime::min);
    monitor.clock.set_validity(start, identity.not_after);
    Ok(PeerVerifier::new(credentials)?.with_context(monitor))
}

/// Whether the chain of `identity` expires within 30 days of `now`. If a server renews it, that must also be
/// overdue, or a fleet with short validity periods would always warn.
pub fn expires_soon(identity: &PeerIdentity, now: UnixTime) -> bool {
    let not_after = identity.not_after.as_secs();
    let remaining_s = not_after.saturating_sub(now.as_secs());
    remaining_s <= EXPIRY_WARNING_PERIOD.as_secs()
        && (remaining_s <= not_after.saturating_sub(identity.find_not_before().as_secs()) / 3
            || !identity.is_renewed_automatically())
}

fn get_sort_key(identity: &PeerIdentity) -> (u64, &str) {
    (identity.not_after.as_secs(), identity.name())
}
