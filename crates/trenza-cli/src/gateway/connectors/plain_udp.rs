//! What a gateway does for the plain UDP streams of an agent that has no resumable ones. Both ends
//! of such a flow take the gateway for their peer (journal/plain-udp-through-a-connector.md).

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tokio::time::sleep;
use trenza::{Connection, SendStream};
use trenza_forward::relay::udp::{estimate_rtt, read_clock};
use trenza_proto::Instant;
use trenza_wire::protocol::UdpRequest;

use crate::config::Name;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Which of the UDP flows of a vehicle's connection have their numbering at the current connector.
#[derive(Default)]
pub struct UdpFlowRoutes(Mutex<HashMap<Name, Routes>>);

#[derive(Default)]
struct Routes {
    /// `None` once the service is direct.
    connector_connection_id: Option<u64>,
    /// An agent numbers its flows in ascending order.
    last_flow_id: Option<u64>,
    /// The flows up to this one began on an earlier connection to a connector.
    last_stale_flow_id: Option<u64>,
}

impl UdpFlowRoutes {
    /// Closes `vehicle` if the flow began elsewhere than on `connector`, which is `None` for a direct
    /// service. On the same connection, the agent would repeat datagrams that only the earlier
    /// connector could recognize as duplicates.
    pub fn check_route(
        &self,
        request: &UdpRequest,
        vehicle: &Connection,
        connector: Option<&Connection>,
    ) -> Result<()> {
        let (mut services, id) = (self.0.lock().unwrap(), connector.map(Connection::id));
        if id.is_none() && !services.contains_key(&request.service) {
            return Ok(());
        }
        let routes = services.entry(request.service.clone()).or_default();
        if std::mem::replace(&mut routes.connector_connection_id, id) != id {
            routes.last_stale_flow_id = routes.last_flow_id;
        }
        routes.last_flow_id = routes.last_flow_id.max(Some(request.flow_id));
        if Some(request.flow_id) <= routes.last_stale_flow_id {
            let reason = "the connector of a UDP flow has changed";
            vehicle.close(0, reason);
            bail!(reason);
        }
        Ok(())
    }
}

/// Expires the replies that wait at the gateway, which the connector takes for delivered.
pub struct ReplyExpiry {
    vehicle: Connection,
    max_age: Duration,
    /// Written offsets that are not acknowledged, with the time of their first observation.
    writes: VecDeque<(u64, Instant)>,
}

impl ReplyExpiry {
    pub fn new(request: &UdpRequest, vehicle: &Connection) -> Self {
        let max_age_ms = u64::from(request.deadline_ms) + u64::from(request.max_extension_ms);
        Self {
            vehicle: vehicle.clone(),
            max_age: Duration::from_millis(max_age_ms),
            writes: VecDeque::new(),
        }
    }

    /// Waits until a byte of `send` has expired. The agent then requests the newer replies. Cancel-safe.
    pub async fn wait_for_expiry(&mut self, send: &SendStream) -> anyhow::Error {
        loop {
            let (now, written_offset) = (read_clock(), send.written_offset());
            if self
                .writes
                .back()
                .is_none_or(|(end, _)| *end < written_offset)
            {
                self.writes.push_back((written_offset, now));
            }
            let acknowledged_offset = send.acknowledged_offset();
            while (self
                .writes
                .pop_front_if(|(end, _)| *end <= acknowledged_offset))
            .is_some()
            {}
            if let Some(age) = self.writes.front().map(|(_, time)| now - *time)
                && age > self.max_age
                && age > self.max_age + 2 * estimate_rtt(&self.vehicle)
            {
                return anyhow!("a reply was not delivered within {:?}", self.max_age);
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}
