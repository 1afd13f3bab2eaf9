//! Where an endpoint's certificates and keys come from.

mod clock;
mod file_reader;
mod key_log;
mod monitor;
mod pem;
mod predecessors;
mod received_lists;
mod reloader;
mod renewals;
mod renewed_identity;
mod saved_certificates;
mod saved_lists;
mod selection;
mod settings;

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use tokio::sync::watch;
use trenza_proto::tls::build_client_tls;

use self::pem::{read_sections, read_state_sections};
use self::received_lists::load_verified_bundle;
use self::renewed_identity::RenewedIdentity;
use self::saved_certificates::{AUTHORITIES_NAME, CERTIFICATE_NAME};
use self::saved_lists::SavedLists;
use self::selection::{has_damaged_authority, has_valid_chain};
use crate::{Credentials, EndpointError};

pub(crate) use monitor::CredentialMonitor;
pub use monitor::{CredentialStatus, EXPIRY_WARNING_PERIOD, create_verifier, expires_soon};
pub(crate) use reloader::CredentialReloader;
pub use reloader::{CLOSE_CODE_UNAUTHORIZED, IdentityTrial};
pub use selection::IdentityCheck;
pub(crate) use settings::TlsSettings;

type Chain = Vec<CertificateDer<'static>>;
type Identity = (Chain, PrivateKeyDer<'static>);

/// PEM files with an endpoint's credentials.
#[derive(Clone, Debug)]
pub struct CredentialFiles {
    /// The authorities that issue the peers' certificates.
    pub ca: PathBuf,
    /// This endpoint's certificate and any intermediate ones, in any order.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub private_key: PathBuf,
    /// Certificate revocation lists. The entries of all of them apply.
    pub revocation_list: Option<PathBuf>,
}

/// Where an endpoint gets its credentials.
#[derive(Clone, Debug)]
pub enum CredentialSource {
    /// Files, which are read again every second. A file is left out while it is unusable, or would make the
    /// endpoint's own certificate invalid, and the others still apply. A revocation, and the removal of any
    /// authority but the newest, apply even then. A revocation stays in force until a later list of its authority
    /// omits it; with a state directory, also across restarts.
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
    pub(crate) fn load(
        &self,
        state_directory: Option<&Path>,
    ) -> Result<Credentials, EndpointError> {
        match self {
            Self::Files(files) => state_directory.map_or_else(
                || files.load(),
                |directory| files.load_with_state(directory),
            ),
            Self::Memory(credentials) => Ok(credentials.clone()),
            Self::Channel(receiver) => Ok(receiver.borrow().clone()),
        }
    }
}

impl CredentialFiles {
    /// Reads the files. Each must hold at least one PEM section of its kind.
    pub fn load(&self) -> Result<Credentials, EndpointError> {
        let authorities = read_sections(&self.ca, "CERTIFICATE")?;
        let (certificates, private_key) = self.read_identity()?;
        Ok(Credentials {
            authorities,
            certificates,
            private_key,
            revocation_lists: self.read_own_lists()?,
        })
    }

    /// The credentials with which an endpoint starts: those of [`load`](Self::load), followed by the revocation
    /// lists that it has received, or saved in `state_directory` and that the files do not replace.
    /// A [renewed identity](Self::select_renewed_identity) takes the place of the configured one.
    /// Saved lists, authorities and a saved certificate of `private_key` also stand in for a file that exists and
    /// is unusable, as they did before the restart.
    pub fn load_with_state(&self, state_directory: &Path) -> Result<Credentials, EndpointError> {
        let read_saved = |name| read_state_sections(&state_directory.join(name), "CERTIFICATE");
        let saved_authorities: Chain = read_saved(AUTHORITIES_NAME).unwrap_or_default();
        let renewed = RenewedIdentity::load(state_directory);
        let read_selected = || match &renewed {
            Some(renewed) if renewed.applies_to(self, state_directory) => Ok(renewed.to_identity()),
            _ => self.read_identity(),
        };
        let read_saved_identity = || {
            let chain = read_saved(CERTIFICATE_NAME).ok();
            let keys = read_sections(&self.private_key, pem::PRIVATE_KEY_LABEL).ok();
            (chain.filter(|_| self.certificate.exists())).zip(keys?.into_iter().next())
        };
        let stand_in = (renewed.as_ref()).filter(|each| each.can_stand_in(self, state_directory));
        let has_saved_authorities = self.ca.exists() && !saved_authorities.is_empty();
        let authority_sets = (read_sections(&self.ca, "CERTIFICATE").ok().into_iter())
            .chain(has_saved_authorities.then(|| saved_authorities.clone()));
        for authorities in authority_sets {
            let identities = (read_selected().ok().into_iter())
                .chain(read_saved_identity())
                .chain(stand_in.map(RenewedIdentity::to_identity));
            let candidates = identities.flat_map(|identity| {
                self.build_with_lists(authorities.clone(), identity, state_directory)
            });
            // Intact authorities apply even if the own certificate is not theirs: the others may be compromised.
            let usable = candidates.filter(|credentials| {
                build_client_tls(credentials).is_ok()
                    && !has_damaged_authority(credentials, &saved_authorities)
            });
            if let Some(credentials) = usable.min_by_key(|each| !has_valid_chain(each)) {
                return Ok(credentials);
            }
        }
        let authorities = read_sections(&self.ca, "CERTIFICATE")?;
        self.build_with_lists(authorities, read_selected()?, state_directory)
    }

    fn build_with_lists(
        &self,
        authorities: Chain,
        (certificates, private_key): Identity,
        state_directory: &Path,
    ) -> Result<Credentials, EndpointError> {
        let saved = SavedLists::load(state_directory);
        let add_saved_lists = |mut revocation_lists| {
            load_verified_bundle(state_directory, &authorities).extend_lists(&mut revocation_lists);
            let mut credentials = Credentials {
                authorities: authorities.clone(),
                certificates: certificates.clone(),
                private_key: private_key.clone_key(),
                revocation_lists,
            };
            (credentials.retain_revocations(saved.get_lists()))
                .map_err(EndpointError::Credentials)?;
            Ok(credentials)
        };
        let has_file = self.revocation_list.as_deref().is_some_and(Path::exists);
        match self.read_own_lists().and_then(add_saved_lists) {
            Err(_) if has_file && !saved.get_lists().is_empty() => add_saved_lists(Vec::new()),
            result => result,
        }
    }

    fn read_identity(&self) -> Result<Identity, EndpointError> {
        let chain = read_sections(&self.certificate, "CERTIFICATE")?;
        let key = read_sections(&self.private_key, pem::PRIVATE_KEY_LABEL)?.remove(0);
        Ok((order_chain(chain, &key), key))
    }

    fn read_own_lists(&self) -> Result<Vec<CertificateRevocationListDer<'static>>, EndpointError> {
        (self.revocation_list.as_deref()).map_or(Ok(Vec::new()), Self::read_revocation_lists)
    }

    /// Reads every certificate revocation list in the PEM file at `path`.
    pub fn read_revocation_lists(
        path: &Path,
    ) -> Result<Vec<CertificateRevocationListDer<'static>>, EndpointError> {
        Self::parse_revocation_lists(path, std::fs::read(path))
    }

    /// As [`Self::read_revocation_lists`], with the result of a read that the caller has made.
    pub fn parse_revocation_lists(
        path: &Path,
        contents: io::Result<Vec<u8>>,
    ) -> Result<Vec<CertificateRevocationListDer<'static>>, EndpointError> {
        pem::parse_file(path, contents, pem::REVOCATION_LIST_LABEL)
    }
}

/// TLS requires the owner's certificate first (RFC 8446 section 4.4.2), and some tools write it last.
fn order_chain(mut chain: Chain, key: &PrivateKeyDer<'static>) -> Chain {
    if chain.len() > 1
        && let Some(index) = chain.iter().position(|each| has_key(each, key))
    {
        chain[..=index].reverse();
    }
    chain
}

fn has_key(certificate: &CertificateDer<'static>, key: &PrivateKeyDer<'static>) -> bool {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    CertifiedKey::from_der(vec![certificate.clone()], key.clone_key(), &provider).is_ok()
}

/// Replaces the file `name` in `directory` atomically and durably.
pub(crate) fn write_state_file(directory: &Path, name: &str, text: &str) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    std::fs::File::open(directory)?.sync_all()
}
