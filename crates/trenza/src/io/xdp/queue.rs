//! An AF_XDP socket on one queue of an interface, with its rings and frame memory.
//!
//! The `xdp` crate's calls are `unsafe` for one reason: a `Packet` and the rings must not outlive
//! their `Umem`. A [`Queue`] owns all of them, drops the `Umem` last, and lends out only slices.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, send};
use xdp::nic::NicIndex;
use xdp::slab::{HeapSlab, Slab};
use xdp::socket::{SocketError, XdpSocket, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{CompletionRing, FillRing, RingConfigBuilder, RxRing, TxRing, Umem};

/// A frame of 2 KiB without `XDP_PACKET_HEADROOM`.
pub const MAX_FRAME_LENGTH: usize = 2048 - 256;
/// About as many full datagrams as a UDP socket's buffer holds.
pub const RECEIVE_FRAME_COUNT: u32 = 4096;
const SEND_FRAME_COUNT: u32 = 1024;
/// In copy mode one system call sends this many frames (`TX_BATCH_SIZE` in `net/xdp/xsk.c`).
const FRAMES_PER_CALL: usize = 32;
const RECEIVE_BURST_COUNT: usize = 64;
/// The kernel releases the queues of a process that has ended in deferred work (`xp_put_pool`).
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Queue {
    /// Frames taken from the receive ring and not read yet.
    received: HeapSlab,
    /// Frames that wait for [`Queue::send_frames`].
    pending: HeapSlab,
    /// Frames that are pending or with the kernel. The others are reserved for receiving.
    sending_count: usize,
    fill_ring: FillRing,
    receive_ring: RxRing,
    send_ring: TxRing,
    completion_ring: CompletionRing,
    socket: XdpSocket,
    umem: Umem,
}

// SAFETY: the pointers in `received` and `pending` point into `umem`, which moves with them.
unsafe impl Send for Queue {}
// SAFETY: only the descriptor is reachable through `&self`.
unsafe impl Sync for Queue {}

impl Queue {
    /// A socket for each queue of the interface, in order.
    pub fn bind_all(interface_index: u32) -> io::Result<Vec<Self>> {
        let (mut queues, deadline) = (Vec::new(), Instant::now() + RELEASE_TIMEOUT);
        loop {
            match Self::bind(interface_index, queues.len() as u32) {
                // The queue does not exist (`xsk_reg_pool_at_qid`).
                Err(error) if error.raw_os_error() == Some(libc::EINVAL) && !queues.is_empty() => {
                    return Ok(queues);
                }
                Err(error)
                    if error.raw_os_error() == Some(libc::EBUSY) && Instant::now() < deadline =>
                {
                    std::thread::sleep(RELEASE_TIMEOUT / 100);
                }
                result => queues.push(result?),
            }
        }
    }

    fn bind(interface_index: u32, queue_index: u32) -> io::Result<Self> {
        let frames = UmemCfgBuilder {
            frame_size: FrameSize::TwoK,
            frame_count: RECEIVE_FRAME_COUNT + SEND_FRAME_COUNT,
            ..UmemCfgBuilder::default()
        };
        let rings = RingConfigBuilder {
            rx_count: RECEIVE_FRAME_COUNT,
            fill_count: RECEIVE_FRAME_COUNT,
            tx_count: SEND_FRAME_COUNT,
            completion_count: SEND_FRAME_COUNT,
        };
        let mut umem = Umem::map(frames.build().expect("the frame counts are valid"))?;
        let mut builder = XdpSocketBuilder::new().map_err(convert_error)?;
        let (mut rings, flags) = builder
            .build_rings(
                &umem,
                rings.build().expect("the ring sizes are powers of two"),
            )
            .map_err(convert_error)?;
        // SAFETY: see the module's documentation.
        unsafe {
            rings
                .fill_ring
                .enqueue(&mut umem, RECEIVE_FRAME_COUNT as usize)
        };
        let socket = builder.bind(NicIndex(interface_index), queue_index, flags);
        Ok(Self {
            socket: socket.map_err(convert_error)?,
            received: HeapSlab::with_capacity(RECEIVE_BURST_COUNT),
            pending: HeapSlab::with_capacity(SEND_FRAME_COUNT as usize),
            sending_count: 0,
            fill_ring: rings.fill_ring,
            receive_ring: rings.rx_ring.expect("rx_count is not 0"),
            send_ring: rings.tx_ring.expect("tx_count is not 0"),
            completion_ring: rings.completion_ring,
            umem,
        })
    }

    /// Passes up to `max_count` frames to `read`. Returns false if there was none.
    pub fn receive_frames(&mut self, max_count: usize, mut read: impl FnMut(&[u8])) -> bool {
        if self.received.is_empty() {
            // SAFETY: see the module's documentation.
            unsafe { self.receive_ring.recv(&self.umem, &mut self.received) };
        }
        let count = self.received.len().min(max_count);
        for packet in std::iter::from_fn(|| self.received.pop_back()).take(count) {
            read(&packet);
            self.umem.free_packet(packet);
        }
        // SAFETY: see the module's documentation.
        unsafe { self.fill_ring.enqueue(&mut self.umem, count) };
        count > 0
    }

    /// Adds a frame of `length` bytes that `write` fills. It is dropped if the interface is behind.
    pub fn push_frame(&mut self, length: usize, write: impl FnOnce(&mut [u8])) {
        if self.sending_count == SEND_FRAME_COUNT as usize {
            self.send_frames();
        }
        if self.sending_count == SEND_FRAME_COUNT as usize {
            return;
        }
        // SAFETY: see the module's documentation.
        let mut packet = unsafe { self.umem.alloc() }.expect("sending_count reserves a frame");
        packet
            .adjust_tail(length as i32)
            .expect("length is at most MAX_FRAME_LENGTH");
        write(&mut packet);
        self.pending.push_front(packet);
        self.sending_count += 1;
    }

    /// Hands the pending frames to the kernel, and takes back those that it has sent.
    pub fn send_frames(&mut self) {
        // SAFETY: see the module's documentation.
        unsafe { self.send_ring.send(&mut self.pending) };
        for _ in 0..self.sending_count.div_ceil(FRAMES_PER_CALL) {
            match send(self.socket.raw_fd(), &[], MsgFlags::MSG_DONTWAIT) {
                // Frames are left on the ring, or one was dropped.
                Err(Errno::EAGAIN | Errno::EBUSY) => continue,
                Err(error) => tracing::debug!(%error, "cannot send frames"),
                Ok(_) => {}
            }
            break;
        }
        while let count @ 1.. = self
            .completion_ring
            .dequeue(&mut self.umem, self.sending_count)
        {
            self.sending_count -= count;
        }
    }
}

impl AsFd for Queue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: `socket` keeps the descriptor open.
        unsafe { BorrowedFd::borrow_raw(self.socket.raw_fd()) }
    }
}

fn convert_error(error: SocketError) -> io::Error {
    match error {
        SocketError::SocketCreation(inner)
        | SocketError::Bind(inner)
        | SocketError::SetSockOpt { inner, .. }
        | SocketError::GetSockOpt { inner, .. }
        | SocketError::RingMap { inner, .. } => inner,
    }
}
