//! The newest status of each vehicle, whichever node wrote it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use trenza_wire::control::ServiceState;
use trenza_wire::status::{NodeStatus, VehicleState, VehicleStatus};

/// A node writes each of its vehicles' status at least this often. Reports come slightly sooner.
pub const REFRESH_INTERVAL_MS: i64 = 6000;
pub const SILENCE_REASON: &str = "silent: no coverage on any link, or no power";
pub const OVERDUE_REPORT_REASON: &str = "packets arrive, but its report is overdue";
pub const DEPARTURE_REASON: &str = "it has left its node, and no other node has reported it";
/// If packets arrive this long after a report was due, the agent sends no reports to this node.
pub const REPORT_RETENTION_MS: i64 = 120_000;
/// A status of this age has missed its refresh, so its node no longer has the vehicle or is absent.
const STALE_AGE_MS: i64 = REFRESH_INTERVAL_MS + 4000;
/// The transit to a peer and back makes a status seem newer, by less than this.
const MAX_TRANSIT_MS: i64 = 1000;
/// How long a vehicle that never returns stays listed. It covers a billing month.
const RETENTION_MS: i64 = 40 * 24 * 3600 * 1000;

/// When an operator has removed each vehicle, by its name.
pub type ForgottenVehicles = BTreeMap<String, i64>;

#[derive(Default)]
pub struct Table {
    /// Each status with the `version` that stored it.
    rows: HashMap<String, (u64, Arc<VehicleStatus>)>,
    /// The same statuses by node and version, so that a poll costs only what it returns.
    changes: BTreeMap<(u16, u64), Arc<VehicleStatus>>,
    version: u64,
    needs_save: bool,
    /// An own status up to this time is that of an earlier process, which may have written later ones.
    restore_time_ms: i64,
    /// No vehicle here has a row.
    forgotten: ForgottenVehicles,
    /// It rises with each change of `forgotten`.
    forgotten_version: u64,
}

impl Table {
    /// A table with saved `vehicles` and `forgotten` ones. If the clock has gone back, so do their times.
    pub fn restore(
        now_ms: i64,
        vehicles: Vec<VehicleStatus>,
        forgotten: ForgottenVehicles,
    ) -> Self {
        let times_ms = vehicles.iter().map(|vehicle| vehicle.update_time_ms);
        let latest_ms = times_ms.chain(forgotten.values().copied()).max();
        let offset_ms = now_ms.saturating_sub(latest_ms.unwrap_or(0)).min(0);
        let mut table = Self {
            restore_time_ms: now_ms,
            ..Self::default()
        };
        table.merge_vehicles(vehicles, offset_ms);
        table.merge_forgotten(forgotten, offset_ms);
        table
    }

    /// Like `merge_vehicles`, for a peer's answer to the node `own_id`. A copy of a status that this node has
    /// written is no change: it would go to every peer again, once for each peer that returns it.
    pub fn merge_answer(&mut self, own_id: u16, mut vehicles: Vec<VehicleStatus>, offset_ms: i64) {
        vehicles.retain(|copy| {
            let is_original = |(_, own): &(u64, Arc<VehicleStatus>)| {
                let time_ms = copy.update_time_ms.saturating_add(offset_ms);
                let is_lost =
                    own.update_time_ms <= self.restore_time_ms && has_other_input(copy, own);
                own.node_id == own_id
                    && !is_lost
                    && time_ms.saturating_sub(own.update_time_ms) < MAX_TRANSIT_MS
            };
            copy.node_id != own_id || !self.rows.get(&copy.name).is_some_and(is_original)
        });
        self.merge_vehicles(vehicles, offset_ms);
    }

    /// Merges `vehicles`, whose times are `offset_ms` behind this node's clock.
    pub fn merge_vehicles(&mut self, vehicles: Vec<VehicleStatus>, offset_ms: i64) {
        for mut status in vehicles {
            shift_times(&mut status, offset_ms);
            self.merge_status(status);
        }
    }

