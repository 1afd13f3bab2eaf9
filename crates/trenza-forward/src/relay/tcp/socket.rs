//! A program's socket. It turns what the kernel reports into the events of both directions.

use std::collections::HashMap;
use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::timeout;
use trenza::StreamSink;
use trenza_linux::tcp_info::{count_unacknowledged_bytes, read_tcp_info};

use trenza_linux::segment_filter::{block_retransmissions, block_segments, count_dropped_segments};

use super::client_state::{ClientState, MIN_BACKLOG_LENGTH};
use super::inbound::Inbound;
use super::input_check::InputCheck;
use super::input_copy::InputCopy;
use super::outbound::{Outbound, Reset, Role, SEGMENT_CHECK_INTERVAL, State};
use super::syn_counter::{SegmentCounts, SynCounter};
use super::transport::Transport;
use crate::relay::TrafficCounters;

/// The value of `tcpi_state` after a reset, and after both FINs.
const TCP_CLOSE: u8 = 7;
/// Every host accepts a segment of this length (RFC 9293 section 3.7.1).
const DEFAULT_SEGMENT_LENGTH: usize = 536;
/// A message that is undelivered this long after its FIN is stalled. It exceeds a satellite's RTT,
/// and precedes the earliest keepalive probe, which comes after 1 s.
const STALL_DELAY: Duration = Duration::from_millis(750);

/// A service's socket takes this many bytes at once, so its answer shows that it has them.
pub const MAX_UNCONFIRMED_LENGTH: u64 = 4 << 10;

/// The connection to a client or a service. Only one task may wait for it.
pub struct ProgramSocket {
    /// Only the relay may read, write or take its error.
    pub stream: Transport,
    pub(super) counters: Arc<TrafficCounters>,
    role: Role,
    /// Set before the first write of a stream's byte.
    has_stream_bytes: AtomicBool,
    directions: Mutex<Directions>,
}

pub(super) struct Directions {
    pub outbound: Outbound,
    pub inbound: Inbound,
    /// The bytes that have been taken from the socket.
    pub read_length: u64,
    /// Whether the stream's peer had acknowledged all of those when the relay failed.
    pub is_stream_empty: bool,
    pub has_forwarded_fin: bool,
    /// Whether the relay has passed all of the stream to the socket.
    has_read_end: bool,
    /// What the stream has not taken of those bytes. An upgrade in place finds no byte in a task.
    pub unsent_bytes: Vec<u8>,
    /// What has been read from the stream, and waits for room in the socket.
    pub unwritten_bytes: Vec<u8>,
    syn_counter: SynCounter,
    pub input_check: Option<Box<InputCheck>>,
    pub input_copy: Option<Box<InputCopy>>,
    pub client_state: ClientState,
    /// When the socket last had enough bytes to close its window.
    pub backlog_time: Option<Instant>,
    waker: Option<Waker>,
}

impl Directions {
    /// The relay has taken `bytes` from the socket.
    pub fn record_input(&mut self, bytes: &[u8]) {
        self.read_length += bytes.len() as u64;
        if bytes.len() as u64 >= MIN_BACKLOG_LENGTH {
            self.backlog_time = Some(Instant::now());
        }
        (self.input_copy.iter_mut()).for_each(|copy| copy.record_bytes(bytes));
    }
}

impl ProgramSocket {
    pub fn for_service(stream: Transport, counters: &Arc<TrafficCounters>) -> Arc<Self> {
        let inbound = if stream.is_unix() {
            Inbound::Open
        } else {
            Inbound::Unconfirmed
        };
        Self::new(stream, counters, Role::Service, inbound)
    }

    fn new(
        stream: Transport,
        counters: &Arc<TrafficCounters>,
        role: Role,
        inbound: Inbound,
    ) -> Arc<Self> {
        let input_check =
            (stream.as_tcp().filter(|_| role == Role::Service)).and_then(InputCheck::for_service);
        Arc::new(Self {
            stream,
            counters: Arc::clone(counters),
            role,
            has_stream_bytes: AtomicBool::new(false),
            directions: Mutex::new(Directions {
                outbound: Outbound::new(role),
                inbound,
                read_length: 0,
                is_stream_empty: false,
                has_forwarded_fin: false,
                has_read_end: false,
                unsent_bytes: Vec::new(),
                unwritten_bytes: Vec::new(),
                syn_counter: SynCounter::default(),
                input_check,
                input_copy: None,
                client_state: ClientState::Unknown,
                backlog_time: None,
                waker: None,
            }),
        })
    }

