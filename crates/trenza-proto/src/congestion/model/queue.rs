//! Predicts the bottleneck queue from the bytes sent since its length was last known.

use crate::Instant;
use crate::congestion::{count_seconds, offset_instant};

/// A prediction error up to this multiple of the noise is corrected by only `NOISE_GAIN`.
const NOISE_LIMIT: f32 = 2.0;
const NOISE_GAIN: f32 = 0.25;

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
}

impl QueueModel {
    /// A queue that is empty at `time`, after `sent_bytes`.
    pub fn new(time: Instant, sent_bytes: u64) -> Self {
        let anchor = Anchor { time, sent_bytes };
        Self {
            measured: anchor,
            latest: anchor,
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
    /// returns it filtered.
    pub fn correct(
        &mut self,
        time: Instant,
        sent_bytes: u64,
        queue: f32,
        noise: f32,
        rate: f32,
    ) -> f32 {
        let error = queue - self.measured.project(time, sent_bytes, rate).max(0.0);
        let noise_error = error.clamp(-NOISE_LIMIT * noise, NOISE_LIMIT * noise);
        let filtered = (queue - (1.0 - NOISE_GAIN) * noise_error).max(0.0);
        self.measured = Anchor {
            time: offset_instant(time, filtered),
            sent_bytes,
        };
        if self.latest.sent_bytes <= sent_bytes {
            self.latest = self.measured;
        }
        filtered
    }
}
