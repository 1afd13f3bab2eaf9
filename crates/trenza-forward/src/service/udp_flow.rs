//! The service's end of a UDP flow, which outlives the plain streams that carry it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::AbortHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use trenza::{Connection, RecvStream, SendStream, StreamId};
use trenza_wire::protocol::{Stream, UdpRequest};

use super::{Service, SocketPermit, Vehicle};
use crate::relay::udp::{
    self, Backlog, DeadlineExceeded, EarlyInput, Flow, FlowSocket, ServiceSocket,
};

pub struct UdpFlow {
    pub socket: Arc<ServiceSocket>,
    connection: Connection,
    pub service: Arc<Service>,
    /// The index after that of the agent's last delivered datagram.
    next_index: Mutex<u64>,
    replies: Arc<Mutex<Backlog>>,
    uplink_stream: NewestStream,
    reply_stream: NewestStream,
    /// Its ID on the vehicle's connection, which on a connector is not that of the stream itself.
    expired_reply_stream: watch::Sender<Option<u64>>,
    /// How long the flow, and with it the source port, outlives a failed stream.
    linger_timeout: Duration,
    linger_task: Mutex<Option<AbortHandle>>,
    /// Cancelled once another flow has taken over the numbering, so this one need not linger.
    replacement: CancellationToken,
    _reply_task: AbortOnDropHandle<()>,
    _permit: SocketPermit,
}

impl UdpFlow {
    pub fn new(
        socket: ServiceSocket,
        permit: SocketPermit,
        connection: &Connection,
        vehicle: &Arc<Vehicle>,
        service: &Arc<Service>,
        request: &UdpRequest,
    ) -> Self {
        let (sender, queue) = mpsc::unbounded_channel();
        let backlog = Backlog::new(queue, request);
        // The agent may repeat datagrams until their deadline.
        let linger_timeout = udp::LINGER_TIMEOUT.max(backlog.get_max_age());
        let deadline = Duration::from_millis(request.deadline_ms.into());
        let class = request.class;
        let (socket, replies) = (Arc::new(socket), Arc::new(Mutex::new(backlog)));
        let (connection, vehicle, service) = (connection.clone(), vehicle.clone(), service.clone());
        Self {
            socket: Arc::clone(&socket),
            connection: connection.clone(),
            service: Arc::clone(&service),
            next_index: Mutex::default(),
            replies: Arc::clone(&replies),
            uplink_stream: NewestStream::default(),
            reply_stream: NewestStream::default(),
            expired_reply_stream: watch::Sender::default(),
            linger_timeout,
            linger_task: Mutex::default(),
            replacement: CancellationToken::new(),
            _permit: permit,
            _reply_task: AbortOnDropHandle::new(tokio::spawn(async move {
                let counters = &service.counters;
                let queue_replies = async {
                    loop {
                        let payload = socket.receive(deadline, counters).await;
                        vehicle
                            .datagram_budget
                            .enqueue(class, &sender, payload, counters);
                        // Without a stream, nothing else drops the late replies.
                        if let Ok(mut backlog) = replies.try_lock() {
                            counters.record_dropped_datagrams(backlog.rewind(&connection));
                        }
                    }
                };
                tokio::select! {
                    biased;
                    () = queue_replies => {}
                    never = service.monitor_udp_flow(&vehicle, class, &socket) => match never {},
                }
            })),
        }
    }

