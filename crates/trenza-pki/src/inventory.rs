//! What the files of an authority's directory say about each certificate.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use rustls::pki_types::UnixTime;
use trenza::PeerIdentity;
use trenza::pki::{self, Role};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::Error;
use crate::files::{read_certificate, read_lists};
use crate::networks::read_networks;

/// A certificate that the directory's present or an earlier authority has issued.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Record {
    /// The file that holds it.
    pub path: PathBuf,
    /// Its owner.
    pub name: String,
    /// `None` if its extended key usage is not that of exactly one role.
    pub role: Option<Role>,
    /// The networks that it assigns.
    pub networks: Vec<IpNet>,
    /// Its serial number, in hexadecimal.
    pub serial_number: String,
    /// When it becomes valid.
    pub not_before: UnixTime,
    /// When it expires.
    pub not_after: UnixTime,
    /// Whether the directory's revocation lists have it.
    pub is_revoked: bool,
}

/// The encoded issuer and serial number of each revoked certificate.
#[derive(Default)]
pub(crate) struct RevokedSet(HashSet<(Vec<u8>, Vec<u8>)>);

impl RevokedSet {
    /// An absent file revokes nothing.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let mut entries = HashSet::new();
        if fs_err::exists(path)? {
            for der in read_lists(path)? {
                // A list that cannot be parsed releases no network.
                if let Ok((_, list)) = CertificateRevocationList::from_der(&der) {
                    let issuer = list.issuer().as_raw();
                    let serials = list.iter_revoked_certificates().map(|entry| entry.serial());
                    entries.extend(serials.map(|serial| (issuer.to_vec(), serial.to_bytes_be())));
                }
            }
        }
        Ok(Self(entries))
    }
}

impl Record {
    pub(crate) fn read(path: PathBuf, revoked: &RevokedSet) -> Result<Self, Error> {
        let identity = PeerIdentity::new(vec![read_certificate(&path)?]);
        let parse = || {
            let (_, parsed) = X509Certificate::from_der(&identity.certificates[0]).ok()?;
            Some((read_networks(&parsed).ok()?, parsed))
        };
        let Some((networks, parsed)) = parse() else {
            return Err(Error::InvalidCertificate(path));
        };
        let entry = (
            parsed.issuer().as_raw().to_vec(),
            parsed.serial.to_bytes_be(),
        );
        Ok(Self {
            path,
            name: identity.name().to_owned(),
            role: pki::find_role(&identity.certificates[0]),
            networks,
            serial_number: format!("{:X}", parsed.serial),
            not_before: identity.find_not_before(),
            not_after: identity.not_after,
            is_revoked: revoked.0.contains(&entry),
        })
    }

    /// Whether peers may accept it at `time` or later.
    pub fn is_in_force(&self, time: UnixTime) -> bool {
        !self.is_revoked && self.not_after >= time
    }
}
