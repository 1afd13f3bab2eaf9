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
use crate::block::{BLOCK_LENGTH, Block};
use crate::error::SaveError;

/// The least bytes that the worker collects before it wakes a store thread.
const CHUNK_LENGTH: u64 = 256 << 10;
const _: () = assert!(PART_LENGTH.is_multiple_of(CHUNK_LENGTH));
/// A chunk that is collected sooner continues, up to the end of its part. That saves wake-ups and writes,
/// and a node holds at most the bytes of this time more (journal/upload-blocks.md).
const MIN_CHUNK_DURATION: Duration = Duration::from_secs(1);
/// Half a chunk is passed on if it has taken this long, so that a slow upload does not look idle.
const MAX_HALF_CHUNK_DURATION: Duration = Duration::from_secs(2);
/// Any whole units are passed on after this long. Their write is not aligned, and so costs more.
const MAX_CHUNK_DURATION: Duration = Duration::from_secs(6);
/// A chunk ends at a multiple of this many bytes, or with its file.
const UNIT_LENGTH: u64 = 8 << 10;
const _: () = assert!((BLOCK_LENGTH as u64).is_multiple_of(UNIT_LENGTH));

/// The store's end of the channels.
pub struct Transfer {
    chunks: mpsc::Receiver<Vec<Block>>,
    saved_bytes: watch::Sender<u64>,
}

/// The worker's end of the channel for content.
pub struct ContentSender {
    chunks: mpsc::Sender<Vec<Block>>,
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
    full_blocks: Vec<Block>,
    block: Block,
    /// The bytes that this attempt has taken, and those that it takes in all.
    offset: u64,
    length: u64,
    start_time: Instant,
    extends_chunks: bool,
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
                block: Block::default(),
                offset: 0,
                length: 0,
                start_time: Instant::now(),
                extends_chunks: true,
            }),
        };
        (transfer, Arc::new(sender), Progress(progress))
    }

    /// For a file of several parts, the first report is the offset at which the content starts.
    pub fn report_progress(&self, saved_bytes: u64) {
        self.saved_bytes.send_replace(saved_bytes);
    }

    /// Returns the next bytes, which lie within one part. Cancel-safe.
    pub async fn read_chunk(&mut self) -> Result<Vec<Block>, SaveError> {
        (self.chunks.recv().await)
            .context("the stream ended before the end of the file")
            .map_err(SaveError::Interrupted)
    }

    /// Returns the next part, which has `length` bytes.
    pub async fn read_part(&mut self, length: u64) -> Result<PutPayload, SaveError> {
        let (mut blocks, mut read_length) = (Vec::new(), 0);
        while read_length < length {
            for block in self.read_chunk().await? {
                read_length += block.as_ref().len() as u64;
                // A small file or a slow upload would otherwise hold mostly unused memory.
                blocks.push(match block.as_ref().len() {
                    BLOCK_LENGTH => Bytes::from_owner(block),
                    _ => Bytes::copy_from_slice(block.as_ref()),
                });
            }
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
    /// For a store that collects whole parts itself, for which longer chunks would only take memory.
    pub fn disable_chunk_extension(&self) {
        self.buffer.lock().unwrap().extends_chunks = false;
    }

    /// Passes `length` bytes to the store, from `reader` or as its sink. If the sink takes the last
    /// byte, this keeps waiting for `reader`.
    pub async fn send_content(
        self: Arc<Self>,
        reader: &mut (impl AsyncRead + Unpin),
        length: u64,
    ) -> Result<()> {
        self.buffer.lock().unwrap().length = length;
        let mut input = vec![0; UNIT_LENGTH.min(length) as usize];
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
            let unit_end = (buffer.offset + 1)
                .next_multiple_of(UNIT_LENGTH)
                .min(buffer.length);
            let missing_length = (unit_end - buffer.offset) as usize;
            let (head, tail) = input.split_at(missing_length.min(input.len()));
            let ends_chunk = head.len() == missing_length
                && buffer.is_chunk_end(unit_end, || self.chunks.capacity() == 0);
            let Ok(permit) = ends_chunk.then(|| self.chunks.try_reserve()).transpose() else {
                break;
            };
            buffer.block.append(head);
            buffer.offset += head.len() as u64;
            input = tail;
            if ends_chunk || buffer.offset.is_multiple_of(BLOCK_LENGTH as u64) {
                buffer.full_blocks.push(std::mem::take(&mut buffer.block));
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
    /// A chunk is not extended while the store has yet to take the previous one.
    fn is_chunk_end(&self, offset: u64, is_store_behind: impl FnOnce() -> bool) -> bool {
        let duration = self.start_time.elapsed();
        offset == self.length
            || offset.is_multiple_of(PART_LENGTH)
            || (offset.is_multiple_of(CHUNK_LENGTH)
                && (!self.extends_chunks || duration > MIN_CHUNK_DURATION || is_store_behind()))
            || (offset.is_multiple_of(CHUNK_LENGTH / 2) && duration > MAX_HALF_CHUNK_DURATION)
            || duration > MAX_CHUNK_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Offers `length` bytes, as if the chunk had begun at `start_time`. Returns how many were taken.
    fn write_bytes(sender: &ContentSender, start_time: Instant, length: u64) -> u64 {
        let mut buffer = sender.buffer.lock().unwrap();
        (buffer.start_time, buffer.length) = (start_time, 8 * PART_LENGTH);
        let offsets = buffer.offset..buffer.offset + length;
        drop(buffer);
        sender.try_write(&Vec::from_iter(offsets.map(|offset| (offset % 251) as u8))) as u64
    }

    /// Verifies the next chunk, which begins at `offset`, and returns its length.
    fn take_chunk(transfer: &mut Transfer, offset: u64) -> Option<u64> {
        let blocks = transfer.chunks.try_recv().ok()?;
        let bytes = Vec::from_iter(blocks.iter().flat_map(Block::as_ref).copied());
        assert!(
            (offset..)
                .zip(&bytes)
                .all(|(offset, byte)| offset % 251 == u64::from(*byte))
        );
        Some(bytes.len() as u64)
    }

    #[test]
    fn a_fast_upload_passes_whole_parts_only_while_the_store_keeps_up() {
        let (mut transfer, sender, _progress) = Transfer::new();
        // The age of a time in the future is zero, however slowly this test runs.
        let write_quickly = |length| write_bytes(&sender, Instant::now() + HOUR, length);
        assert_eq!(write_quickly(PART_LENGTH), PART_LENGTH);
        assert_eq!(write_quickly(PART_LENGTH), CHUNK_LENGTH - UNIT_LENGTH);
        assert_eq!(take_chunk(&mut transfer, 0), Some(PART_LENGTH));
        assert_eq!(take_chunk(&mut transfer, PART_LENGTH), None);
    }

    #[test]
    fn a_slow_upload_passes_each_unit_and_later_chunks_end_with_their_part() {
        let (mut transfer, sender, _progress) = Transfer::new();
        write_bytes(
            &sender,
            Instant::now() - 2 * MAX_CHUNK_DURATION,
            UNIT_LENGTH + 1,
        );
        assert_eq!(take_chunk(&mut transfer, 0), Some(UNIT_LENGTH));
        write_bytes(&sender, Instant::now() + HOUR, PART_LENGTH);
        assert_eq!(
            take_chunk(&mut transfer, UNIT_LENGTH),
            Some(PART_LENGTH - UNIT_LENGTH)
        );
    }
}
