//! A forward's use of resumable streams, which it has if the gateway reaches its service through a
//! connector.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::FutureExt;
use tokio::time::{sleep, timeout};
use trenza::resumable::{
    Client, ClientConfig, Receiver, Sender, Session, SessionError, StreamKind,
};
use trenza_wire::protocol::{
    InstanceId, OrderTicket, Refusal, Request, compute_credit_group, encode_message,
};
use trenza_wire::status::SessionState;

use super::Forward;
use crate::agent::dialer::{ACQUIRE_TIMEOUT, Dialer};
use crate::agent::failover::InstanceWatch;
use crate::config::ForwardConfig;

pub(super) const SHUTDOWN_REASON: &str = "the agent is stopping";
/// How often a stream that waits for a session checks whether its gateway hears the connector.
const ISOLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Starts asking each of the dialer's gateways for a session with the forward's service.
pub fn create_client(config: &ForwardConfig, dialer: &Arc<Dialer>) -> Result<Client> {
    let mut client_config = ClientConfig::new(config.class.into());
    client_config.credit_group = compute_credit_group(&config.service);
    client_config.hedging = config.hedging;
    // The gateways report a silent connector.
    client_config.probes_idle_routes = false;
    client_config.session_prefix = encode_message(&Request::Session {
        service: config.service.clone(),
        class: config.class,
        index: None,
    })?
    .into();
    // The connector's credentials can change while the connection to the gateway lasts.
    client_config.retried_codes = vec![Refusal::Unauthorized as u64];
    Ok(dialer.create_resumable_client(client_config))
}

impl Forward {
    /// Resets the streams, and waits until their other ends know it. The close of a connection may be
    /// lost, and would leave a connector waiting for another attachment.
    pub async fn stop(&self) {
        self.flush_feed_marker().await;
        self.shutdown.cancel();
        self.records.close();
        let end_records = async {
            self.records.wait().await;
            self.pending_resets.close();
            let held_count = &self.messages.held_count;
            tokio::join!(self.pending_resets.wait(), held_count.flush_count());
        };
        tokio::join!(self.client.deliver_resets(), end_records);
    }

    /// Ends the tasks of a forward that has [stopped](Self::stop), while the agent continues.
    pub fn close(&self) {
        self.dialer.close();
    }

    /// Ends the delay of a session request, or a refusal, once the gateway has a connector.
    pub(super) async fn follow_announcements(self: Arc<Self>) {
        let mut announcements = self.dialer.watch_announcements();
        while announcements.changed().await.is_ok() {
            // The announcement may be for another forward of the connection.
            if !self.client.has_session() {
                self.client.repeat_session_request();
            }
        }
    }

    pub(super) fn get_session_state(&self) -> SessionState {
        match self.client.session().now_or_never() {
            None => SessionState::Pending,
            Some(Ok(_)) => SessionState::Resumable,
            Some(Err(_)) => SessionState::Plain,
        }
    }

    pub(super) fn is_connector_silent(&self, session: &Session) -> bool {
        let instance = session.label().try_into().map(InstanceId);
        instance.is_ok_and(|each| self.failover.watch_instance(each, None).is_silent())
    }

    /// The session for a new stream, or `None` if the gateway offers only plain streams.
    pub(super) async fn find_session(&self) -> Result<Option<Session>> {
        match timeout(ACQUIRE_TIMEOUT, self.wait_for_session()).await {
            Ok(Err(SessionError::Refused(_))) => Ok(None),
            Ok(result) => Ok(Some(result?)),
            Err(_) => Err(self.describe_session_timeout()),
        }
    }

    pub(super) fn describe_session_timeout(&self) -> anyhow::Error {
        match (self.dialer.get_status().gateway, self.get_session_state()) {
            (Some(gateway), SessionState::Pending) => {
                anyhow!("no connector answered through {gateway} within {ACQUIRE_TIMEOUT:?}")
            }
            _ => self.dialer.describe_timeout(),
        }
    }

    /// Fails only with the refusal of the connection that a plain stream would now use. A stream
    /// stays plain for its lifetime, and an earlier gateway may not have had the connector.
    pub(super) async fn wait_for_session(&self) -> Result<Session, SessionError> {
        let mut connections = self.dialer.watch_connection();
        loop {
            let connection = connections.borrow_and_update().clone();
            let connection = connection.filter(|each| self.dialer.is_usable(each));
            tokio::select! {
                biased;
                result = self.client.wait_for_session(connection.as_ref()) => return result,
                Ok(()) = connections.changed() => {}
                () = sleep(ISOLATION_CHECK_INTERVAL) => self.failover.leave_isolated_gateway(),
            }
        }
    }

    pub(super) fn open_resumable_stream(
        &self,
        session: &Session,
        kind: StreamKind,
    ) -> Result<(Sender, Receiver, Arc<InstanceWatch>)> {
        self.open_ordered_stream(session, kind, None, None)
    }

    pub(super) fn open_ordered_stream(
        &self,
        session: &Session,
        kind: StreamKind,
        ticket: Option<OrderTicket>,
        is_long: Option<bool>,
    ) -> Result<(Sender, Receiver, Arc<InstanceWatch>)> {
        ensure!(!self.shutdown.is_cancelled(), SHUTDOWN_REASON);
        let (instance, prefix) = self.encode_attach_prefix(session, ticket, is_long)?;
        let (sender, receiver) = session.open_stream(prefix.into(), kind);
        let watch = (self.failover).watch_instance(instance, Some(sender.id().session));
        Ok((sender, receiver, watch))
    }

    /// Also returns the process that has issued `session`.
    pub(super) fn encode_attach_prefix(
        &self,
        session: &Session,
        ticket: Option<OrderTicket>,
        is_long: Option<bool>,
    ) -> Result<(InstanceId, Vec<u8>)> {
        let instance = (session.label().try_into().map(InstanceId))
            .context("the session's label is no instance ID")?;
        let prefix = encode_message(&Request::Attach {
            service: self.config.service.clone(),
            class: self.config.class,
            instance,
            ticket,
            is_long,
        })?;
        Ok((instance, prefix))
    }
}
