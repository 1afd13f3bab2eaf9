//! The proof that a connector leaves at a planned stop, for vehicles that were out of coverage then.
//!
//! Invariant: a record says that a stream is undelivered only if its process has given no byte of it
//! to a service, and never will. Without a record, every stream is in doubt.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use serde::{Deserialize, Serialize};
use trenza::resumable::{Acceptor, ResumableId};
use trenza_linux::state_file::StateFile;
use trenza_wire::protocol::{InstanceId, Refusal};

/// How many stops one outage of a vehicle may span.
const MAX_RECORD_COUNT: usize = 4;

#[derive(Deserialize, Serialize)]
struct StopRecord {
    instance: InstanceId,
    /// By session ID in hexadecimal.
    sessions: HashMap<String, SessionRecord>,
}

#[derive(Deserialize, Serialize)]
struct SessionRecord {
    /// The numbers of the streams that have reached the process.
    used: Vec<Range<u64>>,
    /// Those of them that it has reset with no byte read.
    #[serde(default, skip_serializing_if = "HashSet::is_empty")]
    unread: HashSet<u64>,
}

pub struct StopRecords {
    file: StateFile,
    /// Newest first.
    records: Mutex<Vec<StopRecord>>,
    is_stopped: AtomicBool,
}

impl StopRecords {
    pub fn open(state_directory: &Path) -> Self {
        let (file, records) = StateFile::open(state_directory.join("stops.json"));
        Self {
            file,
            records: Mutex::new(records),
            is_stopped: AtomicBool::new(false),
        }
    }

    pub fn list_instances(&self) -> Vec<InstanceId> {
        Vec::from_iter(
            self.records
                .lock()
                .unwrap()
                .iter()
                .map(|each| each.instance),
        )
    }

    /// Whether this process has its record, so that it must refuse each new stream.
    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    /// The answer to a [`Request::Outcome`](trenza_wire::protocol::Request::Outcome).
    pub fn find_outcome(&self, instance: InstanceId, id: ResumableId) -> Refusal {
        let records = self.records.lock().unwrap();
        let record = records.iter().find(|each| each.instance == instance);
        match record.and_then(|record| record.sessions.get(&hex::encode(id.session.0))) {
            Some(SessionRecord { used, unread })
                if unread.contains(&id.number)
                    || !used.iter().any(|range| range.contains(&id.number)) =>
            {
                Refusal::ConnectorStopped
            }
            _ => Refusal::ConnectorGone,
        }
    }

    /// Resets the streams of which no byte has been read, and saves the record of this process.
    pub async fn record_stop(&self, instance: InstanceId, acceptor: &Acceptor) {
        // A stream that the snapshot lacks is accepted after this, and so is refused.
        self.is_stopped.store(true, SeqCst);
        let snapshots = acceptor.take_session_snapshots();
        let mut sessions = HashMap::from_iter(snapshots.iter().map(|each| {
            let (used, unread) = (each.used_numbers().to_vec(), HashSet::new());
            (hex::encode(each.id().0), SessionRecord { used, unread })
        }));
        for (_, stream) in acceptor.list_stream_handles() {
            let id = stream.id();
            let code = stream.reset_if_unread(Refusal::ConnectorStopped as u64);
            if (code.and_then(Refusal::from_repr)).is_some_and(Refusal::precedes_delivery)
                && let Some(session) = sessions.get_mut(&hex::encode(id.session.0))
            {
                session.unread.insert(id.number);
            }
        }
        if sessions.is_empty() {
            return;
        }
        let content = {
            let mut records = self.records.lock().unwrap();
            records.insert(0, StopRecord { instance, sessions });
            records.truncate(MAX_RECORD_COUNT);
            serde_json::to_value(&*records).expect("a record has a JSON form")
        };
        self.file.save(content).await;
    }
}
