//! Syncs finished files and logs them, which identifies the files that a power loss may have
//! truncated (journal/upload-store.md, journal/truncated-spool-files-kept-their-names.md).
//!
//! Invariant: a file keeps its name only if it was synced without a writer, and no power loss can have
//! come between its writes and that sync.
//!
//! | After a possible power loss, the file was | It is saved under |
//! | --- | --- |
//! | Logged, there before the agent's first start, or on a tmpfs | Its name |
//! | Still open, written again, just closed, or over 1 MiB and not yet read back | The marked name, even if its producer synced it |
//! | Written while the agent was stopped | Its name if `sync-spool` logged it, and otherwise the marked name |
//! | Logged, and then overwritten in place while the agent was stopped | The marked name, because its CRC-32 differs |
//! | Not synced because of a disk error, copied to another disk, or on one whose log is lost | The marked name |
//!
//! A marked file keeps its mark if a producer renames it or writes to it.

mod checksums;
mod log_file;
mod records;
mod summary;
#[cfg(test)]
mod tests;
mod unverified;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use rustix::fs::syncfs;
use tracing::warn;

use self::checksums::{Checksum, MAX_INLINE_SIZE, PendingChecksum};
pub use self::checksums::{process_pending_checksums, verify_checksum};
use self::log_file::{LOG_NAME, Line, LogFile, TEMPORARY_LOG_NAME, read_log};
pub use self::records::Integrity;
use self::records::{FileRecord, LoggedFile, Marks};
use self::summary::{MarkState, Summary};
use self::unverified::UnverifiedVersions;
use super::directory::{Directory, FileState, Listing};
use super::power_cycle::PowerCycleId;
use super::recovery::{list_removed_files, restore_removed_files};
use crate::error::{UploadError, report_change_unless};
use crate::source::SourceFile;

/// A larger batch shares one `syncfs`, which also waits for every other program's dirty pages.
const MAX_FSYNC_BATCH_SIZE: usize = 8;
/// Bounds the memory for the records of one sync.
const MAX_SYNC_BATCH_SIZE: usize = 512;
const MIN_REWRITE_THRESHOLD: usize = 1024;

/// No change fails for want of a writable log, since uploads must continue to free a full disk.
/// [`Self::flush`] tries again, and reports the error.
pub struct SyncLog {
    directory: Arc<Directory>,
    spool_path: String,
    cycle_id: PowerCycleId,
    /// Boxed, so that the growth of the table copies little.
    complete_files: HashMap<String, Box<LoggedFile>>,
    /// The files that [`process_pending_checksums`] has yet to read.
    pending_checksums: BTreeSet<PendingChecksum>,
    unverified_versions: UnverifiedVersions,
    marks: Marks,
    has_unlogged_marks: bool,
    failed_sync_count: usize,
    /// `None` if the log must be rewritten.
    file: Option<LogFile>,
    /// The number of lines at which the obsolete ones are dropped.
    rewrite_threshold: usize,
    /// Where the summary is written, if it is.
    state_directory: Option<PathBuf>,
    summarized_marks: Option<MarkState>,
}

