//! One stream of a record: the wait for its turn and its route, and its relay.

use std::convert::Infallible;
use std::future::pending;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use trenza::resumable::{
    Rejection, Reopener, ResumableId, Session, SessionError, StreamError, StreamKind,
};
use trenza::{ConnectionError, PauseGuard};
use trenza_forward::relay::stream::{ByteReceiver, ByteSender};
use trenza_forward::relay::tcp::{ClientState, relay};
use trenza_wire::protocol::{InstanceId, OrderTicket, Request};

use super::receipt::ReceiptSender;
use super::sender::{MAX_COPY_CHARGE, RecordSender};
use super::{Record, WRITE_DELAY};
use crate::agent::dialer::{ACQUIRE_TIMEOUT, Lease};
use crate::agent::failover::InstanceWatch;
use crate::agent::forward::Forward;
use crate::agent::forward::exposure::{Exposure, Failure};

/// The credit of a resumable stream that its connector has not read yet.
const RESUMABLE_STREAM_WINDOW: u64 = 64 << 10;
/// A gateway's initial receive window for a stream, which grows only once a service reads.
const PLAIN_STREAM_WINDOW: u64 = 512 << 10;
/// The interval of the pings that show that an undelivered message waits only for its service.
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// How often an open client without a route looks for a stall.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A short `realtime` message takes a draining gateway once it has waited this long for its restart.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Route {
    target: Target,
    /// See [`Forward::identify_route`].
    pub id: u64,
    ticket: Option<OrderTicket>,
}

enum Target {
    Connector(Session),
    Gateway(Lease),
}

fn hash_node(name: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(name)
}

impl Forward {
    /// Identifies the node that would connect a new stream to the service.
    pub(super) fn identify_route(&self) -> Option<u64> {
        Some(match self.client.session().now_or_never()? {
            Ok(session) => hash_node(session.label()),
            Err(_) => hash_node(
                self.dialer
                    .watch_connection()
                    .borrow()
                    .as_ref()?
                    .gateway_name(),
            ),
        })
    }
}

