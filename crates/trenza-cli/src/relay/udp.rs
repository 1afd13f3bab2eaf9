//! The datagrams of one UDP source on one stream: in order, of any size, and retransmitted until
//! a deadline (journal/udp-forwarding.md).

mod backlog;
mod deadline;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, BytesMut};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use trenza::{ReadExactError, RecvStream, SendStream};

pub use self::backlog::{Backlog, QueueBudget, QueueReceiver, QueueSender};
use super::{TrafficCounters, add};
use crate::config::ClassName;
use crate::protocol::{Stream, UdpRequest};

/// A flow ends after this long without a datagram in either direction.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const RECEIVE_BUFFER_LENGTH: usize = 4 << 20;
/// Payload length and microseconds since the previous datagram, both 16-bit big-endian.
const HEADER_LENGTH: usize = 4;
/// A backlog is delivered at this multiple of its original rate. UDP has no flow control, so
/// delivering it at once would overflow the receiver's socket buffer.
const CATCH_UP_FACTOR: u32 = 4;
/// Keeps the backlog of a slow `realtime` feed from delaying its newest sample.
const MAX_REALTIME_SPACING: Duration = Duration::from_micros(500);
/// Shorter pacing delays are carried over to the next datagram.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// How often the acknowledged offset is read, which is cheaper than a wake-up for each change.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A datagram was not acknowledged in time. The flow continues on a new stream.
#[derive(Debug, thiserror::Error)]
#[error("a datagram was not delivered within deadline_ms = {0}")]
pub struct DeadlineExceeded(u32);

/// Binds a socket whose buffer holds a burst such as a video key frame.
pub async fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).await?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_LENGTH)?;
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

/// What one end of a flow keeps from one stream to the next.
pub struct FlowState {
    pub backlog: Backlog,
    /// The index after that of the peer's last delivered datagram.
    pub next_delivery_index: u64,
}

impl FlowState {
    pub fn new(queue: QueueReceiver, request: &UdpRequest) -> Self {
        Self {
            backlog: Backlog::new(queue, request),
            next_delivery_index: 0,
        }
    }
}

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
    /// The peer's first datagram on `stream` has `first_peer_index`.
    pub async fn relay(
        &self,
        stream: &mut Stream,
        state: &mut FlowState,
        first_peer_index: u64,
        stop: &CancellationToken,
    ) -> Result<()> {
        let duplicate_count = state.next_delivery_index.saturating_sub(first_peer_index);
        let next_index = &mut state.next_delivery_index;
        *next_index = first_peer_index + duplicate_count;
        tokio::try_join!(
            self.copy_to_stream(&mut state.backlog, &mut stream.send, stop),
            self.copy_to_socket(&mut stream.receive, duplicate_count, next_index, stop),
        )?;
        Ok(())
    }

    async fn copy_to_stream(
        &self,
        backlog: &mut Backlog,
        send: &mut SendStream,
        stop: &CancellationToken,
    ) -> Result<()> {
        let mut previous_arrival = Instant::now();
        let mut unwritten = BytesMut::new();
        loop {
            backlog.acknowledge(send.acknowledged_offset());
            let now = Instant::now();
            let expiry = backlog.compute_expiry(now);
            ensure!(
                expiry.is_none_or(|expiry| now < expiry),
                DeadlineExceeded(self.request.deadline_ms)
            );
            let check_time = expiry.unwrap_or(now).min(now + PROGRESS_CHECK_INTERVAL);
            tokio::select! {
                biased;
                () = stop.cancelled(), if unwritten.is_empty() => break,
                Some(datagram) = backlog.take_unwritten(), if unwritten.is_empty() => {
                    self.is_active.store(true, Relaxed);
                    let interval = datagram.arrival - previous_arrival;
                    unwritten = encode_frame(&datagram.payload, interval);
                    previous_arrival = datagram.arrival;
                    let end_offset = send.written_offset() + unwritten.len() as u64;
                    if datagram.end_offset.replace(end_offset).is_none() {
                        add(&self.counters.sent_bytes, datagram.payload.len());
                    }
                }
                length = send.write(&unwritten), if !unwritten.is_empty() => {
                    unwritten.advance(length?);
                }
                () = sleep_until(check_time), if expiry.is_some() => {}
            }
        }
        send.finish()?;
        let finished = tokio::time::timeout(backlog.get_max_age(), send.finished()).await;
        backlog.acknowledge(send.acknowledged_offset());
        Ok(finished.map_err(|_| DeadlineExceeded(self.request.deadline_ms))??)
    }

    /// Skips the first `duplicate_count` datagrams, which an earlier stream has delivered.
    async fn copy_to_socket(
        &self,
        receive: &mut RecvStream,
        mut duplicate_count: u64,
        next_index: &mut u64,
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
            if duplicate_count > 0 {
                duplicate_count -= 1;
                continue;
            }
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
            *next_index = next_index.saturating_add(1);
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
