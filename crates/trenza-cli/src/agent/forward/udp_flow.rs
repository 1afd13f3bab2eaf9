//! The agent's end of UDP flows. Each direction has its own streams, so that an expiry in one
//! neither delays nor drops the other's datagrams.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use trenza::{Connection, StreamId};

use super::Forward;
use crate::backoff::Backoff;
use crate::protocol::{EXPIRY_CODE, Request, ResumePoint, Stream, UdpRequest, find_error_code};
use crate::relay::udp::{
    self, Backlog, DatagramSocket, DeadlineExceeded, Flow, Peer, QueueBudget, QueueReceiver,
    QueueSender,
};

/// UDP sources that one forward serves at once; datagrams of further ones are dropped.
const MAX_FLOW_COUNT: usize = 1024;
/// Longest delay before a flow that failed tries again.
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(3);

/// What a flow keeps from one stream or connection to the next.
struct FlowState {
    backlog: Backlog,
    reply_count: u64,
    connection_id: Option<u64>,
}

impl Forward {
    pub(super) async fn serve_udp(self: Arc<Self>, socket: Arc<DatagramSocket>) {
        let budget = QueueBudget::default();
        let mut queues = HashMap::<Peer, QueueSender>::new();
        let mut next_flow_id = 0;
        let deadline = Duration::from_millis(self.config.deadline_ms.into());
        loop {
            let (payload, source) = socket.receive(deadline, &self.counters).await;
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

    /// Carries one source's datagrams, on one connection after another, until it is idle.
    async fn serve_flow(
        self: Arc<Self>,
        flow_id: u64,
        socket: Arc<DatagramSocket>,
        source: Peer,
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
            peer: Some(source),
            prefix: &[],
            counters: &self.counters,
            is_active: Arc::default(),
        };
        let mut state = FlowState {
            backlog: Backlog::new(queue, flow.request),
            reply_count: 0,
            connection_id: None,
        };
        let idle = CancellationToken::new();
        let watch_activity = async {
            loop {
                sleep(udp::IDLE_TIMEOUT).await;
                if !flow.is_active.swap(false, Relaxed) {
                    return idle.cancel();
                }
            }
        };
        let relay = async {
            let mut backoff = Backoff::new(MAX_REOPEN_DELAY);
            while !idle.is_cancelled() {
                let start = Instant::now();
                self.counters.record_open();
                let result = self.relay_udp(&flow, &mut state, idle.child_token()).await;
                self.record_close(source.remote, result);
                if start.elapsed() >= MAX_REOPEN_DELAY {
                    backoff.reset();
                } else {
                    backoff.sleep().await;
                }
            }
        };
        tokio::join!(watch_activity, relay);
        self.counters
            .record_dropped_datagrams(state.backlog.count_datagrams());
    }

    /// Relays on one connection. A flow leaves a draining gateway only once another is connected.
    async fn relay_udp(
        &self,
        flow: &Flow<'_>,
        state: &mut FlowState,
        stop: CancellationToken,
    ) -> Result<()> {
        if let Some(session) = self.find_session().await? {
            return self
                .relay_resumable_udp(&session, flow, &mut state.backlog, &stop)
                .await;
        }
        let lease = self.dialer.acquire().await?;
        let connection = &lease.connection;
        if state.connection_id.replace(connection.id()) != Some(connection.id()) {
            // Only the previous connection's gateway could recognize duplicates.
            self.counters
                .record_dropped_datagrams(state.backlog.drop_sent());
        }
        let timeout = state.backlog.get_max_age();
        let stop_when_replaced = async {
            stop.run_until_cancelled(self.dialer.wait_for_replacement(&lease))
                .await;
            stop.cancel();
            sleep(timeout).await;
        };
        let stop_replies = CancellationToken::new();
        let send = async {
            let _guard = stop_replies.drop_guard_ref();
            self.send_datagrams(flow, &mut state.backlog, connection, &stop)
                .await
        };
        let receive = receive_replies(flow, &mut state.reply_count, connection, &stop_replies);
        tokio::select! {
            result = futures_util::future::try_join(send, receive) => {
                result.map(drop).inspect_err(|error| self.dialer.check_for_refusal(&lease, error))
            }
            () = stop_when_replaced => bail!("the gateway did not end the flow within {timeout:?}"),
        }
    }

    /// Continues on a new stream after each expiry. Returns once the gateway has delivered the last.
    async fn send_datagrams(
        &self,
        flow: &Flow<'_>,
        backlog: &mut Backlog,
        connection: &Connection,
        stop: &CancellationToken,
    ) -> Result<()> {
        loop {
            flow.prepare_backlog(backlog, connection).await;
            let resume = ResumePoint {
                first_index: Some(backlog.first_index()),
                ..ResumePoint::default()
            };
            let mut stream = open_stream(flow, connection, resume).await?;
            let copy = flow.copy_to_stream(backlog, connection, &mut stream.send, stop);
            match copy.await {
                Err(error) if error.is::<DeadlineExceeded>() => {
                    let peer = flow.peer.expect("a forward's socket is not connected");
                    self.record_close(peer.remote, Err(error));
                    self.counters.record_open();
                }
                Err(error) => return Err(error),
                Ok(()) => return udp::wait_for_end(&mut stream.receive).await,
            }
        }
    }
}

/// Delivers replies until the gateway has ended them after `stop`.
async fn receive_replies(
    flow: &Flow<'_>,
    reply_count: &mut u64,
    connection: &Connection,
    stop: &CancellationToken,
) -> Result<()> {
    loop {
        match follow_reply_streams(flow, reply_count, connection, stop).await {
            // A stream expired before its first index arrived, so it has no successor yet.
            Err(error) if is_expiry(&error) => {}
            result => return result,
        }
    }
}

fn is_expiry(error: &anyhow::Error) -> bool {
    find_error_code(error) == Some(EXPIRY_CODE)
}

/// Requests the replies from `reply_count`, and follows them from one stream to the next.
async fn follow_reply_streams(
    flow: &Flow<'_>,
    reply_count: &mut u64,
    connection: &Connection,
    stop: &CancellationToken,
) -> Result<()> {
    let mut first_index = *reply_count;
    let resume = ResumePoint {
        reply_count: Some(first_index),
        ..ResumePoint::default()
    };
    let mut stream = open_stream(flow, connection, resume).await?;
    loop {
        let copy = async {
            match flow
                .copy_to_socket(&mut stream.receive, first_index, reply_count)
                .await
            {
                Err(error) if is_expiry(&error) => {
                    stop.cancelled().await;
                    Ok(())
                }
                result => result,
            }
        };
        let wait_for_next = async {
            let next = wait_for_next_reply_stream(flow, connection, stream.send.id());
            let result = stop.run_until_cancelled(next).await;
            // The read reports the cause of a failure.
            let _ = stream.send.finish();
            result
        };
        (stream, first_index) = tokio::select! {
            result = copy => return result,
            Some(result) = wait_for_next => result?,
        };
    }
}

/// Returns the stream on which replies continue after an expiry, and the index of its first.
async fn wait_for_next_reply_stream(
    flow: &Flow<'_>,
    connection: &Connection,
    previous_stream: StreamId,
) -> Result<(Stream, u64)> {
    let resume = ResumePoint {
        previous_stream: Some(previous_stream.0),
        ..ResumePoint::default()
    };
    let mut stream = open_stream(flow, connection, resume).await?;
    let mut first_index = [0; 8];
    stream.receive.read_exact(&mut first_index).await?;
    Ok((stream, u64::from_be_bytes(first_index)))
}

async fn open_stream(
    flow: &Flow<'_>,
    connection: &Connection,
    resume: ResumePoint,
) -> Result<Stream> {
    let request = UdpRequest {
        resume: Some(resume),
        ..flow.request.clone()
    };
    Stream::open(connection, &Request::Udp(request)).await
}
