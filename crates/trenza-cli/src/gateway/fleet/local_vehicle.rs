//! The state of a vehicle that is connected to this node, from its reports and its packets.

use super::Registration;
use super::link_activity::{LinkActivity, SILENCE_TIMEOUT_MS};
use super::table::{
    OVERDUE_REPORT_REASON, REFRESH_INTERVAL_MS, REPORT_RETENTION_MS, SILENCE_REASON,
};
use crate::status::{LinkStatus, VehicleLinkStatus, VehicleState, VehicleStatus, describe_expiry};

/// A report that is overdue by this time no longer describes the vehicle.
const REPORT_TIMEOUT_MS: i64 = 10_000;

#[derive(Default)]
pub struct LocalVehicle {
    status: VehicleStatus,
    link_activity: LinkActivity,
}

impl LocalVehicle {
    /// Returns the vehicle's status if it has changed, or is due for a refresh.
    pub(super) fn update(
        &mut self,
        now_ms: i64,
        registration: Registration,
        links: Vec<LinkStatus>,
    ) -> Option<VehicleStatus> {
        let status = &mut self.status;
        let packet_time_ms = self.link_activity.update(now_ms, links);
        status.packet_time_ms = status.packet_time_ms.max(packet_time_ms.unwrap_or(0));
        let has_new_report = registration.new_report.is_some();
        if let Some((time_ms, mut report)) = registration.new_report {
            report.sanitize_values();
            status.links = std::mem::take(&mut report.links).into();
            status.stall_count = report.stall_count;
            status.packet_time_ms = status.packet_time_ms.max(time_ms);
            (status.report, status.report_time_ms) = (Some(report.into()), Some(time_ms));
        } else if status.compute_report_delay_ms() > REPORT_RETENTION_MS {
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

        let (state, reasons) = classify_vehicle(now_ms, status, registration.has_stopped);
        let has_changed = (state, &reasons) != (status.state, &status.reasons)
            || registration.connection_count != status.connection_count;
        if !has_changed && !has_new_report && now_ms - status.update_time_ms < REFRESH_INTERVAL_MS {
            return None;
        }
        if state != status.state {
            status.state_time_ms = status.packet_time_ms;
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
}

fn classify_vehicle(
    now_ms: i64,
    status: &VehicleStatus,
    has_stopped: bool,
) -> (VehicleState, Vec<String>) {
    if has_stopped {
        return (VehicleState::Offline, vec!["shut down cleanly".into()]);
    }
    if now_ms - status.packet_time_ms > SILENCE_TIMEOUT_MS {
        return (VehicleState::Stalled, vec![SILENCE_REASON.into()]);
    }
    if status.compute_report_delay_ms() > REPORT_TIMEOUT_MS {
        return (VehicleState::Unknown, vec![OVERDUE_REPORT_REASON.into()]);
    }
    let report = status.report.as_deref();
    let mut reasons = Vec::from_iter(report.and_then(|report| report.feed.error.clone()));
    let working_links = status.links.iter().filter(|link| link.is_working());
    let list_names = || Vec::from_iter(working_links.clone().map(|link| &*link.name)).join(", ");
    let has_link = working_links.clone().next().is_some();
    if let Some(report) = report.filter(|report| report.feed.late && reasons.is_empty()) {
        reasons.push(match (report.feed.late_in_backend, has_link) {
            (_, false) => "the gateway's answers do not reach it".into(),
            (true, _) => "the links deliver, but the connector or service does not confirm".into(),
            (false, _) => format!("the feed is delayed on {}", list_names()),
        });
    }
    let is_late = !reasons.is_empty();
    if has_link && working_links.clone().all(|link| link.backup) {
        reasons.push(format!("only the backup works: {}", list_names()));
    }
    let links = status.links.iter().filter(|link| !link.optional);
    reasons
        .extend(links.filter_map(|link| Some(format!("{}: {}", link.name, link.reason.as_ref()?))));
    if let Some(report) = report.filter(|report| report.certificate_expires_soon) {
        let expiry = describe_expiry(report.certificate_expires_in_s);
        reasons.push(format!("its certificate {expiry}"));
    }
    match (is_late, reasons.is_empty()) {
        (true, _) => (VehicleState::Late, reasons),
        (false, false) => (VehicleState::Degraded, reasons),
        (false, true) => (VehicleState::Healthy, reasons),
    }
}
