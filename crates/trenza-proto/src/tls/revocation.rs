//! Revocation lists: which authority has signed each, which certificates it covers, and which list replaces which.

use std::collections::HashMap;
use std::sync::Arc;

use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, SubjectPublicKeyInfoDer};
use rustls::{CertRevocationListError, Error, OtherError};
use webpki::{OwnedCertRevocationList, RawPublicKeyEntity, VerifiedPath};
use x509_parser::extensions::{ParsedExtension, X509Extension};
use x509_parser::num_bigint::BigUint;
use x509_parser::prelude::{
    ASN1Time, CertificateRevocationList, FromDer, ReasonCode, RevokedCertificate, X509Certificate,
};

use super::lineage::is_lineage_entry;
use super::{Credentials, LineageRevocations, build_provider};
use crate::identity::parse_certificate;

/// A list whose `nextUpdate` is this far off, as that of `trenza cert` is, announces no successor that may omit
/// entries. One that seems to follow it was dated by a wrong clock.
const PERMANENT_PERIOD_S: i64 = 10 * 365 * 24 * 3600;

/// A parsed list. Two authorities may have one name, so its signature says whose it is.
#[derive(Debug)]
pub(crate) struct RevocationList {
    signed_data: Vec<u8>,
    signature: Vec<u8>,
    issuer_name: Vec<u8>,
    /// `None` if no known issuer has signed the list, as for that of a peer's intermediate authority.
    issuer_key: Option<SubjectPublicKeyInfoDer<'static>>,
    issuer_key_id: Option<Vec<u8>>,
    distribution_point: Option<Vec<u8>>,
    number: Option<BigUint>,
    pub(super) this_update: ASN1Time,
    next_update: Option<ASN1Time>,
    /// For each serial number, whether the revocation is only a hold.
    entries: HashMap<Vec<u8>, bool>,
    /// Those of `entries` that revoke by origin.
    lineages: LineageRevocations,
    /// Whether the list has its signer's name and key identifier, or lacks the latter.
    pub(super) names_signer: bool,
}

