//! Requests to a running daemon, through the Unix socket in its state directory.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

use crate::protocol::{read_message, write_message};
use crate::status::Status;
use crate::upload::Manifest;

const MAX_STATUS_LENGTH: u32 = 256 << 20;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a daemon waits for its disk.
const RESULT_TIMEOUT: Duration = Duration::from_secs(15);

/// The first message on a control connection.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum ControlRequest {
    /// Answered with a [`Status`].
    Status,
    /// Answered with an [`EventList`](crate::status::EventList), or an error's text.
    Events { vehicle: Option<String> },
    /// A gateway removes the vehicle from the fleet view. Answered with null, or an error's text.
    Forget { vehicle: String },
    /// The agent relays the rest of the connection to and from a gateway.
    Upload(Manifest),
}

/// A path through the open directory, because `sun_path` holds only 108 bytes (unix(7)).
pub fn get_socket_path(directory: &File) -> String {
    format!("/proc/self/fd/{}/control.sock", directory.as_raw_fd())
}

/// Connects to the daemon that uses `state_directory` and sends it `request`.
pub async fn send_request(state_directory: &Path, request: &ControlRequest) -> Result<UnixStream> {
    let connect = async {
        let directory = File::open(state_directory)?;
        UnixStream::connect(get_socket_path(&directory)).await
    };
    let mut socket = connect.await.with_context(|| {
        let path = state_directory.display();
        format!("cannot reach a running trenza process with state_directory {path}")
    })?;
    write_message(&mut socket, request).await?;
    Ok(socket)
}

/// Returns the answer to a `request` that the daemon may refuse.
pub async fn fetch_result<T: DeserializeOwned>(
    state_directory: &Path,
    request: &ControlRequest,
) -> Result<T> {
    let mut socket = send_request(state_directory, request).await?;
    let answer = read_message::<Result<T, String>>(&mut socket, MAX_STATUS_LENGTH);
    (tokio::time::timeout(RESULT_TIMEOUT, answer).await)
        .with_context(|| format!("the process did not answer within {RESULT_TIMEOUT:?}"))?
        .context("the process did not answer; it may be of an earlier release")?
        .map_err(anyhow::Error::msg)
}

/// Returns the status of the daemon that uses `state_directory`.
pub async fn fetch_status(state_directory: &Path) -> Result<Status> {
    let mut socket = send_request(state_directory, &ControlRequest::Status).await?;
    tokio::time::timeout(STATUS_TIMEOUT, read_message(&mut socket, MAX_STATUS_LENGTH))
        .await
        .with_context(|| format!("the process did not answer within {STATUS_TIMEOUT:?}"))?
}
