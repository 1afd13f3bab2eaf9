//! Copies of TCP packets, with which their flows continue after a loss inside the tunnel.
//!
//! A sender's timeout grows to the length of an outage, both by backoff and from the RTT of a segment that has waited.
//! So the tunnel leaves no loss to that timeout. Invariant: no copy is returned after [`MAX_SEGMENT_AGE`].

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use crate::flow::{Direction, FlowKey};
use crate::packet::{OwnedPacket, Packet, PacketSnapshot};

/// TCP's maximum segment lifetime (RFC 9293 section 3.4.2), which is also Linux's longest retransmission timeout.
pub(crate) const MAX_SEGMENT_AGE: Duration = Duration::from_secs(120);

/// What has become of a copy's original.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum SegmentState {
    /// It is in a stream, or waits for one.
    Held,
    Expired,
    /// It was dropped on entry, which its sender may leave to its timeout.
    Dropped,
}

/// Which of a flow's earlier segments a new one leaves.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Retention {
    /// All that it does not repeat, which saves the round trips of their repair.
    All,
    /// The answer to the last segment makes the sender repair the others.
    Last,
}

struct Segment {
    packet: OwnedPacket,
    state: SegmentState,
    /// The stream's offset whose confirmation settles it. For a dropped one, that of the datagram before it.
    end_offset: u64,
    /// When that confirmation was first seen, if the original did not arrive.
    confirmation_time: Option<Instant>,
    flow: FlowKey,
    sequence: (u32, u32),
    is_reset: bool,
    /// That of its flow's latest packet, if that is another.
    timestamp: Option<u32>,
}

impl Segment {
    /// A receiver drops a segment whose timestamp precedes one that it has had (RFC 7323 section 5.3).
    fn build_packet(&self) -> OwnedPacket {
        let mut packet = self.packet.clone();
        if let Some(timestamp) = self.timestamp {
            packet.as_packet().set_timestamp(timestamp);
        }
        packet
    }

    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.packet.buffer_length()
    }
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub(crate) struct SegmentsSnapshot(Vec<(PacketSnapshot, SegmentState, u64)>);

/// Oldest first.
#[derive(Default)]
pub(crate) struct Segments {
    segments: VecDeque<Segment>,
    total_bytes: usize,
}

impl Segments {
    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Keeps the last segment of `packet`, unless that is not TCP. The oldest copies yield beyond `max_bytes`.
    pub fn insert_packet(
        &mut self,
        now: Instant,
        packet: &Packet,
        (state, end_offset): (SegmentState, u64),
        (retention, max_bytes): (Retention, usize),
    ) {
        if packet.headers.get_tcp().is_none() {
            return;
        }
        let (flow, (start, count)) = (packet.get_flow(Direction::Uplink), packet.get_sequence());
        let is_repeated = |old: &Segment| {
            old.flow == flow && old.sequence.1 > 0 && old.sequence.0.wrapping_sub(start) < count
        };
        // A retransmission takes its original's position, so that the copies stay in sequence.
        let position = self.segments.iter().position(is_repeated);
        // A copy that is sent again may be older than the others.
        let timestamp = (packet.find_timestamps()).filter(|_| packet.entry_time.is_none());
        self.retain_segments(|old| {
            if old.flow != flow {
                return true;
            }
            old.timestamp = timestamp.map(|[value, _]| value).or(old.timestamp);
            let is_dropped = old.state == SegmentState::Dropped;
            let is_replaced = match state {
                SegmentState::Dropped => false,
                _ if old.sequence.1 == 0 && !old.is_reset => true,
                _ => count > 0 && retention == Retention::Last && !is_dropped || old.is_reset,
            };
            !(ends_connection(packet) || is_replaced || is_repeated(old))
        });
        let mut copy = match packet.count_segments() {
            1 => packet.to_owned(),
            segment_count => packet.extract_segments(segment_count - 1..segment_count),
        };
        copy.entry_time.get_or_insert(now);
        let index = position.unwrap_or(usize::MAX).min(self.segments.len());
        self.insert_segment(index, copy, state, end_offset);
        while self.total_bytes > max_bytes
            && let Some(oldest) = self.segments.pop_front()
        {
            self.total_bytes -= oldest.count_bytes();
        }
    }

    /// Like [`insert_packet`](Self::insert_packet), for one that has no stream.
    pub fn insert_waiting(&mut self, now: Instant, packet: &Packet, max_bytes: usize) {
        // A copy has already been selected by its stream.
        let retention = (packet.entry_time).map_or(Retention::Last, |_| Retention::All);
        self.insert_packet(now, packet, (SegmentState::Held, 0), (retention, max_bytes));
    }

