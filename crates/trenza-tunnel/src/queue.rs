//! The entry of one stream: which packets it takes, and what it knows of those that it holds.
//!
//! Invariant: `held` lists the datagrams that are neither confirmed nor expired, in order. A packet is
//! dropped only on entry, so an outage keeps a TCP flow's oldest segments. Only the budget that the resumable
//! streams of a class share limits what it holds.

mod codel;
mod snapshot;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_proto::{Class, Instant};

use self::codel::{Codel, compute_target};
pub(crate) use self::snapshot::QueueSnapshot;
use crate::counters::{Counters, DropReason};
use crate::flow::{Direction, FlowKey};
use crate::io::DatagramStream;
use crate::options::MTU;
use crate::packet::{OwnedPacket, Packet};
use crate::segments::{Retention, SegmentState, Segments};
use crate::wire::{FormerConnection, Notice, StreamInfo};

/// The limit on the copies of one stream's TCP packets.
const MAX_COPY_BYTES: usize = 64 << 10;
/// A flow with fewer bytes in the tunnel gets no congestion signal, since it could not slow down.
const MIN_SIGNAL_BYTES: usize = 4 * MTU as usize;
/// A wait for a confirmation that exceeds CoDel's target by this is a stall. Reports are 125 ms apart.
const STALL_MARGIN: Duration = Duration::from_millis(200);
/// An older original does not stand in for its retransmission, because it would expire much sooner.
const MAX_ORIGINAL_AGE: Duration = Duration::from_secs(30);
/// A RST that has waited this much beyond a stall's start discards what precedes it. On a working link, however slow,
/// a response thus still arrives before its reset.
const RESET_MARGIN: Duration = Duration::from_millis(700);
/// A datagram is delivered only whole, so it holds what the flow has lately delivered in this time.
const MAX_DATAGRAM_DURATION: Duration = Duration::from_millis(20);
const RATE_PERIOD: Duration = Duration::from_millis(100);

/// What the streams of one class to one peer share.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathState {
    /// That of the slowest link in use.
    pub rtt: Duration,
    /// When one of them last had bytes confirmed. A stream that only waits for its turn is not stalled.
    pub progress_time: Instant,
}

impl PathState {
    pub fn compute_stall_timeout(&self) -> Duration {
        compute_target(self.rtt) + STALL_MARGIN
    }
}

/// A snapshot has an age for the time.
#[derive(Debug, Deserialize, Serialize)]
struct HeldDatagram<T = Instant> {
    end_offset: u64,
    write_time: T,
    length: u32,
    /// The packets that it stands for.
    packet_count: u16,
    /// The first sequence number of a TCP packet, and how many it uses.
    sequence: (u32, u32),
}

pub(crate) struct Queue<S> {
    stream: S,
    pub class: Class,
    pub is_dedicated: bool,
    counters: Arc<Counters>,
    held: VecDeque<HeldDatagram>,
    held_bytes: usize,
    confirmed_offset: u64,
    /// When `confirmed_offset` was last read.
    check_time: Instant,
    codel: Codel,
    copies: Segments,
    /// The latest flow of a dedicated stream and the end of its sequence numbers, while anything is held.
    /// The vehicle can give the stream to another flow while a hub still holds packets in it.
    next_sequence: Option<(FlowKey, u32)>,
    /// The time and the confirmed offset at the start of the present measurement of the rate.
    rate_start: (Instant, u64),
    max_datagram_bytes: usize,
}

impl<S: DatagramStream> Queue<S> {
    pub fn new(now: Instant, stream: S, class: Class, counters: &Arc<Counters>) -> Self {
        Self {
            stream,
            class,
            is_dedicated: false,
            counters: Arc::clone(counters),
            held: VecDeque::new(),
            held_bytes: 0,
            confirmed_offset: 0,
            check_time: now,
            codel: Codel::default(),
            copies: Segments::default(),
            next_sequence: None,
            rate_start: (now, 0),
            max_datagram_bytes: 0,
        }
    }

    pub fn stream(&self) -> &S {
        &self.stream
    }

