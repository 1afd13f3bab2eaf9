//! What the three programs report about connectors and resumable streams.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use trenza::resumable::Stats;

use super::{ConnectionState, CredentialStatus, ServiceStatus, TransportStatus};

#[derive(Debug, Deserialize, Serialize)]
pub struct ConnectorStatus {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub listen: SocketAddr,
    pub metrics_listen: Option<SocketAddr>,
    pub gateway_count: usize,
    /// Vehicles that have a stream.
    pub vehicle_count: usize,
    pub services: Vec<ServiceStatus>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tunnel: Option<super::TunnelStatus>,
    pub resumable: ResumableStatus,
    #[serde(default, skip_serializing_if = "CredentialStatus::is_absent")]
    pub credentials: CredentialStatus,
    pub transport: TransportStatus,
}

/// A connector as a gateway sees it.
#[derive(Debug, Deserialize, Serialize)]
pub struct RemoteConnectorStatus {
    /// The entry in `connectors`.
    pub name: String,
    /// `None` until the name resolves.
    pub address: Option<SocketAddr>,
    pub state: ConnectionState,
    /// Why the latest lookup, handshake or connection failed, even if another has succeeded since.
    pub last_error: Option<String>,
}

/// The kind of stream that a forward's next connection or flow gets.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum SessionState {
    /// The gateway has not answered yet, or reaches no connector of the service.
    Pending,
    Resumable,
    /// The gateway has no connector for the service.
    #[default]
    Plain,
}

/// The fields of [`Stats`].
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct ResumableStatus {
    pub stream_count: u64,
    pub attachment_count: u64,
    pub move_count: u64,
    pub hedge_count: u64,
    pub hedged_bytes: u64,
    pub duplicate_bytes: u64,
}

impl From<Stats> for ResumableStatus {
    fn from(stats: Stats) -> Self {
        Self {
            stream_count: stats.stream_count,
            attachment_count: stats.attachment_count,
            move_count: stats.move_count,
            hedge_count: stats.hedge_count,
            hedged_bytes: stats.hedged_bytes,
            duplicate_bytes: stats.duplicate_bytes,
        }
    }
}
