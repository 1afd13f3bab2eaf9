//! The counters of one end of a tunnel.

use serde::{Deserialize, Serialize};

/// A snapshot of one end. The counts of packets and bytes never decrease.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default)]
pub struct Stats {
    /// The hubs with which a vehicle has a session, or the vehicles that have a stream to a hub.
    pub peer_count: u64,
    /// The flows that have a stream of their own.
    pub flow_count: u64,
    /// The open streams.
    pub stream_count: u64,
    /// The bytes that the other end has not confirmed.
    pub queued_bytes: u64,
    /// From the device into the tunnel.
    pub sent: Traffic,
    /// From the tunnel to the device.
    pub received: Traffic,
    /// The packets that got ECN's congestion mark instead of being dropped.
    pub marked_count: u64,
    /// How often a vehicle has changed the hub through which it sends.
    pub hub_change_count: u64,
    /// The dropped packets of both directions.
    pub dropped: DropCounts,
}

/// The totals of one direction.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default)]
pub struct Traffic {
    /// IP packets. Each segment of a segmented packet counts.
    pub packet_count: u64,
    /// Their bytes.
    pub bytes: u64,
}

/// Dropped packets, by reason.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(default)]
pub struct DropCounts {
    /// Invalid or source-routed packets, and fragments whose first one did not arrive.
    pub malformed: u64,
    /// The source is not the vehicle's at a hub, or not in `routes` on a vehicle.
    pub forbidden_source: u64,
    /// The destination is outside `routes`, or is in `vehicle_networks`.
    pub forbidden_destination: u64,
    /// The packet would open a flow to the vehicle that `inbound` does not list.
    pub filtered: u64,
    /// The packet exceeds the MTU and may not be fragmented.
    pub too_big: u64,
    /// The vehicle has no session, or the hub has no vehicle with the destination address.
    pub unreachable: u64,
    /// CoDel's signal to a sender that does not use ECN.
    pub congestion: u64,
    /// A limit on queued bytes was reached.
    pub overflow: u64,
    /// The packet waited past its deadline.
    pub expired: u64,
    /// A TCP retransmission during an outage, while the tunnel held the original.
    pub duplicate: u64,
    /// The device did not accept the packet.
    pub device: u64,
}

impl DropCounts {
    /// Each field's name and value.
    pub fn list_reasons(&self) -> [(&'static str, u64); 11] {
        [
            ("malformed", self.malformed),
            ("forbidden_source", self.forbidden_source),
            ("forbidden_destination", self.forbidden_destination),
            ("filtered", self.filtered),
            ("too_big", self.too_big),
            ("unreachable", self.unreachable),
            ("congestion", self.congestion),
            ("overflow", self.overflow),
            ("expired", self.expired),
            ("duplicate", self.duplicate),
            ("device", self.device),
        ]
    }
}
