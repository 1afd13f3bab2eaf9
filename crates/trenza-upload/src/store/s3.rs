//! A store on S3. Each part is an object, because S3 cannot append and its multipart uploads need
//! segments of 5 MiB. A conditional request then creates the file in place.

mod connector;

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use md5::Md5;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    Error, MultipartId, ObjectStore, ObjectStoreExt, PutMode, PutPayload, PutResult, RetryConfig,
};
use sha2::{Digest, Sha256};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, mpsc, watch};
use tracing::warn;

use self::connector::{ConditionalConnector, EncryptedWrite, LinkConnector};
use super::health::Health;
use super::{KeyContent, Upload, WORK_PREFIX, create_small_file_slots, format_part_name};
use crate::error::SaveError;
use crate::transfer::Transfer;
use crate::{MAX_FILE_SIZE, PART_LENGTH};

/// Parts that one upload writes at once.
const UPLOAD_PART_COUNT: usize = 32;
/// Parts that a node writes or compares at once, beyond one for each upload.
const EXTRA_PART_COUNT: usize = 64;
/// A segment is one UploadPart request. S3 requires at least 5 MiB, and at most 10,000 of them.
const PARTS_PER_SEGMENT: usize = 8;
const SEGMENT_LENGTH: u64 = PARTS_PER_SEGMENT as u64 * PART_LENGTH;
const _: () = assert!(MAX_FILE_SIZE <= 10_000 * SEGMENT_LENGTH);
/// Segments that one upload, and one node, hold in memory at once.
const UPLOAD_SEGMENT_COUNT: usize = 8;
const NODE_SEGMENT_COUNT: usize = 16;
/// Parts of a saved file that one comparison reads at once.
const COMPARISON_PART_COUNT: usize = 8;
/// After this time without a response, a node tests whether S3 answers.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The delay between two measurements of the store's availability, and the timeout of each.
const HEALTH_INTERVAL: Duration = Duration::from_secs(10);
/// Beyond this count, a node aborts the oldest abandoned assembly.
const MAX_ABANDONED_ASSEMBLY_COUNT: usize = 64;

/// A multipart upload to `path` that has all verified parts under `prefix`.
struct Assembly {
    prefix: Path,
    path: Path,
    id: MultipartId,
    segment_ids: Vec<PartId>,
}

pub struct S3Store {
    pub objects: PrefixStore<AmazonS3>,
    /// For CompleteMultipartUpload only, which object_store itself sends without a condition.
    conditional_objects: PrefixStore<AmazonS3>,
    /// Repeats a request only once, so that a probe soon has the reason of a failure.
    probe_objects: PrefixStore<AmazonS3>,
    extra_part_slots: Semaphore,
    segment_slots: Semaphore,
    small_file_slots: Semaphore,
    link: LinkConnector,
    probe_lock: Mutex<()>,
    /// Oldest first. A sender that has timed out during an assembly would time out in each repetition.
    abandoned_assemblies: std::sync::Mutex<VecDeque<Assembly>>,
}

impl S3Store {
    /// Reads the `AWS_*` environment variables, and does not contact the server.
    pub fn open(bucket: &str, prefix: &Path) -> Result<Self> {
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
        // Sharing one provider keeps both connectors out of the requests for credentials.
        let default_client = builder.clone().build().context(
            "cannot create the S3 client from the AWS_* variables and the system's CA certificates",
        )?;
        let credentials = Arc::clone(default_client.credentials());
        let (builder, link) = (
            builder.with_credentials(credentials),
            LinkConnector::default(),
        );
        let client = builder.clone().with_http_connector(link.clone()).build()?;
        let retry_config = RetryConfig {
            max_retries: 1,
            ..RetryConfig::default()
        };
        let probe_client = builder.clone().with_retry(retry_config).build()?;
        let conditional_client = builder.with_http_connector(ConditionalConnector).build()?;
        Ok(Self {
            objects: PrefixStore::new(client, prefix.clone()),
            conditional_objects: PrefixStore::new(conditional_client, prefix.clone()),
            probe_objects: PrefixStore::new(probe_client, prefix.clone()),
            extra_part_slots: Semaphore::new(EXTRA_PART_COUNT),
            segment_slots: Semaphore::new(NODE_SEGMENT_COUNT),
            small_file_slots: create_small_file_slots(),
            link,
            probe_lock: Mutex::default(),
            abandoned_assemblies: Default::default(),
        })
    }

