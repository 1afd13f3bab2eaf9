//! The SQLite file (docs/stored-formats.md).
//!
//! Invariant: each write is one transaction that leaves the file within its limits.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rusqlite::types::Type;
use rusqlite::{Connection, ErrorCode, OpenFlags, Row, params};
use serde::{Deserialize, Serialize};
use tracing::warn;
use trenza_linux::trusted_path::{OFlags, open_path};
use trenza_wire::status::{Event, EventKind, EventNotes, LogCursor};

use crate::buffer::Buffer;
use crate::record::{
    Cursors, DAY_MS, MAX_CHANGE_COUNT, MAX_CURSOR_COUNT, MAX_STALL_COUNT, Options, RETENTION_MS,
    Record,
};

const SCHEMA_VERSION: i64 = 1;
const PAGE_SIZE: i64 = 4096;
/// The size is checked after this many records, which fit the eighth of the file that is kept free.
const SIZE_CHECK_INTERVAL: usize = 16;
/// Expiry visits every vehicle, so it runs rarely.
const EXPIRY_INTERVAL_MS: u64 = 3_600_000;
/// The events of this many days stay whatever the clock says. They cover the retention, today, and
/// the day of a wrong clock.
const MIN_DAY_COUNT: i64 = RETENTION_MS / DAY_MS + 2;

const SCHEMA: &str = "
BEGIN;
CREATE TABLE events (
    vehicle TEXT NOT NULL, id INTEGER NOT NULL, version INTEGER NOT NULL,
    is_stall INTEGER NOT NULL, time_ms INTEGER NOT NULL, content TEXT NOT NULL,
    log_id INTEGER NOT NULL, position INTEGER NOT NULL, source_id INTEGER, source_position INTEGER,
    UNIQUE (vehicle, id));
CREATE INDEX events_by_time ON events (vehicle, is_stall, time_ms);
CREATE INDEX events_by_log ON events (log_id, position);
CREATE TABLE cursors (
    scope TEXT, log_id INTEGER, position INTEGER NOT NULL, revision INTEGER NOT NULL,
    PRIMARY KEY (scope, log_id)) WITHOUT ROWID;
CREATE TABLE counts (
    vehicle TEXT, is_stall INTEGER, event_count INTEGER NOT NULL,
    PRIMARY KEY (vehicle, is_stall)) WITHOUT ROWID;
CREATE TRIGGER count_insertion AFTER INSERT ON events BEGIN
    INSERT INTO counts VALUES (new.vehicle, new.is_stall, 1)
    ON CONFLICT DO UPDATE SET event_count = event_count + 1;
END;
CREATE TRIGGER count_deletion AFTER DELETE ON events BEGIN
    UPDATE counts SET event_count = event_count - 1
    WHERE vehicle = old.vehicle AND is_stall = old.is_stall;
END;
PRAGMA user_version = 1;
COMMIT;";

/// Of two equal versions in one log, the later has a corrected time.
const INSERT_EVENT: &str = "
INSERT INTO events VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10)
ON CONFLICT DO UPDATE SET version = ?3, time_ms = ?5, content = ?6, log_id = ?7, position = ?8,
    source_id = ?9, source_position = ?10
WHERE ?4 = is_stall AND (?3 > version OR (?3 = version AND ?7 = log_id AND ?8 > position))";

/// `revision` orders the cursors of a scope by their latest change, without a clock.
const INSERT_CURSOR: &str = "
INSERT INTO cursors VALUES (?1, ?2, ?3, (SELECT ifnull(max(revision), 0) + 1 FROM cursors WHERE scope = ?1))
ON CONFLICT DO UPDATE SET position = ?3, revision = excluded.revision WHERE ?3 > position";

const DELETE_OLD_CURSORS: &str = "
DELETE FROM cursors WHERE scope = ?1 AND log_id IN (
    SELECT log_id FROM cursors WHERE scope = ?1 ORDER BY revision DESC LIMIT -1 OFFSET ?2)";

const DELETE_OLDEST_EVENTS: &str = "
DELETE FROM events WHERE rowid IN (
    SELECT rowid FROM events WHERE vehicle = ?1 AND is_stall = ?2 ORDER BY time_ms LIMIT ?3)";

const DELETE_EXPIRED_EVENTS: &str = "
DELETE FROM events WHERE rowid IN (
    SELECT events.rowid FROM counts CROSS JOIN events USING (vehicle, is_stall) WHERE time_ms < ?1)";

const SELECT_LATEST_TIME: &str = "
SELECT max((SELECT max(time_ms) FROM events
    WHERE vehicle = counts.vehicle AND is_stall = counts.is_stall AND time_ms < ?1)) FROM counts";

