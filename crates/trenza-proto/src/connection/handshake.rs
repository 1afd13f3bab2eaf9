//! Initial and Handshake packets (RFC 9000 sections 7 and 8.1, RFC 9002 section 6.2).
//!
//! A handshake is bound to one 4-tuple. The dialer races several of them instead of moving one.

use std::ops::Range;
use std::time::Duration;

use crate::congestion::{RttEstimator, SentInfo};
use crate::crypto::{HandshakeKeys, Level, OpenError, TAG_LENGTH, verify_retry};
use crate::link::{BASE_MTU, INITIAL_RTT, compute_probe_timeout};
use crate::path::AMPLIFICATION_FACTOR;
use crate::qlog::{PacketId, Trace};
use crate::recovery::{AckPolicy, ReceivedPackets};
use crate::stream::{ReceiveBuffer, SendBuffer};
use crate::wire::{Ack, ConnectionId, Frame, Writer, write_long_header};
use crate::{ErrorCode, Instant, Route, Side, TransportError};

const DATAGRAM_SIZE: usize = BASE_MTU as usize;
/// Room in which a further coalesced packet is worth starting.
const MIN_PACKET_ROOM: usize = 128;
/// CRYPTO data may be this far ahead of what TLS has read (RFC 9000 section 7.5).
const MAX_CRYPTO_BUFFER: u64 = 32 << 10;
/// Longer tokens would leave an Initial packet no room.
const MAX_TOKEN_LENGTH: usize = 900;
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A server does not know the link's RTT (RFC 9002 section 6.2.2). A client does, and its repeated
/// Initial packet triggers the retransmission, if it comes at least `MIN_REPEAT_DELAY` after the flight.
const SERVER_INITIAL_TIMEOUT: Duration = Duration::from_millis(1050);
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(50);
const MAX_EARLY_PROBE_COUNT: u32 = 4;
/// A client starts afresh after this long without an answer, since its NAT may have rebound it.
const CLIENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// After this silence an unvalidated address is probably forged, and a server waits for its next packet.
const SERVER_PROBE_PERIOD: Duration = Duration::from_secs(8);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);

/// The connection IDs that the transport parameters authenticate (RFC 9000 section 7.3).
#[derive(Clone, Copy, Debug)]
pub(crate) struct HandshakeIds {
    pub(crate) local: ConnectionId,
    pub(crate) remote: ConnectionId,
    pub(crate) original_destination: ConnectionId,
    pub(crate) retry_source: Option<ConnectionId>,
}

impl HandshakeIds {
    /// The destination of the client's Initial packets, from which their keys derive.
    pub(crate) fn get_initial_destination(&self) -> ConnectionId {
        self.retry_source.unwrap_or(self.original_destination)
    }
}

struct SentCrypto {
    number: u64,
    time: Instant,
    range: Range<u64>,
}

/// The packet number space of one encryption level.
struct Space {
    keys: HandshakeKeys,
    send: SendBuffer,
    receive: ReceiveBuffer,
    received: ReceivedPackets,
    next_number: u64,
    in_flight: Vec<SentCrypto>,
    needs_probe: bool,
}