    /// Stores `status` unless the table has a newer one, and returns whether it did.
    pub fn merge_status(&mut self, mut status: VehicleStatus) -> bool {
        let old = self.rows.get(&status.name).map(|(_, old)| old);
        let is_forgotten = self.forgotten.get(&status.name) >= Some(&status.packet_time_ms);
        if is_forgotten || old.is_some_and(|old| !is_newer(&status, old)) {
            return false;
        }
        // The vehicle has returned, and no later error of a clock may hide it again.
        if self.forgotten.remove(&status.name).is_some() {
            self.forgotten_version += 1;
        }
        if let Some(old) = old {
            status = inherit_report(status, old);
            let is_continued = status.update_time_ms - old.update_time_ms <= STALE_AGE_MS;
            if status.state == old.state && status.state.is_current() && is_continued {
                status.state_time_ms = status.state_time_ms.min(old.state_time_ms);
            }
        }
        self.needs_save |= old.is_none_or(|old| {
            (old.state != status.state && !(old.state.is_current() && status.state.is_current()))
                || old.report.is_some() != status.report.is_some()
        });
        self.version += 1;
        let status = Arc::new(status);
        (self.changes).insert((status.node_id, self.version), Arc::clone(&status));
        if let Some((version, old)) = self
            .rows
            .insert(status.name.clone(), (self.version, status))
        {
            self.changes.remove(&(old.node_id, version));
        }
        true
    }

    /// Records that the vehicle has had no link to `node_id` since `time_ms`, unless another node has it.
    pub fn record_departure(&mut self, name: &str, node_id: u16, time_ms: i64) {
        let row = self.rows.get(name).map(|(_, status)| status);
        if let Some(old) = row.filter(|old| old.node_id == node_id && old.state.is_current()) {
            self.merge_status(VehicleStatus {
                state: VehicleState::Unknown,
                reasons: vec![DEPARTURE_REASON.into()],
                connection_count: 0,
                state_time_ms: time_ms,
                update_time_ms: time_ms.max(old.update_time_ms),
                ..VehicleStatus::clone(old)
            });
        }
    }

    /// Removes the rows that `forgotten` covers, whose times are `offset_ms` behind this node's clock.
    pub fn merge_forgotten(&mut self, forgotten: ForgottenVehicles, offset_ms: i64) {
        for (name, time_ms) in forgotten {
            let time_ms = time_ms.saturating_add(offset_ms);
            // A copy that a peer returns is no change.
            if self.forgotten.get(&name) > Some(&time_ms.saturating_sub(MAX_TRANSIT_MS)) {
                continue;
            }
            if (self.rows.get(&name)).is_some_and(|(_, row)| row.packet_time_ms > time_ms) {
                continue;
            }
            if let Some((version, row)) = self.rows.remove(&name) {
                self.changes.remove(&(row.node_id, version));
            }
            self.forgotten.insert(name, time_ms);
            self.forgotten_version += 1;
            self.needs_save = true;
        }
    }

    /// All forgotten vehicles, if they have changed since `version`, which this advances.
    pub fn list_forgotten(&self, version: &mut u64) -> Option<ForgottenVehicles> {
        (std::mem::replace(version, self.forgotten_version) != self.forgotten_version)
            .then(|| self.forgotten.clone())
    }

    pub fn get_status(&self, name: &str) -> Option<Arc<VehicleStatus>> {
        Some(Arc::clone(&self.rows.get(name)?.1))
    }

    pub fn list_vehicles(&self) -> Vec<Arc<VehicleStatus>> {
        Vec::from_iter(self.rows.values().map(|(_, status)| Arc::clone(status)))
    }

    /// What `node_id` has written since `version`, which this advances.
    pub fn list_changes(&self, node_id: u16, version: &mut u64) -> Vec<Arc<VehicleStatus>> {
        let first = std::mem::replace(version, self.version) + 1;
        let changes = self.changes.range((node_id, first)..=(node_id, u64::MAX));
        changes.map(|(_, status)| Arc::clone(status)).collect()
    }

