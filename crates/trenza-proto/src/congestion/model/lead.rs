//! Lets video run ahead of the simulated queue while a slow link may be returning from a fade.
//!
//! The estimate takes a second to follow such a rise. On a steady link, such as a share of a crowded cell,
//! the same lead would be a standing queue in front of the feed (journal/crowded-cell.md).

use crate::congestion::PACKET_SIZE;

const LEAD_PACKETS: f32 = 2.5;
/// The lead applies while the estimate is below this share of its peak.
const MAX_PEAK_SHARE: f32 = 0.8;
/// The time constant with which the peak decays, in seconds.
const PEAK_DURATION: f32 = 10.0;
/// The queue of a slower link may hold only four packets.
const MIN_RATE: f32 = 40_000.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Lead {
    peak_rate: f32,
}

impl Lead {
    /// Takes the estimated `rate`, `elapsed` seconds after the previous one.
    pub fn add_rate(&mut self, rate: f32, elapsed: f32) {
        self.peak_rate = rate.max(self.peak_rate / (1.0 + elapsed / PEAK_DURATION));
    }

    /// The seconds by which classes above bulk may exceed the target queue at `rate`.
    pub fn compute(self, rate: f32) -> f32 {
        if (MIN_RATE..MAX_PEAK_SHARE * self.peak_rate).contains(&rate) {
            LEAD_PACKETS * PACKET_SIZE / rate
        } else {
            0.0
        }
    }
}
