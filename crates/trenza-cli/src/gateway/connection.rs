//! Serves the streams of one agent connection.

mod control;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::FutureExt;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tracing::{debug, warn};
use trenza::{CLOSE_CODE_UNAUTHORIZED, Class, Connection};
use trenza_forward::relay::poll_budget::PollBudget;
use trenza_forward::relay::tcp::ProgramSocket;
use trenza_forward::service::{NoticeSubscription, Origin, PlainStreams};
use trenza_wire::connector::{Certificate, RelayHeader, VehicleStreamId};
use trenza_wire::protocol::{
    CLOSE_CODE_UNDELIVERED, Identification, MAX_MESSAGE_LENGTH, OrderTicket, Refusal, Request,
    SENDER_CLOSED_CODE, Stream, is_agent_stop, read_message, write_message,
};
use trenza_wire::status::{MAX_REPORT_LENGTH, VehicleReport};
use trenza_wire::upload::Manifest;

use super::closed_connections::{ConnectionRecord, StreamRecord};
use super::connectors::UdpFlowRoutes;
use super::fleet::VehicleLimits;
use super::{Node, STOP_REASON};
use crate::config::{ClassName, Name, Protocol};

/// How soon after a pause of this process a standby connection's vehicle is asked to confirm it.
const STANDBY_CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

struct Session {
    node: Arc<Node>,
    connection: Connection,
    limits: Arc<VehicleLimits>,
    /// The tasks that serve streams. The agent's `Retire` request closes it.
    streams: TaskTracker,
    plain_streams: PlainStreams,
    udp_routes: UdpFlowRoutes,
    /// Set on the connection of a `realtime` forward.
    notices: OnceLock<Box<NoticeSubscription>>,
    /// The services for which the agent was told that they have no connector.
    plain_services: Mutex<HashSet<Name>>,
    /// By service. Each announces the connector that a refused session request has lacked.
    announcement_tasks: Mutex<HashMap<Name, AbortOnDropHandle<()>>>,
    record: ConnectionRecord,
    /// The highest class that a stream has had.
    highest_class: Mutex<Class>,
    /// They serve control streams, and are not among `streams` because they must not delay a `Retire`.
    control_tasks: Mutex<Vec<AbortOnDropHandle<()>>>,
    /// Sends revocation lists, and must not delay a `Retire` either.
    revocation_task: Mutex<Option<AbortOnDropHandle<()>>>,
}

/// Serves `connection` until it closes or the agent retires it.
pub async fn serve(node: Arc<Node>, connection: Connection) {
    let _token = node.connections.token();
    let identity = connection.peer_identity();
    if identity
        .as_ref()
        .is_some_and(|identity| node.cluster.is_peer(identity))
    {
        return node.cluster.serve_peer(connection);
    }
    if let Some(identity) = identity
        .as_ref()
        .filter(|each| node.certificates.is_late(each))
    {
        let serve = (node.certificates).serve_late_connection(identity.name(), connection);
        Box::pin(node.stop.run_until_cancelled(serve)).await;
        return;
    }
    let Some(name) = identity.and_then(|identity| Name::from_vehicle(&identity).ok()) else {
        let reason = "the certificate has no valid vehicle name";
        warn!(reason, "connection refused");
        return connection.close(CLOSE_CODE_UNAUTHORIZED, reason);
    };
    let session = Arc::new(Session {
        plain_streams: PlainStreams::new(&connection, &node.services),
        udp_routes: UdpFlowRoutes::default(),
        notices: OnceLock::new(),
        plain_services: Mutex::default(),
        announcement_tasks: Mutex::default(),
        record: ConnectionRecord::default(),
        highest_class: Mutex::new(Class::Bulk),
        control_tasks: Mutex::default(),
        revocation_task: Mutex::default(),
        limits: node.fleet.register_connection(name.as_str()),
        node,
        connection,
        streams: TaskTracker::new(),
    });
    let accept_streams = async {
        let budget = PollBudget::default();
        let mut confirmation_task = None;
        // A guard, because the endpoint's stop may drop this task.
        let _guard = scopeguard::guard((), |()| {
            let records = &session.node.closed_connections;
            records.close_record(&session.record, session.streams.is_closed());
        });
        while let Ok((send, receive)) = session.connection.accept_bi().await {
            let record = session.record.add_stream(send.id().0);
            if confirmation_task.is_none() && session.connection.is_standby() {
                let task = tokio::spawn(confirm_after_pauses(session.connection.clone()));
                confirmation_task = Some(AbortOnDropHandle::new(task));
            }
            let stream = Stream { send, receive };
            let task = Arc::clone(&session).serve_stream(stream, record);
            session.streams.spawn(budget.limit_future(task));
            tokio::task::consume_budget().await;
        }
    };
    tokio::select! {
        () = accept_streams => {}
        never = session.announce_new_connector() => match never {},
        () = session.streams.wait() => session.connection.close(0, "retired"),
        () = session.wait_for_stop() => session.close_at_stop(),
    }
    let error = session.connection.close_reason();
    let has_stopped = error.as_ref().is_some_and(is_agent_stop);
    let reason = error.map(|error| error.to_string());
    debug!(vehicle = %name, reason, "connection closed");
    session
        .node
        .fleet
        .unregister_connection(name.as_str(), has_stopped);
}

