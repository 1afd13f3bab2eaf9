//! An endpoint's connections, and which of them have work pending.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use slab::Slab;

use crate::connection::Connection;
use crate::connection_id::{MAX_SLOT, SERIAL_MASK};
use crate::context::EndpointContext;
use crate::link::PeerId;
use crate::{ConnectionHandle, PeerIdentity, Side};

/// A live client with coverage probes one of its links at least every 2 s.
const MAX_PEER_SILENCE: Duration = Duration::from_millis(2500);
/// How many connections of a process count as known by its first serial number.
const SERIALS_PER_PROCESS: u64 = 1 << 22;

#[derive(Default)]
pub(super) struct ConnectionTable {
    /// The serial is beside the pointer, so that a foreign connection ID costs no second cache miss.
    slots: Slab<(u64, Box<Connection>)>,
    /// Connections that had input since their last update.
    pub(super) dirty: VecDeque<ConnectionHandle>,
    /// Connections with a packet that waits for no link.
    pub(super) urgent: VecDeque<ConnectionHandle>,
    /// See [`Endpoint::take_presented_identities`](super::Endpoint::take_presented_identities).
    pub(super) presented_identities: Option<Vec<(Arc<PeerIdentity>, u64)>>,
    last_serial: Option<u64>,
    /// See [`Endpoint::limit_stateless_resets`](super::Endpoint::limit_stateless_resets).
    first_serials: Vec<u64>,
}

impl ConnectionTable {
    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    /// The handle for the next `insert`, if connection IDs can name another connection.
    pub(super) fn create_handle(
        &mut self,
        context: &mut EndpointContext,
    ) -> Option<ConnectionHandle> {
        let slot = u32::try_from(self.slots.vacant_key())
            .ok()
            .filter(|slot| *slot <= MAX_SLOT)?;
        // RFC 9000 section 10.3.2: no connection ID may repeat, which random serials would. The
        // random start sets them apart from those of an earlier process with the same key.
        let serial = self.last_serial.get_or_insert_with(|| context.rng.random());
        *serial = serial.wrapping_add(1) & SERIAL_MASK;
        Some(ConnectionHandle {
            slot,
            serial: *serial,
        })
    }

    pub(super) fn set_first_serials(&mut self, own_serial: u64, earlier_serials: &[u64]) {
        self.last_serial = Some(own_serial);
        self.first_serials = [&[own_serial], earlier_serials].concat();
    }

    /// Whether this process or a predecessor may have created `handle`.
    pub(super) fn may_have_created(&self, handle: ConnectionHandle) -> bool {
        let is_in_range =
            |first: &u64| handle.serial.wrapping_sub(*first) & SERIAL_MASK < SERIALS_PER_PROCESS;
        self.first_serials.is_empty() || self.first_serials.iter().any(is_in_range)
    }

    pub(super) fn insert(&mut self, connection: Box<Connection>) {
        let handle = connection.handle;
        let slot = self.slots.insert((handle.serial, connection));
        debug_assert_eq!(slot, handle.index());
        self.modify(handle);
    }

    pub(super) fn remove(&mut self, handle: ConnectionHandle) -> Option<Box<Connection>> {
        self.get(handle)?;
        Some(self.slots.remove(handle.index()).1)
    }

    pub(super) fn get(&self, handle: ConnectionHandle) -> Option<&Connection> {
        self.slots
            .get(handle.index())
            .filter(|(serial, _)| *serial == handle.serial)
            .map(|(_, connection)| &**connection)
    }

    /// For changes that need no update afterwards.
    pub(super) fn get_mut(&mut self, handle: ConnectionHandle) -> Option<&mut Connection> {
        self.slots
            .get_mut(handle.index())
            .filter(|(serial, _)| *serial == handle.serial)
            .map(|(_, connection)| &mut **connection)
    }

    /// Returns the connection, and has it updated before the endpoint next produces output.
    pub(super) fn modify(&mut self, handle: ConnectionHandle) -> Option<&mut Connection> {
        let (_, connection) = self
            .slots
            .get_mut(handle.index())
            .filter(|(serial, _)| *serial == handle.serial)?;
        if !std::mem::replace(&mut connection.registration.is_dirty, true) {
            self.dirty.push_back(handle);
        }
        Some(connection)
    }

    /// Follows a change that concerned only the receiver's state, and so rarely needs a whole update.
    pub(super) fn update_receiver(
        &mut self,
        context: &mut EndpointContext,
        handle: ConnectionHandle,
    ) {
        match self.get_mut(handle) {
            Some(connection) if !connection.needs_scheduling() => {
                connection.run_isolated(context, Connection::update_receiver);
            }
            _ => _ = self.modify(handle),
        }
    }

