//! The bodies of requests and responses.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use trenza_proto::tls::has_valid_signature;
use x509_parser::prelude::{FromDer, X509CertificationRequest};
use x509_parser::public_key::PublicKey;
use yasna::Tag;
use yasna::models::ObjectIdentifier;

use crate::Denial;

pub(super) const AUTHORITIES_PATH: &str = "/.well-known/est/cacerts";
pub(super) const ENROL_PATH: &str = "/.well-known/est/simpleenroll";
pub(super) const RENEW_PATH: &str = "/.well-known/est/simplereenroll";
pub(super) const BULLETIN_PATH: &str = "/trenza/revocations";
pub(super) const REQUEST_TYPE: &str = "application/pkcs10";
pub(super) const CERTIFICATES_TYPE: &str = "application/pkcs7-mime; smime-type=certs-only";

/// Holds the revocation of 200,000 certificates.
pub(super) const MAX_BUNDLE_LENGTH: usize = 16 << 20;

/// id-data and id-signedData (RFC 5652 sections 4 and 5.1).
const DATA_ARCS: [u64; 7] = [1, 2, 840, 113549, 1, 7, 1];
const SIGNED_DATA_ARCS: [u64; 7] = [1, 2, 840, 113549, 1, 7, 2];
/// `openssl base64 -d` needs line breaks.
const LINE_LENGTH: usize = 64;

/// What gateways need from the server.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Bulletin {
    /// A [`RevocationBundle`](trenza_proto::tls::RevocationBundle) as PEM.
    pub revocations: String,
    /// By vehicle, the Unix time before which a certificate must have expired for its late renewal.
    /// Only a gateway gets these.
    pub late_renewals: BTreeMap<String, u64>,
}

pub(super) fn encode_body(der: &[u8]) -> Vec<u8> {
    let text = BASE64_STANDARD.encode(der);
    Vec::from_iter(
        text.as_bytes()
            .chunks(LINE_LENGTH)
            .flat_map(|line| line.iter().chain(b"\n"))
            .copied(),
    )
}

/// A body is base64 whatever its headers say, and may have white space (RFC 8951). PEM boundaries are skipped.
fn decode_body(body: &[u8]) -> Option<Vec<u8>> {
    let lines = body
        .split(|byte| *byte == b'\n')
        .filter(|line| !line.starts_with(b"-----"));
    let text = Vec::from_iter(
        lines
            .flatten()
            .copied()
            .filter(|byte| !byte.is_ascii_whitespace()),
    );
    BASE64_STANDARD.decode(text).ok()
}

/// The `SubjectPublicKeyInfo` of the PKCS #10 request in `body`, if that key has signed it.
pub fn decode_request(body: &[u8]) -> Result<Vec<u8>, Denial> {
    let der = decode_body(body).ok_or(Denial::MalformedRequest)?;
    let (_, request) =
        X509CertificationRequest::from_der(&der).or(Err(Denial::MalformedRequest))?;
    let (info, signature) = (
        &request.certification_request_info,
        &request.signature_value.data,
    );
    if has_valid_signature(info.subject_pki.raw, info.raw, signature) {
        return Ok(info.subject_pki.raw.to_vec());
    }
    // The provider's identifiers are the contents of an `AlgorithmIdentifier`, which occur verbatim in the request.
    let contains = |data: &[u8], part: &[u8]| data.windows(part.len()).any(|each| each == part);
    let mut algorithms = default_provider()
        .signature_verification_algorithms
        .all
        .iter();
    let is_supported = algorithms.any(|algorithm| {
        contains(info.subject_pki.raw, &algorithm.public_key_alg_id())
            && contains(&der[info.raw.len()..], &algorithm.signature_alg_id())
    });
    let has_unsupported_size = matches!(info.subject_pki.parsed(), Ok(PublicKey::RSA(key)) if !(2048..=8192).contains(&key.key_size()));
    Err(match (is_supported, has_unsupported_size) {
        (_, true) => Denial::UnsupportedKey,
        (true, _) => Denial::MalformedRequest,
        _ => Denial::UnsupportedSignature(request.signature_algorithm.algorithm.to_id_string()),
    })
}

/// A `SignedData` with neither content nor signers (RFC 5652 section 5.1).
pub(super) fn encode_certificates(certificates: &[CertificateDer<'_>]) -> Vec<u8> {
    let write_signed_data = |fields: &mut yasna::DERWriterSeq<'_>| {
        fields.next().write_u8(1);
        fields.next().write_set(|_| ());
        (fields.next()).write_sequence(|content| {
            content
                .next()
                .write_oid(&ObjectIdentifier::from_slice(&DATA_ARCS))
        });
        // The certificates keep their order, since many clients take the first one for their own.
        fields
            .next()
            .write_tagged_implicit(Tag::context(0), |writer| {
                writer.write_sequence(|set| {
                    certificates
                        .iter()
                        .for_each(|der| set.next().write_der(der))
                })
            });
        fields.next().write_set(|_| ());
    };
    encode_body(&yasna::construct_der(|writer| {
        writer.write_sequence(|fields| {
            fields
                .next()
                .write_oid(&ObjectIdentifier::from_slice(&SIGNED_DATA_ARCS));
            (fields.next()).write_tagged(Tag::context(0), |writer| {
                writer.write_sequence(write_signed_data)
            });
        })
    }))
}

/// The certificates of a certs-only response. There is at least one.
pub fn decode_certificates(body: &[u8]) -> Option<Vec<CertificateDer<'static>>> {
    let read_signed_data = |fields: &mut yasna::BERReaderSeq<'_, '_>| {
        // The version, the digest algorithms and the content.
        (0..3).try_for_each(|_| fields.next().read_der().map(drop))?;
        let certificates = (fields.next()).read_tagged_implicit(Tag::context(0), |reader| {
            reader.collect_sequence_of(|each| each.read_der())
        })?;
        while fields.read_optional(|reader| reader.read_der())?.is_some() {}
        Ok(certificates)
    };
    let certificates = yasna::parse_ber(&decode_body(body)?, |reader| {
        reader.read_sequence(|fields| {
            fields.next().read_oid()?;
            (fields.next()).read_tagged(Tag::context(0), |reader| {
                reader.read_sequence(read_signed_data)
            })
        })
    });
    let certificates = Vec::from_iter(certificates.ok()?.into_iter().map(CertificateDer::from));
    (!certificates.is_empty()).then_some(certificates)
}
