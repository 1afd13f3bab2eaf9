//! Limits how often a server reads its socket, like a network card's interrupt moderation.
//!
//! A wake-up costs as much as 15 packets, mostly in cache misses.
//! So under a steady flow a worker polls its socket on a timer instead of waiting for it.
//! `journal/worker-batching.md` has the measurements.

use std::time::Duration;

use trenza_proto::Instant;

/// The runtime's timer adds a millisecond on average to each pause.
const MIN_PAUSE: Duration = Duration::from_micros(100);
/// A pacer makes up for this delay.
const SHORT_PAUSE: Duration = Duration::from_millis(1);
/// For a worker with many connections that sends only small packets.
const LONG_PAUSE: Duration = Duration::from_millis(3);
/// A pause that collects fewer packets has only delayed them, as in a request-response exchange.
const MIN_USEFUL_COUNT: u32 = 3;
const MAX_BACKOFF: u32 = 4096;
/// A larger batch saves nothing more.
const MAX_TARGET_COUNT: usize = 160;
/// A pause fills at most this fraction of the socket's buffer.
const BUFFER_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct Moderator {
    /// The packets that a pause should collect.
    target_count: u32,
    /// The packets since the socket was last drained.
    packet_count: u32,
    last_drain: Instant,
    pause_end: Option<Instant>,
    /// Whether the next pause must be a short one.
    pub needs_short_pause: bool,
    /// Waits without a pause after the next useless one; doubles with each.
    backoff: u32,
    skip_count: u32,
}

impl Moderator {
    /// For a socket that holds `packet_capacity` packets.
    pub fn new(packet_capacity: usize) -> Self {
        Self {
            target_count: (packet_capacity / BUFFER_DIVISOR).min(MAX_TARGET_COUNT) as u32,
            ..Self::default()
        }
    }

    /// When to read the socket next. `None` means as soon as it is readable.
    pub fn pause_end(&self) -> Option<Instant> {
        self.pause_end
    }

    /// Records a read of `packet_count` packets, and chooses the next pause if the socket `is_drained`.
    pub fn record_read(&mut self, now: Instant, packet_count: usize, is_drained: bool) {
        self.packet_count = self.packet_count.saturating_add(packet_count as u32);
        if is_drained {
            self.pause_end = self.choose_pause(now).map(|pause| now + pause);
        }
    }

    fn choose_pause(&mut self, now: Instant) -> Option<Duration> {
        let packet_count = std::mem::take(&mut self.packet_count);
        let period = now - std::mem::replace(&mut self.last_drain, now);
        let max_pause = if std::mem::take(&mut self.needs_short_pause) {
            SHORT_PAUSE
        } else {
            LONG_PAUSE
        };
        if self.pause_end.is_some() && packet_count >= MIN_USEFUL_COUNT {
            self.backoff /= 2;
        } else if self.pause_end.is_some() {
            self.skip_count = self.backoff;
            self.backoff = (2 * self.backoff + 1).min(MAX_BACKOFF);
        }
        if self.skip_count > 0 {
            self.skip_count -= 1;
            return None;
        }
        Some((period / packet_count.max(1) * self.target_count).clamp(MIN_PAUSE, max_pause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pauses after 100,000 reads of `packet_count` packets, one each millisecond.
    fn list_pauses(capacity: usize, packet_count: usize, needs_short_pause: bool) -> Vec<Duration> {
        let mut moderator = Moderator::new(capacity);
        let read_socket = |index| {
            let now = Instant::ZERO + Duration::from_millis(index);
            moderator.needs_short_pause = needs_short_pause;
            moderator.record_read(now, packet_count, true);
            Some(moderator.pause_end()? - now)
        };
        (1..=100_000).filter_map(read_socket).collect()
    }

    #[test]
    fn only_a_steady_flow_pauses() {
        assert_eq!(list_pauses(4000, 10, false), vec![LONG_PAUSE; 100_000]);
        assert_eq!(list_pauses(4000, 10, true), vec![SHORT_PAUSE; 100_000]);
        assert!(list_pauses(4000, 1, false).len() < 50);
    }

    #[test]
    fn pause_leaves_most_of_a_small_buffer_free() {
        let expected = Duration::from_micros(500);
        assert_eq!(list_pauses(200, 100, false), vec![expected; 100_000]);
    }
}
