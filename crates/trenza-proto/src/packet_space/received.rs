//! Received packet numbers, and when to acknowledge them (RFC 9000 section 13.2, ACK frequency section 6).

use std::ops::Range;
use std::time::Duration;

use crate::config::MAX_ACK_DELAY;
use crate::link::RECOVERY_PROBE_INTERVAL;
use crate::range_set::RangeSet;
use crate::wire::Writer;
use crate::{Instant, PathId};

/// The default `ack_delay_exponent`.
const ACK_DELAY_EXPONENT: u32 = 3;
/// Each range is reported in this many ACK frames. A pure receiver gets no acknowledgment of its
/// acknowledgments, so a count is what bounds their size.
const REPORT_COUNT: usize = 4;
/// Copies of a path's last ACK frame that other paths carry, in case its own has failed.
const REPEAT_COUNT: u8 = 2;
const MAX_REPORTED_RANGES: usize = 64;
/// Ranges among this many packets are kept, in case an outage has dropped all of their reports.
const RETAINED_PACKET_COUNT: u64 = 256;
const MAX_RANGES: usize = 512;
/// How long a missing packet is still accepted. Copies that an observer forwards on a faster network
/// overtake the other packets by up to the link's delay.
const REORDERING_PERIOD: Duration = Duration::from_secs(1);
/// A path with at most this many packets for each acknowledgment carries no flow whose rate is measured.
const SPARSE_PACKET_COUNT: u32 = 4;
/// Such a path also has payloads of at most this size, because a flow at 2 Mbit/s has few packets too.
const SPARSE_PAYLOAD_LENGTH: usize = 1000;

/// When the peer wants acknowledgments.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AckPolicy {
    /// Ack-eliciting packets that may stay unacknowledged.
    pub(crate) threshold: u32,
    pub(crate) reordering: u32,
    pub(crate) max_delay: Duration,
}

impl AckPolicy {
    /// RFC 9000 section 13.2.2.
    pub(crate) const DEFAULT: Self = Self {
        threshold: 1,
        reordering: 1,
        max_delay: MAX_ACK_DELAY,
    };
    /// For Initial and Handshake packets.
    pub(crate) const IMMEDIATE: Self = Self {
        threshold: 0,
        ..Self::DEFAULT
    };
    /// What we ask for. Sending an acknowledgment costs as much CPU as receiving three packets.
    pub(crate) const REQUESTED: Self = Self {
        threshold: 9,
        reordering: 3,
        ..Self::DEFAULT
    };
}

#[derive(Debug)]
pub(crate) struct ReceivedPackets {
    ranges: RangeSet,
    /// Lower numbers were forgotten, and count as duplicates (RFC 9000 section 13.2.3).
    floor: u64,
    /// Ranges that end by this number are forgotten at this time.
    next_floor: (u64, Instant),
    /// One more than the largest number received.
    next_expected: u64,
    largest_time: Instant,
    /// `next_expected` at each of the previous ACK frames, oldest first.
    reported: [u64; REPORT_COUNT - 1],
    /// The first missing number that the peer cannot yet have declared lost.
    first_unreported_gap: Option<u64>,
    unacknowledged_count: u32,
    previous_count: u32,
    /// Whether an unacknowledged payload is longer than `SPARSE_PAYLOAD_LENGTH`.
    has_large_packet: bool,
    deadline: Instant,
    last_ack_time: Instant,
    /// How often the latest ACK frame is still to be repeated on other paths.
    repeat_count: u8,
}

impl Default for ReceivedPackets {
    fn default() -> Self {
        Self {
            ranges: RangeSet::default(),
            floor: 0,
            next_floor: (0, Instant::ZERO),
            next_expected: 0,
            largest_time: Instant::ZERO,
            reported: [0; REPORT_COUNT - 1],
            first_unreported_gap: None,
            unacknowledged_count: 0,
            previous_count: 0,
            has_large_packet: false,
            deadline: Instant::NEVER,
            last_ack_time: Instant::ZERO,
            repeat_count: 0,
        }
    }
}

impl ReceivedPackets {
    pub(crate) fn next_expected(&self) -> u64 {
        self.next_expected
    }

    pub(crate) fn prefetch(&self) {
        self.ranges.prefetch_last();
    }

    /// When the packet with the largest number arrived.
    pub(crate) fn largest_time(&self) -> Instant {
        self.largest_time
    }

    pub(crate) fn is_duplicate(&self, number: u64) -> bool {
        number < self.next_expected && (number < self.floor || self.ranges.contains(number))
    }

    pub(crate) fn insert(
        &mut self,
        now: Instant,
        number: u64,
        is_ack_eliciting: bool,
        policy: AckPolicy,
    ) {
        self.ranges.insert(number..number + 1);
        if self.ranges.len() > MAX_RANGES {
            self.discard_first_range();
        }
        let reordering = u64::from(policy.reordering);
        let is_late = number + reordering < self.reported[REPORT_COUNT - 2];
        if number >= self.next_expected {
            if number > self.next_expected {
                self.first_unreported_gap.get_or_insert(self.next_expected);
            }
            self.next_expected = number + 1;
            self.largest_time = now;
        } else {
            self.reported
                .iter_mut()
                .for_each(|reported| *reported = number.min(*reported));
            self.first_unreported_gap.take_if(|gap| *gap == number);
        }
        if !is_ack_eliciting {
            return;
        }
        self.unacknowledged_count += 1;
        let shows_loss = self
            .first_unreported_gap
            .is_some_and(|gap| number >= gap + reordering);
        let is_due = self.unacknowledged_count > policy.threshold
            || (reordering > 0 && (shows_loss || is_late));
        if shows_loss {
            self.first_unreported_gap = None;
        }
        self.deadline = self
            .deadline
            .min(if is_due { now } else { now + policy.max_delay });
    }

