//! A client's choice of where a stream is attached, and of the primary attachment.

use std::time::Duration;

use bytes::Bytes;

use super::attachment::{Attachment, find_primary};
use super::route_table::RouteCheck;
use super::{Pipes, RouteId, Routes, StreamError};
use crate::Instant;

/// The wait after a pipe could not be opened, or ended before the peer answered on it.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A route whose node has dropped a distributed stream ranks after the other for this long.
const DROP_MEMORY: Duration = Duration::from_secs(60);
/// A feed stays on a working primary for this long, while the next connection opens its other paths.
const MOVE_DELAY: Duration = Duration::from_millis(300);
/// A stream pauses for its move on a link with this much queue. On any other, it repeats the bytes of one
/// round trip instead, which adds no age.
const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// A paused stream waits this long for the old attachment to confirm its bytes.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// A planned move from a working primary to a better attachment that is already established.
#[derive(Clone, Copy)]
struct Handover {
    /// The stream moves once the old attachment has answered a request from this time or later.
    request_time: Instant,
    /// Whether new bytes wait from `request_time` on, so that none is sent twice.
    pauses_data: bool,
    /// When the stream moves without that answer, which may wait behind a backlog.
    deadline: Instant,
}

#[derive(Clone, Copy)]
pub(super) struct DelayedReport {
    /// That of its attachment.
    pub sequence: u64,
    /// Its offset in the pipe, or `None` for the peer's answer to the open request.
    pub offset: Option<u64>,
    /// Since when it has waited while a link worked.
    pub start_time: Instant,
}

/// What the accepting process can know of a stream.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Exposure {
    /// A relay has refused every attachment that has ended.
    Unseen,
    /// The same, and the session is given up. The stream opens no further attachment in it.
    Stranded,
    MayBeSeen,
}

pub(super) struct Router {
    /// The application's bytes at the start of each attachment.
    pub prefix: Bytes,
    pub open_time: Instant,
    pub exposure: Exposure,
    /// Whether the application decides what follows when no relay reaches the peer.
    pub defers_failure: bool,
    /// The error that waits for that decision.
    pub deferred_error: Option<StreamError>,
    pub max_retry_delay: Duration,
    /// `None` once the stream is ending.
    pub check: Option<RouteCheck>,
    /// A route that the application has just added, so its gateway has completed a handshake.
    pub new_route: Option<RouteId>,
    /// A route that has lost. It ranks after the other one.
    pub avoided_route: Option<RouteId>,
    /// Whether a probe or a reset needs an attachment on the standby route too.
    pub needs_all_routes: bool,
    /// Whether the peer has answered on any attachment that has ended.
    pub has_reached_peer: bool,
    /// When a further gateway was last still to be tried after refusals.
    pub search_time: Option<Instant>,
    /// When an unacknowledged reset is also sent on the standby route.
    pub reset_deadline: Option<Instant>,
    /// While the stream is detached, when it next checks whether a link may carry its class.
    pub class_check_time: Option<Instant>,
    /// Distributed stream: a report that waits behind much data.
    pub delayed_report: Option<DelayedReport>,
    /// The primary and the standby route.
    targets: [Option<Target>; 2],
    uses_standby: bool,
    next_sequence: u64,
    epoch: u64,
    handover: Option<Handover>,
}

#[derive(Clone, Copy)]
struct Target {
    route: RouteId,
    retry_time: Instant,
    retry_delay: Duration,
    /// When an attempt last failed or was dropped.
    failure_time: Option<Instant>,
    /// When its node last dropped the stream, within [`DROP_MEMORY`].
    drop_time: Option<Instant>,
}

impl Router {
    pub fn new(open_time: Instant, prefix: Bytes, uses_standby: bool) -> Self {
        Self {
            prefix,
            open_time,
            exposure: Exposure::MayBeSeen,
            defers_failure: false,
            deferred_error: None,
            max_retry_delay: MAX_RETRY_DELAY,
            check: None,
            new_route: None,
            avoided_route: None,
            needs_all_routes: false,
            has_reached_peer: false,
            search_time: None,
            reset_deadline: None,
            class_check_time: None,
            delayed_report: None,
            targets: [None; 2],
            uses_standby,
            next_sequence: 0,
            epoch: 0,
            handover: None,
        }
    }

    pub fn set_routes(&mut self, routes: Routes) {
        self.targets = [routes.primary, routes.standby].map(|route| {
            let route = route?;
            let new_target = Target {
                route,
                retry_time: Instant::ZERO,
                retry_delay: MIN_RETRY_DELAY,
                failure_time: None,
                drop_time: None,
            };
            let target = self.find_target(route).copied();
            // The routes that a stream starts with are as old as its connections.
            if target.is_none() && self.next_sequence > 0 {
                self.new_route = Some(route);
            }
            Some(target.unwrap_or(new_target))
        });
    }

