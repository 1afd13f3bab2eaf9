//! The nodes and vehicles in a gateway's text report.

use trenza_wire::status::{NodeStatus, VehicleStatus, count_vehicles};

use super::format_table;

/// The text report lists only the worst vehicles.
const MAX_VEHICLE_ROWS: usize = 50;

pub fn format_nodes(nodes: &[NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        vec![
            node.node_id.map_or("?".into(), |id| id.to_string()),
            node.site.clone().unwrap_or("-".into()),
            node.address.clone(),
            node.data_age_s
                .map_or("-".into(), |age_s| format!("{age_s} s")),
            match &node.error {
                _ if node.answering => "answers".into(),
                Some(error) => format!("does not answer: {}", error.replace(char::is_control, " ")),
                None if node.data_age_s.is_none() => "not polled yet".into(),
                None => "does not answer".into(),
            },
        ]
    });
    format_table("NODE,SITE,ADDRESS,DATA AGE,STATE", rows)
}

pub fn format_vehicles(vehicles: &[VehicleStatus]) -> String {
    let counts = count_vehicles(vehicles.iter()).map(|(state, count)| format!("{count} {state}"));
    let mut summary = format!("Vehicles: {}", Vec::from_iter(counts).join(", "));
    let unverified_count = vehicles.iter().filter(|each| each.is_unverified()).count();
    if unverified_count > 0 {
        summary += &format!("; {unverified_count} with an unverified service");
    }
    if vehicles.len() > MAX_VEHICLE_ROWS {
        summary += &format!(" (the worst {MAX_VEHICLE_ROWS} follow; --json lists all)");
    }
    let rows = vehicles.iter().take(MAX_VEHICLE_ROWS).map(|vehicle| {
        let links = vehicle
            .links
            .iter()
            .filter(|link| vehicle.state.is_current() && link.is_working());
        let links = links.map(|link| format!("{} {} ms", link.name, link.rtt_ms));
        let report = vehicle
            .report
            .as_ref()
            .filter(|_| vehicle.state.is_current());
        let service_state = report.and_then(|report| report.feed.service_state);
        vec![
            vehicle.name.clone(),
            format!("{} {} s", vehicle.state, vehicle.state_duration_s),
            match (vehicle.get_feed_age_ms(), vehicle.source_silence_s) {
                (Some(age_ms), _) => format!("{age_ms} ms"),
                (None, Some(silence_s)) => format!("idle {silence_s} s"),
                (None, None) => "-".into(),
            },
            service_state.map_or("-".into(), |state| state.to_string()),
            vehicle.node_id.to_string(),
            vehicle.stall_count.to_string(),
            Vec::from_iter(links).join(", "),
            vehicle.reasons.join("; "),
        ]
    });
    let table = format_table(
        "VEHICLE,STATE,FEED AGE,SERVICE,NODE,STALLS,WORKING LINKS,REASONS",
        rows,
    );
    format!("{summary}\n{table}").trim_end().into()
}
