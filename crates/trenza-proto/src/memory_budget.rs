//! Limits on what the connections of one identity, and of one server, buffer together.
//!
//! Flow control cannot enforce them, since credit is never taken back and the windows of all
//! connections add up to terabytes. Past a limit, a connection that buffers much leaves further
//! data unacknowledged instead. Nothing is lost or closed, and small flows are not affected.

use crate::link::Peer;
use crate::shared_counter::SharedCounter;

pub(crate) struct MemoryBudget {
    usage: SharedCounter,
    limit: u64,
    peer_limit: u64,
}

impl MemoryBudget {
    pub(crate) fn new(usage: SharedCounter, limit: u64, peer_limit: u64) -> Self {
        Self {
            usage,
            limit,
            peer_limit,
        }
    }

    /// Whether any limit may be reached. This worker's usage includes that of each of its peers.
    pub(crate) fn may_be_full(&self) -> bool {
        self.usage.total() >= self.limit || self.usage.value() >= self.peer_limit
    }

    /// Replaces the `recorded` usage of one of `peer`'s connections, and returns whether a limit is reached.
    pub(crate) fn record_usage(&mut self, peer: &mut Peer, recorded: &mut u64, usage: u64) -> bool {
        let previous = std::mem::replace(recorded, usage);
        self.usage.set_value(self.usage.value() - previous + usage);
        peer.buffered_bytes = peer.buffered_bytes - previous + usage;
        self.usage.total() >= self.limit || peer.buffered_bytes >= self.peer_limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_share_one_limit_until_they_end() {
        let usage = SharedCounter::default();
        let [mut first, mut second] = [0; 2].map(|_| MemoryBudget::new(usage.clone(), 100, 100));
        let (mut peer, mut recorded) = (Peer::default(), 0);
        assert!(!first.record_usage(&mut Peer::default(), &mut 0, 60));
        assert!(second.record_usage(&mut peer, &mut recorded, 40));
        assert!(!second.record_usage(&mut peer, &mut recorded, 39));
        drop(first);
        assert!(!second.record_usage(&mut peer, &mut recorded, 99));
    }
}