    /// Forgets the copies of the connection that `packet` resets or replaces.
    pub fn remove_ended(&mut self, packet: &Packet) {
        if ends_connection(packet) {
            let flow = packet.get_flow(Direction::Uplink);
            self.retain_segments(|segment| segment.flow != flow);
        }
    }

    /// The stream's datagrams up to `end_offset` have expired.
    pub fn record_expiry(&mut self, end_offset: u64) {
        for segment in &mut self.segments {
            if segment.state == SegmentState::Held && segment.end_offset <= end_offset {
                segment.state = SegmentState::Expired;
            }
        }
    }

    /// Forgets what has arrived, and returns what is to be sent again: an expired segment once the stream works, and a
    /// dropped one that its sender has not repeated within `repair_timeout` after that.
    pub fn take_due(
        &mut self,
        now: Instant,
        confirmed_offset: u64,
        repair_timeout: Duration,
    ) -> Vec<OwnedPacket> {
        let mut packets = Vec::new();
        self.retain_segments(|segment| {
            let is_due = match segment.state {
                _ if is_too_old(now, &segment.packet) => return false,
                _ if segment.end_offset > confirmed_offset => false,
                SegmentState::Held => return false,
                SegmentState::Expired => true,
                SegmentState::Dropped => {
                    now >= *segment.confirmation_time.get_or_insert(now) + repair_timeout
                }
            };
            packets.extend(is_due.then(|| segment.build_packet()));
            !is_due
        });
        packets
    }

    /// Removes and returns the copies whose packets `match`.
    pub fn take_matching(
        &mut self,
        now: Instant,
        matches: impl Fn(&Packet) -> bool,
    ) -> Vec<OwnedPacket> {
        let mut packets = Vec::new();
        self.retain_segments(|segment| {
            let is_taken = matches(&segment.packet.as_packet());
            if is_taken && !is_too_old(now, &segment.packet) {
                packets.push(segment.build_packet());
            }
            !is_taken
        });
        packets
    }

    pub fn remove_old(&mut self, now: Instant) {
        self.retain_segments(|segment| !is_too_old(now, &segment.packet));
    }

    pub fn take_all(&mut self, now: Instant) -> Vec<OwnedPacket> {
        self.take_matching(now, |_| true)
    }

    /// Whether it has a copy of `flow` that uses a sequence number.
    pub fn has_data(&self, flow: &FlowKey) -> bool {
        (self.segments.iter()).any(|segment| segment.flow == *flow && segment.sequence.1 > 0)
    }

    /// When the latest packet entered the tunnel, if that is a RST.
    pub fn find_reset_time(&self) -> Option<Instant> {
        let reset = self.segments.back().filter(|segment| segment.is_reset)?;
        reset.packet.entry_time
    }

    pub fn take_snapshot(&self, now: Instant) -> SegmentsSnapshot {
        let record = |each: &Segment| {
            (
                each.build_packet().take_snapshot(now),
                each.state,
                each.end_offset,
            )
        };
        SegmentsSnapshot(self.segments.iter().map(record).collect())
    }

    pub fn restore(snapshot_time: Instant, snapshot: SegmentsSnapshot) -> Self {
        let mut restored = Self::default();
        for (packet, state, end_offset) in snapshot.0 {
            if let Ok(packet) = packet.restore(snapshot_time) {
                restored.insert_segment(restored.segments.len(), packet, state, end_offset);
            }
        }
        restored
    }

    fn insert_segment(
        &mut self,
        index: usize,
        mut packet: OwnedPacket,
        state: SegmentState,
        end_offset: u64,
    ) {
        let parsed = packet.as_packet();
        let segment = Segment {
            flow: parsed.get_flow(Direction::Uplink),
            sequence: parsed.get_sequence(),
            is_reset: parsed.headers.get_tcp().is_some_and(|tcp| tcp.is_reset),
            packet,
            state,
            end_offset,
            confirmation_time: None,
            timestamp: None,
        };
        self.total_bytes += segment.count_bytes();
        self.segments.insert(index, segment);
    }

    fn retain_segments(&mut self, mut is_kept: impl FnMut(&mut Segment) -> bool) {
        self.segments.retain_mut(|segment| {
            let is_kept = is_kept(segment);
            self.total_bytes -= if is_kept { 0 } else { segment.count_bytes() };
            is_kept
        });
        if self.segments.is_empty() {
            self.segments.shrink_to(4);
        }
    }
}

/// A copy with the timestamp of a later connection on the same ports could be taken for that one's data.
fn ends_connection(packet: &Packet) -> bool {
    (packet.headers.get_tcp()).is_some_and(|tcp| tcp.is_reset || tcp.is_syn)
}

fn is_too_old(now: Instant, packet: &OwnedPacket) -> bool {
    (packet.entry_time).is_some_and(|time| now >= time + MAX_SEGMENT_AGE)
}