impl Space {
    fn new(keys: HandshakeKeys) -> Self {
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

    fn can_send(&self) -> bool {
        self.send.has_pending() || self.has_urgent_frames()
    }

    fn has_urgent_frames(&self) -> bool {
        self.received.is_pending() || self.needs_probe
    }

    fn write_frames(&mut self, now: Instant, writer: &mut Writer<'_>) -> bool {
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

pub(crate) struct Handshake {
    pub(crate) route: Route,
    pub(crate) ids: HandshakeIds,
    pub(crate) rtt: RttEstimator,
    side: Side,
    /// Initial, then Handshake.
    spaces: [Option<Space>; 2],
    token: Vec<u8>,
    /// Bytes that the amplification limit still allows; `None` once the address is validated.
    credit: Option<u64>,
    start_time: Instant,
    /// When the last new packet was authenticated.
    last_progress: Option<Instant>,
    last_ack_eliciting: Instant,
    probe_count: u32,
    /// The least probe timeout while there is no RTT sample.
    pub(crate) min_initial_timeout: Duration,
    /// CRYPTO data waits for a turn in the link's queue.
    pub(super) is_queued: bool,
    /// The datagrams that count against the link's congestion window.
    pub(super) link_flight: Vec<SentInfo>,
    /// The first path's current connection ID, which takes precedence over `ids.remote`.
    pub(super) replacement_id: Option<ConnectionId>,
}

impl Handshake {
    pub(crate) fn new(
        now: Instant,
        side: Side,
        route: Route,
        ids: HandshakeIds,
        rtt: Option<Duration>,
    ) -> Self {
        Self {
            route,
            ids,
            rtt: RttEstimator::new(rtt.unwrap_or(INITIAL_RTT)),
            side,
            spaces: [
                Some(Space::new(HandshakeKeys::new_initial(
                    &ids.get_initial_destination(),
                    side,
                ))),
                None,
            ],
            credit: (side == Side::Server).then_some(0),
            token: Vec::new(),
            start_time: now,
            last_progress: None,
            last_ack_eliciting: now,
            probe_count: 0,
            min_initial_timeout: match side {
                Side::Client => Duration::ZERO,
                Side::Server => SERVER_INITIAL_TIMEOUT,
            },
            is_queued: false,
            link_flight: Vec::new(),
            replacement_id: None,
        }
    }

    /// Client: sets the token from an earlier connection.
    pub(crate) fn set_token(&mut self, token: Vec<u8>) {
        if token.len() <= MAX_TOKEN_LENGTH {
            self.token = token;
        }
    }

    /// Server: lifts the amplification limit.
    pub(crate) fn mark_address_validated(&mut self) {
        self.credit = None;
    }

    pub(crate) fn last_progress(&self) -> Option<Instant> {
        self.last_progress
    }

    pub(super) fn install_keys(&mut self, keys: HandshakeKeys) {
        self.spaces[1] = Some(Space::new(keys));
    }

    fn get_space_mut(&mut self, level: Level) -> Option<&mut Space> {
        self.spaces[usize::from(!matches!(level, Level::Initial))].as_mut()
    }

    pub(super) fn queue_crypto(&mut self, level: Level, data: &[u8]) {
        if let Some(space) = self.get_space_mut(level) {
            space.send.append(data);
        }
    }

    pub(super) fn add_credit(&mut self, received_length: usize) {
        if let Some(credit) = &mut self.credit {
            *credit += AMPLIFICATION_FACTOR * received_length as u64;
        }
    }

    /// Decrypts a packet. Returns its number and payload, unless it is to be dropped.
    pub(super) fn open_packet(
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
            self.credit = None;
            self.spaces[0] = None;
        }
        Ok((opened.number, opened.payload))
    }

    pub(super) fn record_packet(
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
    pub(super) fn receive_crypto(
        &mut self,
        level: Level,
        offset: u64,
        data: &[u8],
    ) -> Result<Vec<u8>, TransportError> {
        self.get_space_mut(level).map_or(Ok(Vec::new()), |space| {
            reassemble_crypto(&mut space.receive, offset, data)
        })
    }

    pub(super) fn handle_ack(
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

    fn has_credit(&self) -> bool {
        self.credit
            .is_none_or(|credit| credit >= DATAGRAM_SIZE as u64)
    }

    fn has_space_with(&self, condition: impl Fn(&Space) -> bool) -> bool {
        self.spaces.iter().flatten().any(condition)
    }

    pub(super) fn has_pending_crypto(&self) -> bool {
        self.has_space_with(|space| space.send.has_pending())
    }

    pub(super) fn has_packets_in_flight(&self) -> bool {
        self.has_space_with(|space| !space.in_flight.is_empty())
    }

    pub(super) fn is_probe_due(&self) -> bool {
        self.has_space_with(|space| space.needs_probe)
    }

    /// Whether the first datagram still waits for the link, so that no timer has started.
    fn is_unsent(&self) -> bool {
        self.last_progress.is_none() && !self.has_space_with(|space| space.next_number > 0)
    }

    pub(super) fn can_send(&self) -> bool {
        self.has_credit()
            && (self.has_space_with(Space::has_urgent_frames)
                || (self.has_pending_crypto() && !self.is_queued))
    }

    /// Writes one datagram with a packet of each level that has something to send, or with `close`.
    pub(super) fn write_datagram(
        &mut self,
        now: Instant,
        buffer: &mut [u8],
        close: Option<&Frame<'_>>,
        trace: &mut Trace,
    ) -> usize {
        if !self.has_credit() {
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
        if let Some(credit) = &mut self.credit {
            *credit -= length as u64;
        }
        length
    }

    /// A client always has the timer armed, because the server may be blocked by its amplification
    /// limit (RFC 9002 section 6.2.2.1).
    pub(super) fn get_probe_deadline(&self) -> Instant {
        if !self.has_credit()
            || self.is_unsent()
            || !(self.has_packets_in_flight() || self.side == Side::Client)
        {
            return Instant::NEVER;
        }
        let mut timeout = compute_probe_timeout(&self.rtt);
        if !self.rtt.has_sample() {
            timeout = timeout.max(self.min_initial_timeout);
        }
        let max_interval = self
            .last_progress
            .filter(|_| self.credit.is_none())
            .map_or(Duration::MAX, |_| MAX_PROBE_INTERVAL.max(timeout));
        let deadline =
            self.last_ack_eliciting + (timeout * (1 << self.probe_count.min(16))).min(max_interval);
        let silence = deadline - self.last_progress.unwrap_or(self.start_time);
        if self.credit.is_some() && silence > SERVER_PROBE_PERIOD {
            Instant::NEVER
        } else {
            deadline
        }
    }

    pub(super) fn handle_probe_timeout(&mut self, now: Instant) {
        self.probe_count += 1;
        self.last_ack_eliciting = now;
        self.spaces
            .iter_mut()
            .flatten()
            .for_each(|space| space.send.resend_all());
        if let Some(space) = self.spaces.iter_mut().flatten().next_back() {
            space.needs_probe = true;
        }
    }

    /// When the handshake is given up.
    pub(super) fn get_deadline(&self) -> Instant {
        let limit = self.start_time + HANDSHAKE_TIMEOUT;
        let silence = CLIENT_SILENCE_TIMEOUT.max(5 * self.rtt.smoothed());
        match self.side {
            Side::Client if !self.is_unsent() => {
                limit.min(self.last_progress.unwrap_or(self.start_time) + silence)
            }
            _ => limit,
        }
    }
}

/// Writes the first pending bytes of `buffer` as a CRYPTO frame, and returns their range.
pub(super) fn write_crypto_frame(
    buffer: &mut SendBuffer,
    writer: &mut Writer<'_>,
) -> Option<Range<u64>> {
    let pending = buffer.first_pending()?;
    let destination = writer.put_crypto(pending.start, (pending.end - pending.start) as usize)?;
    buffer.take(pending.start, destination);
    Some(pending.start..pending.start + destination.len() as u64)
}

/// Adds a CRYPTO frame to `buffer`, and returns the bytes that have become contiguous.
pub(super) fn reassemble_crypto(
    buffer: &mut ReceiveBuffer,
    offset: u64,
    data: &[u8],
) -> Result<Vec<u8>, TransportError> {
    let end = offset + data.len() as u64;
    if end > buffer.read_offset() + MAX_CRYPTO_BUFFER || buffer.insert(offset, data).is_err() {
        let reason = format!(
            "CRYPTO data up to offset {end} is too fragmented or over {MAX_CRYPTO_BUFFER} bytes ahead"
        );
        return Err(ErrorCode::CRYPTO_BUFFER_EXCEEDED.with_reason(reason));
    }
    let mut contiguous = Vec::new();
    let mut part = [0; 2048];
    while let length @ 1.. = buffer.read(&mut part) {
        contiguous.extend_from_slice(&part[..length]);
    }
    Ok(contiguous)
}

/// Answers a client's Initial packet with CONNECTION_CLOSE, without keeping state.
pub(crate) fn write_initial_close(
    now: Instant,
    route: Route,
    ids: HandshakeIds,
    error: &TransportError,
    buffer: &mut [u8],
) -> usize {
    let mut handshake = Handshake::new(now, Side::Server, route, ids, None);
    handshake.add_credit(DATAGRAM_SIZE);
    let frame = Frame::Close {
        code: error.code.0,
        frame_type: Some(error.frame_type),
        reason: error.reason.as_bytes(),
    };
    handshake.write_datagram(now, buffer, Some(&frame), &mut Trace::default())
}
