//! One TCP connection on one stream. Neither direction holds a buffer while it is idle.

mod info;

use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use socket2::{SockRef, Socket};
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;
use trenza::{PauseGuard, StreamSink};

pub use self::info::{count_unacknowledged_bytes, count_unread_bytes, read_tcp_info};
use super::stream::{ByteReceiver, ByteSender, confirm_stream};
use super::{TrafficCounters, add_to_counter};
use crate::backoff::Backoff;
use crate::daemon::listener::create_tcp_socket;

const CHUNK_LENGTH: usize = 32 << 10;
/// A message up to this length is read in one call, and held in memory if its stream is blocked.
const MESSAGE_LENGTH: usize = 1024;
/// Longest delay between two checks of a socket whose last bytes wait for their reader.
const MAX_CLOSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The value of `tcpi_state` after the peer's FIN.
const TCP_CLOSE_WAIT: u8 = 8;
/// The least time between a program's last byte and the reset of its stream, if it may have closed
/// with unread input. It allows for one transmission, and for no outage (journal/response-before-a-reset.md).
const MIN_RESET_INTERVAL: Duration = Duration::from_millis(40);

/// Creates a socket whose peer gets a reset if the process dies or drops it, until [`relay`] has
/// finished. Accepted sockets inherit these options from a listening one.
///
/// Keepalive stays off: a probe to a program that has written and closed causes a reset, which would
/// discard its data while that still waits for coverage.
pub fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = create_tcp_socket(address)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_nodelay(true)?;
    // Reads would otherwise skip each urgent byte.
    socket.set_out_of_band_inline(true)?;
    Ok(socket)
}

/// The program's socket, to which the worker writes directly while the relay waits for its stream.
struct SocketSink {
    socket: TcpStream,
    counters: Arc<TrafficCounters>,
    /// Locked during each write of the worker. A write that fails takes the socket's error, after
    /// which a read reports a clean end.
    write_error: Mutex<Option<io::Error>>,
    /// Whether the relay's FIN followed the program's, and no byte was outstanding. The program can
    /// then no longer abort, and a reset only shows that its kernel has discarded the closed socket.
    ignores_reset: AtomicBool,
    /// Whether [`Self::delay_reset`] has taken the socket's error.
    has_delayed_reset: AtomicBool,
    /// See [`ByteSender::must_report_reset`].
    must_report_reset: bool,
    /// Whether the relay has forwarded a FIN in either direction.
    has_forwarded_fin: AtomicBool,
}

impl SocketSink {
    fn check_error(&self) -> io::Result<()> {
        match check_socket(&self.socket) {
            Err(_) if self.ignores_reset.load(Relaxed) => Ok(()),
            Ok(()) if self.has_delayed_reset.load(Relaxed) => {
                Err(ErrorKind::ConnectionReset.into())
            }
            result => result,
        }
    }

    /// Returns `result`, but that of a reset only once the program's last bytes have had time to leave.
    async fn delay_reset(&self, result: Result<()>) -> Result<()> {
        if result.as_ref().is_err_and(anyhow::Error::is::<io::Error>)
            && let Some(delay) = self.compute_reset_delay()
        {
            self.has_delayed_reset.store(true, Relaxed);
            // Boxed so that the task of an idle connection keeps no room for it.
            Box::pin(tokio::time::sleep(delay)).await;
        }
        result
    }

    /// The rest of `MIN_RESET_INTERVAL`. The kernel's time of arrival includes a pause of this process.
    fn compute_reset_delay(&self) -> Option<Duration> {
        if self.must_report_reset && self.has_forwarded_fin.load(Relaxed) {
            return None;
        }
        let info = read_tcp_info(self.socket.as_raw_fd()).ok()?;
        let age = Duration::from_millis(info.tcpi_last_data_recv.into());
        (info.tcpi_data_segs_out > 0 && info.tcpi_data_segs_in > 0 && age < MIN_RESET_INTERVAL)
            .then(|| MIN_RESET_INTERVAL - age)
    }

    /// Whether a FIN followed the `read_length` bytes that have emptied the socket. After a reset,
    /// a read reports the end without one too. The kernel counts a FIN as one received byte.
    fn has_fin_after(&self, read_length: u64) -> bool {
        let descriptor = self.socket.as_raw_fd();
        read_tcp_info(descriptor).is_ok_and(|info| info.tcpi_bytes_received == read_length + 1)
    }

    async fn wait_for_error(&self) -> io::Error {
        let _ = self.socket.ready(Interest::ERROR).await;
        if self.ignores_reset.load(Relaxed) {
            return pending().await;
        }
        (self.check_error().err()).unwrap_or(ErrorKind::ConnectionReset.into())
    }