    /// What the nodes other than `excluded_ids` have written.
    pub fn list_relayed(&self, excluded_ids: &BTreeSet<u16>) -> Vec<Arc<VehicleStatus>> {
        let statuses = self.changes.values();
        statuses
            .filter(|status| !excluded_ids.contains(&status.node_id))
            .cloned()
            .collect()
    }

    pub fn take_needs_save(&mut self) -> bool {
        std::mem::take(&mut self.needs_save)
    }

    pub fn remove_expired(&mut self, now_ms: i64) {
        let is_retained = |status: &VehicleStatus| now_ms - status.packet_time_ms < RETENTION_MS;
        self.rows.retain(|_, (_, status)| is_retained(status));
        self.changes.retain(|_, status| is_retained(status));
        (self.forgotten).retain(|_, time_ms| now_ms.saturating_sub(*time_ms) < RETENTION_MS);
    }
}

/// Converts the times of `status` to a clock that is `offset_ms` ahead.
pub fn shift_times(status: &mut VehicleStatus, offset_ms: i64) {
    let times = [
        &mut status.state_time_ms,
        &mut status.packet_time_ms,
        &mut status.update_time_ms,
    ];
    let optional_times = [
        &mut status.report_time_ms,
        &mut status.feed_time_ms,
        &mut status.evidence_time_ms,
        &mut status.interruption_time_ms,
    ];
    for time_ms in times
        .into_iter()
        .chain(optional_times.into_iter().flatten())
    {
        *time_ms = time_ms.saturating_add(offset_ms);
    }
}

/// Whether `copy` has a report or a stop that `own` lacks. Their times cannot show that within [`MAX_TRANSIT_MS`].
fn has_other_input(copy: &VehicleStatus, own: &VehicleStatus) -> bool {
    let get_report_id = |status: &VehicleStatus| {
        (status.report.as_ref()).map(|each| (each.instance, each.sequence))
    };
    get_report_id(copy) != get_report_id(own)
        || (copy.state == VehicleState::Offline && own.state != VehicleState::Offline)
}

/// A vehicle reports to one node at a time, but may have connections to several.
fn is_newer(new: &VehicleStatus, old: &VehicleStatus) -> bool {
    let lead_ms = new.packet_time_ms - old.packet_time_ms;
    let is_same_node = new.node_id == old.node_id;
    // A node that was paused or cut off may get a report after its successor has reached another.
    if let Some((new, old)) = new.report.as_ref().zip(old.report.as_ref())
        && new.instance == old.instance
        && (new.sequence != old.sequence || !is_same_node)
    {
        return (new.sequence, lead_ms) > (old.sequence, 0);
    }
    match (new.report_time_ms, old.report_time_ms) {
        _ if is_same_node => new.update_time_ms >= old.update_time_ms,
        (Some(new_time_ms), Some(old_time_ms)) => new_time_ms > old_time_ms,
        (Some(_), None) => lead_ms > -STALE_AGE_MS,
        (None, Some(_)) => lead_ms > STALE_AGE_MS,
        (None, None) => lead_ms > 0,
    }
}

/// A slow link may delay the first report to a new node. Until it arrives, the vehicle keeps the
/// report of `old`, and is not taken for a healthy one whose agent sends no reports.
fn inherit_report(new: VehicleStatus, old: &VehicleStatus) -> VehicleStatus {
    let delay_ms = old.compute_report_delay_ms() + new.packet_time_ms - old.packet_time_ms;
    if new.report.is_some() || old.report.is_none() || delay_ms > REPORT_RETENTION_MS {
        return new;
    }
    let (state, reasons) = match new.state.is_current() {
        true => (VehicleState::Unknown, vec![OVERDUE_REPORT_REASON.into()]),
        false => (new.state, new.reasons),
    };
    VehicleStatus {
        state,
        reasons,
        stall_count: old.stall_count,
        links: Arc::clone(&old.links),
        report: old.report.clone(),
        report_time_ms: old.report_time_ms,
        // A timely row lacks the latest heartbeats.
        evidence_time_ms: (old.is_timely().then_some(new.packet_time_ms)).or(old.evidence_time_ms),
        interruption_time_ms: old.interruption_time_ms,
        ..new
    }
}

