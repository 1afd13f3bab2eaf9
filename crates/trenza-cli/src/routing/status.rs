//! The status of a tunnel, whether or not it has started.

use std::time::Duration;

use anyhow::Result;
use tracing::error;
use trenza_tunnel::host::Host;
use trenza_tunnel::{Stats, Traffic};
use trenza_wire::status::{ConnectionState, PacketTotals, TunnelStatus};

use crate::config::InterfaceName;

/// How long a new agent may lack a session before the fleet view shows it.
const SESSION_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a configured tunnel has not started.
pub struct StartFailure {
    interface: String,
    error: String,
}

impl StartFailure {
    /// Splits the result of a start. A failure ends the process only if that has nothing else to carry, since a feed in a forward
    /// must not depend on the tunnel's privileges.
    pub fn catch<T>(
        interface: Option<&InterfaceName>,
        has_other_work: bool,
        start: Option<Result<T>>,
    ) -> Result<(Option<T>, Option<Self>)> {
        match (start.transpose(), interface) {
            (Err(error), Some(InterfaceName(interface))) if has_other_work => {
                let (interface, error) = (interface.clone(), format!("{error:#}"));
                error!(error, "running without the tunnel");
                Ok((None, Some(Self { interface, error })))
            }
            (result, _) => Ok((result?, None)),
        }
    }

    pub fn describe(&self) -> TunnelStatus {
        TunnelStatus {
            interface: self.interface.clone(),
            error: Some(self.error.clone()),
            ..TunnelStatus::default()
        }
    }
}

/// What the fleet view shows of an agent's tunnel that carries nothing, even if it has no `realtime` flow.
pub fn describe_fault(status: TunnelStatus, uptime: Duration) -> Option<String> {
    let lacks_session = status.peer_count == 0 && has_gateway(&status) && uptime >= SESSION_TIMEOUT;
    let fault = (status.error).or_else(|| lacks_session.then(|| "no connector answers".into()))?;
    Some(format!("tunnel: {fault}"))
}

/// Whether any connection of an agent's tunnel has a working link.
fn has_gateway(status: &TunnelStatus) -> bool {
    (status.connections.iter()).any(|each| each.state == ConnectionState::Connected)
}

/// `has_session` is always true on a connector.
pub fn describe_tunnel(host: &Host, stats: Stats, has_session: bool) -> TunnelStatus {
    let (options, status) = (host.get_options(), host.get_status());
    let error = status
        .error
        .or_else(|| super::find_missing_network(&options));
    let convert = |Traffic {
                       packet_count,
                       bytes,
                   }| PacketTotals {
        packet_count,
        bytes,
    };
    let dropped = stats.dropped.list_reasons().into_iter();
    TunnelStatus {
        interface: options.interface,
        up: has_session && error.is_none(),
        error,
        warnings: status.warnings,
        connections: Vec::new(),
        peer_count: stats.peer_count,
        flow_count: stats.flow_count,
        stream_count: stats.stream_count,
        queued_bytes: stats.queued_bytes,
        sent: convert(stats.sent),
        received: convert(stats.received),
        marked_count: stats.marked_count,
        connector_change_count: stats.hub_change_count,
        restore_count: status.restore_count,
        dropped: dropped
            .map(|(reason, count)| (reason.to_owned(), count))
            .collect(),
    }
}
