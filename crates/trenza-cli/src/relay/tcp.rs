//! One TCP connection on one stream. Neither direction holds a buffer while it is idle.

use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr};

use anyhow::{Result, anyhow};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::{TcpSocket, TcpStream};
use trenza::{RecvStream, SendStream};

use super::{TrafficCounters, add};
use crate::protocol::Stream;

const CHUNK_LENGTH: usize = 32 << 10;

/// Creates a socket whose peer gets a reset if the process dies or drops it, until [`relay`] has
/// finished. Accepted sockets inherit these options from a listening one.
///
/// Keepalive stays off: a probe to a program that has written and closed draws a reset, which
/// would discard its data while that still waits for coverage.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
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
        let mut chunk = Vec::with_capacity(CHUNK_LENGTH);
        match socket.try_read_buf(&mut chunk) {
            Ok(0) => break,
            Ok(length) => add(&counters.sent_bytes, length),
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            Err(error) => return Err(error.into()),
        }
        send.write_all(&chunk).await?;
        tokio::task::consume_budget().await;
    }
    send.finish()?;
    Ok(send.finished().await?)
}

async fn copy_to_socket(
    receive: &mut RecvStream,
    socket: &TcpStream,
    counters: &TrafficCounters,
) -> Result<()> {
    while let Some(chunk) = receive.read_with(<[u8]>::to_vec).await? {
        add(&counters.received_bytes, chunk.len());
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
