//! Closing and draining (RFC 9000 section 10.2).

use std::time::Duration;

use smallvec::SmallVec;
use tracing::debug;

use super::{Connection, Phase};
use crate::context::{EndpointContext, EndpointEvent};
use crate::link::BASE_MTU;
use crate::path::{Path, PathState};
use crate::wire::Frame;
use crate::{
    ConnectionError, ConnectionEvent, ErrorCode, FourTuple, Instant, InterfaceId, Side, Transmit,
    TransportError,
};

/// Longer reason phrases are cut, in both directions.
const MAX_REASON_LENGTH: usize = 512;
const MAX_CLOSING_PERIOD: Duration = Duration::from_secs(5);

/// The contents of our CONNECTION_CLOSE frame.
struct CloseFrame {
    code: u64,
    /// `None` for the application's close.
    frame_type: Option<u64>,
    reason: String,
}

/// Where CONNECTION_CLOSE goes.
#[derive(Clone, Copy)]
enum Target {
    Handshake,
    Path(usize),
}

pub(super) struct Closing {
    pub(super) error: ConnectionError,
    /// The end of the closing or draining period; `NEVER` after it.
    pub(super) deadline: Instant,
    /// `None` while draining, when nothing is sent.
    frame: Option<CloseFrame>,
    /// Only validated addresses, so no amplification limit applies beyond the handshake's own.
    targets: SmallVec<[Target; 4]>,
    next_target: usize,
    received_count: u32,
}

impl Closing {
    pub(super) fn has_unsent_close(&self) -> bool {
        self.frame.is_some() && self.next_target < self.targets.len()
    }
}

pub(super) fn decode_close(code: u64, frame_type: Option<u64>, reason: &[u8]) -> ConnectionError {
    let reason =
        String::from_utf8_lossy(&reason[..reason.len().min(MAX_REASON_LENGTH)]).into_owned();
    match frame_type {
        Some(frame_type) => ConnectionError::PeerTransport(TransportError {
            frame_type,
            ..ErrorCode(code).with_reason(reason)
        }),
        None => ConnectionError::PeerApplication { code, reason },
    }
}

fn truncate_reason(reason: &str) -> String {
    reason[..reason.floor_char_boundary(MAX_REASON_LENGTH)].to_owned()
}

impl Connection {
    /// Ends the connection with `error`, and tells the peer unless it knows or cannot be told.
    pub(crate) fn close(&mut self, context: &mut EndpointContext, error: ConnectionError) {
        let frame = match &error {
            ConnectionError::Transport(error) => Some(CloseFrame {
                code: error.code.0,
                frame_type: Some(error.frame_type),
                reason: truncate_reason(&error.reason),
            }),
            ConnectionError::GatewayFailed | ConnectionError::ClientRestarted => Some(CloseFrame {
                code: ErrorCode::NO_VIABLE_PATH.0,
                frame_type: Some(0),
                reason: error.to_string(),
            }),
            // A server that has completed the handshake would otherwise keep the connection.
            ConnectionError::ConnectTimeout if matches!(self.phase, Phase::Authenticated) => {
                Some(CloseFrame {
                    code: ErrorCode::NO_ERROR.0,
                    frame_type: Some(0),
                    reason: error.to_string(),
                })
            }
            _ => None,
        };
        self.enter_closed_phase(context, error, frame);
    }

    pub(crate) fn close_by_application(
        &mut self,
        context: &mut EndpointContext,
        code: u64,
        reason: &str,
    ) {
        let frame = CloseFrame {
            code: code.min(crate::wire::MAX_VARINT),
            frame_type: None,
            reason: truncate_reason(reason),
        };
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
        // After a client restart, CONNECTION_CLOSE is sent only in response to a packet, because it
        // would delay the handshakes of the new process.
        let next_target = match error {
            ConnectionError::ClientRestarted => targets.len(),
            _ => 0,
        };
        self.tls = None;
        self.flush_stream_events(context);
        self.borrow_events()
            .emit(context, ConnectionEvent::Closed(error.clone()));
        context
            .endpoint_events
            .push_back((self.handle, EndpointEvent::Closed));
        self.phase = Phase::Closed(Box::new(Closing {
            error,
            deadline,
            frame,
            targets,
            next_target,
            received_count: 0,
        }));
    }

    /// Every validated path, since any of them may have failed; a backup only if no other works.
    fn select_close_targets(&self, context: &EndpointContext) -> SmallVec<[Target; 4]> {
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
        let mut targets: SmallVec<_> = usable.map(|(index, _)| Target::Path(index)).collect();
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
            closing.targets.retain(|target| {
                let route = match target {
                    Target::Handshake => self.handshake.as_ref().map(|handshake| handshake.route()),
                    Target::Path(index) => self.paths.get(*index).map(|path| path.route()),
                };
                route.is_some_and(|route| route.interface != interface)
            });
        }
    }

    /// Repeats the close, less often with each packet (RFC 9000 section 10.2.1).
    pub(super) fn on_packet_while_closing(&mut self) {
        if let Phase::Closed(closing) = &mut self.phase {
            closing.received_count = closing.received_count.saturating_add(1);
            if closing.received_count.is_power_of_two() {
                closing.next_target = 0;
            }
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
            let (close, target) = (
                closing.frame.as_ref()?,
                *closing.targets.get(closing.next_target)?,
            );
            closing.next_target += 1;
            let reason = close.reason.clone();
            let frame = match (target, close.frame_type) {
                // RFC 9000 section 10.2.3.
                (Target::Handshake, None) => Frame::Close {
                    code: ErrorCode::APPLICATION_ERROR.0,
                    frame_type: Some(0),
                    reason: &[],
                },
                _ => Frame::Close {
                    code: close.code,
                    frame_type: close.frame_type,
                    reason: reason.as_bytes(),
                },
            };
            if let Some((route, length @ 1..)) =
                self.write_close_to(context, target, &frame, buffer)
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
                closing.frame = None;
            }
        }
    }

    /// Drops everything but what the application may still read. A failed handshake stays, since
    /// the server finds its entry by it and then drops the whole connection.
    pub(crate) fn finish_closing(&mut self, context: &mut EndpointContext) {
        self.borrow_path_manager().remove_paths(context);
        self.keys = None;
        if let Phase::Closed(closing) = &mut self.phase {
            closing.deadline = Instant::NEVER;
            closing.frame = None;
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
            closing.deadline = context.now + MAX_CLOSING_PERIOD;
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
        self.phase = Phase::Closed(Box::new(Closing {
            error: self.close_reason().cloned().unwrap_or(error),
            deadline: Instant::NEVER,
            frame: None,
            targets: SmallVec::new(),
            next_target: 0,
            received_count: 0,
        }));
    }

    pub(crate) fn is_drained(&self) -> bool {
        matches!(&self.phase, Phase::Closed(closing) if closing.deadline == Instant::NEVER)
    }

    /// Whether the connection is open, or the peer has yet to be sent its close.
    pub(crate) fn is_active(&self) -> bool {
        !matches!(&self.phase, Phase::Closed(closing) if !closing.has_unsent_close())
    }
}
