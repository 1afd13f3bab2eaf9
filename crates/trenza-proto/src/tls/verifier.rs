//! Verification of a peer's chain, also outside a handshake.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::verify_server_name;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, RootCertStore, SignatureScheme,
};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};
use x509_parser::asn1_rs::Oid;

use super::revocation::{RevocationList, find_revoked_authorities, remove_lifted_holds};
use super::{Credentials, build_provider};
use crate::identity::{find_expiry, list_server_names, parse_certificate};
use crate::{PeerIdentity, Side};

/// The extended key usage of a connector. Its last seven arcs are a random GUID, under the arc
/// that Microsoft reserves for identifiers that are generated without registration.
#[cfg(feature = "pki")]
pub(crate) const CONNECTOR_USAGE_ARCS: [u64; 14] = [
    1, 2, 840, 113556, 1, 8000, 2554, 48735, 1574, 36973, 20206, 41336, 13974378, 4935071,
];
/// The DER encoding of `CONNECTOR_USAGE_ARCS`.
const CONNECTOR_USAGE: &[u8] = &[
    0x2a, 0x86, 0x48, 0x86, 0xf7, 0x14, 0x01, 0xbe, 0x40, 0x93, 0x7a, 0x82, 0xfc, 0x5f, 0x8c, 0x26,
    0x82, 0xa0, 0x6d, 0x81, 0x9d, 0x6e, 0x82, 0xc2, 0x78, 0x86, 0xd4, 0xf6, 0x6a, 0x82, 0xad, 0x9b,
    0x1f,
];
/// id-kp-cmcRA, which authorizes an EST server whatever its name (RFC 7030 section 3.6.1).
pub(crate) const CERTIFICATE_SERVER_USAGE_ARCS: [u64; 9] = [1, 3, 6, 1, 5, 5, 7, 3, 28];
/// The DER encoding of id-kp-serverAuth, 1.3.6.1.5.5.7.3.1 (RFC 5280 section 4.2.1.12).
const SERVER_AUTH_USAGE: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 3, 1];
/// The DER encoding of id-kp-clientAuth, 1.3.6.1.5.5.7.3.2.
const CLIENT_AUTH_USAGE: &[u8] = &[0x2b, 6, 1, 5, 5, 7, 3, 2];

/// The roles of a connection's client and server, which fix the key usage that each must have.
/// A certificate with the usages of two roles, or of none, has no role.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum PeerRoles {
    /// The client has `clientAuth`. The server has `serverAuth` and the expected name.
    #[default]
    VehicleToGateway,
    /// The client has `serverAuth`. The server has the connector's key usage, and any name.
    GatewayToConnector,
    /// The server is a [node of the client's cluster](PeerVerifier::verify_cluster_node). The client
    /// is such a node or a vehicle, which the application must [tell apart](PeerVerifier::shares_server_name).
    Cluster,
}

/// The clock of a [`PeerVerifier`]'s owner, and the callback for the clients that the verifier refuses.
pub trait VerifierContext: TimeProvider {
    /// Whether the true time may be far later than the current one. The start of a certificate's
    /// validity then counts as evidence of the time, because an authority has signed it.
    fn is_time_a_lower_bound(&self) -> bool;

    /// The earliest that the true time may be, if one clock behind the current time is wrong. A server's
    /// certificate that was still valid then passes the verifier, and [`TlsSession`](crate::tls::TlsSession)
    /// accepts it if it is also valid at the time that the server states.
    fn get_earliest_time(&self) -> Option<UnixTime> {
        None
    }

    /// Whether the vehicle `identity` may complete a handshake although its certificate has expired.
    fn admits_expired_client(&self, _identity: &PeerIdentity) -> bool {
        false
    }

