//! A link whose datagrams the application carries.

use std::fmt;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use tokio::sync::{Notify, watch};

use crate::io::{Backend, DatagramIo, ReceiveBatch, SendBatch};

/// A link that the application provides instead of the kernel, such as an emulated one.
#[derive(Clone)]
pub struct CustomLink {
    address: watch::Receiver<Option<IpAddr>>,
    open: Arc<dyn Fn() -> io::Result<Backend> + Send + Sync>,
}

impl CustomLink {
    /// A link that is down while `address` is `None`. Each time that an address is sent to it,
    /// `open` is called for a new socket.
    pub fn new<T>(
        address: watch::Receiver<Option<IpAddr>>,
        open: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> Self
    where
        T: DatagramIo + AsFd + Send + Sync + 'static,
    {
        let open = Arc::new(move || {
            let io = open()?;
            let descriptor = io.as_fd().try_clone_to_owned()?;
            Ok(Backend::for_client(CustomSocket { io, descriptor }))
        });
        Self { address, open }
    }

    pub(crate) fn get_address(&self) -> io::Result<IpAddr> {
        (self.address.borrow()).ok_or_else(|| io::Error::other("the link has no address"))
    }

    pub(crate) fn open_socket(&self) -> io::Result<Backend> {
        (self.open)()
    }

    /// Whether an address has been sent since the last call.
    pub(crate) fn take_change(&mut self) -> bool {
        self.address.borrow_and_update().has_changed()
    }

    pub(crate) async fn forward_changes(mut self, changes: Arc<Notify>) {
        while self.address.changed().await.is_ok() {
            changes.notify_one();
        }
    }
}

impl PartialEq for CustomLink {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.open, &other.open)
    }
}

impl Eq for CustomLink {}

impl fmt::Debug for CustomLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("CustomLink"))
            .field("address", &*self.address.borrow())
            .finish_non_exhaustive()
    }
}

/// The runtime watches a duplicate of the descriptor, which the application's code cannot close.
struct CustomSocket<T> {
    io: T,
    descriptor: OwnedFd,
}

impl<T> AsRawFd for CustomSocket<T> {
    fn as_raw_fd(&self) -> RawFd {
        self.descriptor.as_raw_fd()
    }
}

impl<T: DatagramIo> DatagramIo for CustomSocket<T> {
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        self.io.receive(batch)
    }

    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        self.io.send(batch)
    }
}
