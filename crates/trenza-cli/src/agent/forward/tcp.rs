//! The connections of a `tcp_listen` forward, from their accept until they have a stream.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use tokio::net::TcpListener;
use trenza_forward::relay::poll_budget::PollBudget;
use trenza_forward::relay::stream::{ByteReceiver, ByteSender};
use trenza_forward::relay::tcp::{ClientTable, MESSAGE_TIMEOUT, ProgramSocket, relay};
use trenza_linux::listener::accept_with_retry;
use trenza_wire::protocol::{AGENT_STOP_REASON, Refusal, Request, Stream};

use super::Forward;
use super::drain::close_listener;
use super::feed::FeedFlow;
use crate::agent::dialer::ACQUIRE_TIMEOUT;

impl Forward {
    pub(super) async fn serve_tcp(self: Arc<Self>, listener: TcpListener) {
        let (budget, mut clients) = (PollBudget::default(), ClientTable::default());
        let mut serve_client = |(stream, client)| {
            let socket = clients.add_socket(stream, client, &self.counters);
            let forward = Arc::clone(&self);
            tokio::spawn(budget.limit_future(async move {
                forward.counters.record_open();
                let feed_flow = forward.track_tcp_flow(&socket.stream);
                let result = forward.relay_tcp(&socket, &feed_flow).await;
                feed_flow.record_result(&result);
                let result = result.map_err(Refusal::decode).inspect_err(|error| {
                    socket.report_dropped_message(forward.config.service.as_str(), error);
                });
                forward.record_close(client, result);
            }));
        };
        let accept = || accept_with_retry(self.config.class.into(), || listener.accept());
        while let Some(client) = self.drain.run_until_cancelled(accept()).await {
            serve_client(client);
        }
        // A stopping agent must refuse a client, which could otherwise write and close unaware.
        close_listener(listener).into_iter().for_each(serve_client);
        self.wait_for_messages(&clients).await;
    }

    async fn relay_tcp(&self, socket: &Arc<ProgramSocket>, feed_flow: &FeedFlow<'_>) -> Result<()> {
        // Boxed so that the task of an idle connection does not keep room for these futures.
        if let Some(session) = Box::pin(self.wait_for_route(socket, || self.find_session())).await?
        {
            feed_flow.record_stream(None);
            return self.relay_resumable_tcp(&session, socket, feed_flow).await;
        }
        let request = Request::Tcp {
            service: self.config.service.clone(),
            class: self.config.class,
        };
        let acquire_lease = || self.dialer.acquire_direct(|| socket.has_complete_message());
        let lease = Box::pin(self.wait_for_route(socket, acquire_lease)).await?;
        let mut stream = Box::pin(Stream::open(&lease.connection, &request)).await?;
        feed_flow.record_stream(Some(&lease.connection));
        let _token = self.plain_streams.token();
        let relay = relay_socket(socket, &mut stream.send, &mut stream.receive, feed_flow);
        let Some(result) = self.shutdown.run_until_cancelled(relay).await else {
            // A reset is repeated until it is acknowledged, unlike the close of the connection.
            stream.abort(0);
            Box::pin(lease.connection.ping_peer()).await?;
            bail!(AGENT_STOP_REASON);
        };
        result.inspect_err(|error| self.dialer.check_for_refusal(&lease, error))
    }

    /// Like [`repeat_search`], but fails if the client aborts, so that its connection never reaches the service.
    async fn wait_for_route<T, F: Future<Output = Result<T>>>(
        &self,
        socket: &ProgramSocket,
        find_route: impl Fn() -> F,
    ) -> Result<T> {
        let route = tokio::select! {
            biased;
            result = repeat_search(socket, find_route) => result?,
            error = socket.wait_for_abort() => return Err(error.into()),
            () = self.shutdown.cancelled() => bail!(AGENT_STOP_REASON),
        };
        socket.check_for_abort().await?;
        Ok(route)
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
