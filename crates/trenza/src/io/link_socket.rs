//! The socket of one of a client's links.
//!
//! Invariant: its user sees only the gateways' own addresses, also if a NAT64 translates them.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use super::{Addresses, DatagramIo, Nat64Prefix, ReceiveBatch, SendBatch, UdpIo};

/// A destination is forgotten this long after its last datagram. A NAT's unanswered mapping lasts as long.
const DESTINATION_LIFETIME: Duration = Duration::from_secs(30);

struct State {
    io: UdpIo,
    nat64: Option<Nat64Prefix>,
    /// When the first and the latest datagram left since each destination's last answer.
    unanswered: BTreeMap<SocketAddr, [Instant; 2]>,
}

pub(crate) struct LinkSocket {
    state: Arc<Mutex<State>>,
    descriptor: RawFd,
}

/// Lets another task observe a [`LinkSocket`] and send from its port, for as long as it is open.
#[derive(Default)]
pub(crate) struct LinkSocketHandle(Weak<Mutex<State>>);

impl LinkSocket {
    pub fn new(io: UdpIo, nat64: Option<Nat64Prefix>) -> (Self, LinkSocketHandle) {
        let descriptor = io.as_fd().as_raw_fd();
        let state = Arc::new(Mutex::new(State {
            io,
            nat64,
            unanswered: BTreeMap::new(),
        }));
        let handle = LinkSocketHandle(Arc::downgrade(&state));
        (Self { state, descriptor }, handle)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl State {
    fn send_batch(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        let now = Instant::now();
        for message in &mut batch.messages {
            let remote = &mut message.addresses.remote;
            self.unanswered.entry(*remote).or_insert([now; 2])[1] = now;
            *remote = (self.nat64).map_or(*remote, |prefix| prefix.embed_address(*remote));
        }
        self.io.send(batch)
    }
}

impl DatagramIo for LinkSocket {
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        let mut state = self.lock_state();
        let count = state.io.receive(batch)?;
        for message in &mut batch.messages {
            let remote = &mut message.addresses.remote;
            *remote = (state.nat64).map_or(*remote, |prefix| prefix.extract_address(*remote));
            state.unanswered.remove(remote);
        }
        Ok(count)
    }

    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        self.lock_state().send_batch(batch)
    }
}

impl AsRawFd for LinkSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.descriptor
    }
}

impl LinkSocketHandle {
    /// The destinations that have got datagrams for at least `duration`, and have sent none meanwhile.
    pub fn list_unanswered(&self, now: Instant, duration: Duration) -> Vec<SocketAddr> {
        let Some(state) = self.0.upgrade() else {
            return Vec::new();
        };
        let unanswered = &mut state.lock().unwrap().unanswered;
        unanswered.retain(|_, [_, latest]| now - *latest < DESTINATION_LIFETIME);
        let lasting =
            (unanswered.iter()).filter(|(_, [first, latest])| *latest - *first >= duration);
        lasting.map(|(address, _)| *address).collect()
    }

    /// Sends one datagram, or drops it like a full queue would.
    pub fn send_datagram(&self, remote: SocketAddr, datagram: &[u8]) {
        if let Some(state) = self.0.upgrade() {
            let (mut batch, local_ip) = (SendBatch::default(), None);
            batch.push(Addresses { local_ip, remote }, datagram);
            let _ = state.lock().unwrap().send_batch(&mut batch);
        }
    }
}