impl Record<'_> {
    /// The caller opens its stream before it yields.
    pub(super) async fn wait_for_route(&self) -> Result<Route> {
        let take_turn = async {
            loop {
                (self.entry.wait_for_turn(|| self.forward.identify_route())).await;
                let (target, id) = Box::pin(self.find_target()).await?;
                if self.socket.may_have_aborted() {
                    // A reset that is in doubt delays no other connection.
                    self.entry.leave_queue();
                    self.socket.check_for_abort().await?;
                    self.entry.rejoin_queue();
                    continue;
                }
                let length = self.estimate_message_length();
                if self.may_be_message()
                    && !self.entry.has_link_room(id, length, self.read_link_rate())
                {
                    Box::pin(self.wait_for_link()).await;
                    continue;
                }
                let charge = self.socket.count_received_bytes().min(MAX_COPY_CHARGE);
                if let Some(turn) = self.entry.take_turn(id, charge) {
                    self.entry.record_lengths(length, 0);
                    self.update_deadline(|each| each.add_queue_delay(turn.queue_delay));
                    let ticket = turn.ticket;
                    return Ok(Route { target, id, ticket });
                }
            }
        };
        self.run_with_route_timeout(take_turn).await
    }

    /// Like [`run_until_end`](Self::run_until_end), and an open client waits only for `ACQUIRE_TIMEOUT`.
    async fn run_with_route_timeout<T>(&self, find: impl Future<Output = Result<T>>) -> Result<T> {
        let wait_for_timeout = async {
            let mut end_time = Instant::now() + ACQUIRE_TIMEOUT;
            loop {
                (self
                    .socket
                    .wait_for_client_state(ClientState::permits_reset))
                .await;
                sleep_until(end_time.min(Instant::now() + STALL_CHECK_INTERVAL)).await;
                // An outage is only a delay.
                if self.forward.is_in_outage() {
                    end_time = Instant::now() + ACQUIRE_TIMEOUT;
                } else if Instant::now() >= end_time
                    && Box::pin(self.probe_after_failure()).await.permits_reset()
                {
                    return self.forward.describe_session_timeout();
                }
            }
        };
        let find = async {
            tokio::select! {
                biased;
                result = find => result,
                error = wait_for_timeout => Err(error),
            }
        };
        self.run_until_end(find).await?
    }

    async fn find_target(&self) -> Result<(Target, u64)> {
        let may_have_closed = || !self.socket.get_client_state().permits_reset();
        loop {
            self.forward.wait_for_coverage().await;
            if may_have_closed() && self.forward.is_coverage_in_doubt() {
                Box::pin(self.forward.resolve_coverage_doubt(may_have_closed)).await;
                continue;
            }
            match self.forward.wait_for_session().await {
                // If a silent connector never returned, nobody could tell whether it had delivered the
                // message. An open client's stream looks for a gateway that hears it, and fails in time.
                Ok(session) if may_have_closed() && self.forward.is_connector_silent(&session) => {
                    sleep(WRITE_DELAY / 2).await;
                }
                Ok(session) => {
                    let id = hash_node(session.label());
                    return Ok((Target::Connector(session), id));
                }
                Err(SessionError::Refused(_)) => {
                    let retry_time = self.entry.accept_time + RESTART_TIMEOUT;
                    let is_overdue = Instant::now() >= retry_time;
                    let avoids_drain =
                        || may_have_closed() && !(is_overdue && self.is_short_message());
                    let result = tokio::select! {
                        biased;
                        result = self.forward.dialer.acquire_direct(avoids_drain) => result,
                        () = sleep_until(retry_time), if !is_overdue => continue,
                    };
                    if let Ok(lease) = result
                        && (!may_have_closed() || Box::pin(self.forward.check_lease(&lease)).await)
                    {
                        let id = hash_node(lease.connection.gateway_name());
                        return Ok((Target::Gateway(lease), id));
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    pub(super) async fn relay_on_route(&self, route: Route) -> Result<(), Failure> {
        match route.target {
            Target::Connector(session) => self.relay_to_connector(&session, route.ticket).await,
            Target::Gateway(lease) => self.relay_to_gateway(&lease, route.ticket).await,
        }
    }

    async fn relay_to_connector(
        &self,
        session: &Session,
        ticket: Option<OrderTicket>,
    ) -> Result<(), Failure> {
        self.feed_flow.record_stream(None);
        let (mut sender, mut receiver, mut watch) = (self.forward).open_ordered_stream(
            session,
            StreamKind::Bytes,
            ticket,
            Some(self.may_be_long_message()),
        )?;
        let (reopener, silence) = (Reopener::new(&sender), Notify::new());
        self.socket.keep_input(RESUMABLE_STREAM_WINDOW);
        let record_receipt = |watch: &InstanceWatch| {
            let has_receipt = self.socket.is_delivered() && watch.instance.gives_receipts();
            self.has_receipt.store(has_receipt, Relaxed);
        };
        let target = Mutex::new((watch.instance, sender.id()));
        let create_mark = || {
            let (config, (instance, stream)) = (&self.forward.config, *target.lock().unwrap());
            Request::Mark {
                service: config.service.clone(),
                class: config.class,
                instance,
                stream,
            }
        };
        let error = tokio::select! {
            biased;
            result = self.relay_socket(&mut sender, &mut receiver, &silence) => match result {
                Ok(()) => return Ok(()),
                Err(error) => error,
            },
            Err(error) = self.follow_sessions(&reopener, &mut watch, &target) => {
                sender.reset(0);
                let exposure = Exposure::Unseen;
                return Err(Failure { error, exposure });
            }
            // A gateway's refusal of one attachment says nothing about the others.
            () = self.outlast_silence(&reopener, &silence) => {
                let error = receiver.failed().now_or_never().unwrap_or(StreamError::PeerGone);
                let (error, exposure) = (error.into(), Exposure::PossiblySeen);
                record_receipt(&watch);
                return Err(Failure { error, exposure });
            }
            never = self.maintain_mark(None, create_mark) => match never {},
        };
        sender.reset(0);
        record_receipt(&watch);
        Err(match error.downcast_ref() {
            Some(StreamError::PeerGone | StreamError::Rejected(Rejection::UnknownSession)) => {
                let exposure = Exposure::Recorded(watch.instance, sender.id());
                Failure { error, exposure }
            }
            _ => error.into(),
        })
    }

    /// Reopens a stream whose connector has ended without seeing it, as during an outage of the vehicle.
    async fn follow_sessions(
        &self,
        reopener: &Reopener,
        watch: &mut Arc<InstanceWatch>,
        target: &Mutex<(InstanceId, ResumableId)>,
    ) -> Result<Infallible> {
        let forward = self.forward;
        loop {
            reopener.wait_for_session_end(&forward.client).await;
            let find_session = async {
                match self.find_target().await?.0 {
                    Target::Connector(session) => Ok(Some(session)),
                    Target::Gateway(_) => Ok(None),
                }
            };
            let session = Box::pin(self.run_with_route_timeout(find_session)).await?;
            let session = session.context("the service is no longer behind a connector")?;
            let (instance, prefix) =
                forward.encode_attach_prefix(&session, None, Some(self.may_be_long_message()))?;
            let id = reopener.reopen_stream(&session, prefix.into());
            *target.lock().unwrap() = (instance, id);
            *watch = forward.failover.watch_instance(instance, Some(id.session));
        }
    }

    /// Keeps a message with a connector that no gateway reaches, since only that process knows whether
    /// it has delivered it. Returns once it has failed the stream, which for an open client is at once.
    async fn outlast_silence(&self, reopener: &Reopener, silence: &Notify) {
        loop {
            reopener.wait_until_unreachable().await;
            let keeps_waiting = !self.socket.is_message_answered()
                && !Box::pin(self.probe_after_failure()).await.permits_reset();
            reopener.decide_failure(keeps_waiting);
            if !keeps_waiting {
                return;
            }
            silence.notify_one();
        }
    }

    async fn relay_to_gateway(
        &self,
        lease: &Lease,
        ticket: Option<OrderTicket>,
    ) -> Result<(), Failure> {
        let Forward { config, dialer, .. } = self.forward;
        let request = Request::Tcp {
            service: config.service.clone(),
            class: config.class,
            can_restart: true,
            ticket,
            is_short: self.is_short_message(),
        };
        self.socket.keep_input(PLAIN_STREAM_WINDOW);
        let open = Box::pin(dialer.open_stream(&lease.connection, &request));
        let mut stream = open.await.map_err(|error| Failure {
            error,
            exposure: Exposure::Unseen,
        })?;
        stream.assign_credit(&config.service);
        self.feed_flow.record_stream(Some(&lease.connection));
        let (silence, id) = (Notify::new(), stream.send.id().0);
        let create_mark = || Request::DirectMark { stream: id };
        let mut sender =
            ReceiptSender::new(&mut stream.send, &lease.connection, self, ticket.is_some());
        let result = tokio::select! {
            biased;
            result = self.relay_socket(&mut sender, &mut stream.receive, &silence) => result,
            never = self.maintain_mark(Some(lease), create_mark) => match never {},
        };
        let Err(error) = result else {
            return Ok(());
        };
        stream.abort(0);
        if self.forward.shutdown.is_cancelled() || self.forward.removal.is_cancelled() {
            // A reset is repeated until it is acknowledged, unlike the close of the connection.
            let lease = lease.clone();
            (self.forward.pending_resets).spawn(async move { lease.connection.ping_peer().await });
        }
        dialer.check_for_refusal(lease, &error);
        let mut failure = Failure::from(error);
        // A close with code 0 says that the record lists none of the streams that have arrived.
        let lacks_proof = |reason| {
            matches!(reason, ConnectionError::PeerApplication { code: 0, .. })
                && stream.send.acknowledged_offset() > 0
        };
        let search = lease.get_record_search();
        if matches!(failure.exposure, Exposure::PossiblySeen)
            && !lease.connection.close_reason().is_none_or(lacks_proof)
        {
            failure.exposure = Exposure::Direct(search, id);
        }
        Err(failure)
    }

    /// The caller resets the stream after an error. `silence` signals that no gateway reaches its node.
    async fn relay_socket(
        &self,
        sender: &mut impl ByteSender,
        receiver: &mut impl ByteReceiver,
        silence: &Notify,
    ) -> Result<()> {
        let (peer, sender) = (
            receiver.create_pause_guard(),
            self.feed_flow.track_sender(sender),
        );
        let mut sender = RecordSender::new(sender, self);
        let wait_for_expiry = async {
            let is_closed = |state| state == ClientState::Closed;
            self.socket.wait_for_client_state(is_closed).await;
            Box::pin(self.wait_for_expiry(&peer, silence)).await
        };
        tokio::select! {
            biased;
            error = self.wait_for_stop() => Err(error),
            result = relay(self.socket, &mut sender, receiver) => result,
            error = wait_for_expiry => Err(error),
        }
    }

    /// Returns at the deadline of a message, which each answer of its node extends.
    async fn wait_for_expiry(&self, peer: &PauseGuard, silence: &Notify) -> anyhow::Error {
        let mut has_answer = false;
        loop {
            sleep(PING_INTERVAL).await;
            if self.socket.is_delivered() {
                silence.notified().await;
            }
            tokio::select! {
                biased;
                result = peer.ping_peer() => match result {
                    Ok(()) => {
                        self.update_deadline(|each| each.handle_progress(Instant::now()));
                        // The node of a hung service refuses a stream before its second ping.
                        if std::mem::replace(&mut has_answer, true) {
                            self.entry.handle_progress();
                        }
                    }
                    // The relay reports that.
                    Err(_) => pending().await,
                },
                error = self.wait_for_deadline() => return error,
            }
        }
    }
}
