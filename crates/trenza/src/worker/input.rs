//! A server worker's two input queues: which to read, and what each read has measured.
//!
//! A feed's datagram waits for at most one turn of the general queue, and neither queue starves the other.

use std::time::SystemTime;

use trenza_proto::{InputQueue, InputSample, InterfaceId};

use crate::io::Arrival;

/// The queues in the order of reading. A round relays only after all of its reads, so a feed loses
/// nothing by being last, and gains what has arrived meanwhile.
pub(super) const INPUT_QUEUES: [InputQueue; 2] = [InputQueue::General, InputQueue::Feed];
/// A turn of the general queue reads no further batch after this many datagrams. Each round repeats
/// the sends, the wake-ups of local services and the misses on their code (journal/worker-rounds.md).
const MAX_TURN_DATAGRAM_COUNT: usize = 384;

/// The index of the socket of `queue`. A server sends only through the general one.
pub(super) fn get_socket_id(queue: InputQueue) -> InterfaceId {
    InterfaceId(queue as u16)
}

#[derive(Default)]
pub(super) struct InputState {
    /// Indexed by `InputQueue`.
    total_drop_counts: [u32; 2],
    /// The consecutive reads that have not emptied the feed queue.
    feed_run_length: u32,
    /// Of the last message that was read from the general queue.
    general_arrival: Arrival,
}

impl InputState {
    pub fn should_read(&self, queue: InputQueue) -> bool {
        queue == InputQueue::Feed || self.feed_run_length.is_multiple_of(InputQueue::FEED_WEIGHT)
    }

    /// Whether a turn of `queue` that has read `datagram_count` may read another batch. It may not
    /// take the share of feeds that are behind.
    pub fn may_extend_turn(&self, queue: InputQueue, datagram_count: usize) -> bool {
        queue == InputQueue::General
            && self.feed_run_length == 0
            && datagram_count < MAX_TURN_DATAGRAM_COUNT
    }

    /// Measures the general queue while the work of its last batch is unfinished.
    pub fn measure_unfinished_batch(&mut self) -> InputSample {
        self.record_read(InputQueue::General, self.general_arrival, true)
    }

    /// Records a read from `queue`, whose last message has `arrival`.
    pub fn record_read(
        &mut self,
        queue: InputQueue,
        arrival: Arrival,
        has_backlog: bool,
    ) -> InputSample {
        if queue == InputQueue::Feed {
            self.feed_run_length = self.feed_run_length.wrapping_add(1) * u32::from(has_backlog);
        } else {
            self.general_arrival = arrival;
        }
        let known_count = &mut self.total_drop_counts[queue as usize];
        let total_count = arrival.total_drop_count.unwrap_or(*known_count);
        let delay = (arrival.time).and_then(|time| SystemTime::now().duration_since(time).ok());
        InputSample {
            delay: delay.unwrap_or_default(),
            drop_count: total_count
                .wrapping_sub(std::mem::replace(known_count, total_count))
                .into(),
            has_backlog,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_of_feeds_leaves_the_general_queue_a_share() {
        let mut state = InputState::default();
        for (has_backlog, expected_count) in [(true, 25), (false, 100)] {
            let general_reads = (0..100).filter(|_| {
                state.record_read(InputQueue::Feed, Arrival::default(), has_backlog);
                state.should_read(InputQueue::General)
            });
            assert_eq!(general_reads.count(), expected_count);
        }
    }

    #[test]
    fn general_turn_is_extended_up_to_its_limit_unless_feeds_have_a_backlog() {
        let mut state = InputState::default();
        for (has_backlog, expected_count) in [(false, MAX_TURN_DATAGRAM_COUNT), (true, 0)] {
            for _ in 0..InputQueue::FEED_WEIGHT {
                state.record_read(InputQueue::Feed, Arrival::default(), has_backlog);
            }
            assert!(state.should_read(InputQueue::General));
            let counts =
                (0..).take_while(|count| state.may_extend_turn(InputQueue::General, *count));
            assert_eq!(counts.count(), expected_count);
            assert!(!state.may_extend_turn(InputQueue::Feed, 0));
        }
    }

    #[test]
    fn each_drop_counts_once_across_the_overflow_of_the_total() {
        let mut state = InputState::default();
        let drop_counts = [Some(u32::MAX), None, Some(u32::MAX), Some(2)].map(|total_drop_count| {
            let arrival = Arrival {
                time: None,
                total_drop_count,
            };
            state
                .record_read(InputQueue::General, arrival, true)
                .drop_count
        });
        assert_eq!(drop_counts, [u32::MAX.into(), 0, 0, 3]);
    }
}