const COPY_UNNAMED_EVENTS: &str = "
INSERT INTO events
SELECT ?1, id, version, is_stall, time_ms, content, log_id, position, source_id, source_position
FROM events WHERE vehicle = 'self' ORDER BY id LIMIT ?2 ON CONFLICT DO NOTHING";

const DELETE_UNNAMED_EVENTS: &str = "
DELETE FROM events WHERE rowid IN (SELECT rowid FROM events WHERE vehicle = 'self' ORDER BY id LIMIT ?1)";

/// A copied record's source may be ahead of this history's cursor, and a peer must not get more than that.
const RECORD_COLUMNS: &str = "position, vehicle, id, time_ms, content, source_id,
min(source_position, (SELECT position FROM cursors WHERE scope = vehicle AND log_id = source_id))";

/// Why the file cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    /// An error of SQLite.
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    /// The path cannot be opened, or has a link that root must not follow.
    #[error(transparent)]
    Path(#[from] io::Error),
    /// The file is of a later release.
    #[error("format version {0}, expected {SCHEMA_VERSION}")]
    Version(i64),
    /// The operation has blocked.
    #[error("the disk does not answer")]
    Timeout,
    /// The file was corrupt or deleted, and the operation has found a new one.
    #[error("the file has been replaced")]
    Replaced,
}

impl DatabaseError {
    fn is_corruption(&self) -> bool {
        let Self::Sqlite(error) = self else {
            return false;
        };
        let codes = [ErrorCode::DatabaseCorrupt, ErrorCode::NotADatabase];
        error
            .sqlite_error_code()
            .is_some_and(|code| codes.contains(&code))
    }
}

pub type Result<T> = std::result::Result<T, DatabaseError>;

/// The column `content`.
#[derive(Deserialize, Serialize)]
struct Content {
    #[serde(flatten)]
    kind: EventKind,
    #[serde(flatten)]
    notes: EventNotes,
}

/// Creates the file, and returns its path without links. SQLite itself would follow any user's links.
/// No connection may be open, because closing a descriptor releases the process's POSIX locks.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let opened = open_path(path, OFlags::RDONLY | OFlags::CREATE | OFlags::NONBLOCK)?.metadata()?;
    let real_path = path.canonicalize()?;
    let resolved = real_path.symlink_metadata()?;
    match (opened.dev(), opened.ino()) == (resolved.dev(), resolved.ino()) {
        true => Ok(real_path),
        false => Err(io::Error::other("the path has changed while it was opened")),
    }
}

pub struct Database {
    path: PathBuf,
    max_page_count: i64,
    /// Open only while it is in use, so that an idle process holds no descriptor and no cache.
    connection: Option<Connection>,
    own_vehicle: Option<String>,
    /// Whether an operation has succeeded on the present file.
    has_file: bool,
    /// The time of the latest expiry, and the time before which it has removed the events.
    expiry: Option<(i64, Option<i64>)>,
}

impl Database {
    pub fn new(options: &Options) -> Self {
        Self {
            path: options.path.clone(),
            max_page_count: options.max_size / PAGE_SIZE,
            connection: None,
            own_vehicle: options.own_vehicle.clone(),
            has_file: false,
            expiry: None,
        }
    }

    pub fn close(&mut self) {
        self.connection = None;
    }

    /// The time before which the latest expiry has removed the events.
    pub fn get_cutoff_ms(&self) -> Option<i64> {
        self.expiry?.1
    }

    fn get_max_used_count(&self) -> i64 {
        self.max_page_count - self.max_page_count / 8
    }

