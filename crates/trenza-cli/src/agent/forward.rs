//! A `[[forwards]]` entry: a local listener whose traffic goes to one service.

mod feed;
mod resumable;
mod service_state;
mod udp_flow;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{info, warn};
use trenza::resumable::Client;

use self::feed::{FeedFlow, FeedState};
use self::service_state::ServiceStates;
use super::dialer::Dialer;
use crate::config::{ForwardConfig, Protocol};
use crate::daemon::listener::{accept_with_retry, bind_tcp_listener};
use crate::protocol::{AGENT_STOP_REASON, Refusal, Request, Stream};
use crate::relay::poll_budget::PollBudget;
use crate::relay::stream::{ByteReceiver, ByteSender};
use crate::relay::{TrafficCounters, tcp, udp};
use crate::status::ForwardStatus;

pub struct Forward {
    /// `listen` is the bound address.
    config: ForwardConfig,
    pub dialer: Arc<Dialer>,
    client: Client,
    shutdown: CancellationToken,
    /// The TCP connections on plain streams.
    plain_streams: TaskTracker,
    counters: Arc<TrafficCounters>,
    feed: Mutex<FeedState>,
    service_states: ServiceStates,
}

impl Forward {
    /// Binds the listener and starts serving it.
    pub fn spawn(
        config: &ForwardConfig,
        dialer: Arc<Dialer>,
        state_directory: &Path,
    ) -> Result<Arc<Self>> {
        let client = resumable::create_client(config, &dialer)?;
        let create = |listen| {
            Arc::new(Self {
                config: ForwardConfig {
                    listen,
                    ..config.clone()
                },
                dialer,
                client,
                shutdown: CancellationToken::new(),
                plain_streams: TaskTracker::new(),
                counters: Arc::default(),
                feed: Mutex::default(),
                service_states: ServiceStates::default(),
            })
        };
        let describe = || format!("cannot bind {}_listen {}", config.protocol, config.listen);
        let forward;
        match config.protocol {
            Protocol::Tcp => {
                let socket = tcp::create_socket(config.listen).with_context(describe)?;
                let listener = bind_tcp_listener(socket, config.listen).with_context(describe)?;
                forward = create(listener.local_addr()?);
                let marker_name =
                    format!("feed-{}-{}", config.service, config.listen).replace(':', "-");
                forward.open_feed_marker(state_directory.join(marker_name));
                tokio::spawn(Arc::clone(&forward).serve_tcp(listener));
            }
            Protocol::Udp => {
                let socket =
                    Arc::new(udp::DatagramSocket::bind(config.listen).with_context(describe)?);
                forward = create(socket.local_addr()?);
                tokio::spawn(Arc::clone(&forward).serve_udp(socket));
            }
        }
        tokio::spawn(Arc::clone(&forward).follow_announcements());
        tokio::spawn(Arc::clone(&forward).follow_service_states());
        Ok(forward)
    }

    pub fn get_status(&self) -> ForwardStatus {
        ForwardStatus {
            service: self.config.service.clone(),
            protocol: self.config.protocol,
            listen: self.config.listen,
            class: self.config.class,
            session: self.get_session_state(),
            service_state: self.get_service_state(),
            resumable: self.client.stats().into(),
            connection: self.dialer.get_status(),
            traffic: self.counters.take_snapshot(),
        }
    }

    /// The rate is 0 if every working link bars the forward's class.
    fn has_working_connection(&self) -> bool {
        let connection = self.dialer.watch_connection().borrow().clone();
        connection
            .is_some_and(|each| !each.is_stalled() && each.rate_estimate(self.dialer.class) > 0)
    }

    async fn serve_tcp(self: Arc<Self>, listener: TcpListener) {
        let budget = PollBudget::default();
        loop {
            let (socket, client) =
                accept_with_retry(self.config.class.into(), || listener.accept()).await;
            let forward = Arc::clone(&self);
            tokio::spawn(budget.limit_future(async move {
                forward.counters.record_open();
                let feed_flow = forward.track_tcp_flow(&socket);
                let result = forward.relay_tcp(socket, &feed_flow).await;
                feed_flow.record_result(&result);
                forward.record_close(client, result);
            }));
        }
    }

    async fn relay_tcp(&self, socket: TcpStream, feed_flow: &FeedFlow<'_>) -> Result<()> {
        // Boxed so that the task of an idle connection does not keep room for these futures.
        if let Some(session) = Box::pin(self.find_session()).await? {
            feed_flow.record_stream(None);
            return self.relay_resumable_tcp(&session, socket, feed_flow).await;
        }
        let request = Request::Tcp {
            service: self.config.service.clone(),
            class: self.config.class,
        };
        let lease = Box::pin(self.dialer.acquire()).await?;
        tcp::check_socket(&socket)?;
        let mut stream = Box::pin(Stream::open(&lease.connection, &request)).await?;
        feed_flow.record_stream(Some(&lease.connection));
        let _token = self.plain_streams.token();
        let relay = self.relay_socket(socket, &mut stream.send, &mut stream.receive, feed_flow);
        let Some(result) = self.shutdown.run_until_cancelled(relay).await else {
            // A reset is repeated until it is acknowledged, unlike the close of the connection.
            stream.abort(0);
            Box::pin(lease.connection.ping_peer()).await?;
            bail!(AGENT_STOP_REASON);
        };
        result.inspect_err(|error| self.dialer.check_for_refusal(&lease, error))
    }

    async fn relay_socket(
        &self,
        socket: TcpStream,
        sender: &mut impl ByteSender,
        receiver: &mut impl ByteReceiver,
        feed_flow: &FeedFlow<'_>,
    ) -> Result<()> {
        let mut sender = feed_flow.track_sender(sender);
        tcp::relay(socket, &mut sender, receiver, &self.counters).await
    }

    fn record_close(&self, client: SocketAddr, result: Result<()>) {
        self.counters.record_close(result.is_err());
        let service = self.config.service.as_str();
        let Err(error) = result.map_err(Refusal::decode) else {
            return;
        };
        if error.is::<Refusal>() {
            warn!(service, %client, %error, "refused");
        } else {
            info!(service, %client, %error, "forwarding aborted");
        }
    }
}