    fn shut_down_writing(&self) -> io::Result<()> {
        let info = read_tcp_info(self.socket.as_raw_fd())?;
        // This fails if the program has aborted since.
        SockRef::from(&self.socket).shutdown(Shutdown::Write)?;
        let is_complete = info.tcpi_state == TCP_CLOSE_WAIT
            && info.tcpi_unacked == 0
            && info.tcpi_notsent_bytes == 0;
        self.ignores_reset.store(is_complete, Relaxed);
        Ok(())
    }
}

impl StreamSink for SocketSink {
    fn try_write(&self, bytes: &[u8]) -> usize {
        let mut write_error = self.write_error.lock().unwrap();
        // The runtime's record of the socket's readiness would cost a cache miss.
        match SockRef::from(&self.socket).send_with_flags(bytes, libc::MSG_NOSIGNAL) {
            Ok(length) => {
                self.counters.record_received_bytes(length);
                return length;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => *write_error = Some(error),
        }
        0
    }
}

/// Fails if the program has reset `socket`. The runtime reports that only after its next poll.
pub fn check_socket(socket: &TcpStream) -> io::Result<()> {
    socket.take_error()?.map_or(Ok(()), Err)
}

/// Relays both directions to their ends, and resets `send` after an error. A caller that cancels
/// this resets `send` itself, since a finished stream that is dropped continues its delivery.
pub async fn relay(
    socket: TcpStream,
    send: &mut impl ByteSender,
    receive: &mut impl ByteReceiver,
    counters: &Arc<TrafficCounters>,
) -> Result<()> {
    check_socket(&socket)?;
    let sink = Arc::new(SocketSink {
        socket,
        counters: Arc::clone(counters),
        write_error: Mutex::default(),
        ignores_reset: AtomicBool::new(false),
        has_delayed_reset: AtomicBool::new(false),
        must_report_reset: send.must_report_reset(),
        has_forwarded_fin: AtomicBool::new(false),
    });
    receive.set_sink(&sink);
    let socket = &sink.socket;
    let guard = DeliveryGuard {
        pause_guard: receive.create_pause_guard(),
        has_sent_end: AtomicBool::new(false),
    };
    let both_directions = async {
        tokio::try_join!(
            async {
                sink.delay_reset(copy_to_stream(&sink, send).await).await?;
                guard.has_sent_end.store(true, Relaxed);
                Ok(())
            },
            async {
                let result = copy_to_socket(receive, &sink, &guard).await;
                sink.delay_reset(result).await
            },
        )
    };
    let reset = async {
        sink.delay_reset(Err(sink.wait_for_error().await.into()))
            .await
    };
    let result = tokio::select! {
        biased;
        // Notices a reset while neither direction is reading or writing the socket. It comes first
        // because Linux keeps the bytes and the FIN readable that a program has since aborted.
        Err(error) = reset => Err(error),
        result = both_directions => result,
    };
    result.inspect_err(|_| send.reset(0))?;
    SockRef::from(socket).set_linger(None)?;
    Ok(wait_for_close(&sink).await?)
}

/// Waits until the program's kernel has acknowledged every byte. Linux discards the unsent bytes of
/// a closed descriptor once its reader has paused for a few minutes (`tcp_orphan_retries`).
async fn wait_for_close(sink: &SocketSink) -> io::Result<()> {
    // After both shutdowns the socket is always ready, so there is no event to wait for.
    let mut backoff = Backoff::new(MAX_CLOSE_CHECK_INTERVAL);
    while sink.socket.peer_addr().is_ok() {
        backoff.sleep().await;
    }
    sink.check_error()
}

async fn copy_to_stream(sink: &SocketSink, send: &mut impl ByteSender) -> Result<()> {
    let socket = &sink.socket;
    let (mut has_backlog, mut read_length) = (false, 0);
    loop {
        tokio::select! {
            biased;
            result = poll_fn(|context| socket.poll_read_ready(context)) => result?,
            // The stream is not finished yet, so this reports only its failure.
            result = send.finished() => return result.and(Err(anyhow!("stream ended early"))),
        }
        let length = match has_backlog {
            true => poll_fn(|context| poll_transfer_backlog(context, socket, send)).await?,
            false => transfer_message(socket, send).await?,
        };
        match length {
            Some(0) => break,
            Some(length) => {
                sink.counters.record_sent_bytes(length);
                read_length += length as u64;
            }
            None => continue,
        }
        has_backlog = length >= Some(MESSAGE_LENGTH);
    }
    let error = (sink.check_error().err()).or_else(|| sink.write_error.lock().unwrap().take());
    if error.is_none()
        || (!sink.must_report_reset
            && sink.compute_reset_delay().is_some()
            && sink.has_fin_after(read_length))
    {
        send.finish()?;
        sink.has_forwarded_fin.store(true, Relaxed);
    }
    error.map_or(Ok(()), Err)?;
    send.finished().await
}

/// Moves up to `MESSAGE_LENGTH` bytes, and returns their number, or `None` if there were none to read.
async fn transfer_message(socket: &TcpStream, send: &mut impl ByteSender) -> Result<Option<usize>> {
    let Some(message) = read_message(socket)? else {
        return Ok(None);
    };
    let mut length = 0;
    while length < message.len() {
        length += send.write(&message[length..]).await?;
    }
    Ok(Some(length))
}

fn read_message(socket: &TcpStream) -> io::Result<Option<Vec<u8>>> {
    let mut buffer = [0; MESSAGE_LENGTH];
    // A short read does not show that the socket is drained: Linux also stops at an urgent byte.
    match socket.try_read(&mut buffer) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => Ok(Some(buffer[..result?].to_vec())),
    }
}

