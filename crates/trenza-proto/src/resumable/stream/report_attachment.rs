//! A second attachment on the primary's route, for reports that would wait behind much data.
//!
//! Invariant: once the primary has had a backlog in either direction, the stream has an attachment without
//! data. Both ends send window updates and requests on every attachment, so those pass the backlog: the
//! confirmation after a pause, an application's ping, and the probes of the route. The standby attachment
//! of a hedged stream has the same effect, if there is a second gateway.

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::find_primary;
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::{Hedging, Pipes, StreamKind};

impl<P> Stream<P> {
    /// Client: makes one attempt for each primary, so that a refusal causes no loop.
    pub(super) fn open_report_attachment(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        if self.may_have_report_attachment()
            && self.kind != StreamKind::Distributed
            && self.phase == Phase::Open
            && (self.needs_report_attachment()
                || self.attachments.iter().any(|each| each.is_request_delayed))
            && let [primary] = &mut self.attachments[..]
            && let Some(route) = primary.route.filter(|_| primary.is_established)
            && !std::mem::replace(&mut primary.has_report_attachment, true)
        {
            self.open_attachment(now, pipes, route);
            if let Some(attachment) = self.attachments.get_mut(1) {
                attachment.is_report_only = true;
            }
        }
    }

    /// Client: closes it once its primary has ended or was replaced, so that it never becomes one,
    /// and once there is a standby.
    pub(super) fn close_unused_report_attachment(&mut self, pipes: &mut impl Pipes<P>) {
        let is_allowed = self.may_have_report_attachment();
        let attachments = &mut self.attachments;
        if let Some(index) = attachments.iter().position(|each| each.is_report_only)
            && let Some(primary) = find_primary(attachments)
            && !(is_allowed && attachments[primary].has_report_attachment)
        {
            attachments[primary].has_report_attachment = false;
            pipes.close(attachments.remove(index).pipe);
        }
    }

    /// Client: closes a standby attachment that holds a backlog of datagrams beside the primary's, so
    /// that an empty one replaces it. After an expiry, the peer fills each of them in turn.
    /// Beside an overdue primary, that backlog would delay the answer that lets the standby take over.
    pub(super) fn close_backlogged_standby(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        if self.backlog.is_some()
            && self.phase == Phase::Open
            && self.hedging == Hedging::Delayed
            && (self.router.as_ref()).is_some_and(|router| !router.is_moving())
            && self.find_replacement().is_none()
            && self.attachments.len() == 2
            && let Some(index) = find_primary(&self.attachments)
            && let (primary, standby) = (&self.attachments[index], &self.attachments[1 - index])
            && standby.has_input_backlog(now)
            && (primary.has_input_backlog(now) || primary.probe.is_overdue())
        {
            self.close_attachment(now, pipes, 1 - index);
        }
    }

    /// The peer takes it for a standby, so it must not compete with one or get a copy of each byte.
    fn may_have_report_attachment(&self) -> bool {
        self.hedging != Hedging::Permanent
            && (self.router.as_ref()).is_some_and(|router| !router.has_standby_attachment())
    }

    /// Whether both directions are open and need window updates, and one may have a backlog.
    fn needs_report_attachment(&self) -> bool {
        let (send, receive) = (&self.send, &self.receive);
        !(send.is_complete() || receive.has_fin())
            && send.end().min(receive.received_offset()) >= INITIAL_WINDOW / 4
            && (send.end() - send.start() >= INITIAL_WINDOW || receive.has_grown_window())
    }
}
