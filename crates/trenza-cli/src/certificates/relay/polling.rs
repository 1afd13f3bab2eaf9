//! A gateway's exchange of revocation lists with its server and its peers.
//!
//! Invariant: a gateway that starts serves no vehicle before it has asked both for what it has missed, and the
//! server is shown every list that it lacks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, info, warn};
use trenza::{CLOSE_CODE_UNAUTHORIZED, Connection, Credentials, Endpoint, PeerVerifier};
use trenza_pki::est::{Bulletin, Client, ClientError};
use trenza_proto::tls::{RevocationBundle, is_self_signed};

use super::{Relay, Start, connect};
use crate::config::HostPort;

/// With the timeout of one failed poll and the escalation of an update, this is within a revocation's minute.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// A start waits this long for a silent server or peer if another has sent lists, and the longer time otherwise.
const MIN_START_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_START_TIMEOUT: Duration = Duration::from_secs(3);
/// A handshake that began before the start's lists applied has ended after this time.
const RECHECK_DURATION: Duration = Duration::from_secs(30);

/// Asks the server at `address` for its bulletin, unless that still has the digest `tag`.
pub async fn fetch_bulletin(
    address: &HostPort,
    credentials: &Credentials,
    verifier: PeerVerifier,
    tag: &mut String,
) -> Result<Option<Bulletin>> {
    let fetch = async |client: &mut Client| client.fetch_bulletin(tag).await;
    call_server(address, credentials, verifier, fetch).await
}

async fn call_server<T>(
    address: &HostPort,
    credentials: &Credentials,
    verifier: PeerVerifier,
    request: impl AsyncFnOnce(&mut Client) -> Result<T, ClientError>,
) -> Result<T> {
    let call = async {
        let mut client = Client::connect(connect(address).await?, credentials, verifier).await?;
        Ok(request(&mut client).await?)
    };
    (timeout(POLL_TIMEOUT, call).await)
        .with_context(|| format!("no answer within {POLL_TIMEOUT:?}"))?
}

impl Relay {
    /// Starts polling, if there is a server. Returns once vehicles are served. `peers_answered` completes when
    /// every peer has answered or failed.
    pub async fn start(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        peers_answered: impl Future<Output = ()>,
    ) {
        let Some(address) = self.address.clone() else {
            return;
        };
        let mut verifier = endpoint.watch_verifier();
        self.state.lock().unwrap().endpoint = Some(endpoint.clone());
        let (sender, server_answered) = tokio::sync::oneshot::channel::<()>();
        tokio::spawn(Arc::clone(self).poll_server(address, endpoint.clone(), sender));
        let wait_for_timeout = async {
            sleep(MIN_START_TIMEOUT).await;
            if !self.state.lock().unwrap().has_received_lists {
                sleep(MAX_START_TIMEOUT - MIN_START_TIMEOUT).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(server_answered, peers_answered) } => {}
            () = wait_for_timeout => {}
        }
        let endpoint = endpoint.clone();
        let _ = spawn_blocking(move || endpoint.apply_revocations()).await;
        let has_changed = verifier.has_changed().unwrap_or_default();
        let verifier = verifier.borrow_and_update().clone();
        self.start.send_replace(match has_changed {
            true => Start::Rechecking(verifier, Instant::now() + RECHECK_DURATION),
            false => Start::Complete,
        });
    }

    /// Waits for the start's lists. Returns false, and closes a vehicle's `connection`, if they revoke it.
    pub async fn admit_vehicle(&self, connection: &Connection) -> bool {
        let mut start = self.start.subscribe();
        let start = start
            .wait_for(|start| !matches!(start, Start::Waiting))
            .await;
        if let Ok(Start::Rechecking(verifier, deadline)) = start.as_deref()
            && Instant::now() < *deadline
            && let (Some(identity), Ok(now)) = (connection.peer_identity(), verifier.current_time())
            && let Err(error @ rustls::Error::InvalidCertificate(rustls::CertificateError::Revoked)) =
                verifier.verify_client(&identity.certificates, now)
        {
            connection.close(CLOSE_CODE_UNAUTHORIZED, &error.to_string());
            return false;
        }
        true
    }

    /// Takes the PEM `text` of the server's or a peer's lists, and passes on those with a valid signature.
    pub async fn add_lists(&self, text: &str) -> Result<RevocationBundle> {
        let bundle = RevocationBundle::from_pem(text.as_bytes())?;
        self.add_bundle(bundle.clone()).await?;
        self.state.lock().unwrap().has_received_lists = true;
        Ok(bundle)
    }

    async fn add_bundle(&self, bundle: RevocationBundle) -> Result<()> {
        let Some(endpoint) = self.state.lock().unwrap().endpoint.clone() else {
            return Ok(());
        };
        let sender = self.bundle.clone();
        Ok(spawn_blocking(move || {
            endpoint.add_revocations(&bundle);
            sender.send_if_modified(|current| {
                let merged = Arc::new(endpoint.received_revocations());
                std::mem::replace(current, Arc::clone(&merged)) != merged
            });
        })
        .await?)
    }

