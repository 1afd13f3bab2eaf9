//! One link's record of an overload of its gateway.

use std::ops::Range;
use std::time::Duration;

use super::{Link, ProbeRole};
use crate::Instant;
use crate::congestion::RttEstimator;
use crate::overload::{MAX_CREDITED_DELAY, REPORT_LIFETIME};

/// A standby gateway's report of a severe queue counts until the link's next probe.
const STANDBY_REPORT_LIFETIME: Duration = Duration::from_millis(2500);
/// Covers a growing queue, and leaves the recovery bound time for four retransmissions.
const MAX_GROWTH_ALLOWANCE: Duration = Duration::from_millis(100);
/// A queue of this length shows that the gateway's limits are insufficient.
const SEVERE_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// How long a severe queue keeps hedges away. It covers two probes of a standby gateway.
const SEVERE_REPORT_LIFETIME: Duration = Duration::from_secs(5);
const MIN_PROBED_STALL: Duration = Duration::from_millis(250);
/// Each admitted connection subtracts this from the measured duration of an overload.
const ADMISSION_CREDIT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct LinkOverload {
    /// From the latest report, which counts until `end_time`.
    queue_delay: Duration,
    end_time: Instant,
    /// `end_time` of the latest report of the link's own gateway.
    report_end_time: Instant,
    severe_end_time: Instant,
    /// Client: the period in which the gateway has had a queue and no uploads left to shed.
    full_period: Range<Instant>,
}

impl Link {
    /// Records a report of the gateway's input queue.
    pub(crate) fn set_queue_delay(&mut self, now: Instant, queue_delay: Duration) {
        self.overload.report_end_time = now + REPORT_LIFETIME;
        self.presume_queue_delay(now, queue_delay);
        if self.must_shed_copies(now) {
            self.overload.end_time = now + STANDBY_REPORT_LIFETIME;
        }
    }

    /// Acts as on a report, without counting the gateway as one that has reported.
    pub(crate) fn presume_queue_delay(&mut self, now: Instant, queue_delay: Duration) {
        self.overload.set_queue_delay(now, queue_delay);
    }

    /// Whether `realtime` data on this link gets no second copy and no stall probe. What goes to a standby
    /// gateway is itself redundant, whereas a feed waits for what goes to the primary.
    pub(crate) fn must_shed_copies(&self, now: Instant) -> bool {
        self.overload.is_severe(now) && self.is_to_standby_gateway()
    }

    pub(crate) fn is_to_standby_gateway(&self) -> bool {
        matches!(
            self.probe_role(),
            ProbeRole::StandbyGateway | ProbeRole::StandbyGatewaySecondary
        )
    }
}

impl LinkOverload {
    fn set_queue_delay(&mut self, now: Instant, queue_delay: Duration) {
        self.queue_delay = queue_delay.min(MAX_CREDITED_DELAY);
        self.end_time = now + REPORT_LIFETIME;
        if self.is_severe(now) {
            self.severe_end_time = now + SEVERE_REPORT_LIFETIME;
        }
    }

    /// The gateway is full now. Returns for how long it has been, less a quarter of the pauses:
    /// a nearly full gateway recovers whenever it stops admitting connections.
    pub(crate) fn extend_full_period(&mut self, now: Instant) -> Duration {
        let Range { start, end } = self.full_period;
        self.full_period = now.min(start + (now - end) * 5 / 4)..now + REPORT_LIFETIME;
        now - self.full_period.start
    }

    /// Client: a gateway that admits connections quickly is handling a reconnect storm, and is not full.
    pub(crate) fn on_connection_admitted(&mut self) {
        let period = &mut self.full_period;
        period.start = period.end.min(period.start + ADMISSION_CREDIT);
    }

    pub(crate) fn lasts_beyond(&self, time: Instant) -> bool {
        time < self.end_time
    }

    pub(crate) fn has_report_beyond(&self, time: Instant) -> bool {
        time < self.report_end_time
    }

    pub(crate) fn is_severe(&self, now: Instant) -> bool {
        self.lasts_beyond(now) && self.queue_delay > SEVERE_QUEUE_DELAY
    }

    pub(crate) fn was_recently_severe(&self, now: Instant) -> bool {
        now < self.severe_end_time
    }

    /// The queue that the gateway reports, or its last one if a severe queue may have dropped the next report.
    pub(crate) fn get_recent_queue_delay(&self, now: Instant) -> Duration {
        self.queue_delay * u32::from(self.lasts_beyond(now) || self.was_recently_severe(now))
    }

    /// How much later than by `rtt` a packet that was sent at `sent_time` is overdue.
    pub(crate) fn get_ack_allowance(&self, sent_time: Instant, rtt: &RttEstimator) -> Duration {
        if !self.lasts_beyond(sent_time) {
            return Duration::ZERO;
        }
        let unmeasured_delay = (rtt.min() + self.queue_delay).saturating_sub(rtt.latest());
        unmeasured_delay + MAX_GROWTH_ALLOWANCE.min(4 * self.queue_delay)
    }

    /// The queue that the gateway reports; zero without a report.
    pub(crate) fn get_queue_delay(&self, now: Instant) -> Duration {
        self.queue_delay * u32::from(self.lasts_beyond(now))
    }

    /// Whether a severe queue accounts for a stream's `stall`, which then gets no stall probe.
    pub(crate) fn explains_stall(&self, now: Instant, stall: Duration) -> bool {
        self.is_severe(now) && stall <= MIN_PROBED_STALL + 2 * self.queue_delay
    }

    /// When the latest report expires.
    pub(super) fn end_time(&self) -> Instant {
        self.end_time
    }
}
