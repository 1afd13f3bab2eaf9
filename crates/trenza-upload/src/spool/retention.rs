//! Keeps saved files in `.trenza-sent` (journal/spool-retention.md).
//!
//! Invariant: a saved file keeps a name throughout its retention, across restarts, so that a write
//! that no lease has announced still lands in a file that the agent finds. The file is deleted only
//! after a lease check and a hash that matches its receipt. Otherwise it returns to the spool.

mod schedule;
#[cfg(test)]
mod schedule_tests;
mod sent_directory;
mod sent_name;

use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::fs::{fstatvfs, rmdir};
use rustix::io::Errno;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep_until, timeout_at};
use tracing::{info, warn};
use trenza_wire::status::SpoolStatus;

use self::schedule::{Action, FileId, Finding, Outcome, Schedule, Space};
use self::sent_directory::{SENT_DIRECTORY, SentEntry, list_sent_files};
pub use self::sent_name::SentName;
use super::SCAN_INTERVAL;
use super::directory::Directory;
use super::power_cycle::CycleTag;
use super::recovery::RENAMED_FILE_PREFIX;
use super::restored_name::{
    generate_tag, move_after_callback, move_to_restored_name, remove_name_record,
};
use super::sync_log::{Integrity, SyncLog};
use crate::error::{UploadError, is_disk_full, report_change_unless};
use crate::source::mappings::has_hidden_mappings;
use crate::source::{SourceFile, get_change_time};

/// The retained files take at most the free bytes and the free inodes divided by this. They thus
/// shrink to nothing as a producer fills the disk.
const FREE_SPACE_DIVISOR: u64 = 4;
/// An `open` that began before a file's rename may still be in progress, and no lease shows it. For this
/// long, only a lack of space ends the retention.
const MIN_DURATION: Duration = Duration::from_secs(10);
/// Where a lease shows every open writer, the older files' bytes beyond [`SMALL_FILE_BYTES`] are limited by
/// this divisor too. The agent cannot see the failure of a producer that reserves space in one call.
const RESERVATION_DIVISOR: u64 = 64;
/// Lets a small disk retain its reports.
const SMALL_FILE_BYTES: u64 = 16 << 20;
/// The retention of a file whose writers cannot be ruled out. Only a lack of space ends it.
const UNLIMITED_DURATION: Duration = Duration::from_secs(u32::MAX as u64);
/// Bounds the memory of the schedule.
const MAX_FILE_COUNT: u64 = 16_384;
/// The checks that run at once, so that the hash of one large file delays no deletion.
const MAX_CHECK_COUNT: usize = 4;
/// The files whose ctime is read in one scan interval.
const POLL_FILE_COUNT: usize = 512;

#[derive(Clone)]
struct RetainedFile {
    name: SentName,
    /// The ctime at the last check. It only finds most writes early; no deletion relies on it.
    change_time: (i64, i64),
    has_logged_error: bool,
}

/// Never locked during disk I/O, because the thread of the feeds reads the status.
pub struct RetainedFiles(Mutex<Schedule<RetainedFile>>);

impl RetainedFiles {
    fn lock(&self) -> MutexGuard<'_, Schedule<RetainedFile>> {
        self.0.lock().unwrap()
    }

    pub fn add_to_status(&self, status: &mut SpoolStatus) {
        let schedule = self.lock();
        let space = schedule.compute_used_space();
        (status.retained_count, status.retained_bytes) = (space.file_count, space.byte_count);
        status.failed_count += schedule.count_failed_files();
    }
}

pub struct Retention {
    spool: Arc<Directory>,
    sync_log: Arc<Mutex<SyncLog>>,
    cycle_tag: CycleTag,
    duration: Duration,
    pub files: Arc<RetainedFiles>,
}

