//! One client stream's part in its [`RouteTable`](super::RouteTable): it probes the route of its primary
//! attachment, and compares an overdue route with the others.
//!
//! Invariant: a probe is a request for a report. It counts against the route only once the gateway has
//! acknowledged it, so a wait behind data or a higher class is no fault.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use super::{
    Comparison, Loss, MAX_QUEUE_DELAY, RouteActivity, RouteTable, TableMember, View, get_capped_rtt,
};
use crate::Instant;
use crate::resumable::attachment::Attachment;
use crate::resumable::{HopStatus, Pipes, ResumableId, RouteId};

/// The least time between the probes of a route with traffic, and of one whose streams are idle.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// An answer is overdue after an RTT and this margin, which covers the repair of one loss on a modem.
const ANSWER_MARGIN: Duration = Duration::from_millis(200);
/// A gateway is silent this long after a link's probe timeout, when the next probe is overdue too.
const SILENCE_MARGIN: Duration = Duration::from_millis(150);
/// An idle link's own probes are answered less than this far apart.
const IDLE_ANSWER_INTERVAL: Duration = Duration::from_millis(800);
/// After another route has won, one with a fault has this long and half of the answer's lateness, since
/// after an outage of the links both recover at about the same time.
const GRACE_PERIOD: RangeInclusive<Duration> =
    Duration::from_millis(60)..=Duration::from_millis(300);
/// The grace period of a slow route, in which a queue can drain, and of an answer that heavy loss delays.
const QUEUE_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// How long a silence, and any other fault, must last before a gateway that reports a queue is probed.
/// A stream would gain little there, and the probes of a fleet would prolong the queue.
const OVERLOAD_SILENCE_DELAY: Duration = Duration::from_millis(350);
const OVERLOAD_FAULT_DELAY: Duration = Duration::from_secs(1);
/// The least time between the starts of two comparisons.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(600);
/// A fault is examined again after a quarter of its duration, within this range.
const FAULT_CHECK_INTERVAL: RangeInclusive<Duration> =
    Duration::from_millis(50)..=Duration::from_secs(2);
/// The application is asked to replace a route that acknowledges, and still does not relay this long after its loss.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(1500);
/// How often the endpoint is told that streams depend on the standby.
const STANDBY_CLAIM_INTERVAL: Duration = Duration::from_secs(1);
/// With a longer RTT, waiting for a timely answer after an outage passes the recovery bound.
const MAX_SHORT_RTT: Duration = Duration::from_millis(150);
/// A gateway is demoted at this many consecutive losses.
const MAX_LOSS_COUNT: u32 = 3;
/// More unacknowledged bytes in front of a probe are a backlog.
const MIN_BACKLOG_BYTES: u64 = 3000;

/// Why a route is compared with the others.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Fault {
    /// No link that the stream may use gets an acknowledgment from the gateway.
    Silent,
    /// The gateway acknowledges, but nothing comes from the peer.
    NotRelaying,
    /// The gateway's acknowledgments come through a long queue.
    Slow,
}

pub(in crate::resumable) struct RouteCheck {
    member: TableMember,
    /// As of the latest [`synchronize`](Self::synchronize).
    view: Option<View>,
    /// Of the primary attachment's route, as of the latest [`update`](Self::update).
    activity: RouteActivity,
    route: Option<RouteId>,
    hop: Option<HopStatus>,
    check_time: Instant,
    fault_start: Option<Instant>,
    /// The fault for which the table lets this stream compare the route, and since when.
    compared_fault: Option<(Fault, Instant)>,
    /// The time of the latest loss whose route the application was asked to replace.
    replaced_loss_time: Instant,
    standby_claim_time: Instant,
}

impl RouteCheck {
    pub fn new(table: Arc<RouteTable>, id: ResumableId) -> Self {
        Self {
            member: TableMember { table, id },
            view: None,
            activity: RouteActivity::default(),
            route: None,
            hop: None,
            check_time: Instant::NEVER,
            fault_start: None,
            compared_fault: None,
            standby_claim_time: Instant::ZERO,
            replaced_loss_time: Instant::ZERO,
        }
    }

