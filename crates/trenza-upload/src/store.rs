//! The upload store, which nodes share without a coordinator (docs/stored-formats.md,
//! journal/upload-store.md).

mod claim;
mod directory;
mod health;
mod heartbeat;
mod instance;
mod location;
mod runtime;
mod s3;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use trenza_linux::descriptors::compute_reserve;
use trenza_wire::backoff::Backoff;

pub use self::claim::{StoreClaim, StoreClaims, StoreId};
use self::directory::DirectoryStore;
pub use self::directory::state_origin::record_state_origin;
pub use self::directory::{Adoption, parse_id_file};
use self::heartbeat::Heartbeat;
use self::instance::{Instance, spawn_monitor};
pub use self::location::StoreLocation;
use self::s3::S3Store;
use super::name::insert_name_tag;
use super::sender_check::SenderCheck;
use super::transfer::Transfer;
use super::{Manifest, PART_LENGTH};
use crate::error::{NameConflict, SaveError};

/// Holds unfinished uploads. Change the version if an earlier release would misread them.
const WORK_PREFIX: &str = ".trenza/v1";
/// Bytes of the hash that distinguish a file from another with the same name.
const NAME_TAG_LENGTH: usize = 6;
/// Conditional writes of one name that may be refused although no object has the name.
const MAX_CONFLICT_COUNT: usize = 8;
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(2);
/// A first start waits this long, so that a store that answers exists once the gateway is ready.
const CREATION_TIMEOUT: Duration = Duration::from_millis(500);

tokio::task_local! {
    /// The check of the task's upload, for the S3 client's own retries of a conditional write.
    static SENDER_CHECK: SenderCheck;
}

enum Backend {
    Directory(Box<DirectoryStore>),
    S3(Box<S3Store>),
}

/// The monitor's thread replaces an instance whose threads are blocked in a former mount.
pub struct Store(Arc<Mutex<Arc<Instance>>>);

impl Store {
    /// Fails only as [`ensure_store_support`] does, and not for the state of the store.
    pub fn open(
        location: &StoreLocation,
        state_directory: &Path,
        claims: &Arc<StoreClaims>,
    ) -> Result<Self> {
        let backend = match location {
            StoreLocation::Directory(root) => {
                directory::ensure_system_calls()?;
                let store = DirectoryStore::new(root, state_directory, Arc::clone(claims));
                Backend::Directory(Box::new(store))
            }
            StoreLocation::S3 { bucket, prefix } => {
                Backend::S3(Box::new(S3Store::open(bucket, prefix)?))
            }
        };
        let is_first_start = claims.list_own_claims().is_empty();
        let timeout = if is_first_start {
            CREATION_TIMEOUT
        } else {
            Duration::ZERO
        };
        let instance = Arc::new(Mutex::new(Arc::new(Instance::start(backend, timeout)?)));
        spawn_monitor(Arc::downgrade(&instance))?;
        Ok(Self(instance))
    }

    fn get_instance(&self) -> Arc<Instance> {
        Arc::clone(&self.0.lock().unwrap())
    }

    /// Why the store refuses uploads. Does not block.
    pub fn get_error(&self) -> Option<String> {
        self.get_instance().get_error()
    }

    pub fn is_directory(&self) -> bool {
        matches!(*self.get_instance().backend, Backend::Directory(_))
    }

    /// Whether uploads wait for the store in bursts, which would make their receive windows grow.
    pub fn reads_in_bursts(&self) -> bool {
        !self.is_directory()
    }

    /// Starts an attempt on the store's threads. Its result is the file's name in the store, or an
    /// error if the store stalls. `vehicle` and the manifest's name must have been validated as
    /// single path segments.
    pub fn spawn_attempt(
        &self,
        vehicle: &str,
        manifest: &Manifest,
        transfer: Transfer,
        sender_check: SenderCheck,
    ) -> Result<impl Future<Output = Result<String, SaveError>> + use<>> {
        (self.get_instance()).spawn_attempt(vehicle, manifest, transfer, sender_check)
    }
}

/// Fails if this host or this process's environment lacks what `location` needs. Does not access the store.
pub fn ensure_store_support(location: &StoreLocation) -> Result<()> {
    match location {
        StoreLocation::Directory(_) => directory::ensure_system_calls(),
        StoreLocation::S3 { bucket, prefix } => S3Store::open(bucket, prefix).map(drop),
    }
    .context("key upload_store")
}

/// Limits the small files that a node saves at once, so that they leave the descriptors that are
/// reserved for `realtime` connections.
fn create_small_file_slots() -> Semaphore {
    /// The store's root, the staged file and the vehicle's directory.
    const DESCRIPTORS_PER_FILE: u64 = 3;
    Semaphore::new((compute_reserve() / DESCRIPTORS_PER_FILE).max(1) as usize)
}

impl Backend {
    fn get_directory(&self) -> Option<&DirectoryStore> {
        match self {
            Self::Directory(directory) => Some(directory),
            Self::S3(_) => None,
        }
    }

    /// Why a directory is not the store, or cannot be opened.
    fn get_error(&self) -> Option<String> {
        self.get_directory()?.get_error()
    }