/// A standby connection is idle, so its confirmation would otherwise start with the first hedge after a
/// pause, however much later, and delay that by two round trips.
async fn confirm_after_pauses(connection: Connection) {
    while connection.confirm_peer().await.is_ok() {
        tokio::time::sleep(STANDBY_CONFIRMATION_INTERVAL).await;
    }
}

/// An empty unidirectional stream makes the agent ask for a session again.
async fn send_announcement(connection: &Connection) {
    if let Ok(mut send) = Box::pin(connection.open_uni()).await {
        let _ = send.finish();
    }
}

impl Session {
    /// The streams that have not used their sockets end first.
    async fn wait_for_stop(&self) {
        self.node.stop.cancelled().await;
        tokio::task::yield_now().await;
    }

    /// The code tells the agent whether to wait for this gateway's return, since refusals may be lost.
    fn close_at_stop(&self) {
        let has_new_stream = matches!(self.connection.accept_bi().now_or_never(), Some(Ok(_)));
        let code = match has_new_stream || self.record.has_undelivered_stream() {
            true => CLOSE_CODE_UNDELIVERED,
            false => 0,
        };
        self.connection.close(code, STOP_REASON);
    }

    async fn serve_stream(self: Arc<Self>, mut stream: Stream, record: StreamRecord) {
        let request = read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await;
        match request {
            Err(_) if self.connection.close_reason().is_some() => return,
            Err(_) => record.set_unverified(),
            Ok(Request::Tcp { .. }) => {}
            // No agent asks about these, so the record need not list them.
            _ => record.set_exposed(true),
        }
        let result = match request {
            Ok(Request::Upload(manifest)) => {
                self.apply_class(&mut stream, ClassName::Bulk);
                return Box::pin(self.serve_upload(manifest, stream)).await;
            }
            Ok(Request::Control { class }) => {
                self.apply_class(&mut stream, class);
                return self.start_control_stream(class, stream);
            }
            Ok(Request::Revocations { known, class }) => {
                let serve =
                    Arc::clone(&self.node.certificates).serve_lists(known, class.into(), stream);
                *self.revocation_task.lock().unwrap() =
                    Some(AbortOnDropHandle::new(tokio::spawn(serve)));
                return;
            }
            Ok(Request::Renewal { class }) => {
                let name = &self.limits.vehicle.name;
                Box::pin(
                    self.node
                        .certificates
                        .relay_renewal(name, class.into(), &mut stream),
                )
                .await
            }
            Ok(Request::Identify { token }) => {
                let (records, node_id) = (&self.node.closed_connections, self.node.id);
                records.identify_record(&self.record, token, &self.connection);
                let answer = Identification { node_id };
                let result = Box::pin(write_message(&mut stream.send, &answer)).await;
                result.and_then(|()| Ok(stream.send.finish()?))
            }
            Ok(Request::DirectOutcome {
                token,
                stream: id,
                node_id,
                accepts_delivered,
            }) => {
                let outcome = match self.node.closed_connections.find_outcome(token, id) {
                    Some(Refusal::Delivered) if !accepts_delivered => {
                        Some(Refusal::ServiceUnreachable)
                    }
                    outcome => outcome,
                };
                return stream.refuse(outcome.unwrap_or(match node_id == Some(self.node.id) {
                    true => Refusal::ServiceUnreachable,
                    false => Refusal::UnknownConnection,
                }));
            }
            Ok(Request::Receipt { stream: id }) => {
                // Only an earlier stream can end while this one waits.
                let is_delivered = id < stream.send.id().0
                    && tokio::select! {
                        is_delivered = Box::pin(self.record.wait_for_delivery(id)) => is_delivered,
                        _ = stream.send.finished() => false,
                    };
                stream.send.set_class(*self.highest_class.lock().unwrap());
                return match is_delivered {
                    true => drop(stream.send.finish()),
                    false => stream.abort(SENDER_CLOSED_CODE),
                };
            }
            Ok(Request::DirectMark { stream: id }) => {
                stream.send.set_class(*self.highest_class.lock().unwrap());
                let Some(socket) = self.record.find_socket(id) else {
                    return stream.refuse(Refusal::ServiceNotConnected);
                };
                (self.node.services.begun_messages).mark_socket(&socket);
                return stream.refuse(Refusal::OutcomePending);
            }
            Ok(Request::Retire) => {
                self.streams.close();
                return;
            }
            Ok(Request::Report) => Box::pin(self.receive_report(&mut stream)).await,
            Ok(Request::Heartbeat {
                instance,
                uptime_ms,
            }) => {
                let name = &self.limits.vehicle.name;
                return self.node.fleet.record_heartbeat(name, instance, uptime_ms);
            }
            Ok(request) => {
                self.serve_service(Box::new(request), &mut stream, &record)
                    .await
            }
            Err(error) if error.is::<std::io::Error>() => Err(error),
            Err(error) => Err(error.context(Refusal::InvalidRequest)),
        };
        let Err(error) = result else { return };
        let (vehicle, description) = (&self.limits.vehicle.name, format!("{error:#}"));
        match error.downcast_ref::<Refusal>() {
            Some(refusal) => {
                warn!(vehicle, error = description, "stream refused");
                stream.refuse(*refusal);
            }
            None => debug!(vehicle, error = description, "stream aborted"),
        }
    }

