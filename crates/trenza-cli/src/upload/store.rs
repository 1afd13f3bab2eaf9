//! The object store's layout, which nodes share without coordination (journal/upload-store.md).
//!
//! ```text
//! <vehicle>/<file name>                              a complete, verified file
//! .trenza/v1/<vehicle>/<upload ID>/<part index>      a part of an unfinished upload
//! .trenza/v1/<vehicle>/[<upload ID>/]staged-<random> a file that is about to be published
//! ```

mod directory;
mod expiry;
mod root;
mod s3;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutPayload};
use tokio::sync::Semaphore;
use tracing::warn;

use self::directory::DirectoryStore;
use self::s3::S3Store;
use super::name::insert_name_tag;
use super::{MAX_FILE_SIZE, Manifest, PART_LENGTH};
use crate::backoff::Backoff;
use crate::config::StoreLocation;

/// Holds unfinished uploads. Change the version whenever their layout changes.
const WORK_PREFIX: &str = ".trenza/v1";
/// Parts in one write of an assembled file. S3 requires at least 5 MiB, and at most 10,000 writes.
const PARTS_PER_WRITE: usize = 8;
const _: () = assert!(MAX_FILE_SIZE <= 10_000 * PARTS_PER_WRITE as u64 * PART_LENGTH);
/// Files that one node assembles at once, each with up to two writes' worth of memory.
const CONCURRENT_ASSEMBLY_COUNT: usize = 8;
/// Bytes of the hash that distinguish a file from another with the same name.
const NAME_TAG_LENGTH: usize = 6;
/// Conditional writes of one name that may be refused although no object has the name.
const MAX_CONFLICT_COUNT: usize = 8;
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("the content does not match its SHA-256 hash")]
struct HashMismatch;

enum Backend {
    Directory(DirectoryStore),
    S3(S3Store),
}

pub struct Store {
    backend: Backend,
    assemblies: Semaphore,
}

impl Store {
    /// Creates a local directory. An S3 store is not contacted until the first upload.
    pub fn open(location: &StoreLocation, state_directory: &std::path::Path) -> Result<Self> {
        Ok(Self {
            backend: match location {
                StoreLocation::Directory(root) => {
                    Backend::Directory(DirectoryStore::open(root, state_directory)?)
                }
                StoreLocation::S3 { bucket, prefix } => Backend::S3(S3Store::open(bucket, prefix)?),
            },
            assemblies: Semaphore::new(CONCURRENT_ASSEMBLY_COUNT),
        })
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
        Ok(StoredUpload {
            store: self,
            objects: match &self.backend {
                Backend::Directory(directory) => &directory.objects,
                Backend::S3(s3) => &s3.objects,
            },
            vehicle,
            manifest,
            part_prefix: work_prefix.clone().join(id),
            work_prefix,
        })
    }
}

/// One attempt's view of a file in the store.
pub struct StoredUpload<'a> {
    store: &'a Store,
    objects: &'a dyn ObjectStore,
    vehicle: &'a str,
    manifest: &'a Manifest,
    /// Holds all unfinished uploads of the vehicle.
    work_prefix: Path,
    /// The same for every attempt, on every node, with this name and content.
    part_prefix: Path,
}

