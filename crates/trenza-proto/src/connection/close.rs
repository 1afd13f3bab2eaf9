//! Closing and draining (RFC 9000 section 10.2).

use std::time::Duration;

use tracing::debug;

use super::closing::{CloseFrame, Closing, Target, Targets};
use super::{Connection, Phase};
use crate::context::{EndpointContext, EndpointEvent};
use crate::link::BASE_MTU;
use crate::path::{Path, PathState};
use crate::wire::Frame;
use crate::{ConnectionError, ConnectionEvent, FourTuple, Instant, InterfaceId, Side, Transmit};

const MAX_CLOSING_PERIOD: Duration = Duration::from_secs(5);

impl Connection {
    /// Ends the connection with `error`, and tells the peer unless it knows or cannot be told.
    pub(crate) fn close(&mut self, context: &mut EndpointContext, error: ConnectionError) {
        let is_unconfirmed = self.handshake.is_some() && !matches!(self.phase, Phase::Handshaking);
        let frame = CloseFrame::for_error(&error, is_unconfirmed);
        self.enter_closed_phase(context, error, frame);
    }

    pub(crate) fn close_by_application(
        &mut self,
        context: &mut EndpointContext,
        code: u64,
        reason: &str,
    ) {
        let frame = CloseFrame::new(code, None, reason);
        self.enter_closed_phase(context, ConnectionError::LocallyClosed, Some(frame));
    }

    fn enter_closed_phase(
        &mut self,
        context: &mut EndpointContext,
        error: ConnectionError,
        frame: Option<CloseFrame>,
    ) {
        if self.close_reason().is_some() {
            return;
        }
        debug!(connection = self.handle.slot, side = ?context.side, %error, "connection closed");
        let deadline =
            context.now + (3 * self.get_largest_probe_timeout(context)).min(MAX_CLOSING_PERIOD);
        let targets = self.select_close_targets(context);
        self.release_handshake_flight(context, false);
        self.borrow_path_manager().close_paths(context);
        self.tls = None;
        self.flush_stream_events(context);
        self.borrow_events()
            .emit(context, ConnectionEvent::Closed(error.clone()));
        context
            .endpoint_events
            .push_back((self.handle, EndpointEvent::Closed));
        self.phase = Phase::Closed(Box::new(Closing::new(error, deadline, frame, targets)));
    }

    /// Every validated path, since any of them may have failed; a backup only if no other works.
    fn select_close_targets(&self, context: &EndpointContext) -> Targets {
        let has_regular = self
            .paths
            .iter()
            .any(|path| !path.policy().backup && path.get_working_link(&context.links).is_some());
        let paths = self.paths.iter().enumerate();
        let usable = paths.filter(|(_, path)| {
            path.state() == PathState::Open
                && path
                    .get_sending_link(&context.links)
                    .is_some_and(|link| !link.is_down())
                && !(has_regular && path.policy().backup)
        });
        let mut targets: Targets = usable.map(|(index, _)| Target::Path(index)).collect();
        // RFC 9000 section 10.2.3: a server that has a path has confirmed the handshake.
        let is_confirmed =
            self.peer.has_confirmed || (context.side == Side::Server && !targets.is_empty());
        if self.handshake.is_some() && !is_confirmed {
            targets.insert(0, Target::Handshake);
        }
        targets
    }

    /// Client: `interface` has a new address, from which its paths' IDs must not be used (RFC 9000 section 9.5).
    pub(crate) fn remove_close_targets(&mut self, interface: InterfaceId) {
        if let Phase::Closed(closing) = &mut self.phase {
            closing.retain_targets(|target| {
                let route = match target {
                    Target::Handshake => self.handshake.as_ref().map(|handshake| handshake.route()),
                    Target::Path(index) => self.paths.get(index).map(|path| path.route()),
                };
                route.is_some_and(|route| route.interface != interface)
            });
        }
    }

    pub(crate) fn repeat_close(&mut self, now: Instant) {
        if let Phase::Closed(closing) = &mut self.phase {
            closing.start_repeats(now);
        }
    }

    pub(super) fn on_packet_while_closing(&mut self) {
        if let Phase::Closed(closing) = &mut self.phase {
            closing.on_packet_received();
        }
    }

