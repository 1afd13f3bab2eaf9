//! The spool directory: every finished file in it is uploaded, and removed after its receipt.

mod power_cycle;
mod sync_log;
mod watcher;

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};
use tracing::{debug, info, warn};

use self::sync_log::{Integrity, SyncLog};
use self::watcher::spawn_watcher;
use super::CONCURRENT_FILE_COUNT;
use super::name::{append_name_suffix, insert_name_tag};
use super::sender::{Sender, UploadEvent};
use super::source::{FileChanged, Fingerprint, SourceFile};
use crate::status::SpoolStatus;

/// A file is uploaded once two scans, at least this far apart, find it unchanged.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is also at least this much for each ready file, so a backlog's scans are cheap.
const SCAN_INTERVAL_PER_FILE: Duration = Duration::from_micros(200);
/// Delay before an unchanged file whose upload failed is tried again.
const RETRY_DELAY: Duration = Duration::from_secs(300);
/// With the sender's backoff, these attempts take about 5 minutes.
const MAX_STORE_FAILURE_COUNT: u32 = 13;
/// Endings by which a producer marks a file that it will rename.
const TEMPORARY_SUFFIXES: [&str; 3] = [".tmp", ".part", ".partial"];
/// Holds a saved file during its last check, where no producer can open or replace it.
const REMOVAL_DIRECTORY: &str = ".trenza-removing";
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
    entries: Mutex<HashMap<OsString, Entry>>,
    /// Locked during syncs, so only on blocking threads.
    sync_log: Mutex<SyncLog>,
}

