//! The text report's section on the IP tunnel.

use indicatif::DecimalBytes;
use trenza_wire::status::{ConnectionState, PacketTotals, TunnelStatus};

/// `peer_name` is what the other ends are, in the plural.
pub fn format_tunnel(tunnel: Option<&TunnelStatus>, peer_name: &str) -> String {
    let Some(tunnel) = tunnel else {
        return String::new();
    };
    let format_totals = |totals: &PacketTotals| {
        format!(
            "{} packets ({})",
            totals.packet_count,
            DecimalBytes(totals.bytes)
        )
    };
    let mut lines = vec![format!(
        "Tunnel {}: {}, {} {peer_name}, {} flows; sent {}, received {}, queued {}",
        tunnel.interface,
        if tunnel.up { "up" } else { "down" },
        tunnel.peer_count,
        tunnel.flow_count,
        format_totals(&tunnel.sent),
        format_totals(&tunnel.received),
        DecimalBytes(tunnel.queued_bytes)
    )];
    let drops = tunnel.dropped.iter().filter(|(_, count)| **count > 0);
    let drops = Vec::from_iter(drops.map(|(reason, count)| format!("{count} {reason}")));
    if !drops.is_empty() {
        lines.push(format!("Dropped packets: {}", drops.join(", ")));
    }
    match &tunnel.error {
        Some(error) => lines.push(format!("Error: {error}")),
        None if !tunnel.up => lines.push(format!("Error: {}", describe_outage(tunnel))),
        None => {}
    }
    lines.extend(
        tunnel
            .warnings
            .iter()
            .map(|warning| format!("Warning: {warning}")),
    );
    lines.join("\n")
}

/// Why an agent's tunnel has no session. Only a gateway that answers can lack a connector.
fn describe_outage(tunnel: &TunnelStatus) -> String {
    let mut connections = tunnel.connections.iter();
    if (connections.clone()).any(|each| each.state == ConnectionState::Connected) {
        return "a gateway answers, but no connector: they are down, refuse this vehicle, or are missing from the gateway's [tunnel]".into();
    }
    let dialling = connections.find(|each| each.state == ConnectionState::Connecting);
    match dialling.and_then(|each| each.last_error.as_ref()) {
        Some(error) => format!("no connection to a gateway: {error}"),
        None => "no gateway answers".into(),
    }
}
