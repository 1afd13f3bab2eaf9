//! The networks that a certificate assigns to a vehicle.
//!
//! Each is a subject alternative name of the form `URI:trenza-network:10.64.0.16/28`, which every peer
//! accepts and any authority can issue.

use std::net::IpAddr;

use ipnet::IpNet;
use rustls::pki_types::{CertificateDer, UnixTime};
use trenza::PeerIdentity;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

/// The most networks of one vehicle. Its certificate travels in every handshake.
pub const MAX_NETWORK_COUNT: usize = 16;

const URI_PREFIX: &str = "trenza-network:";

/// Why networks are invalid.
#[derive(Debug, Eq, PartialEq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum NetworkError {
    #[error("{0:?} is not an address or a network such as \"10.64.0.16/28\" or \"fd00:64::/64\"")]
    Syntax(String),
    #[error("\"{0}\" has host bits set; its network is \"{network}\"", network = .0.trunc())]
    HostBits(IpNet),
    #[error(
        "network {0} includes unspecified, loopback, link-local, multicast or IPv4-mapped addresses"
    )]
    Reserved(IpNet),
    #[error("network {0} overlaps network {1}")]
    Overlap(IpNet, IpNet),
    #[error("there are {0} networks, expected at most {MAX_NETWORK_COUNT}")]
    TooMany(usize),
    #[error("the certificate's subject alternative names are malformed")]
    Malformed,
}

/// Parses a network, or an address as the network that holds only it.
pub fn parse_network(text: &str) -> Result<IpNet, NetworkError> {
    let syntax_error = || NetworkError::Syntax(text.to_owned());
    // `IpNet` alone accepts leading zeros, which other programs read as octal.
    let address = text.split_once('/').map_or(text, |(address, _)| address);
    let address: IpAddr = address.parse().map_err(|_| syntax_error())?;
    let network = match text.contains('/') {
        true => text.parse().map_err(|_| syntax_error())?,
        false => IpNet::from(address),
    };
    match network == network.trunc() {
        true => Ok(network),
        false => Err(NetworkError::HostBits(network)),
    }
}

/// Whether the networks have an address in common.
pub fn overlaps(first: &IpNet, second: &IpNet) -> bool {
    first.contains(second) || second.contains(first)
}

/// Fails unless one certificate may hold `networks`.
pub(crate) fn validate_networks(networks: &[IpNet]) -> Result<(), NetworkError> {
    const RESERVED: [&str; 8] = [
        "0.0.0.0/8",
        "127.0.0.0/8",
        "169.254.0.0/16",
        "224.0.0.0/4",
        "255.255.255.255/32",
        "::/64",
        "fe80::/10",
        "ff00::/8",
    ];
    if networks.len() > MAX_NETWORK_COUNT {
        return Err(NetworkError::TooMany(networks.len()));
    }
    for (index, network) in networks.iter().enumerate() {
        if *network != network.trunc() {
            return Err(NetworkError::HostBits(*network));
        }
        if (RESERVED.iter().flat_map(|text| text.parse())).any(|other| overlaps(network, &other)) {
            return Err(NetworkError::Reserved(*network));
        }
        if let Some(other) = networks[..index]
            .iter()
            .find(|other| overlaps(network, other))
        {
            return Err(NetworkError::Overlap(*network, *other));
        }
    }
    Ok(())
}

pub(crate) fn encode_uri(network: &IpNet) -> String {
    format!("{URI_PREFIX}{network}")
}

pub(crate) fn read_networks(certificate: &X509Certificate<'_>) -> Result<Vec<IpNet>, NetworkError> {
    let extension = (certificate.subject_alternative_name()).or(Err(NetworkError::Malformed))?;
    let names = extension
        .iter()
        .flat_map(|extension| &extension.value.general_names);
    let networks = names.filter_map(|name| match name {
        GeneralName::URI(uri) => uri.strip_prefix(URI_PREFIX).map(parse_network),
        _ => None,
    });
    let networks = networks.collect::<Result<Vec<_>, _>>()?;
    validate_networks(&networks).map(|()| networks)
}

/// A certificate's claim to networks.
///
/// Of two claims to an address, the greater one gets it: that whose validity begins later. The names
/// break a tie, so that every connector decides alike.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct NetworkClaim {
    not_before: UnixTime,
    name: String,
    networks: Vec<IpNet>,
}

impl NetworkClaim {
    /// The claim of `identity`'s own certificate. The caller must have verified the chain.
    pub fn from_identity(identity: &PeerIdentity) -> Result<Self, NetworkError> {
        let certificate: &CertificateDer<'_> =
            (identity.certificates.first()).ok_or(NetworkError::Malformed)?;
        let (_, parsed) =
            X509Certificate::from_der(certificate).or(Err(NetworkError::Malformed))?;
        Ok(Self {
            not_before: identity.find_not_before(),
            name: identity.name().to_owned(),
            networks: read_networks(&parsed)?,
        })
    }

    /// When the certificate's validity begins.
    pub fn not_before(&self) -> UnixTime {
        self.not_before
    }

    /// The vehicle's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The networks, which do not overlap each other. There may be none.
    pub fn networks(&self) -> &[IpNet] {
        &self.networks
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn only_canonical_networks_parse() {
        assert_eq!(
            parse_network("10.0.0.1").unwrap().to_string(),
            "10.0.0.1/32"
        );
        assert_eq!(parse_network("fd00::/64").unwrap().to_string(), "fd00::/64");
        for text in [
            "",
            "/8",
            "10.0.0.0/",
            "10.0.0.0/33",
            "010.0.0.0/8",
            "10.0.0/24",
            "10.0.0.0/8 ",
        ] {
            assert_eq!(parse_network(text), Err(NetworkError::Syntax(text.into())));
        }
        let error = parse_network("10.64.0.17/28").unwrap_err().to_string();
        assert!(error.contains("\"10.64.0.16/28\""), "{error}");
    }

    #[test]
    fn reserved_and_overlapping_networks_are_refused() {
        let validate = |texts: &[&str]| {
            validate_networks(&Vec::from_iter(
                texts.iter().map(|text| text.parse().unwrap()),
            ))
        };
        assert_eq!(
            validate(&["10.0.0.0/28", "10.0.0.16/28", "fd00::/64"]),
            Ok(())
        );
        for text in [
            "0.0.0.0/0",
            "::/0",
            "127.0.0.1/32",
            "224.1.0.0/16",
            "::ffff:10.0.0.0/120",
        ] {
            assert!(
                matches!(validate(&[text]), Err(NetworkError::Reserved(_))),
                "{text}"
            );
        }
        let result = validate(&["10.0.0.0/24", "10.0.0.16/28"]);
        assert!(matches!(result, Err(NetworkError::Overlap(..))));
    }

    proptest! {
        #[test]
        fn an_encoded_network_parses_to_itself(address: IpAddr, length in 0..=128u8) {
            let network = IpNet::new(address, length).unwrap_or(address.into()).trunc();
            let uri = encode_uri(&network);
            prop_assert_eq!(parse_network(&uri[URI_PREFIX.len()..]), Ok(network));
        }
    }
}
