//! A key and a certificate in the state directory that stand in for the configured ones, which may be read-only.
//!
//! Invariant: they apply only until the configured certificate changes, so an operator's files always win.

use std::io;
use std::path::Path;

use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use trenza_proto::tls::encode_pem_sections;

use super::pem::read_sections;
use super::write_state_file;
use crate::CredentialFiles;

const FILE_NAME: &str = "renewed-identity.pem";
/// Labels the configured certificates, which no PEM parser then takes for a part of the chain.
const REPLACED_LABEL: &str = "REPLACED CERTIFICATE";

impl CredentialFiles {
    /// These files, with the [renewed](Self::save_renewed_identity) key and certificate in `state_directory`
    /// if those apply.
    pub fn select_renewed_identity(&self, state_directory: &Path) -> Self {
        let renewed = self.build_renewed_files(state_directory);
        let Ok(text) = std::fs::read_to_string(&renewed.certificate) else {
            return self.clone();
        };
        let is_current =
            (self.encode_replaced_certificates()).is_none_or(|replaced| text.contains(&replaced));
        match is_current && renewed.read_identity().is_ok() {
            true => renewed,
            false => self.clone(),
        }
    }

    /// Atomically saves `certificates` and their PKCS #8 `private_key` as the successors of these files.
    pub fn save_renewed_identity(
        &self,
        state_directory: &Path,
        certificates: &[CertificateDer<'_>],
        private_key: &PrivateKeyDer<'_>,
    ) -> io::Result<()> {
        let text = encode_pem_sections("PRIVATE KEY", &[private_key.secret_der()])
            + &encode_pem_sections("CERTIFICATE", certificates)
            + &self.encode_replaced_certificates().unwrap_or_default();
        write_state_file(state_directory, FILE_NAME, &text)
    }

    pub(super) fn build_renewed_files(&self, state_directory: &Path) -> Self {
        Self {
            certificate: state_directory.join(FILE_NAME),
            private_key: state_directory.join(FILE_NAME),
            ..self.clone()
        }
    }

    /// `None` if the configured file is unusable.
    fn encode_replaced_certificates(&self) -> Option<String> {
        let certificates: Vec<CertificateDer<'_>> =
            read_sections(&self.certificate, "CERTIFICATE").ok()?;
        Some(encode_pem_sections(REPLACED_LABEL, &certificates))
    }
}
