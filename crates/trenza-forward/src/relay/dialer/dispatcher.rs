//! Makes the attempts of a service's [`ConnectionQueue`], in one task that runs while streams wait.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use socket2::Socket;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use trenza_linux::descriptors::{Priority, check_descriptor};

use super::queue::{Attempt, AttemptResult, ConnectionQueue, Failure};
use super::sources::Sources;
use super::unix::connect_unix;
use super::{CONNECT_TIMEOUT, ServiceDialer, Target, hash_name};
use crate::relay::stream::StreamPosition;
use crate::relay::tcp::{Transport, read_tcp_info};

/// The resolution of the queue's timers.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A service is overloaded from when a stream has waited this long until none waits.
const OVERLOAD_DELAY: Duration = Duration::from_secs(2);
const TCP_SYN_SENT: u8 = 2;

type Waiter = oneshot::Sender<io::Result<(Socket, WindowSlot)>>;

#[derive(Default)]
pub struct Dispatcher {
    queue: Mutex<ConnectionQueue<Waiter>>,
    /// Locked before `queue` by those that start or end the task.
    is_running: Mutex<bool>,
    change: Notify,
}

impl Dispatcher {
    fn access_queue<T>(&self, access: impl FnOnce(&mut ConnectionQueue<Waiter>) -> T) -> T {
        access(&mut self.queue.lock().unwrap())
    }

    fn is_service_accepting(&self) -> bool {
        let time = self.access_queue(|queue| queue.get_accept_time());
        time.is_some_and(|time| time.elapsed() < CONNECT_TIMEOUT)
    }
}

/// A connection's share of its address's window, for the time until its first ACK.
pub struct WindowSlot {
    dispatcher: Arc<Dispatcher>,
    pub address: SocketAddr,
    is_held: bool,
    /// The vehicle whose next connection may have to follow this one.
    vehicle: Option<u64>,
}

impl WindowSlot {
    pub fn set_held(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.is_held, is_held) != is_held {
            let change = if is_held { 1 } else { -1 };
            self.dispatcher
                .access_queue(|queue| queue.add_unconfirmed(self.address, change));
            self.dispatcher.change.notify_one();
        }
    }

    /// Lets the vehicle's next connection begin, although the service has not confirmed this one.
    pub fn release_vehicle(&mut self) {
        if let Some(vehicle) = self.vehicle.take() {
            (self.dispatcher).access_queue(|queue| queue.release_vehicle(self.address, vehicle));
            self.dispatcher.change.notify_one();
        }
    }

    /// Whether any address of the service has accepted a connection within `CONNECT_TIMEOUT`.
    pub fn is_service_accepting(&self) -> bool {
        self.dispatcher.is_service_accepting()
    }
}

impl Drop for WindowSlot {
    fn drop(&mut self) {
        self.set_held(false);
        self.release_vehicle();
    }
}

/// Removes a cancelled waiter.
struct WaiterGuard<'a>(&'a Dispatcher, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.access_queue(|queue| queue.remove_waiter(self.1));
    }
}

impl ServiceDialer {
    /// The slot of a restored connection to `address`. It is not held yet.
    pub fn create_slot(&self, address: SocketAddr) -> WindowSlot {
        WindowSlot {
            dispatcher: Arc::clone(&self.dispatcher),
            address,
            is_held: false,
            vehicle: None,
        }
    }

    /// Waits in the service's queue for a connection, which takes no descriptor that is reserved for
    /// a higher `priority`. Every caller passes an equivalent `report_overload`.
    /// With `is_ordered`, the service accepts the vehicle's connections in the order of their positions.
    pub async fn connect_tcp(
        &self,
        vehicle_name: &str,
        position: StreamPosition,
        is_ordered: bool,
        priority: Priority,
        report_overload: impl Fn(bool) + Send + 'static,
    ) -> io::Result<(Transport, WindowSlot)> {
        let (waiter, connection) = oneshot::channel();
        let (dispatcher, vehicle) = (&*self.dispatcher, hash_name(vehicle_name));
        let id = dispatcher.access_queue(|queue| {
            let id = queue.add_waiter(Instant::now(), vehicle, position, waiter);
            if is_ordered {
                queue.require_order(vehicle);
            }
            id
        });
        let _guard = WaiterGuard(dispatcher, id);
        if !std::mem::replace(&mut *dispatcher.is_running.lock().unwrap(), true) {
            tokio::spawn(self.clone().serve_queue(report_overload));
        }
        dispatcher.change.notify_one();
        let (socket, slot) = connection.await.map_err(io::Error::other)??;
        check_priority(&socket, priority)?;
        Ok((Transport::register(socket)?, slot))
    }

