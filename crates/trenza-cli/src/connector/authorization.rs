//! Verifies the vehicles' chains that gateways pass on, and ends the streams of revoked vehicles.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};
use trenza::PeerIdentity;
use trenza::resumable::SessionId;
use trenza_forward::relay::poll_budget::PollBudget;
use trenza_forward::service::{MAX_RETRY_DELAY, Vehicle};
use trenza_proto::tls::PeerVerifier;
use trenza_wire::protocol::Refusal;

use crate::config::Name;

/// How often expired certificates are noticed, and unused entries removed.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How long after the first attachment with a renewed certificate one with its predecessor may still be in transit.
const REORDERING_PERIOD: Duration = Duration::from_secs(5);

type Chain = Vec<CertificateDer<'static>>;

pub struct Authorizer(Mutex<State>);

struct State {
    verifier: PeerVerifier,
    credentials: HashMap<Chain, Arc<Credential>>,
    accounts: HashMap<Name, Arc<Account>>,
    /// With the time of the last use. They outlive their accounts, so that successive connections share a history.
    vehicles: HashMap<Name, (Arc<Vehicle>, Instant)>,
}

/// A vehicle's verified chain.
pub struct Credential {
    identity: PeerIdentity,
    not_before: UnixTime,
    first_use_time: Instant,
    /// The time until which the last verification holds.
    verified_until: Mutex<UnixTime>,
    is_valid: AtomicBool,
    account: Arc<Account>,
}

/// What the credentials with one name share.
struct Account {
    vehicle: Arc<Vehicle>,
    grants: Mutex<Vec<Weak<Grant>>>,
}

/// The permission of one session's streams. It lasts while the credential that the session uses at
/// present is valid, so the streams outlive a certificate that was renewed and then revoked.
pub struct Grant {
    /// `None` for the plain streams of one credential.
    session: Option<SessionId>,
    credentials: Mutex<GrantCredentials>,
    revocation: CancellationToken,
    pub poll_budget: PollBudget,
}

struct GrantCredentials {
    present: Arc<Credential>,
    /// The time of the first attachment with `present`.
    change_time: Instant,
    /// Stays known to the authorizer, so that a late attachment does not make it seem new.
    previous: Option<Arc<Credential>>,
}

impl State {
    fn find_or_add_vehicle(&mut self, name: Name) -> Arc<Vehicle> {
        let create_vehicle = |name: &Name| (Vehicle::new(name.as_str()), Instant::now());
        Arc::clone(
            &self
                .vehicles
                .entry(name)
                .or_insert_with_key(create_vehicle)
                .0,
        )
    }
}

impl Authorizer {
    pub fn new(verifier: PeerVerifier) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            verifier,
            credentials: HashMap::new(),
            accounts: HashMap::new(),
            vehicles: HashMap::new(),
        })))
    }

    /// Verifies `chain`, unless that has been done since the credentials last changed.
    pub fn verify_chain(&self, chain: Chain) -> Result<Arc<Credential>> {
        self.add_chain(chain, false)
    }

    /// Accepts a chain that the process's previous program has verified, until the next periodic
    /// check. Verifying a fleet's chains at once would delay its feeds by half a second.
    pub fn restore_chain(&self, chain: Chain) -> Result<Arc<Credential>> {
        self.add_chain(chain, true)
    }

    fn add_chain(&self, chain: Chain, is_inherited: bool) -> Result<Arc<Credential>> {
        let mut state = self.0.lock().unwrap();
        if let Some(credential) = state.credentials.get(&chain) {
            return Ok(Arc::clone(credential));
        }
        let identity = PeerIdentity::new(chain.clone());
        let name = Name::from_vehicle(&identity).context(Refusal::Unauthorized)?;
        let now = state.verifier.current_time()?;
        let verified_until = if is_inherited {
            UnixTime::since_unix_epoch(Duration::ZERO)
        } else {
            (state.verifier.verify_vehicle(&chain, now))
                .with_context(|| format!("vehicle {name}"))
                .context(Refusal::Unauthorized)?;
            identity.find_next_expiry(now)
        };
        let vehicle = state.find_or_add_vehicle(name.clone());
        let account = state.accounts.entry(name).or_insert_with(|| {
            Arc::new(Account {
                vehicle,
                grants: Mutex::default(),
            })
        });
        let credential = Arc::new(Credential {
            not_before: identity.find_not_before(),
            first_use_time: Instant::now(),
            verified_until: Mutex::new(verified_until),
            identity,
            is_valid: AtomicBool::new(true),
            account: Arc::clone(account),
        });
        state.credentials.insert(chain, Arc::clone(&credential));
        Ok(credential)
    }

    /// Includes those whose last stream has ended lately.
    pub fn list_vehicles(&self) -> Vec<(Name, Arc<Vehicle>)> {
        let state = self.0.lock().unwrap();
        Vec::from_iter(
            (state.vehicles.iter()).map(|(name, (each, _))| (name.clone(), Arc::clone(each))),
        )
    }

    pub fn restore_vehicle(&self, name: Name) -> Arc<Vehicle> {
        self.0.lock().unwrap().find_or_add_vehicle(name)
    }

    /// The vehicles that have a stream.
    pub fn count_vehicles(&self) -> usize {
        self.0.lock().unwrap().accounts.len()
    }

    /// Applies each new verifier, and the passage of time, to the credentials in use.
    pub async fn run(self: Arc<Self>, mut verifiers: watch::Receiver<PeerVerifier>) {
        // The first check would compete with the attachments of inherited streams.
        if self.count_vehicles() > 0 {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        verifiers.mark_changed();
        loop {
            let verifier = tokio::select! {
                Ok(()) = verifiers.changed() => Some(verifiers.borrow_and_update().clone()),
                () = tokio::time::sleep(CHECK_INTERVAL) => None,
            };
            let authorizer = Arc::clone(&self);
            // Verifying a fleet's chains takes half a second.
            let _ =
                tokio::task::spawn_blocking(move || authorizer.check_credentials(verifier)).await;
        }
    }

    fn check_credentials(&self, new_verifier: Option<PeerVerifier>) {
        let has_changed = new_verifier.is_some();
        let (verifier, credentials) = {
            let mut state = self.0.lock().unwrap();
            if let Some(verifier) = new_verifier {
                state.verifier = verifier;
            }
            state
                .credentials
                .retain(|_, credential| Arc::strong_count(credential) > 1);
            state
                .accounts
                .retain(|_, account| Arc::strong_count(account) > 1);
            state.vehicles.retain(|_, (vehicle, use_time)| {
                if Arc::strong_count(vehicle) > 1 {
                    *use_time = Instant::now();
                }
                use_time.elapsed() < MAX_RETRY_DELAY
            });
            (
                state.verifier.clone(),
                Vec::from_iter(state.credentials.values().cloned()),
            )
        };
        let Ok(now) = verifier.current_time() else {
            return;
        };
        for credential in credentials {
            let identity = &credential.identity;
            let mut verified_until = credential.verified_until.lock().unwrap();
            if !has_changed && now <= *verified_until {
                continue;
            }
            *verified_until = identity.find_next_expiry(now);
            if let Err(error) = verifier.verify_vehicle(&identity.certificates, now) {
                self.0
                    .lock()
                    .unwrap()
                    .credentials
                    .remove(&identity.certificates);
                let vehicle = identity.name();
                if credential.invalidate() {
                    warn!(vehicle, %error, "a vehicle's certificate is no longer valid");
                } else {
                    info!(vehicle, %error, "a certificate that no stream uses is no longer valid");
                }
            }
        }
    }
}

