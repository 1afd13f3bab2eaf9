//! A handshake's share of its link's queue, pacer and congestion window.
//!
//! CRYPTO data waits for its turn like a control frame. An acknowledgment or a probe may not wait
//! (RFC 9000 section 13.2.1, RFC 9002 section 7.5), and is only charged to the link.

use super::Handshake;
use crate::congestion::SentInfo;
use crate::link::{Link, LinkId, Links};
use crate::{Class, ConnectionHandle, Instant};

impl Handshake {
    /// Enters `connection` in the queue of `link`, if CRYPTO data is pending and not yet queued.
    pub(crate) fn join_queue(
        &mut self,
        links: &mut Links,
        link: LinkId,
        class: Class,
        connection: ConnectionHandle,
    ) {
        if self.has_pending_crypto() && !self.is_queued {
            self.is_queued = true;
            links.modify(link, |link| link.queue.push(class, connection, 0));
        }
    }

    /// Lets the pending CRYPTO data be sent.
    pub(crate) fn leave_queue(&mut self) {
        self.is_queued = false;
    }

    /// Counts a datagram of `length` bytes against the congestion window of `link`.
    pub(crate) fn charge_link(&mut self, now: Instant, link: &mut Link, length: usize) {
        link.on_handshake_sent(now, length);
        let size = length as u16;
        self.link_flight.push(SentInfo {
            time: now,
            size,
            state: link.congestion.on_sent(now, size),
        });
    }

    /// Takes the datagrams out of the link's window. They give no RTT sample and no loss signal,
    /// because a gateway queues and drops new handshakes to protect its CPU.
    pub(crate) fn release_flight(
        &mut self,
        now: Instant,
        links: &mut Links,
        link: LinkId,
        is_delivered: bool,
    ) {
        for datagram in self.link_flight.drain(..) {
            links.modify(link, |link| match is_delivered {
                true => link.congestion.on_acknowledged(now, datagram),
                false => link.congestion.on_discarded(datagram),
            });
        }
    }

    pub(crate) fn link_flight(&self) -> &[SentInfo] {
        &self.link_flight
    }
}
