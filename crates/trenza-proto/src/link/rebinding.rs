//! Orders the links that one client socket has had, as its NAT rebinds it.

use std::net::SocketAddr;

use crate::Instant;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RebindingHistory {
    /// Identifies the socket's first link.
    origin: u64,
    generation: u32,
    latest: Option<(Instant, SocketAddr)>,
}

impl RebindingHistory {
    /// `origin` has to be unique within the endpoint.
    pub(super) fn new(origin: u64) -> Self {
        Self {
            origin,
            ..Self::default()
        }
    }

    /// Server: the time and the other address of the latest rebinding to or from this link.
    pub(crate) fn latest(&self) -> Option<(Instant, SocketAddr)> {
        self.latest
    }

    pub(crate) fn is_successor_of(&self, other: &Self) -> bool {
        self.origin == other.origin && self.generation > other.generation
    }

    /// The client has moved from this link to the address `target`.
    pub(crate) fn record_departure(&mut self, now: Instant, target: SocketAddr) {
        self.latest = Some((now, target));
    }

    /// The client has moved to this link from `source`, so the link is ordered after `predecessor`.
    pub(crate) fn record_arrival(&mut self, now: Instant, source: SocketAddr, predecessor: &Self) {
        self.latest = Some((now, source));
        if !self.is_successor_of(predecessor) {
            self.origin = predecessor.origin;
            self.generation = predecessor.generation.saturating_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_reverses_when_the_previous_address_returns() {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let [mut first, mut second, unrelated] = [1, 2, 3].map(RebindingHistory::new);
        second.record_arrival(Instant::ZERO, address, &first);
        assert!(second.is_successor_of(&first) && !second.is_successor_of(&unrelated));
        first.record_arrival(Instant::ZERO, address, &second);
        assert!(first.is_successor_of(&second) && !second.is_successor_of(&first));
    }
}
