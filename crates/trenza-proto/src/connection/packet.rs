//! Framing, protecting and recording one 1-RTT packet.

use super::Connection;
use crate::config::MAX_ACK_DELAY;
use crate::congestion::SentInfo;
use crate::context::EndpointContext;
use crate::crypto::{Level, TAG_LENGTH};
use crate::packet::Packet;
use crate::packet_space::{SentFrames, SentPacket};
use crate::qlog::PacketId;
use crate::wire::{Frame, write_short_header};

/// Header protection needs 4 bytes (RFC 9001 section 5.4.2), and one more lets a stateless reset be
/// smaller than any packet and still look like one (RFC 9000 section 10.3).
const MIN_NUMBER_AND_PAYLOAD: usize = 5;

/// A protected packet.
pub(super) struct SealedPacket {
    pub(super) length: usize,
    number: u64,
    frames: SentFrames,
    is_ack_eliciting: bool,
    requests_immediate_ack: bool,
}

impl Connection {
    /// Writes a packet of at most `buffer.len()` bytes with the frames that `fill` adds, if it adds any.
    /// It is addressed to the candidate at `candidate_index`, or else to the path's own address.
    pub(super) fn write_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        candidate_index: Option<usize>,
        buffer: &mut [u8],
        fill: impl FnOnce(&mut Self, &mut EndpointContext, &mut Packet<'_>),
    ) -> Option<SealedPacket> {
        let destination = self
            .paths
            .get_mut(index)?
            .select_id_mut(candidate_index)?
            .id;
        let (number, number_length) = self.paths.get(index)?.sent.peek_number();
        let layout = write_short_header(
            buffer,
            &destination,
            self.keys.as_ref()?.key_phase(),
            number,
            number_length,
        );
        let payload_end = buffer.len() - TAG_LENGTH;
        let mut packet = Packet::new(&mut buffer[layout.length..payload_end]);
        fill(self, context, &mut packet);
        let Packet {
            mut writer,
            frames,
            is_ack_eliciting,
            requests_immediate_ack,
        } = packet;
        if writer.position() == 0 {
            return None;
        }
        writer.pad(MIN_NUMBER_AND_PAYLOAD.saturating_sub(number_length + writer.position()));
        let length = layout.length + writer.position() + TAG_LENGTH;
        self.borrow_path_validator(index)?
            .use_remote_id(context, candidate_index);
        let path = self.paths.get_mut(index)?;
        let id = PacketId(Level::Application, path.id(), number);
        self.trace.record_sent(
            context.now,
            id,
            length,
            &buffer[layout.length..length - TAG_LENGTH],
        );
        self.keys
            .as_mut()?
            .seal(&mut buffer[..length], layout, path.id(), number);
        path.sent.advance_number(&mut context.rng);
        Some(SealedPacket {
            length,
            number,
            is_ack_eliciting: is_ack_eliciting || !frames.is_empty(),
            frames,
            requests_immediate_ack,
        })
    }

    /// Writes a packet to the path's own address, and puts it in flight if it is ack-eliciting.
    pub(super) fn write_tracked_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        buffer: &mut [u8],
        fill: impl FnOnce(&mut Self, &mut EndpointContext, &mut Packet<'_>),
    ) -> Option<usize> {
        let link_id = self.paths.get(index)?.link_id()?;
        let fill =
            |connection: &mut Self, context: &mut EndpointContext, packet: &mut Packet<'_>| {
                fill(connection, context, packet);
                connection.report_overload(context, link_id, packet);
                connection
                    .borrow_acknowledger()
                    .join_group(context, index, &mut packet.writer);
            };
        let sealed = self.write_packet(context, index, None, buffer, fill)?;
        let (now, link) = (context.now, context.links.get_mut(link_id)?);
        link.on_packet_sent(now, sealed.length, sealed.is_ack_eliciting);
        if sealed.is_ack_eliciting {
            let size = sealed.length as u16;
            let ack_delay = self
                .ack_frequency
                .peer_ack_delay()
                .get_for_packet(size, sealed.requests_immediate_ack);
            let extra_delay = ack_delay.saturating_sub(MAX_ACK_DELAY);
            link.feedback.on_packet_sent(
                now,
                size,
                sealed.requests_immediate_ack,
                extra_delay.is_zero(),
            );
            let may_be_late = !extra_delay.is_zero() || link.is_feed_queue_delayed(now);
            link.health.on_tracked_packet_sent(now, may_be_late);
            let info = SentInfo {
                time: now,
                size,
                state: link.congestion.on_sent_with_delay(now, size, extra_delay),
            };
            let path = self.paths.get_mut(index)?;
            // Like PTO probes, these packets are limited by a timer. They would hold the shared
            // window for seconds.
            let is_in_flight = !path.is_unresponsive();
            if !is_in_flight {
                link.congestion.on_discarded(info);
            }
            path.sent.push(SentPacket {
                number: sealed.number,
                info,
                is_in_flight,
                frames: sealed.frames,
                key_generation: self.keys.as_ref()?.generation(),
                requests_immediate_ack: sealed.requests_immediate_ack,
                is_mtu_probe: link.mtu.is_probe(size),
            });
            self.liveness.on_ack_eliciting_sent(now);
        }
        Some(sealed.length)
    }

    /// Makes the packet ack-eliciting, with no delay if the peer supports that.
    pub(super) fn write_ack_request(&self, packet: &mut Packet<'_>) {
        let frame = if self.ack_frequency.is_supported() {
            Frame::ImmediateAck
        } else {
            Frame::Ping
        };
        if packet.writer.put_frame(&frame) {
            packet.is_ack_eliciting = true;
            packet.requests_immediate_ack = self.ack_frequency.is_supported();
        }
    }
}
