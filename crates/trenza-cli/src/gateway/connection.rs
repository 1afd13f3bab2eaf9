//! Serves the streams of one agent connection.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, Weak};

use anyhow::{Context, Result, anyhow};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{debug, warn};
use trenza::{CLOSE_CODE_UNAUTHORIZED, Connection};

use super::Node;
use super::fleet::Vehicle;
use super::proxy_header::encode_proxy_header;
use super::service::Service;
use crate::config::{ClassName, Name, Protocol, ServiceConfig};
use crate::protocol::{MAX_MESSAGE_LENGTH, Refusal, Request, Stream, UdpRequest, read_message};
use crate::relay::udp::Flow;
use crate::relay::{tcp, udp};
use crate::upload::Manifest;

struct Session {
    node: Arc<Node>,
    connection: Connection,
    vehicle: Arc<Vehicle>,
    /// The tasks that serve streams. The agent's `Retire` request closes it.
    streams: TaskTracker,
    /// By service and flow ID.
    flow_sockets: Mutex<HashMap<(Name, u64), Weak<FlowSocket>>>,
}

struct FlowSocket {
    socket: UdpSocket,
    /// The highest ID among the flow's streams.
    newest_stream: watch::Sender<u64>,
    _permit: OwnedSemaphorePermit,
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
        flow_sockets: Mutex::default(),
    });
    let accept_streams = async {
        while let Ok((send, receive)) = session.connection.accept_bi().await {
            let stream = Stream { send, receive };
            (session.streams).spawn(Arc::clone(&session).serve_stream(stream));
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
        service.counters.record_open();
        let result = match Box::pin(self.connect_tcp(&service)).await {
            Ok(socket) => tcp::relay(socket, stream, &service.counters).await,
            Err(error) => Err(describe_unreachable(&service, error)),
        };
        service.counters.record_close(&result);
        result
    }

    async fn connect_tcp(&self, service: &Service) -> Result<TcpStream> {
        let mut socket = service.connect_tcp().await?;
        let header = self.build_proxy_header(service, socket.peer_addr()?)?;
        socket.write_all(&header).await?;
        Ok(socket)
    }

    async fn serve_udp(&self, request: &UdpRequest, stream: &mut Stream) -> Result<()> {
        let service = self.find_service(&request.service, Protocol::Udp)?;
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
        let flow_socket = self.open_flow_socket(service, request).await?;
        let socket = &flow_socket.socket;
        let destination = socket.peer_addr()?;
        let flow = Flow {
            request,
            socket,
            destination,
            prefix: &self.build_proxy_header(service, destination)?,
            counters: &service.counters,
            is_active: AtomicBool::new(false),
        };
        let (queue, mut queue_receiver) = mpsc::unbounded_channel();
        let receive_replies = async {
            loop {
                let (payload, _) = udp::receive_datagram(socket).await?;
                (self.vehicle.datagram_budget).enqueue(&queue, payload, &service.counters);
            }
        };
        let stop = CancellationToken::new();
        // The reset of an earlier stream may arrive late, and its datagrams would mix with the new ones.
        let stream_id = stream.send.id().0;
        flow_socket
            .newest_stream
            .send_modify(|newest| *newest = stream_id.max(*newest));
        let mut newest_stream = flow_socket.newest_stream.subscribe();
        let result = tokio::select! {
            biased;
            _ = newest_stream.wait_for(|newest| *newest > stream_id) => {
                Err(anyhow!("a later stream continues the flow"))
            }
            result = flow.relay(&self.connection, stream, &mut queue_receiver, &stop) => result,
            result = receive_replies => result,
        };
        if result.is_err() && self.connection.close_reason().is_none() {
            // Keeps the source port for the stream on which the agent continues the flow.
            tokio::spawn(async move {
                tokio::time::sleep(udp::IDLE_TIMEOUT).await;
                drop(flow_socket);
            });
        }
        result
    }

    async fn open_flow_socket(
        &self,
        service: &Service,
        request: &UdpRequest,
    ) -> Result<Arc<FlowSocket>> {
        let key = (request.service.clone(), request.flow_id);
        let existing = (self.flow_sockets.lock().unwrap().get(&key)).and_then(Weak::upgrade);
        if let Some(flow_socket) = existing {
            return Ok(flow_socket);
        }
        let flow_socket = Arc::new(FlowSocket {
            _permit: self.vehicle.reserve_socket()?,
            newest_stream: watch::Sender::default(),
            socket: (service.connect_udp().await)
                .map_err(|error| describe_unreachable(service, error.into()))?,
        });
        let mut flow_sockets = self.flow_sockets.lock().unwrap();
        flow_sockets.retain(|_, socket| socket.strong_count() > 0);
        flow_sockets.insert(key, Arc::downgrade(&flow_socket));
        Ok(flow_socket)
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
