//! Serves the streams of one agent connection.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result, anyhow};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_util::task::TaskTracker;
use tracing::{debug, warn};
use trenza::{CLOSE_CODE_UNAUTHORIZED, Connection};

use super::Node;
use super::fleet::Vehicle;
use super::proxy_header::encode_proxy_header;
use super::service::Service;
use super::udp_flow::UdpFlow;
use crate::config::{ClassName, Name, Protocol, ServiceConfig};
use crate::protocol::{MAX_MESSAGE_LENGTH, Refusal, Request, Stream, UdpRequest, read_message};
use crate::relay::poll_budget::PollBudget;
use crate::relay::tcp;
use crate::upload::Manifest;

struct Session {
    node: Arc<Node>,
    connection: Connection,
    vehicle: Arc<Vehicle>,
    /// The tasks that serve streams. The agent's `Retire` request closes it.
    streams: TaskTracker,
    /// By service and flow ID.
    udp_flows: Mutex<HashMap<(Name, u64), Weak<UdpFlow>>>,
}

/// Serves `connection` until it closes or the agent retires it.
pub async fn serve(node: Arc<Node>, connection: Connection) {
    let _token = node.connections.token();
    let identity = connection.peer_identity();
    let Some(name) = identity.as_deref().and_then(super::fleet::get_vehicle_name) else {
        let reason = "the certificate has no valid vehicle name";
        warn!(reason, "connection refused");
        return connection.close(CLOSE_CODE_UNAUTHORIZED, reason);
    };
    let session = Arc::new(Session {
        vehicle: node.fleet.register_connection(name.as_str()),
        node,
        connection,
        streams: TaskTracker::new(),
        udp_flows: Mutex::default(),
    });
    let accept_streams = async {
        let budget = PollBudget::default();
        while let Ok((send, receive)) = session.connection.accept_bi().await {
            let stream = Stream { send, receive };
            let task = Arc::clone(&session).serve_stream(stream);
            session.streams.spawn(budget.limit_future(task));
            tokio::task::consume_budget().await;
        }
    };
    tokio::select! {
        () = accept_streams => {}
        () = session.streams.wait() => session.connection.close(0, "retired"),
    }
    let reason = session.connection.close_reason().map(|e| e.to_string());
    debug!(vehicle = %name, reason, "connection closed");
    session.node.fleet.unregister_connection(name.as_str());
}

impl Session {
    async fn serve_stream(self: Arc<Self>, mut stream: Stream) {
        let result = match read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await {
            Ok(Request::Tcp { service, class }) => {
                self.apply_class(&mut stream, class);
                self.serve_tcp(&service, &mut stream).await
            }
            Ok(Request::Udp(request)) => {
                self.apply_class(&mut stream, request.class);
                // Boxed to keep the task of a TCP connection small.
                Box::pin(self.serve_udp(&request, &mut stream)).await
            }
            Ok(Request::Upload(manifest)) => {
                self.apply_class(&mut stream, ClassName::Bulk);
                return self.spawn_upload(manifest, stream);
            }
            Ok(Request::Retire) => {
                self.streams.close();
                return;
            }
            Err(error) if error.is::<std::io::Error>() => Err(error),
            Err(error) => Err(error.context(Refusal::InvalidRequest)),
        };
        let Err(error) = result else { return };
        let (vehicle, description) = (&self.vehicle.name, format!("{error:#}"));
        match error.downcast_ref::<Refusal>() {
            Some(refusal) => {
                warn!(vehicle, error = description, "stream refused");
                stream.refuse(*refusal);
            }
            None => debug!(vehicle, error = description, "stream aborted"),
        }
    }

    /// Gives the gateway's direction, flow control updates included, the class of the forward.
    fn apply_class(&self, stream: &mut Stream, class: ClassName) {
        self.connection.set_default_class(class.into());
        stream.send.set_class(class.into());
    }

