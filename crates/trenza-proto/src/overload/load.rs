//! A server worker's load, which decides whether it accepts more delay to save CPU time.

use std::time::Duration;

use crate::Instant;
use crate::rate_limit::RateLimit;

/// A worker with this many connections is busy at any rate of datagrams.
const BUSY_CONNECTION_COUNT: usize = 512;
/// An agent has few connections for many flows, so a worker is also busy above this many datagrams a
/// second. With fewer connections, that rate comes from a transfer that needs prompt feedback.
const BUSY_DATAGRAM_RATE: f64 = 6000.0;
const MIN_BUSY_CONNECTION_COUNT: usize = 48;
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// Answers a second to unknown clients while input waits. Each costs as much as dropping six packets.
const BACKLOG_RESPONSE_RATE: u64 = 5000;
/// A socket that is never drained for this long holds more than a burst. A worker at 70% load needs
/// 60 ms to catch up after being descheduled for 25 ms (`journal/reconnect-storms.md`).
const MAX_BACKLOG_DURATION: Duration = Duration::from_millis(100);
/// Withheld credit takes effect only once the senders have used what they had.
const HOLD_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Load {
    is_busy: bool,
    has_high_rate: bool,
    /// The datagrams since `interval_start`.
    datagram_count: u64,
    interval_start: Instant,
    responses: RateLimit<10>,
    backlog_start: Option<Instant>,
    overload_end: Instant,
}

impl Load {
    pub(crate) fn record_datagram(&mut self, now: Instant, connection_count: usize) {
        self.datagram_count += 1;
        if now >= self.interval_start + RATE_INTERVAL {
            let interval = now - std::mem::replace(&mut self.interval_start, now);
            let count = std::mem::take(&mut self.datagram_count);
            self.has_high_rate = count as f64 >= BUSY_DATAGRAM_RATE * interval.as_secs_f64();
        }
        self.is_busy = connection_count >= BUSY_CONNECTION_COUNT
            || (self.has_high_rate && connection_count >= MIN_BUSY_CONNECTION_COUNT);
    }

    /// Whether to send a Retry, a refusal or a Version Negotiation packet. Answering all of a flood
    /// would fill the socket's queue, in which the packets of established connections wait too.
    pub(crate) fn admit_response(&mut self, now: Instant) -> bool {
        if !self.has_backlog() {
            return true;
        }
        let is_admitted = self.responses.is_available(now);
        self.responses
            .spend(now, is_admitted.into(), BACKLOG_RESPONSE_RATE);
        is_admitted
    }

    /// A busy worker acknowledges, and wakes readers, in batches.
    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub(crate) fn set_backlog(&mut self, now: Instant, has_backlog: bool) {
        self.backlog_start = has_backlog.then(|| self.backlog_start.unwrap_or(now));
        let duration = now - self.backlog_start.unwrap_or(now);
        if duration > MAX_BACKLOG_DURATION {
            self.overload_end = now + HOLD_TIME;
        }
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.backlog_start.is_some()
    }

    /// An overloaded worker receives more than it can handle.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overload_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_arrival_times(datagrams_per_s: u32) -> impl Iterator<Item = Instant> {
        let interval = Duration::from_secs(1) / datagrams_per_s;
        (0..2 * datagrams_per_s).map(move |index| Instant::ZERO + index * interval)
    }

    #[test]
    fn a_high_rate_makes_a_worker_busy_only_with_several_vehicles() {
        for (connection_count, rate, expected) in [
            (512, 10, true),
            (100, 5000, false),
            (100, 8000, true),
            (5, 100_000, false),
        ] {
            let mut load = Load::default();
            list_arrival_times(rate).for_each(|now| load.record_datagram(now, connection_count));
            assert_eq!(load.is_busy(), expected, "{connection_count}, {rate}");
        }
    }

    #[test]
    fn responses_are_limited_only_while_input_waits() {
        for (has_backlog, expected) in [(false, 200_000), (true, 10_000)] {
            let mut load = Load::default();
            load.set_backlog(Instant::ZERO, has_backlog);
            let admitted = list_arrival_times(100_000).filter(|now| load.admit_response(*now));
            assert_eq!(admitted.count(), expected);
        }
    }
}
