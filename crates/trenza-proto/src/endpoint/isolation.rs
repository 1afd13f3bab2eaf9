//! Keeps an endpoint working after a panic in a connection, in a link or in routing.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use tracing::error;

use super::{Core, Endpoint};
use crate::link::{Link, LinkId, PeerId};
use crate::{ConnectionHandle, Instant};

impl Endpoint {
    /// From now on, a panic while a connection handles a packet or a timer, or writes a packet,
    /// [aborts](Self::abort_connection) that connection instead of unwinding to the caller. A panic in
    /// a link's timer or scheduler aborts its peer's connections, and one in routing drops the datagram.
    ///
    /// Production event loops should call this, as the `trenza` crate does. It is off by default so
    /// that simulations and fuzzers see every panic (`journal/connection-components.md`).
    pub fn enable_panic_isolation(&mut self) {
        self.core.context.isolates_panics = true;
    }

    /// Closes a connection with INTERNAL_ERROR after a call on it has panicked. Its unread data is
    /// not delivered. The error is logged, and counted in [`stats`](Self::stats).
    pub fn abort_connection(&mut self, now: Instant, handle: ConnectionHandle) {
        self.core.context.advance_time(now);
        if let Some(connection) = self.core.connections.modify(handle) {
            connection.abort(&mut self.core.context);
        }
    }

    /// Runs `operation`, which serves `link`, or else routes one message. Returns `None` if it panicked.
    #[inline]
    pub(super) fn run_isolated<T>(
        &mut self,
        link: Option<LinkId>,
        operation: impl FnOnce(&mut Self) -> T,
    ) -> Option<T> {
        match catch_unwind(AssertUnwindSafe(|| operation(self))) {
            Ok(result) => Some(result),
            Err(panic) if !self.core.context.isolates_panics => resume_unwind(panic),
            Err(_) => {
                self.core.handle_panic(link);
                None
            }
        }
    }
}

impl Core {
    /// The state of `link` may be inconsistent. It is discarded with its peer's last connection.
    #[cold]
    fn handle_panic(&mut self, link: Option<LinkId>) {
        let link = link.and_then(|link| self.context.links.get(link));
        let remote = link.map(|link| link.route().remote);
        error!(?remote, "internal error in a link or in routing");
        self.context.stats.internal_errors += 1;
        let members = link
            .map(Link::peer)
            .map(|peer| self.list_member_handles(peer));
        for handle in members.unwrap_or_default() {
            if let Some(connection) = self.connections.modify(handle) {
                connection.abort(&mut self.context);
            }
        }
    }

    /// Recounts the bytes in flight on the links to `peer`. Unwinding may have dropped records of
    /// sent packets, which would occupy the shared congestion windows forever.
    #[cold]
    pub(super) fn repair_links(&mut self, peer: PeerId) {
        let context = &mut self.context;
        let links = context
            .links
            .iter()
            .filter_map(|(id, link)| (link.peer() == peer).then_some(id));
        for link in Vec::from_iter(links) {
            let members = context
                .links
                .peers
                .get(peer)
                .into_iter()
                .flat_map(|peer| &peer.members);
            let bytes = members
                .filter_map(|(_, handle)| self.connections.get(*handle))
                .map(|connection| connection.count_bytes_in_flight(context, link))
                .sum();
            context
                .links
                .modify(link, |link| link.congestion.set_bytes_in_flight(bytes));
        }
    }
}
