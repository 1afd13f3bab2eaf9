//! The text report's section on the IP tunnel.

use indicatif::DecimalBytes;
use trenza_wire::status::{PacketTotals, TunnelStatus};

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
        None if !tunnel.up => {
            lines.push("Error: no connector answers; each gateway's [tunnel] must name one".into())
        }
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
