//! Drops the datagrams to and from a node during its node_partition faults.

use std::net::SocketAddr;

use crate::plan::Plan;
use crate::scenario::BlockedDirection;
use crate::time::{Period, Time};

/// The partitions that block one direction, each with its node's address.
pub struct Partitions(Vec<(SocketAddr, Period)>);

impl Partitions {
    pub fn new(plan: &Plan, node_addresses: &[SocketAddr], direction: BlockedDirection) -> Self {
        let partitions = node_addresses
            .iter()
            .enumerate()
            .flat_map(|(node, address)| {
                let periods = plan.list_partitions(node, direction).into_iter();
                periods.map(|period| (*address, period))
            });
        Self(partitions.collect())
    }

    pub fn is_blocked(&self, node_address: SocketAddr, time: Time) -> bool {
        let mut partitions = self.0.iter();
        partitions.any(|(address, period)| period.contains(&time) && *address == node_address)
    }
}