    fn spawn_upload(self: &Arc<Self>, manifest: Manifest, stream: Stream) {
        let session = Arc::clone(self);
        let upload = async move {
            let Vehicle {
                name,
                upload_budget,
                ..
            } = &*session.vehicle;
            let uploads = &session.node.uploads;
            uploads.receive(name, upload_budget, manifest, stream).await;
        };
        self.streams.spawn_on(upload, &self.node.background);
    }

    async fn serve_tcp(&self, name: &Name, stream: &mut Stream) -> Result<()> {
        let service = self.find_service(name, Protocol::Tcp)?;
        let _permit = self.vehicle.reserve_socket()?;
        Box::pin(self.connection.confirm_peer()).await?;
        service.counters.record_open();
        let result = match Box::pin(self.connect_tcp(&service)).await {
            Ok(socket) => {
                tcp::relay(
                    socket,
                    &mut stream.send,
                    &mut stream.receive,
                    &service.counters,
                )
                .await
            }
            Err(error) => Err(describe_unreachable(&service, error)),
        };
        service.counters.record_close(&result);
        result
    }

    async fn connect_tcp(&self, service: &Service) -> Result<TcpStream> {
        let mut socket = service.dialer.connect_tcp().await?;
        let header = self.build_proxy_header(service, socket.peer_addr()?)?;
        socket.write_all(&header).await?;
        Ok(socket)
    }

    async fn serve_udp(&self, request: &UdpRequest, stream: &mut Stream) -> Result<()> {
        let service = self.find_service(&request.service, Protocol::Udp)?;
        // A flow counts once, although each direction has a stream.
        if !request.carries_uplink() {
            return self.relay_udp(&service, request, stream).await;
        }
        service.counters.record_open();
        let result = self.relay_udp(&service, request, stream).await;
        service.counters.record_close(&result);
        result
    }

    async fn relay_udp(
        &self,
        service: &Service,
        request: &UdpRequest,
        stream: &mut Stream,
    ) -> Result<()> {
        let flow = self.open_udp_flow(service, request).await?;
        let prefix = self.build_proxy_header(service, flow.socket.peer_addr()?)?;
        flow.relay(request, &prefix, stream).await
    }

    async fn open_udp_flow(&self, service: &Service, request: &UdpRequest) -> Result<Arc<UdpFlow>> {
        let key = (request.service.clone(), request.flow_id);
        // Held during the lookup, so that two streams of a new flow get the same socket.
        let mut flows = self.udp_flows.lock().await;
        if let Some(flow) = flows.get(&key).and_then(Weak::upgrade)
            && !flow.socket.is_obsolete()
        {
            return Ok(flow);
        }
        let socket = (service.dialer.connect_udp().await)
            .map_err(|error| describe_unreachable(service, error.into()))?;
        let flow = Arc::new(UdpFlow::new(
            socket,
            &self.connection,
            &self.vehicle,
            &service.counters,
            request,
        )?);
        flows.retain(|_, flow| flow.strong_count() > 0);
        flows.insert(key, Arc::downgrade(&flow));
        Ok(flow)
    }

    fn find_service(&self, name: &Name, protocol: Protocol) -> Result<Arc<Service>> {
        (self.node.services.find(name, protocol)).ok_or_else(|| {
            anyhow!("{protocol} service \"{name}\"").context(Refusal::UnknownService)
        })
    }

    /// Empty unless the service has `proxy_protocol` set.
    fn build_proxy_header(&self, service: &Service, destination: SocketAddr) -> Result<Vec<u8>> {
        if !service.config.proxy_protocol {
            return Ok(Vec::new());
        }
        let path = (self.connection.paths().into_iter()).max_by_key(|path| path.validated);
        let source = path
            .context("the connection has no path")?
            .link
            .route
            .remote;
        let (protocol, name) = (service.config.protocol, &self.vehicle.name);
        Ok(encode_proxy_header(protocol, source, destination, name)?)
    }
}

fn describe_unreachable(service: &Service, error: anyhow::Error) -> anyhow::Error {
    let ServiceConfig { name, address, .. } = &service.config;
    let error = error.context(format!("service \"{name}\" at {address}"));
    error.context(Refusal::ServiceUnreachable)
}