    /// Whether a packet that arrives now is unlikely to share its acknowledgment with the next.
    pub(crate) fn is_isolated(&self, now: Instant) -> bool {
        self.largest_time + 2 * MAX_ACK_DELAY < now
    }

    pub(crate) fn request_ack(&mut self, now: Instant) {
        self.deadline = self.deadline.min(now);
    }

    pub(crate) fn postpone_ack(&mut self, deadline: Instant) {
        self.deadline = deadline;
    }

    pub(crate) fn last_ack_time(&self) -> Instant {
        self.last_ack_time
    }

    /// When an ACK frame has to be sent.
    pub(crate) fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Whether an ack-eliciting packet is unacknowledged.
    pub(crate) fn is_pending(&self) -> bool {
        self.deadline != Instant::NEVER
    }

    /// Whether an ACK frame is pending, or is still to be repeated.
    pub(crate) fn has_report(&self) -> bool {
        self.is_pending() || self.repeat_count > 0
    }

    pub(crate) fn record_payload_length(&mut self, length: usize) {
        self.has_large_packet |= length > SPARSE_PAYLOAD_LENGTH;
    }

    pub(crate) fn is_sparse(&self) -> bool {
        !self.has_large_packet
            && self.unacknowledged_count.max(self.previous_count) <= SPARSE_PACKET_COUNT
    }

    /// Whether the one pending packet has followed its predecessor after a pause. A peer that misses
    /// acknowledgments probes more often, so it needs no range again.
    pub(crate) fn follows_idle_period(&self) -> bool {
        self.unacknowledged_count == 1
            && self.largest_time - self.last_ack_time > 2 * RECOVERY_PROBE_INTERVAL
            && (self.ranges.iter().next_back()).is_some_and(|range| range.end - range.start > 1)
    }

    /// Writes the ACK frame, or PATH_ACK for `path`, without changing what is pending. A frame that may
    /// follow an outage `is_complete`: it also has the ranges that earlier frames reported.
    pub(crate) fn write_copy(
        &self,
        now: Instant,
        path: Option<PathId>,
        is_complete: bool,
        writer: &mut Writer<'_>,
    ) -> bool {
        let delay = (now - self.largest_time).as_micros() as u64 >> ACK_DELAY_EXPONENT;
        let is_recent = |range: &Range<u64>| {
            is_complete || range.end > self.reported[0] || range.end == self.next_expected
        };
        let ranges = self.ranges.iter().rev().take_while(is_recent);
        // The oldest of too many ranges hold the late arrivals, which show the peer that it is not losing packets.
        let omitted_count = if self.ranges.len() > MAX_REPORTED_RANGES && !is_complete {
            ranges.clone().count().saturating_sub(MAX_REPORTED_RANGES)
        } else {
            0
        };
        let omitted = MAX_REPORTED_RANGES / 2..MAX_REPORTED_RANGES / 2 + omitted_count;
        let reported = ranges
            .enumerate()
            .filter_map(|(index, range)| (!omitted.contains(&index)).then_some(range));
        writer.put_ack(path, delay, reported)
    }

    pub(crate) fn write_ack(
        &mut self,
        now: Instant,
        path: Option<PathId>,
        is_complete: bool,
        writer: &mut Writer<'_>,
    ) -> bool {
        let is_written = self.write_copy(now, path, is_complete, writer);
        if is_written {
            self.discard_old_ranges(now);
            self.reported.rotate_left(1);
            self.reported[REPORT_COUNT - 2] = self.next_expected;
            self.cancel_ack();
            self.last_ack_time = now;
            self.repeat_count = REPEAT_COUNT;
        }
        is_written
    }

    /// Whether to repeat the last ACK frame now, given that it takes `one_way_delay` to arrive.
    pub(crate) fn take_repeat(
        &mut self,
        now: Instant,
        one_way_delay: impl FnOnce() -> Duration,
    ) -> bool {
        let is_due = self.repeat_count > 0
            && !self.is_pending()
            && now - self.last_ack_time >= one_way_delay();
        self.repeat_count -= u8::from(is_due);
        is_due
    }

    /// The latest ACK frames may have been lost, and their repetitions too.
    pub(crate) fn rearm_repeats(&mut self) {
        self.repeat_count = REPEAT_COUNT;
    }

    /// Drops the obligation to acknowledge; the next ACK frame still covers the packets.
    pub(crate) fn cancel_ack(&mut self) {
        self.has_large_packet = false;
        self.previous_count = std::mem::take(&mut self.unacknowledged_count);
        self.deadline = Instant::NEVER;
    }

    fn discard_old_ranges(&mut self, now: Instant) {
        let (number, time) = self.next_floor;
        if time > now {
            return;
        }
        let limit = number
            .min(self.reported[0])
            .min(self.next_expected.saturating_sub(RETAINED_PACKET_COUNT));
        while self.ranges.len() > 1 && self.ranges.first().is_some_and(|range| range.end <= limit) {
            self.discard_first_range();
        }
        self.next_floor = (self.next_expected, now + REORDERING_PERIOD);
    }

    fn discard_first_range(&mut self) {
        if let Some(range) = self.ranges.pop_first() {
            self.floor = range.end;
        }
    }
}

/// How one path's pending acknowledgment is sent.
#[derive(Default)]
pub(crate) struct AckState {
    /// An IMMEDIATE_ACK is answered on its own path, so that it measures a round trip of the link.
    pub(crate) is_pinned: bool,
    /// Server: the path is in its link's group of acknowledgments, which replaces its timer.
    pub(crate) is_grouped: bool,
}
