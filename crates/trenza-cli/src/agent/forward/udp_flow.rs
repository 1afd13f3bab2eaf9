//! The agent's end of UDP flows. Each direction has its own streams, so that an expiry in one
//! neither delays nor drops the other's datagrams.

mod flow_table;
mod moves;

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures_util::StreamExt;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;
use tracing::warn;
use trenza::resumable::{Session, StreamKind};
use trenza::{Connection, StreamId};
use trenza_forward::relay::udp::{
    self, Backlog, DatagramSocket, DeadlineExceeded, EarlyInput, Flow, FlowSocket, Peer,
    QueueBudget, ResumableFlow,
};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{
    EXPIRY_CODE, Request, ResumePoint, Stream, UdpRequest, find_error_code,
};
use trenza_wire::status::SessionState;

use self::flow_table::{FlowTable, MAX_FLOW_COUNT, NewFlow, TICK_INTERVAL};
use self::moves::Mobility;
use super::Forward;
use super::feed::FeedFlow;
use super::resumable::SHUTDOWN_REASON;

/// Longest delay before a flow that failed tries again.
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(3);
/// How long an idle flow waits for its end, after its last datagram has expired.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Two forwards to one service may share a connection, on which each flow needs its own ID.
static NEXT_FLOW_ID: AtomicU64 = AtomicU64::new(0);

/// What a flow keeps from one stream or connection to the next.
struct FlowState {
    backlog: Backlog,
    reply_count: u64,
    source: Peer,
    mobility: Mobility,
}

/// How a flow's datagrams end on one gateway.
#[derive(Default)]
struct UplinkEnd {
    /// The gateway gets no further datagram.
    stop: CancellationToken,
    /// It drops those that it has not delivered yet.
    discard: CancellationToken,
}

