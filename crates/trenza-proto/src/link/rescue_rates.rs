//! How much of a link each stalled stream gets, and how often.

use std::time::Duration;

use super::rescue::BASE_RATE;
use super::{Link, Throttle};
use crate::Instant;

/// The rescues of this many streams fit into any queue. More are the aftermath of an outage.
pub(crate) const FEW_STALLED_COUNT: usize = 12;
/// A link's rate is unknown for this long after it starts to work, and until it has sent this many bytes.
const RESUMPTION_PERIOD: Duration = Duration::from_secs(1);
const MEASURED_BYTES: u64 = 50_000;
/// IP, UDP, packet and frame headers, and the tag.
const PACKET_OVERHEAD: u64 = 72;
/// Stream data may lengthen one round of all stalled streams to this fraction of the recovery bound.
const ROUND_DIVISOR: u32 = 12;
/// With this fraction of the bound between them, about eight late rescues arrive within it.
const REPEAT_DIVISOR: u32 = 16;
/// Repetitions before the acknowledgment is due would fill a slow link with this many streams.
const SATURATING_COUNT: u32 = 16;
/// Plus a quarter of the RTT with its queue.
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(200);
const MAX_COUNTED_QUEUE: Duration = Duration::from_millis(800);
/// A link that loses more has a full queue, which would drop the rescues too.
const OVERFLOW_LOSS_RATE: f32 = 0.25;

impl Link {
    /// Promise 3's bound, if this is the fastest link.
    fn get_recovery_bound(&self) -> Duration {
        Duration::from_secs(1) + 3 * self.get_stall_rtt()
    }

    /// Starts the throttle if it is needed, and fits the budget to `stalled_count` streams.
    pub(crate) fn prepare_rescue(
        &mut self,
        now: Instant,
        stalled_count: usize,
        has_late_backlog: bool,
    ) {
        let is_rate_unknown = !self.is_working()
            || now - self.working_since < RESUMPTION_PERIOD
            || self.sent_bytes < MEASURED_BYTES;
        let rate = if is_rate_unknown {
            BASE_RATE
        } else {
            self.congestion.rate()
        };
        if stalled_count > FEW_STALLED_COUNT || (is_rate_unknown && has_late_backlog) {
            let throttle = self
                .throttle
                .get_or_insert_with(|| Box::new(Throttle::new(now, rate)));
            throttle.extend_duration(now);
        }
        let link_rate = self
            .throttle
            .as_ref()
            .map_or(rate, |throttle| throttle.rate());
        self.rescues.set_budget(stalled_count, link_rate);
    }

    /// The bytes of stream data that the budget allows for each of `stalled_count` streams.
    pub(crate) fn compute_rescue_share(&self, now: Instant, stalled_count: usize) -> u64 {
        // On a failed link every packet is overdue at once, so each repetition would take the whole share.
        if !self.is_working() || !self.rescues.has_long_budget(now) {
            return 0;
        }
        let round_ms = (self.get_recovery_bound() / ROUND_DIVISOR).as_millis() as u64;
        (self.rescues.rate() * round_ms / 1000 / stalled_count as u64)
            .saturating_sub(PACKET_OVERHEAD)
    }

    /// Returns when a rescue that is sent now is repeated. Few streams repeat before they can know of a
    /// loss, and many wait for the acknowledgment.
    pub(crate) fn compute_repeat_time(&mut self, now: Instant, stalled_count: usize) -> Instant {
        let silence = self
            .rescues
            .measure_silence(now, self.health.latest_delivered());
        let delay = self.health.latest_delivery_delay().max(silence);
        let counted_delay = delay.clamp(self.rtt.min(), self.rtt.min() + MAX_COUNTED_QUEUE);
        let timeout = self
            .probe_timeout()
            .max(delay)
            .min(MAX_REPEAT_INTERVAL + counted_delay / 4);
        let weight = stalled_count.min(SATURATING_COUNT as usize) as u32;
        now + (timeout * weight / SATURATING_COUNT).max(self.get_recovery_bound() / REPEAT_DIVISOR)
    }

    /// Pauses all classes but `Realtime` until `end`, if the link's queue is overflowing.
    pub(crate) fn pause_on_overflow(&mut self, end: Instant) {
        if self.congestion.loss_rate() > OVERFLOW_LOSS_RATE {
            self.data_pause_end = end;
        }
    }
}
