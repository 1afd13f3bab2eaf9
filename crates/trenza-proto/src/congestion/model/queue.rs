//! Predicts the bottleneck queue from the bytes sent since its length was last known.

use super::baseline::Margin;
use crate::Instant;
use crate::congestion::{count_seconds, offset_instant};

/// A prediction error up to this multiple of the noise is corrected by only `NOISE_GAIN`.
const NOISE_LIMIT: f32 = 2.0;
const NOISE_GAIN: f32 = 0.25;
/// A sample that is this far above the prediction, up to `MAX_SPIKE`, needs a second to confirm it.
/// Alone it more likely shows a late thread at the peer, or reordering.
const SPIKE: Margin = Margin(0.002, 2.0);
const MAX_SPIKE: f32 = 0.03;

/// A packet sent at `time` after `sent_bytes` would meet no queue.
#[derive(Clone, Copy, Debug)]
struct Anchor {
    time: Instant,
    sent_bytes: u64,
}

impl Anchor {
    /// The queue at `time` after `sent_bytes`, if the link has been busy since the anchor.
    fn project(self, time: Instant, sent_bytes: u64, rate: f32) -> f32 {
        let bytes = sent_bytes.wrapping_sub(self.sent_bytes).cast_signed();
        count_seconds(time, self.time) + bytes as f32 / rate
    }
}

#[derive(Clone, Copy, Debug)]
pub struct QueueModel {
    /// From the latest RTT sample.
    measured: Anchor,
    /// From the latest packet that met an empty queue, or the latest RTT sample if that is later.
    latest: Anchor,
    was_high: bool,
}

impl QueueModel {
    /// A queue that is empty at `time`, after `sent_bytes`.
    pub fn new(time: Instant, sent_bytes: u64) -> Self {
        let anchor = Anchor { time, sent_bytes };
        Self {
            measured: anchor,
            latest: anchor,
            was_high: false,
        }
    }

    /// The seconds of queue at `now` after `sent_bytes`; negative if the link has been idle.
    pub fn predict(&self, now: Instant, sent_bytes: u64, rate: f32) -> f32 {
        let project = |anchor: Anchor| anchor.project(now, sent_bytes, rate);
        project(self.measured).max(project(self.latest))
    }

    pub fn set_empty(&mut self, time: Instant, sent_bytes: u64) {
        self.latest = Anchor { time, sent_bytes };
    }

    /// Takes the `queue` that the packet sent at `time` after `sent_bytes` appears to have met, and
    /// returns it filtered, or `None` if it is an unconfirmed spike.
    pub fn correct(
        &mut self,
        time: Instant,
        sent_bytes: u64,
        queue: f32,
        noise: f32,
        rate: f32,
    ) -> Option<f32> {
        let error = queue - self.measured.project(time, sent_bytes, rate).max(0.0);
        let is_high = error > SPIKE.compute(noise);
        if !std::mem::replace(&mut self.was_high, is_high) && is_high && error < MAX_SPIKE {
            return None;
        }
        let noise_error = error.clamp(-NOISE_LIMIT * noise, NOISE_LIMIT * noise);
        let filtered = (queue - (1.0 - NOISE_GAIN) * noise_error).max(0.0);
        self.measured = Anchor {
            time: offset_instant(time, filtered),
            sent_bytes,
        };
        if self.latest.sent_bytes <= sent_bytes {
            self.latest = self.measured;
        }
        Some(filtered)
    }
}