    fn open_connection(&self) -> Result<Connection> {
        let flags = OpenFlags::default() | OpenFlags::SQLITE_OPEN_NOFOLLOW;
        let connection = Connection::open_with_flags(resolve_links(&self.path)?, flags)?;
        connection.pragma_update(None, "page_size", PAGE_SIZE)?;
        connection.pragma_update(None, "max_page_count", self.max_page_count)?;
        connection.pragma_update(None, "temp_store", "memory")?;
        match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 if self.has_file => return Err(DatabaseError::Replaced),
            0 => connection.execute_batch(SCHEMA)?,
            SCHEMA_VERSION => {}
            version => return Err(DatabaseError::Version(version)),
        }
        if let Some(vehicle) = self.own_vehicle.as_deref().filter(|name| *name != "self") {
            assign_unnamed_events(&connection, vehicle, self.get_max_used_count())?;
        }
        Ok(connection)
    }

    /// Runs `operation`. A corrupt file is renamed, so that the next operation begins a new one.
    fn run<T>(&mut self, operation: &dyn Fn(&Connection) -> Result<T>) -> Result<T> {
        let connection = self.connection.take();
        let connection = connection.map_or_else(|| self.open_connection(), Ok);
        let result = connection.and_then(|connection| Ok((operation(&connection)?, connection)));
        let new_path = self.path.with_extension("corrupt");
        match result {
            Ok((value, connection)) => {
                (self.connection, self.has_file) = (Some(connection), true);
                return Ok(value);
            }
            Err(DatabaseError::Replaced) => {
                warn!(path = ?self.path, "the event store was deleted; beginning a new one");
            }
            Err(error)
                if error.is_corruption() && std::fs::rename(&self.path, &new_path).is_ok() =>
            {
                warn!(?new_path, %error, "the event store is corrupt; beginning a new one");
            }
            Err(error) => return Err(error),
        }
        self.has_file = false;
        Err(DatabaseError::Replaced)
    }

    /// Stores `buffer`. Events expire only if `now_ms` is known.
    pub fn write_buffer(&mut self, buffer: &Buffer, now_ms: Option<i64>) -> Result<()> {
        let expiry_time_ms = now_ms.filter(|now_ms| {
            (self.expiry).is_none_or(|(time_ms, _)| now_ms.abs_diff(time_ms) > EXPIRY_INTERVAL_MS)
        });
        let max_used_count = self.get_max_used_count();
        let expiry = self.run(&|connection| {
            let transaction = connection.unchecked_transaction()?;
            for (index, ((log_id, _), record)) in buffer.records.iter().enumerate() {
                if index % SIZE_CHECK_INTERVAL == 0 {
                    limit_size(connection, max_used_count)?;
                }
                insert_record(connection, *log_id, record)?;
            }
            for (scope, cursors) in &buffer.cursors {
                for (log_id, position) in cursors {
                    let mut statement = connection.prepare_cached(INSERT_CURSOR)?;
                    statement.execute(params![scope, log_id, position])?;
                }
                let mut statement = connection.prepare_cached(DELETE_OLD_CURSORS)?;
                statement.execute(params![scope, MAX_CURSOR_COUNT as i64])?;
            }
            let expiry = match expiry_time_ms {
                Some(now_ms) => Some((now_ms, remove_expired(connection, now_ms)?)),
                None => None,
            };
            transaction.commit()?;
            Ok(expiry)
        })?;
        self.expiry = expiry.or(self.expiry);
        Ok(())
    }

    pub fn read_cursors(&mut self, scope: &str) -> Result<Cursors> {
        self.run(&|connection| {
            let query = "SELECT log_id, position FROM cursors WHERE scope = ?1";
            let mut statement = connection.prepare_cached(query)?;
            let rows = statement.query_map([scope], |row| Ok((row.get(0)?, row.get(1)?)))?;
            Ok(rows.collect::<rusqlite::Result<_>>()?)
        })
    }

    /// The first `max_count` records beyond `start`.
    pub fn read_log(&mut self, start: LogCursor, max_count: usize) -> Result<Vec<Record>> {
        let condition = "log_id = ?1 AND position > ?2 ORDER BY position LIMIT ?3";
        self.read_records(
            condition,
            params![start.log_id, start.position, max_count as i64],
        )
    }

    pub fn read_vehicle(&mut self, vehicle: &str) -> Result<Vec<Record>> {
        self.read_records("vehicle = ?1", params![vehicle])
    }

    fn read_records(
        &mut self,
        condition: &str,
        values: &[&dyn rusqlite::ToSql],
    ) -> Result<Vec<Record>> {
        self.run(&|connection| {
            let query = format!("SELECT {RECORD_COLUMNS} FROM events WHERE {condition}");
            let mut statement = connection.prepare_cached(&query)?;
            let records = statement.query_map(values, decode_record)?;
            // SQLite has no checksums, so one damaged value must not hide the other rows.
            let is_readable = |result: &rusqlite::Result<Record>| {
                matches!(result, Ok(_) | Err(rusqlite::Error::SqliteFailure(..)))
            };
            Ok(records
                .filter(is_readable)
                .collect::<rusqlite::Result<_>>()?)
        })
    }
}

fn decode_record(row: &Row) -> rusqlite::Result<Record> {
    let Content { kind, notes } = serde_json::from_str(&row.get::<_, String>(4)?)
        .map_err(|error| rusqlite::Error::FromSqlConversionFailure(4, Type::Text, error.into()))?;
    let source = Option::zip(row.get(5)?, row.get(6)?);
    Ok(Record {
        position: row.get(0)?,
        vehicle: row.get(1)?,
        event: Event {
            id: row.get(2)?,
            time_ms: row.get(3)?,
            notes,
            kind,
        },
        source: source.map(|(log_id, position)| LogCursor { log_id, position }),
    })
}

