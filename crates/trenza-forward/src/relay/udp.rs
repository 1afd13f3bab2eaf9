//! The datagrams of one UDP source, on a stream for each direction: in order, of any size, and
//! retransmitted until a deadline (journal/udp-forwarding.md).

mod backlog;
mod decoder;
mod early_input;
mod hold_timer;
mod neighbours;
pub mod ports;
mod read_ahead;
mod resumable;
mod service_socket;
mod socket;
mod writer;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::{Buf, BufMut, BytesMut};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use trenza::{Connection, RecvStream, SendStream};
use trenza_wire::protocol::{EXPIRY_CODE, UdpRequest};

pub use self::backlog::{
    Backlog, QueueBudget, QueueReceiver, QueueSender, convert_expiry, estimate_rtt, read_clock,
};
use self::decoder::StreamDelivery;
pub use self::early_input::EarlyInput;
use self::hold_timer::HoldTimer;
use self::read_ahead::ReadAheadBudget;
pub use self::resumable::ResumableFlow;
pub use self::service_socket::{HeaderBuilder, ServiceSocket, UdpSnapshot};
pub use self::socket::{DatagramSocket, Peer, create_socket};
use self::writer::DatagramWriter;
use super::{TrafficCounters, add_to_counter};

/// How long the service's end of a flow outlives a failed stream, at least.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(60);
/// A shorter wait in a socket or a receiver is a scheduling delay, and drops nothing under any deadline.
const MIN_EXPIRY_AGE: Duration = Duration::from_secs(1);
/// Payload length and microseconds since the previous datagram, both 16-bit big-endian.
const HEADER_LENGTH: usize = 4;
/// How often the acknowledged offset is read, which is cheaper than a wake-up for each change.
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// A stream does not expire before this many round trips, which repair two losses of its first packet.
const MIN_STREAM_ROUND_TRIPS: u32 = 3;

/// A datagram was not acknowledged in time. Its direction continues on a new stream.
#[derive(Debug, thiserror::Error)]
#[error("a datagram was not delivered within deadline_ms = {0}")]
pub struct DeadlineExceeded(u32);

/// Waits for the end of a stream's half that carries no datagrams.
pub async fn wait_for_end(receive: &mut RecvStream) -> Result<()> {
    receive.read_to_end(0).await?;
    Ok(())
}

/// Where a flow delivers its datagrams.
#[derive(Clone)]
pub enum FlowSocket {
    /// One source of a forward.
    Forward(Arc<DatagramSocket>, Peer),
    Service(Arc<ServiceSocket>),
}

impl FlowSocket {
    fn try_send(&self, data: &[u8], segment_length: Option<u16>) -> std::io::Result<()> {
        match self {
            Self::Forward(socket, peer) => socket.try_send(data, segment_length, *peer),
            Self::Service(socket) => socket.try_send(data, segment_length),
        }
    }
}

/// One end of a flow.
pub struct Flow<'a> {
    pub request: &'a UdpRequest,
    pub socket: FlowSocket,
    pub counters: &'a Arc<TrafficCounters>,
    /// Set at each datagram from the peer; the owner clears it to detect an idle flow.
    pub is_active: Arc<AtomicBool>,
}

impl Flow<'_> {
    /// Drops late datagrams until a link works, so that the next stream starts with fresh ones.
    pub async fn prepare_backlog(&self, backlog: &mut Backlog, connection: &Connection) {
        loop {
            self.counters
                .record_dropped_datagrams(backlog.rewind(connection));
            if !connection.is_stalled() || connection.close_reason().is_some() {
                return;
            }
            sleep(PROGRESS_CHECK_INTERVAL).await;
        }
    }

    /// Writes datagrams until `stop` is cancelled or `backlog` has ended, and the peer has
    /// acknowledged the stream's end.
    pub async fn copy_to_stream(
        &self,
        backlog: &mut Backlog,
        connection: &Connection,
        send: &mut SendStream,
        stop: &CancellationToken,
    ) -> Result<()> {
        let start = read_clock();
        let mut previous_arrival = start;
        let mut unwritten = BytesMut::new();
        loop {
            backlog.acknowledge(send.acknowledged_offset());
            let now = read_clock();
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
                datagram = backlog.take_unwritten(), if unwritten.is_empty() => {
                    let Some(datagram) = datagram else { break };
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
                () = sleep(PROGRESS_CHECK_INTERVAL), if expiry.is_some() => {}
            }
        }
        send.finish()?;
        let result = send.finished().await;
        backlog.acknowledge(send.acknowledged_offset());
        Ok(result?)
    }

    /// Delivers a stream whose first datagram has `first_index`. Those before `next_index` were
    /// delivered from an earlier stream, and are skipped. `early_input` was read from `receive`.
    pub async fn copy_to_socket(
        &self,
        receive: &mut RecvStream,
        first_index: u64,
        next_index: &mut u64,
        early_input: EarlyInput,
    ) -> Result<()> {
        let writer = DatagramWriter::new(&self.socket, self.request.class, self.counters);
        let delivery = StreamDelivery::new(writer, &self.is_active, first_index, next_index);
        let timer = HoldTimer::new(convert_expiry(self.request), early_input.end_time);
        delivery
            .run(receive, &self.socket, timer, early_input)
            .await
    }
}

fn encode_frame(payload: &[u8], interval: Duration) -> BytesMut {
    let mut frame = BytesMut::with_capacity(HEADER_LENGTH + payload.len());
    // `DatagramSocket::receive` returns at most `u16::MAX` bytes.
    frame.put_u16(payload.len() as u16);
    frame.put_u16(interval.as_micros().try_into().unwrap_or(u16::MAX));
    frame.put_slice(payload);
    frame
}