impl RevocationList {
    /// Parses `der`, and looks for its signer among `issuers`.
    pub(crate) fn parse(der: &[u8], issuers: &[X509Certificate<'_>]) -> Result<Self, Error> {
        // webpki refuses the kinds of list whose entries have another meaning: delta and indirect ones.
        let checked: webpki::CertRevocationList<'_> = OwnedCertRevocationList::from_der(der)
            .map_err(|error| CertRevocationListError::Other(OtherError(Arc::new(error))))?
            .into();
        let (_, parsed) = CertificateRevocationList::from_der(der)
            .or(Err(CertRevocationListError::ParseError))?;
        let entries = parsed.iter_revoked_certificates();
        let mut list = Self {
            signed_data: parsed.tbs_cert_list.as_ref().to_vec(),
            signature: parsed.signature_value.data.to_vec(),
            issuer_name: parsed.issuer().as_raw().to_vec(),
            issuer_key: None,
            issuer_key_id: find_issuer_key_id(parsed.extensions()).map(Vec::from),
            distribution_point: checked.issuing_distribution_point().map(Vec::from),
            number: parsed.crl_number().cloned(),
            this_update: parsed.last_update(),
            next_update: parsed.next_update(),
            entries: entries
                .map(|entry| (entry.raw_serial().to_vec(), is_hold(entry)))
                .collect(),
            lineages: LineageRevocations::default(),
            names_signer: false,
        };
        for serial_number in list.entries.keys() {
            list.lineages.insert_entry(serial_number);
        }
        // A list whose tool has encoded the name differently still belongs to its signer.
        let mut issuers = Vec::from_iter(issuers);
        issuers.sort_by_key(|issuer| issuer.subject().as_raw() != list.issuer_name);
        let is_signer = |issuer: &&X509Certificate<'_>| list.is_signed_by(issuer.public_key().raw);
        if let Some(signer) = issuers.into_iter().find(is_signer) {
            list.names_signer = signer.subject().as_raw() == list.issuer_name
                && (list.issuer_key_id.is_none() || list.has_key_id_of(signer));
            list.issuer_name = signer.subject().as_raw().to_vec();
            list.issuer_key = Some(signer.public_key().raw.to_vec().into());
        }
        Ok(list)
    }

    /// Parses the lists of `credentials`. One that a known issuer should have signed, and has not, is an error.
    pub(super) fn parse_all(credentials: &Credentials) -> Result<Vec<Self>, Error> {
        let issuers = list_issuers(credentials);
        let lists = credentials.revocation_lists.iter();
        let lists = lists.map(|der| Self::parse(der, &issuers));
        let lists = lists.collect::<Result<Vec<_>, _>>()?;
        match lists
            .iter()
            .any(|list| list.is_damaged(credentials, &lists))
        {
            true => Err(CertRevocationListError::BadSignature.into()),
            false => Ok(lists),
        }
    }

    pub(crate) fn has_known_issuer(&self) -> bool {
        self.issuer_key.is_some()
    }

    /// Whether the list names a known issuer that has not signed it. Beside an authority's own list among
    /// `lists`, one with the same name and another key identifier is that of an earlier or later key.
    fn is_damaged(&self, credentials: &Credentials, lists: &[Self]) -> bool {
        if self.has_known_issuer() {
            return false;
        }
        let is_for_another_key = self.issuer_key_id.is_some()
            && (lists.iter())
                .any(|list| list.has_known_issuer() && list.issuer_name == self.issuer_name);
        let mut authorities = credentials.authorities.iter().filter_map(parse_certificate);
        (list_issuers(credentials).iter()).any(|issuer| self.has_key_id_of(issuer))
            || (!is_for_another_key
                && authorities.any(|issuer| issuer.subject().as_raw() == self.issuer_name))
    }

    pub(crate) fn has_key_id_of(&self, issuer: &X509Certificate<'_>) -> bool {
        find_subject_key_id(issuer).is_some_and(|id| self.issuer_key_id.as_deref() == Some(id))
    }

    pub(super) fn is_signed_by_any(&self, issuers: &[X509Certificate<'_>]) -> bool {
        (issuers.iter()).any(|issuer| self.issuer_key.as_deref() == Some(issuer.public_key().raw))
    }

    fn is_signed_by(&self, key: &[u8]) -> bool {
        has_valid_signature(key, &self.signed_data, &self.signature)
    }

    /// Whether the list has any certificate of `path`, or the lineage of its first one. Every authority of
    /// the path may revoke that.
    pub(super) fn revokes_path(&self, path: &VerifiedPath<'_>) -> bool {
        let mut certificate: &webpki::Cert<'_> = path.end_entity();
        let has_lineage = self.lineages.revokes_certificate(&certificate.der());
        let revokes =
            |certificate: &webpki::Cert<'_>,
             get_issuer_key: &dyn Fn() -> SubjectPublicKeyInfoDer<'static>| {
                (has_lineage || self.entries.contains_key(certificate.serial()))
                    && parse_certificate(&certificate.der())
                        .is_none_or(|parsed| self.has_issuer_of(&parsed, &get_issuer_key()))
            };
        for issuer in path.intermediate_certificates() {
            if revokes(certificate, &|| issuer.subject_public_key_info()) {
                return true;
            }
            certificate = issuer;
        }
        revokes(certificate, &|| webpki::spki_for_anchor(path.anchor()))
    }

    /// Whether this is a list of the authority that has signed `certificate` with `issuer_key`.
    fn has_issuer_of(&self, certificate: &X509Certificate<'_>, issuer_key: &[u8]) -> bool {
        certificate.issuer().as_raw() == self.issuer_name
            && match &self.issuer_key {
                Some(key) => **key == *issuer_key,
                // Its damage could not be reported at the load, so the entries apply despite it.
                None => {
                    self.issuer_key_id.as_deref() == find_issuer_key_id(certificate.extensions())
                        || self.is_signed_by(issuer_key)
                }
            }
    }

    /// Whether `previous` is obsolete. An authority omits an entry on purpose only to lift a hold, or once the
    /// certificate has expired (RFC 5280 section 3.3); one that was restored from a backup omits any. So other
    /// entries stay until the `nextUpdate` of their list, which also bounds the number of lists.
    fn replaces(&self, previous: &Self) -> bool {
        let is_later = self.is_later_than(previous);
        let is_outdated = (previous.next_update).is_some_and(|time| {
            time < self.this_update
                && time.timestamp() - previous.this_update.timestamp() < PERMANENT_PERIOD_S
        });
        let is_settled = |(serial, is_hold): (&Vec<u8>, &bool)| {
            // A hold must not replace a permanent entry, or lifting it would reinstate the certificate.
            (self.entries.get(serial)).is_some_and(|is_new_hold| *is_hold || !is_new_hold)
                || (is_later && (*is_hold || is_outdated))
        };
        self.has_same_issuer(previous) && previous.entries.iter().all(is_settled)
    }

    /// Whether `other` adds neither an entry nor a later time to this list. No two lists supersede each other.
    pub(super) fn supersedes(&self, other: &Self) -> bool {
        self.replaces(other) && (self.is_later_than(other) || !other.replaces(self))
    }

    /// Whether the lists differ only in their signatures.
    pub(super) fn is_equivalent_to(&self, other: &Self) -> bool {
        self.signed_data == other.signed_data
    }

    pub(super) fn list_serial_numbers(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        (self
            .entries
            .keys()
            .filter(|serial| !is_lineage_entry(serial)))
        .map(|serial| (&self.issuer_name[..], &serial[..]))
    }

    fn has_same_issuer(&self, other: &Self) -> bool {
        self.issuer_name == other.issuer_name
            && self.issuer_key == other.issuer_key
            && (self.has_known_issuer() || self.issuer_key_id == other.issuer_key_id)
    }

    /// Whether this list follows `other` in one sequence. An authority that was restored from a backup reuses numbers.
    fn is_later_than(&self, other: &Self) -> bool {
        self.has_same_issuer(other)
            && self.distribution_point == other.distribution_point
            && match (&self.number, &other.number) {
                (Some(number), Some(other_number)) => {
                    number > other_number && self.this_update >= other.this_update
                }
                _ => self.this_update > other.this_update,
            }
    }
}

/// Removes the holds of each list that has a successor among `lists`. The list may stay in force for its other
/// entries, and the latest one has every hold that is not lifted.
pub(super) fn remove_lifted_holds(lists: &mut [RevocationList]) {
    for index in 0..lists.len() {
        if lists.iter().any(|list| list.is_later_than(&lists[index])) {
            lists[index].entries.retain(|_, is_hold| !*is_hold);
        }
    }
}

impl Credentials {
    /// Adds those `previous` revocation lists that none of the present ones replaces, so that an absent
    /// or incomplete list reinstates nobody. A list replaces one of the same authority if it has all its entries,
    /// except that a later one may lift a hold, and one issued after its `nextUpdate` may omit any, if that
    /// was within ten years.
    /// An error concerns the present lists, and changes nothing.
    pub fn retain_revocations(
        &mut self,
        previous: &[CertificateRevocationListDer<'static>],
    ) -> Result<(), Error> {
        let present = RevocationList::parse_all(self)?;
        let issuers = list_issuers(self);
        let is_needed = |der: &&CertificateRevocationListDer<'_>| {
            RevocationList::parse(der, &issuers).is_ok_and(|list| {
                !list.is_damaged(self, &present) && !present.iter().any(|new| new.replaces(&list))
            })
        };
        let retained = Vec::from_iter(previous.iter().filter(is_needed).cloned());
        self.revocation_lists.extend(retained);
        Ok(())
    }
}

/// For each of `authorities`, whether `lists` revoke it or an authority above it. A chain file makes an
/// intermediate authority a trust anchor, and no verified path includes an anchor's certificate.
pub(super) fn find_revoked_authorities(
    authorities: &[CertificateDer<'_>],
    lists: &[RevocationList],
) -> Vec<bool> {
    let parsed = Vec::from_iter(authorities.iter().map(parse_certificate));
    let known = || {
        (parsed.iter().enumerate()).filter_map(|(index, parsed)| Some((index, parsed.as_ref()?)))
    };
    let mut revoked = vec![false; parsed.len()];
    // Each round reaches one level further down.
    for _ in 0..parsed.len() {
        let previous = revoked.clone();
        for (index, authority) in known().filter(|(_, parsed)| parsed.subject() != parsed.issuer())
        {
            let issuers =
                Vec::from_iter(known().filter(|(_, issuer)| has_issued(issuer, authority)));
            let key = issuers
                .first()
                .map_or(&[][..], |(_, issuer)| issuer.public_key().raw);
            let is_listed = |list: &RevocationList| {
                list.entries.contains_key(authority.raw_serial())
                    && list.has_issuer_of(authority, key)
            };
            revoked[index] = lists.iter().any(is_listed)
                || (!issuers.is_empty() && issuers.iter().all(|(issuer, _)| previous[*issuer]));
        }
        if revoked == previous {
            break;
        }
    }
    revoked
}

pub(crate) fn has_issued(issuer: &X509Certificate<'_>, certificate: &X509Certificate<'_>) -> bool {
    let (data, signature) = (
        certificate.tbs_certificate.as_ref(),
        &certificate.signature_value.data,
    );
    certificate.issuer() == issuer.subject()
        && has_valid_signature(issuer.public_key().raw, data, signature)
}

fn is_hold(entry: &RevokedCertificate<'_>) -> bool {
    (entry.reason_code()).is_some_and(|(_, reason)| reason == ReasonCode::CertificateHold)
}

/// The PEM text of `lists`.
pub fn encode_revocation_lists(lists: &[CertificateRevocationListDer<'_>]) -> String {
    encode_pem_sections("X509 CRL", lists)
}

/// One PEM section with `label` for each of the DER `values`.
pub fn encode_pem_sections(label: &str, values: &[impl AsRef<[u8]>]) -> String {
    let sections = Vec::from_iter(values.iter().map(|der| Pem::new(label, der.as_ref())));
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    pem::encode_many_config(&sections, config)
}

/// The trusted authorities, and the intermediate ones of the owner's chain.
fn list_issuers(credentials: &Credentials) -> Vec<X509Certificate<'_>> {
    let intermediates = credentials.certificates.iter().skip(1);
    let issuers = credentials.authorities.iter().chain(intermediates);
    issuers.filter_map(parse_certificate).collect()
}

/// Whether `signature` is that of `data`, by the key whose `SubjectPublicKeyInfo` is `key`.
pub fn has_valid_signature(key: &[u8], data: &[u8], signature: &[u8]) -> bool {
    let mut algorithms = build_provider()
        .signature_verification_algorithms
        .all
        .iter();
    RawPublicKeyEntity::try_from(&SubjectPublicKeyInfoDer::from(key)).is_ok_and(|key| {
        algorithms.any(|algorithm| key.verify_signature(*algorithm, data, signature).is_ok())
    })
}

/// Whether `certificate` has a valid signature by its own key.
pub fn is_self_signed(certificate: &CertificateDer<'static>) -> bool {
    parse_certificate(certificate).is_some_and(|parsed| {
        let (key, data) = (parsed.public_key().raw, parsed.tbs_certificate.as_ref());
        has_valid_signature(key, data, &parsed.signature_value.data)
    })
}

pub(crate) fn find_subject_key_id<'a>(certificate: &X509Certificate<'a>) -> Option<&'a [u8]> {
    (certificate.extensions().iter()).find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
        _ => None,
    })
}

fn find_issuer_key_id<'a>(extensions: &[X509Extension<'a>]) -> Option<&'a [u8]> {
    (extensions.iter()).find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(id) => Some(id.key_identifier.as_ref()?.0),
        _ => None,
    })
}
