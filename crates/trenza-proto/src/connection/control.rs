//! Building the frames that the [`ControlQueue`](crate::control::ControlQueue) names.

use std::net::SocketAddr;

use super::{AUXILIARY_FLAG, Connection, ConnectionRef};
use crate::context::{EndpointContext, EndpointEvent};
use crate::control::Control;
use crate::packet::Packet;
use crate::packet_space::SentFrame;
use crate::scheduler::Ranking;
use crate::wire::Frame;
use crate::{Class, ConnectionEvent, PathId, Side};

impl ConnectionRef<'_> {
    /// Sends a PING until it is acknowledged, which [`ConnectionEvent::PingAcknowledged`] reports.
    /// With [reset checks](crate::Endpoint::enable_reset_checks), that event also shows that every
    /// stream reset has arrived that the peer had when it got the request.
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

    /// Control frames are small and others wait for them, so they are at least `Standard`.
    pub(super) fn get_control_class(&self) -> Class {
        self.streams.default_class().min(Class::Standard)
    }

    pub(super) fn find_control_path(&self, context: &EndpointContext) -> Option<usize> {
        let ranking = self.has_control_frames().then(|| {
            Ranking::for_control(
                context.now,
                &self.paths,
                &context.links,
                self.get_control_class(),
            )
        });
        Some(ranking?.best()?.path_index)
    }

    pub(super) fn has_control_frames(&self) -> bool {
        self.has_connection_control() || self.streams.has_control_frames()
    }

    /// Whether frames that concern no stream are unsent.
    pub(super) fn has_connection_control(&self) -> bool {
        !self.control.is_empty() || self.tls.as_ref().is_some_and(|tls| tls.send.has_pending())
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
            let is_written = self.find_control_address(context).is_some_and(|address| {
                self.address_reporter
                    .write_frame(address, &mut packet.writer)
            });
            packet
                .frames
                .extend(is_written.then_some(SentFrame::Control(control)));
            return is_written || !self.address_reporter.is_enabled();
        }
        let token = match control {
            // The client stores a token for the interface on which it arrives.
            Control::NewToken => self
                .find_control_address(context)
                .and_then(|address| context.issue_address_token(address.ip())),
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

    /// The peer's address on the path that carries control frames.
    fn find_control_address(&self, context: &EndpointContext) -> Option<SocketAddr> {
        Some(
            self.paths
                .get(self.find_control_path(context)?)?
                .route()
                .remote,
        )
    }

    fn build_control_frame(
        &self,
        context: &EndpointContext,
        control: Control,
    ) -> Option<Frame<'static>> {
        Some(match control {
            Control::ApplicationPing(token) if self.peer.reset_check => Frame::ResetCheck(token),
            Control::ResetCheckDone(token) => Frame::ResetCheckDone(token),
            Control::Ping | Control::LivenessCheck | Control::ApplicationPing(_) => Frame::Ping,
            Control::HandshakeDone => Frame::HandshakeDone,
            Control::NewToken | Control::ObservedAddress => return None,
            Control::AckFrequency => self.ack_frequency.build_frame(),
            Control::NewId { .. }
            | Control::RetireId { .. }
            | Control::Abandon(_)
            | Control::MaxPathId
            | Control::PathsBlocked(_)
            | Control::IdsBlocked(_) => {
                let uses_feed_queue = self.registration.uses_feed_queue;
                let feed_codec = uses_feed_queue
                    .then(|| context.codec.create_feed_codec())
                    .flatten();
                let codec = feed_codec.as_ref().unwrap_or(&context.codec);
                self.ids.build_frame(codec, self.handle, control)?
            }
            Control::Instance => {
                let peer = context.links.peers.get(self.registration.peer?.0)?;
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
            Control::LivenessCheck => self.liveness.on_check_acknowledged(),
            Control::ApplicationPing(token) if !self.peer.reset_check => self
                .borrow_events()
                .emit(context, ConnectionEvent::PingAcknowledged(token)),
            Control::Instance if std::mem::take(&mut self.is_instance_unacknowledged) => context
                .endpoint_events
                .push_back((self.handle, EndpointEvent::InstanceAcknowledged)),
            _ => {}
        }
        if !matches!(control, Control::MaxPathId | Control::AckFrequency) {
            // A copy may have been queued when the packet was overdue.
            self.control.remove(control);
        }
        self.ids.on_frame_acknowledged(control);
    }

    /// Writes what the server needs before it can use a path. It goes on that path, because every
    /// other one may have failed.
    pub(super) fn write_announcement(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        packet: &mut Packet<'_>,
    ) {
        let (Side::Client, Some(path)) = (context.side, self.paths.get_mut(index)) else {
            return;
        };
        if !path.announcement.is_unacknowledged() {
            return;
        }
        let (id, link) = (path.id(), path.get_link(&context.links));
        let policy = link
            .filter(|_| self.ids.is_multipath())
            .map(|link| link.policy());
        let epoch = path.announcement.write_frames(
            id,
            policy,
            self.peer.fleet_extension,
            &mut packet.writer,
        );
        packet.frames.push(SentFrame::Announcement(epoch));
        self.write_missing_id(context, id, packet);
    }

    /// Writes one of our connection IDs for `path` unless the peer is known to have one.
    pub(super) fn write_missing_id(
        &mut self,
        context: &mut EndpointContext,
        path: PathId,
        packet: &mut Packet<'_>,
    ) {
        if let Some(control) = self.ids.find_missing_id(path) {
            self.write_control_frame(context, control, packet);
        }
    }
}
