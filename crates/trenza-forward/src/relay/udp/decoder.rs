//! Turns a plain stream's bytes back into datagrams, mostly on the worker's own task.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Buf;
use futures_util::FutureExt;
use tokio::task::unconstrained;
use tokio::time::{Instant, Sleep, sleep};
use trenza::{RecvStream, StreamSink};

use super::writer::WriteBlock;
use super::{DatagramWriter, EarlyInput, FlowSocket, HEADER_LENGTH, HoldTimer};
use crate::relay::stream::{ByteReceiver, confirm_stream};

/// The timeout of a flush timer that is not in use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Delivers the datagrams of one stream. Dropping it updates `next_index`.
pub struct StreamDelivery<'a> {
    decoder: Arc<SharedDecoder>,
    next_index: &'a mut u64,
}

/// Empty once its [`StreamDelivery`] is dropped.
struct SharedDecoder(Mutex<Option<Decoder>>);

struct Decoder {
    writer: DatagramWriter,
    /// The start of a frame whose rest has not arrived.
    partial_frame: Vec<u8>,
    /// The index of the next frame on the stream.
    frame_index: u64,
    /// Frames before this index were delivered from an earlier stream.
    first_new_index: u64,
    is_active: Arc<AtomicBool>,
    /// Expires when the task has to flush `writer`, if `is_flush_scheduled`.
    flush_timer: Pin<Box<Sleep>>,
    is_flush_scheduled: bool,
    /// Whether the task has read ahead, so that the worker must not pass on later bytes.
    has_read_ahead: bool,
    task: Waker,
}

impl<'a> StreamDelivery<'a> {
    /// For a stream whose first datagram has `first_index`. Those before `next_index` are skipped.
    pub fn new(
        writer: DatagramWriter,
        is_active: &Arc<AtomicBool>,
        first_index: u64,
        next_index: &'a mut u64,
    ) -> Self {
        let decoder = Decoder {
            writer,
            partial_frame: Vec::new(),
            frame_index: first_index,
            first_new_index: *next_index,
            is_active: Arc::clone(is_active),
            flush_timer: Box::pin(sleep(IDLE_TIMEOUT)),
            is_flush_scheduled: false,
            has_read_ahead: false,
            task: Waker::noop().clone(),
        };
        Self {
            decoder: Arc::new(SharedDecoder(Mutex::new(Some(decoder)))),
            next_index,
        }
    }

    /// Runs to the end of `receive`. `socket` is that of the writer.
    pub async fn run(
        self,
        receive: &mut RecvStream,
        socket: &FlowSocket,
        mut timer: HoldTimer,
        mut early_input: EarlyInput,
    ) -> Result<()> {
        let guard = receive.create_pause_guard();
        let (late, timely) = early_input.take_chunks(&timer);
        for input in late {
            self.access(|decoder| decoder.discard_frames(&input));
        }
        let mut early_bytes = Vec::from_iter(timely.into_iter().flatten());
        if !early_bytes.is_empty() {
            // A reset discards these bytes, as it does unread ones.
            receive.failed().now_or_never().map_or(Ok(()), Err)?;
            self.access(|decoder| decoder.has_read_ahead = true);
        }
        receive.set_sink(&self.decoder);
        loop {
            let flush_time = poll_fn(|context| self.access(|decoder| decoder.poll_timer(context)));
            // Without input, the decoder only flushes.
            let mut has_waited = false;
            let (mut buffer, has_ended) = tokio::select! {
                biased;
                () = async {}, if !early_bytes.is_empty() => (std::mem::take(&mut early_bytes), false),
                result = receive.read_with(<[u8]>::to_vec) => match result? {
                    Some(input) => (input, false),
                    None => (Vec::new(), true),
                },
                () = async { has_waited = true; flush_time.await } => (Vec::new(), false),
            };
            if has_waited {
                timer.restart(|| receive.measure_read_delay());
            }
            timer.record_read();
            let (mut offset, mut budget) = (0, std::mem::take(&mut early_input.budget));
            loop {
                let mut input = &buffer[offset..];
                if timer.check_expiry() {
                    self.discard_received(input, receive)?;
                    timer.restart(Duration::default);
                    break;
                }
                self.access(|decoder| decoder.skip_late_frames(input, &timer));
                if !input.is_empty() && !guard.is_peer_confirmed() {
                    timer
                        .run_until_expiry(confirm_stream(receive, &guard))
                        .await?;
                    continue;
                }
                let length = input.len();
                let result = self.access(|decoder| decoder.decode_frames(&mut input));
                if input.len() < length {
                    timer.record_progress();
                }
                offset += length - input.len();
                let Err(block) = result else { break };
                if matches!(block, WriteBlock::Paced(_)) {
                    self.access(|decoder| decoder.has_read_ahead = true);
                    // The next read repeats an error.
                    while budget.has_room()
                        && let Ok(Some(input)) = read_ready(receive)
                    {
                        budget.add_length(input.len());
                        buffer.extend(input);
                        timer.record_read();
                    }
                }
                timer.run_until_expiry(block.wait_for_end(socket)).await?;
            }
            self.access(|decoder| decoder.has_read_ahead = false);
            if has_ended {
                let is_complete = self.access(|decoder| decoder.partial_frame.is_empty());
                ensure!(is_complete, "the stream ended inside a datagram");
                return Ok(());
            }
            tokio::task::consume_budget().await;
        }
    }

