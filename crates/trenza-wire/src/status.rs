//! What a running process reports. `trenza status --json` prints these types, and the
//! text report, the metrics and the fleet page are all derived from them.

mod billing;
mod connector;
mod credentials;
mod event;
mod fleet;
mod reload;
mod report;
mod tunnel;

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trenza::{EndpointStats, LinkHealth, LinkStats};

pub use self::billing::*;
pub use self::connector::*;
pub use self::credentials::*;
pub use self::event::*;
pub use self::fleet::*;
pub use self::reload::*;
pub use self::report::*;
pub use self::tunnel::*;
use crate::values::ServiceState;
use crate::values::{ClassName, Name, Protocol};

#[derive(Debug, Deserialize, Serialize)]
#[serde(rename_all = "lowercase", tag = "role")]
#[allow(clippy::large_enum_variant, reason = "a process has one at a time")]
pub enum Status {
    Agent(AgentStatus),
    Gateway(GatewayStatus),
    Connector(ConnectorStatus),
}

impl Status {
    pub fn credentials(&self) -> &CredentialStatus {
        match self {
            Self::Agent(agent) => &agent.credentials,
            Self::Gateway(gateway) => &gateway.credentials,
            Self::Connector(connector) => &connector.credentials,
        }
    }

    pub fn tunnel(&self) -> Option<&TunnelStatus> {
        match self {
            Self::Agent(agent) => agent.tunnel.as_ref(),
            Self::Gateway(_) => None,
            Self::Connector(connector) => connector.tunnel.as_ref(),
        }
    }

    /// Whether a gateway accepts connections, or every connection of an agent has a working link and
    /// its `realtime` data is within the bound. A tunnel must also be up.
    pub fn is_ready(&self) -> bool {
        if self.tunnel().is_some_and(|tunnel| !tunnel.up) {
            return false;
        }
        match self {
            Self::Gateway(gateway) => !gateway.draining,
            Self::Connector(connector) => connector.gateway_count > 0,
            Self::Agent(agent) => {
                !agent.realtime.late
                    && agent
                        .list_required_connections()
                        .all(|connection| connection.state == ConnectionState::Connected)
            }
        }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AgentStatus {
    pub metrics_listen: Option<SocketAddr>,
    pub links: Vec<AgentLinkStatus>,
    /// The gateways that have a connection, with the standby last.
    #[serde(default)]
    pub gateways: Vec<ConnectedGateway>,
    pub usage: MonthlyUsage,
    /// The classes whose every link has reached its `monthly_limit`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited_classes: Vec<ClassName>,
    pub forwards: Vec<ForwardStatus>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_forwards: Vec<RemovedForward>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tunnel: Option<TunnelStatus>,
    pub upload_connection: Option<ConnectionStatus>,
    pub uploads: UploadStatus,
    pub spool: Option<SpoolStatus>,
    /// Why events are kept only in memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_store_error: Option<String>,
    pub realtime: RealtimeStatus,
    #[serde(default)]
    pub reload: ReloadStatus,
    #[serde(default, skip_serializing_if = "CredentialStatus::is_absent")]
    pub credentials: CredentialStatus,
    pub transport: TransportStatus,
}

/// A TCP forward that a reload has removed, and that has dropped messages or still holds some.
#[derive(Debug, Deserialize, Serialize)]
pub struct RemovedForward {
    pub service: Name,
    pub listen: SocketAddr,
    pub dropped_message_count: u64,
}

/// A gateway as an agent sees it.
#[derive(Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct ConnectedGateway {
    /// Whether it has only the standby connection.
    pub standby: bool,
    pub address: SocketAddr,
    pub site: Option<String>,
}

impl ConnectedGateway {
    /// Each address that has a link with paths, once.
    pub fn list_from_links(links: &[LinkStats]) -> Vec<Self> {
        let gateways = links
            .iter()
            .filter(|link| link.path_count > 0)
            .map(|link| Self {
                standby: link.standby,
                address: link.route.remote,
                site: link.site.as_ref().map(ToString::to_string),
            });
        Vec::from_iter(std::collections::BTreeSet::from_iter(gateways))
    }
}

impl AgentStatus {
    /// A limited class cannot connect. The tunnel's connections name no class, but it is `up` or not.
    fn list_required_connections(&self) -> impl Iterator<Item = &ConnectionStatus> {
        let is_allowed = |class| !self.limited_classes.contains(&class);
        let forwards = (self.forwards.iter()).filter(move |forward| is_allowed(forward.class));
        let tunnel = (self.tunnel.iter()).filter(|_| self.limited_classes.is_empty());
        let uploads = (self.upload_connection.iter()).filter(move |_| is_allowed(ClassName::Bulk));
        (forwards.map(|forward| &forward.connection))
            .chain(tunnel.flat_map(|tunnel| &tunnel.connections))
            .chain(uploads)
    }

