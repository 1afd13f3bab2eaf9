//! Packets that wait for an acknowledgment.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::{Rng, RngExt};
use smallvec::SmallVec;

use crate::congestion::SentInfo;
use crate::control::Control;
use crate::stream::{Chunk, SentStreamFrame};
use crate::wire::{Ack, packet_number_length};
use crate::{ErrorCode, Instant, TransportError};

/// Bounds the memory of a path that is never acknowledged again.
const MAX_RETAINED_CHUNKS: usize = 1024;

/// One byte would suffice for the unacknowledged range, but the peer cannot decode it in a packet that
/// 128 later ones have overtaken.
const MIN_NUMBER_LENGTH: usize = 2;

/// Distance between skipped packet numbers.
const SKIP_DISTANCE: Range<u64> = 64..2048;

/// What has to be done when a frame is acknowledged or lost.
#[derive(Clone, Copy)]
pub(crate) enum SentFrame {
    Stream(SentStreamFrame),
    Control(Control),
    Crypto {
        offset: u64,
        length: u16,
    },
    /// The packet told the server about the path, in this address epoch.
    Announcement(u8),
}

pub(crate) type SentFrames = SmallVec<[SentFrame; 1]>;

pub(crate) struct SentPacket {
    pub(crate) number: u64,
    pub(crate) info: SentInfo,
    /// Whether it counts against the link's congestion window.
    pub(crate) is_in_flight: bool,
    pub(crate) frames: SentFrames,
    pub(crate) key_generation: u8,
    pub(crate) requests_immediate_ack: bool,
    pub(crate) is_mtu_probe: bool,
}

impl SentPacket {
    pub(crate) fn has_stream_data(&self) -> bool {
        self.frames
            .iter()
            .any(|frame| matches!(frame, SentFrame::Stream(SentStreamFrame::Data(_))))
    }
}

impl SentPacket {
    fn list_chunks(&self) -> impl Iterator<Item = Chunk> {
        self.frames.iter().filter_map(|frame| match frame {
            SentFrame::Stream(SentStreamFrame::Data(chunk)) => Some(*chunk),
            _ => None,
        })
    }
}

/// The ack-eliciting packets of one path, in the order of sending.
#[derive(Default)]
pub(crate) struct SentPackets {
    packets: VecDeque<SentPacket>,
    next_number: u64,
    /// One more than the largest acknowledged number.
    acknowledged_end: u64,
    /// The frames of packets with lower numbers have been queued again, although the packets are not
    /// declared lost.
    overdue_below: u64,
    /// A peer that acknowledges a skipped number is guessing (RFC 9000 section 21.4). 0 is never skipped.
    last_skipped: u64,
    next_skipped: u64,
    /// Number and send time of a recent packet that was declared lost after a later one arrived.
    loss_sample: Option<(u64, Instant)>,
    /// Chunks that left the flight before an ACK frame reached their packet numbers, with those numbers.
    /// Their acknowledgment may still come on another path, and saves sending them again.
    retained: Vec<(u64, Chunk)>,
}

impl SentPackets {
    /// The next packet's number, and the bytes in which to encode it.
    pub(crate) fn peek_number(&self) -> (u64, usize) {
        (
            self.next_number,
            packet_number_length(self.next_number, self.largest_acknowledged())
                .max(MIN_NUMBER_LENGTH),
        )
    }

    pub(crate) fn advance_number(&mut self, rng: &mut impl Rng) {
        self.next_number += 1;
        if self.next_number >= self.next_skipped {
            if self.next_skipped > 0 {
                self.last_skipped = self.next_number;
                self.next_number += 1;
            }
            self.next_skipped = self.next_number + rng.random_range(SKIP_DISTANCE);
        }
    }

