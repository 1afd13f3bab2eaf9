//! The history of connections, and the metrics of closes and crashes.

use std::collections::BTreeMap;

use trenza_proto::ConnectionError;

use super::VehicleChecker;
use crate::plan::{Flow, Plan};
use crate::recording::{Event, EventKind};
use crate::scenario::Metric;
use crate::time::{
    NEVER, Period, SECOND, Time, find_current_or_next, measure, subtract_periods, to_milliseconds,
};

/// A close this soon after an outage belongs to it.
const OUTAGE_MARGIN: Time = 3 * SECOND;
/// The longest time that a handshake packet spends on a link.
const HANDSHAKE_TRANSIT: Time = SECOND;
/// A node that is unreachable for no longer than this must keep its connections.
const MAX_TOLERATED_PAUSE: Time = 3 * SECOND / 2;
/// A path is healthy once its link has been usable for this long.
const HEALTHY_AFTER: Time = 3 * SECOND;

/// The backend's clock may be behind the vehicle's by this much when they are on separate hosts.
const CLOCK_MARGIN: Time = SECOND / 10;

/// One connection, as its two applications saw it.
#[derive(Default)]
pub struct Connection<'a> {
    /// `None` behind a connector.
    pub node: Option<usize>,
    connector: Option<usize>,
    pub opened: Time,
    accepted: Option<Time>,
    vehicle_close: Option<(Time, &'a str)>,
    backend_close: Option<(Time, &'a str)>,
    /// When the vehicle left a draining node for the next.
    retired: Option<Time>,
    closed_paths: Vec<(Time, usize)>,
    /// When its node or connector crashed, if that was while the vehicle held it.
    pub node_crash: Option<Time>,
    /// The vehicle closed it, because its node was paused or partitioned for too long while another ran.
    pub is_abandoned: bool,
    /// When its vehicle crashed, if that was while the vehicle held it.
    pub vehicle_crash: Option<Time>,
}

impl Connection<'_> {
    /// The time for which the vehicle held it.
    pub fn period(&self) -> Period {
        self.opened..self.find_vehicle_end().unwrap_or(NEVER)
    }

    fn find_vehicle_end(&self) -> Option<Time> {
        self.vehicle_close.map(|(time, _)| time).or(self.retired)
    }

    fn is_closed_by_outage(&self, plan: &Plan) -> bool {
        let (Some(node), Some((time, reason))) = (self.node, self.vehicle_close) else {
            return false;
        };
        let has_other_node_since = |start: Time| {
            let mut others = (0..plan.nodes.len()).filter(|other| *other != node);
            others.any(|other| {
                !subtract_periods(start..time, &plan.list_node_outages(other)).is_empty()
            })
        };
        // The reset of a forwarded TCP connection has no reason.
        (plan.connector_classes.is_some() || reason == ConnectionError::GatewayFailed.to_string())
            && plan.list_node_outages(node).iter().any(|outage| {
                measure(outage) > MAX_TOLERATED_PAUSE
                    && (outage.start + MAX_TOLERATED_PAUSE
                        ..outage.end.saturating_add(OUTAGE_MARGIN))
                        .contains(&time)
                    && self.node_crash.is_none()
                    && has_other_node_since(outage.start)
            })
    }

    /// When either end first crashed.
    pub fn crash(&self) -> Option<Time> {
        self.node_crash.into_iter().chain(self.vehicle_crash).min()
    }
}

/// The connections by attempt, from the events of their first flow.
pub fn list_connections<'a>(
    plan: &Plan,
    events: &'a [Event],
    vehicle_crash: Option<Time>,
) -> BTreeMap<u32, Connection<'a>> {
    let mut connections = BTreeMap::new();
    for event in events {
        let (node, connector) = match event.kind {
            EventKind::Connected(node) => (Some(node.into()), None),
            EventKind::ConnectedThroughConnector(connector) => (None, Some(connector.into())),
            EventKind::ConnectedThroughTunnel => (None, None),
            _ => continue,
        };
        connections.insert(
            event.attempt,
            Connection {
                node,
                connector,
                opened: event.time,
                ..Connection::default()
            },
        );
    }
    for event in events {
        match (connections.get_mut(&event.attempt), &event.kind) {
            (Some(connection), EventKind::Accepted) => connection.accepted = Some(event.time),
            (Some(connection), EventKind::ClosedAtVehicle(reason)) => {
                connection.vehicle_close = Some((event.time, reason))
            }
            (Some(connection), EventKind::ClosedAtBackend(reason)) => {
                connection.backend_close = Some((event.time, reason))
            }
            (Some(connection), EventKind::Retired) if plan.has_operator => {
                connection.retired = Some(event.time)
            }
            (Some(connection), EventKind::Retired) => {
                connection.vehicle_close = Some((event.time, "a node that nobody drained said so"))
            }
            (Some(connection), EventKind::PathClosed(link)) => connection
                .closed_paths
                .push((event.time, usize::from(*link))),
            _ => {}
        }
    }
    for connection in connections.values_mut() {
        let end = connection.period().end;
        if connection.retired.is_some() {
            connection
                .backend_close
                .take_if(|(time, _)| *time + CLOCK_MARGIN >= end);
        }
        // The node may have crashed while its half of the handshake was on the way.
        let is_crash_error = |(_, reason): (Time, &str)| {
            [
                ConnectionError::StatelessReset,
                ConnectionError::GatewayFailed,
            ]
            .iter()
            .any(|error| reason == error.to_string())
        };
        let is_rejected =
            connection.accepted.is_none() && connection.vehicle_close.is_some_and(is_crash_error);
        let downtimes = &match (connection.node, connection.connector) {
            (Some(node), _) => plan.nodes[node].downtimes.clone(),
            (None, Some(connector)) => plan.plan_connector(connector).downtimes,
            (None, None) => Vec::new(),
        };
        let during_handshake = downtimes.iter().find(|downtime| {
            is_rejected
                && (downtime.start..downtime.start + HANDSHAKE_TRANSIT).contains(&connection.opened)
        });
        let downtime = during_handshake.or_else(|| {
            find_current_or_next(downtimes, connection.accepted.unwrap_or(connection.opened))
        });
        connection.node_crash = downtime
            .map(|downtime| downtime.start)
            .filter(|crash| *crash <= end);
        connection.is_abandoned = connection.is_closed_by_outage(plan);
        connection.vehicle_crash = vehicle_crash.filter(|crash| *crash <= end);
    }
    connections
}

