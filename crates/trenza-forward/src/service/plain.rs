//! Serves plain streams, which unlike resumable ones end with their QUIC connection.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use anyhow::Result;
use tokio::sync::Mutex;
use trenza::{Connection, StreamId};
use trenza_wire::connector::VehicleStreamId;
use trenza_wire::protocol::{Stream, UdpRequest};
use trenza_wire::values::{Name, Protocol};

use super::udp_flow::UdpFlow;
use super::{Origin, Service, Services};
use crate::relay::stream::ByteReceiver;
use crate::relay::udp::EarlyInput;

/// The plain streams of one connection, from a vehicle or from a gateway.
pub struct PlainStreams {
    connection: Connection,
    services: Arc<Services>,
    udp_flows: Mutex<HashMap<FlowKey, FlowEntry>>,
}

/// The ID of the vehicle's connection, the service and the flow ID.
type FlowKey = (u64, Name, u64);

#[derive(Default)]
struct FlowEntry {
    flow: Weak<UdpFlow>,
    /// Held while the flow opens, so that its streams get one socket and no other flow waits.
    open_lock: Arc<Mutex<()>>,
}

impl FlowEntry {
    fn is_in_use(&self) -> bool {
        self.flow.strong_count() > 0 || Arc::strong_count(&self.open_lock) > 1
    }
}

impl PlainStreams {
    pub fn new(connection: &Connection, services: &Arc<Services>) -> Self {
        Self {
            connection: connection.clone(),
            services: Arc::clone(services),
            udp_flows: Mutex::default(),
        }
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
            let (mut early_input, guard) =
                (EarlyInput::default(), stream.receive.create_pause_guard());
            let open = Box::pin(self.open_udp_flow(&service, request, origin, id));
            let flow = if request.carries_uplink() {
                early_input
                    .read_during(open, &mut stream.receive, guard)
                    .await?
            } else {
                open.await?
            };
            flow.relay(request, StreamId(id.stream), stream, early_input)
                .await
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
        self.udp_flows.lock().await.get(&key)?.flow.upgrade()
    }

    /// Also removes the entries of ended flows.
    async fn get_open_lock(&self, key: &FlowKey) -> Arc<Mutex<()>> {
        let mut flows = self.udp_flows.lock().await;
        if !flows.contains_key(key) {
            flows.retain(|_, entry| entry.is_in_use());
        }
        Arc::clone(&flows.entry(key.clone()).or_default().open_lock)
    }

    async fn open_udp_flow(
        &self,
        service: &Arc<Service>,
        request: &UdpRequest,
        origin: &Origin,
        id: VehicleStreamId,
    ) -> Result<Arc<UdpFlow>> {
        let key = (id.connection, request.service.clone(), request.flow_id);
        let _guard = self.get_open_lock(&key).await.lock_owned().await;
        let previous = match self.find_udp_flow(request, id).await {
            Some(flow) if !flow.socket.is_refused() => return Ok(flow),
            previous => previous,
        };
        let permit = origin.vehicle.reserve_socket(request.class)?;
        let socket = service.connect_udp(origin).await?;
        let flow = Arc::new(UdpFlow::new(
            socket,
            permit,
            &self.connection,
            &origin.vehicle,
            service,
            request,
        ));
        if let Some(previous) = previous {
            flow.continue_numbering(&previous).await;
        }
        self.udp_flows.lock().await.entry(key).or_default().flow = Arc::downgrade(&flow);
        Ok(flow)
    }
}
