use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustls::AlertDescription;
use rustls::pki_types::UnixTime;
use rustls::pki_types::pem::PemObject;

use super::*;
use crate::crypto::{ApplicationKeys, Level};
use crate::pki::{Authority, PkiError, Role};
use crate::tls::{TlsOutput, TlsSession};
use crate::wire::TransportParameters;
use crate::{ErrorCode, PeerIdentity, Side, TransportError};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const GATEWAY_NAME: &str = "gateway.test";
const TICKET_SECRET: Option<[u8; 32]> = Some([1; 32]);

/// The real time plus an offset in seconds.
#[derive(Debug, Default)]
struct Clock(AtomicU64);

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        let seconds = UnixTime::now().as_secs() + self.0.load(Ordering::Relaxed);
        Some(UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
    }
}

/// One vehicle and the gateway node that it currently dials.
pub(crate) struct Cluster {
    authority: Authority,
    clock: Arc<Clock>,
    vehicle: Credentials,
    gateway: Credentials,
    client: Arc<ClientConfig>,
    server: Arc<ServerTls>,
}

/// The client's and then the server's results.
pub(crate) struct Handshake {
    pub(crate) keys: [ApplicationKeys; 2],
    sessions: [TlsSession; 2],
    client_hello_length: usize,
}

impl Cluster {
    pub(crate) fn new() -> Self {
        Self::with_certificates((Role::Vehicle, 365), (Role::Gateway, 365))
    }

    /// Each certificate has a role and a validity in days.
    fn with_certificates(vehicle: (Role, u32), gateway: (Role, u32)) -> Self {
        let authority = Authority::generate().unwrap();
        let [vehicle, gateway] =
            [("ambulance-001", vehicle), (GATEWAY_NAME, gateway)].map(|(name, (role, days))| {
                authority
                    .build_credentials(&authority.issue(role, name, days * DAY).unwrap())
                    .unwrap()
            });
        let clock = Arc::new(Clock::default());
        Self {
            client: build_client_with_clock(&vehicle, clock.clone())
                .unwrap()
                .into(),
            server: build_server_with_clock(&gateway, TICKET_SECRET, clock.clone())
                .unwrap()
                .into(),
            authority,
            clock,
            vehicle,
            gateway,
        }
    }

    fn replace_node(&mut self, ticket_secret: Option<[u8; 32]>) {
        self.server = build_server_with_clock(&self.gateway, ticket_secret, self.clock.clone())
            .unwrap()
            .into();
    }

    fn reload_vehicle(&mut self) {
        self.client = build_client_with_clock(&self.vehicle, self.clock.clone())
            .unwrap()
            .into();
    }

    fn advance_days(&self, days: u32) {
        self.clock
            .0
            .fetch_add((days * DAY).as_secs(), Ordering::Relaxed);
    }

    fn revoke(
        &self,
        previous: Option<&CertificateRevocationListDer<'_>>,
        revoked: &Credentials,
    ) -> CertificateRevocationListDer<'static> {
        let pem = self
            .authority
            .sign_revocation_list(previous, &revoked.certificates)
            .unwrap();
        CertificateRevocationListDer::from_pem_slice(pem.as_bytes()).unwrap()
    }

    fn start_sessions(&self) -> [TlsSession; 2] {
        let parameters = TransportParameters {
            initial_max_data: 77,
            ..Default::default()
        };
        [
            TlsSession::new_client(
                self.client.clone(),
                GATEWAY_NAME.try_into().unwrap(),
                &parameters,
            )
            .unwrap(),
            TlsSession::new_server(self.server.clone(), &parameters).unwrap(),
        ]
    }

    pub(crate) fn connect(&self) -> Result<Handshake, (Side, TransportError)> {
        complete_handshake(self.start_sessions())
    }

    fn is_next_handshake_resumed(&self) -> bool {
        self.connect().unwrap().sessions[0].is_resumed()
    }

    #[track_caller]
    fn assert_refused(&self, expected_side: Side, alert: AlertDescription) {
        let (side, error) = self.connect().err().expect("the handshake should fail");
        assert_eq!(
            (side, error.code),
            (expected_side, ErrorCode::from_alert(alert)),
            "{error}"
        );
    }
}

