//! A client stream follows its route table, and sends the probes that the table asks for.

use std::sync::Arc;
use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::find_primary;
use crate::resumable::route_check::RouteCheck;
use crate::resumable::route_table::TableMember;
use crate::resumable::{Frame, Hedging, Pipes, RouteTable, StreamKind};

/// A due probe waits at most this long for a write whose packet it can share.
pub(super) const PROBE_DELAY: Duration = Duration::from_millis(30);
/// A reset is overdue after this time and an RTT. The process may exit before its gateway's verdict.
const RESET_MARGIN: Duration = Duration::from_millis(300);

impl<P> Stream<P> {
    /// Client: replaces the stream's own table with `table`, which all streams with the same accepting
    /// process and the same [routes](Self::set_routes) should share.
    pub fn set_route_table(&mut self, table: Arc<RouteTable>) {
        if let Some(router) = &mut self.router {
            router.check = Some(RouteCheck::new(TableMember::new(table, self.id)));
        }
    }

    /// Client: leaves a route that has lost. A hedged stream stays attached, and hedges instead.
    pub(super) fn follow_route_table(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        let Some(router) = &mut self.router else {
            return;
        };
        if self.phase != Phase::Open {
            // A stream that is ending sends no probes, so another takes its duties.
            router.check = None;
        }
        let Some(check) = &mut router.check else {
            return;
        };
        let new_loss = check.synchronize(now, pipes);
        if self.hedger.mode() != Hedging::Off {
            return;
        }
        router.avoided_route = check.lost_route();
        // Closing the pipe stops its retransmissions, and the next attachment's role moves the peer's direction.
        while let Some(index) =
            (self.attachments.iter()).position(|each| new_loss.is_some() && each.route == new_loss)
        {
            self.close_attachment(now, pipes, index);
        }
    }

    /// Client: examines the primary's route. Returns whether the attachments have to be updated.
    pub(super) fn check_route(&mut self, now: Instant, pipes: &mut impl Pipes<P>) -> bool {
        if matches!(self.phase, Phase::Ending(Frame::Reset(_))) && !self.is_peer_distributed() {
            return self.check_reset(now);
        }
        let index = self.find_probe_attachment();
        let Some(router) = &mut self.router else {
            return false;
        };
        let preferred = router.preferred_route();
        let Some((check, index)) = router.check.as_mut().zip(index) else {
            return false;
        };
        let has_changed = check.update(now, pipes, &mut self.attachments, index)
            || check.probe_lost_route(now, pipes, &mut self.attachments, preferred);
        let needs_all_routes = check.needs_all_routes(now, preferred);
        (std::mem::replace(&mut router.needs_all_routes, needs_all_routes) != needs_all_routes)
            || has_changed
    }

    /// Client: sends an overdue reset on every route. Returns whether it has just become overdue.
    fn check_reset(&mut self, now: Instant) -> bool {
        let (Some(router), Some(index)) = (&mut self.router, find_primary(&self.attachments))
        else {
            return false;
        };
        let timeout = RESET_MARGIN + self.attachments[index].detector.get_rtt();
        now >= *router.reset_deadline.get_or_insert(now + timeout)
            && !std::mem::replace(&mut router.needs_all_routes, true)
    }

    /// Client: when to call [`check_route`](Self::check_route) again.
    pub(super) fn compute_check_time(&self, now: Instant) -> Instant {
        self.router.as_ref().map_or(Instant::NEVER, |router| {
            let reset_deadline = router.reset_deadline.filter(|time| *time > now);
            let check_time = (router.check.as_ref())
                .map(|check| check.next_timeout(now, router.preferred_route()));
            (reset_deadline.into_iter().chain(check_time)).fold(Instant::NEVER, Instant::min)
        })
    }

    /// Client: whether the route of the primary attachment has lost.
    pub(super) fn has_lost_primary_route(&self) -> bool {
        let lost_route =
            (self.router.as_ref()).and_then(|router| router.check.as_ref()?.lost_route());
        let primary = find_primary(&self.attachments);
        lost_route.is_some()
            && primary.is_some_and(|index| self.attachments[index].route == lost_route)
    }

    /// Client: when the attachment at `index` probes its route for the table.
    pub(super) fn compute_probe_time(&self, index: usize) -> Instant {
        let router = self.router.as_ref();
        let (Some(router), Some(check), Some(primary)) = (
            router,
            router.and_then(|router| router.check.as_ref()),
            find_primary(&self.attachments),
        ) else {
            return Instant::NEVER;
        };
        if self.find_probe_attachment() != Some(index)
            || self.attachments[index].detector.has_request()
        {
            return Instant::NEVER;
        }
        let (probe_time, interval) = check.get_probe_schedule();
        let attachment = &self.attachments[primary];
        // No hop follows a distributed stream's node, so the acknowledgments of its writes check that node.
        let is_checked_by_writes = self.kind == StreamKind::Distributed
            // On a slow link, the requests of a steady flow also bound what a failover repeats.
            && !(self.has_slow_link() && attachment.has_steady_outflow() && !check.has_recent_overload());
        let has_unprobed_data = !is_checked_by_writes
            && attachment.sent_position() > self.send.confirmed_position()
            && (index != primary || attachment.has_sent_after(probe_time));
        let is_needed = has_unprobed_data || attachment.has_unprobed_inflow(probe_time);
        let time = match is_needed {
            true => attachment.align_with_write(probe_time + interval, PROBE_DELAY),
            false => Instant::NEVER,
        };
        time.min(check.compute_idle_probe_time(router.preferred_route()))
    }

    /// The attachment for reports if there is one, since its requests pass the primary's backlog.
    fn find_probe_attachment(&self) -> Option<usize> {
        (self.attachments.iter().position(|each| each.is_report_only))
            .or(find_primary(&self.attachments))
    }
}