    /// Polls for ever. `first_result` is dropped after the first poll.
    async fn poll_server(
        self: Arc<Self>,
        address: HostPort,
        endpoint: Endpoint,
        first_result: impl Send,
    ) {
        // The endpoint's handler holds this relay.
        let _guard = scopeguard::guard((), |()| self.state.lock().unwrap().endpoint = None);
        let (mut tag, mut credentials) = (String::new(), endpoint.watch_credentials());
        let mut first_result = Some(first_result);
        credentials.mark_changed();
        loop {
            let has_changed = credentials.has_changed().unwrap_or_default();
            let own = credentials.borrow_and_update().clone();
            if has_changed {
                // A new authority may vouch for lists that were left out, and the server may lack new ones.
                tag.clear();
                let installed = RevocationBundle {
                    intermediates: own.certificates.clone(),
                    lists: own.revocation_lists.clone(),
                };
                let _ = self.add_bundle(installed).await;
            }
            let verifier = endpoint.watch_verifier().borrow().clone();
            let poll = async {
                let Some(bulletin) =
                    fetch_bulletin(&address, &own, verifier.clone(), &mut tag).await?
                else {
                    return Ok(None);
                };
                (self.state.lock().unwrap().late_renewals).set_grants(bulletin.late_renewals);
                self.add_lists(&bulletin.revocations).await.map(Some)
            };
            let result = poll.await;
            self.record_result(&address, &endpoint, result.as_ref().err());
            first_result.take();
            let client_error = result.as_ref().err().and_then(|error| error.downcast_ref());
            if client_error.is_some_and(ClientError::is_server_revoked)
                && let Err(error) = self.exchange_with_revoked_server(&address, &own).await
            {
                debug!(%address, error = format!("{error:#}"), "cannot exchange lists with the revoked certificate_server");
            }
            if let Ok(Some(served)) = result
                && let Err(error) = self
                    .send_missing_lists(&address, &own, verifier, served)
                    .await
            {
                warn!(%address, error = format!("{error:#}"), "cannot give certificate_server the lists that it lacks");
                tag.clear();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A server that was restored from before its intermediate authority's revocation must learn of that.
    /// Lists are public and signed, so its peer need not trust it, and takes only those that a root has signed.
    async fn exchange_with_revoked_server(
        &self,
        address: &HostPort,
        own: &Credentials,
    ) -> Result<()> {
        let verifier = PeerVerifier::new(&Credentials {
            revocation_lists: Vec::new(),
            ..own.clone()
        })?;
        let bulletin = fetch_bulletin(address, own, verifier.clone(), &mut String::new()).await?;
        let served =
            RevocationBundle::from_pem(bulletin.unwrap_or_default().revocations.as_bytes())?;
        let roots =
            Vec::from_iter((own.authorities.iter().filter(|each| is_self_signed(each))).cloned());
        let unverified = RevocationBundle {
            intermediates: Vec::new(),
            lists: served.lists.clone(),
        };
        self.add_bundle(RevocationBundle::default().merge(&unverified, &roots))
            .await?;
        (self.send_missing_lists(address, own, verifier, served)).await
    }

    async fn send_missing_lists(
        &self,
        address: &HostPort,
        credentials: &Credentials,
        verifier: PeerVerifier,
        served: RevocationBundle,
    ) -> Result<()> {
        let mut missing = RevocationBundle::clone(&self.bundle.borrow());
        missing.lists.retain(|list| !served.lists.contains(list));
        if missing.lists.is_empty() {
            return Ok(());
        }
        let send = async |client: &mut Client| match client.send_lists(&missing).await {
            // A repetition would change nothing: the server is of release 0.5, or does not know this gateway.
            Err(ClientError::Refused {
                status: 400..500, ..
            }) => Ok(()),
            result => result,
        };
        call_server(address, credentials, verifier, send).await
    }

    fn record_result(
        &self,
        address: &HostPort,
        endpoint: &Endpoint,
        error: Option<&anyhow::Error>,
    ) {
        let (error, mut state) = (
            error.map(|error| format!("{error:#}")),
            self.state.lock().unwrap(),
        );
        match &error {
            Some(error) if state.last_error.as_ref() != Some(error) => {
                warn!(%address, error, "certificate_server is unreachable")
            }
            None if state.last_error.is_some() || state.answer_time.is_none() => {
                info!(%address, "certificate_server answers")
            }
            _ => {}
        }
        let mut admitted = Default::default();
        if error.is_none() {
            state.answer_time = Some(Instant::now());
            admitted = state.late_renewals.list_admitted(Instant::now());
        }
        endpoint.admit_expired_clients(admitted);
        state.last_error = error;
    }
}
