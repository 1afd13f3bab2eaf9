//! The TUN device.
//!
//! Invariant: one process at a time reads a device. The kernel would let a second one add queues, and
//! then give it some of the flows.

mod queue;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use tun_rs::DeviceBuilder;

pub use self::queue::DeviceQueue;

/// Holds the packets of a burst, or of a short pause of the reader.
const QUEUE_LENGTH: u32 = 4096;

/// A process that is ending, or a child of it that has yet to call `exec`, still has the lock for a moment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// The right to a device's name in this network namespace. It ends with the process, or at its `exec`.
pub(crate) struct NameLock {
    _socket: UnixDatagram,
}

impl NameLock {
    /// Fails with [`io::ErrorKind::AddrInUse`] if another process has the lock.
    pub fn acquire(name: &str) -> io::Result<Self> {
        let address = SocketAddr::from_abstract_name(format!("trenza-tunnel/{name}"))?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match UnixDatagram::bind_addr(&address) {
                Err(error)
                    if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline =>
                {
                    std::thread::sleep(LOCK_TIMEOUT / 100);
                }
                result => return result.map(|_socket| Self { _socket }),
            }
        }
    }
}

/// Creates the device `name`, or joins it, and returns `queue_count` new queues. It exists while a queue is open.
///
/// No queue blocks. Each packet follows a virtio header of 10 bytes, and may be segmented.
pub(crate) fn open_queues(name: &str, queue_count: usize) -> io::Result<Vec<OwnedFd>> {
    let device = DeviceBuilder::new()
        .name(name)
        .mtu(crate::MTU)
        .tx_queue_len(QUEUE_LENGTH)
        .offload(true)
        .multi_queue(true)
        .inherit_enable_state()
        .build_sync()?;
    let mut queues = vec![device.as_fd().try_clone_to_owned()?];
    for _ in 1..queue_count {
        queues.push(device.try_clone()?.as_fd().try_clone_to_owned()?);
    }
    for queue in &queues {
        rustix::io::ioctl_fionbio(queue, true)?;
    }
    Ok(queues)
}
