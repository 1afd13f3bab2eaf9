//! Saves the writes of a producer whose `open` found a file before its removal, and completed after it.
//! No lease shows such a producer (journal/spool-deleted-a-file-during-its-open.md).

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use rustix::fs::fstatvfs;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::SCAN_INTERVAL;
use super::directory::Directory;
use super::removal::{generate_tag, remove_file};
use super::restored_name::move_to_restored_name;
use crate::daemon::descriptors::read_limit;
use crate::upload::source::SourceFile;

/// A deleted file stays open for this many checks. Unlike a deadline, they do not elapse in a pause of the host.
const MIN_CHECK_COUNT: u32 = 5;
const MAX_FILE_COUNT: u64 = 4096;
/// The files use at most the limit on open descriptors divided by this.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;
const TEMPORARY_COPY_NAME: &str = ".trenza-copy.tmp";

struct DeletedFile {
    source: SourceFile,
    saved_hash: [u8; 32],
    check_count: u32,
    has_copy_error: bool,
}

impl DeletedFile {
    /// Whether the file was written since its last hash, or `None` while it has a writer.
    fn check_for_write(&self) -> Option<bool> {
        let source = &self.source;
        if source.is_open_for_writing().unwrap_or(false) {
            return None;
        }
        // A file without metadata cannot be copied either.
        let has_new_change_time = source.has_new_change_time();
        Some(has_new_change_time.is_ok_and(|is_new| is_new || source.ensure_unchanged().is_err()))
    }
}

/// The open descriptors of the files that the agent has just deleted, oldest first.
pub struct DeletedFiles {
    spool: Arc<Directory>,
    files: Mutex<Vec<DeletedFile>>,
}

impl DeletedFiles {
    pub fn new(spool: Arc<Directory>) -> Self {
        let _ = fs::remove_file(spool.join(TEMPORARY_COPY_NAME));
        let files = Mutex::default();
        Self { spool, files }
    }

    /// Keeps `source` open. A later version is uploaded as `source.name`. It can block.
    pub fn insert(&self, mut source: SourceFile, saved_hash: [u8; 32]) {
        // A write through another link is not meant for the spool.
        let is_deleted = (source.read_metadata()).is_ok_and(|metadata| metadata.nlink() == 0);
        if !is_deleted || source.update_change_time().is_err() {
            return;
        }
        let max_count = MAX_FILE_COUNT.min(read_limit() / DESCRIPTOR_LIMIT_DIVISOR) as usize;
        let free_bytes = fstatvfs(self.spool.get_file())
            .map_or(0, |status| status.f_bavail.saturating_mul(status.f_frsize));
        let mut files = self.files.lock().unwrap();
        files.push(DeletedFile {
            source,
            saved_hash,
            check_count: 0,
            has_copy_error: false,
        });
        let mut size: u64 = files.iter().map(|file| file.source.fingerprint.size).sum();
        // On a nearly full disk, producers need the space at once.
        while (files.len() > max_count || size > free_bytes)
            && let Some(index) =
                (files.iter()).position(|file| file.check_for_write() == Some(false))
        {
            size -= files.remove(index).source.fingerprint.size;
        }
    }

    pub async fn run_check_loop(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SCAN_INTERVAL).await;
            let files = Arc::clone(&self);
            let _ = spawn_blocking(move || files.check_files()).await;
        }
    }

    fn check_files(&self) {
        let is_due = |file: &mut DeletedFile| {
            file.check_count += 1;
            file.check_count >= MIN_CHECK_COUNT || file.source.ensure_unchanged().is_err()
        };
        let due_files: Vec<_> = self.files.lock().unwrap().extract_if(.., is_due).collect();
        for mut file in due_files {
            let is_released = match file.check_for_write() {
                None => false,
                Some(false) => true,
                Some(true) => self.try_restore(&mut file),
            };
            if !is_released {
                self.files.lock().unwrap().insert(0, file);
            }
        }
    }

    fn try_restore(&self, file: &mut DeletedFile) -> bool {
        let name = &file.source.name;
        let Err(error) = self.copy_to_spool(file) else {
            return true;
        };
        let _ = fs::remove_file(self.spool.join(TEMPORARY_COPY_NAME));
        if !std::mem::replace(&mut file.has_copy_error, true) {
            let error = format!("{error:#}");
            warn!(
                file = name,
                error, "cannot yet copy a file that was written after its removal"
            );
        }
        false
    }

    /// Linux gives a deleted inode no new link.
    fn copy_to_spool(&self, file: &DeletedFile) -> Result<()> {
        let name = &file.source.name;
        let path = self.spool.join(TEMPORARY_COPY_NAME);
        let copy = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
        if file.source.copy_present_version(&copy)? == file.saved_hash {
            return remove_file(&path);
        }
        copy.sync_all()?;
        drop(copy);
        move_to_restored_name(&self.spool, &path, name, &generate_tag())?;
        info!(
            file = name,
            "a file that was written after its removal has returned to the spool"
        );
        Ok(())
    }
}
