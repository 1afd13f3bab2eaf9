//! Where an endpoint's certificates and keys come from.

mod clock;
mod key_log;
mod monitor;
mod reloader;
mod renewals;

use std::io;
use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;

use crate::{Credentials, EndpointError};

pub(crate) use monitor::CredentialMonitor;
pub use monitor::{CredentialStatus, expires_soon};
pub use reloader::CLOSE_CODE_UNAUTHORIZED;
pub(crate) use reloader::{CredentialReloader, TlsSettings};

/// Every certificate, key and revocation list in DER format has this byte, and text does not.
const DER_OBJECT_IDENTIFIER_TAG: u8 = 0x06;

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
    /// Files, which are read again every second. While they are unusable, the last credentials stay.
    Files(CredentialFiles),
    /// Fixed values, until [`Endpoint::set_credentials`](crate::Endpoint::set_credentials).
    Memory(Credentials),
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
        read_sections(path, "X509 CRL")
    }
}

fn read_sections<T: PemObject>(path: &Path, label: &str) -> Result<Vec<T>, EndpointError> {
    let parse = |contents: Vec<u8>| {
        // The parser ignores a section that does not start a line, as when it is indented, or follows
        // a byte order mark or a file without a final newline. It would ignore DER data too.
        if contents.contains(&DER_OBJECT_IDENTIFIER_TAG) {
            return Err(io::Error::other(format!(
                "binary data where a {label} in PEM format is expected"
            )));
        }
        let text = String::from_utf8_lossy(&contents)
            .replace('\u{feff}', "\n")
            .replace("-----BEGIN", "\n-----BEGIN");
        match T::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>() {
            Ok(sections) if !sections.is_empty() => Ok(sections),
            Ok(_) => Err(io::Error::other(format!(
                "no {label} section in PEM format"
            ))),
            // The parser's message may quote a line of the file, which may be key material.
            Err(_) => Err(io::Error::other(format!(
                "malformed PEM where a {label} is expected"
            ))),
        }
    };
    std::fs::read(path)
        .and_then(parse)
        .map_err(|error| EndpointError::from_file(path, error))
}