    fn start_control_stream(&self, class: ClassName, stream: Stream) {
        let mut tasks = self.control_tasks.lock().unwrap();
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == control::MAX_STREAM_COUNT {
            return;
        }
        let (node, vehicle) = (Arc::clone(&self.node), Arc::clone(&self.limits.vehicle));
        let task = tokio::spawn(async move {
            let Err(error) = control::serve_stream(&node, &vehicle, class, stream).await;
            debug!(
                vehicle = vehicle.name,
                error = format!("{error:#}"),
                "control stream ended"
            );
        });
        tasks.push(AbortOnDropHandle::new(task));
    }

    /// Announces each reload that gives one of `plain_services` a connector.
    async fn announce_new_connector(&self) -> Infallible {
        let mut reloads = self.node.reloads.subscribe();
        while reloads.changed().await.is_ok() {
            let has_connector = |name: &Name| self.node.connector_services.has_service(name);
            if (self
                .plain_services
                .lock()
                .unwrap()
                .extract_if(has_connector))
            .count()
                > 0
            {
                send_announcement(&self.connection).await;
            }
        }
        std::future::pending().await
    }

    /// Ends the agent's retry delay once `service` has a connector again. One that is connected already
    /// has caused the refusal, so the delay applies to it.
    fn announce_returning_connector(&self, service: Name) {
        let (node, connection) = (Arc::clone(&self.node), self.connection.clone());
        let (vehicle, name) = (Arc::clone(&self.limits.vehicle), service.clone());
        let task = tokio::spawn(async move {
            let services = &node.connector_services;
            if services.wait_for_connector(&service, &vehicle).await {
                send_announcement(&connection).await;
            }
        });
        (self.announcement_tasks.lock().unwrap()).insert(name, AbortOnDropHandle::new(task));
    }

