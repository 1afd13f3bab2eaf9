//! Repeats the connection attempts that a service's full accept queue has dropped
//! (journal/accept-queue-overflow-after-an-outage.md).

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{CONNECT_TIMEOUT, QUEUE_COUNT};
use crate::relay::tcp::read_tcp_info;

/// Linux repeats a SYN at multiples of this time, so those of a burst stay a burst.
const SYN_INTERVAL: Duration = Duration::from_secs(1);
/// An unanswered attempt is first examined after this time, which precedes its repetition.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(800);
/// The first timeout of a repeated attempt is this time plus four RTTs. Each further one is twice as long.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(50);

pub struct ConnectRetries {
    /// The address, the time and the RTT of the service's latest handshake.
    latest_handshake: Mutex<Option<(SocketAddr, Instant, Duration)>>,
    /// Each repeats one attempt at a time.
    queues: [Semaphore; QUEUE_COUNT],
}

impl ConnectRetries {
    pub fn new() -> Self {
        Self {
            latest_handshake: Mutex::default(),
            queues: std::array::from_fn(|_| Semaphore::new(1)),
        }
    }

    /// Waits for a socket from `start_attempt` to connect to `address`.
    pub async fn connect_socket<F: Future<Output = io::Result<TcpStream>>>(
        &self,
        vehicle_hash: u64,
        address: SocketAddr,
        start_attempt: impl Fn() -> F,
    ) -> io::Result<TcpStream> {
        let socket = start_attempt().await?;
        let (start, mut delay) = (Instant::now(), FIRST_CHECK_DELAY);
        let rtt = loop {
            if let Ok(result) =
                timeout_at(start + delay.min(CONNECT_TIMEOUT), socket.writable()).await
            {
                return result.and_then(|()| self.complete_attempt(socket, address));
            }
            match self.find_handshake(address) {
                Some((time, rtt))
                    if time + SYN_INTERVAL >= start
                        && delay > 4 * rtt
                        && is_connecting(&socket) =>
                {
                    break rtt;
                }
                _ if delay >= CONNECT_TIMEOUT => return Err(ErrorKind::TimedOut.into()),
                _ => delay += SYN_INTERVAL,
            }
        };
        drop(socket);
        let repeat_attempt = async {
            let _permit = self.queues[vehicle_hash as usize % QUEUE_COUNT]
                .acquire()
                .await;
            let mut duration = MIN_RETRY_TIMEOUT;
            loop {
                let socket = start_attempt().await?;
                let _ = timeout(duration + 4 * rtt, socket.writable()).await;
                if !is_connecting(&socket) {
                    return self.complete_attempt(socket, address);
                }
                duration = FIRST_CHECK_DELAY.min(2 * duration);
            }
        };
        tokio::select! {
            biased;
            result = repeat_attempt => result,
            () = self.wait_for_silence(address, start) => Err(ErrorKind::TimedOut.into()),
        }
    }

    /// Waits until `address` has completed no handshake for `CONNECT_TIMEOUT`, from `start` on.
    async fn wait_for_silence(&self, address: SocketAddr, mut start: Instant) {
        loop {
            sleep_until(start + CONNECT_TIMEOUT).await;
            match self.find_handshake(address) {
                Some((time, _)) if time > start => start = time,
                _ => return,
            }
        }
    }

    fn find_handshake(&self, address: SocketAddr) -> Option<(Instant, Duration)> {
        let (latest_address, time, rtt) = (*self.latest_handshake.lock().unwrap())?;
        (latest_address == address).then_some((time, rtt))
    }

    fn complete_attempt(&self, socket: TcpStream, address: SocketAddr) -> io::Result<TcpStream> {
        if let Some(error) = socket.take_error()? {
            return Err(error);
        }
        let rtt_us = read_tcp_info(socket.as_raw_fd()).map_or(0, |info| info.tcpi_rtt);
        let handshake = (
            address,
            Instant::now(),
            Duration::from_micros(rtt_us.into()),
        );
        *self.latest_handshake.lock().unwrap() = Some(handshake);
        Ok(socket)
    }
}

/// Asks the kernel, because the runtime of a busy process learns of a handshake late.
fn is_connecting(socket: &TcpStream) -> bool {
    const TCP_SYN_SENT: u8 = 2;
    read_tcp_info(socket.as_raw_fd()).is_ok_and(|info| info.tcpi_state == TCP_SYN_SENT)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::super::{PortTable, ServiceDialer, UdpSources};
    use super::*;
    use crate::daemon::descriptors::Priority;

    #[tokio::test]
    async fn a_burst_waits_beyond_the_connect_timeout_only_while_its_service_accepts() {
        const CONNECTION_COUNT: usize = 120;
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (listener, directory) = (socket.listen(5).unwrap(), tempfile::tempdir().unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let sources = Arc::new(UdpSources::new(PortTable::open(directory.path(), 0)));
        let dialer = ServiceDialer::new(&address.try_into().unwrap(), &[], &sources);
        let send_message = async |_| {
            let mut socket = dialer.connect_tcp("vehicle", Priority::Standard).await?;
            socket.write_all(b"message").await.map(|()| socket)
        };
        let service = tokio::spawn(async move {
            for _ in 0..CONNECTION_COUNT {
                let mut socket = listener.accept().await.unwrap().0;
                socket.read_exact(&mut [0; 7]).await.unwrap();
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            listener
        });
        let results = join_all((0..CONNECTION_COUNT + 30).map(send_message)).await;
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        assert!((1..=30).contains(&errors.len()), "{} errors", errors.len());
        assert!(
            errors
                .iter()
                .all(|error| error.kind() == ErrorKind::TimedOut)
        );
        service.abort();
    }
}
