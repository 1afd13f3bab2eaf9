//! The object store's layout, which nodes share without coordination (journal/upload-store.md).
//!
//! ```text
//! <vehicle>/<file name>                              a complete, verified file
//! .trenza/v1/<vehicle>/<upload ID>/<part index>      a part of an unfinished upload
//! .trenza/v1/<vehicle>/[<upload ID>/]staged-<random> a file that is about to be published
//! ```

mod expiry;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, S3CopyIfNotExists};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode};
use tokio::sync::Semaphore;
use tracing::warn;

use super::{MAX_FILE_SIZE, Manifest, PART_LENGTH, insert_name_tag};
use crate::config::StoreLocation;

/// Holds unfinished uploads. Change the version whenever their layout changes.
const WORK_PREFIX: &str = ".trenza/v1";
/// Publishing without overwriting takes one UploadPartCopy, which S3 limits to 5 GiB.
const MAX_S3_FILE_SIZE: u64 = 5 << 30;
/// Parts in one write of an assembled file. S3 requires at least 5 MiB.
const PARTS_PER_WRITE: usize = 8;
/// Files that one node assembles at once, each with up to two writes' worth of memory.
const CONCURRENT_ASSEMBLY_COUNT: usize = 8;
/// Bytes of the hash that distinguish a file from another with the same name.
const NAME_TAG_LENGTH: usize = 6;

#[derive(Debug, thiserror::Error)]
#[error("the content does not match its SHA-256 hash")]
struct HashMismatch;

pub struct Store {
    objects: Arc<dyn ObjectStore>,
    /// The root, if the store is a local directory.
    directory: Option<PathBuf>,
    assemblies: Semaphore,
}

impl Store {
    /// Creates a local directory. An S3 store is not contacted until the first upload.
    pub fn open(location: &StoreLocation) -> Result<Self> {
        let (objects, directory): (Arc<dyn ObjectStore>, _) = match location {
            StoreLocation::Directory(directory) => {
                fs_err::create_dir_all(directory.join(WORK_PREFIX))?;
                let directory = fs_err::canonicalize(directory)?;
                // An ancestor that this process cannot open is not one that it has created.
                for ancestor in directory.join(WORK_PREFIX).ancestors() {
                    if let Ok(ancestor) = std::fs::File::open(ancestor) {
                        let _ = ancestor.sync_all();
                    }
                }
                tokio::spawn(expiry::expire_forever(directory.join(WORK_PREFIX)));
                let objects = LocalFileSystem::new_with_prefix(&directory)?.with_fsync(true);
                (Arc::new(objects), Some(directory))
            }
            StoreLocation::S3 { bucket, prefix } => {
                let builder = AmazonS3Builder::from_env()
                    .with_bucket_name(bucket)
                    .with_copy_if_not_exists(S3CopyIfNotExists::Multipart);
                let objects = PrefixStore::new(builder.build()?, Path::parse(prefix)?);
                (Arc::new(objects), None)
            }
        };
        Ok(Self {
            objects,
            directory,
            assemblies: Semaphore::new(CONCURRENT_ASSEMBLY_COUNT),
        })
    }

    pub fn get_max_file_size(&self) -> u64 {
        match self.directory {
            Some(_) => MAX_FILE_SIZE,
            None => MAX_S3_FILE_SIZE,
        }
    }

    /// `vehicle` and the manifest's name must have been validated as single path segments.
    pub fn select_upload<'a>(
        &'a self,
        vehicle: &'a str,
        manifest: &'a Manifest,
    ) -> Result<StoredUpload<'a>> {
        let identity = [&manifest.sha256, manifest.name.as_bytes()].concat();
        let id = hex::encode(digest::digest(&SHA256, &identity));
        let work_prefix = Path::parse(format!("{WORK_PREFIX}/{vehicle}"))?;
        let part_prefix = work_prefix.clone().join(id);
        // Beside the parts, what a crash leaves of a large staged file is deleted with them.
        let staging_prefix = match manifest.has_several_parts() {
            true => part_prefix.clone(),
            false => work_prefix,
        };
        Ok(StoredUpload {
            store: self,
            vehicle,
            manifest,
            part_prefix,
            staged: staging_prefix.join(format!("staged-{:032x}", rand::random::<u128>())),
        })
    }
}

/// One attempt's view of a file in the store.
pub struct StoredUpload<'a> {
    store: &'a Store,
    vehicle: &'a str,
    manifest: &'a Manifest,
    /// The same for every attempt, on every node, with this name and content.
    part_prefix: Path,
    /// Unique to this attempt.
    staged: Path,
}

