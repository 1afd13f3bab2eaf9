//! What a history holds, and its limits.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_wire::status::{Event, LogCursor};

/// The least time for which an event is kept, unless a limit removes it sooner.
pub const RETENTION_MS: i64 = 30 * DAY_MS;
pub(crate) const DAY_MS: i64 = 86_400_000;
/// Each vehicle keeps this many stalls, and other events. A flapping link thus displaces no stall.
pub(crate) const MAX_STALL_COUNT: i64 = 2000;
pub(crate) const MAX_CHANGE_COUNT: i64 = 8000;
/// The most logs of one scope that have a cursor.
pub(crate) const MAX_CURSOR_COUNT: usize = 1024;
/// The scope of the cursors of the logs that a history holds. Any other scope is a vehicle's name.
pub(crate) const HELD_LOGS: &str = "";

/// The latest position of each log, by its ID.
pub type Cursors = BTreeMap<i64, i64>;

/// The cursors of one scope.
#[derive(Debug)]
pub struct CursorList {
    /// The history has each log at least up to here.
    pub cursors: Cursors,
    /// Whether the file was readable. Otherwise the history may have more.
    pub is_complete: bool,
}

/// The location and limits of a history.
#[derive(Clone, Debug)]
pub struct Options {
    /// The database's file.
    pub path: PathBuf,
    /// Its greatest size in bytes. Near it, the vehicles with the most events lose their oldest.
    pub max_size: i64,
    /// The most records that wait in memory, with the same rule.
    pub max_buffered_count: usize,
    /// How long a record waits for others to share its transaction.
    pub write_delay: Duration,
    /// The least mean time between transactions, which limits the wear of flash memory.
    pub write_interval: Duration,
    /// How many transactions may exceed that rate.
    pub write_burst_count: u32,
    /// On an agent, its present name, which gets the events that release 0.5 has stored without one.
    pub own_vehicle: Option<String>,
}

/// One entry of a log.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Record {
    /// Its position in the log.
    pub position: i64,
    /// The vehicle's name.
    pub vehicle: String,
    /// What has happened.
    pub event: Event,
    /// How far the vehicle's own log had been copied with this event.
    pub source: Option<LogCursor>,
}

/// Successive records of one log. Those that were replaced or removed are missing.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Batch {
    /// The log, and the position up to which the batch is complete.
    pub end: LogCursor,
    /// In the order of their positions.
    pub records: Vec<Record>,
}

/// How far a peer's records say that it has each vehicle's logs. They hold here only once this history has
/// all that the peer has, since the earlier events may be in any of its logs.
#[derive(Default)]
pub struct SourceCursors(pub(crate) BTreeMap<String, Cursors>);

impl SourceCursors {
    /// Adds those of the records in `batch`.
    pub fn add_batch(&mut self, batch: &Batch) {
        for record in &batch.records {
            if let Some(source) = record.source {
                let cursors = self.0.entry(record.vehicle.clone()).or_default();
                let position = cursors.entry(source.log_id).or_default();
                *position = source.position.max(*position);
            }
        }
    }
}
