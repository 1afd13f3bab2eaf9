//! The TLS configurations of the server and its clients.
//!
//! Invariant: a client accepts only a certificate server's certificate, so a gateway that relays the connection
//! can neither read a token nor answer in the server's place.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use trenza::{Credentials, PeerIdentity, PeerVerifier};
use trenza_proto::tls::RevocationBundle;

use crate::Token;
use crate::verifier::create_verifier;

/// How a client recognizes the server's authority.
#[derive(Debug)]
pub(super) enum Trust {
    /// With the revocation lists that the vehicle already has, which may be of any authority.
    Token(Token, RevocationBundle),
    Verifier(PeerVerifier),
}

/// An ML-KEM key share would add 2 kB to a handshake on a metered link.
fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..default_provider()
    })
}

pub(super) fn build_client(
    trust: Trust,
    identity: Option<&Credentials>,
) -> Result<ClientConfig, Error> {
    let builder = ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(trust));
    match identity {
        Some(own) => {
            builder.with_client_auth_cert(own.certificates.clone(), own.private_key.clone_key())
        }
        None => Ok(builder.with_no_client_auth()),
    }
}

pub(super) fn build_server(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, Error> {
    let mut config = ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(KeyHolder))
        .with_single_cert(chain, key)?;
    config.send_tls13_tickets = 0;
    Ok(config)
}

/// The signature checks, which both kinds of verifier have.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = default_provider().signature_verification_algorithms;
            verify_tls12_signature(message, certificate, signature, &algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = default_provider().signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            (default_provider().signature_verification_algorithms).supported_schemes()
        }
    };
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = Vec::from_iter(
            [end_entity]
                .into_iter()
                .chain(intermediates)
                .map(|der| der.clone().into_owned()),
        );
        let (verifier, now) = match self {
            Self::Verifier(verifier) => (verifier.clone(), verifier.current_time()?),
            Self::Token(token, known) => {
                let root = chain.iter().find(|certificate| token.pins(certificate));
                let roots = vec![root.ok_or(CertificateError::UnknownIssuer)?.clone()];
                if chain.iter().any(|certificate| token.excludes(certificate)) {
                    return Err(CertificateError::Revoked.into());
                }
                let lists = known.merge(&RevocationBundle::default(), &roots).lists;
                (create_verifier(roots, lists)?, now)
            }
        };
        // A new vehicle's clock may be unset, and the authority has signed the start of the validity.
        let now = now.max(PeerIdentity::new(chain.clone()).find_not_before());
        (verifier.verify_certificate_server(&chain, now)).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

/// Checks only that a client has the key of its certificate. Each request verifies the chain itself, under the
/// directory's lock, so that no revocation can come between the check and the new certificate.
#[derive(Debug)]
struct KeyHolder;

impl ClientCertVerifier for KeyHolder {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    verify_signatures!();
}
