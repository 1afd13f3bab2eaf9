//! A vehicle's TCP connections with the backend's latest acknowledgment, and their servers, for that vehicle's next process.
//!
//! Invariant: a connection enters only while its flow is bound, so the backend cannot add one that the vehicle has not used.

use std::collections::VecDeque;
use std::time::Duration;

use hashlink::LinkedHashMap;
use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use crate::flow::{Direction, FlowKey};
use crate::options::MAX_RESTORED_COUNT;
use crate::packet::Packet;
use crate::packet::acknowledgment::{Acknowledgment, EarlierNumbers};
use crate::wire::FormerConnection;

const MAX_ENDED_COUNT: usize = 16;
const MAX_SERVICE_COUNT: usize = 32;

/// Each connection has its earlier numbers, with their ages.
type SavedConnection = (FlowKey, Acknowledgment, Vec<(u32, Duration)>);

#[derive(Debug, Deserialize, Serialize)]
pub(super) struct ConnectionsSnapshot {
    open: Vec<SavedConnection>,
    ended: Vec<FlowKey>,
    services: Vec<FlowKey>,
}

#[derive(Default)]
pub(super) struct Connections {
    /// Least recently used first.
    open: LinkedHashMap<FlowKey, (Acknowledgment, EarlierNumbers)>,
    /// The latest connections that the backend has ended, whose last ACK must not add them again.
    ended: VecDeque<FlowKey>,
    /// The latest flows to which the vehicle has sent a SYN, with a local port of 0. It may not have saved them yet.
    services: VecDeque<FlowKey>,
}

impl Connections {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.services.is_empty()
    }

    /// Records a `packet` from the backend.
    pub fn record_packet(&mut self, now: Instant, packet: &Packet, is_bound: bool) {
        let Some(tcp) = packet.headers.get_tcp() else {
            return;
        };
        let flow = packet.get_flow(Direction::Downlink);
        let Some(latest) = Acknowledgment::from_packet(packet).filter(|_| !tcp.is_fin) else {
            return self.remove_connection(&flow);
        };
        if let Some((previous, earlier)) = self.open.to_back(&flow) {
            earlier.record_numbers(now, previous.number, latest.number);
            *previous = latest;
        } else if is_bound && (packet.get_sequence().1 > 0 || !self.ended.contains(&flow)) {
            self.open.insert(flow, (latest, EarlierNumbers::default()));
            if self.open.len() > MAX_RESTORED_COUNT {
                self.open.pop_front();
            }
        }
    }

    /// Records a `packet` from the vehicle.
    pub fn record_uplink(&mut self, packet: &Packet) {
        let Some(tcp) = packet
            .headers
            .get_tcp()
            .filter(|tcp| tcp.is_reset || tcp.is_opening)
        else {
            return;
        };
        let mut flow = packet.get_flow(Direction::Uplink);
        if tcp.is_reset {
            return self.remove_connection(&flow);
        }
        flow.local.1 = 0;
        self.services.retain(|other| *other != flow);
        self.services.truncate(MAX_SERVICE_COUNT - 1);
        self.services.push_front(flow);
    }

    pub fn list_services(&self) -> impl Iterator<Item = &FlowKey> {
        self.services.iter()
    }

    fn remove_connection(&mut self, flow: &FlowKey) {
        if self.open.remove(flow).is_some() {
            self.ended.truncate(MAX_ENDED_COUNT - 1);
            self.ended.push_front(*flow);
        }
    }

    pub fn take_snapshot(&self, now: Instant) -> ConnectionsSnapshot {
        let open = (self.open.iter())
            .map(|(flow, (backend, earlier))| (*flow, *backend, earlier.take_snapshot(now)));
        ConnectionsSnapshot {
            open: open.collect(),
            ended: self.ended.iter().copied().collect(),
            services: self.services.iter().copied().collect(),
        }
    }

    pub fn restore(snapshot_time: Instant, snapshot: ConnectionsSnapshot) -> Self {
        let open = (snapshot.open.into_iter()).map(|(flow, backend, earlier)| {
            (
                flow,
                (backend, EarlierNumbers::restore(snapshot_time, earlier)),
            )
        });
        Self {
            open: open.collect(),
            ended: snapshot.ended.into(),
            services: snapshot.services.into(),
        }
    }

    /// Most recently used first.
    pub fn list_connections(&self) -> impl Iterator<Item = FormerConnection> {
        (self.open.iter().rev()).map(|(flow, (backend, earlier))| FormerConnection {
            flow: *flow,
            backend: *backend,
            earlier_numbers: earlier.list_numbers(Duration::MAX).collect(),
        })
    }
}