    /// Lists an unused prefix, as each large upload lists its own. It writes only after an upload has failed.
    pub async fn run_health_probes(&self, health: &Health) {
        // No vehicle's name begins with a dot.
        let path = Path::from(format!("{WORK_PREFIX}/.probe"));
        loop {
            // Without a slot, the uploads that hold them show the state.
            if let Ok(_slot) = self.small_file_slots.try_acquire() {
                let listing = self.probe_objects.list_with_delimiter(Some(&path));
                let error = match tokio::time::timeout(HEALTH_INTERVAL, listing).await {
                    Ok(result) => result.err().map(|error| format!("{:#}", anyhow!(error))),
                    Err(_) if self.link.has_response_within(HEALTH_INTERVAL) => None,
                    Err(_) => Some(format!("S3 has not answered for {HEALTH_INTERVAL:?}")),
                };
                health.record_probe(
                    error.map(|error| format!("upload_store is unavailable: {error}")),
                );
                if health.needs_write_probe() {
                    let write = self.probe_objects.put(&path, PutPayload::new());
                    let result = tokio::time::timeout(HEALTH_INTERVAL, write).await;
                    health.record_write_probe(matches!(result, Ok(Ok(_))));
                }
            }
            tokio::time::sleep(HEALTH_INTERVAL).await;
        }
    }

    /// Awaits `task`, which counts as progressing while S3 answers any request of this node. Its own
    /// requests may be slow, and have their timeouts.
    pub async fn monitor_task<T>(&self, upload: &Upload, task: impl Future<Output = T>) -> T {
        let wait_for_response = || async {
            let _guard = self.probe_lock.lock().await;
            while !self.link.has_response_within(PROBE_INTERVAL) {
                let path = Path::from(upload.build_work_prefix());
                let probe = tokio::time::timeout(PROBE_INTERVAL * 2, self.objects.head(&path));
                let _ = tokio::join!(probe, tokio::time::sleep(Duration::from_secs(1)));
            }
        };
        upload
            .heartbeat
            .run_with_probe(task, wait_for_response)
            .await
    }

