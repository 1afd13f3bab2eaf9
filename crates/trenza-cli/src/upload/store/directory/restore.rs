//! Detects a copy of the store that is still being written. The program that writes it would replace
//! a file that a gateway saves there meanwhile (journal/receipt-during-a-restore.md).

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow};
use walkdir::WalkDir;

use super::generation::{StoreTime, get_birth_time};
use super::root::{MARKER_DIRECTORY, METADATA_DIRECTORY};
use super::root_directory::RootDirectory;
use crate::upload::Cause;
use crate::upload::store::WORK_PREFIX;

/// A copy counts as complete once it has been unchanged for this long.
const MIN_UNCHANGED_DURATION: Duration = Duration::from_secs(5);
/// Replaces `MIN_UNCHANGED_DURATION` for a file or directory whose mtime has yet to be restored.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(3600);
/// A later ctime stems from a clock that was wrong, and not from a file server's skew.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);
/// A gateway changes its work directory within this time of each file that it saves.
const MAX_SAVE_DURATION: Duration = Duration::from_secs(1);
/// Uploads wait this long for a copy. Then they fail, so that their vehicles try other gateways.
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);
/// One rename gives a file and its directory timestamps that differ by at most a tick of the kernel.
const MAX_RENAME_DURATION: Duration = Duration::from_millis(10);
/// A file that another step of a restore creates at once can be born in the same tick as the first ends.
const MIN_RENAME_DELAY: Duration = Duration::from_secs(1);
/// Exceeds the rounding of a new file's timestamps.
const MIN_BACKUP_AGE: Duration = Duration::from_secs(1);
/// Each search can list the whole store.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RestoreDetector {
    /// When the copy was first and last found to be incomplete.
    change_times: Option<(Instant, Instant)>,
}

impl RestoreDetector {
    pub fn ensure_complete(&mut self, copy: &RootDirectory) -> Result<()> {
        let now = Instant::now();
        let (first_time, last_time) = match self.change_times.take() {
            Some(times) if now - times.1 < MIN_SEARCH_INTERVAL => times,
            _ if is_adopted(copy) => return Ok(()),
            _ if !has_unfinished_directory(copy)
                && !has_unfinished_work_file(copy)
                && !is_being_written(copy)
                && !is_interrupted_sync(copy) =>
            {
                return Ok(());
            }
            times => (times.map_or(now, |times| times.0), Instant::now()),
        };
        self.change_times = Some((first_time, last_time));
        let error = anyhow!(
            "the copy of the store is still being written, or was interrupted; if it is complete, \
             run `find . -depth -exec touch -ac {{}} +` in it"
        );
        match now - first_time < WAIT_TIMEOUT {
            true => Err(error.context(Cause::StoreBusy)),
            false => Err(error),
        }
    }
}

/// Whether a program that restores mtimes, such as `tar`, `cp -a` or `rsync -a`, has written `store`.
pub fn has_restored_marker(store: &RootDirectory) -> bool {
    list_markers(store).any(|marker| get_restore_time(&marker).is_some())
}

/// Like [`has_restored_marker`], but also for a `store` without markers. There, only a directory that
/// was born after `start_time` counts.
pub fn has_restored_entry(store: &RootDirectory, start_time: Option<StoreTime>) -> bool {
    has_restored_content(store, start_time)
        || (list_markers(store).next().is_none()
            && list_metadata(&store.join(WORK_PREFIX), 3)
                .any(|metadata| is_recently_restored(metadata, start_time)))
}

/// Like [`has_restored_entry`], but without the unfinished uploads.
fn has_restored_content(store: &RootDirectory, start_time: Option<StoreTime>) -> bool {
    if list_markers(store).next().is_some() {
        return has_restored_marker(store);
    }
    // An archive can have the markers last.
    (store.join("").read_dir().into_iter().flatten().flatten())
        .filter(|entry| entry.file_name() != METADATA_DIRECTORY)
        .flat_map(|entry| list_metadata(&entry.path(), 0))
        .any(|metadata| is_recently_restored(metadata, start_time))
}

/// Only a copied directory has an mtime from before its birth. A file also has one after `gzip`.
fn is_recently_restored(metadata: Metadata, start_time: Option<StoreTime>) -> bool {
    let times = metadata.modified().ok().zip(metadata.created().ok());
    times.is_some_and(|(modification_time, birth_time)| {
        metadata.is_dir()
            && get_birth_time(&metadata) > start_time
            && birth_time > SystemTime::now() - MAX_PAUSE_DURATION
            && (birth_time.duration_since(modification_time)).is_ok_and(|age| age > MIN_BACKUP_AGE)
    })
}

