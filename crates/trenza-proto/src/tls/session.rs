//! The TLS handshake of one connection (RFC 9001 section 4).

use std::sync::Arc;

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::quic::{ClientConnection, Connection, KeyChange, ServerConnection, Space, Version};
use rustls::time_provider::TimeProvider;
use rustls::{AlertDescription, ClientConfig, HandshakeKind};

use super::ServerTls;
use crate::crypto::{ApplicationKeys, HandshakeKeys, Level};
use crate::identity::find_expiry;
use crate::wire::TransportParameters;
use crate::{ErrorCode, Side, TransportError};

/// What TLS hands to the transport.
#[expect(clippy::large_enum_variant, reason = "a handshake yields only a few")]
pub enum TlsOutput {
    /// Bytes to send in CRYPTO frames of this level.
    Data(Level, Vec<u8>),
    /// The keys of the Handshake level.
    HandshakeKeys(HandshakeKeys),
    /// The 1-RTT keys. A server gets them before the client is authenticated.
    ApplicationKeys(ApplicationKeys),
}

/// A TLS session, which can be dropped once the handshake is done and the tickets have arrived.
pub struct TlsSession {
    connection: Connection,
    clock: Arc<dyn TimeProvider>,
    write_level: Level,
    output: Vec<TlsOutput>,
    resumption_check: Option<ResumptionCheck>,
}

/// What a server keeps until it has verified the chain of a client that may be resuming.
struct ResumptionCheck {
    tls: Arc<ServerTls>,
    /// The server's encoded transport parameters.
    parameters: Vec<u8>,
    /// The ClientHello so far, for a restart without its ticket. `None` once it is answered.
    client_hello: Option<Vec<u8>>,
}

impl TlsSession {
    /// Starts a handshake; `drain_output` then gives the ClientHello.
    pub fn new_client(
        config: Arc<ClientConfig>,
        server_name: ServerName<'static>,
        parameters: &TransportParameters,
    ) -> Result<Self, TransportError> {
        let clock = config.time_provider.clone();
        let connection =
            ClientConnection::new(config, Version::V1, server_name, parameters.encode());
        Self::new(connection.map(Connection::from), clock)
    }

    /// A session that waits for a ClientHello.
    pub fn new_server(
        tls: Arc<ServerTls>,
        parameters: &TransportParameters,
    ) -> Result<Self, TransportError> {
        let parameters = TransportParameters {
            unix_time: tls.get_reliable_time(),
            ..parameters.clone()
        };
        let (clock, parameters) = (tls.config.time_provider.clone(), parameters.encode());
        let connection = ServerConnection::new(tls.config.clone(), Version::V1, parameters.clone());
        let mut session = Self::new(connection.map(Connection::from), clock)?;
        session.resumption_check = Some(ResumptionCheck {
            tls,
            parameters,
            client_hello: Some(Vec::new()),
        });
        Ok(session)
    }

    fn new(
        connection: Result<Connection, rustls::Error>,
        clock: Arc<dyn TimeProvider>,
    ) -> Result<Self, TransportError> {
        let mut session = Self {
            connection: connection
                .map_err(|error| ErrorCode::INTERNAL_ERROR.with_reason(error.to_string()))?,
            clock,
            write_level: Level::Initial,
            output: Vec::new(),
            resumption_check: None,
        };
        session.collect_output();
        Ok(session)
    }