impl Credential {
    pub fn identity(&self) -> &PeerIdentity {
        &self.identity
    }

    pub fn vehicle(&self) -> &Arc<Vehicle> {
        &self.account.vehicle
    }

    /// Makes this the credential of the grant of `session`.
    pub fn authorize_session(self: &Arc<Self>, session: Option<SessionId>) -> Arc<Grant> {
        let mut grants = self.account.grants.lock().unwrap();
        grants.retain(|grant| grant.strong_count() > 0);
        let existing = (grants.iter().filter_map(Weak::upgrade)).find(|grant| {
            grant.session == session
                && !grant.revocation.is_cancelled()
                && (session.is_some() || grant.has_credential(self))
        });
        let grant = existing.unwrap_or_else(|| {
            let grant = Arc::new(Grant {
                session,
                credentials: Mutex::new(GrantCredentials {
                    present: Arc::clone(self),
                    change_time: Instant::now(),
                    previous: None,
                }),
                revocation: CancellationToken::new(),
                poll_budget: PollBudget::default(),
            });
            grants.push(Arc::downgrade(&grant));
            grant
        });
        grant.record_attachment(self);
        // The credential may have been invalidated since it was verified.
        grant.revoke_if_invalid();
        grant
    }

    /// Returns whether it is the present credential of any grant.
    fn invalidate(self: &Arc<Self>) -> bool {
        let grants = self.account.grants.lock().unwrap();
        self.is_valid.store(false, Relaxed);
        let mut is_in_use = false;
        for grant in grants.iter().filter_map(Weak::upgrade) {
            is_in_use |= grant.has_credential(self);
            grant.revoke_if_invalid();
        }
        is_in_use
    }
}

impl Grant {
    pub async fn wait_for_revocation(&self) -> anyhow::Error {
        self.revocation.cancelled().await;
        Refusal::Unauthorized.into()
    }

    pub fn get_credential(&self) -> Arc<Credential> {
        Arc::clone(&self.credentials.lock().unwrap().present)
    }

    fn has_credential(&self, credential: &Arc<Credential>) -> bool {
        Arc::ptr_eq(&self.credentials.lock().unwrap().present, credential)
    }

    fn record_attachment(&self, credential: &Arc<Credential>) {
        let known = &mut *self.credentials.lock().unwrap();
        // The start of the validity alone does not order certificates, since authorities backdate it differently.
        let is_late = credential.not_before <= known.present.not_before
            && credential.first_use_time < known.present.first_use_time
            && known.change_time.elapsed() <= REORDERING_PERIOD;
        if !is_late && !Arc::ptr_eq(&known.present, credential) {
            known.change_time = Instant::now();
            known.previous = Some(std::mem::replace(
                &mut known.present,
                Arc::clone(credential),
            ));
        }
    }

    fn revoke_if_invalid(&self) {
        if !(self.credentials.lock().unwrap().present.is_valid).load(Relaxed) {
            self.revocation.cancel();
        }
    }
}
