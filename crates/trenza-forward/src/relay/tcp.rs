//! One TCP connection on one stream. Neither direction holds a buffer while it is idle.
//!
//! The state machines `outbound` and `inbound` make the decisions, and this module moves the bytes.
//! An error of the socket is an event for both, and by itself ends neither.

mod client_state;
mod inbound;
mod input_check;
mod input_copy;
mod outbound;
mod snapshot;
mod socket;
mod syn_counter;
mod transport;
mod unix_input;

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use futures_util::future::{Either, select};
use socket2::{SockRef, Socket};
use tokio::io::{Interest, ReadBuf};
use trenza::PauseGuard;
use trenza_linux::listener::create_tcp_socket;
pub use trenza_linux::tcp_info::{count_unacknowledged_bytes, count_unread_bytes, read_tcp_info};
use trenza_wire::backoff::Backoff;
use trenza_wire::protocol::{SENDER_CLOSED_CODE, find_error_code};

pub use self::client_state::{ClientState, MAX_MESSAGE_LENGTH};
use self::inbound::Inbound;
pub use self::input_copy::CopyBudget;
use self::outbound::State;
pub use self::snapshot::TcpSnapshot;
use self::socket::Directions;
pub use self::socket::{ClientTable, MAX_UNCONFIRMED_LENGTH, ProgramSocket, log_dropped_message};
pub use self::transport::Transport;
use super::stream::{ByteReceiver, ByteSender, confirm_stream};

const CHUNK_LENGTH: usize = 32 << 10;
/// A message up to this length is read in one call, and held in memory if its stream is blocked.
const MESSAGE_LENGTH: usize = 1024;
/// A program may write this much to one that has closed before it has read that one's last byte.
const MAX_DISCARDED_LENGTH: usize = 64 << 20;
/// Longest delay between two checks of a socket whose last bytes wait for their reader.
const MAX_CLOSE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_ACKNOWLEDGMENT_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A Unix service that has read its last byte has this long to see that the end is no abort.
const END_CHECK_DELAY: Duration = Duration::from_secs(1);
/// The delay between two checks of a stream whose bytes precede a reset.
const FLUSH_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The delay between the answer to a ping and the next ping, while bytes precede a reset.
const PING_INTERVAL: Duration = Duration::from_millis(250);

/// Creates a socket whose peer gets a reset if the process dies or drops it, until [`relay`] has
/// finished. Accepted sockets inherit these options from a listening one.
///
/// Keepalive stays off: a probe to a program that has written and closed causes a reset that looks
/// like an abort.
pub fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = create_tcp_socket(address)?;
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_nodelay(true)?;
    // Reads would otherwise skip each urgent byte.
    socket.set_out_of_band_inline(true)?;
    Ok(socket)
}