/// An error names the side that detected it.
fn complete_handshake(mut sessions: [TlsSession; 2]) -> Result<Handshake, (Side, TransportError)> {
    let (mut keys, mut client_hello_length) = ([None, None], None);
    for sender in [0, 1, 0, 1] {
        for output in sessions[sender].drain_output() {
            match output {
                TlsOutput::Data(level, data) => {
                    client_hello_length.get_or_insert(data.len());
                    let receiver = [Side::Server, Side::Client][sender];
                    data.chunks(100)
                        .try_for_each(|chunk| sessions[1 - sender].read(level, chunk))
                        .map_err(|error| (receiver, error))?;
                }
                TlsOutput::ApplicationKeys(new_keys) => keys[sender] = Some(new_keys),
                TlsOutput::HandshakeKeys(_) => {}
            }
        }
    }
    assert!(!sessions.iter().any(TlsSession::is_handshaking));
    Ok(Handshake {
        keys: keys.map(Option::unwrap),
        sessions,
        client_hello_length: client_hello_length.unwrap(),
    })
}

#[test]
fn full_and_resumed_handshakes_identify_both_peers_and_start_with_one_datagram() {
    let cluster = Cluster::new();
    // P-256; a P-384 certificate has 447 bytes.
    assert!(cluster.vehicle.certificates[0].len() < 400);
    for is_resumed in [false, true] {
        let handshake = cluster.connect().unwrap();
        assert!(
            handshake.client_hello_length < 1000,
            "{}",
            handshake.client_hello_length
        );
        assert_eq!(handshake.sessions[0].ticket_count(), 2);
        for (session, name) in handshake
            .sessions
            .iter()
            .zip([GATEWAY_NAME, "ambulance-001"])
        {
            let identity = PeerIdentity::new(session.peer_certificates().unwrap().to_vec());
            assert_eq!((identity.name(), session.is_resumed()), (name, is_resumed));
            assert!(
                identity
                    .not_after
                    .as_secs()
                    .abs_diff(UnixTime::now().as_secs() + 365 * DAY.as_secs())
                    < DAY.as_secs()
            );
            assert_eq!(
                session.peer_parameters().unwrap().unwrap().initial_max_data,
                77
            );
        }
    }
}

#[test]
fn all_75_connections_resume_at_once_on_another_node_days_later() {
    let mut cluster = Cluster::new();
    for expected_count in [0, 75] {
        let started: Vec<_> = (0..75).map(|_| cluster.start_sessions()).collect();
        let completed = started
            .into_iter()
            .map(|sessions| complete_handshake(sessions).unwrap());
        assert_eq!(
            completed
                .filter(|handshake| handshake.sessions[1].is_resumed())
                .count(),
            expected_count
        );
        cluster.replace_node(TICKET_SECRET);
        cluster.advance_days(6);
    }
}

#[test]
fn node_with_another_secret_falls_back_to_a_full_handshake() {
    let mut cluster = Cluster::new();
    cluster.connect().unwrap();
    cluster.replace_node(None);
    assert!(!cluster.is_next_handshake_resumed());
}

#[test]
fn node_with_another_certificate_shows_it_despite_the_same_secret() {
    for is_revoked in [false, true] {
        let mut cluster = Cluster::new();
        let other = cluster.authority.issue(Role::Gateway, GATEWAY_NAME, DAY);
        let other = cluster
            .authority
            .build_credentials(&other.unwrap())
            .unwrap();
        if is_revoked {
            cluster.vehicle.revocation_lists = vec![cluster.revoke(None, &other)];
            cluster.reload_vehicle();
        }
        cluster.connect().unwrap();
        cluster.gateway = other;
        cluster.replace_node(TICKET_SECRET);
        match is_revoked {
            true => cluster.assert_refused(Side::Client, AlertDescription::CertificateRevoked),
            false => assert_eq!(
                cluster.connect().unwrap().sessions[0].peer_certificates(),
                Some(&cluster.gateway.certificates[..])
            ),
        }
    }
}

#[test]
fn server_ignores_a_ticket_past_its_lifetime() {
    let mut cluster = Cluster::new();
    cluster.connect().unwrap();
    cluster.clock = Arc::default();
    cluster.advance_days(8);
    cluster.replace_node(TICKET_SECRET);
    assert!(!cluster.is_next_handshake_resumed());
}

#[test]
fn ticket_does_not_outlive_the_vehicle_certificate() {
    let cluster = Cluster::with_certificates((Role::Vehicle, 1), (Role::Gateway, 365));
    assert!(!cluster.is_next_handshake_resumed() && cluster.is_next_handshake_resumed());
    cluster.advance_days(2);
    cluster.assert_refused(Side::Server, AlertDescription::CertificateExpired);
}