impl SyncLog {
    /// Marks every file that is not logged as complete, unless there is evidence that the page cache
    /// has survived since the last run, or that this is the first. It writes nothing.
    pub fn open(directory: Arc<Directory>, path: &Path, state_directory: &Path) -> Result<Self> {
        let cycle_id = PowerCycleId::read(&directory)?;
        let spool_path = std::path::absolute(path)?.to_string_lossy().into_owned();
        let summary = Summary::read(state_directory, &spool_path);
        let is_first_start = matches!(summary, Ok(None));
        let summary = (summary.ok().flatten()).filter(|summary| summary.cycle_id == cycle_id);
        let summarized_marks = summary.map(|summary| summary.marks);
        let content = read_log(&directory).unwrap_or_else(|error| {
            warn!(%error, "cannot read {LOG_NAME}, so no file counts as complete");
            Some(Default::default())
        });
        let has_all_marks = match &content {
            None => {
                is_first_start
                    || summarized_marks == Some(MarkState::Absent)
                    || directory.is_in_memory()
            }
            Some(content) => {
                content.cycle_id.as_ref() == Some(&cycle_id)
                    && summarized_marks != Some(MarkState::Unlogged)
            }
        };
        let mut content = content.unwrap_or_default();
        // Without a checksum, nothing shows an overwrite. Releases before 0.5 wrote none, and their records
        // outlast a reboot, which ends most upgrades, but not the loss of the disk alone.
        let is_remount = (content.cycle_id.as_ref()).is_some_and(|id| cycle_id.is_remount_of(id));
        (content.complete_files).retain(|_, record| {
            has_all_marks || record.checksum.is_some() || !(record.awaits_checksum || is_remount)
        });
        let mut unverified_versions = UnverifiedVersions::default();
        for record in content.complete_files.values_mut() {
            if let Some(checksum) = &mut record.checksum {
                checksum.is_verified &= has_all_marks;
                if !checksum.is_verified {
                    unverified_versions.insert_version(record);
                }
            }
        }
        let withdrawn_files = select_removed_files(content.withdrawn_files, &directory)?;
        let (mut complete_files, mut marks) = (HashMap::new(), Marks::default());
        let (mut pending_checksums, mut checked_names) = (BTreeSet::new(), HashSet::new());
        for (name, state) in list_all_files(&directory)? {
            let file = FileRecord::new(name, state);
            let record = content.complete_files.get(&file.name);
            match state.filter(|state| record.is_some_and(|record| record.describes(state))) {
                Some(state) => {
                    let checksum = record.and_then(|record| record.checksum);
                    let awaits_checksum = record.is_some_and(|record| record.awaits_checksum);
                    let logged_file = LoggedFile {
                        state,
                        checksum,
                        awaits_checksum,
                    };
                    if checksum.is_none_or(|checksum| !checksum.is_verified) {
                        pending_checksums.insert(PendingChecksum::new(&file.name, &logged_file));
                    }
                    complete_files.insert(file.name, Box::new(logged_file));
                }
                None if content.marks.matches(&file) => marks.insert(file),
                None if !has_all_marks && !withdrawn_files.contains(&file) => marks.insert(file),
                None if checked_names.insert(file.name.clone())
                    && unverified_versions.check_for_overwrite(&directory, &file) =>
                {
                    marks.insert(file)
                }
                None => {}
            }
        }
        unverified_versions.retain_versions(|name| complete_files.contains_key(name));
        if has_all_marks {
            marks.keep_absent_files(&content.marks);
        }
        Ok(Self {
            directory,
            spool_path,
            cycle_id,
            complete_files,
            pending_checksums,
            unverified_versions,
            has_unlogged_marks: !marks.is_empty(),
            marks,
            failed_sync_count: 0,
            file: None,
            rewrite_threshold: 0,
            state_directory: None,
            summarized_marks,
        })
    }

    /// Keeps the summary in `state_directory` up to date. Only the agent, which has locked it, may.
    pub fn enable_summary(&mut self, state_directory: &Path) {
        self.state_directory = Some(state_directory.to_owned());
    }

    /// Returns `Complete` or `PossiblyTruncated`, and syncs `source` first if it has no record.
    /// Fails with [`UploadError::FileChanged`] if its producer has not finished. [`verify_checksum`] must precede it.
    pub fn determine_integrity(&mut self, source: &SourceFile) -> Result<Integrity, UploadError> {
        let name = &source.name;
        source.ensure_finished().inspect_err(|error| {
            if let UploadError::FileChanged = error {
                self.withdraw_records([name.clone()]);
            }
        })?;
        self.sync_files([name]);
        let state = Some(FileState::from(&source.read_metadata()?));
        let file = FileRecord::new(name, state);
        if self.is_complete(&file.name, state) {
            return Ok(Integrity::Complete);
        }
        report_change_unless(self.marks.matches(&file))?;
        Ok(Integrity::PossiblyTruncated)
    }

    pub fn get_cycle_id(&self) -> &PowerCycleId {
        &self.cycle_id
    }

    /// Marks a file that is about to enter the spool.
    pub fn mark_file(&mut self, name: &str, state: FileState) {
        self.insert_mark(FileRecord::new(name, Some(state)));
        let _ = self.append(&[]);
    }

    fn insert_mark(&mut self, file: FileRecord) {
        self.marks.insert(file);
        (self.file, self.has_unlogged_marks) = (None, true);
    }

    /// Withdraws the records of those of `names` that have changed. A power loss could otherwise
    /// return such a file to the version that the log calls complete.
    pub fn withdraw_changed_files(&mut self, names: impl IntoIterator<Item: AsRef<OsStr>>) {
        self.withdraw_records(self.find_changed_files(names));
    }

    /// Marks the file at `name`, which has no record, if it continues an overwritten version.
    fn mark_overwritten_file(&mut self, name: &str) {
        if self.unverified_versions.is_empty() || self.complete_files.contains_key(name) {
            return;
        }
        let state = self.directory.read_state(name);
        let file = FileRecord::new(name, state);
        if let Some(state) = state.filter(|_| !self.marks.matches(&file))
            && (self.unverified_versions).check_for_overwrite(&self.directory, &file)
        {
            self.mark_file(name, state);
        }
    }

    /// Whether `name` is logged in another state than `state`, and so needs [`Self::sync_files`] even
    /// while its upload waits for coverage.
    pub fn has_other_version(&self, name: &OsStr, state: Option<FileState>) -> bool {
        let file = name.to_str().and_then(|name| self.complete_files.get(name));
        (file.zip(state)).is_some_and(|(file, state)| file.state != state)
    }

