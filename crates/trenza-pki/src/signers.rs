//! The authorities of a directory: its root, whose key may be offline, and the intermediate ones.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::pki_types::CertificateDer;
use trenza::PeerIdentity;
use trenza::pki::Authority;
use trenza_proto::tls::{encode_pem_sections, is_self_signed};

use crate::files::{is_pem_file, list_entries, read_certificates, read_text};
use crate::inventory::{INTERMEDIATE_DIRECTORY, RevokedSet};
use crate::{Error, Record};

/// That of a file in the intermediates' directory with a certificate and no key.
pub(crate) const LOST_EXTENSION: &str = "crt";

pub(crate) struct Signers {
    /// The certificates of `ca.pem`, the directory's root first, whatever the file's order.
    pub anchors: Vec<CertificateDer<'static>>,
    /// An error of the kind `NotFound` if it is offline.
    root_key: io::Result<String>,
    directory: PathBuf,
    /// From the oldest, each with its file.
    pub intermediates: Vec<(PathBuf, Authority)>,
    /// Those of a replaced root. They only revoke.
    pub earlier_intermediates: Vec<Authority>,
    /// Those whose keys a restore has lost, as gateways have shown them, and those of another root in `ca.crl`.
    pub lost_intermediates: Vec<CertificateDer<'static>>,
}

/// The authority that signs new certificates.
pub(crate) struct Issuer {
    pub authority: Authority,
    is_intermediate: bool,
}

impl Issuer {
    /// What follows a certificate in its chain file.
    pub fn encode_chain(&self) -> String {
        match self.is_intermediate {
            true => encode_pem_sections("CERTIFICATE", &[self.authority.certificate()]),
            false => String::new(),
        }
    }

    pub fn find_expiry(&self) -> SystemTime {
        let expiry = PeerIdentity::new(vec![self.authority.certificate().clone()]).not_after;
        UNIX_EPOCH + Duration::from_secs(expiry.as_secs())
    }
}

