//! The record that a connector passes to the program that replaces it (docs/upgrades.md).
//!
//! Invariant: a stream is restored together with its socket, or it is reset. A socket that no stream
//! takes is closed with `SO_LINGER` at zero, so its service never sees a false clean end.

mod order;
mod restoration;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trenza::resumable::{ResumableId, SavedStream, SessionSnapshot, StreamHandle};
use trenza_forward::service::{HealthSnapshot, SocketSnapshot};

use self::order::BacklogOrder;
pub use self::restoration::WaitingStreams;
use super::ConnectorContext;
use super::backlogs::{BacklogCopy, Extents};
use super::streams::OpenStream;
use super::tunnel::TunnelSnapshot;
use crate::config::{ClassName, Name};

/// Increase it with each change of [`Snapshot`] or of a type in it, and keep decoding the last release's.
pub const FORMAT_VERSION: u32 = 4;

#[derive(Debug, Deserialize, Serialize)]
pub struct Snapshot {
    pub instance: [u8; 8],
    pub listeners: ListenerSnapshot,
    pub streams: StreamsSnapshot,
    additions: Additions,
}

/// What format 1 lacks.
#[derive(Debug, Default, Deserialize, Serialize)]
struct Additions {
    backlog_file: Option<RawFd>,
    /// The bytes of that file that complete each of these streams.
    omissions: Vec<(ResumableId, Extents)>,
    services: Vec<HealthSnapshot>,
    tunnel: Option<TunnelSnapshot>,
    order: BacklogOrder,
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
    /// No task of a stream may run from this call until the snapshot is used or discarded.
    pub fn take(
        context: &ConnectorContext,
        listeners: ListenerSnapshot,
        backlogs: &BacklogCopy,
        tunnel_queues: &[OwnedFd],
    ) -> Result<Self> {
        let queues = tunnel_queues.iter().map(AsRawFd::as_raw_fd).collect();
        let tunnel = (context.tunnel.as_ref()).map(|tunnel| tunnel.take_snapshot(queues));
        let (tunnel, tunnel_streams) = tunnel.unzip();
        let mut open_streams = context.streams.list_streams();
        open_streams.extend(tunnel_streams.unwrap_or_default());
        let mut additions = Additions {
            backlog_file: Some(backlogs.get_descriptor()),
            omissions: Vec::new(),
            services: context.services.take_health_snapshots(),
            tunnel,
            order: BacklogOrder::take(context, &open_streams),
        };
        let streams = StreamsSnapshot::take(context, open_streams, |handle| {
            let (stream, extents) = backlogs.take_snapshot(handle);
            (additions.omissions).extend(extents.map(|extents| (handle.id(), extents)));
            stream
        })?;
        Ok(Self {
            instance: context.instance.0,
            listeners,
            streams,
            additions,
        })
    }

    /// Those of the streams and their backlogs.
    pub fn list_descriptors(&self) -> impl Iterator<Item = RawFd> {
        let records = self.streams.streams.iter();
        let sockets = records.filter_map(|each| Some(each.relay.as_ref()?.socket.as_ref()?.0));
        sockets.chain(self.additions.backlog_file)
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(&(FORMAT_VERSION, self))?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (version, rest) = postcard::take_from_bytes(bytes)?;
        ensure_format_support(version)?;
        if version == FORMAT_VERSION {
            return Ok(postcard::from_bytes_exact(rest)?);
        }
        let (instance, listeners, streams) = postcard::from_bytes_exact(rest)?;
        Ok(Self {
            instance,
            listeners,
            streams,
            additions: Additions::default(),
        })
    }
}

pub fn ensure_format_support(version: u32) -> Result<()> {
    ensure!(
        [1, FORMAT_VERSION].contains(&version),
        "the running connector's state has format {version}, and this program reads 1 and {FORMAT_VERSION}"
    );
    Ok(())
}

impl StreamsSnapshot {
    /// `save_stream` records each of `open_streams`.
    fn take(
        context: &ConnectorContext,
        open_streams: Vec<Arc<OpenStream>>,
        mut save_stream: impl FnMut(&StreamHandle) -> SavedStream,
    ) -> Result<Self> {
        let mut snapshot = Self {
            sessions: context.acceptor.take_session_snapshots(),
            ..Self::default()
        };
        let handles = context.acceptor.list_stream_handles().into_iter();
        let mut others: HashMap<_, _> = handles.map(|each| (each.1.id(), each)).collect();
        let mut chain_indices = HashMap::new();
        for stream in open_streams {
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
            (snapshot.streams).push(StreamRecord::take(
                &stream,
                save_stream(&stream.handle),
                *chain_index,
            )?);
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
}

impl StreamRecord {
    fn take(open: &OpenStream, mut stream: SavedStream, chain_index: usize) -> Result<Self> {
        let origin = &open.request.origin;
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

#[cfg(test)]
mod tests;
