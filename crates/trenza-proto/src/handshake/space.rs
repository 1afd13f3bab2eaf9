//! The packet number space of the Initial or the Handshake level.

use std::ops::Range;

use super::write_crypto_frame;
use crate::Instant;
use crate::crypto::HandshakeKeys;
use crate::packet_space::ReceivedPackets;
use crate::stream::{ReceiveBuffer, SendBuffer};
use crate::wire::{Frame, Writer};

pub(super) struct SentCrypto {
    pub(super) number: u64,
    pub(super) time: Instant,
    pub(super) range: Range<u64>,
}

/// The packet number space of one encryption level.
pub(super) struct Space {
    pub(super) keys: HandshakeKeys,
    pub(super) send: SendBuffer,
    pub(super) receive: ReceiveBuffer,
    pub(super) received: ReceivedPackets,
    pub(super) next_number: u64,
    pub(super) in_flight: Vec<SentCrypto>,
    pub(super) needs_probe: bool,
}

impl Space {
    pub(super) fn new(keys: HandshakeKeys) -> Self {
        Self {
            keys,
            send: SendBuffer::default(),
            receive: ReceiveBuffer::default(),
            received: ReceivedPackets::default(),
            next_number: 0,
            in_flight: Vec::new(),
            needs_probe: false,
        }
    }

    pub(super) fn can_send(&self) -> bool {
        self.send.has_pending() || self.has_urgent_frames()
    }

    pub(super) fn has_urgent_frames(&self) -> bool {
        self.received.is_pending() || self.needs_probe
    }

    pub(super) fn write_frames(&mut self, now: Instant, writer: &mut Writer<'_>) -> bool {
        self.received.write_ack(now, None, true, writer);
        let mut range = write_crypto_frame(&mut self.send, writer);
        if std::mem::take(&mut self.needs_probe)
            && range.is_none()
            && writer.put_frame(&Frame::Ping)
        {
            range = Some(0..0);
        }
        let is_ack_eliciting = range.is_some();
        self.in_flight.extend(range.map(|range| SentCrypto {
            number: self.next_number,
            time: now,
            range,
        }));
        is_ack_eliciting
    }
}
