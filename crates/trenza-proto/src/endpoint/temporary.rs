//! Connections that a client has opened for itself, and closes soon.

use std::time::Duration;

use super::Core;
use super::client::Client;
use crate::link::PeerId;
use crate::{Class, ConnectionHandle, Instant};

/// After a change of the primary gateway, its former standby connection stays this long, so that the
/// new connections find its links measured, and the first `realtime` one needs no handshake.
const SPARE_LIFETIME: Duration = Duration::from_secs(3);
/// After a longer silence, its gateway may have restarted, although other connections keep its links healthy.
const MAX_SPARE_SILENCE: Duration = Duration::from_millis(300);
/// How long a notification waits for its acknowledgment.
const NOTIFICATION_LIFETIME: Duration = Duration::from_secs(5);

struct Entry {
    handle: ConnectionHandle,
    expiry: Instant,
    is_spare: bool,
}

#[derive(Default)]
pub(super) struct TemporaryConnections(Vec<Entry>);

impl TemporaryConnections {
    /// Keeps a connection to the primary gateway for the next `realtime` dial.
    pub(super) fn add_spare(&mut self, now: Instant, handle: ConnectionHandle) {
        self.0.push(Entry {
            handle,
            expiry: now + SPARE_LIFETIME,
            is_spare: true,
        });
    }

    fn is_spare(&self, handle: ConnectionHandle) -> bool {
        (self.0.iter()).any(|entry| entry.is_spare && entry.handle == handle)
    }

    /// Keeps a connection until both ends know each other's instance.
    pub(super) fn add_notification(&mut self, now: Instant, handle: ConnectionHandle) {
        self.0.push(Entry {
            handle,
            expiry: now + NOTIFICATION_LIFETIME,
            is_spare: false,
        });
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_temporary_connections(&mut self, core: &mut Core) -> Instant {
        let mut entries = std::mem::take(&mut self.temporary.0);
        entries.retain_mut(|entry| self.update_temporary_connection(core, entry));
        self.temporary.0 = entries;
        let expiries = self.temporary.0.iter().map(|entry| entry.expiry);
        expiries.min().unwrap_or(Instant::NEVER)
    }

    /// A spare connection is the result of a search. If it names another `instance` than the older ones to
    /// `gateway`, their streams move to it without waiting for the check that closes them.
    pub(super) fn drain_predecessors(
        &self,
        core: &mut Core,
        gateway: PeerId,
        handle: ConnectionHandle,
        instance: u64,
    ) {
        if !self.temporary.is_spare(handle) {
            return;
        }
        for member in core.list_member_handles(gateway) {
            if let Some(connection) = core.connections.modify(member)
                && connection.is_established()
                && (connection.registration.instance).is_some_and(|other| other != instance)
            {
                connection.report_draining(&mut core.context);
            }
        }
    }

    /// Returns whether the connection is still open and temporary.
    fn update_temporary_connection(&mut self, core: &mut Core, entry: &mut Entry) -> bool {
        let now = core.context.now;
        let connection = core.connections.modify(entry.handle);
        let Some((connection, (gateway, _))) = connection
            .filter(|connection| connection.is_established())
            .and_then(|connection| connection.registration.peer.map(|peer| (connection, peer)))
        else {
            return false;
        };
        if entry.is_spare
            && connection.is_confirmed()
            && connection.is_peer_alive_since(now - MAX_SPARE_SILENCE)
            && self.directory.primary() == Some(gateway)
            && !connection.is_draining()
            && !connection.registration.is_outdated
            && let Some(dial) = self.dials.take_waiting(Class::Realtime)
        {
            connection.pass_to_application(&mut core.context, dial);
            self.request_advance();
            return false;
        }
        if entry.is_spare && self.needs_failover_evidence(gateway) {
            entry.expiry = now + SPARE_LIFETIME;
        }
        let is_done =
            entry.expiry <= now || (!entry.is_spare && connection.has_exchanged_instances());
        if is_done {
            connection.close_by_application(&mut core.context, 0, "");
        }
        !is_done
    }
}