impl StoredUpload<'_> {
    /// Returns the file's name in the store if an earlier attempt has saved it.
    pub async fn find_saved(&self) -> Result<Option<String>> {
        self.verify_store().await?;
        for name in self.list_names() {
            if self.compare_content(&self.build_path(&name)?).await? == Some(true) {
                self.sync_directories().await?;
                self.delete_parts().await;
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The length of the leading parts that are stored.
    pub async fn count_saved_bytes(&self) -> Result<u64> {
        let listing = self.objects.list(Some(&self.part_prefix));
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
        self.verify_store().await?;
        self.objects.put(&path, part.into()).await?;
        self.verify_store().await
    }

    /// Verifies and saves a file of one part, and returns its name in the store.
    pub async fn save_whole(&self, content: Bytes) -> Result<String> {
        let hash = digest::digest(&SHA256, &content);
        ensure!(hash.as_ref() == self.manifest.sha256, HashMismatch);
        self.verify_store().await?;
        match &self.store.backend {
            Backend::Directory(directory) => {
                let staged = DirectoryStore::generate_staged_path(&self.work_prefix);
                let write = directory.write_content(&staged, content);
                self.publish_staged(directory, &staged, write).await
            }
            Backend::S3(s3) => {
                let create = |path| s3.create_object(path, content.clone());
                self.publish(|path| self.create_or_compare(path, create))
                    .await
            }
        }
    }

    /// Joins and verifies the stored parts, and returns the file's name in the store.
    pub async fn assemble(&self) -> Result<String> {
        let _permit = self.store.assemblies.acquire().await?;
        self.verify_store().await?;
        let result = match &self.store.backend {
            Backend::Directory(directory) => self.assemble_in_directory(directory).await,
            Backend::S3(s3) => {
                let create = |path| s3.create_large_object(path, self.read_parts());
                // The conditional request alone would find a taken name only after the copy.
                let save = |path| async move {
                    match self.compare_content(&path).await? {
                        Some(is_same) => Ok(is_same),
                        None => self.create_or_compare(path, create).await,
                    }
                };
                self.publish(save).await
            }
        };
        if (result.as_ref().err()).is_none_or(anyhow::Error::is::<HashMismatch>) {
            self.delete_parts().await;
        }
        result
    }

    async fn assemble_in_directory(&self, directory: &DirectoryStore) -> Result<String> {
        let _lock = directory.lock_staging(&self.part_prefix).await?;
        let staged = DirectoryStore::generate_staged_path(&self.part_prefix);
        let write = directory.write_chunks(&staged, self.read_parts());
        self.publish_staged(directory, &staged, write).await
    }

    /// Yields the content in chunks of [`PARTS_PER_WRITE`] parts, and then any [`HashMismatch`].
    fn read_parts(&self) -> impl Stream<Item = Result<PutPayload>> {
        let read_part = move |index| async move {
            let path = self.build_part_path(index);
            self.objects.get(&path).await?.bytes().await
        };
        let parts = stream::iter(0..self.count_parts()).map(read_part);
        let batches = parts.buffered(PARTS_PER_WRITE).chunks(PARTS_PER_WRITE);
        let state = (Box::pin(batches), digest::Context::new(&SHA256));
        stream::try_unfold(state, move |(mut batches, mut hash)| async move {
            let Some(batch) = batches.next().await else {
                ensure!(hash.finish().as_ref() == self.manifest.sha256, HashMismatch);
                return Ok(None);
            };
            let chunk = batch.into_iter().collect::<Result<PutPayload, _>>()?;
            chunk.iter().for_each(|part| hash.update(part));
            Ok(Some((chunk, (batches, hash))))
        })
    }

    /// Runs `write`, which creates `staged`, and publishes that file.
    async fn publish_staged(
        &self,
        directory: &DirectoryStore,
        staged: &Path,
        write: impl Future<Output = Result<()>>,
    ) -> Result<String> {
        let link = |path| directory.link_object(staged, path);
        let publish = |()| self.publish(|path| self.create_or_compare(path, link));
        let result = write.and_then(publish).await;
        match self.objects.delete(staged).await {
            Ok(()) | Err(Error::NotFound { .. }) => {}
            Err(error) => warn!(%error, "cannot delete a staged upload"),
        }
        result
    }

    /// Makes the file visible under the first name for which `save` returns `true`.
    async fn publish<F>(&self, save: impl Fn(Path) -> F) -> Result<String>
    where
        F: Future<Output = Result<bool>>,
    {
        for name in self.list_names() {
            if save(self.build_path(&name)?).await? {
                self.sync_directories().await?;
                return Ok(name);
            }
        }
        bail!("other files have the names {:?}", self.list_names())
    }

    /// Returns whether `path` then holds the file. `create` is atomic, and returns `false` if the
    /// path is taken, so no node ever replaces a saved file.
    async fn create_or_compare<F>(&self, path: Path, create: impl Fn(Path) -> F) -> Result<bool>
    where
        F: Future<Output = Result<bool>>,
    {
        let mut backoff = Backoff::new(MAX_CONFLICT_DELAY);
        for _ in 0..MAX_CONFLICT_COUNT {
            if create(path.clone()).await? {
                return Ok(true);
            }
            match self.compare_content(&path).await? {
                Some(is_same) => return Ok(is_same),
                // S3 answered 409 because of a concurrent request, or a consumer took the object.
                None => backoff.sleep().await,
            }
        }
        bail!("the store refused {MAX_CONFLICT_COUNT} conditional writes of the free name {path}")
    }

    /// Whether the object at `path` has the file's content, or `None` if there is no object.
    async fn compare_content(&self, path: &Path) -> Result<Option<bool>> {
        let size = match self.objects.head(path).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            result => result?.size,
        };
        if size != self.manifest.size {
            return Ok(Some(false));
        }
        // One request for a whole large object would exceed the S3 client's timeout.
        let mut hash = digest::Context::new(&SHA256);
        for start in (0..size).step_by(PART_LENGTH as usize) {
            let range = start..size.min(start + PART_LENGTH);
            hash.update(&self.objects.get_range(path, range).await?);
        }
        Ok(Some(hash.finish().as_ref() == self.manifest.sha256))
    }

    async fn verify_store(&self) -> Result<()> {
        match &self.store.backend {
            Backend::Directory(directory) => directory.verify_root().await,
            Backend::S3(_) => Ok(()),
        }
    }

    async fn sync_directories(&self) -> Result<()> {
        match &self.store.backend {
            Backend::Directory(directory) => directory.sync_directories(self.vehicle).await,
            Backend::S3(_) => Ok(()),
        }
    }

    /// A part that stays behind only takes space until it expires.
    async fn delete_parts(&self) {
        let result = match &self.store.backend {
            Backend::Directory(directory) => directory.delete_prefix(&self.part_prefix).await,
            Backend::S3(s3) => s3.delete_prefix(&self.part_prefix).await,
        };
        if let Err(error) = result {
            warn!(%error, "cannot delete the parts of an upload");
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

/// Maps the result of a conditional write to whether it created the object.
fn is_created<T>(result: object_store::Result<T>) -> Result<bool> {
    match result {
        Ok(_) => Ok(true),
        Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
