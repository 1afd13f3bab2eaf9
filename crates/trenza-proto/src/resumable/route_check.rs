//! One client stream's part in its [`RouteTable`](super::RouteTable): it probes the route of its primary
//! attachment, and compares an overdue route with the others.
//!
//! Invariant: lateness alone moves nothing, since the vehicle's own links delay all routes alike. A probe
//! is a request for a report. It counts against the route only once the gateway has acknowledged it, so
//! a wait behind data or a higher class is no fault.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::attachment::Attachment;
use super::route_table::{Loss, RouteActivity, TableMember};
use super::{HopStatus, Pipes, RouteId};
use crate::Instant;

/// The least time between the probes of a route with traffic, and of one whose streams are idle.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// An answer is overdue after an RTT and this margin, which covers the repair of one loss on a modem.
const ANSWER_MARGIN: Duration = Duration::from_millis(200);
/// A gateway is silent this long after a link's probe timeout, when the next probe is overdue too.
const SILENCE_MARGIN: Duration = Duration::from_millis(150);
/// An idle link's own probes are answered less than this far apart.
const IDLE_ANSWER_INTERVAL: Duration = Duration::from_millis(800);
/// A route with a longer queue is slow, and no timeout grows beyond it.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// After another route's answer, the overdue one has this long and half of that answer's lateness, since
/// after an outage of the links both recover at about the same time.
const GRACE_PERIOD: RangeInclusive<Duration> =
    Duration::from_millis(60)..=Duration::from_millis(300);
/// The grace period of a slow route, in which a queue can drain.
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

#[derive(Clone, Copy)]
struct Comparison {
    fault: Fault,
    /// Only the answers to requests from this time on count.
    start_time: Instant,
    /// When the route loses, once another has answered.
    decision_time: Instant,
    /// When the next comparison may start.
    next_start_time: Instant,
}

pub(super) struct RouteCheck {
    pub member: TableMember,
    /// As of the latest [`synchronize`](Self::synchronize).
    is_watcher: bool,
    loss: Option<Loss>,
    /// Of the primary attachment's route, as of the latest [`update`](Self::update).
    activity: RouteActivity,
    route: Option<RouteId>,
    hop: Option<HopStatus>,
    check_time: Instant,
    fault_start: Option<Instant>,
    comparison: Option<Comparison>,
    /// The time of the latest loss whose route the application was asked to replace.
    replaced_loss_time: Instant,
    standby_claim_time: Instant,
}

impl RouteCheck {
    pub fn new(member: TableMember) -> Self {
        Self {
            member,
            is_watcher: false,
            loss: None,
            activity: RouteActivity::default(),
            route: None,
            hop: None,
            check_time: Instant::NEVER,
            fault_start: None,
            comparison: None,
            standby_claim_time: Instant::ZERO,
            replaced_loss_time: Instant::ZERO,
        }
    }

    /// Reads the table. Returns the route that has lost since the previous call.
    pub fn synchronize<P>(&mut self, now: Instant, pipes: &impl Pipes<P>) -> Option<RouteId> {
        let (is_watcher, loss) = self.member.synchronize(pipes.waker());
        if is_watcher && !std::mem::replace(&mut self.is_watcher, is_watcher) {
            self.check_time = now;
        }
        self.is_watcher = is_watcher;
        let previous = std::mem::replace(&mut self.loss, loss);
        loss.filter(|loss| previous.is_none_or(|previous| previous.time != loss.time))
            .map(|loss| loss.route)
    }

    /// The route that has lost, and has not returned yet.
    pub fn lost_route(&self) -> Option<RouteId> {
        self.loss.map(|loss| loss.route)
    }

    /// Whether the stream needs an attachment on each route, of which the application prefers `preferred`.
    pub fn needs_all_routes(&self, now: Instant, preferred: Option<RouteId>) -> bool {
        self.comparison.is_some()
            || self
                .find_own_loss(preferred)
                .is_some_and(|loss| loss.return_time <= now)
    }

    /// Whether the route's gateway has reported a long queue in the last seconds.
    pub fn has_recent_overload(&self) -> bool {
        self.hop.is_some_and(|hop| hop.is_overloaded)
    }

