//! A server worker's response to overload.
//!
//! The worker reports the delay of its input queues to its clients, which then send fewer probes and
//! retransmissions. While a queue stands, it lowers its limits.
//! `journal/measured-input-queue.md` has the measurements.
//!
#![doc = include_str!("design.md")]

mod feed_delay;
mod input;
mod limits;
mod load;
mod rebindings;
#[cfg(test)]
mod tests;
mod upstream;

use std::time::Duration;

use self::feed_delay::FeedDelay;
pub(crate) use self::input::MAX_QUEUE_DELAY;
use self::input::QueueMeter;
pub use self::input::{InputQueue, InputSample};
pub(crate) use self::limits::MIN_BULK_RATE;
use self::limits::{Limits, MAX_BULK_RATE, Round};
pub(crate) use self::load::Load;
use self::rebindings::RebindingMeter;
use self::upstream::UpstreamMeter;
pub(crate) use self::upstream::{LinkMeter, RttSample};
use crate::Instant;

/// Fewer clients cause no reconnect storm, and their congestion controllers keep the queue short.
pub(crate) const MIN_CLIENT_COUNT: usize = 12;
/// How long one report counts. A vehicle's probes are answered more often.
pub(crate) const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// No timeout grows by more than this for a queue.
pub(crate) const MAX_CREDITED_DELAY: Duration = Duration::from_secs(2);
/// The `bulk` rate while feeds wait. No other report has a rate below `MIN_BULK_RATE`.
const FEED_DELAY_BULK_RATE: u64 = MIN_BULK_RATE / 2;
/// A round with enough RTT samples or with a measured queue ends after the first duration, any other
/// after the second.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);
/// The backlogs of cellular clients reach a worker within this time after its pause.
const PRESUMPTION_PERIOD: Duration = Duration::from_millis(100);

/// The content of an OVERLOAD frame.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Report {
    pub(crate) queue_delay: Duration,
    /// In bytes per second on each link.
    pub(crate) bulk_rate: u64,
}

#[derive(Default)]
pub(crate) struct OverloadController {
    /// Indexed by `InputQueue`.
    queues: [QueueMeter; 2],
    feed_delay: FeedDelay,
    /// How long the latest datagram that was read had waited in its queue.
    input_wait: Duration,
    pub(crate) rebindings: RebindingMeter,
    upstream: UpstreamMeter,
    limits: Limits,
    has_enough_clients: bool,
    round_start: Instant,
    handshake_count: u32,
    max_handshake_wait: Duration,
    /// The standing delay of the previous round, if that had a queue.
    previous_delay: Option<Duration>,
    report_end: Instant,
    /// The least delay that is reported after a pause, until `presumption_end`.
    presumed_delay: Duration,
    presumption_end: Instant,
    /// Whether the report follows from a measurement, and so concerns every link.
    is_report_measured: bool,
}

impl OverloadController {
    pub(crate) fn record_input(&mut self, now: Instant, queue: InputQueue, sample: InputSample) {
        self.queues[queue as usize].record_sample(now, sample);
        self.input_wait = sample.delay;
        if queue == InputQueue::Feed {
            let (meter, is_storm) = (&self.queues[queue as usize], self.rebindings.is_storm(now));
            // What a pause leaves behind predicts a long queue. Holding that would hide a later crash for as long.
            let delay = match is_storm || !meter.follows_pause() {
                true => meter.get_excessive_delay(),
                false => meter.get_lasting_delay(now).min(sample.delay),
            };
            self.feed_delay.record_sample(now, delay, is_storm);
        }
        if self.has_enough_clients
            && (sample.drop_count > 0
                || self.is_queue_delayed(queue)
                || self.feed_delay.has_report(now))
        {
            self.report_end = now + REPORT_LIFETIME;
            self.is_report_measured = true;
        }
    }

    /// The process was suspended for `duration`. All clients will answer its first packets with their
    /// backlogs at once, so those packets report a queue that cannot be measured yet.
    pub(crate) fn on_pause_ended(&mut self, now: Instant, duration: Duration) {
        if self.has_enough_clients {
            self.presumed_delay = duration.min(REPORT_LIFETIME);
            self.presumption_end = now + PRESUMPTION_PERIOD;
            self.is_report_measured = true;
            self.report_end = now + REPORT_LIFETIME;
        }
    }

    /// Records a `sample` of a link that has carried `total_bytes` so far.
    pub(crate) fn record_rtt(
        &mut self,
        now: Instant,
        link: &mut LinkMeter,
        sample: RttSample,
        total_bytes: u64,
    ) {
        self.upstream.record_sample(now, link, sample, total_bytes);
    }

