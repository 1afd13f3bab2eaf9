//! Keeps a server worker's input queue short, by limiting first uploads and then handshakes.
//!
//! Neither limits itself. A new connection costs about 16 packets outside any congestion window, and
//! hundreds of delay-based senders each take the queue that the others keep for their baseline.
//! `journal/overload.md` has the measurements.

mod meter;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::meter::{MAX_QUEUE_DELAY, MIN_ROUND_DURATION, Measurement, Meter};
use super::Shared;
use crate::Instant;
use crate::link::{Link, REPORT_LIFETIME};
use crate::rate_limit::RateLimit;

/// Fewer clients cause no storm, and their queues cannot be told from the worker's.
pub(super) const MIN_CLIENT_COUNT: usize = 12;
/// The most by which a growing queue is reported longer than it was measured.
const MAX_EXTRAPOLATION: Duration = Duration::from_millis(200);
/// The longest queue that is presumed after a pause.
const MAX_PRESUMED_DELAY: Duration = Duration::from_secs(1);

/// In handshakes per second. No worker reaches this rate.
const MAX_HANDSHAKE_RATE: u64 = 1_000_000;
/// The rate for each client with which a storm starts.
const INITIAL_CLIENT_RATE: u64 = 4;
/// However long the queue lasts, this many clients get one handshake a second.
const CLIENTS_PER_MIN_HANDSHAKE: u64 = 16;
/// `realtime` handshakes do not wait for the limit, and delay the others by up to this long.
const MAX_HANDSHAKE_DEBT: Duration = Duration::from_millis(500);
/// While handshakes wait longer, any spare time is theirs.
const MAX_HANDSHAKE_WAIT: Duration = Duration::from_millis(50);

/// In bytes per second on each link. The slowest supported link is never limited.
pub(super) const MIN_BULK_RATE: u64 = 32_000;
/// A limit that has grown to this rate ends.
const MAX_BULK_RATE: u64 = 1 << 27;
/// A queue of this length halves the `bulk` rate in one round, and a shorter one cuts it in proportion.
const HALVING_DELAY: Duration = Duration::from_millis(100);
/// The `bulk` rate's growth in one round rises by this much in each, up to the maximum.
const BULK_GROWTH_STEP: f32 = 1.0 / 128.0;
const MAX_BULK_GROWTH: f32 = 0.25;

pub(crate) struct Headroom {
    meter: Meter,
    has_enough_clients: bool,
    previous_round: Measurement,
    handshake_rate: u64,
    handshake_limit: RateLimit<10>,
    bulk_rate: u64,
    bulk_growth: f32,
    /// The queue that is known to be shared.
    queue_delay: Duration,
    /// After a pause: until when `queue_delay` stands without a sample.
    presumption_end: Instant,
    report_end: Instant,
}

impl Default for Headroom {
    fn default() -> Self {
        Self {
            meter: Meter::default(),
            has_enough_clients: false,
            previous_round: Measurement::default(),
            handshake_rate: MAX_HANDSHAKE_RATE,
            handshake_limit: RateLimit::default(),
            bulk_rate: MAX_BULK_RATE,
            bulk_growth: 0.0,
            queue_delay: Duration::ZERO,
            presumption_end: Instant::ZERO,
            report_end: Instant::ZERO,
        }
    }
}

impl Shared {
    /// Adjusts the limits if the round of measurements is complete.
    pub(crate) fn review_headroom(&mut self) {
        let (now, headroom) = (self.now, &mut self.headroom);
        if let Some(round) = headroom
            .meter
            .finish_round(now, self.stats.received_datagrams)
        {
            headroom.adjust_limits(
                now,
                round,
                self.links.peers.len(),
                self.load.is_saturated(now),
            );
            if !headroom.queue_delay.is_zero() || headroom.bulk_rate < MAX_BULK_RATE {
                headroom.report_end = headroom.report_end.max(now + REPORT_LIFETIME);
            }
        }
    }
}

impl Headroom {
    /// The queue's delay and the `bulk` rate of each link, while the clients have to be told.
    pub(super) fn get_report(&self, now: Instant) -> Option<(Duration, u64)> {
        (now < self.report_end).then_some((self.queue_delay, self.bulk_rate))
    }

    /// Input has piled up while the process was suspended for `duration`. The first sample comes
    /// only through that queue, by which time the retransmissions would have filled it again.
    pub(super) fn on_pause_ended(&mut self, now: Instant, duration: Duration) {
        if self.has_enough_clients {
            self.queue_delay = duration.min(MAX_PRESUMED_DELAY).max(self.queue_delay);
            self.presumption_end = now + 2 * MAX_PRESUMED_DELAY;
            self.report_end = self.presumption_end;
        }
    }

    /// `link` has a new RTT sample.
    pub(super) fn record_sample(&mut self, now: Instant, link: &mut Link) {
        if now < self.presumption_end {
            self.queue_delay = self
                .queue_delay
                .min(link.rtt.latest().saturating_sub(link.rtt.min()));
        }
        // Every link that takes the queue for a failure adds its probes to it, so each millisecond counts.
        if let Some(delay) = self.meter.record_sample(now, link)
            && self.has_enough_clients
            && self.previous_round.queue_delay <= MAX_QUEUE_DELAY
        {
            self.queue_delay = self.queue_delay.max(MAX_EXTRAPOLATION.min(2 * delay));
            self.report_end = self.report_end.max(now + REPORT_LIFETIME);
        }
    }