/// What one node knows of its cluster.
pub struct ClusterView {
    node_id: u16,
    answering_ids: BTreeSet<u16>,
    /// Whether every node answers.
    is_complete: bool,
    /// Whether this node has no peers.
    is_isolated: bool,
}

impl ClusterView {
    pub fn new(node_id: u16, nodes: &[NodeStatus], is_isolated: bool) -> Self {
        let answering = nodes.iter().filter(|node| node.answering);
        Self {
            node_id,
            answering_ids: answering.filter_map(|node| node.node_id).collect(),
            is_complete: nodes.iter().all(|node| node.answering),
            is_isolated,
        }
    }
}

/// What `stored` means at `now_ms`.
pub fn compute_current_status(
    now_ms: i64,
    stored: &VehicleStatus,
    view: &ClusterView,
) -> VehicleStatus {
    let mut status = stored.clone();
    let has_node = view.answering_ids.contains(&status.node_id);
    let counting_id = has_node
        .then_some(status.node_id)
        .or(view.answering_ids.first().copied());
    status.is_counted = counting_id == Some(view.node_id);

    let is_final = matches!(status.state, VehicleState::Stalled | VehicleState::Offline);
    let is_stale = now_ms - status.update_time_ms > STALE_AGE_MS;
    if !is_final && (is_stale || !has_node) {
        let has_other_gateway = (status.report.as_ref()).is_some_and(|r| r.gateways.len() > 1);
        let (state, reason) = if view.is_isolated && has_other_gateway {
            status.is_counted = false;
            (VehicleState::Unknown, DEPARTURE_REASON)
        } else if is_stale && view.is_complete {
            (VehicleState::Stalled, SILENCE_REASON)
        } else {
            (
                VehicleState::Unknown,
                "silent, or on a node that does not answer",
            )
        };
        (status.state, status.reasons) = (state, vec![reason.into()]);
        (status.state_time_ms, status.connection_count) = (status.packet_time_ms, 0);
    }
    let feed_time_ms = status.feed_time_ms.filter(|_| status.state.is_current());
    if let Some((report, time_ms)) = status.report.as_mut().zip(feed_time_ms) {
        let feed = &mut Arc::make_mut(report).feed;
        feed.age_ms = u64::try_from(now_ms.saturating_sub(time_ms))
            .ok()
            .or(feed.age_ms);
        feed.late = true;
    }
    // A report that says nothing about the service makes no claim about it.
    if let Some(report) = &mut status.report
        && report.feed.age_ms.is_some()
        && report.feed.service_state.is_none()
    {
        Arc::make_mut(report).feed.service_state = Some(ServiceState::Unverified);
    }
    if !status.state.is_current() {
        (status.receive_bits_per_s, status.send_bits_per_s) = (0, 0);
    }
    let idle_ms = (status.report.as_ref()).and_then(|report| report.feed.idle_ms);
    status.source_silence_s = (idle_ms.zip(status.report_time_ms))
        .filter(|_| status.state.is_current())
        .map(|(idle_ms, time_ms)| {
            idle_ms.saturating_add_signed(now_ms.saturating_sub(time_ms)) / 1000
        });
    status.state_duration_s = u64::try_from(now_ms - status.state_time_ms).unwrap_or(0) / 1000;
    status
}

#[cfg(test)]
mod tests {
    use VehicleState::{Healthy, Late, Offline, Stalled, Unknown};

    use super::*;

    fn create_status(
        node_id: u16,
        state: VehicleState,
        report_s: Option<i64>,
        packet_s: i64,
    ) -> VehicleStatus {
        VehicleStatus {
            node_id,
            state,
            report_time_ms: report_s.map(|seconds| seconds * 1000),
            packet_time_ms: packet_s * 1000,
            update_time_ms: 100_000,
            ..VehicleStatus::default()
        }
    }

    fn restore_table(now_ms: i64, vehicles: Vec<VehicleStatus>) -> Table {
        Table::restore(now_ms, vehicles, ForgottenVehicles::new())
    }

