//! One link's record of an overload of its gateway.

use std::ops::Range;
use std::time::Duration;

use super::health::{Health, LinkHealth, RECOVERY_PROBE_INTERVAL};
use super::{Link, ProbeRole};
use crate::Instant;
use crate::congestion::RttEstimator;

/// How long one OVERLOAD frame counts. The vehicle's probes are answered more often.
pub(crate) const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// A standby gateway's report of a severe queue counts until the link's next probe.
const STANDBY_REPORT_LIFETIME: Duration = Duration::from_millis(2500);
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Covers a growing queue, and leaves the recovery bound time for four retransmissions.
const MAX_GROWTH_ALLOWANCE: Duration = Duration::from_millis(100);
/// A queue of this length shows that the gateway's limits are insufficient.
const SEVERE_QUEUE_DELAY: Duration = Duration::from_millis(60);
/// How long a severe queue keeps hedges away. It covers two probes of a standby gateway.
const SEVERE_REPORT_LIFETIME: Duration = Duration::from_secs(5);
const MIN_PROBED_STALL: Duration = Duration::from_millis(250);
/// A queue makes all links of a gateway suspect before its first report arrives.
const MIN_PROBE_SPACING: Duration = Duration::from_millis(100);
/// Behind a severe queue, for a standby gateway's link, for which no flow waits.
const STANDBY_PROBE_SPACING: Duration = Duration::from_millis(500);
/// The usual interval of a link with many connections.
const MAX_PROBE_SPACING: Duration = Duration::from_millis(400);
/// Behind a severe queue, a healthy link is probed only once its answers are late by the usual idle interval.
const SEVERE_PROBE_SPACING: Duration = Duration::from_millis(600);
/// Each admitted connection subtracts this from the measured duration of an overload.
const ADMISSION_CREDIT: Duration = Duration::from_millis(200);
/// A growing queue raises the RTT's variation too, so `jitter` follows it by only 1 ms a second.
const JITTER_GROWTH_DIVISOR: u32 = 1000;
const MIN_RATE_PERIOD: Duration = Duration::from_millis(20);
/// For this long, a new link's baseline RTT is corrected by the worker's queue at its first sample. The
/// correction is an estimate, and must not go on showing a queue that has drained.
const BASELINE_CORRECTION_LIFETIME: Duration = Duration::from_secs(10);
/// A higher minimum RTT counts as the link's own once it has lasted this long without an overflowing queue.
const LEAST_RTT_LIFETIME: Duration = Duration::from_secs(30);
/// A minimum RTT within this distance of the least RTT has not risen.
const LEAST_RTT_TOLERANCE: Duration = Duration::from_millis(5);
/// A packet that leaves this long after a report of a much longer queue is sure to pass through it.
const QUEUE_FORMATION_TIME: Duration = Duration::from_millis(200);

/// What a worker has measured of its input queue.
#[derive(Clone, Copy)]
pub(crate) struct WorkerQueue {
    pub(crate) delay: Duration,
    /// Whether many packets have been lost recently.
    pub(crate) is_overflowing: bool,
    /// Whether the queue has outlasted the window of a link's minimum RTT.
    pub(crate) is_in_minimum_rtt: bool,
}

pub(crate) struct LinkSample {
    /// The latest RTT, less its minimum and its usual jitter.
    pub(crate) queue_delay: Duration,
    /// In both directions, since the previous sample.
    pub(crate) byte_rate: u64,
}

#[derive(Default)]
pub(crate) struct LinkOverload {
    /// From the latest report, which counts until `end_time`.
    queue_delay: Duration,
    end_time: Instant,
    /// `end_time` of the latest report of the link's own gateway.
    report_end_time: Instant,
    severe_end_time: Instant,
    /// The latest report's own figure, and when that last doubled.
    reported_delay: Duration,
    growth_time: Instant,
    /// Client: the period in which the gateway has had a queue and no uploads left to shed.
    full_period: Range<Instant>,
    next_probe_time: Instant,
    /// Server: when the link last counted in the worker's measurement, and its bytes until then.
    sample_time: Instant,
    sampled_bytes: u64,
    baseline: Option<Baseline>,
    /// Server: whether the link's RTT shows that the measured delay is one of other clients.
    is_outside_queue: bool,
}

/// Server: what a link's RTT is without the worker's queue.
#[derive(Clone, Copy)]
struct Baseline {
    /// The minimum RTT. Until `expiry` it keeps the estimate with which the link began.
    rtt: Duration,
    expiry: Instant,
    /// The minimum RTT before its latest rise, and when that rise counts as the link's own.
    least_rtt: Duration,
    least_rtt_expiry: Instant,
    jitter: Duration,
}

impl Baseline {
    /// Updates both estimates with the link's `min_rtt`.
    fn update_rtts(&mut self, now: Instant, min_rtt: Duration, queue: WorkerQueue) {
        self.rtt = match now < self.expiry {
            true => self.rtt.min(min_rtt),
            false => min_rtt,
        };
        if !self.has_risen() || (queue.is_overflowing && queue.delay > LEAST_RTT_TOLERANCE) {
            self.least_rtt = self.least_rtt.min(self.rtt);
        } else if self.least_rtt_expiry <= now {
            self.least_rtt = self.rtt;
        } else {
            return;
        }
        self.least_rtt_expiry = now + LEAST_RTT_LIFETIME;
    }

