//! A flow as consecutive files, which the agent uploads to the gateways' store.
//!
//! Like `trenza send`, this client writes each file to the agent's control socket. It generates the
//! content at the flow's rate instead of reading a finished file.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use aws_lc_rs::digest::{Context, SHA256};
use futures_util::{StreamExt, TryStreamExt};
use tokio::io::AsyncWriteExt;
use trenza_cli::embedded::{UploadReply, open_upload, read_upload_reply};

use super::application::Application;
use crate::plan::{Flow, FlowId, PART_BYTES};
use crate::recording::EventKind;
use crate::time::{NEVER, SECOND, Time, measure};
use crate::workload::content::fill_content;

const CHUNK_BYTES: u64 = 64 << 10;
/// A longer file is split, because its hash must be computed before its first byte is sent.
const MAX_FILE_BYTES: u64 = 256 * PART_BYTES;
/// A file is hashed this long before its first byte is generated.
const HASH_LEAD_TIME: Time = 10 * SECOND;
/// Small files are sent side by side, up to this many bytes and files.
const CONCURRENT_BYTES: u64 = 4 * PART_BYTES;
const MAX_CONCURRENT_FILE_COUNT: u64 = 32;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The flow and the offset of the file with `name`.
pub fn parse_file_name(name: &str) -> Option<(FlowId, u64)> {
    let (flow, offset) = name.split_once('-')?;
    Some((flow.parse().ok()?, offset.parse().ok()?))
}

/// Uploads the files of `flow`. The last ends with the flow, so that the store gets every byte.
pub async fn upload_files(
    application: &Application,
    flow: Flow,
    state_directory: PathBuf,
) -> Result<()> {
    let flow_bytes = match flow.is_unlimited() {
        true => u64::MAX,
        false => flow.get_offset(flow.count_units_before(NEVER)),
    };
    let find_file = |start: u64| {
        let end = flow.find_stream_end(start).min(start + MAX_FILE_BYTES);
        (start < flow_bytes).then_some(start..end.min(flow_bytes))
    };
    let files = std::iter::successors(find_file(0), |previous| find_file(previous.end));
    // A flow with a schedule prepares its next file while it sends one.
    let min_count = if flow.is_unlimited() { 1 } else { 2 };
    let concurrent_count =
        (CONCURRENT_BYTES / flow.find_stream_end(0)).clamp(min_count, MAX_CONCURRENT_FILE_COUNT);
    let upload_file = |bytes| {
        File {
            application,
            flow: &flow,
            state_directory: &state_directory,
            bytes,
        }
        .upload()
    };
    let files = futures_util::stream::iter(files).map(Ok);
    files
        .try_for_each_concurrent(concurrent_count as usize, upload_file)
        .await
}

fn compute_hash(seed: u64, bytes: Range<u64>) -> Result<[u8; 32]> {
    let (mut hash, mut buffer) = (Context::new(&SHA256), vec![0; CHUNK_BYTES as usize]);
    for offset in bytes.clone().step_by(buffer.len()) {
        let chunk = &mut buffer[..CHUNK_BYTES.min(bytes.end - offset) as usize];
        fill_content(seed, offset, chunk);
        hash.update(chunk);
    }
    Ok(hash.finish().as_ref().try_into()?)
}

struct File<'a> {
    application: &'a Application,
    flow: &'a Flow,
    state_directory: &'a Path,
    /// Its bytes of the flow.
    bytes: Range<u64>,
}

impl File<'_> {
    /// Tries until the file has a receipt.
    async fn upload(self) -> Result<()> {
        let (application, flow, bytes) = (self.application, self.flow, self.bytes.clone());
        if !flow.is_unlimited() {
            let start = flow.get_generation_time(flow.find_unit(bytes.start));
            application
                .sleep_until(start.unwrap_or(NEVER).saturating_sub(HASH_LEAD_TIME))
                .await;
        }
        let (seed, mut written_bytes) = (flow.seed, bytes.start);
        let hash = tokio::task::spawn_blocking(move || compute_hash(seed, bytes)).await??;
        application.wait_for_data(flow, self.bytes.start, 0).await;
        while self.run_attempt(hash, &mut written_bytes).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        application.record_event(flow.id, 0, EventKind::Saved(self.bytes));
        Ok(())
    }

    async fn run_attempt(&self, hash: [u8; 32], written_bytes: &mut u64) -> Result<()> {
        let (application, flow) = (self.application, self.flow);
        let (name, size) = (
            format!("{}-{}", flow.id, self.bytes.start),
            measure(&self.bytes),
        );
        let mut socket = open_upload(self.state_directory, name, size, hash).await?;
        let (mut reader, mut writer) = socket.split();
        // The gateway's reports of saved parts count as reads.
        let mut saved_end = self.bytes.start;
        let mut read_progress = async || {
            let (saved_bytes, is_saved) = match read_upload_reply(&mut reader).await? {
                UploadReply::Acknowledged(byte_count) => {
                    let bytes = self.bytes.start..self.bytes.start + byte_count.min(size);
                    application.record_event(flow.id, 0, EventKind::UploadAcknowledged(bytes));
                    (0, false)
                }
                UploadReply::Progress(saved_bytes) => (saved_bytes.min(size), false),
                UploadReply::Saved => (size, true),
                UploadReply::Failed(reason) => bail!(reason),
            };
            let end = self.bytes.start + saved_bytes;
            if end > saved_end {
                let start = std::mem::replace(&mut saved_end, end);
                application.record_event(flow.id, 0, EventKind::Read(start..end));
            }
            Ok((!is_saved).then_some(end))
        };
        // The first reply for a file of several parts says where to resume.
        let first_offset = match size > PART_BYTES {
            true => read_progress().await?,
            false => Some(self.bytes.start),
        };
        let Some(mut offset) = first_offset else {
            return Ok(());
        };
        let write_content = async {
            while offset < self.bytes.end {
                let generated = application
                    .wait_for_data(flow, offset, *written_bytes)
                    .await;
                let end = generated.end.min(self.bytes.end).min(offset + CHUNK_BYTES);
                let mut chunk = vec![0; (end - offset) as usize];
                fill_content(flow.seed, offset, &mut chunk);
                writer.write_all(&chunk).await?;
                offset = end;
                application.record_write(flow, 0, offset, written_bytes);
                *written_bytes = offset.max(*written_bytes);
            }
            anyhow::Ok(())
        };
        let wait_for_receipt = async {
            while read_progress().await?.is_some() {}
            Ok(())
        };
        tokio::try_join!(write_content, wait_for_receipt).map(drop)
    }
}
