use std::io;
use std::path::PathBuf;

use ipnet::IpNet;
use rustls::pki_types::pem;
use trenza::EndpointError;
use trenza::pki::PkiError;

use crate::NetworkError;

/// A revocation includes the renewals, so the vehicle needs a certificate that is none.
const RENEWED_HOLDER_ADVICE: &str = "enrol that vehicle with a new token, and only then revoke its earlier \
    certificate with all renewals of it:";

/// Why an authority's directory refused or failed a request.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    #[error("{} exists; an authority is never replaced", .0.display())]
    AuthorityExists(PathBuf),
    #[error("{} exists", .0.display())]
    CertificateExists(PathBuf),
    #[error("name {0:?} is reserved for the authority")]
    ReservedName(String),
    #[error("no certificate was issued for name {0:?}")]
    UnknownName(String),
    #[error(
        "an earlier authority issued {count} certificate(s) for name {name:?}, which stay valid while a ca file \
         has that authority; revoke the name with that authority's key too"
    )]
    EarlierAuthority { name: String, count: usize },
    #[error(
        "the root signed {count} certificate(s) for name {name:?}, which can no longer be renewed, but stay valid \
         until they are revoked with the root's key"
    )]
    OfflineRoot { name: String, count: usize },
    #[error(
        "a restore has lost the key of an intermediate authority, whose certificates for name {0:?} stay valid \
         until they are revoked with the root's key"
    )]
    LostIntermediate(String),
    #[error(
        "name {0:?} has a certificate without a readable record; if the root has signed that, it stays valid \
         until it is revoked with the root's key"
    )]
    UnrecordedWithOfflineRoot(String),
    #[error(
        "ca.pem has another authority, whose certificates for name {0:?} stay valid; revoke the name with that \
         authority's key too, or append the list with its revocation to ca.crl"
    )]
    OtherAuthority(String),
    #[error("every intermediate authority in {} has expired or is revoked, and the root's key is absent", .0.display())]
    NoIssuer(PathBuf),
    #[error("name {0:?} has a certificate that is not a vehicle's")]
    NotVehicle(String),
    #[error("name {0:?} has no certificate that has expired and is not revoked")]
    NotExpired(String),
    #[error("the token is malformed; expected the line that `trenza cert token` printed")]
    MalformedToken,
    #[error("{} is damaged", .0.display())]
    InvalidGrant(PathBuf, #[source] serde_json::Error),
    #[error("the authority's certificates or revocation lists are unusable")]
    Tls(#[source] rustls::Error),
    #[error(
        "network {network} overlaps {other_network}, which {} reserves for vehicle {other_name:?}; choose another \
         network, or first revoke that name",
        path.display()
    )]
    Reserved {
        network: IpNet,
        other_network: IpNet,
        other_name: String,
        path: PathBuf,
    },
    #[error(transparent)]
    Denied(#[from] Denial),
    #[error("the certificate is the authority's own; remove it from every ca file instead")]
    OwnCertificate,
    #[error("network {0} needs the role vehicle")]
    NetworkWithoutVehicle(IpNet),
    #[error(
        "network {network} overlaps {other_network} of vehicle {other_name:?}; choose another network, or {} {}",
        if *has_renewal { RENEWED_HOLDER_ADVICE } else { "end that certificate's access: first revoke" },
        path.display()
    )]
    Overlap {
        network: IpNet,
        other_network: IpNet,
        other_name: String,
        path: PathBuf,
        /// Whether a certificate in force was obtained with the one at `path`.
        has_renewal: bool,
    },
    #[error("invalid authority in {}", .0.display())]
    InvalidAuthority(PathBuf, #[source] PkiError),
    #[error("invalid PEM file {}", .0.display())]
    InvalidPem(PathBuf, #[source] pem::Error),
    #[error("{} does not hold a valid certificate", .0.display())]
    InvalidCertificate(PathBuf),
    #[error("cannot read {}", .0.display())]
    UnreadableList(PathBuf, #[source] Box<EndpointError>),
    #[error(
        "{} lacks the list of one of the directory's authorities, so that one's unrecorded certificates stay valid; \
         append a gateway's applied-revocations.crl, and repeat the command",
        .0.display()
    )]
    IncompleteLists(PathBuf),
    #[error("cannot extend {}: it has no list that this authority has signed", .0.display())]
    MissingList(PathBuf),
    #[error("cannot extend {}", .0.display())]
    ExtendList(PathBuf, #[source] PkiError),
    #[error("cannot write {}", .0.display())]
    Write(PathBuf, #[source] io::Error),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Signing(#[from] PkiError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why the server refuses a request. The client gets the message.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Denial {
    #[error("the token is missing, unknown or withdrawn")]
    UnknownToken,
    #[error("the token has expired")]
    ExpiredToken,
    #[error("the token was already used with another key")]
    UsedToken,
    #[error(
        "the token precedes a restore or copy of the authority, and may have been used; create a new one"
    )]
    RestoredToken,
    #[error("the body is not a base64 PKCS #10 request with a valid signature")]
    MalformedRequest,
    #[error(
        "the request's signature algorithm {0} is unsupported with this key and these parameters; use P-256 with SHA-256"
    )]
    UnsupportedSignature(String),
    #[error("only a gateway may send revocation lists, as PEM")]
    InvalidLists,
    #[error("the request's key has an unsupported algorithm or size; use P-256")]
    UnsupportedKey,
    #[error("the TLS client certificate is not a valid one of a vehicle: {0}")]
    Certificate(rustls::Error),
    #[error("the TLS client certificate has no valid vehicle name")]
    InvalidName,
    #[error(
        "the certificate has expired; an operator can allow one renewal with `trenza cert renewal --late`"
    )]
    Expired,
    #[error("the vehicle has reached its limit of renewals in 24 hours")]
    TooManyRenewals,
}
