//! The time in which a flow's stall is no violation of the recovery bound.

use super::connection::Connection;
use super::flow::FlowChecker;
use crate::plan::Route;
use crate::scenario::FlowClass;
use crate::time::{
    NEVER, Period, SECOND, Time, intersect, measure, merge_periods, subtract_periods,
};

/// A stall after a peer's crash is exempt until the vehicle has had a usable link and a running node for
/// this long.
pub(super) const REPLACEMENT_TIMEOUT: Time = 30 * SECOND;
/// The time from a node's scheduled start until its process runs and a vehicle has connected to it.
const NODE_START_TIMEOUT: Time = 2 * SECOND;
/// In real time, a node may still relay data for this long after its scheduled outage starts.
const SIGNAL_MARGIN: Time = SECOND / 4;

impl FlowChecker<'_, '_, '_> {
    /// Whether a metered link counts as usable for the flow.
    pub(super) fn uses_metered_links(&self) -> bool {
        let class = self.history.flow.class();
        matches!(class, FlowClass::Monitor | FlowClass::Command)
    }

    /// Warm-up, and the time with a paused reader, a paused or partitioned node, or a crashed or
    /// abandoned peer that no new connection has replaced. A node's fault excuses a resumable stream only
    /// while no node works.
    pub(super) fn list_excluded_periods(&self) -> Vec<Period> {
        let (plan, flow) = (self.vehicle.plan, self.history.flow);
        let mut excluded = flow.reader_pauses.to_vec();
        excluded.push(0..plan.steady_period.start);
        excluded.extend(match flow.route.has_known_node() {
            true if flow.is_feed() => self.list_outages_of_feed(),
            true => self.list_outages_of_known_nodes(),
            false => self.list_outages_of_unknown_nodes(),
        });
        excluded.extend(self.list_connector_failovers());
        merge_periods(excluded.into_iter().filter(|period| !period.is_empty()))
    }

    fn list_outages_of_known_nodes(&self) -> Vec<Period> {
        let plan = self.vehicle.plan;
        let (mut excluded, mut overdue) = (Vec::new(), Vec::new());
        for replacement in self
            .list_replacements()
            .into_iter()
            .chain(self.list_abandonments())
        {
            let deadline = self.find_replacement_deadline(replacement.start);
            excluded.push(replacement.start..replacement.end.min(deadline));
            overdue.extend((deadline < replacement.end).then_some(deadline..replacement.end));
        }
        let mut connected = Vec::new();
        for connection in self.connections.values() {
            let Some(node) = connection.node else {
                continue;
            };
            let pauses = plan.list_interruptions(node).into_iter();
            excluded.extend(pauses.map(|pause| intersect(&pause, &connection.period())));
            excluded.extend(self.list_periods_of_lost_writes(connection));
            connected.push(connection.period());
        }
        // Without a connection to a known node, the flow may be using or dialing any node.
        let unaffected = merge_periods(connected.into_iter().chain(overdue));
        for (index, node) in plan.nodes.iter().enumerate() {
            let downtimes = node.downtimes.iter().map(|downtime| {
                let deadline = self.find_replacement_deadline(downtime.start);
                downtime.start..downtime.end.min(deadline)
            });
            for outage in downtimes.chain(plan.list_interruptions(index)) {
                excluded.extend(subtract_periods(outage, &unaffected));
            }
        }
        excluded
    }

    /// The time without any node, the vehicle's restart, and each node's outage until the flow has
    /// left that node, or had to.
    fn list_outages_of_unknown_nodes(&self) -> Vec<Period> {
        let plan = self.vehicle.plan;
        let mut excluded = subtract_periods(0..NEVER, &self.list_node_uptimes(0));
        for outage in &mut excluded {
            let mut downtimes = plan.nodes.iter().flat_map(|node| &node.downtimes);
            if outage.end != NEVER && downtimes.any(|downtime| downtime.end == outage.end) {
                let arrival = self.history.find_first_arrival_after(outage.end);
                outage.end = arrival.clamp(outage.end, outage.end + NODE_START_TIMEOUT);
            }
        }
        excluded.extend(self.vehicle.previous_crash.map(|crash| {
            let deadline = self.find_replacement_deadline(crash);
            crash..deadline.min(self.history.find_first_arrival_after(crash))
        }));
        for (index, node) in plan.nodes.iter().enumerate() {
            let crashes = node.downtimes.iter().map(|downtime| {
                // A flow that has delivered since the crash has no excuse after the restart.
                let latest_crash = downtime.start + self.vehicle.recording.crash_delay;
                let end = (self.history.find_first_read_after(latest_crash)).max(downtime.end);
                downtime.start..end.min(self.find_replacement_deadline(downtime.start))
            });
            for Period { start, end } in crashes.chain(plan.list_interruptions(index)) {
                excluded.push(start..end.min(self.find_failover_end(start)));
            }
        }
        excluded
    }

    /// A feed is resumable, so the outage of its node counts only without a survivor, or at the vehicle's restart.
    fn list_outages_of_feed(&self) -> Vec<Period> {
        let restart = (self.vehicle.previous_crash)
            .map(|crash| crash..self.history.find_first_arrival_after(crash));
        let excusable = merge_periods(
            self.list_periods_without_survivor()
                .into_iter()
                .chain(restart),
        );
        let outages = self.list_outages_of_known_nodes();
        let parts = (outages.iter()).flat_map(|outage| {
            excusable
                .iter()
                .map(move |period| intersect(outage, period))
        });
        parts.collect()
    }

    /// The time without a node that has run for [`NODE_START_TIMEOUT`], until the flow's next arrival. The
    /// bound covers the loss of a gateway beside a working one. `gateway_outage_ms` limits the rest.
    fn list_periods_without_survivor(&self) -> Vec<Period> {
        let plan = self.vehicle.plan;
        let uptimes = (0..plan.nodes.len())
            .flat_map(|node| subtract_periods(0..NEVER, &plan.list_node_outages(node)))
            .map(|uptime| {
                uptime.start + NODE_START_TIMEOUT * Time::from(uptime.start > 0)..uptime.end
            })
            .filter(|uptime| !uptime.is_empty());
        let mut outages = subtract_periods(0..NEVER, &merge_periods(uptimes));
        for outage in outages.iter_mut().filter(|outage| outage.end != NEVER) {
            let arrival = self.history.find_first_arrival_after(outage.start);
            outage.end = arrival
                .min(self.find_replacement_deadline(outage.start))
                .max(outage.end);
        }
        outages
    }

    /// When an outage that begins at `start` stops being an excuse. The arrival of data that was
    /// generated later shows that the flow does not depend on that node. A resumable stream has no excuse.
    fn find_failover_end(&self, start: Time) -> Time {
        let (history, flow) = (self.history, self.history.flow);
        let recording = self.vehicle.recording;
        let margin = SIGNAL_MARGIN.max(recording.crash_delay) + recording.fault_tolerance;
        let arrival = history.find_first_arrival_after(start + margin);
        match matches!(flow.route, Route::Connector(_) | Route::Tunnel(_)) {
            true => start,
            false => arrival,
        }
    }

    /// The periods from `start` in which any node is reachable.
    fn list_node_uptimes(&self, start: Time) -> Vec<Period> {
        let plan = self.vehicle.plan;
        merge_periods(
            (0..plan.nodes.len())
                .flat_map(|node| subtract_periods(start..NEVER, &plan.list_node_outages(node))),
        )
    }

    /// The periods from each crash of a peer until the flow has a new connection.
    ///
    /// Where the applications cannot tell which node carries the flow, every node's crash counts, and
    /// the first read of data that was generated after it shows the new connection.
    pub(super) fn list_replacements(&self) -> Vec<Period> {
        let (vehicle, history) = (&*self.vehicle, self.history);
        if !history.flow.route.has_known_node() {
            let active_periods = &history.flow.active_periods;
            let downtimes = vehicle.plan.nodes.iter().flat_map(|node| &node.downtimes);
            return (downtimes.map(|downtime| downtime.start))
                .filter(|crash| active_periods.iter().any(|period| period.contains(crash)))
                .chain(vehicle.previous_crash)
                .map(|crash| {
                    crash..history.find_first_read_after(crash + vehicle.recording.crash_delay)
                })
                .collect();
        }
        let crashes = self.connections.values().map(|each| each.node_crash);
        let openings = self.connections.values().map(|each| each.opened);
        (std::iter::once(vehicle.previous_crash).chain(crashes))
            .zip(openings.chain([NEVER]))
            .filter_map(|(crash, opened)| Some(crash?..opened))
            .collect()
    }

    /// The periods from each close of a connection to an unreachable node until the next connection.
    fn list_abandonments(&self) -> impl Iterator<Item = Period> {
        let openings = self.connections.values().skip(1).map(|each| each.opened);
        (self.connections.values().zip(openings.chain([NEVER])))
            .filter(|(connection, _)| connection.is_abandoned)
            .map(|(connection, opened)| connection.period().end..opened)
    }

    fn find_replacement_deadline(&self, crash: Time) -> Time {
        self.find_deadline(crash, REPLACEMENT_TIMEOUT)
    }

    /// When the time since `crash` with both a usable link and a running node adds up to `timeout`.
    pub(super) fn find_deadline(&self, crash: Time, timeout: Time) -> Time {
        let remaining = self.skip_usable_time(self.list_node_uptimes(crash), timeout);
        remaining.first().map_or(NEVER, |period| period.start)
    }

    /// The parts of `periods` in which the flow has a usable link, without their first `duration`.
    fn skip_usable_time(&self, periods: Vec<Period>, mut duration: Time) -> Vec<Period> {
        let links = self.vehicle.links.iter();
        let links = links.filter(|link| self.uses_metered_links() || !link.link.is_metered);
        let coverage = merge_periods(links.flat_map(|link| link.periods.iter().cloned()));
        let holes = subtract_periods(0..NEVER, &coverage);
        let usable = periods
            .into_iter()
            .flat_map(|period| subtract_periods(period, &holes));
        usable
            .filter_map(|period| {
                let skipped = duration.min(measure(&period));
                duration -= skipped;
                (skipped < measure(&period)).then_some(period.start + skipped..period.end)
            })
            .collect()
    }

    /// What a node wrote without a schedule is lost in its crash, and not generated again. What its
    /// replacement wrote still waits.
    fn list_periods_of_lost_writes(&self, connection: &Connection) -> Vec<Period> {
        let flow = self.history.flow;
        let is_written_by_node = flow.is_unlimited() && !flow.is_uplink();
        let Some(crash) = connection.node_crash.filter(|_| is_written_by_node) else {
            return Vec::new();
        };
        let mut inactive = subtract_periods(crash..NEVER, &flow.active_periods);
        for period in &mut inactive {
            let read = self.history.find_completion_time(&(crash..period.end));
            period.start = period.start.max(read);
        }
        inactive
    }
}
