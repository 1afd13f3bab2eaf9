//! Passes a hub's state to the program that inherits its streams.
//!
//! Each change of a type in [`HubSnapshot`] needs a new version of the format that embeds it.

use std::hash::Hash;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use super::Hub;
use super::peer::PeerSnapshot;
use crate::io::DatagramStream;

/// The flows, held packets and link states of a hub's vehicles. `K` identifies a stream.
#[derive(Debug, Deserialize, Serialize)]
pub struct HubSnapshot<K> {
    peers: Vec<(Arc<str>, PeerSnapshot<K>)>,
}

impl<K> HubSnapshot<K> {
    /// The order in which the next hub has to add the streams.
    pub fn list_stream_ids(&self) -> impl Iterator<Item = &K> {
        (self.peers.iter()).flat_map(|(_, peer)| peer.list_stream_ids())
    }
}

impl<S: DatagramStream> Hub<S> {
    /// Records the state for [`restore`](Self::restore). The hub may continue instead.
    pub fn take_snapshot<K>(&self, now: Instant, get_id: impl Fn(&S) -> K) -> HubSnapshot<K> {
        let tables = self.tables.read();
        let peers = tables.peers.iter().map(|(name, peer)| {
            let snapshot = peer.lock().streams.take_snapshot(now, &get_id);
            (Arc::clone(name), snapshot)
        });
        HubSnapshot {
            peers: peers.collect(),
        }
    }

    /// Call it after the inherited streams have been added, and before the first packet or datagram.
    pub fn restore<K: Eq + Hash>(
        &self,
        snapshot_time: Instant,
        snapshot: HubSnapshot<K>,
        get_id: impl Fn(&S) -> K,
    ) {
        let mut tables = self.tables.write();
        for (name, snapshot) in snapshot.peers {
            let peer = tables.find_or_add_peer(&name);
            (peer.lock().streams).restore(snapshot_time, snapshot, &get_id);
        }
    }
}
