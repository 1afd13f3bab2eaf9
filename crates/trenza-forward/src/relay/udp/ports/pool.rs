//! Applies the [ownership rules](super::ownership) to the sockets and the table of one pool.
//!
//! Invariant: a claim checks the port's entry again once its socket is bound, so no decision on an
//! outdated view of the table takes effect.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use socket2::Socket;

use super::ownership::{Allocator, Entry, OWNERSHIP_TIME_S, Owner, PoolView};
use super::table::Table;
use super::{PoolKey, PortError, UdpSource, read_time_s};
use crate::relay::dialer::bind_source;
use crate::relay::udp::create_socket;

/// How often a new flow looks for the ports of crashed processes.
const SWEEP_INTERVAL_S: u64 = 60;

/// The two disjoint parts of a pool.
#[derive(Clone, Copy, PartialEq)]
pub enum PortSet {
    Recorded,
    Unrecorded,
}

pub struct Pool {
    pub key: PoolKey,
    pub table: Table,
    /// Locked during a whole claim, so that concurrent flows cannot exceed a vehicle's share.
    state: Mutex<State>,
    /// The ports that a reboot would keep for an owner, or from every vehicle, whatever becomes of
    /// a running save.
    saved_owners: Mutex<HashMap<u16, Owner>>,
}

struct State {
    /// By [`PortSet`].
    allocators: [Allocator; 2],
    next_sweep_time_s: u64,
}

/// A flow's claim of a port. Drop it before its socket.
pub struct PortLease {
    pool: Arc<Pool>,
    port: u16,
    owner: Owner,
    /// Until then, a datagram may be for the port's owner in an earlier boot.
    reply_time_s: u64,
    /// The entry before the claim, for as long as the service cannot know the flow.
    previous_entry: Option<Entry>,
}

impl Pool {
    pub fn new(key: PoolKey, table: Table, partition: u16) -> Arc<Self> {
        let state = Mutex::new(State {
            allocators: [(); 2].map(|()| Allocator::new(partition)),
            next_sweep_time_s: 0,
        });
        Arc::new(Self {
            key,
            table,
            state,
            saved_owners: Mutex::default(),
        })
    }

    /// Binds a socket to `source` with one of the ascending `usable_ports` of `set`.
    pub fn bind_socket(
        self: &Arc<Self>,
        mut source: SocketAddr,
        set: PortSet,
        usable_ports: &[u16],
        vehicle: Owner,
    ) -> Result<UdpSource, PortError> {
        let mut socket = create_socket(source)?;
        let mut state = self.state.lock().unwrap();
        if read_time_s() >= state.next_sweep_time_s {
            self.release_orphans(source)?;
            state.next_sweep_time_s = read_time_s() + SWEEP_INTERVAL_S;
        }
        let view = self.read_view(usable_ports)?;
        let claim_port = |port| {
            source.set_port(port);
            self.claim_port(&mut socket, source, set, vehicle)
                .transpose()
        };
        let allocator = &mut state.allocators[set as usize];
        let port = allocator.allocate_port(&view, vehicle, &mut rand::rng(), claim_port)??;
        Ok(UdpSource { port, socket })
    }

    /// Starts the ownership time of each open port that no socket has. Its process has ended,
    /// possibly just now.
    pub fn release_orphans(&self, mut source: SocketAddr) -> io::Result<()> {
        let mut socket = create_socket(source)?;
        let mut open_ports = Vec::new();
        self.table.visit_entries(1..=u16::MAX, |port, entry| {
            open_ports.extend(entry.is_open().then_some(port));
        })?;
        for port in open_ports {
            source.set_port(port);
            if bind_source(&socket, source).unwrap_or(false) {
                let entry = self.table.read_entry(port)?;
                if entry.is_open() {
                    let released = Entry::new_released(entry.owner, read_time_s());
                    self.table.write_entry(port, released)?;
                }
                socket = create_socket(source)?;
            }
        }
        Ok(())
    }

    pub fn read_view(&self, usable_ports: &[u16]) -> io::Result<PoolView> {
        let (now_s, mut entries) = (read_time_s(), Vec::with_capacity(usable_ports.len()));
        if let (Some(&first), Some(&last)) = (usable_ports.first(), usable_ports.last()) {
            let mut usable_ports = usable_ports.iter().peekable();
            self.table.visit_entries(first..=last, |port, entry| {
                if usable_ports.next_if_eq(&&port).is_some() {
                    entries.push((port, entry));
                }
            })?;
        }
        Ok(PoolView { now_s, entries })
    }