    pub(super) fn inspect<T>(&self, read: impl FnOnce(&Directions) -> T) -> T {
        read(&self.directions.lock().unwrap())
    }

    /// Wakes the task if `change` moves either direction to another state.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut Directions) -> T) -> T {
        let get_states = |each: &Directions| {
            (
                each.outbound.state(),
                each.outbound.is_delivered(),
                each.inbound,
                each.client_state,
            )
        };
        let mut directions = self.directions.lock().unwrap();
        let previous = get_states(&directions);
        let result = change(&mut directions);
        if get_states(&directions) != previous
            && let Some(waker) = &directions.waker
        {
            waker.wake_by_ref();
        }
        result
    }

    pub(super) fn wait_until(
        &self,
        predicate: impl Fn(&Directions) -> bool,
    ) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let mut directions = self.directions.lock().unwrap();
            if predicate(&directions) {
                return Poll::Ready(());
            }
            (directions.waker)
                .get_or_insert_with(|| context.waker().clone())
                .clone_from(context.waker());
            Poll::Pending
        })
    }

    /// Fails if the program has aborted. If that is not known yet, it waits for the decision.
    pub async fn check_for_abort(&self) -> io::Result<()> {
        self.check_for_reset();
        tokio::select! {
            biased;
            () = self.wait_until(|each| each.outbound.may_forward()) => Ok(()),
            error = self.wait_for_abort() => Err(error),
        }
    }

    /// Whether the socket has a reset that is an abort, or may turn out to be one.
    pub fn may_have_aborted(&self) -> bool {
        self.check_for_reset();
        self.inspect(|each| !each.outbound.may_forward())
    }

    /// Waits for the program's FIN or reset, even behind unread bytes.
    pub async fn wait_for_end(&self) {
        // The socket is not registered for urgent data, so this interest is ready only then.
        let _ = self.stream.wait_for_readiness(Interest::PRIORITY).await;
    }

    /// Whether the stream's peer has confirmed all of the program's bytes and their end.
    pub fn is_delivered(&self) -> bool {
        self.inspect(|each| each.outbound.is_delivered())
    }

    /// Waits until [`is_delivered`](Self::is_delivered) returns `expected`.
    pub async fn wait_for_delivery_state(&self, expected: bool) {
        (self.wait_until(|each| each.outbound.is_delivered() == expected)).await;
    }

    /// Waits until the stream has had a byte or an end for the program.
    pub async fn wait_for_answer(&self) {
        self.wait_until(|each| self.has_stream_bytes.load(Relaxed) || each.has_read_end)
            .await;
    }

    /// Gives the outbound direction its FIN, reset and timeouts, until the program has aborted.
    pub async fn wait_for_abort(&self) -> io::Error {
        loop {
            let (state, timeout) =
                self.inspect(|each| (each.outbound.state(), each.outbound.get_timeout()));
            let handle_next_event = async {
                match timeout {
                    Some(time) => {
                        // Boxed so that the task of an idle connection keeps no room for it.
                        Box::pin(tokio::time::sleep_until(time.into())).await;
                        self.update(|each| each.outbound.handle_timeout(Instant::now()));
                    }
                    None if state == State::Open => self.wait_for_reset().await,
                    None => pending().await,
                }
            };
            if state == State::Aborted {
                return ErrorKind::ConnectionReset.into();
            }
            tokio::select! {
                biased;
                () = self.wait_until(|each| each.outbound.state() != state) => {}
                () = handle_next_event => {}
            }
        }
    }

    async fn wait_for_reset(&self) {
        if self.role == Role::Client {
            self.wait_for_end().await;
            // Boxed so that the task of an idle connection keeps no room for it.
            Box::pin(self.count_segments_after_fin()).await;
        }
        let _ = self.stream.wait_for_readiness(Interest::ERROR).await;
        self.record_reset();
    }

    /// Returns once the client's message is delivered, or its socket has an error.
    async fn count_segments_after_fin(&self) {
        // A delayed ACK would make the client repeat its FIN, which counts like a SYN.
        let _ = SockRef::from(&self.stream).set_tcp_quickack(true);
        if let Some(info) = self.read_info()
            && self.update(|each| {
                each.syn_counter
                    .handle_fin(info.tcpi_segs_in, count_sent_acks(&info))
            })
        {
            // TCP would answer one like a SYN. Without the filter, a later reset is in doubt.
            let _ = block_retransmissions(&self.stream);
        }
        let mut delay = STALL_DELAY;
        // The kernel has no event for a segment without data.
        while let Some(info) = self.read_info().filter(|info| info.tcpi_state != TCP_CLOSE) {
            let count = self.count_possible_syns(&info, 0);
            self.update(|each| each.outbound.handle_segment_count(Instant::now(), count));
            if self.inspect(|each| each.outbound.is_delivered()) {
                break;
            }
            if delay != STALL_DELAY || self.count_unacknowledged_bytes() > 0 {
                // Without a filter, more resets are in doubt, and their messages are delivered.
                let _ = self.update_filter(&info);
            }
            let wait_for_error = || self.stream.wait_for_readiness(Interest::ERROR);
            if timeout(delay, wait_for_error()).await.is_ok() {
                break;
            }
            delay = SEGMENT_CHECK_INTERVAL;
        }
    }

    /// The relay has read the end. Only then does Linux send a delayed ACK on demand, which must not
    /// count as the answer to a later segment.
    pub(super) fn acknowledge_fin(&self) {
        if self.role == Role::Client {
            let _ = SockRef::from(&self.stream).set_tcp_quickack(true);
            if let Some(info) = self.read_info().filter(|info| info.tcpi_state != TCP_CLOSE) {
                self.count_possible_syns(&info, 0);
            }
        }
    }

    /// `info` counts `reset_count` resets among the received segments.
    fn count_possible_syns(&self, info: &libc::tcp_info, reset_count: u32) -> u32 {
        let received_count = info.tcpi_segs_in.wrapping_sub(reset_count);
        self.update(|each| {
            each.syn_counter
                .handle_counts(received_count, count_sent_acks(info));
            each.syn_counter.count_possible_syns(received_count)
        })
    }

    /// `info` precedes any reset.
    fn update_filter(&self, info: &libc::tcp_info) -> io::Result<()> {
        let read_counts = |info: &libc::tcp_info| {
            io::Result::Ok(SegmentCounts {
                received_count: info.tcpi_segs_in,
                dropped_count: count_dropped_segments(&self.stream)?,
            })
        };
        let (counts, expects_acks) = (read_counts(info)?, info.tcpi_data_segs_out > 0);
        if let Some(blocked) =
            self.update(|each| each.syn_counter.select_filter(counts, expects_acks))
        {
            block_segments(&self.stream, blocked)?;
            let counts = read_counts(&read_tcp_info(self.as_raw_fd())?)?;
            self.update(|each| each.syn_counter.handle_filter(blocked, counts));
        }
        Ok(())
    }

    /// Call it once the outbound direction has ended.
    pub(super) fn remove_filter(&self) {
        if self.update(|each| each.syn_counter.finish()) {
            // It fails only if the socket has no filter.
            let _ = SockRef::from(&self.stream).detach_filter();
        }
    }

    /// Asks the kernel, because the runtime reports a reset only after its next poll. The socket's
    /// error alone does not suffice, since a write of the worker may have taken it.
    pub(super) fn check_for_reset(&self) {
        let is_shut_down = self.inspect(|each| each.inbound == Inbound::ShutDown);
        let is_closed = || {
            self.read_info()
                .is_some_and(|info| info.tcpi_state == TCP_CLOSE)
        };
        if !matches!(self.stream.take_error(), Ok(None)) || (!is_shut_down && is_closed()) {
            self.record_reset();
        }
    }

    /// The stream has taken more of the program's bytes.
    pub(super) fn record_output(&self) {
        let now = Instant::now();
        self.update(|each| {
            each.outbound.handle_progress(now);
            if let Some((check, stream)) = each.input_check.as_mut().zip(self.stream.as_tcp()) {
                check.handle_output(now, stream);
            }
        });
    }

    /// Call it after any error of the socket. Linux keeps the received bytes readable.
    pub(super) fn record_reset(&self) {
        if self.stream.is_unix() {
            return self.record_unix_close(true);
        }
        let unacknowledged_length = self.count_unacknowledged_bytes();
        let reset = self.read_info().map_or_else(Reset::default, |info| Reset {
            has_fin: self.has_fin(),
            has_segment_in_flight: unacknowledged_length > info.tcpi_notsent_bytes.into(),
            has_exchanged_data: info.tcpi_data_segs_out > 0 && info.tcpi_data_segs_in > 0,
            may_have_unread_input: self.inspect(|each| {
                (each.input_check.as_ref())
                    .is_some_and(|check| check.may_have_unread_input(info.tcpi_data_segs_out))
            }),
            // The kernel's times of arrival include a pause of this process.
            data_age: Duration::from_millis(info.tcpi_last_data_recv.into()),
            ack_age: Duration::from_millis(info.tcpi_last_ack_recv.into()),
            segment_count: self.count_possible_syns(&info, 1).wrapping_add(1),
        });
        self.update(|each| {
            each.outbound.handle_reset(Instant::now(), &reset);
            each.inbound.handle_reset(unacknowledged_length);
        });
    }

    /// A Unix socket has an error only if its peer has closed with unread input. Any other close is
    /// a clean end, which a write finds.
    fn record_unix_close(&self, has_unread_input: bool) {
        let reset = Reset {
            has_fin: !has_unread_input,
            has_segment_in_flight: true,
            has_exchanged_data: true,
            may_have_unread_input: has_unread_input,
            ..Reset::default()
        };
        self.update(|each| {
            each.outbound.handle_reset(Instant::now(), &reset);
            each.inbound
                .handle_reset(if has_unread_input { u64::MAX } else { 0 });
        });
    }

    /// Whether the program has sent a FIN. After a reset, a read reports the end without one too.
    /// The kernel counts a FIN as one received byte.
    pub(super) fn has_fin(&self) -> bool {
        if self.stream.is_unix() {
            return self
                .inspect(|each| each.has_forwarded_fin || each.outbound.state() == State::Closed);
        }
        (self.read_info())
            .is_some_and(|info| info.tcpi_bytes_received > self.count_received_bytes())
    }

    /// Whether the program has sent bytes and a FIN. It may have closed, and then sees no error.
    pub fn has_complete_message(&self) -> bool {
        self.has_fin() && self.count_received_bytes() > 0
    }

    /// Whether no byte has passed between the socket and its stream.
    pub fn is_unused(&self) -> bool {
        !self.has_stream_bytes.load(Relaxed) && self.inspect(|each| each.read_length == 0)
    }

    pub(super) fn is_service(&self) -> bool {
        self.role == Role::Service
    }

    /// Whether the stream has ended, and the program's kernel has acknowledged every byte of it.
    pub fn has_whole_input(&self) -> bool {
        match self.inspect(|each| (each.has_read_end, each.inbound)) {
            (true, Inbound::Closed) => true,
            // The FIN counts as one.
            (true, Inbound::ShutDown) => self.count_unacknowledged_bytes() <= 1,
            _ => false,
        }
    }

    /// While the program's kernel has a part of the stream and can get the rest, a number that grows with that part.
    pub fn measure_partial_input(&self) -> Option<u64> {
        if !self.has_stream_bytes.load(Relaxed)
            || self.has_whole_input()
            || self.inspect(|each| each.inbound.is_reset())
        {
            return None;
        }
        (self.stream.get_charged_bytes()).or_else(|| Some(self.read_info()?.tcpi_bytes_acked))
    }

    /// Whether the program's kernel lacks bytes that the stream has delivered.
    pub fn has_undelivered_input(&self) -> bool {
        self.inspect(|each| !each.unwritten_bytes.is_empty())
            || self.count_unacknowledged_bytes() > 0
    }

    /// After a failure, returns the length of what a program has sent, if it may not learn that some of it
    /// was lost. For a client, [`probe_client`](Self::probe_client) must follow the failure.
    pub fn measure_dropped_message(&self, error: &anyhow::Error) -> Option<u64> {
        let has_input = match self.read_info() {
            Some(info) => info.tcpi_data_segs_out > 0,
            None => self.stream.get_charged_bytes()? > 0,
        };
        let (is_reset, is_stream_empty, client_state) = self.inspect(|each| {
            let is_reset = each.inbound.is_reset();
            (is_reset, each.is_stream_empty, each.client_state)
        });
        let is_client = self.role == Role::Client;
        let may_have_fin = self.has_fin() || (is_client && client_state != ClientState::Open);
        let has_left = match is_client && may_have_fin {
            true => self.is_delivered(),
            false => is_stream_empty && self.count_unread_bytes() == 0 && !self.has_pending_input(),
        };
        // Without a receipt, a relay may have confirmed bytes that it has not given to the service.
        let is_answered = has_input
            && (client_state != ClientState::Closed
                || self.count_received_bytes() <= MAX_UNCONFIRMED_LENGTH);
        let is_delivered = has_left && (is_answered || !is_client || error.is::<io::Error>());
        let may_have_closed = may_have_fin || (is_reset && has_input);
        Some(self.count_received_bytes())
            .filter(|length| *length > 0 && may_have_closed && !is_delivered)
    }

    /// After a failure, counts and logs the bytes of a service that may not learn of their loss.
    pub fn report_dropped_message(&self, service: &str, error: &anyhow::Error) {
        if let Some(length) = self.measure_dropped_message(error) {
            self.counters.record_dropped_message();
            log_dropped_message(service, length, error);
        }
    }

    /// Returns how many of `bytes` it has written or discarded.
    pub(super) fn write_bytes(&self, bytes: &[u8]) -> usize {
        self.has_stream_bytes.store(true, Relaxed);
        let read_segment_length = || match self.read_info() {
            Some(info) if info.tcpi_snd_mss > 0 => info.tcpi_snd_mss as usize,
            _ => DEFAULT_SEGMENT_LENGTH,
        };
        let result = match self.update(|each| each.inbound.handle_data(read_segment_length)) {
            None => return bytes.len(),
            Some(0) => return 0,
            Some(limit) => self.stream.try_write(&bytes[..limit.min(bytes.len())]),
        };
        match &result {
            Ok(_) => self.update(|each| each.inbound.handle_write()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) if self.stream.is_unix() && error.kind() == ErrorKind::BrokenPipe => {
                self.record_unix_close(!matches!(self.stream.take_error(), Ok(None)));
            }
            Err(_) => self.record_reset(),
        }
        result.unwrap_or(0)
    }

    /// Writes bytes that precede those of the stream. A new socket takes them at once.
    pub fn write_header(&self, header: &[u8]) -> io::Result<()> {
        if !header.is_empty() {
            if self.stream.send_bytes(header)? < header.len() {
                return Err(ErrorKind::WriteZero.into());
            }
            self.update(|each| each.inbound.handle_write());
        }
        Ok(())
    }

    pub(super) fn shut_down_writing(&self) {
        self.update(|each| each.has_read_end = true);
        // A restored relay reads the stream's end again, and a second call could fail on TCP.
        if self.inspect(|each| each.inbound == Inbound::ShutDown) && !self.stream.is_unix() {
            return;
        }
        match self.stream.shut_down_writing() {
            Ok(()) => self.update(|each| each.inbound.handle_shutdown()),
            Err(_) => self.record_reset(),
        }
    }

    /// Waits until the first segment has been written.
    pub async fn wait_for_first_segment(&self) {
        (self.wait_until(|each| each.inbound != Inbound::Unconfirmed)).await;
    }

    /// Whether the first segment needs no further wait. A service's relay sends no second one until
    /// its caller has seen `true`, because the kernel has no event for an ACK.
    pub fn check_confirmation(&self) -> bool {
        let is_confirmed = self.count_unacknowledged_bytes() == 0;
        self.update(|each| {
            if is_confirmed {
                each.inbound.handle_confirmation();
            }
            is_confirmed || each.inbound.is_reset()
        })
    }

    /// A write to a Unix socket goes straight to its peer's queue.
    pub(super) fn count_unacknowledged_bytes(&self) -> u64 {
        (self.stream.as_tcp()).map_or(0, |stream| {
            count_unacknowledged_bytes(stream.as_raw_fd()).unwrap_or(0)
        })
    }

    pub fn count_unread_bytes(&self) -> u64 {
        self.stream.count_unread_bytes()
    }

    pub fn count_received_bytes(&self) -> u64 {
        self.inspect(|each| each.read_length) + self.count_unread_bytes()
    }

    pub(super) fn read_info(&self) -> Option<libc::tcp_info> {
        read_tcp_info(self.stream.as_tcp()?.as_raw_fd()).ok()
    }
}

