//! Uploads the files of one open spool directory.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use rustix::fs::inotify::WatchFlags;
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tracing::{debug, info, warn};

use super::directory::Directory;
use super::entries::{Entries, EntryState};
use super::recovery::restore_removed_files;
use super::restored_name::read_original_name;
use super::retention::Retention;
use super::sync_log::{Integrity, SyncLog, process_pending_checksums, verify_checksum};
use super::watcher::Watcher;
use super::{SCAN_INTERVAL, Settings};
use crate::PART_LENGTH;
use crate::error::{UploadError, report_change_unless};
use crate::name::append_name_suffix;
use crate::sender::{AgentAddress, Receipt, Sender, UploadEvent};
use crate::slots::UploadSlots;
use crate::source::SourceFile;

/// The interval is also at least this much for each ready file, so a backlog's scans are cheap.
const SCAN_INTERVAL_PER_FILE: Duration = Duration::from_micros(200);
/// Delay before an unchanged file whose upload failed is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(300);
/// With the sender's backoff, these attempts take about 5 minutes.
const MAX_STORE_FAILURE_COUNT: u32 = 13;
/// After this many, a large file gives its slot to one that has not failed, which the store may have room
/// for. A wait for space sends no content, so it also gives way to a file that has not failed recently.
const CONTENDED_STORE_FAILURE_COUNT: u32 = 3;
/// Ends the stored name of a file that a power loss may have truncated.
const TRUNCATION_SUFFIX: &str = ".possibly-truncated";

struct OpenedFile {
    source: SourceFile,
    original_name: String,
    integrity: Integrity,
}

pub struct Uploader {
    settings: Arc<Settings>,
    directory: Arc<Directory>,
    pub entries: Arc<Entries>,
    pub next_scan_time: Arc<Mutex<Instant>>,
    /// Locked during syncs, so only on blocking threads.
    sync_log: Arc<Mutex<SyncLog>>,
    pub retention: Arc<Retention>,
    /// Signals files that may await their checksums.
    new_records: Notify,
    has_log_error: AtomicBool,
    /// Whether a file of several parts without a recent failure has found no slot since the last scan.
    is_large_file_waiting: AtomicBool,
    /// Likewise for one without any failure. The upload that gives way clears it.
    is_untried_file_waiting: AtomicBool,
}

impl Uploader {
    /// Opens the directory that is now at the spool's path, and logs its power cycle.
    pub fn open(settings: &Arc<Settings>) -> Result<Arc<Self>> {
        let Settings {
            path,
            state_directory,
            ..
        } = &**settings;
        let directory = Arc::new(Directory::open(path)?);
        (settings.own_directories).ensure_none_is(&directory.join("."))?;
        let mut sync_log = SyncLog::open(Arc::clone(&directory), path, state_directory)?;
        sync_log.enable_summary(state_directory);
        // The first scan reports an error.
        let _ = sync_log.flush();
        restore_removed_files(&directory)?;
        if directory.hides_mappings() && !settings.retention_duration.is_zero() {
            warn!(
                "spool_directory is on an overlay whose upperdir is out of reach, so saved files \
                 stay until space is short if their owner's /proc/<pid>/maps are unreadable"
            );
        }
        let sync_log = Arc::new(Mutex::new(sync_log));
        let duration = settings.retention_duration;
        Ok(Arc::new(Self {
            settings: Arc::clone(settings),
            retention: Retention::open(Arc::clone(&directory), Arc::clone(&sync_log), duration)?,
            directory,
            entries: Arc::default(),
            next_scan_time: Arc::new(Mutex::new(Instant::now())),
            sync_log,
            new_records: Notify::new(),
            has_log_error: AtomicBool::new(false),
            is_large_file_waiting: AtomicBool::new(false),
            is_untried_file_waiting: AtomicBool::new(false),
        }))
    }

    /// Writes have a queue of their own, so that their events displace no event of a close.
    pub fn spawn_watchers(self: &Arc<Self>) -> Result<[Watcher; 2]> {
        let path = self.directory.join(".");
        let (close_handler, write_handler) = (Arc::clone(self), Arc::clone(self));
        // `chmod` and `chown` change the ctime, so the file needs a new record.
        let close_events = WatchFlags::CLOSE_WRITE | WatchFlags::MOVED_TO | WatchFlags::ATTRIB;
        Ok([
            Watcher::spawn(&path, close_events, move |mut names| {
                names.retain(|name| !close_handler.settings.temporary_names.contains(name));
                close_handler.sync_log.lock().unwrap().sync_files(&names);
                close_handler.new_records.notify_one();
            })?,
            Watcher::spawn(&path, WatchFlags::MODIFY, move |names| {
                (write_handler.sync_log.lock().unwrap()).withdraw_changed_files(names);
            })?,
        ])
    }

