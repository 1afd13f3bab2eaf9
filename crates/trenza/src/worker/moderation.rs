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
/// Each new stream keeps the thread awake for this long. A backlog's connections to a service open one
/// after the other, and each waits for several events.
const AWAKE_TIME_PER_STREAM: Duration = Duration::from_millis(20);
const MAX_AWAKE_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Moderator {
    /// The packets that a pause should collect.
    target_count: u32,
    /// The packets since the socket was last drained.
    packet_count: u32,
    last_drain: Instant,
    pause_end: Option<Instant>,
    /// Whether the latest read has drained the socket, and allowed a long pause.
    may_sleep: bool,
    awake_end: Instant,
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

    /// The end of the pause, if the thread's other events may wait for it too.
    pub fn sleep_end(&self) -> Option<Instant> {
        (self.pause_end).filter(|end| self.may_sleep && *end > self.awake_end)
    }

    /// Records that peers have opened `stream_count` streams.
    pub fn record_new_streams(&mut self, now: Instant, stream_count: u32) {
        let end = self.awake_end.max(now) + AWAKE_TIME_PER_STREAM * stream_count;
        self.awake_end = end.min(now + MAX_AWAKE_TIME);
    }

    /// Records a read of `packet_count` packets, and chooses the next pause if the socket `is_drained`.
    pub fn record_read(&mut self, now: Instant, packet_count: usize, is_drained: bool) {
        self.packet_count = self.packet_count.saturating_add(packet_count as u32);
        self.may_sleep = is_drained && !self.needs_short_pause;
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
    fn thread_sleeps_only_in_a_long_pause_after_a_drained_socket() {
        let (mut moderator, mut now) = (Moderator::new(4000), Instant::ZERO);
        for (needs_short_pause, is_drained, expected) in [
            (false, true, Some(LONG_PAUSE)),
            (false, false, None),
            (true, true, None),
            (false, true, Some(LONG_PAUSE)),
        ] {
            now = now + LONG_PAUSE;
            moderator.needs_short_pause = needs_short_pause;
            moderator.record_read(now, 10, is_drained);
            assert_eq!(moderator.sleep_end().map(|end| end - now), expected);
        }
    }

    #[test]
    fn new_streams_keep_the_thread_awake_for_a_limited_time() {
        for (stream_count, expected_ms) in [(0, 0), (10, 200), (100_000, 3000)] {
            let mut moderator = Moderator::new(4000);
            moderator.record_new_streams(Instant::ZERO, stream_count);
            let first_sleep = (0..4000).step_by(10).find(|ms| {
                moderator.record_read(Instant::ZERO + Duration::from_millis(*ms), 10, true);
                moderator.sleep_end().is_some()
            });
            assert_eq!(first_sleep, Some(expected_ms));
        }
    }

    #[test]
    fn pause_leaves_most_of_a_small_buffer_free() {
        let expected = Duration::from_micros(500);
        assert_eq!(list_pauses(200, 100, false), vec![expected; 100_000]);
    }
}