#[test]
fn ticket_does_not_outlive_the_gateway_certificate() {
    let mut cluster = Cluster::with_certificates((Role::Vehicle, 365), (Role::Gateway, 1));
    assert!(!cluster.is_next_handshake_resumed() && cluster.is_next_handshake_resumed());
    let started_before_expiry = cluster.start_sessions();
    cluster.advance_days(2);
    assert!(complete_handshake(started_before_expiry).is_err());
    cluster.assert_refused(Side::Client, AlertDescription::CertificateExpired);
    cluster.gateway = cluster
        .authority
        .issue_credentials(Role::Gateway, GATEWAY_NAME)
        .unwrap();
    cluster.replace_node(TICKET_SECRET);
    assert!(!cluster.is_next_handshake_resumed() && cluster.is_next_handshake_resumed());
}

#[test]
fn revocation_ends_resumption_for_the_revoked_vehicle_only() {
    let mut cluster = Cluster::new();
    let other = cluster
        .authority
        .issue_credentials(Role::Vehicle, "ambulance-002")
        .unwrap();
    cluster.connect().unwrap();
    cluster.gateway.revocation_lists = vec![cluster.revoke(None, &other)];
    cluster.replace_node(TICKET_SECRET);
    assert!(cluster.is_next_handshake_resumed());

    cluster.gateway.revocation_lists =
        vec![cluster.revoke(cluster.gateway.revocation_lists.first(), &cluster.vehicle)];
    cluster.replace_node(TICKET_SECRET);
    cluster.assert_refused(Side::Server, AlertDescription::CertificateRevoked);
    let result = PeerVerifier::new(&cluster.gateway)
        .unwrap()
        .verify_vehicle(&other.certificates, UnixTime::now());
    assert_eq!(result, Err(rustls::CertificateError::Revoked.into()));
}

#[test]
fn revoked_gateway_is_refused() {
    let mut cluster = Cluster::new();
    cluster.connect().unwrap();
    cluster.vehicle.revocation_lists = vec![cluster.revoke(None, &cluster.gateway)];
    cluster.reload_vehicle();
    cluster.assert_refused(Side::Client, AlertDescription::CertificateRevoked);
}

#[test]
fn ticket_does_not_outlive_trust_in_its_authority() {
    let mut cluster = Cluster::new();
    cluster.connect().unwrap();
    cluster.gateway.authorities = vec![Authority::generate().unwrap().certificate().clone()];
    cluster.replace_node(TICKET_SECRET);
    cluster.assert_refused(Side::Server, AlertDescription::UnknownCA);
}

#[test]
fn certificate_serves_only_its_role() {
    let vehicle_as_gateway = Cluster::with_certificates((Role::Vehicle, 1), (Role::Vehicle, 1));
    vehicle_as_gateway.assert_refused(Side::Client, AlertDescription::UnsupportedCertificate);
    let gateway_as_vehicle = Cluster::with_certificates((Role::Gateway, 1), (Role::Gateway, 1));
    gateway_as_vehicle.assert_refused(Side::Server, AlertDescription::UnsupportedCertificate);
}

#[test]
fn only_a_gateway_and_a_connector_complete_a_connector_handshake() {
    let all_roles = [Role::Vehicle, Role::Gateway, Role::Connector];
    for (roles, expected) in [
        (PeerRoles::VehicleToGateway, (Role::Vehicle, Role::Gateway)),
        (
            PeerRoles::GatewayToConnector,
            (Role::Gateway, Role::Connector),
        ),
    ] {
        for (client, server) in all_roles
            .iter()
            .flat_map(|&client| all_roles.map(|server| (client, server)))
        {
            let mut cluster = Cluster::with_certificates((client, 1), (server, 1));
            let verifier = PeerVerifier::new(&cluster.vehicle)
                .unwrap()
                .with_roles(roles);
            cluster.client = build_client_with_verifier(&cluster.vehicle, verifier.clone())
                .unwrap()
                .into();
            cluster.server = build_server_with_verifier(&cluster.gateway, None, verifier)
                .unwrap()
                .into();
            assert_eq!(
                cluster.connect().is_ok(),
                (client, server) == expected,
                "{roles:?}: {client:?} to {server:?}"
            );
        }
    }
}

