//! The buffer and the database as one history.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};
use trenza_wire::status::{Event, EventList, LogCursor};

use crate::buffer::Buffer;
use crate::database::{Database, DatabaseError, Result};
use crate::record::{Batch, Cursors, HELD_LOGS, Options, Record};

/// After this time without an answer from the disk, the history continues in memory.
const DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// The events of any number of vehicles.
pub struct History {
    options: Options,
    log_id: i64,
    /// The latest position of this process's log. It changes under the lock of `buffer`.
    position: AtomicI64,
    buffer: Mutex<Buffer>,
    /// Records leave `buffer` only under this lock, so its holder sees each in one of them.
    database: Arc<tokio::sync::Mutex<Database>>,
    is_disk_blocked: AtomicBool,
    /// Why the latest write has failed.
    write_error: Mutex<Option<String>>,
    /// Signals a new record, or a connection to close.
    activity: Notify,
    read_clock_ms: OnceLock<Box<dyn Fn() -> i64 + Send + Sync>>,
}

impl History {
    /// Begins a new log, and spawns the task that writes. It does not touch the disk.
    pub fn open(options: Options) -> Arc<Self> {
        let history = Arc::new(Self {
            log_id: rand::random_range(0..1 << 47),
            position: AtomicI64::default(),
            buffer: Mutex::default(),
            database: Arc::new(Database::new(&options).into()),
            is_disk_blocked: AtomicBool::default(),
            write_error: Mutex::default(),
            activity: Notify::new(),
            read_clock_ms: OnceLock::new(),
            options,
        });
        tokio::spawn(Arc::clone(&history).run_writer());
        history
    }

    /// Lets events expire by `read_clock_ms`, a Unix time. Until then, a wrong clock removes nothing.
    pub fn start_expiry(&self, read_clock_ms: impl Fn() -> i64 + Send + Sync + 'static) {
        self.read_clock_ms.get_or_init(|| Box::new(read_clock_ms));
    }

    /// The end of this process's log.
    pub fn get_log_end(&self) -> LogCursor {
        let _buffer = self.buffer.lock().unwrap();
        LogCursor {
            log_id: self.log_id,
            position: self.position.load(Relaxed),
        }
    }

    /// Why events are kept only in memory.
    pub fn get_store_error(&self) -> Option<String> {
        self.write_error.lock().unwrap().clone()
    }

    /// Appends to this process's log. `source` says how far the vehicle's own log has been copied.
    pub fn append_event(&self, vehicle: &str, event: Event, source: Option<LogCursor>) {
        let mut buffer = self.buffer.lock().unwrap();
        let record = Record {
            position: self.position.fetch_add(1, Relaxed) + 1,
            vehicle: vehicle.to_owned(),
            event,
            source,
        };
        buffer.insert_record(self.log_id, record, self.options.max_buffered_count);
        self.activity.notify_one();
    }

    /// Adds what another history's [`read_log`](Self::read_log) has returned.
    pub fn merge_batch(&self, batch: Batch) {
        let mut buffer = self.buffer.lock().unwrap();
        for record in batch.records {
            buffer.insert_record(batch.end.log_id, record, self.options.max_buffered_count);
        }
        buffer.advance_cursor(HELD_LOGS, batch.end);
        self.activity.notify_one();
    }

    /// How far this history has each log.
    pub async fn read_log_cursors(self: &Arc<Self>) -> Cursors {
        self.read_source_cursors(HELD_LOGS).await
    }

    /// How far the logs of `vehicle` have been copied, here or into any log that this history has.
    pub async fn read_source_cursors(self: &Arc<Self>, vehicle: &str) -> Cursors {
        let scope = vehicle.to_owned();
        let read = move |history: &Self, database: Option<&mut Database>| {
            let stored = database.and_then(|database| database.read_cursors(&scope).ok());
            let mut cursors = stored.unwrap_or_default();
            let buffer = history.buffer.lock().unwrap();
            for (log_id, position) in buffer.cursors.get(&scope).into_iter().flatten() {
                let stored = cursors.entry(*log_id).or_default();
                *stored = *position.max(stored);
            }
            cursors
        };
        self.access_database(read).await
    }

    /// Up to `max_count` records beyond `start`. The history has that log up to `end_position`.
    pub async fn read_log(
        self: &Arc<Self>,
        start: LogCursor,
        end_position: i64,
        max_count: usize,
    ) -> Batch {
        let read = move |history: &Self, database: Option<&mut Database>| {
            let stored = database.and_then(|database| database.read_log(start, max_count).ok());
            let mut records = stored.unwrap_or_default();
            let buffer = history.buffer.lock().unwrap();
            let range = (start.log_id, start.position)..=(start.log_id, i64::MAX);
            let buffered = buffer.records.range(range).map(|(_, record)| record);
            let buffered = buffered.filter(|record| record.position > start.position);
            records.extend(buffered.take(max_count).cloned());
            records.sort_unstable_by_key(|record| record.position);
            records.truncate(max_count);
            let last_position = records.last().map_or(0, |record| record.position);
            let position = match records.len() < max_count {
                true => end_position.max(last_position),
                false => last_position,
            };
            Batch {
                end: LogCursor { position, ..start },
                records,
            }
        };
        self.access_database(read).await
    }

    /// The latest version of each event of `vehicle`, oldest first.
    pub async fn list_events(self: &Arc<Self>, vehicle: &str) -> EventList {
        let vehicle = vehicle.to_owned();
        let read = move |history: &Self, database: Option<&mut Database>| {
            let stored = (database.ok_or(DatabaseError::Timeout))
                .and_then(|database| database.read_vehicle(&vehicle));
            let read_error = stored.as_ref().err().map(ToString::to_string);
            let mut records = stored.unwrap_or_default();
            let buffer = history.buffer.lock().unwrap();
            let buffered = buffer.records.values();
            records.extend(buffered.filter(|record| record.vehicle == vehicle).cloned());
            drop(buffer);
            records.sort_unstable_by_key(|record| record.event.get_version());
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

    /// Writes the buffer now, and logs a change between success and failure.
    pub async fn flush(self: &Arc<Self>) {
        let write = |history: &Self, database: Option<&mut Database>| -> Result<()> {
            let database = database.ok_or(DatabaseError::Timeout)?;
            let buffer = history.buffer.lock().unwrap().clone();
            if !buffer.is_empty() {
                let now_ms = history.read_clock_ms.get().map(|read_clock| read_clock());
                database.write_buffer(&buffer, now_ms)?;
                history.buffer.lock().unwrap().remove_stored(&buffer);
            }
            database.close();
            Ok(())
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
            if !self.buffer.lock().unwrap().is_empty() {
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
