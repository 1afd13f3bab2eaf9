//! What a distributed stream's client does when a node's application drops its attachment.
//!
//! Invariant: the stream prefers the route that has not dropped it, or did so longest ago. It fails only if
//! every route still fails [`UNREACHABLE_TIMEOUT`] after a drop that no progress has followed.

use super::attaching::UNREACHABLE_TIMEOUT;
use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::{DETACHED_TIMEOUT, Pipes, RouteId};

/// Consecutive drops between which neither direction has advanced.
pub(super) struct DropPeriod {
    start_time: Instant,
    latest_time: Instant,
    /// The sum of both directions' positions.
    position_sum: u64,
    /// Further nodes are tried until then.
    search_end: Option<Instant>,
}

impl<P> Stream<P> {
    /// The route of the attachment at `index`, if the end of its pipe is a drop by a node that is running.
    pub(super) fn find_dropping_route(
        &self,
        pipes: &mut impl Pipes<P>,
        index: usize,
    ) -> Option<RouteId> {
        let attachment = &self.attachments[index];
        let is_candidate = self.is_peer_distributed() && attachment.is_established;
        (attachment.route).filter(|route| is_candidate && !pipes.is_route_closed(*route))
    }

    pub(super) fn handle_node_drop(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        route: RouteId,
    ) {
        let position_sum = self.send.confirmed_position() + self.receive.received_position();
        // A node may close an idle stream after a timeout of its own.
        let max_gap = match self.send.has_unconfirmed() {
            true => DETACHED_TIMEOUT,
            false => UNREACHABLE_TIMEOUT,
        };
        let has_advanced = (self.drop_period)
            .take_if(|each| each.position_sum != position_sum || now - each.latest_time > max_gap)
            .is_some();
        let is_useful = has_advanced && self.attachments.is_empty();
        let Some(router) = &mut self.router else {
            return;
        };
        router.record_drop(now, route, is_useful);
        let period = self.drop_period.get_or_insert_with(|| {
            Box::new(DropPeriod {
                start_time: now,
                latest_time: now,
                position_sum,
                search_end: None,
            })
        });
        period.latest_time = now;
        let is_searching = self.phase == Phase::Open
            && router.has_each_route_failed_since(period.start_time)
            && now < *period.search_end.get_or_insert(now + UNREACHABLE_TIMEOUT)
            && pipes.replace_refusing_standby();
        if !is_searching
            && router.has_each_route_failed_since(period.start_time + UNREACHABLE_TIMEOUT)
        {
            self.detach();
        }
    }
}
