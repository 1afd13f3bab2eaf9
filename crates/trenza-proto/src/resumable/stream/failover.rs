//! Leaving an overdue gateway before its connection has failed, and staying on one that works.

use std::time::Duration;

use super::Stream;
use crate::Instant;
use crate::resumable::Pipes;
use crate::resumable::attachment::find_primary;
use crate::resumable::hedging::MAX_COPYING_RTT;
use crate::resumable::receive_buffer::INITIAL_WINDOW;

/// The primary counts as delivering for this long, and a quarter of an RTT, after its latest data. The
/// request that follows a gateway's failure arrives later.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(30);

impl<P> Stream<P> {
    /// Client: whether its link is too slow or too costly for the same bytes on two attachments.
    pub(super) fn has_slow_link(&self) -> bool {
        let mut hops = (self.attachments.iter()).filter_map(|each| each.detector.hop());
        self.router.is_some() && self.is_metered || hops.any(|hop| hop.min_rtt > MAX_COPYING_RTT)
    }

    /// Client: closes a primary that the standby has replaced on a slow link, and returns whether it has.
    /// That stops its retransmissions, and the new role moves the peer's direction too.
    pub(super) fn abandon_primary(&mut self, now: Instant, pipes: &mut impl Pipes<P>) -> bool {
        // A faster stream stays subject to the hedge budget.
        let may_move = self.hedger.has_replacement()
            && self.has_slow_link()
            && self.send.end() - self.send.start() <= INITIAL_WINDOW;
        let primary = may_move.then(|| find_primary(&self.attachments)).flatten();
        primary.is_some_and(|index| {
            self.close_attachment(now, pipes, index);
            true
        })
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
