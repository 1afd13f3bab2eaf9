//! A store in a directory. A file is written once, under [`WORK_PREFIX`], and published as a hard
//! link. These functions block, and run only on the store's own threads.

mod adoption;
mod checkpoint;
pub mod cleanup;
mod direct_io;
mod file_handle;
mod generation;
mod hidden_store;
mod id_file;
mod location;
mod open_directory;
mod origin;
mod ownership;
mod partial_file;
mod platform;
mod publication;
mod record;
mod replacement;
mod revalidation;
mod root;
mod root_directory;
mod share;
mod space;
mod sparse_reservations;
pub mod state_origin;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use object_store::PutPayload;
use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_NOW};
use tempfile::NamedTempFile;
use tokio::sync::Semaphore;
use tracing::warn;

pub use self::adoption::Adoption;
use self::direct_io::write_blocks_at;
pub use self::id_file::parse_id_file;
use self::open_directory::{OpenDirectory, open_file};
use self::ownership::describe_denied_access;
use self::partial_file::{PartialFile, classify_error, classify_read_error};
pub use self::platform::ensure_system_calls;
use self::publication::Publisher;
pub use self::replacement::ReplacementSearch;
use self::root::StoreRoot;
pub(super) use self::root_directory::RootDirectory;
use self::share::Shares;
use self::space::{SpaceManager, describe_unwritable, is_low_on_space};
use super::health::Health;
use super::{KeyContent, StoreClaims, Upload, create_small_file_slots, format_part_name};
use crate::error::SaveError;
use crate::transfer::Transfer;

/// Every release creates it in its store.
const METADATA_DIRECTORY: &str = ".trenza";
const STAGED_NAME_PREFIX: &str = "staged-";
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);
/// Makes `utimensat` use the clock of the store's file system.
const CURRENT_TIMESTAMPS: Timestamps = {
    let now = Timespec {
        tv_sec: 0,
        tv_nsec: UTIME_NOW,
    };
    Timestamps {
        last_access: now,
        last_modification: now,
    }
};

pub struct DirectoryStore {
    root: StoreRoot,
    claims: Arc<StoreClaims>,
    space: SpaceManager,
    shares: Shares,
    small_file_slots: Semaphore,
    publisher: Publisher,
}

impl DirectoryStore {
    /// Does not access `path`.
    pub fn new(path: &Path, state_directory: &Path, claims: Arc<StoreClaims>) -> Self {
        Self::with_root(
            StoreRoot::new(path, state_directory, Arc::clone(&claims)),
            claims,
        )
    }

    /// Returns a store that shares no lock with this one, which gives no receipt from now on.
    pub fn create_successor(&self) -> Self {
        Self::with_root(self.root.create_successor(), Arc::clone(&self.claims))
    }

    fn with_root(root: StoreRoot, claims: Arc<StoreClaims>) -> Self {
        Self {
            root,
            claims,
            space: SpaceManager::default(),
            shares: Shares::default(),
            small_file_slots: create_small_file_slots(),
            publisher: Publisher::default(),
        }
    }

    /// Why uploads are refused. Does not block.
    pub fn get_error(&self) -> Option<String> {
        self.root.get_error()
    }

    /// Creates a new store.
    pub fn prepare_root(&self) {
        let _ = self.root.open();
    }

    pub async fn run_maintenance(&self, health: &Health) {
        self.claims.wait_for_first_query().await;
        let watch_path = self.root.watch_path(|| self.probe_store(health));
        tokio::join!(self.run_expiry_loop(), watch_path);
    }

    /// It writes only after an upload has failed, because a write to a frozen store outlasts SIGKILL.
    fn probe_store(&self, health: &Health) {
        let path = self.root.path();
        let statistics = rustix::fs::statvfs(path).ok();
        health.set_low_on_space(statistics.as_ref().is_some_and(is_low_on_space));
        let error = self.root.get_error().or_else(|| {
            let reason = (statistics.as_ref().and_then(describe_unwritable))
                .or_else(|| describe_denied_access(path))?;
            Some(format!("upload_store {} {reason}", path.display()))
        });
        health.record_probe(error);
        if health.needs_write_probe() {
            health.record_write_probe(self.root.write_generation().is_ok());
        }
    }

    async fn run_expiry_loop(&self) {
        loop {
            if let Ok(root) = self.root.open() {
                cleanup::expire_uploads(&root, SystemTime::now());
                id_file::renew_id_file_times(&root);
            }
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            // This renews the age of the generation's file too.
            let _ = self.root.write_generation();
        }
    }

    /// Saves verified `content`, and returns the file's name in the store.
    pub async fn save_small_file(
        &self,
        upload: &Upload,
        content: &PutPayload,
    ) -> Result<String, SaveError> {
        self.claims.wait_for_first_query().await;
        let save = || async {
            let _slot = self.small_file_slots.acquire().await?;
            let root = self.root.open()?;
            let admission = self.shares.admit_upload(&root, &self.space, upload).await?;
            let directory = root.create_staging_directory(&upload.vehicle)?;
            let staged = create_staged_file(&directory.join(""))?;
            write_blocks_at(staged.as_file(), content.as_ref(), 0)?;
            drop(admission);
            staged.as_file().sync_all()?;
            upload.heartbeat.record_io();
            let on_read = || upload.heartbeat.record_read();
            (self.publish_file(&root, upload, staged.path(), &on_read)).await
        };
        self.space.retry_while_full(&self.root, upload, save).await
    }

