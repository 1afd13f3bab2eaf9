//! When the vehicles can reach a node, and which state directory it starts with.

use super::Plan;
use crate::scenario::{BlockedDirection, FaultKind, NodeState};
use crate::time::{Period, Time, merge_periods};

impl Plan {
    /// The periods in which a partition of `node` drops packets in `direction`; for `Both`, in either.
    pub fn list_partitions(&self, node: usize, direction: BlockedDirection) -> Vec<Period> {
        self.list_periods(None, |kind| {
            matches!(*kind, FaultKind::NodePartition { node_index, direction: blocked }
                if usize::from(node_index) == node
                    && (blocked == direction || [blocked, direction].contains(&BlockedDirection::Both)))
        })
    }

    /// The periods in which `node` keeps its connections, but is paused or partitioned.
    pub fn list_interruptions(&self, node: usize) -> Vec<Period> {
        let partitions = self.list_partitions(node, BlockedDirection::Both);
        merge_periods(self.nodes[node].pauses.iter().cloned().chain(partitions))
    }

    /// The periods in which `node` is down, paused or partitioned.
    pub fn list_node_outages(&self, node: usize) -> Vec<Period> {
        let downtimes = self.nodes[node].downtimes.iter().cloned();
        merge_periods(downtimes.chain(self.list_interruptions(node)))
    }

    /// Identifies the state directory that `node` has at `time`: when it was created, or `None` for the initial one.
    pub fn find_state_creation(&self, node: usize, time: Time) -> Option<Time> {
        let mut changes = Vec::new();
        for (index, fault) in self.scenario.faults.iter().enumerate() {
            if let FaultKind::NodeStateChange { node_index, state } = fault.kind
                && usize::from(node_index) == node
            {
                changes.extend(
                    self.list_occurrences(index, None)
                        .map(|period| (period.start, state)),
                );
            }
        }
        let past = changes.into_iter().filter(|(start, _)| *start <= time);
        let (start, state) = past.max_by_key(|(start, _)| *start)?;
        (state == NodeState::Empty).then_some(start)
    }
}
