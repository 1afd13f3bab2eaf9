//! Which connector processes this gateway has heard at each address, also before its own restart.
//!
//! Invariant: one process at a time has an address, so the one that answers there proves the end of all
//! earlier ones. Without that proof, a vehicle would wait for a process that no gateway knows.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trenza_linux::state_file::StateFile;
use trenza_wire::protocol::InstanceId;

/// How many processes of an address are remembered, for vehicles that were out of coverage during restarts.
pub const MAX_INSTANCE_COUNT: usize = 64;
/// The addresses of a name can change without end.
const MAX_ADDRESS_COUNT: usize = 1024;

#[derive(Clone, Deserialize, Serialize)]
struct Entry {
    address: SocketAddr,
    /// Newest first.
    instances: VecDeque<InstanceId>,
}

/// The latest changed entry is first.
pub struct InstanceHistory(watch::Sender<VecDeque<Entry>>);

impl InstanceHistory {
    /// Each change is saved by a task on the current runtime.
    pub fn open(state_directory: &Path) -> Self {
        let (file, entries) = StateFile::open(state_directory.join("connectors.json"));
        let (sender, mut receiver) = watch::channel::<VecDeque<Entry>>(entries);
        tokio::spawn(async move {
            while receiver.changed().await.is_ok() {
                let entries = receiver.borrow_and_update().clone();
                file.save(entries).await;
            }
        });
        Self(sender)
    }

    /// The process that has last answered at `address`.
    pub fn find_latest(&self, address: SocketAddr) -> Option<InstanceId> {
        let entries = self.0.borrow();
        let entry = entries.iter().find(|each| each.address == address)?;
        entry.instances.front().copied()
    }

    /// Records that `instance` answers at `address`, and returns its predecessors there, newest first.
    pub fn record_instance(
        &self,
        address: SocketAddr,
        instance: InstanceId,
    ) -> VecDeque<InstanceId> {
        let mut predecessors = VecDeque::new();
        self.0.send_modify(|entries| {
            let index = entries.iter().position(|each| each.address == address);
            let entry = index.and_then(|index| entries.remove(index));
            let mut instances = entry.map(|each| each.instances).unwrap_or_default();
            instances.retain(|each| *each != instance);
            instances.truncate(MAX_INSTANCE_COUNT);
            predecessors.clone_from(&instances);
            instances.push_front(instance);
            entries.truncate(MAX_ADDRESS_COUNT - 1);
            entries.push_front(Entry { address, instances });
        });
        predecessors
    }
}
