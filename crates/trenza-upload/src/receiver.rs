//! The gateway's side of an upload stream.

use std::collections::hash_map::{Entry, HashMap};
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::future::OptionFuture;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tracing::{debug, info, warn};
use trenza_wire::protocol::{Stream, write_message};
use trenza_wire::status::{NodeStatus, UploadStatus};

use super::admission::UploadAdmission;
use super::name::validate_file;
use super::sender_check::{SenderCheck, confirm_vehicle, wait_for_other_sender};
use super::store::{Store, StoreClaims, StoreLocation, record_state_origin};
use super::transfer::{Progress, Transfer};
use super::{Manifest, Reply, UploadCounters, compute_buffer_cost};
use crate::error::SaveError;

/// While the store completes a file, progress is repeated this often so that the sender keeps waiting.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// Uploads to S3 whose receive windows may grow. The others keep the initial one.
const GROWING_WINDOW_COUNT: usize = 4;
/// An upload without progress for this long releases its slot, since its vehicle may be off.
const WINDOW_SLOT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct UploadReceiver {
    /// The error says why the configured store cannot work in this process.
    store: Option<Result<Store, String>>,
    counters: UploadCounters,
    admission: UploadAdmission,
    window_slots: Semaphore,
    /// The files that are being received, with the IDs of their connections. Each further attempt notifies.
    active_files: Mutex<HashMap<(u64, Manifest), Arc<Notify>>>,
}

impl UploadReceiver {
    /// Never fails, because feeds need no store. Without a usable `location`, every upload fails.
    pub fn open(
        location: Option<&StoreLocation>,
        state_directory: &Path,
        claims: &Arc<StoreClaims>,
        max_buffered_bytes: u64,
    ) -> Self {
        let has_directory = matches!(location, Some(StoreLocation::Directory(_)));
        record_state_origin(state_directory, has_directory);
        let store = location.map(|location| {
            Store::open(location, state_directory, claims)
                .map_err(|error| format!("upload_store is unusable: {error:#}"))
                .inspect_err(|error| warn!(error, "this process refuses all uploads"))
        });
        Self {
            store,
            counters: UploadCounters::default(),
            admission: UploadAdmission::new(max_buffered_bytes),
            window_slots: Semaphore::new(GROWING_WINDOW_COUNT),
            active_files: Mutex::default(),
        }
    }

    /// `nodes` includes this one.
    pub fn get_status(&self, nodes: &[NodeStatus]) -> UploadStatus {
        let answered_count = nodes.iter().filter(|node| node.answering).count();
        let has_directory = matches!(&self.store, Some(Ok(store)) if store.is_directory());
        let store_error = self.store.as_ref().and_then(|store| match store {
            Ok(store) => store.get_error(),
            Err(error) => Some(error.clone()),
        });
        UploadStatus {
            waiting_count: self.admission.count_waiting_uploads(),
            store_error,
            store_unverified: has_directory && nodes.len() > 1 && answered_count == 1,
            ..self.counters.take_snapshot()
        }
    }

    /// Receives the file on `stream` and answers with a receipt or a failure. It never blocks, and
    /// belongs on the worker that owns the stream.
    pub async fn receive(
        &self,
        vehicle: &str,
        budget: &Semaphore,
        manifest: Manifest,
        mut stream: Stream,
    ) {
        self.counters.record_start();
        // Two senders of one file would take its unfinished upload from each other in turn. An
        // attempt on an earlier connection has no sender any more, so it is taken over.
        let key = (stream.receive.connection().id(), manifest.clone());
        let other_attempts = match self.active_files.lock().unwrap().entry(key.clone()) {
            Entry::Vacant(entry) => Some(Arc::clone(entry.insert(Arc::default()))),
            Entry::Occupied(entry) => {
                entry.get().notify_waiters();
                None
            }
        };
        let result = if let Some(other_attempts) = other_attempts {
            let result = self
                .save(vehicle, budget, &manifest, &mut stream, &other_attempts)
                .await;
            self.active_files.lock().unwrap().remove(&key);
            result
        } else {
            Err(SaveError::Interrupted(anyhow!(
                "another upload of this file is in progress"
            )))
        };
        let (file, size) = (&manifest.name, manifest.size);
        let reply = match result {
            Ok(name) => {
                info!(vehicle, file, saved_name = name, size, "upload saved");
                Reply::Saved { name }
            }
            Err(error) => {
                let is_interrupted = matches!(error, SaveError::Interrupted(_));
                let (reply, error) = error.into_reply();
                match is_interrupted {
                    true => debug!(vehicle, file, error, "upload interrupted"),
                    false => warn!(vehicle, file, error, "upload failed"),
                }
                reply
            }
        };
        self.counters.record_end(size, &reply);
        // If the reply is lost, the sender tries again and finds the file saved.
        if write_message(&mut stream.send, &reply).await.is_ok() {
            let _ = stream.send.finish();
        }
    }

