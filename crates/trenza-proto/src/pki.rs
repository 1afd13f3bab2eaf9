//! A small certificate authority: P-256 certificates for each role, and revocation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    PublicKeyData, RevokedCertParams, SanType, SerialNumber, SubjectPublicKeyInfo,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName};
use thiserror::Error;
use time::OffsetDateTime;
use x509_parser::asn1_rs::Oid;
use x509_parser::prelude::{CertificateRevocationList, FromDer};

use crate::crypto::derive_key;
use crate::identity::{PeerIdentity, parse_certificate};
use crate::tls::revocation::{
    RevocationList, find_subject_key_id, has_issued, has_valid_signature,
};
use crate::tls::{CERTIFICATE_SERVER_USAGE_ARCS, CONNECTOR_USAGE_ARCS, Credentials};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const AUTHORITY_VALIDITY: Duration = DAY.saturating_mul(20 * 365);
const SEEDED_VALIDITY: Duration = DAY.saturating_mul(200 * 365);
/// Certificates are backdated, so that a peer whose clock is behind accepts them.
pub const CLOCK_TOLERANCE: Duration = DAY;
/// The longest common name (RFC 5280 appendix A.1).
const MAX_NAME_LENGTH: usize = 64;

/// What a certificate may be used for. Its extended key usage excludes the other roles.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Role {
    /// A server. The name is the DNS name or IP address that clients expect.
    Gateway,
    /// A client. The name is its identity at the gateway.
    Vehicle,
    /// A server that only gateways connect to. The name identifies it in logs.
    Connector,
}

/// Why the authority refused a request.
#[derive(Debug, Error)]
#[non_exhaustive]
pub enum PkiError {
    /// The name is not allowed for its role.
    #[error("invalid name {0:?}: expected {1}")]
    InvalidName(String, &'static str),
    /// The validity period cannot be encoded.
    #[error(
        "invalid validity period: it must end after it starts, and lie within the years 1970 to 9999"
    )]
    InvalidValidity,
    /// The authority's private key belongs to another certificate.
    #[error("the private key does not match the authority's certificate")]
    KeyMismatch,
    /// What the authority signs would name another issuer.
    #[error(
        "the authority's name {0:?} repeats an attribute, which is not supported; sign with the tool that made it"
    )]
    UnsupportedName(String),
    /// The authority's certificate forbids intermediate authorities.
    #[error("the path length constraint of authority {0:?} allows no intermediate authority")]
    PathLength(String),
    /// A certificate or revocation list is malformed or has another issuer.
    #[error("the {0} was not issued by this authority")]
    UnknownIssuer(&'static str),
    /// PEM text is malformed.
    #[error("invalid PEM: {0}")]
    Pem(#[from] pem::Error),
    /// A key or certificate could not be read, generated or signed.
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
}

/// A certificate with its private key.
#[derive(Clone)]
pub struct Issued {
    /// The certificate.
    pub certificate_pem: String,
    /// Its key, in PKCS #8.
    pub private_key_pem: String,
}

/// A certificate authority with its private key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
    certificate_pem: String,
    seed: Option<[u8; 32]>,
}

impl Authority {
    /// A new authority, valid for 20 years.
    pub fn generate() -> Result<Self, PkiError> {
        // Other tools match revocation lists by issuer name, so two authorities should not share one.
        let name = format!("Trenza CA {:08x}", rand::random::<u32>());
        let now = SystemTime::now();
        Self::create(&name, now - CLOCK_TOLERANCE, now + AUTHORITY_VALIDITY, None)
    }

    /// An authority for simulations, whose [`Authority::issue_credentials`] depends only on `seed`
    /// and its arguments. Anyone who knows `seed` has every private key.
    ///
    /// Its keys are Ed25519, because ECDSA signatures vary in length: that would change the sizes
    /// of packets, and a run could not be replayed.
    pub fn from_seed(seed: [u8; 32]) -> Result<Self, PkiError> {
        let name = "Trenza simulation CA";
        Self::create(name, UNIX_EPOCH, UNIX_EPOCH + SEEDED_VALIDITY, Some(seed))
    }

    fn create(
        name: &str,
        not_before: SystemTime,
        not_after: SystemTime,
        seed: Option<[u8; 32]>,
    ) -> Result<Self, PkiError> {
        let parameters = build_authority_parameters(name, not_before..not_after, 1)?;
        let key = generate_key(seed, name)?;
        let authority = Self::from_pem(&parameters.self_signed(&key)?.pem(), &key.serialize_pem())?;
        Ok(Self { seed, ..authority })
    }

