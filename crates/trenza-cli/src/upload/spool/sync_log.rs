//! Syncs finished files and logs them, which identifies the files that a power loss may have
//! truncated (journal/upload-store.md).

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fs_err::File;
use rustix::fs::syncfs;
use serde::{Deserialize, Serialize};

use super::power_cycle::PowerCycleId;
use super::{Listing, list_files};
use crate::upload::source::{Fingerprint, SourceFile};

const LOG_NAME: &str = ".trenza-synced";
/// A larger batch shares one `syncfs`, which also waits for every other program's dirty pages.
const MAX_FSYNC_BATCH_SIZE: usize = 8;
const MIN_REWRITE_THRESHOLD: usize = 1024;

#[derive(Clone, Deserialize, Eq, Hash, PartialEq, Serialize)]
struct RecordKey {
    name: String,
    #[serde(flatten)]
    fingerprint: Fingerprint,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Integrity {
    /// It was synced after its producer had closed it.
    Complete,
    /// It was not logged in the power cycle in which it was written.
    PossiblyTruncated,
}

type Records = HashMap<RecordKey, Integrity>;

pub struct SyncLog {
    directory: PathBuf,
    cycle_id: PowerCycleId,
    records: Records,
    /// `None` if the log must be rewritten.
    file: Option<File>,
    /// The number of records at which the obsolete ones are dropped.
    rewrite_threshold: usize,
}

impl SyncLog {
    /// Without a log, as at the first start, no file counts as truncated.
    pub fn open(directory: &Path) -> Result<Self> {
        let mut log = Self {
            directory: directory.to_owned(),
            cycle_id: PowerCycleId::read(directory)?,
            records: Records::new(),
            file: None,
            rewrite_threshold: 0,
        };
        match fs_err::read(directory.join(LOG_NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            content => log.recover(&content?)?,
        }
        Ok(log)
    }

    pub fn get_integrity(&self, name: &str, fingerprint: Fingerprint) -> Option<Integrity> {
        let name = name.to_owned();
        self.records.get(&RecordKey { name, fingerprint }).copied()
    }

    /// Syncs the files that have no record, and logs those that no process is writing.
    pub fn sync_files<'a>(&mut self, names: impl IntoIterator<Item = &'a OsString>) -> Result<()> {
        let read_key = |name: &OsString| {
            let metadata = self.directory.join(name).symlink_metadata().ok()?;
            let (name, fingerprint) = (name.to_str()?.to_owned(), Fingerprint::from(&metadata));
            let key = RecordKey { name, fingerprint };
            (metadata.is_file() && !self.records.contains_key(&key)).then_some(key)
        };
        let keys: HashSet<_> = names.into_iter().filter_map(read_key).collect();
        let records = self.sync_finished_files(keys)?;
        if records.is_empty() && self.file.is_some() {
            return Ok(());
        }
        self.append(records)
    }

    fn recover(&mut self, content: &[u8]) -> Result<()> {
        let mut lines = content.split(|byte| *byte == b'\n');
        let previous_id = lines
            .next()
            .and_then(|line| serde_json::from_slice(line).ok());
        // A power loss can tear the last lines.
        self.records = lines
            .filter_map(|line| serde_json::from_slice(line).ok())
            .collect();
        if previous_id.as_ref() != Some(&self.cycle_id) {
            let metadata = fs_err::metadata(self.directory.join(LOG_NAME))?;
            let start_time =
                previous_id.and_then(|id| self.cycle_id.find_start_time(&id, &metadata));
            self.mark_unlogged_files(&list_files(&self.directory)?, start_time);
        }
        Ok(())
    }

    fn mark_unlogged_files(&mut self, files: &Listing, cycle_start_time: Option<i64>) {
        for (name, fingerprint) in files {
            // A rename or chown renews ctime alone, and a producer can set any mtime.
            let metadata = self.directory.join(name).symlink_metadata().ok();
            let write_time = metadata.map(|metadata| metadata.mtime().min(metadata.ctime()));
            if cycle_start_time.is_none() || write_time <= cycle_start_time {
                let (name, fingerprint) = (name.to_string_lossy().into(), *fingerprint);
                self.records
                    .entry(RecordKey { name, fingerprint })
                    .or_insert(Integrity::PossiblyTruncated);
            }
        }
    }

    fn sync_finished_files(&self, keys: HashSet<RecordKey>) -> Result<Records> {
        let directory = File::open(&self.directory)?;
        let is_large_batch = keys.len() > MAX_FSYNC_BATCH_SIZE;
        if is_large_batch {
            syncfs(&directory)?;
        }
        let mut records = Records::new();
        for key in keys {
            // The upload reports why a file cannot be opened.
            let Ok(source) = SourceFile::open_blocking(&self.directory.join(&key.name)) else {
                continue;
            };
            if !is_large_batch {
                source.sync()?;
            }
            // After the sync, because inotify reports a close just before the kernel completes it.
            if source.fingerprint == key.fingerprint && source.ensure_finished().is_ok() {
                records.insert(key, Integrity::Complete);
            }
        }
        if !is_large_batch && !records.is_empty() {
            directory.sync_all()?;
        }
        Ok(records)
    }

