//! Decides from gateways' reports whether a connector has failed (journal/connector-failover.md).
//!
//! Invariant: a verdict rests on the reports of all gateways that answer, each of them made after the
//! inquiry began. A gateway is left out only once others have completed several round trips during
//! its pending query, so neither the vehicle's outage nor its RTT counts as a connector's silence.
//! Connections recover from an outage at different times, so no verdict leaves one out during that recovery.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use trenza_wire::control::{ConnectorReport, ConnectorState};

/// The least time between two queries to one gateway.
const QUERY_INTERVAL: Duration = Duration::from_millis(120);
/// A gateway is unreachable once others have answered this many consecutive queries after its own. That
/// covers a handshake, a query and a lost packet.
const ROUND_TRIP_COUNT: usize = 3;
/// The last check begins this long before `failover_timeout_ms` ends, so that it adds no delay.
const LEAD_TIME: Duration = Duration::from_millis(300);
/// The longest wait for one gateway's answer. It covers a pause of 1.5 s.
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The end of a gateway's timeout moves by less than this between two reports that were not delayed.
const MAX_REPORT_JITTER: Duration = Duration::from_millis(200);

/// Identifies one of the vehicle's gateways within an inquiry.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Route {
    Primary,
    Standby,
    /// Dialed only for the last check, since the other two may share a fault.
    Further,
    /// A former primary or standby that may hear the connector, and so must not leave the inquiry.
    Replaced,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Action {
    /// Send a query to this gateway.
    Query(Route),
    /// No gateway hears the connector. Request the session for new streams through this one.
    Divert(Route),
    /// Reset the connector's streams.
    Fail,
}

/// What the reports so far could lead to.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Goal {
    Divert,
    Fail,
}

/// The state of one connector instance, as one forward sees it.
pub struct Inquiry {
    /// Whether `failover_timeout_ms` applies to the forward's streams.
    has_timeout: bool,
    gateways: BTreeMap<Route, Gateway>,
    /// When the latest round trips to any gateway began and ended, newest first. They do not overlap,
    /// and outlast their gateways, since a silent connector makes the endpoint replace its standby.
    round_trips: [Option<(Instant, Instant)>; ROUND_TRIP_COUNT],
    /// The goal, and since when it has applied.
    goal: Option<(Goal, Instant)>,
    /// Since when there has been any goal.
    diversion_start: Option<Instant>,
    /// Each verdict is given once, until a gateway hears the connector again.
    has_diverted: bool,
    has_failed: bool,
    /// Whether the diversion has found no other connector, so that it is repeated once there is one.
    lacks_alternative: bool,
    /// Whether one gateway has heard the connector although another had given it up, as in a partition.
    is_fault_partial: bool,
    /// When the first query since the latest answer of any gateway was sent.
    unanswered_query_time: Option<Instant>,
    /// Until when gateways may be late because of the vehicle's outage.
    recovery_end: Option<Instant>,
    /// When the first recovery since a gateway last heard the connector began.
    recovery_start: Option<Instant>,
    /// Whether a dial for [`Route::Further`] has spanned a long outage, and so has backed off or failed.
    is_dial_outdated: bool,
    /// Whether a gateway that heard the connector in a partial fault has left since the last `poll_action`.
    is_hearing_gateway_lost: bool,
    /// Until when that gateway may restart and hear the connector again, as it may pause.
    restart_deadline: Option<Instant>,
}

#[derive(Default)]
struct Gateway {
    /// The latest report, and when it arrived.
    report: Option<(ConnectorReport, Instant)>,
    /// When the unanswered queries were sent, oldest first.
    pending_query_times: VecDeque<Instant>,
    /// When the latest answered query was sent.
    answered_query_time: Option<Instant>,
    /// How long its answer may take, by what it has done since a gateway began to report a fault.
    answer_timeout: Duration,
    /// A gateway that gives no reports may be relaying the streams.
    lacks_reports: bool,
}

impl Gateway {
    fn get_state(&self) -> Option<ConnectorState> {
        match self.lacks_reports {
            true => Some(ConnectorState::Answering),
            false => self.report.map(|(report, _)| report.state),
        }
    }

    fn reports_fault(&self) -> bool {
        use ConnectorState::{Ended, PortClosed, Silent};
        matches!(self.get_state(), Some(Silent { .. } | PortClosed | Ended))
    }

    fn reports_end(&self) -> bool {
        use ConnectorState::{Ended, PortClosed};
        matches!(self.get_state(), Some(PortClosed | Ended))
    }

