//! The connections that wait for a link's pacer, by class.

use std::collections::VecDeque;
use std::time::Duration;

use crate::stream::quantum::{MAX_SHORT_BACKLOG, MIN_QUANTUM, PACKET_LENGTH, ShortCredit};
use crate::{Class, ConnectionHandle, Instant};

/// A waiting class's credit for each byte of a higher class: over 5% of the link even while three classes
/// wait.
const MIN_SHARE: f32 = 1.0 / 16.0;
/// A class in which many connections wait gets enough credit to send each a small packet, such as the
/// announcement of a path, twice a second. This is that rate for one connection; `MAX_SHARE` limits the
/// total.
const WAITER_RATE: f32 = 200.0;
const MAX_SHARE: f32 = 0.5;
/// Up to this many bytes per second, `realtime` data gives the lower classes no credit. No feed has a
/// higher rate.
const MAX_RESERVED_RATE: f32 = 65_536.0;
/// Credit with which a class is served out of turn.
const CREDIT_THRESHOLD: u32 = 1200;
/// Video's credit on a link that starts to carry data. Its share of an initial window is less than
/// one packet, and its reader can use only whole datagrams or frames.
const INITIAL_VIDEO_CREDIT: u32 = 4500;
/// With a shorter RTT, the window grows soon enough without that credit.
const INITIAL_CREDIT_RTT: Duration = Duration::from_millis(250);
/// Seconds over which the load of a class is averaged.
const LOAD_PERIOD: f32 = 0.5;

#[derive(Clone, Debug, Default)]
struct ClassQueue {
    /// Each connection with the bytes that it had waiting when it joined.
    waiters: VecDeque<(ConnectionHandle, u32)>,
    backlog: u64,
    credit: u32,
    short_credit: ShortCredit,
    /// Turns are time slices, for which a short backlog that passed the others would not pay.
    is_sliced: bool,
    /// Bytes sent, decaying over `LOAD_PERIOD`.
    recent_bytes: f32,
    /// Since when the class has had a waiter whenever the link could send.
    waiting_since: Option<Instant>,
}

/// Strict priority between classes, with a minimum share for each, and round robin within one.
/// As among streams, short backlogs get up to a quarter of a class's bytes out of turn.
#[derive(Clone, Debug, Default)]
pub(crate) struct SendQueue {
    classes: [ClassQueue; 4],
    last_sent: Instant,
}

impl SendQueue {
    pub(crate) fn push(&mut self, class: Class, connection: ConnectionHandle, backlog: u64) {
        let backlog = u32::try_from(backlog).unwrap_or(u32::MAX);
        let queue = &mut self.classes[class.index()];
        // A waiter that needs under half of the mean number of packets goes first, within that share.
        let is_short = u64::from(backlog) <= MAX_SHORT_BACKLOG
            && 2 * PACKET_LENGTH.max(backlog.into()) * (queue.waiters.len() as u64) < queue.backlog;
        if is_short && !queue.is_sliced && queue.short_credit.is_available() {
            queue
                .short_credit
                .spend(u64::from(backlog).clamp(MIN_QUANTUM, PACKET_LENGTH));
            queue.waiters.push_front((connection, backlog));
        } else {
            queue.waiters.push_back((connection, backlog));
        }
        queue.backlog += u64::from(backlog);
    }

    /// The class whose turn it is, among those that have a waiter that `is_ready`.
    pub(crate) fn next_class(&self, is_ready: impl Fn(Class) -> bool) -> Option<Class> {
        let mut waiting = Class::ALL
            .into_iter()
            .filter(|class| self.waiter_count(*class) > 0 && is_ready(*class));
        let first = waiting.next()?;
        waiting
            .find(|class| self.classes[class.index()].credit >= CREDIT_THRESHOLD)
            .or(Some(first))
    }

    /// The index of the first waiter of `class` whose connection and backlog satisfy `predicate`.
    pub(super) fn find_waiter(
        &self,
        class: Class,
        predicate: impl Fn(ConnectionHandle, u32) -> bool,
    ) -> Option<usize> {
        let mut waiters = self.classes[class.index()].waiters.iter();
        waiters.position(|(connection, backlog)| predicate(*connection, *backlog))
    }

    pub(super) fn set_sliced(&mut self, class: Class, is_sliced: bool) {
        self.classes[class.index()].is_sliced = is_sliced;
    }

    /// Returns the waiter's connection and backlog.
    pub(super) fn remove_waiter(
        &mut self,
        class: Class,
        index: usize,
    ) -> Option<(ConnectionHandle, u32)> {
        let queue = &mut self.classes[class.index()];
        let (connection, backlog) = queue.waiters.remove(index)?;
        queue.backlog -= u64::from(backlog);
        Some((connection, backlog))
    }

