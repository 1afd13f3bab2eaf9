//! Delivers one flow's datagrams to a program, a burst of them in one system call.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::{Buf, BufMut};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::{DatagramSocket, Peer};
use crate::config::ClassName;
use crate::protocol::Refusal;
use crate::relay::{TrafficCounters, add_to_counter};

/// A backlog is delivered at this multiple of its original rate. UDP has no flow control, so
/// delivering it at once would overflow the receiver's socket buffer.
const CATCH_UP_FACTOR: u32 = 4;
/// Keeps the backlog of a slow `realtime` feed from delaying its newest sample.
const MAX_REALTIME_SPACING: Duration = Duration::from_micros(500);
/// Shorter pacing delays are carried over to the next datagram.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// What every kernel with `UDP_SEGMENT` accepts in one call (udp(7)).
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_BATCH_LENGTH: usize = 65_507;
/// How long the start of a video frame may wait for its rest, without which it cannot be decoded.
const MAX_FRAME_DELAY: Duration = Duration::from_millis(20);

/// Dropping it sends what is queued, as far as that needs no waiting.
pub struct DatagramWriter {
    socket: Arc<DatagramSocket>,
    peer: Option<Peer>,
    prefix: Box<[u8]>,
    class: ClassName,
    counters: Arc<TrafficCounters>,
    due_time: Instant,
    batch: Option<Batch>,
    /// Datagrams of at least this length are sent singly, because the route cannot segment them.
    segment_length_limit: usize,
}

/// Datagrams of `segment_length` bytes. The last may be shorter.
struct Batch {
    bytes: Vec<u8>,
    segment_length: usize,
    start_time: Instant,
}

/// Why a write or a flush has to be repeated.
pub enum WriteBlock {
    /// The datagram is due at this time.
    Paced(Instant),
    SocketFull,
    /// See [`DatagramSocket::is_obsolete`].
    SocketObsolete,
}

impl WriteBlock {
    /// Waits until the call can be repeated, or fails if the flow must leave `socket`.
    pub async fn wait_for_end(self, socket: &DatagramSocket) -> Result<()> {
        match self {
            Self::Paced(due_time) => sleep_until(due_time).await,
            Self::SocketFull => sleep(TIMER_RESOLUTION).await,
            Self::SocketObsolete => {
                ensure!(!socket.is_refused(), Refusal::ServiceUnreachable);
                bail!("the flow continues at the service's next address");
            }
        }
        Ok(())
    }
}

impl DatagramWriter {
    /// Puts `prefix` before each payload. `peer` is `None` on a connected socket.
    pub fn new(
        socket: &Arc<DatagramSocket>,
        peer: Option<Peer>,
        prefix: &[u8],
        class: ClassName,
        counters: &Arc<TrafficCounters>,
    ) -> Self {
        Self {
            socket: Arc::clone(socket),
            peer,
            prefix: prefix.into(),
            class,
            counters: Arc::clone(counters),
            due_time: Instant::now(),
            batch: None,
            segment_length_limit: usize::MAX,
        }
    }

    /// Queues a datagram that its source sent `interval` after the previous one. Cancel-safe.
    pub async fn write(&mut self, interval: Duration, payload: &[u8]) -> Result<()> {
        while let Err(block) = self.try_write(Instant::now(), interval, payload) {
            block.wait_for_end(&self.socket).await?;
        }
        Ok(())
    }

