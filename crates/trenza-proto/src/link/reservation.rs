//! Reserves the feed's rate against stall probes, which bypass the congestion controller and all classes.
//!
//! Their budget is a fixed rate that any link of 256 kbit/s carries, because estimates are often wrong
//! when streams stall. On a slower link it would build the queue in which the feed waits, so they get
//! only what the feed leaves. A wrong verdict breaks promise 3, so any sign of a higher rate ends it.

use std::time::Duration;

use super::Link;
use crate::rate_limit::RateLimit;
use crate::stall::IP_OVERHEAD;
use crate::{Class, Instant};

/// Bytes per second with IP headers: 200 kbit/s, on which promise 3 is checked, less its random loss.
const SLOW_RATE: u64 = 23_500;
/// A link whose deliveries are this far ahead of `SLOW_RATE` is not slow. The margin covers
/// acknowledgments that arrive in bursts.
const RECOVERED_LEAD: Duration = Duration::from_millis(150);
/// While every packet meets this much queue, the link delivers all that it can.
const STANDING_QUEUE: Duration = Duration::from_millis(150);
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(600);
/// A longer period includes a stall or an outage, which says nothing about the rate.
const MAX_MEASUREMENT_PERIOD: Duration = Duration::from_millis(1200);
/// A slow link whose queue stays below this for `EMPTY_PERIOD` may have recovered, so probes test it.
const EMPTY_QUEUE: Duration = Duration::from_millis(20);
const EMPTY_PERIOD: Duration = Duration::from_millis(200);
/// More untracked bytes than this have probably been dropped.
const MAX_UNTRACKED_BYTES: u32 = 40_000;

/// Whether a link is slower than `SLOW_RATE`, by what it has delivered.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reservation {
    period_start: Instant,
    period_bytes: u32,
    has_standing_queue: bool,
    is_slow: bool,
    /// Charged at `SLOW_RATE` for each delivered byte.
    lead: RateLimit<0>,
    /// The bytes of packets whose delivery is never reported, and that may still be in the queue.
    untracked_bytes: u32,
    /// When an RTT sample last showed more than `EMPTY_QUEUE`.
    last_queue_time: Instant,
}

impl Reservation {
    /// Counts a packet whose delivery is never reported, such as an acknowledgment.
    pub(super) fn on_untracked_sent(&mut self, length: usize) {
        self.untracked_bytes =
            MAX_UNTRACKED_BYTES.min(self.untracked_bytes + length as u32 + IP_OVERHEAD as u32);
    }

    /// A packet with `size` of the `flight_bytes` has met a delay of `queue`. The same share of the
    /// untracked bytes has left the queue with it.
    fn on_acknowledged(&mut self, now: Instant, size: u64, flight_bytes: u64, queue: Duration) {
        let untracked_bytes = u64::from(self.untracked_bytes) * size / flight_bytes.max(size);
        self.untracked_bytes -= untracked_bytes as u32;
        let byte_count = size + IP_OVERHEAD + untracked_bytes;
        self.period_bytes = self.period_bytes.saturating_add(byte_count as u32);
        self.has_standing_queue &= queue > STANDING_QUEUE;
        if self.is_slow || self.has_standing_queue {
            self.lead.spend(now, byte_count, SLOW_RATE);
            if !self.lead.is_available(now + RECOVERED_LEAD) {
                (self.is_slow, self.has_standing_queue) = (false, false);
                self.lead = RateLimit::default();
            }
        }
        let period = now - self.period_start;
        if period >= MEASUREMENT_PERIOD {
            self.is_slow |= self.has_standing_queue
                && period < MAX_MEASUREMENT_PERIOD
                && compute_slow_duration(self.period_bytes.into()) < period;
            (
                self.period_start,
                self.period_bytes,
                self.has_standing_queue,
            ) = (now, 0, true);
        }
    }
}

/// The time that `byte_count` bytes take at `SLOW_RATE`.
fn compute_slow_duration(byte_count: u64) -> Duration {
    Duration::from_micros(byte_count * 1_000_000 / SLOW_RATE)
}

