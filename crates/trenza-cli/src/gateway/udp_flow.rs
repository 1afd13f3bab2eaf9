//! The gateway's end of a UDP flow, which outlives the streams that carry it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, bail};
use tokio::net::UdpSocket;
use tokio::sync::{Mutex, OwnedSemaphorePermit, mpsc, watch};
use tokio_util::sync::CancellationToken;
use trenza::{Connection, StreamId};

use super::fleet::Vehicle;
use crate::protocol::{Stream, UdpRequest};
use crate::relay::TrafficCounters;
use crate::relay::udp::{self, Flow, FlowState, QueueSender};

pub struct UdpFlow {
    /// Connected to the service.
    pub socket: UdpSocket,
    vehicle: Arc<Vehicle>,
    counters: Arc<TrafficCounters>,
    replies: QueueSender,
    /// Locked on behalf of the newest stream.
    state: Mutex<FlowState>,
    /// The highest ID among the flow's streams.
    newest_stream: watch::Sender<u64>,
    _permit: OwnedSemaphorePermit,
}

impl UdpFlow {
    pub fn new(
        socket: UdpSocket,
        vehicle: &Arc<Vehicle>,
        counters: &Arc<TrafficCounters>,
        request: &UdpRequest,
    ) -> Result<Self> {
        let (replies, queue) = mpsc::unbounded_channel();
        Ok(Self {
            socket,
            vehicle: Arc::clone(vehicle),
            counters: Arc::clone(counters),
            replies,
            state: Mutex::new(FlowState::new(queue, request)),
            newest_stream: watch::Sender::default(),
            _permit: vehicle.reserve_socket()?,
        })
    }

    /// Relays on `stream`, and puts `prefix` before each payload for the service.
    pub async fn relay(
        &self,
        connection: &Connection,
        request: &UdpRequest,
        prefix: &[u8],
        stream: &mut Stream,
    ) -> Result<()> {
        let flow = Flow {
            request,
            socket: &self.socket,
            destination: self.socket.peer_addr()?,
            prefix,
            counters: &self.counters,
            is_active: AtomicBool::new(false),
        };
        let stream_id = stream.send.id();
        let relay = async {
            let mut state = self.state.lock().await;
            self.counters
                .record_dropped_datagrams(state.backlog.rewind(connection));
            match request.resume {
                Some(resume) => state.backlog.resume_at(resume.reply_count),
                None => self
                    .counters
                    .record_dropped_datagrams(state.backlog.drop_sent()),
            }
            let first_index = request
                .resume
                .map_or(state.next_delivery_index, |resume| resume.first_index);
            let stop = CancellationToken::new();
            tokio::select! {
                result = flow.relay(stream, &mut state, first_index, &stop) => result,
                result = self.receive_replies(|| {}) => result,
            }
        };
        self.run_until_replaced(stream_id, relay).await
    }

    /// Keeps the source port, and the replies that are not late, for the stream on which the agent
    /// continues the flow after `stream_id` has failed.
    pub async fn wait_for_next_stream(
        self: Arc<Self>,
        connection: Connection,
        stream_id: StreamId,
    ) {
        let buffer_replies = async {
            let backlog = &mut self.state.lock().await.backlog;
            // The agent may repeat datagrams until their deadline.
            let timeout = udp::IDLE_TIMEOUT.max(backlog.get_max_age());
            let drop_late = || {
                self.counters
                    .record_dropped_datagrams(backlog.rewind(&connection))
            };
            tokio::time::timeout(timeout, self.receive_replies(drop_late)).await?
        };
        tokio::select! {
            _ = self.run_until_replaced(stream_id, buffer_replies) => {}
            _ = connection.closed() => {}
        }
    }

    /// The reset of an earlier stream may arrive late, and its datagrams would mix with the new ones.
    async fn run_until_replaced(
        &self,
        stream_id: StreamId,
        task: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.newest_stream
            .send_modify(|newest| *newest = stream_id.0.max(*newest));
        let mut newest_stream = self.newest_stream.subscribe();
        tokio::select! {
            biased;
            _ = newest_stream.wait_for(|newest| *newest > stream_id.0) => {
                bail!("a later stream continues the flow")
            }
            result = task => result,
        }
    }

    async fn receive_replies(&self, mut on_reply: impl FnMut()) -> Result<()> {
        loop {
            let (payload, _) = udp::receive_datagram(&self.socket).await?;
            self.vehicle
                .datagram_budget
                .enqueue(&self.replies, payload, &self.counters);
            on_reply();
        }
    }
}
