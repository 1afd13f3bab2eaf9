//! Applies changed credentials to running workers, and disconnects peers that no longer qualify.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio::sync::watch;
use trenza_proto::tls::{
    PeerRoles, PeerVerifier, ServerTls, build_client_with_verifier, build_server_with_verifier,
};
use trenza_proto::{Endpoint, Instant};

use super::CredentialMonitor;
use super::key_log::open_key_log;
use super::renewals::Renewals;
use crate::worker::Worker;
use crate::{
    CredentialFiles, CredentialSource, CredentialStatus, Credentials, EndpointError, PeerIdentity,
};

/// The application error code that closes the connections of a revoked or expired peer.
pub const CLOSE_CODE_UNAUTHORIZED: u64 = 0x7472_0001;

/// Two checks fit in the documented second: one reloads, and the next sees a handshake that had begun.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// What a TLS configuration needs beside credentials.
pub(crate) struct TlsSettings {
    /// The gateways' name on a client, `None` on a server.
    pub server_name: Option<ServerName<'static>>,
    pub ticket_secret: Option<[u8; 32]>,
    pub roles: PeerRoles,
    pub alpn_protocol: Vec<u8>,
    pub key_log: bool,
    pub monitor: Arc<CredentialMonitor>,
}

impl TlsSettings {
    pub fn build_client(
        &self,
        credentials: &Credentials,
    ) -> Result<Arc<rustls::ClientConfig>, EndpointError> {
        let mut tls = build_client_with_verifier(credentials, self.build_verifier(credentials)?)
            .map_err(EndpointError::Credentials)?;
        tls.alpn_protocols = self.list_protocols()?;
        if self.key_log {
            tls.key_log = open_key_log()?;
        }
        Ok(Arc::new(tls))
    }

    pub fn build_server(&self, credentials: &Credentials) -> Result<Arc<ServerTls>, EndpointError> {
        let mut tls = build_server_with_verifier(
            credentials,
            self.ticket_secret,
            self.build_verifier(credentials)?,
        )
        .map_err(EndpointError::Credentials)?;
        let config = Arc::make_mut(&mut tls.config);
        config.alpn_protocols = self.list_protocols()?;
        if self.key_log {
            config.key_log = open_key_log()?;
        }
        Ok(Arc::new(tls))
    }

    fn build_verifier(&self, credentials: &Credentials) -> Result<PeerVerifier, EndpointError> {
        let verifier = PeerVerifier::new(credentials).map_err(EndpointError::Credentials)?;
        Ok(verifier
            .with_roles(self.roles)
            .with_context(self.monitor.clone()))
    }

    fn list_protocols(&self) -> Result<Vec<Vec<u8>>, EndpointError> {
        // RFC 7301 section 3.1.
        match self.alpn_protocol.len() {
            1..=255 => Ok(vec![self.alpn_protocol.clone()]),
            length => Err(EndpointError::Config(format!(
                "alpn_protocol has {length} bytes; expected 1 to 255"
            ))),
        }
    }
}

pub(crate) struct CredentialReloader {
    settings: TlsSettings,
    workers: Vec<Weak<Worker>>,
    verifier: watch::Sender<PeerVerifier>,
    /// Those in use, which need not come from the source.
    credentials: watch::Sender<Credentials>,
    /// Held during a whole reload, so that an older read cannot overwrite a newer one.
    state: Mutex<GuardState>,
}

struct GuardState {
    source: CredentialSource,
    /// What was last applied of `source`.
    loaded: Credentials,
    /// Becomes the revocation list of `source` once it exists.
    expected_revocation_list: Option<PathBuf>,
    /// The chains of current peers that the current verifier has accepted.
    verified: HashSet<Vec<CertificateDer<'static>>>,
    /// The owner of the credentials in use.
    identity: PeerIdentity,
    renewals: Renewals,
}

fn are_equal(left: &Credentials, right: &Credentials) -> bool {
    left.authorities == right.authorities
        && left.certificates == right.certificates
        && left.private_key == right.private_key
        && left.revocation_lists == right.revocation_lists
}

impl CredentialReloader {
    /// `credentials` are those from `source` with which `workers` were created.
    pub fn new(
        settings: TlsSettings,
        source: CredentialSource,
        credentials: Credentials,
        workers: &[Arc<Worker>],
    ) -> Result<Arc<Self>, EndpointError> {
        let verifier = settings.build_verifier(&credentials)?;
        for worker in workers {
            worker.lock().0.endpoint.take_presented_identities();
        }
        let state = Mutex::new(GuardState {
            source,
            loaded: credentials.clone(),
            expected_revocation_list: None,
            verified: HashSet::new(),
            identity: PeerIdentity::new(credentials.certificates.clone()),
            renewals: Renewals::default(),
        });
        Ok(Arc::new(Self {
            verifier: watch::Sender::new(verifier),
            credentials: watch::Sender::new(credentials),
            settings,
            workers: workers.iter().map(Arc::downgrade).collect(),
            state,
        }))
    }

