//! A stream compares its attachments. A client's also follows its route table, and sends that table's probes.

use std::sync::Arc;
use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::find_primary;
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::route_table::{Comparison, RouteCheck};
use crate::resumable::{Frame, Hedging, Pipes, RouteId, RouteTable, StreamKind};

/// A due probe waits at most this long for a write whose packet it can share.
pub(super) const PROBE_DELAY: Duration = Duration::from_millis(30);
/// A reset is overdue after this time and an RTT. The process may exit before its gateway's verdict.
const RESET_MARGIN: Duration = Duration::from_millis(300);

impl<P> Stream<P> {
    /// Client: replaces the stream's own table with `table`, which all streams with the same accepting
    /// process and the same [routes](Self::set_routes) should share.
    pub fn set_route_table(&mut self, table: Arc<RouteTable>) {
        if let Some(router) = &mut self.router {
            router.check = Some(RouteCheck::new(table, self.id));
        }
    }

    /// Client: leaves the routes that have lost.
    pub(super) fn follow_route_table(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        let may_move = self.may_move();
        let Some(router) = &mut self.router else {
            return;
        };
        if self.phase != Phase::Open {
            // A stream that is ending sends no probes, so another takes its duties.
            router.check = None;
        }
        let is_silent = (router.check.as_ref()).is_some_and(RouteCheck::is_route_silent);
        router.expire_drops(now, is_silent);
        let preferred = router.preferred_route();
        let Some(check) = &mut router.check else {
            return;
        };
        let new_loss = check.synchronize(now, pipes, preferred);
        let lost_route = preferred.filter(|_| check.has_loss());
        if let Some(route) = new_loss.filter(|_| may_move) {
            self.leave_route(now, pipes, route);
        }
        let stays = self.hedging != Hedging::Off
            && (self.attachments.iter()).any(|each| each.epoch > 0 && each.route == lost_route);
        (self.router.iter_mut())
            .for_each(|router| router.avoided_route = lost_route.filter(|_| !stays));
    }

    /// A hedged stream with a backlog stays subject to the hedge budget instead.
    fn may_move(&self) -> bool {
        self.hedging == Hedging::Off
            || self.is_writable() && self.send.end() - self.send.start() <= INITIAL_WINDOW
    }

    /// Closing a pipe stops its retransmissions, and the next primary's role moves the peer's direction.
    fn leave_route(&mut self, now: Instant, pipes: &mut impl Pipes<P>, route: RouteId) {
        (self.router.iter_mut()).for_each(|router| router.expire_drops(now, true));
        while let Some(index) = (self.attachments.iter()).position(|each| each.route == Some(route))
        {
            self.close_attachment(now, pipes, index);
        }
    }

    /// Compares the primary with the other attachments while it is late, or its route has a fault. Returns
    /// whether the attachments have to be updated.
    pub(super) fn check_routes(&mut self, now: Instant, pipes: &mut impl Pipes<P>) -> bool {
        if matches!(self.phase, Phase::Ending(Frame::Reset(_))) && !self.is_peer_distributed() {
            self.comparison = None;
            return self.check_reset(now);
        }
        let late_time = self.update_lateness(now, pipes);
        let (index, mut has_changed) = (self.find_probe_attachment(), false);
        let new_route = self.router.as_ref().and_then(|router| router.new_route);
        let check = (self.router.as_mut()).and_then(|router| router.check.as_mut());
        let has_fault = check.zip(index).is_some_and(|(check, index)| {
            has_changed = check.update(now, pipes, &mut self.attachments[index], new_route);
            check.is_comparing()
        });
        let suspect =
            find_primary(&self.attachments).filter(|_| self.find_node_standby().is_none());
        match late_time.or(has_fault.then_some(now)) {
            Some(time) => Comparison::advance(
                &mut self.comparison,
                now,
                &mut self.attachments,
                suspect,
                time,
            ),
            None => self.comparison = None,
        }
        self.conclude_comparison(now, pipes) || has_changed
    }

    /// Client: passes the comparison's result to the table.
    fn conclude_comparison(&mut self, now: Instant, pipes: &mut impl Pipes<P>) -> bool {
        let may_move = self.may_move();
        // Two attachments with the same bytes would fill a slow link.
        let is_replaced = may_move && self.find_replacement().is_some() && self.has_slow_link();
        let Some(router) = &mut self.router else {
            return false;
        };
        let (preferred, new_route) = (router.preferred_route(), router.new_route.take());
        let Some(check) = &mut router.check else {
            return false;
        };
        let acknowledged = check.find_acknowledged_attachment(pipes, &self.attachments);
        if let Some((comparison, other)) = self.comparison.as_mut().zip(acknowledged) {
            comparison.offer_winner(now, other.sequence);
        }
        let lost_route = (self.comparison.as_ref()).and_then(|comparison| {
            check.judge(
                now,
                pipes,
                &self.attachments,
                comparison,
                new_route,
                is_replaced,
            )
        });
        let has_returned = check.probe_lost_route(now, pipes, &mut self.attachments, preferred);
        let needs_all_routes = check.needs_all_routes(now);
        let has_changed =
            std::mem::replace(&mut router.needs_all_routes, needs_all_routes) != needs_all_routes;
        if let Some(route) = lost_route.filter(|_| may_move) {
            self.leave_route(now, pipes, route);
            // The former standby has not answered either, and must not become the primary.
            if new_route.is_some() {
                let routes = self.attachments.iter().filter_map(|each| each.route);
                for route in Vec::from_iter(routes.filter(|route| Some(*route) != new_route)) {
                    self.leave_route(now, pipes, route);
                }
            }
            return true;
        }
        has_changed || has_returned
    }

    /// Client: sends an overdue reset on every route. Returns whether it has just become overdue.
    fn check_reset(&mut self, now: Instant) -> bool {
        let (Some(router), Some(index)) = (&mut self.router, find_primary(&self.attachments))
        else {
            return false;
        };
        let timeout = RESET_MARGIN + self.attachments[index].probe.get_rtt();
        now >= *router.reset_deadline.get_or_insert(now + timeout)
            && !std::mem::replace(&mut router.needs_all_routes, true)
    }

    /// Client: when to call [`check_routes`](Self::check_routes) again.
    pub(super) fn compute_check_time(&self, now: Instant) -> Instant {
        self.router.as_ref().map_or(Instant::NEVER, |router| {
            let reset_deadline = router.reset_deadline.filter(|time| *time > now);
            let check_time = (router.check.as_ref()).map(|check| check.next_timeout(now));
            (reset_deadline.into_iter().chain(check_time)).fold(Instant::NEVER, Instant::min)
        })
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
            || self.attachments[index].probe.has_request()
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