    /// Reports that a handshake has failed because of the client's `certificate`.
    fn record_refused_client(&self, certificate: &CertificateDer<'_>, error: &Error);
}

/// Applies the certificate checks of a full handshake: issuer, validity period, extended key
/// usage and revocation. Use it on live connections after credentials change or time passes.
#[derive(Clone, Debug)]
pub struct PeerVerifier {
    roots: Arc<RootCertStore>,
    /// Whether each of `roots` is revoked.
    revoked_roots: Arc<[bool]>,
    revocation_lists: Arc<[RevocationList]>,
    algorithms: WebPkiSupportedAlgorithms,
    /// Those of the owner's certificate.
    server_names: Arc<[ServerName<'static>]>,
    pub(super) roles: PeerRoles,
    pub(super) clock: Arc<dyn TimeProvider>,
    context: Option<Arc<dyn VerifierContext>>,
}

impl PeerVerifier {
    /// A verifier with the authorities and revocation lists of `credentials`. A list that is
    /// malformed, or lacks the signature of the authority that it names, gives [`Error::InvalidCertRevocationList`].
    pub fn new(credentials: &Credentials) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        for authority in &credentials.authorities {
            roots.add(authority.clone())?;
        }
        let mut lists = RevocationList::parse_all(credentials)?;
        remove_lifted_holds(&mut lists);
        Ok(Self {
            roots: Arc::new(roots),
            revoked_roots: find_revoked_authorities(&credentials.authorities, &lists).into(),
            revocation_lists: lists.into(),
            algorithms: build_provider().signature_verification_algorithms,
            server_names: list_server_names(&credentials.certificates).into(),
            roles: PeerRoles::default(),
            clock: Arc::new(DefaultTimeProvider),
            context: None,
        })
    }

    /// Sets the roles that [`Self::verify_client`] and [`Self::verify_server`] require.
    pub fn with_roles(self, roles: PeerRoles) -> Self {
        Self { roles, ..self }
    }

    /// Replaces the system clock with that of `context`. A server then tells its clients the time.
    pub fn with_context(self, context: Arc<dyn VerifierContext>) -> Self {
        Self {
            clock: context.clone(),
            context: Some(context),
            ..self
        }
    }

    /// The time by which handshakes judge certificates now.
    pub fn current_time(&self) -> Result<UnixTime, Error> {
        self.clock
            .current_time()
            .ok_or(Error::FailedToGetCurrentTime)
    }

    /// The `thisUpdate` of each revocation list that a known authority has signed.
    pub fn list_signed_times(&self) -> impl Iterator<Item = UnixTime> {
        (self
            .revocation_lists
            .iter()
            .filter(|list| list.has_known_issuer()))
        .filter_map(|list| list.this_update.timestamp().try_into().ok())
        .map(|time_s| UnixTime::since_unix_epoch(Duration::from_secs(time_s)))
    }

    /// The number of certificates that the revocation lists have.
    pub fn count_revocations(&self) -> usize {
        let entries = self
            .revocation_lists
            .iter()
            .flat_map(RevocationList::list_serial_numbers);
        HashSet::<_>::from_iter(entries).len()
    }

    /// The current time, if a context vouches for it.
    pub(super) fn get_reliable_time(&self) -> Option<UnixTime> {
        let context = self.context.as_ref()?;
        context
            .current_time()
            .filter(|_| !context.is_time_a_lower_bound())
    }

