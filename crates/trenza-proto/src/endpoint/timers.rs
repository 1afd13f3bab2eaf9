//! The expiry of the timers of an endpoint's connections and links.

use smallvec::SmallVec;

use super::prefetch::PREFETCH_BATCH;
use super::table::ConnectionTable;
use super::{Core, Endpoint, Role, drain};
use crate::connection::Connection;
use crate::context::EndpointContext;
use crate::timer::{TimerOwner, TimerState};
use crate::{ConnectionHandle, Instant};

fn find_timer<'a>(
    connections: &'a mut ConnectionTable,
    context: &'a mut EndpointContext,
    owner: TimerOwner,
) -> Option<&'a mut TimerState> {
    match owner {
        TimerOwner::Connection(slot) => {
            let handle = connections.find_handle(slot)?;
            Some(&mut connections.get_mut(handle)?.registration.timer)
        }
        TimerOwner::Link(id) => Some(&mut context.links.get_mut(id)?.timer),
    }
}

impl Core {
    pub(super) fn next_deadline(&self) -> Instant {
        self.timers
            .next_deadline()
            .min(self.context.ack_groups.next_deadline())
            .min(self.responses.next_deadline())
    }

    /// The next connection whose timer has expired. Links whose timer has are made ready.
    fn pop_expired_connection(&mut self) -> Option<ConnectionHandle> {
        loop {
            let entry = self.timers.pop_entry(self.context.now)?;
            match (self.check_timer_expiry(entry), entry.1) {
                (true, TimerOwner::Connection(slot)) => return self.connections.find_handle(slot),
                (true, TimerOwner::Link(id)) => self.context.links.mark_ready(id),
                (false, _) => {}
            }
        }
    }

    /// Replaces the next timer entries whose deadlines have moved, which saves their wake-ups.
    pub(super) fn skip_obsolete_timers(&mut self) {
        while let Some((time, owner)) = self.timers.peek_upcoming(self.context.now)
            && find_timer(&mut self.connections, &mut self.context, owner)
                .is_none_or(|armed| armed.deadline() > time)
            && let Some(entry) = self.timers.pop_entry(time)
        {
            self.check_timer_expiry(entry);
        }
    }

    /// Returns whether the owner of a popped `entry` has reached its deadline.
    fn check_timer_expiry(&mut self, entry: (Instant, TimerOwner)) -> bool {
        let now = self.context.now;
        find_timer(&mut self.connections, &mut self.context, entry.1)
            .is_some_and(|armed| self.timers.check_entry_expiry(now, entry, armed))
    }
}

impl Endpoint {
    /// When to call [`handle_timeout`](Self::handle_timeout). The time may already have passed.
    pub fn next_timeout(&self) -> Option<Instant> {
        let role_deadline = match &self.role {
            Role::Client(client) => client.next_deadline(),
            Role::Server(server) => server
                .drain
                .as_ref()
                .map_or(Instant::NEVER, drain::Drain::next_deadline)
                .min(server.resets.deadline())
                .min(server.next_handshake_time(&self.core.context)),
        };
        Some(self.core.next_deadline().min(role_deadline))
            .filter(|deadline| *deadline != Instant::NEVER)
    }

    /// Sends the close of each connection that the application has closed several more times, before
    /// [`is_idle`](Self::is_idle) holds. Call it when the endpoint stops: it then no longer answers
    /// packets, so a peer that missed the only close would wait for its idle timeout.
    pub fn repeat_closes(&mut self, now: Instant) {
        self.core.context.advance_time(now);
        let connections = &mut self.core.connections;
        for handle in Vec::from_iter(connections.iter().map(|connection| connection.handle)) {
            if let Some(connection) = connections.modify(handle) {
                connection.repeat_close(now);
            }
        }
    }

    /// Handles the timers that have expired.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.core.context.advance_time(now);
        self.core.responses.handle_timeout(self.core.context.now);
        if let Role::Server(server) = &mut self.role
            && let Some(drain) = &mut server.drain
        {
            drain.notify_clients(&mut self.core);
        }
        loop {
            let handles: SmallVec<[_; PREFETCH_BATCH]> =
                std::iter::from_fn(|| self.core.pop_expired_connection())
                    .take(PREFETCH_BATCH)
                    .collect();
            if handles.is_empty() {
                return;
            }
            let core = &mut self.core;
            core.prefetch_connections(handles.iter().map(|handle| handle.slot));
            for handle in handles {
                if let Some(connection) = core.connections.modify(handle) {
                    connection.run_isolated(&mut core.context, Connection::handle_timeout);
                }
            }
        }
    }
}