    /// The route that the application has set as the primary.
    pub fn preferred_route(&self) -> Option<RouteId> {
        self.targets[0].map(|target| target.route)
    }

    pub fn is_moving(&self) -> bool {
        self.handover.is_some()
    }

    /// Whether new bytes wait for the end of a planned move.
    pub fn is_data_paused(&self, now: Instant) -> bool {
        (self.handover).is_some_and(|handover| handover.pauses_data && handover.request_time <= now)
    }

    /// When a planned move takes its next step without an event.
    pub fn compute_move_time(&self, now: Instant) -> Instant {
        self.handover
            .map_or(Instant::NEVER, |handover| match handover.request_time {
                time if time > now => time,
                _ => handover.deadline,
            })
    }

    /// The attachments that have been opened so far.
    pub fn count_attachments(&self) -> u64 {
        self.next_sequence
    }

    pub fn take_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    /// The next route that needs an attachment, and when to open it.
    pub fn find_missing_route<P>(
        &self,
        attachments: &[Attachment<P>],
    ) -> Option<(Instant, RouteId)> {
        // Any stream uses the standby while there is no primary, or the primary refuses it.
        let targets = self.order_targets();
        let is_primary_failing =
            targets[0].is_none_or(|target| target.retry_delay > MIN_RETRY_DELAY);
        let needs_standby = self.uses_standby
            || self.needs_all_routes
            || is_primary_failing && attachments.is_empty();
        let targets = targets[..1 + usize::from(needs_standby)].iter().flatten();
        targets
            .filter(|target| {
                attachments
                    .iter()
                    .all(|attachment| attachment.route != Some(target.route))
            })
            .map(|target| (target.retry_time, target.route))
            .min_by_key(|(time, _)| *time)
    }

    /// Whether the latest attempt on each route has failed.
    pub fn has_only_failing_routes(&self) -> bool {
        (self.targets.iter().flatten()).all(|target| target.retry_delay > MIN_RETRY_DELAY)
    }

    /// Whether the stream keeps an attachment through a second gateway.
    pub fn has_standby_attachment(&self) -> bool {
        self.uses_standby && self.targets.iter().all(Option::is_some)
    }

    /// Delays the next attempt on `route` without counting a failure.
    pub fn postpone_route(&mut self, now: Instant, route: RouteId) {
        if let Some(target) = self.find_target(route) {
            target.retry_time = now + MIN_RETRY_DELAY;
        }
    }

    /// Schedules the next attempt on each route no later than `time`.
    pub fn limit_retry_time(&mut self, time: Instant) {
        for target in self.targets.iter_mut().flatten() {
            target.retry_time = target.retry_time.min(time);
        }
    }

    /// An attempt on `route` has ended. One that the peer had answered is repeated at once.
    pub fn record_loss(&mut self, now: Instant, route: RouteId, was_established: bool) {
        self.has_reached_peer |= was_established;
        let max_retry_delay = self.max_retry_delay;
        match self.find_target(route) {
            Some(target) if was_established => target.retry_delay = MIN_RETRY_DELAY,
            Some(target) => {
                target.failure_time = Some(now);
                target.retry_time = now + target.retry_delay;
                target.retry_delay = max_retry_delay.min(2 * target.retry_delay);
            }
            None => {}
        }
    }

    /// The node of `route` has dropped an established attachment. After a repeated drop, the next attempt
    /// waits unless that attachment `is_useful`, which means that the stream has advanced on it.
    pub fn record_drop(&mut self, now: Instant, route: RouteId, is_useful: bool) {
        if let Some(target) = self.find_target(route) {
            target.failure_time = Some(now);
            if target.drop_time.replace(now).is_some() && !is_useful {
                target.retry_time = now + MAX_RETRY_DELAY;
            }
        }
    }

    /// Forgets old drops, or all of them if the route that the stream took instead `has_fault`.
    pub fn expire_drops(&mut self, now: Instant, has_fault: bool) {
        for target in self.targets.iter_mut().flatten() {
            (target.drop_time).take_if(|time| has_fault || now - *time >= DROP_MEMORY);
        }
    }

    /// Whether there is a route, and each has failed or dropped an attempt at `time` or later.
    pub fn has_each_route_failed_since(&self, time: Instant) -> bool {
        let failure_times = (self.targets.iter().flatten()).map(|target| target.failure_time);
        failure_times.min().flatten() >= Some(time)
    }

