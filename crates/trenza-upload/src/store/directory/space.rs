//! Admission to a directory store. An upload starts only once the space for its whole file is
//! reserved, so that unfinished uploads cannot fill a small store and then wait for each other.

use std::cell::Cell;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use rustix::fs::{FallocateFlags, StatVfs, StatVfsMountFlags, fallocate, fstatvfs, statvfs};
use rustix::io::Errno;
use tempfile::NamedTempFile;
use tokio::task::block_in_place;
use trenza_wire::backoff::Backoff;

use super::open_directory::OpenDirectory;
use super::revalidation::read_current_metadata;
use super::root::StoreRoot;
use super::root_directory::RootDirectory;
use super::sparse_reservations::SparseReservations;
use super::{cleanup, create_staged_file};
use crate::error::SaveError;
use crate::store::Upload;

/// A reservation leaves this many bytes to small files and directories, but no more than its own size
/// or one part in [`MARGIN_DIVISOR`] of the file system.
const MAX_MARGIN: u64 = 4 << 20;
const MARGIN_DIVISOR: u64 = 16;
/// A new upload needs this many free inodes: four for its file and directories, and the rest so that
/// the uploads in progress can publish theirs.
const MIN_FREE_INODE_COUNT: u64 = 8;
const MIN_MARGIN: u64 = 512 << 10;
/// A full store counts as failed once no upload has used it for this long.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(60);
/// An attempt ends after this wait for space, because its sender may have gone.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each search for space to reclaim lists all unfinished uploads.
const MIN_RECLAIM_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SpaceManager {
    /// Makes the check for free space and the reservation one step on this node.
    reservation_lock: Mutex<()>,
    sparse_reservations: SparseReservations,
    /// When this node last saved a file, or found an active upload of any node.
    activity_time: Mutex<Option<Instant>>,
    reclaim_time: tokio::sync::Mutex<Option<Instant>>,
}

impl SpaceManager {
    /// Also creates and returns the upload's directory, which must outlast the file. It does so only if the
    /// file fits, so that waiting uploads take no inodes.
    pub fn create_reserved_file(
        &self,
        root: &RootDirectory,
        upload: &Upload,
    ) -> io::Result<(OpenDirectory, NamedTempFile)> {
        let _guard = self.lock_reservations();
        let (prefix, size) = (upload.build_work_prefix(), upload.manifest.size);
        let directory = root.join(&prefix);
        let statistics = directory
            .ancestors()
            .find_map(|path| self.read_statistics(path).ok());
        if statistics.is_some_and(|statistics| {
            lacks_inodes(&statistics) || compute_shortfall(&statistics, size) > 0
        }) {
            return Err(Errno::NOSPC.into());
        }
        let directory = OpenDirectory::create_at(root.as_fd(), prefix)?;
        let file = create_staged_file(&directory.join(""))?;
        self.allocate_range(root, file.as_file(), 0, size)?;
        Ok((directory, file))
    }

    /// Like statvfs(3), but no reserved byte counts as free.
    pub fn read_statistics(&self, path: &Path) -> io::Result<StatVfs> {
        Ok((self.sparse_reservations).exclude_reservations(statvfs(path)?))
    }

