//! The endpoint's record of a connection, and the changes of its role: standby, in service or draining.

use std::num::NonZeroUsize;
use std::sync::Arc;

use super::Connection;
use crate::context::EndpointContext;
use crate::control::Control;
use crate::link::PeerId;
use crate::overload::InputQueue;
use crate::timer::TimerState;
use crate::wire::ConnectionId;
use crate::{Class, ClassSet, Event, PeerIdentity};

/// What the endpoint records about a connection.
#[derive(Default)]
pub(crate) struct Registration {
    pub(crate) timer: TimerState,
    pub(crate) is_dirty: bool,
    pub(crate) is_urgent: bool,
    /// An operation on the connection has panicked, so its buffers may be inconsistent.
    pub(crate) is_aborted: bool,
    /// The application knows the handle, so the slot is kept until it is released.
    pub(crate) is_held: bool,
    /// Client: the application replaces the connection when it is asked to.
    pub(crate) is_movable: bool,
    /// Client: that request is `Superseded` instead of `Draining`.
    pub(crate) allows_supersession: bool,
    /// Client: the application has got `Superseded`.
    pub(crate) is_superseded: bool,
    /// The client keeps the connection as its standby, or has opened it for itself.
    pub(crate) is_standby: bool,
    /// Client: a new connection would have a better gateway or certificate.
    pub(crate) should_move: bool,
    /// Client: a certificate has been renewed since the handshake.
    pub(crate) is_outdated: bool,
    /// Client: the application has ruled out other gateways for it.
    pub(crate) avoids_gateways: bool,
    /// Client: the classes whose links must be probed often enough for the recovery bound.
    pub(crate) used_classes: ClassSet,
    /// Client: `bulk` stays in `used_classes` without a stream.
    pub(crate) has_bulk_datagrams: bool,
    /// Client: the node at the other end.
    pub(crate) gateway: Option<crate::GatewayId>,
    /// Server: established, but the client may still close it as the loser of a handshake race.
    pub(crate) is_tentative: bool,
    /// Server: its connection IDs, except the handshake's, select the feed queue.
    pub(crate) uses_feed_queue: bool,
    /// Server: the peer is one vehicle, whose rate in that queue is limited.
    pub(crate) has_feed_limit: bool,
    /// The peer, and one more than the key in its member list. The niche keeps `Connection` in its size class.
    pub(crate) peer: Option<(PeerId, NonZeroUsize)>,
    /// What the connection has been charged in the memory budget.
    pub(crate) buffered_bytes: u64,
    /// Server: the client's process.
    pub(crate) instance: Option<u64>,
    /// Until the peer names it, `instance` is presumed from the peer's other connections.
    pub(crate) is_instance_named: bool,
    /// Server: the handshake's connection ID if it names another worker, which forwards packets
    /// while this reference lives.
    pub(crate) foreign_id: Option<Arc<ConnectionId>>,
}

impl Registration {
    /// Server: the queue in which the connection's datagrams wait.
    pub(crate) fn input_queue(&self) -> InputQueue {
        match self.uses_feed_queue {
            true => InputQueue::Feed,
            false => InputQueue::General,
        }
    }

    /// Whether the application holds the connection, other than as a standby.
    pub(crate) fn is_in_service(&self) -> bool {
        self.is_held && !self.is_standby
    }
}

impl Connection {
    /// Client: the connection's gateway has become the primary.
    pub(crate) fn leave_standby(&mut self) {
        self.registration.is_standby = false;
        self.queue_control(Control::Instance);
    }

    /// Whether both ends know each other's instance, if the peer has any.
    pub(crate) fn has_exchanged_instances(&self) -> bool {
        !self.peer.fleet_extension
            || (self.registration.is_instance_named && !self.is_instance_unacknowledged)
    }

    /// Client: asks the application to replace a connection that should move, once it may.
    pub(crate) fn report_pending_move(&mut self, context: &mut EndpointContext) {
        if !(self.registration.should_move && self.registration.is_movable && self.is_established())
        {
            return;
        }
        if !self.registration.allows_supersession {
            self.report_draining(context);
        } else if !std::mem::replace(&mut self.registration.is_superseded, true) {
            self.borrow_events()
                .emit(context, crate::ConnectionEvent::Superseded);
        }
    }

    /// The peer's identity, until the connection closes.
    pub(crate) fn get_open_identity(&self) -> Option<&Arc<PeerIdentity>> {
        self.identity.as_ref().filter(|_| self.is_established())
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.peer.is_draining
    }

    pub(crate) fn default_class(&self) -> crate::Class {
        self.streams.default_class()
    }

    /// Client: returns whether `used_classes` has changed. The default class counts even when idle,
    /// because the peer may send at any time, but `bulk` counts only during a transfer.
    pub(crate) fn update_used_classes(&mut self) -> bool {
        let (registration, streams) = (&mut self.registration, &self.streams);
        let datagram_classes = self.datagrams.pending_classes();
        registration.has_bulk_datagrams |= datagram_classes.contains(Class::Bulk);
        let mut classes = ClassSet::from_bits(
            registration.used_classes.bits()
                | streams.pending_classes().bits()
                | datagram_classes.bits(),
        );
        if registration.is_in_service()
            && (streams.default_class() != Class::Bulk || streams.has_remote_streams())
        {
            classes.insert(streams.default_class());
        }
        if classes.contains(Class::Bulk)
            && !registration.has_bulk_datagrams
            && !streams.has_transfers()
        {
            classes.remove(Class::Bulk);
        }
        std::mem::replace(&mut registration.used_classes, classes) != classes
    }

    /// Client: makes a connection that the endpoint has opened for itself the result of `dial`.
    pub(crate) fn pass_to_application(
        &mut self,
        context: &mut EndpointContext,
        dial: crate::DialId,
    ) {
        self.registration.is_held = true;
        // The server accepts the connection once INSTANCE no longer calls it auxiliary.
        self.queue_control(Control::Instance);
        let connection = self.handle;
        context
            .events
            .push_back(Event::Connected { dial, connection });
        self.emit_established_events(context);
    }

    /// Client: asks the application to replace the connection.
    pub(crate) fn report_draining(&mut self, context: &mut EndpointContext) {
        if !std::mem::replace(&mut self.peer.is_draining, true) {
            self.borrow_events()
                .emit(context, crate::ConnectionEvent::Draining);
        }
    }
}