    /// Reads the table. Returns the route that has lost since the previous call.
    pub fn synchronize<P>(
        &mut self,
        now: Instant,
        pipes: &impl Pipes<P>,
        preferred: Option<RouteId>,
    ) -> Option<RouteId> {
        let view = self.member.synchronize(pipes.waker(), preferred);
        if view.is_watcher && !self.is_watcher() {
            self.check_time = now;
        }
        let previous = self.view.replace(view)?;
        let (route, _) = (view.latest_loss).filter(|_| view.latest_loss != previous.latest_loss)?;
        Some(route)
    }

    /// Whether the route that the application prefers has lost, and has not returned yet.
    pub fn has_loss(&self) -> bool {
        self.view.is_some_and(|view| view.loss.is_some())
    }

    /// Whether the route has neither lost nor a fault.
    pub fn has_no_fault(&self) -> bool {
        !self.has_loss() && self.fault_start.is_none()
    }

    pub fn is_comparing(&self) -> bool {
        self.compared_fault.is_some()
    }

    /// Whether the stream compares the route because its gateway acknowledges nothing.
    pub fn is_route_silent(&self) -> bool {
        matches!(self.compared_fault, Some((Fault::Silent, _)))
    }

    /// Whether the stream needs an attachment on each route.
    pub fn needs_all_routes(&self, now: Instant) -> bool {
        self.is_comparing() || (self.find_own_loss()).is_some_and(|loss| loss.return_time <= now)
    }

    pub fn record_input(&self, now: Instant, route: RouteId) {
        self.member.record_input(now, route);
    }

    /// The peer has answered a probe from `request_time` through `route`.
    pub fn record_answer(&self, route: RouteId, request_time: Instant) {
        self.member.record_answer(route, request_time);
    }

    /// Whether the route's gateway has reported a long queue in the last seconds.
    pub fn has_recent_overload(&self) -> bool {
        self.hop.is_some_and(|hop| hop.is_overloaded)
    }

    /// When the route was last probed by any stream, and the least time until its next probe.
    pub fn get_probe_schedule(&self) -> (Instant, Duration) {
        (
            self.activity.probe_time,
            PROBE_INTERVAL.max(get_capped_rtt(self.hop)),
        )
    }

    /// When to probe the route although no stream has traffic. Only the links of the `preferred` route have
    /// frequent probes of their own.
    pub fn compute_idle_probe_time(&self, preferred: Option<RouteId>) -> Instant {
        let is_needed = self.member.table.probes_idle_route || self.route != preferred;
        let is_cheap = self
            .hop
            .is_none_or(|hop| !hop.uses_backup && !hop.is_overloaded);
        match self.is_watcher() && is_needed && is_cheap {
            true => self.activity.probe_time + IDLE_PROBE_INTERVAL.max(get_capped_rtt(self.hop)),
            false => Instant::NEVER,
        }
    }

    /// The stream has written to `route`, and that includes a probe if `has_request`.
    pub fn record_write(&mut self, now: Instant, route: RouteId, has_request: bool) {
        if has_request {
            self.member.record_probe(now, route);
        }
        if self.route == Some(route) {
            self.check_time = self.check_time.min(now + self.get_timeout());
            if has_request {
                self.activity.probe_time = now;
            }
        }
    }

    /// When to call [`update`](Self::update) again.
    pub fn next_timeout(&self, now: Instant) -> Instant {
        let loss = self.find_own_loss();
        let loss_times = loss.map(|loss| [loss.return_time, loss.time + REPLACEMENT_DELAY]);
        (loss_times.into_iter().flatten().chain([self.check_time]))
            .filter(|time| *time > now)
            .fold(Instant::NEVER, Instant::min)
    }