/// Relays both directions to their ends, and resets `send` after an error. A caller that cancels
/// this resets `send` itself, since a finished stream that is dropped continues its delivery.
///
/// An `io::Error` means that the program on `socket` has ended the connection.
pub async fn relay(
    socket: &Arc<ProgramSocket>,
    send: &mut impl ByteSender,
    receive: &mut impl ByteReceiver,
) -> Result<()> {
    socket.check_for_reset();
    let guard = DeliveryGuard {
        pause_guard: receive.create_pause_guard(),
        is_outbound_complete: AtomicBool::new(false),
    };
    let both_directions = async {
        // The inbound direction comes first, so that bytes which arrive with a reset precede it.
        tokio::try_join!(
            biased;
            copy_to_socket(receive, socket, &guard),
            run_outbound(socket, send, &guard),
        )
    };
    let is_closed_and_delivered =
        |each: &Directions| each.outbound.state() == State::Closed && each.outbound.is_delivered();
    let result = tokio::select! {
        biased;
        // This comes first because Linux keeps the bytes and the FIN of an aborted socket readable.
        error = socket.wait_for_abort() => Err(error.into()),
        result = both_directions => result,
        () = socket.wait_until(|each| {
            is_closed_and_delivered(each) && each.inbound == Inbound::Truncated
        }) => Err(io::Error::from(ErrorKind::BrokenPipe).into()),
        // This comes last, so that the first ping follows the bytes that the stream takes at once.
        never = report_answers(socket, &guard.pause_guard) => match never {},
    };
    let result = match result {
        Ok(((), outbound_result)) => close_socket(socket, outbound_result).await,
        Err(error) => Err(error),
    };
    if result.is_err() {
        let is_empty = send.count_unacknowledged_bytes() == 0;
        socket.update(|each| each.is_stream_empty = is_empty);
        // If both directions have arrived whole, only the confirmation of the inbound one has failed.
        let is_unconfirmed = |each: &Directions| {
            each.has_forwarded_fin
                && each.outbound.is_delivered()
                && each.inbound == Inbound::Truncated
        };
        let has_ended = socket.inspect(is_unconfirmed) && receive.has_received_end();
        let code = match has_ended || socket.inspect(is_closed_and_delivered) {
            true => SENDER_CLOSED_CODE,
            false => 0,
        };
        send.reset(code);
        receive.stop(code);
    }
    result
}

/// Pings the stream's peer while bytes precede a reset. The stream's own calls report its failure.
async fn report_answers(socket: &ProgramSocket, peer: &PauseGuard) -> Infallible {
    let needs_answers = |each: &Directions| each.outbound.needs_answers();
    socket.wait_until(needs_answers).await;
    // Boxed so that the task of an idle connection keeps no room for it.
    Box::pin(async {
        while socket.inspect(needs_answers) && peer.ping_peer().await.is_ok() {
            socket.update(|each| each.outbound.handle_answer(Instant::now()));
            tokio::time::sleep(PING_INTERVAL).await;
        }
    })
    .await;
    pending().await
}

/// Waits until the program's kernel has acknowledged every byte. Linux discards the unsent bytes of
/// a closed descriptor once its reader has paused for a few minutes (`tcp_orphan_retries`).
async fn close_socket(socket: &ProgramSocket, outbound_result: Result<()>) -> Result<()> {
    if outbound_result.is_ok() {
        SockRef::from(&socket.stream).set_linger(None)?;
    } else if socket.stream.is_unix() {
        // The close tells the service that its client has gone, and looks like an abort.
        Box::pin(wait_for_last_read(socket)).await;
    }
    // After both shutdowns the socket is always ready, so there is no event to wait for.
    let mut backoff = Backoff::new(MAX_CLOSE_CHECK_INTERVAL);
    loop {
        socket.check_for_reset();
        match socket.inspect(|each| (each.outbound.state(), each.inbound)) {
            (State::Open, _) if socket.count_unacknowledged_bytes() > 0 => backoff.sleep().await,
            (State::Open, _) | (State::Closed, Inbound::Closed) => return outbound_result,
            _ => return Err(io::Error::from(ErrorKind::ConnectionReset).into()),
        }
    }
}

/// Waits until a Unix service has read every byte and has had time for the end, or has closed.
async fn wait_for_last_read(socket: &ProgramSocket) {
    let mut backoff = Backoff::new(MAX_CLOSE_CHECK_INTERVAL);
    let wait_for_read = async {
        while count_unacknowledged_bytes(socket.as_raw_fd()).unwrap_or(0) > 0 {
            backoff.sleep().await;
        }
        tokio::time::sleep(END_CHECK_DELAY).await;
    };
    tokio::select! {
        () = wait_for_read => {}
        _ = discard_output(socket, |_| false) => {}
    }
}

