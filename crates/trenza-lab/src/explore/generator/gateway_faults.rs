//! Sequences of gateway faults: crashes with or without the state directory, long pauses and partitions.

use rand::RngExt;

use super::{Generator, MAX_FAULT_S};
use crate::scenario::{
    BlockedDirection, Check, Fault, FaultKind, FlowClass, Level, Metric, NodeState, Scenario,
};

/// The faults start within this time after the warm-up.
const SEQUENCE_S: f64 = 20.0;
/// Added to the run, since 75 flows on a slow link take this long to reconnect after the last fault.
const RECONNECT_S: f64 = 30.0;
/// The longest wait is the pause between two rounds of a search, one round, a verdict and a dial.
const MAX_GATEWAY_OUTAGE_MS: f64 = 20_000.0;

impl Generator {
    /// Adds two to six faults, most of which start while the vehicles recover from the previous one.
    pub(super) fn add_gateway_faults(&mut self, scenario: &mut Scenario) {
        let node_count = (scenario.backend_node_count).max(self.choose(&[1, 2, 2, 3, 3, 5]));
        scenario.backend_node_count = node_count;
        scenario.duration_s += RECONNECT_S;
        // A paused node reads a spoofed copy late, but the check times its answers from the copy's arrival.
        let may_pause = !(scenario.faults.iter())
            .any(|fault| matches!(fault.kind, FaultKind::SpoofedCopy { .. }));
        let mut offset_s = self.draw_value(0.0..=6.0);
        for _ in 0..self.0.random_range(2..=6) {
            let at_s = ((scenario.warmup_s + offset_s) * 100.0).round() / 100.0;
            let max_duration_s = self.choose(&[3.0, MAX_FAULT_S, 2.0 * MAX_FAULT_S]);
            let duration_s = self.draw_value(0.05..=max_duration_s);
            let kinds = self.draw_gateway_fault(node_count, may_pause).into_iter();
            (scenario.faults).extend(kinds.map(|kind| Fault::new(at_s, Some(duration_s), kind)));
            offset_s = SEQUENCE_S.min(offset_s + self.draw_value(0.0..=4.0));
        }
        scenario.checks.push(Check {
            max: Some(MAX_GATEWAY_OUTAGE_MS),
            classes: Some(vec![FlowClass::Monitor, FlowClass::Command]),
            ..Check::new(Level::Promise, Metric::GatewayOutageMs)
        });
    }

    fn draw_gateway_fault(&mut self, node_count: u16, may_pause: bool) -> Vec<FaultKind> {
        use BlockedDirection::{Both, Downlink, Uplink};
        let node_index = self.0.random_range(0..node_count);
        let crash = FaultKind::NodeCrash { node_index };
        match self.0.random_range(0..6) {
            0 => vec![crash],
            1 | 2 => {
                let state = self.choose(&[NodeState::Empty, NodeState::Empty, NodeState::Initial]);
                vec![crash, FaultKind::NodeStateChange { node_index, state }]
            }
            3 if may_pause => vec![FaultKind::NodePause { node_index }],
            _ => {
                let direction = self.choose(&[Uplink, Downlink, Both]);
                vec![FaultKind::NodePartition {
                    node_index,
                    direction,
                }]
            }
        }
    }
}
