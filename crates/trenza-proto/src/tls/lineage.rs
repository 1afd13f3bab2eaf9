//! A certificate's origin, and the entries of a revocation list that revoke by origin
//! (journal/revocation-by-lineage.md).
//!
//! An authority that was restored from a backup does not know every serial number that it has issued. These
//! entries need none. Each has the form of a serial number, so that every tool preserves it.

use std::collections::{HashMap, HashSet};
use std::fmt::Write;

use rustls::pki_types::CertificateDer;
use sha2::{Digest, Sha256};

use crate::identity::{find_name, list_uris, parse_certificate};

const URI_PREFIX: &str = "trenza-lineage:";
/// Followed by a digest of the name, and the first generation that the entry does not revoke.
const NAME_ENTRY_PREFIX: &[u8] = b"\x7fTN";
/// Followed by the digest of a certificate.
const ANCESTOR_ENTRY_PREFIX: &[u8] = b"\x7fTA";
/// With these, an entry has the 20 octets that RFC 5280 section 4.1.2.2 allows.
const NAME_DIGEST_LENGTH: usize = 10;
const GENERATION_LENGTH: usize = 7;
const MAX_GENERATION: u64 = (1 << (8 * GENERATION_LENGTH)) - 1;
/// A certificate travels in every handshake.
const MAX_ANCESTOR_COUNT: usize = 8;

type NameDigest = [u8; NAME_DIGEST_LENGTH];

/// Where a certificate comes from.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Lineage {
    /// Orders the operator's grants and revocations of one name, and a renewal inherits it. It is the Unix time
    /// of the grant in microseconds, or later. A certificate that states none has that of its `notBefore`.
    pub generation: u64,
    /// The digests of the first and the latest certificates through whose renewal it was obtained.
    ancestors: Vec<u64>,
}

impl Lineage {
    /// That of a certificate which an operator has granted.
    pub fn new(generation: u64) -> Self {
        Self {
            generation,
            ancestors: Vec::new(),
        }
    }

    /// `None` if `certificate` is malformed.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parsed = parse_certificate(certificate)?;
        let start_s = u64::try_from(parsed.validity().not_before.timestamp()).unwrap_or(0);
        let stated = list_uris(&parsed).into_iter().find_map(Self::from_uri);
        Some(stated.unwrap_or(Self::new(start_s.saturating_mul(1_000_000))))
    }

    /// That of a renewal of `certificate`.
    pub fn from_parent(certificate: &CertificateDer<'_>) -> Option<Self> {
        let mut lineage = Self::from_certificate(certificate)?;
        lineage.ancestors.push(digest_certificate(certificate)?);
        let excess_count = lineage.ancestors.len().saturating_sub(MAX_ANCESTOR_COUNT);
        lineage.ancestors.drain(1..1 + excess_count);
        Some(lineage)
    }

    /// Parses the result of [`Self::to_uri`].
    pub fn from_uri(uri: &str) -> Option<Self> {
        let mut fields = uri.strip_prefix(URI_PREFIX)?.split('.');
        let parse_field = |field| u64::from_str_radix(field, 16).ok();
        Some(Self {
            generation: parse_field(fields.next()?)?,
            ancestors: fields.map(parse_field).collect::<Option<_>>()?,
        })
    }

    /// The subject alternative name that states it.
    pub fn to_uri(&self) -> String {
        let mut uri = format!("{URI_PREFIX}{:x}", self.generation);
        for ancestor in &self.ancestors {
            let _ = write!(uri, ".{ancestor:x}");
        }
        uri
    }
}

/// The entries of revocation lists that revoke by [`Lineage`].
#[derive(Debug, Default)]
pub struct LineageRevocations {
    min_generations: HashMap<NameDigest, u64>,
    ancestors: HashSet<u64>,
}

impl LineageRevocations {
    /// The entry that revokes the certificates of `name` with a generation below `min_generation`.
    pub fn encode_name_entry(name: &str, min_generation: u64) -> Vec<u8> {
        let generation = min_generation.min(MAX_GENERATION).to_be_bytes();
        let generation = &generation[generation.len() - GENERATION_LENGTH..];
        [NAME_ENTRY_PREFIX, &digest_name(name), generation].concat()
    }

