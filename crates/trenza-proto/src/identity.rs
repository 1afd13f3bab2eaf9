//! Who a peer is, according to its certificate.

use std::net::IpAddr;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use x509_parser::asn1_rs::{Tag, UniversalString};
use x509_parser::nom::Parser;
use x509_parser::prelude::{
    ASN1Time, AttributeTypeAndValue, FromDer, GeneralName, X509Certificate, X509CertificateParser,
};

const EPOCH: UnixTime = UnixTime::since_unix_epoch(Duration::ZERO);

/// An authenticated peer.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct PeerIdentity {
    /// The chain that it presented, its own certificate first.
    pub certificates: Vec<CertificateDer<'static>>,
    /// When its own certificate, or one of its issuers among these, expires.
    pub not_after: UnixTime,
    name: String,
}

impl PeerIdentity {
    /// The subject alternative name for [`Self::is_renewed_automatically`].
    pub const AUTOMATIC_RENEWAL_URI: &str = "trenza-renewal:automatic";

    /// Describes the owner of `certificates`, without verifying them.
    pub fn new(certificates: Vec<CertificateDer<'static>>) -> Self {
        Self {
            name: certificates.first().and_then(find_name).unwrap_or_default(),
            not_after: find_expiry(&certificates),
            certificates,
        }
    }

    /// The certificate's common name, or else its first DNS name, or else the empty string.
    /// Of several common names it is the one at an end of the subject, or empty if that is ambiguous.
    /// A malformed common name also gives the empty string, since many certificates may share a DNS name.
    /// The issuer chose it: escape it before using it in a path, a label or a log line.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// When the owner's own certificate becomes valid, or the epoch if it cannot be parsed.
    pub fn find_not_before(&self) -> UnixTime {
        let certificate = self.certificates.first().and_then(parse_without_extensions);
        certificate.map_or(EPOCH, |parsed| convert_time(parsed.validity().not_before))
    }

    /// The first expiry of any of the certificates at or after `time`. A verification that has succeeded at
    /// `time` holds until then, whichever certificates it has used.
    pub fn find_next_expiry(&self, time: UnixTime) -> UnixTime {
        let certificates = self
            .certificates
            .iter()
            .filter_map(parse_without_extensions);
        let expiries = certificates.map(|parsed| convert_time(parsed.validity().not_after));
        expiries
            .filter(|expiry| *expiry >= time)
            .min()
            .unwrap_or(time)
    }

    /// Whether the certificate states that a certificate server renews it well before its issuer expires.
    pub fn is_renewed_automatically(&self) -> bool {
        (self.certificates.first().and_then(parse_certificate))
            .is_some_and(|parsed| list_uris(&parsed).contains(&Self::AUTOMATIC_RENEWAL_URI))
    }

    /// A server name that the certificate's subject alternative names match, if there is one.
    /// Clients never match the common name.
    pub fn find_server_name(&self) -> Option<ServerName<'static>> {
        list_server_names(&self.certificates).into_iter().next()
    }
}

/// The subject alternative names that are URIs.
pub(crate) fn list_uris<'a>(certificate: &X509Certificate<'a>) -> Vec<&'a str> {
    let extension = certificate.subject_alternative_name().ok().flatten();
    let names = (extension.iter()).flat_map(|extension| &extension.value.general_names);
    Vec::from_iter(names.filter_map(|name| match name {
        GeneralName::URI(uri) => Some(*uri),
        _ => None,
    }))
}

/// For each subject alternative name of the first certificate in `chain`, a server name that matches it.
pub(crate) fn list_server_names(chain: &[CertificateDer<'_>]) -> Vec<ServerName<'static>> {
    let certificate = chain.first().and_then(parse_certificate);
    let extension =
        (certificate.as_ref()).and_then(|parsed| parsed.subject_alternative_name().ok()?);
    let names = extension
        .iter()
        .flat_map(|extension| &extension.value.general_names);
    Vec::from_iter(names.filter_map(|name| {
        match *name {
            GeneralName::DNSName(name) => name.replacen("*.", "wildcard.", 1).try_into().ok(),
            GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
                .or(<[u8; 16]>::try_from(bytes).map(IpAddr::from))
                .map(ServerName::from)
                .ok(),
            _ => None,
        }
    }))
}

pub(crate) fn parse_certificate<'a>(
    certificate: &'a CertificateDer<'_>,
) -> Option<X509Certificate<'a>> {
    Some(X509Certificate::from_der(certificate).ok()?.1)
}