    /// Gives the highest epoch to the best attachment, and returns whether the stream has moved. A
    /// working attachment stays the primary until the peer has answered on its replacement.
    pub fn update_primary<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &mut [Attachment<P>],
        confirmed_position: u64,
    ) -> bool {
        let is_current = |attachment: &Attachment<P>| attachment.epoch > 0;
        let rank = |attachment: &Attachment<P>| {
            let is_preferred = self.find_rank(attachment) == Some(0);
            let is_usable = attachment.is_established || is_preferred && is_current(attachment);
            (
                is_usable,
                is_preferred,
                is_current(attachment),
                attachment.sequence,
            )
        };
        let best = (0..attachments.len()).max_by_key(|&index| rank(&attachments[index]));
        let Some(best) = best.filter(|&index| !is_current(&attachments[index])) else {
            self.handover = None;
            return false;
        };
        // Only the route table gives up an attachment. The move's own handshakes make a busy one late.
        let is_working =
            |attachment: &Attachment<P>| is_current(attachment) && attachment.is_established;
        if let Some(old) = attachments.iter_mut().find(|each| is_working(each))
            && !self.advance_handover(now, pipes, old, confirmed_position)
        {
            return false;
        }
        self.handover = None;
        attachments
            .iter_mut()
            .for_each(|attachment| attachment.epoch = 0);
        self.epoch += 1;
        let primary = &mut attachments[best];
        (primary.epoch, primary.is_verified, primary.needs_probe) = (self.epoch, false, true);
        primary.is_role_confirmed = false;
        // With this report, the peer repeats only what is still in flight.
        primary.report_time = now;
        self.epoch > 1
    }

    /// Returns whether the stream may leave `old`, which works.
    fn advance_handover<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        old: &mut Attachment<P>,
        confirmed_position: u64,
    ) -> bool {
        let handover = self.handover.get_or_insert_with(|| {
            let hop = pipes.get_hop_status(&old.pipe);
            let rtt = hop.map_or(Duration::ZERO, |hop| hop.rtt);
            let has_queue = hop.is_some_and(|hop| hop.rtt > hop.min_rtt + BUSY_QUEUE_DELAY);
            let request_time = now + MOVE_DELAY.saturating_sub(rtt) * u32::from(self.uses_standby);
            Handover {
                request_time,
                pauses_data: has_queue,
                deadline: request_time + if has_queue { HANDOVER_TIMEOUT } else { 2 * rtt },
            }
        });
        if now < handover.request_time {
            return false;
        }
        if !self.uses_standby && !handover.pauses_data {
            // The answer on the new attachment was a fresh report.
            return true;
        }
        let is_answered = old.last_request >= handover.request_time && !old.probe.has_request();
        old.needs_probe |= old.last_request < handover.request_time;
        // An answer behind the peer's backlog says nothing about this direction, so a feed does not wait for it.
        is_answered
            || old.sent_position() <= confirmed_position
            || now >= handover.deadline
            || self.uses_standby && old.has_input_backlog(now)
    }

    /// The index of an attachment that the primary has replaced in both directions.
    pub fn find_obsolete<P>(&self, attachments: &[Attachment<P>]) -> Option<usize> {
        let primary = &attachments[find_primary(attachments)?];
        self.find_rank(primary)?;
        attachments.iter().position(|attachment| {
            let is_replaced = match self.find_rank(attachment) {
                Some(rank) => {
                    rank > 0
                        && !(self.uses_standby || self.needs_all_routes)
                        && primary.is_role_confirmed
                }
                // Its gateway may be draining, and behind a backlog no answer arrives in time.
                None => primary.is_role_confirmed && !primary.probe.is_overdue(),
            };
            attachment.epoch == 0 && is_replaced
        })
    }

    fn order_targets(&self) -> [Option<Target>; 2] {
        match self.targets {
            [Some(first), Some(second)]
                if Some(first.route) == self.avoided_route
                    || first.drop_time > second.drop_time =>
            {
                [Some(second), Some(first)]
            }
            targets => targets,
        }
    }

    /// 0 on the primary route, and 1 on the standby.
    fn find_rank<P>(&self, attachment: &Attachment<P>) -> Option<usize> {
        self.order_targets()
            .iter()
            .position(|target| target.map(|target| target.route) == attachment.route)
    }

    fn find_target(&mut self, route: RouteId) -> Option<&mut Target> {
        self.targets
            .iter_mut()
            .flatten()
            .find(|target| target.route == route)
    }
}