    pub(super) fn write_close(
        &mut self,
        context: &mut EndpointContext,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        loop {
            let Phase::Closed(closing) = &mut self.phase else {
                return None;
            };
            let (target, close) = closing.poll_frame()?;
            if let Some((route, length @ 1..)) =
                self.write_close_to(context, target, &close.as_frame(), buffer)
            {
                return Some(Transmit::from_datagram(route, length));
            }
        }
    }

    fn write_close_to(
        &mut self,
        context: &mut EndpointContext,
        target: Target,
        frame: &Frame<'_>,
        buffer: &mut [u8],
    ) -> Option<(FourTuple, usize)> {
        match target {
            Target::Handshake => {
                let handshake = self.handshake.as_mut()?;
                Some((
                    handshake.route(),
                    handshake.write_datagram(context.now, buffer, Some(frame), &mut self.trace),
                ))
            }
            Target::Path(index) => {
                let route = self.paths.get(index)?.route();
                let packet = self.write_packet(
                    context,
                    index,
                    None,
                    &mut buffer[..BASE_MTU.into()],
                    |_, _, packet| {
                        packet.writer.put_frame(frame);
                    },
                );
                Some((route, packet?.length))
            }
        }
    }

    /// Server: lets a client that has forgotten the connection reset it on every path.
    pub(crate) fn take_ids_with_reset_tokens(&mut self, context: &mut EndpointContext) {
        for index in 0..self.paths.len() {
            if let Some(mut validator) = self.borrow_path_validator(index) {
                validator.take_id_with_reset_token(context);
            }
        }
    }

    /// A stateless reset from `source` ends the connection, or its closing period's sending.
    pub(crate) fn handle_stateless_reset(
        &mut self,
        context: &mut EndpointContext,
        source: FourTuple,
    ) {
        let is_source = |route: FourTuple| route.remote == source.remote;
        if self.paths.iter().flat_map(Path::list_routes).any(is_source) {
            self.close(context, ConnectionError::StatelessReset);
            if let Phase::Closed(closing) = &mut self.phase {
                closing.stop_sending();
            }
        }
    }

    /// Drops everything but what the application may still read. A failed handshake stays, since
    /// the server finds its entry by it and then drops the whole connection.
    pub(crate) fn finish_closing(&mut self, context: &mut EndpointContext) {
        self.borrow_path_manager().remove_paths(context);
        self.keys = None;
        if let Phase::Closed(closing) = &mut self.phase {
            closing.set_deadline(Instant::NEVER);
            closing.stop_sending();
        }
    }

    /// Closes with the longest closing period. The panic hook may have run for longer than the usual
    /// period, which would then end before CONNECTION_CLOSE is sent.
    pub(super) fn close_after_panic(
        &mut self,
        context: &mut EndpointContext,
        error: ConnectionError,
    ) {
        self.close(context, error);
        if let Phase::Closed(closing) = &mut self.phase {
            closing.set_deadline(context.now + MAX_CLOSING_PERIOD);
        }
    }

    /// Makes the connection drained at once, without reading its paths, streams or trace.
    pub(super) fn skip_closing_period(
        &mut self,
        context: &mut EndpointContext,
        error: ConnectionError,
    ) {
        if self.close_reason().is_none() {
            self.borrow_events()
                .queue(context, ConnectionEvent::Closed(error.clone()));
            context
                .endpoint_events
                .push_back((self.handle, EndpointEvent::Closed));
        }
        (self.tls, self.keys) = (None, None);
        let error = self.close_reason().cloned().unwrap_or(error);
        let closing = Closing::new(error, Instant::NEVER, None, Targets::new());
        self.phase = Phase::Closed(Box::new(closing));
    }

    pub(crate) fn is_drained(&self) -> bool {
        matches!(&self.phase, Phase::Closed(closing) if closing.deadline() == Instant::NEVER)
    }

    /// Whether the connection is open, or the peer has yet to be sent its close.
    pub(crate) fn is_active(&self) -> bool {
        !matches!(&self.phase, Phase::Closed(closing) if !closing.has_unsent_close() && closing.next_repeat_time() == Instant::NEVER)
    }
}
