//! Saves the writes of a producer whose `open` found a file before its removal, and completed after it.
//! No lease shows such a producer (journal/spool-deleted-a-file-during-its-open.md).

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rustix::fs::fstatvfs;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use super::directory::Directory;
use super::entries::Entries;
use super::removal::{generate_tag, remove_file};
use super::restored_name::move_to_restored_name;
use super::uploader::{MAX_STORE_FAILURE_COUNT, RETRY_DELAY};
use super::{SCAN_INTERVAL, Settings};
use crate::daemon::descriptors::read_limit;
use crate::upload::sender::{AgentAddress, Sender};
use crate::upload::source::{FileChanged, SourceFile};

/// A deleted file stays open for this many checks. Unlike a deadline, they do not elapse in a pause of the host.
const MIN_CHECK_COUNT: u32 = 5;
const MAX_FILE_COUNT: u64 = 4096;
/// The files use at most the limit on open descriptors divided by this.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;
/// The unchanged files take at most the free space divided by this, since producers expect it back.
const FREE_SPACE_DIVISOR: u64 = 256;
const TEMPORARY_COPY_NAME: &str = ".trenza-copy.tmp";

#[derive(Clone)]
struct DeletedFile {
    source: SourceFile,
    saved_hash: [u8; 32],
    check_count: u32,
    allocated_bytes: u64,
    /// After a failed copy, the upload or a later copy cancels this when it succeeds, and so ends the other.
    completion: CancellationToken,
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

    /// For a file of which the spool can take no copy. It counts as pending until its receipt or copy.
    async fn upload_until_saved(mut self, settings: Arc<Settings>, entries: Arc<Entries>) {
        // No file's name has a slash.
        let entry_name = OsString::from(format!("/{}", generate_tag()));
        let metadata = self.source.read_metadata();
        let fingerprint = metadata.as_ref().map(Into::into).unwrap_or_default();
        entries.insert_upload(&entry_name, fingerprint);
        let completion = self.completion.clone();
        while let Some(Err(error)) = completion
            .run_until_cancelled(self.upload_new_versions(&settings))
            .await
        {
            if error.is::<FileChanged>() {
                sleep(SCAN_INTERVAL).await;
            } else {
                let (file, error) = (&self.source.name, format!("{error:#}"));
                warn!(
                    file,
                    error, "cannot yet upload a deleted file's new version"
                );
                sleep(RETRY_DELAY).await;
            }
        }
        completion.cancel();
        entries.remove(&entry_name);
    }

    async fn upload_new_versions(&mut self, settings: &Settings) -> Result<()> {
        loop {
            let version = self.source.open_present_version()?;
            if (version.verify_content(&self.saved_hash, || ()).await).is_ok() {
                return version.ensure_finished();
            }
            let sender = Sender {
                agent: AgentAddress::Local(&settings.relay),
                max_store_failure_count: MAX_STORE_FAILURE_COUNT,
                initial_store_failure_count: 0,
            };
            let receipt = sender.upload(&version, |_| ()).await?;
            info!(file = version.name, saved_name = receipt.name, "file saved");
            self.saved_hash = receipt.sha256;
        }
    }
}

/// The open descriptors of the files that the agent has just deleted, oldest first.
pub struct DeletedFiles {
    spool: Arc<Directory>,
    files: Mutex<Vec<DeletedFile>>,
    /// The files that are being uploaded from their descriptors. The lock also makes the last check
    /// wait for a copy that is in progress.
    uploading_files: Mutex<Vec<DeletedFile>>,
}

impl DeletedFiles {
    pub fn new(spool: Arc<Directory>) -> Self {
        let _ = fs::remove_file(spool.join(TEMPORARY_COPY_NAME));
        Self {
            spool,
            files: Mutex::default(),
            uploading_files: Mutex::default(),
        }
    }

    /// Keeps `source` open. A later version is uploaded as `source.name`. It can block.
    pub fn insert(&self, mut source: SourceFile, saved_hash: [u8; 32]) {
        let Ok(metadata) = source.read_metadata() else {
            return;
        };
        // A write through another link is not meant for the spool.
        if metadata.nlink() > 0 || source.update_change_time().is_err() {
            return;
        }
        self.files.lock().unwrap().push(DeletedFile {
            source,
            saved_hash,
            check_count: 0,
            allocated_bytes: metadata.blocks() * 512,
            completion: CancellationToken::new(),
        });
        self.close_excess_files();
    }