/// Several times faster, which counts in a handshake.
fn parse_without_extensions<'a>(
    certificate: &'a CertificateDer<'_>,
) -> Option<X509Certificate<'a>> {
    let mut parser = X509CertificateParser::new().with_deep_parse_extensions(false);
    Some(parser.parse(certificate).ok()?.1)
}

/// The earliest `notAfter` of the first certificate in `chain` and of its issuers there. Verification ignores
/// the other certificates, and self-issued ones. An empty or unparsable chain expired at the epoch.
pub(crate) fn find_expiry<'a, 'b: 'a>(
    chain: impl IntoIterator<Item = &'a CertificateDer<'b>>,
) -> UnixTime {
    let mut chain = chain.into_iter().map(parse_without_extensions);
    let Some(Some(mut certificate)) = chain.next() else {
        return EPOCH;
    };
    let mut issuers = Vec::from_iter(chain.flatten());
    issuers.retain(|issuer| issuer.subject() != issuer.issuer());
    issuers.sort_by_key(|issuer| issuer.validity().not_after);
    let mut expiry = certificate.validity().not_after;
    while let Some(index) =
        (issuers.iter()).rposition(|issuer| issuer.subject() == certificate.issuer())
    {
        certificate = issuers.remove(index);
        expiry = expiry.min(certificate.validity().not_after);
    }
    convert_time(expiry)
}

fn convert_time(time: ASN1Time) -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(
        time.timestamp().try_into().unwrap_or(0),
    ))
}

pub(crate) fn find_name(certificate: &CertificateDer<'_>) -> Option<String> {
    let parsed = parse_without_extensions(certificate)?;
    let mut names = Vec::from_iter(parsed.subject().iter_common_name());
    if names.len() > 1 {
        // The others name containers that many certificates share, and tools differ in the order.
        let attributes = Vec::from_iter(parsed.subject().iter_attributes());
        let ends = [attributes[0], attributes[attributes.len() - 1]];
        names.retain(|name| ends.iter().any(|end| std::ptr::eq(*end, *name)));
        let [name] = names[..] else { return None };
        return decode_directory_string(name);
    }
    if let Some(name) = names.first() {
        return decode_directory_string(name);
    }
    let certificate = parse_certificate(certificate)?;
    let extension = certificate.subject_alternative_name().ok()??;
    extension
        .value
        .general_names
        .iter()
        .find_map(|name| match name {
            GeneralName::DNSName(name) => Some((*name).to_owned()),
            _ => None,
        })
}

/// Decodes each choice of `DirectoryString` (RFC 5280 section 4.1.2.4), and the ASCII string types.
fn decode_directory_string(attribute: &AttributeTypeAndValue<'_>) -> Option<String> {
    let value = attribute.attr_value();
    match value.tag() {
        Tag::BmpString if value.data.len().is_multiple_of(2) => {
            Some(value.as_bmpstring().ok()?.string())
        }
        Tag::UniversalString => Some(UniversalString::try_from(value).ok()?.string()),
        // OpenSSL writes and reads this type as ISO 8859-1.
        Tag::TeletexString => Some(value.data.iter().copied().map(char::from).collect()),
        Tag::VisibleString => Some(value.as_visiblestring().ok()?.string()),
        _ => attribute.as_str().ok().map(str::to_owned),
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, DnValue, KeyPair};

    use super::*;

    const NAME: &str = "ambulance_001";

    fn create_certificate(common_name: DnValue) -> Vec<u8> {
        let mut parameters = CertificateParams::new(["fleet.example".to_owned()]).unwrap();
        (parameters.distinguished_name).push(DnType::CommonName, common_name);
        let certificate = parameters.self_signed(&KeyPair::generate().unwrap());
        certificate.unwrap().der().to_vec()
    }

    #[test]
    fn every_directory_string_type_gives_the_common_name() {
        for value in [
            DnValue::Utf8String(NAME.into()),
            DnValue::BmpString(NAME.try_into().unwrap()),
            DnValue::TeletexString(NAME.try_into().unwrap()),
            DnValue::UniversalString(NAME.try_into().unwrap()),
        ] {
            let identity = PeerIdentity::new(vec![create_certificate(value.clone()).into()]);
            assert_eq!(identity.name(), NAME, "{value:?}");
        }
    }

    #[test]
    fn a_malformed_common_name_is_not_replaced_by_a_dns_name() {
        let mut der = create_certificate(DnValue::Utf8String(NAME.into()));
        let index = (der.windows(NAME.len())).rposition(|bytes| bytes == NAME.as_bytes());
        der[index.unwrap()] = 0xff;
        assert_eq!(PeerIdentity::new(vec![der.into()]).name(), "");
    }
}