    pub(super) fn find_by_slot(&self, slot: u32) -> Option<&Connection> {
        self.slots
            .get(slot as usize)
            .map(|(_, connection)| &**connection)
    }

    pub(super) fn find_handle(&self, slot: u32) -> Option<ConnectionHandle> {
        self.slots
            .get(slot as usize)
            .map(|(serial, _)| ConnectionHandle {
                slot,
                serial: *serial,
            })
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.slots.iter().map(|(_, (_, connection))| &**connection)
    }

    pub(super) fn join_peer(
        &mut self,
        context: &mut EndpointContext,
        handle: ConnectionHandle,
        peer: PeerId,
    ) {
        if let Some(connection) = self.get_mut(handle)
            && let Some(state) = context.links.peers.get_mut(peer)
        {
            let key = std::num::NonZeroUsize::MIN.saturating_add(state.members.insert(handle));
            connection.registration.peer = Some((peer, key));
        }
    }

    /// Records the instance at a connection's other end. If it is new, the peer's other connections
    /// may belong to a crashed predecessor, and must show that they are alive.
    pub(super) fn register_instance(
        &mut self,
        context: &mut EndpointContext,
        handle: ConnectionHandle,
        instance: u64,
    ) {
        let Some(connection) = self.modify(handle) else {
            return;
        };
        let registration = &mut connection.registration;
        let (Some((peer, _)), false) = (registration.peer, registration.is_instance_named) else {
            return;
        };
        registration.is_instance_named = true;
        // The packet may have waited in a link's queue while its sender was replaced.
        if registration.instance.replace(instance).unwrap_or(instance) != instance {
            connection.check_peer_alive(context);
        }
        let identity = connection.get_open_identity().cloned();
        let find_live_instance = |member| {
            let other = self.get(member)?;
            (other.registration.instance).filter(|_| {
                other.is_established() && other.is_peer_alive_since(crate::Instant::ZERO)
            })
        };
        let is_new = (context.links.peers.get_mut(peer))
            .is_some_and(|peer| peer.add_instance(instance, find_live_instance));
        // A server has one peer for each certificate, and a client one for each address.
        if let Some(presented) = &mut self.presented_identities
            && (is_new || context.side == Side::Client)
        {
            presented.extend(identity.map(|identity| (identity, instance)));
        }
        if !is_new {
            // A handshake that was unconfirmed when a later instance appeared has missed the check below.
            let peer = context.links.peers.get(peer);
            if context.side == Side::Client
                && peer.is_some_and(|peer| peer.has_successor(instance))
                && let Some(connection) = self.modify(handle)
            {
                connection.check_peer_alive(context);
            }
            return;
        }
        for (_, member) in context.links.peers.get_members(peer) {
            if let Some(other) = self.modify(*member).filter(|other| other.is_established())
                && *other.registration.instance.get_or_insert(instance) != instance
            {
                other.check_peer_alive(context);
                other.check_abandonment(context, instance);
            }
        }
    }

    /// Server: a handshake of `peer` was refused, and so names no instance. If all of its connections are
    /// silent although it is reachable, they may belong to a crashed predecessor, and occupy the limit.
    pub(super) fn check_silent_peer(&mut self, context: &EndpointContext, peer: PeerId) {
        let members = context.links.peers.get_members(peer).iter();
        let established = members
            .filter_map(|(_, member)| self.get(*member))
            .filter(|connection| connection.is_established());
        let (handles, silences): (Vec<_>, Vec<_>) = established
            .map(|connection| (connection.handle, context.now - connection.last_received()))
            .unzip();
        if silences.iter().all(|silence| *silence > MAX_PEER_SILENCE) {
            for handle in handles {
                if let Some(connection) = self.modify(handle) {
                    connection.check_peer_alive(context);
                }
            }
        }
    }

    /// Returns the peer that the connection belonged to.
    pub(super) fn leave_peer(
        &mut self,
        context: &mut EndpointContext,
        handle: ConnectionHandle,
    ) -> Option<PeerId> {
        let connection = self.get_mut(handle)?;
        connection
            .borrow_stall_recovery(context)
            .set_stalled_count(0);
        let registration = &mut connection.registration;
        let (peer, key) = registration.peer.take()?;
        let state = context.links.peers.get_mut(peer)?;
        state.members.try_remove(key.get() - 1);
        context
            .memory
            .record_usage(state, &mut registration.buffered_bytes, 0);
        if let (Some(instance), true) = (registration.instance, registration.is_instance_named) {
            state.remove_instance(instance);
        }
        Some(peer)
    }
}
