//! Applies changed credentials to running workers, and disconnects peers that no longer qualify.

mod trial;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::{CertificateError, OtherError};
use tokio::sync::{oneshot, watch};
use trenza_proto::tls::{PeerRoles, PeerVerifier, RevocationBundle, build_client_tls};
use trenza_proto::{Endpoint, Instant, Side};

pub use self::trial::IdentityTrial;
use super::file_reader::{FileContents, FileReader};
use super::predecessors::Predecessors;
use super::received_lists::{ReceivedLists, load_verified_bundle};
use super::renewals::Renewals;
use super::renewed_identity::RenewedIdentity;
use super::saved_certificates::SavedCertificates;
use super::saved_lists::SavedLists;
use super::selection::{FileSelector, are_equal};
use super::{IdentityCheck, TlsSettings};
use crate::worker::Worker;
use crate::{CredentialSource, CredentialStatus, Credentials, EndpointError, PeerIdentity};

/// The application error code that closes the connections of a revoked or expired peer.
pub const CLOSE_CODE_UNAUTHORIZED: u64 = 0x7472_0001;

const RENAME_REASON: &str = "the vehicle has a certificate with another name";

/// Two checks fit in the documented second: one reloads, and the next sees a handshake that had begun.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);

pub(crate) struct CredentialReloader {
    settings: TlsSettings,
    workers: Vec<Weak<Worker>>,
    verifier: watch::Sender<PeerVerifier>,
    /// Those in use, which need not come from the source.
    credentials: watch::Sender<Credentials>,
    /// Held during a whole reload, so that an older read cannot overwrite a newer one.
    reader: Mutex<Option<FileReader>>,
    /// Never held while a disk is used.
    state: Mutex<GuardState>,
    state_directory: Option<PathBuf>,
    /// Held while the state directory is written.
    saved_lists: Mutex<Option<SavedLists>>,
    saved_certificates: Mutex<Option<SavedCertificates>>,
    received_lists: Mutex<Option<ReceivedLists>>,
    /// The verified lists that peers have passed on.
    received: Mutex<RevocationBundle>,
    /// Held by the one call of `run` that is active.
    run_lock: tokio::sync::Mutex<()>,
}

enum Source {
    Files(Box<FileSelector>),
    Memory,
    Channel(watch::Receiver<Credentials>),
}

#[derive(Clone, Copy)]
struct Validity {
    expiry: UnixTime,
    /// Whether the chain was verified after `expiry`, which may otherwise be that of a certificate it does not need.
    is_final: bool,
}

struct GuardState {
    source: Source,
    /// What was last applied of `source`.
    loaded: Credentials,
    /// Its certificates and key take the place of those of `loaded`, until those change.
    trial: Option<Credentials>,
    identity_check: IdentityCheck,
    /// The chains of current peers that the current verifier has accepted.
    verified: HashMap<Vec<CertificateDer<'static>>, Validity>,
    /// The owner of the credentials in use.
    identity: PeerIdentity,
    /// Whether the endpoint is a gateway, and a vehicle was connected at the last check.
    has_vehicles: bool,
    /// Whether the endpoint is a client, and at the last check had a refused handshake and no connection.
    is_locked_out: bool,
    renewals: Renewals,
    predecessors: Predecessors,
}