    /// Examines the route of `attachment`, which carries the primary's probes. Returns whether that has
    /// just been found to need an attachment for reports. The gateway of `new_route` has just completed a handshake.
    pub fn update<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachment: &mut Attachment<P>,
        new_route: Option<RouteId>,
    ) -> bool {
        let Some(route) = attachment.route else {
            return false;
        };
        self.activity = self.member.get_activity(route);
        if self.route.replace(route) != Some(route) {
            (self.check_time, self.fault_start) = (now, None);
            self.end_comparison();
        }
        let is_reported = self.is_watcher() && self.activity.is_reported_silent();
        let has_new_route = new_route.is_some_and(|new| new != route);
        if now < self.check_time && !self.is_comparing() && !is_reported && !has_new_route {
            return false;
        }
        self.hop = pipes.get_hop_status(&attachment.pipe);
        // The links have carried that handshake while the route was silent, so a further wait would show nothing.
        let is_overtaken = has_new_route
            && (self.hop)
                .is_some_and(|hop| hop.overdue_duration > (2 * hop.min_rtt).min(SILENCE_MARGIN));
        let fault =
            (is_overtaken.then_some(Fault::Silent)).or_else(|| self.find_fault(now, attachment));
        self.fault_start = fault.map(|_| self.fault_start.unwrap_or(now));
        self.check_time = self.compute_check_time(now, attachment);
        match fault {
            Some(fault) if self.compared_fault.is_some_and(|(other, _)| other == fault) => {}
            Some(fault) if self.admit_comparison(now, route, fault, is_overtaken) => {
                tracing::debug!(?route, ?fault, "route comparison");
                self.compared_fault = Some((fault, now));
            }
            _ => self.end_comparison(),
        }
        // The gateway's report ends only with the answer to a later request.
        attachment.needs_probe |= self.activity.is_reported_silent()
            && (is_reported || self.is_comparing())
            && !attachment.probe.has_request();
        self.is_probe_behind_backlog(now, attachment)
            && !std::mem::replace(&mut attachment.is_request_delayed, true)
    }

    /// An attachment whose gateway keeps acknowledging, while the endpoint suspects that of the silent route.
    /// After an outage, the stream's own answer comes several round trips later. A reported queue explains a silence.
    pub fn find_acknowledged_attachment<'a, P>(
        &self,
        pipes: &mut impl Pipes<P>,
        attachments: &'a [Attachment<P>],
    ) -> Option<&'a Attachment<P>> {
        let own = (self.hop).filter(|hop| hop.is_suspected && self.is_route_silent())?;
        if own.is_overloaded || own.is_other_overloaded {
            return None;
        }
        attachments.iter().find(|other| {
            other.is_established
                && other.route != self.route
                && (pipes.get_hop_status(&other.pipe)).is_some_and(|hop| {
                    hop.overdue_duration.is_zero()
                        && hop.silence < own.silence
                        && hop.min_rtt > MAX_SHORT_RTT
                })
        })
    }

    /// Returns the primary's route if it has lost `comparison`. The gateway of `new_route` has just completed
    /// a handshake, which is an answer too. A stream that `is_replaced` needs no fault besides its lateness.
    pub fn judge<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &[Attachment<P>],
        comparison: &Comparison,
        new_route: Option<RouteId>,
        is_replaced: bool,
    ) -> Option<RouteId> {
        let (route, fault) = (self.route?, self.compared_fault.map(|(fault, _)| fault));
        let winner = (comparison.find_winner(attachments))
            .map(|(index, time)| (&attachments[index], time))
            .filter(|(winner, _)| !winner.probe.is_overdue() && winner.route != Some(route));
        let acknowledged = self.find_acknowledged_attachment(pipes, attachments);
        let (winner, loss_time) = match (winner, fault) {
            _ if acknowledged.is_some() => (acknowledged?.route?, now),
            (Some((winner, _)), _) if is_replaced => (winner.route?, now),
            (Some((winner, time)), Some(Fault::Slow)) => {
                let is_overloaded =
                    (pipes.get_hop_status(&winner.pipe)).is_some_and(|hop| hop.is_overloaded);
                if is_overloaded
                    || (self.hop).is_none_or(|hop| 2 * winner.probe.get_latency() > hop.rtt)
                {
                    self.end_comparison();
                    return None;
                }
                // A queue that drains delivers acknowledgments. A dead gateway's probe timeout follows its last RTT.
                let is_draining = self.hop.is_some_and(|hop| hop.silence < self.get_timeout());
                (
                    winner.route?,
                    time + QUEUE_GRACE_PERIOD * u32::from(is_draining),
                )
            }
            (Some((winner, time)), Some(Fault::NotRelaying))
                if self.hop.is_some_and(|hop| hop.has_heavy_loss) =>
            {
                (winner.route?, time + QUEUE_GRACE_PERIOD)
            }
            (Some((winner, time)), Some(_)) => {
                let lateness = winner
                    .probe
                    .get_latency()
                    .saturating_sub(get_capped_rtt(self.hop));
                let grace = (*GRACE_PERIOD.start() + lateness / 2).min(*GRACE_PERIOD.end());
                // A gateway that has acknowledged for that long without relaying was not held up by the links.
                let limit = match self.compared_fault {
                    Some((Fault::NotRelaying, start_time)) => start_time + *GRACE_PERIOD.end(),
                    _ => Instant::NEVER,
                };
                (winner.route?, limit.min(time + grace))
            }
            (None, Some(Fault::Silent)) if new_route.is_some_and(|new| new != route) => {
                (new_route?, now)
            }
            (None, Some(Fault::Silent | Fault::NotRelaying)) => {
                if self.needs_further_route(now, pipes, attachments, comparison) {
                    pipes.replace_standby();
                }
                return None;
            }
            _ => return None,
        };
        if loss_time > now {
            self.check_time = self.check_time.min(loss_time);
            return None;
        }
        let Some(loss) = self.member.record_loss(now, route, winner) else {
            return (new_route == Some(winner)).then_some(route);
        };
        tracing::debug!(?route, ?fault, loss.count, "route lost");
        if fault == Some(Fault::Slow) || fault.is_some() && loss.count >= MAX_LOSS_COUNT {
            pipes.demote_gateway(route);
        }
        Some(route)
    }

    /// Watcher: probes the `preferred` route for its return. Returns whether the table has changed.
    pub fn probe_lost_route<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &mut [Attachment<P>],
        preferred: Option<RouteId>,
    ) -> bool {
        let loss = self.find_own_loss();
        if loss.is_some() && self.standby_claim_time <= now {
            self.standby_claim_time = now + STANDBY_CLAIM_INTERVAL;
            pipes.keep_standby();
        }
        let Some((loss, route)) = loss.filter(|loss| loss.return_time <= now).zip(preferred) else {
            return false;
        };
        let mut attachments = attachments.iter_mut();
        let Some(attachment) = attachments.find(|each| each.route == Some(route)) else {
            return false;
        };
        if let Some(offset) = attachment.probe.get_request_offset() {
            if loss.time + REPLACEMENT_DELAY <= now && self.replaced_loss_time != loss.time {
                let hop = pipes.get_hop_status(&attachment.pipe);
                if now >= attachment.last_request + self.get_timeout()
                    && hop.is_some_and(|hop| has_passed_hop(hop, offset))
                {
                    self.replaced_loss_time = loss.time;
                    pipes.replace_route(route);
                }
            }
            return false;
        }
        if attachment.last_request < loss.return_time {
            attachment.needs_probe = true;
            return false;
        }
        let is_prompt = now - attachment.last_request < self.get_timeout();
        self.member.record_return_answer(now, route, is_prompt);
        true
    }

    fn is_watcher(&self) -> bool {
        self.view.is_some_and(|view| view.is_watcher)
    }

    /// The loss of the preferred route, if this stream has to probe that for its return.
    fn find_own_loss(&self) -> Option<Loss> {
        self.view.filter(|view| view.is_watcher)?.loss
    }

    fn get_timeout(&self) -> Duration {
        get_capped_rtt(self.hop) + ANSWER_MARGIN
    }

    /// When the unanswered probe of `attachment` is overdue.
    fn compute_answer_deadline<P>(&self, attachment: &Attachment<P>) -> Option<Instant> {
        let deadline = attachment.last_request + self.get_timeout();
        let has_request = attachment.probe.has_request();
        has_request.then(|| deadline.max(self.activity.input_time + ANSWER_MARGIN))
    }

    fn find_fault<P>(&self, now: Instant, attachment: &Attachment<P>) -> Option<Fault> {
        let is_overdue = (self.compute_answer_deadline(attachment)).is_some_and(|time| time <= now);
        let request = attachment.probe.get_request_offset().zip(self.hop);
        let has_passed = request.is_none_or(|(offset, hop)| has_passed_hop(hop, offset));
        match self.hop {
            Some(hop) if hop.overdue_duration >= SILENCE_MARGIN => Some(Fault::Silent),
            _ if is_overdue && has_passed || self.activity.is_reported_silent() => {
                Some(Fault::NotRelaying)
            }
            Some(hop) if hop.queue_delay > MAX_QUEUE_DELAY => Some(Fault::Slow),
            _ => None,
        }
    }

    /// Whether the request of `attachment` is overdue because it waits behind the stream's data.
    fn is_probe_behind_backlog<P>(&self, now: Instant, attachment: &Attachment<P>) -> bool {
        let request = attachment.probe.get_request_offset().zip(self.hop);
        now >= attachment.last_request + self.get_timeout()
            && request.is_some_and(|(offset, hop)| {
                hop.overdue_duration.is_zero()
                    && offset > hop.acknowledged_offset + MIN_BACKLOG_BYTES
            })
    }

    fn compute_check_time<P>(&self, now: Instant, attachment: &Attachment<P>) -> Instant {
        if let Some(start) = self.fault_start {
            let range = FAULT_CHECK_INTERVAL;
            // No event tells the stream that the endpoint has come to suspect a silent gateway.
            let is_long = self.hop.is_some_and(|hop| hop.min_rtt > MAX_SHORT_RTT);
            let max_interval = match is_long && self.is_route_silent() {
                true => ANSWER_MARGIN,
                false => *range.end(),
            };
            return now + ((now - start) / 4).clamp(*range.start(), max_interval);
        }
        let next_time = now + ANSWER_MARGIN;
        let answer_time =
            (self.compute_answer_deadline(attachment)).map_or(Instant::NEVER, |time| {
                if time > now { time } else { next_time }
            });
        answer_time.min(match self.hop {
            Some(hop) if !hop.overdue_duration.is_zero() => {
                now + (SILENCE_MARGIN - hop.overdue_duration)
            }
            Some(hop) if hop.acknowledged_offset < attachment.get_queued_offset() => next_time,
            Some(hop) if self.is_watcher() => {
                let idle_time = now + IDLE_ANSWER_INTERVAL.saturating_sub(hop.silence);
                idle_time.max(
                    now + (hop.silence / 16).clamp(*FAULT_CHECK_INTERVAL.start(), ANSWER_MARGIN),
                )
            }
            // A connection has no hop while all of its interfaces are down.
            None if self.is_watcher() && attachment.probe.hop().is_some() => next_time,
            _ => Instant::NEVER,
        })
    }

    /// Returns whether the table lets this stream compare `route` for `fault` now.
    fn admit_comparison(
        &self,
        now: Instant,
        route: RouteId,
        fault: Fault,
        is_overtaken: bool,
    ) -> bool {
        let is_other_overloaded =
            !is_overtaken && self.hop.is_some_and(|hop| hop.is_other_overloaded);
        let delay = match fault {
            Fault::Slow if is_other_overloaded => return false,
            Fault::Slow => OVERLOAD_FAULT_DELAY,
            _ if !is_other_overloaded => Duration::ZERO,
            Fault::Silent => OVERLOAD_SILENCE_DELAY,
            Fault::NotRelaying => OVERLOAD_FAULT_DELAY,
        };
        self.fault_start.is_some_and(|start| now >= start + delay)
            && self
                .member
                .start_comparison(now, route, fault == Fault::Slow)
    }

    fn end_comparison(&mut self) {
        if let Some((_, start_time)) = self.compared_fault.take() {
            self.member.end_comparison(start_time + COMPARISON_INTERVAL);
        }
    }

    /// Whether a link works, and the answer of every other route is overdue too. Without coverage, all
    /// routes are silent, and the endpoint's search looks for a gateway.
    fn needs_further_route<P>(
        &self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &[Attachment<P>],
        comparison: &Comparison,
    ) -> bool {
        // The attachments on the other routes open only after the comparison has started.
        if self
            .compared_fault
            .is_some_and(|(_, start_time)| start_time == now)
        {
            return false;
        }
        let mut has_working_link = matches!(self.compared_fault, Some((Fault::NotRelaying, _)))
            || self.hop.is_some_and(|hop| hop.is_suspected);
        for other in attachments.iter().filter(|each| each.route != self.route) {
            let (Some(offset), Some(route)) = (other.probe.get_request_offset(), other.route)
            else {
                return false;
            };
            let hop = pipes.get_hop_status(&other.pipe);
            let start_time = (comparison.start_time().max(other.last_request))
                .max(self.member.get_activity(route).input_time);
            let has_passed = hop.is_some_and(|hop| has_passed_hop(hop, offset));
            let is_queued = |hop: HopStatus| {
                hop.is_overloaded || !has_passed && hop.overdue_duration < SILENCE_MARGIN
            };
            if now < start_time + self.get_timeout() || hop.is_some_and(is_queued) {
                return false;
            }
            has_working_link |= has_passed;
        }
        has_working_link
    }
}

/// Whether the gateway has acknowledged the pipe up to `offset`, and is not overdue since.
fn has_passed_hop(hop: HopStatus, offset: u64) -> bool {
    hop.acknowledged_offset >= offset && hop.overdue_duration < SILENCE_MARGIN
}