/// The inner error is one that has to wait for the end of the inbound direction.
async fn run_outbound(
    socket: &ProgramSocket,
    send: &mut impl ByteSender,
    guard: &DeliveryGuard,
) -> Result<Result<()>> {
    let result = match copy_to_stream(socket, send).await {
        Err(error) if find_error_code(&error) != Some(SENDER_CLOSED_CODE) => return Err(error),
        result => result,
    };
    guard.is_outbound_complete.store(true, Relaxed);
    socket.remove_filter();
    if result.is_err() {
        // Boxed so that the task of an idle connection keeps no room for it.
        Box::pin(discard_output(socket, |each| {
            each.inbound == Inbound::ShutDown
        }))
        .await?;
    }
    Ok(result)
}

/// Reads until `is_finished` holds, since a program that cannot write may stop reading.
async fn discard_output(
    socket: &ProgramSocket,
    is_finished: fn(&Directions) -> bool,
) -> Result<()> {
    let mut discarded_length = 0;
    while discarded_length <= MAX_DISCARDED_LENGTH {
        tokio::select! {
            biased;
            () = socket.wait_until(is_finished) => return Ok(()),
            result = socket.stream.wait_for_readiness(Interest::READABLE) => result?,
        }
        match read_message(socket) {
            Some(message) if message.is_empty() => return Ok(()),
            Some(message) => discarded_length += message.len(),
            None => {}
        }
        tokio::task::consume_budget().await;
    }
    socket.counters.record_dropped_message();
    tracing::warn!(
        discarded_length,
        "dropped a message whose receiver writes and does not read"
    );
    Err(anyhow!(
        "{discarded_length} bytes were written to a closed program"
    ))
}

async fn copy_to_stream(socket: &ProgramSocket, send: &mut impl ByteSender) -> Result<()> {
    let mut has_backlog = false;
    while !socket.inspect(|each| each.has_forwarded_fin) {
        let wait_for_input = async {
            poll_fn(|context| match socket.has_pending_input() {
                true => Poll::Ready(Ok(())),
                false => socket.stream.poll_read_ready(context),
            })
            .await?;
            socket.wait_until(|each| each.outbound.may_forward()).await;
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            result = wait_for_input => result?,
            // The stream is not finished yet, so this reports only its failure.
            result = send.finished() => return result.and(Err(anyhow!("stream ended early"))),
        }
        let length = match has_backlog && !socket.has_pending_input() {
            true => poll_fn(|context| poll_transfer_backlog(context, socket, send)).await?,
            false => transfer_message(socket, send).await?,
        };
        match length {
            Some(0) => break,
            Some(length) => socket.counters.record_sent_bytes(length),
            None => continue,
        }
        socket.record_output();
        socket.limit_input_copy(send);
        has_backlog = length >= Some(MESSAGE_LENGTH);
    }
    // Boxed so that the task of an idle connection keeps no room for it.
    Box::pin(deliver_end(socket, send)).await
}

/// Waits until the stream's peer has all that was read, and the FIN. Without one, it never succeeds.
async fn deliver_end(socket: &ProgramSocket, send: &mut impl ByteSender) -> Result<()> {
    socket.acknowledge_fin();
    socket.check_for_reset();
    socket.wait_until(|each| each.outbound.may_forward()).await;
    let has_fin = socket.inspect(|each| each.outbound.state() == State::Open) || socket.has_fin();
    if has_fin && !socket.inspect(|each| each.has_forwarded_fin) {
        send.finish()?;
        socket.update(|each| each.has_forwarded_fin = true);
    }
    let report_progress = async {
        (socket.wait_until(|each| matches!(each.outbound.state(), State::Flushing { .. }))).await;
        while report_backlog(socket, send) > 0
            && socket.inspect(|each| each.outbound.state() != State::Closed)
        {
            tokio::time::sleep(FLUSH_CHECK_INTERVAL).await;
        }
        has_fin
    };
    tokio::select! {
        biased;
        result = send.finished() => result?,
        false = report_progress => {}
    }
    socket.limit_input_copy(send);
    socket.update(|each| each.outbound.handle_delivery());
    match has_fin {
        true => Ok(()),
        false => pending().await,
    }
}

