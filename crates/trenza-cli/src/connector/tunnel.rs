//! The connector's IP tunnel: its device, and the networks that each session's certificate grants.

mod claims;
mod snapshot;

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tracing::debug;
use trenza::PeerIdentity;
use trenza::resumable::{Receiver, ResumableId, Sender, SessionId, StreamKind};
use trenza_pki::NetworkClaim;
use trenza_proto::tls::PeerVerifier;
use trenza_tunnel::host::Host;
use trenza_tunnel::{Claim, HubTunnel, SessionClaim};
use trenza_wire::protocol::Refusal;
use trenza_wire::status::TunnelStatus;

use self::claims::Claims;
pub use self::snapshot::TunnelSnapshot;
use super::authorization::{Credential, Grant};
use super::streams::{OpenStream, StreamRequest};
use crate::config::ConnectorTunnel;
use crate::routing::{ClaimWarnings, describe_tunnel, start_connector_host};

/// How often expired certificates are noticed, and ended sessions removed.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The vehicle's name and its session.
type SessionKey = (Arc<str>, SessionId);

pub struct Tunnel {
    pub host: Arc<Host>,
    pub data_path: HubTunnel,
    claims: Claims,
    sessions: Mutex<HashMap<SessionKey, Weak<SessionClaim>>>,
    streams: Mutex<HashMap<ResumableId, Arc<OpenStream>>>,
    claim_warnings: ClaimWarnings,
}

impl Tunnel {
    /// Creates the device, with a queue for each worker, and its routes. `path` is the configuration file.
    /// After an upgrade, it has `inherited_queues`, and reads them only from [`resume`](Self::resume) on.
    pub fn start(
        config: &ConnectorTunnel,
        worker_count: usize,
        inherited_queues: Option<Vec<OwnedFd>>,
        state_directory: &Path,
        path: &Path,
    ) -> Result<Arc<Self>> {
        let is_upgrade = inherited_queues.is_some();
        let queues = (worker_count, inherited_queues.unwrap_or_default());
        let (host, queues) = start_connector_host(config, queues, path)?;
        let data_path = HubTunnel::new(config.options.clone(), queues)?;
        let tunnel = Arc::new(Self {
            host,
            claims: Claims::open(state_directory, &data_path),
            data_path,
            sessions: Mutex::default(),
            streams: Mutex::default(),
            claim_warnings: ClaimWarnings::new(config.options.vehicle_networks.clone()),
        });
        if !is_upgrade {
            tunnel.data_path.start(None);
        }
        let saver = Arc::clone(&tunnel);
        tokio::spawn(async move { saver.claims.save_changes().await });
        Ok(tunnel)
    }

    pub fn get_status(&self) -> TunnelStatus {
        let mut status = describe_tunnel(&self.host, self.data_path.get_stats(), true);
        status.warnings.extend(self.claim_warnings.list_warnings());
        status
    }

    /// Takes the networks of a verified certificate from the vehicles with an earlier one.
    pub fn record_certificate(&self, identity: &PeerIdentity) -> Result<()> {
        let claim = NetworkClaim::from_identity(identity)?;
        (self.claims).record_certificate(identity, &claim, &self.data_path);
        self.claim_warnings.record_claim(&claim);
        Ok(())
    }

    /// Gives the streams of `session` the networks of the certificate that its `grant` has at present. Each attachment
    /// brings one, so a renewal applies to the open streams too. If the grant takes the one that is `attached` for
    /// late, the vehicle may instead have returned to it, so both count until the next attachment.
    pub fn apply_grant(
        &self,
        session: SessionId,
        grant: &Grant,
        attached: &Credential,
    ) -> Arc<SessionClaim> {
        // The lock orders two attachments with different certificates.
        let (mut sessions, present) = (self.sessions.lock().unwrap(), grant.get_credential());
        let read_claim =
            |credential: &Credential| NetworkClaim::from_identity(credential.identity()).ok();
        let late = (!std::ptr::eq(&*present, attached)).then(|| read_claim(attached));
        let claims = Vec::from_iter(read_claim(&present).into_iter().chain(late.flatten()));
        let claim = Claim {
            name: present.identity().name().into(),
            networks: Vec::from_iter(claims.iter().flat_map(NetworkClaim::networks).copied()),
            issue_time: claims.first().map_or(0, |each| each.not_before().as_secs()),
        };
        let entry = sessions
            .entry((Arc::clone(&claim.name), session))
            .or_default();
        if let Some(existing) = entry.upgrade() {
            existing.set_networks(claim.networks);
            return existing;
        }
        let created = SessionClaim::new(claim);
        *entry = Arc::downgrade(&created);
        created
    }

    /// The claim of an inherited stream's `session`. Only the first of its streams has the certificate parsed.
    pub fn restore_claim(&self, session: SessionId, request: &StreamRequest) -> Arc<SessionClaim> {
        let key = (request.origin.vehicle.name.as_str().into(), session);
        let existing = (self.sessions.lock().unwrap().get(&key)).and_then(Weak::upgrade);
        let grant = &request.grant;
        existing.unwrap_or_else(|| self.apply_grant(session, grant, &grant.get_credential()))
    }

    /// Adds a stream of the session with `claim`, and returns the task that serves it until it ends.
    pub fn add_stream(
        self: &Arc<Self>,
        claim: &Arc<SessionClaim>,
        request: StreamRequest,
        (mut sender, receiver): (Sender, Receiver),
    ) -> Option<impl Future<Output = ()> + Send + use<>> {
        let StreamKind::Datagrams(expiry) = request.kind else {
            sender.reset(Refusal::InvalidRequest as u64);
            return None;
        };
        let (id, budget) = (sender.id(), request.grant.poll_budget.clone());
        let stream = Arc::new(OpenStream {
            request,
            handle: sender.create_handle(),
            socket: OnceLock::new(),
        });
        (self.streams.lock().unwrap()).insert(id, Arc::clone(&stream));
        let tunnel = scopeguard::guard(Arc::clone(self), move |tunnel| {
            tunnel.streams.lock().unwrap().remove(&id);
        });
        let class = stream.request.origin.class.into();
        let accepted = self.data_path.add_stream(claim, (class, expiry), sender);
        Some(budget.limit_future(async move {
            let StreamRequest { origin, grant, .. } = &stream.request;
            tokio::select! {
                biased;
                _ = grant.wait_for_revocation() => {}
                result = tunnel.data_path.serve_stream(accepted, receiver) => if let Err(error) = result {
                    debug!(vehicle = origin.vehicle.name, %error, "a stream of the tunnel has ended");
                },
            }
        }))
    }

    /// Frees the addresses of certificates that have expired or been revoked.
    pub async fn follow_verifier(self: Arc<Self>, mut verifiers: watch::Receiver<PeerVerifier>) {
        loop {
            let has_changed = match tokio::time::timeout(CHECK_INTERVAL, verifiers.changed()).await
            {
                Ok(Err(_)) => return,
                result => result.is_ok(),
            };
            let (tunnel, verifier) = (Arc::clone(&self), verifiers.borrow().clone());
            let check = move || {
                (tunnel.sessions.lock().unwrap()).retain(|_, claim| claim.strong_count() > 0);
                let names =
                    (tunnel.claims).verify_certificates(&verifier, has_changed, &tunnel.data_path);
                for name in names.unwrap_or_default() {
                    tunnel.claim_warnings.remove_vehicle(&name);
                }
            };
            let _ = tokio::task::spawn_blocking(check).await;
        }
    }
}