    /// With sparse reservations, its holder may be listing all unfinished uploads, so the other tasks leave a
    /// thread that waits. Any other wait is too short to be worth a new thread.
    fn lock_reservations(&self) -> MutexGuard<'_, ()> {
        let lock = || self.reservation_lock.lock().unwrap();
        match self.sparse_reservations.is_in_use() {
            true => (self.reservation_lock.try_lock()).unwrap_or_else(|_| block_in_place(lock)),
            false => lock(),
        }
    }

    /// Reserves the first `size` bytes of `file`.
    pub fn reserve_space(&self, root: &RootDirectory, file: &File, size: u64) -> io::Result<()> {
        // XFS requires free space for the whole range, even where that is allocated.
        let metadata = file.metadata()?;
        let offset = get_allocated_bytes(&metadata);
        if get_reserved_bytes(&metadata) >= size {
            self.record_activity();
            return Ok(());
        }
        let _guard = self.lock_reservations();
        if compute_shortfall(&self.read_statistics(&root.join(""))?, size - offset) > 0 {
            return Err(Errno::NOSPC.into());
        }
        self.allocate_range(root, file, offset, size - offset)
    }

    /// The caller checks the free space: an fallocate that fails first takes all of it from the other uploads.
    fn allocate_range(
        &self,
        root: &RootDirectory,
        file: &File,
        offset: u64,
        length: u64,
    ) -> io::Result<()> {
        match fallocate(file, FallocateFlags::KEEP_SIZE, offset, length) {
            Ok(()) => self.sparse_reservations.clear_listing(),
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::PERM) => {
                self.extend_file(root, file, offset, length)?
            }
            Err(error) => return Err(error.into()),
        }
        self.record_activity();
        Ok(())
    }

    /// Makes a sparse reservation. It precedes the listing, so of two nodes at least one sees the other's.
    fn extend_file(
        &self,
        root: &RootDirectory,
        file: &File,
        offset: u64,
        length: u64,
    ) -> io::Result<()> {
        let metadata = file.metadata()?;
        file.set_len(offset + length)?;
        if self.sparse_reservations.take_allowance(length) {
            return Ok(());
        }
        let other_bytes =
            block_in_place(|| cleanup::measure_unwritten_bytes(root)).saturating_sub(length);
        let statistics = fstatvfs(file)?;
        let unreserved_bytes = get_free_bytes(&statistics).saturating_sub(other_bytes);
        self.sparse_reservations.record_listing(unreserved_bytes);
        if compute_shortfall(
            &self.sparse_reservations.exclude_reservations(statistics),
            length,
        ) > 0
        {
            file.set_len(metadata.len())?;
            // The mtime tells for how long the upload has been idle.
            let _ = file.set_modified(metadata.modified()?);
            return Err(Errno::NOSPC.into());
        }
        (self.sparse_reservations).record_listing(unreserved_bytes.saturating_sub(length));
        Ok(())
    }

    /// Returns whether that has shown more unreserved space.
    fn list_sparse_reservations(&self, root: &RootDirectory) -> bool {
        self.sparse_reservations.is_in_use() && {
            let _guard = self.lock_reservations();
            let unwritten_bytes = cleanup::measure_unwritten_bytes(root);
            statvfs(root.join("")).is_ok_and(|statistics| {
                let unreserved_bytes = get_free_bytes(&statistics).saturating_sub(unwritten_bytes);
                self.sparse_reservations.record_listing(unreserved_bytes)
            })
        }
    }

    pub fn record_activity(&self) {
        *self.activity_time.lock().unwrap() = Some(Instant::now());
    }

    /// Repeats `operation` while the store is full of uploads that will complete, or of recently
    /// saved files that its consumer may remove.
    pub async fn retry_while_full<T, F: Future<Output = Result<T, SaveError>>>(
        &self,
        root: &StoreRoot,
        upload: &Upload,
        operation: impl Fn() -> F,
    ) -> Result<T, SaveError> {
        let (start_time, mut backoff) = (Instant::now(), Backoff::new(MAX_RETRY_DELAY));
        loop {
            let error = match operation().await {
                Err(SaveError::DiskFull(error)) => error,
                result => return result,
            };
            if !self.reclaim_space(root, upload).await? {
                return Err(SaveError::DiskFull(error));
            }
            if start_time.elapsed() > ATTEMPT_TIMEOUT {
                let size = upload.manifest.size;
                let error = anyhow!("waiting for {size} bytes of space in upload_store: {error}");
                return Err(SaveError::NoSpace(error));
            }
            upload.heartbeat.record_progress();
            backoff.sleep().await;
        }
    }

    /// Takes space for `upload` from idle uploads, and returns whether waiting for more may help.
    async fn reclaim_space(&self, root: &StoreRoot, upload: &Upload) -> Result<bool, SaveError> {
        let mut reclaim_time = self.reclaim_time.lock().await;
        let (root, size) = (root.open()?, upload.manifest.size);
        let statistics = statvfs(root.join("")).map_err(io::Error::from)?;
        if (1..size).contains(&statistics.f_blocks.saturating_mul(statistics.f_frsize)) {
            return Ok(false);
        }
        let has_more_space = Cell::new(false);
        if reclaim_time.is_none_or(|time| time.elapsed() > MIN_RECLAIM_INTERVAL) {
            let own_directory = root.join(upload.build_work_prefix());
            let get_shortfall = |allocated_bytes| {
                let missing_bytes = size.saturating_sub(allocated_bytes);
                if self.list_sparse_reservations(&root) {
                    has_more_space.set(true);
                }
                self.read_statistics(&root.join(""))
                    .map_or(0, |statistics| {
                        // The deletion of any upload frees inodes.
                        let needs_inodes = allocated_bytes == 0 && lacks_inodes(&statistics);
                        compute_shortfall(&statistics, missing_bytes).max(needs_inodes.into())
                    })
            };
            let now = SystemTime::now();
            if block_in_place(|| cleanup::reclaim_space(&root, &own_directory, now, get_shortfall))
            {
                self.record_activity();
            }
            // On NFS, the search costs a request for each vehicle.
            if !self.has_activity_within(ACTIVITY_TIMEOUT - MIN_RECLAIM_INTERVAL) {
                let save_time = block_in_place(|| find_last_save_time(&root.join("")));
                let mut activity_time = self.activity_time.lock().unwrap();
                *activity_time = save_time.max(*activity_time);
            }
            *reclaim_time = Some(Instant::now());
        }
        Ok(has_more_space.get() || self.has_activity_within(ACTIVITY_TIMEOUT))
    }

    fn has_activity_within(&self, duration: Duration) -> bool {
        (self.activity_time.lock().unwrap()).is_some_and(|time| time.elapsed() < duration)
    }
}

