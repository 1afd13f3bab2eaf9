//! The spool directory: every finished file in it is uploaded, and removed after its receipt.

mod power_cycle;
mod removal;
mod sync_log;
mod temporary_names;
mod watcher;

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};
use tracing::{debug, info, warn};

use self::removal::{remove_saved_file, restore_removed_files};
use self::sync_log::{Integrity, SyncLog};
pub use self::temporary_names::NamePattern;
use self::temporary_names::TemporaryNames;
use self::watcher::spawn_watcher;
use super::name::append_name_suffix;
use super::sender::{Sender, UploadEvent};
use super::slots::UploadSlots;
use super::source::{FileChanged, Fingerprint, SourceFile};
use crate::config::{AgentConfig, Config};
use crate::status::SpoolStatus;

/// A file is uploaded once two scans, at least this far apart, find it unchanged.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is also at least this much for each ready file, so a backlog's scans are cheap.
const SCAN_INTERVAL_PER_FILE: Duration = Duration::from_micros(200);
/// Delay before an unchanged file whose upload failed is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(300);
/// With the sender's backoff, these attempts take about 5 minutes.
const MAX_STORE_FAILURE_COUNT: u32 = 13;
/// Ends the stored name of a file that a power loss may have truncated.
const TRUNCATION_SUFFIX: &str = ".possibly-truncated";

type Listing = HashMap<OsString, Fingerprint>;

#[derive(Clone, Copy, PartialEq)]
enum EntryState {
    Waiting,
    Uploading,
    Failed { retry_time: Instant },
}

#[derive(Clone, Copy)]
struct Entry {
    fingerprint: Fingerprint,
    is_possibly_truncated: bool,
    state: EntryState,
}

pub struct Spool {
    directory: PathBuf,
    state_directory: PathBuf,
    temporary_names: TemporaryNames,
    entries: Mutex<HashMap<OsString, Entry>>,
    /// Locked during syncs, so only on blocking threads.
    sync_log: Mutex<SyncLog>,
}

impl Spool {
    /// Creates `directory` and starts watching it.
    pub fn spawn(
        directory: &Path,
        state_directory: &Path,
        ignore_patterns: &[NamePattern],
    ) -> Result<Arc<Self>> {
        let sync_log = restore_removed_files(directory).and_then(|()| SyncLog::open(directory));
        let spool = Arc::new(Self {
            directory: directory.to_owned(),
            state_directory: state_directory.to_owned(),
            temporary_names: TemporaryNames::new(ignore_patterns),
            entries: Mutex::default(),
            sync_log: Mutex::new(sync_log.context("spool_directory")?),
        });
        // The log must name this power cycle before producers start.
        spool.sync_files(&[]);
        let watched_spool = Arc::clone(&spool);
        if let Err(error) = spawn_watcher(directory, move |names| watched_spool.sync_files(&names))
        {
            warn!(%error, "cannot watch spool_directory with inotify, so only scans sync its files");
        }
        tokio::spawn(Arc::clone(&spool).run_scan_loop());
        Ok(spool)
    }

    pub fn get_status(&self) -> SpoolStatus {
        let entries = self.entries.lock().unwrap();
        let is_failed = |entry: &&Entry| matches!(entry.state, EntryState::Failed { .. });
        SpoolStatus {
            pending_count: entries.len(),
            pending_bytes: entries.values().map(|entry| entry.fingerprint.size).sum(),
            failed_count: entries.values().filter(is_failed).count(),
        }
    }

    async fn run_scan_loop(self: Arc<Self>) {
        let slots = UploadSlots::default();
        loop {
            let spool = Arc::clone(&self);
            let scan = spawn_blocking(move || spool.scan()).await;
            let ready_files = scan.map_err(Into::into).flatten().unwrap_or_else(|error| {
                warn!(%error, "cannot scan spool_directory");
                Vec::new()
            });
            let interval = SCAN_INTERVAL.max(SCAN_INTERVAL_PER_FILE * ready_files.len() as u32);
            let next_scan = Instant::now() + interval;
            let mut assigned_files = pin!(slots.assign_slots(ready_files));
            // Without coverage every slot stays taken, and scans must still update the status.
            while let Ok(Some((name, slot))) = timeout_at(next_scan, assigned_files.next()).await {
                self.set_state(&name, EntryState::Uploading);
                let spool = Arc::clone(&self);
                tokio::spawn(async move {
                    spool.process_file(&name).await;
                    drop(slot);
                });
            }
            sleep_until(next_scan).await;
        }
    }

