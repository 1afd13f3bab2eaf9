//! The text that lets one vehicle enrol: `trenza1.<pin>.<secret>`, followed by `.<exclusion>` for each revoked
//! intermediate authority. All are in hexadecimal.

use std::fmt;
use std::str::FromStr;

use rustls::pki_types::CertificateDer;
use sha2::{Digest, Sha256};
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::Error;

const PREFIX: &str = "trenza1.";

/// A secret, and the SHA-256 of the root authority's `SubjectPublicKeyInfo`.
#[derive(Clone, Eq, PartialEq)]
pub struct Token {
    pin: [u8; 32],
    secret: [u8; 16],
    /// The start of that hash for each revoked intermediate authority, since a new vehicle has no revocation list.
    exclusions: Vec<[u8; 8]>,
}

impl Token {
    pub(crate) fn generate(
        root: &CertificateDer<'_>,
        excluded: &[CertificateDer<'_>],
    ) -> Option<Self> {
        Some(Self {
            pin: hash_public_key(root)?,
            secret: rand::random(),
            exclusions: excluded
                .iter()
                .map(compute_exclusion)
                .collect::<Option<_>>()?,
        })
    }

    /// Names the token in files, and reveals nothing of it.
    pub fn compute_id(&self) -> String {
        hex::encode(Sha256::digest(self.to_string()))
    }

    /// Whether `certificate` has the key of the token's authority.
    pub fn pins(&self, certificate: &CertificateDer<'_>) -> bool {
        hash_public_key(certificate) == Some(self.pin)
    }

    /// Whether `certificate` has the key of an intermediate authority that was revoked before the token was made.
    pub(crate) fn excludes(&self, certificate: &CertificateDer<'_>) -> bool {
        compute_exclusion(certificate).is_some_and(|hash| self.exclusions.contains(&hash))
    }
}

fn compute_exclusion(certificate: &CertificateDer<'_>) -> Option<[u8; 8]> {
    hash_public_key(certificate)?.first_chunk().copied()
}

fn hash_public_key(certificate: &CertificateDer<'_>) -> Option<[u8; 32]> {
    let (_, parsed) = X509Certificate::from_der(certificate).ok()?;
    Some(Sha256::digest(parsed.public_key().raw).into())
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{PREFIX}{}.{}",
            hex::encode(self.pin),
            hex::encode(self.secret)
        )?;
        (self.exclusions.iter()).try_for_each(|hash| write!(formatter, ".{}", hex::encode(hash)))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Token").finish_non_exhaustive()
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let text = text.trim_start_matches('\u{feff}').trim();
            let mut fields = text.strip_prefix(PREFIX)?.split('.');
            Some(Self {
                pin: hex::FromHex::from_hex(fields.next()?).ok()?,
                secret: hex::FromHex::from_hex(fields.next()?).ok()?,
                exclusions: fields
                    .map(|field| hex::FromHex::from_hex(field).ok())
                    .collect::<Option<_>>()?,
            })
        };
        parse().ok_or(Error::MalformedToken)
    }
}
