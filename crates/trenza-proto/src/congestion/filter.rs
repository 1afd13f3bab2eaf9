//! Filters over noisy samples.

use super::count_seconds;
use crate::Instant;

/// The least sample of the current and the previous period. A period without samples is skipped.
#[derive(Clone, Copy, Debug)]
pub(super) struct WindowedMinimum {
    current: f32,
    previous: f32,
    period_start: Instant,
}

impl Default for WindowedMinimum {
    fn default() -> Self {
        Self {
            current: f32::INFINITY,
            previous: f32::INFINITY,
            period_start: Instant::ZERO,
        }
    }
}

impl WindowedMinimum {
    /// `period` is in seconds.
    pub fn update(&mut self, now: Instant, sample: f32, period: f32) {
        if count_seconds(self.period_start, now) >= period || self.current.is_infinite() {
            self.previous = self.current;
            self.current = sample;
            self.period_start = now;
        }
        self.current = self.current.min(sample);
    }

    pub fn get(&self) -> Option<f32> {
        Some(self.current.min(self.previous)).filter(|minimum| minimum.is_finite())
    }
}