    /// Reloads for ever, on a thread where files and signatures delay no packet.
    pub async fn run(self: Arc<Self>) {
        let mut last_error = None;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let reloader = self.clone();
            let result = tokio::task::spawn_blocking(move || reloader.reload_files()).await;
            let error = result
                .ok()
                .and_then(Result::err)
                .map(|error| error.to_string());
            if error.is_some() && error != last_error {
                tracing::warn!(
                    error,
                    "cannot reload the credentials; the previous ones stay in use"
                );
            }
            last_error = error;
        }
    }

    /// Applies the files if they have changed, and checks the peers in any case.
    pub fn reload_files(&self) -> Result<(), EndpointError> {
        let mut state = self.state.lock();
        let result = self.apply_changed_files(&mut state);
        self.close_unauthorized_peers(&mut state);
        result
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
        self.state.lock().expected_revocation_list = Some(path);
    }

    pub fn get_status(&self) -> CredentialStatus {
        self.settings.monitor.get_status()
    }

    /// Gives the clock the time that a gateway has confirmed, and returns its reading.
    fn update_clock(&self) -> UnixTime {
        let (clock, mut confirmed_s) = (&self.settings.monitor.clock, None);
        self.update_endpoints(|endpoint, _| confirmed_s = endpoint.take_confirmed_time());
        match confirmed_s {
            Some(seconds) => clock.confirm_time(Duration::from_secs(seconds)),
            None => clock.save_confirmed_time(false),
        }
        clock.now()
    }

    fn update_endpoints(&self, mut change: impl FnMut(&mut Endpoint, Instant)) {
        for worker in self.workers.iter().filter_map(Weak::upgrade) {
            worker.update(|state, now| change(&mut state.endpoint, now));
        }
    }

    fn apply_changed_files(&self, state: &mut GuardState) -> Result<(), EndpointError> {
        let mut list_path = None;
        if let CredentialSource::Files(files) = &mut state.source {
            let appeared = state.expected_revocation_list.take_if(|path| path.exists());
            files.revocation_list = files.revocation_list.take().or(appeared);
            list_path.clone_from(&files.revocation_list);
        }
        let result = (state.source.load()).and_then(|loaded| self.apply_if_changed(state, loaded));
        // A certificate or key that stays unusable must not postpone a revocation.
        if let (Err(_), Some(path)) = (&result, list_path) {
            let loaded = Credentials {
                revocation_lists: CredentialFiles::read_revocation_lists(&path)?,
                ..state.loaded.clone()
            };
            self.apply_if_changed(state, loaded)?;
        }
        result
    }

    fn apply_if_changed(
        &self,
        state: &mut GuardState,
        loaded: Credentials,
    ) -> Result<(), EndpointError> {
        if !are_equal(&loaded, &state.loaded) {
            self.apply_credentials(state, &loaded)?;
            state.loaded = loaded;
            tracing::info!("reloaded the credentials");
        }
        Ok(())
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
            self.update_endpoints(|endpoint, now| {
                endpoint.set_client_tls(tls.clone());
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
        self.settings.monitor.clock.set_identity(&state.identity);
        Ok(())
    }

    /// A peer is verified once for each set of credentials. That includes a new peer, whose
    /// handshake may have started under the previous set.
    fn close_unauthorized_peers(&self, state: &mut GuardState) {
        let now = self.update_clock();
        let (mut peers, mut presented) = (Vec::new(), Vec::new());
        self.update_endpoints(|endpoint, _| {
            peers.extend(endpoint.list_peer_identities());
            presented.extend(endpoint.take_presented_identities());
        });
        // A gateway's own endpoint already reports the certificate that it shows as a client.
        let is_shared = self.settings.server_name.is_some()
            && self.settings.roles != PeerRoles::VehicleToGateway;
        if !is_shared {
            self.settings
                .monitor
                .update_status(&state.identity, peers.iter().map(|(peer, _)| peer.clone()));
        }
        let has_renewal = state.renewals.update(&peers, presented);
        if self.settings.server_name.is_some() {
            self.follow_gateway_renewals(state, now, &peers, has_renewal);
        }
        let mut previous = std::mem::take(&mut state.verified);
        // Checks all but the expiry.
        let mut verify = |peer: &PeerIdentity| {
            let chain = previous.take(&peer.certificates);
            let chain = chain.or_else(|| state.verified.take(&peer.certificates));
            let chain = chain.map_or_else(|| self.verify_peer(peer, now.min(peer.not_after)), Ok);
            chain.map(|chain| state.verified.insert(chain))
        };
        for (peer, _) in &peers {
            let (error, spared) = match verify(peer) {
                Ok(_) if now <= peer.not_after => continue,
                Ok(_) => {
                    let is_valid = |new: &PeerIdentity| now <= new.not_after && verify(new).is_ok();
                    let error = rustls::CertificateError::ExpiredContext {
                        time: now,
                        not_after: peer.not_after,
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

    fn verify_peer(
        &self,
        peer: &PeerIdentity,
        now: UnixTime,
    ) -> Result<Vec<CertificateDer<'static>>, rustls::Error> {
        let verifier = self.verifier.borrow().clone();
        match &self.settings.server_name {
            Some(name) => verifier.verify_server(&peer.certificates, name, now)?,
            None => verifier.verify_client(&peer.certificates, now)?,
        }
        Ok(peer.certificates.clone())
    }
}
