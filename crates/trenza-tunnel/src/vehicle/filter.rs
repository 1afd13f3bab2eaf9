//! Decides which packets from the hubs reach the vehicle's network.
//!
//! Invariant: a packet passes only on a flow that the vehicle has opened, or that the present `inbound` lists.
//! A probe passes only between a port and a host that have had a connection, or shortly after the loss of that record.

use std::hash::Hash;
use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::Instant;

use super::connections::{ConnectionState, Connections};
use crate::counters::DropReason;
use crate::flow::{Direction, FlowKey, is_within};
use crate::options::{FlowPattern, VehicleOptions};
use crate::packet::{Packet, Transport};

/// How long answers pass after a flow's last packet (RFC 4787, REQ-5).
const FLOW_TIMEOUT: Duration = Duration::from_secs(300);
/// The limit of each table.
const MAX_FLOW_COUNT: usize = 8192;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Verdict {
    Pass,
    Drop(DropReason),
    /// The packet is dropped without a count.
    Ignore,
    /// The packet is dropped, and its sender gets a RST.
    Reset,
    /// The segment passes only if the device shows that it has its connection.
    Hold {
        needs_probe: bool,
    },
}

#[derive(Clone, Copy)]
struct FlowState {
    use_time: Instant,
    /// The DSCP of the first packet, if the backend has sent that.
    inbound_dscp: Option<u8>,
}

/// The tables have the flows other than TCP, least recently used first. A scan fills only `offered` and
/// `unanswered`, and so displaces no flow that is in use.
#[derive(Default)]
pub(super) struct Filter {
    /// The backend has opened them, and the vehicle has sent nothing.
    offered: LinkedHashMap<FlowKey, FlowState>,
    /// The backend has sent nothing since the vehicle's first packet.
    unanswered: LinkedHashMap<FlowKey, FlowState>,
    answered: LinkedHashMap<FlowKey, FlowState>,
    pub connections: Connections,
}

impl Filter {
    pub fn check_outbound(
        &mut self,
        now: Instant,
        packet: &Packet,
        options: &VehicleOptions,
    ) -> Verdict {
        let (flow, direction) = (packet.get_flow(Direction::Uplink), Direction::Uplink);
        match packet.headers.transport {
            Transport::IcmpError(_) => {}
            Transport::Tcp(tcp) if tcp.is_opening => {
                self.connections.record_opening(packet, direction)
            }
            Transport::Tcp(tcp) => {
                let state = self
                    .connections
                    .record_segment(now, packet, tcp, direction, options);
                if state == ConnectionState::Withdrawn {
                    return Verdict::Reset;
                }
                // Such a RST answers a segment (RFC 9293 section 3.10.7.1), which can only have been a probe.
                if state == ConnectionState::Unknown
                    && tcp.acknowledgment.is_none()
                    && !is_listed(&options.inbound, &flow, packet.headers.dscp())
                {
                    return Verdict::Ignore;
                }
            }
            _ => match (self.answered.to_back(&flow)).or_else(|| self.unanswered.to_back(&flow)) {
                Some(state) => state.use_time = now,
                None => {
                    let state = FlowState {
                        use_time: now,
                        inbound_dscp: (self.offered.remove(&flow))
                            .and_then(|state| state.inbound_dscp),
                    };
                    insert_entry(&mut self.unanswered, flow, state);
                }
            },
        }
        Verdict::Pass
    }

    pub fn check_inbound(
        &mut self,
        now: Instant,
        packet: &Packet,
        options: &VehicleOptions,
    ) -> Verdict {
        let (flow, direction) = (packet.get_flow(Direction::Downlink), Direction::Downlink);
        let dscp = packet.headers.dscp();
        let is_listed_flow = || is_listed(&options.inbound, &flow, dscp);
        let is_allowed = match packet.headers.transport {
            // Any router on the way may send it.
            Transport::IcmpError(quote) => {
                quote.source == packet.destination()
                    && is_within(&options.routes, quote.destination)
            }
            // The answer to any other source would leave outside the tunnel.
            _ if !is_within(&options.routes, packet.source()) => {
                return match self.connections.is_withdrawn(&flow) {
                    true => Verdict::Reset,
                    false => Verdict::Drop(DropReason::ForbiddenSource),
                };
            }
            Transport::Tcp(tcp) if tcp.is_opening => {
                let is_listed = is_listed_flow();
                if is_listed {
                    self.connections.record_opening(packet, direction);
                }
                is_listed
            }
            Transport::Tcp(tcp) => match self
                .connections
                .record_segment(now, packet, tcp, direction, options)
            {
                ConnectionState::Withdrawn => return Verdict::Reset,
                ConnectionState::Unknown if !is_listed_flow() => {
                    let needs_probe = self.connections.may_exist(now, &flow);
                    return Verdict::Hold { needs_probe };
                }
                ConnectionState::Allowed | ConnectionState::Unknown => true,
            },
            Transport::EchoRequest => is_listed_flow(),
            Transport::Udp | Transport::Other => {
                self.admit_datagram(now, flow, dscp, &options.inbound)
            }
        };
        match is_allowed {
            true => Verdict::Pass,
            false => Verdict::Drop(DropReason::Filtered),
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        for table in [&mut self.offered, &mut self.unanswered, &mut self.answered] {
            while (table.front()).is_some_and(|(_, state)| now - state.use_time > FLOW_TIMEOUT) {
                table.pop_front();
            }
        }
    }

    /// The vehicle's own packets do not reopen a flow that the backend has opened and `inbound` no longer lists.
    fn admit_datagram(
        &mut self,
        now: Instant,
        flow: FlowKey,
        dscp: u8,
        inbound: &[FlowPattern],
    ) -> bool {
        let known = (self.answered.get(&flow))
            .or_else(|| self.unanswered.get(&flow))
            .copied();
        let inbound_dscp = known.map_or(Some(dscp), |state| state.inbound_dscp);
        let is_allowed = inbound_dscp.is_none_or(|first_dscp| {
            is_listed(inbound, &flow, first_dscp) || is_listed(inbound, &flow, dscp)
        });
        if is_allowed {
            self.unanswered.remove(&flow);
            let table = match known {
                Some(_) => &mut self.answered,
                None => &mut self.offered,
            };
            insert_entry(
                table,
                flow,
                FlowState {
                    use_time: now,
                    inbound_dscp,
                },
            );
        }
        is_allowed
    }
}

pub(super) fn is_listed(inbound: &[FlowPattern], flow: &FlowKey, dscp: u8) -> bool {
    inbound.iter().any(|pattern| flow.matches(dscp, pattern))
}

pub(super) fn insert_entry<K: Eq + Hash, T>(table: &mut LinkedHashMap<K, T>, key: K, value: T) {
    // This also moves an existing entry to the back.
    table.insert(key, value);
    if table.len() > MAX_FLOW_COUNT {
        table.pop_front();
    }
}