    /// Processes the next bytes of the CRYPTO stream of `level`.
    pub fn read(&mut self, level: Level, data: &[u8]) -> Result<(), TransportError> {
        if data.is_empty() {
            return Ok(());
        }
        // RFC 9001 section 4.1.3.
        let (expected_level, space) = match (self.write_level, self.is_handshaking()) {
            (Level::Initial, _) => (Level::Initial, Space::Initial),
            (_, true) => (Level::Handshake, Space::Handshake),
            (_, false) => (Level::Application, Space::ApplicationData),
        };
        if level != expected_level {
            let reason = format!("CRYPTO data at level {level:?}, expected {expected_level:?}");
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason));
        }
        let result = self.connection.read_hs_in_space(data, space);
        if let Err(error) = result.and_then(|()| self.check_resumed_client(data)) {
            let alert = self.connection.alert().unwrap_or_else(|| match &error {
                rustls::Error::InvalidCertificate(error) => error.clone().into(),
                _ => AlertDescription::DecodeError,
            });
            return Err(ErrorCode::from_alert(alert).with_reason(error.to_string()));
        }
        if level == Level::Handshake && self.has_expired_server() {
            return Err(ErrorCode::from_alert(AlertDescription::CertificateExpired)
                .with_reason("the server's certificate has expired"));
        }
        self.collect_output();
        Ok(())
    }

    /// Takes the data and keys that are ready, in the order in which they apply.
    pub fn drain_output(&mut self) -> Vec<TlsOutput> {
        std::mem::take(&mut self.output)
    }

    /// False once the handshake is complete (RFC 9001 section 4.1.1).
    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Whether the handshake resumes an earlier session.
    pub fn is_resumed(&self) -> bool {
        self.connection.handshake_kind() == Some(HandshakeKind::Resumed)
    }

    /// The peer's transport parameters, once they have arrived.
    pub fn peer_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let sender = match self.connection {
            Connection::Client(_) => Side::Server,
            Connection::Server(_) => Side::Client,
        };
        let bytes = self.connection.quic_transport_parameters();
        bytes
            .map(|bytes| TransportParameters::decode(bytes, sender))
            .transpose()
    }

    /// The peer's chain, which is authenticated only once the handshake is complete.
    pub fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        self.connection.peer_certificates()
    }

    /// The time that the peer has confirmed, in seconds since 1970. A time past the expiry of its own
    /// certificate is no confirmation, and would make every later handshake fail.
    pub fn find_confirmed_time(&self) -> Option<u64> {
        let time = self.find_stated_time()?;
        (!self.is_handshaking() && time <= find_expiry(self.peer_certificates()?).as_secs())
            .then_some(time)
    }

    /// The number of session tickets that a client has received.
    pub fn ticket_count(&self) -> u32 {
        match &self.connection {
            Connection::Client(client) => client.tls13_tickets_received(),
            Connection::Server(_) => 0,
        }
    }

    /// Verifies the chain of a resumed client after `data`, since rustls does not. An invalid one
    /// leads to a full handshake, in which the client may show a newer certificate. After a
    /// HelloRetryRequest it is too late for that, and the handshake fails.
    fn check_resumed_client(&mut self, data: &[u8]) -> Result<(), rustls::Error> {
        let Some(mut check) = self.resumption_check.take() else {
            return Ok(());
        };
        if let Some(client_hello) = &mut check.client_hello {
            client_hello.extend_from_slice(data);
        }
        let chain = self.peer_certificates();
        if !self.is_resumed() || (chain.is_none() && self.is_handshaking()) {
            (check.client_hello).take_if(|_| self.connection.handshake_kind().is_some());
            self.resumption_check = self.is_handshaking().then_some(check);
            return Ok(());
        }
        let result = check.tls.verify_resumed_chain(chain.unwrap_or_default());
        let (Err(_), Some(client_hello)) = (&result, check.client_hello) else {
            return result;
        };
        let config = check.tls.build_full_handshake_config();
        self.connection = ServerConnection::new(config, Version::V1, check.parameters)?.into();
        self.connection
            .read_hs_in_space(&client_hello, Space::Initial)
    }

    /// Completes the verifier's check, which a ticket that arrived after the expiry skips, and which
    /// [may allow](crate::tls::VerifierContext::get_earliest_time) for a wrong clock. In a full handshake,
    /// the server's own time then decides.
    fn has_expired_server(&self) -> bool {
        let (Connection::Client(_), Some(chain)) = (&self.connection, self.peer_certificates())
        else {
            return false;
        };
        let now = self.clock.current_time();
        if self.is_resumed() {
            return Some(find_expiry(chain)) < now;
        }
        let expiry = find_expiry(chain.first());
        Some(expiry) < now
            && self
                .find_stated_time()
                .is_none_or(|time| time > expiry.as_secs())
    }

    fn find_stated_time(&self) -> Option<u64> {
        self.peer_parameters().ok()??.unix_time
    }

    fn collect_output(&mut self) {
        loop {
            let mut data = Vec::new();
            let key_change = self.connection.write_hs(&mut data);
            if !data.is_empty() {
                self.output.push(TlsOutput::Data(self.write_level, data));
            }
            let (level, keys) = match key_change {
                None => return,
                Some(KeyChange::Handshake { keys }) => (
                    Level::Handshake,
                    TlsOutput::HandshakeKeys(HandshakeKeys(keys)),
                ),
                Some(KeyChange::OneRtt { keys, next }) => (
                    Level::Application,
                    TlsOutput::ApplicationKeys(ApplicationKeys::new(keys, next)),
                ),
            };
            self.write_level = level;
            self.output.push(keys);
        }
    }
}
