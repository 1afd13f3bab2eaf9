//! How the log identifies a file.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;

use serde::{Deserialize, Serialize};

use super::checksums::Checksum;
use crate::source::Fingerprint;
use crate::spool::directory::{BirthTime, FileState};

/// A file that is logged as complete.
pub struct LoggedFile {
    pub state: FileState,
    pub checksum: Option<Checksum>,
    /// See [`FileRecord::awaits_checksum`].
    pub awaits_checksum: bool,
}

/// One version of a file. Part of the stored format.
#[derive(Clone, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct FileRecord {
    pub name: String,
    /// `None` if `stat` failed.
    #[serde(flatten)]
    pub fingerprint: Option<Fingerprint>,
    /// Also `None` in the logs of earlier releases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<BirthTime>,
    /// Only in the record of a complete file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<Checksum>,
    /// Such a record does not outlast a power cycle. Those of earlier releases do, without a checksum.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_checksum: bool,
}

impl FileRecord {
    pub fn new(name: impl AsRef<OsStr>, state: Option<FileState>) -> Self {
        Self {
            name: name.as_ref().to_string_lossy().into(),
            fingerprint: state.map(|state| state.fingerprint),
            created: state.and_then(|state| state.birth_time),
            checksum: None,
            awaits_checksum: false,
        }
    }

    pub fn from_logged_file(name: &str, file: &LoggedFile) -> Self {
        Self {
            checksum: file.checksum,
            awaits_checksum: file.awaits_checksum,
            ..Self::new(name, Some(file.state))
        }
    }

    pub fn describes(&self, state: &FileState) -> bool {
        self.fingerprint == Some(state.fingerprint)
            && (self.created.is_none() || self.created == state.birth_time)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Integrity {
    /// It was synced after its producer had closed it.
    Complete,
    /// It was not logged in the power cycle in which it was written, or its sync failed.
    PossiblyTruncated,
    /// It was complete, but a producer has reopened or replaced it.
    Withdrawn,
}

/// The possibly truncated files. A mark follows its file through a rename and through later writes.
#[derive(Default)]
pub struct Marks {
    records: HashSet<FileRecord>,
    fingerprints: HashSet<Fingerprint>,
    birth_times: HashSet<BirthTime>,
    /// Whether every mark of this name has a birth time.
    names: HashMap<String, bool>,
    deleted_files: HashSet<(String, Option<BirthTime>)>,
}

impl Marks {
    pub fn insert(&mut self, record: FileRecord) {
        self.fingerprints.extend(record.fingerprint);
        self.birth_times.extend(record.created);
        *self.names.entry(record.name.clone()).or_insert(true) &= record.created.is_some();
        self.records.insert(record);
    }

    /// Excludes `file`, which cannot return, from [`Self::keep_absent_files`].
    pub fn record_deletion(&mut self, file: FileRecord) {
        self.deleted_files.insert((file.name, file.created));
    }

    /// Keeps the marks of `previous` whose files are absent, since they may be moved back. Only a birth
    /// time is kept, which no later file has.
    pub fn keep_absent_files(&mut self, previous: &Self) {
        for record in &previous.records {
            let is_deleted =
                || (previous.deleted_files).contains(&(record.name.clone(), record.created));
            if (record.created).is_some_and(|time| !self.birth_times.contains(&time))
                && !is_deleted()
            {
                self.insert(FileRecord {
                    fingerprint: None,
                    ..record.clone()
                });
            }
        }
    }

    pub fn matches(&self, file: &FileRecord) -> bool {
        // Only birth times can show that another file has taken the name.
        let matches_name = |has_birth_time: &bool| !has_birth_time || file.created.is_none();
        (file.fingerprint).is_some_and(|fingerprint| self.fingerprints.contains(&fingerprint))
            || (file.created).is_some_and(|time| self.birth_times.contains(&time))
            || self.names.get(&file.name).is_some_and(matches_name)
    }

    /// Whether both identify the same files. Writes to a file with a birth time change nothing.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let has_birth_times = self.records.iter().all(|record| record.created.is_some());
        self.birth_times == other.birth_times
            && self.fingerprints.len() == other.fingerprints.len()
            && self.names == other.names
            && (has_birth_times || self.fingerprints == other.fingerprints)
    }

    pub fn get_records(&self) -> &HashSet<FileRecord> {
        &self.records
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }
}