    /// Gives the gateway's direction, flow control updates included, the class of the forward.
    fn apply_class(&self, stream: &mut Stream, class: ClassName) {
        // A standby connection carries the streams of all forwards.
        if !self.connection.is_standby() {
            let mut highest = self.highest_class.lock().unwrap();
            *highest = Class::from(class).min(*highest);
            self.connection.set_default_class(*highest);
        }
        stream.send.set_class(class.into());
    }

    async fn serve_upload(&self, manifest: Manifest, stream: Stream) {
        let _token = self.node.flows.token();
        let (name, budget) = (&self.limits.vehicle.name, &self.limits.upload_budget);
        (self.node.uploads)
            .receive(name, budget, manifest, stream)
            .await;
    }

    async fn receive_report(&self, stream: &mut Stream) -> Result<()> {
        let report: Box<VehicleReport> =
            read_message(&mut stream.receive, MAX_REPORT_LENGTH).await?;
        self.node
            .fleet
            .record_report(&self.limits.vehicle.name, report);
        // Dropping the stream before its end would tell the agent that the report has failed.
        stream.receive.read(&mut [0]).await?;
        // Any byte asks for heartbeats. A change of its value asks for the events that this node has lost.
        let generation = self.node.fleet.events.history.get_generation() as u8;
        stream.send.write_all(&[generation]).await?;
        Ok(stream.send.finish()?)
    }

    /// Serves a request for a service, here or through a connector.
    async fn serve_service(
        &self,
        request: Box<Request>,
        stream: &mut Stream,
        record: &StreamRecord,
    ) -> Result<()> {
        let (name, class) = request.get_target().context(Refusal::InvalidRequest)?;
        self.apply_class(stream, class);
        if matches!(*request, Request::Tcp { .. } | Request::Attach { .. }) {
            stream.assign_credit(name);
        }
        let _token =
            (!matches!(*request, Request::Session { .. })).then(|| self.node.flows.token());
        let origin = self.find_origin(class, request.get_ticket())?;
        if class == ClassName::Realtime && !matches!(*request, Request::Attach { .. }) {
            let (notices, vehicle) = (&self.node.services.notices, &origin.vehicle.name);
            (self.notices)
                .get_or_init(|| Box::new(notices.subscribe_connection(vehicle, &self.connection)));
        }
        let id = VehicleStreamId {
            connection: self.connection.id(),
            stream: stream.send.id().0,
        };
        let is_open_here = match &*request {
            Request::Udp(request) => Box::pin(self.plain_streams.has_udp_flow(request, id)).await,
            _ => false,
        };
        if !is_open_here && self.node.connector_services.accepts_request(&request) {
            record.set_unverified();
            return Box::pin(self.relay_to_connector(request, &origin, id, stream)).await;
        }
        match &*request {
            Request::Tcp { is_short, .. } => {
                self.serve_tcp(name, &origin, *is_short, stream, record)
                    .await
            }
            // Boxed to keep the task of a TCP connection small.
            Request::Udp(request) => {
                if !is_open_here {
                    self.udp_routes
                        .check_route(request, &self.connection, None)?;
                }
                Box::pin(self.plain_streams.serve_udp(request, &origin, id, stream)).await
            }
            Request::Attach { .. } | Request::Outcome { .. } | Request::Mark { .. } => {
                Err(anyhow!("service \"{name}\"").context(Refusal::ConnectorUnreachable))
            }
            // This answer is routine: it tells the agent to use plain streams.
            _ => {
                let mut services = self.plain_services.lock().unwrap();
                if services.len() < control::MAX_STREAM_COUNT {
                    services.insert(name.clone());
                }
                // A concurrent reload may have missed it. Code 0 is retried.
                match self.node.connector_services.has_service(name) {
                    true => stream.abort(0),
                    false => stream.refuse(Refusal::NoConnector),
                }
                Ok(())
            }
        }
    }

