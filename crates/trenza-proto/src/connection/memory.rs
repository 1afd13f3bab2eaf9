//! Charges a connection's buffers to the [`MemoryBudget`](crate::memory_budget::MemoryBudget).

use super::Connection;
use crate::context::EndpointContext;
use crate::stream::MemoryPressure;

/// Usage is counted in whole units, so that a connection below one touches no shared state.
pub(super) const MEMORY_UNIT: u64 = 16 << 10;

impl Connection {
    pub(super) fn account_memory(&mut self, context: &mut EndpointContext) {
        let usage = self.streams.memory_usage() + self.datagrams.received_memory_usage();
        let usage = usage - usage % MEMORY_UNIT;
        let recorded = &mut self.registration.buffered_bytes;
        let Some((peer, _)) = (self.registration.peer).filter(|_| usage > 0 || *recorded > 0)
        else {
            return;
        };
        if usage == *recorded && !context.memory.may_be_full() {
            // The peer's state is not in the CPU cache.
            self.streams.set_memory_pressure(MemoryPressure::None);
        } else if let Some(peer) = context.links.peers.get_mut(peer) {
            let pressure = context.memory.record_usage(peer, recorded, usage);
            self.streams.set_memory_pressure(match usage {
                0 => MemoryPressure::None,
                _ => pressure,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::Path;

    /// The next size class of either costs 256 bytes for each connection (`journal/connection-memory.md`).
    #[test]
    fn connection_and_paths_fit_their_size_classes() {
        let sizes = (size_of::<Connection>(), size_of::<[Path; 4]>());
        assert!(sizes.0 <= 1536 && sizes.1 <= 1792, "{sizes:?}");
    }
}
