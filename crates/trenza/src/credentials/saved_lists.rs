//! The copy of the revocation lists in use, which keeps their entries in force across a restart.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateRevocationListDer;
use trenza_proto::tls::encode_revocation_lists;

use super::pem::{REVOCATION_LIST_LABEL, read_state_sections};
use super::write_state_file;
use crate::EndpointError;

const FILE_NAME: &str = "applied-revocations.crl";

type Lists = Vec<CertificateRevocationListDer<'static>>;

pub(super) struct SavedLists {
    state_directory: PathBuf,
    lists: Lists,
    /// What another process has saved, on a disk that was mounted after the start. The file keeps it.
    inherited_lists: Lists,
    has_failed: bool,
}

impl SavedLists {
    /// Reads the file in `state_directory`. An unreadable one counts as absent.
    pub fn load(state_directory: &Path) -> Self {
        let result = read_state_sections(&state_directory.join(FILE_NAME), REVOCATION_LIST_LABEL);
        let lists = result.unwrap_or_else(|error| {
            if !matches!(&error, EndpointError::File { error, .. } if error.kind() == ErrorKind::NotFound) {
                tracing::warn!(%error, "cannot read the saved revocation lists");
            }
            Vec::new()
        });
        Self {
            state_directory: state_directory.to_owned(),
            lists,
            inherited_lists: Vec::new(),
            has_failed: false,
        }
    }

    pub fn get_lists(&self) -> &Lists {
        &self.lists
    }

    /// Writes `lists` unless the file has them. It blocks, and logs the first of consecutive failures.
    pub fn save_lists(&mut self, lists: Lists) {
        if lists == self.lists || lists.is_empty() {
            return;
        }
        let directory = &self.state_directory;
        let present = read_state_sections(&directory.join(FILE_NAME), REVOCATION_LIST_LABEL);
        for list in present.unwrap_or_default() {
            if !self.lists.contains(&list) && !self.inherited_lists.contains(&list) {
                self.inherited_lists.push(list);
            }
        }
        let inherited = self
            .inherited_lists
            .iter()
            .filter(|each| !lists.contains(each));
        let text = encode_revocation_lists(&Vec::from_iter(lists.iter().chain(inherited).cloned()));
        match write_state_file(directory, FILE_NAME, &text) {
            Ok(()) => (self.lists, self.has_failed) = (lists, false),
            Err(error) => {
                if !std::mem::replace(&mut self.has_failed, true) {
                    tracing::warn!(?directory, %error, "cannot write {FILE_NAME}");
                }
            }
        }
    }
}
