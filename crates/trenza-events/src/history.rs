//! The buffer and the database as one history.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};
use trenza_wire::status::{Event, EventList, LogCursor};

use crate::database::{Database, DatabaseError, Result};
use crate::own_log::OwnLog;
use crate::record::{Batch, CursorList, HELD_LOGS, Options, Record, SourceCursors};

/// After this time without an answer from the disk, the history continues in memory.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// The events of any number of vehicles.
pub struct History {
    options: Options,
    log: Mutex<OwnLog>,
    /// Records leave the buffer only under this lock, so its holder sees each in one of them.
    database: Arc<tokio::sync::Mutex<Database>>,
    is_disk_blocked: AtomicBool,
    /// Why the latest write has failed.
    write_error: Mutex<Option<String>>,
    /// Signals a new record, or a connection to close.
    activity: Notify,
    /// Signals that records have left the buffer.
    capacity: Notify,
    cutoff_ms: Mutex<Option<i64>>,
    read_clock_ms: OnceLock<Box<dyn Fn() -> i64 + Send + Sync>>,
}

impl History {
    /// Begins a new log, and spawns the task that writes. It does not touch the disk.
    pub fn open(options: Options) -> Arc<Self> {
        let history = Arc::new(Self {
            log: Mutex::new(OwnLog::new(options.max_buffered_count)),
            database: Arc::new(Database::new(&options).into()),
            is_disk_blocked: AtomicBool::default(),
            write_error: Mutex::default(),
            activity: Notify::new(),
            capacity: Notify::new(),
            cutoff_ms: Mutex::default(),
            read_clock_ms: OnceLock::new(),
            options,
        });
        tokio::spawn(Arc::clone(&history).run_writer());
        history
    }

    /// Lets an event expire once the history has events of 32 later days, up to the Unix time `read_clock_ms`.
    pub fn start_expiry(&self, read_clock_ms: impl Fn() -> i64 + Send + Sync + 'static) {
        self.read_clock_ms.get_or_init(|| Box::new(read_clock_ms));
    }

    /// The time before which events have expired. No step of the clock advances it by over a day.
    pub fn get_cutoff_ms(&self) -> Option<i64> {
        *self.cutoff_ms.lock().unwrap()
    }

    /// The end of this process's present log.
    pub fn get_log_end(&self) -> LogCursor {
        self.log.lock().unwrap().end
    }

    /// It rises when the file is lost. The cursors of an earlier generation are then wrong.
    pub fn get_generation(&self) -> u64 {
        self.log.lock().unwrap().generation
    }

    /// Why events are kept only in memory.
    pub fn get_store_error(&self) -> Option<String> {
        self.write_error.lock().unwrap().clone()
    }

    /// Returns once the buffer can take a copy of records that their source still has. Its other half
    /// is for the events that exist only here.
    pub async fn wait_for_capacity(&self) {
        loop {
            let notified = self.capacity.notified();
            if self.log.lock().unwrap().buffer.records.len() < self.options.max_buffered_count / 2 {
                return;
            }
            notified.await;
        }
    }

    /// Appends to this process's log. `source` says how far the vehicle's own log has been copied.
    pub fn append_event(&self, vehicle: &str, event: Event, source: Option<LogCursor>) {
        self.log.lock().unwrap().append_record(Record {
            position: 0,
            vehicle: vehicle.to_owned(),
            event,
            source,
        });
        self.activity.notify_one();
    }

    /// Adds what another history's [`read_log`](Self::read_log) has returned for cursors of
    /// `generation`, unless that has ended.
    pub async fn merge_batch(&self, batch: Batch, generation: u64) {
        self.wait_for_capacity().await;
        let mut log = self.log.lock().unwrap();
        if log.generation != generation {
            return;
        }
        for record in batch.records {
            (log.buffer).insert_record(batch.end.log_id, record, self.options.max_buffered_count);
        }
        log.buffer.advance_cursor(HELD_LOGS, batch.end);
        self.activity.notify_one();
    }

