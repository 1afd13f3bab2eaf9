//! Limits how often a busy server thread wakes up, like a network card's interrupt moderation.
//!
//! A wake-up costs more than a packet. So a worker that has just been woken pauses before it waits
//! again, and then finds a batch. `journal/worker-batching.md` has the measurements.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The shortest time between wake-ups. Twice this is the most latency that a pause adds.
const INTERVAL: Duration = Duration::from_millis(1);
/// Below this many messages in a batch, the interval is doubled.
const EFFICIENT_MESSAGES: u32 = 128;
/// A pause that collects fewer messages has only delayed them, as in a request-response exchange.
const MIN_USEFUL_MESSAGES: u32 = 3;
const MAX_BACKOFF: u32 = 4096;

#[derive(Default)]
pub(crate) struct Moderator {
    message_count: AtomicU32,
    policy: Mutex<Policy>,
}

#[derive(Default)]
struct Policy {
    last_wake: Option<Instant>,
    has_paused: bool,
    /// Waits without a pause after the next useless one; doubles with each.
    backoff: u32,
    skip_count: u32,
}

impl Policy {
    /// `message_count` arrived since the previous call.
    fn choose_pause(&mut self, now: Instant, message_count: u32) -> Option<Duration> {
        if std::mem::take(&mut self.has_paused) {
            let is_useful = message_count >= MIN_USEFUL_MESSAGES;
            self.skip_count = if is_useful { 0 } else { self.backoff };
            self.backoff = if is_useful {
                self.backoff / 2
            } else {
                (2 * self.backoff + 1).min(MAX_BACKOFF)
            };
        }
        if self.skip_count > 0 {
            self.skip_count -= 1;
            return None;
        }
        let factor = if message_count < EFFICIENT_MESSAGES {
            2
        } else {
            1
        };
        let pause = (self.last_wake? + factor * INTERVAL).checked_duration_since(now);
        self.has_paused = pause.is_some();
        pause
    }
}

impl Moderator {
    pub fn count_messages(&self, count: usize) {
        self.message_count
            .fetch_add(count as u32, Ordering::Relaxed);
    }

    /// Call when the thread has no task left to run.
    pub fn pause_thread(&self) {
        let message_count = self.message_count.swap(0, Ordering::Relaxed);
        let pause = self
            .policy
            .lock()
            .choose_pause(Instant::now(), message_count);
        if let Some(pause) = pause {
            std::thread::sleep(pause);
        }
    }

    pub fn record_wake(&self) {
        self.policy.lock().last_wake = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pauses in 100,000 waits that each follow `work_time` of work on `message_count` messages.
    fn count_pauses(work_time: Duration, message_count: u32) -> usize {
        let start = Instant::now();
        let mut policy = Policy {
            last_wake: Some(start),
            ..Policy::default()
        };
        (0..100_000)
            .filter_map(|_| policy.choose_pause(start + work_time, message_count))
            .count()
    }

    #[test]
    fn only_a_steady_flow_with_idle_time_pauses() {
        assert_eq!(count_pauses(INTERVAL / 10, 10), 100_000);
        assert_eq!(count_pauses(3 * INTERVAL, 10), 0);
        assert!(count_pauses(INTERVAL / 10, 1) < 50);
    }
}
