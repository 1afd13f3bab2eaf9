//! A loss threshold that adapts to reordering (RFC 9002 section 6.1).
//!
//! Besides the link itself, an observer can cause reordering by forwarding some packets on a faster
//! network. With fixed thresholds, every packet that these overtake would count as lost.

use std::time::Duration;

use crate::Instant;

/// The thresholds return to their defaults after this long without a spurious loss.
const RETENTION: Duration = Duration::from_secs(10);
/// Above this loss rate, which lowers the sending rate, a lost packet is watched for `MAX_REORDERING_DELAY`.
const MAX_RANDOM_LOSS_RATE: f32 = 0.06;
const MAX_REORDERING_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reordering {
    /// Time after sending within which an overtaken packet may still be acknowledged.
    delay: Duration,
    expiry: Instant,
    /// Whether the latest watched packet arrived after all, later than `delay` can cover.
    is_beyond_threshold: bool,
}

impl Reordering {
    /// A packet that was sent at `sent_time` and declared lost is acknowledged.
    pub(crate) fn on_spurious_loss(&mut self, now: Instant, sent_time: Instant, rtt: Duration) {
        let previous = if now < self.expiry {
            self.delay
        } else {
            Duration::ZERO
        };
        // The cap keeps a late copy of a lost packet from delaying all later loss detection.
        self.delay = ((now - sent_time) * 9 / 8).max(previous).min(rtt * 9 / 4);
        self.expiry = now + RETENTION;
        self.is_beyond_threshold = now - sent_time > self.delay;
    }

    /// A watched packet was never acknowledged.
    pub(crate) fn on_confirmed_loss(&mut self) {
        self.is_beyond_threshold = false;
    }

    /// Whether packets that count as lost are probably only late, and so no sign of congestion.
    pub(crate) fn is_loss_spurious(&self, now: Instant) -> bool {
        self.is_beyond_threshold && now < self.expiry
    }

    /// The least time for which a lost packet is watched on a link with `loss_rate`.
    pub(crate) fn get_watch_duration(&self, now: Instant, loss_rate: f32) -> Duration {
        if self.is_loss_spurious(now) || loss_rate > MAX_RANDOM_LOSS_RATE {
            MAX_REORDERING_DELAY
        } else {
            Duration::ZERO
        }
    }

    /// The earliest time at which an overtaken packet counts as lost.
    pub(crate) fn get_loss_time(&self, sent_time: Instant) -> Instant {
        if sent_time < self.expiry {
            sent_time + self.delay
        } else {
            Instant::ZERO
        }
    }
}
