//! The time that a flow may take to leave a connector that has crashed with its site.
//!
//! Invariant: only the flows that the connector may have carried have an excuse, and only if they
//! deliver again by their deadline.

use trenza_proto::Class;

use super::exclusions::REPLACEMENT_TIMEOUT;
use super::flow::FlowChecker;
use crate::plan::{Protocol, Route};
use crate::time::{Period, SECOND, Time};

/// `realtime` connections and UDP flows deliver through another connector within this time (docs/deployment.md).
const FAILOVER_TARGET: Time = 3 * SECOND;

impl FlowChecker<'_, '_, '_> {
    /// The periods from each crash of the flow's connector to the arrival of later data.
    pub(super) fn list_connector_failovers(&self) -> Vec<Period> {
        let (plan, flow) = (self.vehicle.plan, self.history.flow);
        let (crashes, timeout): (Vec<Time>, _) = match flow.route {
            Route::Connector(Protocol::Tcp) => (
                (self.connections.values())
                    .filter_map(|connection| connection.node_crash)
                    .collect(),
                match flow.transport_class() {
                    Class::Realtime => FAILOVER_TARGET,
                    _ => REPLACEMENT_TIMEOUT,
                },
            ),
            // A UDP service cannot tell when a flow leaves it, so every connector's crash counts.
            Route::Connector(Protocol::Udp) => (
                (0..plan.list_sites().len())
                    .flat_map(|index| plan.plan_connector(index).downtimes)
                    .map(|downtime| downtime.start)
                    .collect(),
                FAILOVER_TARGET,
            ),
            _ => return Vec::new(),
        };
        let find_failover = |crash: Time| {
            let (history, deadline) = (self.history, self.find_deadline(crash, timeout));
            let latest_crash = crash + self.vehicle.recording.crash_delay;
            let arrival = history.find_first_arrival_after(latest_crash);
            // A flow with a long interval may generate its next message only after the deadline.
            let generated_bytes = history.count_generated_bytes(latest_crash + 1);
            let is_idle = history.find_generation_time(generated_bytes) > deadline;
            (arrival <= deadline || is_idle).then_some(crash..arrival.min(deadline))
        };
        crashes.into_iter().filter_map(find_failover).collect()
    }
}
