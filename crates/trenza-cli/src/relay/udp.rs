//! The datagrams of one UDP source on one stream: in order, of any size, and retransmitted until
//! a deadline (journal/udp-forwarding.md).

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, BytesMut};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use trenza::{Connection, LinkHealth, ReadExactError, RecvStream, SendStream};

use super::{TrafficCounters, add};
use crate::config::ClassName;
use crate::protocol::{Stream, UdpRequest};

/// A flow ends after this long without a datagram in either direction.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bytes of datagrams that may wait for a stream, in each forward or vehicle.
const QUEUE_BUDGET: usize = 4 << 20;
/// What a queued datagram costs besides its payload.
const QUEUE_ENTRY_OVERHEAD: u32 = 64;
/// Payload length and microseconds since the previous datagram, both 16-bit big-endian.
const HEADER_LENGTH: usize = 4;
/// A backlog is delivered at this multiple of its original rate. UDP has no flow control, so
/// delivering it at once would overflow the receiver's socket buffer.
const CATCH_UP_FACTOR: u32 = 4;
/// Keeps the backlog of a slow `realtime` feed from delaying its newest sample.
const MAX_REALTIME_SPACING: Duration = Duration::from_micros(500);
/// Shorter pacing delays are carried over to the next datagram.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// A datagram was not acknowledged in time. The flow continues on a new stream.
#[derive(Debug, thiserror::Error)]
#[error("a datagram was not delivered within deadline_ms = {0}")]
pub struct DeadlineExceeded(u32);

/// Binds a socket whose buffer holds a burst such as a video key frame.
pub async fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).await?;
    SockRef::from(&socket).set_recv_buffer_size(QUEUE_BUDGET)?;
    Ok(socket)
}

/// Receives the next datagram without holding a buffer in the meantime.
pub async fn receive_datagram(socket: &UdpSocket) -> io::Result<(Vec<u8>, SocketAddr)> {
    loop {
        socket.ready(Interest::READABLE).await?;
        tokio::task::consume_budget().await;
        let mut buffer = Vec::with_capacity(u16::MAX.into());
        match socket.try_recv_buf_from(&mut buffer) {
            Ok((_, source)) => return Ok((buffer.as_slice().to_vec(), source)),
            // The second is an ICMP error for an earlier datagram, which UDP may lose.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::WouldBlock | ErrorKind::ConnectionRefused
                ) => {}
            Err(error) => return Err(error),
        }
    }
}

/// A datagram that waits for a stream.
pub struct QueuedDatagram {
    payload: Vec<u8>,
    arrival: Instant,
    _budget: OwnedSemaphorePermit,
}

/// Bounds the memory of the queues that share it.
pub struct QueueBudget(Arc<Semaphore>);

impl Default for QueueBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(QUEUE_BUDGET)))
    }
}

impl QueueBudget {
    /// Appends `payload` to `queue`, or counts it as dropped if the budget is used up.
    pub fn enqueue(&self, queue: &QueueSender, payload: Vec<u8>, counters: &TrafficCounters) {
        let cost = payload.len() as u32 + QUEUE_ENTRY_OVERHEAD;
        let budget = Arc::clone(&self.0).try_acquire_many_owned(cost);
        let is_queued = budget.is_ok_and(|budget| {
            let datagram = QueuedDatagram {
                payload,
                arrival: Instant::now(),
                _budget: budget,
            };
            queue.send(datagram).is_ok()
        });
        counters.record_dropped_datagrams((!is_queued).into());
    }
}

pub type QueueSender = mpsc::UnboundedSender<QueuedDatagram>;
pub type QueueReceiver = mpsc::UnboundedReceiver<QueuedDatagram>;

/// One end of a flow.
pub struct Flow<'a> {
    pub request: &'a UdpRequest,
    pub socket: &'a UdpSocket,
    pub destination: SocketAddr,
    /// Bytes to put before each payload that is sent to `destination`.
    pub prefix: &'a [u8],
    pub counters: &'a TrafficCounters,
    /// Set at each datagram; the owner clears it to detect an idle flow.
    pub is_active: AtomicBool,
}

