//! Measures for how long a service has left the bytes of a TCP connection unread.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

use tokio::net::TcpStream;

use crate::relay::peer_socket::count_peer_unread_bytes;
use crate::relay::tcp::{count_unacknowledged_bytes, read_tcp_info};

/// Further writes share the latest entry.
const MAX_WRITE_COUNT: usize = 64;
/// Values of `tcpi_state`.
const TCP_ESTABLISHED: u8 = 1;
const TCP_FIN_WAIT1: u8 = 4;
const TCP_FIN_WAIT2: u8 = 5;
const TCP_CLOSE: u8 = 7;
const TCP_CLOSE_WAIT: u8 = 8;
const TCP_LAST_ACK: u8 = 9;

/// What a service has done with the first bytes of a connection.
#[derive(Clone, Copy, PartialEq)]
pub enum RequestState {
    /// It has read or sent a byte, or its socket is not in this network namespace.
    Accepted,
    /// It has done neither, and its own direction is open.
    Unread,
    /// It has done neither, and has ended its own direction.
    Discarded,
}

#[derive(Clone)]
pub struct ReadDelay {
    descriptor: RawFd,
    local: SocketAddr,
    service: SocketAddr,
    /// The bytes before the request, which are the PROXY header.
    header_length: u64,
    read_offset: u64,
    /// The end offset of unread bytes, and the sample that first saw them. Oldest first.
    writes: VecDeque<(u64, Instant)>,
}

impl ReadDelay {
    /// `socket` has to stay open while this is used.
    pub fn new(socket: &TcpStream, header_length: usize) -> io::Result<Self> {
        Ok(Self {
            descriptor: socket.as_raw_fd(),
            local: socket.local_addr()?,
            service: socket.peer_addr()?,
            header_length: header_length as u64,
            read_offset: 0,
            writes: VecDeque::new(),
        })
    }

    /// Takes a sample, and returns a lower bound. A service on another host has read what its
    /// kernel has acknowledged, as far as this host can know.
    pub fn measure_delay(&mut self, now: Instant) -> io::Result<Duration> {
        let read_end_offset = || -> io::Result<(u64, u64)> {
            let acknowledged_offset = read_tcp_info(self.descriptor)?.tcpi_bytes_acked;
            let length = count_unacknowledged_bytes(self.descriptor)?;
            Ok((acknowledged_offset + length, length))
        };
        if read_end_offset()?.0 == self.read_offset {
            return Ok(Duration::ZERO);
        }
        // In this order, a concurrent write or acknowledgment can only shorten the result.
        let unread_length = count_peer_unread_bytes(self.local, self.service).unwrap_or(0);
        let (end_offset, unacknowledged_length) = read_end_offset()?;
        // The FIN counts as one byte, but is no further message.
        if let Some((end, _)) = self.writes.back_mut()
            && *end + 1 == end_offset
            && matches!(
                read_tcp_info(self.descriptor)?.tcpi_state,
                TCP_FIN_WAIT1 | TCP_FIN_WAIT2
            )
        {
            *end = end_offset;
        }
        // A byte can be in both queues.
        let waiting_length = unacknowledged_length.max(unread_length);
        self.record_offsets(now, end_offset.saturating_sub(waiting_length), end_offset);
        // A service that only sends may never read the rest of its one request.
        let is_feed = self.writes.len() > 1 || unacknowledged_length > 0;
        let oldest_write = self.writes.front().filter(|_| is_feed);
        Ok(oldest_write.map_or(Duration::ZERO, |(_, time)| now - *time))
    }

    /// `None` if the sockets show none of the states.
    pub fn read_request_state(&self) -> Option<RequestState> {
        let sent_length = self.count_request_bytes()?;
        let unread_length = count_peer_unread_bytes(self.local, self.service).unwrap_or(0);
        let info = read_tcp_info(self.descriptor).ok()?;
        match info.tcpi_state {
            _ if info.tcpi_data_segs_in > 0 => Some(RequestState::Accepted),
            // After both FINs, the kernel no longer shows the service's queue.
            TCP_CLOSE | TCP_LAST_ACK => None,
            _ if unread_length < sent_length => Some(RequestState::Accepted),
            TCP_ESTABLISHED if sent_length > 0 => Some(RequestState::Unread),
            TCP_FIN_WAIT2 if sent_length > 1 => Some(RequestState::Unread),
            TCP_CLOSE_WAIT if sent_length > 0 => Some(RequestState::Discarded),
            _ => None,
        }
    }

    /// Whether a service on this host has bytes of the request in its socket.
    pub fn has_unread_request(&self) -> bool {
        self.count_request_bytes() > Some(0)
            && count_peer_unread_bytes(self.local, self.service).is_ok_and(|length| length > 0)
    }

    /// Those that the service's kernel has acknowledged. The SYN and the FIN count as one byte each.
    fn count_request_bytes(&self) -> Option<u64> {
        let length = read_tcp_info(self.descriptor).ok()?.tcpi_bytes_acked;
        Some(length.saturating_sub(1 + self.header_length))
    }

    fn record_offsets(&mut self, now: Instant, read_offset: u64, end_offset: u64) {
        self.read_offset = self.read_offset.max(read_offset);
        if self.writes.back().is_none_or(|(end, _)| *end < end_offset) {
            self.writes.truncate(MAX_WRITE_COUNT - 1);
            self.writes.push_back((end_offset, now));
        }
        self.writes.retain(|(end, _)| *end > self.read_offset);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_later_fin_is_no_second_unread_message() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut socket = TcpStream::connect(address).await.unwrap();
        let (start, mut delay) = (Instant::now(), ReadDelay::new(&socket, 0).unwrap());
        socket.write_all(b"request").await.unwrap();
        for time in [start, start + Duration::from_secs(5)] {
            while count_unacknowledged_bytes(delay.descriptor).unwrap() > 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert_eq!(delay.measure_delay(time).unwrap(), Duration::ZERO);
            socket.shutdown().await.unwrap();
        }
    }
}
