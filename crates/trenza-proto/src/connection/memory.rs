//! Limits on what the connections of one identity, and of one server, buffer together.
//!
//! Flow control cannot enforce them, since credit is never taken back and the windows of all
//! connections add up to terabytes. Past a limit, a connection that buffers much leaves further
//! data unacknowledged instead. Nothing is lost or closed, and small flows are not affected.

use super::{Connection, EndpointContext};
use crate::endpoint::SharedCounter;
use crate::link::Peer;

/// Usage is counted in whole units, so that a connection below one touches no shared state.
pub(super) const MEMORY_UNIT: u64 = 16 << 10;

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

    /// Replaces the `recorded` usage of one of `peer`'s connections, and returns whether a limit is reached.
    pub(crate) fn record_usage(&mut self, peer: &mut Peer, recorded: &mut u64, usage: u64) -> bool {
        let previous = std::mem::replace(recorded, usage);
        self.usage.set_value(self.usage.value() - previous + usage);
        peer.buffered_bytes = peer.buffered_bytes - previous + usage;
        self.usage.total() >= self.limit || peer.buffered_bytes >= self.peer_limit
    }
}

impl Connection {
    pub(super) fn account_memory(&mut self, context: &mut EndpointContext) {
        let usage = self.streams.memory_usage() + self.datagrams.received_memory_usage();
        let usage = usage - usage % MEMORY_UNIT;
        let recorded = &mut self.registration.buffered_bytes;
        if let Some((peer, _)) = self
            .registration
            .peer
            .filter(|_| usage > 0 || *recorded > 0)
        {
            let is_full =
                context
                    .memory
                    .record_usage(&mut context.links.peers[peer], recorded, usage);
            self.streams.set_memory_pressure(is_full && usage > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::Path;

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

    /// The next size class of either costs 256 bytes for each connection (`journal/connection-memory.md`).
    #[test]
    fn connection_and_paths_fit_their_size_classes() {
        let sizes = (size_of::<Connection>(), size_of::<[Path; 4]>());
        assert!(sizes.0 <= 1536 && sizes.1 <= 1792, "{sizes:?}");
    }
}
