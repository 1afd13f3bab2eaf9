//! Finds a logged file whose overwritten data has reached the disk without its new mtime.
//!
//! Invariant: after a possible power loss, a file with a checksum is compared with it before its upload,
//! whatever name it has by then. A file whose checksum was still to be computed is marked.
//! Only small files are read while the log is locked, so that a recording delays no other file's record.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use super::records::{FileRecord, Integrity};
use super::{FileState, SyncLog};
use crate::error::UploadError;
use crate::source::SourceFile;

/// A larger file is logged first, and gets its checksum from [`process_pending_checksums`].
pub const MAX_INLINE_SIZE: u64 = 1 << 20;

/// Part of the stored format.
#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Checksum {
    pub(super) crc32: u32,
    /// Whether the content has been read in the log's power cycle.
    pub is_verified: bool,
}

impl Checksum {
    pub fn compute(source: &SourceFile) -> Result<Self, UploadError> {
        Self::compute_prefix(source, source.fingerprint.size)
    }

    /// Covers the whole of a file that is shorter than `length`.
    pub(super) fn compute_prefix(source: &SourceFile, length: u64) -> Result<Self, UploadError> {
        let (mut hasher, mut offset) = (crc32fast::Hasher::new(), 0);
        while offset < length.min(source.fingerprint.size) {
            let mut chunk = source.read_chunk_blocking(offset)?;
            chunk.truncate((length - offset).try_into().unwrap_or(usize::MAX));
            hasher.update(&chunk);
            offset += chunk.len() as u64;
        }
        Ok(Self {
            crc32: hasher.finalize(),
            is_verified: true,
        })
    }
}

/// Reads each logged file that has no verified checksum, once. The upload reports any error.
pub fn process_pending_checksums(log: &Mutex<SyncLog>) {
    let names = std::mem::take(&mut log.lock().unwrap().pending_checksums);
    let directory = log.lock().unwrap().directory.clone();
    for name in names {
        let checksum = log.lock().unwrap().get_checksum(&name);
        if checksum.is_none_or(|checksum| !checksum.is_verified) {
            let _ = (directory.open_source(&name)).and_then(|source| update_checksum(log, &source));
        }
    }
}

/// Marks `source` if it differs from a checksum of an earlier power cycle.
pub fn verify_checksum(log: &Mutex<SyncLog>, source: &SourceFile) -> Result<(), UploadError> {
    let checksum = log.lock().unwrap().get_checksum(&source.name);
    match checksum {
        Some(checksum) if !checksum.is_verified => update_checksum(log, source),
        _ => Ok(()),
    }
}

fn update_checksum(log: &Mutex<SyncLog>, source: &SourceFile) -> Result<(), UploadError> {
    source.ensure_finished()?;
    let checksum = Checksum::compute(source)?;
    let state = FileState::from(&source.read_metadata()?);
    log.lock()
        .unwrap()
        .record_checksum(&source.name, state, checksum);
    Ok(())
}

impl SyncLog {
    fn get_checksum(&self, name: &str) -> Option<Checksum> {
        self.complete_files.get(name)?.checksum
    }

    fn record_checksum(&mut self, name: &str, state: FileState, checksum: Checksum) {
        let is_same_version = self.is_complete(name, Some(state));
        let Some(file) = self
            .complete_files
            .get_mut(name)
            .filter(|_| is_same_version)
        else {
            return;
        };
        self.unverified_versions.remove_version(name);
        let was_awaited = std::mem::take(&mut file.awaits_checksum);
        match file.checksum.replace(checksum) {
            // A match is not worth a flush. A restart may repeat the comparison.
            Some(previous) if previous.crc32 == checksum.crc32 => {}
            Some(_) => {
                self.complete_files.remove(name);
                self.mark_file(name, state);
            }
            // Thousands of small files in the log of an earlier release share one rewrite.
            None if state.fingerprint.size <= MAX_INLINE_SIZE && !was_awaited => self.file = None,
            None => {
                let record = FileRecord::from_logged_file(name, file);
                let _ = self.append(&[(record, Integrity::Complete)]);
            }
        }
    }
}
