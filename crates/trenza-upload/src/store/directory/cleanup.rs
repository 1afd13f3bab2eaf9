//! Frees the space of idle and abandoned uploads in a directory. On S3 a lifecycle rule does.
//!
//! Errors are ignored: other nodes change the same files, and the next pass tries again.

use std::fs::Metadata;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tracing::warn;
use walkdir::WalkDir;

use super::open_directory::OpenDirectory;
use super::partial_file::release_reservations;
use super::revalidation::read_current_metadata;
use super::root_directory::RootDirectory;
use super::space::{get_allocated_bytes, get_reserved_bytes};
use crate::store::WORK_PREFIX;

/// An upload without a write for this long is idle, and may lose its reservation.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// After this idle time, a full store deletes an upload even while others are still completing.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(3600);
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_LISTING_COUNT: usize = 4;

/// The directory of an unfinished upload, or the staged copy of a small file.
struct WorkEntry {
    path: PathBuf,
    idle_time: Duration,
    /// Includes `unwritten_bytes`.
    allocated_bytes: u64,
    /// Reserved only by the length of a file, so the file system still counts them as free.
    unwritten_bytes: u64,
}

/// Deletes the uploads that have expired, and releases the reservations of idle ones.
pub fn expire_uploads(root: &RootDirectory, now: SystemTime) {
    for entry in list_entries(&root.join(WORK_PREFIX), now) {
        let path = strip_root(root, &entry.path);
        // An idle upload without content only takes inodes.
        let is_unused = entry.allocated_bytes == 0 && entry.idle_time > IDLE_TIMEOUT;
        if is_unused || entry.idle_time > EXPIRY_TIMEOUT {
            let _ = delete_entry(root, path);
        } else if entry.idle_time > IDLE_TIMEOUT {
            let _ = OpenDirectory::open_at(root, path).and_then(|each| release_reservations(&each));
        }
    }
}

/// Frees space for the upload in `own_directory`. `get_shortfall` maps the bytes that it has to the
/// bytes that must still be freed. Returns whether it now fits or other uploads are active.
pub fn reclaim_space(
    root: &RootDirectory,
    own_directory: &Path,
    now: SystemTime,
    get_shortfall: impl Fn(u64) -> u64,
) -> bool {
    let work_directory = &root.join(WORK_PREFIX);
    let own_bytes = || measure_upload(own_directory);
    // Without a shortfall, the store has reached a limit that statvfs does not show.
    let had_shortfall = get_shortfall(own_bytes()) > 0;
    expire_uploads(root, now);
    let mut shortfall = get_shortfall(own_bytes());
    let mut entries = list_entries(work_directory, now);
    entries.retain(|entry| entry.path != own_directory && entry.allocated_bytes > 0);
    let has_active_upload = entries.iter().any(|entry| entry.idle_time <= IDLE_TIMEOUT);
    entries.retain(|entry| !has_active_upload || entry.idle_time > EVICTION_TIMEOUT);
    if entries
        .iter()
        .map(|entry| entry.allocated_bytes)
        .sum::<u64>()
        < shortfall
    {
        return has_active_upload;
    }
    // Deleting the smallest first keeps the uploads that have made the most progress.
    entries.sort_unstable_by_key(|entry| entry.allocated_bytes);
    for WorkEntry {
        path,
        allocated_bytes,
        ..
    } in entries
    {
        if shortfall == 0 {
            break;
        }
        let upload = path.strip_prefix(work_directory).unwrap_or(&path);
        warn!(
            ?upload,
            allocated_bytes, "upload_store is full, so an idle upload is deleted"
        );
        let _ = delete_entry(root, strip_root(root, &path));
        shortfall = shortfall.saturating_sub(allocated_bytes);
    }
    had_shortfall || has_active_upload
}

/// Returns the bytes of the other active uploads of the vehicle that `own_directory` belongs to, and
/// those of that directory and of all idle uploads.
pub fn measure_uploads(work_directory: &Path, own_directory: &Path, now: SystemTime) -> (u64, u64) {
    let (mut active_bytes, mut reclaimable_bytes) = (0, 0);
    for entry in list_entries(work_directory, now) {
        if entry.path == own_directory || entry.idle_time > IDLE_TIMEOUT {
            reclaimable_bytes += entry.allocated_bytes;
        } else if entry.path.parent() == own_directory.parent() {
            active_bytes += entry.allocated_bytes;
        }
    }
    (active_bytes, reclaimable_bytes)
}

/// Returns the allocated bytes of the upload in `directory`.
pub fn measure_upload(directory: &Path) -> u64 {
    read_entry(directory.to_owned(), SystemTime::now()).map_or(0, |entry| entry.allocated_bytes)
}

pub fn measure_unwritten_bytes(root: &RootDirectory) -> u64 {
    let entries = list_entries(&root.join(WORK_PREFIX), SystemTime::now());
    entries.iter().map(|entry| entry.unwritten_bytes).sum()
}

fn list_entries(work_directory: &Path, now: SystemTime) -> Vec<WorkEntry> {
    let entries = WalkDir::new(work_directory).min_depth(2).max_depth(2);
    (entries.into_iter().flatten())
        .filter_map(|entry| read_entry(entry.into_path(), now))
        .collect()
}

fn read_entry(path: PathBuf, now: SystemTime) -> Option<WorkEntry> {
    let mut files = Vec::new();
    // Each checkpoint renames the file, possibly between the listing and the read of its metadata.
    for _ in 0..MAX_LISTING_COUNT {
        let entries = WalkDir::new(&path).follow_root_links(false).into_iter();
        let results = Vec::from_iter(
            entries
                .flatten()
                .map(|entry| read_current_metadata(entry.path())),
        );
        let is_complete = results.iter().all(Result::is_ok);
        files = Vec::from_iter(results.into_iter().flatten().filter(Metadata::is_file));
        if is_complete {
            break;
        }
    }
    let write_time = (files.iter().filter_map(|file| file.modified().ok()).max())
        .or_else(|| path.metadata().ok()?.modified().ok())?;
    Some(WorkEntry {
        path,
        idle_time: now.duration_since(write_time).unwrap_or_default(),
        allocated_bytes: files.iter().map(get_reserved_bytes).sum(),
        unwritten_bytes: (files.iter())
            .map(|file| get_reserved_bytes(file) - get_allocated_bytes(file))
            .sum(),
    })
}

fn strip_root<'a>(root: &RootDirectory, path: &'a Path) -> &'a Path {
    (path.strip_prefix(root.join(""))).expect("each listed path begins with the root's")
}

/// Deletes a file or a tree. `remove_dir_all` follows no link, also if one appears meanwhile.
pub fn delete_entry(root: &RootDirectory, relative_path: &Path) -> io::Result<()> {
    let parent = OpenDirectory::open_at(root, relative_path.with_file_name("."))?;
    let path = parent.join(relative_path.file_name().unwrap_or_default());
    match path.symlink_metadata()?.is_dir() {
        true => std::fs::remove_dir_all(path),
        false => std::fs::remove_file(path),
    }
}
