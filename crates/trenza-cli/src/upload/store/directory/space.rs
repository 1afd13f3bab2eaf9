//! Admission to a directory store. An upload starts only once the space for its whole file is
//! reserved, so that unfinished uploads cannot fill a small store and then wait for each other.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use rustix::fs::{FallocateFlags, StatVfs, fallocate, fstatvfs, statvfs};
use rustix::io::Errno;
use tempfile::NamedTempFile;
use tokio::task::block_in_place;

use super::root::StoreRoot;
use super::{cleanup, create_staged_file};
use crate::backoff::Backoff;
use crate::upload::Cause;
use crate::upload::store::{Upload, WORK_PREFIX};

/// A reservation leaves this many bytes, or its own size if that is less, to small files and
/// directories.
const MAX_MARGIN: u64 = 4 << 20;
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
    /// When this node last saved a file, or found an active upload of any node.
    activity_time: Mutex<Option<Instant>>,
    reclaim_time: tokio::sync::Mutex<Option<Instant>>,
}

impl SpaceManager {
    pub fn create_reserved_file(&self, directory: &Path, size: u64) -> io::Result<NamedTempFile> {
        let file = create_staged_file(directory)?;
        self.reserve_space(file.as_file(), size).map(|()| file)
    }

    /// Allocates the first `size` bytes of `file`, without changing its length.
    pub fn reserve_space(&self, file: &File, size: u64) -> io::Result<()> {
        let missing_bytes = size.saturating_sub(get_allocated_bytes(&file.metadata()?));
        let _guard = self.reservation_lock.lock().unwrap();
        // An fallocate that fails would first take all free space from the other uploads.
        if compute_shortfall(&fstatvfs(file)?, missing_bytes) > 0 {
            return Err(Errno::NOSPC.into());
        }
        match fallocate(file, FallocateFlags::KEEP_SIZE, 0, size) {
            Ok(()) | Err(Errno::OPNOTSUPP) => self.record_activity(),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    pub fn record_activity(&self) {
        *self.activity_time.lock().unwrap() = Some(Instant::now());
    }

    /// Repeats `operation` while the store is full of uploads that will complete, or of recently
    /// saved files that its consumer may remove.
    pub async fn retry_while_full<T, F: Future<Output = Result<T>>>(
        &self,
        root: &StoreRoot,
        upload: &Upload,
        operation: impl Fn() -> F,
    ) -> Result<T> {
        let (start_time, mut backoff) = (Instant::now(), Backoff::new(MAX_RETRY_DELAY));
        loop {
            let error = match operation().await {
                Err(error) if is_out_of_space(&error) => error,
                result => return result,
            };
            if !self.reclaim_space(root, upload).await? {
                return Err(error);
            }
            if start_time.elapsed() > ATTEMPT_TIMEOUT {
                let size = upload.manifest.size;
                let error = anyhow!("waiting for {size} bytes of space in upload_store: {error}");
                return Err(error.context(Cause::StoreBusy));
            }
            backoff.sleep().await;
        }
    }

    /// Takes space for `upload` from idle uploads, and returns whether waiting for more may help.
    async fn reclaim_space(&self, root: &StoreRoot, upload: &Upload) -> Result<bool> {
        let mut reclaim_time = self.reclaim_time.lock().await;
        let (root, size) = (root.open()?, upload.manifest.size);
        let statistics = statvfs(root.join(""))?;
        if (1..size).contains(&statistics.f_blocks.saturating_mul(statistics.f_frsize)) {
            return Ok(false);
        }
        if reclaim_time.is_none_or(|time| time.elapsed() > MIN_RECLAIM_INTERVAL) {
            let own_directory = root.join(upload.build_work_prefix());
            let get_shortfall = |allocated_bytes| {
                let missing_bytes = size.saturating_sub(allocated_bytes);
                statvfs(root.join("")).map_or(0, |statistics| {
                    compute_shortfall(&statistics, missing_bytes)
                })
            };
            let (work_directory, now) = (root.join(WORK_PREFIX), SystemTime::now());
            if block_in_place(|| {
                cleanup::reclaim_space(&work_directory, &own_directory, now, get_shortfall)
            }) {
                self.record_activity();
            }
            *reclaim_time = Some(Instant::now());
        }
        let activity_time = *self.activity_time.lock().unwrap();
        // This shows a file that another node, or an earlier process, has saved.
        let save_age = (root.join(&upload.vehicle).metadata().ok())
            .and_then(|metadata| metadata.modified().ok()?.elapsed().ok());
        let ages = [activity_time.map(|time| time.elapsed()), save_age];
        Ok(ages.into_iter().flatten().any(|age| age < ACTIVITY_TIMEOUT))
    }
}

/// The bytes that must be freed before `missing_bytes` can be reserved.
fn compute_shortfall(statistics: &StatVfs, missing_bytes: u64) -> u64 {
    // A file system without a size limit reports no blocks.
    if statistics.f_blocks == 0 {
        return 0;
    }
    let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    (missing_bytes + missing_bytes.min(MAX_MARGIN)).saturating_sub(available_bytes)
}

/// `st_blocks` counts units of 512 bytes (inode(7)).
pub fn get_allocated_bytes(metadata: &Metadata) -> u64 {
    metadata.blocks() * 512
}

fn is_out_of_space(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(
        kind,
        Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
    )
}