pub fn log_dropped_message(service: &str, length: u64, error: &anyhow::Error) {
    tracing::warn!(service, length, %error, "dropped a message whose sender had closed");
}

fn count_sent_acks(info: &libc::tcp_info) -> u32 {
    info.tcpi_segs_out.wrapping_sub(info.tcpi_data_segs_out)
}

impl AsRawFd for ProgramSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}

/// The worker writes directly while the inbound direction is open and waits for its stream. After
/// an error, the bytes go to the task, whose own write then fails too.
impl StreamSink for ProgramSocket {
    fn try_write(&self, bytes: &[u8]) -> usize {
        self.has_stream_bytes.store(true, Relaxed);
        // The runtime's record of the socket's readiness would cost a cache miss.
        let length = self.stream.send_bytes(bytes).unwrap_or(0);
        self.counters.record_received_bytes(length);
        length
    }
}

/// The sockets that one listener has accepted, by their local and remote address.
#[derive(Default)]
pub struct ClientTable(HashMap<(Option<SocketAddr>, SocketAddr), Weak<ProgramSocket>>);

impl ClientTable {
    /// The sockets that are still open, but only the latest with each pair of addresses.
    pub fn list_sockets(&self) -> impl Iterator<Item = Arc<ProgramSocket>> {
        self.0.values().filter_map(Weak::upgrade)
    }