    fn find_changed_files(&self, names: impl IntoIterator<Item: AsRef<OsStr>>) -> Vec<String> {
        let find_changed = |name: &OsStr| {
            let (name, file) = self.complete_files.get_key_value(name.to_str()?)?;
            (self.directory.read_state(name)? != file.state).then(|| name.clone())
        };
        let names = names.into_iter();
        names
            .filter_map(|name| find_changed(name.as_ref()))
            .collect()
    }

    /// Syncs the files that have no record, and logs those that no process is writing.
    pub fn sync_files(&mut self, names: impl IntoIterator<Item: AsRef<OsStr>> + Clone) {
        self.withdraw_changed_files(names.clone());
        for name in names.clone() {
            self.mark_overwritten_file(&name.as_ref().to_string_lossy());
        }
        let mut names = names.into_iter();
        loop {
            let files = (names.by_ref()).filter_map(|name| self.read_unlogged_file(name.as_ref()));
            let files: HashMap<_, _> = files.take(MAX_SYNC_BATCH_SIZE).collect();
            if files.is_empty() {
                return;
            }
            let lines = self.sync_finished_files(files);
            let _ = self.append(&lines);
        }
    }

    fn read_unlogged_file(&self, name: &OsStr) -> Option<(String, FileState)> {
        let name = (name.to_str()).filter(|name| !self.complete_files.contains_key(*name))?;
        let state = self.directory.read_state(name)?;
        let is_marked = self.marks.matches(&FileRecord::new(name, Some(state)));
        (state.is_regular && !is_marked).then(|| (name.to_owned(), state))
    }

    /// Like [`Self::sync_files`], for every file including hidden and temporary ones.
    pub fn sync_all_files(mut self) -> Result<()> {
        // The new power cycle is logged first, since a boot may not wait for the syncs.
        let _ = self.flush();
        restore_removed_files(&self.directory)?;
        let files = list_all_files(&self.directory)?;
        self.sync_files(files.iter().map(|(name, _)| name));
        self.flush()?;
        let count = self.failed_sync_count;
        let log = Mutex::new(self);
        // A shutdown has no time to read a whole backlog again, and the agent compares it anyway.
        process_pending_checksums(&log, false);
        log.lock().unwrap().flush()?;
        ensure!(
            count == 0,
            "the sync of {count} files failed, so they are marked as truncated"
        );
        Ok(())
    }

    /// Has the next [`Self::flush`] drop the mark of a file whose last link has left the spool. While
    /// there is a mark, a missing log marks every file.
    pub fn record_removal(&mut self, name: &str, state: FileState) {
        self.marks
            .record_deletion(FileRecord::new(name, Some(state)));
    }

    /// Follows the renames and removals of marked files, and rewrites a missing or outdated log.
    pub fn flush(&mut self) -> Result<()> {
        if !self.marks.is_empty() {
            let mut marks = Marks::default();
            for (name, state) in list_all_files(&self.directory)? {
                let file = FileRecord::new(name, state);
                if self.marks.matches(&file) && !self.is_complete(&file.name, state) {
                    marks.insert(file);
                }
            }
            marks.keep_absent_files(&self.marks);
            if !marks.is_equivalent(&self.marks) {
                self.file = None;
            }
            self.marks = marks;
        }
        self.append(&[])
    }

    /// Ignores the ctime, which the log does not store.
    fn is_complete(&self, name: &str, state: Option<FileState>) -> bool {
        let logged_state = self.complete_files.get(name).map(|file| file.state);
        state.is_some() && FileRecord::new(name, logged_state) == FileRecord::new(name, state)
    }

    fn withdraw_records(&mut self, names: impl IntoIterator<Item = String>) {
        let withdraw = |name| {
            let state = self.complete_files.remove(&name)?.state;
            Some((FileRecord::new(name, Some(state)), Integrity::Withdrawn))
        };
        let lines: Vec<_> = names.into_iter().filter_map(withdraw).collect();
        // The mark comes first, because a restart would find no record to compare the file with.
        for (record, _) in &lines {
            self.mark_overwritten_file(&record.name);
        }
        if !lines.is_empty() {
            let _ = self.append(&lines);
        }
    }

