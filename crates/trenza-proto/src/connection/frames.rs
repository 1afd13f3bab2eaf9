//! Dispatch of the frames of 1-RTT packets.

use std::time::Duration;

use super::closing::decode_close;
use super::memory::MEMORY_UNIT;
use super::receive::Arrival;
use super::{AUXILIARY_FLAG, Connection, UpdateScope};
use crate::context::{EndpointContext, EndpointEvent};
use crate::path::Path;
use crate::scheduler::refresh_backup_mappings;
use crate::stream::Accepted;
use crate::wire::{Frame, StreamFrame, reject_frame};
use crate::{ConnectionError, ConnectionEvent, Side, StreamId, TransportError};

impl Connection {
    pub(super) fn handle_frame(
        &mut self,
        context: &mut EndpointContext,
        arrival: &mut Arrival,
        frame: Frame<'_>,
    ) -> Result<(), ConnectionError> {
        self.check_frame_allowed(context.side, &frame)?;
        if self.registration.is_tentative && matches!(frame, Frame::Stream(_) | Frame::Datagram(_))
        {
            self.emit_established_events(context);
            arrival.scope = UpdateScope::Connection;
        }
        // Any frame needs a whole update, unless its handler restores the scope.
        let previous_scope = std::mem::replace(&mut arrival.scope, UpdateScope::Connection);
        match frame {
            Frame::Padding => arrival.scope = previous_scope,
            Frame::Ping => {}
            Frame::Stream(frame) => {
                self.handle_stream_frame(context, arrival, frame)?;
                if matches!(frame, StreamFrame::Data { .. }) {
                    arrival.scope = previous_scope;
                }
                // The stream's end replaces the acknowledgment of STOP_SENDING.
                if self.queue_reset_answers() {
                    arrival.scope = UpdateScope::Connection;
                }
            }
            Frame::Ack(ack) if self.is_repeated_ack(context, &ack) => {
                (arrival.scope, arrival.receive_time) = (previous_scope, None);
            }
            Frame::Ack(ack) => {
                self.handle_ack(context, arrival.route, &ack, arrival.receive_time.take())?;
                if context.side == Side::Client
                    && let Some(link) = self.paths.get(arrival.path_index).and_then(Path::link_id)
                {
                    refresh_backup_mappings(context, link);
                }
            }
            Frame::ReceiveTime(time) => {
                (arrival.scope, arrival.receive_time) = (previous_scope, Some(time))
            }
            Frame::ImmediateAck => {
                if let Some(path) = self.paths.get_mut(arrival.path_index) {
                    path.request_pinned_ack(context.now);
                }
                arrival.requests_immediate_ack = true;
            }
            Frame::Datagram(data) => {
                let mut limit = context.config.datagram_buffer;
                if self.streams.has_memory_pressure() {
                    limit = limit.min(MEMORY_UNIT as usize);
                }
                if self.datagrams.on_received(data, limit) {
                    self.borrow_events()
                        .emit(context, ConnectionEvent::DatagramReceived);
                }
            }
            Frame::Crypto { offset, data } => self.handle_ticket_data(context, offset, data)?,
            Frame::HandshakeDone => self.handle_handshake_done(context),
            Frame::Close {
                code,
                frame_type,
                reason,
            } => return Err(decode_close(code, frame_type, reason)),
            Frame::PathChallenge(data) => {
                if let Some(mut validator) = self.borrow_path_validator(arrival.path_index) {
                    validator.queue_response(context, arrival.route, data, arrival.packet_length);
                }
            }
            Frame::PathResponse(data) => self.borrow_path_manager().handle_response(context, data),
            Frame::ObservedAddress { sequence, address } => {
                if let Some(path) = self.paths.get_mut(arrival.path_index) {
                    path.handle_observed_address(
                        &mut context.links,
                        arrival.route,
                        sequence,
                        address,
                    );
                }
            }
            Frame::AckFrequency {
                sequence,
                threshold,
                max_delay_us,
                reordering,
            } => {
                let max_delay = Duration::from_micros(max_delay_us);
                if self.ack_frequency.handle_frame(
                    sequence,
                    threshold,
                    max_delay,
                    reordering,
                    &mut self.control,
                )? {
                    self.borrow_acknowledger().leave_groups();
                }
            }
            Frame::NewToken(token) => context.endpoint_events.push_back((
                self.handle,
                EndpointEvent::Token(arrival.route.interface, token.to_vec()),
            )),
            Frame::Instance(instance) => {
                let (registration, is_auxiliary) =
                    (&mut self.registration, instance & AUXILIARY_FLAG != 0);
                if context.side == Side::Server {
                    // A connection never returns to standby, so a delayed frame changes nothing.
                    registration.is_standby =
                        is_auxiliary && (registration.is_tentative || registration.is_standby);
                }
                if registration.is_tentative && !is_auxiliary {
                    self.emit_established_events(context);
                }
                context.endpoint_events.push_back((
                    self.handle,
                    EndpointEvent::Instance(instance & !AUXILIARY_FLAG),
                ));
            }
            Frame::Overload {
                queue_delay_ms,
                bulk_rate,
            } => self.handle_overload(context, Duration::from_millis(queue_delay_ms), bulk_rate),
            Frame::ResetCheck(token) => self.handle_reset_check(context, arrival.path_index, token),
            Frame::ResetCheckDone(token) => self
                .borrow_events()
                .emit(context, ConnectionEvent::PingAcknowledged(token)),
            Frame::Drain => {
                context
                    .endpoint_events
                    .push_back((self.handle, EndpointEvent::Draining));
                self.report_draining(context);
            }
            Frame::MaxPathId(limit) => {
                if self.ids.raise_peer_max(limit)? {
                    self.paths.request_update();
                    if self.is_established() {
                        // Another implementation's maximum says nothing about its links.
                        if context.side == Side::Server && self.peer.fleet_extension {
                            self.ids.follow_peer_max(&mut self.control);
                        }
                        self.ids.issue_ids(&mut self.control);
                    }
                }
            }
            _ => self
                .borrow_path_manager()
                .handle_frame(context, arrival.route, frame)?,
        }
        Ok(())
    }