    /// When the route was last probed by any stream, and the least time until its next probe.
    pub fn get_probe_schedule(&self) -> (Instant, Duration) {
        (self.activity.probe_time, PROBE_INTERVAL.max(self.get_rtt()))
    }

    /// When to probe the route although no stream has traffic. Only the links of the `preferred` route have
    /// frequent probes of their own.
    pub fn compute_idle_probe_time(&self, preferred: Option<RouteId>) -> Instant {
        let is_needed = self.member.probes_idle_route() || self.route != preferred;
        let is_cheap = self
            .hop
            .is_none_or(|hop| !hop.uses_backup && !hop.is_overloaded);
        match self.is_watcher && is_needed && is_cheap {
            true => self.activity.probe_time + IDLE_PROBE_INTERVAL.max(self.get_rtt()),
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
    pub fn next_timeout(&self, now: Instant, preferred: Option<RouteId>) -> Instant {
        let loss = self.find_own_loss(preferred);
        let loss_times = loss.map(|loss| [loss.return_time, loss.time + REPLACEMENT_DELAY]);
        (loss_times.into_iter().flatten().chain([self.check_time]))
            .filter(|time| *time > now)
            .fold(Instant::NEVER, Instant::min)
    }

    /// Examines the route of the attachment at `index`, which carries the primary's probes. Returns whether
    /// the stream's attachments have to be updated.
    pub fn update<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &mut [Attachment<P>],
        index: usize,
    ) -> bool {
        let Some(route) = attachments[index].route else {
            return false;
        };
        self.activity = self.member.get_activity(route);
        if self.route.replace(route) != Some(route) {
            (self.check_time, self.fault_start) = (now, None);
            if self.end_comparison() {
                return true;
            }
        }
        let is_reported = self.is_watcher && self.activity.is_reported_silent;
        if now < self.check_time && self.comparison.is_none() && !is_reported {
            return false;
        }
        self.hop = pipes.get_hop_status(&attachments[index].pipe);
        let attachment = &mut attachments[index];
        let fault = self.find_fault(now, attachment);
        self.fault_start = fault.map(|_| self.fault_start.unwrap_or(now));
        self.check_time = self.compute_check_time(now, attachment);
        if fault.is_none() && self.is_probe_behind_backlog(now, attachment) {
            let is_new = !std::mem::replace(&mut attachment.is_request_delayed, true);
            return self.end_comparison() || is_new;
        }
        let Some(fault) = fault else {
            return self.end_comparison();
        };
        if self.comparison.is_none_or(|each| each.fault != fault) {
            return self.start_comparison(now, fault, attachment);
        }
        self.advance_comparison(now, pipes, attachments, route)
    }

    /// Watcher: probes the `preferred` route for its return. Returns whether the table has changed.
    pub fn probe_lost_route<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &mut [Attachment<P>],
        preferred: Option<RouteId>,
    ) -> bool {
        let loss = self.find_own_loss(preferred);
        if loss.is_some() && self.standby_claim_time <= now {
            self.standby_claim_time = now + STANDBY_CLAIM_INTERVAL;
            pipes.keep_standby();
        }
        let Some(loss) = loss.filter(|loss| loss.return_time <= now) else {
            return false;
        };
        let mut attachments = attachments.iter_mut();
        let Some(attachment) = attachments.find(|each| each.route == Some(loss.route)) else {
            return false;
        };
        if let Some(offset) = attachment.detector.get_request_offset() {
            if loss.time + REPLACEMENT_DELAY <= now && self.replaced_loss_time != loss.time {
                let hop = pipes.get_hop_status(&attachment.pipe);
                if now >= attachment.last_request + self.get_timeout()
                    && hop.is_some_and(|hop| has_passed_hop(hop, offset))
                {
                    self.replaced_loss_time = loss.time;
                    pipes.replace_route(loss.route);
                }
            }
            return false;
        }
        if attachment.last_request < loss.return_time {
            attachment.needs_probe = true;
            return false;
        }
        let is_prompt = now - attachment.last_request < self.get_timeout();
        self.member.record_return_answer(now, is_prompt);
        true
    }

