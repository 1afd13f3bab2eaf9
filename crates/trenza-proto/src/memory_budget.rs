//! Limits on what the connections of one identity, and of one server, buffer together.
//!
//! Flow control cannot enforce them, since credit is never taken back and the windows of all
//! connections add up to terabytes. Past a limit, a connection that buffers much leaves further
//! data unacknowledged instead. Nothing is lost or closed.
//!
//! Invariant: the [`MemoryPressure`] rises in steps, and each step leaves room for those that it spares.
//!
//! | Usage | Who is throttled |
//! | --- | --- |
//! | A limit | The identities above their share, in the streams that wait for a reader |
//! | 1.25 times a limit | All streams of those identities |
//! | 1.5 times the node's limit | All streams of every connection that buffers much |

use crate::link::Peer;
use crate::shared_counter::SharedCounter;
use crate::stream::MemoryPressure;

/// Covers a vehicle's streams and its video's losses. Without it, the shares of the first identities
/// would use up the room of later ones.
const MAX_SHARE: u64 = 1 << 20;

/// What the workers of a server count together.
#[derive(Clone, Default)]
pub(crate) struct MemoryUsage {
    buffered_bytes: SharedCounter,
    peer_count: SharedCounter,
}

pub(crate) struct MemoryBudget {
    usage: SharedCounter,
    /// The identities that have connections, each once for each of its workers.
    pub(crate) peer_count: SharedCounter,
    limit: u64,
    peer_limit: u64,
}

impl MemoryBudget {
    pub(crate) fn new(usage: MemoryUsage, limit: u64, peer_limit: u64) -> Self {
        Self {
            usage: usage.buffered_bytes,
            peer_count: usage.peer_count,
            limit,
            peer_limit,
        }
    }

    /// Whether any limit may be reached. This worker's usage includes that of each of its peers.
    pub(crate) fn may_be_full(&self) -> bool {
        self.usage.total() >= self.limit || self.usage.value() >= self.peer_limit
    }

    /// Replaces the `recorded` usage of one of `peer`'s connections, and returns the pressure on `peer`.
    pub(crate) fn record_usage(
        &mut self,
        peer: &mut Peer,
        recorded: &mut u64,
        usage: u64,
    ) -> MemoryPressure {
        let previous = std::mem::replace(recorded, usage);
        self.usage.set_value(self.usage.value() - previous + usage);
        peer.buffered_bytes = peer.buffered_bytes - previous + usage;
        let node_pressure = self.compute_node_pressure(peer.buffered_bytes);
        node_pressure.max(compute_pressure(peer.buffered_bytes, self.peer_limit))
    }

    fn compute_node_pressure(&self, peer_bytes: u64) -> MemoryPressure {
        let total = self.usage.total();
        let Some(excess) = total.checked_sub(self.limit) else {
            return MemoryPressure::None;
        };
        let share = (self.limit / 2 / self.peer_count.total().max(1)).min(MAX_SHARE);
        match peer_bytes > share || excess >= self.limit / 2 {
            true => compute_pressure(total, self.limit),
            false => MemoryPressure::None,
        }
    }
}

fn compute_pressure(usage: u64, limit: u64) -> MemoryPressure {
    match usage.checked_sub(limit) {
        None => MemoryPressure::None,
        Some(excess) if excess < limit / 4 => MemoryPressure::Backlogs,
        Some(_) => MemoryPressure::AllStreams,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_budget(usage: &MemoryUsage) -> MemoryBudget {
        MemoryBudget::new(usage.clone(), 100, u64::MAX)
    }

    #[test]
    fn workers_share_one_limit_until_they_end() {
        let usage = MemoryUsage::default();
        let [mut first, mut second] = [0; 2].map(|_| create_budget(&usage));
        let (mut peer, mut recorded) = (Peer::default(), 0);
        let mut is_full =
            |usage| second.record_usage(&mut peer, &mut recorded, usage) != MemoryPressure::None;
        first.record_usage(&mut Peer::default(), &mut 0, 40);
        assert!(is_full(60));
        assert!(!is_full(59));
        drop(first);
        assert!(!is_full(99));
    }

    #[test]
    fn an_identity_within_its_share_is_throttled_last() {
        use MemoryPressure::{AllStreams, Backlogs, None};
        for (large_usage, expected) in [
            (89, [None, None]),
            (90, [Backlogs, None]),
            (115, [AllStreams, None]),
            (140, [AllStreams, AllStreams]),
        ] {
            let mut budget = create_budget(&MemoryUsage::default());
            budget.peer_count.set_value(5);
            let mut peers = [large_usage, 10].map(|usage| (Peer::default(), 0, usage));
            let mut record_all = || {
                (peers.each_mut())
                    .map(|(peer, recorded, usage)| budget.record_usage(peer, recorded, *usage))
            };
            record_all();
            assert_eq!(record_all(), expected, "large_usage = {large_usage}");
        }
    }
}