    /// Takes a peer's `sources`, once all its logs have been merged in `generation`, unless that has ended.
    pub fn merge_source_cursors(&self, sources: SourceCursors, generation: u64) {
        let mut log = self.log.lock().unwrap();
        for (vehicle, cursors) in sources.0 {
            for (log_id, position) in cursors {
                if log.generation == generation {
                    (log.buffer).advance_cursor(&vehicle, LogCursor { log_id, position });
                    self.activity.notify_one();
                }
            }
        }
    }

    /// How far this history has each log.
    pub async fn read_log_cursors(self: &Arc<Self>) -> CursorList {
        self.read_source_cursors(HELD_LOGS).await
    }

    /// How far the logs of `vehicle` have been copied into this history.
    pub async fn read_source_cursors(self: &Arc<Self>, vehicle: &str) -> CursorList {
        let scope = vehicle.to_owned();
        let read = move |history: &Self, database: Option<&mut Database>| {
            let stored = history.run_query(database, |database| database.read_cursors(&scope));
            let (is_complete, mut cursors) = (stored.is_ok(), stored.unwrap_or_default());
            let log = history.log.lock().unwrap();
            for (log_id, position) in log.buffer.cursors.get(&scope).into_iter().flatten() {
                let stored = cursors.entry(*log_id).or_default();
                *stored = *position.max(stored);
            }
            CursorList {
                cursors,
                is_complete,
            }
        };
        self.access_database(read).await
    }

    /// Up to `max_count` records beyond `start`. The history had that log up to `end_position` in
    /// `generation`. If the read of this process's log fails, later events go to a new one.
    pub async fn read_log(
        self: &Arc<Self>,
        start: LogCursor,
        end_position: i64,
        max_count: usize,
        generation: u64,
    ) -> Result<Batch> {
        let complete_batch = move |log: &OwnLog, mut records: Vec<Record>| {
            if log.generation != generation {
                return Err(DatabaseError::Replaced);
            }
            let range = (start.log_id, start.position)..=(start.log_id, i64::MAX);
            let buffered = log.buffer.records.range(range).map(|(_, record)| &**record);
            let buffered = buffered.filter(|record| record.position > start.position);
            records.extend(buffered.take(max_count).map(|record| Record {
                source: record.source.filter(|_| start.log_id == log.end.log_id),
                ..record.clone()
            }));
            records.sort_unstable_by_key(|record| record.position);
            records.truncate(max_count);
            let last_position = records.last().map_or(0, |record| record.position);
            let position = match records.len() < max_count {
                true => end_position.max(last_position),
                false => last_position,
            };
            Ok(Batch {
                end: LogCursor { position, ..start },
                records,
            })
        };
        {
            let log = self.log.lock().unwrap();
            if start.log_id == log.end.log_id && start.position >= log.stored_position {
                return complete_batch(&log, Vec::new());
            }
        }
        let read = move |history: &Self, database: Option<&mut Database>| {
            let stored =
                history.run_query(database, |database| database.read_log(start, max_count));
            let mut log = history.log.lock().unwrap();
            if stored.is_err() && start.log_id == log.end.log_id {
                log.rotate_log();
            }
            complete_batch(&log, stored?)
        };
        self.access_database(read).await
    }

    /// The latest version of each event of `vehicle`, oldest first.
    pub async fn list_events(self: &Arc<Self>, vehicle: &str) -> EventList {
        let vehicle = vehicle.to_owned();
        let read = move |history: &Self, database: Option<&mut Database>| {
            let stored = history.run_query(database, |database| database.read_vehicle(&vehicle));
            let read_error = stored.as_ref().err().map(ToString::to_string);
            let mut records = stored.unwrap_or_default();
            let log = history.log.lock().unwrap();
            let buffered = log.buffer.records.values().map(|record| &**record);
            records.extend(buffered.filter(|record| record.vehicle == vehicle).cloned());
            drop(log);
            records.sort_by_key(|record| record.event.get_version());
            let latest = BTreeMap::from_iter(records.into_iter().map(|each| (each.event.id, each)));
            let mut records = Vec::from_iter(latest.into_values());
            records.sort_unstable_by_key(|record| (record.event.time_ms, record.position));
            EventList {
                events: Vec::from_iter(records.into_iter().map(|record| record.event)),
                store_error: read_error.or_else(|| history.get_store_error()),
            }
        };
        self.access_database(read).await
    }

