//! A copy of a client's first bytes, from which its connection can start again on another stream.
//!
//! Invariant: the relay reads `bytes[position..]` before any byte of the socket. While `is_whole`
//! holds, `bytes` is everything that has been taken from the socket.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trenza_linux::peer_socket::is_peer_open;

use super::inbound::Inbound;
use super::socket::ProgramSocket;
use super::{CHUNK_LENGTH, count_unread_bytes, read_tcp_info};
use crate::relay::dialer::CONNECT_TIMEOUT;
use crate::relay::stream::ByteSender;

/// A copy is kept for as long as its stream's peer has acknowledged no more than this.
const MIN_COPY_LENGTH: u64 = 64 << 10;
/// A longer one is kept until a node that cannot connect to the service has said so.
const LONG_COPY_TIMEOUT: Duration = CONNECT_TIMEOUT.saturating_mul(3);
/// Fewer unread bytes than this cannot have closed the socket's receive window.
const MIN_BACKLOG_LENGTH: u64 = 15 << 10;
/// The time for a client's kernel to use a window that has opened, on the vehicle's network.
const WINDOW_UPDATE_DELAY: Duration = Duration::from_millis(20);
/// After a backlog, this many of those delays cover a lost segment, which Linux repeats after 200 ms.
const BACKLOG_CHECK_COUNT: u32 = 15;

/// Limits the bytes that the sockets of one listener read ahead of their streams.
#[derive(Clone)]
pub struct ReadAheadBudget(Arc<Semaphore>);

impl ReadAheadBudget {
    pub fn new(length: usize) -> Self {
        Self(Arc::new(Semaphore::new(length)))
    }
}

#[derive(Default)]
pub(super) struct InputCopy {
    bytes: Vec<u8>,
    /// The number of `bytes` that the relay has taken.
    position: usize,
    is_whole: bool,
    /// The peer acknowledges more than this only if it has a connection to the service.
    stream_window: u64,
    /// When the peer had acknowledged more than [`MIN_COPY_LENGTH`].
    long_copy_time: Option<Instant>,
    permits: Vec<OwnedSemaphorePermit>,
}

impl InputCopy {
    pub fn has_pending_bytes(&self) -> bool {
        self.position < self.bytes.len()
    }

    /// The relay has taken `bytes` from the socket itself.
    pub fn record_bytes(&mut self, bytes: &[u8]) {
        if self.is_whole {
            self.bytes.extend_from_slice(bytes);
            self.position = self.bytes.len();
        }
    }

    pub fn take_pending_bytes(&mut self, max_length: usize) -> Option<Vec<u8>> {
        let pending = &self.bytes[self.position..];
        let bytes = pending[..pending.len().min(max_length)].to_vec();
        self.position += bytes.len();
        (!bytes.is_empty()).then_some(bytes)
    }

    /// Returns whether the copy is still needed.
    fn handle_backlog(&mut self, now: Instant, unacknowledged_length: u64) -> bool {
        let length = (self.position as u64).saturating_sub(unacknowledged_length);
        if length > MIN_COPY_LENGTH {
            self.is_whole &= length <= self.stream_window
                && now < *self.long_copy_time.get_or_insert(now) + LONG_COPY_TIMEOUT;
        }
        self.is_whole || self.has_pending_bytes()
    }
}

impl ProgramSocket {
    /// Call it before each relay that [`rewind`](Self::rewind) may follow. The stream's peer must
    /// acknowledge at most `stream_window` bytes until it has a connection to the service.
    pub fn keep_input(&self, stream_window: u64) {
        self.update(|each| {
            let is_whole = each.read_length == 0;
            let copy = each.input_copy.get_or_insert_default();
            copy.is_whole |= is_whole;
            (copy.stream_window, copy.long_copy_time) = (stream_window, None);
        });
    }

    /// Whether the copy has every byte so far, and the client has been sent nothing.
    pub fn can_rewind(&self) -> bool {
        !self.has_output()
            && self.inspect(|each| {
                matches!(each.inbound, Inbound::Open | Inbound::Closed)
                    && each.input_copy.as_ref().is_some_and(|copy| copy.is_whole)
            })
    }

    /// Makes the next relay start with the client's first byte. It needs [`can_rewind`](Self::can_rewind)
    /// and [`check_for_message`](Self::check_for_message), which leaves the socket readable.
    pub fn rewind(&self) {
        self.update(|each| {
            if let Some(copy) = &mut each.input_copy {
                copy.position = 0;
                copy.bytes.shrink_to_fit();
            }
            (each.has_forwarded_fin, each.is_stream_empty) = (false, false);
            each.outbound.handle_restart();
        });
    }

    /// Whether the stream's peer has all of the client's bytes, and the service has answered.
    pub fn is_message_answered(&self) -> bool {
        self.inspect(|each| each.outbound.is_delivered()) && self.has_output()
    }

    /// Whether the client may have written and closed, so that it would not see a reset. If not, the
    /// caller must reset it. Only on this host does a shutdown differ from a close.
    pub async fn check_for_message(&self, budget: &ReadAheadBudget) -> bool {
        if self.is_client_open() == Some(true) {
            return false;
        }
        let has_fin = self.find_fin(budget).await;
        (self.is_client_open()).map_or(has_fin, |is_open| {
            !is_open && self.count_received_bytes() > 0
        })
    }