    /// Like [`write`](Self::write), without waiting. After an error, the datagram is not queued.
    pub fn try_write(
        &mut self,
        now: Instant,
        interval: Duration,
        payload: impl Buf,
    ) -> Result<(), WriteBlock> {
        let spacing = match self.class {
            ClassName::Realtime => (interval / CATCH_UP_FACTOR).min(MAX_REALTIME_SPACING),
            _ => interval / CATCH_UP_FACTOR,
        };
        let due_time = (self.due_time + spacing).max(now - 2 * TIMER_RESOLUTION);
        let length = self.prefix.len() + payload.remaining();
        if due_time > now + TIMER_RESOLUTION {
            self.try_flush()?;
            return Err(WriteBlock::Paced(due_time));
        } else if !self.can_append(length) {
            self.try_flush()?;
        }
        self.due_time = due_time;
        let batch = self.batch.get_or_insert_with(|| Batch {
            // A typical video frame then needs no second allocation.
            bytes: Vec::with_capacity(MAX_BATCH_LENGTH.min(12 * length)),
            segment_length: length,
            start_time: now,
        });
        batch.bytes.extend_from_slice(&self.prefix);
        batch.bytes.put(payload);
        Ok(())
    }

    /// Sends what is queued. Call it whenever no further datagram is ready. Cancel-safe.
    pub async fn flush(&mut self) -> Result<()> {
        while let Err(block) = self.try_flush() {
            block.wait_for_end(&self.socket).await?;
        }
        Ok(())
    }

    /// Like [`flush`](Self::flush), without waiting.
    pub fn try_flush(&mut self) -> Result<(), WriteBlock> {
        if !self.send_batch() {
            Err(WriteBlock::SocketFull)
        } else if self.socket.is_obsolete() {
            Err(WriteBlock::SocketObsolete)
        } else {
            Ok(())
        }
    }

    /// Until when [`flush`](Self::flush) may be delayed for a datagram that has begun to arrive.
    pub fn find_flush_deadline(
        &self,
        interval: Duration,
        payload_length: usize,
    ) -> Option<Instant> {
        let continues_frame = self.class == ClassName::Video
            && interval < TIMER_RESOLUTION
            && self.can_append(self.prefix.len() + payload_length);
        let batch = self.batch.as_ref().filter(|_| continues_frame)?;
        Some(batch.start_time + MAX_FRAME_DELAY)
    }

    fn can_append(&self, length: usize) -> bool {
        self.batch.as_ref().is_some_and(|batch| {
            let max_length = MAX_BATCH_LENGTH.min(MAX_SEGMENT_COUNT * batch.segment_length);
            (1..=batch.segment_length).contains(&length)
                && batch.segment_length < self.segment_length_limit
                && batch.bytes.len().is_multiple_of(batch.segment_length)
                && batch.bytes.len() + length <= max_length
        })
    }

    /// Returns false if the socket's buffer is full.
    fn send_batch(&mut self) -> bool {
        while let Some(batch) = &mut self.batch {
            let length = match batch.segment_length < self.segment_length_limit {
                true => batch.bytes.len(),
                false => batch.bytes.len().min(batch.segment_length),
            };
            let count = length.div_ceil(batch.segment_length.max(1)).max(1);
            let segment_length = (count > 1).then_some(batch.segment_length as u16);
            match self
                .socket
                .try_send(&batch.bytes[..length], segment_length, self.peer)
            {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) if count > 1 && is_segmentation_error(&error) => {
                    self.segment_length_limit = batch.segment_length;
                    continue;
                }
                Err(error) => {
                    if error.raw_os_error() == Some(libc::EMSGSIZE) {
                        let header_length = self.prefix.len();
                        warn!(
                            length,
                            header_length, "dropped a datagram that is too long for UDP"
                        );
                    }
                    self.counters.record_dropped_datagrams(count);
                }
            }
            add_to_counter(
                &self.counters.received_bytes,
                length - count * self.prefix.len(),
            );
            batch.bytes.drain(..length);
            self.batch.take_if(|batch| batch.bytes.is_empty());
        }
        true
    }
}

impl Drop for DatagramWriter {
    fn drop(&mut self) {
        self.send_batch();
        if let Some(batch) = &self.batch {
            let count = batch.bytes.len().div_ceil(batch.segment_length.max(1));
            self.counters.record_dropped_datagrams(count.max(1));
        }
    }
}

/// A segment exceeds the route's MTU, or the route does not support segmentation at all.
fn is_segmentation_error(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EMSGSIZE | libc::EINVAL | libc::EIO)
    )
}
