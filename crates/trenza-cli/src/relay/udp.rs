//! The datagrams of one UDP source, on a stream for each direction: in order, of any size, and
//! retransmitted until a deadline (journal/udp-forwarding.md).

mod backlog;
mod deadline;

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::{Buf, BufMut, BytesMut};
use socket2::{Domain, Socket, Type};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use trenza::{Connection, ReadExactError, RecvStream, SendStream};

pub use self::backlog::{Backlog, QueueBudget, QueueReceiver, QueueSender};
use self::deadline::estimate_rtt;
use super::{TrafficCounters, add_to_counter};
use crate::config::ClassName;
use crate::daemon::listener::bind_address;
use crate::protocol::{EXPIRY_CODE, UdpRequest};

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

/// A stream does not expire before this many round trips, which repair two losses of its first packet.
const MIN_STREAM_ROUND_TRIPS: u32 = 3;

/// A datagram was not acknowledged in time. Its direction continues on a new stream.
#[derive(Debug, thiserror::Error)]
#[error("a datagram was not delivered within deadline_ms = {0}")]
pub struct DeadlineExceeded(u32);

/// Binds a socket whose buffer holds a burst such as a video key frame.
pub fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::DGRAM.nonblocking(),
        None,
    )?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_LENGTH)?;
    bind_address((&socket).into(), address)?;
    UdpSocket::from_std(socket.into())
}

/// Receives the next datagram without holding a buffer in the meantime.
pub async fn receive_datagram(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    loop {
        let _ = socket.readable().await;
        tokio::task::consume_budget().await;
        let mut buffer = Vec::with_capacity(u16::MAX.into());
        // An error reports an empty socket, or an ICMP message about an earlier datagram.
        if let Ok((_, source)) = socket.try_recv_buf_from(&mut buffer) {
            return (buffer.as_slice().to_vec(), source);
        }
    }
}

/// Waits for the end of a stream's half that carries no datagrams.
pub async fn wait_for_end(receive: &mut RecvStream) -> Result<()> {
    receive.read_to_end(0).await?;
    Ok(())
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
    /// Drops late datagrams until a link works, so that the next stream starts with fresh ones.
    pub async fn prepare_backlog(&self, backlog: &mut Backlog, connection: &Connection) {
        loop {
            self.is_active
                .fetch_or(backlog.count_datagrams() > 0, Relaxed);
            self.counters
                .record_dropped_datagrams(backlog.rewind(connection));
            if !connection.is_stalled() || connection.close_reason().is_some() {
                return;
            }
            tokio::time::sleep(PROGRESS_CHECK_INTERVAL).await;
        }
    }

    /// Writes datagrams until `stop` is cancelled and the peer has acknowledged the stream's end.
    pub async fn copy_to_stream(
        &self,
        backlog: &mut Backlog,
        connection: &Connection,
        send: &mut SendStream,
        stop: &CancellationToken,
    ) -> Result<()> {
        let start = Instant::now();
        let mut previous_arrival = start;
        let mut unwritten = BytesMut::new();
        loop {
            backlog.acknowledge(send.acknowledged_offset());
            let now = Instant::now();
            let expiry = backlog.compute_expiry(now);
            if let Some(expiry) = expiry.filter(|expiry| *expiry <= now) {
                // A datagram that was sent at its deadline is acknowledged one round trip later.
                let rtt = estimate_rtt(connection);
                if now >= (expiry + rtt).max(start + MIN_STREAM_ROUND_TRIPS * rtt) {
                    send.reset(EXPIRY_CODE);
                    bail!(DeadlineExceeded(self.request.deadline_ms));
                }
            }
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
                        add_to_counter(&self.counters.sent_bytes, datagram.payload.len());
                    }
                }
                length = send.write(&unwritten), if !unwritten.is_empty() => {
                    unwritten.advance(length?);
                }
                () = sleep_until(now + PROGRESS_CHECK_INTERVAL), if expiry.is_some() => {}
            }
        }
        send.finish()?;
        let result = send.finished().await;
        backlog.acknowledge(send.acknowledged_offset());
        Ok(result?)
    }

    /// Delivers a stream whose first datagram has `first_index`. Those before `next_index` were
    /// delivered from an earlier stream, and are skipped.
    pub async fn copy_to_socket(
        &self,
        receive: &mut RecvStream,
        first_index: u64,
        next_index: &mut u64,
    ) -> Result<()> {
        let mut duplicate_count = next_index.saturating_sub(first_index);
        *next_index = first_index + duplicate_count;
        let mut due = Instant::now();
        loop {
            let mut header = [0; HEADER_LENGTH];
            match receive.read_exact(&mut header).await {
                Err(ReadExactError::FinishedEarly(0)) => return Ok(()),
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
            add_to_counter(&self.counters.received_bytes, length);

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