    /// For a listener that does not accept, and so cannot see the connection that reuses a port. Each reset
    /// that a SYN may have caused then counts as a close.
    pub fn assume_port_reuse(&self) {
        for socket in self.list_sockets() {
            socket.update(|each| {
                if each.outbound.state() != State::Open {
                    each.outbound.handle_port_reuse();
                }
            });
        }
    }

    /// Call it at the end of each socket, whose memory the table would otherwise keep.
    pub fn remove_socket(&mut self, socket: &Arc<ProgramSocket>, client: SocketAddr) {
        let key = (socket.stream.local_addr().ok(), client);
        if (self.0.get(&key)).is_some_and(|latest| latest.as_ptr() == Arc::as_ptr(socket)) {
            self.0.remove(&key);
        }
        if self.0.len() < self.0.capacity() / 8 {
            self.0.shrink_to(2 * self.0.len());
        }
    }

    /// Also tells an earlier socket with the same addresses that its client has reused the port.
    pub fn add_socket(
        &mut self,
        stream: TcpStream,
        client: SocketAddr,
        counters: &Arc<TrafficCounters>,
    ) -> Arc<ProgramSocket> {
        let key = (stream.local_addr().ok(), client);
        let socket = ProgramSocket::new(
            Transport::Tcp(stream),
            counters,
            Role::Client,
            Inbound::Open,
        );
        let previous = self.0.insert(key, Arc::downgrade(&socket));
        if let Some(previous) = previous.as_ref().and_then(Weak::upgrade) {
            previous.update(|each| each.outbound.handle_port_reuse());
        }
        socket
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// A node of release 0.5 confirms what is still in its buffers, and a service may greet before it reads.
    #[tokio::test]
    async fn an_answer_without_a_receipt_proves_only_a_short_message_delivered() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (length, expected) in [(4000, None), (5000, Some(5000))] {
            let mut client = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
            let (mut stream, address) = listener.accept().await.unwrap();
            stream.write_all(b"+").await.unwrap();
            client.read_u8().await.unwrap();
            client.write_all(&vec![0; length]).await.unwrap();
            drop(client);
            let socket = ClientTable::default().add_socket(stream, address, &Arc::default());
            socket.wait_for_end().await;
            assert_eq!(socket.probe_client(None).await, ClientState::Closed);
            socket.update(|each| each.outbound.handle_delivery());
            let error = anyhow::anyhow!("the node has ended");
            assert_eq!(socket.measure_dropped_message(&error), expected);
        }
    }
}
