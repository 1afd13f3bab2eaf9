//! The state of a vehicle that is connected to this node, from its reports and its packets.

use std::sync::Arc;

use trenza_wire::control::ServiceState;
use trenza_wire::status::{
    LinkStatus, MAX_TIME_MS, Resumption, VehicleLinkStatus, VehicleReport, VehicleState,
    VehicleStatus,
};

use super::Registration;
use super::clock_offset::ClockOffset;
use super::link_activity::{LinkActivity, SILENCE_TIMEOUT_MS};
use super::restart_stall::{add_restart_stall, find_interruption};
use super::table::{
    OVERDUE_REPORT_REASON, REFRESH_INTERVAL_MS, REPORT_RETENTION_MS, SILENCE_REASON,
};
use crate::status::describe_expiry;

/// A report that is overdue by this time no longer describes the vehicle.
const REPORT_TIMEOUT_MS: i64 = 10_000;
/// An agent sends a heartbeat each second while its feed is timely.
const HEARTBEAT_TIMEOUT_MS: i64 = 3500;
/// The cause that a report gives for a late feed is not shown after its successor is this overdue.
const CAUSE_TIMEOUT_MS: i64 = 2000;

/// An agent notices a delay before it has sent this many messages, so its clock has stood still.
const MAX_DELAYED_COUNT: u32 = 5;

/// The circumstances of one sample of all vehicles.
#[derive(Clone, Copy)]
pub struct SampleContext {
    pub now_ms: i64,
    /// Whether this process was paused too recently to tell a vehicle's silence from its own.
    pub has_paused: bool,
    /// Whether this node has no peers, so that it does not see the reports that others get.
    pub is_isolated: bool,
}

#[derive(Default)]
pub struct LocalVehicle {
    status: VehicleStatus,
    link_activity: LinkActivity,
    /// Whether the latest sample found a link that is not only a standby connection's.
    pub has_link: bool,
    /// To the uptime of the agent process that made the report.
    clock_offset: ClockOffset,
    /// When the agent made the latest report or heartbeat that has arrived.
    evidence_time_ms: i64,
    /// How many messages in a row have seemed delayed although they call the feed timely.
    delayed_count: u32,
    /// The row of the agent's previous process, until the first report of the new one has a time.
    previous_row: Option<Arc<VehicleStatus>>,
}