impl Forward {
    pub(super) async fn serve_udp(self: Arc<Self>, socket: Arc<DatagramSocket>) {
        let budget = QueueBudget::default();
        let mut flows = FlowTable::default();
        let deadline = Duration::from_millis(self.config.deadline_ms.into());
        let mut ticks = interval(TICK_INTERVAL);
        // A pause of this process is not idleness either.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let result = tokio::select! {
                biased;
                () = self.shutdown.cancelled() => return,
                _ = ticks.tick(), if !flows.is_empty() => {
                    flows.advance_time(self.is_service_reachable());
                    continue;
                }
                result = socket.receive(deadline, &self.counters) => result,
            };
            let Ok((payload, source)) = result else {
                continue;
            };
            self.record_datagram();
            let mobility = Mobility::new(&payload);
            let start_flow = |flow| {
                let socket = Arc::clone(&socket);
                let flow_id = NEXT_FLOW_ID.fetch_add(1, Relaxed);
                (self.dialer).spawn_task(
                    Arc::clone(&self).serve_flow(flow_id, socket, source, mobility, flow),
                );
            };
            match flows.find_queue(source, start_flow) {
                Some(queue) => budget.enqueue(self.config.class, queue, payload, &self.counters),
                None => {
                    let service = self.config.service.as_str();
                    warn!(
                        service,
                        "dropped a datagram: {MAX_FLOW_COUNT} other sources are active"
                    );
                    self.counters.record_dropped_datagrams(1);
                }
            }
        }
    }

    fn is_service_reachable(&self) -> bool {
        self.has_working_connection() && self.get_session_state() != SessionState::Pending
    }

    /// Carries one source's datagrams, on one connection after another, until its queue has ended.
    async fn serve_flow(
        self: Arc<Self>,
        flow_id: u64,
        socket: Arc<DatagramSocket>,
        source: Peer,
        mobility: Mobility,
        NewFlow {
            queue,
            is_active,
            closed,
        }: NewFlow,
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
            socket: FlowSocket::Forward(socket, source),
            counters: &self.counters,
            is_active,
        };
        let mut state = FlowState {
            backlog: Backlog::new(queue, flow.request),
            reply_count: 0,
            source,
            mobility,
        };
        let close_timeout = state.backlog.get_max_age() + CLOSE_TIMEOUT;
        let mut close_expiry = std::pin::pin!(async {
            closed.cancelled().await;
            sleep(close_timeout).await;
        });
        let mut backoff = Backoff::new(MAX_REOPEN_DELAY);
        while !state.backlog.has_ended() {
            let start = Instant::now();
            self.counters.record_open();
            let feed_flow = self.track_udp_flow(state.backlog.count_datagrams() > 0);
            tokio::select! {
                biased;
                () = &mut close_expiry => {
                    let error = anyhow!("the idle flow did not end within {close_timeout:?}");
                    self.record_close(source.remote, Err(error));
                    break;
                }
                result = self.relay_udp(&flow, &mut state, &feed_flow) => {
                    feed_flow.record_result(&result);
                    self.record_close(source.remote, result);
                }
            }
            // The next attempt may reach a socket that cannot recognize duplicates.
            self.counters
                .record_dropped_datagrams(state.backlog.drop_sent());
            if start.elapsed() >= MAX_REOPEN_DELAY {
                backoff.reset();
            } else {
                backoff.sleep().await;
            }
        }
        self.counters
            .record_dropped_datagrams(state.backlog.count_datagrams());
    }

    /// Relays on one connection. A flow leaves a draining gateway only once another is connected.
    async fn relay_udp(
        &self,
        flow: &Flow<'_>,
        state: &mut FlowState,
        feed_flow: &FeedFlow<'_>,
    ) -> Result<()> {
        if let Some(session) = self.find_session().await? {
            feed_flow.record_stream(None);
            return self
                .relay_resumable_udp(&session, flow, &mut state.backlog)
                .await;
        }
        let lease = self.dialer.acquire().await?;
        let (connection, end) = (&lease.connection, UplinkEnd::default());
        state.mobility.record_connection(connection);
        let mobility = state.mobility;
        // It has no timeout, since a slow gateway's datagrams must not arrive after those of the next.
        let stop_for_move = async {
            tokio::select! {
                () = self.dialer.wait_for_eviction(&lease) => {}
                () = self.wait_for_move(connection, mobility) => {}
            }
            end.stop.cancel();
            sleep(Duration::from_millis(self.config.deadline_ms.into())).await;
            end.discard.cancel();
            std::future::pending::<Infallible>().await
        };
        let stop_replies = CancellationToken::new();
        let send = async {
            let _guard = stop_replies.drop_guard_ref();
            self.send_datagrams(
                flow,
                state.source,
                &mut state.backlog,
                connection,
                &end,
                feed_flow,
            )
            .await
        };
        let receive = receive_replies(flow, &mut state.reply_count, connection, &stop_replies);
        tokio::select! {
            result = futures_util::future::try_join(send, receive) => {
                result.map(drop).inspect_err(|error| self.dialer.check_for_refusal(&lease, error))
            }
            never = stop_for_move => match never {},
        }
    }

    async fn relay_resumable_udp(
        &self,
        session: &Session,
        flow: &Flow<'_>,
        backlog: &mut Backlog,
    ) -> Result<()> {
        let expiry = udp::convert_expiry(flow.request);
        let (mut sender, mut receiver, _watch) =
            self.open_resumable_stream(session, StreamKind::Datagrams(expiry))?;
        let flow = ResumableFlow {
            socket: &flow.socket,
            class: self.config.class,
            expiry,
            counters: &self.counters,
            is_active: &flow.is_active,
        };
        // Datagrams may have expired while the flow waited for its session.
        let datagrams = backlog.drain().skip_while(|(_, arrival)| {
            let is_late = udp::read_clock() - *arrival > expiry.deadline;
            self.counters.record_dropped_datagrams(is_late.into());
            ready(is_late)
        });
        tokio::select! {
            result = flow.relay(datagrams, &mut sender, &mut receiver, EarlyInput::default()) => result?,
            () = self.shutdown.cancelled() => bail!(SHUTDOWN_REASON),
        }
        Ok(sender.finish()?)
    }

    /// Continues on a new stream after each expiry. Returns once the gateway has delivered the last.
    async fn send_datagrams(
        &self,
        flow: &Flow<'_>,
        source: Peer,
        backlog: &mut Backlog,
        connection: &Connection,
        end: &UplinkEnd,
        feed_flow: &FeedFlow<'_>,
    ) -> Result<()> {
        loop {
            flow.prepare_backlog(backlog, connection).await;
            let resume = ResumePoint {
                first_index: Some(backlog.first_index()),
                ..ResumePoint::default()
            };
            let mut stream = open_stream(flow, connection, resume).await?;
            feed_flow.record_stream(Some(connection));
            let (first_index, is_last) = (backlog.first_index(), end.discard.is_cancelled());
            let copy = async {
                (flow.copy_to_stream(backlog, connection, &mut stream.send, &end.stop)).await?;
                udp::wait_for_end(&mut stream.receive).await
            };
            let result = tokio::select! {
                result = copy => result,
                // An empty stream replaces this one, so its end proves that nothing more is delivered.
                () = end.discard.cancelled(), if !is_last => {
                    stream.send.reset(EXPIRY_CODE);
                    self.counters.record_dropped_datagrams(backlog.drop_sent());
                    continue;
                }
            };
            match result {
                Err(error) if error.is::<DeadlineExceeded>() => {
                    if backlog.first_index() > first_index {
                        feed_flow.record_delivery();
                    }
                    let result = Err(error);
                    feed_flow.record_result(&result);
                    self.record_close(source.remote, result);
                    self.counters.record_open();
                }
                result => return result,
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
                .copy_to_socket(
                    &mut stream.receive,
                    first_index,
                    reply_count,
                    EarlyInput::default(),
                )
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
    let mut stream = Stream::open(connection, &Request::Udp(request)).await?;
    stream.send.set_class(flow.request.class.into());
    Ok(stream)
}
