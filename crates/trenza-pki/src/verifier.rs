//! Verification of certificates in a process that has none of its own.

use rustls::Error;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use trenza_proto::tls::{Credentials, PeerVerifier};

pub(crate) fn create_verifier(
    authorities: Vec<CertificateDer<'static>>,
    revocation_lists: Vec<CertificateRevocationListDer<'static>>,
) -> Result<PeerVerifier, Error> {
    PeerVerifier::new(&Credentials {
        authorities,
        revocation_lists,
        certificates: Vec::new(),
        private_key: PrivateKeyDer::Pkcs8(Vec::new().into()),
    })
}
