//! Dropping packets that issue or retire connection IDs. The links cannot, since those are encrypted.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use trenza_proto::Endpoint;

use crate::plan::Plan;

pub struct IdLoss {
    probability: f64,
    generator: Xoshiro256PlusPlus,
    frame_count: u64,
}

impl IdLoss {
    /// `None` unless the scenario sets `connection_id_loss_percent`.
    pub fn new(plan: &Plan, seed: [u8; 32]) -> Option<Self> {
        Some(Self {
            probability: plan.scenario.connection_id_loss_percent? / 100.0,
            generator: Xoshiro256PlusPlus::from_seed(seed),
            frame_count: 0,
        })
    }

    /// Whether to drop the datagram that `endpoint` has just written. Call it for every datagram.
    pub fn draw_drop(&mut self, endpoint: &Endpoint) -> bool {
        let frame_count = endpoint.stats().connection_id_frames;
        std::mem::replace(&mut self.frame_count, frame_count) < frame_count
            && self.generator.random_bool(self.probability)
    }
}