    /// Accounts for `length` bytes of `class` on a link of `rate` bytes per second.
    pub(crate) fn on_sent(
        &mut self,
        now: Instant,
        class: Class,
        length: usize,
        rate: u64,
        rtt: Duration,
    ) {
        let decay = self.compute_decay(now);
        self.last_sent = now;
        if decay == 0.0 && rtt >= INITIAL_CREDIT_RTT {
            self.classes[Class::Video.index()].credit = INITIAL_VIDEO_CREDIT;
        }
        self.classes
            .iter_mut()
            .for_each(|queue| queue.recent_bytes *= decay);
        let (served, lower) = self.classes[class.index()..].split_at_mut(1);
        served[0].recent_bytes += length as f32;
        served[0].short_credit.earn(length as u64);
        served[0].credit = served[0].credit.saturating_sub(length as u32);
        if class == Class::Realtime && served[0].recent_bytes < MAX_RESERVED_RATE * LOAD_PERIOD {
            return;
        }
        for queue in lower.iter_mut().filter(|queue| !queue.waiters.is_empty()) {
            let share = (queue.waiters.len() as f32 * WAITER_RATE / rate as f32)
                .clamp(MIN_SHARE, MAX_SHARE);
            queue.credit += (length as f32 * share).ceil() as u32;
        }
    }

    pub(crate) fn record_waiting_classes(&mut self, now: Instant) {
        for queue in &mut self.classes {
            let since = queue.waiting_since.unwrap_or(now);
            queue.waiting_since = (!queue.waiters.is_empty()).then_some(since);
        }
    }

    /// For how long `class` has had a backlog.
    pub(crate) fn get_waiting_time(&self, now: Instant, class: Class) -> Duration {
        now - self.classes[class.index()].waiting_since.unwrap_or(now)
    }

    fn compute_decay(&self, now: Instant) -> f32 {
        (1.0 - (now - self.last_sent).as_secs_f32() / LOAD_PERIOD).max(0.0)
    }

    /// The part of `rate` that higher classes have recently left to `class`.
    pub(crate) fn compute_available_rate(&self, now: Instant, class: Class, rate: u64) -> f32 {
        let higher_bytes: f32 = self.classes[..class.index()]
            .iter()
            .map(|queue| queue.recent_bytes)
            .sum();
        (rate as f32 - higher_bytes * self.compute_decay(now) / LOAD_PERIOD)
            .max(rate as f32 * MIN_SHARE)
    }

    /// Whether `realtime` data waits, or was sent within the last seconds.
    pub(crate) fn carries_realtime(&self, now: Instant) -> bool {
        self.carries_class(now, Class::Realtime)
    }

    pub(crate) fn carries_class(&self, now: Instant, class: Class) -> bool {
        let queue = &self.classes[class.index()];
        !queue.waiters.is_empty() || queue.recent_bytes * self.compute_decay(now) >= 1.0
    }

    pub(crate) fn list_waiters(&self) -> impl Iterator<Item = ConnectionHandle> {
        self.classes
            .iter()
            .flat_map(|queue| &queue.waiters)
            .map(|(connection, _)| *connection)
    }

    pub(crate) fn waiter_count(&self, class: Class) -> usize {
        self.classes[class.index()].waiters.len()
    }

    /// Bytes that wait with a higher priority than `class`.
    pub(crate) fn backlog_above(&self, class: Class) -> u64 {
        self.classes[..class.index()]
            .iter()
            .map(|queue| queue.backlog)
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn short_backlogs_pass_long_ones_with_at_most_a_quarter_of_the_bytes() {
        let class = Class::Standard;
        for seed in 0..100 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (long_count, short_length) = (rng.random_range(2..300), rng.random_range(1..1200));
            let (mut queue, mut passed_bytes) = (SendQueue::default(), 0);
            let create_handle = |slot| ConnectionHandle { slot, serial: 0 };
            (0..long_count).for_each(|slot| queue.push(class, create_handle(slot), 1 << 20));
            for slot in 0..long_count {
                // Each packet is followed by the arrival of a new short backlog.
                loop {
                    let sender = queue.remove_waiter(class, 0).unwrap().0.slot;
                    let length = if sender == slot { 1200 } else { short_length };
                    queue.on_sent(Instant::ZERO, class, length, 1 << 20, Duration::ZERO);
                    queue.push(class, create_handle(u32::MAX), short_length as u64);
                    if sender == slot {
                        break;
                    }
                    assert_eq!(sender, u32::MAX, "seed {seed}");
                    passed_bytes += length;
                }
            }
            let expected_bytes = 1..=400 * long_count as usize + 1200;
            assert!(expected_bytes.contains(&passed_bytes), "seed {seed}");
        }
    }

    #[test]
    fn video_passes_a_backlog_only_when_a_satellite_link_starts_to_carry_data() {
        let mut queue = SendQueue::default();
        for class in [Class::Standard, Class::Video] {
            queue.push(class, ConnectionHandle { slot: 0, serial: 0 }, 1 << 20);
        }
        let mut count_video_packets = |(time_ms, rtt_ms)| {
            let now = Instant::ZERO + Duration::from_millis(time_ms);
            let classes = std::iter::repeat_with(|| {
                let class = queue.next_class(|_| true).unwrap();
                queue.on_sent(now, class, 1200, 20_000, Duration::from_millis(rtt_ms));
                class
            });
            classes
                .take(10)
                .filter(|class| *class == Class::Video)
                .count()
        };
        assert_eq!(
            [(1000, 650), (1100, 650), (2000, 650), (3000, 50)].map(&mut count_video_packets),
            [4, 0, 4, 0]
        );
    }
}