    /// With `own_slot`, an upload never waits for the slots that others hold.
    async fn acquire_part_slot<'a>(
        &'a self,
        own_slot: &'a Semaphore,
    ) -> Result<SemaphorePermit<'a>> {
        Ok(tokio::select! {
            biased;
            slot = own_slot.acquire() => slot?,
            slot = self.extra_part_slots.acquire() => slot?,
        })
    }

    /// Saves verified `content`, and returns the file's name in the store.
    pub async fn save_small_file(
        &self,
        upload: &Upload,
        content: &PutPayload,
    ) -> Result<String, SaveError> {
        let create = |key| async move {
            let _slot = self.small_file_slots.acquire().await?;
            let path = Path::parse(key)?;
            let write = || {
                self.objects
                    .put_opts(&path, content.clone(), PutMode::Create.into())
            };
            let result = write().await;
            // This proves the write without a read, which a consumer's removal could precede.
            if (result.as_ref()).is_ok_and(|put| is_confirmed_write(put, content)) {
                return Ok(KeyContent::Same);
            }
            let is_new = is_created(result)?;
            // Any page with an ETag passes for a successful write, such as a proxy's maintenance page.
            match (is_new, self.compare_object(&path, upload).await?) {
                (false, content) => Ok(content),
                (true, KeyContent::Same) => Ok(KeyContent::Same),
                // A 403 for HEAD may hide an absent key, whereas a refused second write proves the first.
                (true, KeyContent::Unreadable)
                    if self.objects.head(&path).await.is_ok() || !is_created(write().await)? =>
                {
                    Ok(KeyContent::Same)
                }
                (true, _) => {
                    Err(anyhow!("S3 has accepted {path}, but does not return its content").into())
                }
            }
        };
        upload.publish(create).await
    }

    /// Resumes or starts the upload, and returns the file's name in the store.
    pub async fn save_large_file(
        &self,
        upload: &Upload,
        mut transfer: Transfer,
    ) -> Result<String, SaveError> {
        let prefix = Path::parse(upload.build_work_prefix())?;
        let (saved_name, offset) = tokio::try_join!(
            self.find_saved_name(upload),
            self.count_stored_bytes(upload, &prefix)
        )?;
        let result = match saved_name {
            Some(name) => Ok(name),
            None => {
                self.write_parts(upload, &prefix, offset, &mut transfer)
                    .await?;
                upload
                    .publish(|key| self.join_parts(upload, &prefix, key))
                    .await
            }
        };
        // A part that stays behind only takes space until it expires.
        if matches!(result, Ok(_) | Err(SaveError::Damaged(_)))
            && let Err(error) = self.delete_prefix(&prefix).await
        {
            warn!(%error, "cannot delete the parts of an upload");
        }
        result
    }

    /// Returns the file's name in the store if an earlier attempt has saved it.
    async fn find_saved_name(&self, upload: &Upload) -> Result<Option<String>> {
        for name in upload.list_names() {
            let path = Path::parse(upload.build_key(&name))?;
            if self.compare_object(&path, upload).await? == KeyContent::Same {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The length of the leading parts that are stored under `prefix`.
    async fn count_stored_bytes(&self, upload: &Upload, prefix: &Path) -> Result<u64> {
        let listing = self.objects.list(Some(prefix));
        let sizes: HashMap<Path, u64> = listing
            .map_ok(|part| (part.location, part.size))
            .try_collect()
            .await?;
        let is_stored = |part: &Range<u64>| {
            sizes.get(&build_part_path(prefix, part)) == Some(&(part.end - part.start))
        };
        Ok(upload
            .list_parts(0)
            .take_while(is_stored)
            .last()
            .map_or(0, |part| part.end))
    }

    /// Stores the content from `offset` on, and reads the next part while earlier ones are written.
    async fn write_parts(
        &self,
        upload: &Upload,
        prefix: &Path,
        offset: u64,
        transfer: &mut Transfer,
    ) -> Result<(), SaveError> {
        let report_progress = transfer.create_progress_reporter();
        report_progress(offset);
        let own_slot = Semaphore::new(1);
        let (write_sender, mut write_receiver) = mpsc::channel(1);
        let read_parts = async {
            let write_sender = write_sender;
            for part in upload.list_parts(offset) {
                // Without a slot, half a part and the transfer's two chunks make 1 MiB.
                let length = part.end - part.start;
                let head = transfer.read_part(length.min(PART_LENGTH / 2)).await?;
                let slot = self.acquire_part_slot(&own_slot).await?;
                let tail = transfer
                    .read_part(length - head.content_length() as u64)
                    .await?;
                let content = head.into_iter().chain(tail).collect();
                let write = async move {
                    let _slot = slot;
                    self.objects
                        .put(&build_part_path(prefix, &part), content)
                        .await?;
                    anyhow::Ok(part.end)
                };
                let _ = write_sender.send(write.boxed()).await;
            }
            Ok::<_, SaveError>(())
        };
        let run_writes = async {
            let mut writes = stream::poll_fn(|context| write_receiver.poll_recv(context))
                .buffered(UPLOAD_PART_COUNT)
                .boxed();
            while let Some(saved_bytes) = writes.try_next().await? {
                report_progress(saved_bytes);
            }
            Ok::<_, SaveError>(())
        };
        // The parts that have arrived are stored even if the transfer is interrupted.
        tokio::try_join!(read_parts.map(Ok), run_writes)?.0
    }

    /// Verifies the parts under `prefix` and copies them to `key`, unless an object is there.
    async fn join_parts(
        &self,
        upload: &Upload,
        prefix: &Path,
        key: String,
    ) -> Result<KeyContent, SaveError> {
        let path = Path::parse(key)?;
        // The conditional request alone would find a taken name only after the copy. It has to decide
        // after a 403, which S3 also gives for an absent key unless the policy allows every listing.
        match self.objects.head(&path).await {
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => {}
            result => return Ok(self.compare_content(&path, result?.size, upload).await?),
        }
        let (assembly, is_reused) = match self.take_abandoned_assembly(prefix, &path) {
            Some(assembly) => (assembly, true),
            None => (self.create_assembly(upload, prefix, &path).await?, false),
        };
        let completion = (self.conditional_objects).complete_multipart(
            &path,
            &assembly.id,
            assembly.segment_ids.clone(),
        );
        let result = is_created(completion.await);
        if let Ok(true) = result {
            return Ok(KeyContent::Same);
        }
        // The client checks the sender before each completion request, and a failed check stays so.
        if result.is_err()
            && let Err(error) = upload.confirm_sender().await
        {
            self.keep_abandoned_assembly(assembly).await;
            return Err(error);
        }
        self.abort_assembly(&path, &assembly.id).await;
        match result {
            Ok(_) => Ok(self.compare_object(&path, upload).await?),
            // A reused assembly may have expired, so the caller tries again.
            Err(_) if is_reused => Ok(KeyContent::Absent),
            Err(error) => Err(error.into()),
        }
    }

    async fn create_assembly(
        &self,
        upload: &Upload,
        prefix: &Path,
        path: &Path,
    ) -> Result<Assembly, SaveError> {
        let id = self.objects.create_multipart(path).await?;
        let segment_ids = self.copy_segments(upload, prefix, path, &id).await;
        if segment_ids.is_err() {
            self.abort_assembly(path, &id).await;
        }
        Ok(Assembly {
            prefix: prefix.clone(),
            path: path.clone(),
            id,
            segment_ids: segment_ids?,
        })
    }

    async fn keep_abandoned_assembly(&self, assembly: Assembly) {
        let oldest_assembly = {
            let mut assemblies = self.abandoned_assemblies.lock().unwrap();
            assemblies.push_back(assembly);
            let is_full = assemblies.len() > MAX_ABANDONED_ASSEMBLY_COUNT;
            is_full.then(|| assemblies.pop_front()).flatten()
        };
        if let Some(Assembly { path, id, .. }) = oldest_assembly {
            self.abort_assembly(&path, &id).await;
        }
    }

    fn take_abandoned_assembly(&self, prefix: &Path, path: &Path) -> Option<Assembly> {
        let mut assemblies = self.abandoned_assemblies.lock().unwrap();
        let index = (assemblies.iter())
            .position(|assembly| (&assembly.prefix, &assembly.path) == (prefix, path))?;
        assemblies.remove(index)
    }

    async fn abort_assembly(&self, path: &Path, id: &MultipartId) {
        // The lifecycle rule removes what this leaves.
        let _ = self.objects.abort_multipart(path, id).await;
    }

    /// Copies the parts to the multipart upload `id`, several segments at a time.
    async fn copy_segments(
        &self,
        upload: &Upload,
        prefix: &Path,
        path: &Path,
        id: &MultipartId,
    ) -> Result<Vec<PartId>, SaveError> {
        // The number of segments that have been hashed, and their hash.
        let hash_state = &watch::Sender::new((0, Sha256::new()));
        let copy_segment = |index: usize, slot| async move {
            let _slot = slot;
            let parts = upload
                .list_parts(index as u64 * SEGMENT_LENGTH)
                .take(PARTS_PER_SEGMENT);
            let read_part = |part| async move {
                self.objects
                    .get(&build_part_path(prefix, &part))
                    .await?
                    .bytes()
                    .await
            };
            let parts = try_join_all(parts.map(read_part)).await?;
            hash_state
                .subscribe()
                .wait_for(|(count, _)| *count == index)
                .await?;
            hash_state.send_modify(|(count, hash)| {
                parts.iter().for_each(|part| hash.update(part));
                *count += 1;
            });
            anyhow::Ok(
                self.objects
                    .put_part(path, id, index, parts.into_iter().collect())
                    .await?,
            )
        };
        // Slots are taken in order, because a segment holds its own until the earlier ones are hashed.
        let segment_count = upload.manifest.size.div_ceil(SEGMENT_LENGTH) as usize;
        let copies = stream::iter(0..segment_count)
            .then(|index| {
                self.segment_slots
                    .acquire()
                    .map(move |slot| copy_segment(index, slot))
            })
            .buffered(UPLOAD_SEGMENT_COUNT)
            .boxed();
        let segment_ids = copies.try_collect().await?;
        upload.verify_hash(hash_state.borrow().1.clone())?;
        Ok(segment_ids)
    }

    async fn compare_object(&self, path: &Path, upload: &Upload) -> Result<KeyContent> {
        match self.objects.head(path).await {
            Err(Error::NotFound { .. }) => Ok(KeyContent::Absent),
            Err(Error::PermissionDenied { .. }) => Ok(KeyContent::Unreadable),
            result => self.compare_content(path, result?.size, upload).await,
        }
    }

    /// Compares the object at `path`, which has `size` bytes.
    async fn compare_content(&self, path: &Path, size: u64, upload: &Upload) -> Result<KeyContent> {
        if size != upload.manifest.size {
            return Ok(KeyContent::Different);
        }
        // One request for a whole large object would exceed the S3 client's timeout.
        let own_slot = &Semaphore::new(1);
        let read_part =
            |part, slot| async move { (self.objects.get_range(path, part).await, slot) };
        let reads = stream::iter(upload.list_parts(0)).then(|part| {
            self.acquire_part_slot(own_slot)
                .map(move |slot| read_part(part, slot))
        });
        let (mut parts, mut hash) = (reads.buffered(COMPARISON_PART_COUNT).boxed(), Sha256::new());
        while let Some((part, _slot)) = parts.next().await {
            match part {
                // S3 also answers so for an archive storage class, such as Glacier.
                Err(Error::PermissionDenied { .. }) => return Ok(KeyContent::Unreadable),
                part => hash.update(part?),
            }
        }
        Ok(upload.compare_hash(hash))
    }

    async fn delete_prefix(&self, prefix: &Path) -> Result<()> {
        let paths = self.objects.list(Some(prefix)).map_ok(|part| part.location);
        let mut deletions = self.objects.delete_stream(paths.boxed());
        while let Some(result) = deletions.next().await {
            match result {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// SeaweedFS reads a backslash as '/' and then resolves "..", so the key could be any vehicle's.
pub fn validate_name(name: &str) -> Result<()> {
    ensure!(
        !name.contains('\\'),
        "file name {name:?} must not contain a backslash, because upload_store is on S3"
    );
    Ok(())
}

fn build_part_path(prefix: &Path, part: &Range<u64>) -> Path {
    prefix.clone().join(format_part_name(part))
}

/// Maps the result of a conditional write to whether it created the object.
fn is_created<T>(result: object_store::Result<T>) -> Result<bool> {
    match result {
        Ok(_) => Ok(true),
        Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// The ETag of a PutObject is the MD5 of `content`, except with SSE-KMS, SSE-C or a directory bucket.
fn is_confirmed_write(put: &PutResult, content: &PutPayload) -> bool {
    put.extensions.get::<EncryptedWrite>().is_some()
        || (put.e_tag.as_ref()).is_some_and(|etag| is_md5_of(etag, content))
}

fn is_md5_of(etag: &str, content: &PutPayload) -> bool {
    let hash = content
        .iter()
        .fold(Md5::new(), Md5::chain_update)
        .finalize();
    etag.trim_matches('"')
        .eq_ignore_ascii_case(&hex::encode(hash))
}
