//! From the first packet to an established connection: TLS, transport parameters and the first path.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;

use super::{Connection, PeerSettings, Phase};
use crate::context::{EndpointContext, EndpointEvent};
use crate::control::Control;
use crate::crypto::{Level, OpenError, TlsOutput};
use crate::error::reject_frame;
use crate::event_sink::EventSink;
use crate::handshake::{HandshakeIds, reassemble_crypto};
use crate::path::{AddressReporter, PATH_ID_COUNT, PathState, REMOTE_ID_LIMIT, RemoteId};
use crate::qlog::PacketId;
use crate::recovery::{AckFrequency, MAX_ACK_DELAY, MIN_ACK_DELAY};
use crate::stream::Streams;
use crate::wire::{ConnectionId, Frame, Frames, TransportParameters};
use crate::{
    ConnectionError, ErrorCode, Event, FourTuple, PathEvent, PathId, PeerIdentity, Side,
    TransportError,
};

/// How long a client keeps its TLS session for the server's tickets.
const TICKET_WAIT: Duration = Duration::from_secs(5);
/// Values of the address discovery transport parameter.
const PROVIDES_ADDRESSES: u64 = 0;
const REQUESTS_ADDRESSES: u64 = 1;

impl Connection {
    pub(crate) fn build_parameters(
        context: &EndpointContext,
        ids: &HandshakeIds,
    ) -> TransportParameters {
        let is_server = context.side == Side::Server;
        let config = &context.config;
        let mut parameters = TransportParameters {
            initial_source_connection_id: Some(ids.local),
            original_destination_connection_id: is_server.then_some(ids.original_destination),
            retry_source_connection_id: ids.retry_source.filter(|_| is_server),
            stateless_reset_token: is_server.then(|| context.codec.derive_reset_token(&ids.local)),
            max_idle_timeout: config.idle_timeout.as_millis().min(u32::MAX.into()) as u64,
            max_udp_payload_size: config.max_udp_payload.into(),
            max_ack_delay: MAX_ACK_DELAY.as_millis() as u64,
            min_ack_delay: Some(MIN_ACK_DELAY.as_micros() as u64),
            active_connection_id_limit: REMOTE_ID_LIMIT,
            max_datagram_frame_size: Some(u16::MAX.into()),
            // Multipath section 2.1: not with a zero-length connection ID.
            initial_max_path_id: (config.multipath && !ids.remote.is_empty())
                .then_some(PATH_ID_COUNT - 1),
            address_discovery: Some(if is_server {
                PROVIDES_ADDRESSES
            } else {
                REQUESTS_ADDRESSES
            }),
            fleet_extension: true,
            overload_frame: !is_server,
            ..TransportParameters::default()
        };
        Streams::advertise_limits(config, &mut parameters);
        parameters
    }

    /// Handles an Initial or Handshake packet. Returns false if it was dropped.
    pub(crate) fn handle_long_packet(
        &mut self,
        context: &mut EndpointContext,
        level: Level,
        source: ConnectionId,
        packet: &mut [u8],
        number_offset: usize,
    ) -> bool {
        let Some(handshake) = &mut self.handshake else {
            return false;
        };
        let result = match handshake.open_packet(context.now, level, source, packet, number_offset)
        {
            Err(OpenError::Undecryptable) => return false,
            _ if self.close_reason().is_some() => {
                self.on_packet_while_closing();
                return true;
            }
            Err(OpenError::Fatal(error)) => Err(error.into()),
            Ok((number, payload)) => {
                let id = PacketId(level, PathId::default(), number);
                self.trace
                    .record_received(context.now, id, packet.len(), &packet[payload.clone()]);
                self.handle_long_frames(context, level, number, &packet[payload])
            }
        };
        if let Err(error) = result {
            self.close(context, error);
        }
        true
    }

    /// Whether a datagram is from the `route` of this handshake; if so, it earns credit (RFC 9000 section 8.1).
    /// A long-header copy from a forged address is dropped unread, so the original is not a duplicate of it.
    pub(crate) fn record_handshake_datagram(
        &mut self,
        route: FourTuple,
        credited_length: usize,
    ) -> bool {
        let handshake = self
            .handshake
            .as_mut()
            .filter(|handshake| handshake.route() == route);
        handshake
            .map(|handshake| handshake.add_amplification_budget(credited_length))
            .is_some()
    }