    /// Resumes or starts the upload, and returns the file's name in the store.
    pub async fn save_large_file(
        &self,
        upload: &Upload,
        transfer: Transfer,
    ) -> Result<String, SaveError> {
        self.claims.wait_for_first_query().await;
        let result = match self.find_saved_name(upload).await? {
            Some(name) => Ok(name),
            None => {
                let acquire = || async {
                    let _admission = self
                        .shares
                        .admit_upload(&self.root.open()?, &self.space, upload)
                        .await?;
                    PartialFile::acquire(&self.root, &self.space, upload).await
                };
                match self
                    .space
                    .retry_while_full(&self.root, upload, acquire)
                    .await
                {
                    Ok(file) => self.complete_file(upload, file, transfer).await,
                    Err(error) => Err(error),
                }
            }
        };
        if matches!(result, Ok(_) | Err(SaveError::Damaged(_)))
            && let Err(error) = self.delete_work_directory(upload)
        {
            warn!(%error, "cannot delete an unfinished upload");
        }
        result
    }

    async fn complete_file(
        &self,
        upload: &Upload,
        mut file: PartialFile<'_>,
        mut transfer: Transfer,
    ) -> Result<String, SaveError> {
        self.import_parts(upload, &mut file)?;
        transfer.report_progress(file.offset());
        while file.offset() < upload.manifest.size {
            let chunk = upload.heartbeat.wait_for_sender(transfer.read_chunk());
            file.append(&chunk.await?)?;
            if file.is_checkpoint_due() {
                file.save_checkpoint()?;
                transfer.report_progress(file.offset());
            }
        }
        file.verify_content()?;
        let publish = || async {
            let root = self.root.open()?;
            let directory = OpenDirectory::open_at(&root, upload.build_work_prefix())
                .map_err(classify_error)?;
            // No attempt writes to a file whose name says that it is complete. That name must
            // survive a power loss before the file is published.
            (File::open(directory.join("")).map_err(classify_error)?).sync_all()?;
            let (path, on_read) = (directory.join(file.name()), || file.record_activity());
            self.publish_file(&root, upload, &path, &on_read).await
        };
        self.space
            .retry_while_full(&self.root, upload, publish)
            .await
    }

    /// Appends the parts that a gateway of version 1 has stored as one file each.
    fn import_parts(&self, upload: &Upload, file: &mut PartialFile<'_>) -> Result<(), SaveError> {
        let root = self.root.open()?;
        let directory =
            OpenDirectory::open_at(&root, upload.build_work_prefix()).map_err(classify_error)?;
        for part in upload.list_parts(file.offset()) {
            let path = directory.join(format_part_name(&part));
            let read_part = || {
                let mut content = Vec::new();
                open_file(&path, OFlags::RDONLY)?
                    .read_to_end(&mut content)
                    .map(|_| content)
            };
            match ignore_not_found(read_part()).map_err(classify_read_error)? {
                Some(content) if content.len() as u64 == part.end - part.start => {
                    file.append(&[content])?;
                    file.save_checkpoint()?;
                    ignore_not_found(fs::remove_file(path))?;
                }
                _ => break,
            }
        }
        Ok(())
    }

    /// Returns the file's name in the store if an earlier attempt has saved it.
    async fn find_saved_name(&self, upload: &Upload) -> Result<Option<String>, SaveError> {
        let root = self.root.open()?;
        if !root.join(&upload.vehicle).try_exists()? {
            return Ok(None);
        }
        let directory = self.publisher.open_directory(&root, upload).await?;
        let on_read = || upload.heartbeat.record_read();
        for name in upload.list_names() {
            let path = directory.build_path(&name);
            if directory.confirm_file(&path, &on_read).await? == KeyContent::Same {
                return self.root.commit_receipt(&root).await.map(|()| Some(name));
            }
        }
        Ok(None)
    }

    /// Links the synced file at `source_path` under one of the upload's names, and returns that.
    async fn publish_file(
        &self,
        root: &RootDirectory,
        upload: &Upload,
        source_path: &Path,
        on_read: &impl Fn(),
    ) -> Result<String, SaveError> {
        // A consumer would otherwise get the file once for each attempt without a receipt.
        self.root.ensure_pinned(root)?;
        let directory = &self.publisher.open_directory(root, upload).await?;
        let link = |key: String| async move {
            let path = directory.build_path(key.rsplit('/').next().unwrap_or_default());
            directory.link_file(source_path, &path, on_read).await
        };
        let name = upload.publish(link).await?;
        self.root.commit_receipt(root).await?;
        self.space.record_activity();
        Ok(name)
    }

    fn delete_work_directory(&self, upload: &Upload) -> Result<()> {
        let root = self.root.open()?;
        ignore_not_found(cleanup::delete_entry(
            &root,
            upload.build_work_prefix().as_ref(),
        ))?;
        Ok(())
    }
}

/// Creates a file that is removed on drop. Unlike tempfile's default, its mode follows the umask.
fn create_staged_file(directory: &Path) -> io::Result<NamedTempFile> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(STAGED_NAME_PREFIX).rand_bytes(22);
    builder.make_in(directory, |path| File::create_new(path))
}

/// Other nodes and the store's consumer may remove a file at any time.
fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
