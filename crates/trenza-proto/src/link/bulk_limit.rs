//! The rate to which an overloaded gateway limits a link's `bulk` data.

use super::Link;
use crate::overload::REPORT_LIFETIME;
use crate::rate_limit::RateLimit;
use crate::{Class, Instant};

/// `bulk` keeps 5% of the link under any limit.
const MIN_SHARE_DIVISOR: u64 = 20;
/// The rate is for each connection with an upload, up to this many.
const MAX_CONNECTION_COUNT: usize = 4;
const BURST_MS: u64 = 10;

#[derive(Default)]
pub(super) struct BulkLimit {
    /// In bytes per second.
    rate: u64,
    end_time: Instant,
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
        let connection_count = self.queue.waiter_count(Class::Bulk);
        let rate = rate * connection_count.clamp(1, MAX_CONNECTION_COUNT) as u64;
        self.bulk_limit.rate = rate.max(self.congestion.rate() / MIN_SHARE_DIVISOR + 1);
        self.bulk_limit.end_time = now + REPORT_LIFETIME;
    }

    /// When data of `class` may leave, if the congestion controller permits it at `send_time`.
    pub(crate) fn apply_bulk_limit(
        &mut self,
        now: Instant,
        class: Class,
        send_time: Instant,
    ) -> Instant {
        let limit = &self.bulk_limit;
        let limit_time = limit.pacer.available_time().min(limit.end_time);
        if !limit.applies_to(now, class) || limit_time <= send_time.max(now) {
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