impl Retention {
    /// Continues the retention of the files that are already in `.trenza-sent`.
    pub fn open(
        spool: Arc<Directory>,
        sync_log: Arc<Mutex<SyncLog>>,
        duration: Duration,
    ) -> Result<Arc<Self>> {
        let cycle_tag = sync_log.lock().unwrap().get_cycle_id().to_tag();
        let mut files = list_sent_files(&spool)?;
        files.sort_by_key(|(_, metadata)| metadata.as_ref().map(get_change_time));
        let retention = Self {
            spool,
            sync_log,
            cycle_tag,
            duration,
            files: Arc::new(RetainedFiles(Mutex::new(Schedule::new()))),
        };
        let budget = retention.read_budget();
        for (name, metadata) in files {
            let age = metadata.as_ref().and_then(compute_age).unwrap_or_default();
            retention.schedule_file(name, metadata.as_ref(), age, budget);
        }
        Ok(Arc::new(retention))
    }

    /// Takes `source` out of the spool. Its receipt is for `sha256`, and `original_name` was uploaded.
    pub async fn retain_file(
        self: &Arc<Self>,
        mut source: SourceFile,
        original_name: &str,
        sha256: [u8; 32],
        integrity: Integrity,
    ) -> Result<(), UploadError> {
        // A file that is known to have changed keeps its name in the spool.
        source.verify_if_changed(&sha256, || ()).await?;
        let name = SentName {
            sha256,
            complete_cycle: (integrity == Integrity::Complete).then_some(self.cycle_tag),
            nonce: rand::random(),
            original_name: original_name.into(),
        };
        let (retention, file) = (Arc::clone(self), source.clone());
        let id = spawn_blocking(move || retention.move_file(&file, name)).await??;
        if let Some(id) = id {
            Arc::clone(self).check_file(id).await;
            return Ok(());
        }
        source.verify_finished_content(&sha256).await?;
        let retention = Arc::clone(self);
        spawn_blocking(move || retention.delete_from_full_disk(&source, integrity)).await?
    }

    /// Returns `None` if the disk has no space for the move.
    fn move_file(
        &self,
        source: &SourceFile,
        name: SentName,
    ) -> Result<Option<FileId>, UploadError> {
        let path = self.spool.join(&source.name);
        let metadata = ensure_removable(source, &path)?;
        let result = SentEntry::prepare(&self.spool, &name)
            .and_then(|entry| fs::rename(&path, entry.get_path()));
        match result {
            Err(error) if is_disk_full(&error) => return Ok(None),
            result => result.with_context(|| format!("cannot rename it into {SENT_DIRECTORY}"))?,
        }
        self.remove_records(source, &metadata, name.complete_cycle.is_none());
        let budget = self.read_budget();
        Ok(Some(self.schedule_file(
            name,
            Some(&metadata),
            Duration::ZERO,
            budget,
        )))
    }

    /// A short name in the same directory, which no producer can replace, seldom needs space.
    fn delete_from_full_disk(
        &self,
        source: &SourceFile,
        integrity: Integrity,
    ) -> Result<(), UploadError> {
        let old_path = self.spool.join(&source.name);
        let metadata = ensure_removable(source, &old_path)?;
        let path = (self.spool).join(format!("{RENAMED_FILE_PREFIX}{}", generate_tag()));
        let path = match fs::rename(&old_path, &path) {
            // Nothing else frees the disk.
            Err(error) if is_disk_full(&error) => {
                ensure_removable(source, &old_path)?;
                old_path
            }
            result => {
                result.context("cannot rename the file")?;
                if let Err(error) = ensure_removable(source, &path) {
                    move_to_restored_name(&self.spool, &path, &source.name)?;
                    return Err(error);
                }
                path
            }
        };
        fs::remove_file(path).context("cannot unlink the file")?;
        self.remove_records(source, &metadata, integrity != Integrity::Complete);
        Ok(())
    }

    /// Drops the spool's records of a file that has left it. `metadata` is from before that.
    fn remove_records(&self, source: &SourceFile, metadata: &Metadata, is_marked: bool) {
        remove_name_record(&self.spool, &source.name);
        if is_marked && metadata.nlink() == 1 {
            (self.sync_log.lock().unwrap()).record_removal(&source.name, metadata.into());
        }
    }

