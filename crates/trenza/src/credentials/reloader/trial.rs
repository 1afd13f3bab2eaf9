//! The trial of a renewed certificate.
//!
//! Invariant: a trial belongs to the certificate that it renews, and ends when an operator installs another.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use super::{CredentialReloader, Source, are_equal, replace_identity};
use crate::credentials::Chain;
use crate::credentials::renewed_identity::RenewedIdentity;
use crate::{Credentials, PeerIdentity};

/// A renewed certificate that an endpoint presents and has not saved. Dropping it restores the previous one,
/// and blocks. An endpoint should have one at a time.
#[must_use = "dropping it ends the trial"]
pub struct IdentityTrial {
    reloader: Arc<CredentialReloader>,
    state_directory: PathBuf,
    /// The configured certificates from which it descends.
    replaced: Chain,
}

impl CredentialReloader {
    pub fn start_trial(
        self: &Arc<Self>,
        previous: &PeerIdentity,
        new: Credentials,
    ) -> io::Result<IdentityTrial> {
        let replaced = match &self.state.lock().source {
            Source::Files(selector) => (selector.renewed.as_ref())
                .filter(|renewed| renewed.certificates == previous.certificates)
                .map(|renewed| renewed.replaced.clone()),
            _ => None,
        };
        let trial = IdentityTrial {
            reloader: Arc::clone(self),
            state_directory: self.state_directory.clone().ok_or_else(|| {
                io::Error::other("a trial needs credential files and a state_directory")
            })?,
            replaced: replaced.unwrap_or_else(|| previous.certificates.clone()),
        };
        (trial.build_identity(&new)).stage_file(&trial.state_directory)?;
        let mut state = self.state.lock();
        if state.loaded.certificates != previous.certificates {
            return Err(build_change_error());
        }
        let credentials = replace_identity(&state.loaded, Some(&new));
        (self.apply_credentials(&mut state, &credentials)).map_err(io::Error::other)?;
        state.trial = Some(new);
        drop(state);
        Ok(trial)
    }
}

impl IdentityTrial {
    /// Saves the certificate durably. It then applies until the configured one changes. It blocks.
    pub fn commit(self) -> io::Result<()> {
        let new = (self.reloader.state.lock().trial.clone()).ok_or_else(build_change_error)?;
        RenewedIdentity::commit_file(&self.state_directory)?;
        let state = &mut *self.reloader.state.lock();
        if let Source::Files(selector) = &mut state.source {
            selector.renewed = Some(self.build_identity(&new));
        }
        state.trial.take().ok_or_else(build_change_error)?;
        state.loaded = replace_identity(&state.loaded, Some(&new));
        Ok(())
    }

    fn build_identity(&self, new: &Credentials) -> RenewedIdentity {
        RenewedIdentity {
            certificates: new.certificates.clone(),
            private_key: new.private_key.clone_key(),
            replaced: self.replaced.clone(),
        }
    }
}

impl Drop for IdentityTrial {
    fn drop(&mut self) {
        let mut state = self.reloader.state.lock();
        state.trial = None;
        let loaded = state.loaded.clone();
        if !are_equal(&loaded, &self.reloader.credentials.borrow())
            && let Err(error) = self.reloader.apply_credentials(&mut state, &loaded)
        {
            tracing::warn!(%error, "cannot restore the previous certificate");
        }
        drop(state);
        RenewedIdentity::discard_file(&self.state_directory);
    }
}

fn build_change_error() -> io::Error {
    io::Error::other("the configured certificate has changed")
}