    fn has_alternative(&self) -> bool {
        (self.report).is_some_and(|(report, _)| report.has_alternative)
    }

    fn is_current(&self, start: Instant) -> bool {
        self.lacks_reports || self.answered_query_time >= Some(start)
    }

    /// When the gateway's `failover_timeout_ms` ends, and whether it has reported that end.
    fn get_timeout(&self) -> Option<(Instant, bool)> {
        let (report, time) = self.report?;
        let ConnectorState::Silent { failover_in_ms } = report.state else {
            return None;
        };
        let remaining = Duration::from_millis(failover_in_ms.into());
        Some((time + remaining, remaining.is_zero()))
    }
}

impl Inquiry {
    pub fn new(has_timeout: bool) -> Self {
        Self {
            has_timeout,
            gateways: BTreeMap::new(),
            round_trips: Default::default(),
            goal: None,
            diversion_start: None,
            has_diverted: false,
            has_failed: false,
            lacks_alternative: false,
            is_fault_partial: false,
            unanswered_query_time: None,
            recovery_end: None,
            recovery_start: None,
            is_dial_outdated: false,
            is_hearing_gateway_lost: false,
            restart_deadline: None,
        }
    }

    /// Replaces the gateway of `route` with one whose first query is pending. Until its answer, a
    /// fault that the previous one has reported keeps the goal, and confirms nothing.
    pub fn add_gateway(&mut self, now: Instant, route: Route) {
        let previous = self.take_gateway(route).filter(Gateway::reports_fault);
        let is_search = route == Route::Further && self.is_fault_partial;
        let gateway = Gateway {
            report: previous.and_then(|previous| previous.report),
            pending_query_times: [now].into(),
            answer_timeout: if is_search {
                MAX_ANSWER_TIMEOUT
            } else {
                Duration::ZERO
            },
            ..Gateway::default()
        };
        self.gateways.insert(route, gateway);
    }

    /// The gateway of [`Route::Further`] has completed its handshake, so it is reachable.
    pub fn record_handshake(&mut self, now: Instant) {
        if let Some(gateway) = self.gateways.get_mut(&Route::Further)
            && let Some(&dial_time) = gateway.pending_query_times.front()
        {
            gateway.answer_timeout = now - dial_time + MAX_ANSWER_TIMEOUT;
        }
    }

    /// Returns true once after each long outage. A dial without a connection must then start again.
    pub fn take_redial_request(&mut self) -> bool {
        std::mem::take(&mut self.is_dial_outdated)
    }

    /// Call it before the gateway of `route` is replaced. Returns whether it has become [`Route::Replaced`],
    /// which it does if it may hear the connector and that route has no such gateway. Without a fault, only
    /// the primary does, since the streams stay on it until its successor relays them.
    pub fn retain_gateway(&mut self, route: Route) -> bool {
        let is_witness = |route| {
            (self.list_reachable()).any(|(each, gateway)| each == route && !gateway.reports_fault())
        };
        let is_needed = (route == Route::Primary || self.has_fault())
            && is_witness(route)
            && !is_witness(Route::Replaced);
        if is_needed && let Some(gateway) = self.gateways.remove(&route) {
            self.gateways.insert(Route::Replaced, gateway);
        }
        is_needed
    }

    /// Whether any gateway reports a fault.
    fn has_fault(&self) -> bool {
        self.gateways.values().any(Gateway::reports_fault)
    }

    /// Whether the gateway of [`Route::Replaced`] can no longer prevent a verdict.
    pub fn is_replaced_obsolete(&self) -> bool {
        let is_unneeded = !self.has_fault() && self.get_state(Route::Primary).is_some();
        (self.gateways.get(&Route::Replaced))
            .is_some_and(|each| each.reports_fault() || is_unneeded)
    }

    /// What the gateway of `route` has last reported.
    pub fn get_state(&self, route: Route) -> Option<ConnectorState> {
        self.gateways.get(&route)?.get_state()
    }

    pub fn remove_gateway(&mut self, route: Route) {
        self.take_gateway(route);
    }

    /// Without a gateway that has heard the connector, the others' reports would decide at once. So the
    /// inquiry starts again, which dials a further gateway.
    fn take_gateway(&mut self, route: Route) -> Option<Gateway> {
        let gateway = self.gateways.remove(&route)?;
        if gateway.get_state() == Some(ConnectorState::Answering) {
            (self.goal, self.diversion_start) = (None, None);
            self.is_hearing_gateway_lost |= self.is_fault_partial && !gateway.lacks_reports;
        }
        Some(gateway)
    }

