//! A `[[forwards]]` entry: a local listener whose traffic goes to one service.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use super::dialer::Dialer;
use crate::backoff::Backoff;
use crate::config::{ForwardConfig, Protocol};
use crate::daemon::accept_with_retry;
use crate::protocol::{Refusal, Request, ResumePoint, Stream, UdpRequest};
use crate::relay::udp::{
    DeadlineExceeded, Flow, FlowState, QueueBudget, QueueReceiver, QueueSender,
};
use crate::relay::{TrafficCounters, tcp, udp};
use crate::status::ForwardStatus;

const LISTEN_BACKLOG: u32 = 4096;
/// UDP sources that one forward serves at once; datagrams of further ones are dropped.
const MAX_FLOW_COUNT: usize = 1024;
/// Longest delay before a flow that failed opens another stream.
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(3);

pub struct Forward {
    /// `listen` is the bound address.
    config: ForwardConfig,
    dialer: Arc<Dialer>,
    counters: TrafficCounters,
}

impl Forward {
    /// Binds the listener and starts serving it.
    pub async fn spawn(config: &ForwardConfig, dialer: Arc<Dialer>) -> Result<Arc<Self>> {
        let create = |listen| {
            Arc::new(Self {
                config: ForwardConfig {
                    listen,
                    ..config.clone()
                },
                dialer,
                counters: TrafficCounters::default(),
            })
        };
        let describe = || format!("cannot bind {}_listen {}", config.protocol, config.listen);
        let forward;
        match config.protocol {
            Protocol::Tcp => {
                let listener = bind_tcp_listener(config.listen).with_context(describe)?;
                forward = create(listener.local_addr()?);
                tokio::spawn(Arc::clone(&forward).serve_tcp(listener));
            }
            Protocol::Udp => {
                let socket = udp::bind_socket(config.listen).await;
                let socket = Arc::new(socket.with_context(describe)?);
                forward = create(socket.local_addr()?);
                tokio::spawn(Arc::clone(&forward).serve_udp(socket));
            }
        }
        Ok(forward)
    }

    pub fn get_status(&self) -> ForwardStatus {
        ForwardStatus {
            service: self.config.service.clone(),
            protocol: self.config.protocol,
            listen: self.config.listen,
            class: self.config.class,
            connection: self.dialer.get_status(),
            traffic: self.counters.take_snapshot(),
        }
    }

    async fn serve_tcp(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (socket, client) = accept_with_retry(|| listener.accept()).await;
            let forward = Arc::clone(&self);
            tokio::spawn(async move {
                forward.counters.record_open();
                let result = forward.relay_tcp(socket).await;
                forward.record_close(client, result);
            });
        }
    }

    async fn relay_tcp(&self, socket: TcpStream) -> Result<()> {
        let request = Request::Tcp {
            service: self.config.service.clone(),
            class: self.config.class,
        };
        // Boxed so that the task of an idle connection does not keep room for these futures.
        let lease = Box::pin(self.dialer.acquire()).await?;
        let mut stream = Box::pin(Stream::open(&lease.connection, &request)).await?;
        tcp::relay(socket, &mut stream, &self.counters).await
    }

    async fn serve_udp(self: Arc<Self>, socket: Arc<UdpSocket>) {
        let budget = QueueBudget::default();
        let mut queues = HashMap::<SocketAddr, QueueSender>::new();
        let mut next_flow_id = 0;
        loop {
            let (payload, source) = accept_with_retry(|| udp::receive_datagram(&socket)).await;
            if queues.get(&source).is_none_or(QueueSender::is_closed) {
                queues.retain(|_, queue| !queue.is_closed());
                if queues.len() >= MAX_FLOW_COUNT {
                    self.counters.record_dropped_datagrams(1);
                    continue;
                }
                let (sender, receiver) = mpsc::unbounded_channel();
                queues.insert(source, sender);
                let socket = Arc::clone(&socket);
                tokio::spawn(Arc::clone(&self).serve_flow(next_flow_id, socket, source, receiver));
                next_flow_id += 1;
            }
            budget.enqueue(&queues[&source], payload, &self.counters);
        }
    }

    /// Carries one source's datagrams, on one stream after another, until it is idle.
    async fn serve_flow(
        self: Arc<Self>,
        flow_id: u64,
        socket: Arc<UdpSocket>,
        source: SocketAddr,
        queue: QueueReceiver,
    ) {
        let flow = Flow {
            request: &UdpRequest {
                service: self.config.service.clone(),
                class: self.config.class,
                flow_id,
                deadline_ms: self.config.deadline_ms,
                max_extension_ms: self.config.max_extension_ms,
                resume: None,
            },
            socket: &socket,
            destination: source,
            prefix: &[],
            counters: &self.counters,
            is_active: AtomicBool::new(false),
        };
        let mut state = FlowState::new(queue, flow.request);
        let idle = CancellationToken::new();
        let watch_activity = async {
            loop {
                sleep(udp::IDLE_TIMEOUT).await;
                if !flow.is_active.swap(false, Relaxed) {
                    return idle.cancel();
                }
            }
        };
        let relay_streams = async {
            let mut backoff = Backoff::new(MAX_REOPEN_DELAY);
            let mut connection_id = None;
            while !idle.is_cancelled() {
                let start = Instant::now();
                self.counters.record_open();
                let result = self
                    .relay_udp(&flow, &mut state, &mut connection_id, idle.child_token())
                    .await;
                let is_expired = result.as_ref().is_err_and(|e| e.is::<DeadlineExceeded>());
                self.record_close(source, result);
                if is_expired || start.elapsed() >= MAX_REOPEN_DELAY {
                    backoff.reset();
                } else {
                    backoff.sleep().await;
                }
            }
        };
        tokio::join!(watch_activity, relay_streams);
        self.counters
            .record_dropped_datagrams(state.backlog.count_datagrams());
    }

    /// Relays on one stream. A flow leaves a draining gateway only once another is connected.
    async fn relay_udp(
        &self,
        flow: &Flow<'_>,
        state: &mut FlowState,
        previous_connection_id: &mut Option<u64>,
        stop: CancellationToken,
    ) -> Result<()> {
        let lease = self.dialer.acquire().await?;
        let connection_id = lease.connection.id();
        if previous_connection_id.replace(connection_id) != Some(connection_id) {
            // Only the previous connection's gateway could recognize duplicates.
            self.counters
                .record_dropped_datagrams(state.backlog.drop_sent());
        }
        self.counters
            .record_dropped_datagrams(state.backlog.rewind(&lease.connection));
        let reply_count = state.next_delivery_index;
        let request = Request::Udp(UdpRequest {
            resume: Some(ResumePoint {
                first_index: state.backlog.first_index(),
                reply_count,
            }),
            ..flow.request.clone()
        });
        let mut stream = Stream::open(&lease.connection, &request).await?;
        let stop_when_replaced = async {
            self.dialer.wait_for_replacement(&lease).await;
            stop.cancel();
            std::future::pending().await
        };
        tokio::select! {
            result = flow.relay(&mut stream, state, reply_count, &stop) => result,
            result = stop_when_replaced => result,
        }
    }

    fn record_close(&self, client: SocketAddr, result: Result<()>) {
        self.counters.record_close(&result);
        let service = self.config.service.as_str();
        match result.map_err(Refusal::decode) {
            Ok(()) => {}
            Err(error) if error.is::<Refusal>() => warn!(service, %client, %error, "refused"),
            Err(error) => info!(service, %client, %error, "forwarding aborted"),
        }
    }
}

fn bind_tcp_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = tcp::create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
