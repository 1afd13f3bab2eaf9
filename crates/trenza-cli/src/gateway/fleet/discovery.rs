//! Finds the other nodes' addresses in the vehicles' reports, which are not trusted.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use crate::status::{MAX_GATEWAY_COUNT, VehicleStatus};

/// A vehicle whose last packet came this long before the latest one's may list a node that was removed.
const MAX_VOTE_AGE_MS: i64 = 600_000;

/// An address is rare if another has this many times as many votes.
const RARE_VOTE_RATIO: usize = 10;

#[derive(Default)]
pub struct ListedAddresses {
    /// Most votes first, without `unconfirmed_addresses`.
    pub addresses: Vec<SocketAddr>,
    /// Those that so few vehicles list that they count as nodes only once they have answered.
    pub rare_addresses: Vec<SocketAddr>,
    /// Those that one vehicle lists and at least `RARE_VOTE_RATIO` others do not, and at which no node
    /// has ever answered. That vehicle's key may be stolen.
    pub unconfirmed_addresses: Vec<SocketAddr>,
    /// The nodes to which the voting vehicles have reported.
    pub node_ids: BTreeSet<u16>,
}

/// Whether a vehicle whose packets come from `source` can have a gateway at `address`.
pub fn is_plausible_gateway(address: SocketAddr, source: IpAddr) -> bool {
    let ip = address.ip().to_canonical();
    let is_link_scoped = match ip {
        IpAddr::V4(ip) => ip.is_link_local() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    let is_foreign_loopback = ip.is_loopback() && !source.to_canonical().is_loopback();
    !(is_link_scoped || is_foreign_loopback || ip.is_multicast() || ip.is_unspecified())
        && address.port() != 0
}

/// The addresses that the most vehicles list, so that one vehicle cannot displace the real nodes.
pub fn select_addresses(
    vehicles: &[Arc<VehicleStatus>],
    verified_addresses: &[String],
) -> ListedAddresses {
    let latest_ms = vehicles.iter().map(|vehicle| vehicle.packet_time_ms).max();
    let recent = (vehicles.iter()).filter(|v| Some(v.packet_time_ms + MAX_VOTE_AGE_MS) > latest_ms);
    let node_ids = recent.clone().map(|vehicle| vehicle.node_id).collect();
    let lists = recent.filter_map(|vehicle| Some(&vehicle.report.as_ref()?.gateways));
    let mut vote_counts = HashMap::<SocketAddr, usize>::new();
    let has_quorum = lists.clone().count() > RARE_VOTE_RATIO;
    // A vehicle's only address is that of the node to which it reports.
    let lists = lists.filter(|addresses| addresses.len() > 1);
    for address in lists.flat_map(BTreeSet::from_iter) {
        *vote_counts.entry(*address).or_default() += 1;
    }
    let mut addresses = Vec::from_iter(vote_counts.keys().copied());
    addresses.sort_by_key(|address| (Reverse(vote_counts[address]), *address));
    addresses.truncate(MAX_GATEWAY_COUNT);
    let max_count = vote_counts.values().copied().max().unwrap_or(0);
    let is_rare = |address: &SocketAddr| vote_counts[address] * RARE_VOTE_RATIO <= max_count;
    let rare_addresses = addresses.iter().copied().filter(is_rare).collect();
    let (unconfirmed_addresses, addresses) = addresses.into_iter().partition(|address| {
        has_quorum
            && vote_counts[address] == 1
            && !verified_addresses.contains(&address.to_string())
    });
    ListedAddresses {
        addresses,
        rare_addresses,
        unconfirmed_addresses,
        node_ids,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::VehicleReport;

    #[test]
    fn a_remote_vehicle_cannot_name_host_or_link_scoped_addresses() {
        let is_plausible =
            |text: &str| is_plausible_gateway(text.parse().unwrap(), [192, 0, 2, 9].into());
        assert!(is_plausible("192.0.2.1:4433") && is_plausible("[2001:db8::1]:4433"));
        for address in [
            "127.0.0.1:53",
            "[::ffff:127.0.0.1]:53",
            "0.0.0.0:53",
            "169.254.0.1:53",
            "224.0.0.1:53",
            "255.255.255.255:53",
            "[fe80::1]:53",
            "192.0.2.1:0",
        ] {
            assert!(!is_plausible(address), "{address}");
        }
    }

    #[test]
    fn one_vehicle_cannot_displace_the_addresses_of_ten() {
        let vehicles = std::iter::once(1..33)
            .chain(std::iter::repeat_n(101..104, 10))
            .map(|ports| {
                let gateways = ports.map(|port| ([192, 0, 2, 1], port).into()).collect();
                let report = Some(Arc::new(VehicleReport {
                    gateways,
                    ..Default::default()
                }));
                Arc::new(VehicleStatus {
                    report,
                    ..Default::default()
                })
            });
        let listed = select_addresses(&Vec::from_iter(vehicles), &[]);
        let ports = Vec::from_iter(listed.addresses.iter().map(SocketAddr::port));
        assert_eq!(ports, [101, 102, 103]);
        let unconfirmed = listed.unconfirmed_addresses;
        assert_eq!(unconfirmed.len(), MAX_GATEWAY_COUNT - ports.len());
        assert!(unconfirmed.iter().all(|address| address.port() < 33));
        assert_eq!(listed.rare_addresses, unconfirmed);
    }
}