/// Moves up to `MESSAGE_LENGTH` bytes, and returns their number, or `None` if there were none to read.
async fn transfer_message(
    socket: &ProgramSocket,
    send: &mut impl ByteSender,
) -> Result<Option<usize>> {
    let Some(message) = read_message(socket) else {
        return Ok(None);
    };
    let mut length = 0;
    while length < message.len() {
        let (state, unsent) = (
            socket.inspect(|each| each.outbound.state()),
            &message[length..],
        );
        let mut is_blocked = false;
        let wait_for_answer = async {
            is_blocked = true;
            socket.update(|each| each.unsent_bytes = unsent.to_vec());
            socket
                .wait_until(|each| each.outbound.state() != state)
                .await;
        };
        // `tokio::select!` can yield before it polls a branch, which would hide `unsent` from a snapshot.
        let result = match select(pin!(send.write(unsent)), pin!(wait_for_answer)).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        };
        if let Some(result) = result {
            length += result?;
        } else {
            report_backlog(socket, send);
        }
        if is_blocked {
            socket.update(|each| each.unsent_bytes = Vec::new());
        }
    }
    Ok(Some(length))
}

/// Returns the length of the stream's backlog. A blocked writer calls it at each answer of the peer,
/// because a stream wakes its writer only after many acknowledgments.
fn report_backlog(socket: &ProgramSocket, send: &impl ByteSender) -> u64 {
    let length = send.count_unacknowledged_bytes();
    let is_barred = send.is_class_barred();
    socket.update(|each| {
        each.outbound.handle_backlog(Instant::now(), length);
        if is_barred {
            each.outbound.handle_barred_class();
        }
    });
    length
}

fn read_message(socket: &ProgramSocket) -> Option<Vec<u8>> {
    let pending =
        socket.update(|each| each.input_copy.as_mut()?.take_pending_bytes(MESSAGE_LENGTH));
    if pending.is_some() {
        return pending;
    }
    let mut buffer = [0; MESSAGE_LENGTH];
    // A short read does not show that the socket is drained: Linux also stops at an urgent byte.
    match socket.stream.try_read(&mut buffer) {
        Ok(length) => {
            socket.update(|each| each.record_input(&buffer[..length]));
            return Some(buffer[..length].to_vec());
        }
        Err(error) if error.kind() == ErrorKind::WouldBlock => {}
        Err(_) => socket.record_reset(),
    }
    None
}

/// Like [`transfer_message`], for as many bytes as `send` accepts. The rest stays in the socket, so
/// thousands of blocked connections hold no chunk each.
fn poll_transfer_backlog(
    context: &mut Context<'_>,
    socket: &ProgramSocket,
    send: &mut impl ByteSender,
) -> Poll<Result<Option<usize>>> {
    if socket.has_pending_input() {
        return Poll::Ready(Ok(None));
    }
    let mut storage = [MaybeUninit::uninit(); CHUNK_LENGTH];
    let mut chunk = ReadBuf::uninit(&mut storage);
    let length = match socket.stream.poll_peek(context, &mut chunk) {
        Poll::Ready(Ok(0)) => return Poll::Ready(Ok(Some(0))),
        Poll::Ready(Ok(_)) if socket.inspect(|each| each.outbound.may_forward()) => {
            let poll = pin!(send.write(chunk.filled())).poll(context);
            if poll.is_pending() && socket.inspect(|each| each.outbound.needs_answers()) {
                report_backlog(socket, send);
            }
            ready!(poll)?
        }
        Poll::Ready(Err(_)) => {
            socket.record_reset();
            return Poll::Ready(Ok(None));
        }
        _ => return Poll::Ready(Ok(None)),
    };
    socket.update(|each| each.record_input(&chunk.filled()[..length]));
    let discarded_length = socket.stream.discard_bytes(&mut storage[..length])?;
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
    /// Whether the peer has acknowledged the end of the opposite direction, or its program has closed.
    is_outbound_complete: AtomicBool,
}