    pub(crate) fn handshake_mut(&mut self) -> Option<&mut super::Handshake> {
        self.handshake
            .as_deref_mut()
            .filter(|_| matches!(self.phase, Phase::Handshaking))
    }

    fn handle_long_frames(
        &mut self,
        context: &mut EndpointContext,
        level: Level,
        number: u64,
        payload: &[u8],
    ) -> Result<(), ConnectionError> {
        let mut is_ack_eliciting = false;
        for frame in Frames::new(payload) {
            let frame = frame?;
            is_ack_eliciting |= frame.is_ack_eliciting();
            let (Some(handshake), Some(tls)) = (&mut self.handshake, &mut self.tls) else {
                break;
            };
            match frame {
                Frame::Padding | Frame::Ping => {}
                Frame::Ack(ack) if ack.path.is_none() => {
                    handshake.handle_ack(context.now, level, &ack)?
                }
                Frame::Crypto { offset, data } => {
                    let contiguous = handshake.receive_crypto(level, offset, data)?;
                    if !contiguous.is_empty() {
                        tls.session.read(level, &contiguous)?;
                        self.advance_tls(context)?;
                    }
                }
                Frame::Close {
                    code,
                    frame_type: frame_type @ Some(_),
                    reason,
                } => return Err(super::close::decode_close(code, frame_type, reason)),
                // RFC 9000 section 12.4, multipath section 4.
                _ => {
                    return Err(reject_frame(&frame, "is not allowed before 1-RTT").into());
                }
            }
        }
        if let Some(handshake) = &mut self.handshake {
            handshake.record_packet(context.now, level, number, is_ack_eliciting);
        }
        Ok(())
    }

    /// Takes the messages and keys that TLS has produced.
    pub(crate) fn advance_tls(
        &mut self,
        context: &mut EndpointContext,
    ) -> Result<(), TransportError> {
        let (Some(handshake), Some(tls)) = (&mut self.handshake, &mut self.tls) else {
            return Ok(());
        };
        for output in tls.session.drain_output() {
            match output {
                TlsOutput::Data(Level::Application, data) => tls.send.append(&data),
                TlsOutput::Data(level, data) => handshake.queue_crypto(level, &data),
                TlsOutput::HandshakeKeys(keys) => handshake.install_keys(keys),
                TlsOutput::ApplicationKeys(keys) => self.keys = Some(keys),
            }
        }
        if tls.session.is_handshaking() || !matches!(self.phase, Phase::Handshaking) {
            return Ok(());
        }
        let missing = || {
            ErrorCode::from_alert(rustls::AlertDescription::MissingExtension)
                .with_reason("no transport parameters")
        };
        let parameters = tls.session.peer_parameters()?.ok_or_else(missing)?;
        let (ids, route) = (*handshake.ids(), handshake.route());
        self.apply_parameters(context, &ids, &parameters)?;
        self.borrow_path_manager().add_first_path(route);
        self.phase = Phase::Authenticated;
        if context.side == Side::Client {
            self.attach_first_path(context);
        }
        Ok(())
    }

    fn apply_parameters(
        &mut self,
        context: &mut EndpointContext,
        ids: &HandshakeIds,
        parameters: &TransportParameters,
    ) -> Result<(), TransportError> {
        check_authenticated_ids(context.side, ids, parameters)?;
        let peer_max_path = parameters
            .initial_max_path_id
            .filter(|_| context.config.multipath);
        let peer_idle_timeout = (parameters.max_idle_timeout > 0)
            .then(|| Duration::from_millis(parameters.max_idle_timeout));
        let narrow = |value: u64| u16::try_from(value).unwrap_or(u16::MAX);
        self.peer = PeerSettings {
            fleet_extension: parameters.fleet_extension,
            overload_frame: parameters.overload_frame,
            ack_delay_exponent: parameters.ack_delay_exponent as u8,
            max_udp_payload: narrow(parameters.max_udp_payload_size),
            max_datagram_frame: parameters
                .max_datagram_frame_size
                .filter(|size| *size > 0)
                .map(narrow),
            idle_timeout: context
                .config
                .idle_timeout
                .min(peer_idle_timeout.unwrap_or(Duration::MAX)),
            ..PeerSettings::default()
        };
        let requests_addresses = parameters
            .address_discovery
            .is_some_and(|role| role != PROVIDES_ADDRESSES);
        self.address_reporter =
            AddressReporter::new(context.side == Side::Server && requests_addresses);
        self.ack_frequency = AckFrequency::new(parameters);
        self.paths
            .set_migration_allowed(!parameters.disable_active_migration);
        self.streams.set_peer_limits(parameters);
        self.ids
            .set_peer_limit(parameters.active_connection_id_limit);
        if let Some(peer_max) = peer_max_path {
            self.ids.enable_multipath(peer_max);
        }
        let first = RemoteId::new(0, ids.remote, parameters.stateless_reset_token);
        let preferred = parameters
            .preferred_address_id
            .map(|(id, token)| RemoteId::new(1, id, Some(token)));

        for id in [first].into_iter().chain(preferred) {
            self.ids.add_handshake_id(id, &mut self.control)?;
        }
        Ok(())
    }