    /// Relays the directions that `request` names on `stream`.
    /// `id` is the stream's ID on the vehicle's connection, and `early_input` was read from it.
    pub async fn relay(
        self: &Arc<Self>,
        request: &UdpRequest,
        id: StreamId,
        stream: &mut Stream,
        early_input: EarlyInput,
    ) -> Result<()> {
        let flow = Flow {
            request,
            socket: FlowSocket::Service(Arc::clone(&self.socket)),
            counters: &self.service.counters,
            is_active: Arc::default(),
        };
        let stop = CancellationToken::new();
        let receive = async {
            if request.carries_uplink() {
                let task = self.deliver_datagrams(&flow, &mut stream.receive, early_input);
                self.uplink_stream.run_until_replaced(id, task).await?;
            } else {
                udp::wait_for_end(&mut stream.receive).await?;
            }
            stop.cancel();
            Ok(())
        };
        let send = async {
            if request.carries_replies() {
                if let Some(previous) = request.resume.and_then(|point| point.previous_stream) {
                    let mut expired = self.expired_reply_stream.subscribe();
                    expired.wait_for(|id| *id == Some(previous)).await?;
                }
                let task = self.send_replies(&flow, id, &mut stream.send, &stop);
                self.reply_stream.run_until_replaced(id, task).await
            } else {
                stop.cancelled().await;
                Ok(stream.send.finish()?)
            }
        };
        let result = tokio::select! {
            biased;
            result = futures_util::future::try_join(receive, send) => result,
            error = self.socket.wait_for_refusal() => Err(error),
        };
        if result.is_err() && request.carries_uplink() {
            self.restart_linger_task().await;
        }
        result.map(drop)
    }

    /// Continues the numbering of `previous`, so that what the agent repeats is not delivered twice.
    pub async fn continue_numbering(&self, previous: &Self) {
        *self.next_index.lock().await = *previous.next_index.lock().await;
        previous.replacement.cancel();
    }

    async fn deliver_datagrams(
        &self,
        flow: &Flow<'_>,
        receive: &mut RecvStream,
        early_input: EarlyInput,
    ) -> Result<()> {
        let mut next_index = self.next_index.lock().await;
        let first_index = flow.request.resume.and_then(|point| point.first_index);
        let first_index = first_index.unwrap_or(*next_index);
        flow.copy_to_socket(receive, first_index, &mut next_index, early_input)
            .await
    }

    async fn send_replies(
        &self,
        flow: &Flow<'_>,
        id: StreamId,
        send: &mut SendStream,
        stop: &CancellationToken,
    ) -> Result<()> {
        let mut backlog = self.replies.lock().await;
        flow.prepare_backlog(&mut backlog, &self.connection).await;
        match flow.request.resume.map(|point| point.reply_count) {
            Some(Some(reply_count)) => backlog.resume_at(reply_count),
            Some(None) => send.write_all(&backlog.first_index().to_be_bytes()).await?,
            None => flow.counters.record_dropped_datagrams(backlog.drop_sent()),
        }
        let result = flow
            .copy_to_stream(&mut backlog, &self.connection, send, stop)
            .await;
        if result
            .as_ref()
            .is_err_and(anyhow::Error::is::<DeadlineExceeded>)
        {
            self.expired_reply_stream.send_replace(Some(id.0));
        }
        result
    }

    async fn restart_linger_task(self: &Arc<Self>) {
        let flow = Arc::clone(self);
        let task = tokio::spawn(async move {
            let linger = tokio::time::timeout(flow.linger_timeout, flow.connection.closed());
            flow.replacement.run_until_cancelled(linger).await;
        });
        if let Some(previous) = self.linger_task.lock().await.replace(task.abort_handle()) {
            previous.abort();
        }
    }
}

/// The highest ID among the streams of one direction.
#[derive(Default)]
struct NewestStream(watch::Sender<u64>);

impl NewestStream {
    /// The reset of an earlier stream may arrive late, and its datagrams would mix with the new ones.
    async fn run_until_replaced(
        &self,
        stream_id: StreamId,
        task: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.0
            .send_modify(|newest| *newest = stream_id.0.max(*newest));
        let mut newest_stream = self.0.subscribe();
        tokio::select! {
            biased;
            _ = newest_stream.wait_for(|newest| *newest > stream_id.0) => {
                bail!("a later stream continues the flow")
            }
            result = task => result,
        }
    }
}
