//! A key and a certificate in the state directory that stand in for the configured ones, which may be read-only.
//!
//! Invariant: they belong to the configured certificate from which they descend, and never apply to a process
//! that an operator has given another name.

use std::io;
use std::path::Path;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use trenza_proto::tls::encode_pem_sections;

use super::pem::{PRIVATE_KEY_LABEL, read_sections, read_state_file, read_state_sections};
use super::saved_certificates::CERTIFICATE_NAME;
use super::{Chain, Identity, has_key, write_state_file};
use crate::{CredentialFiles, EndpointError, PeerIdentity};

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
    pub fn load(state_directory: &Path) -> Option<Self> {
        let text =
            String::from_utf8(read_state_file(&state_directory.join(FILE_NAME)).ok()?).ok()?;
        let start = text.find(&format!("-----BEGIN {REPLACED_LABEL}"));
        let (own, replaced) = text.split_at(start.unwrap_or(text.len()));
        let parse_chain = |text: &str| -> Option<Chain> {
            (CertificateDer::pem_slice_iter(text.as_bytes()).map(Result::ok)).collect()
        };
        Some(Self {
            certificates: parse_chain(own).filter(|chain| !chain.is_empty())?,
            private_key: PrivateKeyDer::from_pem_slice(own.as_bytes()).ok()?,
            replaced: parse_chain(&replaced.replace(REPLACED_LABEL, "CERTIFICATE"))
                .unwrap_or_default(),
        })
    }

    pub fn to_identity(&self) -> Identity {
        (self.certificates.clone(), self.private_key.clone_key())
    }

    /// Whether it takes the place of the configured certificate of `files`.
    pub fn applies_to(&self, files: &CredentialFiles, state_directory: &Path) -> bool {
        match read_sections(&files.certificate, "CERTIFICATE") {
            Ok(configured) => self.replaces(&configured),
            Err(_) => self.can_stand_in(files, state_directory),
        }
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
        let has_own_name = |chain: Result<Chain, EndpointError>| {
            let mut certificates = chain.into_iter().flatten();
            certificates.any(|each| PeerIdentity::new(vec![each]).name() == own.name())
        };
        let saved_path = state_directory.join(CERTIFICATE_NAME);
        let was_in_use = has_own_name(read_state_sections(&saved_path, "CERTIFICATE"));
        let has_replaced_key = read_sections(&files.private_key, PRIVATE_KEY_LABEL)
            .map(|keys| self.replaced.iter().any(|each| has_key(each, &keys[0])));
        has_own_name(read_sections(&files.certificate, "CERTIFICATE"))
            || match has_replaced_key {
                // An operator may have had the same key certified under another name.
                Ok(has_key) => has_key && (was_in_use || !saved_path.exists()),
                Err(_) => was_in_use,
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
        match RenewedIdentity::load(state_directory) {
            Some(renewed) if renewed.applies_to(self, state_directory) => Self {
                certificate: state_directory.join(FILE_NAME),
                private_key: state_directory.join(FILE_NAME),
                ..self.clone()
            },
            _ => self.clone(),
        }
    }
}
