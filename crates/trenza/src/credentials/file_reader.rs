//! Reads the credential files of a running endpoint. It is apart from their selection, so that a disk that
//! blocks delays nothing else.

use std::path::PathBuf;

use rustls::pki_types::{CertificateRevocationListDer, PrivateKeyDer};

use super::Chain;
use super::pem::{PRIVATE_KEY_LABEL, read_sections};
use crate::{CredentialFiles, EndpointError};

pub(super) struct FileReader {
    pub files: CredentialFiles,
    /// Becomes the revocation list of `files` once it exists.
    pub expected_revocation_list: Option<PathBuf>,
}

/// What one read has found.
pub(super) struct FileContents {
    pub files: CredentialFiles,
    pub authorities: Result<Chain, EndpointError>,
    pub certificates: Result<Chain, EndpointError>,
    pub private_keys: Result<Vec<PrivateKeyDer<'static>>, EndpointError>,
    pub revocation_lists: Result<Vec<CertificateRevocationListDer<'static>>, EndpointError>,
}

impl FileReader {
    pub fn read_files(&mut self) -> FileContents {
        let (files, expected) = (&mut self.files, &mut self.expected_revocation_list);
        let appeared = expected.take_if(|path| path.exists());
        files.revocation_list = files.revocation_list.take().or(appeared);
        FileContents {
            authorities: read_sections(&files.ca, "CERTIFICATE"),
            certificates: read_sections(&files.certificate, "CERTIFICATE"),
            private_keys: read_sections(&files.private_key, PRIVATE_KEY_LABEL),
            revocation_lists: files.read_own_lists(),
            files: files.clone(),
        }
    }
}
