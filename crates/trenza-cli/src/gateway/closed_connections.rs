//! Proof that a vehicle's stream reached no service, or reached it whole, for an agent that has lost its connection.
//!
//! Invariant: a record proves a stream undelivered only once its connection accepts no further stream,
//! and no task serves that one. Without a record, every stream is in doubt.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use trenza::Connection;
use trenza_forward::relay::tcp::{ProgramSocket, compute_check_delay};
use trenza_linux::state_file::StateFile;
use trenza_wire::protocol::Refusal;

use crate::daemon::MAX_STREAM_COUNT;

/// The most refused streams that the records of closed connections hold together.
const MAX_ENTRY_COUNT: usize = 1 << 20;
/// A record takes as much memory as this many of them.
const RECORD_ENTRY_COUNT: usize = 16;
/// A request for a receipt follows the end of its stream at once, so few streams end in between.
const MAX_TRUNCATED_COUNT: usize = 1024;

/// Which streams of one connection have given no byte to a service.
#[derive(Clone, Default, Deserialize, Serialize)]
struct Record {
    /// From the agent's `Identify` request.
    token: Option<u64>,
    /// It exceeds the ID of every bidirectional stream that the connection has accepted.
    next_stream: u64,
    /// The latest of those that have ended before any byte to a service, newest first. An agent has at
    /// most [`MAX_STREAM_COUNT`] streams whose end it does not know.
    refused: VecDeque<u64>,
    /// The streams that a task serves, and whether a service may have got a byte of each.
    #[serde(skip)]
    open: BTreeMap<u64, bool>,
    /// The sockets of those streams, until their services have all of their bytes.
    #[serde(skip)]
    sockets: BTreeMap<u64, Weak<ProgramSocket>>,
    /// The latest streams that have ended before that, newest first.
    #[serde(default)]
    truncated: VecDeque<u64>,
    /// Whether every TCP stream that has ended undelivered is in `refused` or `truncated`.
    #[serde(default)]
    is_complete: bool,
    /// Present from the `Identify` request until the connection's last stream has been accepted.
    #[serde(skip)]
    connection: Option<Connection>,
}

impl Record {
    fn check_delivery(&self, id: u64) -> Option<bool> {
        match (self.open.get(&id), self.sockets.get(&id)) {
            (None, _) => Some(!self.refused.contains(&id) && !self.truncated.contains(&id)),
            (_, Some(socket)) => socket.upgrade()?.has_whole_input().then_some(true),
            // A stream that is exposed without a socket goes to a connector, which gives no receipt.
            (Some(is_exposed), None) => is_exposed.then_some(true),
        }
    }
}

#[derive(Clone)]
pub struct ConnectionRecord(Arc<Mutex<Record>>);

impl Default for ConnectionRecord {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Record {
            is_complete: true,
            ..Record::default()
        })))
    }
}

/// Its drop ends the stream in the record, so it must outlast everything that can write to a service.
pub struct StreamRecord {
    connection: ConnectionRecord,
    id: u64,
}

impl ConnectionRecord {
    pub fn add_stream(&self, id: u64) -> StreamRecord {
        let mut record = self.0.lock().unwrap();
        record.next_stream = id + 1;
        record.open.insert(id, false);
        let connection = self.clone();
        StreamRecord { connection, id }
    }

    /// Returns whether the service's kernel has got every byte of the accepted stream `id`, once that is known.
    pub async fn wait_for_delivery(&self, id: u64) -> bool {
        let start = Instant::now();
        loop {
            if let Some(is_delivered) = self.0.lock().unwrap().check_delivery(id) {
                return is_delivered;
            }
            tokio::time::sleep(compute_check_delay(start)).await;
        }
    }

    /// The socket of the stream `id`, until its service has all of its bytes.
    pub fn find_socket(&self, id: u64) -> Option<Arc<ProgramSocket>> {
        self.0.lock().unwrap().sockets.get(&id)?.upgrade()
    }

    /// Whether it could prove one of the accepted streams undelivered.
    pub fn has_undelivered_stream(&self) -> bool {
        let record = self.0.lock().unwrap();
        !record.refused.is_empty() || record.open.values().any(|is_exposed| !is_exposed)
    }
}

impl StreamRecord {
    /// Set `is_exposed` before a service can get a byte, and clear it only on proof that none has.
    pub fn set_exposed(&self, is_exposed: bool) {
        let mut record = self.connection.0.lock().unwrap();
        record.open.insert(self.id, is_exposed);
    }

    /// The stream counts as exposed, and no socket will show its delivery.
    pub fn set_unverified(&self) {
        self.set_exposed(true);
        self.connection.0.lock().unwrap().is_complete = false;
    }

    /// The stream has its `socket`, and is exposed from now on.
    pub fn set_socket(&self, socket: &Arc<ProgramSocket>) {
        let mut record = self.connection.0.lock().unwrap();
        record.open.insert(self.id, true);
        record.sockets.insert(self.id, Arc::downgrade(socket));
    }

    /// The service's kernel has every byte.
    pub fn record_delivery(&self) {
        self.connection.0.lock().unwrap().sockets.remove(&self.id);
    }
}

impl Drop for StreamRecord {
    fn drop(&mut self) {
        let mut record = self.connection.0.lock().unwrap();
        record.is_complete &= record.truncated.len() < MAX_TRUNCATED_COUNT
            && record.refused.len() < MAX_STREAM_COUNT as usize;
        if record.sockets.remove(&self.id).is_some() {
            record.truncated.truncate(MAX_TRUNCATED_COUNT - 1);
            record.truncated.push_front(self.id);
        }
        if record.open.remove(&self.id) == Some(false) {
            record.refused.truncate(MAX_STREAM_COUNT as usize - 1);
            record.refused.push_front(self.id);
        }
    }
}