    /// The peer's certificates, once TLS is complete and until the connection is established.
    pub(crate) fn get_authenticated_chain(&self) -> Option<&[CertificateDer<'static>]> {
        let tls = self
            .tls
            .as_ref()
            .filter(|_| matches!(self.phase, Phase::Authenticated))?;
        Some(tls.session.peer_certificates().unwrap_or_default())
    }

    /// The time that the peer has confirmed in its handshake, while the TLS session is kept.
    pub(crate) fn find_confirmed_time(&self) -> Option<u64> {
        self.tls.as_ref()?.session.find_confirmed_time()
    }

    /// Puts path 0 on its link, which the handshake has validated and measured.
    fn attach_first_path(&mut self, context: &mut EndpointContext) {
        if let Some(handshake) = &self.handshake {
            let (route, rtt) = (handshake.route(), handshake.rtt());
            let sample = rtt.has_sample().then(|| rtt.min());
            self.borrow_path_manager()
                .attach_first_path(context, route, sample);
        }
    }

    pub(super) fn handle_handshake_done(&mut self, context: &mut EndpointContext) {
        if matches!(self.phase, Phase::Authenticated) {
            self.peer.has_confirmed = true;
            context
                .endpoint_events
                .push_back((self.handle, EndpointEvent::Confirmed));
        }
    }

    /// Completes the connection once the endpoint has registered it with its peer.
    pub(crate) fn establish(&mut self, context: &mut EndpointContext, identity: Arc<PeerIdentity>) {
        if context.side == Side::Server {
            self.attach_first_path(context);
            self.control.push(Control::HandshakeDone);
            self.control.push(Control::NewToken);
            self.control.push(Control::ObservedAddress);
            self.ids
                .set_handshake_id_foreign(self.registration.foreign_id.is_some());
        }
        if self.peer.fleet_extension {
            self.control.push(Control::Instance);
            self.is_instance_unacknowledged = true;
        }
        if self.ack_frequency.is_supported() {
            self.control.push(Control::AckFrequency);
        }
        self.ids.issue_ids(&mut self.control);
        if let Some(tls) = &mut self.tls {
            tls.expiry = context.now + TICKET_WAIT;
        }
        self.identity = Some(identity);
        self.release_handshake_flight(context, true);
        self.handshake = None;
        self.phase = Phase::Established;
        self.timers.on_packet_received(context.now);
        self.paths.request_update();
        self.drop_finished_tls(context);
        context.stats.handshakes += 1;
        // Our clients race handshakes, and send INSTANCE only on the winner.
        self.registration.is_tentative = context.side == Side::Server && self.peer.fleet_extension;
        if !self.registration.is_tentative {
            self.emit_established_events(context);
        }
    }

    /// Server: closes instead of establishing. The handshake is confirmed by now, so the close goes
    /// in a 1-RTT packet (RFC 9000 section 10.2.3).
    pub(crate) fn refuse(&mut self, context: &mut EndpointContext, reason: String) {
        self.attach_first_path(context);
        self.close(
            context,
            ErrorCode::CONNECTION_REFUSED.with_reason(reason).into(),
        );
    }

    /// Client: the connection's gateway has become the primary.
    pub(crate) fn leave_standby(&mut self) {
        self.registration.is_standby = false;
        self.queue_control(Control::Instance);
    }

    /// Whether both ends know each other's instance, if the peer has any.
    pub(crate) fn has_exchanged_instances(&self) -> bool {
        !self.peer.fleet_extension
            || (self.registration.is_instance_named && !self.is_instance_unacknowledged)
    }

