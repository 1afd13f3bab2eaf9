//! A server's TLS settings, and the verification of clients that resume a session.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ProducesTickets;
use rustls::{Error, ServerConfig};

use super::{PeerRoles, PeerVerifier};

/// The TLS settings of a server endpoint.
#[derive(Debug)]
pub struct ServerTls {
    /// Used without [`TlsSession`](crate::tls::TlsSession), this resumes the sessions of
    /// revoked and expired clients too: rustls does not verify the chain in a ticket.
    pub config: Arc<ServerConfig>,
    verifier: PeerVerifier,
    verified: Mutex<VerifiedChains>,
}

/// The chains found valid in one second. A vehicle resumes all its connections at once, and within a second
/// the result cannot change, so one signature check suffices.
#[derive(Debug, Default)]
struct VerifiedChains {
    second: u64,
    chains: HashSet<Vec<CertificateDer<'static>>>,
}

impl ServerTls {
    pub(super) fn new(config: ServerConfig, verifier: PeerVerifier) -> Self {
        Self {
            config: Arc::new(config),
            verifier,
            verified: Mutex::default(),
        }
    }

    /// Whether a client's certificate identifies one host. All gateways may have the same.
    pub(crate) fn has_unique_clients(&self) -> bool {
        self.verifier.roles != PeerRoles::GatewayToConnector
    }

    /// The time to confirm to clients, in seconds since 1970.
    pub(crate) fn get_reliable_time(&self) -> Option<u64> {
        Some(self.verifier.get_reliable_time()?.as_secs())
    }

    /// Applies the certificate checks of a full handshake to the `chain` of a resumed session.
    pub(crate) fn verify_resumed_chain(
        &self,
        chain: &[CertificateDer<'static>],
    ) -> Result<(), Error> {
        let now = self.verifier.current_time()?;
        if !self.lock_verified(now).chains.contains(chain) {
            self.verifier.verify_client(chain, now)?;
            self.lock_verified(now).chains.insert(chain.to_vec());
        }
        Ok(())
    }

    /// A configuration that issues tickets as `config` does, but ignores those that clients offer.
    pub(crate) fn build_full_handshake_config(&self) -> Arc<ServerConfig> {
        let mut config = ServerConfig::clone(&self.config);
        config.ticketer = Arc::new(IssuingTicketer(config.ticketer));
        Arc::new(config)
    }

    fn lock_verified(&self, now: UnixTime) -> MutexGuard<'_, VerifiedChains> {
        let mut verified = self.verified.lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(&mut verified.second, now.as_secs()) != now.as_secs() {
            verified.chains.clear();
        }
        verified
    }
}

/// Encrypts tickets, and decrypts none.
#[derive(Debug)]
struct IssuingTicketer(Arc<dyn ProducesTickets>);

impl ProducesTickets for IssuingTicketer {
    fn enabled(&self) -> bool {
        self.0.enabled()
    }

    fn lifetime(&self) -> u32 {
        self.0.lifetime()
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.0.encrypt(session)
    }

    fn decrypt(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }
}
