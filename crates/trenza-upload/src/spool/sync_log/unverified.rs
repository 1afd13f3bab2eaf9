//! The logged versions whose checksums are from an earlier power cycle.
//!
//! Invariant: such a version is forgotten only after a comparison. A file that is renamed or changed
//! before that is marked, unless it still begins with the logged bytes.

use std::collections::HashMap;

use super::checksums::Checksum;
use super::records::FileRecord;
use crate::spool::directory::Directory;

/// By the name under which they were logged.
#[derive(Default)]
pub struct UnverifiedVersions(HashMap<String, FileRecord>);

impl UnverifiedVersions {
    /// Ignores a record without a checksum.
    pub fn insert_version(&mut self, record: &FileRecord) {
        if record.checksum.is_some() {
            self.0.insert(record.name.clone(), record.clone());
        }
    }

    pub fn remove_version(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn retain_versions(&mut self, is_kept: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| is_kept(name));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the unlogged `file` continues an unverified version, and may not have its bytes.
    pub fn check_for_overwrite(&mut self, directory: &Directory, file: &FileRecord) -> bool {
        // Files that are created in one clock tick share a birth time, so there can be several.
        let is_same_file = |record: &&FileRecord| match (record.created, file.created) {
            (Some(time), Some(other_time)) => time == other_time,
            _ => record.name == file.name || record.fingerprint == file.fingerprint,
        };
        let is_absent = |record: &&FileRecord| {
            record.name == file.name
                || (directory.read_state(&record.name))
                    .is_none_or(|state| !record.describes(&state))
        };
        let records = Vec::from_iter(self.0.values().filter(is_same_file).filter(is_absent));
        let has_bytes = |record: &&&FileRecord| {
            let compare = || {
                let source = directory.open_source(&file.name).ok()?;
                let checksum = Checksum::compute_prefix(&source, record.fingerprint?.size).ok()?;
                Some(checksum.crc32 == record.checksum?.crc32)
            };
            compare() == Some(true)
        };
        match records.iter().find(has_bytes) {
            Some(record) => {
                self.remove_version(&record.name.clone());
                false
            }
            None => !records.is_empty(),
        }
    }
}