    /// Whether a further gateway that does not hear the connector should be replaced with the next.
    pub fn is_fault_partial(&self) -> bool {
        self.is_fault_partial
    }

    /// The gateway of `route` is connected, but has refused the query.
    pub fn record_refusal(&mut self, route: Route) {
        let gateway = Gateway {
            lacks_reports: true,
            ..Gateway::default()
        };
        self.gateways.insert(route, gateway);
    }

    pub fn record_report(&mut self, now: Instant, route: Route, report: ConnectorReport) {
        // Each other gateway has had the whole timeout to report this fault, so it may be partial.
        if report.state == (ConnectorState::Silent { failover_in_ms: 0 }) && !self.has_fault() {
            (self.gateways.values_mut())
                .filter(|each| each.get_state() == Some(ConnectorState::Answering))
                .for_each(|each| each.answer_timeout = MAX_ANSWER_TIMEOUT);
        }
        let query_delay = self.take_query_delay(now, report);
        self.is_dial_outdated |= query_delay >= MAX_ANSWER_TIMEOUT / 2;
        // A retransmission timer that has doubled in an outage can take as long again, and so can one loss.
        let delay = query_delay.max(self.measure_report_delay(now, route, report));
        if !delay.is_zero() {
            // Later outages do not renew the limit, or an intermittent link would prevent every verdict.
            let limit = *self.recovery_start.get_or_insert(now) + MAX_ANSWER_TIMEOUT;
            let end = limit.min(now + 2 * delay);
            self.recovery_end = self.recovery_end.max(Some(end));
        }
        let Some(gateway) = self.gateways.get_mut(&route) else {
            return;
        };
        gateway.report = Some((report, now));
        if report.state == ConnectorState::Answering {
            (self.has_diverted, self.has_failed) = (false, false);
            self.recovery_start = None;
        }
        if report.has_alternative && std::mem::take(&mut self.lacks_alternative) {
            self.has_diverted = false;
        }
        if let Some(time) = gateway
            .pending_query_times
            .pop_front_if(|_| report.is_answer)
        {
            gateway.answered_query_time = Some(time);
            let goal_start = self.goal.map(|(_, start)| start);
            let is_next =
                |(start, end): (Instant, Instant)| time >= end.max(start + QUERY_INTERVAL);
            match self.round_trips[0] {
                // It has spanned an outage, after which the other connections need their time again.
                Some((start, end)) if now - time > 2 * (end - start) + QUERY_INTERVAL => {
                    self.round_trips = Default::default();
                    self.round_trips[0] = Some((time, now));
                }
                latest if latest.is_none_or(is_next) => {
                    self.round_trips.rotate_right(1);
                    self.round_trips[0] = Some((time, now));
                }
                // The goal's first query has overlapped an earlier one.
                Some((start, _)) if Some(start) < goal_start && time > start => {
                    self.round_trips[0] = Some((time, now));
                }
                _ => {}
            }
            gateway.answer_timeout = MAX_ANSWER_TIMEOUT.min(now - time);
        } else if report.state != ConnectorState::Answering {
            gateway.answer_timeout = gateway.answer_timeout.min(QUERY_INTERVAL);
        }
        // Once it has heard the connector during another's fault, its own short pause resets nothing.
        if report.state == ConnectorState::Answering {
            gateway.answer_timeout = MAX_ANSWER_TIMEOUT;
        }
    }

    /// By how much all gateways together have been silent for longer than a round trip and a lost packet.
    fn take_query_delay(&mut self, now: Instant, report: ConnectorReport) -> Duration {
        let query_time = self.unanswered_query_time.take_if(|_| report.is_answer);
        (query_time.zip(self.round_trips[0])).map_or(Duration::ZERO, |(time, (start, end))| {
            (now - time).saturating_sub(2 * (end - start) + QUERY_INTERVAL)
        })
    }

    /// How late the news of a silence has arrived, as `report` shows. An ended timeout hides the silence's length.
    fn measure_report_delay(
        &self,
        now: Instant,
        route: Route,
        report: ConnectorReport,
    ) -> Duration {
        let ConnectorState::Silent { failover_in_ms } = report.state else {
            return Duration::ZERO;
        };
        let deadline = now + Duration::from_millis(failover_in_ms.into());
        let previous = self.gateways.get(&route).and_then(Gateway::get_timeout);
        match previous.map(|(previous, _)| previous.saturating_duration_since(deadline)) {
            None if failover_in_ms == 0 && !self.has_fault() => MAX_ANSWER_TIMEOUT,
            Some(delay) if delay > MAX_REPORT_JITTER => match failover_in_ms {
                0 if !report.is_answer => MAX_ANSWER_TIMEOUT,
                _ => delay,
            },
            _ => Duration::ZERO,
        }
    }

