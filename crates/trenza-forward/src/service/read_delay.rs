//! Measures for how long a service has left the bytes of a connection unread.
//!
//! Invariant: a delay is a lower bound, and bytes count as read only if the service's own socket
//! shows it. An acknowledgment from its kernel proves nothing.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Instant;

use trenza_linux::peer_socket::{count_peer_unread_bytes, find_local_interface};

use super::monitor::Measurement;
use crate::relay::tcp::{ProgramSocket, count_unacknowledged_bytes, read_tcp_info};

/// Further writes share the latest entry.
const MAX_WRITE_COUNT: usize = 64;
/// Values of `tcpi_state`.
const TCP_FIN_WAIT1: u8 = 4;
const TCP_FIN_WAIT2: u8 = 5;

#[derive(Default)]
pub struct ReadDelay {
    /// The relay's and the service's, for TCP. The first sample looks them up.
    addresses: Option<[SocketAddr; 2]>,
    /// For a Unix socket, the charged and the queued bytes at the previous sample.
    charges: [u64; 2],
    /// That of the service's address, or 0. The first sample looks it up.
    interface_index: Option<u32>,
    read_offset: u64,
    /// The end offset of unread bytes, and the sample that first saw them. Oldest first.
    writes: VecDeque<(u64, Instant)>,
    /// It still holds while nothing is written.
    latest: Measurement,
}

impl ReadDelay {
    pub fn take_sample(&mut self, now: Instant, socket: &ProgramSocket) -> Measurement {
        let stream = &socket.stream;
        let result = match stream.get_charged_bytes() {
            Some(charged_bytes) => self.measure_unix_socket(now, socket, charged_bytes),
            None => {
                let find_addresses = || Some([stream.local_addr().ok()?, stream.peer_addr().ok()?]);
                self.addresses = self.addresses.or_else(find_addresses);
                self.measure_sockets(now, stream.as_raw_fd())
            }
        };
        self.latest = result.unwrap_or_default();
        self.latest
    }

    /// The kernel shows the memory of the unread writes, so that is the unit of the offsets.
    fn measure_unix_socket(
        &mut self,
        now: Instant,
        socket: &ProgramSocket,
        charged_bytes: u64,
    ) -> io::Result<Measurement> {
        if charged_bytes <= self.read_offset {
            return Ok(self.latest);
        }
        let queued_bytes = count_unacknowledged_bytes(socket.as_raw_fd())?;
        let previous = std::mem::replace(&mut self.charges, [charged_bytes, queued_bytes]);
        self.record_offsets(
            now,
            charged_bytes.saturating_sub(queued_bytes),
            charged_bytes,
        );
        let has_read = queued_bytes == 0
            || (charged_bytes > previous[0] && queued_bytes <= previous[1])
            || self.latest == Measurement::Read;
        Ok(match self.writes.front().filter(|(_, time)| *time < now) {
            Some((_, time)) if self.writes.len() > 1 => Measurement::Unread(now - *time),
            Some((_, time)) if socket.has_undelivered_input() => Measurement::Unread(now - *time),
            Some((_, time)) if socket.count_received_bytes() == 0 => {
                Measurement::UnreadRequest(now - *time)
            }
            None if has_read => Measurement::Read,
            _ => Measurement::Unknown,
        })
    }

    fn measure_sockets(&mut self, now: Instant, descriptor: RawFd) -> io::Result<Measurement> {
        let [local, service] = self.addresses.ok_or(io::ErrorKind::NotConnected)?;
        // `tcpi_bytes_acked` counts the SYN.
        self.read_offset = self.read_offset.max(1);
        let read_end_offset = || -> io::Result<(u64, u64)> {
            let acknowledged_offset = read_tcp_info(descriptor)?.tcpi_bytes_acked;
            let length = count_unacknowledged_bytes(descriptor)?;
            Ok((acknowledged_offset + length, length))
        };
        if read_end_offset()?.0 <= self.read_offset {
            return Ok(self.latest);
        }
        let find_interface = || find_local_interface(service.ip()).unwrap_or(0);
        let interface_index = *self.interface_index.get_or_insert_with(find_interface);
        // In this order, a concurrent write or acknowledgment can only shorten the result.
        let unread_length = count_peer_unread_bytes(local, service, interface_index).ok();
        let (end_offset, unacknowledged_length) = read_end_offset()?;
        // The FIN counts as one byte, but is no further message.
        if let Some((end, _)) = self.writes.back_mut()
            && *end + 1 == end_offset
            && matches!(
                read_tcp_info(descriptor)?.tcpi_state,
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
            Some((_, time)) if read_tcp_info(descriptor)?.tcpi_data_segs_in == 0 => {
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

    use socket2::SockRef;

    use super::*;
    use crate::relay::tcp::Transport;

    fn connect_sockets() -> (
        std::sync::Arc<ProgramSocket>,
        std::net::TcpStream,
        ReadDelay,
    ) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        let socket = ProgramSocket::for_service(
            Transport::register(socket.into()).unwrap(),
            &Default::default(),
        );
        (socket, listener.accept().unwrap().0, ReadDelay::default())
    }

    async fn sample_after_acknowledgment(
        delay: &mut ReadDelay,
        time: Instant,
        socket: &ProgramSocket,
    ) -> Measurement {
        while count_unacknowledged_bytes(socket.as_raw_fd()).unwrap() > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        delay.take_sample(time, socket)
    }

    #[tokio::test]
    async fn a_later_fin_is_no_second_unread_message() {
        let (start, (socket, _server, mut delay)) = (Instant::now(), connect_sockets());
        SockRef::from(&socket.stream).send(b"request").unwrap();
        for time in [start, start + Duration::from_secs(5)] {
            let measurement = sample_after_acknowledgment(&mut delay, time, &socket).await;
            assert!(!matches!(
                measurement,
                Measurement::Read | Measurement::Unread(_)
            ));
            SockRef::from(&socket.stream)
                .shutdown(std::net::Shutdown::Write)
                .unwrap();
        }
    }

    #[tokio::test]
    async fn only_a_socket_that_is_found_shows_reads_and_delays() {
        for is_found in [true, false] {
            let (socket, mut server, mut delay) = connect_sockets();
            if !is_found {
                delay.addresses = Some([
                    socket.stream.local_addr().unwrap(),
                    ([127, 0, 0, 1], 1).into(),
                ]);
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
                SockRef::from(&socket.stream)
                    .send(&vec![0; write_length])
                    .unwrap();
                server.read_exact(&mut vec![0; read_length]).unwrap();
                time += Duration::from_secs(1);
                let expected = if is_found {
                    expected
                } else {
                    Measurement::Unknown
                };
                assert_eq!(
                    sample_after_acknowledgment(&mut delay, time, &socket).await,
                    expected
                );
            }
        }
    }
}
