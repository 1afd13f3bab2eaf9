//! Passes the tunnel to the next program at an upgrade in place.
//!
//! Invariant: each packet is in a queue of the device or in a stream. The next program inherits both, and reads the
//! device only once it has the streams.

use std::os::fd::{OwnedFd, RawFd};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trenza_linux::exec::Inheritance;
use trenza_tunnel::SavedHub;

use super::Tunnel;
use super::claims::Record;
use crate::connector::streams::OpenStream;

#[derive(Debug, Deserialize, Serialize)]
pub struct TunnelSnapshot {
    queues: Vec<RawFd>,
    hub: SavedHub,
    /// Those that the state directory may lack.
    claims: Vec<Record>,
}

impl TunnelSnapshot {
    pub fn take_queues(&self, inheritance: &mut Inheritance) -> Vec<OwnedFd> {
        let numbers = self.queues.iter();
        Vec::from_iter(numbers.filter_map(|number| inheritance.take_descriptor(*number).ok()))
    }
}

impl Tunnel {
    pub fn list_streams(&self) -> Vec<Arc<OpenStream>> {
        self.streams.lock().unwrap().values().cloned().collect()
    }

    /// Also returns the streams, in the order in which the next program has to add them.
    pub fn take_snapshot(&self, queues: Vec<RawFd>) -> (TunnelSnapshot, Vec<Arc<OpenStream>>) {
        let (hub, table) = (self.data_path.take_snapshot(), self.streams.lock().unwrap());
        let streams = Vec::from_iter(
            hub.list_stream_ids()
                .filter_map(|id| table.get(id).cloned()),
        );
        let claims = self.claims.list_unsaved();
        (
            TunnelSnapshot {
                queues,
                hub,
                claims,
            },
            streams,
        )
    }

    /// Starts reading the device, after the inherited streams have been added. Release 0.5 passes no `snapshot`.
    pub fn resume(&self, snapshot: Option<TunnelSnapshot>) {
        let (hub, claims) = snapshot.map(|each| (each.hub, each.claims)).unzip();
        (self.claims).restore_records(claims.unwrap_or_default(), &self.data_path);
        self.data_path.start(hub);
    }
}