    /// The loss of the `preferred` route, if this stream has to probe that for its return.
    fn find_own_loss(&self, preferred: Option<RouteId>) -> Option<Loss> {
        (self.loss).filter(|loss| self.is_watcher && Some(loss.route) == preferred)
    }

    fn get_rtt(&self) -> Duration {
        (self.hop).map_or(Duration::ZERO, |hop| {
            hop.rtt.min(hop.min_rtt + MAX_QUEUE_DELAY)
        })
    }

    fn get_timeout(&self) -> Duration {
        self.get_rtt() + ANSWER_MARGIN
    }

    /// When the unanswered probe of `attachment` is overdue.
    fn compute_answer_deadline<P>(&self, attachment: &Attachment<P>) -> Option<Instant> {
        let deadline = attachment.last_request + self.get_timeout();
        let has_request = attachment.detector.has_request();
        has_request.then(|| deadline.max(self.activity.input_time + ANSWER_MARGIN))
    }

    fn find_fault<P>(&self, now: Instant, attachment: &Attachment<P>) -> Option<Fault> {
        let is_overdue = (self.compute_answer_deadline(attachment)).is_some_and(|time| time <= now);
        let request = attachment.detector.get_request_offset().zip(self.hop);
        let has_passed = request.is_none_or(|(offset, hop)| has_passed_hop(hop, offset));
        match self.hop {
            Some(hop) if hop.overdue_duration >= SILENCE_MARGIN => Some(Fault::Silent),
            _ if is_overdue && has_passed || self.activity.is_reported_silent => {
                Some(Fault::NotRelaying)
            }
            Some(hop) if hop.queue_delay > MAX_QUEUE_DELAY => Some(Fault::Slow),
            _ => None,
        }
    }

    /// Whether no stream has probed the route in time, because this one's request waits behind its data.
    fn is_probe_behind_backlog<P>(&self, now: Instant, attachment: &Attachment<P>) -> bool {
        let request = attachment.detector.get_request_offset().zip(self.hop);
        now >= self.activity.probe_time + self.get_timeout()
            && request.is_some_and(|(offset, hop)| {
                hop.overdue_duration.is_zero()
                    && offset > hop.acknowledged_offset + MIN_BACKLOG_BYTES
            })
    }

