//! From a completed TLS handshake to an established connection with its first path.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;

use super::{Connection, Phase};
use crate::context::{EndpointContext, EndpointEvent};
use crate::control::Control;
use crate::event_sink::EventSink;
use crate::path::PathState;
use crate::{ErrorCode, Event, PathEvent, PeerIdentity, Side};

/// How long a client keeps its TLS session for the server's tickets.
const TICKET_WAIT: Duration = Duration::from_secs(5);
/// With a longer RTT, a failover has no time to repair a loss of the last flight.
const MAX_REPAIR_RTT: Duration = Duration::from_millis(150);

impl Connection {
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

    /// The peer's transport parameters, while the TLS session is kept.
    pub(crate) fn find_peer_parameters(&self) -> Option<crate::wire::TransportParameters> {
        self.tls.as_ref()?.session.peer_parameters().ok()?
    }

    /// Puts path 0 on its link, which the handshake has validated and measured.
    pub(super) fn attach_first_path(&mut self, context: &mut EndpointContext) {
        if let Some(handshake) = &self.handshake {
            let (route, rtt) = (handshake.route(), handshake.rtt());
            let sample = rtt.has_sample().then(|| rtt.min());
            self.borrow_path_manager()
                .attach_first_path(context, route, sample);
        }
    }

    /// Client: whether HANDSHAKE_DONE has arrived (RFC 9001 section 4.1.2).
    pub(crate) fn is_confirmed(&self) -> bool {
        self.peer.has_confirmed
    }

    /// Client: makes up for one lost packet of the last flight, which data is about to follow.
    pub(crate) fn repeat_last_flight(&mut self) {
        if let Some(handshake) = &mut self.handshake
            && handshake.rtt().smoothed() > MAX_REPAIR_RTT
        {
            handshake.request_flight_copy();
        }
    }

    pub(super) fn handle_handshake_done(&mut self, context: &mut EndpointContext) {
        match self.phase {
            Phase::Authenticated => {
                self.peer.has_confirmed = true;
                (context.endpoint_events).push_back((self.handle, EndpointEvent::Confirmed));
            }
            Phase::Established if !self.peer.has_confirmed => {
                self.peer.has_confirmed = true;
                self.drop_handshake(context);
            }
            _ => {}
        }
    }

    /// Until then, the connection has only the handshake's path (RFC 9000 section 9).
    fn drop_handshake(&mut self, context: &mut EndpointContext) {
        self.release_handshake_flight(context, true);
        self.handshake = None;
        self.paths.request_update();
    }

    /// Completes the connection once the endpoint has registered it with its peer.
    pub(crate) fn establish(&mut self, context: &mut EndpointContext, identity: Arc<PeerIdentity>) {
        if context.side == Side::Server {
            self.attach_first_path(context);
            self.control.push(Control::HandshakeDone);
            self.control.push(Control::NewToken);
            self.control.push(Control::ObservedAddress);
            let registration = &self.registration;
            let has_other_socket =
                registration.foreign_id.is_some() || registration.uses_feed_queue;
            self.ids.set_handshake_id_foreign(has_other_socket);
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
        if context.side == Side::Server || self.is_confirmed() {
            self.drop_handshake(context);
        }
        self.phase = Phase::Established;
        self.liveness.on_packet_received(context.now);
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

    /// A finished session holds over 5 KB, and key updates do not need it.
    pub(super) fn drop_finished_tls(&mut self, context: &EndpointContext) {
        let is_server = context.side == Side::Server && self.is_established();
        self.tls.take_if(|tls| {
            tls.expiry <= context.now || (is_server && tls.send.is_fully_acknowledged())
        });
    }
}
