//! Finds a logged file whose overwritten data has reached the disk without its new mtime.
//!
//! Invariant: after a possible power loss, a file with a checksum is compared with it before its upload,
//! whatever name it has by then. A file whose checksum was still to be computed is marked.
//! Only small files are read while the log is locked, so that a recording delays no other file's record.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use super::records::{FileRecord, Integrity, LoggedFile};
use super::{FileState, SyncLog};
use crate::error::UploadError;
use crate::source::SourceFile;

/// A larger file is logged first, and gets its checksum from [`process_pending_checksums`].
pub const MAX_INLINE_SIZE: u64 = 1 << 20;
/// Bytes that are read before the next look for a more urgent file.
const TURN_LENGTH: u64 = 1 << 20;
/// Each holds a descriptor.
const MAX_ACTIVE_FILE_COUNT: usize = 16;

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
        let mut computation = Computation::new(source.clone());
        computation
            .read_until(length)
            .map(|()| computation.finish())
    }
}

/// The checksum of a file's first `offset` bytes.
struct Computation {
    source: SourceFile,
    hasher: crc32fast::Hasher,
    offset: u64,
}

impl Computation {
    fn new(source: SourceFile) -> Self {
        Self {
            source,
            hasher: crc32fast::Hasher::new(),
            offset: 0,
        }
    }

    fn read_until(&mut self, end: u64) -> Result<(), UploadError> {
        while self.offset < end.min(self.source.fingerprint.size) {
            let mut chunk = self.source.read_chunk_blocking(self.offset)?;
            chunk.truncate((end - self.offset).try_into().unwrap_or(usize::MAX));
            self.hasher.update(&chunk);
            self.offset += chunk.len() as u64;
        }
        Ok(())
    }

    fn finish(&self) -> Checksum {
        Checksum {
            crc32: self.hasher.clone().finalize(),
            is_verified: true,
        }
    }
}

/// A file that has yet to be read. The least is read first.
#[derive(Eq, Ord, PartialEq, PartialOrd)]
pub struct PendingChecksum {
    /// A power loss marks a file that has none, whereas a comparison can wait until the upload.
    has_checksum: bool,
    unread_bytes: u64,
    name: String,
}

impl PendingChecksum {
    pub fn new(name: &str, file: &LoggedFile) -> Self {
        Self {
            has_checksum: file.checksum.is_some(),
            unread_bytes: file.state.fingerprint.size,
            name: name.to_owned(),
        }
    }
}

/// Reads each logged file that has no checksum once, and with `verifies` also each whose checksum is
/// from an earlier power cycle. A more urgent file interrupts another. The upload reports any error.
pub fn process_pending_checksums(log: &Mutex<SyncLog>, verifies: bool) {
    let directory = log.lock().unwrap().directory.clone();
    let mut active_files: Vec<(PendingChecksum, Computation)> = Vec::new();
    loop {
        let mut sync_log = log.lock().unwrap();
        let is_urgent = |file: &PendingChecksum| {
            (verifies || !file.has_checksum)
                && active_files.len() < MAX_ACTIVE_FILE_COUNT
                && (active_files.last()).is_none_or(|(active_file, _)| file < active_file)
        };
        if sync_log.pending_checksums.first().is_some_and(is_urgent)
            && let Some(file) = sync_log.pending_checksums.pop_first()
        {
            let is_verified =
                (sync_log.get_checksum(&file.name)).is_some_and(|checksum| checksum.is_verified);
            drop(sync_log);
            if !is_verified
                && let Ok(source) = directory.open_source(&file.name)
                && source.ensure_finished().is_ok()
            {
                active_files.push((file, Computation::new(source)));
            }
            continue;
        }
        drop(sync_log);
        let Some((mut file, mut computation)) = active_files.pop() else {
            return;
        };
        if computation
            .read_until(computation.offset + TURN_LENGTH)
            .is_ok()
        {
            file.unread_bytes = computation.source.fingerprint.size - computation.offset;
            match file.unread_bytes {
                0 => drop(apply_checksum(
                    log,
                    &computation.source,
                    computation.finish(),
                )),
                _ => active_files.push((file, computation)),
            }
        }
    }
}

/// Marks `source` if it differs from a checksum of an earlier power cycle.
pub fn verify_checksum(log: &Mutex<SyncLog>, source: &SourceFile) -> Result<(), UploadError> {
    let checksum = log.lock().unwrap().get_checksum(&source.name);
    match checksum {
        Some(checksum) if !checksum.is_verified => {
            source.ensure_finished()?;
            apply_checksum(log, source, Checksum::compute(source)?)
        }
        _ => Ok(()),
    }
}

fn apply_checksum(
    log: &Mutex<SyncLog>,
    source: &SourceFile,
    checksum: Checksum,
) -> Result<(), UploadError> {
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