    fn sync_finished_files(&mut self, files: HashMap<String, FileState>) -> Vec<Line> {
        let directory = Arc::clone(&self.directory);
        let is_large_batch = files.len() > MAX_FSYNC_BATCH_SIZE;
        let batch_result = is_large_batch.then(|| syncfs(directory.get_file()));
        let mut lines = Vec::new();
        for (name, state) in files {
            // The upload reports why a file cannot be opened.
            let Ok(source) = directory.open_source(&name) else {
                continue;
            };
            let result = match batch_result {
                None => source.sync(),
                Some(Ok(())) => source.check_writeback(),
                Some(Err(error)) => Err(error.into()),
            };
            let metadata = source.read_metadata();
            let new_state = metadata.as_ref().ok().map(FileState::from);
            let file = FileRecord::new(&name, new_state);
            if let Err(error) = result {
                // The kernel reports a failed write once, so the next sync would succeed.
                warn!(file = name, %error, "cannot sync a file, which may now be damaged");
                self.insert_mark(file);
                self.failed_sync_count += 1;
            // After the sync, because inotify reports a close just before the kernel completes it.
            } else if new_state == Some(state) && source.ensure_finished().is_ok() {
                let is_small = state.fingerprint.size <= MAX_INLINE_SIZE;
                let checksum = is_small.then(|| Checksum::compute(&source).ok()).flatten();
                let awaits_checksum = checksum.is_none();
                let file = Box::new(LoggedFile {
                    state,
                    checksum,
                    awaits_checksum,
                });
                if awaits_checksum {
                    self.pending_checksums
                        .insert(PendingChecksum::new(&name, &file));
                }
                lines.push((
                    FileRecord::from_logged_file(&name, &file),
                    Integrity::Complete,
                ));
                self.complete_files.insert(name, file);
            }
        }
        // A failure can lose the entry, but the record is true of any file that matches it.
        if !is_large_batch
            && !lines.is_empty()
            && let Err(error) = directory.get_file().sync_all()
        {
            warn!(%error, "cannot sync spool_directory");
        }
        lines
    }

    /// Writes `lines`, whose changes `self` already has.
    fn append(&mut self, lines: &[Line]) -> Result<()> {
        let is_usable = |file: &LogFile| {
            file.line_count + lines.len() < self.rewrite_threshold
                && file.is_current(&self.directory)
        };
        let result = match self.file.take().filter(is_usable) {
            Some(file) if lines.is_empty() => Ok(file),
            Some(file) => file.append(lines),
            None => self.rewrite(),
        };
        let result = result.map(|file| self.file = Some(file));
        let summary_result = self.update_summary();
        result.with_context(|| format!("cannot write {LOG_NAME}"))?;
        Ok(summary_result?)
    }

    /// Drops the records of files that were removed.
    fn rewrite(&mut self) -> io::Result<LogFile> {
        self.complete_files.retain(|name, _| {
            let result = self.directory.join(name).symlink_metadata();
            !result.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        });
        let complete_lines = (self.complete_files.iter()).map(|(name, file)| {
            (
                FileRecord::from_logged_file(name, file),
                Integrity::Complete,
            )
        });
        let mark_lines = (self.marks.get_records().iter())
            .map(|record| (record.clone(), Integrity::PossiblyTruncated));
        let lines = complete_lines.chain(mark_lines);
        let file = LogFile::create(&self.directory, &self.cycle_id, lines)?;
        self.rewrite_threshold = 2 * file.line_count + MIN_REWRITE_THRESHOLD;
        self.has_unlogged_marks = false;
        Ok(file)
    }

    fn update_summary(&mut self) -> io::Result<()> {
        let marks = match (self.marks.is_empty(), self.has_unlogged_marks) {
            (true, _) => MarkState::Absent,
            (false, false) => MarkState::Logged,
            (false, true) => MarkState::Unlogged,
        };
        if let Some(state_directory) = &self.state_directory
            && self.summarized_marks != Some(marks)
        {
            let summary = Summary {
                spool_directory: self.spool_path.clone(),
                cycle_id: self.cycle_id.clone(),
                marks,
            };
            self.summarized_marks = None;
            summary.write(state_directory)?;
            self.summarized_marks = Some(marks);
        }
        Ok(())
    }
}

/// Lists every entry that could be uploaded after a rename, and those in the removal directory. It
/// reads the spool twice, so that a concurrent rename hides no file; most files thus appear twice.
fn list_all_files(directory: &Directory) -> io::Result<Listing> {
    let mut files = directory.list_entries()?;
    files.extend(list_removed_files(directory, &files)?);
    files.extend(directory.list_entries()?);
    files.retain(|(name, state)| {
        name != LOG_NAME && name != TEMPORARY_LOG_NAME && state.is_none_or(|state| state.is_regular)
    });
    Ok(files)
}

/// Returns those of the withdrawn `records` that describe a file that is only in a removal directory.
/// A later file with its name has withdrawn such a record, which is still true.
fn select_removed_files(
    records: HashSet<FileRecord>,
    spool: &Directory,
) -> io::Result<HashSet<FileRecord>> {
    let files = list_removed_files(spool, &spool.list_entries()?)?.into_iter();
    Ok((files.map(|(name, state)| FileRecord::new(name, state)))
        .filter(|file| records.contains(file))
        .filter(|file| *file != FileRecord::new(&file.name, spool.read_state(&file.name)))
        .collect())
}
