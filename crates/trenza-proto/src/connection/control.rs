//! Building the frames that the [`ControlQueue`](crate::control::ControlQueue) names.

use super::packet::Packet;
use super::{AUXILIARY_FLAG, Connection, ConnectionRef};
use crate::connection_id::LocalId;
use crate::context::{EndpointContext, EndpointEvent};
use crate::control::Control;
use crate::path::IdState;
use crate::recovery::SentFrame;
use crate::wire::Frame;
use crate::{ConnectionEvent, Instant, PathId, Side};

impl ConnectionRef<'_> {
    /// Sends a PING until it is acknowledged, which [`ConnectionEvent::PingAcknowledged`] reports.
    pub fn send_ping(&mut self, token: u32) {
        self.connection
            .control
            .push(Control::ApplicationPing(token));
    }
}

impl Connection {
    pub(crate) fn queue_control(&mut self, control: Control) {
        if !matches!(control, Control::Drain | Control::Instance) || self.peer.fleet_extension {
            self.control.push(control);
        }
    }

    pub(super) fn has_control_frames(&self) -> bool {
        self.has_connection_control() || self.streams.has_control_frames()
    }

    /// Whether frames that concern no stream are unsent.
    pub(super) fn has_connection_control(&self) -> bool {
        !self.control.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.send.has_pending())
    }

    /// Client: a probe brings the IDs that its answer may need (RFC 9000 section 8.2).
    pub(super) fn write_issued_ids(
        &mut self,
        context: &mut EndpointContext,
        path: PathId,
        packet: &mut Packet<'_>,
    ) {
        let slot = self.ids.get(path).into_iter();
        for sequence in Vec::from_iter(slot.flat_map(|slot| slot.iter_issued())) {
            self.write_control_frame(context, Control::NewId { path, sequence }, packet);
        }
    }

    pub(super) fn write_stream_controls(&mut self, max_count: usize, packet: &mut Packet<'_>) {
        self.streams
            .write_control_frames(&mut packet.writer, max_count, |frame| {
                packet.frames.push(SentFrame::Stream(frame))
            });
    }

    pub(super) fn write_control_frames(
        &mut self,
        context: &mut EndpointContext,
        packet: &mut Packet<'_>,
    ) {
        self.write_stream_controls(usize::MAX, packet);
        while let Some(control) = self.control.front() {
            if !self.write_control_frame(context, control, packet) {
                return;
            }
            self.control.pop_front();
        }
        self.control.shrink_to_fit();
        if let Some(tls) = &mut self.tls
            && let Some(range) =
                crate::handshake::write_crypto_frame(&mut tls.send, &mut packet.writer)
        {
            packet.frames.push(SentFrame::Crypto {
                offset: range.start,
                length: (range.end - range.start) as u16,
            });
        }
    }

    /// Adds INSTANCE until it is acknowledged. The peer needs it with the first stream data to detect a
    /// restart of this process.
    pub(super) fn write_pending_instance(
        &mut self,
        context: &mut EndpointContext,
        packet: &mut Packet<'_>,
    ) {
        if self.is_instance_unacknowledged
            && self.write_control_frame(context, Control::Instance, packet)
        {
            self.control.remove(Control::Instance);
        }
    }

    /// Returns false if the frame is still needed and does not fit.
    pub(super) fn write_control_frame(
        &mut self,
        context: &mut EndpointContext,
        control: Control,
        packet: &mut Packet<'_>,
    ) -> bool {
        if control == Control::ObservedAddress {
            let path = self
                .find_control_path(context)
                .map(|index| &self.paths[index]);
            let is_written = path
                .map(|path| path.route())
                .is_some_and(|route| self.write_observation(context, route, packet));
            packet
                .frames
                .extend(is_written.then_some(SentFrame::Control(control)));
            return is_written || !self.peer.requests_observed_address;
        }
        let token = match control {
            // The client stores a token for the interface on which it arrives.
            Control::NewToken => self.find_control_path(context).and_then(|index| {
                context.issue_address_token(self.paths[index].route().remote.ip())
            }),
            _ => None,
        };
        let Some(frame) = token
            .as_deref()
            .map(Frame::NewToken)
            .or_else(|| self.build_control_frame(context, control))
        else {
            return true;
        };
        let fits = packet.writer.put_frame(&frame);
        if fits {
            packet.frames.push(SentFrame::Control(control));
            context.stats.connection_id_frames += u64::from(matches!(
                control,
                Control::NewId { .. } | Control::RetireId { .. }
            ));
        }
        fits
    }

    fn build_control_frame(
        &self,
        context: &EndpointContext,
        control: Control,
    ) -> Option<Frame<'static>> {
        Some(match control {
            Control::Ping | Control::LivenessCheck | Control::ApplicationPing(_) => Frame::Ping,
            Control::HandshakeDone => Frame::HandshakeDone,
            Control::NewToken | Control::ObservedAddress => return None,
            Control::AckFrequency => self.build_ack_frequency(),
            Control::NewId { path, sequence } => {
                self.ids.get(path).filter(|slot| slot.is_issued(sequence))?;
                let id = context.codec.encode(LocalId {
                    handle: self.handle,
                    path,
                    sequence: sequence.into(),
                });
                let retire_prior_to = self.ids.get_retire_prior_to(path);
                // The handshake's ID was issued by its packet header, and may name another worker.
                (path.0 > 0 || sequence > 0).then(|| Frame::NewConnectionId {
                    path: self.encode_path_id(path),
                    sequence: sequence.into(),
                    retire_prior_to: retire_prior_to.into(),
                    id,
                    token: context.codec.derive_reset_token(&id),
                })?
            }
            Control::RetireId { path, sequence } => {
                self.ids
                    .get(path)
                    .filter(|slot| slot.is_retiring(sequence))?;
                Frame::RetireConnectionId {
                    path: self.encode_path_id(path),
                    sequence,
                }
            }
            Control::Abandon(path) => match self.ids.get(path)?.state {
                IdState::Abandoned {
                    code,
                    is_acknowledged: false,
                    ..
                } => Frame::PathAbandon { path, code },
                _ => return None,
            },
            Control::MaxPathId => Frame::MaxPathId(self.ids.local_max().into()),
            Control::PathsBlocked(limit) => {
                (limit == self.ids.peer_max()).then_some(Frame::PathsBlocked(limit.into()))?
            }
            Control::IdsBlocked(path) => {
                let slot = self
                    .ids
                    .get(path)
                    .filter(|slot| !slot.has_spare_remote() && !slot.is_abandoned())?;
                self.peer.multipath.then_some(Frame::PathCidsBlocked {
                    path,
                    next_sequence: slot.next_remote(),
                })?
            }
            Control::Instance => {
                let peer = &context.links.peers[self.registration.peer?.0];
                let instance = context.instance.wrapping_add(peer.abandonment_count << 1);
                Frame::Instance(match self.registration.is_in_service() {
                    true => instance & !AUXILIARY_FLAG,
                    false => instance | AUXILIARY_FLAG,
                })
            }
            Control::Drain => Frame::Drain,
        })
    }

    pub(super) fn on_control_acknowledged(
        &mut self,
        context: &mut EndpointContext,
        control: Control,
    ) {
        match control {
            Control::LivenessCheck => self.timers.restart_verdict = Instant::NEVER,
            Control::ApplicationPing(token) => {
                self.emit_event(context, ConnectionEvent::PingAcknowledged(token))
            }
            Control::Instance if std::mem::take(&mut self.is_instance_unacknowledged) => context
                .endpoint_events
                .push_back((self.handle, EndpointEvent::InstanceAcknowledged)),
            _ => {}
        }
        if !matches!(control, Control::MaxPathId | Control::AckFrequency) {
            // A copy may have been queued when the packet was overdue.
            self.control.remove(control);
        }
        let (Control::NewId { path, .. } | Control::RetireId { path, .. } | Control::Abandon(path)) =
            control
        else {
            return;
        };
        let Some(slot) = self.ids.get_mut(path) else {
            return;
        };
        match (control, &mut slot.state) {
            (Control::NewId { .. }, _) => slot.is_issue_acknowledged = true,
            (Control::RetireId { sequence, .. }, _) => slot.on_retirement_acknowledged(sequence),
            (
                _,
                IdState::Abandoned {
                    is_acknowledged, ..
                },
            ) => *is_acknowledged = true,
            _ => {}
        }
        self.timers.path_release = self.ids.next_release_time();
    }

    /// Writes what the server needs before it can use a path. It goes on that path, because every
    /// other one may have failed.
    pub(super) fn write_announcement(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        let path = &mut self.paths[index];
        if context.side == Side::Server || !path.announcement.is_unacknowledged() {
            return;
        }
        let (id, epoch, sequence) = (
            path.id(),
            path.announcement.epoch,
            path.announcement.status_sequence,
        );
        path.announcement.unsent_count = path.announcement.unsent_count.saturating_sub(1);
        packet.writer.put_frame(&Frame::Ping);
        packet.frames.push(SentFrame::Announcement(epoch));
        if let Some(link) = path
            .link_id()
            .filter(|_| sequence > 0 && self.peer.multipath)
        {
            let policy = context.links[link].policy();
            packet.writer.put_frame(&Frame::PathStatus {
                path: id,
                sequence: sequence.into(),
                backup: policy.backup,
            });
            if self.peer.fleet_extension {
                packet.writer.put_frame(&Frame::PathClasses {
                    path: id,
                    classes: policy.classes,
                });
            }
        }
        self.write_missing_id(context, id, packet);
    }

    /// Writes one of our connection IDs for `path` unless the peer is known to have one.
    pub(super) fn write_missing_id(
        &mut self,
        context: &mut EndpointContext,
        path: PathId,
        packet: &mut Packet<'_>,
    ) {
        let slot = self
            .ids
            .get(path)
            .filter(|slot| !slot.is_issue_acknowledged);
        if let Some(sequence) = slot.and_then(|slot| slot.iter_issued().next()) {
            self.write_control_frame(context, Control::NewId { path, sequence }, packet);
        }
    }
}