impl Signers {
    /// `root_key` takes the place of `ca.key`.
    pub fn load(directory: &Path, root_key: Option<String>) -> Result<Self, Error> {
        let root_key = root_key.map_or_else(|| read_text(&directory.join("ca.key")), Ok);
        let mut anchors = read_certificates(&directory.join("ca.pem"))?;
        let (mut intermediates, mut lost_intermediates) = (Vec::new(), Vec::new());
        for path in list_entries(&directory.join(INTERMEDIATE_DIRECTORY))? {
            if is_pem_file(&path) {
                let text = read_text(&path)?;
                let key = &text[text.find("-----BEGIN PRIVATE KEY").unwrap_or_default()..];
                let authority = Authority::from_pem(&text, key);
                let authority =
                    authority.map_err(|error| Error::InvalidAuthority(path.clone(), error))?;
                intermediates.push((path, authority));
            } else if path.extension() == Some(LOST_EXTENSION.as_ref()) {
                lost_intermediates.extend(read_certificates(&path)?);
            }
        }
        intermediates.sort_by_cached_key(|(_, authority)| {
            PeerIdentity::new(vec![authority.certificate().clone()]).find_not_before()
        });
        // During a replacement, the file has two roots. The key decides, or else the newest intermediate authority.
        let key = root_key.as_ref().ok().filter(|_| anchors.len() > 1);
        let has_key = |anchor: &CertificateDer<'_>| {
            let certificate = encode_pem_sections("CERTIFICATE", &[anchor]);
            key.is_some_and(|key| Authority::from_pem(&certificate, key).is_ok())
        };
        let root_index = anchors.iter().position(has_key).or_else(|| {
            let (_, newest) = intermediates.last()?;
            (anchors.iter()).position(|anchor| is_issuer(anchor, newest.certificate()))
        });
        anchors[..=root_index.unwrap_or(0)].rotate_right(1);
        // Nodes take a list that was appended from the other root's directory only with its signer.
        if anchors.len() > 1 {
            for certificate in read_certificates(&directory.join("ca.crl")).unwrap_or_default() {
                if (anchors[1..].iter()).any(|anchor| is_issuer(anchor, &certificate))
                    && !lost_intermediates.contains(&certificate)
                {
                    lost_intermediates.push(certificate);
                }
            }
        }
        lost_intermediates.retain(|lost| {
            intermediates
                .iter()
                .all(|(_, each)| each.certificate() != lost)
        });
        let earlier =
            intermediates.extract_if(.., |(_, each)| !is_issuer(&anchors[0], each.certificate()));
        Ok(Self {
            earlier_intermediates: earlier.map(|(_, authority)| authority).collect(),
            lost_intermediates,
            anchors,
            root_key,
            directory: directory.to_owned(),
            intermediates,
        })
    }

    pub fn load_root(&self) -> Result<Authority, Error> {
        let certificate = encode_pem_sections("CERTIFICATE", &self.anchors[..1]);
        let key = (self.root_key.as_ref())
            .map_err(|error| io::Error::new(error.kind(), error.to_string()))?;
        Authority::from_pem(&certificate, key)
            .map_err(|error| Error::InvalidAuthority(self.directory.clone(), error))
    }

    pub fn is_root_offline(&self) -> bool {
        (self.root_key.as_ref()).is_err_and(|error| error.kind() == ErrorKind::NotFound)
    }

    /// The intermediate authorities, and the root unless its key is offline.
    pub fn into_authorities(self) -> Result<Vec<Authority>, Error> {
        let has_root = self.intermediates.is_empty() || !self.is_root_offline();
        let root = has_root.then(|| self.load_root()).transpose()?;
        Ok(root
            .into_iter()
            .chain(
                self.intermediates
                    .into_iter()
                    .map(|(_, authority)| authority),
            )
            .collect())
    }

    /// The newest intermediate authority that is in force, or else the root.
    pub fn into_issuer(mut self, list_path: &Path) -> Result<Issuer, Error> {
        if !self.intermediates.is_empty() {
            let revoked = RevokedSet::read(list_path)?;
            while let Some((path, authority)) = self.intermediates.pop() {
                if Record::read(path, &revoked)?.is_in_force(rustls::pki_types::UnixTime::now()) {
                    return Ok(Issuer {
                        authority,
                        is_intermediate: true,
                    });
                }
            }
            if self.is_root_offline() {
                return Err(Error::NoIssuer(self.directory));
            }
        }
        Ok(Issuer {
            authority: self.load_root()?,
            is_intermediate: false,
        })
    }

    /// The root, and the intermediate authorities below it.
    pub fn list_own_certificates(&self) -> Vec<CertificateDer<'static>> {
        let own = self
            .intermediates
            .iter()
            .map(|(_, authority)| authority.certificate());
        let lost =
            (self.lost_intermediates.iter()).filter(|each| is_issuer(&self.anchors[0], each));
        Vec::from_iter(self.anchors[..1].iter().chain(own).chain(lost).cloned())
    }

    pub fn list_intermediate_certificates(&self) -> Vec<CertificateDer<'static>> {
        let own = self.intermediates.iter().map(|(_, authority)| authority);
        let certificates = own
            .chain(&self.earlier_intermediates)
            .map(Authority::certificate);
        Vec::from_iter(certificates.chain(&self.lost_intermediates).cloned())
    }
}

/// Whether the key of `issuer` has signed `certificate`, which is not a root's.
pub(crate) fn is_issuer(
    issuer: &CertificateDer<'_>,
    certificate: &CertificateDer<'static>,
) -> bool {
    use x509_parser::prelude::{FromDer, X509Certificate};
    let parsed = X509Certificate::from_der(issuer)
        .ok()
        .zip(X509Certificate::from_der(certificate).ok());
    parsed.is_some_and(|((_, issuer), (_, parsed))| {
        parsed.verify_signature(Some(issuer.public_key())).is_ok()
    }) && !is_self_signed(certificate)
}