/// Whether another node has found `copy` complete, and added its marker.
fn is_adopted(copy: &RootDirectory) -> bool {
    let restore_time = (list_markers(copy).filter_map(|marker| get_restore_time(&marker))).max();
    let adoption_time = list_markers(copy)
        .filter(|marker| get_restore_time(marker).is_none())
        .filter_map(|marker| marker.modified().ok())
        .max();
    // The margin excludes a marker whose mtime has yet to be restored.
    (restore_time.zip(adoption_time)).is_some_and(|(restore_time, adoption_time)| {
        adoption_time > restore_time + MIN_UNCHANGED_DURATION / 2
    })
}

/// When a copy created `marker`. A gateway never changes a marker, and `chown` changes only its ctime.
fn get_restore_time(marker: &Metadata) -> Option<SystemTime> {
    let birth_time = marker.created().ok();
    (birth_time.or_else(|| get_recent_ctime(marker, UNIX_EPOCH)))
        .filter(|_| has_restored_mtime(marker) && birth_time != marker.modified().ok())
}

fn list_markers(store: &RootDirectory) -> impl Iterator<Item = Metadata> + use<> {
    list_metadata(&store.join(MARKER_DIRECTORY), 1).skip(1)
}

fn is_being_written(copy: &RootDirectory) -> bool {
    let start_time = SystemTime::now() - MIN_UNCHANGED_DURATION;
    let find_last_change = |path: &str, max_depth| {
        (list_metadata(&copy.join(path), max_depth))
            .filter_map(|metadata| get_recent_ctime(&metadata, start_time))
            .max()
    };
    // A consumer's removal changes only its vehicle's directory. A restore also adds an entry there.
    let change_times = (WalkDir::new(copy.join(""))
        .max_depth(2)
        .into_iter()
        .flatten())
    .filter(|entry| entry.depth() != 1 || !entry.file_type().is_dir())
    .filter_map(|entry| {
        let metadata = entry.path().symlink_metadata().ok()?;
        let directory = entry.path().parent()?;
        get_recent_ctime(&metadata, start_time)
            .filter(|_| !is_renamed_after_restore(copy, directory, &metadata))
    });
    let Some(change_time) = change_times.max() else {
        return false;
    };
    // Other nodes may be using the copy already, and then it never stays unchanged.
    let is_restoring_uploads = list_metadata(&copy.join(WORK_PREFIX), 1).any(|metadata| {
        has_restored_mtime(&metadata) && get_recent_ctime(&metadata, start_time).is_some()
    });
    let is_in_use = !is_restoring_uploads
        && find_last_change(METADATA_DIRECTORY, 0).is_none()
        && find_last_change(WORK_PREFIX, 1)
            .is_some_and(|time| time + MAX_SAVE_DURATION >= change_time);
    !is_in_use
}

/// Finds a restore that has paused or failed: it sets a file's mtime only after the last byte, and a
/// directory's after the last file.
fn has_unfinished_directory(copy: &RootDirectory) -> bool {
    let start_time = SystemTime::now() - MAX_PAUSE_DURATION;
    let get_write_time = |metadata: &Metadata| {
        get_recent_ctime(metadata, start_time).filter(|_| !has_restored_mtime(metadata))
    };
    let read_write_time =
        |path: &Path| get_write_time(&path.symlink_metadata().ok().filter(Metadata::is_dir)?);
    let mut entries = copy.join("").read_dir().into_iter().flatten().flatten();
    has_restored_content(copy, None)
        && entries.any(|entry| {
            let (path, name) = (entry.path(), entry.file_name());
            let write_time = read_write_time(&path);
            if name == METADATA_DIRECTORY {
                // A node that uses the copy has added its marker. A new store has none, and no uploads.
                return write_time.is_some()
                    && (list_markers(copy).next().is_some()
                        || read_write_time(&copy.join(WORK_PREFIX)).is_some())
                    && read_write_time(&copy.join(MARKER_DIRECTORY)).is_none();
            }
            let has_upload = read_write_time(&copy.join(WORK_PREFIX).join(&name)).is_some();
            // After a consumer's removal, no file is as new as the directory.
            let is_unfinished = |file: Metadata| {
                get_write_time(&file)
                    .or_else(|| get_recent_ctime(&file, write_time?))
                    .is_some()
                    && !is_renamed_after_restore(copy, &path, &file)
            };
            !has_upload
                && path.is_dir()
                && list_metadata(&path, 1)
                    .filter(Metadata::is_file)
                    .any(is_unfinished)
        })
}

