//! The connector's IP tunnel: its device, and the networks that the vehicles' certificates claim.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tracing::debug;
use trenza::resumable::{Receiver, Sender, StreamKind};
use trenza::{Class, PeerIdentity};
use trenza_pki::NetworkClaim;
use trenza_proto::tls::PeerVerifier;
use trenza_tunnel::host::Host;
use trenza_tunnel::{Claim, HubTunnel};
use trenza_wire::protocol::Refusal;
use trenza_wire::status::TunnelStatus;

use crate::config::ConnectorTunnel;
use crate::routing::{ClaimWarnings, describe_tunnel, start_connector_host};

/// How often the certificates of absent vehicles are checked for their expiry.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

pub struct Tunnel {
    pub host: Arc<Host>,
    pub data_path: HubTunnel,
    /// The certificates behind the data path's claims.
    identities: Mutex<HashMap<Arc<str>, PeerIdentity>>,
    claim_warnings: ClaimWarnings,
}

impl Tunnel {
    /// Creates the device, with a queue for each worker, and its routes. `path` is the configuration file.
    pub fn start(config: &ConnectorTunnel, worker_count: usize, path: &Path) -> Result<Arc<Self>> {
        let (host, queues) = start_connector_host(config, worker_count, path)?;
        Ok(Arc::new(Self {
            host,
            data_path: HubTunnel::start(config.options.clone(), queues)?,
            identities: Mutex::default(),
            claim_warnings: ClaimWarnings::new(config.options.vehicle_networks.clone()),
        }))
    }

    pub fn get_status(&self) -> TunnelStatus {
        let mut status = describe_tunnel(&self.host, self.data_path.get_stats(), true);
        status.warnings.extend(self.claim_warnings.list_warnings());
        status
    }

    /// Takes the networks of a verified certificate. Each attachment brings one, so a renewal applies
    /// to the open streams too.
    pub fn record_certificate(&self, identity: &PeerIdentity) -> Result<()> {
        let certificate = NetworkClaim::from_identity(identity)?;
        let claim = Claim {
            name: certificate.name().into(),
            networks: certificate.networks().to_vec(),
            issue_time: certificate.not_before().as_secs(),
        };
        let (name, mut identities) = (Arc::clone(&claim.name), self.identities.lock().unwrap());
        if self.data_path.record_claim(claim) {
            self.claim_warnings.record_claim(&certificate);
            identities.insert(name, identity.clone());
        }
        Ok(())
    }

    /// Serves a stream of the vehicle `name` until it ends.
    pub async fn serve_stream(
        &self,
        name: &str,
        class: Class,
        kind: StreamKind,
        (mut sender, receiver): (Sender, Receiver),
    ) {
        let StreamKind::Datagrams(expiry) = kind else {
            return sender.reset(Refusal::InvalidRequest as u64);
        };
        let (name, options) = (Arc::<str>::from(name), (class, expiry));
        if let Err(error) = (self
            .data_path
            .serve_stream(&name, options, sender, receiver))
        .await
        {
            debug!(vehicle = &*name, %error, "a stream of the tunnel has ended");
        }
    }

    /// Frees the addresses of absent vehicles whose certificates have expired or been revoked.
    pub async fn follow_verifier(self: Arc<Self>, mut verifiers: watch::Receiver<PeerVerifier>) {
        loop {
            if let Ok(Err(_)) = tokio::time::timeout(CHECK_INTERVAL, verifiers.changed()).await {
                return;
            }
            // The streams of a vehicle that this verifier revokes take a moment to end.
            for delay in [Duration::from_secs(1), Duration::from_secs(10)] {
                tokio::time::sleep(delay).await;
                let (tunnel, verifier) = (Arc::clone(&self), verifiers.borrow().clone());
                let _ = tokio::task::spawn_blocking(move || tunnel.remove_invalid(&verifier)).await;
            }
        }
    }

    fn remove_invalid(&self, verifier: &PeerVerifier) {
        let Ok(now) = verifier.current_time() else {
            return;
        };
        for name in self.data_path.list_absent_vehicles() {
            let mut identities = self.identities.lock().unwrap();
            let verify =
                |identity: &PeerIdentity| verifier.verify_vehicle(&identity.certificates, now);
            if identities
                .get(&name)
                .is_some_and(|each| verify(each).is_err())
                && self.data_path.remove_claim(&name)
            {
                identities.remove(&name);
                self.claim_warnings.remove_vehicle(&name);
            }
        }
    }
}