impl DeliveryGuard {
    async fn wait_for_confirmation(&self, receive: &impl ByteReceiver) -> Result<()> {
        let Err(error) = confirm_stream(receive, &self.pause_guard).await else {
            return Ok(());
        };
        // The outbound direction may have its result in this same poll.
        tokio::task::yield_now().await;
        match self.is_outbound_complete.load(Relaxed) {
            // Both directions have arrived whole, so the other program has seen a clean end, and
            // its peer may have left for that reason.
            true => receive.failed().now_or_never().map_or(Ok(()), Err),
            false => Err(error),
        }
    }
}

async fn copy_to_socket(
    receive: &mut impl ByteReceiver,
    socket: &Arc<ProgramSocket>,
    guard: &DeliveryGuard,
) -> Result<()> {
    // Returns false if bytes have to wait.
    let write_directly = |chunk: &[u8]| {
        socket.counters.record_received_bytes(chunk.len());
        let length = match guard.pause_guard.is_peer_confirmed() && !chunk.is_empty() {
            true => socket.write_bytes(chunk),
            false => 0,
        };
        if length < chunk.len() {
            socket.update(|each| each.unwritten_bytes = chunk[length..].to_vec());
        }
        length == chunk.len()
    };
    let mut has_sink = false;
    loop {
        if !has_sink && socket.inspect(|each| each.inbound.is_confirmed()) {
            receive.set_sink(socket);
            has_sink = true;
        }
        match receive.read_with(write_directly).await? {
            Some(true) => {}
            // Boxed so that the task of an idle connection keeps no room for them.
            Some(false) => Box::pin(write_remainder(socket, receive, guard)).await?,
            None => break Box::pin(wait_for_permission(socket, receive, guard)).await?,
        }
        tokio::task::consume_budget().await;
    }
    socket.shut_down_writing();
    if socket.is_service() {
        Box::pin(receive.confirm_end(wait_for_acknowledgment(socket))).await;
    }
    Ok(())
}

/// Returns whether the program's kernel has acknowledged every byte, once that is known.
async fn wait_for_acknowledgment(socket: &ProgramSocket) -> bool {
    let start = Instant::now();
    while !socket.has_whole_input() {
        let is_truncated = |each: &Directions| each.inbound == Inbound::Truncated;
        let delay = compute_check_delay(start);
        if (tokio::time::timeout(delay, socket.wait_until(is_truncated)).await).is_ok() {
            return false;
        }
    }
    true
}

/// The delay of the next look for an acknowledgment, which the kernel has no event for.
pub fn compute_check_delay(start: Instant) -> Duration {
    (start.elapsed() / 2).clamp(MIN_ACKNOWLEDGMENT_CHECK_INTERVAL, MAX_CLOSE_CHECK_INTERVAL)
}

/// Waits until the next bytes or the FIN may be written.
async fn wait_for_permission(
    socket: &ProgramSocket,
    receive: &impl ByteReceiver,
    guard: &DeliveryGuard,
) -> Result<()> {
    socket.wait_until(|each| !each.inbound.is_blocked()).await;
    guard.wait_for_confirmation(receive).await
}

async fn write_remainder(
    socket: &ProgramSocket,
    receive: &impl ByteReceiver,
    guard: &DeliveryGuard,
) -> Result<()> {
    let _record = socket.counters.record_blocked_write();
    let write = async {
        while socket.inspect(|each| !each.unwritten_bytes.is_empty()) {
            socket.stream.wait_for_space().await?;
            wait_for_permission(socket, receive, guard).await?;
            let chunk = socket.update(|each| std::mem::take(&mut each.unwritten_bytes));
            let length = socket.write_bytes(&chunk);
            socket.update(|each| each.unwritten_bytes = chunk[length..].to_vec());
        }
        Ok(())
    };
    tokio::select! {
        biased;
        error = receive.failed() => Err(error),
        result = write => result,
    }
}
