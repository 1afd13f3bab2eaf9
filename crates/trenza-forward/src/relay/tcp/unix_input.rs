//! Reads a Unix service's output, and leaves its latest byte in the socket (journal/unix-services.md).
//!
//! Linux gives the peer `ECONNRESET` only for a close with unread input, so that byte makes an abort or a crash an error.
//!
//! Invariant: between two calls, the socket's peek offset is the number of retained bytes, which have been
//! forwarded. An upgrade in place finds it there.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::sync::Mutex;

use nix::sys::socket::{MsgFlags, recv};
use socket2::Socket;
use trenza_linux::socket::{get_peek_offset, set_peek_offset};
use trenza_linux::tcp_info::count_unread_bytes;

use super::CHUNK_LENGTH;

/// A retained byte keeps its whole write charged to the service, which is not writable while a quarter of
/// its `SO_SNDBUF` is in use (`unix_writable`). A write of this length stays below that for the least buffer.
const MAX_BURST_LENGTH: usize = 192;

pub struct UnixInput(Mutex<State>);

struct State {
    has_retained_byte: bool,
    /// Whether the service has all of its own input, so that no close is an abort.
    is_finished: bool,
    /// The bytes since the socket last had no new one, which bound the service's latest write.
    burst_length: u8,
}

impl UnixInput {
    pub fn new(socket: &Socket) -> io::Result<Self> {
        let offset = get_peek_offset(socket)?;
        if offset < 0 {
            set_peek_offset(socket, 0)?;
        }
        // An earlier program may have read the start of a long write.
        let is_in_burst = offset >= 0 && count_unread_bytes(socket.as_raw_fd())? > offset as u64;
        Ok(Self(Mutex::new(State {
            has_retained_byte: offset > 0,
            is_finished: false,
            burst_length: if is_in_burst { u8::MAX } else { 0 },
        })))
    }

    pub fn count_retained_bytes(&self) -> u64 {
        self.0.lock().unwrap().has_retained_byte.into()
    }

    pub fn read_bytes(&self, socket: &Socket, buffer: &mut [u8]) -> io::Result<usize> {
        let state = &mut *self.0.lock().unwrap();
        let length = state.peek_bytes(socket, buffer)?;
        state.consume_bytes(socket, length).map(|()| length)
    }

    pub fn peek_bytes(&self, socket: &Socket, buffer: &mut [u8]) -> io::Result<usize> {
        let state = &mut *self.0.lock().unwrap();
        let length = state.peek_bytes(socket, buffer)?;
        set_peek_offset(socket, state.has_retained_byte.into()).map(|()| length)
    }

    /// Passes `length` bytes that [`peek_bytes`](Self::peek_bytes) has returned.
    pub fn discard_bytes(&self, socket: &Socket, length: usize) -> io::Result<()> {
        let state = &mut *self.0.lock().unwrap();
        state.consume_bytes(socket, length)?;
        match state.has_retained_byte {
            true => set_peek_offset(socket, 1),
            false => Ok(()),
        }
    }

    /// Makes the close a clean end.
    pub fn finish_retention(&self, socket: &Socket) -> io::Result<()> {
        let state = &mut *self.0.lock().unwrap();
        state.is_finished = true;
        state.consume_bytes(socket, 0)
    }
}

impl State {
    fn peek_bytes(&mut self, socket: &Socket, buffer: &mut [u8]) -> io::Result<usize> {
        let result = recv(socket.as_raw_fd(), buffer, MsgFlags::MSG_PEEK);
        if result == Err(nix::Error::EAGAIN) {
            self.burst_length = 0;
        }
        Ok(result?)
    }

    /// Reads the retained byte and `length` more, except for the next one to retain.
    fn consume_bytes(&mut self, socket: &Socket, length: usize) -> io::Result<()> {
        let burst_length = usize::from(self.burst_length) + length;
        self.burst_length = burst_length.try_into().unwrap_or(u8::MAX);
        let mut remaining_length = usize::from(self.has_retained_byte) + length;
        self.has_retained_byte = !self.is_finished
            && match length {
                0 => self.has_retained_byte,
                _ => burst_length <= MAX_BURST_LENGTH,
            };
        remaining_length -= usize::from(self.has_retained_byte);
        let mut storage = [MaybeUninit::uninit(); CHUNK_LENGTH + 1];
        while remaining_length > 0 {
            match socket.recv(&mut storage[..remaining_length])? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                read_length => remaining_length -= read_length,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use socket2::{Domain, Type};

    use super::*;

    /// The service has the least send buffer, and the relay is at times replaced by an upgrade.
    #[test]
    fn each_byte_is_read_once_and_a_retained_one_blocks_no_writer() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let (relay, mut service) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
            service.set_send_buffer_size(0).unwrap();
            relay.set_nonblocking(true).unwrap();
            let (mut input, mut last_length) = (UnixInput::new(&relay).unwrap(), 0);
            for _ in 0..random.random_range(1..20) {
                let mut descriptors = [PollFd::new(&service, PollFlags::OUT)];
                let ready_count = poll(&mut descriptors, Some(&Timespec::default())).unwrap();
                assert_eq!(ready_count, 1, "seed {seed}");
                last_length = match random.random_range(0..3) {
                    0 => random.random_range(1..2000),
                    _ => random.random_range(MAX_BURST_LENGTH - 2..MAX_BURST_LENGTH + 2),
                };
                let bytes = Vec::from_iter((0..last_length).map(|_| random.random::<u8>()));
                assert_eq!(service.send(&bytes).unwrap(), last_length);
                let mut received = Vec::new();
                loop {
                    let buffer = &mut [0; 300][..random.random_range(1..300)];
                    let result = match random.random() {
                        true => input.read_bytes(&relay, buffer),
                        false => input.peek_bytes(&relay, buffer).map(|length| {
                            let length = random.random_range(1..=length);
                            input.discard_bytes(&relay, length).unwrap();
                            length
                        }),
                    };
                    let Ok(length) = result else { break };
                    received.extend_from_slice(&buffer[..length]);
                    if last_length > MAX_BURST_LENGTH && random.random_bool(0.1) {
                        input = UnixInput::new(&relay).unwrap();
                    }
                }
                assert_eq!(received, bytes, "seed {seed}");
            }
            let is_finished = random.random();
            if is_finished {
                input.finish_retention(&relay).unwrap();
            }
            drop(relay);
            let expects_error = !is_finished && last_length <= MAX_BURST_LENGTH;
            assert_eq!(
                service.read(&mut [0]).is_err(),
                expects_error,
                "seed {seed}"
            );
        }
    }
}
