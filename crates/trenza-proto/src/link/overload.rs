//! One link's record of an overload of its gateway.

use std::ops::Range;
use std::time::Duration;

use crate::Instant;
use crate::congestion::RttEstimator;

/// How long one OVERLOAD frame counts. The vehicle's probes are answered more often.
pub(crate) const REPORT_LIFETIME: Duration = Duration::from_secs(1);
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Covers a growing queue, and leaves the recovery bound time for four retransmissions.
const MAX_GROWTH_ALLOWANCE: Duration = Duration::from_millis(100);
/// A queue of this length shows that the gateway's limits are insufficient.
const SEVERE_QUEUE_DELAY: Duration = Duration::from_millis(60);
const MIN_PROBED_STALL: Duration = Duration::from_millis(250);
/// The usual interval of a link with many connections.
const MAX_PROBE_SPACING: Duration = Duration::from_millis(400);
/// Each admitted connection subtracts this from the measured duration of an overload.
const ADMISSION_CREDIT: Duration = Duration::from_millis(200);
/// A growing queue raises the RTT's variation too, so `jitter` follows it by only 1 ms a second.
const JITTER_GROWTH_DIVISOR: u32 = 1000;
const MIN_RATE_PERIOD: Duration = Duration::from_millis(20);
/// For this long, a new link's baseline RTT is corrected by the worker's queue at its first sample. The
/// correction is an estimate, and must not go on showing a queue that has drained.
const BASELINE_CORRECTION_LIFETIME: Duration = Duration::from_secs(10);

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
    /// Client: the period in which the gateway has had a queue and no uploads left to shed.
    full_period: Range<Instant>,
    next_probe_time: Instant,
    /// Server: when the link last counted in the worker's measurement, and its bytes until then.
    sample_time: Instant,
    sampled_bytes: u64,
    jitter: Duration,
    /// Server: the minimum RTT at the first sample less the worker's queue, and when that estimate expires.
    initial_baseline: Option<(Duration, Instant)>,
}

impl LinkOverload {
    pub(crate) fn set_queue_delay(&mut self, now: Instant, queue_delay: Duration) {
        self.queue_delay = queue_delay.min(MAX_QUEUE_DELAY);
        self.end_time = now + REPORT_LIFETIME;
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

    pub(crate) fn is_severe(&self, now: Instant) -> bool {
        self.lasts_beyond(now) && self.queue_delay > SEVERE_QUEUE_DELAY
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

    /// The least time between the probes of a healthy link.
    pub(crate) fn get_probe_spacing(&self, now: Instant) -> Duration {
        MAX_PROBE_SPACING.min(4 * self.queue_delay) * u32::from(self.lasts_beyond(now))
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
    /// The minimum RTT of a link that began in the worker's queue of `worker_delay` includes that queue.
    /// Without a correction, a storm of new vehicles would hide the queue that it has built.
    pub(crate) fn take_sample(
        &mut self,
        now: Instant,
        round_start: Instant,
        total_bytes: u64,
        worker_delay: Duration,
        rtt: &RttEstimator,
    ) -> Option<LinkSample> {
        (self.sample_time < round_start).then(|| {
            let duration = now - std::mem::replace(&mut self.sample_time, now);
            let bytes = total_bytes - std::mem::replace(&mut self.sampled_bytes, total_bytes);
            self.jitter = rtt
                .variation()
                .min(self.jitter + duration / JITTER_GROWTH_DIVISOR);
            let (initial_baseline, expiry) = *self.initial_baseline.get_or_insert((
                rtt.min().saturating_sub(worker_delay),
                now + BASELINE_CORRECTION_LIFETIME,
            ));
            let baseline = match now < expiry {
                true => rtt.min().min(initial_baseline),
                false => rtt.min(),
            };
            LinkSample {
                queue_delay: rtt.latest().saturating_sub(baseline + 2 * self.jitter),
                byte_rate: (bytes as f64 / duration.max(MIN_RATE_PERIOD).as_secs_f64()) as u64,
            }
        })
    }
}