    fn read_free_bytes(&self) -> u64 {
        fstatvfs(self.spool.get_file())
            .map_or(0, |status| status.f_bavail.saturating_mul(status.f_frsize))
    }

    fn close_excess_files(&self) {
        let mut files = self.files.lock().unwrap();
        if files.is_empty() {
            return;
        }
        let max_count = MAX_FILE_COUNT.min(read_limit() / DESCRIPTOR_LIMIT_DIVISOR) as usize;
        let max_bytes = self.read_free_bytes() / FREE_SPACE_DIVISOR;
        let is_unchanged = |file: &DeletedFile| file.check_for_write() == Some(false);
        // A file that exceeds the limit by itself displaces no other.
        files.retain(|file| file.allocated_bytes <= max_bytes || !is_unchanged(file));
        let mut total_bytes: u64 = (files.iter().map(|file| file.allocated_bytes))
            .filter(|bytes| *bytes <= max_bytes)
            .sum();
        while (files.len() > max_count || total_bytes > max_bytes)
            && let Some(index) = files.iter().position(is_unchanged)
        {
            total_bytes = total_bytes.saturating_sub(files.remove(index).allocated_bytes);
        }
    }

    pub async fn run_check_loop(self: Arc<Self>, settings: Arc<Settings>, entries: Arc<Entries>) {
        let mut uploads = JoinSet::new();
        loop {
            sleep(SCAN_INTERVAL).await;
            while uploads.try_join_next().is_some() {}
            let files = Arc::clone(&self);
            let check = spawn_blocking(move || files.check_files(MIN_CHECK_COUNT));
            for file in check.await.unwrap_or_default() {
                uploads.spawn(file.upload_until_saved(Arc::clone(&settings), Arc::clone(&entries)));
            }
        }
    }

    /// Copies every finished write to the spool before the agent stops. It can block.
    pub fn run_last_check(&self) {
        self.check_files(0);
    }

    /// Closes the unchanged files that have had `min_check_count` checks. Returns the written files
    /// whose first copy to the spool fails. Each later check repeats that copy.
    fn check_files(&self, min_check_count: u32) -> Vec<DeletedFile> {
        let mut uploading_files = self.uploading_files.lock().unwrap();
        self.close_excess_files();
        let is_due = |file: &mut DeletedFile| {
            file.check_count += 1;
            file.check_count >= min_check_count || file.source.ensure_unchanged().is_err()
        };
        let due_files: Vec<_> = self.files.lock().unwrap().extract_if(.., is_due).collect();
        let copy_file = |file: &DeletedFile| {
            (self.copy_to_spool(file))
                .inspect_err(|_| drop(fs::remove_file(self.spool.join(TEMPORARY_COPY_NAME))))
        };
        let mut uncopied_files = Vec::new();
        for file in due_files {
            let result = match file.check_for_write() {
                None => Err(FileChanged.into()),
                Some(false) => Ok(()),
                Some(true) => copy_file(&file),
            };
            match result {
                Ok(()) => {}
                Err(error) if error.is::<FileChanged>() => {
                    self.files.lock().unwrap().insert(0, file);
                }
                Err(error) => {
                    let error = format!("{error:#}");
                    warn!(
                        file = file.source.name,
                        error, "cannot copy a file that was written after its removal"
                    );
                    uncopied_files.push(file);
                }
            }
        }
        uploading_files.retain(|file| {
            if !file.completion.is_cancelled() && copy_file(file).is_ok() {
                file.completion.cancel();
            }
            !file.completion.is_cancelled()
        });
        uploading_files.extend_from_slice(&uncopied_files);
        uncopied_files
    }

    /// Linux gives a deleted inode no new link.
    fn copy_to_spool(&self, file: &DeletedFile) -> Result<()> {
        let name = &file.source.name;
        let size = file.source.read_metadata()?.size();
        ensure!(
            size <= self.read_free_bytes() / 2,
            "its {size} bytes exceed half of the free space of spool_directory"
        );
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
