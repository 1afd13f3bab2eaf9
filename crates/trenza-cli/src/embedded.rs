//! Runs agents inside another process, such as a load generator, and talks to their control sockets.

use std::path::Path;

use anyhow::Result;
use tokio::io::AsyncRead;
use tokio::net::UnixStream;
use trenza::{Endpoint, LinkSource};
use trenza_wire::control_socket::{ControlRequest, fetch_status, send_request};
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, read_message};
use trenza_wire::upload::{Manifest, Reply};

use crate::agent::Agent;
use crate::config::{AgentConfig, Config};

/// Starts the agent that `config_path` describes, with `sources` in place of its links' addresses
/// or interfaces. It runs until the current runtime ends.
pub fn start_agent(config_path: &Path, sources: Vec<LinkSource>) -> Result<Endpoint> {
    let agent = Agent::start(AgentConfig::load(config_path)?, |client| {
        for (link, source) in client.links.iter_mut().zip(sources) {
            link.source = source;
        }
    })?;
    Ok(agent.endpoint.clone())
}

/// Whether the process with `state_directory` has started and answers.
pub async fn is_running(state_directory: &Path) -> bool {
    fetch_status(state_directory).await.is_ok()
}

/// Begins one attempt to upload a file through the agent with `state_directory`. The caller writes
/// the content to the result, and reads it with [`read_upload_reply`].
pub async fn open_upload(
    state_directory: &Path,
    name: String,
    size: u64,
    sha256: [u8; 32],
) -> Result<UnixStream> {
    let request = ControlRequest::Upload(Manifest { name, size, sha256 });
    send_request(state_directory, &request).await
}

/// What a gateway says about an upload.
pub enum UploadReply {
    /// This many leading bytes have reached the gateway, which may still lose them.
    Acknowledged(u64),
    /// This many leading bytes are stored.
    Progress(u64),
    /// The whole file is stored.
    Saved,
    /// The attempt ended for this reason.
    Failed(String),
}

/// Reads the next reply from the result of [`open_upload`].
pub async fn read_upload_reply(reader: &mut (impl AsyncRead + Unpin)) -> Result<UploadReply> {
    Ok(match read_message(reader, MAX_MESSAGE_LENGTH).await? {
        Reply::Progress {
            acknowledged_bytes: Some(byte_count),
            ..
        } => UploadReply::Acknowledged(byte_count),
        Reply::Progress { saved_bytes, .. } => UploadReply::Progress(saved_bytes),
        Reply::Saved { .. } => UploadReply::Saved,
        Reply::Failed { reason, .. } => UploadReply::Failed(reason),
    })
}