    /// The authority with this certificate and key.
    pub fn from_pem(certificate_pem: &str, private_key_pem: &str) -> Result<Self, PkiError> {
        let certificate = CertificateDer::from_pem_slice(
            certificate_pem.trim_start_matches('\u{feff}').as_bytes(),
        )?;
        let key = KeyPair::from_pem(private_key_pem)?;
        let parsed =
            parse_certificate(&certificate).ok_or(rcgen::Error::CouldNotParseCertificate)?;
        if parsed.public_key().subject_public_key.as_ref() != key.der_bytes() {
            return Err(PkiError::KeyMismatch);
        }
        let issuer = Issuer::from_ca_cert_der(&certificate, key)?;
        // rcgen encodes the name anew, with one value for each type of attribute.
        let sample = CertificateParams::default().signed_by(issuer.key(), &issuer)?;
        if parse_certificate(sample.der())
            .is_none_or(|sample| sample.issuer().as_raw() != parsed.subject().as_raw())
        {
            return Err(PkiError::UnsupportedName(parsed.subject().to_string()));
        }
        Ok(Self {
            issuer,
            certificate,
            certificate_pem: certificate_pem.to_owned(),
            seed: None,
        })
    }

    /// The certificate that peers trust.
    pub fn certificate(&self) -> &CertificateDer<'static> {
        &self.certificate
    }

    /// [`Authority::certificate`] as PEM.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// The authority's private key, in PKCS #8.
    pub fn private_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// A new key and a certificate that expires after `validity`.
    pub fn issue(&self, role: Role, name: &str, validity: Duration) -> Result<Issued, PkiError> {
        let now = SystemTime::now();
        let not_after = now.checked_add(validity).ok_or(PkiError::InvalidValidity)?;
        self.issue_between(role, name, now - CLOCK_TOLERANCE, not_after)
    }

    /// A new key and a certificate with an explicit validity period.
    pub fn issue_between(
        &self,
        role: Role,
        name: &str,
        not_before: SystemTime,
        not_after: SystemTime,
    ) -> Result<Issued, PkiError> {
        self.issue_with_uris(role, name, not_before..not_after, &[])
    }

    /// A new key and a certificate that also has `uris` as subject alternative names.
    pub fn issue_with_uris(
        &self,
        role: Role,
        name: &str,
        validity: Range<SystemTime>,
        uris: &[String],
    ) -> Result<Issued, PkiError> {
        self.issue_with_new_key(&build_role_parameters(role, name, validity, uris)?, name)
    }

    /// A certificate, as PEM, for the `SubjectPublicKeyInfo` in `public_key`. The caller must have checked
    /// that its owner has the private key.
    pub fn certify_key(
        &self,
        role: Role,
        name: &str,
        validity: Range<SystemTime>,
        uris: &[String],
        public_key: &[u8],
    ) -> Result<String, PkiError> {
        let mut parameters = build_role_parameters(role, name, validity, uris)?;
        // The default depends only on the key, which a renewal may keep.
        parameters.serial_number = Some(
            (rand::random::<u128>() >> 2 | 1 << 126)
                .to_be_bytes()
                .to_vec()
                .into(),
        );
        let key = SubjectPublicKeyInfo::from_der(public_key)?;
        Ok(parameters.signed_by(&key, &self.issuer)?.pem())
    }

    /// A new key and a certificate for an EST server with the DNS names and IP addresses `hosts`.
    pub fn issue_server(
        &self,
        hosts: Vec<String>,
        validity: Range<SystemTime>,
    ) -> Result<Issued, PkiError> {
        let name = "Trenza certificate server";
        let mut parameters = build_parameters(name, validity.start, validity.end)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::Other(CERTIFICATE_SERVER_USAGE_ARCS.to_vec()),
        ];
        parameters.subject_alt_names = CertificateParams::new(hosts)?.subject_alt_names;
        self.issue_with_new_key(&parameters, name)
    }

    /// A new key and the certificate of an authority below this one.
    pub fn issue_intermediate(&self, validity: Range<SystemTime>) -> Result<Issued, PkiError> {
        let name = format!("Trenza intermediate CA {:08x}", rand::random::<u32>());
        let mut parameters = build_authority_parameters(&name, validity, 0)?;
        parameters.use_authority_key_identifier_extension = true;
        self.issue_with_new_key(&parameters, &name)
    }

    /// If the authority's certificate allows no intermediate authority, returns one that does, as PEM. It has
    /// the same name, key and validity. Peers need not get it, because they ignore a trust anchor's constraints.
    pub fn extend_path_length(&self) -> Result<Option<String>, PkiError> {
        let old =
            parse_certificate(&self.certificate).ok_or(rcgen::Error::CouldNotParseCertificate)?;
        let constraints = old.basic_constraints().ok().flatten();
        if constraints.is_none_or(|constraints| constraints.value.path_len_constraint != Some(0)) {
            return Ok(None);
        }
        let name = PeerIdentity::new(vec![self.certificate.clone()])
            .name()
            .to_owned();
        let [start, end] = [old.validity().not_before, old.validity().not_after]
            .map(|time| time.to_datetime().into());
        let new =
            build_authority_parameters(&name, start..end, 1)?.self_signed(self.issuer.key())?;
        let is_equivalent = parse_certificate(new.der()).is_some_and(|new| {
            new.subject().as_raw() == old.issuer().as_raw()
                && new.extensions().len() == old.extensions().len()
                && find_subject_key_id(&new) == find_subject_key_id(&old)
        });
        is_equivalent
            .then(|| Some(new.pem()))
            .ok_or(PkiError::PathLength(name))
    }

    fn issue_with_new_key(
        &self,
        parameters: &CertificateParams,
        name: &str,
    ) -> Result<Issued, PkiError> {
        let key = generate_key(self.seed, name)?;
        Ok(Issued {
            certificate_pem: parameters.signed_by(&key, &self.issuer)?.pem(),
            private_key_pem: key.serialize_pem(),
        })
    }

    /// Credentials that trust this authority, with a new certificate valid for at least a year.
    pub fn issue_credentials(&self, role: Role, name: &str) -> Result<Credentials, PkiError> {
        self.build_credentials(&match self.seed {
            Some(_) => self.issue_between(role, name, UNIX_EPOCH, UNIX_EPOCH + SEEDED_VALIDITY)?,
            None => self.issue(role, name, 365 * DAY)?,
        })
    }

    /// Credentials that trust this authority and present `issued`.
    pub fn build_credentials(&self, issued: &Issued) -> Result<Credentials, PkiError> {
        Ok(Credentials {
            authorities: vec![self.certificate.clone()],
            certificates: vec![CertificateDer::from_pem_slice(
                issued.certificate_pem.as_bytes(),
            )?],
            private_key: PrivateKeyDer::from_pem_slice(issued.private_key_pem.as_bytes())?,
            revocation_lists: Vec::new(),
        })
    }

    /// Whether this authority has signed `certificate`.
    pub fn has_issued(&self, certificate: &CertificateDer<'_>) -> bool {
        let parsed = parse_certificate(&self.certificate).zip(parse_certificate(certificate));
        parsed.is_some_and(|(authority, certificate)| has_issued(&authority, &certificate))
    }

    /// Whether this authority has signed the revocation list `der`. It is an error if the list is malformed,
    /// or names this authority's key and lacks its signature.
    pub fn has_signed_list(
        &self,
        der: &CertificateRevocationListDer<'_>,
    ) -> Result<bool, PkiError> {
        let issuers = Vec::from_iter(parse_certificate(&self.certificate));
        let list = RevocationList::parse(der, &issuers).ok().filter(|list| {
            list.has_known_issuer() || !issuers.iter().any(|issuer| list.has_key_id_of(issuer))
        });
        Ok(list
            .ok_or(PkiError::UnknownIssuer("revocation list"))?
            .has_known_issuer())
    }

    /// A revocation list, as PEM, with the entries of all `previous` lists and the `revoked`
    /// certificates.
    pub fn sign_revocation_list<'a>(
        &self,
        previous: impl IntoIterator<Item = &'a CertificateRevocationListDer<'a>>,
        revoked: &[CertificateDer<'_>],
    ) -> Result<String, PkiError> {
        self.sign_list_with_entries(previous, revoked, &[])
    }

    /// As [`Self::sign_revocation_list`], with further [entries](crate::tls::LineageRevocations).
    pub fn sign_list_with_entries<'a>(
        &self,
        previous: impl IntoIterator<Item = &'a CertificateRevocationListDer<'a>>,
        revoked: &[CertificateDer<'_>],
        lineage_entries: &[Vec<u8>],
    ) -> Result<String, PkiError> {
        let now = OffsetDateTime::now_utc();
        let authority =
            parse_certificate(&self.certificate).ok_or(rcgen::Error::CouldNotParseCertificate)?;
        let mut entries =
            BTreeMap::from_iter(lineage_entries.iter().map(|entry| (entry.clone(), now)));
        for previous in previous {
            let (_, list) = CertificateRevocationList::from_der(previous)
                .ok()
                .filter(|(_, list)| {
                    has_valid_signature(
                        authority.public_key().raw,
                        list.tbs_cert_list.as_ref(),
                        &list.signature_value.data,
                    )
                })
                .ok_or(PkiError::UnknownIssuer("revocation list"))?;
            entries.extend(list.iter_revoked_certificates().map(|entry| {
                (
                    entry.serial().to_bytes_be(),
                    entry.revocation_date.to_datetime(),
                )
            }));
        }
        for certificate in revoked {
            let certificate = parse_certificate(certificate)
                .filter(|_| self.has_issued(certificate))
                .ok_or(PkiError::UnknownIssuer("certificate"))?;
            entries
                .entry(certificate.serial.to_bytes_be())
                .or_insert(now);
        }
        let parameters = CertificateRevocationListParams {
            this_update: now,
            next_update: now + AUTHORITY_VALIDITY,
            crl_number: SerialNumber::from(now.unix_timestamp_nanos() as u64),
            issuing_distribution_point: None,
            revoked_certs: entries
                .into_iter()
                .map(|(serial_number, revocation_time)| RevokedCertParams {
                    serial_number: serial_number.into(),
                    revocation_time,
                    reason_code: None,
                    invalidity_date: None,
                })
                .collect(),
            key_identifier_method: find_subject_key_id(&authority)
                .map_or(KeyIdMethod::Sha256, |id| {
                    KeyIdMethod::PreSpecified(id.to_vec())
                }),
        };
        Ok(parameters.signed_by(&self.issuer)?.pem()?)
    }
}

