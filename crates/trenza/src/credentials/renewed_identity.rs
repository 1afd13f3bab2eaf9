//! A key and a certificate in the state directory that stand in for the configured ones, which may be read-only.
//!
//! Invariant: they belong to the configured certificate from which they descend, and never apply to a process
//! that an operator has given another name.

use std::io;
use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use trenza_proto::tls::encode_pem_sections;

use super::pem::{PRIVATE_KEY_LABEL, read_sections};
use super::saved_certificates::CERTIFICATE_NAME;
use super::{Chain, has_key, write_state_file};
use crate::{CredentialFiles, PeerIdentity};

const FILE_NAME: &str = "renewed-identity.pem";
/// Holds an identity on trial. No process reads it.
const TRIAL_FILE_NAME: &str = "renewed-identity.trial";
/// Labels the configured certificates, which no PEM parser then takes for a part of the chain.
const REPLACED_LABEL: &str = "REPLACED CERTIFICATE";

pub(super) struct RenewedIdentity {
    pub certificates: Chain,
    /// In PKCS #8.
    pub private_key: PrivateKeyDer<'static>,
    /// The configured certificates from which it descends.
    pub replaced: Chain,
}

impl RenewedIdentity {
    /// `None` if the file is absent or unusable.
    pub fn load(files: &CredentialFiles, state_directory: &Path) -> Option<Self> {
        let renewed = files.build_renewed_files(state_directory);
        let (certificates, private_key) = renewed.read_identity().ok()?;
        let text = std::fs::read_to_string(&renewed.certificate).ok()?;
        let text = text.replace(" CERTIFICATE-", " OWN-");
        let text = text.replace("REPLACED OWN", "CERTIFICATE");
        Some(Self {
            certificates,
            private_key,
            replaced: Vec::from_iter(CertificateDer::pem_slice_iter(text.as_bytes()).flatten()),
        })
    }

    /// Whether it descends from the `configured` certificates, in any order.
    pub fn replaces(&self, configured: &[CertificateDer<'static>]) -> bool {
        configured.len() == self.replaced.len()
            && configured.iter().all(|each| self.replaced.contains(each))
    }

    /// Whether the unusable `files` were last installed for this vehicle. Their key, their certificate and the
    /// saved copy of the certificate in use are the evidence, in that order.
    pub fn can_stand_in(&self, files: &CredentialFiles, state_directory: &Path) -> bool {
        let own = PeerIdentity::new(self.certificates.clone());
        let has_own_name = |path: &Path| {
            read_sections(path, "CERTIFICATE").is_ok_and(|chain: Chain| {
                (chain.into_iter()).any(|each| PeerIdentity::new(vec![each]).name() == own.name())
            })
        };
        let saved_path = state_directory.join(CERTIFICATE_NAME);
        let has_replaced_key = read_sections(&files.private_key, PRIVATE_KEY_LABEL)
            .map(|keys| self.replaced.iter().any(|each| has_key(each, &keys[0])));
        has_own_name(&files.certificate)
            || match has_replaced_key {
                // An operator may have had the same key certified under another name.
                Ok(has_key) => has_key && (has_own_name(&saved_path) || !saved_path.exists()),
                Err(_) => has_own_name(&saved_path),
            }
    }

    /// Writes it durably, but not yet for use, so that a full disk prevents its trial.
    pub fn stage_file(&self, state_directory: &Path) -> io::Result<()> {
        let text = encode_pem_sections("PRIVATE KEY", &[self.private_key.secret_der()])
            + &encode_pem_sections("CERTIFICATE", &self.certificates)
            + &encode_pem_sections(REPLACED_LABEL, &self.replaced);
        write_state_file(state_directory, TRIAL_FILE_NAME, &text)
    }

    /// Makes the staged identity the saved one, durably.
    pub fn commit_file(state_directory: &Path) -> io::Result<()> {
        let [from, to] = [TRIAL_FILE_NAME, FILE_NAME].map(|name| state_directory.join(name));
        std::fs::rename(from, to)?;
        std::fs::File::open(state_directory)?.sync_all()
    }

    /// A staged file that stays is harmless, and the next trial replaces it.
    pub fn discard_file(state_directory: &Path) {
        let _ = std::fs::remove_file(state_directory.join(TRIAL_FILE_NAME));
    }
}

impl CredentialFiles {
    /// These files, with the [renewed](crate::Endpoint::start_identity_trial) key and certificate in
    /// `state_directory` if those apply.
    pub fn select_renewed_identity(&self, state_directory: &Path) -> Self {
        let applies =
            |renewed: RenewedIdentity| match read_sections(&self.certificate, "CERTIFICATE") {
                Ok(configured) => renewed.replaces(&configured),
                Err(_) => renewed.can_stand_in(self, state_directory),
            };
        match RenewedIdentity::load(self, state_directory).is_some_and(applies) {
            true => self.build_renewed_files(state_directory),
            false => self.clone(),
        }
    }

    pub(super) fn build_renewed_files(&self, state_directory: &Path) -> Self {
        Self {
            certificate: state_directory.join(FILE_NAME),
            private_key: state_directory.join(FILE_NAME),
            ..self.clone()
        }
    }
}
