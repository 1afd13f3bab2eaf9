//! The report that `trenza status` prints for people.

mod billing;
mod fleet;
mod tunnel;

use std::collections::BTreeSet;

use comfy_table::{Table, presets};
use indicatif::DecimalBytes;
use trenza_wire::status::{
    AgentStatus, ConnectionState, ConnectionStatus, ConnectorStatus, GatewayStatus, LinkState,
    RealtimeStatus, ServiceStatus, Status, Traffic, UploadStatus,
};

use super::certificates::format_credentials;

const TRAFFIC_COLUMNS: &str = "ACTIVE,FAILED,SENT,RECEIVED";

pub fn format_status(status: &Status) -> String {
    let mut sections = match status {
        Status::Agent(agent) => format_agent(agent),
        Status::Gateway(gateway) => format_gateway(gateway),
        Status::Connector(connector) => format_connector(connector),
    };
    let store_error = match status {
        Status::Agent(agent) => agent.event_store_error.as_ref(),
        Status::Gateway(gateway) => gateway.event_store_error.as_ref(),
        Status::Connector(_) => None,
    };
    sections.extend(store_error.map(|error| format!("Events: kept only in memory: {error}")));
    sections.push(format_credentials(status.credentials()));
    sections.retain(|section| !section.is_empty());
    sections.join("\n\n")
}

fn format_agent(agent: &AgentStatus) -> Vec<String> {
    let links = agent.links.iter().map(|status| {
        let link = &status.link;
        let has_samples = matches!(link.state, LinkState::Healthy | LinkState::Suspect);
        let measure = |text: String| if has_samples { text } else { "-".into() };
        vec![
            format!(
                "{}{}",
                status.name,
                if link.backup { " (backup)" } else { "" }
            ),
            link.state.to_string(),
            measure(format!("{:.0} ms", link.rtt_ms)),
            measure(format!("{:.1}%", link.loss_rate * 100.0)),
            measure(format_rate(link.capacity_bits_per_s)),
            DecimalBytes(link.sent_bytes).to_string(),
            DecimalBytes(link.received_bytes).to_string(),
            link.failure_count.to_string(),
        ]
    });
    let forwards = agent.forwards.iter().map(|forward| {
        let cells = [
            forward.service.to_string(),
            format!("{} {}", forward.protocol, forward.listen),
            forward.class.to_string(),
            forward.session.to_string(),
            format_connection(&forward.connection),
            forward.service_state.to_string(),
        ];
        [&cells[..], &format_traffic(&forward.traffic)].concat()
    });
    let usage = agent.usage.iter().rev().flat_map(|(month, links)| {
        links.iter().map(move |(link, usage)| {
            let [sent, received] = [usage.sent_bytes, usage.received_bytes].map(DecimalBytes);
            vec![
                month.to_string(),
                link.to_string(),
                sent.to_string(),
                received.to_string(),
            ]
        })
    });
    let gateways = agent.gateways.iter().map(|gateway| {
        vec![
            gateway.address.to_string(),
            gateway.site.clone().unwrap_or("-".into()),
            if gateway.standby { "standby" } else { "in use" }.into(),
        ]
    });
    let mut uploads = format_uploads(&agent.uploads);
    if let Some(connection) = &agent.upload_connection {
        uploads += &format!("; {}", format_connection(connection));
    }
    if let Some(spool) = &agent.spool {
        let (count, bytes) = (spool.pending_count, DecimalBytes(spool.pending_bytes));
        uploads += &format!(
            "\nSpool: {count} pending ({bytes}), {} failed, {} retained",
            spool.failed_count, spool.retained_count
        );
        uploads.extend(spool.error.iter().map(|error| format!("; {error}")));
    }
    vec![
        format_table("LINK,STATE,RTT,LOSS,CAPACITY,SENT,RECEIVED,FAILURES", links),
        format_table(
            &format!("FORWARD,LISTEN,CLASS,SESSION,STATE,SERVICE,{TRAFFIC_COLUMNS}"),
            forwards,
        ),
        tunnel::format_tunnel(agent.tunnel.as_ref(), "connectors"),
        format_table("GATEWAY,SITE,ROLE", gateways),
        billing::format_billing(&agent.links),
        format_table("MONTH,LINK,SENT,RECEIVED", usage),
        format_realtime(&agent.realtime),
        uploads,
        format_errors(agent),
        agent.reload.list_problems().join("\n"),
    ]
}

fn format_realtime(realtime: &RealtimeStatus) -> String {
    let mut parts = vec![format!(
        "Realtime: oldest undelivered byte {:.0} ms",
        realtime.age_ms
    )];
    parts.extend(match &realtime.error {
        Some(error) => Some(format!("late ({error})")),
        None => realtime.late.then(|| "past the bound".into()),
    });
    parts.extend(realtime.uses_backup.then(|| "on a backup link".into()));
    parts.extend(
        realtime
            .service_state
            .map(|state| format!("service {state}")),
    );
    parts.join(", ")
}

