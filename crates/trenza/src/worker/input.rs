//! A server worker's two input queues: which to read, and what each read has measured.
//!
//! A feed's datagram waits for at most one batch of other input, and neither queue starves the other.

use std::time::SystemTime;

use trenza_proto::{InputQueue, InputSample, InterfaceId};

use crate::io::Arrival;

/// The queues in the order of reading.
pub(super) const INPUT_QUEUES: [InputQueue; 2] = [InputQueue::Feed, InputQueue::General];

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
