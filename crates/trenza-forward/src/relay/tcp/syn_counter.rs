//! Counts the segments that may be the SYN of a client's reused port (journal/tcp-relay-states.md).
//!
//! The kernel has one count for a SYN, a keepalive probe and an ACK. Invariant: while a complete
//! message is stalled, its socket admits either SYNs or the other segments, and the filter changes
//! when the blocked kind has arrived. Before that, the socket admits no retransmission, and a segment
//! that TCP has not answered drew no reset. The count thus has every SYN that can have drawn a reset.

use trenza_linux::segment_filter::BlockedSegments;

/// The kernel's counts of a socket's segments.
#[derive(Clone, Copy, Default)]
pub struct SegmentCounts {
    pub received_count: u32,
    pub dropped_count: u32,
}

#[derive(Default)]
pub struct SynCounter {
    /// The received segments and the sent ACKs at the client's FIN, until the socket has `filter`.
    /// Meanwhile, it blocks retransmissions.
    initial_counts: Option<[u32; 2]>,
    /// The socket's filter, and the counts at its latest check.
    filter: Option<(BlockedSegments, SegmentCounts)>,
    /// The received segments that are known to be no SYN.
    excluded_count: u32,
    is_finished: bool,
}

impl SynCounter {
    /// `received_count` includes no reset. The result wraps, like the kernel's count.
    pub fn count_possible_syns(&self, received_count: u32) -> u32 {
        let count = match self.filter {
            Some((BlockedSegments::Syn, counts)) => counts.received_count,
            _ => received_count,
        };
        count.wrapping_sub(self.excluded_count)
    }

    /// The client's FIN has arrived. Returns whether the socket has to start blocking retransmissions.
    /// See [`handle_counts`](Self::handle_counts).
    pub fn handle_fin(&mut self, received_count: u32, ack_count: u32) -> bool {
        let is_first = self.initial_counts.is_none() && self.filter.is_none() && !self.is_finished;
        if is_first {
            self.initial_counts = Some([received_count, ack_count]);
        }
        is_first
    }

    /// Rules out the client's ACKs and window updates that precede the filter. `received_count`
    /// includes no reset, and `ack_count` is that of the sent segments without data.
    pub fn handle_counts(&mut self, received_count: u32, ack_count: u32) {
        if let Some([initial_received_count, initial_ack_count]) = &mut self.initial_counts {
            let count = received_count.wrapping_sub(*initial_received_count);
            if count == 0 {
                *initial_ack_count = ack_count;
            }
            let answer_count = ack_count.wrapping_sub(*initial_ack_count);
            self.excluded_count = (count.wrapping_sub(answer_count) as i32).max(0) as u32;
        }
    }

    /// Returns the filter that the socket needs instead of its present one. `counts` precede any
    /// reset. A blocked SYN delays a new connection, so SYNs pass unless `expects_acks` holds.
    pub fn select_filter(
        &mut self,
        counts: SegmentCounts,
        expects_acks: bool,
    ) -> Option<BlockedSegments> {
        let Some((blocked, previous)) = self.filter else {
            let blocked = if expects_acks {
                BlockedSegments::Syn
            } else {
                BlockedSegments::Others
            };
            return (!self.is_finished).then_some(blocked);
        };
        let received_count = counts.received_count.wrapping_sub(previous.received_count);
        // TCP also counts an admitted segment that it discards as dropped.
        let has_blocked =
            counts.dropped_count.wrapping_sub(previous.dropped_count) > received_count;
        self.filter = Some((blocked, counts));
        match blocked {
            BlockedSegments::Syn => {
                self.excluded_count = self.excluded_count.wrapping_add(received_count);
                has_blocked.then_some(BlockedSegments::Others)
            }
            BlockedSegments::Others => has_blocked.then_some(BlockedSegments::Syn),
        }
    }

    /// The socket has the filter `blocked`, and `counts` were read after that change.
    pub fn handle_filter(&mut self, blocked: BlockedSegments, counts: SegmentCounts) {
        (self.initial_counts, self.filter) = (None, Some((blocked, counts)));
    }

    /// No message waits any more. Returns whether the socket has a filter to remove.
    pub fn finish(&mut self) -> bool {
        self.is_finished = true;
        self.filter.take().is_some() || self.initial_counts.is_some()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Segments of one kind arrive in each period, and the relay checks the socket after each.
    #[test]
    fn only_syns_are_counted_and_no_kind_stays_blocked() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut counts = SegmentCounts {
                received_count: u32::MAX - 3,
                dropped_count: u32::MAX,
            };
            let mut counter = SynCounter::default();
            let mut filter = counter.select_filter(counts, random.random()).unwrap();
            counter.handle_filter(filter, counts);
            let mut expected = counter.count_possible_syns(counts.received_count);
            for _ in 0..20 {
                let (is_syn, count): (bool, u32) = (random.random(), random.random_range(1..4));
                let is_blocked = is_syn == (filter == BlockedSegments::Syn);
                let admitted_count = if is_blocked { 0 } else { count };
                // TCP discards a SYN and a keepalive probe, but no ACK.
                let dropped_count = if is_blocked || is_syn || random.random() {
                    count
                } else {
                    0
                };
                counts.received_count = counts.received_count.wrapping_add(admitted_count);
                counts.dropped_count = counts.dropped_count.wrapping_add(dropped_count);
                expected = expected.wrapping_add(admitted_count * u32::from(is_syn));
                assert_eq!(
                    counter.count_possible_syns(counts.received_count),
                    expected,
                    "seed {seed}"
                );
                let new_filter = counter.select_filter(counts, false);
                assert_eq!(new_filter.is_some(), is_blocked, "seed {seed}");
                filter = new_filter.unwrap_or(filter);
                counter.handle_filter(filter, counts);
            }
        }
    }
}