    /// Whether it neither holds a packet nor may have to send one again.
    pub fn is_idle(&self) -> bool {
        self.held.is_empty() && self.copies.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn get_oldest_write_time(&self) -> Option<Instant> {
        Some(self.held.front()?.write_time)
    }

    pub fn send_packet(&mut self, now: Instant, path: &mut PathState, mut packet: Packet) {
        self.update(now, path);
        let segment_count = packet.count_segments();
        let (tcp, sequence) = (packet.headers.get_tcp(), packet.get_sequence());
        let is_retransmission = self.record_sequence(packet.get_flow(Direction::Uplink), sequence);
        if is_retransmission
            && self.codel.is_suspended()
            && let Some(end_offset) = self.find_original(now, sequence)
        {
            self.keep_copy(now, &packet, SegmentState::Held, end_offset);
            return (self.counters).record_drops(DropReason::Duplicate, segment_count);
        }
        // The loss of an ACK slows no sender, and that of a retransmission only prolongs a repair.
        let is_signalled = (tcp.is_none() || sequence.1 > 0 && !is_retransmission)
            && self.held_bytes >= MIN_SIGNAL_BYTES
            && self.codel.take_signal(now, path.rtt);
        // A feed cannot slow down, and after an outage TCP's timeout would repair a loss only as late again.
        let is_lossless = self.class == Class::Realtime && tcp.is_some();
        let mut first_segment = 0;
        if is_signalled && packet.mark_congestion() {
            self.counters.marked_count.fetch_add(1, Relaxed);
        } else if is_signalled && !is_lossless {
            self.counters.record_drop(DropReason::Congestion);
            first_segment = 1;
            let end_offset = self.held.back().map_or(0, |held| held.end_offset);
            let mut dropped = match segment_count {
                1 => packet.to_owned(),
                _ => packet.extract_segments(0..1),
            };
            self.keep_copy(now, &dropped.as_packet(), SegmentState::Dropped, end_offset);
        }
        let step = self.count_datagram_segments(&packet);
        if first_segment == 0 && segment_count <= step {
            return self.write_packet(now, path, &mut packet);
        }
        for start in (first_segment..segment_count).step_by(step) {
            let mut part = packet.extract_segments(start..start + step);
            self.write_packet(now, path, &mut part.as_packet());
        }
    }

    pub fn send_binding(&mut self, now: Instant, path: &PathState, flow: &FlowKey) {
        self.write_datagram(now, &self.get_info(path).encode_binding(flow), 0, (0, 0));
    }

    /// Makes the hub send nothing more on this stream, until that carries another packet or binding.
    pub fn send_release(&mut self, now: Instant, path: &PathState) {
        let info = StreamInfo {
            is_dedicated: true,
            ..self.get_info(path)
        };
        self.write_datagram(now, &info.encode_binding(&FlowKey::NONE), 0, (0, 0));
    }

    pub fn send_connection(
        &mut self,
        now: Instant,
        path: &PathState,
        connection: &FormerConnection,
    ) {
        if let Some(datagram) = self.get_info(path).encode_connection(connection) {
            self.write_datagram(now, &datagram, 0, (0, 0));
        }
    }

    pub fn send_probe(&mut self, now: Instant, path: &PathState, notice: Option<Notice>) {
        self.write_datagram(now, &self.get_info(path).encode_probe(notice), 0, (0, 0));
    }

    /// Forgets what has been confirmed or has expired, measures the delay, and repeats the lost segments that are due.
    pub fn update(&mut self, now: Instant, path: &mut PathState) {
        if self.is_idle() {
            return;
        }
        let oldest_time = self.get_oldest_write_time().unwrap_or(now);
        self.remove_expired();
        let offset = self.stream.confirmed_offset();
        let check_time = std::mem::replace(&mut self.check_time, now);
        if offset > self.confirmed_offset {
            (self.confirmed_offset, path.progress_time) = (offset, now);
            self.measure_rate(now);
            let count = self.held.partition_point(|held| held.end_offset <= offset);
            if let Some(write_time) = self.remove_oldest(count) {
                self.codel
                    .record_confirmation(now, check_time, write_time, path.rtt);
            }
        } else if now - path.progress_time.max(oldest_time) > path.compute_stall_timeout() {
            (self.codel, self.max_datagram_bytes) = (Codel::Stalled, 0);
        }
        if self.held.is_empty() {
            (self.codel, self.next_sequence) = Default::default();
            self.held.shrink_to(16);
        }
        for mut packet in (self.copies).take_due(now, offset, path.compute_stall_timeout()) {
            self.write_packet(now, path, &mut packet.as_packet());
        }
    }

    /// Whether the stream is to be dropped, because a RST waits behind its flow's packets.
    pub fn is_reset_overdue(&self, now: Instant, path: &PathState) -> bool {
        let timeout = path.compute_stall_timeout() + RESET_MARGIN;
        self.is_dedicated
            && (self.copies.find_reset_time())
                .is_some_and(|time| now - time.max(path.progress_time) > timeout)
    }

    /// Removes and returns the copies that `match`, with which their TCP flows can continue on another stream.
    pub fn take_segments(
        &mut self,
        now: Instant,
        matches: impl Fn(&Packet) -> bool,
    ) -> Vec<OwnedPacket> {
        self.copies.take_matching(now, matches)
    }

    /// Resets the stream, and returns all copies.
    pub fn into_segments(mut self, now: Instant) -> Vec<OwnedPacket> {
        self.copies.take_all(now)
    }

    fn remove_expired(&mut self) {
        let count = (self.stream.take_expired_count() as usize).min(self.held.len());
        if let Some(last) = self.held.range(..count).next_back() {
            self.copies.record_expiry(last.end_offset);
            let packet_counts =
                (self.held.range(..count)).map(|held| usize::from(held.packet_count));
            (self.counters).record_drops(DropReason::Expired, packet_counts.sum());
            self.remove_oldest(count);
        }
    }

    fn keep_copy(&mut self, now: Instant, packet: &Packet, state: SegmentState, end_offset: u64) {
        let retention = match self.class {
            Class::Realtime if self.is_dedicated => Retention::All,
            _ => Retention::Last,
        };
        (self.copies).insert_packet(
            now,
            packet,
            (state, end_offset),
            (retention, MAX_COPY_BYTES),
        );
    }

    fn get_info(&self, path: &PathState) -> StreamInfo {
        StreamInfo {
            is_dedicated: self.is_dedicated,
            rtt: path.rtt,
        }
    }

    /// The most segments of `packet` in one datagram.
    fn count_datagram_segments(&self, packet: &Packet) -> usize {
        let size = usize::from(packet.offload.segment_size);
        if size == 0 || !packet.can_cross_whole() || self.class == Class::Realtime {
            return 1;
        }
        (self.max_datagram_bytes / size).max(2)
    }

    fn write_packet(&mut self, now: Instant, path: &PathState, packet: &mut Packet) {
        let (count, sequence) = (packet.count_segments(), packet.get_sequence());
        let datagram = self.get_info(path).encode_packet(packet);
        if let Some(end_offset) = self.write_datagram(now, datagram, count as u16, sequence) {
            self.counters.sent.record_packet(packet);
            self.keep_copy(now, packet, SegmentState::Held, end_offset);
        } else {
            (self.counters).record_drops(DropReason::Overflow, count);
            let end_offset = self.held.back().map_or(0, |held| held.end_offset);
            self.keep_copy(now, packet, SegmentState::Dropped, end_offset);
        }
    }

    /// Returns the offset of its end, if the stream has taken it.
    fn write_datagram(
        &mut self,
        now: Instant,
        datagram: &[u8],
        packet_count: u16,
        sequence: (u32, u32),
    ) -> Option<u64> {
        let end_offset = self.stream.send(now, datagram)?;
        self.held_bytes += datagram.len();
        self.held.push_back(HeldDatagram {
            end_offset,
            write_time: now,
            length: datagram.len() as u32,
            packet_count,
            sequence,
        });
        Some(end_offset)
    }

    /// Returns the write time of the last datagram that it removes.
    fn remove_oldest(&mut self, count: usize) -> Option<Instant> {
        self.held.drain(..count).fold(None, |_, held| {
            self.held_bytes -= held.length as usize;
            Some(held.write_time)
        })
    }

    /// Returns whether the flow has already sent all of the `count` sequence numbers from `start`.
    fn record_sequence(&mut self, flow: FlowKey, (start, count): (u32, u32)) -> bool {
        if count == 0 || !self.is_dedicated {
            return false;
        }
        let end = start.wrapping_add(count);
        let is_old = (self.next_sequence).is_some_and(|(other, next)| {
            other == flow && next.wrapping_sub(end).cast_signed() >= 0
        });
        if !is_old {
            self.next_sequence = Some((flow, end));
        }
        is_old
    }

    /// The offset by which recent held packets cover the `count` sequence numbers from `start`.
    fn find_original(&self, now: Instant, (mut start, mut count): (u32, u32)) -> Option<u64> {
        let first_index =
            (self.held).partition_point(|held| now - held.write_time > MAX_ORIGINAL_AGE);
        self.held.range(first_index..).find_map(|held| {
            let (held_start, held_count) = held.sequence;
            let covered = held_count.saturating_sub(start.wrapping_sub(held_start));
            (start, count) = (start.wrapping_add(covered), count.saturating_sub(covered));
            (count == 0).then_some(held.end_offset)
        })
    }

    fn measure_rate(&mut self, now: Instant) {
        let (start_time, start_offset) = self.rate_start;
        if now - start_time >= RATE_PERIOD {
            let share = MAX_DATAGRAM_DURATION.div_duration_f64(now - start_time);
            let bytes = (self.confirmed_offset - start_offset) as f64;
            self.max_datagram_bytes = (bytes * share) as usize;
            self.rate_start = (now, self.confirmed_offset);
        }
    }
}