    pub(crate) fn push(&mut self, packet: SentPacket) {
        if self.packets.capacity() == 0 {
            // Most connections have one packet in flight at a time.
            self.packets.reserve_exact(1);
        }
        self.packets.push_back(packet);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &SentPacket> {
        self.packets.iter()
    }

    pub(crate) fn len(&self) -> usize {
        self.packets.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// Whether `ack` can change nothing: it repeats earlier frames, and no packet is in flight or watched.
    pub(crate) fn is_repeated_ack(&self, ack: &Ack<'_>) -> bool {
        self.is_empty()
            && ack.largest < self.acknowledged_end
            && self.retained.is_empty()
            && !(self.loss_sample)
                .is_some_and(|(number, _)| ack.ranges().any(|range| range.contains(&number)))
    }

    pub(crate) fn largest_acknowledged(&self) -> Option<u64> {
        self.acknowledged_end.checked_sub(1)
    }

    /// Checks that `ack` names only packets that were sent (RFC 9000 section 13.1).
    pub(crate) fn validate_ack(&self, ack: &Ack<'_>) -> Result<(), TransportError> {
        let is_skipped =
            |range: Range<u64>| self.last_skipped > 0 && range.contains(&self.last_skipped);
        if ack.largest >= self.next_number || ack.ranges().any(is_skipped) {
            let reason = format!(
                "ACK with largest {} covers a packet number that was never sent",
                ack.largest
            );
            return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(reason));
        }
        Ok(())
    }

    /// Raises the largest acknowledged number, below which packets count as lost. A frame from another
    /// link may have overtaken those that report lower numbers, so it counts only if it reaches back to
    /// the oldest packet.
    pub(crate) fn record_largest_acknowledged(&mut self, ack: &Ack<'_>, is_own_link: bool) {
        let is_reached =
            |oldest: &SentPacket| ack.ranges().any(|range| range.start <= oldest.number);
        if is_own_link || self.oldest().is_none_or(is_reached) {
            self.acknowledged_end = self.acknowledged_end.max(ack.largest + 1);
        }
    }

    /// Moves the packets that `ack` covers to `acknowledged`, in ascending order.
    pub(crate) fn take_acknowledged(&mut self, ack: &Ack<'_>, acknowledged: &mut Vec<SentPacket>) {
        for range in ack.ranges() {
            let end = self.find_index(range.end);
            if end == 0 {
                break;
            }
            let start = self.find_index(range.start);
            acknowledged.extend(self.packets.drain(start..end).rev());
        }
        acknowledged.reverse();
        self.release_memory();
    }

    /// Keeps one lost packet for as long again as its loss detection took, and at least for `min_duration`,
    /// to detect a spurious loss. Returns whether it replaces a packet that was really lost.
    pub(crate) fn record_loss(
        &mut self,
        now: Instant,
        packet: &SentPacket,
        min_duration: Duration,
    ) -> bool {
        let sent_time = packet.info.time;
        let is_replaceable = self
            .loss_sample
            .is_none_or(|(_, time)| sent_time - time > min_duration.max(now - sent_time));
        is_replaceable
            && Some(packet.number) < self.largest_acknowledged()
            && self
                .loss_sample
                .replace((packet.number, sent_time))
                .is_some()
    }

    /// The send time of the remembered lost packet, if `ack` covers it.
    pub(crate) fn take_spurious_loss(&mut self, ack: &Ack<'_>) -> Option<Instant> {
        let is_covered =
            |(number, _): &mut (u64, Instant)| ack.ranges().any(|range| range.contains(number));
        self.loss_sample.take_if(is_covered).map(|(_, time)| time)
    }

    /// Remembers the chunks of a packet that leaves the flight before any ACK frame has reached its
    /// number. It may well have arrived, and a late ACK frame then saves sending them again.
    pub(crate) fn retain_lost_chunks(&mut self, packet: &SentPacket) {
        if self.largest_acknowledged() >= Some(packet.number)
            || self.retained.len() >= MAX_RETAINED_CHUNKS
        {
            return;
        }
        self.retained
            .extend(packet.list_chunks().map(|chunk| (packet.number, chunk)));
    }

    /// The retained chunks that `ack` covers. Those that it passes over are forgotten.
    pub(crate) fn take_retained_chunks(&mut self, ack: &Ack<'_>) -> impl Iterator<Item = Chunk> {
        let (later, settled): (Vec<_>, Vec<_>) = std::mem::take(&mut self.retained)
            .into_iter()
            .partition(|(number, _)| *number > ack.largest);
        self.retained = later;
        settled
            .into_iter()
            .filter(|(number, _)| ack.ranges().any(|range| range.contains(number)))
            .map(|(_, chunk)| chunk)
    }

    pub(crate) fn list_frames(&self) -> impl Iterator<Item = &SentFrame> {
        self.packets.iter().flat_map(|packet| &packet.frames)
    }

    /// The chunks in the packets that have not been marked overdue.
    pub(crate) fn list_pending_chunks(&self) -> impl Iterator<Item = Chunk> {
        let packets = self.packets.range(self.find_index(self.overdue_below)..);
        packets.flat_map(SentPacket::list_chunks)
    }

    pub(crate) fn oldest(&self) -> Option<&SentPacket> {
        self.packets.front()
    }

    pub(crate) fn pop_oldest(&mut self) -> Option<SentPacket> {
        let packet = self.packets.pop_front();
        self.release_memory();
        packet
    }

    pub(crate) fn is_overdue(&self, packet: &SentPacket) -> bool {
        packet.number < self.overdue_below
    }

    /// The oldest packet that has not been marked overdue.
    pub(crate) fn oldest_pending(&self) -> Option<&SentPacket> {
        self.packets.get(self.find_index(self.overdue_below))
    }

    /// Marks the packet that `oldest_pending` returns as overdue. It stays in flight.
    pub(crate) fn mark_overdue(&mut self) -> Option<&SentPacket> {
        let packet = self.packets.get(self.find_index(self.overdue_below))?;
        self.overdue_below = packet.number + 1;
        Some(packet)
    }

    /// Takes back the overdue mark of the packets after `number`, and returns their chunks.
    pub(crate) fn clear_overdue(&mut self, number: u64) -> impl Iterator<Item = Chunk> {
        let end = self.find_index(self.overdue_below);
        self.overdue_below = self.overdue_below.min(number + 1);
        self.packets
            .range(self.find_index(self.overdue_below)..end)
            .flat_map(SentPacket::list_chunks)
    }

    /// Index of the first packet whose number is at least `number`.
    fn find_index(&self, number: u64) -> usize {
        match self.packets.front() {
            Some(first) if first.number < number => self
                .packets
                .partition_point(|packet| packet.number < number),
            _ => 0,
        }
    }

    fn release_memory(&mut self) {
        if self.packets.is_empty() {
            self.packets = VecDeque::new();
        }
    }
}

/// Whether `frame` is a control frame that the peer may wait for.
pub(crate) fn is_awaited_control(frame: &SentFrame) -> bool {
    match frame {
        SentFrame::Stream(frame) => frame.is_awaited_control(),
        SentFrame::Control(_) | SentFrame::Crypto { .. } => true,
        SentFrame::Announcement(_) => false,
    }
}
