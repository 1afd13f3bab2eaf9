//! What a gateway and a connector say to each other.
//!
//! They speak the same QUIC as vehicles, with their own certificate roles. One connection watches the connector,
//! and each gateway worker dials its own for the vehicles' streams. Each stream begins with a [`GatewayRequest`].

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::TcpKeepalive;
use trenza::TransportConfig;
use trenza_proto::CongestionAlgorithm;

use crate::protocol::{InstanceId, Request};
use crate::values::Name;

/// Holds the longest certificate chain that TLS accepts, in hexadecimal.
pub const MAX_MESSAGE_LENGTH: u32 = 256 << 10;
/// The application error code with which a stopping connector closes its connections.
pub const CLOSE_CODE_STOPPING: u64 = 1;
/// The code with which a connector closes them before an upgrade in place. Its instance continues.
pub const CLOSE_CODE_UPGRADING: u64 = 2;
/// The silence after that close which does not count towards `failover_timeout_ms`.
pub const MAX_UPGRADE_PAUSE: Duration = Duration::from_secs(5);

/// How often a connector sends an empty datagram to each gateway that watches it.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps a firewall's state of a connection to the `liveness_port`, and ends one whose peer is gone.
pub const LIVENESS_KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));

/// The network between a gateway and a connector has no losses of coverage, so the timeout is short.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// What a gateway buffers for a stream whose vehicle is slow. It allows 1 Gbit/s at 2 ms RTT.
pub const STREAM_WINDOW: u64 = 256 << 10;
const MAX_STREAM_COUNT: u64 = 1 << 20;

/// For the classes below `realtime` between two sites. It keeps the queue short that the feeds'
/// connections share (journal/links-between-sites.md).
pub const WAN_CONGESTION: CongestionAlgorithm = CongestionAlgorithm::Model;

/// Adapts `transport` to connections that carry the streams of many vehicles.
pub fn adapt_transport(transport: TransportConfig) -> TransportConfig {
    TransportConfig {
        congestion: CongestionAlgorithm::Provisioned,
        idle_timeout: IDLE_TIMEOUT,
        initial_stream_receive_window: STREAM_WINDOW,
        max_stream_receive_window: STREAM_WINDOW,
        // Paused streams must never use up the window that other vehicles need.
        max_connection_receive_window: STREAM_WINDOW * MAX_STREAM_COUNT,
        max_bidirectional_streams: MAX_STREAM_COUNT,
        ..transport
    }
}

/// The first message of a bidirectional stream, which the gateway opens.
#[derive(Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum GatewayRequest {
    /// The connector answers with an [`Announcement`], and with another at each change.
    Watch(WatchOptions),
    /// The stream is the connection's [`ControlStream`](crate::protocol::ControlStream).
    Control,
    /// The gateway sends its certificate server's revocation lists, and every later one.
    Revocations,
    /// The rest of the stream is that of a vehicle's stream.
    Relay(RelayHeader),
}

/// Each connection starts with a [`GatewayRequest::Watch`], so these apply to the connection.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct WatchOptions {
    /// Whether both ends use [`WAN_CONGESTION`].
    pub is_wan: bool,
    /// Without it, a connector of release 0.5 sends the delay notices of all vehicles.
    pub follows_vehicles: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct RelayHeader {
    /// The chain with which the vehicle has authenticated to the gateway.
    pub certificates: Vec<Certificate>,
    /// The public address of one of the vehicle's links.
    pub address: SocketAddr,
    pub id: VehicleStreamId,
    pub request: Request,
    /// Without it, a connector of release 0.5 sends no [`ConfirmationRequest`] for this stream.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub confirms_vehicle: bool,
}

/// The only message of a bidirectional stream that the connector opens after its own pause. The
/// gateway finishes that stream once the vehicle has answered, and resets it otherwise.
#[derive(Debug, Deserialize, Serialize)]
pub struct ConfirmationRequest {
    /// The ID of the relayed stream, on the same connection.
    pub stream: u64,
}

/// A certificate in DER format.
#[derive(Debug, Deserialize, Serialize)]
pub struct Certificate(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Announcement {
    pub instance: InstanceId,
    /// The connector's services, without those that have refused a connection lately.
    pub available_services: Vec<Name>,
    /// A TCP port at the connector's address. It sends the instance ID on each connection and keeps
    /// that open, so only the end of the process closes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub liveness_port: Option<u16>,
    /// The earlier processes for which it answers a [`Request::Outcome`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stopped_instances: Vec<InstanceId>,
    /// Whether it is about to become one of its successor's `stopped_instances`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stopping: bool,
    #[serde(default)]
    pub capacity: Capacity,
}

/// The classes for which a process can open sockets to its services. Greater is better.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Capacity {
    NoClass,
    RealtimeOnly,
    #[default]
    AllClasses,
}

/// A stream between a vehicle and a gateway.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct VehicleStreamId {
    /// Unique within the gateway's process.
    pub connection: u64,
    pub stream: u64,
}
