//! Repeats the connection attempts that a service's full accept queue has dropped
//! (journal/accept-queue-overflow-after-an-outage.md).

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::CONNECT_TIMEOUT;
use crate::relay::tcp::read_tcp_info;

/// Linux repeats a SYN at multiples of this time, so those of a burst stay a burst.
const SYN_INTERVAL: Duration = Duration::from_secs(1);
/// An unanswered attempt is first examined after this time, which precedes its repetition.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(800);
/// The first timeout of a repeated attempt is this time plus four RTTs. Each further one is twice as long.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(50);

pub struct ConnectRetries {
    /// The time and the RTT of each address's latest handshake.
    latest_handshakes: Mutex<HashMap<SocketAddr, (Instant, Duration)>>,
    /// By the vehicle's hash. Each repeats one attempt at a time, and has one strong reference for each attempt.
    queues: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

impl ConnectRetries {
    pub fn new() -> Self {
        Self {
            latest_handshakes: Mutex::default(),
            queues: Mutex::default(),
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
        let queue = self.join_queue(vehicle_hash);
        let repeat_attempt = async {
            let _permit = queue.acquire().await;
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
            () = wait_for_queue_growth(&queue, start) => Err(ErrorKind::TimedOut.into()),
        }
    }

    fn join_queue(&self, vehicle_hash: u64) -> Arc<Semaphore> {
        let mut queues = self.queues.lock().unwrap();
        if let Some(queue) = queues.get(&vehicle_hash).and_then(Weak::upgrade) {
            return queue;
        }
        queues.retain(|_, queue| queue.strong_count() > 0);
        let queue = Arc::new(Semaphore::new(1));
        queues.insert(vehicle_hash, Arc::downgrade(&queue));
        queue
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
        let handshakes = self.latest_handshakes.lock().unwrap();
        handshakes.get(&address).copied()
    }

    fn complete_attempt(&self, socket: TcpStream, address: SocketAddr) -> io::Result<TcpStream> {
        if let Some(error) = socket.take_error()? {
            return Err(error);
        }
        let rtt_us = read_tcp_info(socket.as_raw_fd()).map_or(0, |info| info.tcpi_rtt);
        let handshake = (Instant::now(), Duration::from_micros(rtt_us.into()));
        let mut handshakes = self.latest_handshakes.lock().unwrap();
        handshakes.retain(|_, (time, _)| time.elapsed() < CONNECT_TIMEOUT);
        handshakes.insert(address, handshake);
        Ok(socket)
    }
}

/// Waits until `queue` has grown over `GROWTH_SAMPLE_COUNT` or more intervals, and shrunk in none. That
/// takes at least `CONNECT_TIMEOUT` from `start`. The backlog of an outage arrives at once and then
/// shrinks. That of an overload keeps growing, and only a refusal moves its forward.
async fn wait_for_queue_growth(queue: &Arc<Semaphore>, start: Instant) {
    const GROWTH_SAMPLE_COUNT: u32 = 4;
    let interval = CONNECT_TIMEOUT / (GROWTH_SAMPLE_COUNT + 1);
    sleep_until(start + interval).await;
    let mut length = Arc::strong_count(queue);
    let (mut initial_length, mut sample_count) = (length, 0);
    while sample_count < GROWTH_SAMPLE_COUNT || length == initial_length {
        sleep(interval).await;
        let previous_length = std::mem::replace(&mut length, Arc::strong_count(queue));
        sample_count += 1;
        if length < previous_length {
            (initial_length, sample_count) = (length, 0);
        }
    }
}

/// Asks the kernel, because the runtime of a busy process learns of a handshake late.
fn is_connecting(socket: &TcpStream) -> bool {
    const TCP_SYN_SENT: u8 = 2;
    read_tcp_info(socket.as_raw_fd()).is_ok_and(|info| info.tcpi_state == TCP_SYN_SENT)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::super::{ServiceDialer, UdpSources};
    use super::*;
    use crate::daemon::descriptors::Priority;

    #[test]
    fn only_the_attempts_of_one_vehicle_share_a_queue() {
        let retries = ConnectRetries::new();
        let [first, second, other] = [1, 1, 257].map(|hash| retries.join_queue(hash));
        let _permit = first.try_acquire().unwrap();
        assert!(second.try_acquire().is_err());
        assert!(other.try_acquire().is_ok());
    }

    #[tokio::test]
    async fn a_burst_waits_beyond_the_connect_timeout_only_while_its_service_accepts() {
        const CONNECTION_COUNT: usize = 120;
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (listener, directory) = (socket.listen(5).unwrap(), tempfile::tempdir().unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let sources = UdpSources::open(directory.path(), 0);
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