impl CredentialReloader {
    /// `credentials` are those from `source` with which `workers` were created.
    pub fn new(
        settings: TlsSettings,
        source: CredentialSource,
        credentials: Credentials,
        workers: &[Arc<Worker>],
        state_directory: Option<&Path>,
    ) -> Result<Arc<Self>, EndpointError> {
        let verifier = settings.build_verifier(&credentials)?;
        settings.monitor.record_lists(&verifier);
        for worker in workers {
            worker.lock().0.endpoint.take_presented_identities();
        }
        let mut reader = None;
        let source = match source {
            CredentialSource::Files(files) => {
                let renewed = state_directory.and_then(RenewedIdentity::load);
                reader = Some(FileReader {
                    files: files.clone(),
                    expected_revocation_list: None,
                });
                Source::Files(Box::new(FileSelector::new(
                    files,
                    settings.is_vehicle(),
                    renewed,
                )))
            }
            CredentialSource::Memory(_) => Source::Memory,
            CredentialSource::Channel(receiver) => Source::Channel(receiver),
        };
        let state_directory = state_directory.filter(|_| matches!(source, Source::Files(_)));
        let state = Mutex::new(GuardState {
            source,
            loaded: credentials.clone(),
            trial: None,
            identity_check: |_| Ok(()),
            verified: HashMap::new(),
            identity: PeerIdentity::new(credentials.certificates.clone()),
            has_vehicles: false,
            is_locked_out: false,
            renewals: Renewals::default(),
            predecessors: Predecessors::default(),
        });
        let received =
            state_directory.map(|path| load_verified_bundle(path, &credentials.authorities));
        let reloader = Arc::new(Self {
            received: Mutex::new(received.unwrap_or_default()),
            received_lists: Mutex::new(state_directory.map(ReceivedLists::load)),
            verifier: watch::Sender::new(verifier),
            credentials: watch::Sender::new(credentials),
            settings,
            workers: workers.iter().map(Arc::downgrade).collect(),
            reader: Mutex::new(reader),
            state,
            state_directory: state_directory.map(Path::to_owned),
            saved_lists: Mutex::new(state_directory.map(SavedLists::load)),
            saved_certificates: Mutex::new(state_directory.map(SavedCertificates::load)),
            run_lock: Default::default(),
        });
        if state_directory.is_some() {
            let reloader = Arc::clone(&reloader);
            crate::run_with_disk_timeout(move || reloader.save_state());
        }
        Ok(reloader)
    }

