//! The emulated network from one gateway to the other sites.
//!
//! Invariant: the gateway reaches other sites only through relays. They pass neither ICMP nor TCP, so a
//! process that crashes in another site is silent, as after a power loss.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use trenza_emulator::{Direction, LinkConfig, Relay, RelayLink, RelayRoute};

use super::application::Application;
use crate::time::{NEVER, Period};

/// No program listens here, so a gateway's TCP connections to a relayed connector are refused.
const RELAY_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);
const RATE_BIT_S: u64 = 10_000_000_000;

/// Replaces the `peers` and `connectors` that are outside the site of the node at `node_index` with
/// relays, which run until the process exits.
pub fn relay_other_sites(
    application: &'static Application,
    node_index: usize,
    peers: &mut [SocketAddr],
    connectors: &mut [SocketAddr],
) -> Result<()> {
    let plan = &application.plan;
    let own_site = plan.find_node_site(node_index);
    let Some(own_site) = own_site.filter(|_| plan.has_site_network()) else {
        return Ok(());
    };
    let rtt = Duration::from_secs_f64(plan.scenario.site_rtt_ms.unwrap_or(0.0) / 1e3);
    for site in plan
        .list_sites()
        .into_iter()
        .filter(|site| *site != own_site)
    {
        let peers = peers.iter_mut().enumerate();
        let peers = peers.filter(|(index, _)| plan.find_node_site(*index) == Some(site));
        let connectors = connectors.iter_mut().enumerate();
        let connectors =
            connectors.filter(|(index, _)| plan.find_connector_site(*index) == Some(site));
        let addresses = Vec::from_iter(peers.chain(connectors).map(|(_, address)| address));
        let routes = Vec::from_iter(addresses.iter().map(|target| RelayRoute {
            listen: (RELAY_IP, 0).into(),
            target: **target,
        }));
        let link = RelayLink {
            sources: Vec::new(),
            config: LinkConfig::new(RATE_BIT_S, RATE_BIT_S, rtt),
            seed: plan.scenario.seed,
        };
        let relay = Relay::start(&routes, vec![link])?;
        for (address, route) in addresses.into_iter().zip(relay.routes()) {
            *address = route.listen;
        }
        let partitions = plan.list_site_partitions([own_site, site]);
        let relay = &*Box::leak(Box::new(relay));
        std::thread::spawn(move || apply_partitions(application, relay, &partitions));
    }
    Ok(())
}

fn apply_partitions(application: &Application, relay: &Relay, partitions: &[Period]) {
    let changes =
        (partitions.iter()).flat_map(|period| [(period.start, true), (period.end, false)]);
    for (time, is_blocked) in changes.filter(|(time, _)| *time != NEVER) {
        application.clock.sleep_until(time);
        relay.update_link(0, |link, now| {
            for direction in Direction::BOTH {
                link.set_black_hole(now, direction, is_blocked);
            }
        });
    }
}