impl LocalVehicle {
    /// Returns the vehicle's status if it has changed, or is due for a refresh.
    pub(super) fn update(
        &mut self,
        context: SampleContext,
        registration: Registration,
        links: Vec<LinkStatus>,
    ) -> Option<VehicleStatus> {
        let now_ms = context.now_ms;
        let has_new_report = registration.new_report.is_some();
        if let Some((arrival_ms, report)) = registration.new_report {
            self.record_report(arrival_ms, report);
        }
        if let Some((arrival_ms, instance, uptime_ms)) = registration.new_heartbeat
            && (self.status.report.as_ref()).is_some_and(|report| report.instance == instance)
        {
            self.record_evidence(arrival_ms, uptime_ms, true);
        }
        let status = &mut self.status;
        let packet_time_ms = self.link_activity.update(now_ms, links);
        let had_link = std::mem::replace(&mut self.has_link, packet_time_ms.is_some());
        status.packet_time_ms = status.packet_time_ms.max(packet_time_ms.unwrap_or(0));
        // An agent that sends no reports has replaced this one only if it has connected since.
        let is_replaced = Some(registration.connect_time_ms) > status.report_time_ms;
        if (is_replaced || context.is_isolated)
            && status.compute_report_delay_ms() > REPORT_RETENTION_MS
        {
            (status.report, status.report_time_ms) = (None, None);
        }
        // Without a link, the vehicle has moved, or has only its standby connection here.
        let has_stopped_here = registration.has_stopped && status.packet_time_ms > 0;
        if packet_time_ms.is_none() && !has_new_report && !has_stopped_here {
            return None;
        }
        if status.report.is_none() && packet_time_ms.is_some() {
            status.links = self.link_activity.describe_links().into();
        }

        status.evidence_time_ms = status.report.as_ref().map(|_| self.evidence_time_ms);
        status.feed_time_ms = find_feed_time(now_ms, status, self.evidence_time_ms);
        let (state, reasons) = classify_vehicle(context, status, registration.has_stopped);
        let has_changed = (state, &reasons) != (status.state, &status.reasons)
            || registration.connection_count != status.connection_count
            || !had_link;
        if !has_changed && !has_new_report && now_ms - status.update_time_ms < REFRESH_INTERVAL_MS {
            return None;
        }
        if state != status.state {
            let late_time_ms = status
                .find_stall_start()
                .filter(|_| state == VehicleState::Late);
            status.state_time_ms = late_time_ms.unwrap_or(status.packet_time_ms);
            let is_stall = state == VehicleState::Stalled;
            status.stall_count = status.stall_count.saturating_add(is_stall.into());
        }
        let sum_rates = |get_rate: fn(&VehicleLinkStatus) -> u32| {
            status.links.iter().map(get_rate).map(u64::from).sum()
        };
        *status = VehicleStatus {
            name: registration.limits.vehicle.name.clone(),
            state,
            reasons,
            connection_count: registration.connection_count,
            receive_bits_per_s: sum_rates(|link| link.receive_bits_per_s),
            send_bits_per_s: sum_rates(|link| link.send_bits_per_s),
            update_time_ms: now_ms,
            ..std::mem::take(status)
        };
        Some(status.clone())
    }

    /// Takes the agent's clock from the table's row, if another node has had a later report than this
    /// one. The transit of `report` would otherwise be unknown, or taken for a drift of the clocks.
    pub fn prepare_report(
        &mut self,
        report: &VehicleReport,
        get_row: impl FnOnce() -> Option<Arc<VehicleStatus>>,
    ) {
        let is_same_process = |other: &Arc<VehicleReport>| other.instance == report.instance;
        let previous = self.status.report.clone().filter(is_same_process);
        if previous.is_none() {
            (self.clock_offset, self.evidence_time_ms, self.delayed_count) = Default::default();
        }
        let Some(row) = get_row() else { return };
        let Some(known) = row.report.clone().filter(is_same_process) else {
            self.previous_row = Some(row);
            return;
        };
        self.status.interruption_time_ms = row.interruption_time_ms;
        if previous.is_none_or(|previous| previous.sequence < known.sequence)
            && let Some(time_ms) = row.report_time_ms
        {
            self.record_evidence(time_ms, known.uptime_ms, false);
        }
    }

    fn record_report(&mut self, arrival_ms: i64, mut report: Box<VehicleReport>) {
        report.sanitize_values();
        let time_ms = self.record_evidence(arrival_ms, report.uptime_ms, !report.feed.late);
        let status = &mut self.status;
        if let Some(row) = self.previous_row.take() {
            let restart_time_ms = time_ms - report.uptime_ms.cast_signed();
            // A row is refreshed rarely while its feed is timely, and then lacks the last heartbeats.
            let has_heartbeats =
                status.evidence_time_ms >= row.evidence_time_ms.max(row.report_time_ms);
            status.interruption_time_ms = match has_heartbeats {
                true => find_interruption(status, restart_time_ms),
                false if row.is_timely() => None,
                false => find_interruption(&row, restart_time_ms),
            };
        }
        if let Some(start_ms) = status.interruption_time_ms {
            add_restart_stall(&mut report, time_ms, start_ms);
        }
        status.links = std::mem::take(&mut report.links).into();
        status.stall_count = report.stall_count;
        status.packet_time_ms = status.packet_time_ms.max(arrival_ms);
        (status.report, status.report_time_ms) = (Some(report.into()), Some(time_ms));
    }

