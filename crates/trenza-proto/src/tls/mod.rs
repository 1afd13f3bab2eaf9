//! TLS configurations: TLS 1.3 with mutual authentication and resumption, without 0-RTT.

mod lineage;
pub(crate) mod revocation;
mod revocation_bundle;
mod server;
mod session;
mod ticket_store;
mod ticketer;
mod verifier;

use std::sync::Arc;

#[cfg(not(test))]
use aes::hardware_accelerated as has_aes_instructions;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::server::NoServerSessionStorage;
use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
use rustls::version::TLS13;
use rustls::{ClientConfig, Error, ServerConfig};

use crate::crypto::AES_128_GCM_SUITE;
#[cfg(test)]
use cipher_tests::has_aes_instructions;
pub use lineage::{Lineage, LineageRevocations};
pub use revocation::{
    encode_pem_sections, encode_revocation_lists, has_valid_signature, is_self_signed,
};
pub use revocation_bundle::RevocationBundle;
pub use server::ServerTls;
#[doc(hidden)]
pub use session::{TlsOutput, TlsSession};
use ticket_store::TicketStore;
use ticketer::Ticketer;
#[cfg(feature = "pki")]
pub(crate) use verifier::{CERTIFICATE_SERVER_USAGE_ARCS, CONNECTOR_USAGE_ARCS};
pub use verifier::{PeerRoles, PeerVerifier, VerifierContext};

/// The application protocol that both configurations name by default.
pub const ALPN: &[u8] = b"trenza/1";

/// One replaces the ticket that the handshake used, and one that of a handshake that lost a race.
const TICKETS_PER_HANDSHAKE: usize = 2;

/// What an endpoint trusts, and how it proves its own identity.
#[derive(Debug)]
pub struct Credentials {
    /// The certificate authorities that issue the peers' certificates.
    pub authorities: Vec<CertificateDer<'static>>,
    /// The endpoint's own certificate, then any intermediate ones.
    pub certificates: Vec<CertificateDer<'static>>,
    /// The key of the first of `certificates`.
    pub private_key: PrivateKeyDer<'static>,
    /// Every list's entries apply. An issuer without a list has revoked nothing, and a list
    /// stays in force past its `nextUpdate`, so that a late renewal disconnects nobody.
    pub revocation_lists: Vec<CertificateRevocationListDer<'static>>,
}

impl Clone for Credentials {
    fn clone(&self) -> Self {
        Self {
            authorities: self.authorities.clone(),
            certificates: self.certificates.clone(),
            private_key: self.private_key.clone_key(),
            revocation_lists: self.revocation_lists.clone(),
        }
    }
}

/// A vehicle's configuration. Its session tickets are never used by another configuration, so
/// replacing the credentials makes the next handshakes verify the gateway again.
pub fn build_client_tls(credentials: &Credentials) -> Result<ClientConfig, Error> {
    build_client_with_clock(credentials, Arc::new(DefaultTimeProvider))
}

/// A gateway's configuration. Nodes with the same `ticket_secret`, certificates and key resume each other's
/// sessions; `None` picks a random secret. A ticket whose certificate is no longer valid under `credentials`
/// is ignored, which leads to a full handshake.
pub fn build_server_tls(
    credentials: &Credentials,
    ticket_secret: Option<[u8; 32]>,
) -> Result<ServerTls, Error> {
    build_server_with_clock(credentials, ticket_secret, Arc::new(DefaultTimeProvider))
}

fn build_client_with_clock(
    credentials: &Credentials,
    clock: Arc<dyn TimeProvider>,
) -> Result<ClientConfig, Error> {
    let mut verifier = PeerVerifier::new(credentials)?;
    verifier.clock = clock;
    build_client_with_verifier(credentials, verifier)
}

/// As [`build_client_tls`], with the trust, the roles and the clock of `verifier`.
pub fn build_client_with_verifier(
    credentials: &Credentials,
    verifier: PeerVerifier,
) -> Result<ClientConfig, Error> {
    let clock = verifier.clock.clone();
    let store = Arc::new(TicketStore::new(Arc::new(verifier), clock.clone()));
    let mut config = ClientConfig::builder_with_details(build_provider(), clock)
        .with_protocol_versions(&[&TLS13])?
        // The store passes every verification to the standard verifier.
        .dangerous()
        .with_custom_certificate_verifier(store.clone())
        .with_client_auth_cert(
            credentials.certificates.clone(),
            credentials.private_key.clone_key(),
        )?;
    config.alpn_protocols = vec![ALPN.to_vec()];
    config.resumption = Resumption::store(store);
    Ok(config)
}

/// As [`build_server_tls`], with the time for certificates and tickets from `clock`.
pub fn build_server_with_clock(
    credentials: &Credentials,
    ticket_secret: Option<[u8; 32]>,
    clock: Arc<dyn TimeProvider>,
) -> Result<ServerTls, Error> {
    let mut verifier = PeerVerifier::new(credentials)?;
    verifier.clock = clock;
    build_server_with_verifier(credentials, ticket_secret, verifier)
}

/// As [`build_server_tls`], with the trust, the roles and the clock of `verifier`.
pub fn build_server_with_verifier(
    credentials: &Credentials,
    ticket_secret: Option<[u8; 32]>,
    verifier: PeerVerifier,
) -> Result<ServerTls, Error> {
    let clock = verifier.clock.clone();
    let mut config = ServerConfig::builder_with_details(build_provider(), clock.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(Arc::new(verifier.clone()))
        .with_single_cert(
            credentials.certificates.clone(),
            credentials.private_key.clone_key(),
        )?;
    config.alpn_protocols = vec![ALPN.to_vec()];
    // ChaCha20 is chosen if either end lacks AES instructions.
    config.ignore_client_order = !has_aes_instructions();
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.ticketer = Arc::new(Ticketer::new(
        &ticket_secret.unwrap_or_else(rand::random),
        credentials,
        clock,
    ));
    config.send_tls13_tickets = TICKETS_PER_HANDSHAKE;
    Ok(ServerTls::new(config, verifier))
}

/// An ML-KEM key share would spread the ClientHello over two datagrams. P-384 is left out because
/// a rustls server ranks it above X25519, and spends a HelloRetryRequest round trip to get it.
fn build_provider() -> Arc<CryptoProvider> {
    let has_aes_instructions = has_aes_instructions();
    let mut cipher_suites = vec![
        rustls::SupportedCipherSuite::Tls13(&AES_128_GCM_SUITE),
        cipher_suite::TLS13_AES_256_GCM_SHA384,
    ];
    // In software, ChaCha20-Poly1305 is faster than AES-GCM.
    cipher_suites.insert(
        if has_aes_instructions {
            cipher_suites.len()
        } else {
            0
        },
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    );
    Arc::new(CryptoProvider {
        cipher_suites,
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..default_provider()
    })
}

#[cfg(test)]
mod cipher_tests;
#[cfg(test)]
pub(crate) mod tests;
