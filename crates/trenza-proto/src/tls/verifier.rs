//! Verification of a peer's chain, also outside a handshake.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::{Error, RootCertStore};

use super::{Credentials, build_provider};

/// Applies the certificate checks of a full handshake: issuer, validity period, extended key
/// usage and revocation. Use it on live connections after credentials change or time passes.
#[derive(Clone, Debug)]
pub struct PeerVerifier {
    pub(super) vehicles: Arc<dyn ClientCertVerifier>,
    pub(super) gateways: Arc<dyn ServerCertVerifier>,
}

impl PeerVerifier {
    /// A verifier with the authorities and revocation lists of `credentials`.
    pub fn new(credentials: &Credentials) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        for authority in &credentials.authorities {
            roots.add(authority.clone())?;
        }
        let (roots, provider) = (Arc::new(roots), build_provider());
        let convert_error = |error: VerifierBuilderError| Error::General(error.to_string());
        Ok(Self {
            vehicles: WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
                .clear_root_hint_subjects()
                .with_crls(credentials.revocation_lists.clone())
                .allow_unknown_revocation_status()
                .build()
                .map_err(convert_error)?,
            gateways: WebPkiServerVerifier::builder_with_provider(roots, provider)
                .with_crls(credentials.revocation_lists.clone())
                .allow_unknown_revocation_status()
                .build()
                .map_err(convert_error)?,
        })
    }

    /// Checks that `chain` is valid for a client at `now`.
    pub fn verify_vehicle(&self, chain: &[CertificateDer<'_>], now: UnixTime) -> Result<(), Error> {
        let (end_entity, intermediates) =
            chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.vehicles
            .verify_client_cert(end_entity, intermediates, now)
            .map(drop)
    }

    /// Checks that `chain` is valid for a server called `name` at `now`.
    pub fn verify_gateway(
        &self,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), Error> {
        let (end_entity, intermediates) =
            chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.gateways
            .verify_server_cert(end_entity, intermediates, name, &[], now)
            .map(drop)
    }
}