pub struct ClosedConnections {
    file: StateFile,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// By token, also those of open connections.
    records: HashMap<u64, ConnectionRecord>,
    /// The token and the entry count of each closed connection, oldest first.
    closed: VecDeque<(u64, usize)>,
    entry_count: usize,
}

impl Table {
    fn add_closed(&mut self, token: u64, record: &Record) {
        let count =
            RECORD_ENTRY_COUNT + record.refused.len() + record.truncated.len() + record.open.len();
        self.closed.push_back((token, count));
        self.entry_count += count;
        while let Some((token, count)) =
            (self.closed).pop_front_if(|_| self.entry_count > MAX_ENTRY_COUNT)
        {
            self.records.remove(&token);
            self.entry_count -= count;
        }
    }
}

impl ClosedConnections {
    pub fn open(state_directory: &Path) -> Self {
        let path = state_directory.join("closed-connections.json");
        let (file, records) = StateFile::open::<Vec<Record>>(path);
        let mut table = Table::default();
        for record in records.into_iter().rev() {
            if let Some(token) = record.token {
                table.add_closed(token, &record);
                (table.records).insert(token, ConnectionRecord(Arc::new(record.into())));
            }
        }
        let table = Mutex::new(table);
        Self { file, table }
    }

    /// Gives the `record` of the open `connection` its `token`, unless either is taken.
    pub fn identify_record(&self, record: &ConnectionRecord, token: u64, connection: &Connection) {
        let (mut table, mut content) = (self.table.lock().unwrap(), record.0.lock().unwrap());
        if content.token.is_none() && !table.records.contains_key(&token) {
            (content.token, content.connection) = (Some(token), Some(connection.clone()));
            table.records.insert(token, record.clone());
        }
    }

    /// Call it once the connection accepts no further stream. No agent asks about one that it has retired.
    pub fn close_record(&self, record: &ConnectionRecord, is_retired: bool) {
        let (mut table, mut content) = (self.table.lock().unwrap(), record.0.lock().unwrap());
        content.connection = None;
        match content.token {
            Some(token) if is_retired => drop(table.records.remove(&token)),
            Some(token) => table.add_closed(token, &content),
            // An `Identify` request that is read later must not register it.
            None => content.token = Some(0),
        }
    }

    /// The answer to a [`Request::DirectOutcome`](trenza_wire::protocol::Request::DirectOutcome), or `None`
    /// without a record. It closes the connection `token`, which its agent has given up.
    pub fn find_outcome(&self, token: u64, stream: u64) -> Option<Refusal> {
        let record = self.table.lock().unwrap().records.get(&token)?.clone();
        let record = record.0.lock().unwrap();
        Some(if let Some(connection) = record.connection.clone() {
            drop(record);
            connection.close(0, "the agent has given up the connection");
            Refusal::OutcomePending
        } else if record.open.contains_key(&stream) {
            Refusal::OutcomePending
        } else if stream >= record.next_stream || record.refused.contains(&stream) {
            Refusal::ServiceNotConnected
        } else if record.is_complete && !record.truncated.contains(&stream) {
            Refusal::Delivered
        } else {
            Refusal::ServiceUnreachable
        })
    }

    /// Call it once the endpoint has stopped.
    pub async fn save_records(&self) {
        let records = {
            let table = self.table.lock().unwrap();
            let closed = table.closed.iter().rev();
            let records = closed.filter_map(|(token, _)| table.records.get(token));
            Vec::from_iter(records.map(|each| {
                let mut record = each.0.lock().unwrap().clone();
                record.is_complete &= record.open.is_empty();
                record
            }))
        };
        if !records.is_empty() {
            self.file.save(records).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A connection's streams end in a random order, and its gateway then restarts.
    #[tokio::test]
    async fn exactly_the_unexposed_streams_are_proven_undelivered() {
        for (seed, stream_count) in [(0, 0), (1, 50), (2, 500), (3, 20_000)] {
            let (mut random, directory) =
                (StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
            let (table, record) = (
                ClosedConnections::open(directory.path()),
                ConnectionRecord::default(),
            );
            record.0.lock().unwrap().token = Some(seed);
            (table.table.lock().unwrap().records).insert(seed, record.clone());
            let (mut streams, mut exposures) = (Vec::new(), Vec::new());
            for id in 0..stream_count {
                streams.push(record.add_stream(id));
                exposures.push(random.random_bool(0.2));
                streams[streams.len() - 1].set_exposed(exposures[id as usize]);
                if random.random() {
                    streams.swap_remove(random.random_range(0..streams.len()));
                }
            }
            table.close_record(&record, false);
            for stream in &streams {
                assert_eq!(
                    table.find_outcome(seed, stream.id),
                    Some(Refusal::OutcomePending)
                );
            }
            drop(streams);
            table.save_records().await;
            let table = ClosedConnections::open(directory.path());
            for (id, is_exposed) in (0..).zip(exposures.into_iter().chain([false])) {
                let is_proven = table.find_outcome(seed, id) == Some(Refusal::ServiceNotConnected);
                assert_eq!(is_proven, !is_exposed, "seed {seed}, stream {id}");
            }
            assert_eq!(table.find_outcome(seed + 1, 0), None);
        }
    }
}