    fn has_risen(&self) -> bool {
        self.rtt > self.least_rtt + LEAST_RTT_TOLERANCE
    }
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
        (self.overload).set_queue_delay(now, queue_delay, &self.health, &self.rtt);
    }

    /// The queue makes every probe overdue, and the usual reaction to that would lengthen it.
    pub(crate) fn get_earliest_probe_time(&self, now: Instant) -> Instant {
        let (health, is_severe) = (&self.health, self.overload.is_severe(now));
        let queue_delay = self.overload.get_queue_delay(now);
        let spacing = match health.state() {
            LinkHealth::Healthy if is_severe => {
                let last_evidence = health.last_probe().max(health.latest_round_trip());
                return last_evidence + SEVERE_PROBE_SPACING + queue_delay;
            }
            _ if is_severe && self.is_to_standby_gateway() => STANDBY_PROBE_SPACING,
            LinkHealth::Healthy => MAX_PROBE_SPACING.min(4 * queue_delay),
            LinkHealth::Failed => RECOVERY_PROBE_INTERVAL.min(4 * queue_delay),
            _ => (4 * queue_delay).clamp(MIN_PROBE_SPACING, RECOVERY_PROBE_INTERVAL),
        };
        // At most one probe waits in a severe queue.
        health.last_probe() + spacing.max(queue_delay * u32::from(is_severe))
    }

    /// Whether `realtime` data on this link gets no second copy and no stall probe. What goes to a standby
    /// gateway is itself redundant, whereas a feed needs its copies to pass the primary's full queue.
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
    /// Server: the record of the link to which a NAT has rebound this one. After a NAT's reboot all links
    /// are new, and their first samples include the queue that the rebinding causes.
    pub(super) fn create_successor(&self, now: Instant) -> Self {
        Self {
            sample_time: now,
            baseline: self.baseline.map(|baseline| Baseline {
                expiry: now + BASELINE_CORRECTION_LIFETIME,
                ..baseline
            }),
            ..Self::default()
        }
    }

    /// A worker cannot tell its queue from a delay in most clients' carrier, so a link that has had an
    /// answer since the queue formed takes at most twice its own RTT for it.
    fn set_queue_delay(
        &mut self,
        now: Instant,
        queue_delay: Duration,
        health: &Health,
        rtt: &RttEstimator,
    ) {
        let previous_delay = std::mem::replace(&mut self.reported_delay, queue_delay);
        if queue_delay > 2 * previous_delay || !self.lasts_beyond(now) {
            self.growth_time = now;
        }
        self.queue_delay = queue_delay.min(MAX_QUEUE_DELAY);
        if health.latest_round_trip() > self.growth_time + QUEUE_FORMATION_TIME {
            let own_delay = rtt.latest().max(health.latest_delivery_delay());
            self.queue_delay = self.queue_delay.min(2 * own_delay);
        }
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

    pub(crate) fn is_outside_queue(&self) -> bool {
        self.is_outside_queue
    }

    pub(crate) fn was_recently_severe(&self, now: Instant) -> bool {
        now < self.severe_end_time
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

    /// In a long queue every stream seems to stall. Only a `stall` that it does not explain gets a
    /// stall probe, and the link has only one in that queue.
    pub(crate) fn permit_stall_probe(&mut self, now: Instant, stall: Duration) -> bool {
        if !self.is_severe(now) {
            return true;
        }
        let is_permitted =
            stall > MIN_PROBED_STALL + 2 * self.queue_delay && self.next_probe_time <= now;
        if is_permitted {
            self.next_probe_time = now + self.queue_delay;
        }
        is_permitted
    }

    /// Once after each `round_start`: the link's contribution to the worker's measurement.
    ///
    /// The minimum RTT of a link that began in the worker's `queue` includes that queue.
    /// Without a correction, a storm of new vehicles would hide the queue that it has built. The minimum
    /// also absorbs a queue that lasts, so the earlier minimum replaces it while that queue overflows.
    pub(crate) fn take_sample(
        &mut self,
        now: Instant,
        round_start: Instant,
        total_bytes: u64,
        queue: WorkerQueue,
        rtt: &RttEstimator,
    ) -> Option<LinkSample> {
        (self.sample_time < round_start).then(|| {
            let duration = now - std::mem::replace(&mut self.sample_time, now);
            let bytes = total_bytes - std::mem::replace(&mut self.sampled_bytes, total_bytes);
            let interval = duration * u32::from(self.baseline.is_some());
            let baseline = self.baseline.get_or_insert_with(|| {
                let own_rtt = rtt.min().saturating_sub(queue.delay);
                Baseline {
                    rtt: own_rtt,
                    expiry: now + BASELINE_CORRECTION_LIFETIME,
                    least_rtt: own_rtt,
                    least_rtt_expiry: now + LEAST_RTT_LIFETIME,
                    jitter: own_rtt / 2,
                }
            });
            baseline.jitter =
                (rtt.variation()).min(baseline.jitter + interval / JITTER_GROWTH_DIVISOR);
            baseline.update_rtts(now, rtt.min(), queue);
            self.is_outside_queue =
                queue.is_in_minimum_rtt && rtt.min() <= baseline.least_rtt + LEAST_RTT_TOLERANCE;
            let own_rtt = match queue.is_overflowing {
                true => baseline.least_rtt,
                false => baseline.rtt,
            };
            LinkSample {
                queue_delay: rtt.latest().saturating_sub(own_rtt + 2 * baseline.jitter),
                byte_rate: (bytes as f64 / duration.max(MIN_RATE_PERIOD).as_secs_f64()) as u64,
            }
        })
    }
}
