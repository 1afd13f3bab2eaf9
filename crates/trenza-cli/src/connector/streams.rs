//! Relays the resumable streams to their services, and keeps them where an upgrade or a drain finds them.
//!
//! Invariant: between two polls of a stream's task, each of its bytes is in the stream, in the socket
//! of its [`OpenStream`], or in that socket's kernel buffers.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use tokio::sync::RwLock;
use trenza::resumable::{Expiry, Receiver, ResumableId, Sender, StreamHandle, StreamKind};
use trenza_forward::relay::udp::{
    EarlyInput, FlowSocket, ResumableFlow, ServiceSocket, read_clock,
};
use trenza_forward::service::{Origin, RelaySocket, Service, Services};
use trenza_wire::protocol::Refusal;

use super::authorization::Grant;
use super::errors::{find_refusal, log_error};
use crate::config::{Name, Protocol};

pub struct StreamTable {
    services: Arc<Services>,
    streams: Mutex<HashMap<ResumableId, Arc<OpenStream>>>,
    /// Each stream shares it while its socket opens, which no snapshot can record.
    pub connect_lock: RwLock<()>,
}

/// A stream whose task runs.
pub struct OpenStream {
    pub request: StreamRequest,
    pub handle: StreamHandle,
    /// Set once it is connected to the service.
    pub socket: OnceLock<RelaySocket>,
}

/// What a stream's first attachment has asked for.
pub struct StreamRequest {
    pub service: Name,
    pub origin: Origin,
    pub grant: Arc<Grant>,
    pub kind: StreamKind,
}

impl OpenStream {
    /// Whether it has no TCP connection that has carried a byte in either direction.
    pub fn is_unused(&self) -> bool {
        !matches!(self.socket.get(), Some(RelaySocket::Tcp(socket)) if !socket.is_unused())
    }

    /// Whether the vehicle's program has ended its direction, or the service lacks some of its bytes.
    pub fn has_undelivered_input(&self) -> bool {
        self.handle.has_unread_input_or_fin()
            || match self.socket.get() {
                Some(RelaySocket::Tcp(socket)) => socket.has_undelivered_input(),
                _ => false,
            }
    }
}

impl StreamTable {
    pub fn new(services: &Arc<Services>) -> Arc<Self> {
        Arc::new(Self {
            services: Arc::clone(services),
            streams: Mutex::default(),
            connect_lock: RwLock::default(),
        })
    }

    pub fn list_streams(&self) -> Vec<Arc<OpenStream>> {
        self.streams.lock().unwrap().values().cloned().collect()
    }

    /// The answer to a [`Request::Mark`](trenza_wire::protocol::Request::Mark) of `vehicle_name`.
    pub fn mark_stream(&self, vehicle_name: &str, id: ResumableId) -> Refusal {
        let stream = self.streams.lock().unwrap().get(&id).cloned();
        let stream = stream.filter(|each| each.request.origin.vehicle.name == vehicle_name);
        let Some(RelaySocket::Tcp(socket)) = stream.as_ref().and_then(|each| each.socket.get())
        else {
            return Refusal::ServiceNotConnected;
        };
        (self.services.begun_messages).mark_socket(socket);
        Refusal::OutcomePending
    }

    /// Relays a stream on the current runtime. Without a `connection`, it first opens one.
    pub fn spawn_relay(
        self: &Arc<Self>,
        request: StreamRequest,
        connection: Option<(Arc<Service>, RelaySocket)>,
        (mut sender, mut receiver): (Sender, Receiver),
    ) {
        let (service, socket) = connection.unzip();
        let (id, budget) = (sender.id(), request.grant.poll_budget.clone());
        if request.kind == StreamKind::Bytes {
            receiver.withhold_end();
        }
        let stream = Arc::new(OpenStream {
            request,
            handle: sender.create_handle(),
            socket: socket.map_or_else(OnceLock::new, OnceLock::from),
        });
        (self.streams.lock().unwrap()).insert(id, Arc::clone(&stream));
        let table = scopeguard::guard(Arc::clone(self), move |table| {
            table.streams.lock().unwrap().remove(&id);
        });
        let class = stream.request.origin.class.into();
        let relay = budget.limit_future(async move {
            let result = tokio::select! {
                biased;
                error = stream.request.grant.wait_for_revocation() => Err(error),
                result = table.relay_stream(&stream, service, &mut sender, &mut receiver) => result,
            };
            if let Some(refusal) = find_refusal(&result) {
                sender.reset(refusal as u64);
            }
            if let Err(error) = result {
                let vehicle = &stream.request.origin.vehicle.name;
                log_error(&error.context(format!("vehicle {vehicle}")));
            }
        });
        tokio::spawn(trenza::schedule_by_class(class, relay));
    }

