//! A client's session tickets. rustls's own store keeps 8, and a vehicle reconnects 75 times at once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{DigitallySignedStruct, Error, NamedGroup, SignatureScheme};

use crate::identity::find_expiry;

const MAX_TICKETS: usize = 96;

/// Drops all tickets when a gateway certificate that they may stand for expires. A ticket does
/// not reveal its chain, so the store learns of chains by wrapping the certificate verifier.
#[derive(Debug)]
pub(super) struct TicketStore {
    verifier: Arc<dyn ServerCertVerifier>,
    clock: Arc<dyn TimeProvider>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// Oldest first.
    tickets: VecDeque<(ServerName<'static>, Tls13ClientSessionValue)>,
    earliest_expiry: Option<UnixTime>,
}

impl TicketStore {
    pub(super) fn new(verifier: Arc<dyn ServerCertVerifier>, clock: Arc<dyn TimeProvider>) -> Self {
        Self {
            verifier,
            clock,
            state: Mutex::default(),
        }
    }

    fn lock_unexpired(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if state.earliest_expiry < self.clock.current_time() {
            *state = State::default();
        }
        state
    }
}

impl ClientSessionStore for TicketStore {
    fn insert_tls13_ticket(&self, name: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        let tickets = &mut self.lock_unexpired().tickets;
        if tickets.len() == MAX_TICKETS {
            tickets.pop_front();
        }
        tickets.push_back((name, ticket));
    }

    fn take_tls13_ticket(&self, name: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        let tickets = &mut self.lock_unexpired().tickets;
        let index = tickets.iter().rposition(|(issuer, _)| issuer == name)?;
        tickets.remove(index).map(|(_, ticket)| ticket)
    }

    fn set_kx_hint(&self, _: ServerName<'static>, _: NamedGroup) {}

    fn kx_hint(&self, _: &ServerName<'_>) -> Option<NamedGroup> {
        None
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}

impl ServerCertVerifier for TicketStore {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.verifier.verify_server_cert(
            end_entity,
            intermediates,
            name,
            ocsp_response,
            now,
        )?;
        let expiry = find_expiry(std::iter::once(end_entity).chain(intermediates));
        let earliest = &mut self.lock_unexpired().earliest_expiry;
        *earliest = Some(earliest.map_or(expiry, |earliest| earliest.min(expiry)));
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
