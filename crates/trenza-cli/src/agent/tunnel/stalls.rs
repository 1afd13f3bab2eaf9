//! Tells the tunnel which classes no working link may carry.

use std::sync::Arc;
use std::time::Duration;

use trenza::{Class, ClassSet, Endpoint, LinkHealth};
use trenza_tunnel::VehicleTunnel;

use super::sessions::Sessions;
use crate::agent::links::Links;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub async fn follow_classes(
    endpoint: Endpoint,
    links: Arc<Links>,
    sessions: Arc<Sessions>,
    tunnel: Arc<VehicleTunnel>,
) {
    loop {
        let link_stats = endpoint.link_stats();
        let working = endpoint.interfaces().into_iter().filter(|interface| {
            link_stats.iter().any(|stats| {
                stats.route.interface == interface.id
                    && matches!(stats.health, LinkHealth::Healthy | LinkHealth::Suspect)
            })
        });
        let carried = ClassSet::from_iter(
            working.flat_map(|interface| links.get_classes(&interface.name).iter()),
        );
        let is_stalled =
            |class: &Class| !carried.contains(*class) || !sessions.has_connection(*class);
        tunnel.set_stalled_classes(&Vec::from_iter(Class::ALL.into_iter().filter(is_stalled)));
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
