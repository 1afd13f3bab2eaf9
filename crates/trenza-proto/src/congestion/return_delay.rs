//! Separates the delay of an ACK from that of the packet that it acknowledges.
//!
//! Jitter and queues in the return direction look like a queue in the sending direction, although the
//! sending rate does not affect them. The peer's receive time splits an RTT sample into its two directions,
//! up to the unknown offset between the clocks. The offset cancels when the recent minimum is subtracted.

use std::time::Duration;

use super::filter::WindowedMinimum;
use crate::Instant;

/// Over two of these periods, clocks that differ by 100 ppm drift by a millisecond.
const MINIMUM_PERIOD: f32 = 5.0;
/// A larger change of the minimum, in seconds, is another route or a lasting queue.
const MAX_MINIMUM_NOISE: f32 = 0.03;

/// `time` in microseconds, modulo 2^32, as the RECEIVE_TIME frame carries it.
pub fn encode_timestamp(time: Instant) -> u32 {
    (time.as_nanos() / 1000) as u32
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct ReturnDelay {
    /// A return delay with the clock offset, in microseconds. The other values are relative to it.
    reference: u32,
    minimum: WindowedMinimum,
    /// The change of `minimum` at the latest sample.
    shift: f32,
}

impl ReturnDelay {
    /// Returns the seconds by which the ACK of a packet was slower than the fastest recent one.
    pub fn measure_excess(
        &mut self,
        now: Instant,
        send_time: Instant,
        receive_timestamp: u32,
        rtt: Duration,
    ) -> f32 {
        let micros = encode_timestamp(send_time + rtt).wrapping_sub(receive_timestamp);
        let delay = micros.wrapping_sub(self.reference).cast_signed() as f32 * 1e-6;
        let excess = self.minimum.get().map(|minimum| delay - minimum);
        // No real delay exceeds the RTT, so the peer's clock has stepped. Far from the reference,
        // `f32` would lose precision.
        if excess.is_none_or(|excess| excess >= rtt.as_secs_f32()) || delay.abs() > MINIMUM_PERIOD {
            *self = Self {
                reference: micros,
                ..Self::default()
            };
            self.minimum.update(now, 0.0, MINIMUM_PERIOD);
            return 0.0;
        }
        let previous_minimum = self.minimum.get().unwrap_or(delay);
        self.minimum.update(now, delay, MINIMUM_PERIOD);
        let minimum = self.minimum.get().unwrap_or(delay);
        self.shift = minimum - previous_minimum;
        delay - minimum
    }

    /// The seconds by which the latest sample has moved the minimum, unless jitter or drift explains them.
    pub fn get_shift(&self) -> f32 {
        self.shift * f32::from(self.shift.abs() > MAX_MINIMUM_NOISE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_across_timestamp_wrap_and_clock_steps() {
        let mut estimator = ReturnDelay::default();
        let mut measure = |send_ms: u64, forward_ms: u64, return_ms: u64, clock_offset: u32| {
            let send_time = Instant::ZERO + Duration::from_millis(send_ms);
            let rtt = Duration::from_millis(forward_ms + return_ms);
            let timestamp = encode_timestamp(send_time + Duration::from_millis(forward_ms));
            let timestamp = timestamp.wrapping_add(clock_offset);
            (estimator.measure_excess(send_time + rtt, send_time, timestamp, rtt) * 1e3).round()
        };
        let near_wrap = u32::MAX - 150_000;
        assert_eq!(measure(0, 20, 20, near_wrap), 0.0);
        assert_eq!(measure(100, 70, 20, near_wrap), 0.0);
        assert_eq!(measure(200, 20, 35, near_wrap), 15.0);
        for clock_offset in [1 << 30, 1 << 20] {
            assert_eq!(measure(300, 20, 20, clock_offset), 0.0);
            assert_eq!(measure(300, 25, 27, clock_offset), 7.0);
        }
    }
}