    async fn serve_queue(self, report_overload: impl Fn(bool)) {
        let (dispatcher, mut attempts) = (&*self.dispatcher, FuturesUnordered::new());
        let mut last_error = ErrorKind::AddrNotAvailable.into();
        let mut latest_attempt = oneshot::channel::<()>().1;
        loop {
            let addresses = self.resolve_addresses().await.unwrap_or_else(|error| {
                last_error = error;
                Vec::new()
            });
            {
                let mut is_running = dispatcher.is_running.lock().unwrap();
                let (mut queue, now) = (dispatcher.queue.lock().unwrap(), Instant::now());
                while let Some((waiter, failure)) = queue.take_failure(now, &addresses) {
                    let error = match (failure, last_error.raw_os_error()) {
                        (Failure::TimedOut, _) => ErrorKind::TimedOut.into(),
                        (Failure::Refused, Some(code)) => io::Error::from_raw_os_error(code),
                        (Failure::Refused, None) => {
                            io::Error::new(last_error.kind(), last_error.to_string())
                        }
                    };
                    drop(waiter.send(Err(error)));
                }
                let Some(oldest_time) = queue.get_oldest_time() else {
                    queue.clear_attempts(&addresses);
                    *is_running = false;
                    return report_overload(false);
                };
                if now >= oldest_time + OVERLOAD_DELAY {
                    report_overload(true);
                }
                while let Some(attempt) = queue.start_attempt(now, &addresses) {
                    // Threads return their sockets in any order, and mostly connect in this one.
                    let (sender, receiver) = oneshot::channel();
                    let predecessor = std::mem::replace(&mut latest_attempt, receiver);
                    attempts.push(self.run_attempt(attempt, predecessor.map(|_| drop(sender))));
                }
            }
            tokio::select! {
                biased;
                Some(result) = attempts.next() => last_error = result.err().unwrap_or(last_error),
                () = dispatcher.change.notified() => {}
                () = sleep(CHECK_INTERVAL) => {}
            }
        }
    }

    /// Gives its connection to the next waiter. It awaits `predecessor` after it has sent its SYN.
    async fn run_attempt(
        &self,
        attempt: Attempt,
        predecessor: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let address = attempt.address;
        let connection = match &self.target {
            Target::Network(addresses) => {
                let socket = self.start_connection("", Priority::Realtime, address).await;
                predecessor.await;
                let connection = async { self.wait_for_handshake(socket?, address).await }.await;
                if matches!(connection, Ok(Some(_))) {
                    addresses.promote_address(address);
                }
                connection.map(|each| each.map(|(socket, rtt)| (socket.into(), rtt)))
            }
            Target::Unix(path) => {
                let path = Arc::clone(path);
                let connection = self.open_socket("", move |_| connect_unix(&path)).await;
                predecessor.await;
                if matches!(connection, Ok(None)) {
                    // The kernel has no event for room in an accept queue.
                    sleep(CHECK_INTERVAL).await;
                }
                connection.map(|each| each.map(|socket| (socket, Duration::ZERO)))
            }
        };
        let result = match connection {
            Ok(Some((_, rtt))) => AttemptResult::Connected { rtt },
            Ok(None) => AttemptResult::Dropped,
            Err(_) => AttemptResult::Failed,
        };
        let dispatcher = Arc::clone(&self.dispatcher);
        dispatcher.access_queue(|queue| queue.end_attempt(Instant::now(), attempt, result));
        if let Some((socket, _)) = connection?
            && let Some((vehicle, waiter)) =
                dispatcher.access_queue(|queue| queue.pop_waiter(attempt))
        {
            let mut slot = WindowSlot {
                dispatcher,
                address,
                is_held: false,
                vehicle: Some(vehicle),
            };
            slot.set_held(true);
            let _ = waiter.send(Ok((socket, slot)));
        }
        Ok(())
    }

    /// Makes one attempt outside the queue.
    pub(super) async fn attempt_tcp(
        &self,
        vehicle_name: &str,
        priority: Priority,
        address: SocketAddr,
    ) -> io::Result<std::net::TcpStream> {
        let socket = self
            .start_connection(vehicle_name, priority, address)
            .await?;
        let connection = self.wait_for_handshake(socket, address).await?;
        Ok(connection.ok_or(ErrorKind::TimedOut)?.0)
    }

    async fn start_connection(
        &self,
        vehicle_name: &str,
        priority: Priority,
        address: SocketAddr,
    ) -> io::Result<TcpStream> {
        let open = move |sources: &Sources| sources.start_tcp_connection(address);
        let socket = TcpStream::from_std(self.open_socket(vehicle_name, open).await?.into())?;
        check_priority(&socket, priority)?;
        Ok(socket)
    }

    /// Returns the connection and its RTT, or `None` if the SYN was dropped. It does not yield if
    /// the handshake is complete.
    async fn wait_for_handshake(
        &self,
        socket: TcpStream,
        address: SocketAddr,
    ) -> io::Result<Option<(std::net::TcpStream, Duration)>> {
        let (start, mut is_ready) = (Instant::now(), false);
        loop {
            // The runtime of a busy process learns of a handshake later than the kernel.
            let info = read_tcp_info(socket.as_raw_fd()).ok();
            if is_ready || info.is_some_and(|info| info.tcpi_state != TCP_SYN_SENT) {
                socket.take_error()?.map_or(Ok(()), Err)?;
                let rtt = Duration::from_micros(info.map_or(0, |info| info.tcpi_rtt.into()));
                return Ok(Some((socket.into_std()?, rtt)));
            }
            let now = Instant::now();
            if now
                >= start
                    + self
                        .dispatcher
                        .access_queue(|queue| queue.get_syn_timeout(now, address))
            {
                return Ok(None);
            }
            is_ready = timeout(CHECK_INTERVAL, socket.writable()).await.is_ok();
        }
    }
}

fn check_priority(socket: &impl AsRawFd, priority: Priority) -> io::Result<()> {
    check_descriptor(socket, priority)
        .map_err(|error| io::Error::new(ErrorKind::QuotaExceeded, error))
}