    /// Reloads for ever, on a thread where files and signatures delay no packet. A further call waits, and takes
    /// over when the runtime of this one stops.
    pub async fn run(self: Arc<Self>) {
        let _guard = self.run_lock.lock().await;
        let mut last_errors = Vec::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let (reloader, (sender, mut receiver)) = (self.clone(), oneshot::channel());
            tokio::task::spawn_blocking(move || {
                let _ = sender.send(reloader.reload_source());
                reloader.save_state();
            });
            let errors = loop {
                if let Ok(result) = tokio::time::timeout(CHECK_INTERVAL, &mut receiver).await {
                    break result.unwrap_or_default();
                }
                // The files' disk may block. Received lists and expiries apply meanwhile.
                let reloader = self.clone();
                let _ = tokio::task::spawn_blocking(move || reloader.check_peers()).await;
            };
            let errors = Vec::from_iter(errors.iter().map(ToString::to_string));
            for error in errors.iter().filter(|error| !last_errors.contains(*error)) {
                tracing::warn!(
                    error,
                    "cannot reload the credentials; the previous ones stay in use"
                );
            }
            last_errors = errors;
        }
    }

    /// Applies the files if they have changed, and checks the peers in any case. It leaves the state directory,
    /// whose disk may block, to `run`.
    pub fn reload_files(&self) -> Result<(), EndpointError> {
        let errors = self.reload_source();
        errors.into_iter().next().map_or(Ok(()), Err)
    }

    fn reload_source(&self) -> Vec<EndpointError> {
        let mut reader = self.reader.lock();
        self.apply_source(reader.as_mut().map(FileReader::read_files))
    }

    /// Applies the received revocation lists and checks the peers, without using any disk.
    pub fn check_peers(&self) {
        self.apply_source(None);
    }

    fn apply_source(&self, contents: Option<FileContents>) -> Vec<EndpointError> {
        let mut state = self.state.lock();
        let errors = self.apply_changed_source(&mut state, contents);
        self.close_unauthorized_peers(&mut state);
        errors
    }

    /// Does nothing while an earlier call waits for the disk, so that a blocked disk delays no revocation.
    fn save_state(&self) {
        let Some(mut saved_lists) = self.saved_lists.try_lock() else {
            return;
        };
        if let Some(saved_lists) = &mut *saved_lists {
            let lists = self.state.lock().loaded.revocation_lists.clone();
            saved_lists.save_lists(lists);
        }
        if let Some(received_lists) = &mut *self.received_lists.lock() {
            received_lists.save_bundle(self.get_received_revocations());
        }
        if let Some(saved_certificates) = &mut *self.saved_certificates.lock() {
            let loaded = self.state.lock().loaded.clone();
            saved_certificates.save_certificates(&loaded);
        }
        self.settings.monitor.clock.save_confirmed_time();
    }

    pub fn add_revocations(&self, bundle: &RevocationBundle) {
        let authorities = self.credentials.borrow().authorities.clone();
        let mut received = self.received.lock();
        *received = received.merge(bundle, &authorities);
    }

    pub fn get_received_revocations(&self) -> RevocationBundle {
        self.received.lock().clone()
    }

    pub fn admit_expired_clients(&self, clients: HashMap<String, UnixTime>) {
        *self.settings.monitor.expired_clients.lock() = clients;
    }

    pub fn set_ticket_secret(&self, secret: [u8; 32]) -> Result<(), EndpointError> {
        let mut state = self.state.lock();
        if self.settings.ticket_secret.lock().replace(secret) == Some(secret) {
            return Ok(());
        }
        let credentials = self.credentials.borrow().clone();
        self.apply_credentials(&mut state, &credentials)
    }

    pub fn set_identity_check(&self, check: IdentityCheck) {
        self.state.lock().identity_check = check;
    }

    pub fn watch_expiring_peers(&self) -> watch::Receiver<Vec<Arc<PeerIdentity>>> {
        self.settings.monitor.watch_expiring_peers()
    }

    pub fn monitor_other_peers(&self, peers: Vec<Arc<PeerIdentity>>) {
        self.settings.monitor.set_other_peers(peers);
    }

    pub fn set_credentials(&self, credentials: &Credentials) -> Result<(), EndpointError> {
        let mut state = self.state.lock();
        self.apply_credentials(&mut state, credentials)?;
        self.close_unauthorized_peers(&mut state);
        Ok(())
    }

    pub fn watch_verifier(&self) -> watch::Receiver<PeerVerifier> {
        self.verifier.subscribe()
    }

    pub fn watch_credentials(&self) -> watch::Receiver<Credentials> {
        self.credentials.subscribe()
    }

    pub fn expect_revocation_list(&self, path: PathBuf) {
        if let Some(reader) = &mut *self.reader.lock() {
            reader.expected_revocation_list = Some(path);
        }
    }

    pub fn get_status(&self) -> CredentialStatus {
        self.settings.monitor.get_status()
    }

    fn update_endpoints(&self, mut change: impl FnMut(&mut Endpoint, Instant)) {
        for worker in self.workers.iter().filter_map(Weak::upgrade) {
            worker.update(|state, now| change(&mut state.endpoint, now));
        }
    }

    fn apply_changed_source(
        &self,
        state: &mut GuardState,
        contents: Option<FileContents>,
    ) -> Vec<EndpointError> {
        let mut errors = Vec::new();
        let (check, has_vehicles) = (state.identity_check, state.has_vehicles);
        let is_locked_out = state.is_locked_out;
        let verify = |candidate: &Credentials| {
            self.verify_owner(candidate, check, has_vehicles, is_locked_out)
        };
        let loaded = match &mut state.source {
            Source::Files(selector) => {
                let received = self.get_received_revocations();
                selector.select_credentials(&state.loaded, contents, &received, verify, &mut errors)
            }
            Source::Memory => return errors,
            Source::Channel(receiver) => receiver.borrow().clone(),
        };
        if !are_equal(&loaded, &state.loaded) {
            state
                .trial
                .take_if(|_| loaded.certificates != state.loaded.certificates);
            match self.apply_credentials(state, &replace_identity(&loaded, state.trial.as_ref())) {
                Ok(()) => {
                    state.loaded = loaded;
                    tracing::info!("reloaded the credentials");
                }
                Err(error) => errors.push(error),
            }
        }
        errors
    }

    /// Checks the key and the certificate of `candidate` as its peers will.
    fn verify_owner(
        &self,
        candidate: &Credentials,
        check: IdentityCheck,
        has_vehicles: bool,
        is_locked_out: bool,
    ) -> Result<(), rustls::Error> {
        build_client_tls(candidate)?;
        let verifier = (PeerVerifier::new(candidate)?.with_roles(self.settings.roles))
            .with_context(self.settings.monitor.clone());
        let refuse = |reason: String| {
            let error: Box<dyn std::error::Error + Send + Sync> = reason.into();
            CertificateError::Other(OtherError(error.into()))
        };
        let identity = PeerIdentity::new(candidate.certificates.clone());
        check(&identity).map_err(refuse)?;
        // Only the vehicles know which name they expect, and it is one of the present certificate's.
        if has_vehicles
            && !self
                .verifier
                .borrow()
                .shares_server_name(&candidate.certificates)
            && !verifier.shares_server_name(&self.credentials.borrow().certificates)
        {
            let reason = "it has none of the server names that connected clients use; a new name needs a restart";
            return Err(refuse(reason.into()).into());
        }
        let side = match self.settings.server_name {
            Some(_) => Side::Client,
            None => Side::Server,
        };
        let mut now = verifier.current_time()?;
        // The clock may be behind, and no gateway corrects it until a handshake succeeds.
        if is_locked_out {
            now = now.max(identity.find_not_before());
        }
        verifier.verify_owner(&candidate.certificates, side, now)
    }

    fn apply_credentials(
        &self,
        state: &mut GuardState,
        credentials: &Credentials,
    ) -> Result<(), EndpointError> {
        let verifier = self.settings.build_verifier(credentials)?;
        if self.settings.server_name.is_some() {
            let tls = self.settings.build_client(credentials)?;
            let is_renewed = credentials.certificates != state.identity.certificates;
            let is_renamed = is_renewed
                && self.settings.is_vehicle()
                && PeerIdentity::new(credentials.certificates.clone()).name()
                    != state.identity.name();
            self.update_endpoints(|endpoint, now| {
                endpoint.set_client_tls(tls.clone());
                // An open feed would otherwise go on as the former vehicle's.
                if is_renamed {
                    for (peer, _) in endpoint.list_peer_identities() {
                        endpoint.close_peer_connections(now, &peer, &[], (0, RENAME_REASON));
                    }
                }
                if is_renewed {
                    endpoint.renew_connections(now);
                    endpoint.exchange_certificates(now);
                }
            });
        } else {
            let tls = self.settings.build_server(credentials)?;
            self.update_endpoints(|endpoint, _| endpoint.set_server_tls(tls.clone()));
        }
        self.verifier.send_replace(verifier);
        state.verified.clear();
        self.credentials.send_replace(credentials.clone());
        state.identity = PeerIdentity::new(credentials.certificates.clone());
        let monitor = &self.settings.monitor;
        monitor.clock.set_identity(&state.identity);
        monitor.record_lists(&self.verifier.borrow());
        Ok(())
    }

    /// A peer is verified once for each set of credentials. That includes a new peer, whose
    /// handshake may have started under the previous set.
    fn close_unauthorized_peers(&self, state: &mut GuardState) {
        let (mut peers, mut presented, mut confirmed_s) = (Vec::new(), Vec::new(), None);
        self.update_endpoints(|endpoint, _| {
            peers.extend(endpoint.list_peer_identities());
            presented.extend(endpoint.take_presented_identities());
            confirmed_s = endpoint.take_confirmed_time();
            state.is_locked_out = peers.is_empty() && endpoint.has_refused_handshake();
        });
        let (clock, verifier) = (&self.settings.monitor.clock, self.verifier.borrow().clone());
        let expiries = peers.iter().map(|(peer, _)| peer.not_after);
        clock.update_peers(expiries, confirmed_s.map(Duration::from_secs));
        let now = clock.now();
        state.has_vehicles = self.settings.server_name.is_none()
            && self.settings.roles != PeerRoles::GatewayToConnector
            && (peers.iter()).any(|(peer, _)| !verifier.shares_server_name(&peer.certificates));
        if self.settings.server_name.is_none()
            && self.settings.roles != PeerRoles::GatewayToConnector
        {
            self.check_predecessors(state, now, &presented);
        }
        let has_renewal = state.renewals.update(&peers, presented);
        self.report_expiry(state, &peers);
        if self.settings.server_name.is_some() {
            self.follow_gateway_renewals(state, now, &peers, has_renewal);
        }
        let mut previous = std::mem::take(&mut state.verified);
        let mut verify = |peer: &PeerIdentity| {
            let known = previous.remove_entry(&peer.certificates);
            let known = known.or_else(|| state.verified.remove_entry(&peer.certificates));
            let (chain, validity) = match known {
                Some(known) if now <= known.1.expiry || known.1.is_final => known,
                _ => {
                    let expiry = self.verify_peer(&verifier, peer, now)?;
                    (
                        peer.certificates.clone(),
                        Validity {
                            expiry,
                            is_final: expiry < now,
                        },
                    )
                }
            };
            state.verified.insert(chain, validity);
            Ok::<_, rustls::Error>(validity.expiry)
        };
        for (peer, _) in &peers {
            let (error, spared) = match verify(peer) {
                Ok(expiry) if now <= expiry => continue,
                Ok(not_after) => {
                    let is_valid =
                        |new: &PeerIdentity| verify(new).is_ok_and(|expiry| now <= expiry);
                    let error = CertificateError::ExpiredContext {
                        time: now,
                        not_after,
                    };
                    (
                        error.into(),
                        state.renewals.list_processes(peer.name(), is_valid),
                    )
                }
                Err(error) => (error, Vec::new()),
            };
            let (reason, mut count) = (error.to_string(), 0);
            self.update_endpoints(|endpoint, now| {
                let close = (CLOSE_CODE_UNAUTHORIZED, reason.as_str());
                count += endpoint.close_peer_connections(now, peer, &spared, close);
            });
            if count > 0 {
                tracing::warn!(peer = ?peer.name(), %error, "closing a peer's connections");
            }
        }
    }

    /// Server: makes the connections that a process which has `presented` a certificate may have left behind
    /// with an earlier one show that they are alive.
    fn check_predecessors(
        &self,
        state: &mut GuardState,
        now: UnixTime,
        presented: &[(Arc<PeerIdentity>, u64)],
    ) {
        if presented.is_empty() {
            return;
        }
        let processes = self.list_peer_processes();
        for (peer, instance) in (state.predecessors).find_replaced_peers(now, &processes, presented)
        {
            self.update_endpoints(|endpoint, now| {
                endpoint.check_peer_connections(now, &peer, instance)
            });
        }
    }

    fn list_peer_processes(&self) -> Vec<(Arc<PeerIdentity>, Option<u64>)> {
        let mut processes = Vec::new();
        self.update_endpoints(|endpoint, _| processes.extend(endpoint.list_peer_processes()));
        processes
    }

    /// Gives the monitor the present certificate of each process among `peers`.
    fn report_expiry(&self, state: &GuardState, peers: &[(Arc<PeerIdentity>, Option<u64>)]) {
        let mut present = Vec::from_iter(state.renewals.list_identities().cloned());
        if present.is_empty() {
            present.extend(peers.iter().map(|(peer, _)| peer.clone()));
        } else {
            let mut processes = self.list_peer_processes();
            processes.retain(|(peer, process)| !state.renewals.is_renewed(peer, *process));
            present.extend(processes.into_iter().map(|(peer, _)| peer));
        }
        let expiring = self.settings.monitor.publish_expiring_peers(present);
        // A gateway's own endpoint already reports the certificate that it shows as a client.
        if self.settings.server_name.is_none() || self.settings.roles == PeerRoles::VehicleToGateway
        {
            // A certificate on trial is not saved, and so postpones no expiry.
            let saved = (state.trial.as_ref())
                .map(|_| PeerIdentity::new(state.loaded.certificates.clone()));
            (self.settings.monitor)
                .update_status(saved.as_ref().unwrap_or(&state.identity), expiring);
        }
    }

    /// Client: looks for renewed certificates of its `gateways`, and moves its connections to them.
    fn follow_gateway_renewals(
        &self,
        state: &mut GuardState,
        now: UnixTime,
        gateways: &[(Arc<PeerIdentity>, Option<u64>)],
        has_renewal: bool,
    ) {
        // A new configuration has no session tickets, which would repeat the old certificate.
        if (has_renewal || state.renewals.start_query(now, gateways))
            && let Ok(tls) = self.settings.build_client(&self.credentials.borrow())
        {
            self.update_endpoints(|endpoint, now| {
                endpoint.set_client_tls(tls.clone());
                match has_renewal {
                    true => endpoint.renew_connections(now),
                    false => endpoint.exchange_certificates(now),
                }
            });
        }
    }

    /// Checks all but the expiry, and returns the time until which the result holds. That is before `now` if
    /// `peer` has expired.
    fn verify_peer(
        &self,
        verifier: &PeerVerifier,
        peer: &PeerIdentity,
        now: UnixTime,
    ) -> Result<UnixTime, rustls::Error> {
        let verify_at = |time| match &self.settings.server_name {
            Some(name) => verifier.verify_server(&peer.certificates, name, time),
            None => verifier.verify_client(&peer.certificates, time),
        };
        match verify_at(now) {
            Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
                not_after,
                ..
            })) => {
                let time = if peer.not_after < now {
                    peer.not_after
                } else {
                    not_after
                };
                verify_at(time).map(|()| time)
            }
            result => result.map(|()| peer.find_next_expiry(now)),
        }
    }
}

/// `credentials`, with the certificates and the key of `owner` if there is one.
fn replace_identity(credentials: &Credentials, owner: Option<&Credentials>) -> Credentials {
    Credentials {
        authorities: credentials.authorities.clone(),
        revocation_lists: credentials.revocation_lists.clone(),
        ..owner.unwrap_or(credentials).clone()
    }
}