impl VehicleChecker<'_, '_> {
    /// `late_read` is when the connection first delivered data written after its crash.
    pub(super) fn check_connection(
        &mut self,
        flows: &[Flow],
        connection: &Connection,
        late_read: Option<Time>,
    ) {
        let crash = connection.crash().unwrap_or(NEVER);
        let closes = [
            (connection.vehicle_close, "vehicle"),
            (connection.backend_close, "backend"),
        ];
        let first_close = closes
            .into_iter()
            .filter_map(|(close, side)| Some((close?, side)))
            .min();
        if let Some(((time, reason), side)) =
            first_close.filter(|((time, _), _)| *time < crash && !connection.is_abandoned)
        {
            let metric = if self.follows_outage(time) {
                Metric::OutageCloseCount
            } else {
                Metric::UnexpectedCloseCount
            };
            for mut selection in self.tallies.select_any(metric, self.vehicle, flows) {
                selection.add(time, 1.0, || format!("the {side} saw: {reason}"));
            }
        } else if crash != NEVER {
            self.check_crash_report(flows, connection, crash, late_read);
        }
        for (time, link) in connection
            .closed_paths
            .iter()
            .copied()
            .filter(|(time, _)| *time < crash)
        {
            let link = &self.links[link];
            let usable_time = link.measure_usable_time(time);
            let selections =
                self.tallies
                    .select_any(Metric::HealthyPathCloseCount, self.vehicle, flows);
            for mut selection in selections.filter(|_| usable_time >= HEALTHY_AFTER) {
                selection.add(time, 1.0, || {
                    format!(
                        "{} had been usable for {:.0} ms",
                        link.link.interface,
                        to_milliseconds(usable_time)
                    )
                });
            }
        }
    }

    fn follows_outage(&self, time: Time) -> bool {
        let start = time.saturating_sub(OUTAGE_MARGIN);
        find_current_or_next(&self.coverage, start)
            .is_none_or(|period| period.start > start || period.end <= time)
    }

    fn check_crash_report(
        &mut self,
        flows: &[Flow],
        connection: &Connection,
        crash: Time,
        late_read: Option<Time>,
    ) {
        // Only an application that has the connection, and outlives the crash, can report it.
        let report = match connection.node_crash == Some(crash) {
            true => connection
                .find_vehicle_end()
                .or(connection.vehicle_crash.is_none().then_some(NEVER)),
            false => connection
                .backend_close
                .map(|(time, _)| time)
                .or(
                    (connection.accepted.is_some() && connection.node_crash.is_none())
                        .then_some(NEVER),
                ),
        };
        let selections = self
            .tallies
            .select_any(Metric::UnreportedCrashCount, self.vehicle, flows);
        for mut selection in selections.filter(|_| late_read.is_some() || report == Some(NEVER)) {
            let description = late_read.map_or(
                "no error by the end of the run",
                |_| "delivered data written after the crash",
            );
            selection.add(late_read.unwrap_or(crash), 1.0, || description.to_owned());
        }
        let Some(report) = report else { return };
        for mut selection in self
            .tallies
            .select_any(Metric::CrashReportMs, self.vehicle, flows)
        {
            selection.add(crash, measure_delay(crash, report), || {
                "from the crash to the error".to_owned()
            });
        }
    }
}

/// Milliseconds from `start` to `end`, which may be [`NEVER`].
pub fn measure_delay(start: Time, end: Time) -> f64 {
    to_milliseconds(end) - to_milliseconds(start)
}