    /// Ends its uploads and returns once the spool's path leads to another directory, or to none.
    pub async fn run_scan_loop(self: &Arc<Self>) {
        let (slots, mut uploads) = (UploadSlots::default(), JoinSet::new());
        uploads.spawn(Arc::clone(&self.retention).run_check_loop());
        uploads.spawn(Arc::clone(self).run_checksum_loop());
        while self.directory.is_at(&self.settings.path) {
            let uploader = Arc::clone(self);
            let scan = spawn_blocking(move || uploader.scan()).await;
            let scan = scan.map_err(Into::into).flatten();
            let is_scanned = scan.is_ok();
            let ready_files = scan.unwrap_or_else(|error| {
                warn!(%error, "cannot scan spool_directory");
                Vec::new()
            });
            let interval = SCAN_INTERVAL.max(SCAN_INTERVAL_PER_FILE * ready_files.len() as u32);
            let next_scan = Instant::now() + interval;
            // Scans that keep failing become overdue, which the status reports.
            if is_scanned {
                *self.next_scan_time.lock().unwrap() = next_scan;
            }
            let large_files = (ready_files.iter()).filter(|(name, size)| {
                *size > PART_LENGTH && !self.entries.has_failed_recently(name, Instant::now())
            });
            let mut waiting_names: HashSet<_> = large_files.map(|(name, _)| name.clone()).collect();
            let mut assigned_files = pin!(slots.assign_slots(ready_files));
            // Without coverage every slot stays taken, and scans must still update the status.
            while let Ok(Some((name, slot))) = timeout_at(next_scan, assigned_files.next()).await {
                // A finished task keeps its memory until it is joined, and thousands can end between two scans.
                while uploads.try_join_next().is_some() {}
                waiting_names.remove(&name);
                self.entries.set_state(&name, EntryState::Uploading);
                let uploader = Arc::clone(self);
                uploads.spawn(async move {
                    uploader.process_file(&name).await;
                    drop(slot);
                });
            }
            // A file that is still open could not use a slot.
            let is_finished = |name: &OsString| {
                (self.directory.open_source(name)).is_ok_and(|file| file.ensure_finished().is_ok())
            };
            (self.is_large_file_waiting).store(waiting_names.iter().any(is_finished), Relaxed);
            waiting_names.retain(|name| !self.entries.has_failed(name));
            (self.is_untried_file_waiting).store(waiting_names.iter().any(is_finished), Relaxed);
            sleep_until(next_scan).await;
        }
        uploads.shutdown().await;
    }

    async fn run_checksum_loop(self: Arc<Self>) {
        loop {
            let log = Arc::clone(&self.sync_log);
            let _ = spawn_blocking(move || process_pending_checksums(&log, true)).await;
            // A power loss before its checksum marks a large file.
            let _ = tokio::time::timeout(SCAN_INTERVAL, self.new_records.notified()).await;
        }
    }

    /// Updates the entries, and returns the files that are ready with their sizes, oldest first.
    fn scan(&self) -> Result<Vec<(OsString, u64)>> {
        let mut changed_names = Vec::new();
        for entry in self.directory.read_entries()? {
            let (name, state) = entry?;
            // ext4 has this directory at its root.
            let is_lost_and_found =
                name == "lost+found" && state.is_some_and(|state| !state.is_regular);
            if !is_lost_and_found && !self.settings.temporary_names.contains(&name) {
                // The upload reports why a file has no metadata.
                let fingerprint = state.map(|state| state.fingerprint).unwrap_or_default();
                self.entries.record_file(&name, fingerprint);
            }
            if self
                .sync_log
                .lock()
                .unwrap()
                .has_other_version(&name, state)
            {
                changed_names.push(name);
            }
        }
        let ready_files = self.entries.finish_scan();
        // The watchers miss writes through a mapping, hard links, and files from before the start.
        self.sync_log.lock().unwrap().sync_files(&changed_names);
        let ready_names = ready_files.iter().map(|(name, _)| name);
        self.sync_log.lock().unwrap().sync_files(ready_names);
        self.flush_log();
        Ok(ready_files)
    }

