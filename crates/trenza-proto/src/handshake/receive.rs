//! Initial, Handshake and Retry packets from the peer.

use std::ops::Range;
use std::time::Duration;

use super::{Handshake, MAX_TOKEN_LENGTH, reassemble_crypto};
use crate::crypto::{HandshakeKeys, Level, OpenError, verify_retry};
use crate::packet_space::AckPolicy;
use crate::wire::{Ack, ConnectionId};
use crate::{ErrorCode, Instant, Side, TransportError};

/// A client's repeated Initial packet causes a retransmission if the flight is at least this old.
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(50);
const MAX_EARLY_PROBE_COUNT: u32 = 4;

impl Handshake {
    /// Decrypts a packet. Returns its number and payload, unless it is to be dropped.
    pub(crate) fn open_packet(
        &mut self,
        now: Instant,
        level: Level,
        source: ConnectionId,
        packet: &mut [u8],
        number_offset: usize,
    ) -> Result<(u64, Range<usize>), OpenError> {
        // RFC 9000 section 7.2: the first authenticated packet fixes the peer's connection ID.
        let is_foreign = self.last_progress.is_some() && source != self.ids.remote;
        let space = self
            .get_space_mut(level)
            .filter(|_| !is_foreign)
            .ok_or(OpenError::Undecryptable)?;
        let opened = space
            .keys
            .open(packet, number_offset, space.received.next_expected())?;
        if space.received.is_duplicate(opened.number) {
            return Err(OpenError::Undecryptable);
        }
        self.ids.remote = source;
        self.last_progress = Some(now);
        if self.side == Side::Server && matches!(level, Level::Handshake) {
            // RFC 9000 section 8.1, RFC 9001 section 4.9.1.
            self.amplification_budget = None;
            self.spaces[0] = None;
        }
        Ok((opened.number, opened.payload))
    }

    pub(crate) fn record_packet(
        &mut self,
        now: Instant,
        level: Level,
        number: u64,
        is_ack_eliciting: bool,
    ) {
        if let Some(space) = self.get_space_mut(level) {
            space
                .received
                .insert(now, number, is_ack_eliciting, AckPolicy::IMMEDIATE);
        }
        // RFC 9002 section 6.2.3.
        if self.side == Side::Server
            && is_ack_eliciting
            && matches!(level, Level::Initial)
            && self.has_packets_in_flight()
            && self.probe_count < MAX_EARLY_PROBE_COUNT
            && now - self.last_ack_eliciting >= MIN_REPEAT_DELAY
        {
            self.handle_probe_timeout(now);
        }
    }

    /// Returns the bytes that have become contiguous.
    pub(crate) fn receive_crypto(
        &mut self,
        level: Level,
        offset: u64,
        data: &[u8],
    ) -> Result<Vec<u8>, TransportError> {
        self.get_space_mut(level).map_or(Ok(Vec::new()), |space| {
            reassemble_crypto(&mut space.receive, offset, data)
        })
    }

    pub(crate) fn handle_ack(
        &mut self,
        now: Instant,
        level: Level,
        ack: &Ack<'_>,
    ) -> Result<(), TransportError> {
        let Some(space) = self.get_space_mut(level) else {
            return Ok(());
        };
        if ack.largest >= space.next_number {
            return Err(ErrorCode::PROTOCOL_VIOLATION
                .with_reason(format!("ACK of unsent packet number {}", ack.largest)));
        }
        let mut sample = None;
        // A flight is a few packets, so one that a later packet has overtaken counts as lost.
        for packet in space
            .in_flight
            .extract_if(.., |packet| packet.number <= ack.largest)
        {
            if ack.ranges().any(|range| range.contains(&packet.number)) {
                space.send.on_acknowledged(packet.range);
                sample = (packet.number == ack.largest).then_some(now - packet.time);
            } else {
                space.send.on_lost(packet.range);
            }
        }
        if let Some(sample) = sample {
            self.rtt.update(now, sample, Duration::ZERO);
            self.probe_count = 0;
        }
        Ok(())
    }

    /// RFC 9000 section 17.2.5.2. Returns false if the packet is to be dropped.
    pub(crate) fn handle_retry(
        &mut self,
        source: ConnectionId,
        token: Range<usize>,
        packet: &[u8],
    ) -> bool {
        let is_expected = self.side == Side::Client
            && self.last_progress.is_none()
            && self.ids.retry_source.is_none();
        let is_valid = (1..=MAX_TOKEN_LENGTH).contains(&token.len())
            && source != self.ids.original_destination;
        if !is_expected || !is_valid || !verify_retry(packet, &self.ids.original_destination) {
            return false;
        }
        self.ids.retry_source = Some(source);
        self.ids.remote = source;
        self.token = packet[token].to_vec();
        self.probe_count = 0;
        if let Some(space) = &mut self.spaces[0] {
            space.keys = HandshakeKeys::new_initial(&source, self.side);
            space.in_flight.clear();
            space.send.resend_all();
        }
        true
    }
}
