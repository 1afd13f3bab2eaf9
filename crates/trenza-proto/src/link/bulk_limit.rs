//! How an overloaded gateway limits a link: the rate of `bulk` data, and the flight of `video` and `bulk` data.

use std::time::Duration;

use super::Link;
use crate::overload::{MIN_BULK_RATE, REPORT_LIFETIME};
use crate::rate_limit::RateLimit;
use crate::{Class, Instant};

/// `bulk` keeps 5% of the link under any limit.
const MIN_SHARE_DIVISOR: u64 = 20;
/// The rate is for each connection with an upload, up to this many.
const MAX_CONNECTION_COUNT: usize = 4;
const BURST_MS: u64 = 10;
/// A reported queue of this length leaves video and uploads half of the congestion window.
const FLIGHT_HALVING_DELAY: Duration = Duration::from_millis(50);
/// In bytes. It exceeds the flight of a monitor feed, so that video and uploads keep a share.
const MIN_FLIGHT_LIMIT: u64 = 12_000;

#[derive(Default)]
pub(super) struct BulkLimit {
    /// In bytes per second.
    rate: u64,
    end_time: Instant,
    /// Whether the gateway's own feed queue was delayed at the latest report.
    is_feed_queue_delayed: bool,
    /// When the latest report of a severe queue expires, even if one without a queue has followed.
    severe_report_end: Instant,
    /// Until when data last waited for `pacer`.
    wait_end: Instant,
    pacer: RateLimit<BURST_MS>,
}

impl BulkLimit {
    fn applies_to(&self, now: Instant, class: Class) -> bool {
        class == Class::Bulk && now < self.end_time
    }
}

impl Link {
    pub(crate) fn set_bulk_limit(&mut self, now: Instant, rate: u64) {
        self.bulk_limit.is_feed_queue_delayed = rate < MIN_BULK_RATE;
        let connection_count = self.queue.waiter_count(Class::Bulk);
        let rate = rate * connection_count.clamp(1, MAX_CONNECTION_COUNT) as u64;
        self.bulk_limit.rate = rate.max(self.congestion.rate() / MIN_SHARE_DIVISOR + 1);
        self.bulk_limit.end_time = now + REPORT_LIFETIME;
        if self.overload.is_severe(now) {
            self.bulk_limit.severe_report_end = self.bulk_limit.end_time;
        }
    }

    /// A severe queue that comes and goes lowers the link's own rate, so the limit need not bind in between.
    fn has_recent_queue(&self, now: Instant) -> bool {
        !self.overload.get_queue_delay(now).is_zero() || now < self.bulk_limit.severe_report_end
    }

    /// Whether the gateway reads `realtime` packets late. Their copies on a second link then pass the same
    /// queue, and are a third of it.
    pub(crate) fn is_feed_queue_delayed(&self, now: Instant) -> bool {
        self.bulk_limit.is_feed_queue_delayed && now < self.bulk_limit.end_time
    }

    /// When data of `class` may leave, if the congestion controller permits it at `send_time`.
    pub(crate) fn apply_bulk_limit(
        &mut self,
        now: Instant,
        class: Class,
        send_time: Instant,
    ) -> Instant {
        let limit = &self.bulk_limit;
        let limit_time = if self.exceeds_flight_limit(now, class) {
            // Each acknowledgment makes the link ready again.
            limit.end_time
        } else if limit.applies_to(now, class) {
            limit.pacer.available_time().min(limit.end_time)
        } else {
            return send_time;
        };
        if limit_time <= send_time.max(now) {
            return send_time;
        }
        // The pause says nothing about the link's capacity.
        self.congestion.on_app_limited();
        self.bulk_limit.wait_end = limit_time;
        limit_time
    }

    /// A feed's packets overtake the gateway's general queue, and their acknowledgments hide that queue
    /// from the congestion controller. So the reported delay limits the flight of video and uploads.
    fn exceeds_flight_limit(&self, now: Instant, class: Class) -> bool {
        let delay = self.overload.get_queue_delay(now);
        if delay.is_zero()
            || !matches!(class, Class::Video | Class::Bulk)
            || !self.queue.carries_realtime(now)
        {
            return false;
        }
        let share = FLIGHT_HALVING_DELAY.div_duration_f32(FLIGHT_HALVING_DELAY + delay);
        let limit = (share * self.congestion.window() as f32) as u64;
        self.congestion.bytes_in_flight() >= limit.max(MIN_FLIGHT_LIMIT)
    }

    /// Client: whether uploads wait for the gateway's limit, or they, video or a feed meet its queue.
    pub(crate) fn is_throttled(&self, now: Instant) -> bool {
        let carries_class = |class| self.queue.carries_class(now, class);
        now < self.bulk_limit.wait_end + Duration::from_millis(BURST_MS)
            || self.has_recent_queue(now)
                && [Class::Realtime, Class::Video, Class::Bulk]
                    .into_iter()
                    .any(carries_class)
    }

    /// Client: the share of `rate`, in bytes per second, that the gateway's report withholds. A queue
    /// counts as all of it.
    pub(crate) fn compute_throttle(&self, now: Instant, rate: u64) -> f32 {
        if !self.overload.has_report_beyond(now) {
            0.0
        } else if !self.has_recent_queue(now) {
            rate.saturating_sub(self.bulk_limit.rate) as f32 / rate.max(1) as f32
        } else {
            1.0
        }
    }

    /// Since when data has been waiting for the link itself, and not for the limit.
    pub(crate) fn get_saturation_start(&self) -> Instant {
        self.busy_since.max(self.bulk_limit.wait_end)
    }

    /// The most bytes of `class` in one turn.
    pub(crate) fn get_bulk_burst(&self, now: Instant, class: Class) -> usize {
        match self.bulk_limit.applies_to(now, class) {
            true => (self.bulk_limit.rate / 1000 * BURST_MS) as usize,
            false => usize::MAX,
        }
    }

    /// Data that the class's minimum share sends ahead of the limit is not charged.
    pub(crate) fn charge_bulk_limit(&mut self, now: Instant, class: Class, length: usize) {
        let limit = &mut self.bulk_limit;
        if limit.applies_to(now, class) && limit.pacer.is_available(now) {
            limit.pacer.spend(now, length as u64, limit.rate);
        }
    }
}