    /// Client: asks the application to replace a connection that should move, once it may.
    pub(crate) fn report_pending_move(&mut self, context: &mut EndpointContext) {
        if self.registration.should_move && self.registration.is_movable && self.is_established() {
            self.report_draining(context);
        }
    }

    /// The peer's identity, until the connection closes.
    pub(crate) fn get_open_identity(&self) -> Option<&Arc<PeerIdentity>> {
        self.identity.as_ref().filter(|_| self.is_established())
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.peer.is_draining
    }

    pub(crate) fn default_class(&self) -> crate::Class {
        self.streams.default_class()
    }

    /// Client: makes a connection that the endpoint has opened for itself the result of `dial`.
    pub(crate) fn pass_to_application(
        &mut self,
        context: &mut EndpointContext,
        dial: crate::DialId,
    ) {
        self.registration.is_held = true;
        // The server accepts the connection once INSTANCE no longer calls it auxiliary.
        self.queue_control(Control::Instance);
        let connection = self.handle;
        context
            .events
            .push_back(Event::Connected { dial, connection });
        self.emit_established_events(context);
    }

    /// Client: asks the application to replace the connection.
    pub(crate) fn report_draining(&mut self, context: &mut EndpointContext) {
        if !std::mem::replace(&mut self.peer.is_draining, true) {
            self.borrow_events()
                .emit(context, crate::ConnectionEvent::Draining);
        }
    }

    /// Reports the established connection and its open paths to the application.
    pub(super) fn emit_established_events(&mut self, context: &mut EndpointContext) {
        if context.side == Side::Server {
            self.registration.is_tentative = false;
            self.registration.is_held = true;
            context.events.push_back(Event::Accepted(self.handle));
        }
        let events = EventSink::new(self.handle, self.registration.is_held, &mut self.trace);
        if self.peer.is_draining {
            events.queue(context, crate::ConnectionEvent::Draining);
        }
        for path in self
            .paths
            .iter()
            .filter(|path| path.state() == PathState::Open)
        {
            let event = PathEvent::Opened {
                path: path.id(),
                route: path.route(),
            };
            events.queue(context, crate::ConnectionEvent::Path(event));
        }
    }

    /// CRYPTO frames in 1-RTT packets carry session tickets.
    pub(super) fn handle_ticket_data(
        &mut self,
        context: &EndpointContext,
        offset: u64,
        data: &[u8],
    ) -> Result<(), TransportError> {
        if context.side == Side::Server {
            return Err(
                ErrorCode::from_alert(rustls::AlertDescription::UnexpectedMessage)
                    .with_reason("CRYPTO frame after the handshake"),
            );
        }
        let Some(tls) = &mut self.tls else {
            return Ok(());
        };
        let contiguous = reassemble_crypto(&mut tls.receive, offset, data)?;
        if contiguous.is_empty() {
            Ok(())
        } else {
            tls.session.read(Level::Application, &contiguous)
        }
    }

    /// A finished session holds over 5 KB, and key updates do not need it.
    pub(super) fn drop_finished_tls(&mut self, context: &EndpointContext) {
        let is_server = context.side == Side::Server && self.is_established();
        self.tls.take_if(|tls| {
            tls.expiry <= context.now || (is_server && tls.send.is_fully_acknowledged())
        });
    }
}

/// RFC 9000 section 7.3, multipath section 2.1.
fn check_authenticated_ids(
    side: Side,
    ids: &HandshakeIds,
    parameters: &TransportParameters,
) -> Result<(), TransportError> {
    let is_client = side == Side::Client;
    let checks = [
        (
            "initial_source_connection_id",
            parameters.initial_source_connection_id,
            Some(ids.remote),
        ),
        (
            "original_destination_connection_id",
            parameters.original_destination_connection_id,
            is_client.then_some(ids.original_destination),
        ),
        (
            "retry_source_connection_id",
            parameters.retry_source_connection_id,
            ids.retry_source.filter(|_| is_client),
        ),
    ];
    if let Some((name, actual, expected)) = checks
        .into_iter()
        .find(|(_, actual, expected)| actual != expected)
    {
        return Err(ErrorCode::TRANSPORT_PARAMETER_ERROR
            .with_reason(format!("{name} is {actual:?}, expected {expected:?}")));
    }
    if parameters.initial_max_path_id.is_some() && ids.remote.is_empty() {
        return Err(ErrorCode::PROTOCOL_VIOLATION
            .with_reason("initial_max_path_id with a zero-length connection ID"));
    }
    Ok(())
}
