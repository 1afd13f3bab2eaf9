//! The record that a connector passes to the program that replaces it (docs/upgrades.md).
//!
//! Invariant: a stream is restored together with its socket, or it is reset. A socket that no stream
//! takes is closed with `SO_LINGER` at zero, so its service never sees a false clean end.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tracing::warn;
use trenza::resumable::{RestoredStream, ResumableId, SavedStream, SessionSnapshot, StreamKind};
use trenza_forward::service::{Origin, SocketSnapshot};
use trenza_linux::exec::Inheritance;

use super::ConnectorContext;
use super::streams::{OpenStream, StreamRequest};
use crate::config::{ClassName, Name};

/// Increase it with each change of [`Snapshot`] or of a type in it, and keep decoding the last release's.
pub const FORMAT_VERSION: u32 = 1;
/// A stream that has no attachment by then, as during an outage of its vehicle, starts on any worker.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(1);
const PLACEMENT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, Deserialize, Serialize)]
pub struct Snapshot {
    pub instance: [u8; 8],
    pub listeners: ListenerSnapshot,
    pub streams: StreamsSnapshot,
}

/// The descriptors that belong to no stream.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ListenerSnapshot {
    pub quic_sockets: Vec<RawFd>,
    pub metrics_listener: Option<RawFd>,
    pub locked_directory: Option<RawFd>,
    /// With the inode number of its path.
    pub control_listener: Option<(RawFd, u64)>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct StreamsSnapshot {
    sessions: Vec<SessionSnapshot>,
    /// The vehicles' certificate chains, in DER format.
    chains: Vec<Vec<Bytes>>,
    streams: Vec<StreamRecord>,
}

#[derive(Debug, Deserialize, Serialize)]
struct StreamRecord {
    vehicle: String,
    stream: SavedStream,
    /// Without one, the stream only delivers its end, or is reset.
    relay: Option<RelayRecord>,
}

#[derive(Debug, Deserialize, Serialize)]
struct RelayRecord {
    chain_index: usize,
    service: Name,
    class: ClassName,
    vehicle_address: SocketAddr,
    /// `None` while the stream waits for its service.
    socket: Option<(RawFd, SocketSnapshot)>,
}

impl Snapshot {
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(&(FORMAT_VERSION, self))?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (version, rest) = postcard::take_from_bytes(bytes)?;
        ensure_format_support(version)?;
        Ok(postcard::from_bytes_exact(rest)?)
    }
}

pub fn ensure_format_support(version: u32) -> Result<()> {
    ensure!(
        version == FORMAT_VERSION,
        "the running connector's state has format {version}, and this program reads {FORMAT_VERSION}"
    );
    Ok(())
}

impl StreamsSnapshot {
    /// No task of a stream may run from this call until the snapshot is used or discarded.
    pub fn take(context: &ConnectorContext) -> Result<Self> {
        let mut snapshot = Self {
            sessions: context.acceptor.take_session_snapshots(),
            ..Self::default()
        };
        let handles = context.acceptor.list_stream_handles().into_iter();
        let mut others: HashMap<_, _> = handles.map(|each| (each.1.id(), each)).collect();
        let mut chain_indices = HashMap::new();
        for stream in context.streams.list_streams() {
            others.remove(&stream.handle.id());
            let credential = stream.request.grant.get_credential();
            let chain_index = chain_indices
                .entry(Arc::as_ptr(&credential))
                .or_insert_with(|| {
                    let chain = credential.identity().certificates.iter();
                    (snapshot.chains)
                        .push(chain.map(|each| Bytes::copy_from_slice(each)).collect());
                    snapshot.chains.len() - 1
                });
            (snapshot.streams).push(StreamRecord::take(&stream, *chain_index)?);
        }
        (snapshot.streams).extend(others.into_values().map(|(vehicle, handle)| StreamRecord {
            vehicle,
            stream: handle.take_snapshot(),
            relay: None,
        }));
        Ok(snapshot)
    }

    pub fn count_streams(&self) -> usize {
        self.streams.len()
    }

    pub fn list_descriptors(&self) -> impl Iterator<Item = RawFd> {
        (self.streams.iter()).filter_map(|each| Some(each.relay.as_ref()?.socket.as_ref()?.0))
    }

