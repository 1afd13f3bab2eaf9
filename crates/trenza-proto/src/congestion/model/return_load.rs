//! Detects a transfer in the opposite direction from a peer that sends no receive times.
//!
//! Its queue delays our acknowledgments, and cannot be told from a queue ahead, so delay is then no
//! measure of congestion (journal/foreign-multipath-peers.md).

use crate::Instant;
use crate::congestion::{INITIAL_WINDOW, count_seconds};

/// The seconds over which the received bytes are counted.
const PERIOD: f32 = 0.5;
/// Acknowledgments take less than this share of the bytes sent.
const MAX_ACK_SHARE: f32 = 0.1;

#[derive(Clone, Copy, Debug, Default)]
pub struct ReturnLoad {
    period_start: Instant,
    /// The low bits of the totals at `period_start`.
    received_bytes: u32,
    sent_bytes: u32,
    is_loaded: bool,
}

impl ReturnLoad {
    /// Takes the link's totals at an acknowledgment without a receive time.
    pub fn update(&mut self, now: Instant, received_bytes: u64, sent_bytes: u64) {
        let (received_bytes, sent_bytes) = (received_bytes as u32, sent_bytes as u32);
        if count_seconds(self.period_start, now) > PERIOD {
            (self.period_start, self.received_bytes, self.sent_bytes) =
                (now, received_bytes, sent_bytes);
        }
        let ack_bytes = MAX_ACK_SHARE * sent_bytes.wrapping_sub(self.sent_bytes) as f32;
        self.is_loaded =
            received_bytes.wrapping_sub(self.received_bytes) as f32 > INITIAL_WINDOW + ack_bytes;
    }

    /// Whether an `update` since the previous call has found a transfer.
    pub fn take_detection(&mut self) -> bool {
        std::mem::take(&mut self.is_loaded)
    }
}
