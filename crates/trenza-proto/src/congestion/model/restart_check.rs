//! Measures the first flights after an outage, so that a link that is still fast skips slow start.
//!
//! The window restarts because the link may have become slower. The spacing of those packets at the receiver
//! gives a lower bound of its rate, whatever has happened to the RTT. See `journal/return-from-an-outage.md`.

use super::baseline::Margin;
use crate::Instant;
use crate::congestion::{PACKET_SIZE, Restart, count_seconds, offset_instant};

/// The window holds this many seconds at the measured rate, which is a fifth of the recovery bound.
const MAX_FLIGHT_DURATION: f32 = 0.2;
/// Jitter can make fewer bytes arrive together on any link.
const MIN_MEASURED_BYTES: f32 = 2.5 * PACKET_SIZE;
/// By how much jitter may have shortened the time between two arrivals.
const ARRIVAL_MARGIN: Margin = Margin(0.002, 2.0);
/// The first flight may be short of data, or lose its acknowledgments.
const FLIGHT_COUNT: u8 = 3;

/// An acknowledged packet.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub send_time: Instant,
    /// The RTT without the delays of the acknowledgment.
    pub rtt: f32,
    /// The bytes sent up to the packet's end.
    pub sent_bytes: u64,
}

impl Arrival {
    /// When the packet arrived, plus the constant delay of the way back.
    fn compute_time(self) -> Instant {
        offset_instant(self.send_time, self.rtt)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RestartCheck {
    restart: Restart,
    /// The flights that may still start a measurement.
    remaining_count: u8,
    /// The first acknowledged packet of the flight that is being measured.
    first: Option<Arrival>,
    /// Acknowledged since `first`.
    acknowledged_bytes: f32,
}

impl RestartCheck {
    pub fn start(now: Instant, former_rate: u64) -> Self {
        Self {
            restart: Restart {
                time: now,
                former_rate,
                measured_rate: 0,
            },
            remaining_count: FLIGHT_COUNT,
            ..Self::default()
        }
    }

    pub fn restart(&self) -> Restart {
        self.restart
    }

    pub fn on_acknowledged(&mut self, bytes: f32) {
        self.acknowledged_bytes += bytes;
    }

    /// Returns the window that the flight of `arrival` has shown to be safe, or 0.
    pub fn add_arrival(&mut self, arrival: Arrival, noise: f32) -> f32 {
        let flight_start = (self.first).filter(|first| arrival.send_time < first.compute_time());
        let Some(first) = flight_start else {
            let is_measured = self.remaining_count > 0 && arrival.send_time >= self.restart.time;
            self.remaining_count -= u8::from(is_measured);
            (self.first, self.acknowledged_bytes) = (is_measured.then_some(arrival), 0.0);
            return 0.0;
        };
        // Lost packets took no time at the bottleneck, and late acknowledgments cover earlier ones.
        let sent_bytes = arrival.sent_bytes.saturating_sub(first.sent_bytes);
        let bytes = self.acknowledged_bytes.min(sent_bytes as f32);
        if bytes < MIN_MEASURED_BYTES {
            return 0.0;
        }
        let duration = count_seconds(first.compute_time(), arrival.compute_time()).max(0.0);
        let rate = bytes / (duration + ARRIVAL_MARGIN.compute(noise));
        self.restart.measured_rate = self.restart.measured_rate.max(rate as u64);
        MAX_FLIGHT_DURATION * rate
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const START: Instant = Instant::from_nanos(10_000_000_000);

    /// The largest window from a burst at `send_time` that crosses a link of `rate`. Each entry of `packets` is
    /// a packet's jitter in seconds, or `None` if it is lost before the bottleneck.
    fn measure_flight(
        check: &mut RestartCheck,
        send_time: Instant,
        rate: f32,
        noise: f32,
        packets: &[Option<f32>],
    ) -> f32 {
        let (mut rtt, mut window) = (0.03, 0.0_f32);
        for (index, jitter) in (1..).zip(packets) {
            let Some(jitter) = jitter else { continue };
            rtt += PACKET_SIZE / rate;
            check.on_acknowledged(PACKET_SIZE);
            let arrival = Arrival {
                send_time,
                rtt: rtt + jitter,
                sent_bytes: index * PACKET_SIZE as u64,
            };
            window = window.max(check.add_arrival(arrival, noise));
        }
        window
    }

    proptest! {
        #[test]
        fn window_never_exceeds_what_the_link_carries_in_the_flight_duration(
            rate in 8e3_f32..1e7,
            packets in prop::collection::vec(prop::option::weighted(0.8, 0.0_f32..0.01), 0..30),
        ) {
            let window = measure_flight(&mut RestartCheck::start(START, 0), START, rate, 0.005, &packets);
            prop_assert!(window <= MAX_FLIGHT_DURATION * rate, "{window}");
        }
    }

    #[test]
    fn only_the_first_flights_after_the_start_are_measured() {
        let mut check = RestartCheck::start(START, 0);
        let is_raised = [-1.0, 0.0, 1.0, 2.0, 3.0].map(|seconds| {
            let send_time = offset_instant(START, seconds);
            measure_flight(&mut check, send_time, 1e6, 0.0, &[Some(0.0); 7]) > 150_000.0
        });
        assert_eq!(is_raised, [false, true, true, true, false]);
    }
}
