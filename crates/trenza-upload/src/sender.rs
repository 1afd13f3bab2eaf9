//! Uploads one file through the agent, resuming until there is a receipt.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use trenza_wire::backoff::Backoff;
use trenza_wire::control_socket::{ControlRequest, send_request};
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, read_message};

use super::source::SourceFile;
use super::{FailureKind, Manifest, Reply};
use crate::error::UploadError;

const MAX_RESUME_DELAY: Duration = Duration::from_secs(2);
/// Long, because each attempt against a full store wastes a part's worth of metered data.
const MAX_STORE_RETRY_DELAY: Duration = Duration::from_secs(300);
/// How often a waiting upload checks that its file is unchanged.
const CHANGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// What happens during an upload.
pub enum UploadEvent<'a> {
    /// Another step of the file is hashed.
    Hashing,
    /// This many leading bytes have reached a gateway, which may still lose them.
    Acknowledged(u64),
    /// This many leading bytes are stored.
    Saved(u64),
    /// An attempt failed for this reason, and another follows.
    Retrying(&'a str),
    /// The attempt has ended because other uploads have filled the store.
    WaitingForSpace,
    /// The store has failed, for this many times in all.
    StoreFailed(u32),
}

/// The gateway has saved the content with the hash `sha256` as `name`.
pub struct Receipt {
    pub name: String,
    pub sha256: [u8; 32],
}

/// Begins one attempt with the agent of this process, and returns the sender's end of it.
pub type LocalRelay = Box<dyn Fn(Manifest) -> Result<UnixStream> + Send + Sync>;

pub enum AgentAddress<'a> {
    /// The directory of the agent's control socket.
    StateDirectory(&'a Path),
    /// Needs no entry in the state directory, for which a full disk may have no space.
    Local(&'a LocalRelay),
}

impl AgentAddress<'_> {
    async fn begin_attempt(&self, manifest: Manifest) -> Result<UnixStream> {
        match self {
            Self::StateDirectory(path) => {
                send_request(path, &ControlRequest::Upload(manifest)).await
            }
            Self::Local(relay) => relay(manifest),
        }
    }
}

pub struct Sender<'a> {
    pub agent: AgentAddress<'a>,
    /// Attempts that may end with [`FailureKind::NotStored`] before the upload fails.
    pub max_store_failure_count: u32,
    /// Those of an earlier upload of the file, whose backoff this one continues.
    pub initial_store_failure_count: u32,
}