#[test]
fn every_revocation_list_of_an_issuer_applies() {
    for index in 0..3 {
        for side in [Side::Server, Side::Client] {
            let mut cluster = Cluster::new();
            cluster.connect().unwrap();
            let other = cluster.authority.issue_credentials(Role::Vehicle, "other");
            let mut lists = vec![cluster.revoke(None, &other.unwrap()); 3];
            if side == Side::Server {
                lists[index] = cluster.revoke(None, &cluster.vehicle);
                cluster.gateway.revocation_lists = lists;
                cluster.replace_node(TICKET_SECRET);
            } else {
                lists[index] = cluster.revoke(None, &cluster.gateway);
                cluster.vehicle.revocation_lists = lists;
                cluster.reload_vehicle();
            }
            cluster.assert_refused(side, AlertDescription::CertificateRevoked);
        }
    }
}

#[test]
fn ticket_of_a_revoked_certificate_leads_to_a_full_handshake() {
    let mut cluster = Cluster::new();
    cluster.connect().unwrap();
    cluster.gateway.revocation_lists = vec![cluster.revoke(None, &cluster.vehicle)];
    cluster.replace_node(TICKET_SECRET);
    let [mut client, mut server] = cluster.start_sessions();
    let [TlsOutput::Data(_, client_hello)] = &client.drain_output()[..] else {
        panic!("expected a ClientHello")
    };
    server.read(Level::Initial, client_hello).unwrap();
    assert!(!server.is_resumed() && server.peer_certificates().is_none());
}

#[test]
fn handshake_data_at_the_wrong_level_is_a_protocol_violation() {
    let [mut client, mut server] = Cluster::new().start_sessions();
    let [TlsOutput::Data(_, client_hello)] = &client.drain_output()[..] else {
        panic!("expected a ClientHello")
    };
    assert_eq!(
        server
            .read(Level::Handshake, client_hello)
            .unwrap_err()
            .code,
        ErrorCode::PROTOCOL_VIOLATION
    );
    server.read(Level::Initial, client_hello).unwrap();
    assert_eq!(
        server.read(Level::Initial, &[20]).unwrap_err().code,
        ErrorCode::PROTOCOL_VIOLATION
    );
}

#[test]
fn authority_refuses_invalid_requests() {
    let (cluster, other) = (Cluster::new(), Authority::generate().unwrap());
    for name in ["", "..", "a/b", "a b", "-a", &"a".repeat(65)] {
        for role in [Role::Vehicle, Role::Gateway] {
            assert!(
                matches!(other.issue(role, name, DAY), Err(PkiError::InvalidName(..))),
                "{name:?}"
            );
        }
    }
    for validity in [Duration::MAX, 4_000_000 * DAY] {
        assert!(matches!(
            other.issue(Role::Vehicle, "a", validity),
            Err(PkiError::InvalidValidity)
        ));
    }
    let result = Authority::from_pem(
        cluster.authority.certificate_pem(),
        &other.private_key_pem(),
    );
    assert!(matches!(result, Err(PkiError::KeyMismatch)));
    let result = other.sign_revocation_list(None, &cluster.vehicle.certificates);
    assert!(matches!(result, Err(PkiError::UnknownIssuer(_))));
}

#[test]
fn authority_loads_from_files_with_crlf_and_a_byte_order_mark() {
    let authority = Authority::generate().unwrap();
    let convert = |pem: &str| format!("\u{feff}{}", pem.replace('\n', "\r\n"));
    let loaded = Authority::from_pem(
        &convert(authority.certificate_pem()),
        &convert(&authority.private_key_pem()),
    )
    .unwrap();
    let gateway = loaded
        .issue_credentials(Role::Gateway, "192.0.2.1")
        .unwrap();
    let verifier =
        PeerVerifier::new(&authority.issue_credentials(Role::Vehicle, "a").unwrap()).unwrap();
    let verify = |name: &str| {
        verifier.verify_gateway(
            &gateway.certificates,
            &name.try_into().unwrap(),
            UnixTime::now(),
        )
    };
    assert!(verify("192.0.2.1").is_ok() && verify("192.0.2.2").is_err());
}

#[test]
fn seeded_authority_issues_the_same_certificates_each_time() {
    let issue = |seed, name| {
        Authority::from_seed([seed; 32])
            .unwrap()
            .issue_credentials(Role::Vehicle, name)
            .unwrap()
    };
    assert_eq!(issue(1, "a").certificates, issue(1, "a").certificates);
    assert_ne!(issue(1, "a").private_key, issue(1, "b").private_key);
    let verifier = PeerVerifier::new(&issue(1, "a")).unwrap();
    let verify = |seed| verifier.verify_vehicle(&issue(seed, "b").certificates, UnixTime::now());
    assert!(verify(1).is_ok() && verify(2).is_err());
}