    /// Whether a verdict is being sought. Valid after `poll_action`.
    pub fn is_active(&self) -> bool {
        self.goal.is_some_and(|(_, start)| !self.is_heard(start))
    }

    /// Whether a gateway should be connected as [`Route::Further`]. Valid after `poll_action`.
    pub fn needs_further_gateway(&self) -> bool {
        let Some((Goal::Fail, start)) = self.goal else {
            return false;
        };
        !self.gateways.iter().any(|(route, gateway)| {
            *route != Route::Further
                && match gateway.get_state() {
                    Some(ConnectorState::Answering) => gateway.is_current(start),
                    state => state == Some(ConnectorState::Ended),
                }
        })
    }

    /// Call it after each input and at `get_wake_time`, until it returns `None`.
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        if std::mem::take(&mut self.is_hearing_gateway_lost) {
            self.restart_deadline = Some(now + MAX_ANSWER_TIMEOUT);
        }
        self.restart_deadline.take_if(|deadline| *deadline <= now);
        let start = self.update_goal(now);
        self.diversion_start = start.map(|start| self.diversion_start.unwrap_or(start));
        let start = start?;
        self.is_fault_partial |= self.is_heard(start)
            && self.gateways.values().any(|gateway| {
                gateway.get_state() == Some(ConnectorState::PortClosed)
                    || matches!(gateway.get_timeout(), Some((_, true)))
            });
        if let Some(route) = self.find_diversion(self.diversion_start?) {
            self.has_diverted = true;
            self.lacks_alternative = !self.gateways[&route].has_alternative();
            return Some(Action::Divert(route));
        }
        if self.confirms_failure(start) {
            self.has_failed = true;
            return Some(Action::Fail);
        }
        let (_, route) = self.find_next_query().filter(|(time, _)| *time <= now)?;
        (self.gateways.get_mut(&route)?.pending_query_times).push_back(now);
        self.unanswered_query_time.get_or_insert(now);
        Some(Action::Query(route))
    }

    pub fn get_wake_time(&self) -> Option<Instant> {
        let check_time =
            (self.get_check_time()).filter(|_| !self.has_failed && !self.has_goal(Goal::Fail));
        let query_time = self.find_next_query().map(|(time, _)| time);
        let times = [check_time, query_time, self.restart_deadline];
        times.into_iter().flatten().min()
    }

    fn has_goal(&self, expected: Goal) -> bool {
        self.goal.is_some_and(|(goal, _)| goal == expected)
    }

    /// When the last check before a failover begins.
    fn get_check_time(&self) -> Option<Instant> {
        let gateways = self.gateways.values();
        let applies = self.has_timeout && gateways.clone().any(Gateway::has_alternative);
        let (deadline, _) = gateways.filter_map(Gateway::get_timeout).max()?;
        applies.then(|| deadline - LEAD_TIME)
    }

    /// Returns since when the goal has applied, if there is one.
    fn update_goal(&mut self, now: Instant) -> Option<Instant> {
        if !self.has_fault() {
            // A replaced gateway leaves a moment without a report of the fault.
            self.is_fault_partial &= self.gateways.len() < 2
                || (self.gateways.values()).any(|gateway| gateway.report.is_none());
            (self.goal, self.unanswered_query_time) = (None, None);
            (self.gateways.values_mut())
                .for_each(|gateway| gateway.answer_timeout = Duration::ZERO);
            return None;
        }
        // Each report moves the check's time by its jitter, which must not end a running check.
        let margin = LEAD_TIME * self.has_goal(Goal::Fail).into();
        let may_fail = self.gateways.values().any(Gateway::reports_end)
            || (self.get_check_time()).is_some_and(|time| time <= now + margin);
        let goal = if may_fail && !self.has_failed {
            Some(Goal::Fail)
        } else {
            let can_divert = self.gateways.values().any(Gateway::has_alternative);
            (can_divert && !self.has_diverted).then_some(Goal::Divert)
        };
        self.goal = goal.map(|goal| match self.goal {
            Some(previous @ (previous_goal, _)) if previous_goal == goal => previous,
            _ => (goal, now),
        });
        self.goal.map(|(_, start)| start)
    }

    fn list_reachable(&self) -> impl Iterator<Item = (Route, &Gateway)> + Clone {
        self.list_not_outpaced(self.recovery_end.filter(|_| !self.has_ended()))
    }

    /// Whether the connector's process has ended, so that no gateway can hear it.
    fn has_ended(&self) -> bool {
        (self.gateways.values()).any(|each| each.get_state() == Some(ConnectorState::Ended))
    }

    /// Leaves no gateway out until a query from `min_time` or later has been answered.
    fn list_not_outpaced(
        &self,
        min_time: Option<Instant>,
    ) -> impl Iterator<Item = (Route, &Gateway)> + Clone {
        let [latest, .., earliest] = self.round_trips.map(|each| Some(each?.0));
        let is_outpaced = move |gateway: &Gateway| {
            (gateway.pending_query_times.front()).is_some_and(|&time| {
                earliest >= Some(time)
                    && latest >= min_time.max(Some(time + gateway.answer_timeout))
            })
        };
        (self.gateways.iter())
            .filter(move |(_, gateway)| !is_outpaced(gateway))
            .map(|(route, gateway)| (*route, gateway))
    }

    /// Whether a gateway has said since `start` that it hears the connector.
    fn is_heard(&self, start: Instant) -> bool {
        self.list_reachable().any(|(_, gateway)| {
            gateway.is_current(start) && gateway.get_state() == Some(ConnectorState::Answering)
        })
    }

    /// Whether `gateway` has said since `start` that it does not hear the connector.
    fn confirms_fault(gateway: &Gateway, start: Instant) -> bool {
        gateway.is_current(start) && gateway.get_state() != Some(ConnectorState::Answering)
    }

    /// A diversion resets nothing, so it waits neither for the further gateway nor for a recovery.
    fn find_diversion(&self, start: Instant) -> Option<Route> {
        let gateways = self
            .list_not_outpaced(None)
            .filter(|(route, gateway)| *route != Route::Further || gateway.is_current(start));
        let is_confirmed = !self.has_diverted
            && (gateways.clone()).all(|(_, gateway)| Self::confirms_fault(gateway, start));
        let (route, _) = (gateways
            .filter(|(_, each)| each.has_alternative() || each.reports_end()))
        .min_by_key(|(_, each)| !each.has_alternative())?;
        is_confirmed.then_some(route)
    }

    fn confirms_failure(&self, start: Instant) -> bool {
        let gateways = self.list_reachable().map(|(_, gateway)| gateway);
        let mut timeouts = gateways.clone().filter_map(Gateway::get_timeout).peekable();
        let has_timed_out = self.has_timeout
            && gateways.clone().any(Gateway::has_alternative)
            && timeouts.peek().is_some()
            && timeouts.all(|(_, has_ended)| has_ended);
        self.has_goal(Goal::Fail)
            && (self.restart_deadline.is_none() || self.has_ended())
            && (gateways.clone()).all(|gateway| Self::confirms_fault(gateway, start))
            && (has_timed_out || gateways.clone().any(Gateway::reports_end))
    }

    /// Each gateway is asked once for a goal. Those that have answered are asked again only to show
    /// that another is unreachable, so a lasting partial fault causes no traffic.
    fn find_next_query(&self) -> Option<(Instant, Route)> {
        let (_, start) = self.goal?;
        let is_heard = self.is_heard(start);
        let is_waiting = (self.list_reachable()).any(|(_, gateway)| {
            let is_late = matches!(gateway.get_timeout(), Some((_, false)));
            !gateway.pending_query_times.is_empty() && (is_late || !gateway.is_current(start))
        });
        let get_query_time = |gateway: &Gateway| match gateway.answered_query_time {
            _ if gateway.lacks_reports => None,
            // A new goal does not wait for the answer to one earlier query.
            _ if let Some(&time) = gateway.pending_query_times.front() => {
                (time < start && gateway.pending_query_times.len() == 1).then_some(start)
            }
            Some(time) if time >= start => match gateway.get_timeout() {
                _ if is_heard => None,
                _ if is_waiting => Some(time + QUERY_INTERVAL),
                // The gateway reports the end of its timeout by itself, unless it has failed too.
                Some((deadline, false)) => Some(deadline + QUERY_INTERVAL),
                _ => None,
            },
            _ => Some(start),
        };
        (self.gateways.iter())
            .filter_map(|(route, gateway)| Some((get_query_time(gateway)?, *route)))
            .min()
    }
}