/// Why links are down and connections are absent. Connections often share one cause, listed once.
fn format_errors(agent: &AgentStatus) -> String {
    let links = agent.links.iter();
    let link_errors =
        links.filter_map(|status| Some(format!("Link {}: {}", status.name, status.get_error()?)));
    let connection_errors: BTreeSet<_> = agent
        .list_connections()
        .filter(|connection| connection.state == ConnectionState::Connecting)
        .filter_map(|connection| {
            Some(format!(
                "Connecting after: {}",
                connection.last_error.as_ref()?
            ))
        })
        .collect();
    Vec::from_iter(link_errors.chain(connection_errors)).join("\n")
}

fn format_gateway(gateway: &GatewayStatus) -> Vec<String> {
    let state = if gateway.draining {
        "draining"
    } else {
        "listening"
    };
    let realtime = format_realtime(&gateway.realtime);
    let summary = format!(
        "Node {} {state} on {}\n{realtime}",
        gateway.node_id, gateway.listen
    );
    let connectors = gateway.connectors.iter().map(|connector| {
        let error = (connector.last_error.clone())
            .filter(|_| connector.state == ConnectionState::Connecting);
        vec![
            connector.name.clone(),
            connector
                .address
                .map_or("-".into(), |address| address.to_string()),
            connector.state.to_string(),
            error.unwrap_or_default(),
        ]
    });
    vec![
        summary,
        fleet::format_nodes(&gateway.nodes),
        fleet::format_vehicles(&gateway.vehicles),
        format_services(&gateway.services),
        format_table("CONNECTOR,ADDRESS,STATE,ERROR", connectors),
        format_uploads(&gateway.uploads),
    ]
}

fn format_connector(connector: &ConnectorStatus) -> Vec<String> {
    let ConnectorStatus {
        listen,
        gateway_count,
        vehicle_count,
        resumable,
        ..
    } = connector;
    let site = String::from_iter(connector.site.iter().map(|site| format!(" in site {site}")));
    vec![
        format!(
            "Connector listening on {listen}{site}: {gateway_count} gateways, {vehicle_count} vehicles"
        ),
        format_services(&connector.services),
        tunnel::format_tunnel(connector.tunnel.as_ref(), "vehicles"),
        format!(
            "Resumable streams: {} open, {} attachments, {} moves, {} hedges",
            resumable.stream_count,
            resumable.attachment_count,
            resumable.move_count,
            resumable.hedge_count
        ),
    ]
}

fn format_services(services: &[ServiceStatus]) -> String {
    let rows = services.iter().map(|service| {
        let key = service
            .protocol
            .map_or("connectors".into(), |protocol| protocol.to_string());
        let cells = [
            service.name.to_string(),
            format!("{key} {}", service.address),
            (service.condition.as_ref()).map_or("-".into(), |each| each.service_state.to_string()),
        ];
        [&cells[..], &format_traffic(&service.traffic)].concat()
    });
    let warnings = services.iter().flat_map(|service| {
        let warnings = service.udp.iter().flat_map(|udp| &udp.warnings);
        warnings.map(|warning| format!("\nWarning: service {}: {warning}", service.name))
    });
    let mut text = format_table(&format!("SERVICE,ADDRESS,STATE,{TRAFFIC_COLUMNS}"), rows);
    text.extend(services.iter().filter_map(|service| {
        let error = service.condition.as_ref()?.health_error.as_ref()?;
        let error = error.replace(char::is_control, " ");
        Some(format!(
            "\nService {}: health_check fails: {error}",
            service.name
        ))
    }));
    text.extend(warnings);
    text
}

fn format_connection(connection: &ConnectionStatus) -> String {
    let state = connection.state;
    match &connection.gateway {
        Some(gateway) => format!("{state} ({gateway})"),
        None => state.to_string(),
    }
}

fn format_traffic(traffic: &Traffic) -> [String; 4] {
    [
        traffic.active_count.to_string(),
        traffic.failed_count.to_string(),
        DecimalBytes(traffic.sent_bytes).to_string(),
        DecimalBytes(traffic.received_bytes).to_string(),
    ]
}

fn format_uploads(uploads: &UploadStatus) -> String {
    let error = match &uploads.store_error {
        Some(error) => format!("\n{error}"),
        None if uploads.store_unverified => {
            "\nupload_store is unverified: no peer has answered".into()
        }
        None => String::new(),
    };
    format!(
        "Uploads: {} active, {} saved ({}), {} failed attempts{error}",
        uploads.active_count,
        uploads.saved_count,
        DecimalBytes(uploads.saved_bytes),
        uploads.failed_attempt_count
    )
}

fn format_rate(bits_per_s: u64) -> String {
    format!("{:.2} Mbit/s", bits_per_s as f64 / 1e6)
}

/// `columns` is comma-separated. A table without rows is the empty string.
fn format_table(columns: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(columns.split(','))
        .add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 1));
    }
    if table.is_empty() {
        String::new()
    } else {
        table.trim_fmt()
    }
}
