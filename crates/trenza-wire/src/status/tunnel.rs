//! What an agent or a connector reports about its IP tunnel.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ConnectionStatus;

#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct TunnelStatus {
    pub interface: String,
    /// Whether there is no `error`, and an agent has a session with a connector.
    pub up: bool,
    /// Why the device, its routes or the certificate cannot carry packets.
    pub error: Option<String>,
    /// Settings and attached networks that keep some traffic from the tunnel.
    pub warnings: Vec<String>,
    /// An agent's connection for each class.
    pub connections: Vec<ConnectionStatus>,
    /// An agent's connectors, or a connector's vehicles.
    pub peer_count: u64,
    /// The flows that have a stream of their own.
    pub flow_count: u64,
    pub stream_count: u64,
    /// The bytes that the other end has not confirmed.
    pub queued_bytes: u64,
    /// From the device into the tunnel.
    pub sent: PacketTotals,
    /// From the tunnel to the device.
    pub received: PacketTotals,
    /// The packets that got ECN's congestion mark.
    pub marked_count: u64,
    /// How often an agent has changed the connector through which it sends.
    pub connector_change_count: u64,
    /// How often routes or rules that another program had removed were restored.
    pub restore_count: u64,
    /// The dropped packets of both directions, by reason.
    pub dropped: BTreeMap<String, u64>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct PacketTotals {
    pub packet_count: u64,
    pub bytes: u64,
}
