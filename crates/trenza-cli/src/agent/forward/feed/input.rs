//! How long the bytes in a program's TCP socket have waited for the relay.

use std::collections::VecDeque;
use std::os::fd::RawFd;
use std::time::Instant;

use trenza_forward::relay::tcp::{count_unread_bytes, read_tcp_info};

/// A socket that holds this many bytes and receives no more is taken to have blocked its program.
const FULL_LENGTH: u64 = 32 << 10;
/// Further arrivals share the latest entry.
const MAX_ENTRY_COUNT: usize = 4096;

pub struct SocketInput {
    descriptor: RawFd,
    /// The end offset of unread bytes, and the sample that first saw them. Oldest first.
    arrivals: VecDeque<(u64, Instant)>,
    /// Whether the program has been blocked since the socket was last empty. The bytes that arrive
    /// afterwards may have waited in the program ever since.
    has_blocked: bool,
}

impl SocketInput {
    pub fn new(descriptor: RawFd) -> Self {
        Self {
            descriptor,
            arrivals: VecDeque::new(),
            has_blocked: false,
        }
    }

    pub fn find_oldest_arrival(&mut self, now: Instant) -> Option<Instant> {
        let unread_length = count_unread_bytes(self.descriptor).unwrap_or(0);
        let info = (unread_length > 0).then(|| read_tcp_info(self.descriptor).ok());
        let end_offset = info.flatten().map_or(0, |info| info.tcpi_bytes_received);
        self.record_offsets(now, end_offset.saturating_sub(unread_length), end_offset)
    }

    fn record_offsets(
        &mut self,
        now: Instant,
        read_offset: u64,
        end_offset: u64,
    ) -> Option<Instant> {
        if read_offset == end_offset {
            *self = Self::new(self.descriptor);
            return None;
        }
        let is_full = self.arrivals.len() == MAX_ENTRY_COUNT;
        match self.arrivals.back_mut() {
            Some((end, _)) if *end == end_offset => {
                self.has_blocked |= end_offset - read_offset >= FULL_LENGTH;
            }
            Some((end, _)) if self.has_blocked || is_full => *end = end_offset,
            _ => self.arrivals.push_back((end_offset, now)),
        }
        let read_count = (self.arrivals).partition_point(|(end, _)| *end <= read_offset);
        self.arrivals.drain(..read_count);
        self.arrivals.front().map(|(_, time)| *time)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn bytes_behind_a_full_socket_are_as_old_as_its_block() {
        let (start, mut input) = (Instant::now(), SocketInput::new(-1));
        for (second, read_offset, end_offset, expected_s) in [
            (0, 0, 100, Some(0)),
            (1, 50, 100_000, Some(0)),
            (2, 100, 100_000, Some(1)),
            (200, 150_000, 250_000, Some(1)),
            (201, 250_000, 250_000, None),
            (202, 250_000, 250_100, Some(202)),
        ] {
            let now = start + Duration::from_secs(second);
            let arrival = input.record_offsets(now, read_offset, end_offset);
            assert_eq!(arrival.map(|time| (time - start).as_secs()), expected_s);
        }
    }
}
