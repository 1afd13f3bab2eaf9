//! Datagrams on their way from the worker that holds a queue to the worker that owns them.
//!
//! A `WorkerMessage` would work too, but it costs an allocation, a wake-up and the cache misses of an
//! unbatched datagram each time. That suits rare misrouting, and here it is the common case.

use std::io;
use std::sync::Arc;

use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;
use smallvec::SmallVec;
use trenza_proto::Steering;

use crate::io::{Addresses, ReceiveBatch};

/// More datagrams for one worker are dropped, as at a full socket buffer.
const MAX_DATAGRAM_COUNT: usize = 4096;

#[derive(Default)]
struct Datagrams {
    bytes: Vec<u8>,
    /// Each datagram's addresses and range of `bytes`.
    entries: Vec<(Addresses, std::ops::Range<usize>)>,
}

struct Mailbox {
    datagrams: Mutex<Datagrams>,
    /// Written after `datagrams` has stopped being empty.
    event: EventFd,
}

/// One worker's access to the mailboxes of all.
pub struct Exchange {
    mailboxes: Arc<[Mailbox]>,
    steering: Steering,
    worker_index: usize,
    /// What it has taken from its own mailbox, and how many of those it has received.
    taken: Datagrams,
    received_count: usize,
    /// The workers that [`Exchange::wake_workers`] must wake.
    sleeping: SmallVec<[usize; 16]>,
}

impl Exchange {
    /// One for each worker.
    pub fn create_group(steering: &Steering) -> io::Result<Vec<Self>> {
        let create_mailbox = |_| {
            let event = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
            io::Result::Ok(Mailbox {
                datagrams: Mutex::default(),
                event,
            })
        };
        let mailboxes: Arc<[Mailbox]> = (0..steering.worker_count())
            .map(create_mailbox)
            .collect::<Result<_, _>>()?;
        let create_exchange = |worker_index| Self {
            mailboxes: mailboxes.clone(),
            steering: steering.clone(),
            worker_index,
            taken: Datagrams::default(),
            received_count: 0,
            sleeping: SmallVec::new(),
        };
        Ok((0..mailboxes.len()).map(create_exchange).collect())
    }

    /// Readable when this worker has datagrams.
    pub fn get_event(&self) -> &EventFd {
        &self.mailboxes[self.worker_index].event
    }

    /// Adds `datagram` to `batch` if it is this worker's, and to its owner's mailbox otherwise.
    pub fn route_datagram(
        &mut self,
        addresses: Addresses,
        datagram: &[u8],
        batch: &mut ReceiveBatch,
    ) {
        let owner = self
            .steering
            .select_worker(datagram)
            .map_or(self.worker_index, usize::from);
        if owner == self.worker_index {
            return batch.push(addresses, datagram);
        }
        let Datagrams { bytes, entries } = &mut *self.mailboxes[owner].datagrams.lock();
        if entries.is_empty() {
            self.sleeping.push(owner);
        }
        if entries.len() < MAX_DATAGRAM_COUNT {
            entries.push((addresses, bytes.len()..bytes.len() + datagram.len()));
            bytes.extend_from_slice(datagram);
        }
    }

    /// Wakes the owners of the datagrams routed so far, and this worker too if it `has_more` to route.
    pub fn wake_workers(&mut self, has_more: bool) {
        for index in self
            .sleeping
            .drain(..)
            .chain(has_more.then_some(self.worker_index))
        {
            // Only a counter at its maximum fails, and that is readable.
            let _ = self.mailboxes[index].event.write(1);
        }
    }

    /// Moves this worker's datagrams to `batch` until it is full.
    pub fn receive_datagrams(&mut self, batch: &mut ReceiveBatch) {
        while !batch.is_full()
            && (self.received_count < self.taken.entries.len() || self.take_mailbox())
        {
            let (addresses, range) = self.taken.entries[self.received_count].clone();
            batch.push(addresses, &self.taken.bytes[range]);
            self.received_count += 1;
        }
    }

    /// Returns false if it was empty.
    fn take_mailbox(&mut self) -> bool {
        let mailbox = &self.mailboxes[self.worker_index];
        if mailbox.datagrams.lock().entries.is_empty() {
            return false;
        }
        // Before the swap, so that no later datagram's event is lost. It may not be written yet.
        let _ = mailbox.event.read();
        self.taken.bytes.clear();
        self.taken.entries.clear();
        self.received_count = 0;
        std::mem::swap(&mut self.taken, &mut mailbox.datagrams.lock());
        true
    }
}
