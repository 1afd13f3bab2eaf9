//! Measures for how long a service has left the bytes of a TCP connection unread.
//!
//! Invariant: a delay is a lower bound, and bytes count as read only if the service's own socket
//! shows it. An acknowledgment from its kernel proves nothing.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Instant;

use tokio::net::TcpStream;
use trenza_linux::peer_socket::{count_peer_unread_bytes, find_local_interface};

use super::monitor::Measurement;
use crate::relay::tcp::{count_unacknowledged_bytes, read_tcp_info};

/// Further writes share the latest entry.
const MAX_WRITE_COUNT: usize = 64;
/// Values of `tcpi_state`.
const TCP_FIN_WAIT1: u8 = 4;
const TCP_FIN_WAIT2: u8 = 5;

pub struct ReadDelay {
    descriptor: RawFd,
    local: SocketAddr,
    service: SocketAddr,
    /// That of the service's address, or 0. The first sample looks it up.
    interface_index: Option<u32>,
    read_offset: u64,
    /// The end offset of unread bytes, and the sample that first saw them. Oldest first.
    writes: VecDeque<(u64, Instant)>,
    /// It still holds while nothing is written.
    latest: Measurement,
}

impl ReadDelay {
    /// `socket` has to stay open while this is used.
    pub fn new(socket: &TcpStream) -> io::Result<Self> {
        Ok(Self {
            descriptor: socket.as_raw_fd(),
            local: socket.local_addr()?,
            service: socket.peer_addr()?,
            interface_index: None,
            // `tcpi_bytes_acked` counts the SYN.
            read_offset: 1,
            writes: VecDeque::new(),
            latest: Measurement::Unknown,
        })
    }

    pub fn take_sample(&mut self, now: Instant) -> Measurement {
        self.latest = self.measure_sockets(now).unwrap_or_default();
        self.latest
    }

    fn measure_sockets(&mut self, now: Instant) -> io::Result<Measurement> {
        let read_end_offset = || -> io::Result<(u64, u64)> {
            let acknowledged_offset = read_tcp_info(self.descriptor)?.tcpi_bytes_acked;
            let length = count_unacknowledged_bytes(self.descriptor)?;
            Ok((acknowledged_offset + length, length))
        };
        if read_end_offset()?.0 <= self.read_offset {
            return Ok(self.latest);
        }
        let find_interface = || find_local_interface(self.service.ip()).unwrap_or(0);
        let interface_index = *self.interface_index.get_or_insert_with(find_interface);
        // In this order, a concurrent write or acknowledgment can only shorten the result.
        let unread_length = count_peer_unread_bytes(self.local, self.service, interface_index).ok();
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
        let waiting_length = unacknowledged_length.max(unread_length.unwrap_or(0));
        let previous_offset = self.read_offset;
        self.record_offsets(now, end_offset.saturating_sub(waiting_length), end_offset);
        // A service that only sends may never read the rest of its one request.
        let is_feed = self.writes.len() > 1 || unacknowledged_length > 0;
        let has_read = self.read_offset > previous_offset || self.latest == Measurement::Read;
        Ok(match self.writes.front().filter(|(_, time)| *time < now) {
            Some((_, time)) if is_feed => Measurement::Unread(now - *time),
            Some((_, time)) if read_tcp_info(self.descriptor)?.tcpi_data_segs_in == 0 => {
                Measurement::UnreadRequest(now - *time)
            }
            None if unread_length.is_some() && has_read => Measurement::Read,
            _ => Measurement::Unknown,
        })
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
    use std::io::Read;
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;

    use super::*;

    async fn connect_sockets() -> (TcpStream, std::net::TcpStream, ReadDelay) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let socket = TcpStream::connect(address).await.unwrap();
        let delay = ReadDelay::new(&socket).unwrap();
        (socket, listener.accept().unwrap().0, delay)
    }

    async fn sample_after_acknowledgment(delay: &mut ReadDelay, time: Instant) -> Measurement {
        while count_unacknowledged_bytes(delay.descriptor).unwrap() > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        delay.take_sample(time)
    }

    #[tokio::test]
    async fn a_later_fin_is_no_second_unread_message() {
        let (start, (mut socket, _server, mut delay)) = (Instant::now(), connect_sockets().await);
        socket.write_all(b"request").await.unwrap();
        for time in [start, start + Duration::from_secs(5)] {
            let measurement = sample_after_acknowledgment(&mut delay, time).await;
            assert!(!matches!(
                measurement,
                Measurement::Read | Measurement::Unread(_)
            ));
            socket.shutdown().await.unwrap();
        }
    }

    #[tokio::test]
    async fn only_a_socket_that_is_found_shows_reads_and_delays() {
        for is_found in [true, false] {
            let (mut socket, mut server, mut delay) = connect_sockets().await;
            if !is_found {
                delay.service.set_port(1);
            }
            let mut time = Instant::now();
            for (write_length, read_length, expected) in [
                (0, 0, Measurement::Unknown),
                (5, 5, Measurement::Read),
                (0, 0, Measurement::Read),
                (5, 0, Measurement::Read),
                (0, 0, Measurement::UnreadRequest(Duration::from_secs(1))),
                (5, 0, Measurement::Unread(Duration::from_secs(2))),
                (0, 10, Measurement::Read),
            ] {
                socket.write_all(&vec![0; write_length]).await.unwrap();
                server.read_exact(&mut vec![0; read_length]).unwrap();
                time += Duration::from_secs(1);
                let expected = if is_found {
                    expected
                } else {
                    Measurement::Unknown
                };
                assert_eq!(
                    sample_after_acknowledgment(&mut delay, time).await,
                    expected
                );
            }
        }
    }
}