    /// Runs `query`, and once more in a new generation if it finds that the file is lost.
    fn run_query<T>(
        &self,
        database: Option<&mut Database>,
        query: impl Fn(&mut Database) -> Result<T>,
    ) -> Result<T> {
        let database = database.ok_or(DatabaseError::Timeout)?;
        match query(database) {
            Err(DatabaseError::Replaced) => {
                self.log.lock().unwrap().start_generation();
                query(database)
            }
            result => result,
        }
    }

    /// Writes the buffer now, and logs a change between success and failure.
    pub async fn flush(self: &Arc<Self>) {
        let write = |history: &Self, database: Option<&mut Database>| {
            history.run_query(database, |database| {
                let buffer = history.log.lock().unwrap().buffer.clone();
                if !buffer.is_empty() {
                    let now_ms = history.read_clock_ms.get().map(|read_clock| read_clock());
                    database.write_buffer(&buffer, now_ms)?;
                    *history.cutoff_ms.lock().unwrap() = database.get_cutoff_ms();
                    history.log.lock().unwrap().remove_stored(&buffer);
                    history.capacity.notify_waiters();
                }
                database.close();
                Ok(())
            })
        };
        let error = (self.run_blocking(write).await.err()).map(|error| error.to_string());
        let (path, mut write_error) = (&self.options.path, self.write_error.lock().unwrap());
        match (&*write_error, &error) {
            (None, Some(error)) => warn!(?path, error, "keeping events only in memory"),
            (Some(_), None) => info!(?path, "storing events again"),
            _ => {}
        }
        *write_error = error;
    }

    async fn run_writer(self: Arc<Self>) {
        let Options {
            write_delay,
            write_interval,
            write_burst_count,
            ..
        } = self.options;
        // When the transactions so far would have ended at the mean rate.
        let mut budget_time = Instant::now();
        loop {
            // A store that has failed is tried again even without a new record.
            match self.get_store_error() {
                Some(_) => sleep(DISK_TIMEOUT).await,
                None => self.activity.notified().await,
            }
            let debt = budget_time.saturating_duration_since(Instant::now());
            sleep(write_delay.max(debt.saturating_sub(write_interval * write_burst_count))).await;
            if !self.log.lock().unwrap().buffer.is_empty() {
                budget_time = budget_time.max(Instant::now()) + write_interval;
            }
            self.flush().await;
        }
    }

    /// Like `run_blocking`, and has the writer close the connection later.
    async fn access_database<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl Fn(&Self, Option<&mut Database>) -> T + Send + Sync + 'static,
    ) -> T {
        self.activity.notify_one();
        self.run_blocking(operation).await
    }

    /// Runs `operation` on a blocking thread, or without the database if that does not answer. A
    /// blocked disk holds at most one thread.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl Fn(&Self, Option<&mut Database>) -> T + Send + Sync + 'static,
    ) -> T {
        let operation = Arc::new(operation);
        let run = async {
            let mut database = match self.is_disk_blocked.load(Relaxed) {
                true => Arc::clone(&self.database).try_lock_owned().ok()?,
                false => Arc::clone(&self.database).lock_owned().await,
            };
            let (history, operation) = (Arc::clone(self), Arc::clone(&operation));
            let task = spawn_blocking(move || operation(&history, Some(&mut database)));
            task.await.ok()
        };
        let result = timeout(DISK_TIMEOUT, run).await.ok().flatten();
        self.is_disk_blocked.store(result.is_none(), Relaxed);
        result.unwrap_or_else(|| operation(self, None))
    }
}