/// Like [`transfer_message`], for as many bytes as `send` accepts. The rest stays in the socket, so
/// thousands of blocked connections hold no chunk each.
fn poll_transfer_backlog(
    context: &mut Context<'_>,
    socket: &TcpStream,
    send: &mut impl ByteSender,
) -> Poll<Result<Option<usize>>> {
    let mut storage = [MaybeUninit::uninit(); CHUNK_LENGTH];
    let mut chunk = ReadBuf::uninit(&mut storage);
    let length = match socket.poll_peek(context, &mut chunk)? {
        Poll::Pending => return Poll::Ready(Ok(None)),
        Poll::Ready(0) => return Poll::Ready(Ok(Some(0))),
        Poll::Ready(_) => ready!(pin!(send.write(chunk.filled())).poll(context))?,
    };
    // With MSG_TRUNC, TCP discards the bytes instead of copying them (tcp(7)).
    let discarded_length =
        SockRef::from(socket).recv_with_flags(&mut storage[..length], libc::MSG_TRUNC)?;
    Poll::Ready(match discarded_length == length {
        true => Ok(Some(length)),
        false => Err(anyhow!(
            "the socket dropped {discarded_length} of {length} forwarded bytes"
        )),
    })
}

/// After a pause, delays the bytes that the other program may have sent again after a reset.
struct DeliveryGuard {
    pause_guard: PauseGuard,
    /// Whether the peer has acknowledged the end of the opposite direction.
    has_sent_end: AtomicBool,
}

impl DeliveryGuard {
    async fn wait_for_confirmation(&self, receive: &impl ByteReceiver) -> Result<()> {
        match confirm_stream(receive, &self.pause_guard).await {
            // Both directions have arrived whole, so the other program has seen a clean end, and
            // its peer may have left for that reason.
            Err(_) if self.has_sent_end.load(Relaxed) => {
                receive.failed().now_or_never().map_or(Ok(()), Err)
            }
            result => result,
        }
    }
}

async fn copy_to_socket(
    receive: &mut impl ByteReceiver,
    sink: &SocketSink,
    guard: &DeliveryGuard,
) -> Result<()> {
    let (socket, counters) = (&sink.socket, &sink.counters);
    // Returns the bytes that have to wait.
    let write_directly = |chunk: &[u8]| {
        add_to_counter(&counters.received_bytes, chunk.len());
        let length = match guard.pause_guard.is_peer_confirmed() {
            true => try_write(socket, chunk)?,
            false => 0,
        };
        io::Result::Ok(chunk[length..].to_vec())
    };
    while let Some(remainder) = receive.read_with(write_directly).await?.transpose()? {
        if !remainder.is_empty() {
            // Boxed so that the task of an idle connection keeps no room for it.
            Box::pin(write_remainder(socket, &remainder, receive, guard)).await?;
        }
        tokio::task::consume_budget().await;
    }
    guard.wait_for_confirmation(receive).await?;
    sink.has_forwarded_fin.store(true, Relaxed);
    Ok(sink.shut_down_writing()?)
}

async fn write_remainder(
    socket: &TcpStream,
    mut chunk: &[u8],
    receive: &impl ByteReceiver,
    guard: &DeliveryGuard,
) -> Result<()> {
    let write = async {
        while !chunk.is_empty() {
            socket.writable().await?;
            guard.wait_for_confirmation(receive).await?;
            chunk = &chunk[try_write(socket, chunk)?..];
        }
        Ok(())
    };
    tokio::select! {
        biased;
        error = receive.failed() => Err(error),
        result = write => result,
    }
}

/// Returns how many bytes the socket has accepted, which may be none.
fn try_write(socket: &TcpStream, chunk: &[u8]) -> io::Result<usize> {
    match socket.try_write(chunk) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
