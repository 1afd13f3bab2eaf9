//! Proof that a vehicle's stream reached no service, for an agent whose connection has ended in an outage.
//!
//! Invariant: a connection is recorded only once it accepts no further stream, so no stream from its
//! `next_stream` on has reached a service. Without a record, every stream is in doubt.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use trenza_linux::state_file::StateFile;
use trenza_wire::protocol::Refusal;

/// The most connections and undelivered streams that are recorded, together.
const MAX_ENTRY_COUNT: usize = 65_536;
/// The most refused streams of one connection that are recorded.
const MAX_REFUSED_COUNT: usize = 8192;

/// Which streams of one connection have given no byte to a service.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct ConnectionRecord {
    /// From the agent's `Identify` request.
    pub token: Option<u64>,
    /// It exceeds the ID of every bidirectional stream that the connection has accepted.
    next_stream: u64,
    /// Those of them whose request has not been read. A later stream's packet opens all earlier ones.
    #[serde(default)]
    unread: BTreeSet<u64>,
    /// The latest of those that were refused before any byte to a service.
    refused: VecDeque<u64>,
}

impl ConnectionRecord {
    pub fn add_stream(&mut self, stream: u64) {
        self.next_stream = stream + 1;
        self.unread.insert(stream);
    }

    /// Returns whether `stream` may be served, which it may not once its record has been taken.
    pub fn start_stream(&mut self, stream: u64) -> bool {
        self.unread.remove(&stream)
    }

    /// The refusal itself may be lost with the connection.
    pub fn record_refusal(&mut self, stream: u64, refusal: Refusal) {
        if Refusal::UNDELIVERED.contains(&refusal) {
            self.refused.truncate(MAX_REFUSED_COUNT - 1);
            self.refused.push_front(stream);
        }
    }

    fn count_entries(&self) -> usize {
        1 + self.unread.len() + self.refused.len()
    }
}

pub struct ClosedConnections {
    file: StateFile,
    /// The records, newest first, and the number of their entries.
    records: Mutex<(VecDeque<ConnectionRecord>, usize)>,
}

impl ClosedConnections {
    pub fn open(state_directory: &Path) -> Self {
        let path = state_directory.join("closed-connections.json");
        let (file, records) = StateFile::open::<VecDeque<ConnectionRecord>>(path);
        let count = records.iter().map(ConnectionRecord::count_entries).sum();
        let records = Mutex::new((records, count));
        Self { file, records }
    }

    pub fn add_record(&self, record: ConnectionRecord) {
        let (records, count) = &mut *self.records.lock().unwrap();
        *count += record.count_entries();
        records.push_front(record);
        while let Some(oldest) = records.pop_back_if(|_| *count > MAX_ENTRY_COUNT) {
            *count -= oldest.count_entries();
        }
    }

    /// The answer to a [`Request::DirectOutcome`](trenza_wire::protocol::Request::DirectOutcome).
    pub fn find_outcome(&self, token: u64, stream: u64) -> Refusal {
        let (records, _) = &*self.records.lock().unwrap();
        match records.iter().find(|each| each.token == Some(token)) {
            Some(record)
                if stream >= record.next_stream
                    || record.unread.contains(&stream)
                    || record.refused.contains(&stream) =>
            {
                Refusal::ServiceNotConnected
            }
            _ => Refusal::ServiceUnreachable,
        }
    }

    /// Call it once the endpoint has stopped.
    pub async fn save_records(&self) {
        let records = self.records.lock().unwrap().0.clone();
        if !records.is_empty() {
            self.file.save(records).await;
        }
    }
}