    fn handle_stream_frame(
        &mut self,
        context: &mut EndpointContext,
        arrival: &mut Arrival,
        frame: StreamFrame<'_>,
    ) -> Result<(), TransportError> {
        if let StreamFrame::Received { id, offset } = frame
            && self
                .streams
                .acknowledged_offset(id)
                .is_some_and(|known| known < offset)
        {
            // The latest stall probe has missed the bytes that the reader waits for.
            self.stall_detector.restart_attempts(context.now);
        }
        let accepted = self.streams.handle_frame(frame)?;
        arrival.is_stored &= accepted != Accepted::No;
        if arrival.requests_immediate_ack
            && context.side == Side::Client
            && let Some(link) = self.paths.get(arrival.path_index).and_then(Path::link_id)
        {
            // The stream may be stalled, so the link is verified now to detect a NAT rebinding within the
            // recovery bound.
            context.links.modify(link, |link| {
                link.health.start_long_verification(context.now)
            });
        }
        if let StreamFrame::Data { id, .. } = frame
            && (accepted == Accepted::Stale
                || accepted == Accepted::Duplicate && arrival.requests_immediate_ack)
        {
            self.report_progress(id);
        }
        Ok(())
    }

    /// The peer resends bytes of stream `id` that have arrived, so it has missed acknowledgments.
    fn report_progress(&mut self, id: StreamId) {
        if self.peer.fleet_extension {
            self.streams.report_received_offset(id);
        }
        for path in self.paths.iter_mut() {
            path.received.rearm_repeats();
        }
    }

    fn check_frame_allowed(&self, side: Side, frame: &Frame<'_>) -> Result<(), TransportError> {
        let (is_negotiated, receiver) = match frame {
            Frame::Stream(StreamFrame::Received { .. })
            | Frame::ReceiveTime(_)
            | Frame::Instance(_) => (self.peer.fleet_extension, side),
            Frame::Stream(_) => return Ok(()),
            Frame::ResetCheck(_) | Frame::ResetCheckDone(_) => (self.peer.reset_check, side),
            Frame::HandshakeDone | Frame::NewToken(_) | Frame::ObservedAddress { .. } => {
                (true, Side::Client)
            }
            Frame::Drain | Frame::Overload { .. } => (self.peer.fleet_extension, Side::Client),
            Frame::PathClasses { .. } => (
                self.peer.fleet_extension && self.ids.is_multipath(),
                Side::Server,
            ),
            _ => (self.ids.is_multipath() || !frame.is_multipath(), side),
        };
        match (is_negotiated, receiver == side) {
            (true, true) => Ok(()),
            (false, _) => Err(reject_frame(
                frame,
                "belongs to an extension that was not negotiated",
            )),
            (true, false) => Err(reject_frame(frame, "may not be sent by this side")),
        }
    }
}
