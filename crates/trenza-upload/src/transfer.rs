//! The channels between the worker that reads an upload's stream and the store's threads.
//!
//! Only the worker touches the stream. A store thread that read it would be woken for each packet,
//! and could be preempted while it holds the lock of the worker's connections.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::PutPayload;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{mpsc, watch};
use trenza::StreamSink;
use trenza_linux::isolation::forward_wakes;

use super::PART_LENGTH;
use crate::error::SaveError;

/// Bytes that the worker collects before it wakes a store thread.
const CHUNK_LENGTH: u64 = 256 << 10;
const _: () = assert!(PART_LENGTH.is_multiple_of(CHUNK_LENGTH));
/// Half a chunk is passed on if it has taken this long, so that a slow upload does not look idle.
const MAX_HALF_CHUNK_DURATION: Duration = Duration::from_secs(2);
/// Any whole blocks are passed on after this long. Their write is not aligned, and so costs more.
const MAX_CHUNK_DURATION: Duration = Duration::from_secs(6);
/// A chunk is allocated in blocks of this many bytes, as its data arrives.
const BLOCK_LENGTH: u64 = 8 << 10;

/// The store's end of the channels.
pub struct Transfer {
    chunks: mpsc::Receiver<PutPayload>,
    saved_bytes: watch::Sender<u64>,
}

/// The worker's end of the channel for content.
pub struct ContentSender {
    chunks: mpsc::Sender<PutPayload>,
    buffer: Mutex<ChunkBuffer>,
}

/// The worker's end of the channel for the number of saved bytes.
#[derive(Clone)]
pub struct Progress(watch::Receiver<u64>);

impl Progress {
    /// Returns the next report, and fails once the attempt has ended. Cancel-safe.
    pub async fn wait_for_report(&mut self) -> Result<u64> {
        forward_wakes(self.0.changed()).await?;
        Ok(*self.0.borrow_and_update())
    }
}

struct ChunkBuffer {
    full_blocks: Vec<Bytes>,
    block: Vec<u8>,
    /// The bytes that this attempt has taken, and those that it takes in all.
    offset: u64,
    length: u64,
    start_time: Instant,
}

impl Transfer {
    /// The receiver changes with each [`Self::report_progress`].
    pub fn new() -> (Self, Arc<ContentSender>, Progress) {
        let (chunk_sender, chunks) = mpsc::channel(1);
        let (saved_bytes, progress) = watch::channel(0);
        let transfer = Self {
            chunks,
            saved_bytes,
        };
        let sender = ContentSender {
            chunks: chunk_sender,
            buffer: Mutex::new(ChunkBuffer {
                full_blocks: Vec::new(),
                block: Vec::new(),
                offset: 0,
                length: 0,
                start_time: Instant::now(),
            }),
        };
        (transfer, Arc::new(sender), Progress(progress))
    }

    /// For a file of several parts, the first report is the offset at which the content starts.
    pub fn report_progress(&self, saved_bytes: u64) {
        self.saved_bytes.send_replace(saved_bytes);
    }

    /// Returns the next bytes, which lie within one part. Cancel-safe.
    pub async fn read_chunk(&mut self) -> Result<PutPayload, SaveError> {
        (self.chunks.recv().await)
            .context("the stream ended before the end of the file")
            .map_err(SaveError::Interrupted)
    }

    /// Returns the next part, which has `length` bytes.
    pub async fn read_part(&mut self, length: u64) -> Result<PutPayload, SaveError> {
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
    /// Passes `length` bytes to the store, from `reader` or as its sink. If the sink takes the last
    /// byte, this keeps waiting for `reader`.
    pub async fn send_content(
        self: Arc<Self>,
        reader: &mut (impl AsyncRead + Unpin),
        length: u64,
    ) -> Result<()> {
        self.buffer.lock().unwrap().length = length;
        let mut input = vec![0; BLOCK_LENGTH.min(length) as usize];
        while self.buffer.lock().unwrap().offset < length {
            let read_length = reader.read(&mut input).await?;
            ensure!(read_length > 0, "the stream has ended");
            let mut taken_length = self.try_write(&input[..read_length]);
            while taken_length < read_length && self.buffer.lock().unwrap().offset < length {
                drop(forward_wakes(self.chunks.reserve()).await?);
                taken_length += self.try_write(&input[taken_length..read_length]);
            }
        }
        Ok(())
    }
}

impl StreamSink for ContentSender {
    /// Refuses the last bytes of a chunk until the channel has room for it.
    fn try_write(&self, bytes: &[u8]) -> usize {
        let (buffer, mut input) = (&mut *self.buffer.lock().unwrap(), bytes);
        while !input.is_empty() && buffer.offset < buffer.length {
            let block_end = (buffer.offset + 1)
                .next_multiple_of(BLOCK_LENGTH)
                .min(buffer.length);
            let missing_length = (block_end - buffer.offset) as usize;
            let (head, tail) = input.split_at(missing_length.min(input.len()));
            let ends_block = head.len() == missing_length;
            let ends_chunk = ends_block && buffer.is_chunk_end(block_end);
            let Ok(permit) = ends_chunk.then(|| self.chunks.try_reserve()).transpose() else {
                break;
            };
            buffer.block.reserve_exact(missing_length);
            buffer.block.extend_from_slice(head);
            buffer.offset += head.len() as u64;
            input = tail;
            if ends_block {
                buffer
                    .full_blocks
                    .push(std::mem::take(&mut buffer.block).into());
            }
            if let Some(permit) = permit {
                permit.send(buffer.full_blocks.drain(..).collect());
                buffer.start_time = Instant::now();
            }
        }
        bytes.len() - input.len()
    }
}

impl ChunkBuffer {
    fn is_chunk_end(&self, offset: u64) -> bool {
        offset == self.length
            || offset.is_multiple_of(CHUNK_LENGTH)
            || (offset.is_multiple_of(CHUNK_LENGTH / 2)
                && self.start_time.elapsed() > MAX_HALF_CHUNK_DURATION)
            || self.start_time.elapsed() > MAX_CHUNK_DURATION
    }
}