    #[test]
    fn a_forgotten_vehicle_that_returns_stays_listed_after_a_start_with_a_slow_clock() {
        let forgotten = ForgottenVehicles::from([(String::new(), 50_000)]);
        let status = create_status(1, Healthy, None, 99);
        // Release 0.5 kept the entry after the return.
        let table = Table::restore(10_000, vec![status], forgotten.clone());
        assert_eq!((table.rows.len(), table.forgotten.len()), (1, 0));

        let mut table = Table::restore(10_000, Vec::new(), forgotten);
        assert!(!table.merge_status(create_status(1, Healthy, None, 9)));
        assert!(table.merge_status(create_status(1, Healthy, None, 11)));
        assert!(table.forgotten.is_empty());
    }

    fn create_node((node_id, answering): (u16, bool)) -> NodeStatus {
        NodeStatus {
            node_id: Some(node_id),
            answering,
            ..NodeStatus::default()
        }
    }

    #[test]
    fn a_peer_returns_only_the_own_statuses_that_a_crash_has_lost() {
        let status = create_status(1, Stalled, None, 100);
        let (mut table, mut version) = (Table::default(), 0);
        for (offset_ms, expected_count) in [(0, 1), (40, 0), (30_000, 1)] {
            table.merge_answer(1, vec![status.clone()], offset_ms);
            assert_eq!(table.list_changes(1, &mut version).len(), expected_count);
        }
    }

    #[test]
    fn a_stop_just_after_the_last_save_returns_from_a_peer() {
        let saved = create_status(1, Healthy, None, 100);
        let mut table = restore_table(105_000, vec![saved.clone()]);
        table.record_departure("", 1, 100_000);
        let mut version = table.version;
        for (state, offset_ms, expected_count) in [
            (Healthy, 40, 0),
            (VehicleState::Offline, 500, 1),
            (VehicleState::Offline, 540, 0),
        ] {
            let copy = VehicleStatus {
                state,
                ..saved.clone()
            };
            table.merge_answer(1, vec![copy], offset_ms);
            assert_eq!(table.list_changes(1, &mut version).len(), expected_count);
        }
        assert_eq!(table.get_status("").unwrap().state, VehicleState::Offline);
    }

    #[test]
    fn each_status_is_either_a_change_of_its_node_or_relayed() {
        let (mut table, mut version) = (Table::default(), 0);
        let list_names = |statuses: Vec<Arc<VehicleStatus>>| {
            String::from_iter(statuses.iter().map(|status| status.name.as_str()))
        };
        for (name, node_id, time_s, changes, relayed) in [
            ("a", 1, 1, "a", ""),
            ("b", 3, 2, "", "b"),
            ("a", 2, 3, "", "b"),
            ("b", 1, 4, "b", ""),
        ] {
            table.merge_status(VehicleStatus {
                name: name.into(),
                ..create_status(node_id, Healthy, Some(time_s), time_s)
            });
            assert_eq!(list_names(table.list_changes(1, &mut version)), changes);
            assert_eq!(list_names(table.list_relayed(&[1, 2].into())), relayed);
        }
        assert_eq!(list_names(table.list_changes(1, &mut 0)), "b");
        table.remove_expired(RETENTION_MS + 3500);
        assert_eq!(list_names(table.list_relayed(&[].into())), "b");
    }

    #[test]
    fn the_lowest_answering_node_counts_the_vehicles_of_absent_ones() {
        let nodes = [(1, true), (2, true), (3, false)].map(create_node);
        for (owner_id, stored, expected, counting_id) in [
            (2, Healthy, Healthy, 2),
            (3, Healthy, Unknown, 1),
            (4, Stalled, Stalled, 1),
        ] {
            for node_id in [1, 2] {
                let view = ClusterView::new(node_id, &nodes, false);
                let status = create_status(owner_id, stored, None, 100);
                let status = compute_current_status(104_000, &status, &view);
                assert_eq!(
                    (status.state, status.is_counted),
                    (expected, node_id == counting_id)
                );
            }
        }
    }