    pub(crate) fn next_handshake_time(&self) -> Instant {
        self.handshake_limit.available_time()
    }

    /// The oldest handshake in the queue has been there for `wait`.
    pub(crate) fn on_handshake_started(&mut self, now: Instant, wait: Duration) {
        if self.handshake_limit.is_available(now + MAX_HANDSHAKE_DEBT) {
            self.handshake_limit.spend(now, 1, self.handshake_rate);
        }
        self.meter.record_handshake(wait);
    }

    /// `is_saturated` says that the worker's own socket has had a backlog.
    fn adjust_limits(
        &mut self,
        now: Instant,
        round: Measurement,
        client_count: usize,
        is_saturated: bool,
    ) {
        let previous = std::mem::replace(&mut self.previous_round, round);
        let previous_delay = previous.queue_delay;
        // The queue of a thread that was descheduled shrinks by itself, as does one after enough cuts.
        let is_persistent = |delay: Duration, previous_delay: Duration| {
            previous_delay > MAX_QUEUE_DELAY && delay + round.duration / 16 >= previous_delay
        };
        self.has_enough_clients = client_count >= MIN_CLIENT_COUNT;
        if !self.has_enough_clients {
            (self.handshake_rate, self.bulk_rate) = (MAX_HANDSHAKE_RATE, MAX_BULK_RATE);
            self.queue_delay = Duration::ZERO;
            return;
        }
        let client_count = client_count as u64;
        if self.presumption_end <= now {
            // One round may have too few samples to show the queue.
            self.queue_delay = self.queue_delay.saturating_sub(round.duration) / 2;
        }
        let are_handshakes_waiting = round.max_handshake_wait > MAX_HANDSHAKE_WAIT;
        let used_rate = self.handshake_rate.min(round.handshake_rate);
        let step_count = round.duration.div_duration_f32(MIN_ROUND_DURATION);
        self.bulk_growth = (self.bulk_growth + step_count * BULK_GROWTH_STEP).min(MAX_BULK_GROWTH);
        if round.queue_delay > MAX_QUEUE_DELAY {
            let is_shared = is_saturated || round.are_quiet_links_delayed;
            if is_shared {
                // The samples entered the queue that long ago, and it has grown since.
                let growth = round.queue_delay.saturating_sub(previous_delay);
                let growth_rate = growth.div_duration_f32(round.duration).min(1.0);
                self.queue_delay = round.queue_delay
                    + round
                        .queue_delay
                        .mul_f32(2.0 * growth_rate)
                        .min(MAX_EXTRAPOLATION);
            }
            if !is_persistent(round.queue_delay, previous_delay) {
                return;
            }
            let mut is_bulk_cut = false;
            if is_saturated || (is_shared && !round.is_input_low) {
                let divisor = match are_handshakes_waiting {
                    true => 2.0,
                    false => 1.0 + round.queue_delay.div_duration_f32(HALVING_DELAY).min(1.0),
                };
                self.bulk_growth = 0.0;
                is_bulk_cut = self.reduce_bulk_rate(round, divisor);
            } else {
                self.raise_bulk_rate(round);
            }
            let rate = match is_bulk_cut {
                true => self.handshake_rate * 15 / 16,
                false => used_rate * 2 / 3,
            };
            self.handshake_rate = rate.max(client_count.div_ceil(CLIENTS_PER_MIN_HANDSHAKE));
        } else if let Some(delay) = round.unusual_delay
            && 2 * round.handshake_rate > client_count
        {
            self.queue_delay = delay;
            // That is weaker evidence, so the rate stays higher.
            if is_persistent(delay, previous.unusual_delay.unwrap_or_default())
                && !self.reduce_bulk_rate(round, 2.0)
            {
                self.handshake_rate = (used_rate * 2 / 3).max(client_count);
            }
        } else {
            if !are_handshakes_waiting {
                self.raise_bulk_rate(round);
            } else if 4 * used_rate < 3 * self.handshake_rate {
                // They wait for the worker's time, and not for their limit.
                self.reduce_bulk_rate(round, 1.25);
            }
            // A rate that is not used has not been tested.
            let max_rate = (2 * round.handshake_rate).max(INITIAL_CLIENT_RATE * client_count);
            let growth = step_count as u64 * self.handshake_rate.max(client_count) / 8;
            self.handshake_rate = max_rate.min(self.handshake_rate + growth);
        }
    }

    /// Returns false if no more `bulk` data is left to shed.
    fn reduce_bulk_rate(&mut self, round: Measurement, divisor: f32) -> bool {
        // The busiest link may have had no sample in this round.
        if self.bulk_rate > 2 * round.max_link_rate {
            self.bulk_rate = round.max_link_rate;
        }
        self.bulk_rate = ((self.bulk_rate as f32 / divisor) as u64).max(MIN_BULK_RATE);
        self.bulk_rate > MIN_BULK_RATE
    }

    fn raise_bulk_rate(&mut self, round: Measurement) {
        let step_count = round.duration.div_duration_f32(MIN_ROUND_DURATION);
        let rate = self.bulk_rate as f32 * (1.0 + step_count * self.bulk_growth);
        self.bulk_rate = (rate as u64).min(MAX_BULK_RATE);
    }
}
