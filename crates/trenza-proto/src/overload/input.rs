//! What a worker measures of its own input queues.
//!
//! A queue counts only while the worker reads without emptying it. Input that has merely waited for a
//! descheduled thread delays no later datagram.

use std::time::Duration;

use crate::Instant;

/// A longer queue makes probes overdue on the fastest links, and their retransmissions add to it.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// Datagrams that arrived in one burst would otherwise predict an unbounded delay.
const MAX_LOAD_FACTOR: f32 = 4.0;

/// One of the two queues in which a server worker's datagrams wait.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum InputQueue {
    /// Every datagram that is not for the feed queue.
    General,
    /// The datagrams of authenticated `realtime` connections.
    Feed,
}

impl InputQueue {
    /// While both queues have a backlog, the feed queue is read this many times as often as the other.
    pub const FEED_WEIGHT: u32 = 4;
}

/// The state of an input queue after a read.
#[derive(Clone, Copy, Debug, Default)]
pub struct InputSample {
    /// How long the last datagram that was read had waited; zero if that is unknown.
    pub delay: Duration,
    /// The datagrams that the queue has dropped since the previous sample.
    pub drop_count: u64,
    /// Whether more datagrams wait.
    pub has_backlog: bool,
}

/// The outcome of one round for one queue.
#[derive(Clone, Copy, Default)]
pub(super) struct QueueRound {
    /// The least delay, which a burst does not raise.
    pub(super) standing_delay: Duration,
    pub(super) has_drops: bool,
}

#[derive(Default)]
pub(super) struct QueueMeter {
    backlog_start: Option<Instant>,
    /// When the queue was last seen empty.
    drain_time: Instant,
    /// The delay of the latest datagram.
    delay: Duration,
    reference_read_time: Instant,
    reference_arrival_time: Instant,
    /// The arrival rate divided by the service rate, up to the reference datagram.
    load_factor: f32,
    /// The wait of the latest datagram, excessive or not.
    wait: Duration,
    /// Whether that wait has jumped during the present backlog, as it does after a pause of the process.
    follows_pause: bool,
    round: QueueRound,
}

impl QueueMeter {
    pub(super) fn record_sample(&mut self, now: Instant, sample: InputSample) {
        self.backlog_start = (sample.has_backlog).then(|| self.backlog_start.unwrap_or(now));
        let has_jumped =
            sample.delay > std::mem::replace(&mut self.wait, sample.delay) + MAX_QUEUE_DELAY;
        self.follows_pause = sample.has_backlog && (self.follows_pause || has_jumped);
        self.delay = match self.backlog_start {
            // Timestamps come from the wall clock, so a step of that clock must not count as a delay.
            Some(start) if now - start > MAX_QUEUE_DELAY => sample.delay.min(now - self.drain_time),
            Some(_) => Duration::ZERO,
            None => {
                self.drain_time = now;
                Duration::ZERO
            }
        };
        self.update_load_factor(now, now - sample.delay);
        self.round.standing_delay = self.round.standing_delay.min(self.delay);
        self.round.has_drops |= sample.drop_count > 0;
    }

    /// The datagram at the head of a growing queue has waited less than the next arrival will.
    fn update_load_factor(&mut self, now: Instant, arrival_time: Instant) {
        let service_time = now - self.reference_read_time;
        if self.backlog_start.is_none_or(|start| start == now) {
            self.load_factor = 1.0;
        } else if service_time > MAX_QUEUE_DELAY.max(self.delay / 4) {
            let factor = service_time.div_duration_f32(arrival_time - self.reference_arrival_time);
            self.load_factor = factor.clamp(1.0, MAX_LOAD_FACTOR);
        } else {
            return;
        }
        (self.reference_read_time, self.reference_arrival_time) = (now, arrival_time);
    }

    /// The delay that a datagram arriving now can expect, or zero if it is within `MAX_QUEUE_DELAY`.
    pub(super) fn get_excessive_delay(&self) -> Duration {
        let delay = self.delay.mul_f32(self.load_factor);
        delay * u32::from(delay > MAX_QUEUE_DELAY)
    }

    /// The excessive delay, up to the time for which the backlog has lasted. The old datagrams that a
    /// pause leaves behind are read at once, and delay no later one for that long.
    pub(super) fn get_lasting_delay(&self, now: Instant) -> Duration {
        let duration = now - self.backlog_start.unwrap_or(now);
        self.get_excessive_delay().min(duration)
    }

    pub(super) fn follows_pause(&self) -> bool {
        self.follows_pause
    }

    pub(super) fn finish_round(&mut self) -> QueueRound {
        let next_round = QueueRound {
            standing_delay: self.delay,
            has_drops: false,
        };
        std::mem::replace(&mut self.round, next_round)
    }
}
