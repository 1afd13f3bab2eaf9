//! Coalescing Initial and Handshake packets into datagrams.

use super::{DATAGRAM_SIZE, Handshake, HandshakeIds, Space};
use crate::crypto::{Level, TAG_LENGTH};
use crate::qlog::{PacketId, Trace};
use crate::wire::{Frame, Writer, write_long_header};
use crate::{FourTuple, Instant, Side, TransportError};

/// Room in which a further coalesced packet is worth starting.
const MIN_PACKET_ROOM: usize = 128;

impl Handshake {
    pub(crate) fn can_send(&self) -> bool {
        self.has_amplification_budget()
            && (self.has_space_with(Space::has_urgent_frames)
                || (self.has_pending_crypto() && !self.is_queued))
    }

    /// Writes one datagram with a packet of each level that has something to send, or with `close`.
    pub(crate) fn write_datagram(
        &mut self,
        now: Instant,
        buffer: &mut [u8],
        close: Option<&Frame<'_>>,
        trace: &mut Trace,
    ) -> usize {
        if !self.has_amplification_budget() {
            return 0;
        }
        if self.is_unsent() {
            self.start_time = now;
        }
        let mut is_sending = self.spaces.each_ref().map(|space| {
            space
                .as_ref()
                .is_some_and(|space| close.is_some() || space.can_send())
        });
        if self.side == Side::Client && is_sending[1] {
            // RFC 9001 section 4.9.1.
            self.spaces[0] = None;
            is_sending[0] = false;
        }
        let mut length = 0;
        let mut needs_padding = false;
        for index in (0..2).filter(|index| is_sending[*index]) {
            let packet = &mut buffer[length..DATAGRAM_SIZE];
            let Some(space) = self.spaces[index]
                .as_mut()
                .filter(|_| packet.len() >= MIN_PACKET_ROOM)
            else {
                break;
            };
            let token = (index == 0).then_some(self.token.as_slice());
            let layout = write_long_header(
                packet,
                token,
                &self.replacement_id.unwrap_or(self.ids.remote),
                &self.ids.local,
                space.next_number,
                4,
            );
            let payload_end = packet.len() - TAG_LENGTH;
            let mut writer = Writer::new(&mut packet[layout.length..payload_end]);
            let is_ack_eliciting = match close {
                Some(frame) => !writer.put_frame(frame) && writer.put_frame(&Frame::Ping),
                None => space.write_frames(now, &mut writer),
            };
            // RFC 9000 section 14.1.
            needs_padding |= index == 0 && (is_ack_eliciting || self.side == Side::Client);
            let is_last = index == 1 || !is_sending[1] || writer.remaining() < MIN_PACKET_ROOM;
            if needs_padding && is_last {
                writer.pad(writer.remaining());
            }
            let packet_length = layout.length + writer.position() + TAG_LENGTH;
            let id = PacketId(
                [Level::Initial, Level::Handshake][index],
                crate::PathId::default(),
                space.next_number,
            );
            trace.record_sent(
                now,
                id,
                packet_length,
                &packet[layout.length..packet_length - TAG_LENGTH],
            );
            space
                .keys
                .seal(&mut packet[..packet_length], layout, space.next_number);
            space.next_number += 1;
            length += packet_length;
            if is_ack_eliciting {
                self.last_ack_eliciting = now;
            }
        }
        if let Some(space) = &mut self.spaces[1]
            && !space.send.has_pending()
            && std::mem::take(&mut self.needs_flight_copy)
        {
            space.send.resend_all();
        }
        if let Some(amplification_budget) = &mut self.amplification_budget {
            *amplification_budget -= length as u64;
        }
        length
    }
}

/// Answers a client's Initial packet with CONNECTION_CLOSE, without keeping state.
pub(crate) fn write_initial_close(
    now: Instant,
    route: FourTuple,
    ids: HandshakeIds,
    error: &TransportError,
    buffer: &mut [u8],
) -> usize {
    let mut handshake = Handshake::new(now, Side::Server, route, ids, None);
    handshake.add_amplification_budget(DATAGRAM_SIZE);
    let frame = Frame::Close {
        code: error.code.0,
        frame_type: Some(error.frame_type),
        reason: error.reason.as_bytes(),
    };
    handshake.write_datagram(now, buffer, Some(&frame), &mut Trace::default())
}