    /// Adds the sessions and streams to `context`, which must not serve a connection yet.
    pub fn restore(self, context: &ConnectorContext, inheritance: &mut Inheritance) {
        context.acceptor.restore_sessions(&self.sessions);
        let credentials = Vec::from_iter(self.chains.iter().map(|chain| {
            let chain = chain.iter().map(|each| each.to_vec().into());
            context.authorizer.restore_chain(chain.collect()).ok()
        }));
        let mut restore_stream = |record: StreamRecord| -> Result<_> {
            let (id, kind) = (record.stream.snapshot.id(), record.stream.snapshot.kind());
            let class = (record.relay.as_ref()).map_or_else(ClassName::default, |each| each.class);
            let acceptor = context.acceptor.with_class(class.into());
            let stream = acceptor.restore_stream(&record.vehicle, &record.stream)?;
            if record.relay.is_some() && kind == StreamKind::Bytes {
                stream.withhold_end();
            }
            let relay = record.relay.map(|relay| {
                let credential = credentials.get(relay.chain_index).and_then(Option::as_ref);
                let credential = credential.context("the vehicle's certificate is not accepted")?;
                let request = StreamRequest {
                    service: relay.service,
                    origin: Origin {
                        vehicle: Arc::clone(credential.vehicle()),
                        address: relay.vehicle_address,
                        class,
                        ticket: None,
                    },
                    grant: credential.authorize_session(Some(id.session)),
                    kind,
                };
                let socket = (relay.socket).map(|(number, socket)| {
                    (inheritance.take_descriptor(number)).map(|descriptor| (descriptor, socket))
                });
                Ok((request, socket.transpose()?))
            });
            let relay = relay.and_then(|result| result.inspect_err(log_reset).ok());
            Ok((id, WaitingStream { stream, relay }))
        };
        let streams = self.streams.into_iter();
        let streams = streams.filter_map(|each| restore_stream(each).inspect_err(log_reset).ok());
        *context.waiting_streams.0.lock().unwrap() = streams.collect();
    }
}

impl StreamRecord {
    fn take(open: &OpenStream, chain_index: usize) -> Result<Self> {
        let (mut stream, origin) = (open.handle.take_snapshot(), &open.request.origin);
        let socket = (open.socket.get()).map(|socket| socket.take_snapshot(&mut stream.snapshot));
        Ok(Self {
            vehicle: origin.vehicle.name.clone(),
            stream,
            relay: Some(RelayRecord {
                chain_index,
                service: open.request.service.clone(),
                class: origin.class,
                vehicle_address: origin.address,
                socket: socket.transpose()?,
            }),
        })
    }
}

/// The restored streams that have no task yet. Each starts on the worker of its first attachment, as
/// a new stream does, so that its bytes need not change threads.
#[derive(Default)]
pub struct WaitingStreams(Mutex<HashMap<ResumableId, WaitingStream>>);

struct WaitingStream {
    stream: RestoredStream,
    relay: Option<(StreamRequest, Option<(OwnedFd, SocketSnapshot)>)>,
}

impl WaitingStreams {
    /// Starts the stream `id` on the current runtime, if it is waiting.
    pub fn start_stream(&self, context: &ConnectorContext, id: ResumableId) {
        let Some(WaitingStream { stream, relay }) = self.0.lock().unwrap().remove(&id) else {
            return;
        };
        let halves = stream.start();
        let Some((request, socket)) = relay else {
            return;
        };
        let connection = socket.map(|(descriptor, snapshot)| {
            (context.services).restore_socket(
                &request.service,
                &request.origin,
                descriptor,
                snapshot,
            )
        });
        if let Ok(connection) = connection.transpose().inspect_err(log_reset) {
            context.streams.spawn_relay(request, connection, halves);
        }
    }

    /// Returns once no stream is waiting.
    pub async fn start_remaining_streams(
        &self,
        context: &Arc<ConnectorContext>,
        workers: &[Handle],
    ) {
        let list_ids = || Vec::from_iter(self.0.lock().unwrap().keys().copied());
        let wait_for_attachments = async {
            while !self.0.lock().unwrap().is_empty() {
                tokio::time::sleep(PLACEMENT_CHECK_INTERVAL).await;
            }
        };
        let _ = tokio::time::timeout(PLACEMENT_TIMEOUT, wait_for_attachments).await;
        let tasks = list_ids()
            .into_iter()
            .zip(workers.iter().cycle())
            .map(|(id, worker)| {
                let context = Arc::clone(context);
                worker.spawn(async move { context.waiting_streams.start_stream(&context, id) })
            });
        futures_util::future::join_all(tasks).await;
    }
}

fn log_reset(error: &anyhow::Error) {
    let error = format!("{error:#}");
    warn!(error, "resetting a stream that cannot be restored");
}

#[cfg(test)]
mod tests;
