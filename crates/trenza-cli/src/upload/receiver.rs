//! The gateway's side of an upload stream.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::Semaphore;
use tracing::{debug, info, warn};

use super::name::validate_file;
use super::store::{Store, StoredUpload};
use super::{FailureKind, Manifest, PART_LENGTH, Reply, UploadCounters, compute_buffer_cost};
use crate::config::StoreLocation;
use crate::protocol::{Stream, write_message};
use crate::status::UploadStatus;

/// While parts are joined, progress is repeated this often so that the sender keeps waiting.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

/// An error that carries one of these is not the store's.
#[derive(Debug, thiserror::Error)]
enum Cause {
    #[error("the upload is rejected")]
    Rejected,
    #[error("the transfer was interrupted")]
    Interrupted,
}

pub struct UploadReceiver {
    store: Option<Store>,
    counters: UploadCounters,
}

impl UploadReceiver {
    /// Without a `location`, every upload is rejected.
    pub fn open(location: Option<&StoreLocation>, state_directory: &Path) -> Result<Self> {
        let store = location
            .map(|location| Store::open(location, state_directory))
            .transpose();
        Ok(Self {
            store: store.context("upload_store")?,
            counters: UploadCounters::default(),
        })
    }

    pub fn get_status(&self) -> UploadStatus {
        self.counters.take_snapshot()
    }

    /// Receives the file on `stream` and answers with a receipt or a failure.
    pub async fn receive(
        &self,
        vehicle: &str,
        budget: &Semaphore,
        manifest: Manifest,
        mut stream: Stream,
    ) {
        self.counters.record_start();
        let result = self.save(vehicle, budget, &manifest, &mut stream).await;
        let (file, size) = (&manifest.name, manifest.size);
        let reply = match result {
            Ok(name) => {
                info!(vehicle, file, saved_name = name, size, "upload saved");
                Reply::Saved { name }
            }
            Err(error) => {
                let description = format!("{error:#}");
                let kind = match error.downcast_ref() {
                    Some(Cause::Interrupted) => FailureKind::Interrupted,
                    Some(Cause::Rejected) => FailureKind::Rejected,
                    None => FailureKind::NotStored,
                };
                if kind == FailureKind::Interrupted {
                    debug!(vehicle, file, error = description, "upload interrupted");
                } else {
                    warn!(vehicle, file, error = description, "upload failed");
                }
                kind.with_reason(error.root_cause())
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
    ) -> Result<String> {
        let store = self.find_store(manifest).context(Cause::Rejected)?;
        // Waiting here would leave unread data that blocks the connection's other uploads.
        let _budget = (budget
            .try_acquire_many(compute_buffer_cost(manifest.size))
            .ok())
        .context("the vehicle has too many uploads in progress")
        .context(Cause::Interrupted)?;
        let upload = store.select_upload(vehicle, manifest)?;
        if manifest.has_several_parts() {
            receive_parts(&upload, manifest.size, stream).await
        } else {
            let content = read_part(&mut stream.receive, manifest.size).await?;
            upload.save_whole(content).await
        }
    }

    fn find_store(&self, manifest: &Manifest) -> Result<&Store> {
        validate_file(&manifest.name, manifest.size)?;
        (self.store.as_ref()).context("the gateway has no upload_store")
    }
}

async fn receive_parts(
    upload: &StoredUpload<'_>,
    size: u64,
    stream: &mut Stream,
) -> Result<String> {
    if let Some(name) = upload.find_saved().await? {
        return Ok(name);
    }
    let mut saved_bytes = upload.count_saved_bytes().await?;
    report_progress(&mut stream.send, saved_bytes).await?;
    while saved_bytes < size {
        let length = PART_LENGTH.min(size - saved_bytes);
        let part = read_part(&mut stream.receive, length).await?;
        upload.save_part(saved_bytes / PART_LENGTH, part).await?;
        saved_bytes += length;
        report_progress(&mut stream.send, saved_bytes).await?;
    }
    let mut assembly = pin!(upload.assemble());
    loop {
        match tokio::time::timeout(HEARTBEAT_INTERVAL, &mut assembly).await {
            Ok(result) => return result,
            // The assembly is worth finishing even if the sender has gone.
            Err(_) => drop(report_progress(&mut stream.send, size).await),
        }
    }
}

async fn read_part(reader: &mut (impl AsyncRead + Unpin), length: u64) -> Result<Bytes> {
    let mut part = vec![0; length as usize];
    (reader.read_exact(&mut part).await).context(Cause::Interrupted)?;
    Ok(part.into())
}

async fn report_progress(writer: &mut (impl AsyncWrite + Unpin), saved_bytes: u64) -> Result<()> {
    (write_message(writer, &Reply::Progress { saved_bytes }).await).context(Cause::Interrupted)
}