    pub fn list_connections(&self) -> impl Iterator<Item = &ConnectionStatus> {
        let forwards = self.forwards.iter().map(|forward| &forward.connection);
        let tunnel = self.tunnel.iter().flat_map(|tunnel| &tunnel.connections);
        forwards.chain(tunnel).chain(&self.upload_connection)
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct GatewayStatus {
    pub node_id: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub listen: SocketAddr,
    pub metrics_listen: Option<SocketAddr>,
    pub draining: bool,
    /// The Unix time of this status.
    pub time_ms: i64,
    /// This node and the others that it knows of.
    pub nodes: Vec<NodeStatus>,
    /// The vehicles of all `nodes`, worst first.
    pub vehicles: Arc<[VehicleStatus]>,
    /// Times that a vehicle of this node fell silent since the node started.
    pub stall_count: u64,
    /// Why events are kept only in memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_store_error: Option<String>,
    pub realtime: RealtimeStatus,
    pub services: Vec<ServiceStatus>,
    pub connectors: Vec<RemoteConnectorStatus>,
    pub uploads: UploadStatus,
    #[serde(default, skip_serializing_if = "CredentialStatus::is_absent")]
    pub credentials: CredentialStatus,
    pub transport: TransportStatus,
}

/// On an agent, the age of its feed. On a gateway, that of the oldest `realtime` byte that it has
/// written and its vehicle has not acknowledged.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct RealtimeStatus {
    /// 0 without such a byte.
    pub age_ms: f64,
    /// Whether the age is past 1 s plus three RTTs of the best working link, or there is an `error`.
    pub late: bool,
    pub uses_backup: bool,
    /// On an agent with a `realtime` forward, what is measured at the service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub service_state: Option<ServiceState>,
    /// Why the feed does not reach a working service, whatever its age.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

impl From<Option<trenza::RealtimeStatus>> for RealtimeStatus {
    fn from(status: Option<trenza::RealtimeStatus>) -> Self {
        let status = status.unwrap_or_default();
        Self {
            age_ms: status.age.as_micros() as f64 / 1000.0,
            late: status.is_late(),
            uses_backup: status.uses_backup,
            ..Self::default()
        }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AgentLinkStatus {
    pub name: Name,
    pub local_addresses: Vec<SocketAddr>,
    /// Why the link is down.
    pub error: Option<String>,
    pub cost: Option<f64>,
    #[serde(default)]
    pub billing: BillingStatus,
    #[serde(flatten)]
    pub link: LinkStatus,
}

impl AgentLinkStatus {
    /// Why the link is down or unusable.
    pub fn get_error(&self) -> Option<&str> {
        let size_error = "drops UDP payloads of 1,200 bytes: too small an MTU, or a full queue";
        (self.error.as_deref()).or(self.link.undersized.then_some(size_error))
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct LinkStatus {
    pub state: LinkState,
    pub backup: bool,
    /// Whether the link passes only packets below the 1,200 bytes that QUIC requires.
    pub undersized: bool,
    pub remote: Option<SocketAddr>,
    pub rtt_ms: f64,
    pub loss_rate: f32,
    /// The estimate for the direction in which the reporting process sends.
    pub capacity_bits_per_s: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub failure_count: u64,
}

impl From<&LinkStats> for LinkStatus {
    fn from(stats: &LinkStats) -> Self {
        Self {
            state: stats.health.into(),
            backup: stats.backup,
            undersized: stats.undersized,
            remote: Some(stats.route.remote),
            rtt_ms: stats.rtt.as_micros() as f64 / 1000.0,
            loss_rate: stats.loss_rate,
            capacity_bits_per_s: stats.rate_estimate.saturating_mul(8),
            sent_bytes: stats.sent_bytes,
            received_bytes: stats.received_bytes,
            failure_count: stats.failure_count,
        }
    }
}

/// Worst first.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Deserialize,
    Eq,
    Ord,
    PartialEq,
    PartialOrd,
    Serialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum LinkState {
    /// The interface or its address is absent.
    Down,
    /// Nothing has been sent on it.
    #[default]
    Idle,
    Failed,
    /// Nothing has answered on it yet.
    Unproven,
    /// An answer is overdue.
    Suspect,
    Healthy,
}

impl From<LinkHealth> for LinkState {
    fn from(health: LinkHealth) -> Self {
        match health {
            LinkHealth::Unproven => Self::Unproven,
            LinkHealth::Healthy => Self::Healthy,
            LinkHealth::Suspect => Self::Suspect,
            LinkHealth::Failed => Self::Failed,
        }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ForwardStatus {
    pub service: Name,
    pub protocol: Protocol,
    pub listen: SocketAddr,
    pub class: ClassName,
    pub session: SessionState,
    #[serde(default)]
    pub service_state: ServiceState,
    pub resumable: ResumableStatus,
    #[serde(flatten)]
    pub connection: ConnectionStatus,
    #[serde(flatten)]
    pub traffic: Traffic,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ConnectionStatus {
    pub state: ConnectionState,
    pub gateway: Option<String>,
    /// Why the latest connection or handshake failed, even if another has succeeded since.
    pub last_error: Option<String>,
}

#[derive(
    Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum ConnectionState {
    Connecting,
    Connected,
    /// Established, but no link works.
    Stalled,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ServiceStatus {
    pub name: Name,
    /// `None` for a service behind connectors, which `address` then lists.
    pub protocol: Option<Protocol>,
    pub address: String,
    /// `None` for a service behind connectors, each of which has its own.
    #[serde(flatten)]
    pub condition: Option<ServiceCondition>,
    #[serde(flatten)]
    pub traffic: Traffic,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub udp: Option<UdpStatus>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct UdpStatus {
    /// The ports of all source addresses. It is 0 before the first flow.
    pub source_port_count: usize,
    pub owned_source_port_count: usize,
    /// Reaches 1 when some vehicle gets no further port.
    pub source_port_utilization: f64,
    /// Attempts to open a flow that got no source port.
    pub refused_flow_count: u64,
    pub warnings: Vec<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ServiceCondition {
    pub service_state: ServiceState,
    /// Why the `health_check` fails.
    pub health_error: Option<String>,
}

/// Counts of TCP connections or UDP streams, and of payload sent into and received from the tunnel.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Traffic {
    pub active_count: u64,
    /// TCP connections whose bytes wait in this process, since their program's socket takes none.
    #[serde(default)]
    pub blocked_count: u64,
    pub opened_count: u64,
    pub failed_count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub dropped_datagram_count: u64,
    /// Failed TCP connections whose program had closed, and whose bytes may not have been delivered.
    #[serde(default)]
    pub dropped_message_count: u64,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct UploadStatus {
    pub active_count: u64,
    /// On a gateway, the active uploads that wait for its memory.
    #[serde(default)]
    pub waiting_count: u64,
    pub saved_count: u64,
    pub saved_bytes: u64,
    pub failed_attempt_count: u64,
    /// On a gateway, why its store refuses uploads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_error: Option<String>,
    /// Whether a gateway with a directory store has heard none of its peers, and so may have missed a move.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub store_unverified: bool,
}

#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct SpoolStatus {
    pub pending_count: usize,
    pub pending_bytes: u64,
    /// Pending files whose latest upload failed.
    pub failed_count: usize,
    /// Saved files that are not deleted yet, and their disk space.
    pub retained_count: u64,
    pub retained_bytes: u64,
    /// Why the spool uploads nothing.
    pub error: Option<String>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct TransportStatus {
    pub connection_count: usize,
    pub handshake_count: u64,
    pub refusal_count: u64,
    /// Handshakes beyond `retry_threshold`, whose client had to prove its address.
    #[serde(default)]
    pub retry_count: u64,
    pub overload_packet_count: u64,
    /// Rises while a limit on buffered bytes throttles a connection.
    #[serde(default)]
    pub throttled_packet_count: u64,
    /// Internal errors that closed one connection.
    pub internal_error_count: u64,
    pub migration_count: u64,
    pub dropped_packet_count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl From<EndpointStats> for TransportStatus {
    fn from(stats: EndpointStats) -> Self {
        Self {
            connection_count: stats.connection_count,
            handshake_count: stats.handshakes,
            refusal_count: stats.refusals,
            retry_count: stats.retries,
            overload_packet_count: stats.overload_packets,
            throttled_packet_count: stats.throttled_packets,
            internal_error_count: stats.internal_errors,
            migration_count: stats.migrations,
            dropped_packet_count: stats.dropped_packets,
            sent_bytes: stats.sent_bytes,
            received_bytes: stats.received_bytes,
        }
    }
}