impl Spool {
    /// Creates `directory` and starts watching it.
    pub fn spawn(directory: &Path, state_directory: &Path) -> Result<Arc<Self>> {
        let sync_log = restore_removed_files(directory).and_then(|()| SyncLog::open(directory));
        let spool = Arc::new(Self {
            directory: directory.to_owned(),
            state_directory: state_directory.to_owned(),
            entries: Mutex::default(),
            sync_log: Mutex::new(sync_log.context("spool_directory")?),
        });
        let watched_spool = Arc::clone(&spool);
        if let Err(error) = spawn_watcher(directory, move |names| watched_spool.sync_files(&names))
        {
            warn!(%error, "cannot watch spool_directory with inotify, so only scans sync its files");
        }
        tokio::spawn(Arc::clone(&spool).scan_forever());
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

    async fn scan_forever(self: Arc<Self>) {
        let slots = Arc::new(Semaphore::new(CONCURRENT_FILE_COUNT));
        loop {
            let spool = Arc::clone(&self);
            let scan = spawn_blocking(move || spool.scan()).await;
            let ready_names = scan.map_err(Into::into).flatten().unwrap_or_else(|error| {
                warn!(%error, "cannot scan spool_directory");
                Vec::new()
            });
            let interval = SCAN_INTERVAL.max(SCAN_INTERVAL_PER_FILE * ready_names.len() as u32);
            let next_scan = Instant::now() + interval;
            for name in ready_names {
                // Without coverage every slot stays taken, and scans must still update the status.
                let Ok(slot) = timeout_at(next_scan, Arc::clone(&slots).acquire_owned()).await
                else {
                    break;
                };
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

    /// Updates the entries, and returns the files that are ready, oldest first.
    fn scan(&self) -> Result<Vec<OsString>> {
        let files = self.list_entries()?;
        let mut entries = self.entries.lock().unwrap();
        entries.retain(|name, entry| {
            entry.state == EntryState::Uploading
                || files
                    .get(name)
                    .is_some_and(|file| file.fingerprint == entry.fingerprint)
        });
        let now = Instant::now();
        let mut ready = Vec::new();
        for (name, file) in files {
            match entries.get(&name).map(|entry| entry.state) {
                Some(EntryState::Uploading) => {}
                Some(EntryState::Failed { retry_time }) if now < retry_time => {}
                Some(_) => ready.push((file.fingerprint.modified, name)),
                None => drop(entries.insert(name, file)),
            }
        }
        drop(entries);
        ready.sort_unstable();
        let names: Vec<_> = ready.into_iter().map(|(_, name)| name).collect();
        // The watcher misses hard links, and files from before the start.
        self.sync_files(&names);
        Ok(names)
    }

    fn list_entries(&self) -> Result<HashMap<OsString, Entry>> {
        let files = list_files(&self.directory)?;
        let sync_log = self.sync_log.lock().unwrap();
        let create_entry = |(name, fingerprint): (OsString, Fingerprint)| {
            let integrity = sync_log.get_integrity(&name.to_string_lossy(), fingerprint);
            let entry = Entry {
                fingerprint,
                is_possibly_truncated: integrity == Some(Integrity::PossiblyTruncated),
                state: EntryState::Waiting,
            };
            (name, entry)
        };
        Ok(files.into_iter().map(create_entry).collect())
    }

    fn sync_files(&self, names: &[OsString]) {
        let names = names.iter().filter(|name| !is_temporary(name.as_bytes()));
        self.sync_log.lock().unwrap().sync_files(names);
    }

    fn set_state(&self, name: &OsStr, state: EntryState) {
        if let Some(entry) = self.entries.lock().unwrap().get_mut(name) {
            entry.state = state;
        }
    }

    async fn process_file(self: &Arc<Self>, name: &OsStr) {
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

    async fn upload_and_remove(self: &Arc<Self>, name: &OsStr) -> Result<()> {
        let path = self.directory.join(name);
        ensure!(!path.is_symlink(), "symbolic links are not followed");
        let source = SourceFile::open(&path).await?;
        let entry = self.entries.lock().unwrap().get(name).copied();
        let entry = entry.filter(|entry| entry.fingerprint == source.fingerprint);
        let mut upload_source = source.clone();
        if entry.ok_or(FileChanged)?.is_possibly_truncated {
            upload_source.name = append_name_suffix(&source.name, TRUNCATION_SUFFIX);
        }
        ensure_no_writer(&source)?;
        let sender = Sender {
            state_directory: &self.state_directory,
            max_store_failure_count: MAX_STORE_FAILURE_COUNT,
        };
        let log_retry = |event: UploadEvent<'_>| {
            if let UploadEvent::Retrying(reason) = event {
                debug!(file = ?name, reason, "upload attempt failed");
            }
        };
        let saved_name = sender.upload(&upload_source, log_retry).await?;
        if upload_source.name != source.name {
            warn!(file = ?name, saved_name, "a power loss may have truncated the file");
        }
        info!(file = ?name, saved_name, size = source.fingerprint.size, "file saved");
        let spool = Arc::clone(self);
        spawn_blocking(move || spool.remove(&source)).await?
    }

    /// Removes the file only if it is still the one that was saved.
    fn remove(&self, source: &SourceFile) -> Result<()> {
        let removal_directory = self.directory.join(REMOVAL_DIRECTORY);
        fs_err::create_dir_all(&removal_directory)?;
        let path = removal_directory.join(&source.name);
        renameat_with(
            CWD,
            self.directory.join(&source.name),
            CWD,
            &path,
            RenameFlags::NOREPLACE,
        )
        .with_context(|| format!("cannot move the file to {}", path.display()))?;
        let verify = || {
            ensure_no_writer(source)?;
            let fingerprint = Fingerprint::from(&fs_err::symlink_metadata(&path)?);
            ensure!(fingerprint == source.fingerprint, FileChanged);
            Ok(())
        };
        match verify() {
            Ok(()) => Ok(fs_err::remove_file(&path)?),
            Err(error) => restore_file(&self.directory, &path).and(Err(error)),
        }
    }
}

/// Lists everything in `directory` that has no temporary name.
fn list_files(directory: &Path) -> Result<Listing> {
    let mut files = Listing::new();
    for entry in fs_err::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if is_temporary(name.as_bytes()) {
            continue;
        }
        match entry.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            metadata => drop(files.insert(name, Fingerprint::from(&metadata?))),
        }
    }
    Ok(files)
}

/// Returns the files that a crash left in the removal directory to the spool.
fn restore_removed_files(directory: &Path) -> Result<()> {
    let removal_directory = directory.join(REMOVAL_DIRECTORY);
    fs_err::create_dir_all(&removal_directory)?;
    fs_err::read_dir(removal_directory)?
        .try_for_each(|entry| restore_file(directory, &entry?.path()))
}

/// Moves `path` back into `directory`, under a new name if a producer has reused its own.
fn restore_file(directory: &Path, path: &Path) -> Result<()> {
    let rename_to =
        |name: &OsStr| renameat_with(CWD, path, CWD, directory.join(name), RenameFlags::NOREPLACE);
    let name = path.file_name().unwrap_or_default();
    match rename_to(name) {
        Err(Errno::EXIST) => {
            let tag = format!("{:012x}", rand::random::<u64>() >> 16);
            rename_to(insert_name_tag(&name.to_string_lossy(), &tag).as_ref())
        }
        result => result,
    }
    .with_context(|| format!("cannot move {} back into the spool", path.display()))
}

fn is_temporary(name: &[u8]) -> bool {
    name.starts_with(b".") || (TEMPORARY_SUFFIXES.iter()).any(|end| name.ends_with(end.as_bytes()))
}

fn ensure_no_writer(source: &SourceFile) -> Result<()> {
    let has_writer = source.has_writer().context(
        "cannot tell whether the file is still being written: the agent must own it or have \
         CAP_LEASE, on a local file system",
    )?;
    ensure!(!has_writer, FileChanged);
    Ok(())
}
