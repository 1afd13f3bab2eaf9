//! The time in which a flow has no working gateway, although it could reach one.

use super::flow::FlowChecker;
use crate::scenario::Metric;
use crate::time::{
    NEVER, intersect, measure, merge_periods, subtract_periods, to_milliseconds, to_seconds,
};

impl FlowChecker<'_, '_, '_> {
    /// Measures each period in which the flow has no connection to a live and reachable process, while
    /// one node is reachable and one link usable throughout.
    pub(super) fn check_gateway_outages(&mut self) {
        let (plan, flow) = (self.vehicle.plan, self.history.flow);
        let uses_metered_links = self.uses_metered_links();
        for mut selection in self
            .vehicle
            .tallies
            .select_flow(Metric::GatewayOutageMs, flow)
        {
            let connections = self
                .connections
                .values()
                .filter_map(|each| Some((each, each.node?)));
            let start = connections
                .clone()
                .next()
                .map_or(NEVER, |(first, _)| first.opened);
            let end = self.vehicle_crash.unwrap_or(plan.duration);
            let served = merge_periods(connections.flat_map(|(connection, node)| {
                let alive = intersect(
                    &connection.period(),
                    &(0..connection.node_crash.unwrap_or(NEVER)),
                );
                subtract_periods(alive, &plan.list_node_outages(node))
            }));
            let links = self.vehicle.links.iter();
            let links = links.filter(|link| uses_metered_links || !link.link.is_metered);
            for node in 0..plan.nodes.len() {
                let excused =
                    merge_periods(served.iter().cloned().chain(plan.list_node_outages(node)));
                for gap in subtract_periods(start.min(end)..end, &excused) {
                    let usable = links.clone().flat_map(|link| &link.periods);
                    for part in usable
                        .map(|usable| intersect(usable, &gap))
                        .filter(|part| !part.is_empty())
                    {
                        selection.add(part.start, to_milliseconds(measure(&part)), || {
                            format!(
                                "node {node} was reachable until {:.3} s",
                                to_seconds(part.end)
                            )
                        });
                    }
                }
            }
        }
    }
}