    /// Updates the entries, and returns the files that are ready with their sizes, oldest first.
    fn scan(&self) -> Result<Vec<(OsString, u64)>> {
        let mut files = list_files(&self.directory)?;
        files.retain(|name, _| !self.temporary_names.contains(name));
        let truncated_names = self.list_possibly_truncated(&files);
        let mut entries = self.entries.lock().unwrap();
        entries.retain(|name, entry| {
            entry.state == EntryState::Uploading || files.get(name) == Some(&entry.fingerprint)
        });
        let now = Instant::now();
        let mut ready = Vec::with_capacity(entries.len());
        for (name, fingerprint) in files {
            match entries.get(&name).map(|entry| entry.state) {
                Some(EntryState::Uploading) => {}
                Some(EntryState::Failed { retry_time }) if now < retry_time => {}
                Some(_) => ready.push((fingerprint.modified, name, fingerprint.size)),
                None => {
                    let entry = Entry {
                        fingerprint,
                        is_possibly_truncated: truncated_names.contains(&name),
                        state: EntryState::Waiting,
                    };
                    entries.insert(name, entry);
                }
            }
        }
        drop(entries);
        ready.sort_unstable();
        // The watcher misses hard links, and files from before the start.
        self.sync_files(ready.iter().map(|(_, name, _)| name));
        Ok(ready
            .into_iter()
            .map(|(_, name, size)| (name, size))
            .collect())
    }

    fn list_possibly_truncated(&self, files: &Listing) -> HashSet<OsString> {
        let sync_log = self.sync_log.lock().unwrap();
        let files = files.iter().filter(|(name, fingerprint)| {
            sync_log.get_integrity(&name.to_string_lossy(), **fingerprint)
                == Some(Integrity::PossiblyTruncated)
        });
        files.map(|(name, _)| name.clone()).collect()
    }

    fn sync_files<'a>(&self, names: impl IntoIterator<Item = &'a OsString>) {
        let names = names
            .into_iter()
            .filter(|name| !self.temporary_names.contains(name));
        // Uploads must continue, since they free a full disk. A missing record can only mark a complete
        // file as truncated.
        if let Err(error) = self.sync_log.lock().unwrap().sync_files(names) {
            warn!(%error, "cannot sync spool_directory");
        }
    }

    fn set_state(&self, name: &OsStr, state: EntryState) {
        if let Some(entry) = self.entries.lock().unwrap().get_mut(name) {
            entry.state = state;
        }
    }

    async fn process_file(&self, name: &OsStr) {
        match self.upload_and_remove(name).await {
            Err(error) if !error.is::<FileChanged>() => {
                warn!(file = ?name, error = format!("{error:#}"), "file stays in the spool");
                let retry_time = Instant::now() + RETRY_DELAY;
                self.set_state(name, EntryState::Failed { retry_time });
            }
            Err(_) => self.set_state(name, EntryState::Waiting),
            Ok(()) => drop(self.entries.lock().unwrap().remove(name)),
        }
    }

    async fn upload_and_remove(&self, name: &OsStr) -> Result<()> {
        let path = self.directory.join(name);
        ensure!(!path.is_symlink(), "symbolic links are not followed");
        let source = SourceFile::open(&path).await?;
        let entry = self.entries.lock().unwrap().get(name).copied();
        let entry = entry.filter(|entry| entry.fingerprint == source.fingerprint);
        let mut upload_source = source.clone();
        if entry.ok_or(FileChanged)?.is_possibly_truncated {
            upload_source.name = append_name_suffix(&source.name, TRUNCATION_SUFFIX);
        }
        source.ensure_finished()?;
        let sender = Sender {
            state_directory: &self.state_directory,
            max_store_failure_count: MAX_STORE_FAILURE_COUNT,
        };
        let log_retry = |event: UploadEvent<'_>| {
            if let UploadEvent::Retrying(reason) = event {
                debug!(file = ?name, reason, "upload attempt failed");
            }
        };
        let receipt = sender.upload(&upload_source, log_retry).await?;
        let saved_name = &receipt.name;
        if upload_source.name != source.name {
            warn!(file = ?name, saved_name, "a power loss may have truncated the file");
        }
        info!(file = ?name, saved_name, size = source.fingerprint.size, "file saved");
        remove_saved_file(&self.directory, &source, &receipt.sha256).await
    }
}

/// `trenza sync-spool`: does the agent's syncing and logging once, for the time in which it is stopped.
pub fn sync_spool(config_path: &Path) -> Result<()> {
    let directory = AgentConfig::load(config_path)?.spool_directory;
    if let Some(directory) = directory.filter(|directory| directory.exists()) {
        SyncLog::open(&directory)?.sync_files(list_files(&directory)?.keys())?;
    }
    Ok(())
}

/// Lists everything in `directory` except hidden files, which include the agent's own.
fn list_files(directory: &Path) -> Result<Listing> {
    let mut files = Listing::new();
    for entry in fs_err::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if name.as_bytes().starts_with(b".") {
            continue;
        }
        match entry.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            metadata => drop(files.insert(name, Fingerprint::from(&metadata?))),
        }
    }
    Ok(files)
}