    /// A stream that has given its service no byte at the drain's cutoff is refused, so its agent keeps it.
    async fn serve_tcp(
        &self,
        name: &Name,
        origin: &Origin,
        is_short: bool,
        stream: &mut Stream,
        record: &StreamRecord,
    ) -> Result<()> {
        let service = self.node.services.find(name, Protocol::Tcp)?;
        let socket = OnceLock::<Arc<ProgramSocket>>::new();
        let mut is_stopping = self.node.is_stopping.subscribe();
        // An agent that knows of the drain opens only the streams of open `realtime` clients, and short messages.
        let is_late_feed = origin.class == ClassName::Realtime
            && (origin.ticket.is_none() || is_short)
            && self.node.flows.is_closed();
        let wait_for_stop = async {
            tokio::select! {
                () = self.node.message_cutoff.cancelled(), if !is_late_feed => {}
                _ = is_stopping.wait_for(|each| *each) => {}
            }
            socket.get().is_none_or(|each| each.is_unused())
        };
        let (send, receive) = (&mut stream.send, &mut stream.receive);
        let observe = |each: &_| {
            record.set_socket(each);
            drop(socket.set(Arc::clone(each)));
        };
        let result = tokio::select! {
            biased;
            true = wait_for_stop => None,
            result = service.relay_observed_tcp(origin, send, receive, observe) => Some(result),
        };
        if socket.get().is_some_and(|each| each.has_whole_input()) {
            record.record_delivery();
        }
        let error = match result {
            Some(Ok(())) => return Ok(()),
            result => result.and_then(Result::err),
        };
        // The worker can write to the socket for as long as that is shared.
        let is_unused =
            |each| Arc::into_inner(each).is_some_and(|each: ProgramSocket| each.is_unused());
        let is_undelivered = socket.into_inner().is_none_or(is_unused);
        record.set_exposed(!is_undelivered);
        Err(error.unwrap_or_else(|| match is_undelivered {
            true => anyhow!(STOP_REASON).context(Refusal::ServiceNotConnected),
            false => anyhow!(STOP_REASON),
        }))
    }

    fn find_origin(&self, class: ClassName, ticket: Option<OrderTicket>) -> Result<Origin> {
        let path = (self.connection.paths().into_iter()).max_by_key(|path| path.validated);
        let address = path
            .context("the connection has no path")?
            .link
            .route
            .remote;
        Ok(Origin {
            vehicle: Arc::clone(&self.limits.vehicle),
            address,
            class,
            ticket: ticket.map(Box::new),
        })
    }

    async fn relay_to_connector(
        &self,
        request: Box<Request>,
        origin: &Origin,
        id: VehicleStreamId,
        stream: &mut Stream,
    ) -> Result<()> {
        let identity = self
            .connection
            .peer_identity()
            .context("the connection has no peer")?;
        let session_service = match &*request {
            Request::Session { service, .. } => Some(service.clone()),
            _ => None,
        };
        let header = Box::new(RelayHeader {
            certificates: identity
                .certificates
                .iter()
                .map(|der| Certificate(der.to_vec()))
                .collect(),
            address: origin.address,
            id,
            confirms_vehicle: matches!(*request, Request::Tcp { .. }),
            request: *request,
        });
        let result = (self.node.connector_services)
            .relay_stream(&origin.vehicle, header, &self.udp_routes, stream)
            .await;
        if let (Some(service), Err(error)) = (session_service, &result)
            && let Some(Refusal::ConnectorUnreachable) = error.downcast_ref()
        {
            self.announce_returning_connector(service);
        }
        result
    }
}
