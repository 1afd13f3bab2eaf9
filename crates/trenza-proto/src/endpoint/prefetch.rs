//! Loading a batch's connections into the CPU cache, one level of pointers at a time.

use smallvec::SmallVec;

use super::{Core, Endpoint};
use crate::ConnectionHandle;
use crate::connection::Connection;
use crate::connection_id::LOCAL_ID_LENGTH;
use crate::prefetch::prefetch_value;
use crate::wire::ConnectionId;

/// Connections whose state fits the second-level cache with room to spare.
pub(super) const PREFETCH_BATCH: usize = 64;
/// Fewer connections stay in the cache anyway.
const MIN_CONNECTION_COUNT: usize = 128;

impl Endpoint {
    /// Optional: speeds up passing the same `datagrams` to [`handle_datagram`](Self::handle_datagram)
    /// next. One datagram of each coalesced message is enough.
    pub fn prefetch_datagrams<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let ids =
            datagrams.filter_map(|datagram| ConnectionId::new(datagram.get(1..=LOCAL_ID_LENGTH)?));
        let locals = ids.filter_map(|id| self.core.shared.codec.decode(&id));
        self.core
            .prefetch_connections(locals.map(|local| local.handle.slot));
    }
}

impl Core {
    /// The next connection to update. A long queue has left the cache, and is loaded batch by batch.
    pub(super) fn pop_dirty_connection(&mut self) -> Option<ConnectionHandle> {
        let dirty = &self.connections.dirty;
        if !dirty.is_empty() && dirty.len().is_multiple_of(PREFETCH_BATCH) {
            self.prefetch_connections(dirty.iter().take(PREFETCH_BATCH).map(|handle| handle.slot));
        }
        self.connections.dirty.pop_front()
    }

    pub(super) fn prefetch_connections(&self, slots: impl Iterator<Item = u32>) {
        if self.connections.len() < MIN_CONNECTION_COUNT {
            return;
        }
        let slots: SmallVec<[u32; PREFETCH_BATCH]> = slots.collect();
        let connections: SmallVec<[&Connection; PREFETCH_BATCH]> = slots
            .iter()
            .filter_map(|slot| self.connections.find_by_slot(*slot))
            .collect();
        connections
            .iter()
            .for_each(|connection| prefetch_value(*connection));
        connections
            .iter()
            .for_each(|connection| connection.prefetch_paths_and_keys());
        connections
            .iter()
            .for_each(|connection| connection.prefetch_streams_and_links(&self.shared));
    }
}
