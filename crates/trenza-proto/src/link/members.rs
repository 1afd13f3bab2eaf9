//! The connections that have a path on one link.

use slab::Slab;

use crate::ConnectionHandle;

#[derive(Default)]
pub(crate) struct Members {
    handles: Slab<ConnectionHandle>,
    /// The key of the member that sent the last probe.
    probe_cursor: usize,
}

impl Members {
    pub(crate) fn len(&self) -> usize {
        self.handles.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.handles.is_empty()
    }

    pub(crate) fn handles(&self) -> &Slab<ConnectionHandle> {
        &self.handles
    }

    /// Returns the key for `remove`.
    pub(super) fn insert(&mut self, connection: ConnectionHandle) -> u32 {
        self.handles.insert(connection) as u32
    }

    pub(super) fn remove(&mut self, key: u32) -> Option<ConnectionHandle> {
        self.handles.try_remove(key as usize)
    }

    /// The member that sends the next probe. They rotate, so that one broken connection cannot fail the link.
    pub(crate) fn select_prober(&mut self) -> Option<ConnectionHandle> {
        let capacity = self.handles.capacity();
        let mut keys = (1..=capacity).map(|step| (self.probe_cursor + step) % capacity);
        self.probe_cursor = keys.find(|key| self.handles.contains(*key))?;
        self.handles.get(self.probe_cursor).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_rotate_through_the_remaining_members() {
        let mut members = Members::default();
        assert_eq!(members.select_prober(), None);
        let keys = [0, 1, 2].map(|slot| members.insert(ConnectionHandle { slot, serial: 0 }));
        assert!(members.remove(keys[1]).is_some());
        assert_eq!(members.remove(keys[1]), None);
        let slots = [(); 3].map(|()| members.select_prober().unwrap().slot);
        assert_eq!(slots, [2, 0, 2]);
    }
}