    fn append(&mut self, records: Records) -> Result<()> {
        self.records.extend(records.clone());
        // A producer may have emptied or replaced the directory, or `sync-spool` the log.
        let inode = self
            .directory
            .join(LOG_NAME)
            .metadata()
            .ok()
            .map(|log| log.ino());
        let is_current = |file: &File| file.metadata().is_ok_and(|log| Some(log.ino()) == inode);
        self.file = Some(match self.file.take().filter(is_current) {
            Some(file) if self.records.len() < self.rewrite_threshold => {
                write_records(file, &records)?
            }
            _ => self.rewrite()?,
        });
        Ok(())
    }

    /// Drops the records of files that were removed or changed, and replaces the log atomically.
    fn rewrite(&mut self) -> Result<File> {
        let files = list_files(&self.directory)?;
        self.records
            .retain(|key, _| files.get(OsStr::new(&key.name)) == Some(&key.fingerprint));
        self.rewrite_threshold = 2 * self.records.len() + MIN_REWRITE_THRESHOLD;
        let path = self.directory.join(LOG_NAME);
        // Producers can write here, so an existing entry may be a link to one of the agent's files.
        let temporary_path = path.with_extension("tmp");
        let _ = fs_err::remove_file(&temporary_path);
        let mut file = File::create_new(temporary_path)?;
        writeln!(file, "{}", serde_json::to_string(&self.cycle_id)?)?;
        let file = write_records(file, &self.records)?;
        fs_err::rename(file.path(), path)?;
        File::open(&self.directory)?.sync_all()?;
        Ok(file)
    }
}

fn write_records(mut file: File, records: &Records) -> Result<File> {
    let mut lines = Vec::new();
    for record in records {
        serde_json::to_writer(&mut lines, &record)?;
        lines.push(b'\n');
    }
    file.write_all(&lines)?;
    file.sync_data()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn get_integrity(log: &SyncLog, name: &str) -> Option<Integrity> {
        log.get_integrity(
            name,
            Fingerprint::from(&log.directory.join(name).metadata().unwrap()),
        )
    }

    #[test]
    fn only_a_power_cycle_marks_files_and_the_marks_survive_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let mut log = SyncLog::open(directory).unwrap();
        let names = ["closed", "open", "rewritten", "unsynced"];
        for name in names {
            fs::write(directory.join(name), "content").unwrap();
        }
        let _writer = File::create(directory.join("open")).unwrap();
        // A concurrent test's child process holds inherited descriptors until its exec.
        crate::testbed::wait_for("a record", || {
            log.sync_files(&names.map(OsString::from)[..3])?;
            Ok(get_integrity(&log, "closed"))
        })
        .unwrap();
        fs::write(directory.join("rewritten"), "").unwrap();
        let restart = || {
            let mut log = SyncLog::open(directory).unwrap();
            log.sync_files([]).unwrap();
            names.map(|name| get_integrity(&log, name) == Some(Integrity::PossiblyTruncated))
        };
        assert_eq!(restart(), [false; 4]);

        let content = fs::read_to_string(directory.join(LOG_NAME)).unwrap();
        let content = content.replace("\"boot_id\":\"", "\"boot_id\":\"0") + "[{\"name\":\"torn";
        fs::write(directory.join(LOG_NAME), content).unwrap();
        assert_eq!([restart(), restart()], [[false, true, true, true]; 2]);
    }

    #[test]
    fn a_file_that_was_written_after_the_boot_is_not_marked() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = SyncLog::open(directory.path()).unwrap();
        fs::write(directory.path().join("new"), "").unwrap();
        let old_file = fs::File::create(directory.path().join("old")).unwrap();
        old_file.set_modified(std::time::UNIX_EPOCH).unwrap();
        log.mark_unlogged_files(&list_files(directory.path()).unwrap(), Some(1000));
        assert_eq!(get_integrity(&log, "new"), None);
        assert_eq!(
            get_integrity(&log, "old"),
            Some(Integrity::PossiblyTruncated)
        );
    }

    #[test]
    fn a_removed_log_is_written_again_without_following_a_link() {
        let directory = tempfile::tempdir().unwrap();
        let [path, key_path] = [LOG_NAME, "key"].map(|name| directory.path().join(name));
        let mut log = SyncLog::open(directory.path()).unwrap();
        log.sync_files([]).unwrap();
        fs::remove_file(&path).unwrap();
        fs::write(&key_path, "content").unwrap();
        std::os::unix::fs::symlink(&key_path, path.with_extension("tmp")).unwrap();
        log.append(Records::new()).unwrap();
        assert!(path.exists());
        assert_eq!(fs::read(key_path).unwrap(), b"content");
    }

    #[test]
    fn records_of_removed_files_do_not_accumulate() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = SyncLog::open(directory.path()).unwrap();
        log.sync_files([]).unwrap();
        let fingerprint = Fingerprint::from(&directory.path().metadata().unwrap());
        let create_record = |index: usize| {
            let name = index.to_string();
            (RecordKey { name, fingerprint }, Integrity::Complete)
        };
        for (indexes, expected_line_count) in [(0..1000, 1001), (1000..2000, 1)] {
            log.append(indexes.map(create_record).collect()).unwrap();
            let content = fs::read_to_string(directory.path().join(LOG_NAME)).unwrap();
            assert_eq!(content.lines().count(), expected_line_count);
        }
    }
}
