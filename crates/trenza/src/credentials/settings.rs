//! Builds an endpoint's TLS configurations from its credentials.

use std::sync::Arc;

use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use trenza_proto::tls::{
    PeerRoles, PeerVerifier, ServerTls, build_client_with_verifier, build_server_with_verifier,
};

use super::CredentialMonitor;
use super::key_log::open_key_log;
use crate::{Credentials, EndpointError};

/// What a TLS configuration needs beside credentials.
pub(crate) struct TlsSettings {
    /// The gateways' name on a client, `None` on a server.
    pub server_name: Option<ServerName<'static>>,
    pub ticket_secret: Mutex<Option<[u8; 32]>>,
    pub roles: PeerRoles,
    pub alpn_protocol: Vec<u8>,
    pub key_log: bool,
    pub monitor: Arc<CredentialMonitor>,
}

impl TlsSettings {
    pub(super) fn is_vehicle(&self) -> bool {
        self.server_name.is_some() && self.roles == PeerRoles::VehicleToGateway
    }

    pub fn build_client(
        &self,
        credentials: &Credentials,
    ) -> Result<Arc<rustls::ClientConfig>, EndpointError> {
        let mut tls = build_client_with_verifier(credentials, self.build_verifier(credentials)?)
            .map_err(EndpointError::Credentials)?;
        tls.alpn_protocols = self.list_protocols()?;
        if self.key_log {
            tls.key_log = open_key_log()?;
        }
        Ok(Arc::new(tls))
    }

    pub fn build_server(&self, credentials: &Credentials) -> Result<Arc<ServerTls>, EndpointError> {
        let mut tls = build_server_with_verifier(
            credentials,
            *self.ticket_secret.lock(),
            self.build_verifier(credentials)?,
        )
        .map_err(EndpointError::Credentials)?;
        let config = Arc::make_mut(&mut tls.config);
        config.alpn_protocols = self.list_protocols()?;
        if self.key_log {
            config.key_log = open_key_log()?;
        }
        Ok(Arc::new(tls))
    }

    pub(super) fn build_verifier(
        &self,
        credentials: &Credentials,
    ) -> Result<PeerVerifier, EndpointError> {
        let verifier = PeerVerifier::new(credentials).map_err(EndpointError::Credentials)?;
        Ok(verifier
            .with_roles(self.roles)
            .with_context(self.monitor.clone()))
    }

    fn list_protocols(&self) -> Result<Vec<Vec<u8>>, EndpointError> {
        // RFC 7301 section 3.1.
        match self.alpn_protocol.len() {
            1..=255 => Ok(vec![self.alpn_protocol.clone()]),
            length => Err(EndpointError::Config(format!(
                "alpn_protocol has {length} bytes; expected 1 to 255"
            ))),
        }
    }
}
