//! What the files of an authority's directory say about each certificate.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ipnet::IpNet;
use rustls::pki_types::{CertificateDer, UnixTime};
use trenza::PeerIdentity;
use trenza::pki::{self, Role};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::Error;
use crate::files::{read_certificate, read_lists};
use crate::networks::read_networks;

/// Begins the line of explanatory text (RFC 7468 section 5.2) before a renewed certificate. The serial number
/// of the certificate that obtained it follows, and then the Unix time of the renewal.
const ORIGIN_PREFIX: &str = "Obtained-With: ";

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
    /// The serial number of the certificate with which its owner obtained it from the server.
    pub obtained_with: Option<String>,
    /// When that was.
    pub renewal_time: Option<UnixTime>,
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
        let text = fs_err::read_to_string(&path)?;
        let origin = text
            .lines()
            .next()
            .and_then(|line| line.strip_prefix(ORIGIN_PREFIX)?.split_once(' '));
        let renewal_time_s = origin.and_then(|(_, time)| time.parse().ok());
        Ok(Self {
            obtained_with: origin.map(|(serial_number, _)| serial_number.to_owned()),
            renewal_time: renewal_time_s
                .map(|time_s| UnixTime::since_unix_epoch(Duration::from_secs(time_s))),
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

pub(crate) fn encode_origin(serial_number: &str) -> String {
    format!(
        "{ORIGIN_PREFIX}{serial_number} {}\n",
        UnixTime::now().as_secs()
    )
}

/// In the format of [`Record::serial_number`].
pub(crate) fn find_serial_number(certificate: &CertificateDer<'_>) -> Option<String> {
    Some(format!(
        "{:X}",
        X509Certificate::from_der(certificate).ok()?.1.serial
    ))
}
