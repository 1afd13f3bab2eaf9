//! Continues the streams of a [`Snapshot`] in the program that has inherited it.
//!
//! Invariant: the backlogs of one vehicle's service delay only the attachments for that service.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Context;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use tracing::warn;
use trenza::Class;
use trenza::resumable::{Receiver, ResumableId, SavedStream, Sender, StreamKind};
use trenza_forward::service::{Origin, SocketSnapshot};
use trenza_linux::exec::{Inheritance, MemoryFile};
use trenza_wire::protocol::OrderTicket;

use super::{Snapshot, StreamRecord};
use crate::config::{ClassName, Name};
use crate::connector::ConnectorContext;
use crate::connector::authorization::Credential;
use crate::connector::backlogs::{Extents, complete_snapshot};
use crate::connector::streams::StreamRequest;

/// A stream that has no attachment by then, as during an outage of its vehicle, starts on any worker.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

type Relay = (StreamRequest, Option<(OwnedFd, SocketSnapshot)>);
/// A vehicle and a service.
type BacklogKey = (String, Name);
/// Runs a restored stream on the current runtime.
type Starter = Box<dyn FnOnce(&ConnectorContext) + Send>;
type Backlog = Vec<(InheritedStream, Extents)>;

/// A stream that owns its socket, and that the acceptor does not know yet.
struct InheritedStream {
    vehicle: String,
    saved: SavedStream,
    /// `None` if it has had no relay.
    service: Option<Name>,
    class: ClassName,
    relay: Option<Relay>,
}

/// The restored streams that have no task yet. Each starts on the worker of its first attachment, as
/// a new stream does, so that its bytes need not change threads.
#[derive(Default)]
pub struct WaitingStreams {
    streams: Mutex<HashMap<ResumableId, Starter>>,
    /// Each is cancelled and removed once its streams are in `streams`.
    backlogs: Mutex<HashMap<BacklogKey, CancellationToken>>,
}

impl Snapshot {
    pub fn take_tunnel_queues(&self, inheritance: &mut Inheritance) -> Vec<OwnedFd> {
        (self.additions.tunnel.as_ref()).map_or_else(Vec::new, |each| each.take_queues(inheritance))
    }

    /// Adds the sessions, streams and services' states to `context`, which must not serve a connection yet.
    pub fn restore(self, context: &Arc<ConnectorContext>, inheritance: &mut Inheritance) {
        context.services.restore_health(self.additions.services);
        context.acceptor.restore_sessions(&self.streams.sessions);
        let credentials = Vec::from_iter(self.streams.chains.iter().map(|chain| {
            let chain = chain.iter().map(|each| each.to_vec().into());
            context.authorizer.restore_chain(chain.collect()).ok()
        }));
        let mut tickets = self.additions.order.restore(context);
        let mut omissions = HashMap::<_, _>::from_iter(self.additions.omissions);
        let mut backlogs = HashMap::<BacklogKey, Backlog>::new();
        for record in self.streams.streams {
            let extents = omissions.remove(&record.stream.snapshot.id());
            let ticket = tickets.remove(&record.stream.snapshot.id());
            let stream = InheritedStream::new(record, ticket, &credentials, inheritance);
            match extents.zip(stream.service.clone()) {
                Some((extents, service)) => {
                    let key = (stream.vehicle.clone(), service);
                    backlogs.entry(key).or_default().push((stream, extents));
                }
                None => stream.restore(context),
            }
        }
        if let Some(tunnel) = &context.tunnel {
            tunnel.resume(self.additions.tunnel);
        }
        let tokens = backlogs.keys().map(|key| (key.clone(), Default::default()));
        *context.waiting_streams.backlogs.lock().unwrap() = tokens.collect();
        let file = (self.additions.backlog_file)
            .and_then(|number| inheritance.take_descriptor(number).ok())
            .map(MemoryFile::from);
        let context = Arc::clone(context);
        tokio::task::spawn_blocking(move || restore_backlogs(&context, backlogs, file.as_ref()));
    }
}

/// Blocks for as long as the copies take.
fn restore_backlogs(
    context: &ConnectorContext,
    backlogs: HashMap<BacklogKey, Backlog>,
    file: Option<&MemoryFile>,
) {
    let mut backlogs = Vec::from_iter(backlogs);
    backlogs.sort_by_cached_key(|(_, each)| {
        each.iter()
            .map(|(stream, _)| Class::from(stream.class))
            .min()
    });
    for (key, backlog) in backlogs {
        for (mut stream, extents) in backlog {
            let result = (file.context("the file of backlogs was not inherited"))
                .and_then(|file| complete_snapshot(&mut stream.saved.snapshot, &extents, file));
            if result.inspect_err(log_reset).is_ok() {
                stream.restore(context);
            }
        }
        let token = (context.waiting_streams.backlogs.lock().unwrap()).remove(&key);
        token.inspect(CancellationToken::cancel);
    }
}

