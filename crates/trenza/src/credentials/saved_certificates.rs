//! The copy of the certificates in use, with which a process restarts if their file is unusable. The private
//! key is never copied, since it may be kept off the disk (journal/restart-with-a-damaged-certificate.md).

use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateDer;
use trenza_proto::tls::encode_pem_sections;

use super::pem::read_state_sections;
use super::write_state_file;
use crate::Credentials;

pub(super) const AUTHORITIES_NAME: &str = "applied-ca.pem";
pub(super) const CERTIFICATE_NAME: &str = "applied-certificate.pem";

pub(super) struct SavedCertificates {
    state_directory: PathBuf,
    /// The name of each file, and what it holds.
    files: [(&'static str, Vec<CertificateDer<'static>>); 2],
    has_failed: bool,
}

impl SavedCertificates {
    pub fn load(state_directory: &Path) -> Self {
        let read_file = |name| read_state_sections(&state_directory.join(name), "CERTIFICATE");
        Self {
            state_directory: state_directory.to_owned(),
            files: [AUTHORITIES_NAME, CERTIFICATE_NAME]
                .map(|name| (name, read_file(name).unwrap_or_default())),
            has_failed: false,
        }
    }

    /// Writes the files that differ from `credentials`. It blocks, and logs the first of consecutive failures.
    pub fn save_certificates(&mut self, credentials: &Credentials) {
        let (directory, had_failed) = (&self.state_directory, std::mem::take(&mut self.has_failed));
        let contents = [&credentials.authorities, &credentials.certificates];
        for ((name, saved), current) in self.files.iter_mut().zip(contents) {
            if saved == current {
                continue;
            }
            match write_state_file(
                directory,
                name,
                &encode_pem_sections("CERTIFICATE", current),
            ) {
                Ok(()) => saved.clone_from(current),
                Err(error) => {
                    // An outdated copy could restore an authority that was removed.
                    let _ = std::fs::remove_file(directory.join(*name));
                    saved.clear();
                    self.has_failed = true;
                    if !had_failed {
                        tracing::warn!(?directory, %error, "cannot write {name}");
                    }
                }
            }
        }
    }
}