impl Flow<'_> {
    /// Relays until `stop` is cancelled or the peer finishes, and then finishes both directions.
    pub async fn relay(
        &self,
        connection: &Connection,
        stream: &mut Stream,
        queue: &mut QueueReceiver,
        stop: &CancellationToken,
    ) -> Result<()> {
        let mut unacknowledged = VecDeque::new();
        let result = tokio::try_join!(
            self.copy_to_stream(
                connection,
                queue,
                &mut stream.send,
                &mut unacknowledged,
                stop
            ),
            self.copy_to_socket(&mut stream.receive, stop),
        );
        if result.is_err() {
            self.counters.record_dropped_datagrams(unacknowledged.len());
        }
        result.map(drop)
    }

    /// The time that `deadline_rtt_count` adds to the deadline at present.
    fn compute_extension(&self, connection: &Connection) -> Duration {
        let links = connection.paths().into_iter().map(|path| path.link);
        let rtts = links
            .filter(|link| matches!(link.health, LinkHealth::Healthy | LinkHealth::Suspect))
            .map(|link| link.min_rtt);
        rtts.min().unwrap_or_default() * self.request.deadline_rtt_count.into()
    }

    /// `unacknowledged` holds each datagram's end offset and expiry time, without the extension.
    async fn copy_to_stream(
        &self,
        connection: &Connection,
        queue: &mut QueueReceiver,
        send: &mut SendStream,
        unacknowledged: &mut VecDeque<(u64, Instant)>,
        stop: &CancellationToken,
    ) -> Result<()> {
        let deadline = Duration::from_millis(self.request.deadline_ms.into());
        let start = Instant::now();
        let mut previous_arrival = start;
        let mut unwritten = BytesMut::new();
        let mut extension = Duration::ZERO;
        loop {
            let acknowledged = send.acknowledged_offset();
            unacknowledged.drain(..unacknowledged.partition_point(|entry| entry.0 <= acknowledged));
            let expiry = unacknowledged.front().map(|entry| entry.1);
            match expiry.and_then(|expiry| Instant::now().checked_duration_since(expiry)) {
                None => extension = Duration::ZERO,
                // It is kept until the backlog is through, even if a faster link returns.
                Some(lateness) if lateness < extension => {}
                Some(lateness) => {
                    extension = self.compute_extension(connection);
                    ensure!(
                        lateness < extension,
                        DeadlineExceeded(self.request.deadline_ms)
                    );
                }
            }
            tokio::select! {
                biased;
                length = send.write(&unwritten), if !unwritten.is_empty() => {
                    unwritten.advance(length?);
                }
                () = stop.cancelled(), if unwritten.is_empty() => break,
                Some(datagram) = queue.recv(), if unwritten.is_empty() => {
                    self.is_active.store(true, Relaxed);
                    // A nearly expired backlog would make this stream expire as well.
                    if datagram.arrival + deadline / 2 < start {
                        self.counters.record_dropped_datagrams(1);
                        continue;
                    }
                    let interval = datagram.arrival - previous_arrival;
                    previous_arrival = datagram.arrival;
                    unwritten = encode_frame(&datagram.payload, interval);
                    add(&self.counters.sent_bytes, datagram.payload.len());
                    let end_offset = send.written_offset() + unwritten.len() as u64;
                    unacknowledged.push_back((end_offset, datagram.arrival + deadline));
                }
                () = sleep_until(expiry.unwrap_or(start) + extension), if expiry.is_some() => {}
            }
        }
        send.finish()?;
        let timeout = deadline + self.compute_extension(connection);
        let finished = tokio::time::timeout(timeout, send.finished()).await;
        Ok(finished.map_err(|_| DeadlineExceeded(self.request.deadline_ms))??)
    }

    async fn copy_to_socket(
        &self,
        receive: &mut RecvStream,
        stop: &CancellationToken,
    ) -> Result<()> {
        let mut due = Instant::now();
        loop {
            let mut header = [0; HEADER_LENGTH];
            match receive.read_exact(&mut header).await {
                Err(ReadExactError::FinishedEarly(0)) => break,
                Err(ReadExactError::Read(error)) => return Err(error.into()),
                result => result?,
            }
            let mut header = &header[..];
            let length = usize::from(header.get_u16());
            let interval = Duration::from_micros(header.get_u16().into());
            let mut datagram = self.prefix.to_vec();
            datagram.resize(self.prefix.len() + length, 0);
            let payload = &mut datagram[self.prefix.len()..];
            receive.read_exact(payload).await?;
            self.is_active.store(true, Relaxed);
            add(&self.counters.received_bytes, length);

            let now = Instant::now();
            let spacing = match self.request.class {
                ClassName::Realtime => (interval / CATCH_UP_FACTOR).min(MAX_REALTIME_SPACING),
                _ => interval / CATCH_UP_FACTOR,
            };
            due = (due + spacing).max(now - 2 * TIMER_RESOLUTION);
            if due > now + TIMER_RESOLUTION {
                sleep_until(due).await;
            }
            let result = self.socket.send_to(&datagram, self.destination).await;
            self.counters
                .record_dropped_datagrams(result.is_err().into());
        }
        stop.cancel();
        Ok(())
    }
}

fn encode_frame(payload: &[u8], interval: Duration) -> BytesMut {
    let mut frame = BytesMut::with_capacity(HEADER_LENGTH + payload.len());
    // `receive_datagram` returns at most `u16::MAX` bytes.
    frame.put_u16(payload.len() as u16);
    frame.put_u16(interval.as_micros().try_into().unwrap_or(u16::MAX));
    frame.put_slice(payload);
    frame
}
