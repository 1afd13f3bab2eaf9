//! Passes the frames of acknowledged packets to the components that sent them.

use std::time::Duration;

use super::Connection;
use crate::context::EndpointContext;
use crate::link::LinkId;
use crate::packet_space::{SentFrame, SentPacket, is_awaited_control};
use crate::path::ReceivedAck;
use crate::wire::Ack;
use crate::{FourTuple, Side, TransportError};

impl Connection {
    /// Server: whether `frame` is one of the repetitions that our clients add to a feed's packets. Skipping
    /// it keeps such a packet from loading the links of its connection.
    pub(super) fn is_repeated_ack(&self, context: &EndpointContext, frame: &Ack<'_>) -> bool {
        context.side == Side::Server
            && self.peer.fleet_extension
            && (self.paths.find_path(frame.path.unwrap_or_default())).is_some_and(|(_, path)| {
                path.sent.is_repeated_ack(frame)
                    && !path.has_indirect_ack()
                    && path.sent.validate_ack(frame).is_ok()
            })
    }

    pub(super) fn handle_ack(
        &mut self,
        context: &mut EndpointContext,
        source: FourTuple,
        frame: &Ack<'_>,
        receive_time: Option<u32>,
    ) -> Result<(), TransportError> {
        let id = frame.path.unwrap_or_default();
        let Some((index, path)) = self.paths.find_path(id) else {
            return self.ids.check_ack_without_path(id);
        };
        path.sent.validate_ack(frame)?;
        let is_indirect = self.peer.fleet_extension && source != path.route();
        let delay = Duration::from_micros(
            frame
                .delay
                .saturating_mul(1 << self.peer.ack_delay_exponent),
        );
        let ack = ReceivedAck {
            frame,
            source,
            delay,
            receive_time,
        };
        if let Some(mut progress) = self.borrow_loss_recovery().start_ack(context, index, &ack) {
            for packet in progress.packets.drain(..) {
                self.on_packet_acknowledged(context, index, progress.link, packet, is_indirect);
            }
            self.borrow_loss_recovery().finish_ack(context, progress);
            self.queue_reset_answers();
        }
        Ok(())
    }

    fn on_packet_acknowledged(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link: LinkId,
        packet: SentPacket,
        is_indirect: bool,
    ) {
        let now = context.now;
        let mut expected_time = now;
        if let Some(link) = context.links.get_mut(link) {
            packet.record_delivery(now, link);
            expected_time = now.min(packet.info.time + link.rtt.min());
        }
        if let Some(keys) = &mut self.keys {
            keys.on_packet_acknowledged(now, packet.key_generation);
        }
        for frame in packet.frames {
            if is_awaited_control(&frame) {
                self.stall_detector.end_control_wait();
            }
            match frame {
                // These bytes may be duplicates, so the progress is dated at the send time. The next
                // stall probe then comes one RTT earlier.
                SentFrame::Stream(frame) if self.streams.is_within_stall(frame) => {
                    self.streams.on_acknowledged(packet.info.time, frame)
                }
                SentFrame::Stream(frame) => self.streams.on_acknowledged(expected_time, frame),
                SentFrame::Control(control) => self.on_control_acknowledged(context, control),
                SentFrame::Crypto { offset, length } => {
                    if let Some(tls) = &mut self.tls {
                        tls.send.on_acknowledged(offset..offset + u64::from(length));
                    }
                    self.drop_finished_tls(context);
                }
                SentFrame::Announcement(epoch) => {
                    if let Some(path) = self.paths.get_mut(index) {
                        path.announcement.on_acknowledged(epoch, is_indirect);
                    }
                }
            }
        }
    }
}