impl Link {
    /// A packet of `size` bytes is acknowledged after `delay`.
    pub(super) fn update_reservation(&mut self, now: Instant, size: u64, delay: Duration) {
        // A longer route delays both directions, and a queue in which the feed waits only this one.
        let route_rise = 2 * self.rtt.get_return_rise();
        let unloaded_rtt =
            (self.least_rtt).saturating_add(self.overload.get_queue_delay(now) + route_rise);
        let queue = delay.saturating_sub(unloaded_rtt);
        self.reservation
            .on_acknowledged(now, size, self.congestion.bytes_in_flight(), queue);
        // The packet's own transmission time is no queue.
        let empty_delay = EMPTY_QUEUE + compute_slow_duration(size);
        if self.get_latest_delay().saturating_sub(unloaded_rtt) > empty_delay {
            self.reservation.last_queue_time = now;
        }
    }

    /// Whether stall probes get only what a feed leaves of the link.
    pub(crate) fn is_reserved(&self, now: Instant) -> bool {
        self.reservation.is_slow
            && self.health.last_progress() - self.reservation.last_queue_time < EMPTY_PERIOD
            && self.congestion.rate() < SLOW_RATE
            && self.queue.carries_realtime(now)
    }

    pub(crate) fn next_stall_probe_time(&self, now: Instant) -> Instant {
        if self.stall_probes.is_empty() {
            return Instant::NEVER;
        }
        let spare_time = match self.queue.waiter_count(Class::Realtime) {
            _ if !self.is_reserved(now) => now,
            0 => self.congestion.next_send_time(now, Class::Standard),
            _ => Instant::NEVER,
        };
        self.stall_probes
            .next_probe_time(self.rtt.min(), spare_time)
            .max(self.next_bypass_time(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(20);

    #[test]
    fn link_is_slow_from_a_low_rate_with_a_queue_until_a_high_rate() {
        let (mut reservation, mut now) = (Reservation::default(), Instant::ZERO);
        // Rate in kbit/s, queue in milliseconds, steps, and the expected verdict.
        let phases = [
            (128, 0, 90, false),
            (200, 400, 90, false),
            (128, 400, 90, true),
            (100, 0, 90, true),
            (184, 400, 90, true),
            (256, 400, 22, false),
        ];
        for (rate_kbit_s, queue_ms, step_count, is_slow) in phases {
            for _ in 0..step_count {
                now = now + STEP;
                let size = rate_kbit_s * 20 / 8 - IP_OVERHEAD;
                reservation.on_acknowledged(now, size, size, Duration::from_millis(queue_ms));
            }
            assert_eq!(
                reservation.is_slow, is_slow,
                "{rate_kbit_s} kbit/s, {queue_ms} ms"
            );
        }
    }

    #[test]
    fn queued_acknowledgments_count_when_they_leave_the_queue() {
        let (mut reservation, mut now) = (Reservation::default(), Instant::ZERO);
        // Half of a 200 kbit/s link drains a burst of acknowledgments for 2 s.
        (0..250).for_each(|_| reservation.on_untracked_sent(72));
        for packet_count in (1..=100).rev() {
            now = now + STEP;
            reservation.on_acknowledged(now, 222, packet_count * 222, Duration::from_secs(1));
            assert!(!reservation.is_slow);
        }
    }

    #[test]
    fn feed_holds_probes_back_on_a_slow_link_until_only_the_transmission_time_remains() {
        let mut fixture = crate::fixture::Fixture::with_paths(crate::Side::Client, &[1000]);
        let (mut now, connection) = (
            fixture.context.now,
            crate::ConnectionHandle { slot: 0, serial: 0 },
        );
        let link = fixture.get_link(0);
        link.congestion.on_ack_end(now, &link.rtt, true);
        link.least_rtt = link.rtt.min();
        link.queue.push(Class::Realtime, connection, 1);
        for (delay_ms, is_reserved) in [(400, true), (50, false)] {
            let delay = link.least_rtt + Duration::from_millis(delay_ms);
            for _ in 0..20 {
                now = now + 5 * STEP;
                link.rtt.update(now, delay, Duration::ZERO);
                link.health.on_delivered(now, now);
                link.update_reservation(now, 1200, delay);
            }
            assert_eq!(link.is_reserved(now), is_reserved, "{delay_ms} ms");
        }
    }
}
