//! Loading a batch's connections into the CPU cache, one level of pointers at a time.

use smallvec::SmallVec;

use super::{Core, Endpoint};
use crate::connection::Connection;
use crate::connection_id::LOCAL_ID_LENGTH;
use crate::prefetch::prefetch_value;
use crate::wire::ConnectionId;
use crate::{ConnectionHandle, PathId};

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
            .prefetch_batch(locals.map(|local| (local.handle.slot, Some(local.path))));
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

    /// Loads the connections in `slots` for sending.
    pub(super) fn prefetch_connections(&self, slots: impl Iterator<Item = u32>) {
        self.prefetch_batch(slots.map(|slot| (slot, None)));
    }

    /// Each target is a connection's slot, and the path on which it is about to receive, if any.
    fn prefetch_batch(&self, targets: impl Iterator<Item = (u32, Option<PathId>)>) {
        if self.connections.len() < MIN_CONNECTION_COUNT {
            return;
        }
        let targets: SmallVec<[_; PREFETCH_BATCH]> = targets.collect();
        let batch: SmallVec<[(&Connection, _); PREFETCH_BATCH]> = targets
            .iter()
            .filter_map(|&(slot, path)| Some((self.connections.find_by_slot(slot)?, path)))
            .collect();
        for (connection, _) in &batch {
            prefetch_value(*connection);
        }
        for (connection, path) in &batch {
            connection.prefetch_parts(path.is_some());
        }
        for &(connection, path) in &batch {
            connection.prefetch_path_parts(&self.shared, path);
        }
    }
}