    async fn save(
        &self,
        vehicle: &str,
        budget: &Semaphore,
        manifest: &Manifest,
        stream: &mut Stream,
        other_attempts: &Notify,
    ) -> Result<String, SaveError> {
        validate_file(&manifest.name, manifest.size).map_err(SaveError::Rejected)?;
        // This is no rejection of the file: the agent then tries another gateway.
        let store = (self.store.as_ref()).context("the gateway has no upload_store")?;
        let store = store.as_ref().map_err(|error| anyhow!("{error}"))?;
        // Waiting here would leave unread data that blocks the connection's other uploads.
        let _budget = (budget
            .try_acquire_many(compute_buffer_cost(manifest.size))
            .ok())
        .context("the vehicle has too many uploads in progress")
        .map_err(SaveError::Interrupted)?;
        // An attempt that waited during a pause takes no slot until its vehicle has answered.
        let pause_guard = stream.receive.connection().create_pause_guard();
        let connection_id = stream.receive.connection().id();
        let admission = (manifest.has_several_parts())
            .then(|| self.admission.admit_upload(connection_id, manifest.size));
        let permit = tokio::select! {
            biased;
            permit = OptionFuture::from(admission) => permit,
            error = stream.receive.failed() => return Err(SaveError::Interrupted(error.into())),
        };
        confirm_vehicle(&pause_guard)
            .await
            .map_err(SaveError::Interrupted)?;
        let needs_slot = manifest.has_several_parts() && store.reads_in_bursts();
        let window_slot = needs_slot.then(|| self.window_slots.try_acquire());
        if matches!(window_slot, Some(Err(_))) {
            stream.receive.disable_window_growth();
        }
        let (transfer, content_sender, progress) = Transfer::new();
        if store.reads_in_bursts() {
            content_sender.disable_chunk_extension();
        }
        stream.receive.set_sink(&content_sender);
        let (sender_check, check_requests) = SenderCheck::new();
        let mut attempt = pin!(store.spawn_attempt(vehicle, manifest, transfer, sender_check)?);
        let mut first_progress = progress.clone();
        let watch_stream = async {
            let send_content = async {
                let mut offset = 0;
                if manifest.has_several_parts() {
                    offset = first_progress.wait_for_report().await?;
                }
                (content_sender.send_content(&mut stream.receive, manifest.size - offset)).await
            };
            let _ = send_content.await;
            stream.receive.failed().await
        };
        let slot_progress = progress.clone();
        let slot_loss = async {
            let slot = window_slot?.ok()?;
            wait_for_slot_loss(&self.window_slots, slot, slot_progress, WINDOW_SLOT_TIMEOUT)
                .await
                .ok()
        };
        let watch_sender = async {
            let mut check_requests = check_requests;
            // The store notices missing content, and its checks fail, once these futures are dropped.
            tokio::select! {
                biased;
                // A reset that precedes the vehicle's answer has to be seen first.
                _ = watch_stream => {}
                _ = check_requests.answer_requests(|| confirm_vehicle(&pause_guard)) => return,
                // A window cannot shrink, so the sender must continue on a new stream.
                Some(()) = slot_loss => return,
            }
            // A rerun of the sender would otherwise repeat the whole completion, and time out again.
            if manifest.has_several_parts() {
                let confirm = || wait_for_other_sender(&pause_guard, other_attempts);
                let _ = check_requests.answer_requests(confirm).await;
            }
        };
        // An attempt that blocks in the store keeps `progress` open after its timeout.
        let attempt_end = CancellationToken::new();
        let run_attempt = async {
            let _guard = attempt_end.drop_guard_ref();
            tokio::select! {
                biased;
                result = &mut attempt => result,
                () = watch_sender => attempt.await,
            }
        };
        // The completion of a large file takes the store's own slots, so the next file may begin.
        let mut permit_progress = progress.clone();
        let hold_permit = attempt_end.run_until_cancelled(async move {
            let _permit = permit;
            while (permit_progress.wait_for_report().await)
                .is_ok_and(|saved_bytes| saved_bytes < manifest.size)
            {}
        });
        tokio::join!(
            run_attempt,
            hold_permit,
            report_progress(&mut stream.send, progress, manifest.size, &attempt_end)
        )
        .0
    }
}

/// Holds one of `slots` only while the upload progresses. Returns if it resumes and none is free, and
/// fails once the attempt has ended.
async fn wait_for_slot_loss<'a>(
    slots: &'a Semaphore,
    mut slot: SemaphorePermit<'a>,
    mut progress: Progress,
    idle_timeout: Duration,
) -> Result<()> {
    loop {
        while let Ok(report) = timeout(idle_timeout, progress.wait_for_report()).await {
            report?;
        }
        drop(slot);
        progress.wait_for_report().await?;
        match slots.try_acquire() {
            Ok(new_slot) => slot = new_slot,
            Err(_) => return Ok(()),
        }
    }
}

/// Writes each change of `progress`, until the attempt ends or the stream fails.
async fn report_progress(
    writer: &mut (impl AsyncWrite + Unpin),
    mut progress: Progress,
    size: u64,
    attempt_end: &CancellationToken,
) -> Result<()> {
    let (mut saved_bytes, mut is_complete) = (0, false);
    loop {
        tokio::select! {
            biased;
            result = progress.wait_for_report() => saved_bytes = result?,
            () = attempt_end.cancelled() => return Ok(()),
            () = tokio::time::sleep(HEARTBEAT_INTERVAL), if is_complete => {}
        }
        let reply = Reply::Progress {
            saved_bytes,
            acknowledged_bytes: None,
        };
        write_message(writer, &reply).await?;
        is_complete = saved_bytes == size;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_idle_upload_releases_its_window_slot_and_needs_one_to_resume() {
        let (slots, (transfer, _sender, progress)) = (Semaphore::new(1), Transfer::new());
        let idle_timeout = Duration::from_secs(1);
        let mut loss = pin!(wait_for_slot_loss(
            &slots,
            slots.try_acquire().unwrap(),
            progress,
            idle_timeout
        ));
        for saved_bytes in [1, 2] {
            transfer.report_progress(saved_bytes);
            assert!(loss.as_mut().now_or_never().is_none());
            assert_eq!(slots.available_permits(), 0);
            timeout(idle_timeout, &mut loss).await.unwrap_err();
            assert_eq!(slots.available_permits(), 1);
        }
        let _other_slot = slots.try_acquire().unwrap();
        transfer.report_progress(3);
        timeout(idle_timeout, loss).await.unwrap().unwrap();
    }
}