/// The last change of any vehicle's directory. It shows a file that another node, or an earlier
/// process, has saved.
fn find_last_save_time(root: &Path) -> Option<Instant> {
    let read_save_time = |entry: fs::DirEntry| {
        let metadata = read_current_metadata(&entry.path())
            .ok()
            .filter(Metadata::is_dir)?;
        Instant::now().checked_sub(metadata.modified().ok()?.elapsed().ok()?)
    };
    (fs::read_dir(root).ok()?.flatten())
        .filter(|entry| entry.file_name() != ".trenza" && entry.file_name() != "lost+found")
        .filter_map(read_save_time)
        .max()
}

/// Whether less than a quarter is free. Only then does the refusal of a large file show a full store.
pub fn is_low_on_space(statistics: &StatVfs) -> bool {
    statistics.f_bavail < statistics.f_blocks / 4
}

/// Why the file system can take no upload.
pub fn describe_unwritable(statistics: &StatVfs) -> Option<String> {
    let free_bytes = get_free_bytes(statistics);
    if statistics.f_flag.contains(StatVfsMountFlags::RDONLY) {
        Some("is on a read-only file system".into())
    } else if statistics.f_blocks != 0 && free_bytes < MIN_MARGIN {
        Some(format!("is full: {free_bytes} bytes are free"))
    } else {
        lacks_inodes(statistics)
            .then(|| format!("is full: {} inodes are free", statistics.f_favail))
    }
}

/// A file system without a limit reports no inodes.
fn lacks_inodes(statistics: &StatVfs) -> bool {
    statistics.f_files != 0 && statistics.f_favail < MIN_FREE_INODE_COUNT
}

/// The bytes that must be freed before `missing_bytes` can be reserved.
fn compute_shortfall(statistics: &StatVfs, missing_bytes: u64) -> u64 {
    // A file system without a size limit reports no blocks.
    if statistics.f_blocks == 0 {
        return 0;
    }
    let available_bytes = get_free_bytes(statistics);
    let total_bytes = statistics.f_blocks.saturating_mul(statistics.f_frsize);
    let margin = (total_bytes / MARGIN_DIVISOR).clamp(MIN_MARGIN, MAX_MARGIN);
    (missing_bytes + missing_bytes.min(margin)).saturating_sub(available_bytes)
}

fn get_free_bytes(statistics: &StatVfs) -> u64 {
    statistics.f_bavail.saturating_mul(statistics.f_frsize)
}

/// The space of an unfinished file, with a reservation of either kind.
pub fn get_reserved_bytes(metadata: &Metadata) -> u64 {
    get_allocated_bytes(metadata).max(metadata.len())
}

/// `st_blocks` counts units of 512 bytes (inode(7)).
pub fn get_allocated_bytes(metadata: &Metadata) -> u64 {
    metadata.blocks() * 512
}