    /// Returns when the agent made a message, on this node's clock.
    fn record_evidence(&mut self, arrival_ms: i64, uptime_ms: u64, is_timely: bool) -> i64 {
        if self.delayed_count >= MAX_DELAYED_COUNT {
            self.clock_offset = ClockOffset::default();
        }
        let uptime_ms = uptime_ms.min(MAX_TIME_MS).cast_signed();
        let time_ms = uptime_ms + self.clock_offset.record_message(arrival_ms, uptime_ms);
        let is_delayed = is_timely && arrival_ms - time_ms > HEARTBEAT_TIMEOUT_MS / 2;
        self.delayed_count = if is_delayed {
            self.delayed_count + 1
        } else {
            0
        };
        self.evidence_time_ms = self.evidence_time_ms.max(time_ms);
        time_ms
    }
}

/// The time from which the age of a late feed counts. A feed is also late if its heartbeats have stopped.
fn find_feed_time(now_ms: i64, status: &VehicleStatus, evidence_time_ms: i64) -> Option<i64> {
    let report = status.report.as_ref()?;
    let age_ms = report.feed.age_ms?.cast_signed();
    if report.feed.late {
        let is_interrupted = report.feed.resumption == Resumption::Pending;
        let interruption_time_ms = status.interruption_time_ms.filter(|_| is_interrupted);
        return interruption_time_ms.or(Some(status.report_time_ms? - age_ms));
    }
    let is_overdue = now_ms - evidence_time_ms > HEARTBEAT_TIMEOUT_MS;
    is_overdue.then_some(evidence_time_ms)
}

/// Why the feed of a vehicle whose report says so is late.
fn describe_delay(status: &VehicleStatus, report: &VehicleReport) -> String {
    let working_links = status.links.iter().filter(|link| link.is_working());
    let feed_links = working_links.clone().filter(|link| !link.bars_feed);
    let names = Vec::from_iter(feed_links.map(|link| &*link.name));
    if working_links.count() == 0 {
        "the gateway's answers do not reach it".into()
    } else if names.is_empty() {
        "no link that may carry the feed works".into()
    } else if report.feed.service_state == Some(ServiceState::Blocked) {
        "the links deliver, but the service does not read".into()
    } else if report.feed.late_in_backend {
        "the links deliver, but the connector or service does not confirm".into()
    } else if report.feed.has_unknown_cause {
        "the feed is delayed".into()
    } else {
        format!("the feed is delayed on {}", names.join(", "))
    }
}