    /// From this time, no datagram for an unrecorded port can be for its owner in an earlier boot.
    pub fn read_unrecorded_reply_time_s(&self) -> io::Result<u64> {
        Ok(self.table.read_or_create_start_time(read_time_s())? + OWNERSHIP_TIME_S)
    }

    /// Chooses the ports of the next flows without a claim, so that the next save has them.
    pub fn select_next_ports(&self, usable_ports: &[u16]) -> io::Result<Vec<u16>> {
        let view = self.read_view(usable_ports)?;
        let allocator = &mut self.state.lock().unwrap().allocators[PortSet::Recorded as usize];
        allocator.refill_queue(&view, &mut rand::rng());
        self.table.change_version()?;
        Ok(allocator.list_next_ports(&view))
    }

    /// The owner that `port` would have after a reboot.
    pub fn get_saved_owner(&self, port: u16) -> Option<Owner> {
        self.saved_owners.lock().unwrap().get(&port).copied()
    }

    /// Returns what the next save has to record: the owned ports, and those that flows will get next.
    pub fn begin_save(&self, usable_ports: &[u16]) -> io::Result<HashMap<u16, Entry>> {
        // A claim is thus either in the result, or checked against what this save leaves.
        let mut saved_owners = self.saved_owners.lock().unwrap();
        let view = self.read_view(usable_ports)?;
        // In this order, a port that is claimed meanwhile is in at least one of the two lists.
        let next_ports = self.state.lock().unwrap().allocators[PortSet::Recorded as usize]
            .list_next_ports(&view);
        let next = (next_ports.into_iter()).map(|port| (port, Entry::new_open(Owner::UNKNOWN)));
        let mut entries = HashMap::from_iter(next);
        self.table.visit_entries(0..=u16::MAX, |port, entry| {
            if !entry.is_free(view.now_s) {
                entries.insert(port, entry);
            }
        })?;
        saved_owners.retain(|port, owner| {
            let next_owner = entries.get(port).map(|entry: &Entry| entry.owner);
            if *owner == Owner::UNKNOWN {
                *owner = next_owner.unwrap_or(*owner);
            }
            next_owner == Some(*owner) || next_owner == Some(Owner::UNKNOWN)
        });
        Ok(entries)
    }

    /// The disk has the `entries` of the latest [`begin_save`](Self::begin_save).
    pub fn finish_save(&self, entries: &HashMap<u16, Entry>) {
        *self.saved_owners.lock().unwrap() =
            (entries.iter().map(|(port, entry)| (*port, entry.owner))).collect();
    }

    fn claim_port(
        self: &Arc<Self>,
        socket: &mut Socket,
        source: SocketAddr,
        set: PortSet,
        owner: Owner,
    ) -> io::Result<Option<PortLease>> {
        if !bind_source(socket, source)? {
            return Ok(None);
        }
        let port = source.port();
        let entry = self.table.read_entry(port)?;
        if !entry.is_available_to(owner, read_time_s()) {
            *socket = create_socket(source)?;
            return Ok(None);
        }
        self.record_claim(port, set, owner, Some(entry)).map(Some)
    }

    /// The caller's socket is bound to `port`.
    pub fn record_claim(
        self: &Arc<Self>,
        port: u16,
        set: PortSet,
        owner: Owner,
        previous_entry: Option<Entry>,
    ) -> io::Result<PortLease> {
        let reply_time_s = match set {
            PortSet::Recorded => 0,
            PortSet::Unrecorded => self.read_unrecorded_reply_time_s()?,
        };
        self.table.write_entry(port, Entry::new_open(owner))?;
        Ok(PortLease {
            reply_time_s,
            pool: Arc::clone(self),
            port,
            owner,
            previous_entry,
        })
    }
}

impl PortLease {
    /// Whether no other vehicle would get the port after a reboot.
    pub fn is_saved(&self) -> bool {
        (self.pool.get_saved_owner(self.port))
            .is_some_and(|owner| [self.owner, Owner::UNKNOWN].contains(&owner))
    }

    /// Whether a datagram for the port is certain to be for this vehicle.
    pub fn accepts_replies(&self) -> bool {
        self.reply_time_s == 0 || read_time_s() >= self.reply_time_s
    }

    /// The service may have received a datagram from the port, so the vehicle keeps it.
    pub fn record_activity(&mut self) {
        self.previous_entry = None;
    }
}

impl Drop for PortLease {
    fn drop(&mut self) {
        let released = Entry::new_released(self.owner, read_time_s());
        // After a failure the port stays open in the table, until a sweep releases it.
        let _ = (self.pool.table).write_entry(self.port, self.previous_entry.unwrap_or(released));
    }
}
