//! Tells the tunnel the RTT of the slowest link in use, which its queues must cover, and that of its probes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use trenza::{Endpoint, LinkHealth};
use trenza_tunnel::VehicleTunnel;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A backup link is in use if it carries this much in one interval. Its probes are far less.
const MIN_BACKUP_BYTES: u64 = 2 << 10;

pub async fn follow_links(endpoint: Endpoint, tunnel: Arc<VehicleTunnel>) {
    let mut previous_totals = HashMap::new();
    loop {
        let (mut totals, mut rtts, mut idle_rtts) = (HashMap::new(), Vec::new(), Vec::new());
        let mut regular_rtt = None;
        for link in endpoint.link_stats() {
            let total = link.sent_bytes + link.received_bytes;
            let growth = total.saturating_sub(*previous_totals.get(&link.route).unwrap_or(&total));
            totals.insert(link.route, total);
            let is_in_use = !(link.backup || link.standby) || growth >= MIN_BACKUP_BYTES;
            if matches!(link.health, LinkHealth::Healthy | LinkHealth::Suspect) {
                (if is_in_use { &mut rtts } else { &mut idle_rtts }).push(link.rtt);
                regular_rtt = regular_rtt.max((!link.backup).then_some(link.rtt));
            }
        }
        if let Some(rtt) = rtts.iter().max().or(idle_rtts.iter().min()) {
            // A gateway's failure puts a backup link in use for seconds, although the others reach the standby.
            tunnel.set_rtts(*rtt, regular_rtt.unwrap_or(*rtt).min(*rtt));
        }
        previous_totals = totals;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
