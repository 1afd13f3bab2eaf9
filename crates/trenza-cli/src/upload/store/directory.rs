//! A store in a directory. A file is written once, under [`WORK_PREFIX`], and published as a hard
//! link. These functions block, and run only on the store's own threads.

mod checkpoint;
pub mod cleanup;
mod direct_io;
mod mounts;
mod partial_file;
mod root;
mod space;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use object_store::PutPayload;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;
use tracing::warn;

use self::direct_io::{read_blocks, write_blocks_at};
use self::partial_file::{PartialFile, classify_error};
use self::root::{RootDirectory, StoreRoot};
use self::space::SpaceManager;
use super::{HashMismatch, KeyContent, Upload, WORK_PREFIX, format_part_name};
use crate::upload::transfer::Transfer;

const STAGED_NAME_PREFIX: &str = "staged-";
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);

pub struct DirectoryStore {
    root: StoreRoot,
    space: SpaceManager,
    /// By vehicle, the start of the last successful sync of its directory. Locked during a sync.
    sync_times: Mutex<HashMap<String, Arc<tokio::sync::Mutex<Option<Instant>>>>>,
}

impl DirectoryStore {
    pub fn open(path: &Path, state_directory: &Path) -> Result<Self> {
        Ok(Self {
            root: StoreRoot::load(path, state_directory)?,
            space: SpaceManager::default(),
            sync_times: Mutex::default(),
        })
    }

    pub async fn run_expiry_loop(&self) {
        loop {
            if let Ok(root) = self.root.open() {
                cleanup::expire_uploads(&root.join(WORK_PREFIX), SystemTime::now());
            }
            tokio::time::sleep(EXPIRY_INTERVAL).await;
        }
    }

    /// Saves verified `content`, and returns the file's name in the store.
    pub async fn save_small_file(&self, upload: &Upload, content: &PutPayload) -> Result<String> {
        let save = || async {
            let root = self.root.open()?;
            let directory = root.join(WORK_PREFIX).join(&upload.vehicle);
            fs::create_dir_all(&directory)?;
            let staged = create_staged_file(&directory)?;
            write_blocks_at(staged.as_file(), content.as_ref(), 0)?;
            staged.as_file().sync_all()?;
            self.publish_file(&root, upload, staged.path()).await
        };
        self.space.retry_while_full(&self.root, upload, save).await
    }

    /// Resumes or starts the upload, and returns the file's name in the store.
    pub async fn save_large_file(&self, upload: &Upload, transfer: Transfer) -> Result<String> {
        let result = match self.find_saved_name(upload).await? {
            Some(name) => Ok(name),
            None => {
                let acquire = || PartialFile::acquire(&self.root, &self.space, upload);
                let file = self
                    .space
                    .retry_while_full(&self.root, upload, acquire)
                    .await?;
                self.complete_file(upload, file, transfer).await
            }
        };
        if (result.as_ref().err()).is_none_or(anyhow::Error::is::<HashMismatch>)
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
    ) -> Result<String> {
        self.import_parts(upload, &mut file)?;
        transfer.report_progress(file.offset());
        while file.offset() < upload.manifest.size {
            file.append(transfer.read_chunk().await?.as_ref())?;
            if file.is_checkpoint_due() {
                file.save_checkpoint()?;
                transfer.report_progress(file.offset());
            }
        }
        file.verify_content()?;
        let root = self.root.open()?;
        let directory = root.join(upload.build_work_prefix());
        // No attempt writes to a file whose name says that it is complete. That name must survive
        // a power loss before the file is published.
        (File::open(&directory).map_err(classify_error)?).sync_all()?;
        self.publish_file(&root, upload, &directory.join(file.name()))
            .await
    }

    /// Appends the parts that a gateway of version 1 has stored as one file each.
    fn import_parts(&self, upload: &Upload, file: &mut PartialFile<'_>) -> Result<()> {
        let root = self.root.open()?;
        let directory = root.join(upload.build_work_prefix());
        for part in upload.list_parts(file.offset()) {
            let path = directory.join(format_part_name(&part));
            match ignore_not_found(fs::read(&path))? {
                Some(content) if content.len() as u64 == part.end - part.start => {
                    file.append(&[content.into()])?;
                    file.save_checkpoint()?;
                    ignore_not_found(fs::remove_file(path))?;
                }
                _ => break,
            }
        }
        Ok(())
    }

    /// Returns the file's name in the store if an earlier attempt has saved it.
    async fn find_saved_name(&self, upload: &Upload) -> Result<Option<String>> {
        let root = self.root.open()?;
        for name in upload.list_names() {
            if compare_file(&root.join(upload.build_key(&name)), upload)? == KeyContent::Same {
                self.confirm_durability(&root, upload).await?;
                return Ok(Some(name));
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
    ) -> Result<String> {
        fs::create_dir_all(root.join(&upload.vehicle))?;
        let link = |key| async move {
            let path = root.join(key);
            match fs::hard_link(source_path, &path) {
                Ok(()) => Ok(KeyContent::Same),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    compare_file(&path, upload)
                }
                Err(error) => Err(classify_error(error)),
            }
        };
        let name = upload.publish(link).await?;
        self.confirm_durability(root, upload).await?;
        self.space.record_activity();
        Ok(name)
    }

    /// Needed before every receipt: an existing file or directory may be the work of a concurrent
    /// attempt or of a process that was killed before it synced, and the store may be gone by now.
    async fn confirm_durability(&self, root: &RootDirectory, upload: &Upload) -> Result<()> {
        let request_time = Instant::now();
        let vehicle = upload.vehicle.clone();
        let sync_time = Arc::clone(self.sync_times.lock().unwrap().entry(vehicle).or_default());
        let mut sync_time = sync_time.lock().await;
        // Concurrent uploads share any sync that has started since their links were created.
        if *sync_time <= Some(request_time) {
            let start_time = Instant::now();
            root.sync_directories(&upload.vehicle)?;
            *sync_time = Some(start_time);
        }
        drop(sync_time);
        self.root.open().map(drop)
    }

    fn delete_work_directory(&self, upload: &Upload) -> Result<()> {
        let root = self.root.open()?;
        ignore_not_found(fs::remove_dir_all(root.join(upload.build_work_prefix())))?;
        Ok(())
    }
}

/// Creates a file that is removed on drop. Unlike tempfile's default, its mode follows the umask.
fn create_staged_file(directory: &Path) -> io::Result<NamedTempFile> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(STAGED_NAME_PREFIX).rand_bytes(22);
    builder.make_in(directory, |path| File::create_new(path))
}

fn compare_file(path: &Path, upload: &Upload) -> Result<KeyContent> {
    let Some(metadata) = ignore_not_found(path.metadata())? else {
        return Ok(KeyContent::Absent);
    };
    if !metadata.is_file() || metadata.len() != upload.manifest.size {
        return Ok(KeyContent::Different);
    }
    let Some(file) = ignore_not_found(File::open(path))? else {
        return Ok(KeyContent::Absent);
    };
    let mut hash = Sha256::new();
    read_blocks(&file, |block| hash.update(block))?;
    Ok(upload.compare_hash(hash))
}

/// Other nodes and the store's consumer may remove a file at any time.
fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
