//! The rates to which an overloaded gateway limits a link's `bulk` data, and then its video.

use super::Link;
use crate::overload::{MIN_BULK_RATE, REPORT_LIFETIME, VIDEO_RATE_FACTOR};
use crate::rate_limit::RateLimit;
use crate::{Class, Instant};

/// `bulk` keeps 5% of the link under any limit.
const MIN_SHARE_DIVISOR: u64 = 20;
/// The rate is for each connection with an upload, up to this many.
const MAX_CONNECTION_COUNT: usize = 4;
const BURST_MS: u64 = 10;

#[derive(Default)]
struct ClassLimit {
    /// In bytes per second.
    rate: u64,
    end_time: Instant,
    pacer: RateLimit<BURST_MS>,
}

#[derive(Default)]
pub(super) struct BulkLimit {
    bulk: ClassLimit,
    video: ClassLimit,
    /// Until when data last waited for a limit.
    wait_end: Instant,
}

impl BulkLimit {
    fn find_limit(&mut self, now: Instant, class: Class) -> Option<&mut ClassLimit> {
        let limit = match class {
            Class::Bulk => &mut self.bulk,
            Class::Video => &mut self.video,
            Class::Realtime | Class::Standard => return None,
        };
        (now < limit.end_time).then_some(limit)
    }
}

impl Link {
    /// Applies the `rate` of an OVERLOAD frame.
    pub(crate) fn set_bulk_limit(&mut self, now: Instant, rate: u64) {
        let BulkLimit { bulk, video, .. } = &mut self.bulk_limit;
        video.rate = (rate.min(MIN_BULK_RATE) * VIDEO_RATE_FACTOR).max(MIN_BULK_RATE);
        video.end_time = now + REPORT_LIFETIME * u32::from(rate < MIN_BULK_RATE);
        let connection_count = self.queue.waiter_count(Class::Bulk);
        let rate = rate.max(MIN_BULK_RATE) * connection_count.clamp(1, MAX_CONNECTION_COUNT) as u64;
        bulk.rate = rate.max(self.congestion.rate() / MIN_SHARE_DIVISOR + 1);
        bulk.end_time = now + REPORT_LIFETIME;
    }

    /// When data of `class` may leave, if the congestion controller permits it at `send_time`.
    pub(crate) fn apply_bulk_limit(
        &mut self,
        now: Instant,
        class: Class,
        send_time: Instant,
    ) -> Instant {
        let Some(limit) = self.bulk_limit.find_limit(now, class) else {
            return send_time;
        };
        let limit_time = limit.pacer.available_time().min(limit.end_time);
        if limit_time <= send_time.max(now) {
            return send_time;
        }
        // The pause says nothing about the link's capacity.
        self.congestion.on_app_limited();
        self.bulk_limit.wait_end = limit_time;
        limit_time
    }

    /// Since when data has been waiting for the link itself, and not for the limit.
    pub(crate) fn get_saturation_start(&self) -> Instant {
        self.busy_since.max(self.bulk_limit.wait_end)
    }

    /// The most bytes of `class` in one turn.
    pub(crate) fn get_bulk_burst(&mut self, now: Instant, class: Class) -> usize {
        (self.bulk_limit.find_limit(now, class))
            .map_or(usize::MAX, |limit| (limit.rate / 1000 * BURST_MS) as usize)
    }

    /// Data that the class's minimum share sends ahead of the limit is not charged.
    pub(crate) fn charge_bulk_limit(&mut self, now: Instant, class: Class, length: usize) {
        if let Some(limit) = self.bulk_limit.find_limit(now, class)
            && limit.pacer.is_available(now)
        {
            limit.pacer.spend(now, length as u64, limit.rate);
        }
    }
}