    fn schedule_file(
        &self,
        name: SentName,
        metadata: Option<&Metadata>,
        age: Duration,
        budget: Space,
    ) -> FileId {
        /// The unit of `st_blocks`.
        const BLOCK_LENGTH: u64 = 512;
        let block_count = metadata.map_or(0, Metadata::blocks);
        // A retention of 0 forbids any saved file on the vehicle.
        let may_be_mapped = !self.duration.is_zero()
            && self.spool.hides_mappings()
            && metadata.is_none_or(|metadata| has_hidden_mappings(metadata.uid()));
        let duration = if may_be_mapped {
            UNLIMITED_DURATION
        } else {
            self.duration
        };
        let expiry = Instant::now() + duration.saturating_sub(age);
        let file = RetainedFile {
            name,
            change_time: Default::default(),
            has_logged_error: false,
        };
        (self.files.lock()).insert(
            file,
            block_count.saturating_mul(BLOCK_LENGTH),
            Instant::now() + MIN_DURATION.saturating_sub(age),
            expiry,
            budget,
        )
    }

    /// A file system that reports no total, as btrfs does for inodes, has no such limit.
    fn read_budget(&self) -> Space {
        let status = fstatvfs(self.spool.get_file()).ok();
        let free_bytes = (status.as_ref().filter(|status| status.f_blocks > 0))
            .map_or(u64::MAX, |status| {
                status.f_bavail.saturating_mul(status.f_frsize)
            });
        let free_inode_count =
            (status.filter(|status| status.f_files > 0)).map_or(u64::MAX, |status| status.f_favail);
        Space {
            byte_count: free_bytes / FREE_SPACE_DIVISOR,
            file_count: MAX_FILE_COUNT.min(free_inode_count / FREE_SPACE_DIVISOR),
        }
    }

    /// Checks the files that are due or have a new ctime, until it is cancelled.
    pub async fn run_check_loop(self: Arc<Self>) {
        let (mut checks, mut polled_id) = (JoinSet::new(), 0);
        loop {
            let deadline = tokio::time::Instant::now() + SCAN_INTERVAL;
            let retention = Arc::clone(&self);
            let poll = spawn_blocking(move || retention.poll_disk(polled_id));
            polled_id = poll.await.unwrap_or_default();
            let ids =
                (self.files.lock()).list_pending_checks(Instant::now(), MAX_FILE_COUNT as usize);
            for id in ids {
                if checks.len() == MAX_CHECK_COUNT
                    && timeout_at(deadline, checks.join_next()).await.is_err()
                {
                    break;
                }
                checks.spawn(Arc::clone(&self).check_file(id));
            }
            sleep_until(deadline).await;
        }
    }

    /// Reads the free space, and the ctimes of the files after `previous_id`. Returns where to continue.
    fn poll_disk(&self, previous_id: FileId) -> FileId {
        let budget = self.read_budget();
        let mut schedule = self.files.lock();
        schedule.apply_budget(budget);
        if !self.spool.hides_mappings() {
            let share = budget.byte_count / (RESERVATION_DIVISOR / FREE_SPACE_DIVISOR);
            schedule.limit_older_files(share.max(SMALL_FILE_BYTES), Instant::now());
        }
        drop(schedule);
        let files = (self.files.lock()).list_verified_files(previous_id, POLL_FILE_COUNT);
        for (id, file) in &files {
            let path = format!("{SENT_DIRECTORY}/{}", file.name.to_path());
            if (self.spool.read_state(&path))
                .is_none_or(|state| state.change_time != file.change_time)
            {
                self.files.lock().report_change(*id);
            }
        }
        files.get(POLL_FILE_COUNT - 1).map_or(0, |(id, _)| *id)
    }

    async fn check_file(self: Arc<Self>, id: FileId) {
        let Some(mut file) = self.files.lock().begin_check(id) else {
            return;
        };
        let mut has_read = false;
        let result = self.run_check(id, &mut file, &mut has_read).await;
        let outcome = result.unwrap_or_else(|error| {
            if !std::mem::replace(&mut file.has_logged_error, true) {
                let (file, error) = (&file.name.original_name, format!("{error:#}"));
                warn!(?file, error, "file stays in {SENT_DIRECTORY}");
            }
            Outcome::Failed { has_read }
        });
        (self.files.lock()).end_check(id, file, outcome, Instant::now());
    }