    async fn relay_stream(
        &self,
        stream: &OpenStream,
        service: Option<Arc<Service>>,
        sender: &mut Sender,
        receiver: &mut Receiver,
    ) -> Result<()> {
        let StreamRequest { origin, kind, .. } = &stream.request;
        let find_service = |protocol| match service {
            Some(service) => Ok(service),
            None => self.services.find(&stream.request.service, protocol),
        };
        match (*kind, stream.socket.get()) {
            // Boxed to keep the task of a new TCP connection small.
            (StreamKind::Bytes, Some(RelaySocket::Tcp(socket))) => {
                let service = find_service(Protocol::Tcp)?;
                Box::pin(service.resume_tcp(origin, socket, sender, receiver)).await
            }
            (StreamKind::Bytes, _) => {
                let (service, guard) =
                    (find_service(Protocol::Tcp)?, self.connect_lock.read().await);
                let record_socket = |socket: &_| {
                    stream
                        .socket
                        .get_or_init(|| RelaySocket::Tcp(Arc::clone(socket)));
                    drop(guard);
                };
                (service.relay_observed_tcp(origin, sender, receiver, record_socket)).await
            }
            (StreamKind::Datagrams(expiry), _) => {
                let service = find_service(Protocol::Udp)?;
                Box::pin(self.relay_udp(stream, &service, expiry, sender, receiver)).await
            }
            (StreamKind::Distributed, _) => bail!(Refusal::InvalidRequest),
        }
    }

    async fn relay_udp(
        &self,
        stream: &OpenStream,
        service: &Arc<Service>,
        expiry: Expiry,
        sender: &mut Sender,
        receiver: &mut Receiver,
    ) -> Result<()> {
        let origin = &stream.request.origin;
        let _permit = origin.vehicle.reserve_socket(origin.class)?;
        let record = service.counters.start_record();
        let mut early_input = EarlyInput::default();
        let socket: Arc<ServiceSocket> = match stream.socket.get() {
            Some(RelaySocket::Udp(socket)) => Arc::clone(socket),
            _ => {
                let _guard = self.connect_lock.read().await;
                let (open, guard) = (
                    Box::pin(service.connect_udp(origin)),
                    receiver.create_pause_guard(),
                );
                let socket = Arc::new(early_input.read_during(open, receiver, guard).await?);
                stream
                    .socket
                    .get_or_init(|| RelaySocket::Udp(Arc::clone(&socket)));
                // With a new poll budget, the flow takes `early_input` in the poll that ends `_guard`.
                tokio::task::yield_now().await;
                socket
            }
        };
        let flow = ResumableFlow {
            socket: &FlowSocket::Service(Arc::clone(&socket)),
            class: origin.class,
            expiry,
            counters: &service.counters,
            is_active: &AtomicBool::default(),
        };
        let replies = stream::repeat(()).then(|()| async {
            (
                socket.receive(expiry.deadline, &service.counters).await,
                read_clock(),
            )
        });
        tokio::select! {
            biased;
            result = flow.relay(replies, sender, receiver, early_input) => result?,
            error = socket.wait_for_refusal() => return Err(error),
            never = service.monitor_udp_flow(&origin.vehicle, origin.class, &socket) => match never {},
        }
        record.finish(sender.finish().map_err(Into::into))
    }
}
