//! Infers a queue in front of the host, such as a software switch's, which no socket can measure.
//!
//! Such a queue raises the RTT of most links at once, including links that are too quiet to cause a
//! queue themselves. It delays only their packets to the host, unlike a longer route or jitter.
//! The result is only an estimate, so it never applies to a link without a delay.

use std::time::Duration;

use crate::Instant;

/// Jitter and the queues of a crowded cell stay below this delay.
const MAX_LINK_DELAY: Duration = Duration::from_millis(30);
/// A verdict needs samples from this many links.
const MIN_LINK_COUNT: usize = 16;
/// Three quarters of the slowest supported link, in bytes per second.
const MAX_QUIET_RATE: u64 = 24_000;
/// A link's unloaded RTT rises by at most 5 ms a second, so a longer route stops counting as a queue.
const RTT_GROWTH_DIVISOR: u32 = 200;
const MIN_RATE_PERIOD: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) struct RttSample {
    pub(crate) rtt: Duration,
    /// The microseconds to the client plus its clock's offset, modulo 2^32, if it sends receive times.
    pub(crate) outbound_delay: Option<u32>,
}

/// Server: one link's part in the estimate. It passes to the link that a NAT rebinds this one to, whose
/// first samples include the queue that the rebinding causes.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkMeter {
    unloaded_rtt: Option<Duration>,
    unloaded_outbound_delay: Option<u32>,
    sample_time: Instant,
    sampled_bytes: u64,
    /// When the link last had a delay, or was rebound.
    delay_time: Instant,
}

impl LinkMeter {
    pub(crate) fn create_successor(self, now: Instant) -> Self {
        Self {
            sampled_bytes: 0,
            delay_time: now,
            ..self
        }
    }

    /// By how much the way to the client exceeds its unloaded delay, `period` after the previous sample.
    fn measure_outbound_rise(&mut self, sample: RttSample, period: Duration) -> Duration {
        let Some(delay) = sample.outbound_delay else {
            return Duration::ZERO;
        };
        let unloaded_delay = self.unloaded_outbound_delay.unwrap_or(delay);
        let rise = Duration::from_micros(delay.wrapping_sub(unloaded_delay).into());
        // A fall wraps around. It and a step of the client's clock both exceed the RTT.
        let rise =
            rise.saturating_sub(period / (2 * RTT_GROWTH_DIVISOR)) * u32::from(rise < sample.rtt);
        self.unloaded_outbound_delay = Some(delay.wrapping_sub(rise.as_micros() as u32));
        rise
    }
}

#[derive(Default)]
pub(super) struct UpstreamMeter {
    start_time: Instant,
    link_delays: Vec<Duration>,
    /// The delayed quiet links less the other quiet links.
    quiet_link_balance: i32,
    max_link_rate: u64,
    rate_sum: u64,
    /// The mean rates of the previous round, and of the latest round without a delay.
    mean_link_rate: u64,
    undelayed_link_rate: u64,
    /// The latest verdict.
    delay: Duration,
    /// The start of the round in which `delay` last rose from zero.
    queue_start: Instant,
}

impl UpstreamMeter {
    /// Counts a link's first `sample` in each round. The link has carried `total_bytes` so far.
    pub(super) fn record_sample(
        &mut self,
        now: Instant,
        link: &mut LinkMeter,
        sample: RttSample,
        total_bytes: u64,
    ) {
        if link.sample_time > self.start_time {
            return;
        }
        let period = now - std::mem::replace(&mut link.sample_time, now);
        let byte_count = total_bytes - std::mem::replace(&mut link.sampled_bytes, total_bytes);
        let rate = (byte_count as f64 / period.max(MIN_RATE_PERIOD).as_secs_f64()) as u64;
        let rtt = sample.rtt;
        let unloaded_rtt = match link.unloaded_rtt {
            Some(previous) => rtt.min(previous + period / RTT_GROWTH_DIVISOR),
            // Links that begin in the queue would otherwise hide it.
            None => rtt.checked_sub(self.delay).unwrap_or(rtt),
        };
        // A smaller rise alone gives no verdict, and subtracting it would hide the start of a queue.
        let symmetric_rise = 2 * link.measure_outbound_rise(sample, period);
        let route_delay = symmetric_rise * u32::from(symmetric_rise > MAX_LINK_DELAY);
        let delay = (rtt - unloaded_rtt).saturating_sub(route_delay);
        link.unloaded_rtt = Some(unloaded_rtt);
        if delay > MAX_LINK_DELAY / 2 {
            link.delay_time = now;
        }
        self.rate_sum += rate;
        self.link_delays.push(delay);
        self.max_link_rate = self.max_link_rate.max(rate);
        if rate < MAX_QUIET_RATE {
            self.quiet_link_balance += if delay > MAX_LINK_DELAY { 1 } else { -1 };
        }
    }

    pub(super) fn has_enough_samples(&self) -> bool {
        self.link_delays.len() >= MIN_LINK_COUNT
    }

    /// Updates the verdict, and returns the rate of the round's busiest link in bytes per second.
    pub(super) fn finish_round(&mut self, now: Instant) -> u64 {
        let previous_delay = std::mem::take(&mut self.delay);
        if self.has_enough_samples() && self.quiet_link_balance > 0 {
            let index = self.link_delays.len() / 3;
            let delay = *self.link_delays.select_nth_unstable(index).1;
            self.delay = delay * u32::from(delay > MAX_LINK_DELAY);
        }
        self.mean_link_rate =
            std::mem::take(&mut self.rate_sum) / self.link_delays.len().max(1) as u64;
        if self.delay.is_zero() {
            self.undelayed_link_rate = self.mean_link_rate;
        } else if previous_delay.is_zero() {
            self.queue_start = self.start_time;
        }
        self.link_delays.clear();
        (self.start_time, self.quiet_link_balance) = (now, 0);
        std::mem::take(&mut self.max_link_rate)
    }

    /// The delay that two thirds of the links had in the previous round, or zero.
    pub(super) fn delay(&self) -> Duration {
        self.delay
    }

    /// Whether the links carry so much less than before the delay that no bottleneck can be its cause.
    pub(super) fn is_underused(&self) -> bool {
        4 * self.mean_link_rate < 3 * self.undelayed_link_rate
    }

    /// Whether `link` has had only prompt answers since the others became delayed.
    pub(super) fn is_outside_queue(&self, link: &LinkMeter) -> bool {
        link.delay_time <= self.queue_start && self.queue_start < link.sample_time
    }
}