fn classify_vehicle(
    context: SampleContext,
    status: &VehicleStatus,
    has_stopped: bool,
) -> (VehicleState, Vec<String>) {
    if has_stopped {
        return (VehicleState::Offline, vec!["shut down cleanly".into()]);
    }
    let is_silent = context.now_ms - status.packet_time_ms > SILENCE_TIMEOUT_MS;
    let report = status.report.as_deref();
    let is_late = report.is_some_and(|report| report.feed.late);
    let lacks_heartbeat = status.feed_time_ms.is_some() && !is_late;
    if context.has_paused && (is_silent || lacks_heartbeat) && status.state != VehicleState::Stalled
    {
        return (
            VehicleState::Unknown,
            vec!["its node has been paused".into()],
        );
    }
    if is_silent {
        return (VehicleState::Stalled, vec![SILENCE_REASON.into()]);
    }
    let report_delay_ms = status.compute_report_delay_ms();
    if lacks_heartbeat || (is_late && report_delay_ms > CAUSE_TIMEOUT_MS) {
        let reason = "packets arrive, but no recent confirmation of its feed";
        return (VehicleState::Late, vec![reason.into()]);
    }
    if report_delay_ms > REPORT_TIMEOUT_MS {
        return (VehicleState::Unknown, vec![OVERDUE_REPORT_REASON.into()]);
    }
    let mut reasons = Vec::from_iter(report.and_then(|report| report.feed.error.clone()));
    let working_links = status.links.iter().filter(|link| link.is_working());
    let list_names = || Vec::from_iter(working_links.clone().map(|link| &*link.name)).join(", ");
    let has_link = working_links.clone().next().is_some();
    if let Some(report) = report.filter(|_| is_late && reasons.is_empty()) {
        reasons.push(describe_delay(status, report));
    }
    let is_failing = !reasons.is_empty();
    if has_link && working_links.clone().all(|link| link.backup) {
        reasons.push(format!("only the backup works: {}", list_names()));
    }
    reasons.extend(report.iter().flat_map(|report| &report.warnings).cloned());
    let links = status.links.iter().filter(|link| !link.optional);
    reasons
        .extend(links.filter_map(|link| Some(format!("{}: {}", link.name, link.reason.as_ref()?))));
    if let Some(report) = report.filter(|report| report.certificate_expires_soon) {
        let expiry = describe_expiry(report.certificate_expires_in_s);
        reasons.push(format!("its certificate {expiry}"));
    }
    match (is_failing, reasons.is_empty()) {
        (true, _) => (VehicleState::Late, reasons),
        (false, false) => (VehicleState::Degraded, reasons),
        (false, true) => (VehicleState::Healthy, reasons),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(uptime_ms: u64) -> VehicleReport {
        let mut report = VehicleReport {
            uptime_ms,
            ..VehicleReport::default()
        };
        report.feed.age_ms = Some(100);
        report
    }

    fn is_feed_late(report: VehicleReport, row: Option<VehicleStatus>, now_ms: i64) -> bool {
        let mut vehicle = LocalVehicle::default();
        vehicle.prepare_report(&report, || row.map(Arc::new));
        vehicle.record_report(109_000, report.into());
        find_feed_time(now_ms, &vehicle.status, vehicle.evidence_time_ms).is_some()
    }

    #[test]
    fn another_nodes_row_dates_an_interruption_only_if_it_shows_a_fault() {
        for (state, expected) in [
            (VehicleState::Healthy, None),
            (VehicleState::Stalled, Some(100_000)),
        ] {
            let row = VehicleStatus {
                state,
                report: Some(create_report(60_000).into()),
                report_time_ms: Some(100_000),
                ..VehicleStatus::default()
            };
            let (mut vehicle, mut report) = (LocalVehicle::default(), create_report(100));
            report.instance = 1;
            vehicle.prepare_report(&report, || Some(row.into()));
            vehicle.record_report(105_000, report.into());
            assert_eq!(vehicle.status.interruption_time_ms, expected);
        }
    }

    #[test]
    fn the_first_report_to_a_node_is_dated_by_that_to_another() {
        let row = VehicleStatus {
            report: Some(create_report(0).into()),
            report_time_ms: Some(100_000),
            ..VehicleStatus::default()
        };
        for (uptime_ms, expected) in [(2000, true), (8900, false)] {
            let report = create_report(uptime_ms);
            assert_eq!(is_feed_late(report, Some(row.clone()), 109_000), expected);
        }
    }

    #[test]
    fn a_report_that_returns_to_a_node_is_dated_by_those_to_another() {
        let mut vehicle = LocalVehicle::default();
        vehicle.record_report(100_000, create_report(0).into());
        let mut known = create_report(60_000);
        known.sequence = 1;
        let row = VehicleStatus {
            report: Some(known.into()),
            report_time_ms: Some(160_000),
            ..VehicleStatus::default()
        };
        let report = create_report(61_000);
        vehicle.prepare_report(&report, || Some(row.into()));
        vehicle.record_report(166_000, report.into());
        assert!(find_feed_time(166_000, &vehicle.status, vehicle.evidence_time_ms).is_some());
    }

    #[test]
    fn a_feed_without_heartbeats_is_late() {
        assert!(is_feed_late(create_report(0), None, 114_000));
    }
}
