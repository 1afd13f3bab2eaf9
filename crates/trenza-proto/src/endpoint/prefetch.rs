//! Loading connections into the CPU cache before their turn, one level of pointers at a time.

use smallvec::SmallVec;

use super::{Core, Endpoint};
use crate::PathId;
use crate::connection::{Access, PREFETCH_DEPTH};
use crate::connection_id::{LOCAL_ID_LENGTH, LocalId};
use crate::wire::find_short_destination;

/// The number of connections whose state fits well within the second-level cache.
pub(super) const PREFETCH_BATCH: usize = 64;
/// Fewer connections stay in the cache anyway.
const MIN_CONNECTION_COUNT: usize = 128;
/// A shorter datagram probably carries other frames than stream data.
const MIN_DATA_LENGTH: usize = 100;

/// A connection's slot, and what it is about to do.
pub(super) type Target = (u32, Access);

/// A message of the batch that has yet to be handled.
pub(super) struct Arrival {
    id: ([u8; LOCAL_ID_LENGTH], LocalId),
    target: Target,
}

impl Endpoint {
    /// Optional: speeds up passing a batch of messages to [`handle_datagram`](Self::handle_datagram).
    /// Takes the first datagram of each.
    pub fn start_prefetch<'a>(&mut self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let core = &mut self.core;
        core.arrivals.clear();
        if core.connections.len() < MIN_CONNECTION_COUNT {
            return;
        }
        for datagram in datagrams {
            let arrival = find_short_destination(datagram).and_then(|id| {
                let local = core.context.codec.decode_bytes(id)?;
                let access = match datagram.len() {
                    MIN_DATA_LENGTH.. => Access::Data(local.path),
                    _ => Access::Any,
                };
                Some(Arrival {
                    id: (*id, local),
                    target: (local.handle.slot, access),
                })
            });
            core.arrivals.push_back(arrival);
        }
        // A loop of its own, so that the cache misses on the table overlap.
        for arrival in &mut core.arrivals {
            arrival.take_if(|arrival| core.connections.find_by_slot(arrival.target.0).is_none());
        }
        let first = core.arrivals.iter().take(PREFETCH_DEPTH).flatten();
        core.prefetch_batch(first.map(|arrival| arrival.target));
    }

    /// Call before each message of the batch that [`start_prefetch`](Self::start_prefetch) was given.
    pub fn advance_prefetch(&mut self) {
        let core = &mut self.core;
        if let Some(Some(arrival)) = core.arrivals.pop_front() {
            core.latest_id = Some(arrival.id);
        }
        core.prefetch_ahead(|index| Some(core.arrivals.get(index)?.as_ref()?.target));
    }
}

impl Core {
    /// The next member of an expired group of acknowledgments.
    pub(super) fn pop_due_ack(&mut self) -> Option<(u32, PathId)> {
        let to_target = |&(slot, path): &(u32, PathId)| (slot, Access::Ack(path));
        if self.context.ack_groups.due.is_empty()
            && self.context.ack_groups.next_deadline() <= self.context.now
        {
            self.context.ack_groups.collect_expired(self.context.now);
            // Also loads the table's entries, with overlapping cache misses.
            self.context
                .ack_groups
                .due
                .retain(|(slot, _)| self.connections.find_by_slot(*slot).is_some());
            self.prefetch_batch(
                self.context
                    .ack_groups
                    .due
                    .iter()
                    .take(PREFETCH_DEPTH)
                    .map(to_target),
            );
        }
        let member = self.context.ack_groups.due.pop_front()?;
        self.prefetch_ahead(|index| self.context.ack_groups.due.get(index).map(to_target));
        Some(member)
    }

    /// Loads the connections in `slots` for an update.
    pub(super) fn prefetch_connections(&self, slots: impl Iterator<Item = u32>) {
        self.prefetch_batch(slots.map(|slot| (slot, Access::Any)));
    }

    /// Loads one more level of each of a queue's next targets, while the current one is processed.
    fn prefetch_ahead(&self, get_target: impl Fn(usize) -> Option<Target>) {
        for index in 0..PREFETCH_DEPTH {
            if let Some(target) = get_target(index) {
                self.prefetch_level(target, PREFETCH_DEPTH - 1 - index);
            }
        }
    }

    fn prefetch_batch(&self, targets: impl Iterator<Item = Target>) {
        let targets: SmallVec<[_; PREFETCH_BATCH]> = targets.collect();
        for level in 0..PREFETCH_DEPTH {
            for target in &targets {
                self.prefetch_level(*target, level);
            }
        }
    }

    #[inline]
    fn prefetch_level(&self, (slot, access): Target, level: usize) {
        if self.connections.len() >= MIN_CONNECTION_COUNT
            && let Some(connection) = self.connections.find_by_slot(slot)
        {
            connection.prefetch_level(&self.context, access, level);
        }
    }
}
