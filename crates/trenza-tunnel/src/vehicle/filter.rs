//! Decides which packets from the hubs reach the vehicle's network.
//!
//! Invariant: nothing opens a flow towards the vehicle unless `inbound` lists it. TCP needs no state,
//! since only an opening SYN can start a connection, and so it also passes after a restart. The exception is a
//! connection that a new `inbound` list has withdrawn.

use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::Instant;

use super::openings::Openings;
use crate::counters::DropReason;
use crate::flow::{Direction, FlowKey, is_within};
use crate::options::{FlowPattern, VehicleOptions};
use crate::packet::{Packet, Transport};

/// How long answers pass after a flow's last packet (RFC 4787, REQ-5).
const FLOW_TIMEOUT: Duration = Duration::from_secs(300);
/// The limit of each table.
const MAX_FLOW_COUNT: usize = 8192;

/// The flows other than TCP that the vehicle has sent on, least recently used first. A scan fills only
/// `unanswered`, and so displaces no flow that is in use.
#[derive(Default)]
pub(super) struct Filter {
    unanswered: LinkedHashMap<FlowKey, Instant>,
    answered: LinkedHashMap<FlowKey, Instant>,
    openings: Openings,
}

impl Filter {
    pub fn check_outbound(&mut self, now: Instant, packet: &Packet) -> Result<(), DropReason> {
        let flow = packet.get_flow(Direction::Uplink);
        match packet.headers.transport {
            Transport::IcmpError(_) => {}
            Transport::Tcp(tcp) if tcp.is_opening => self.openings.remove_flow(&flow),
            Transport::Tcp(_) if self.is_withdrawn(&flow) => return Err(DropReason::Filtered),
            Transport::Tcp(tcp) if tcp.is_syn => self.openings.record_answer(flow),
            Transport::Tcp(tcp) if tcp.is_fin || tcp.is_reset => self.openings.record_close(&flow),
            Transport::Tcp(_) => {}
            _ => match self.answered.to_back(&flow) {
                Some(time) => *time = now,
                None => {
                    if !self.unanswered.contains_key(&flow) {
                        self.openings.record_answer(flow);
                    }
                    insert_flow(&mut self.unanswered, flow, now);
                }
            },
        }
        Ok(())
    }

    pub fn is_withdrawn(&self, flow: &FlowKey) -> bool {
        self.openings.is_withdrawn(flow)
    }

    /// Ends the flows that the backend has opened and `inbound` does not list.
    pub fn withdraw_unlisted(&mut self, inbound: &[FlowPattern]) {
        let is_listed = |flow: &FlowKey, dscp| is_listed(inbound, flow, dscp);
        for flow in self.openings.withdraw_unlisted(is_listed) {
            self.answered.remove(&flow);
            self.unanswered.remove(&flow);
        }
    }

    pub fn check_inbound(
        &mut self,
        now: Instant,
        packet: &Packet,
        options: &VehicleOptions,
    ) -> Result<(), DropReason> {
        let (flow, dscp) = (packet.get_flow(Direction::Downlink), packet.headers.dscp());
        let admit_opening = |filter: &mut Self| {
            let is_listed = is_listed(&options.inbound, &flow, dscp);
            if is_listed {
                filter.openings.record_opening(flow, dscp);
            }
            is_listed
        };
        let is_allowed = match packet.headers.transport {
            // Any router on the way may send it.
            Transport::IcmpError(quoted_source) => quoted_source == packet.destination(),
            // The answer to any other source would leave outside the tunnel.
            _ if !is_within(&options.routes, packet.source()) => {
                return Err(DropReason::ForbiddenSource);
            }
            Transport::Tcp(tcp) if tcp.is_opening => admit_opening(self),
            Transport::Tcp(tcp) => {
                if tcp.is_reset {
                    self.openings.record_close(&flow);
                }
                !self.is_withdrawn(&flow)
            }
            Transport::EchoRequest => is_listed(&options.inbound, &flow, dscp),
            Transport::Udp | Transport::Other => {
                self.record_answer(now, flow) || admit_opening(self)
            }
        };
        is_allowed.then_some(()).ok_or(DropReason::Filtered)
    }

    pub fn remove_expired(&mut self, now: Instant) {
        for table in [&mut self.unanswered, &mut self.answered] {
            while (table.front()).is_some_and(|(_, time)| now - *time > FLOW_TIMEOUT) {
                table.pop_front();
            }
        }
    }

    /// Returns whether the vehicle has sent on `flow`.
    fn record_answer(&mut self, now: Instant, flow: FlowKey) -> bool {
        let is_known = self.answered.contains_key(&flow) || self.unanswered.remove(&flow).is_some();
        if is_known {
            insert_flow(&mut self.answered, flow, now);
        }
        is_known
    }
}

fn is_listed(inbound: &[FlowPattern], flow: &FlowKey, dscp: u8) -> bool {
    inbound.iter().any(|pattern| flow.matches(dscp, pattern))
}

pub(super) fn insert_flow<T>(table: &mut LinkedHashMap<FlowKey, T>, flow: FlowKey, value: T) {
    // This also moves an existing entry to the back.
    table.insert(flow, value);
    if table.len() > MAX_FLOW_COUNT {
        table.pop_front();
    }
}
