//! Decides which packets from the hubs reach the vehicle's network.
//!
//! Invariant: nothing opens a flow towards the vehicle unless `inbound` lists it. TCP needs no state,
//! since only an opening SYN can start a connection, and so it also passes after a restart.

use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::Instant;

use crate::counters::DropReason;
use crate::flow::{Direction, FlowKey, is_within};
use crate::options::VehicleOptions;
use crate::packet::{Packet, Transport};

/// How long answers pass after a flow's last packet (RFC 4787, REQ-5).
const FLOW_TIMEOUT: Duration = Duration::from_secs(300);
/// The limit of each of the two tables.
const MAX_FLOW_COUNT: usize = 8192;

/// The flows other than TCP that the vehicle has sent on, least recently used first. A scan fills only
/// `unanswered`, and so displaces no flow that is in use.
#[derive(Default)]
pub(super) struct Filter {
    unanswered: LinkedHashMap<FlowKey, Instant>,
    answered: LinkedHashMap<FlowKey, Instant>,
}

impl Filter {
    pub fn record_outbound(&mut self, now: Instant, packet: &Packet) {
        if matches!(
            packet.headers.transport,
            Transport::Tcp(_) | Transport::IcmpError(_)
        ) {
            return;
        }
        let flow = packet.get_flow(Direction::Uplink);
        match self.answered.to_back(&flow) {
            Some(time) => *time = now,
            None => insert_flow(&mut self.unanswered, flow, now),
        }
    }

    pub fn check_inbound(
        &mut self,
        now: Instant,
        packet: &Packet,
        options: &VehicleOptions,
    ) -> Result<(), DropReason> {
        let (flow, dscp) = (packet.get_flow(Direction::Downlink), packet.headers.dscp());
        let is_listed = || (options.inbound.iter()).any(|pattern| flow.matches(dscp, pattern));
        let is_allowed = match packet.headers.transport {
            // Any router on the way may send it.
            Transport::IcmpError(quoted_source) => quoted_source == packet.destination(),
            // The answer to any other source would leave outside the tunnel.
            _ if !is_within(&options.routes, packet.source()) => {
                return Err(DropReason::ForbiddenSource);
            }
            Transport::Tcp(tcp) => !tcp.is_opening || is_listed(),
            Transport::EchoRequest => is_listed(),
            Transport::Udp | Transport::Other => self.record_answer(now, flow) || is_listed(),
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

fn insert_flow(table: &mut LinkedHashMap<FlowKey, Instant>, flow: FlowKey, now: Instant) {
    // This also moves an existing entry to the back.
    table.insert(flow, now);
    if table.len() > MAX_FLOW_COUNT {
        table.pop_front();
    }
}