    /// Drops the datagrams of `input`, and those that `receive` has ready.
    fn discard_received(&self, input: &[u8], receive: &mut RecvStream) -> Result<()> {
        self.access(|decoder| decoder.discard_frames(input));
        while let Some(input) = read_ready(receive)? {
            self.access(|decoder| decoder.discard_frames(&input));
        }
        Ok(())
    }

    fn access<T>(&self, call: impl FnOnce(&mut Decoder) -> T) -> T {
        let mut decoder = self.decoder.0.lock().unwrap();
        call(decoder.as_mut().expect("only drop takes the decoder"))
    }
}

fn read_ready(receive: &mut RecvStream) -> Result<Option<Vec<u8>>> {
    let result = unconstrained(receive.read_with(<[u8]>::to_vec)).now_or_never();
    Ok(result.transpose()?.flatten())
}

/// Returns the payload's length and the interval, if `frames` has a whole header.
fn read_header(frames: &mut impl Buf) -> Option<(usize, Duration)> {
    (frames.remaining() >= HEADER_LENGTH).then(|| {
        let length = frames.get_u16().into();
        (length, Duration::from_micros(frames.get_u16().into()))
    })
}

impl Drop for StreamDelivery<'_> {
    fn drop(&mut self) {
        if let Ok(Some(decoder)) = self.decoder.0.lock().map(|mut decoder| decoder.take()) {
            *self.next_index = decoder.frame_index.max(decoder.first_new_index);
        }
    }
}

impl StreamSink for SharedDecoder {
    fn try_write(&self, bytes: &[u8]) -> usize {
        let mut input = bytes;
        if let Some(decoder) = &mut *self.0.lock().unwrap()
            && !decoder.has_read_ahead
            && decoder.decode_frames(&mut input).is_err()
            && input.is_empty()
        {
            // No byte is left that would wake the task.
            decoder.schedule_flush(Instant::now());
        }
        bytes.len() - input.len()
    }
}

impl Decoder {
    /// Writes the datagrams of `input`, and flushes unless the rest of a video frame is on its way.
    /// After an error, `input` holds the bytes that remain.
    fn decode_frames(&mut self, input: &mut &[u8]) -> Result<(), WriteBlock> {
        let now = Instant::now();
        self.is_active.store(true, Relaxed);
        let flush_deadline = loop {
            let mut frame = Buf::chain(&self.partial_frame[..], *input);
            let Some((length, interval)) = read_header(&mut frame) else {
                break None;
            };
            if frame.remaining() < length {
                break self.writer.find_flush_deadline(interval, length);
            }
            if self.frame_index >= self.first_new_index {
                self.writer.try_write(now, interval, frame.take(length))?;
            }
            self.frame_index = self.frame_index.saturating_add(1);
            input.advance(HEADER_LENGTH + length - self.partial_frame.len());
            self.partial_frame = Vec::new();
        };
        self.partial_frame.extend_from_slice(std::mem::take(input));
        if let Some(deadline) = flush_deadline.filter(|deadline| *deadline > now) {
            self.schedule_flush(deadline);
            return Ok(());
        }
        if std::mem::take(&mut self.is_flush_scheduled) {
            // Postponing a timer costs less than cancelling it.
            self.flush_timer.as_mut().reset(now + IDLE_TIMEOUT);
        }
        self.writer.try_flush()
    }

    /// Marks the datagrams of `input` that a pause has made late, so that they are not written.
    fn skip_late_frames(&mut self, input: &[u8], timer: &HoldTimer) {
        let mut frames = Buf::chain(&self.partial_frame[..], input);
        let intervals = std::iter::from_fn(|| {
            let (length, interval) = read_header(&mut frames)?;
            frames.advance(length.min(frames.remaining()));
            Some(interval)
        });
        let late_count = timer.count_late_datagrams(intervals) as u64;
        let first_index = self.frame_index.max(self.first_new_index);
        let end_index = self.frame_index.saturating_add(late_count);
        if end_index > first_index {
            self.first_new_index = end_index;
            (self.writer).discard_datagrams((end_index - first_index) as usize);
        }
    }

    /// Drops the queued datagrams, and every one that begins in `input`.
    fn discard_frames(&mut self, mut input: &[u8]) {
        self.writer.discard_datagrams(0);
        let first_new_index = std::mem::replace(&mut self.first_new_index, u64::MAX);
        let first_index = self.frame_index.max(first_new_index);
        // It writes nothing, so it cannot block.
        let _ = self.decode_frames(&mut input);
        let partial_count = u64::from(!self.partial_frame.is_empty());
        self.first_new_index = first_index.max(self.frame_index.saturating_add(partial_count));
        (self.writer).discard_datagrams((self.first_new_index - first_index) as usize);
    }

    fn schedule_flush(&mut self, deadline: Instant) {
        self.is_flush_scheduled = true;
        let mut timer = self.flush_timer.as_mut();
        timer.as_mut().reset(deadline);
        if timer.poll(&mut Context::from_waker(&self.task)).is_ready() {
            self.task.wake_by_ref();
        }
    }

    fn poll_timer(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.task.clone_from(context.waker());
        ready!(self.flush_timer.as_mut().poll(context));
        match self.is_flush_scheduled {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }
}