    pub(crate) fn is_queue_delayed(&self, queue: InputQueue) -> bool {
        !self.queues[queue as usize].get_excessive_delay().is_zero()
    }

    pub(crate) fn get_input_wait(&self) -> Duration {
        self.input_wait
    }

    /// Whether feeds wait for the worker or soon may, so that work for which no flow waits has to yield.
    pub(crate) fn must_save_work(&self, now: Instant) -> bool {
        self.rebindings.is_storm(now) || self.feed_delay.is_held(now)
    }

    /// When the timer for `deadline` of a connection in `queue` expires. What has arrived by a deadline
    /// usually cancels it, so the timer waits until that has been read. The timers of late connections
    /// would otherwise take the time that the worker needs for their input.
    pub(crate) fn defer_deadline(
        &self,
        now: Instant,
        queue: InputQueue,
        deadline: Instant,
    ) -> Instant {
        let delay = self.queues[queue as usize].get_lasting_delay(now);
        deadline + delay.min(MAX_CREDITED_DELAY)
    }

    /// The longest delay that a client's datagram meets, or zero if that is harmless.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        self.get_measured_delay().max(self.upstream.delay())
    }

    /// How much longer a datagram waits in the feed queue than in the general one.
    pub(crate) fn get_extra_feed_delay(&self) -> Duration {
        let [general, feed] = self.queues.each_ref().map(QueueMeter::get_excessive_delay);
        feed.saturating_sub(general)
    }

    /// What the client of `link` has to be told.
    pub(crate) fn get_report(&self, now: Instant, link: &LinkMeter) -> Option<Report> {
        let is_due = now < self.report_end
            && (self.is_report_measured || !self.upstream.is_outside_queue(link));
        let presumed_delay = self.presumed_delay * u32::from(now < self.presumption_end);
        is_due.then(|| Report {
            queue_delay: self
                .get_queue_delay()
                .max(presumed_delay)
                .max(self.feed_delay.get_held_delay(now)),
            bulk_rate: match self.feed_delay.is_held(now) {
                true => FEED_DELAY_BULK_RATE,
                false => self.limits.bulk_rate(),
            },
        })
    }

    pub(crate) fn next_handshake_time(&self) -> Instant {
        self.limits.next_handshake_time()
    }

    /// The oldest handshake in the queue has been there for `wait`.
    pub(crate) fn on_handshake_started(&mut self, now: Instant, wait: Duration) {
        self.limits.on_handshake_started(now);
        self.handshake_count += 1;
        self.max_handshake_wait = self.max_handshake_wait.max(wait);
    }

    /// Adjusts the limits if the round is complete.
    pub(crate) fn update_limits(&mut self, now: Instant, client_count: usize) {
        let duration = now - self.round_start;
        let has_evidence =
            self.upstream.has_enough_samples() || !self.get_measured_delay().is_zero();
        if duration < MIN_ROUND_DURATION || (duration < MAX_ROUND_DURATION && !has_evidence) {
            return;
        }
        self.round_start = now;
        let handshake_count = std::mem::take(&mut self.handshake_count);
        let round = Round {
            duration,
            client_count: client_count as u64,
            max_link_rate: self.upstream.finish_round(now),
            handshake_rate: (f64::from(handshake_count) / duration.as_secs_f64()) as u64,
            max_handshake_wait: std::mem::take(&mut self.max_handshake_wait),
        };
        let [general, feed] = self.queues.each_mut().map(QueueMeter::finish_round);
        let delay = (general.standing_delay.max(feed.standing_delay)).max(self.upstream.delay());
        // A small socket buffer overflows before its delay is excessive.
        let delay = (delay > MAX_QUEUE_DELAY || general.has_drops || feed.has_drops)
            .then_some(delay.max(MAX_QUEUE_DELAY));
        self.has_enough_clients = client_count >= MIN_CLIENT_COUNT;
        match (std::mem::replace(&mut self.previous_delay, delay), delay) {
            _ if !self.has_enough_clients => return self.limits = Limits::default(),
            (_, None) => self.limits.distribute_spare_capacity(round),
            _ if !self.is_report_measured && self.upstream.is_underused() => {}
            (Some(previous), Some(delay)) if delay + duration / 16 >= previous => {
                self.limits.shed_load(round, delay)
            }
            // The queue is new, or it is shrinking.
            _ => {}
        }
        self.is_report_measured &= now < self.report_end;
        if delay.is_some() || self.limits.bulk_rate() < MAX_BULK_RATE {
            self.report_end = now + REPORT_LIFETIME;
        }
    }

    fn get_measured_delay(&self) -> Duration {
        let [general, feed] = self.queues.each_ref().map(QueueMeter::get_excessive_delay);
        general.max(feed)
    }
}