/// Finds a `tar` that has failed in an unfinished upload: it then sets the mtime of the directory, but not
/// that of the file. A gateway sets neither.
fn has_unfinished_work_file(copy: &RootDirectory) -> bool {
    let start_time = SystemTime::now() - MAX_PAUSE_DURATION;
    let has_marker = list_markers(copy).next().is_some();
    let find_failure_time = |path: &Path| {
        let file = (path.symlink_metadata().ok())
            .filter(|file| file.is_file() && !has_restored_mtime(file))?;
        let directory = path.parent()?.metadata().ok().filter(has_restored_mtime)?;
        get_recent_ctime(&directory, get_recent_ctime(&file, start_time)?)
            // Nothing else then tells a restore from `chown`.
            .filter(|_| has_marker || is_recently_restored(directory, None))
    };
    let mut entries = WalkDir::new(copy.join(WORK_PREFIX)).into_iter().flatten();
    has_restored_entry(copy, None) && entries.any(|entry| find_failure_time(entry.path()).is_some())
}

/// Finds an unfinished `rsync`, which sets the root's mtime before those below it. When it is interrupted,
/// it removes its last file, so that only the mtime of one directory shows that.
fn is_interrupted_sync(copy: &RootDirectory) -> bool {
    let start_time = SystemTime::now() - MAX_PAUSE_DURATION;
    let root = copy.join("").metadata().ok().filter(has_restored_mtime);
    let Some(root_time) = root.and_then(|root| get_recent_ctime(&root, UNIX_EPOCH)) else {
        return false;
    };
    let list_entries = |max_depth| {
        list_metadata(&copy.join(""), max_depth).chain(list_metadata(&copy.join(WORK_PREFIX), 3))
    };
    let is_restored_after_root = |metadata: Metadata| {
        // A consumer's rename renews a file's ctime.
        let restore_time = (metadata.created().ok().filter(|_| metadata.is_file()))
            .or_else(|| get_recent_ctime(&metadata, start_time));
        // The link that publishes a gateway's file also sets only its ctime.
        has_restored_mtime(&metadata)
            && metadata.modified().is_ok_and(|time| time < root_time)
            && restore_time > Some(root_time.max(start_time))
    };
    let restore_times = list_markers(copy).filter_map(|marker| get_restore_time(&marker));
    let Some(copy_time) = restore_times.min() else {
        return false;
    };
    // An entry from before the copy, such as `lost+found`, is not part of it.
    let is_unfinished = |metadata: Metadata| {
        !has_restored_mtime(&metadata)
            && get_recent_ctime(&metadata, start_time.max(copy_time.min(root_time))).is_some()
    };
    list_entries(1).any(is_unfinished) && list_entries(2).any(is_restored_after_root)
}

/// Whether the last change of `file` is a consumer's rename within or into `directory`. A restore sets
/// the mtime of the root last, so a file that was born before that, and renamed after it, is not its work.
fn is_renamed_after_restore(copy: &RootDirectory, directory: &Path, file: &Metadata) -> bool {
    let compare_times = || {
        let root = copy.join("").metadata().ok().filter(has_restored_mtime)?;
        let end_time = get_recent_ctime(&root, UNIX_EPOCH)?;
        let change_time = get_recent_ctime(file, UNIX_EPOCH)?;
        // A restore that overwrites the file in place leaves the directory unchanged.
        let entry_time = directory.metadata().ok()?.modified().ok()?;
        let birth_time = file.created().ok()?;
        Some(
            (root.modified().ok()?..=end_time).contains(&birth_time)
                && end_time + MIN_RENAME_DELAY < change_time
                && change_time <= entry_time + MAX_RENAME_DURATION,
        )
    };
    file.is_file() && has_restored_mtime(file) && compare_times() == Some(true)
}

/// A write, or a change of a directory's entries, sets the mtime and ctime alike.
fn has_restored_mtime(metadata: &Metadata) -> bool {
    (metadata.mtime(), metadata.mtime_nsec()) != (metadata.ctime(), metadata.ctime_nsec())
}

fn list_metadata(path: &Path, max_depth: usize) -> impl Iterator<Item = Metadata> + use<> {
    let entries = WalkDir::new(path).max_depth(max_depth).into_iter();
    entries.filter_map(|entry| entry.ok()?.path().symlink_metadata().ok())
}

fn get_recent_ctime(metadata: &Metadata, start_time: SystemTime) -> Option<SystemTime> {
    let seconds = u64::try_from(metadata.ctime()).ok()?;
    (UNIX_EPOCH.checked_add(Duration::new(seconds, metadata.ctime_nsec() as u32)))
        .filter(|time| (start_time..SystemTime::now() + MAX_CLOCK_SKEW).contains(time))
}