    /// Checks that `chain` is valid for a vehicle at `now`.
    pub fn verify_vehicle(&self, chain: &[CertificateDer<'_>], now: UnixTime) -> Result<(), Error> {
        self.verify_chain(chain, CLIENT_AUTH_USAGE, now)
    }

    /// Checks that `chain` is valid at `now` for a certificate server, which a gateway's is not.
    pub fn verify_certificate_server(
        &self,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), Error> {
        self.verify_chain(chain, SERVER_AUTH_USAGE, now)?;
        let has_usage = || {
            let usage = Oid::from(&CERTIFICATE_SERVER_USAGE_ARCS).ok()?;
            let certificate = parse_certificate(chain.first()?)?;
            (certificate
                .extended_key_usage()
                .ok()??
                .value
                .other
                .contains(&usage))
            .then_some(())
        };
        has_usage().ok_or(CertificateError::InvalidPurpose.into())
    }

    /// As [`Self::verify_vehicle`], except that the context may admit an expired certificate.
    fn verify_admitted_vehicle(
        &self,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), Error> {
        let result = self.verify_vehicle(chain, now);
        if let (
            Err(Error::InvalidCertificate(CertificateError::ExpiredContext { .. })),
            Some(context),
        ) = (&result, &self.context)
        {
            let identity =
                PeerIdentity::new(chain.iter().map(|der| der.clone().into_owned()).collect());
            if context.admits_expired_client(&identity) {
                return self.verify_vehicle(chain, identity.not_after);
            }
        }
        result
    }

    /// Checks that `chain` is valid for a gateway called `name` at `now`.
    pub fn verify_gateway(
        &self,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), Error> {
        self.verify_chain(chain, SERVER_AUTH_USAGE, now)?;
        let end_entity = chain.first().ok_or(Error::NoCertificatesPresented)?;
        verify_server_name(&ParsedCertificate::try_from(end_entity)?, name)
    }

    /// Whether `chain`, which this does not verify, has a gateway's role and one of the owner's server names.
    pub fn shares_server_name(&self, chain: &[CertificateDer<'_>]) -> bool {
        let certificate = chain
            .first()
            .filter(|der| find_role_usage(der) == Some(SERVER_AUTH_USAGE))
            .and_then(|der| ParsedCertificate::try_from(der).ok());
        certificate.is_some_and(|certificate| {
            (self.server_names.iter()).any(|name| verify_server_name(&certificate, name).is_ok())
        })
    }

    /// Checks that `chain` is valid at `now` for a gateway with one of the owner's server names.
    pub fn verify_cluster_node(
        &self,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), Error> {
        let is_gateway = chain.first().and_then(find_role_usage) == Some(SERVER_AUTH_USAGE);
        if is_gateway && !self.shares_server_name(chain) {
            return Err(CertificateError::NotValidForName.into());
        }
        self.verify_chain(chain, SERVER_AUTH_USAGE, now)
    }

    /// Checks that `chain` is valid for the client's role at `now`.
    pub fn verify_client(&self, chain: &[CertificateDer<'_>], now: UnixTime) -> Result<(), Error> {
        match self.roles {
            PeerRoles::VehicleToGateway => self.verify_vehicle(chain, now),
            // Callers act on the error, such as an expiry, so it must be that of the certificate's own role.
            PeerRoles::Cluster if self.shares_server_name(chain) => {
                self.verify_cluster_node(chain, now)
            }
            PeerRoles::Cluster => self.verify_admitted_vehicle(chain, now),
            PeerRoles::GatewayToConnector => self.verify_chain(chain, SERVER_AUTH_USAGE, now),
        }
    }

    /// Checks that `chain` is valid for the server's role at `now`.
    pub fn verify_server(
        &self,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
    ) -> Result<(), Error> {
        match self.roles {
            PeerRoles::VehicleToGateway => self.verify_gateway(chain, name, now),
            PeerRoles::Cluster => self.verify_cluster_node(chain, now),
            PeerRoles::GatewayToConnector => self.verify_chain(chain, CONNECTOR_USAGE, now),
        }
    }

    /// Checks the owner's own `chain` as the peers of its `side` will, if they have the same trust.
    pub fn verify_owner(
        &self,
        chain: &[CertificateDer<'_>],
        side: Side,
        now: UnixTime,
    ) -> Result<(), Error> {
        match (side, self.roles) {
            (Side::Client, _) => self.verify_client(chain, now),
            (Side::Server, PeerRoles::GatewayToConnector) => {
                self.verify_chain(chain, CONNECTOR_USAGE, now)
            }
            (Side::Server, _) => self.verify_cluster_node(chain, now),
        }
    }

    fn verify_chain(
        &self,
        chain: &[CertificateDer<'_>],
        usage: &'static [u8],
        now: UnixTime,
    ) -> Result<(), Error> {
        let (end_entity, intermediates) =
            chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        let end_entity = EndEntityCert::try_from(end_entity).map_err(convert_error)?;
        if find_role_usage(&chain[0]) != Some(usage) {
            return Err(CertificateError::InvalidPurpose.into());
        }
        let result = end_entity.verify_for_usage(
            self.algorithms.all,
            &self.roots.roots,
            intermediates,
            now,
            // An intermediate authority need not restrict its usage.
            KeyUsage::required_if_present(usage),
            None,
            Some(&|path| self.check_revocation_lists(path)),
        );
        match result {
            Err(webpki::Error::CertNotValidYet { not_before, .. })
                if self
                    .context
                    .as_ref()
                    .is_some_and(|context| context.is_time_a_lower_bound()) =>
            {
                self.verify_chain(chain, usage, not_before)
            }
            result => result.map(drop).map_err(convert_error),
        }
    }

    /// webpki would consult only the first list with the issuer's name.
    fn check_revocation_lists(&self, path: &VerifiedPath<'_>) -> Result<(), webpki::Error> {
        let mut roots = self.roots.roots.iter().zip(&*self.revoked_roots);
        let has_revoked_root =
            roots.any(|(root, is_revoked)| *is_revoked && std::ptr::eq(root, path.anchor()));
        match has_revoked_root || (self.revocation_lists.iter()).any(|list| list.revokes_path(path))
        {
            true => Err(webpki::Error::CertRevoked),
            false => Ok(()),
        }
    }
}

impl ClientCertVerifier for PeerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let result = self.verify_client(&join_chain(end_entity, intermediates), now);
        if let (Err(error), Some(context)) = (&result, &self.context) {
            context.record_refused_client(end_entity, error);
        }
        result.map(|()| ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let chain = join_chain(end_entity, intermediates);
        let mut result = self.verify_server(&chain, name, now);
        if let Err(Error::InvalidCertificate(CertificateError::ExpiredContext {
            not_after, ..
        })) = result
            && let Some(earliest) = self
                .context
                .as_ref()
                .and_then(|context| context.get_earliest_time())
            && earliest <= not_after
            // The session compares the server's stated time only with the expiry of `end_entity`.
            && not_after == find_expiry([end_entity])
        {
            result = self.verify_server(&chain, name, not_after);
        }
        result.map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// The extended key usage of the only role that `certificate` has.
fn find_role_usage(certificate: &CertificateDer<'_>) -> Option<&'static [u8]> {
    let certificate = parse_certificate(certificate)?;
    let usages = certificate.extended_key_usage().ok()??.value;
    let is_connector = (usages.other.iter()).any(|usage| usage.as_bytes() == CONNECTOR_USAGE);
    match (usages.client_auth, usages.server_auth, is_connector) {
        (true, false, false) => Some(CLIENT_AUTH_USAGE),
        (false, true, false) => Some(SERVER_AUTH_USAGE),
        (false, false, true) => Some(CONNECTOR_USAGE),
        _ => None,
    }
}

fn join_chain<'a>(
    end_entity: &CertificateDer<'a>,
    intermediates: &[CertificateDer<'a>],
) -> Vec<CertificateDer<'a>> {
    [std::slice::from_ref(end_entity), intermediates].concat()
}

/// The variant selects the TLS alert that the peer receives.
fn convert_error(error: webpki::Error) -> Error {
    use webpki::Error::*;
    Error::InvalidCertificate(match error {
        BadDer | BadDerTime | TrailingData(_) => CertificateError::BadEncoding,
        CertNotValidYet { time, not_before } => {
            CertificateError::NotValidYetContext { time, not_before }
        }
        CertExpired { time, not_after } => CertificateError::ExpiredContext { time, not_after },
        UnknownIssuer => CertificateError::UnknownIssuer,
        CertRevoked => CertificateError::Revoked,
        InvalidSignatureForPublicKey => CertificateError::BadSignature,
        RequiredEkuNotFoundContext(_) => CertificateError::InvalidPurpose,
        _ => CertificateError::Other(OtherError(Arc::new(error))),
    })
}
