//! A worker's sockets, indexed by interface, with the datagrams that wait for each.

use std::io;
use std::task::{Context, Poll};

use tokio::io::unix::AsyncFd;
use trenza_proto::{Endpoint, Instant, InterfaceId};

use crate::io::{
    Addresses, Backend, DatagramIo, MAX_SEGMENTS, ReceiveBatch, SendBatch, try_register_reader,
};

const MIN_DATA_LENGTH: usize = 1000;

enum Socket {
    Registered(AsyncFd<Backend>),
    /// Unknown to the runtime, so that arriving packets do not wake the thread.
    Polled(Backend),
}

#[derive(Default)]
struct Interface {
    socket: Option<Socket>,
    batch: SendBatch,
}

pub(super) struct Sockets {
    interfaces: Vec<Interface>,
    /// The interface of the last transmit. The next is written into its batch, and usually stays.
    likely_index: usize,
    pub is_server: bool,
    /// Set by each packet that is large enough for a pacer to delay the next.
    pub has_sent_data: bool,
}

impl Sockets {
    pub fn new(interface_count: usize) -> Self {
        let interfaces = (0..interface_count).map(|_| Interface::default()).collect();
        Self {
            interfaces,
            likely_index: 0,
            is_server: false,
            has_sent_data: false,
        }
    }

    pub fn interface_ids(&self) -> impl Iterator<Item = InterfaceId> + use<> {
        (0..self.interfaces.len() as u16).map(InterfaceId)
    }

    pub fn replace_socket(&mut self, id: InterfaceId, socket: Option<AsyncFd<Backend>>) {
        let count = self.interfaces.len().max(usize::from(id.0) + 1);
        self.interfaces.resize_with(count, Interface::default);
        self.interfaces[usize::from(id.0)].socket = socket.map(Socket::Registered);
    }

    /// Chooses whether the socket is polled or wakes the task. Returns whether it is polled, which
    /// it remains if the runtime cannot register it.
    pub fn set_polling(&mut self, id: InterfaceId, is_polled: bool) -> bool {
        let socket = &mut self.interfaces[usize::from(id.0)].socket;
        *socket = socket.take().map(|socket| match (socket, is_polled) {
            (Socket::Registered(socket), true) => Socket::Polled(socket.into_inner()),
            (Socket::Polled(socket), false) => try_register_reader(socket).map_or_else(
                |error| Socket::Polled(error.into_parts().0),
                Socket::Registered,
            ),
            (socket, _) => socket,
        });
        matches!(socket, Some(Socket::Polled(_)))
    }

    /// Reads one batch. `Ready(true)` means that the socket must be polled again without waiting.
    pub fn poll_receive(
        &mut self,
        context: &mut Context,
        id: InterfaceId,
        batch: &mut ReceiveBatch,
    ) -> Poll<bool> {
        let socket = match &mut self.interfaces[usize::from(id.0)].socket {
            Some(Socket::Registered(socket)) => socket,
            Some(Socket::Polled(socket)) => return Poll::Ready(receive_batch(socket, batch)),
            None => return Poll::Pending,
        };
        let Poll::Ready(Ok(mut guard)) = socket.poll_read_ready_mut(context) else {
            return Poll::Pending;
        };
        if receive_batch(guard.get_inner_mut(), batch) {
            return Poll::Ready(true);
        }
        // A short batch drained the queue, which saves the call that would return `WouldBlock`.
        guard.clear_ready();
        Poll::Ready(socket.poll_read_ready(context).is_ready())
    }

    /// Collects the endpoint's datagrams. Returns true if it stopped because a batch is full.
    pub fn fill_batches(&mut self, now: Instant, endpoint: &mut Endpoint) -> bool {
        loop {
            let batch = &mut self.interfaces[self.likely_index].batch;
            if batch.is_full() {
                return true;
            }
            let Some(transmit) = endpoint.poll_transmit(now, batch.spare_buffer(), MAX_SEGMENTS)
            else {
                return false;
            };
            let (route, length) = (transmit.route, transmit.length);
            self.has_sent_data |= length >= MIN_DATA_LENGTH;
            let index = usize::from(route.interface.0);
            if let Ok([from, to]) = self.interfaces.get_disjoint_mut([self.likely_index, index]) {
                to.batch.spare_buffer()[..length]
                    .copy_from_slice(&from.batch.spare_buffer()[..length]);
                self.likely_index = index;
            }
            let addresses = Addresses {
                local_ip: route.local_ip,
                remote: route.remote,
            };
            let batch = &mut self.interfaces[index].batch;
            batch.commit(addresses, length, transmit.segment_size);
            // Not on a client: the server steers a whole message by its first datagram.
            if self.is_server {
                batch.merge_last_messages();
            }
        }
    }

    /// Sends every batch. What a full socket buffer refuses is dropped, like at any other full
    /// queue: waiting for it would hold up the other interfaces and destinations.
    pub fn send_batches(&mut self) {
        for Interface { socket, batch } in &mut self.interfaces {
            let result = match socket {
                Some(Socket::Registered(socket)) => socket.get_mut().send(batch),
                Some(Socket::Polled(socket)) => socket.send(batch),
                None => Ok(()),
            };
            if let Err(error) = result {
                tracing::debug!(%error, "the socket's send buffer is full");
            }
            batch.clear();
        }
    }
}

/// Returns whether `batch` is full.
fn receive_batch(socket: &mut Backend, batch: &mut ReceiveBatch) -> bool {
    if let Err(error) = socket.receive(batch)
        && error.kind() != io::ErrorKind::WouldBlock
    {
        tracing::debug!(%error, "cannot receive datagrams");
    }
    batch.is_full()
}