    fn compute_check_time<P>(&self, now: Instant, attachment: &Attachment<P>) -> Instant {
        if let Some(start) = self.fault_start {
            let range = FAULT_CHECK_INTERVAL;
            return now + ((now - start) / 4).clamp(*range.start(), *range.end());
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
            Some(hop) if self.is_watcher => {
                let idle_time = now + IDLE_ANSWER_INTERVAL.saturating_sub(hop.silence);
                idle_time.max(
                    now + (hop.silence / 16).clamp(*FAULT_CHECK_INTERVAL.start(), ANSWER_MARGIN),
                )
            }
            _ => Instant::NEVER,
        })
    }

    /// Starts a comparison, or repeats the present one because `fault` has replaced its reason.
    fn start_comparison<P>(
        &mut self,
        now: Instant,
        fault: Fault,
        attachment: &mut Attachment<P>,
    ) -> bool {
        let is_other_overloaded = self.hop.is_some_and(|hop| hop.is_other_overloaded);
        let delay = match fault {
            Fault::Slow if is_other_overloaded => return self.end_comparison(),
            Fault::Slow => OVERLOAD_FAULT_DELAY,
            _ if !is_other_overloaded => Duration::ZERO,
            Fault::Silent => OVERLOAD_SILENCE_DELAY,
            Fault::NotRelaying => OVERLOAD_FAULT_DELAY,
        };
        if self.fault_start.is_none_or(|start| now < start + delay) {
            return self.end_comparison();
        }
        if !self.member.start_comparison(now, fault == Fault::Slow) {
            return self.end_comparison();
        }
        tracing::debug!(?self.route, ?fault, "route comparison");
        self.comparison = Some(Comparison {
            fault,
            start_time: now,
            decision_time: Instant::NEVER,
            next_start_time: now + COMPARISON_INTERVAL,
        });
        // The gateway's report ends with the next answer, for which an idle route has to be asked.
        attachment.needs_probe |=
            self.activity.is_reported_silent && !attachment.detector.has_request();
        true
    }

    /// Returns whether there was one.
    fn end_comparison(&mut self) -> bool {
        let comparison = self.comparison.take();
        comparison
            .inspect(|each| self.member.end_comparison(each.next_start_time))
            .is_some()
    }

    fn advance_comparison<P>(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        attachments: &mut [Attachment<P>],
        route: RouteId,
    ) -> bool {
        let Some(mut comparison) = self.comparison else {
            return false;
        };
        let (mut is_waiting, mut has_working_link) = (false, false);
        for other in attachments
            .iter_mut()
            .filter(|each| each.route != Some(route))
        {
            let hop = pipes.get_hop_status(&other.pipe);
            let is_overloaded = hop.is_some_and(|hop| hop.is_overloaded);
            if let Some(offset) = other.detector.get_request_offset() {
                let input_time = other
                    .route
                    .map(|id| self.member.get_activity(id).input_time);
                let start = (comparison.start_time.max(other.last_request))
                    .max(input_time.unwrap_or_default());
                let has_passed = hop.is_some_and(|hop| has_passed_hop(hop, offset));
                let is_queued =
                    !has_passed && hop.is_some_and(|hop| hop.overdue_duration < SILENCE_MARGIN);
                is_waiting |= now < start + self.get_timeout() || is_queued || is_overloaded;
                has_working_link |= has_passed;
                continue;
            }
            is_waiting = true;
            if other.last_request < comparison.start_time {
                other.needs_probe |= comparison.start_time <= now;
            } else if comparison.decision_time == Instant::NEVER {
                let latency = now - other.last_request;
                let Some(grace) =
                    self.compute_grace_period(comparison.fault, latency, is_overloaded)
                else {
                    return self.end_comparison();
                };
                comparison.decision_time = now + grace;
            }
        }
        self.check_time = self.check_time.min(comparison.decision_time);
        if comparison.decision_time <= now {
            // A hedged stream stays attached, and keeps asking so that it notices the winner's failure.
            self.comparison = Some(Comparison {
                start_time: now + IDLE_PROBE_INTERVAL,
                decision_time: Instant::NEVER,
                next_start_time: now,
                ..comparison
            });
            self.check_time = now + *FAULT_CHECK_INTERVAL.start();
            return self.record_loss(now, pipes, route, comparison.fault);
        }
        self.comparison = Some(comparison);
        // Without coverage, every route is silent. The endpoint's search then looks for a gateway.
        has_working_link |=
            comparison.fault == Fault::NotRelaying || self.hop.is_some_and(|hop| hop.is_suspected);
        if has_working_link && !is_waiting && comparison.fault != Fault::Slow {
            pipes.replace_standby();
        }
        false
    }

    /// How long the route has after another has answered with `latency`. `None` if that one is no better.
    fn compute_grace_period(
        &self,
        fault: Fault,
        latency: Duration,
        is_overloaded: bool,
    ) -> Option<Duration> {
        let lateness = latency.saturating_sub(self.get_rtt());
        match fault {
            Fault::Slow if is_overloaded || self.hop.is_none_or(|hop| 2 * latency > hop.rtt) => {
                None
            }
            Fault::Slow => Some(QUEUE_GRACE_PERIOD),
            _ => Some((*GRACE_PERIOD.start() + lateness / 2).min(*GRACE_PERIOD.end())),
        }
    }

    /// Returns whether the loss is new.
    fn record_loss<P>(
        &self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        route: RouteId,
        fault: Fault,
    ) -> bool {
        let Some(loss) = self.member.record_loss(now, route) else {
            return false;
        };
        tracing::debug!(?route, ?fault, loss.count, "route lost");
        if fault == Fault::Slow || loss.count >= MAX_LOSS_COUNT {
            pipes.demote_gateway(route);
        }
        true
    }
}

/// Whether the gateway has acknowledged the pipe up to `offset`, and is not overdue since.
fn has_passed_hop(hop: HopStatus, offset: u64) -> bool {
    hop.acknowledged_offset >= offset && hop.overdue_duration < SILENCE_MARGIN
}