    #[test]
    fn a_change_of_node_does_not_restart_the_duration_of_a_state() {
        let vehicles = [(1, 50), (2, 99)].map(|(node_id, time_s)| VehicleStatus {
            state_time_ms: time_s * 1000,
            ..create_status(node_id, Late, Some(time_s), time_s)
        });
        let status = &restore_table(100_000, vehicles.into()).list_vehicles()[0];
        assert_eq!((status.node_id, status.state_time_ms), (2, 50_000));
    }

    #[test]
    fn the_same_node_wins_in_either_order_of_arrival() {
        for (loser, winner) in [
            // The vehicle moved, with and without reports.
            ((Stalled, Some(50), 52), (Healthy, Some(55), 55)),
            ((Stalled, None, 52), (Healthy, None, 55)),
            // A connection stayed on, or went to, a node that gets no reports.
            ((Healthy, Some(50), 100), (Healthy, Some(95), 95)),
            ((Healthy, None, 100), (Healthy, Some(10), 95)),
            // The agent was replaced with one that sends no reports.
            ((Offline, Some(50), 50), (Healthy, None, 100)),
        ] {
            let loser = create_status(1, loser.0, loser.1, loser.2);
            let winner = create_status(2, winner.0, winner.1, winner.2);
            for order in [[&loser, &winner], [&winner, &loser]] {
                let table = restore_table(100_000, order.map(Clone::clone).into());
                assert_eq!(table.list_vehicles()[0].node_id, 2, "{order:?}");
            }
        }
    }

    #[test]
    fn a_delayed_report_does_not_replace_its_successor() {
        let vehicles = [(2, Offline, 50), (1, Healthy, 60)].map(|(sequence, state, time_s)| {
            let report = trenza_wire::status::VehicleReport {
                sequence,
                ..Default::default()
            };
            VehicleStatus {
                report: Some(report.into()),
                ..create_status(sequence as u16, state, Some(time_s), time_s)
            }
        });
        assert_eq!(
            restore_table(100_000, vehicles.into()).list_vehicles()[0].state,
            Offline
        );
    }

    #[test]
    fn a_late_vehicle_is_not_healthy_before_its_next_report() {
        // Node 1 has restarted, or the vehicle has moved to node 2.
        for node_id in [1, 2] {
            let late = VehicleStatus {
                report: Some(Arc::default()),
                ..create_status(1, Late, Some(50), 50)
            };
            let [mut table, mut peer_table] =
                [late.clone(), late].map(|status| restore_table(100_000, vec![status]));
            for (packet_s, expected) in [(65, Unknown), (170, Unknown), (171, Healthy)] {
                table.merge_status(create_status(node_id, Healthy, None, packet_s));
                let status = VehicleStatus::clone(&table.list_vehicles()[0]);
                assert_eq!(status.state, expected);
                assert_eq!(status.report.is_some(), expected == Unknown);
                peer_table.merge_status(status);
                assert_eq!(peer_table.list_vehicles()[0].state, expected);
            }
        }
    }

    #[test]
    fn a_node_whose_clock_is_ahead_does_not_keep_a_vehicle() {
        let mut table = Table::default();
        table.merge_vehicles(
            vec![create_status(1, Stalled, Some(3650), 3650)],
            -3_600_000,
        );
        assert!(table.merge_status(create_status(2, Healthy, Some(55), 55)));
    }

    #[test]
    fn a_status_without_a_refresh_is_never_healthy() {
        for (stored, is_complete, expected) in [
            (Healthy, true, Stalled),
            (Healthy, false, Unknown),
            (Stalled, false, Stalled),
            (Offline, true, Offline),
        ] {
            let (status, now_ms) = (create_status(1, stored, None, 100), 30 * 86_400_000);
            let mut table = restore_table(now_ms, vec![status]);
            table.remove_expired(now_ms);
            let status = &table.list_vehicles()[0];
            let nodes = [(1, true), (2, is_complete)].map(create_node);
            let view = &ClusterView::new(1, &nodes, false);
            assert_eq!(compute_current_status(105_000, status, view).state, stored);
            assert_eq!(compute_current_status(now_ms, status, view).state, expected);
        }
    }
}