impl StoredUpload<'_> {
    /// Returns the file's name in the store if an earlier attempt has saved it.
    pub async fn find_saved(&self) -> Result<Option<String>> {
        for name in self.list_names() {
            if self.has_same_content(&self.build_path(&name)?).await? {
                self.sync_directories().await?;
                self.delete_parts().await;
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The length of the leading parts that are stored.
    pub async fn count_saved_bytes(&self) -> Result<u64> {
        let listing = self.store.objects.list(Some(&self.part_prefix));
        let sizes: HashMap<Path, u64> = (listing
            .map_ok(|part| (part.location, part.size))
            .try_collect())
        .await?;
        let lengths = (0..self.count_parts()).map_while(|index| {
            let length = PART_LENGTH.min(self.manifest.size - index * PART_LENGTH);
            (sizes.get(&self.build_part_path(index)) == Some(&length)).then_some(length)
        });
        Ok(lengths.sum())
    }

    pub async fn save_part(&self, index: u64, part: Bytes) -> Result<()> {
        let path = self.build_part_path(index);
        self.store.objects.put(&path, part.into()).await?;
        Ok(())
    }

    /// Verifies and saves a file of one part, and returns its name in the store.
    pub async fn save_whole(&self, content: Bytes) -> Result<String> {
        let hash = digest::digest(&SHA256, &content);
        ensure!(hash.as_ref() == self.manifest.sha256, HashMismatch);
        // A direct write to a directory would show a temporary file beside the saved ones.
        if self.store.directory.is_some() {
            self.store.objects.put(&self.staged, content.into()).await?;
            return self.publish_staged().await;
        }
        self.publish(Some(content)).await
    }

    /// Joins and verifies the stored parts, and returns the file's name in the store.
    pub async fn assemble(&self) -> Result<String> {
        let _permit = self.store.assemblies.acquire().await?;
        let mut writer = self.store.objects.put_multipart(&self.staged).await?;
        if let Err(error) = self.join_parts(&mut *writer).await {
            let _ = writer.abort().await;
            if error.is::<HashMismatch>() {
                self.delete_parts().await;
            }
            return Err(error);
        }
        let name = self.publish_staged().await?;
        self.delete_parts().await;
        Ok(name)
    }

    async fn join_parts(&self, writer: &mut dyn MultipartUpload) -> Result<()> {
        let read_part = |index| async move {
            let path = self.build_part_path(index);
            self.store.objects.get(&path).await?.bytes().await
        };
        let parts = futures_util::stream::iter(0..self.count_parts()).map(read_part);
        let mut batches = parts.buffered(PARTS_PER_WRITE).chunks(PARTS_PER_WRITE);
        let mut hash = digest::Context::new(&SHA256);
        while let Some(batch) = batches.next().await {
            let batch = batch.into_iter().collect::<Result<Vec<Bytes>, _>>()?;
            batch.iter().for_each(|part| hash.update(part));
            writer.put_part(batch.into_iter().collect()).await?;
        }
        ensure!(hash.finish().as_ref() == self.manifest.sha256, HashMismatch);
        writer.complete().await?;
        Ok(())
    }

    async fn publish_staged(&self) -> Result<String> {
        let result = self.publish(None).await;
        if let Err(error) = self.store.objects.delete(&self.staged).await {
            warn!(%error, "cannot delete a staged upload");
        }
        result
    }

    /// Creates the visible object from `content`, or else from the staged object. Creation is
    /// atomic and fails if the name is taken, so no node ever replaces a saved file.
    async fn publish(&self, content: Option<Bytes>) -> Result<String> {
        let objects = &self.store.objects;
        for name in self.list_names() {
            let path = self.build_path(&name)?;
            let result = match content.clone() {
                Some(content) => (objects.put_opts(&path, content.into(), PutMode::Create.into()))
                    .await
                    .map(drop),
                None => objects.copy_if_not_exists(&self.staged, &path).await,
            };
            match result {
                Err(Error::AlreadyExists { .. }) if self.has_same_content(&path).await? => {}
                Err(Error::AlreadyExists { .. }) => continue,
                result => result?,
            }
            self.sync_directories().await?;
            return Ok(name);
        }
        bail!("other files have the names {:?}", self.list_names())
    }

    async fn has_same_content(&self, path: &Path) -> Result<bool> {
        let object = match self.store.objects.get(path).await {
            Err(Error::NotFound { .. }) => return Ok(false),
            result => result?,
        };
        if object.meta.size != self.manifest.size {
            return Ok(false);
        }
        let mut hash = digest::Context::new(&SHA256);
        let mut chunks = object.into_stream();
        while let Some(chunk) = chunks.try_next().await? {
            hash.update(&chunk);
        }
        Ok(hash.finish().as_ref() == self.manifest.sha256)
    }

    /// object_store syncs the directory entries that it creates. These may instead be the work of
    /// a concurrent attempt, or of a process that was killed before it synced them.
    async fn sync_directories(&self) -> Result<()> {
        let Some(root) = &self.store.directory else {
            return Ok(());
        };
        let directories = [root.join(self.vehicle), root.clone()];
        let sync_all =
            move || (directories.iter()).try_for_each(|path| fs_err::File::open(path)?.sync_all());
        Ok(tokio::task::spawn_blocking(sync_all).await??)
    }

    /// A part that stays behind only takes space until it expires.
    async fn delete_parts(&self) {
        if let Some(root) = &self.store.directory {
            // This includes the temporary files of a crashed node, which a listing hides.
            let _ = tokio::fs::remove_dir_all(root.join(self.part_prefix.as_ref())).await;
            return;
        }
        let objects = &self.store.objects;
        let paths = (objects.list(Some(&self.part_prefix))).map_ok(|part| part.location);
        let mut deletions = objects.delete_stream(paths.boxed());
        while let Some(result) = deletions.next().await {
            match result {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return warn!(%error, "cannot delete the parts of an upload"),
            }
        }
    }

    /// The file's own name, and the one that it gets if other content has that name.
    fn list_names(&self) -> [String; 2] {
        let Manifest { name, sha256, .. } = self.manifest;
        let tag = hex::encode(&sha256[..NAME_TAG_LENGTH]);
        [name.clone(), insert_name_tag(name, &tag)]
    }

    fn build_path(&self, name: &str) -> Result<Path> {
        Ok(Path::parse(format!("{}/{name}", self.vehicle))?)
    }

    fn build_part_path(&self, index: u64) -> Path {
        self.part_prefix.clone().join(format!("{index:05}"))
    }

    fn count_parts(&self) -> u64 {
        self.manifest.size.div_ceil(PART_LENGTH)
    }
}
