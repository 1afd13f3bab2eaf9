//! One TCP connection on one stream. Neither direction holds a buffer while it is idle.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::pin::pin;
use std::task::{Context, Poll, ready};

use anyhow::{Result, anyhow};
use socket2::SockRef;
use tokio::io::{Interest, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use trenza::{RecvStream, SendStream};

use super::{TrafficCounters, add_to_counter};
use crate::daemon::listener::create_tcp_socket;
use crate::protocol::Stream;

const CHUNK_LENGTH: usize = 32 << 10;

/// Creates a socket whose peer gets a reset if the process dies or drops it, until [`relay`] has
/// finished. Accepted sockets inherit these options from a listening one.
///
/// Keepalive stays off: a probe to a program that has written and closed draws a reset, which
/// would discard its data while that still waits for coverage.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = create_tcp_socket(address)?;
    socket.set_zero_linger()?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Relays both directions to their ends. After an error the caller drops `stream`, which aborts it.
pub async fn relay(
    socket: TcpStream,
    stream: &mut Stream,
    counters: &TrafficCounters,
) -> Result<()> {
    let both_directions = async {
        tokio::try_join!(
            copy_to_stream(&socket, &mut stream.send, counters),
            copy_to_socket(&mut stream.receive, &socket, counters),
        )
    };
    tokio::select! {
        biased;
        result = both_directions => result?,
        // Notices a reset while neither direction is reading or writing the socket.
        _ = socket.ready(Interest::ERROR) => {
            let error = socket.take_error()?;
            return Err(error.unwrap_or(ErrorKind::ConnectionReset.into()).into());
        }
    };
    Ok(SockRef::from(&socket).set_linger(None)?)
}

async fn copy_to_stream(
    socket: &TcpStream,
    send: &mut SendStream,
    counters: &TrafficCounters,
) -> Result<()> {
    loop {
        tokio::select! {
            biased;
            result = socket.readable() => result?,
            // The stream is not finished yet, so this reports only its failure.
            result = send.finished() => {
                return Err(result.map_or_else(Into::into, |()| anyhow!("stream ended early")));
            }
        }
        match poll_fn(|context| poll_transfer(context, socket, send)).await? {
            Some(0) => break,
            Some(length) => add_to_counter(&counters.sent_bytes, length),
            None => continue,
        }
        tokio::task::consume_budget().await;
    }
    send.finish()?;
    Ok(send.finished().await?)
}

/// Moves as many bytes as `send` accepts, and returns their number, or `None` if there were none to
/// read. The rest stays in the socket, so thousands of blocked connections hold no chunk each.
fn poll_transfer(
    context: &mut Context<'_>,
    socket: &TcpStream,
    send: &mut SendStream,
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

async fn copy_to_socket(
    receive: &mut RecvStream,
    socket: &TcpStream,
    counters: &TrafficCounters,
) -> Result<()> {
    while let Some(chunk) = receive.read_with(<[u8]>::to_vec).await? {
        add_to_counter(&counters.received_bytes, chunk.len());
        let mut remaining = &chunk[..];
        while !remaining.is_empty() {
            tokio::select! {
                biased;
                result = socket.writable() => result?,
                error = receive.failed() => return Err(error.into()),
            }
            match socket.try_write(remaining) {
                Ok(length) => remaining = &remaining[length..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error.into()),
            }
        }
        tokio::task::consume_budget().await;
    }
    Ok(SockRef::from(socket).shutdown(Shutdown::Write)?)
}
