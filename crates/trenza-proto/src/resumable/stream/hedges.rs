//! When a hedged stream withholds its copies, or closes the attachment that they replace.

use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::Pipes;
use crate::resumable::attachment::{Attachment, find_primary};
use crate::resumable::hedging::MAX_COPYING_RTT;
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::suspicion_limit::OVERLOAD_DELAY;

/// The primary counts as delivering for this long, and a quarter of an RTT, after its latest data. The
/// request that follows a gateway's failure arrives later.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(30);

impl<P> Stream<P> {
    /// Client: whether its link is too slow or too costly for the same bytes on two attachments.
    pub(super) fn has_slow_link(&self) -> bool {
        let mut hops = (self.attachments.iter()).filter_map(|each| each.detector.hop());
        self.router.is_some() && self.is_metered || hops.any(|hop| hop.min_rtt > MAX_COPYING_RTT)
    }

    /// Postpones a suspicion while the standby's gateway is overloaded.
    pub(super) fn update_standby_overload(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        self.suspicion_limit.is_standby_overloaded = false;
        let primary = find_primary(&self.attachments);
        let deadline = self.compute_standby_deadline().or_else(|| {
            let detector = &self.attachments[primary?].detector;
            (!detector.is_hop_suspected()).then(|| detector.compute_deadline())
        });
        if self.hedger.has_replacement()
            || self.has_lost_primary_route()
            || !deadline.is_some_and(|time| time <= now && now < time + OVERLOAD_DELAY)
        {
            return;
        }
        let is_overloaded = |each: &Attachment<P>| {
            (each.epoch == 0 && !each.is_report_only)
                && (pipes.get_hop_status(&each.pipe)).is_some_and(|hop| hop.is_overloaded)
        };
        if self.attachments.iter().any(is_overloaded) {
            self.suspicion_limit.is_standby_overloaded = true;
            self.hedger.cancel_suspicion();
        }
    }

    /// Client: the index of a primary that a standby has replaced on a slow link. Closing it stops its
    /// retransmissions. A feed with much data stays subject to the hedge budget instead.
    pub(super) fn find_replaced_primary(&self) -> Option<usize> {
        let may_move = self.router.is_some()
            && self.phase == Phase::Open
            && self.hedger.has_replacement()
            && self.has_slow_link()
            && self.send.end() - self.send.start() <= INITIAL_WINDOW;
        find_primary(&self.attachments).filter(|_| may_move)
    }

    /// Client: whether data still arrives on a primary other than the attachment at `index`. The peer's
    /// request on it then waits behind a backlog, which a hedge would send into the same link again.
    pub(super) fn is_primary_delivering(&self, now: Instant, index: usize) -> bool {
        let primary = find_primary(&self.attachments).filter(|primary| *primary != index);
        self.router.is_some()
            && primary.is_some_and(|index| {
                let primary = &self.attachments[index];
                now - primary.last_received_data < DELIVERY_TIMEOUT + primary.detector.get_rtt() / 4
            })
    }
}
