//! Limits a client's acknowledgments to a share of its uplink.
//!
//! They bypass the congestion controller and all classes. Those of a download at 50 Mbit/s would fill 256 kbit/s, and
//! the feed would wait behind them. Beyond the budget, a flow of large packets is acknowledged only once in
//! `max_ack_delay`, for which the sender's window allows. See `journal/acknowledgments-on-a-slow-uplink.md`.

use std::time::Duration;

use super::{Link, ProbeRole};
use crate::Instant;
use crate::rate_limit::RateLimit;
use crate::stall::IP_OVERHEAD;

/// The estimate of a link that has carried only a feed can be eight times its rate.
const RATE_DIVISOR: u64 = 16;
/// The acknowledgments that cannot wait may exceed the budget for as long as a download lasts.
const MAX_DEBT: Duration = Duration::from_millis(100);
/// Longer packets belong to a validation or a handshake, after which the sender needs prompt feedback.
const MAX_ACK_LENGTH: usize = 500;

#[derive(Default)]
pub(super) struct AckBudget(RateLimit<100>);

impl Link {
    /// Charges a packet of `length` bytes that the congestion controller does not see.
    pub(super) fn charge_ack_budget(&mut self, now: Instant, length: usize) {
        let is_client = !matches!(self.probe_role, ProbeRole::Server | ProbeRole::ServerAlone);
        if is_client && length <= MAX_ACK_LENGTH && self.ack_budget.0.is_available(now + MAX_DEBT) {
            let rate = self.congestion.rate().div_ceil(RATE_DIVISOR);
            (self.ack_budget.0).spend(now, length as u64 + IP_OVERHEAD, rate);
        }
    }

    /// Whether the number or the order of received packets may cause an acknowledgment.
    pub(crate) fn has_ack_budget(&self, now: Instant) -> bool {
        self.ack_budget.0.is_available(now)
    }
}
