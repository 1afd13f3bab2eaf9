//! The I/O of a program's socket, which is a TCP connection or a Unix stream socket (journal/unix-services.md).

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;
use trenza_linux::socket::register_socket;
use trenza_linux::tcp_info::{count_unacknowledged_bytes, count_unread_bytes};

use super::unix_input::UnixInput;

/// The kernel charges a write to a Unix socket with less than this and twice its length.
const MAX_WRITE_OVERHEAD: u64 = 1024;
/// The interval of a blocked writer's attempts while the process has no free descriptor.
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub enum Transport {
    Tcp(TcpStream),
    Unix {
        /// Not registered for writes, since each read of the service would then wake the runtime.
        socket: AsyncFd<Socket>,
        /// An upper bound of the memory that the kernel has charged for all writes.
        charged_bytes: AtomicU64,
        input: UnixInput,
    },
}

impl Transport {
    /// Registers a connected, non-blocking socket with the current runtime.
    pub fn register(socket: Socket) -> io::Result<Self> {
        if socket.domain()? != Domain::UNIX {
            return Ok(Self::Tcp(TcpStream::from_std(socket.into())?));
        }
        Ok(Self::Unix {
            charged_bytes: count_unacknowledged_bytes(socket.as_raw_fd())?.into(),
            input: UnixInput::new(&socket)?,
            socket: register_socket(socket, Interest::READABLE)?,
        })
    }

    pub fn as_tcp(&self) -> Option<&TcpStream> {
        match self {
            Self::Tcp(stream) => Some(stream),
            Self::Unix { .. } => None,
        }
    }

    pub fn is_unix(&self) -> bool {
        self.as_tcp().is_none()
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.as_tcp().ok_or(ErrorKind::Unsupported)?.local_addr()
    }

    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.as_tcp().ok_or(ErrorKind::Unsupported)?.peer_addr()
    }

    /// See [`Transport::Unix`].
    pub fn get_charged_bytes(&self) -> Option<u64> {
        match self {
            Self::Tcp(_) => None,
            Self::Unix { charged_bytes, .. } => Some(charged_bytes.load(Relaxed)),
        }
    }

    pub(super) fn take_error(&self) -> io::Result<Option<io::Error>> {
        SockRef::from(self).take_error()
    }

    pub(super) async fn wait_for_readiness(&self, interest: Interest) -> io::Result<()> {
        match self {
            Self::Tcp(stream) => stream.ready(interest).await.map(drop),
            Self::Unix { socket, .. } => socket.ready(interest).await.map(drop),
        }
    }

    /// Waits until [`try_write`](Self::try_write) may succeed.
    pub(super) async fn wait_for_space(&self) -> io::Result<()> {
        match self {
            Self::Tcp(stream) => stream.writable().await,
            Self::Unix { socket, .. } => {
                let register = |copy| register_socket(copy, Interest::WRITABLE);
                match socket.get_ref().try_clone().and_then(register) {
                    Ok(copy) => copy.writable().await.map(drop),
                    Err(_) => {
                        tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
                        Ok(())
                    }
                }
            }
        }
    }

    pub(super) fn poll_read_ready(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self {
            Self::Tcp(stream) => stream.poll_read_ready(context),
            Self::Unix { socket, .. } => socket.poll_read_ready(context).map_ok(drop),
        }
    }

    pub(super) fn try_read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => stream.try_read(buffer),
            Self::Unix { socket, input, .. } => {
                socket.try_io(Interest::READABLE, |each| input.read_bytes(each, buffer))
            }
        }
    }

    /// Passes as many bytes as `storage` holds, which [`poll_peek`](Self::poll_peek) has returned. Returns their number.
    pub(super) fn discard_bytes(&self, storage: &mut [MaybeUninit<u8>]) -> io::Result<usize> {
        match self {
            // With MSG_TRUNC, TCP discards the bytes instead of copying them (tcp(7)).
            Self::Tcp(stream) => SockRef::from(stream).recv_with_flags(storage, libc::MSG_TRUNC),
            Self::Unix { socket, input, .. } => {
                (input.discard_bytes(socket.get_ref(), storage.len())).map(|()| storage.len())
            }
        }
    }

    pub(super) fn count_unread_bytes(&self) -> u64 {
        let count = count_unread_bytes(self.as_raw_fd()).unwrap_or(0);
        match self {
            Self::Tcp(_) => count,
            Self::Unix { input, .. } => count.saturating_sub(input.count_retained_bytes()),
        }
    }

    /// Sends the end of file. After that, a Unix service takes no close for an abort.
    pub(super) fn shut_down_writing(&self) -> io::Result<()> {
        if let Self::Unix { socket, input, .. } = self {
            input.finish_retention(socket.get_ref())?;
        }
        SockRef::from(self).shutdown(Shutdown::Write)
    }

    pub(super) fn poll_peek(
        &self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<usize>> {
        let (socket, input) = match self {
            Self::Tcp(stream) => return stream.poll_peek(context, buffer),
            Self::Unix { socket, input, .. } => (socket, input),
        };
        loop {
            let mut guard = ready!(socket.poll_read_ready(context))?;
            let peek = |each: &AsyncFd<Socket>| {
                input.peek_bytes(each.get_ref(), buffer.initialize_unfilled())
            };
            if let Ok(result) = guard.try_io(peek) {
                return Poll::Ready(result.inspect(|length| buffer.advance(*length)));
            }
        }
    }

    pub(super) fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Self::Tcp(stream) => stream.try_write(bytes),
            Self::Unix { .. } => self.send_bytes(bytes),
        }
    }

    /// Ignores the runtime's record of the socket's readiness.
    pub(super) fn send_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        let length = SockRef::from(self).send_with_flags(bytes, libc::MSG_NOSIGNAL)?;
        if let Self::Unix { charged_bytes, .. } = self {
            charged_bytes.fetch_add(MAX_WRITE_OVERHEAD + 2 * length as u64, Relaxed);
        }
        Ok(length)
    }
}

impl AsFd for Transport {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Tcp(stream) => stream.as_fd(),
            Self::Unix { socket, .. } => socket.as_fd(),
        }
    }
}

impl AsRawFd for Transport {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}