fn insert_record(connection: &Connection, log_id: i64, record: &Record) -> Result<()> {
    let (event, vehicle) = (&record.event, &record.vehicle);
    let is_stall = event.get_stall().is_some();
    let content = Content {
        kind: event.kind.clone(),
        notes: event.notes.clone(),
    };
    connection.prepare_cached(INSERT_EVENT)?.execute(params![
        vehicle,
        event.id,
        event.get_version(),
        is_stall,
        event.time_ms,
        serde_json::to_string(&content).expect("every event has a JSON form"),
        log_id,
        record.position,
        record.source.map(|source| source.log_id),
        record.source.map(|source| source.position),
    ])?;
    let query =
        "SELECT ifnull(max(event_count), 0) FROM counts WHERE vehicle = ?1 AND is_stall = ?2";
    let count: i64 = (connection.prepare_cached(query)?)
        .query_row(params![vehicle, is_stall], |row| row.get(0))?;
    let max_count = if is_stall {
        MAX_STALL_COUNT
    } else {
        MAX_CHANGE_COUNT
    };
    if count > max_count {
        let mut statement = connection.prepare_cached(DELETE_OLDEST_EVENTS)?;
        statement.execute(params![vehicle, is_stall, count - max_count])?;
    }
    Ok(())
}

/// Removes the oldest events of the largest groups until at most `max_used_count` pages are in use.
fn limit_size(connection: &Connection, max_used_count: i64) -> Result<()> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    while read_pragma("page_count")? - read_pragma("freelist_count")? > max_used_count {
        let query = "SELECT vehicle, is_stall, event_count FROM counts ORDER BY event_count DESC";
        let (vehicle, is_stall, count): (String, bool, i64) =
            (connection.prepare_cached(query)?)
                .query_row([], |row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)))?;
        let mut statement = connection.prepare_cached(DELETE_OLDEST_EVENTS)?;
        if statement.execute(params![vehicle, is_stall, count / 8 + 1])? == 0 {
            break;
        }
    }
    Ok(())
}

/// Gives `vehicle` the events that an agent of release 0.5 has stored as `self`.
fn assign_unnamed_events(
    connection: &Connection,
    vehicle: &str,
    max_used_count: i64,
) -> Result<()> {
    let mut query = connection.prepare("SELECT 1 FROM events WHERE vehicle = 'self'")?;
    let transaction = connection.unchecked_transaction()?;
    let count = SIZE_CHECK_INTERVAL as i64;
    while query.exists([])? {
        limit_size(connection, max_used_count)?;
        (connection.prepare_cached(COPY_UNNAMED_EVENTS)?).execute(params![vehicle, count])?;
        (connection.prepare_cached(DELETE_UNNAMED_EVENTS)?).execute([count])?;
    }
    Ok(transaction.commit()?)
}

/// The start of the earliest of the latest [`MIN_DAY_COUNT`] days with events, if there are that many.
fn find_earliest_kept_day_ms(connection: &Connection, now_ms: i64) -> Result<Option<i64>> {
    let mut statement = connection.prepare(SELECT_LATEST_TIME)?;
    let mut start_ms = now_ms.saturating_add(1);
    for _ in 0..MIN_DAY_COUNT {
        let Some(time_ms) = statement.query_row([start_ms], |row| row.get::<_, Option<i64>>(0))?
        else {
            return Ok(None);
        };
        start_ms = time_ms.saturating_sub(time_ms.rem_euclid(DAY_MS));
    }
    Ok(Some(start_ms))
}

/// Returns the time before which it has removed the events. A step of the clock adds only one day with
/// events, so it removes none early. This also removes the cursors of logs and vehicles without events.
fn remove_expired(connection: &Connection, now_ms: i64) -> Result<Option<i64>> {
    let cutoff_ms = find_earliest_kept_day_ms(connection, now_ms)?;
    if let Some(cutoff_ms) = cutoff_ms {
        connection.execute(DELETE_EXPIRED_EVENTS, [cutoff_ms])?;
    }
    connection.execute_batch(
        "DELETE FROM counts WHERE event_count = 0;
         DELETE FROM cursors WHERE scope = ''
             AND NOT EXISTS (SELECT 1 FROM events WHERE events.log_id = cursors.log_id);
         DELETE FROM cursors WHERE scope != '' AND scope NOT IN (SELECT vehicle FROM counts);",
    )?;
    Ok(cutoff_ms)
}