    fn flush_log(&self) {
        let result = self.sync_log.lock().unwrap().flush();
        if !self.has_log_error.swap(result.is_err(), Relaxed)
            && let Err(error) = result
        {
            let error = format!("{error:#}");
            warn!(error, "cannot log the complete files of spool_directory");
        }
    }

    async fn process_file(self: &Arc<Self>, name: &OsStr) {
        match self.upload_and_retain(name).await {
            Err(UploadError::FileChanged) => self.entries.set_state(name, EntryState::Waiting),
            Err(error) => {
                warn!(file = ?name, error = format!("{error:#}"), "file stays in the spool");
                let mut retry_time = Instant::now();
                if !matches!(error, UploadError::SlotReleased) {
                    retry_time += RETRY_DELAY;
                }
                (self.entries).set_state(name, EntryState::Failed { retry_time });
            }
            Ok(()) => self.entries.remove(name),
        }
    }

    fn open_finished_file(&self, name: &OsStr) -> Result<OpenedFile, UploadError> {
        let source = self.directory.open_source(name)?;
        let fingerprint = self.entries.get_fingerprint(name);
        report_change_unless(fingerprint == Some(source.fingerprint))?;
        verify_checksum(&self.sync_log, &source)?;
        let integrity = self.sync_log.lock().unwrap().determine_integrity(&source)?;
        Ok(OpenedFile {
            original_name: read_original_name(&self.directory, &source.name),
            source,
            integrity,
        })
    }

    async fn upload_file(&self, name: &OsStr, source: &SourceFile) -> Result<Receipt, UploadError> {
        let sender = Sender {
            agent: AgentAddress::Local(&self.settings.relay),
            max_store_failure_count: MAX_STORE_FAILURE_COUNT,
            initial_store_failure_count: self.entries.take_store_failure_count(name),
        };
        let failure_count = AtomicU32::new(sender.initial_store_failure_count);
        let (is_refused, lacks_space) = (AtomicBool::new(false), AtomicBool::new(false));
        let on_event = |event: UploadEvent<'_>| match event {
            UploadEvent::Hashing => {}
            UploadEvent::Acknowledged(_) | UploadEvent::Saved(_) => {
                is_refused.store(false, Relaxed);
                lacks_space.store(false, Relaxed);
            }
            UploadEvent::StoreFailed(count) => {
                failure_count.store(count, Relaxed);
                is_refused.store(count >= CONTENDED_STORE_FAILURE_COUNT, Relaxed);
            }
            UploadEvent::WaitingForSpace => lacks_space.store(true, Relaxed),
            UploadEvent::Retrying(reason) => {
                debug!(file = source.name, reason, "upload attempt failed");
            }
        };
        let must_release_slot = || {
            (lacks_space.load(Relaxed) && self.is_large_file_waiting.load(Relaxed))
                || (is_refused.load(Relaxed) && self.is_untried_file_waiting.swap(false, Relaxed))
        };
        let wait_for_contention = async {
            while !must_release_slot() {
                sleep(SCAN_INTERVAL).await;
            }
        };
        tokio::select! {
            result = sender.upload(source, on_event) => result,
            () = wait_for_contention, if source.fingerprint.size > PART_LENGTH => {
                self.entries.set_store_failure_count(name, failure_count.load(Relaxed));
                Err(UploadError::SlotReleased)
            }
        }
    }

    async fn upload_and_retain(self: &Arc<Self>, name: &OsStr) -> Result<(), UploadError> {
        let (uploader, owned_name) = (Arc::clone(self), name.to_owned());
        let open_file = move || uploader.open_finished_file(&owned_name);
        let OpenedFile {
            source,
            original_name,
            integrity,
        } = spawn_blocking(open_file).await??;
        let mut upload_source = source.clone();
        upload_source.name = original_name.clone();
        if integrity != Integrity::Complete {
            upload_source.name = append_name_suffix(&upload_source.name, TRUNCATION_SUFFIX);
        }
        let receipt = self.upload_file(name, &upload_source).await?;
        let saved_name = &receipt.name;
        if integrity != Integrity::Complete {
            warn!(file = ?name, saved_name, "a power loss may have truncated the file");
        }
        info!(file = ?name, saved_name, size = source.fingerprint.size, "file saved");
        (self
            .retention
            .retain_file(source, &original_name, receipt.sha256, integrity))
        .await
    }
}