    /// Like [`check_for_message`](Self::check_for_message), but reads nothing, and so misses a hidden FIN.
    pub fn has_closed_message(&self) -> bool {
        self.has_complete_message() && self.is_client_open() != Some(true)
    }

    /// Whether flow control may hold back the FIN of a client that has closed.
    pub(super) fn may_hide_fin(&self) -> bool {
        let has_backlog =
            || count_unread_bytes(self.as_raw_fd()).unwrap_or(0) >= MIN_BACKLOG_LENGTH;
        self.is_client_open()
            .map_or_else(has_backlog, |is_open| !is_open)
    }

    /// The memory that the copy takes.
    pub fn count_copied_bytes(&self) -> usize {
        self.inspect(|each| (each.input_copy.as_ref()).map_or(0, |copy| copy.bytes.capacity()))
    }

    fn is_client_open(&self) -> Option<bool> {
        is_peer_open(
            self.stream.local_addr().ok()?,
            self.stream.peer_addr().ok()?,
        )
    }

    /// Flow control can hold a FIN back, so this reads a backlog into the copy, until the client's kernel
    /// has had the time to send more. One that exceeds `budget` may have a FIN.
    async fn find_fin(&self, budget: &ReadAheadBudget) -> bool {
        // The relay may just have emptied a socket whose client has much more.
        let mut check_count = u32::from(self.count_received_bytes() >= MIN_BACKLOG_LENGTH);
        while !self.has_complete_message() {
            let length = count_unread_bytes(self.as_raw_fd()).unwrap_or(0);
            if length >= MIN_BACKLOG_LENGTH {
                check_count = BACKLOG_CHECK_COUNT;
            }
            if check_count == 0 {
                return self.has_complete_message();
            }
            check_count -= 1;
            let Ok(permit) = Arc::clone(&budget.0).try_acquire_many_owned(length as u32) else {
                return true;
            };
            if self.read_ahead(permit).is_err() {
                self.record_reset();
                return self.has_complete_message();
            }
            tokio::time::sleep(WINDOW_UPDATE_DELAY).await;
        }
        true
    }

    /// Reads as many bytes as `permit` allows, which the socket has.
    fn read_ahead(&self, permit: OwnedSemaphorePermit) -> std::io::Result<()> {
        let (mut buffer, mut length) = (vec![0; CHUNK_LENGTH], permit.num_permits());
        self.update(|each| {
            let copy = each.input_copy.get_or_insert_default();
            copy.permits.push(permit);
            while length > 0 {
                let socket = socket2::SockRef::from(&self.stream);
                let chunk = &mut buffer[..length.min(CHUNK_LENGTH)];
                let read_length = std::io::Read::read(&mut &*socket, chunk)?;
                copy.bytes.extend_from_slice(&chunk[..read_length]);
                each.read_length += read_length as u64;
                length = if read_length == 0 {
                    0
                } else {
                    length - read_length
                };
            }
            Ok(())
        })
    }

    /// Drops the copy once `send` shows that a service is reading it.
    pub(super) fn limit_input_copy(&self, send: &impl ByteSender) {
        if self.inspect(|each| each.input_copy.is_some()) {
            let (now, length) = (Instant::now(), send.count_unacknowledged_bytes());
            self.update(|each| (each.input_copy).take_if(|copy| !copy.handle_backlog(now, length)));
        }
    }

    pub(super) fn has_pending_input(&self) -> bool {
        self.inspect(|each| (each.input_copy.as_ref()).is_some_and(|copy| copy.has_pending_bytes()))
    }

    fn has_output(&self) -> bool {
        self.has_undelivered_input()
            || !read_tcp_info(self.as_raw_fd()).is_ok_and(|info| info.tcpi_data_segs_out == 0)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Reads, reads ahead, acknowledgments and restarts follow each other at random.
    #[test]
    fn each_stream_gets_a_prefix_of_the_input() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let input = Vec::from_iter((0..300_000_u32).map(|index| (index % 251) as u8));
            let (mut socket, mut stream, now) = (&input[..], Vec::new(), Instant::now());
            let mut copy = InputCopy {
                is_whole: true,
                stream_window: MIN_COPY_LENGTH,
                ..InputCopy::default()
            };
            while !socket.is_empty() || copy.has_pending_bytes() {
                let length = random.random_range(1..9000);
                let mut read_socket = || socket.split_off(..length.min(socket.len())).unwrap();
                match random.random_range(0..20) {
                    0 if copy.is_whole => (copy.position, stream) = (0, Vec::new()),
                    1 => copy.bytes.extend_from_slice(read_socket()),
                    _ => stream.extend(copy.take_pending_bytes(length).unwrap_or_else(|| {
                        let bytes = read_socket();
                        copy.record_bytes(bytes);
                        bytes.to_vec()
                    })),
                }
                let (was_whole, acknowledged) = (copy.is_whole, stream.len().saturating_sub(5000));
                if !copy.handle_backlog(now, (stream.len() - acknowledged) as u64) {
                    copy = InputCopy::default();
                }
                let is_needed = was_whole && acknowledged as u64 <= MIN_COPY_LENGTH;
                assert_eq!(copy.is_whole, is_needed, "seed {seed}");
            }
            assert!(stream == input, "seed {seed}");
        }
    }
}
