//! A copy of a client's first bytes, from which its connection can start again on another stream.
//!
//! Invariant: the relay reads `bytes[position..]` before any byte of the socket. While `is_whole`
//! holds, `bytes` is everything that has been taken from the socket.

use std::io::Read;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::client_state::ClientState;
use super::inbound::Inbound;
use super::read_tcp_info;
use super::socket::ProgramSocket;
use crate::relay::dialer::CONNECT_TIMEOUT;
use crate::relay::stream::ByteSender;

/// A copy is kept for as long as its stream's peer has acknowledged no more than this.
const MIN_COPY_LENGTH: u64 = 64 << 10;
/// An open client's longer copy is kept until a node that cannot connect to the service has said so.
const LONG_COPY_TIMEOUT: Duration = CONNECT_TIMEOUT.saturating_mul(3);

/// Limits the memory of the input copies of several sockets.
pub struct CopyBudget {
    bytes: Arc<Semaphore>,
    /// Several endless streams would share the bytes, and none of them would exceed a message's length.
    reader: Semaphore,
}

/// The exclusive right to read ahead within a [`CopyBudget`].
pub(super) struct Reader<'a> {
    budget: &'a CopyBudget,
    _permit: SemaphorePermit<'a>,
}

impl CopyBudget {
    pub fn new(length: usize) -> Self {
        Self {
            bytes: Arc::new(Semaphore::new(length)),
            reader: Semaphore::new(1),
        }
    }

    pub(super) fn try_start_reading(&self) -> Option<Reader<'_>> {
        Some(Reader {
            budget: self,
            _permit: self.reader.try_acquire().ok()?,
        })
    }

    fn try_reserve(&self, length: u64) -> Option<OwnedSemaphorePermit> {
        let length = length.try_into().ok()?;
        Arc::clone(&self.bytes).try_acquire_many_owned(length).ok()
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
    /// For the bytes that were read ahead.
    read_permits: Vec<OwnedSemaphorePermit>,
    /// See [`ProgramSocket::retain_input_copy`].
    retention_permit: Option<OwnedSemaphorePermit>,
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
    fn handle_backlog(&mut self, now: Instant, unacknowledged_length: u64, is_open: bool) -> bool {
        let length = (self.position as u64).saturating_sub(unacknowledged_length);
        if length > MIN_COPY_LENGTH {
            self.is_whole &= length <= self.stream_window
                && !(is_open && now >= *self.long_copy_time.get_or_insert(now) + LONG_COPY_TIMEOUT);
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

    /// Makes the next relay start with the client's first byte. It needs [`can_rewind`](Self::can_rewind).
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

    /// The length of the copy.
    pub fn count_copied_bytes(&self) -> usize {
        self.inspect(|each| (each.input_copy.as_ref()).map_or(0, |copy| copy.bytes.len()))
    }

    /// Drops the copy of a message that the stream's peer has, unless `budget` has room for it. A node of
    /// release 0.5 can still refuse such a message.
    pub fn retain_input_copy(&self, budget: &CopyBudget) {
        self.update(|each| {
            each.input_copy.take_if(|copy| {
                copy.retention_permit = None;
                copy.retention_permit = budget.try_reserve(copy.bytes.len() as u64);
                copy.retention_permit.is_none()
            })
        });
    }

    /// Moves the socket's unread bytes into the copy, and returns whether the budget has allowed that.
    pub(super) fn read_ahead(&self, reader: &Reader<'_>) -> bool {
        let length = self.count_unread_bytes();
        let Some(permit) = reader.budget.try_reserve(length) else {
            return false;
        };
        let result = self.update(|each| {
            let copy = each.input_copy.get_or_insert_default();
            copy.is_whole |= each.read_length == 0;
            copy.read_permits.push(permit);
            let start = copy.bytes.len();
            copy.bytes.reserve(length as usize);
            let result = (&*SockRef::from(&self.stream))
                .take(length)
                .read_to_end(&mut copy.bytes);
            each.read_length += (copy.bytes.len() - start) as u64;
            result
        });
        if result.is_err_and(|error| error.kind() != std::io::ErrorKind::WouldBlock) {
            self.record_reset();
        }
        true
    }

    /// Drops the copy once `send` shows that a service is reading it.
    pub(super) fn limit_input_copy(&self, send: &impl ByteSender) {
        if self.inspect(|each| each.input_copy.is_some()) {
            let (now, length) = (Instant::now(), send.count_unacknowledged_bytes());
            self.update(|each| {
                let is_open = each.client_state == ClientState::Open;
                (each.input_copy).take_if(|copy| !copy.handle_backlog(now, length, is_open))
            });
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
                if !copy.handle_backlog(now, (stream.len() - acknowledged) as u64, true) {
                    copy = InputCopy::default();
                }
                let is_needed = was_whole && acknowledged as u64 <= MIN_COPY_LENGTH;
                assert_eq!(copy.is_whole, is_needed, "seed {seed}");
            }
            assert!(stream == input, "seed {seed}");
        }
    }
}