    async fn run_check(
        self: &Arc<Self>,
        id: FileId,
        file: &mut RetainedFile,
        has_read: &mut bool,
    ) -> Result<Outcome, UploadError> {
        let (spool, name) = (Arc::clone(&self.spool), file.name.clone());
        let Some((entry, source)) = spawn_blocking(move || open_file(&spool, &name)).await?? else {
            return Ok(Outcome::Gone);
        };
        *has_read = source.is_ok();
        let verify_file = async {
            let mut source = source?;
            source.verify_finished_content(&file.name.sha256).await?;
            file.change_time = source.get_verified_change_time();
            Ok::<_, UploadError>(source)
        };
        let verification = verify_file.await;
        let (retention, name) = (Arc::clone(self), file.name.clone());
        let apply_action = move || {
            let path = entry.get_path();
            // Directly before the unlink, since this closure may have waited for its thread.
            let confirm_verification = || {
                let source = verification?;
                let metadata = ensure_removable(&source, &path)?;
                report_change_unless(!source.has_new_change_time()?)?;
                Ok(metadata)
            };
            let finding = match confirm_verification() {
                Ok(metadata) => Finding::Unchanged {
                    has_other_link: metadata.nlink() > 1,
                },
                Err(UploadError::FileChanged) => Finding::Changed,
                Err(error) => return Err(error),
            };
            let action = (retention.files.lock()).select_action(id, finding, Instant::now());
            match action {
                Action::Keep => return Ok(Outcome::Kept),
                Action::Delete => fs::remove_file(path).context("cannot unlink the file")?,
                Action::UploadAgain => retention.restore_file(&path, &name)?,
            }
            Ok(Outcome::Gone)
        };
        spawn_blocking(apply_action).await?
    }

    /// A write from before a power loss was never synced, so such a file returns with a mark.
    fn restore_file(&self, path: &Path, name: &SentName) -> Result<()> {
        let file = &name.original_name;
        // The lock keeps the watchers from logging the file as complete before it has its mark.
        let mut sync_log = self.sync_log.lock().unwrap();
        let metadata = path.symlink_metadata()?;
        move_after_callback(&self.spool, path, file, |new_name| {
            if name.complete_cycle != Some(self.cycle_tag) {
                sync_log.mark_file(new_name, (&metadata).into());
            }
        })?;
        info!(
            ?file,
            "a file was written after its receipt, and has returned to the spool"
        );
        Ok(())
    }
}

/// Returns `None` if another program has removed the entry.
fn open_file(
    spool: &Directory,
    name: &SentName,
) -> Result<Option<(SentEntry, Result<SourceFile, UploadError>)>> {
    let result = SentEntry::open(spool, name)
        .and_then(|entry| Ok((entry.get_path().symlink_metadata()?, entry)));
    let (metadata, entry) = match result {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // No result of a check could be applied, so each retry would hash the file for nothing.
    // Linux checks every permission of a removal before it finds that this is no directory (`may_delete`).
    if metadata.is_file()
        && let Err(error @ (Errno::ROFS | Errno::PERM | Errno::ACCESS)) = rmdir(entry.get_path())
    {
        return Err(io::Error::from(error)).context("cannot unlink the file");
    }
    let source = match metadata.is_file() {
        true => entry.directory.open_source(&entry.name),
        // A producer has replaced the file just before its rename.
        false => Err(UploadError::FileChanged),
    };
    Ok(Some((entry, source)))
}

/// Returns the metadata of `path`, or [`UploadError::FileChanged`] unless that is `source`, unchanged and without a writer.
fn ensure_removable(source: &SourceFile, path: &Path) -> Result<Metadata, UploadError> {
    source.ensure_finished()?;
    let metadata = path.symlink_metadata()?;
    source.ensure_same_file(&metadata)?;
    Ok(metadata)
}

/// The time since the file's rename, which has set its ctime. `None` if the clock was set back past that.
fn compute_age(metadata: &Metadata) -> Option<Duration> {
    let time = Duration::new(
        metadata.ctime().try_into().ok()?,
        metadata.ctime_nsec() as u32,
    );
    (SystemTime::now().duration_since(UNIX_EPOCH).ok()?).checked_sub(time)
}