    async fn save_file(
        &self,
        upload: &Upload,
        mut transfer: Transfer,
    ) -> Result<String, SaveError> {
        if let Self::S3(_) = self {
            s3::validate_name(&upload.manifest.name).map_err(SaveError::Rejected)?;
        }
        if upload.manifest.has_several_parts() {
            return match self {
                Self::Directory(directory) => directory.save_large_file(upload, transfer).await,
                Self::S3(s3) => {
                    s3.monitor_task(upload, s3.save_large_file(upload, transfer))
                        .await
                }
            };
        }
        let content = transfer.read_part(upload.manifest.size);
        let content = upload.heartbeat.wait_for_sender(content).await?;
        upload.verify_hash(content.iter().fold(Sha256::new(), Sha256::chain_update))?;
        match self {
            Self::Directory(directory) => directory.save_small_file(upload, &content).await,
            Self::S3(s3) => {
                s3.monitor_task(upload, s3.save_small_file(upload, &content))
                    .await
            }
        }
    }
}

/// A vehicle's file, and its keys in the store.
struct Upload {
    vehicle: String,
    manifest: Manifest,
    heartbeat: Heartbeat,
    sender_check: SenderCheck,
}

/// What a key holds, compared with an upload.
#[derive(Clone, Copy, PartialEq)]
enum KeyContent {
    Absent,
    Same,
    Different,
    /// A file that cannot be compared, because it is archived or the gateway may not read it.
    Unreadable,
}

impl Upload {
    /// The same for every attempt, on every node, with this name and content.
    fn build_work_prefix(&self) -> String {
        let Manifest { name, sha256, .. } = &self.manifest;
        let id = Sha256::new_with_prefix(sha256)
            .chain_update(name)
            .finalize();
        format!("{WORK_PREFIX}/{}/{}", self.vehicle, hex::encode(id))
    }

    fn build_key(&self, name: &str) -> String {
        format!("{}/{name}", self.vehicle)
    }

    /// The file's own name, and the one that it gets if other content has that name.
    fn list_names(&self) -> [String; 2] {
        let Manifest { name, sha256, .. } = &self.manifest;
        let tag = hex::encode(&sha256[..NAME_TAG_LENGTH]);
        [name.clone(), insert_name_tag(name, &tag)]
    }

    /// The byte ranges of the parts from `offset` on.
    fn list_parts(&self, offset: u64) -> impl Iterator<Item = Range<u64>> + use<> {
        let size = self.manifest.size;
        (offset..size)
            .step_by(PART_LENGTH as usize)
            .map(move |start| start..size.min(start + PART_LENGTH))
    }

    async fn confirm_sender(&self) -> Result<(), SaveError> {
        self.sender_check
            .confirm_sender()
            .await
            .map_err(SaveError::Interrupted)
    }

    fn verify_hash(&self, hash: Sha256) -> Result<(), SaveError> {
        match self.compare_hash(hash) {
            KeyContent::Same => Ok(()),
            _ => Err(SaveError::Damaged(None)),
        }
    }

    fn compare_hash(&self, hash: Sha256) -> KeyContent {
        match hash.finalize() == self.manifest.sha256 {
            true => KeyContent::Same,
            false => KeyContent::Different,
        }
    }

    /// Returns the first of the file's names that holds it after `create_if_absent`. That function
    /// gets a key and reports what it then holds. It is atomic, so no saved file is ever replaced.
    async fn publish<F>(&self, create_if_absent: impl Fn(String) -> F) -> Result<String, SaveError>
    where
        F: Future<Output = Result<KeyContent, SaveError>>,
    {
        let [own_name, tagged_name] = self.list_names();
        let random_tag = hex::encode(rand::random::<[u8; NAME_TAG_LENGTH]>());
        let mut content = KeyContent::Absent;
        // A file that recurs can find both of its names unreadable.
        let random_name = insert_name_tag(&own_name, &random_tag);
        'names: for (index, name) in [own_name, tagged_name, random_name].into_iter().enumerate() {
            if index == 2 && content != KeyContent::Unreadable {
                break;
            }
            let mut backoff = Backoff::new(MAX_CONFLICT_DELAY);
            for _ in 0..MAX_CONFLICT_COUNT {
                self.heartbeat
                    .wait_for_sender(self.confirm_sender())
                    .await?;
                content = match create_if_absent(self.build_key(&name)).await {
                    Ok(content) => content,
                    // A check that fails within the S3 client is no failure of the store.
                    Err(error) => return self.confirm_sender().await.and(Err(error)),
                };
                match content {
                    KeyContent::Same => return Ok(name),
                    KeyContent::Different | KeyContent::Unreadable => continue 'names,
                    // S3 answered 409 because of a concurrent request, or a consumer took the file.
                    KeyContent::Absent => backoff.sleep().await,
                }
            }
            return Err(anyhow!(
                "the store refused {MAX_CONFLICT_COUNT} writes of the free name {name:?}"
            )
            .into());
        }
        Err(anyhow!(NameConflict(format!(
            "other files have the names {:?}",
            self.list_names()
        )))
        .into())
    }
}

/// The name, under the upload's work prefix, of the object that holds the bytes `part`.
fn format_part_name(part: &Range<u64>) -> String {
    format!("{:05}", part.start / PART_LENGTH)
}
