//! The copy of the revocation lists that peers have passed on. They apply as if the configured file had them.

use std::path::{Path, PathBuf};

use trenza_proto::tls::RevocationBundle;

use super::pem::read_state_file;
use super::write_state_file;
use crate::CredentialFiles;

const FILE_NAME: &str = "received-revocations.pem";

impl CredentialFiles {
    /// The lists that an endpoint with `state_directory` has [received](crate::Endpoint::add_revocations).
    /// An unreadable file counts as absent: its entries are also among the saved lists, and peers send it again.
    pub fn read_received_revocations(state_directory: &Path) -> RevocationBundle {
        let text = read_state_file(&state_directory.join(FILE_NAME)).unwrap_or_default();
        RevocationBundle::from_pem(&text).unwrap_or_default()
    }
}

pub(super) struct ReceivedLists {
    state_directory: PathBuf,
    saved: RevocationBundle,
    /// What another process has saved, on a disk that was mounted after the start. The file keeps it.
    inherited: RevocationBundle,
}

impl ReceivedLists {
    pub fn load(state_directory: &Path) -> Self {
        Self {
            state_directory: state_directory.to_owned(),
            saved: CredentialFiles::read_received_revocations(state_directory),
            inherited: RevocationBundle::default(),
        }
    }

    /// Writes `bundle` unless the file has it. It blocks. The saved lists report a failure of the same disk.
    pub fn save_bundle(&mut self, bundle: RevocationBundle) {
        if bundle == self.saved {
            return;
        }
        let present = CredentialFiles::read_received_revocations(&self.state_directory);
        let is_known =
            |list| self.saved.lists.contains(list) || self.inherited.lists.contains(list);
        if !present.lists.iter().all(is_known) {
            self.inherited = present;
        }
        let text = bundle.to_pem() + &self.inherited.to_pem();
        if write_state_file(&self.state_directory, FILE_NAME, &text).is_ok() {
            self.saved = bundle;
        }
    }
}

/// The part of the saved bundle that `authorities` vouch for.
pub(super) fn load_verified_bundle(
    state_directory: &Path,
    authorities: &[rustls::pki_types::CertificateDer<'static>],
) -> RevocationBundle {
    let saved = CredentialFiles::read_received_revocations(state_directory);
    saved.merge(&RevocationBundle::default(), authorities)
}
