//! A path's entries in the queues of its link. It has at most one for each class, and one for stall probes.

use super::Path;
use crate::link::{LinkId, Links};
use crate::{Class, ConnectionHandle, Instant};

impl Path {
    /// Requests a turn for `class`, in which `connection` has `backlog` bytes to send.
    pub(crate) fn enqueue(
        &mut self,
        links: &mut Links,
        connection: ConnectionHandle,
        class: Class,
        backlog: u64,
    ) {
        if let Some(link) = self.link_id().filter(|_| !self.queued.contains(class)) {
            self.queued.insert(class);
            links.modify(link, |link| link.queue.push(class, connection, backlog));
        }
    }

    /// Returns whether the path was waiting for the turn that `link` has given to `class`.
    pub(crate) fn take_turn(&mut self, link: LinkId, class: Class) -> bool {
        let is_waiting = self.link_id() == Some(link) && self.queued.contains(class);
        if is_waiting {
            self.queued.remove(class);
        }
        is_waiting
    }

    pub(crate) fn is_probe_queued(&self) -> bool {
        self.is_probe_queued
    }

    /// Enters `connection` in the link's stall probe queue, or moves it ahead.
    pub(crate) fn enqueue_probe(
        &mut self,
        links: &mut Links,
        connection: ConnectionHandle,
        deadline: Instant,
    ) {
        if let Some(link) = self.link_id() {
            self.is_probe_queued = true;
            links.modify(link, |link| link.stall_probes.push(connection, deadline));
        }
    }

    /// Returns whether the path was waiting for the stall probe turn that `link` has given.
    pub(crate) fn take_probe_turn(&mut self, link: LinkId) -> bool {
        self.link_id() == Some(link) && std::mem::take(&mut self.is_probe_queued)
    }

    /// Removes `connection` from the link's stall probe queue. Returns whether it was queued.
    pub(crate) fn dequeue_probe(
        &mut self,
        links: &mut Links,
        connection: ConnectionHandle,
    ) -> bool {
        std::mem::take(&mut self.is_probe_queued)
            && self
                .get_link_mut(links)
                .is_some_and(|link| link.stall_probes.remove(connection))
    }
}
