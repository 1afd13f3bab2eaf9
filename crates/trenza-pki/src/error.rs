use std::io;
use std::path::PathBuf;

use ipnet::IpNet;
use rustls::pki_types::pem;
use trenza::EndpointError;
use trenza::pki::PkiError;

use crate::NetworkError;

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
         has that authority"
    )]
    EarlierAuthority { name: String, count: usize },
    #[error("the certificate is the authority's own; remove it from every ca file instead")]
    OwnCertificate,
    #[error("network {0} needs the role vehicle")]
    NetworkWithoutVehicle(IpNet),
    #[error(
        "network {network} overlaps {other_network} of vehicle {other_name:?}; choose another network, or first \
         revoke {}",
        path.display()
    )]
    Overlap {
        network: IpNet,
        other_network: IpNet,
        other_name: String,
        path: PathBuf,
    },
    #[error("invalid authority in {}", .0.display())]
    InvalidAuthority(PathBuf, #[source] PkiError),
    #[error("invalid PEM file {}", .0.display())]
    InvalidPem(PathBuf, #[source] pem::Error),
    #[error("{} does not hold a valid certificate", .0.display())]
    InvalidCertificate(PathBuf),
    #[error("cannot read {}", .0.display())]
    UnreadableList(PathBuf, #[source] Box<EndpointError>),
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
