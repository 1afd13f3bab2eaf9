//! The channels between the worker that reads an upload's stream and the store's threads.
//!
//! Only the worker touches the stream. A store thread that read it would be woken for each packet,
//! and could be preempted while it holds the lock of the worker's connections.

use anyhow::{Context, Result};
use bytes::Bytes;
use object_store::PutPayload;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{mpsc, watch};

use super::{Cause, PART_LENGTH};

/// Bytes that the worker collects before it wakes a store thread.
const CHUNK_LENGTH: u64 = 128 << 10;
const _: () = assert!(PART_LENGTH.is_multiple_of(CHUNK_LENGTH));
/// A chunk is allocated in blocks of this many bytes, as its data arrives.
const BLOCK_LENGTH: u64 = 8 << 10;

/// The store's end of the channels.
pub struct Transfer {
    chunks: mpsc::Receiver<PutPayload>,
    saved_bytes: watch::Sender<u64>,
}

/// The worker's end of the channel for content.
pub struct ContentSender(mpsc::Sender<PutPayload>);

impl Transfer {
    /// The receiver changes with each [`Self::report_progress`].
    pub fn new() -> (Self, ContentSender, watch::Receiver<u64>) {
        let (chunk_sender, chunks) = mpsc::channel(1);
        let (saved_bytes, progress) = watch::channel(0);
        let transfer = Self {
            chunks,
            saved_bytes,
        };
        (transfer, ContentSender(chunk_sender), progress)
    }

    /// For a file of several parts, the first report is the offset at which the content starts.
    pub fn report_progress(&self, saved_bytes: u64) {
        self.saved_bytes.send_replace(saved_bytes);
    }

    /// Returns the next bytes, which lie within one part. Cancel-safe.
    pub async fn read_chunk(&mut self) -> Result<PutPayload> {
        (self.chunks.recv().await)
            .context("the stream ended before the end of the file")
            .context(Cause::Interrupted)
    }

    /// Returns the next part, which has `length` bytes.
    pub async fn read_part(&mut self, length: u64) -> Result<PutPayload> {
        let (mut blocks, mut read_length) = (Vec::new(), 0);
        while read_length < length {
            let chunk = self.read_chunk().await?;
            read_length += chunk.content_length() as u64;
            blocks.extend(chunk);
        }
        Ok(blocks.into_iter().collect())
    }

    /// Like [`Self::report_progress`], but usable during a read.
    pub fn create_progress_reporter(&self) -> impl Fn(u64) + use<> {
        let sender = self.saved_bytes.clone();
        move |saved_bytes| _ = sender.send_replace(saved_bytes)
    }
}

impl ContentSender {
    /// Passes `length` bytes of `reader` to the store.
    pub async fn send_content(
        self,
        reader: &mut (impl AsyncRead + Unpin),
        length: u64,
    ) -> Result<()> {
        for chunk_length in split_length(length, CHUNK_LENGTH) {
            let mut blocks = Vec::new();
            for block_length in split_length(chunk_length, BLOCK_LENGTH) {
                let mut block = vec![0; block_length as usize];
                reader.read_exact(&mut block).await?;
                blocks.push(Bytes::from(block));
            }
            self.0.send(blocks.into_iter().collect()).await?;
        }
        Ok(())
    }
}

/// Yields lengths of at most `max_length` whose sum is `length`.
fn split_length(length: u64, max_length: u64) -> impl Iterator<Item = u64> {
    (0..length)
        .step_by(max_length as usize)
        .map(move |offset| max_length.min(length - offset))
}
