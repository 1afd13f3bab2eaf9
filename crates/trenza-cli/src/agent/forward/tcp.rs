//! The connections of a `tcp_listen` forward, from their accept until they have a stream.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, anyhow, bail};
use trenza::ConnectionError;
use trenza_forward::relay::open_order::{OpenOrder, OpenPosition};
use trenza_forward::relay::poll_budget::PollBudget;
use trenza_forward::relay::stream::{ByteReceiver, ByteSender};
use trenza_forward::relay::tcp::{MESSAGE_TIMEOUT, ProgramSocket, relay};
use trenza_linux::listener::accept_with_retry;
use trenza_wire::protocol::{AGENT_STOP_REASON, Refusal, Request};

use super::Forward;
use super::descriptor_share::DescriptorShare;
use super::feed::FeedFlow;
use super::message::{Exposure, Failure};
use super::message_queue::KeptMessage;
use crate::agent::dialer::ACQUIRE_TIMEOUT;
use crate::agent::listener::SharedTcpListener;

/// A gateway's initial receive window for a stream, which grows only once a service reads.
const PLAIN_STREAM_WINDOW: u64 = 512 << 10;

impl Forward {
    pub(super) async fn serve_tcp(self: Arc<Self>, listener: Arc<SharedTcpListener>) {
        let (budget, clients) = (PollBudget::default(), Arc::clone(&listener.clients));
        let (mut order, priority) = (OpenOrder::default(), self.config.class.into());
        let mut serve_client = |(stream, client)| {
            let socket = (clients.lock().unwrap()).add_socket(stream, client, &self.counters);
            let (forward, position) = (Arc::clone(&self), order.take_position());
            let queue_position = self.messages.join_kept_messages(position.index());
            forward.counters.record_open();
            tokio::spawn(budget.limit_future(async move {
                let feed_flow = forward.track_tcp_flow(&socket.stream);
                let result = forward
                    .relay_tcp(&socket, &feed_flow, position, queue_position)
                    .await;
                feed_flow.record_result(&result);
                let result = result.map_err(Refusal::decode).inspect_err(|error| {
                    socket.report_dropped_message(forward.config.service.as_str(), error);
                });
                forward.record_close(client, result);
            }));
        };
        let mut share = DescriptorShare::new(priority);
        let accept_clients = async {
            loop {
                self.messages.wait_for_room().await;
                let client = accept_with_retry(priority, || listener.socket.accept()).await;
                let descriptor = client.0.as_raw_fd();
                serve_client(client);
                share
                    .wait_for_room(descriptor, &clients, &self.counters)
                    .await;
            }
        };
        self.drain.run_until_cancelled(accept_clients).await;
        // A stopping agent must refuse a client, which could otherwise write and close unaware.
        for client in listener.release().await {
            serve_client(client);
        }
        self.wait_for_messages(&clients).await;
    }

    async fn relay_tcp(
        &self,
        socket: &Arc<ProgramSocket>,
        feed_flow: &FeedFlow<'_>,
        position: OpenPosition,
        mut queue_position: Option<OpenPosition>,
    ) -> Result<()> {
        let index = position.index();
        let attempt = async {
            if queue_position.is_some() {
                Box::pin(self.check_new_message(socket)).await?;
                queue_position = None;
            }
            self.relay_on_stream(socket, feed_flow, position).await
        };
        let Err(failure) = attempt.await else {
            return Ok(());
        };
        let message = KeptMessage::new(&self.messages, index, queue_position);
        let relay = |position| self.relay_on_stream(socket, feed_flow, position);
        // Boxed so that the task of an idle connection keeps no room for it.
        Box::pin(self.repeat_message(socket, feed_flow, message, failure, relay)).await
    }

