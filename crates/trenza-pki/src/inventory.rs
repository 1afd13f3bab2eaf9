//! What the files of an authority's directory say about each certificate.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ipnet::IpNet;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use trenza::PeerIdentity;
use trenza::pki::{self, Role};
use trenza_proto::tls::{Lineage, LineageRevocations};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use crate::Error;
use crate::files::{list_entries, read_certificate, read_certificates, read_lists, read_text};
use crate::networks::read_networks;

/// Holds `<random>.pem`, with a certificate and its key, for each intermediate authority.
pub(crate) const INTERMEDIATE_DIRECTORY: &str = "intermediates";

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
    /// When it or its intermediate authority expires.
    pub not_after: UnixTime,
    /// Whether a peer with the directory's revocation lists refuses it.
    pub is_revoked: bool,
    /// The serial number of the certificate with which its owner obtained it from the server.
    pub obtained_with: Option<String>,
    /// When that was.
    pub renewal_time: Option<UnixTime>,
    /// Whether the lists have its own serial number.
    pub(crate) is_listed: bool,
    /// Whether they have that or its lineage. Unlike an intermediate authority's revocation, this passes to renewals.
    pub(crate) bars_renewals: bool,
    pub(crate) lineage: Lineage,
}

/// The entries of the directory's lists, by the encoded name of their issuer.
#[derive(Default)]
pub(crate) struct RevokedSet {
    serial_numbers: HashSet<(Vec<u8>, Vec<u8>)>,
    lineages: HashMap<Vec<u8>, LineageRevocations>,
}

impl RevokedSet {
    /// An absent file at `list_path` revokes nothing.
    pub fn read(list_path: &Path) -> Result<Self, Error> {
        match fs_err::exists(list_path)? {
            true => Self::from_lists(&read_lists(list_path)?, list_path),
            false => Ok(Self::default()),
        }
    }

    /// `lists` are meant for the directory's file at `list_path`.
    pub fn from_lists(
        lists: &[CertificateRevocationListDer<'_>],
        list_path: &Path,
    ) -> Result<Self, Error> {
        let mut set = Self::default();
        // A list that cannot be parsed releases no network.
        for (_, list) in (lists.iter()).flat_map(|der| CertificateRevocationList::from_der(der)) {
            let issuer = list.issuer().as_raw();
            let lineages = set.lineages.entry(issuer.to_vec()).or_default();
            for entry in list.iter_revoked_certificates() {
                if !lineages.insert_entry(entry.raw_serial()) {
                    (set.serial_numbers).insert((issuer.to_vec(), entry.serial().to_bytes_be()));
                }
            }
        }
        // Whoever has stolen the key of an intermediate authority must not bar names beyond its revocation.
        let paths = list_entries(&list_path.with_file_name(INTERMEDIATE_DIRECTORY))?;
        for certificate in paths.iter().flat_map(|path| read_certificate(path)) {
            if let Ok((_, parsed)) = X509Certificate::from_der(&certificate)
                && set.lists_certificate(&certificate)
            {
                set.lineages.remove(parsed.subject().as_raw());
            }
        }
        Ok(set)
    }

    /// Whether the lists have the serial number of `certificate`.
    pub fn lists_certificate(&self, certificate: &CertificateDer<'_>) -> bool {
        X509Certificate::from_der(certificate).is_ok_and(|(_, parsed)| {
            let issuer = parsed.issuer().as_raw().to_vec();
            (self.serial_numbers).contains(&(issuer, parsed.serial.to_bytes_be()))
        })
    }

    /// The entries by lineage that `own_authorities` have signed.
    pub fn select_bars(&self, own_authorities: &[CertificateDer<'_>]) -> Bars<'_> {
        let parsed = (own_authorities.iter()).flat_map(|der| X509Certificate::from_der(der));
        Bars(Vec::from_iter(parsed.filter_map(|(_, each)| {
            self.lineages.get(each.subject().as_raw())
        })))
    }

    /// Whether an authority of the chain of `identity` has revoked `lineage`.
    fn revokes_lineage(&self, identity: &PeerIdentity, lineage: &Lineage) -> bool {
        let parsed = (identity.certificates.iter()).flat_map(|der| X509Certificate::from_der(der));
        (parsed.filter_map(|(_, parsed)| self.lineages.get(parsed.issuer().as_raw())))
            .any(|each| each.revokes_lineage(identity.name(), lineage))
    }
}

/// The lineages that the present root and its intermediate authorities have revoked. The directory issues
/// nothing for them, whoever has signed their certificates. A replaced authority has no such say.
#[derive(Default)]
pub(crate) struct Bars<'a>(Vec<&'a LineageRevocations>);

impl Bars<'_> {
    pub fn covers_lineage(&self, name: &str, lineage: &Lineage) -> bool {
        (self.0.iter()).any(|each| each.revokes_lineage(name, lineage))
    }

    /// The first generation of `name` that is not revoked.
    pub fn get_min_generation(&self, name: &str) -> u64 {
        (self.0.iter().map(|each| each.get_min_generation(name))).fold(0, u64::max)
    }

    /// The generation of an operator's grant for `name`, which follows the revocations whatever their clocks.
    pub fn compute_generation(&self, name: &str) -> u64 {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        (now.as_micros() as u64).max(self.get_min_generation(name))
    }
}

impl Record {
    pub(crate) fn read(path: PathBuf, revoked: &RevokedSet) -> Result<Self, Error> {
        let identity = PeerIdentity::new(read_certificates(&path)?);
        let certificate = &identity.certificates[0];
        let parse = || {
            let (_, parsed) = X509Certificate::from_der(certificate).ok()?;
            let lineage = Lineage::from_certificate(certificate)?;
            Some((read_networks(&parsed).ok()?, lineage, parsed))
        };
        let Some((networks, lineage, parsed)) = parse() else {
            return Err(Error::InvalidCertificate(path));
        };
        let text = read_text(&path)?;
        let origin = text
            .lines()
            .next()
            .and_then(|line| line.strip_prefix(ORIGIN_PREFIX)?.split_once(' '));
        let renewal_time_s = origin.and_then(|(_, time)| time.parse().ok());
        let is_listed = revoked.lists_certificate(certificate);
        let bars_renewals = is_listed || revoked.revokes_lineage(&identity, &lineage);
        Ok(Self {
            obtained_with: origin.map(|(serial_number, _)| serial_number.to_owned()),
            renewal_time: renewal_time_s
                .map(|time_s| UnixTime::since_unix_epoch(Duration::from_secs(time_s))),
            path,
            name: identity.name().to_owned(),
            role: pki::find_role(certificate),
            networks,
            serial_number: format!("{:X}", parsed.serial),
            not_before: identity.find_not_before(),
            not_after: identity.not_after,
            is_revoked: bars_renewals
                || (identity.certificates.iter()).any(|der| revoked.lists_certificate(der)),
            is_listed,
            bars_renewals,
            lineage,
        })
    }

    /// Whether peers may accept it at `time` or later.
    pub fn is_in_force(&self, time: UnixTime) -> bool {
        !self.is_revoked && self.not_after >= time
    }
}

/// The record of `serial_number` among `records`, if any, and then those through which it was obtained.
pub(crate) fn list_ancestry<'a>(
    serial_number: &str,
    records: &'a [Record],
) -> impl Iterator<Item = &'a Record> + use<'a> {
    let find_record =
        |serial_number: &str| (records.iter()).find(|each| each.serial_number == serial_number);
    std::iter::successors(find_record(serial_number), move |record| {
        find_record(record.obtained_with.as_deref()?)
    })
    .take(records.len())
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
