//! Bounds the server's connections.
//!
//! Invariant: a new connection never waits for another to end. At the limit, the oldest connection of the source
//! that has the most gives way, so a client's connections displace only its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex};

use tokio::sync::oneshot;

/// A host's IPv4 address or IPv6 network, and whether a gateway's certificate has authenticated the connection.
type Source = (IpAddr, bool);

pub(super) struct Admission {
    max_count: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By ID, which rises. Dropping a sender evicts its connection.
    connections: HashMap<Source, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    next_id: u64,
}

/// Counts a connection until it is dropped.
pub(super) struct Slot {
    admission: Arc<Admission>,
    source: Source,
    id: u64,
}

impl Admission {
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_count,
            state: Mutex::default(),
        })
    }

    /// Also returns a future that completes when the connection must end.
    pub fn admit_connection(self: &Arc<Self>, address: IpAddr) -> (Slot, oneshot::Receiver<()>) {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let (mut state, (sender, receiver)) = (self.state.lock().unwrap(), oneshot::channel());
        if state.count >= self.max_count {
            let oldest = state.connections.iter().filter_map(|(source, own)| {
                Some((own.len(), Reverse(*own.keys().next()?), *source))
            });
            if let Some((_, Reverse(id), source)) = oldest.max() {
                state.remove_connection(source, id);
            }
        }
        state.next_id += 1;
        let slot = Slot {
            admission: Arc::clone(self),
            source: (address, false),
            id: state.next_id,
        };
        state.insert_connection(slot.source, slot.id, sender);
        (slot, receiver)
    }
}

impl State {
    fn insert_connection(&mut self, source: Source, id: u64, sender: oneshot::Sender<()>) {
        (self.connections.entry(source).or_default()).insert(id, sender);
        self.count += 1;
    }

    fn remove_connection(&mut self, source: Source, id: u64) -> Option<oneshot::Sender<()>> {
        let own = self.connections.get_mut(&source)?;
        let sender = own.remove(&id)?;
        if own.is_empty() {
            self.connections.remove(&source);
        }
        self.count -= 1;
        Some(sender)
    }
}

impl Slot {
    /// Counts the connection apart from the unauthenticated ones of its address.
    pub fn mark_gateway(&mut self) {
        let mut state = self.admission.state.lock().unwrap();
        if let Some(sender) = state.remove_connection(self.source, self.id) {
            self.source.1 = true;
            state.insert_connection(self.source, self.id, sender);
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        (self.admission.state.lock().unwrap()).remove_connection(self.source, self.id);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError::Empty;

    use super::*;

    #[test]
    fn a_flood_displaces_only_the_unauthenticated_connections_of_its_own_network() {
        let admission = Admission::new(8);
        let admit = |address: &str| admission.admit_connection(address.parse().unwrap());
        let mut others = [admit("192.0.2.1"), admit("2001:db8::1")];
        others[1].0.mark_gateway();
        let mut flood = Vec::from_iter((0..100).map(|host| admit(&format!("2001:db8::{host}"))));
        flood.retain_mut(|(_, eviction)| eviction.try_recv() == Err(Empty));
        assert_eq!(flood.len(), 6);
        for (_, eviction) in &mut others {
            assert_eq!(eviction.try_recv(), Err(Empty));
        }
        drop((flood, others));
        assert!(admission.state.lock().unwrap().connections.is_empty());
    }
}
