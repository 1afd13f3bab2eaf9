//! Where an endpoint's certificates and keys come from.

mod clock;
mod key_log;
mod monitor;
mod pem;
mod reloader;
mod renewals;

use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateRevocationListDer;
use tokio::sync::watch;

use self::pem::read_sections;
use crate::{Credentials, EndpointError};

pub(crate) use monitor::CredentialMonitor;
pub use monitor::{CredentialStatus, expires_soon};
pub use reloader::CLOSE_CODE_UNAUTHORIZED;
pub(crate) use reloader::{CredentialReloader, TlsSettings};

/// PEM files with an endpoint's credentials.
#[derive(Clone, Debug)]
pub struct CredentialFiles {
    /// The authorities that issue the peers' certificates.
    pub ca: PathBuf,
    /// This endpoint's certificate, then any intermediate ones.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub private_key: PathBuf,
    /// Certificate revocation lists. The entries of all of them apply.
    pub revocation_list: Option<PathBuf>,
}

/// Where an endpoint gets its credentials.
#[derive(Clone, Debug)]
pub enum CredentialSource {
    /// Files, which are read again every second. While they are unusable, the last credentials stay,
    /// but a usable revocation list still applies.
    Files(CredentialFiles),
    /// Fixed values, until [`Endpoint::set_credentials`](crate::Endpoint::set_credentials).
    Memory(Credentials),
    /// The channel's latest value, such as that of another endpoint's
    /// [`watch_credentials`](crate::Endpoint::watch_credentials).
    Channel(watch::Receiver<Credentials>),
}

impl From<CredentialFiles> for CredentialSource {
    fn from(files: CredentialFiles) -> Self {
        Self::Files(files)
    }
}

impl From<Credentials> for CredentialSource {
    fn from(credentials: Credentials) -> Self {
        Self::Memory(credentials)
    }
}

impl CredentialSource {
    pub(crate) fn load(&self) -> Result<Credentials, EndpointError> {
        match self {
            Self::Files(files) => files.load(),
            Self::Memory(credentials) => Ok(credentials.clone()),
            Self::Channel(receiver) => Ok(receiver.borrow().clone()),
        }
    }
}

impl CredentialFiles {
    /// Reads the files. Each must hold at least one PEM section of its kind.
    pub fn load(&self) -> Result<Credentials, EndpointError> {
        Ok(Credentials {
            authorities: read_sections(&self.ca, "CERTIFICATE")?,
            certificates: read_sections(&self.certificate, "CERTIFICATE")?,
            private_key: read_sections(&self.private_key, "PRIVATE KEY")?.remove(0),
            revocation_lists: self
                .revocation_list
                .as_deref()
                .map(Self::read_revocation_lists)
                .transpose()?
                .unwrap_or_default(),
        })
    }

    /// Reads every certificate revocation list in the PEM file at `path`.
    pub fn read_revocation_lists(
        path: &Path,
    ) -> Result<Vec<CertificateRevocationListDer<'static>>, EndpointError> {
        read_sections(path, pem::REVOCATION_LIST_LABEL)
    }
}