/// The role that the extended key usage of `certificate` permits, if it permits exactly one.
pub fn find_role(certificate: &CertificateDer<'_>) -> Option<Role> {
    let parsed = parse_certificate(certificate)?;
    let usage = parsed.extended_key_usage().ok()??.value;
    let connector_usage = Oid::from(&CONNECTOR_USAGE_ARCS).ok()?;
    match (
        usage.server_auth,
        usage.client_auth,
        usage.other.contains(&connector_usage),
    ) {
        (true, false, false) => Some(Role::Gateway),
        (false, true, false) => Some(Role::Vehicle),
        (false, false, true) => Some(Role::Connector),
        _ => None,
    }
}

/// Fails unless `role` may have `name`. Names become file and object names, so they are limited to characters
/// that are safe there.
pub fn check_name(role: Role, name: &str) -> Result<(), PkiError> {
    let (is_valid, expected) = match role {
        Role::Gateway => (
            ServerName::try_from(name).is_ok(),
            "a DNS name or IP address of at most 64 characters",
        ),
        Role::Vehicle | Role::Connector => (
            name.starts_with(|first: char| first.is_ascii_alphanumeric())
                && name
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte)),
            "at most 64 ASCII letters, digits, '.', '_' and '-', starting with a letter or digit",
        ),
    };
    if !is_valid || name.len() > MAX_NAME_LENGTH {
        return Err(PkiError::InvalidName(name.to_owned(), expected));
    }
    Ok(())
}

