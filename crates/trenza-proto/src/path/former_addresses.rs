//! Server: the addresses at which a foreign client's paths have failed, and at which it may return.

use super::AMPLIFICATION_FACTOR;
use crate::FourTuple;

/// One for each link of a vehicle.
const MAX_ADDRESS_COUNT: usize = 4;

pub(super) struct FormerAddress {
    pub(super) route: FourTuple,
    /// Bytes that the amplification limit still allows, because the address may have another owner now.
    pub(super) amplification_budget: u64,
}

#[derive(Default)]
pub(super) struct FormerAddresses(Vec<FormerAddress>);

impl FormerAddresses {
    /// Adds or renews the entry of `route`, from which `received_bytes` have come.
    pub(super) fn insert(&mut self, route: FourTuple, received_bytes: u64) {
        self.0.retain(|known| known.route != route);
        self.0.truncate(MAX_ADDRESS_COUNT - 1);
        let address = FormerAddress {
            route,
            amplification_budget: AMPLIFICATION_FACTOR * received_bytes,
        };
        self.0.insert(0, address);
    }

    /// The latest failure first.
    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut FormerAddress> {
        self.0.iter_mut()
    }
}
