//! Connects the handshake to the link on its route.

use super::Connection;
use crate::context::EndpointContext;
use crate::link::{Link, LinkId};
use crate::{Class, Transmit};

impl Connection {
    pub(super) fn find_handshake_link(&self, context: &EndpointContext) -> Option<LinkId> {
        let route = self.handshake.as_ref()?.route();
        context.links.find(self.registration.peer?.0, route)
    }

    /// Enters the handshake in its link's queue. On a link that does not work, it is a probe.
    pub(super) fn schedule_handshake(&mut self, context: &mut EndpointContext) {
        let (link, class) = (self.find_handshake_link(context), self.get_control_class());
        let Some(handshake) = &mut self.handshake else {
            return;
        };
        // RFC 9000 section 5.1.2: the server may retire the handshake's ID before HANDSHAKE_DONE arrives.
        handshake.set_replacement_id(self.paths.first().and_then(|path| path.destination_id()));
        match link.filter(|link| context.links.get(*link).is_some_and(Link::is_working)) {
            Some(link) => handshake.join_queue(&mut context.links, link, class, self.handle),
            None => handshake.leave_queue(),
        }
        if handshake.is_probe_due() {
            self.release_handshake_flight(context, false);
        } else if !handshake.has_packets_in_flight() {
            self.release_handshake_flight(context, true);
        }
    }

    /// Takes the connection's turn for `class` on `link`, if its handshake has waited for that turn.
    pub(super) fn write_queued_handshake(
        &mut self,
        context: &mut EndpointContext,
        link: LinkId,
        class: Class,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if self.find_handshake_link(context)? != link || self.get_control_class() != class {
            return None;
        }
        self.handshake.as_mut()?.leave_queue();
        self.write_handshake(context, buffer)
    }

    /// Writes the handshake's next datagram, unless it has to wait for its turn.
    pub(super) fn write_handshake(
        &mut self,
        context: &mut EndpointContext,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if !self.handshake.as_ref()?.can_send() || self.close_reason().is_some() {
            return None;
        }
        let (now, link) = (context.now, self.find_handshake_link(context));
        let handshake = self.handshake.as_mut()?;
        let length = handshake.write_datagram(now, buffer, None, &mut self.trace);
        if let Some(link) = link.and_then(|link| context.links.get_mut(link)) {
            handshake.charge_link(now, link, length);
        }
        Some(Transmit::from_datagram(handshake.route(), length))
    }

    /// Takes the handshake's datagrams out of the link's window.
    pub(super) fn release_handshake_flight(
        &mut self,
        context: &mut EndpointContext,
        is_delivered: bool,
    ) {
        let (Some(link), Some(handshake)) =
            (self.find_handshake_link(context), &mut self.handshake)
        else {
            return;
        };
        handshake.release_flight(context.now, &mut context.links, link, is_delivered);
    }
}
