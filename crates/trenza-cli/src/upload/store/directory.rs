//! What a store in a directory does differently: a file is staged out of sight, and published as a
//! hard link. A direct write would show object_store's temporary file beside the saved ones.

use std::fs::{File, TryLockError};
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use tokio::task::spawn_blocking;

use super::root::StoreRoot;
use super::{WORK_PREFIX, expiry};

const STAGED_NAME_PREFIX: &str = "staged-";

pub struct DirectoryStore {
    pub objects: LocalFileSystem,
    /// For steps that need no sync of a directory, which on ext4 forces a journal commit.
    unsynced_objects: LocalFileSystem,
    root: PathBuf,
    store_root: Arc<StoreRoot>,
}

impl DirectoryStore {
    /// Creates the directory, and starts the expiry of its unfinished uploads.
    pub fn open(root: &std::path::Path, state_directory: &std::path::Path) -> Result<Self> {
        let store_root = Arc::new(StoreRoot::load(root, state_directory)?);
        fs_err::create_dir_all(root)?;
        let root = fs_err::canonicalize(root)?;
        tokio::spawn(expiry::expire_forever(root.join(WORK_PREFIX)));
        let unsynced_objects = LocalFileSystem::new_with_prefix(&root)?;
        Ok(Self {
            objects: unsynced_objects.clone().with_fsync(true),
            unsynced_objects,
            root,
            store_root,
        })
    }

    pub async fn verify_root(&self) -> Result<()> {
        let root = Arc::clone(&self.store_root);
        spawn_blocking(move || root.open().map(drop)).await?
    }

    /// A path under `prefix` that no other attempt uses.
    pub fn generate_staged_path(prefix: &Path) -> Path {
        let name = format!("{STAGED_NAME_PREFIX}{:032x}", rand::random::<u128>());
        prefix.clone().join(name)
    }

    /// Returns a shared lock that protects this attempt's staged file under `prefix`. If no attempt
    /// holds one, the staged files there are those of crashed nodes. They are removed, because each
    /// can be as large as the upload and leave no space to complete it.
    pub async fn lock_staging(&self, prefix: &Path) -> Result<File> {
        let path = self.root.join(prefix.as_ref());
        let lock = move || {
            let directory = File::open(&path)?;
            match directory.try_lock() {
                Ok(()) => remove_staged_files(&path)?,
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error),
            }
            directory.lock_shared().map(|()| directory)
        };
        Ok(spawn_blocking(lock).await??)
    }

    /// Syncs the content but not the name, which no later attempt reads.
    pub async fn write_content(&self, path: &Path, content: Bytes) -> Result<()> {
        self.unsynced_objects.put(path, content.into()).await?;
        sync_paths([self.root.join(path.as_ref())]).await
    }

    /// After an error, nothing remains at `path`.
    pub async fn write_chunks(
        &self,
        path: &Path,
        chunks: impl Stream<Item = Result<PutPayload>>,
    ) -> Result<()> {
        let mut writer = self.objects.put_multipart(path).await?;
        let write_all = async {
            let mut chunks = pin!(chunks);
            while let Some(chunk) = chunks.try_next().await? {
                writer.put_part(chunk).await?;
            }
            anyhow::Ok(writer.complete().await?)
        };
        let result = write_all.await;
        if result.is_err() {
            let _ = writer.abort().await;
        }
        result.map(drop)
    }

    /// Returns `false` if `path` exists. The link is durable after [`Self::sync_directories`].
    pub async fn link_object(&self, staged: &Path, path: Path) -> Result<bool> {
        super::is_created(
            self.unsynced_objects
                .copy_if_not_exists(staged, &path)
                .await,
        )
    }

    /// Needed before every receipt: an existing file or directory may be the work of a concurrent
    /// attempt, or of a process that was killed before it synced.
    pub async fn sync_directories(&self, vehicle: &str) -> Result<()> {
        let (root, vehicle) = (Arc::clone(&self.store_root), vehicle.to_owned());
        spawn_blocking(move || Ok(root.open()?.sync_directories(vehicle)?)).await?
    }

    /// This includes the temporary files of a crashed node, which a listing hides.
    pub async fn delete_prefix(&self, prefix: &Path) -> Result<()> {
        match tokio::fs::remove_dir_all(self.root.join(prefix.as_ref())).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        }
    }
}

async fn sync_paths<const N: usize>(paths: [PathBuf; N]) -> Result<()> {
    let sync_all = move || (paths.iter()).try_for_each(|path| fs_err::File::open(path)?.sync_all());
    Ok(spawn_blocking(sync_all).await??)
}

fn remove_staged_files(directory: &std::path::Path) -> io::Result<()> {
    for entry in fs_err::read_dir(directory)? {
        let entry = entry?;
        if (entry.file_name().to_string_lossy()).starts_with(STAGED_NAME_PREFIX) {
            fs_err::remove_file(entry.path())?;
        }
    }
    Ok(())
}