    async fn relay_on_stream(
        &self,
        socket: &Arc<ProgramSocket>,
        feed_flow: &FeedFlow<'_>,
        position: OpenPosition,
    ) -> Result<(), Failure> {
        let mut position = Some(position);
        // Boxed so that the task of an idle connection does not keep room for these futures.
        Box::pin(self.run_until_abort(socket, self.wait_for_coverage())).await?;
        let mut session = Box::pin(self.wait_for_route(socket, || self.find_session())).await?;
        if session.is_some() {
            Box::pin(socket.wait_for_turn(position.take())).await?;
        }
        if let Some(silent) = session.take_if(|each| self.is_connector_silent(each)) {
            let avoid = self.avoid_silent_connector(socket, silent);
            session = Box::pin(self.run_until_abort(socket, avoid)).await??;
            Box::pin(socket.wait_for_turn(None)).await?;
        }
        if let Some(session) = session {
            feed_flow.record_stream(None);
            return self.relay_resumable_tcp(&session, socket, feed_flow).await;
        }
        let request = Request::Tcp {
            service: self.config.service.clone(),
            class: self.config.class,
            can_restart: true,
        };
        let acquire_lease = || self.dialer.acquire_direct(|| socket.has_complete_message());
        let lease = Box::pin(self.wait_for_route(socket, acquire_lease)).await?;
        Box::pin(socket.wait_for_turn(position)).await?;
        socket.keep_input(PLAIN_STREAM_WINDOW);
        let open = Box::pin(self.dialer.open_stream(&lease.connection, &request));
        let mut stream = open.await.map_err(Failure::unsent)?;
        stream.assign_credit(&self.config.service);
        feed_flow.record_stream(Some(&lease.connection));
        let _token = self.plain_streams.token();
        let relay = relay_socket(socket, &mut stream.send, &mut stream.receive, feed_flow);
        let Some(result) = self.shutdown.run_until_cancelled(relay).await else {
            // A reset is repeated until it is acknowledged, unlike the close of the connection.
            stream.abort(0);
            let _ = Box::pin(lease.connection.ping_peer()).await;
            return Err(anyhow!(AGENT_STOP_REASON).into());
        };
        let Err(error) = result else { return Ok(()) };
        self.dialer.check_for_refusal(&lease, &error);
        let mut failure = Failure::from(error);
        // A close with code 0 says that the record lists none of the streams that have arrived.
        let lacks_proof = |reason| {
            matches!(reason, ConnectionError::PeerApplication { code: 0, .. })
                && stream.send.acknowledged_offset() > 0
        };
        let search = lease.get_record_search();
        if matches!(failure.exposure, Exposure::Unknown)
            && !lease.connection.close_reason().is_none_or(lacks_proof)
            && search.may_have_record()
        {
            failure.exposure = Exposure::Direct(search, stream.send.id().0);
        }
        Err(failure)
    }

    /// Like [`repeat_search`], but fails if the client aborts, so that its connection never reaches the service.
    async fn wait_for_route<T, F: Future<Output = Result<T>>>(
        &self,
        socket: &ProgramSocket,
        find_route: impl Fn() -> F,
    ) -> Result<T> {
        let route = self.run_until_abort(socket, repeat_search(socket, find_route));
        route.await?
    }

    /// Fails if the client aborts or the agent stops before `future` is complete.
    pub(super) async fn run_until_abort<T>(
        &self,
        socket: &ProgramSocket,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            error = socket.wait_for_abort() => Err(error.into()),
            () = self.shutdown.cancelled() => bail!(AGENT_STOP_REASON),
        }
    }
}

/// Awaits `find_route`, again after each of its timeouts if the client has sent a complete message.
pub(super) async fn repeat_search<T, F: Future<Output = Result<T>>>(
    socket: &ProgramSocket,
    find_route: impl Fn() -> F,
) -> Result<T> {
    let start = Instant::now();
    loop {
        let attempt_start = Instant::now();
        match find_route().await {
            Err(_)
                if attempt_start.elapsed() >= ACQUIRE_TIMEOUT
                    && start.elapsed() < MESSAGE_TIMEOUT
                    && socket.has_complete_message() => {}
            result => return result,
        }
    }
}

pub(super) async fn relay_socket(
    socket: &Arc<ProgramSocket>,
    sender: &mut impl ByteSender,
    receiver: &mut impl ByteReceiver,
    feed_flow: &FeedFlow<'_>,
) -> Result<()> {
    relay(socket, &mut feed_flow.track_sender(sender), receiver).await
}