    /// The entry that revokes the descendants of `certificate`.
    pub fn encode_ancestor_entry(certificate: &CertificateDer<'_>) -> Option<Vec<u8>> {
        let digest = digest_certificate(certificate)?.to_be_bytes();
        Some([ANCESTOR_ENTRY_PREFIX, &digest].concat())
    }

    /// Adds the entry `serial_number`. Returns false if that is a certificate's.
    pub fn insert_entry(&mut self, serial_number: &[u8]) -> bool {
        if let Some((name, generation)) = decode_name_entry(serial_number) {
            let known = self.min_generations.entry(name).or_default();
            *known = generation.max(*known);
        } else if let Some(digest) = decode_ancestor_entry(serial_number) {
            self.ancestors.insert(digest);
        } else {
            return false;
        }
        true
    }

    /// The first generation of `name` that is not revoked.
    pub fn get_min_generation(&self, name: &str) -> u64 {
        (self.min_generations.get(&digest_name(name))).map_or(0, |generation| *generation)
    }

    /// Whether an entry revokes a certificate with `name` and `lineage`.
    pub fn revokes_lineage(&self, name: &str, lineage: &Lineage) -> bool {
        lineage.generation < self.get_min_generation(name)
            || (lineage.ancestors.iter()).any(|digest| self.ancestors.contains(digest))
    }

    pub(super) fn revokes_certificate(&self, certificate: &CertificateDer<'_>) -> bool {
        !(self.min_generations.is_empty() && self.ancestors.is_empty())
            && (find_name(certificate).zip(Lineage::from_certificate(certificate)))
                .is_some_and(|(name, lineage)| self.revokes_lineage(&name, &lineage))
    }
}

pub(super) fn is_lineage_entry(serial_number: &[u8]) -> bool {
    decode_name_entry(serial_number).is_some() || decode_ancestor_entry(serial_number).is_some()
}

fn decode_name_entry(serial_number: &[u8]) -> Option<(NameDigest, u64)> {
    let (name, generation) =
        (serial_number.strip_prefix(NAME_ENTRY_PREFIX)?).split_first_chunk()?;
    let bytes = <[u8; GENERATION_LENGTH]>::try_from(generation).ok()?;
    let generation = (bytes.into_iter()).fold(0, |sum, byte| sum << 8 | u64::from(byte));
    Some((*name, generation))
}

fn decode_ancestor_entry(serial_number: &[u8]) -> Option<u64> {
    let digest = serial_number.strip_prefix(ANCESTOR_ENTRY_PREFIX)?;
    Some(u64::from_be_bytes(digest.try_into().ok()?))
}

fn digest_name(name: &str) -> NameDigest {
    let digest = Sha256::digest(name);
    std::array::from_fn(|index| digest[index])
}

/// It leaves out the signature, which the owner could change without invalidating it.
fn digest_certificate(certificate: &CertificateDer<'_>) -> Option<u64> {
    let digest = Sha256::digest(parse_certificate(certificate)?.tbs_certificate.as_ref());
    Some(u64::from_be_bytes(std::array::from_fn(|index| {
        digest[index]
    })))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_uri_parses_to_its_lineage(generation: u64, ancestors: Vec<u64>) {
            let lineage = Lineage { generation, ancestors };
            prop_assert_eq!(Lineage::from_uri(&lineage.to_uri()), Some(lineage));
        }

        #[test]
        fn a_name_entry_revokes_only_earlier_generations_of_its_name(min in 1..=MAX_GENERATION, earlier: u64) {
            let mut revocations = LineageRevocations::default();
            for generation in [min, earlier % min] {
                let entry = LineageRevocations::encode_name_entry("van", generation);
                prop_assert!(entry.len() == 20 && revocations.insert_entry(&entry));
            }
            prop_assert!(revocations.revokes_lineage("van", &Lineage::new(min - 1)));
            prop_assert!(!revocations.revokes_lineage("van", &Lineage::new(min)));
            prop_assert!(!revocations.revokes_lineage("truck", &Lineage::new(0)));
        }
    }
}
