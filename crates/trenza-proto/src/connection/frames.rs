//! Dispatch of the frames of 1-RTT packets.

use std::net::SocketAddr;
use std::time::Duration;

use super::close::decode_close;
use super::memory::MEMORY_UNIT;
use super::receive::Arrival;
use super::{AUXILIARY_FLAG, Connection};
use crate::context::{EndpointContext, EndpointEvent};
use crate::path::{IdState, RemoteId};
use crate::stream::Accepted;
use crate::wire::{Frame, StreamFrame};
use crate::{ConnectionError, ConnectionEvent, ErrorCode, PathId, Side, StreamId, TransportError};

pub(super) fn reject_frame(frame: &Frame<'_>, reason: &str) -> TransportError {
    let frame_type = frame.frame_type();
    TransportError {
        frame_type,
        ..report_violation(format!("frame type {frame_type:#x} {reason}"))
    }
}

fn report_violation(reason: String) -> TransportError {
    ErrorCode::PROTOCOL_VIOLATION.with_reason(reason)
}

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
        }
        match frame {
            Frame::Padding | Frame::Ping => {}
            Frame::Stream(frame) => {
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
                if let Some(link) = self.paths[arrival.path_index]
                    .link_id()
                    .filter(|_| arrival.requests_immediate_ack && context.side == Side::Client)
                {
                    // The stream may be stalled, so the link is verified now to detect a NAT rebinding
                    // within the recovery bound.
                    context.links[link].health.start_verification(context.now);
                    context.links.mark_ready(link);
                }
                match (frame, accepted) {
                    (StreamFrame::Data { id, .. }, Accepted::Stale) => self.report_progress(id),
                    (StreamFrame::Data { id, .. }, Accepted::Duplicate)
                        if arrival.requests_immediate_ack =>
                    {
                        self.report_progress(id)
                    }
                    _ => {}
                }
            }
            Frame::Ack(ack) => {
                self.handle_ack(context, arrival.route, &ack, arrival.receive_time.take())?;
                if let (Side::Client, Some(link)) =
                    (context.side, self.paths[arrival.path_index].link_id())
                {
                    super::mirror::refresh_backup_mappings(context, link);
                }
            }
            Frame::ReceiveTime(time) => arrival.receive_time = Some(time),
            Frame::ImmediateAck => {
                let path = &mut self.paths[arrival.path_index];
                path.received.request_ack(context.now);
                path.is_ack_pinned = true;
                arrival.requests_immediate_ack = true;
            }
            Frame::Datagram(data) => {
                let mut limit = context.config.datagram_buffer;
                if self.streams.has_memory_pressure() {
                    limit = limit.min(MEMORY_UNIT as usize);
                }
                if self.datagrams.on_received(data, limit) {
                    self.emit_event(context, ConnectionEvent::DatagramReceived);
                }
            }
            Frame::Crypto { offset, data } => self.handle_ticket_data(context, offset, data)?,
            Frame::HandshakeDone => self.handle_handshake_done(context),
            Frame::Close {
                code,
                frame_type,
                reason,
            } => return Err(decode_close(code, frame_type, reason)),
            Frame::PathChallenge(data) => self.queue_response(context, arrival, data),
            Frame::PathResponse(data) => self.handle_response(context, data),
            Frame::ObservedAddress { sequence, address } => {
                self.handle_observation(context, arrival, sequence, address)
            }
            Frame::AckFrequency {
                sequence,
                threshold,
                max_delay_us,
                reordering,
            } => {
                self.handle_ack_frequency(
                    sequence,
                    threshold,
                    Duration::from_micros(max_delay_us),
                    reordering,
                )?;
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
            Frame::Drain => {
                context
                    .endpoint_events
                    .push_back((self.handle, EndpointEvent::Draining));
                self.report_draining(context);
            }
            _ => self.handle_path_frame(context, frame)?,
        }
        Ok(())
    }

    /// The peer resends bytes of stream `id` that have arrived, so it has missed acknowledgments.
    fn report_progress(&mut self, id: StreamId) {
        if self.peer.fleet_extension {
            self.streams.report_received_offset(id);
        }
        for path in &mut self.paths {
            path.received.rearm_repeats();
        }
    }

    fn check_frame_allowed(&self, side: Side, frame: &Frame<'_>) -> Result<(), TransportError> {
        let (is_negotiated, receiver) = match frame {
            Frame::Stream(StreamFrame::Received { .. })
            | Frame::ReceiveTime(_)
            | Frame::Instance(_) => (self.peer.fleet_extension, side),
            Frame::Stream(_) => return Ok(()),
            Frame::HandshakeDone | Frame::NewToken(_) | Frame::ObservedAddress { .. } => {
                (true, Side::Client)
            }
            Frame::Drain | Frame::Overload { .. } => (self.peer.fleet_extension, Side::Client),
            Frame::PathClasses { .. } => (
                self.peer.fleet_extension && self.peer.multipath,
                Side::Server,
            ),
            _ => (self.peer.multipath || !frame.is_multipath(), side),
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

    /// The frames about path IDs and connection IDs. One that names a released path ID is ignored.
    fn handle_path_frame(
        &mut self,
        context: &mut EndpointContext,
        frame: Frame<'_>,
    ) -> Result<(), TransportError> {
        let path = match frame {
            Frame::MaxPathId(limit) => return self.handle_max_path_id(limit),
            Frame::PathsBlocked(limit) => PathId(u32::try_from(limit).unwrap_or(u32::MAX)),
            Frame::NewConnectionId { path, .. } | Frame::RetireConnectionId { path, .. } => {
                path.unwrap_or_default()
            }
            Frame::PathAbandon { path, .. }
            | Frame::PathStatus { path, .. }
            | Frame::PathCidsBlocked { path, .. }
            | Frame::PathClasses { path, .. } => path,
            _ => return Ok(()),
        };
        let uses_empty_id = self
            .paths
            .first()
            .and_then(|path| path.remote_id)
            .is_some_and(|remote| remote.id.is_empty());
        let Some(slot) = self.ids.find_for_frame(path)? else {
            return Ok(());
        };
        match frame {
            Frame::PathAbandon { .. } => self.handle_abandon(context, path),
            _ if slot.is_abandoned() => {}
            Frame::NewConnectionId { .. } if uses_empty_id => {
                return Err(reject_frame(&frame, "follows a zero-length connection ID"));
            }
            Frame::NewConnectionId {
                sequence,
                retire_prior_to,
                id,
                token,
                ..
            } => {
                let remote = RemoteId::new(sequence, id, Some(token));
                slot.add_remote(remote, retire_prior_to, &mut self.control)?;
                self.needs_path_update = true;
                if let Some(index) = self.find_live_path(path) {
                    self.borrow_path_validator(index)
                        .refresh_remote_ids(context);
                }
            }
            Frame::RetireConnectionId { sequence, .. } => {
                slot.retire_issued(sequence, &mut self.control)?;
                self.needs_path_update |= slot.iter_pairs().next().is_some();
                self.ids.issue_ids(&mut self.control);
            }
            Frame::PathStatus {
                sequence, backup, ..
            } if sequence >= slot.next_status_sequence => {
                slot.next_status_sequence = sequence + 1;
                slot.is_peer_backup = backup;
                self.refresh_policy(context, path);
            }
            Frame::PathClasses { classes, .. } => {
                slot.peer_classes = classes;
                self.refresh_policy(context, path);
            }
            Frame::PathCidsBlocked { next_sequence, .. } if next_sequence > slot.next_issued() => {
                return Err(report_violation(format!(
                    "PATH_CIDS_BLOCKED expects sequence number {next_sequence}, but the next is {}",
                    slot.next_issued()
                )));
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_max_path_id(&mut self, limit: u64) -> Result<(), TransportError> {
        if self.ids.raise_peer_max(limit)? {
            self.needs_path_update = true;
            if self.is_established() {
                self.ids.issue_ids(&mut self.control);
            }
        }
        Ok(())
    }

    /// Multipath section 3.4.
    fn handle_abandon(&mut self, context: &mut EndpointContext, path: PathId) {
        let retention = 3 * self.get_largest_probe_timeout(context);
        if self.ids.get(path).is_some_and(|slot| !slot.is_abandoned()) {
            self.abandon_path(context, path, ErrorCode::NO_ERROR.0);
            self.timers.delay_path_opening(context.now);
        }
        if let Some(IdState::Abandoned { release_time, .. }) =
            self.ids.get_mut(path).map(|slot| &mut slot.state)
        {
            *release_time = (*release_time).min(context.now + retention);
        }
        self.timers.path_release = self.ids.next_release_time();
    }

    /// A changed address means that the NAT has rebound the link. The server learns the new address
    /// of each connection only from a packet of that connection, so all of them announce themselves.
    fn handle_observation(
        &mut self,
        context: &mut EndpointContext,
        arrival: &Arrival,
        sequence: u64,
        address: SocketAddr,
    ) {
        let path = &mut self.paths[arrival.path_index];
        let sequence = u32::try_from(sequence).unwrap_or(u32::MAX);
        let Some(link_id) = path.link_id().filter(|_| {
            path.route() == arrival.route && sequence >= path.next_observation_sequence
        }) else {
            return;
        };
        path.next_observation_sequence = sequence.saturating_add(1);
        let link = &mut context.links[link_id];
        if link.observed_address.record_report(address) {
            path.announcement.epoch = link.observed_address.epoch();
            context.links.mark_changed(link_id);
        }
    }
}
