//! Serves plain streams, which unlike resumable ones end with their QUIC connection.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use trenza::{Connection, StreamId};

use super::udp_flow::UdpFlow;
use super::{Origin, Service, Services};
use crate::config::{Name, Protocol};
use crate::protocol::{Stream, UdpRequest};

/// A stream between a vehicle and a gateway.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct VehicleStreamId {
    /// Unique within the gateway's process.
    pub connection: u64,
    pub stream: u64,
}

/// The plain streams of one connection, from a vehicle or from a gateway.
pub struct PlainStreams {
    connection: Connection,
    services: Arc<Services>,
    udp_flows: Mutex<HashMap<FlowKey, Weak<UdpFlow>>>,
}

/// The ID of the vehicle's connection, the service and the flow ID.
type FlowKey = (u64, Name, u64);

impl PlainStreams {
    pub fn new(connection: &Connection, services: &Arc<Services>) -> Self {
        Self {
            connection: connection.clone(),
            services: Arc::clone(services),
            udp_flows: Mutex::default(),
        }
    }

    pub async fn serve_tcp(&self, name: &Name, origin: &Origin, stream: &mut Stream) -> Result<()> {
        let service = self.services.find(name, Protocol::Tcp)?;
        service
            .relay_tcp(origin, &mut stream.send, &mut stream.receive)
            .await
    }

    pub async fn serve_udp(
        &self,
        request: &UdpRequest,
        origin: &Origin,
        id: VehicleStreamId,
        stream: &mut Stream,
    ) -> Result<()> {
        // An open flow keeps its service, whatever a reload has changed.
        let service = match self.find_udp_flow(request, id).await {
            Some(flow) if !flow.socket.is_refused() => Arc::clone(&flow.service),
            _ => self.services.find(&request.service, Protocol::Udp)?,
        };
        let relay = async {
            let flow = self.open_udp_flow(&service, request, origin, id).await?;
            flow.relay(request, StreamId(id.stream), stream).await
        };
        // A flow counts once, although each direction has a stream.
        match request.carries_uplink() {
            true => service.counters.start_record().finish(relay.await),
            false => relay.await,
        }
    }

    /// Whether the flow of `request` is open here, and can continue.
    pub async fn has_udp_flow(&self, request: &UdpRequest, id: VehicleStreamId) -> bool {
        let flow = self.find_udp_flow(request, id).await;
        flow.is_some_and(|flow| !flow.socket.is_refused())
    }

    async fn find_udp_flow(
        &self,
        request: &UdpRequest,
        id: VehicleStreamId,
    ) -> Option<Arc<UdpFlow>> {
        let key = (id.connection, request.service.clone(), request.flow_id);
        self.udp_flows.lock().await.get(&key)?.upgrade()
    }

    async fn open_udp_flow(
        &self,
        service: &Arc<Service>,
        request: &UdpRequest,
        origin: &Origin,
        id: VehicleStreamId,
    ) -> Result<Arc<UdpFlow>> {
        let key = (id.connection, request.service.clone(), request.flow_id);
        // Held during the lookup, so that two streams of a new flow get the same socket.
        let mut flows = self.udp_flows.lock().await;
        let previous = match flows.get(&key).and_then(Weak::upgrade) {
            Some(flow) if !flow.socket.is_refused() => return Ok(flow),
            previous => previous,
        };
        let socket = service.connect_udp(origin).await?;
        let flow = Arc::new(UdpFlow::new(
            socket,
            &self.connection,
            &origin.vehicle,
            service,
            request,
        )?);
        if let Some(previous) = previous {
            flow.continue_numbering(&previous).await;
        }
        flows.retain(|_, flow| flow.strong_count() > 0);
        flows.insert(key, Arc::downgrade(&flow));
        Ok(flow)
    }
}