impl Sender<'_> {
    /// The caller must verify that the receipt covers the content that `source` has by then.
    pub async fn upload(
        &self,
        source: &SourceFile,
        on_event: impl Fn(UploadEvent<'_>),
    ) -> Result<Receipt, UploadError> {
        let on_hashing = || on_event(UploadEvent::Hashing);
        let manifest = source.build_manifest(on_hashing).await?;
        let sha256 = manifest.sha256;
        let mut resume_backoff = Backoff::new(MAX_RESUME_DELAY);
        let mut store_backoff = Backoff::new(MAX_STORE_RETRY_DELAY);
        let mut store_failure_count = self.initial_store_failure_count;
        store_backoff.skip_delays(store_failure_count);
        let mut source = source.clone();
        loop {
            // A verification within an attempt can outlast the agent's timeout for a silent sender.
            source.verify_if_changed(&sha256, on_hashing).await?;
            let start_time = Instant::now();
            let reply = match self.agent.begin_attempt(manifest.clone()).await {
                Ok(socket) => tokio::select! {
                    reply = Self::run_attempt(socket, &source, &manifest, &on_event) => reply?,
                    error = wait_for_change(&source) => return Err(error),
                },
                Err(error) => FailureKind::Interrupted.with_reason(error),
            };
            source.ensure_unchanged()?;
            let (kind, reason) = match reply {
                Reply::Saved { name } => return Ok(Receipt { name, sha256 }),
                Reply::Failed {
                    kind,
                    reason,
                    lacks_space,
                } => {
                    if lacks_space {
                        on_event(UploadEvent::WaitingForSpace);
                    }
                    (kind, reason.replace(char::is_control, " "))
                }
                Reply::Progress { saved_bytes, .. } => {
                    return Err(anyhow!(
                        "the gateway reported saved_bytes = {saved_bytes}, past the file's end"
                    )
                    .into());
                }
            };
            if kind == FailureKind::NotStored {
                // If the content no longer has the manifest's hash, no further attempt can succeed.
                source.verify_content(&sha256, on_hashing).await?;
                store_failure_count += 1;
                on_event(UploadEvent::StoreFailed(store_failure_count));
            }
            if kind == FailureKind::Rejected || store_failure_count >= self.max_store_failure_count
            {
                return Err(anyhow!(reason).into());
            }
            on_event(UploadEvent::Retrying(&reason));
            resume_backoff.record_attempt(start_time.elapsed());
            match kind {
                FailureKind::NotStored => store_backoff.sleep().await,
                _ => resume_backoff.sleep().await,
            }
        }
    }

    /// Returns the attempt's last reply. Only a failure to read `source` is an error.
    async fn run_attempt(
        mut socket: UnixStream,
        source: &SourceFile,
        manifest: &Manifest,
        on_event: &impl Fn(UploadEvent<'_>),
    ) -> Result<Reply, UploadError> {
        let (mut reader, writer) = socket.split();
        let mut offset = 0;
        if manifest.has_several_parts() {
            match read_reply(&mut reader).await {
                Reply::Progress { saved_bytes, .. } if saved_bytes <= manifest.size => {
                    offset = saved_bytes;
                    on_event(UploadEvent::Saved(offset));
                }
                reply => return Ok(reply),
            }
        }
        let read_last_reply = async {
            loop {
                match read_reply(&mut reader).await {
                    Reply::Progress {
                        acknowledged_bytes: Some(byte_count),
                        ..
                    } => on_event(UploadEvent::Acknowledged(byte_count)),
                    Reply::Progress { saved_bytes, .. } if saved_bytes <= manifest.size => {
                        on_event(UploadEvent::Saved(saved_bytes));
                    }
                    reply => return reply,
                }
            }
        };
        tokio::select! {
            reply = read_last_reply => Ok(reply),
            Err(error) = write_content(source, manifest, offset, writer, on_event) => Err(error),
        }
    }
}

/// The agent's buffers can hold the end of a file for a whole outage. It discards them once the
/// attempt ends, so that the gateway completes no truncated copy.
async fn wait_for_change(source: &SourceFile) -> UploadError {
    loop {
        tokio::time::sleep(CHANGE_CHECK_INTERVAL).await;
        if let Err(error) = source.ensure_unchanged() {
            return error;
        }
    }
}

async fn read_reply(reader: &mut ReadHalf<'_>) -> Reply {
    let result = read_message(reader, MAX_MESSAGE_LENGTH).await;
    result.unwrap_or_else(|error| {
        FailureKind::Interrupted.with_reason(error.context("the connection to the agent failed"))
    })
}

/// Returns no error if the agent stops reading, because its reply has the reason.
async fn write_content(
    source: &SourceFile,
    manifest: &Manifest,
    mut offset: u64,
    mut writer: WriteHalf<'_>,
    on_event: &impl Fn(UploadEvent<'_>),
) -> Result<(), UploadError> {
    while offset < manifest.size {
        let chunk = source.read_chunk(offset).await?;
        offset += chunk.len() as u64;
        // Without the last chunk, an outdated version does not take the file's name in the store.
        if offset == manifest.size && source.has_new_change_time()? {
            let on_hashing = || on_event(UploadEvent::Hashing);
            source.verify_content(&manifest.sha256, on_hashing).await?;
        }
        if writer.write_all(&chunk).await.is_err() {
            break;
        }
    }
    Ok(())
}