fn generate_key(seed: Option<[u8; 32]>, name: &str) -> Result<KeyPair, rcgen::Error> {
    let Some(seed) = seed else {
        // rcgen's default of P-384 makes a handshake three times as expensive.
        return KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
    };
    let key = Ed25519KeyPair::from_seed_unchecked(&derive_key::<32>(&seed, name.as_bytes()));
    let document = key.ok().and_then(|key| key.to_pkcs8v1().ok());
    KeyPair::try_from(document.ok_or(rcgen::Error::CouldNotParseKeyPair)?.as_ref())
}

fn build_role_parameters(
    role: Role,
    name: &str,
    validity: Range<SystemTime>,
    uris: &[String],
) -> Result<CertificateParams, PkiError> {
    check_name(role, name)?;
    let mut parameters = build_parameters(name, validity.start, validity.end)?;
    parameters.use_authority_key_identifier_extension = true;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![match role {
        Role::Gateway => ExtendedKeyUsagePurpose::ServerAuth,
        Role::Vehicle => ExtendedKeyUsagePurpose::ClientAuth,
        Role::Connector => ExtendedKeyUsagePurpose::Other(CONNECTOR_USAGE_ARCS.to_vec()),
    }];
    if role == Role::Gateway {
        parameters.subject_alt_names = CertificateParams::new([name.to_owned()])?.subject_alt_names;
    }
    for uri in uris {
        let uri = uri.as_str().try_into()?;
        parameters.subject_alt_names.push(SanType::URI(uri));
    }
    Ok(parameters)
}

fn build_authority_parameters(
    name: &str,
    validity: Range<SystemTime>,
    path_length: u8,
) -> Result<CertificateParams, PkiError> {
    let mut parameters = build_parameters(name, validity.start, validity.end)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(parameters)
}

fn build_parameters(
    name: &str,
    not_before: SystemTime,
    not_after: SystemTime,
) -> Result<CertificateParams, PkiError> {
    let convert_time = |time: SystemTime| {
        let seconds = time.duration_since(UNIX_EPOCH).ok()?.as_secs();
        OffsetDateTime::from_unix_timestamp(seconds.try_into().ok()?).ok()
    };
    let mut parameters = CertificateParams::default();
    (parameters.not_before, parameters.not_after) = convert_time(not_before)
        .zip(convert_time(not_after))
        .filter(|(start, end)| start < end)
        .ok_or(PkiError::InvalidValidity)?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, name);
    Ok(parameters)
}