impl InheritedStream {
    /// `credentials` has an entry for each chain of the snapshot.
    fn new(
        record: StreamRecord,
        ticket: Option<OrderTicket>,
        credentials: &[Option<Arc<Credential>>],
        inheritance: &mut Inheritance,
    ) -> Self {
        let (id, kind) = (record.stream.snapshot.id(), record.stream.snapshot.kind());
        let class = (record.relay.as_ref()).map_or_else(ClassName::default, |each| each.class);
        let service = record.relay.as_ref().map(|each| each.service.clone());
        let relay = record.relay.map(|relay| {
            let credential = credentials.get(relay.chain_index).and_then(Option::as_ref);
            let credential = credential.context("the vehicle's certificate is not accepted")?;
            let request = StreamRequest {
                service: relay.service,
                origin: Origin {
                    vehicle: Arc::clone(credential.vehicle()),
                    address: relay.vehicle_address,
                    class,
                    ticket: ticket.map(Box::new),
                },
                grant: credential.authorize_session(Some(id.session)),
                kind,
            };
            let socket = (relay.socket).map(|(number, socket)| {
                (inheritance.take_descriptor(number)).map(|descriptor| (descriptor, socket))
            });
            Ok((request, socket.transpose()?))
        });
        Self {
            vehicle: record.vehicle,
            saved: record.stream,
            service,
            class,
            relay: relay.and_then(|result| result.inspect_err(log_reset).ok()),
        }
    }

    fn restore(self, context: &ConnectorContext) {
        let acceptor = context.acceptor.with_class(self.class.into());
        let stream = match acceptor.restore_stream(&self.vehicle, &self.saved) {
            Ok(stream) => stream,
            Err(error) => return log_reset(&error.into()),
        };
        if self.service.is_some() && self.saved.snapshot.kind() == StreamKind::Bytes {
            stream.withhold_end();
        }
        let (id, (halves, start_task)) = (self.saved.snapshot.id(), stream.split());
        let tunnel = (context.tunnel.as_ref()).filter(|_| self.service == Some(Name::tunnel()));
        let starter: Starter = match (tunnel, self.relay) {
            // The backend's packets enter it before it has a worker.
            (Some(tunnel), Some((request, _))) => {
                let claim = tunnel.restore_claim(id.session, &request);
                let task = tunnel.add_stream(&claim, request, halves);
                Box::new(move |_| {
                    start_task();
                    drop(task.map(tokio::spawn));
                })
            }
            (_, relay) => Box::new(move |context| {
                start_task();
                if let Some(relay) = relay {
                    start_relay(context, relay, halves);
                }
            }),
        };
        (context.waiting_streams.streams.lock().unwrap()).insert(id, starter);
    }
}

fn start_relay(context: &ConnectorContext, (request, socket): Relay, halves: (Sender, Receiver)) {
    let connection = socket.map(|(descriptor, snapshot)| {
        (context.services).restore_socket(&request.service, &request.origin, descriptor, snapshot)
    });
    if let Ok(connection) = connection.transpose().inspect_err(log_reset) {
        context.streams.spawn_relay(request, connection, halves);
    }
}

impl WaitingStreams {
    /// Returns once the acceptor knows every inherited stream of `vehicle` to `service`.
    pub async fn wait_for_backlogs(&self, vehicle: &str, service: &Name) {
        let key = (vehicle.to_owned(), service.clone());
        let token = self.backlogs.lock().unwrap().get(&key).cloned();
        if let Some(token) = token {
            token.cancelled().await;
        }
    }

    /// Starts the stream `id` on the current runtime, if it is waiting.
    pub fn start_stream(&self, context: &ConnectorContext, id: ResumableId) {
        let starter = self.streams.lock().unwrap().remove(&id);
        if let Some(start) = starter {
            start(context);
        }
    }

    /// Returns once every inherited stream has started.
    pub async fn start_remaining_streams(
        &self,
        context: &Arc<ConnectorContext>,
        workers: &[Handle],
    ) {
        let is_restored = || self.backlogs.lock().unwrap().is_empty();
        let is_complete = || is_restored() && self.streams.lock().unwrap().is_empty();
        while !is_complete() {
            let wait_for_attachments = async {
                while !is_complete() {
                    tokio::time::sleep(PLACEMENT_CHECK_INTERVAL).await;
                }
            };
            let _ = tokio::time::timeout(PLACEMENT_TIMEOUT, wait_for_attachments).await;
            let ids = Vec::from_iter(self.streams.lock().unwrap().keys().copied());
            let tasks = ids
                .into_iter()
                .zip(workers.iter().cycle())
                .map(|(id, worker)| {
                    let context = Arc::clone(context);
                    worker.spawn(async move { context.waiting_streams.start_stream(&context, id) })
                });
            futures_util::future::join_all(tasks).await;
        }
    }
}

fn log_reset(error: &anyhow::Error) {
    let error = format!("{error:#}");
    warn!(error, "resetting a stream that cannot be restored");
}
