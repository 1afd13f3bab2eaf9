//! When a receiving application sends the library's receipts.

use trenza::receipt::{RECEIPT_LENGTH, encode_receipt};

use crate::plan::{Flow, Plan};
use crate::time::{NEVER, SECOND, Time};

/// A receipt follows the first read after this time or after this many reads, so that it shares a
/// packet with an acknowledgment and needs no timer.
const RECEIPT_INTERVAL: Time = 3 * SECOND;
const READS_PER_RECEIPT: u32 = 64;
/// Before the run ends, every read gets a receipt for at least this long.
const MIN_FINAL_PERIOD: Time = 3 * SECOND;

pub struct ReceiptSchedule {
    reported_offset: u64,
    read_count: u32,
    next_receipt: Time,
    /// From this time, every read gets a receipt.
    pub final_period_start: Time,
}

impl ReceiptSchedule {
    /// The sender already knows `reported_offset` to be saved.
    pub fn new(plan: &Plan, flow: &Flow, reported_offset: u64) -> Self {
        let final_period_start = plan
            .duration
            .saturating_sub(MIN_FINAL_PERIOD)
            .min(plan.steady_period.end);
        Self {
            reported_offset,
            read_count: 0,
            next_receipt: 0,
            // The spread keeps the fleet's last receipts from leaving at one instant.
            final_period_start: final_period_start + flow.seed % SECOND,
        }
    }

    pub fn record_read(&mut self) {
        self.read_count += 1;
    }

    /// Makes the next receipt due as soon as it has anything to report.
    pub fn request_receipt(&mut self) {
        self.next_receipt = 0;
    }

    /// The receipt for `saved_offset`, if one is due.
    pub fn take_receipt(&mut self, now: Time, saved_offset: u64) -> Option<[u8; RECEIPT_LENGTH]> {
        let is_due = self.read_count >= READS_PER_RECEIPT
            || now >= self.next_receipt.min(self.final_period_start);
        (is_due && saved_offset > self.reported_offset).then(|| {
            (self.reported_offset, self.read_count) = (saved_offset, 0);
            self.next_receipt = now + RECEIPT_INTERVAL;
            encode_receipt(saved_offset)
        })
    }

    /// When a receipt can become due without a read.
    pub fn next_timeout(&self, now: Time) -> Time {
        match now < self.final_period_start {
            true => self.final_period_start,
            false => NEVER,
        }
    }
}
