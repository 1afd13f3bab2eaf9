//! The flows that the backend has opened, so that a new `inbound` list ends those that it no longer has.
//!
//! Invariant: a flow that the vehicle has opened is never withdrawn. A scan fills only `unanswered`.

use hashlink::LinkedHashMap;

use super::filter::insert_flow;
use crate::flow::{FlowKey, FlowKind};

/// Each table has the DSCP of a flow's first packet, and its oldest flow first.
#[derive(Default)]
pub(super) struct Openings {
    unanswered: LinkedHashMap<FlowKey, u8>,
    answered: LinkedHashMap<FlowKey, u8>,
    /// TCP flows, whose segments would otherwise pass without state.
    withdrawn: LinkedHashMap<FlowKey, u8>,
}

impl Openings {
    /// The backend has sent a first packet that `inbound` lists.
    pub fn record_opening(&mut self, flow: FlowKey, dscp: u8) {
        self.withdrawn.remove(&flow);
        insert_flow(&mut self.unanswered, flow, dscp);
    }

    /// The vehicle has sent a SYN-ACK, or its first packet of another protocol.
    pub fn record_answer(&mut self, flow: FlowKey) {
        match self.unanswered.remove(&flow) {
            Some(dscp) => insert_flow(&mut self.answered, flow, dscp),
            None if flow.kind() == FlowKind::Other => self.remove_flow(&flow),
            None => {}
        }
    }

    /// A closing flow is the first to be displaced.
    pub fn record_close(&mut self, flow: &FlowKey) {
        self.answered.to_front(flow);
    }

    /// The vehicle has opened a flow with this key.
    pub fn remove_flow(&mut self, flow: &FlowKey) {
        for table in [
            &mut self.unanswered,
            &mut self.answered,
            &mut self.withdrawn,
        ] {
            table.remove(flow);
        }
    }

    pub fn is_withdrawn(&self, flow: &FlowKey) -> bool {
        !self.withdrawn.is_empty() && self.withdrawn.contains_key(flow)
    }

    /// Withdraws the flows for which `is_listed` is false, and returns them.
    pub fn withdraw_unlisted(&mut self, is_listed: impl Fn(&FlowKey, u8) -> bool) -> Vec<FlowKey> {
        let mut flows = Vec::new();
        for table in [&mut self.unanswered, &mut self.answered] {
            table.retain_with_order(|flow, dscp| {
                let is_kept = is_listed(flow, *dscp);
                if !is_kept {
                    flows.push(*flow);
                    if flow.kind() == FlowKind::Tcp {
                        insert_flow(&mut self.withdrawn, *flow, *dscp);
                    }
                }
                is_kept
            });
        }
        flows
    }
}
