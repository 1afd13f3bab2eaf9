//! The minimum rate of a feed while the estimates of the queue and the capacity are unreliable.
//!
//! Another flow's growing queue looks like a link that is slower than whatever is sent, so without a
//! floor the estimate would follow the sending rate down to zero. A fixed floor would keep a standing
//! queue on a link that really is slower. That link's delay grows for as long as the sender goes on,
//! while the other flow's stops at the size of the buffer (journal/weak-link-control.md).

use crate::congestion::BYPASS_SHARE;

/// Enough for a realtime feed.
const MAX_FLOOR: f32 = 12_000.0;
/// A quarter of 16 kbit/s.
const MIN_FLOOR: f32 = 500.0;
/// The floor falls once the delay has grown by `MIN_SLOPE` seconds per second for this many seconds.
const MIN_GROWTH_DURATION: f32 = 1.5;
const MIN_SLOPE: f32 = 0.03;
/// Another flow's slow start at most halves the arrival rate, so a steeper slope needs less time.
const STEEP_SLOPE: f32 = 0.75;
const MIN_STEEP_DURATION: f32 = 0.4;

#[derive(Clone, Copy, Debug)]
pub struct RateFloor {
    rate: f32,
    /// The bytes delivered and the seconds since the delay began to grow.
    growth_bytes: f32,
    growth_duration: f32,
}

impl Default for RateFloor {
    fn default() -> Self {
        Self::new(MAX_FLOOR)
    }
}

impl RateFloor {
    fn new(rate: f32) -> Self {
        Self {
            rate: rate.clamp(MIN_FLOOR, MAX_FLOOR),
            growth_bytes: 0.0,
            growth_duration: 0.0,
        }
    }

    pub fn rate(&self) -> f32 {
        self.rate
    }

    /// Takes an interval in which `bytes` arrived in `duration`, and the delay grew by `delay_change`.
    pub fn add_interval(&mut self, bytes: f32, duration: f32, delay_change: f32, estimate: f32) {
        if delay_change < MIN_SLOPE * duration || BYPASS_SHARE * bytes > MAX_FLOOR * duration {
            *self = Self::new(self.rate.max(BYPASS_SHARE * estimate.min(bytes / duration)));
            return;
        }
        self.growth_bytes += bytes;
        self.growth_duration += duration;
        let min_duration = if delay_change > STEEP_SLOPE * duration {
            MIN_STEEP_DURATION
        } else {
            MIN_GROWTH_DURATION
        };
        if self.growth_duration >= min_duration {
            *self = Self::new(BYPASS_SHARE * self.growth_bytes / self.growth_duration);
        }
    }
}
