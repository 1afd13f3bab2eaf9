//! Delivers one flow's datagrams to a program, a burst of them in one system call.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, BufMut};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;
use trenza_wire::values::ClassName;

use super::FlowSocket;
use crate::relay::{TrafficCounters, add_to_counter};

/// A backlog is delivered at this multiple of its original rate. UDP has no flow control, so
/// delivering it at once would overflow the receiver's socket buffer.
const CATCH_UP_FACTOR: u32 = 4;
/// Keeps the backlog of a slow `realtime` feed from delaying its newest sample.
const MAX_REALTIME_SPACING: Duration = Duration::from_micros(500);
/// Shorter pacing delays are carried over to the next datagram.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A backlog that was woken this late makes up for it in one burst, since its thread may run only in slices.
/// That is 0.1 s of the flow, which fits a default receive buffer at 8 Mbit/s.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(25);
/// The time for that burst.
const BURST_DURATION: Duration = Duration::from_millis(5);
/// What every kernel with `UDP_SEGMENT` accepts in one call (udp(7)).
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_BATCH_LENGTH: usize = 65_507;
/// How long the start of a video frame may wait for its rest, without which it cannot be decoded.
const MAX_FRAME_DELAY: Duration = Duration::from_millis(20);

/// Dropping it sends what is queued, as far as that needs no waiting.
pub struct DatagramWriter {
    socket: FlowSocket,
    /// The bytes before each payload of `batch`.
    prefix: Arc<[u8]>,
    class: ClassName,
    counters: Arc<TrafficCounters>,
    due_time: Instant,
    /// The end of the burst after the latest pacing delay, or `None` during that delay.
    burst_end_time: Option<Instant>,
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
    /// The flow has to leave its address of the service.
    SocketObsolete,
}

impl WriteBlock {
    /// Waits until the call can be repeated, or fails if the flow must leave `socket`.
    pub async fn wait_for_end(self, socket: &FlowSocket) -> Result<()> {
        match self {
            Self::Paced(due_time) => sleep_until(due_time).await,
            Self::SocketFull => sleep(TIMER_RESOLUTION).await,
            Self::SocketObsolete => {
                if let FlowSocket::Service(socket) = socket {
                    // Boxed so that the task of each flow keeps no room for it.
                    Box::pin(socket.replace_socket()).await?;
                }
            }
        }
        Ok(())
    }
}

impl DatagramWriter {
    pub fn new(socket: &FlowSocket, class: ClassName, counters: &Arc<TrafficCounters>) -> Self {
        Self {
            socket: socket.clone(),
            prefix: Arc::default(),
            class,
            counters: Arc::clone(counters),
            due_time: Instant::now(),
            burst_end_time: Some(Instant::now()),
            batch: None,
            segment_length_limit: usize::MAX,
        }
    }

    /// Queues a datagram that its source sent `interval` after the previous one. After an error,
    /// the datagram is not queued.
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
        let max_lag = match now < *self.burst_end_time.get_or_insert(now + BURST_DURATION) {
            true => MAX_WAKE_DELAY,
            false => 2 * TIMER_RESOLUTION,
        };
        let due_time = (self.due_time + spacing).max(now - max_lag);
        if due_time > now + TIMER_RESOLUTION {
            self.burst_end_time = None;
            self.try_flush()?;
            return Err(WriteBlock::Paced(due_time));
        } else if !self.can_append(self.prefix.len() + payload.remaining()) {
            self.try_flush()?;
            if let FlowSocket::Service(socket) = &self.socket {
                self.prefix = socket.prepare_send().ok_or(WriteBlock::SocketObsolete)?;
            }
        }
        let length = self.prefix.len() + payload.remaining();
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

    /// Sends what is queued. Call it whenever no further datagram is ready.
    pub fn try_flush(&mut self) -> Result<(), WriteBlock> {
        self.send_batch()
            .then_some(())
            .ok_or(WriteBlock::SocketFull)
    }

    /// Drops what is queued, and counts it with `other_count` datagrams that were never queued.
    pub fn discard_datagrams(&mut self, other_count: usize) {
        let count_datagrams = |batch: Batch| {
            batch
                .bytes
                .len()
                .div_ceil(batch.segment_length.max(1))
                .max(1)
        };
        let count = self.batch.take().map_or(0, count_datagrams);
        self.counters.record_dropped_datagrams(count + other_count);
    }

    /// Until when [`try_flush`](Self::try_flush) may be delayed for a datagram that has begun to arrive.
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
            match self.socket.try_send(&batch.bytes[..length], segment_length) {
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
        self.discard_datagrams(0);
    }
}

/// A segment exceeds the route's MTU, or the route does not support segmentation at all.
fn is_segmentation_error(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EMSGSIZE | libc::EINVAL | libc::EIO)
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::udp::{DatagramSocket, Peer, create_socket};

    const INTERVAL: Duration = Duration::from_millis(5);

    /// Returns how many datagrams of a backlog leave in 1 s, if the thread runs for `run_ms` of every 50.
    fn count_written_datagrams(run_ms: u64) -> usize {
        let address = ([127, 0, 0, 1], 0).into();
        let socket = DatagramSocket::bind(create_socket(address).unwrap(), address).unwrap();
        let (remote, local) = (socket.local_addr().unwrap(), None);
        let socket = FlowSocket::Forward(Arc::new(socket), Peer { remote, local });
        let mut writer = DatagramWriter::new(&socket, ClassName::Video, &Arc::default());
        let start = Instant::now();
        let times_ms = (0..1000).filter(|time_ms| time_ms % 50 < run_ms);
        let counts = times_ms.map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            std::iter::from_fn(|| writer.try_write(now, INTERVAL, &[0][..]).ok()).count()
        });
        counts.sum()
    }

    #[tokio::test]
    async fn a_backlog_shrinks_on_a_thread_that_runs_in_slices() {
        assert!((790..=810).contains(&count_written_datagrams(50)));
        assert!((400..=810).contains(&count_written_datagrams(8)));
    }
}
