//! Packets that another link sends through the same bottleneck.

use super::{AnyController, Congestion};
use crate::Instant;

impl Congestion {
    /// Records `size` bytes that another link has sent through this one's bottleneck. A controller that
    /// does not simulate the queue competes with them instead.
    pub fn on_sibling_sent(&mut self, now: Instant, size: usize) {
        if let AnyController::Model(model) = &mut self.controller {
            model.on_sibling_sent(now, u16::try_from(size).unwrap_or(u16::MAX));
        }
    }
}
